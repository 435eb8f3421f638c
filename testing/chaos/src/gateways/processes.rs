//! Two gateways, as processes that can be stopped and paused.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_local::Process;
use braidstream_runtime::admin::Admin;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::line::{Front, TIMEOUT};
use crate::record::HEALING_TIME;

const COUNT: usize = 2;
pub const THREADS: u64 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a node waits for a silent gateway.
const LONGEST_PAUSE_MILLIS: u64 = 4_500;

pub struct Gateways {
    binary: PathBuf,
    folder: PathBuf,
    admin: Admin,
    /// Each with its address.
    running: Vec<(Process, String)>,
}

impl Gateways {
    /// They log to `gateways.log` in the folder.
    pub fn start(binary: &Path, folder: &Path, admin: Admin) -> Result<Self> {
        let mut all =
            Self { binary: binary.into(), folder: folder.into(), admin, running: Vec::new() };
        (0..COUNT).try_for_each(|_| all.start_one())?;
        Ok(all)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.running.iter().map(|it| it.1.clone()).collect()
    }

    /// Stops one and starts another, then pauses one, and so on until the run is over.
    pub(super) fn trouble(&mut self, front: &Front, seed: u64) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut wait = |most| sleep(Duration::from_millis(random.random_range(100..=most)));
        while !front.is_over() {
            wait(1_000);
            let (process, _) = self.running.remove(0);
            *front.addresses() = self.addresses();
            stop(process)?;
            front.count().stops += 1;
            self.start_one()?;
            *front.addresses() = self.addresses();

            wait(1_000);
            // The older one has most of the clients.
            self.running[0].0.pause()?;
            wait(LONGEST_PAUSE_MILLIS);
            self.running[0].0.signal(Signal::CONT)?;
            front.count().pauses += 1;
        }
        Ok(())
    }

    /// Kills it.
    pub(super) fn replace_oldest(&mut self) -> Result<()> {
        self.running.remove(0);
        self.start_one()
    }

    fn start_one(&mut self) -> Result<()> {
        let status = wait_for("a map", HEALING_TIME, || Ok(self.admin.status().ok()))?;
        let seeds = status.map.members().map(|it| it.info.client_address.as_str());
        let seeds = Vec::from_iter(seeds.filter(|it| !it.is_empty())).join(",");
        let (output, log) = (self.folder.join("gateway.out"), self.folder.join("gateways.log"));
        let mut command = Command::new(&self.binary);
        command.args(["gateway", "--listen", "127.0.0.1:0", "--node", &seeds]);
        command.args(["--threads", &THREADS.to_string()]);
        // The user's password and CA are for another cluster.
        command.env_clear().stdin(Stdio::null()).stdout(File::create(&output)?);
        command.stderr(File::options().create(true).append(true).open(log)?);
        let process = Process::spawn(command)?;
        let address = wait_for("a gateway to start", HEALING_TIME, || {
            let said = fs::read_to_string(&output)?;
            Ok(said.strip_suffix('\n').and_then(|it| it.rsplit(' ').next()).map(String::from))
        })?;
        self.running.push((process, address));
        Ok(())
    }
}

fn stop(mut process: Process) -> Result<()> {
    process.signal(Signal::TERM)?;
    let status = wait_for("a gateway to stop", TIMEOUT, || Ok(process.try_wait()?))?;
    ensure!(status.success(), "a gateway stopped with {status}");
    Ok(())
}

fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut look: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + limit;
    while Instant::now() < deadline {
        match look().with_context(|| format!("cannot wait for {what}"))? {
            Some(found) => return Ok(found),
            None => sleep(POLL_INTERVAL),
        }
    }
    bail!("waited {limit:?} for {what}")
}
