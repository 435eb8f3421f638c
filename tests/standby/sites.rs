//! The two clusters, and the commands between them.

use std::process::{Command, ExitStatus};

use braidstream_cluster::SiteRole;
use braidstream_config::ByteSize;
use braidstream_local::{Process, Turn};
use braidstream_rig::{Outcome, Rig, Setup, eventually, outcome, show, until};
use braidstream_seats::resp::OwnedReply;

pub const PARTITIONS: u32 = 8;

pub fn setup(nodes: u32) -> Setup<'static> {
    Setup::nodes(nodes).partitions(PARTITIONS)
}

/// A cluster that keeps most of its keys only in its runs.
pub fn short_of_memory(nodes: u32) -> Setup<'static> {
    setup(nodes).edit(|it| (it.memory_limit, it.data_limit) = (Some(ByteSize::mib(8)), None))
}

pub fn start_both(source: Setup, standby: Setup) -> (Rig, Rig) {
    let sites = (source.turn(Turn::shared()).start(), standby.start());
    for rig in [&sites.0, &sites.1] {
        until("every node knows of sites", || rig.status().map.knows_sites());
    }
    sites
}

/// `standby WORDS --source ... --node ...`
pub fn command(words: &str, source: &Rig, node: &Rig) -> Command {
    let [sources, nodes] = [source, node].map(|rig| rig.addresses().join(","));
    let line = format!("standby {words} --source {sources} --node {nodes}");
    braidstream_rig::command_in(node.folder.path(), &line)
}

pub fn attempt(words: &str, source: &Rig, node: &Rig) -> Outcome {
    outcome(command(words, source, node))
}

pub fn follow(source: &Rig, standby: &Rig) -> Process {
    Process::spawn(command("follow", source, standby)).unwrap()
}

pub fn exit_of(process: &mut Process) -> ExitStatus {
    eventually("the command ends", || process.try_wait().unwrap())
}

/// Until the standby says that it has all that the source has acknowledged.
#[track_caller]
pub fn catch_up(standby: &Rig) {
    let started = std::time::Instant::now();
    until("the standby catches up", || {
        let (waited, status) = (started.elapsed().as_secs_f64(), standby.status());
        // A report's own delay can hide a little of the lag.
        status.site.role == SiteRole::Following
            && status.standby_lag_seconds.is_some_and(|lag| lag + 0.5 < waited)
    });
}

/// A read at the key's active. `words[1]` must be the key.
pub fn stale_call(rig: &Rig, words: &[&str]) -> OwnedReply {
    let mut connection = rig.connect(rig.active_of(words[1]));
    connection.call(&["READONLY", "STALE"]).unwrap();
    connection.call(words).unwrap()
}

pub fn stale(rig: &Rig, line: &str) -> String {
    show(&stale_call(rig, &Vec::from_iter(line.split(' '))))
}
