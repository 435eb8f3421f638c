//! A node's process: its flags, its log, its panics, its pid file and its open-file limit.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use braidstream_config::{Config, DEFAULT_MAX_CONNECTIONS};
use braidstream_node::{Application, panics};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{ClientPort, Credentials, PortContext, logging, owner, storage};

/// Files and sockets other than clients' connections and the threads' own descriptors.
const OWN_FILES: u64 = 1024;
/// Three for its poller, three for that of its handshakes, and two by which a worker waits for it.
const FILES_PER_CLIENT_THREAD: usize = 8;
/// Clients can repeat a panic at any rate, so each place in the code is logged at most this often.
const PANIC_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The flags of a program that runs a node.
#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Only check the config and the files that it names
    #[arg(long)]
    check: bool,

    // Shows more than the usual lines. Off, since it floods the log; turn it on to trace a fault.
    // Cost not measured. See journal/switches.md.
    /// What to log, as in "debug" or "info,openraft=warn"
    #[arg(long, value_name = "FILTER", env = "BRAIDSTREAM_LOG")]
    #[arg(default_value = "info,openraft=off")]
    log: String,
}

impl NodeArgs {
    /// Prepares the process and [runs](crate::run) the node. Pass the result to [`exit_code`].
    pub fn run<A: Application, P: ClientPort>(
        self,
        open_application: impl FnOnce(&Config) -> Result<A>,
        open_port: impl FnOnce(PortContext) -> io::Result<P>,
    ) -> Result<()> {
        // A reload that is asked for this early has nothing to do, and must not end the process.
        signal_hook::flag::register(signal_hook::consts::SIGHUP, std::sync::Arc::default())?;
        logging::start_writer()?;
        let mut config = Config::load(&self.config)?;
        if self.check {
            return check(&config);
        }
        logging::subscribe(&self.log, config.log_format)?;
        let _pid_file = config.pid_file.as_deref().map(claim_pid_file).transpose()?;
        let (client_threads, table_threads) = (config.client_threads(), config.table_threads());
        config.max_connections =
            make_room_for_connections(config.max_connections, client_threads, table_threads)?;
        sync_settings(&self.config, &config);
        owner::check(&config.data_dir, A::NAME)?;
        // The application may write to the folder, so one that is foreign or in use is refused first.
        if config.data_dir.exists() {
            storage::open(&config)?;
        }
        let application = open_application(&config)?;
        crate::run(&self.config, config, application, open_port)
    }
}

/// Writes the log's last lines and any error to standard error. Return the result from `main`.
///
/// Once `main` has returned, the process ends without the exit handlers of C libraries. They would
/// free the state of TLS under threads that still use it, which aborts the process.
pub fn exit_code(result: Result<()>) -> ExitCode {
    extern "C" fn exit_now<const CODE: i32>() {
        signal_hook::low_level::exit(CODE)
    }
    // SAFETY: the handler only calls `_exit`. As the last to be registered, it is the first to run.
    unsafe { libc::atexit(if result.is_ok() { exit_now::<0> } else { exit_now::<1> }) };
    logging::finish(
        result.as_ref().err().map(|error| format!("error: {error:#}\n")).unwrap_or_default(),
    );
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Aborts on any panic that is not [contained](panics::contain). A thread that it ended would leave
/// its partitions stuck, on a node that still looks well.
pub fn handle_panics() {
    panics::enable();
    let (report, last_reports) = (std::panic::take_hook(), Mutex::new(HashMap::new()));
    std::panic::set_hook(Box::new(move |panic| {
        if !panics::is_contained() {
            report(panic);
            std::process::abort();
        }
        let (place, now) = (panic.location().map(ToString::to_string), Instant::now());
        let mut last_reports = last_reports.lock();
        if last_reports.get(&place).is_none_or(|&last| now - last >= PANIC_REPORT_INTERVAL) {
            last_reports.insert(place, now);
            drop(last_reports);
            report(panic);
        }
    }));
}

/// The next start needs these files too, and they may just have been copied here. They hold no data,
/// and a pipe or a read-only mount cannot be synced, so a failure is no reason to stop.
fn sync_settings(path: &Path, config: &Config) {
    let for_nodes = config.tls.iter().flat_map(|tls| [&tls.ca, &tls.cert, &tls.key]);
    let for_clients = config.client_tls.iter().flat_map(|tls| [&tls.cert, &tls.key]);
    let files = for_nodes.chain(for_clients).map(PathBuf::as_path).chain([path]);
    files.filter(|file| file.is_file()).for_each(|file| _ = braidstream_durable::sync_path(file));
}

fn check(config: &Config) -> Result<()> {
    for warning in Credentials::load(config)?.status().warnings() {
        logging::finish(format!("warning: this node {warning}\n"));
    }
    let (id, cluster, data) = (config.node_id, config.cluster_id, config.data_dir.display());
    let address = &config.me().client;
    let summary = format!("node {id} of cluster {cluster} at {address}, with data in {data}");
    match writeln!(io::stdout(), "{summary}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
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
pub fn make_room_for_connections(
    wanted: usize,
    client_threads: usize,
    table_threads: usize,
) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")?;
    // A table thread has only its worker's bell.
    let for_threads = (client_threads * FILES_PER_CLIENT_THREAD + table_threads) as u64;
    let room = maximum.map_or(u64::MAX, |files| files - OWN_FILES.min(files / 2));
    let room = room.saturating_sub(for_threads).max(1);
    if room < wanted as u64 && wanted != DEFAULT_MAX_CONNECTIONS {
        tracing::warn!(wanted, room, "the open-file limit lowers max_connections");
    }
    Ok(room.min(wanted as u64) as usize)
}
