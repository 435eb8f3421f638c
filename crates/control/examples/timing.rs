//! Times the control plane alone, with one process for each node.
//!
//! ```text
//! cargo run --release -p braidstream-control --example timing -- NODES TRIALS BASE_PORT
//! ```
//! It uses the ports from `BASE_PORT` up, one for each node, and a folder under `TMPDIR`.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_cluster::Vitals;
use braidstream_config::{Address, ClusterId, Config, Member};
use braidstream_control::Control;

const COMMITS: usize = 200;
const IDLE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(20);

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [config] => run_node(Path::new(config)),
        [nodes, trials, base_port] => measure(nodes.parse()?, trials.parse()?, base_port.parse()?),
        _ => anyhow::bail!("usage: timing NODES TRIALS BASE_PORT"),
    }
}

/// Prints a line once registered. Then, for each line read, commits an entry and prints the leader.
fn run_node(config: &Path) -> Result<()> {
    let config = Config::load(config)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let record = std::sync::Arc::new(braidstream_control::host::MemoryRecord::default());
    let control = runtime.block_on(Control::start(
        &config,
        "timing",
        Default::default(),
        record,
        Default::default(),
    ))?;
    runtime.block_on(control.registered())?;
    println!("{}", config.node_id);
    let peers = config.members.iter().map(|member| member.id).filter(|&id| id != config.node_id);
    let vitals = Vitals { loaded: true, links_up: peers.collect(), ..Vitals::default() };
    let ticked = control.clone();
    thread::spawn(move || {
        loop {
            ticked.set_vitals(vitals.clone());
            sleep(Duration::from_millis(100));
        }
    });
    for _ in std::io::stdin().lines() {
        let leader = runtime.block_on(async {
            loop {
                // A frozen leader never answers, so each try gets only a moment.
                let commit =
                    tokio::time::timeout(Duration::from_millis(100), control.cancel_moves());
                if let (Ok(Ok(())), Some(leader)) = (commit.await, control.raft_status().leader) {
                    return leader;
                }
            }
        });
        println!("{leader}");
    }
    Ok(())
}

struct Processes {
    folder: tempfile::TempDir,
    children: Vec<Child>,
    sender: Sender<usize>,
    lines: Receiver<usize>,
}

impl Processes {
    fn spawn(&self, id: usize) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(self.folder.path().join(format!("{id}.toml")));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (output, sender) = (child.stdout.take().context("no pipe")?, self.sender.clone());
        let mut numbers = BufReader::new(output).lines().map_while(|line| line.ok()?.parse().ok());
        thread::spawn(move || numbers.try_for_each(|number| sender.send(number)));
        Ok(child)
    }

    /// Commits an entry through node `id`, and returns the leader.
    fn commit(&mut self, id: usize) -> Result<usize> {
        self.children[id].stdin.as_mut().context("no pipe")?.write_all(b"\n")?;
        Ok(self.lines.recv_timeout(PATIENCE)?)
    }

    /// The time from a signal to the leader until another node has committed an entry.
    fn fail_leader(&mut self, signal: i32) -> Result<Duration> {
        sleep(Duration::from_millis(rand::random_range(400..700)));
        let leader = self.commit(0)?;
        sleep(Duration::from_millis(rand::random_range(5..100)));
        let start = Instant::now();
        // SAFETY: no memory is involved, and the id is that of a child that has not been reaped.
        unsafe { libc::kill(self.children[leader].id() as i32, signal) };
        while self.commit((leader + 1) % self.children.len())? == leader {}
        let time = start.elapsed();
        self.children[leader].kill()?;
        self.children[leader].wait()?;
        self.children[leader] = self.spawn(leader)?;
        self.lines.recv_timeout(PATIENCE)?;
        Ok(time)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for child in &mut self.children {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

fn cpu_time(child: &Child) -> Result<Duration> {
    let mut total = Duration::ZERO;
    for thread in std::fs::read_dir(format!("/proc/{}/task", child.id()))? {
        let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        total += Duration::from_nanos(text.split(' ').next().context("no time")?.parse()?);
    }
    Ok(total)
}

fn write_configs(folder: &Path, nodes: u16, base_port: u16) -> Result<()> {
    // Only the control port is opened.
    let member = |id: u16| Member {
        id: id.into(),
        client: Address::loopback(1 + id),
        link: Address::loopback(1 + nodes + id),
        control: Address::loopback(base_port + id),
        rack: None,
    };
    let cluster = ClusterId(rand::random());
    for id in 0..nodes {
        let mut config = Config::new(cluster, id.into(), (0..nodes).map(member).collect());
        config.data_dir = id.to_string().into();
        config.save(&folder.join(format!("{id}.toml")))?;
    }
    Ok(())
}

fn measure(nodes: u16, trials: usize, base_port: u16) -> Result<()> {
    let (sender, lines) = channel();
    let mut all = Processes { folder: tempfile::tempdir()?, children: Vec::new(), sender, lines };
    write_configs(all.folder.path(), nodes, base_port)?;
    let start = Instant::now();
    all.children = (0..nodes.into()).map(|id| all.spawn(id)).collect::<Result<_>>()?;
    (0..nodes).try_for_each(|_| all.lines.recv_timeout(PATIENCE).map(drop))?;
    println!("all registered after {:.0?}", start.elapsed());

    let timed_commit = |_| {
        let start = Instant::now();
        all.commit(usize::from(nodes) - 1).map(|_| start.elapsed())
    };
    summarise("commit, until it is in the asker's map", (0..COMMITS).map(timed_commit))?;
    measure_idle(&mut all)?;
    for (name, signal) in [("killed", libc::SIGKILL), ("frozen", libc::SIGSTOP)] {
        summarise(&format!("{name} leader"), (0..trials).map(|_| all.fail_leader(signal)))?;
    }
    Ok(())
}

fn measure_idle(all: &mut Processes) -> Result<()> {
    let leader = all.commit(0)?;
    // Lets the threads that did the disk writes exit, since their time leaves with them.
    sleep(IDLE + Duration::from_secs(1));
    let before = all.children.iter().map(cpu_time).collect::<Result<Vec<_>>>()?;
    sleep(IDLE);
    let mut shares = Vec::new();
    for (child, before) in all.children.iter().zip(before) {
        shares.push(100.0 * cpu_time(child)?.saturating_sub(before).div_duration_f64(IDLE));
    }
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    println!("idle: {mean:.2}% of a core on average, {:.2}% on the leader", shares[leader]);
    Ok(())
}

fn summarise(name: &str, times: impl Iterator<Item = Result<Duration>>) -> Result<()> {
    let mut times = times.collect::<Result<Vec<_>>>()?;
    times.sort();
    if let (Some(median), Some(worst)) = (times.get(times.len() / 2), times.last()) {
        println!("{name}: median {median:.1?}, worst of {} {worst:.1?}", times.len());
    }
    Ok(())
}
