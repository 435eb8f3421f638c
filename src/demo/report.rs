//! What the demo saw, and whether that is what was promised.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use braidstream_bench::{Report, Second};
use braidstream_cluster::{COPIES, Plan};
use braidstream_runtime::admin::{ClusterStatus, Verification};

use super::{LINKS, MOVED_PARTITIONS, NODES, PARTITIONS};
use crate::terminal::{bytes, print};

pub struct Outcome {
    pub start: ClusterStatus,
    pub moves: Moves,
    pub crash: Crash,
    pub load: Report,
    pub end: ClusterStatus,
    pub verification: Verification,
}

pub struct Moves {
    pub plan: Plan,
    pub before: ClusterStatus,
    pub after: ClusterStatus,
    /// Counted from the start of the load.
    pub during: Range<Duration>,
}

pub struct Crash {
    pub node: u32,
    pub address: String,
    pub was_leader: bool,
    pub catch_up_time: Duration,
    pub catch_up_bytes: u64,
}

/// Whether it passed, and what was found.
type Check = (bool, String);

impl Outcome {
    pub fn print(&self) -> Result<()> {
        print(&format!("\n{}\n", self.figures().join("\n")))?;
        for (passed, found) in self.checks() {
            print(&format!("{}  {found}", if passed { "ok    " } else { "FAILED" }))?;
        }
        Ok(())
    }

    pub fn verdict(&self) -> Result<()> {
        self.load.verdict()?;
        self.verification.verdict()?;
        let failed = self.checks().into_iter().filter(|(passed, _)| !passed);
        let failed: Vec<_> = failed.map(|(_, found)| found).collect();
        ensure!(failed.is_empty(), "the demo failed: {}", failed.join("; "));
        Ok(print("\nthe demo passed")?)
    }

    fn figures(&self) -> Vec<String> {
        let Self { load, moves, crash, .. } = self;
        let worst_p99 = |during: &Range<Duration>| {
            self.seconds(during).map(|second| second.figures.p99_ms).fold(0.0, f64::max)
        };
        let outage_ms = load.outages.get(&crash.address).map_or(0.0, |outage| outage.ms);
        let leader = if crash.was_leader { ", the Raft leader," } else { "" };
        vec![
            format!(
                "throughput  {:.0} durable writes/s for {} s",
                load.writes_per_s, load.measured_seconds
            ),
            format!(
                "latency     p50 {:.1} ms and p99 {:.1} ms, over the whole run",
                load.total.p50_ms, load.total.p99_ms
            ),
            format!(
                "rebalance   {:.1} s; p99 {:.1} ms in its worst second",
                (moves.during.end - moves.during.start).as_secs_f64(),
                worst_p99(&moves.during)
            ),
            format!(
                "failover    writes to node {}{leader} waited at most {outage_ms:.0} ms",
                crash.node
            ),
            format!(
                "restart     in step after {:.1} s and {} of catch-up data",
                crash.catch_up_time.as_secs_f64(),
                bytes(crash.catch_up_bytes)
            ),
        ]
    }

    fn checks(&self) -> Vec<Check> {
        let Self { load, moves, verification, .. } = self;
        let (moved, reopened, resent) = (moves.moved(), moves.links_opened(), moves.resent());
        let errors: u64 = self.seconds(&moves.during).map(|s| s.figures.error_count()).sum();
        let (wrong, read_back) = (load.checks.wrong_answers, load.checks.keys_read_back);
        let (writes, equal) = (load.total.writes, verification.equal);
        vec![
            shape("at the start", &self.start),
            (moved >= MOVED_PARTITIONS, format!("{moved} actives moved to nodes that had no copy")),
            (reopened == 0, format!("{reopened} connections reopened during the rebalance")),
            (resent == 0, format!("{resent} bytes of catch-up data for unmoved partitions")),
            (errors == 0, format!("{errors} client errors during the rebalance")),
            shape("after the restart", &self.end),
            (
                load.verdict().is_ok(),
                format!("{wrong} wrong answers in {writes} writes and {read_back} keys read back"),
            ),
            (equal == PARTITIONS as usize, format!("{equal} partitions with equal copies")),
        ]
    }

