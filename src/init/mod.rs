//! `braidstream init`: writes one folder for each node, ready to copy to its host.

mod certificates;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use braidstream_config::{
    Address, ClientTls, ClusterId, Config, DEFAULT_CLIENT_PORT, DEFAULT_PARTITIONS,
    HTTP_PORT_OFFSET, Listen, Member,
};
use braidstream_local::{Folder, create_private_dir, joining_config};
use rand::distr::{Alphanumeric, SampleString};

pub use self::certificates::node_files;
use self::certificates::{Authority, CA_CERT, CA_KEY, save};
use crate::terminal::print;

const PASSWORD_FILE: &str = "password";
const ADMIN_PASSWORD_FILE: &str = "admin-password";
const PASSWORD_CHARACTERS: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write
    #[arg(long, default_value = "braidstream-cluster")]
    dir: PathBuf,

    /// One for each node. Nodes on one host get client ports from 7000 up, unless they name one
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',')]
    #[arg(required_unless_present = "add")]
    hosts: Vec<String>,

    /// One for each host. The copies of a partition go to different racks
    #[arg(long, value_name = "RACK,...", value_delimiter = ',')]
    racks: Vec<String>,

    #[arg(long, default_value_t = DEFAULT_PARTITIONS)]
    partitions: u32,

    /// Use TLS on the client port even if every host is this machine's loopback
    #[arg(long)]
    client_tls: bool,

    /// Use no TLS on the client port. Whoever can read the network then sees the password
    #[arg(long, conflicts_with_all = ["client_tls", "add"])]
    plaintext_clients: bool,

    /// Let other machines reach the metrics and health checks, which need no password
    #[arg(long)]
    public_metrics: bool,

    /// Add the hosts to the cluster in --dir. For a `dev` folder, leave out --hosts to add one node
    #[arg(long, conflicts_with_all = ["partitions", "client_tls", "public_metrics"])]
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
        existing.is_empty() && !args.dir.join(CA_KEY).exists(),
        "{dir} already holds a cluster; use --add to grow it, or another --dir"
    );
    found(&args, &folder)
}

fn found(args: &Args, folder: &Folder) -> Result<()> {
    let members = new_members(args, 0, Vec::new())?;
    let [password, admin_password] =
        [(); 2].map(|()| Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_CHARACTERS));
    let files = node_files();
    let is_local = members.iter().all(|member| member.client.is_loopback());
    let has_client_tls = args.client_tls || !(is_local || args.plaintext_clients);
    let shared = Config {
        plaintext_clients: args.plaintext_clients,
        partitions: args.partitions,
        password: Some(password.as_str().into()),
        admin_password: Some(admin_password.as_str().into()),
        client_tls: has_client_tls.then_some(ClientTls { cert: files.cert, key: files.key }),
        tls: Some(node_files()),
        ..Config::new(ClusterId(rand::random()), 0, members.clone())
    };
    let configs = members.iter().map(|member| config_of(member, &shared, args.public_metrics));
    let configs = configs.collect::<Result<Vec<_>>>()?;

    create_private_dir(&folder.0)?;
    let authority = Authority::create(&folder.0, shared.cluster_id)?;
    save(&folder.0.join(PASSWORD_FILE), &format!("{password}\n"))?;
    save(&folder.0.join(ADMIN_PASSWORD_FILE), &format!("{admin_password}\n"))?;
    write_nodes(folder, &configs, Some(&authority))?;

    Ok(print(&format!(
        "Then found the cluster, once:\n  braidstream found {}\n\
         Keep {} off the nodes. Only `init --add` needs it.",
        admin_flags(folder, &configs[0]),
        folder.0.join(CA_KEY).display(),
    ))?)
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
    let model = &existing[existing.len() - 1];
    let known = existing.iter().map(Config::me).chain(&model.members);
    let next_id = known.clone().map(|member| member.id + 1).max().unwrap_or(0);
    let configs = if args.hosts.is_empty() {
        ensure!(model.tls.is_none(), "name the new nodes with --hosts");
        let mut config = joining_config(model, next_id)?;
        config.join.iter_mut().for_each(|me| me.rack = args.racks.first().cloned());
        vec![config]
    } else {
        ensure!(model.tls.is_some(), "a `dev` cluster stays on this machine; leave out --hosts");
        let public_metrics = model.listen.http.is_some_and(|http| !http.ip().is_loopback());
        let members = new_members(args, next_id, known.cloned().collect())?;
        let configs = members.into_iter().map(|member| {
            let shared = Config { join: Some(member.clone()), ..model.clone() };
            config_of(&member, &shared, public_metrics)
        });
        configs.collect::<Result<_>>()?
    };
    let authority = model.tls.as_ref().map(|_| Authority::load(&folder.0, model.cluster_id));
    write_nodes(folder, &configs, authority.transpose()?.as_ref())?;

    let added: Vec<_> = configs.iter().map(|config| config.me().client.to_string()).collect();
    let (flags, added) = (admin_flags(folder, &existing[0]), added.join(","));
    Ok(print(&format!("Then join:\n  braidstream rebalance {flags} --add {added}"))?)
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
        Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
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
        folder.save(config)?;
        if let Some(authority) = authority {
            authority.certify(&dir, &client.host)?;
        }
        print(&format!("wrote {} for {client}", dir.display()))?;
    }
    Ok(print(
        "Put each folder on its host, and run:\n  braidstream node --config FOLDER/config.toml",
    )?)
}
