//! What a comparison needs from a cluster that it has started.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_local::Process;

pub(super) const SHARDS: u16 = 8;
pub(super) const MOVED_PARTITIONS: usize = 300;
/// The shard that loses its node. The load learns the map from shard 0.
pub(super) const VICTIM: usize = 3;
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_EVERY: Duration = Duration::from_millis(20);
const LOG_LINES_QUOTED: usize = 6;

/// Dropping it ends its processes.
pub(super) trait Servers {
    /// The ids of the server processes that should be running.
    fn pids(&self) -> Vec<u32>;

    /// Moves [`MOVED_PARTITIONS`] partitions' worth of slots, and returns when that is done.
    fn rebalance(&mut self) -> Result<()>;

    fn kill_victim(&mut self) -> Result<()>;

    fn restart_victim(&mut self) -> Result<()>;
}

/// What some processes have used so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    /// Includes children that have ended, such as Valkey's rewriters.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
}

impl Usage {
    pub fn of(pids: &[u32]) -> Result<Self> {
        let mut usage = Self::default();
        for pid in pids {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat"));
            let stat = stat.with_context(|| format!("the server process {pid} has ended"))?;
            // The numbering of proc_pid_stat(5), in which the name in brackets is field 2.
            let fields: Vec<_> = stat.rsplit(')').next().unwrap_or("").split_whitespace().collect();
            let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
            let ticks: u64 = (14..=17).filter_map(field).sum();
            usage.cpu_seconds += ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
            usage.resident_bytes += field(24).unwrap_or(0) * rustix::param::page_size() as u64;
        }
        Ok(usage)
    }
}

pub(super) fn version(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").output();
    let output = output.with_context(|| {
        format!("cannot run {}; see --valkey-server and --contenders", program.display())
    })?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Starts a process that appends its output to `log`.
pub(super) fn spawn_logged(mut command: Command, log: &Path) -> Result<Process> {
    let log = File::options().create(true).append(true).open(log)?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let cannot_run = format!("cannot run {}", command.get_program().display());
    Process::spawn(command).context(cannot_run)
}

/// Fails, quoting its log, if the process has ended.
pub(super) fn check_running(process: &mut Process, log: &Path) -> Result<()> {
    if let Some(status) = process.try_wait()? {
        let text = fs::read_to_string(log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].join("\n");
        anyhow::bail!("a server ended ({status}):\n{tail}");
    }
    Ok(())
}

pub(super) fn wait_for(what: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !is_done()? {
        ensure!(Instant::now() < deadline, "waited {PATIENCE:?} in vain for {what}");
        std::thread::sleep(POLL_EVERY);
    }
    Ok(())
}
