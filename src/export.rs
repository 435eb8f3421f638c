//! `braidstream export`: copies this cluster's keys and functions to a Valkey server or cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use braidstream_config::Address;
use braidstream_runtime::admin::Admin;
use braidstream_seats::Database;
use braidstream_seats::bulk::{self, BulkReader, DumpedKey};
use braidstream_seats::resp::{SLOT_COUNT, key_slot, slot_ranges};
use indicatif::ProgressBar;

use crate::target::Target;
use crate::terminal::{print, progress_bar};
use crate::valkey::{Info, Login, Server, Way, compare_clocks, writes};

/// Each waits for the cluster and for Valkey in turn.
const THREADS: usize = 16;
const INCOMPLETE: &str = "the export is incomplete; empty the destination, and run it again";

#[derive(clap::Args)]
pub struct Args {
    /// The Valkey server, or any node of its cluster. It must be empty
    #[arg(long, value_name = "HOST:PORT")]
    to: Address,

    /// The user to log in as, if not "default"
    #[arg(long, value_name = "NAME")]
    to_user: Option<String>,

    /// A file that holds its password. Or put it in BRAIDSTREAM_TO_PASSWORD
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,

    /// Use TLS, trusting the CA certificates in this file
    #[arg(long, value_name = "FILE")]
    to_ca: Option<PathBuf>,

    /// A client certificate, if Valkey asks for one
    #[arg(long, value_name = "FILE", requires_all = ["to_ca", "to_key"])]
    to_cert: Option<PathBuf>,

    /// Its key
    #[arg(long, value_name = "FILE", requires = "to_cert")]
    to_key: Option<PathBuf>,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let (admin, started) = (args.target.admin()?, Instant::now());
    let login = Login::new(Way {
        flag: "to",
        seed: args.to,
        user: args.to_user,
        password_file: args.to_password_file,
        ca: args.to_ca,
        own: args.to_cert.zip(args.to_key),
    })?;
    let checked = owners(&login).and_then(|owners| {
        let infos = infos(&login, &owners)?;
        for (address, info) in &infos {
            ensure!(
                !info.names_after("db").any(|it| it.parse::<u32>().is_ok()),
                "{address} has keys"
            );
            compare_clocks(&mut connect(&login, address)?, &admin)?;
        }
        ensure!(bulk::read_marker(&admin)?.is_none(), "the cluster holds part of a restore");
        Ok((infos, owners, own_writes(&admin)?, bulk::libraries(&admin)?))
    });
    let (infos_before, owners, writes_before, libraries) =
        checked.context("Nothing was exported")?;
    let sent = copy(&admin, &login, &owners, &libraries).context(INCOMPLETE)?;
    let is_still = own_writes(&admin).context(INCOMPLETE)? == writes_before;
    ensure!(is_still, "{INCOMPLETE}: a node was sent writes meanwhile, or has restarted");
    let has_functions = bulk::libraries(&admin).context(INCOMPLETE)? == libraries;
    ensure!(has_functions, "{INCOMPLETE}: the functions have changed meanwhile");
    let infos_after = infos(&login, &owners).context(INCOMPLETE)?;
    ensure_all_is_kept(&infos_before, &infos_after, sent, libraries.len()).context(INCOMPLETE)?;
    let seconds = started.elapsed().as_secs_f64();
    Ok(print(&format!("exported {} keys in {seconds:.1} s", bulk::count_keys(&admin)?))?)
}

fn connect(login: &Login, address: &str) -> Result<Server> {
    Server::connect(login, &address.parse().map_err(anyhow::Error::msg)?)
}

/// The address of each slot's primary.
fn owners(login: &Login) -> Result<Vec<String>> {
    let (mut seed, address) = (Server::connect(login, &login.seed)?, login.seed.to_string());
    if seed.info("cluster")?.get("cluster_enabled") != Some("1") {
        return Ok(vec![address; SLOT_COUNT]);
    }
    let mut owners = vec![String::new(); SLOT_COUNT];
    let ranges = slot_ranges(&seed.call(&[b"CLUSTER", b"SLOTS"])?, &address);
    for range in ranges.ok_or_else(|| seed.malformed())? {
        owners[range.slots].fill(range.active);
    }
    ensure!(owners.iter().all(|it| !it.is_empty()), "some of Valkey's slots have no server");
    Ok(owners)
}

