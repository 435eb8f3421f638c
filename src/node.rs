//! `braidstream node`: prepares the process, and runs one node in it.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use braidstream_config::{Config, DEFAULT_MAX_CONNECTIONS};
use braidstream_seats::Seats;
use braidstream_seats::port::Port;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::logging;
use crate::terminal::{print, warn};

/// Files and sockets other than clients' connections.
const OWN_FILES: u64 = 1024;

#[derive(clap::Args)]
pub struct Args {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Only check the config and the files that it names
    #[arg(long)]
    check: bool,

    /// What to log, as in "debug" or "info,openraft=warn"
    #[arg(long, value_name = "FILTER", env = "BRAIDSTREAM_LOG")]
    #[arg(default_value = "info,openraft=off")]
    log: String,
}

pub fn run(args: Args) -> Result<()> {
    logging::start_writer()?;
    let mut config = Config::load(&args.config)?;
    if args.check {
        let warnings = braidstream_runtime::Credentials::load(&config)?.status().warnings();
        warnings.iter().for_each(|warning| warn(&format!("warning: this node {warning}")));
        let (id, cluster, data) = (config.node_id, config.cluster_id, config.data_dir.display());
        let address = &config.me().client;
        return Ok(print(&format!(
            "node {id} of cluster {cluster} at {address}, with data in {data}"
        ))?);
    }
    logging::subscribe(&args.log, config.log_format)?;
    let _pid_file = config.pid_file.as_deref().map(claim_pid_file).transpose()?;
    config.max_connections = make_room_for_connections(config.max_connections)?;
    crate::interrupts::avoid_their_core();
    braidstream_runtime::memory::keep_headroom_ready(config.memory_limit())?;
    braidstream_runtime::run(&args.config, config, Seats, Port::open)
}

/// The lock keeps a second process, which will be refused anyway, from overwriting the first's id.
fn claim_pid_file(path: &Path) -> Result<File> {
    let unwritable = || format!("cannot write the pid file {}", path.display());
    let mut file = File::options().create(true).append(true).open(path).with_context(unwritable)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("this node is already running; its process id is in {}", path.display())
        }
        locked => locked.with_context(unwritable)?,
    }
    file.set_len(0).with_context(unwritable)?;
    file.write_all(format!("{}\n", std::process::id()).as_bytes()).with_context(unwritable)?;
    Ok(file)
}

/// Raises the open-file limit, and returns how many clients fit under it. Clients must never take
/// the descriptors that the log needs.
fn make_room_for_connections(wanted: usize) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")?;
    let room = maximum.map_or(u64::MAX, |files| files - OWN_FILES.min(files / 2));
    if room < wanted as u64 && wanted != DEFAULT_MAX_CONNECTIONS {
        tracing::warn!(wanted, room, "the open-file limit lowers max_connections");
    }
    Ok(room.min(wanted as u64) as usize)
}
