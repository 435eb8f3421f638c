//! `braidstream init`: writes one folder for each node, ready to copy to its host.

pub mod authority;
pub mod gateway;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use braidstream_cluster::forecast;
use braidstream_config::{
    Address, ClientTls, ClusterId, Config, DEFAULT_CLIENT_PORT, DEFAULT_COPIES, DEFAULT_PARTITIONS,
    DefaultWatchMode, HTTP_PORT_OFFSET, Listen, Member, read_text,
};
use braidstream_control::node_info;
use braidstream_local::{Folder, create_private_dir, joining_config};
use braidstream_runtime::admin::FoundingToken;
use rand::distr::{Alphanumeric, SampleString};

use self::authority::{
    Authority, CA_CERT, CA_KEY, DEFAULT_DAYS, OBSERVER_DIR, REQUEST_FILE, Subject, node_files, save,
};
use crate::redundancy::{describe_tolerance, parse_copies, warn_of_risks};
use crate::terminal::{print, warn};

const PASSWORD_FILE: &str = "password";
const ADMIN_PASSWORD_FILE: &str = "admin-password";
/// A removed node's key is refused by its id, so an id is never given out again.
const NEXT_ID_FILE: &str = "next-node-id";
const PASSWORD_CHARACTERS: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write. If it holds ca.pem and ca.key, that CA signs the certificates
    #[arg(long, default_value = "braidstream-cluster")]
    dir: PathBuf,

    /// One for each node. Nodes on one host get client ports from 7000 up, unless they name one
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',')]
    #[arg(required_unless_present = "add")]
    hosts: Vec<String>,

    /// One for each host. The copies of a partition go to different racks
    #[arg(long, value_name = "RACK,...", value_delimiter = ',')]
    racks: Vec<String>,

    /// How many partitions the keys are spread over. It cannot be changed later
    #[arg(long, default_value_t = DEFAULT_PARTITIONS)]
    partitions: u32,

    /// The copies of each partition: 3 survive the loss of any one node, and 5 of any two
    #[arg(long, value_name = "N", default_value_t = DEFAULT_COPIES, value_parser = parse_copies)]
    copies: usize,

    // Tries clients with TLS before a deployment. Off, since loopback has no eavesdropper, and
    // other hosts get TLS anyway. Cost not measured. See journal/audit.md.
    /// Use TLS on the client port even if every host is this machine's loopback
    #[arg(long)]
    client_tls: bool,

    // Sets `plaintext_clients`, whose comment says why it is off and when to use it. The gain was
    // not measured. See journal/audit.md.
    /// Use no TLS on the client port. Whoever can read the network then sees the password
    #[arg(long, conflicts_with_all = ["client_tls", "add"])]
    plaintext_clients: bool,

    // Off, since anyone could then read them; turn it on for Prometheus or a load balancer on
    // another machine. Nothing to measure. See journal/audit.md.
    /// Let other machines reach the metrics and health checks, which need no password
    #[arg(long)]
    public_metrics: bool,

    /// Further names or IP addresses by which clients reach gateways, such as a balancer's
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "add")]
    gateway_names: Vec<String>,

    /// What WATCH does for the default login
    #[arg(long, value_name = "MODE", value_enum, default_value_t, conflicts_with = "add")]
    watch: DefaultWatchMode,

    /// Add the hosts to the cluster in --dir. For a `dev` folder, leave out --hosts to add one node
    #[arg(long, conflicts_with_all = ["partitions", "copies", "client_tls", "public_metrics"])]
    add: bool,
}

pub fn run(args: Args) -> Result<()> {
    let folder = Folder(args.dir.clone());
    let existing: Vec<_> = folder.configs()?.into_values().collect();
    let dir = args.dir.display();
    if args.add {
        ensure!(!existing.is_empty(), "{dir} holds no cluster; give the --dir of `init` or `dev`");
        return add(&args, &folder, &existing);
    }
    ensure!(
        existing.is_empty() && !args.dir.join(PASSWORD_FILE).exists(),
        "{dir} already holds a cluster; use --add to grow it, or another --dir"
    );
    found(&args, &folder)
}