    /// The seconds of the load that overlap `during`.
    fn seconds(&self, during: &Range<Duration>) -> impl Iterator<Item = &Second> {
        let overlapping = during.start.as_secs() + 1..=during.end.as_secs() + 1;
        self.load.timeline.iter().filter(move |it| overlapping.contains(&u64::from(it.second)))
    }
}

fn shape(when: &str, status: &ClusterStatus) -> Check {
    let copies: u32 = status.nodes.iter().map(|node| node.actives + node.replicas).sum();
    let (nodes, partitions, links) = (status.nodes.len(), status.partitions, status.links);
    (
        (nodes, partitions, links) == (NODES as usize, PARTITIONS as usize, LINKS)
            && copies as usize == partitions * COPIES,
        format!(
            "{nodes} nodes, {partitions} partitions, {copies} copies, {links} connections {when}"
        ),
    )
}

impl Moves {
    fn moved(&self) -> usize {
        let moved = self.after.map.partitions().filter(|(id, entry)| {
            let before = self.before.map.assignment(*id);
            entry.active().zip(before).is_some_and(|(active, before)| !before.is_held_by(active))
        });
        moved.count()
    }

    /// Both ends count a new link.
    fn links_opened(&self) -> u64 {
        let opened = |status: &ClusterStatus| -> u64 {
            status.nodes.iter().map(|node| node.counters.links_opened).sum()
        };
        opened(&self.after).abs_diff(opened(&self.before)).div_ceil(2)
    }

    /// The catch-up bytes that copies of unmoved partitions received.
    fn resent(&self) -> u64 {
        let moved: BTreeSet<_> = self.plan.moves.iter().map(|(id, _)| *id).collect();
        let by_copy = |status: &ClusterStatus| -> BTreeMap<_, _> {
            let copies = status.nodes.iter().flat_map(|n| n.partitions.iter().map(|c| (n.id, c)));
            copies.map(|(id, copy)| ((id, copy.partition), copy.catch_up_bytes_received)).collect()
        };
        let before = by_copy(&self.before);
        let unmoved = by_copy(&self.after).into_iter().filter(|((_, id), _)| !moved.contains(id));
        unmoved.map(|(copy, bytes)| bytes.abs_diff(before.get(&copy).copied().unwrap_or(0))).sum()
    }
}

#[cfg(test)]
mod tests {
    use braidstream_cluster::Placement;
    use braidstream_runtime::admin::{NodeStatus, PartitionStatus, Role};

    use super::*;

    fn status(links_opened: u64, catch_up_bytes: [u64; 2]) -> ClusterStatus {
        let copies = (0..).zip(catch_up_bytes).map(|(partition, bytes)| PartitionStatus {
            partition,
            role: Role::Replica,
            epoch: 1,
            branch_tag: None,
            seqno: 1,
            lag_ms: 0,
            in_step: true,
            catch_up_bytes_received: bytes,
        });
        let mut node = NodeStatus { partitions: copies.collect(), ..NodeStatus::default() };
        node.counters.links_opened = links_opened;
        ClusterStatus { nodes: vec![node], ..ClusterStatus::default() }
    }

    #[test]
    fn a_reopened_link_and_catch_up_for_an_unmoved_partition_are_noticed() {
        let found = |after| {
            let mut plan = Plan::default();
            plan.moves.push((0, Placement { home: 0, copies: Default::default() }));
            let moves = Moves { plan, before: status(7, [0, 5]), after, during: Range::default() };
            (moves.links_opened(), moves.resent())
        };
        assert_eq!(found(status(7, [900, 5])), (0, 0));
        assert_eq!(found(status(8, [900, 25])), (1, 20));
    }
}
