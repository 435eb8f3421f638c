//! `braidstream dev`: a local cluster in the foreground.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_config::{DEFAULT_CLIENT_PORT, DefaultWatchMode, Listings};
use braidstream_local::{Cluster, Folder, Plan};
use braidstream_runtime::admin::ClusterStatus;

use crate::redundancy::parse_copies;
use crate::terminal::{interrupt_flag, print, warn};

const GATEWAY_OFFSET: u16 = 800;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often to say what a slow start is waiting for.
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// [default: 8, or what the folder has]
    #[arg(long)]
    nodes: Option<u32>,

    /// [default: 4096, or what the folder has]
    #[arg(long)]
    partitions: Option<u32>,

    /// The copies of each partition: 3 or 5 [default: 3, or what the folder has]
    #[arg(long, value_name = "N", value_parser = parse_copies)]
    copies: Option<usize>,

    /// Where the nodes keep their files. A folder from an earlier run is reopened
    #[arg(long, default_value = "braidstream-dev")]
    dir: PathBuf,

    /// Node i listens on PORT+i for clients, PORT+200+i for replication, PORT+400+i for Raft and
    /// PORT+600+i for metrics. A gateway listens on PORT+800, and PORT+999 is held to keep a second cluster out. All are on 127.0.0.1
    /// [default: 7000, or what the folder has]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,

    /// What WATCH does for the default login [default: refused, or what the folder has]
    #[arg(long, value_name = "MODE")]
    watch: Option<DefaultWatchMode>,

    /// What a library's KEYS, SCAN, DBSIZE and flushes do after a move or a restart
    /// [default: guarded, or what the folder has]
    #[arg(long, value_name = "MODE")]
    listings: Option<Listings>,
}

pub fn run(args: Args) -> Result<()> {
    let interrupted = interrupt_flag()?;
    let Args { nodes, partitions, copies, dir, base_port, watch, listings } = args;
    let is_new = Folder(dir.clone()).configs()?.is_empty();
    let base_port = base_port.or(is_new.then_some(DEFAULT_CLIENT_PORT));
    let binary = std::env::current_exe()?;
    let mut cluster = Cluster::open(Plan { binary, dir, nodes, partitions, copies, base_port })?;
    if watch.is_some() || listings.is_some() {
        for id in cluster.ids() {
            cluster.edit_config(id, |config| {
                config.watch = watch.unwrap_or(config.watch);
                config.listings = listings.unwrap_or(config.listings);
            })?;
        }
    }
    cluster.start_stopped()?;
    // Also for an existing folder, whose first run may have ended before this.
    cluster.found()?;

    let admin = cluster.admin();
    let (mut is_ready, mut reminded, mut gateway) = (false, Instant::now(), None);
    while !interrupted.load(Ordering::Relaxed) {
        std::thread::sleep(POLL_INTERVAL);
        report_exits(&mut cluster, is_ready)?;
        if is_ready {
            continue;
        }
        // The folder holds the whole cluster, so naming it says which data is current. `status`
        // gives the reason for a refusal.
        admin.upgrade().ok();
        match admin.status() {
            Ok(status) if status.healthy => {
                is_ready = true;
                let address = (Ipv4Addr::LOCALHOST, cluster.base_port() + GATEWAY_OFFSET).into();
                let started = crate::gateway::start_local(address, admin.clone());
                gateway = started.inspect_err(|it| warn(&format!("no gateway: {it:#}"))).ok();
                print(&ready_line(&cluster, &status, gateway.as_ref().map(|_| address)))?;
            }
            status if reminded.elapsed() > REMINDER_INTERVAL => {
                reminded = Instant::now();
                let why = status.map_or_else(|e| format!("{e:#}"), |s| s.problems.join("; "));
                warn(&format!("waiting: {why}"));
            }
            _ => {}
        }
    }
    drop(gateway);
    // Whatever was acknowledged is synced, and there is nobody left to hand over to.
    cluster.kill_all()
}

/// A node that gives up before the cluster is ready ends the run. One that is killed never does.
fn report_exits(cluster: &mut Cluster, is_ready: bool) -> Result<()> {
    for (id, exit) in cluster.take_exits()? {
        let gave_up = exit.code().is_some_and(|code| code != 0);
        ensure!(is_ready || !gave_up, "node {id} could not start:\n{}", cluster.log_tail(id));
        let config = cluster.folder().config_path(id);
        let restart = format!("braidstream node --config {}", config.display());
        print(&format!("node {id} ended ({exit}); to restart it: {restart}"))?;
    }
    Ok(())
}

fn ready_line(cluster: &Cluster, status: &ClusterStatus, gateway: Option<SocketAddr>) -> String {
    let gateway = gateway.map(|it| format!("; plain clients use {it}")).unwrap_or_default();
    format!(
        "ready: {} nodes and {} partitions at 127.0.0.1:{}, with files in {}{gateway}; Ctrl-C stops them",
        status.nodes.len(),
        status.partitions,
        cluster.base_port(),
        cluster.folder().0.display(),
    )
}