fn found(args: &Args, folder: &Folder) -> Result<()> {
    let members = new_members(args, 0, Vec::new())?;
    let [password, admin_password] =
        [(); 2].map(|()| Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_CHARACTERS));
    let is_local = members.iter().all(|member| member.client.is_loopback());
    let has_client_tls = args.client_tls || !(is_local || args.plaintext_clients);
    let shared = Config {
        plaintext_clients: args.plaintext_clients,
        watch: args.watch,
        partitions: args.partitions,
        copies: args.copies,
        password: Some(password.as_str().into()),
        admin_password: Some(admin_password.as_str().into()),
        client_tls: has_client_tls.then(client_files),
        tls: Some(node_files()),
        ..Config::new(ClusterId(rand::random()), 0, members.clone())
    };
    let configs = members.iter().map(|member| config_of(member, &shared, args.public_metrics));
    let configs = configs.collect::<Result<Vec<_>>>()?;

    create_private_dir(&folder.0)?;
    if ![CA_CERT, CA_KEY].iter().any(|name| folder.0.join(name).exists()) {
        Authority::generate(shared.cluster_id)?.save(&folder.0)?;
    }
    let authority = Authority::load(&folder.0)?;
    authority.issue(Subject::Observer, DEFAULT_DAYS)?.save(&folder.0.join(OBSERVER_DIR))?;
    save(&folder.0.join(PASSWORD_FILE), &format!("{password}\n"))?;
    save(&folder.0.join(ADMIN_PASSWORD_FILE), &format!("{admin_password}\n"))?;
    gateway::write_folder(&folder.0, &configs, &args.gateway_names)?;
    let names = gateway::names(&folder.0)?.unwrap_or_default();
    authority
        .issue(Subject::Gateway(&names), DEFAULT_DAYS)?
        .save(&folder.0.join(gateway::GATEWAY_DIR))?;
    let forecast = forecast(members.iter().map(node_info).collect(), args.partitions, args.copies)?;
    print(&describe_tolerance(args.copies.min(members.len()), forecast.tolerance))?;
    warn_of_risks(&forecast.rack_risks);
    write_nodes(folder, &configs, Some(&authority))?;
    FoundingToken::in_folder(&folder.0).issue(shared.cluster_id)?;

    Ok(print(&format!(
        "Then found the cluster, once:\n  braidstream found {}\n\
         Keep {} off the nodes. Only `init --add` and `certs` need it.",
        admin_flags(folder, &configs[0]),
        folder.0.join(CA_KEY).display(),
    ))?)
}

fn client_files() -> ClientTls {
    let files = node_files();
    ClientTls { cert: files.cert, key: files.key, client_ca: None }
}

/// What an admin command needs to reach the node with this config.
fn admin_flags(folder: &Folder, config: &Config) -> String {
    let mut flags = format!("--node {}", config.me().client);
    if config.password.is_some() {
        flags += &format!(" --password-file {}", folder.0.join(ADMIN_PASSWORD_FILE).display());
    }
    if config.client_tls.is_some() {
        flags += &format!(" --ca {}", folder.0.join(CA_CERT).display());
    }
    flags
}

fn add(args: &Args, folder: &Folder, existing: &[Config]) -> Result<()> {
    // A node that names no rack counts as a rack of its own, so two copies could share a real one.
    ensure!(
        !args.racks.is_empty() || existing.iter().any(|config| config.me().rack.is_none()),
        "every node of this cluster has a rack; give --racks, with one for each new node"
    );
    let model = &existing[existing.len() - 1];
    let known = existing.iter().map(Config::me).chain(&model.members);
    let next_id = known.map(|member| member.id + 1).max().unwrap_or(0);
    let next_id = next_id.max(recorded_next_id(folder)?);
    let configs = if args.hosts.is_empty() {
        ensure!(model.tls.is_none(), "name the new nodes with --hosts");
        let mut config = joining_config(model, next_id)?;
        config.join.iter_mut().for_each(|me| me.rack = args.racks.first().cloned());
        vec![config]
    } else {
        ensure!(model.tls.is_some(), "a `dev` cluster stays on this machine; leave out --hosts");
        let public_metrics = model.listen.http.is_some_and(|http| !http.ip().is_loopback());
        // A founder whose folder is gone has left, although every config still lists it.
        let members =
            new_members(args, next_id, existing.iter().map(Config::me).cloned().collect())?;
        let configs = members.into_iter().map(|member| {
            let shared = Config { join: Some(member.clone()), ..with_usual_files(model) };
            config_of(&member, &shared, public_metrics)
        });
        configs.collect::<Result<_>>()?
    };
    let nodes_ca = model.tls.as_ref().map(|tls| folder.node_dir(model.node_id).join(&tls.ca));
    let has_key = nodes_ca.is_some() && folder.0.join(CA_KEY).exists();
    let authority = has_key.then(|| Authority::load(&folder.0)).transpose()?;
    if let Some((authority, ca)) = authority.as_ref().zip(nodes_ca.filter(|ca| ca.exists()))
        && !authority.is_trusted_by(&ca)?
    {
        warn(&format!(
            "warning: {} lacks the CA that signs; nodes that use it will refuse the new ones",
            ca.display()
        ));
    }
    write_nodes(folder, &configs, authority.as_ref())?;

    let added: Vec<_> = configs.iter().map(|config| config.me().client.to_string()).collect();
    let (flags, added) = (admin_flags(folder, &existing[0]), added.join(","));
    Ok(print(&format!("Then join:\n  braidstream rebalance {flags} --add {added}"))?)
}