/// Each running node's process, and how many commands it has run that may write.
fn own_writes(admin: &Admin) -> Result<Vec<u64>> {
    let of_node = |address: String| {
        let reply = bulk::connect(admin, &address, bulk::TIMEOUT)?.call(&["INFO"])?;
        let info = Info::parse(reply.as_str().unwrap_or_default());
        info.number("attempted_writes").context("every node must run 0.8.0 or later")
    };
    let status = admin.status_of_the_living(false)?;
    let processes = status.nodes.iter().map(|node| Ok(node.incarnation));
    bulk::live_nodes(&status).map(of_node).chain(processes).collect()
}

fn infos(login: &Login, owners: &[String]) -> Result<BTreeMap<String, Info>> {
    let of_server = |it: &String| Ok((it.clone(), connect(login, it)?.info("all")?));
    BTreeSet::from_iter(owners).into_iter().map(of_server).collect()
}

/// Keys expire, so counting them proves nothing. Instead no server may have dropped one, or have run
/// a write other than those that were sent.
fn ensure_all_is_kept(
    before: &BTreeMap<String, Info>,
    after: &BTreeMap<String, Info>,
    keys: u64,
    libraries: usize,
) -> Result<()> {
    let mut restores = 0;
    for ((address, before), after) in before.iter().zip(after.values()) {
        let is_same = |name| before.get(name) == after.get(name);
        ensure!(is_same("run_id"), "{address} has restarted");
        ensure!(is_same("evicted_keys"), "{address} has evicted keys, so raise its maxmemory");
        for (name, calls) in writes::commands(before, after).context(address.clone())? {
            match name {
                "restore" => restores += calls,
                "function|load" if calls == libraries as u64 => {}
                _ => bail!("another client ran {} on {address} meanwhile", name.to_uppercase()),
            }
        }
    }
    ensure!(restores == keys, "another client ran RESTORE on Valkey meanwhile");
    Ok(())
}

/// Returns how many keys it sent.
fn copy(admin: &Admin, login: &Login, owners: &[String], libraries: &[String]) -> Result<u64> {
    for address in BTreeSet::from_iter(owners) {
        let mut server = connect(login, address)?;
        for code in libraries {
            server.call(&[b"FUNCTION", b"LOAD", b"REPLACE", code.as_bytes()])?;
        }
    }
    let (partitions, bar) = (bulk::partition_keys(admin)?, progress_bar("partitions"));
    bar.set_length(partitions.len() as u64);
    let left = Mutex::new(partitions);
    let work = || {
        let copied =
            copy_partitions(admin, Writer { login, owners, servers: <_>::default() }, &left, &bar);
        // After a failure, this stops the other threads too.
        left.lock().expect("no holder panics").clear();
        copied
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(work)));
        threads.into_iter().map(|it| it.join().expect("copying does not panic")).sum()
    })
}

fn copy_partitions(
    admin: &Admin,
    mut writer: Writer,
    left: &Mutex<Vec<String>>,
    bar: &ProgressBar,
) -> Result<u64> {
    let (mut reader, mut sent) = (BulkReader::new(admin), 0);
    for partition in std::iter::from_fn(|| left.lock().expect("no holder panics").pop()) {
        reader.read_partition(&partition, |keys| {
            sent += keys.len() as u64;
            writer.write(&keys)
        })?;
        bar.inc(1);
    }
    Ok(sent)
}

struct Writer<'a> {
    login: &'a Login,
    owners: &'a [String],
    servers: BTreeMap<(&'a str, Database), Server>,
}

impl Writer<'_> {
    fn write(&mut self, keys: &[DumpedKey]) -> Result<()> {
        let mut places = Vec::new();
        for DumpedKey { key, expires_at, payload } in keys {
            let (database, name) = Database::split(key);
            let place = (&*self.owners[usize::from(key_slot(name))], database);
            if !self.servers.contains_key(&place) {
                let mut server = connect(self.login, place.0)?;
                let selected = server.call(&[b"SELECT", database.to_string().as_bytes()]);
                selected.with_context(|| format!("cannot export database {database}"))?;
                self.servers.insert(place, server);
            }
            let time = expires_at.unwrap_or(0).to_string();
            let words = [b"RESTORE", name, time.as_bytes(), payload, b"REPLACE", b"ABSTTL"];
            self.servers.entry(place).and_modify(|server| server.queue(&words));
            places.push((place, name));
        }
        places.into_iter().try_for_each(|(place, name)| {
            let reply = self.servers.get_mut(&place).expect("it was sent to").reply();
            reply
                .map(drop)
                .with_context(|| format!("cannot write {:.100}", name.escape_ascii().to_string()))
        })
    }
}
