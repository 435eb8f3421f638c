//! Checks that no process passes its memory bound, and that emptied nodes return to their idle size.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_runtime::admin::{Admin, NodeStatus};

const MIB: u64 = 1 << 20;
/// A peak is remembered, so only that of a process's last moments can be missed.
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// What an empty node's tables may hold, and for each partition.
const IDLE_BYTES: u64 = MIB;
const IDLE_PARTITION_BYTES: u64 = 1 << 10;
/// A node has this long to free all that its keys took.
pub const TIME_TO_IDLE: Duration = Duration::from_secs(120);

/// The bounds of `docs/operations.md`, by a process's subcommand.
pub fn documented_bounds(memory_limit: u64, gateway_threads: u64) -> [(&'static str, u64); 2] {
    [
        ("node", memory_limit / 10 * 13 + 512 * MIB),
        ("gateway", (1024 + 256 * gateway_threads) * MIB),
    ]
}

/// Watches this process's children whose first argument has a bound. Returns what they came to, and
/// fails if one has passed its bound.
pub fn watch_peaks<T>(
    bounds: &[(&str, u64)],
    meanwhile: impl FnOnce() -> T,
) -> (Result<String>, T) {
    let (is_over, mut peaks) = (AtomicBool::new(false), BTreeMap::new());
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                peaks.extend(children().into_iter().filter_map(|it| Some((it, read_peak(it)?))));
                std::thread::sleep(READING_INTERVAL);
            }
        });
        let _end = EndsWatch(&is_over);
        meanwhile()
    });
    let judge = |&(kind, bound): &(&str, u64)| {
        let own = Vec::from_iter(peaks.values().filter(|it| it.0 == kind).map(|it| it.1));
        let (peak, count) = (own.iter().max().copied().unwrap_or(0), own.len());
        let text = format!("{count} {kind}s took up to {} of {} MiB", peak / MIB, bound / MIB);
        ensure!(peak <= bound, "a process has passed its memory bound: {text}");
        Ok(text)
    };
    let texts: Result<Vec<_>> = bounds.iter().map(judge).collect();
    (texts.map(|it| it.join(", ")), outcome)
}

/// Also in a panic, which would otherwise wait for the watcher for ever.
struct EndsWatch<'a>(&'a AtomicBool);

impl Drop for EndsWatch<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn children() -> Vec<u32> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    String::from_iter(lists).split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

/// Its first argument, and the most that it has held. `None` once it has ended.
fn read_peak(pid: u32) -> Option<(String, u64)> {
    let [arguments, status] =
        ["cmdline", "status"].map(|name| fs::read_to_string(format!("/proc/{pid}/{name}")).ok());
    let kib: u64 = status?.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((arguments?.split('\0').nth(1)?.into(), kib << 10))
}

/// Waits until every node's tables hold as little as a new node's. Returns how long that took.
pub fn await_idle_size(admin: &Admin, limit: Duration) -> Result<Duration> {
    let began = Instant::now();
    loop {
        let status = admin.status()?;
        let idle_bytes = IDLE_BYTES + IDLE_PARTITION_BYTES * status.partitions as u64;
        let is_large = |node: &&NodeStatus| node.usage.memory_bytes > idle_bytes;
        let Some(NodeStatus { id, usage, .. }) = status.nodes.iter().find(is_large) else {
            ensure!(status.healthy, "the cluster is not healthy: {}", status.problems.join("; "));
            return Ok(began.elapsed());
        };
        ensure!(
            began.elapsed() < limit,
            "after {limit:?}, node {id} holds {} bytes, where an idle one has up to {idle_bytes}",
            usage.memory_bytes
        );
        std::thread::sleep(5 * READING_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use braidstream_local::Process;

    use super::*;

    #[test]
    fn a_process_that_has_passed_its_bound_fails_the_run_though_it_has_ended() {
        let [within, beyond] = [1 << 30, 4 << 10].map(|bound| {
            let run_one = || {
                let mut command = Command::new("sleep");
                command.arg("600");
                let _process = Process::spawn(command).unwrap();
                std::thread::sleep(20 * READING_INTERVAL);
            };
            watch_peaks(&[("600", bound)], run_one).0
        });
        assert!(within.unwrap().starts_with("1 600s took up to"));
        assert!(beyond.unwrap_err().to_string().contains("has passed its memory bound"));
    }
}