fn recorded_next_id(folder: &Folder) -> Result<u32> {
    let path = folder.0.join(NEXT_ID_FILE);
    if !path.exists() {
        return Ok(0);
    }
    let read = || anyhow::Ok(read_text(&path)?.trim().parse()?);
    read().with_context(|| format!("cannot read a number in {}", path.display()))
}

/// The operator may have renamed a node's files. A separate client certificate stays their concern.
fn with_usual_files(model: &Config) -> Config {
    let is_shared =
        |files: &ClientTls| model.tls.as_ref().is_some_and(|tls| tls.cert == files.cert);
    let client_tls = model.client_tls.clone().map(|it| match is_shared(&it) {
        true => ClientTls { client_ca: it.client_ca, ..client_files() },
        false => it,
    });
    Config { tls: Some(node_files()), client_tls, ..model.clone() }
}

/// Numbers the hosts from `first_id`, and gives them ports that `known` members do not use.
fn new_members(args: &Args, first_id: u32, mut known: Vec<Member>) -> Result<Vec<Member>> {
    let (hosts, racks) = (args.hosts.len(), args.racks.len());
    ensure!(racks == 0 || racks == hosts, "{hosts} hosts but {racks} racks; give one for each");
    let first_new = known.len();
    for (index, host) in args.hosts.iter().enumerate() {
        let client = client_address(host.trim(), &known)?;
        let member = Member::at(first_id + index as u32, client);
        let mut member = member.with_context(|| format!("the port of {host} is too high"))?;
        member.rack = args.racks.get(index).map(|rack| rack.trim().to_owned());
        if let Some(other) = known.iter().find(|other| share_an_address(&member, other)) {
            anyhow::bail!("{host} would share a port with node {}; give it another", other.id);
        }
        known.push(member);
    }
    Ok(known.split_off(first_new))
}

fn client_address(host: &str, known: &[Member]) -> Result<Address> {
    if let Ok(address) = host.parse() {
        return Ok(address);
    }
    let bare = host.parse::<Ipv6Addr>().map_or_else(|_| host.to_owned(), |ip| format!("[{ip}]"));
    let mut address: Address = format!("{bare}:{DEFAULT_CLIENT_PORT}")
        .parse()
        .map_err(|_| anyhow!("{host:?} is not a host; write a name or an IP address"))?;
    while known.iter().any(|member| member.client == address) {
        address.port += 1;
    }
    Ok(address)
}

fn share_an_address(a: &Member, b: &Member) -> bool {
    [&a.client, &a.link, &a.control].iter().any(|x| [&b.client, &b.link, &b.control].contains(x))
}

fn config_of(member: &Member, shared: &Config, public_metrics: bool) -> Result<Config> {
    let loopback = IpAddr::from(Ipv4Addr::LOCALHOST);
    let ip = match member.client.ip() {
        ip if member.client.is_loopback() => ip.unwrap_or(loopback),
        Some(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        // A name may have addresses of either kind, and this takes both.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    let bind = |address: &Address| Some(SocketAddr::new(ip, address.port));
    let http_ip = if public_metrics || ip.is_loopback() { ip } else { loopback };
    let listen = Listen {
        client: bind(&member.client),
        link: bind(&member.link),
        control: bind(&member.control),
        http: Some(SocketAddr::new(http_ip, member.client.port + HTTP_PORT_OFFSET)),
    };
    let config = Config { node_id: member.id, listen, ..shared.clone() };
    config.check()?;
    Ok(config)
}

fn write_nodes(folder: &Folder, configs: &[Config], authority: Option<&Authority>) -> Result<()> {
    for config in configs {
        let (dir, client) = (folder.node_dir(config.node_id), &config.me().client);
        let subject = Subject::Node(config);
        let issued = authority.map(|it| it.issue(subject, DEFAULT_DAYS)).transpose()?;
        folder.save(config)?;
        print(&format!("wrote {} for {client}", dir.display()))?;
        if config.tls.is_none() {
            continue;
        }
        save(&folder.0.join(NEXT_ID_FILE), &format!("{}\n", config.node_id + 1))?;
        if let Some(issued) = issued {
            issued.save(&dir)?;
        } else {
            subject.save_request(&dir)?;
            print(&format!(
                "There is no {CA_KEY}, so have your CA sign {}, keeping its names and uses.\n\
                 Put the certificate beside it as node.pem, and the CA's own as {CA_CERT}.",
                dir.join(REQUEST_FILE).display()
            ))?;
        }
    }
    Ok(print(
        "Put each folder on its host, and run:\n  braidstream node --config FOLDER/config.toml",
    )?)
}
