//! What the demo saw, and whether that is what was promised.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use braidstream_bench::{Report, Second};
use braidstream_cluster::{COPIES, Map, Plan};
use braidstream_replication::PartitionId;
use braidstream_runtime::admin::{ClusterStatus, PartitionStatus, Verification};

use super::{LINKS, MOVED_PARTITIONS, NODES, PARTITIONS};
use crate::terminal::{bytes, print};

/// The most that one change of the on-sale takes on a stream, with its framing.
const MOST_CHANGE_BYTES: u64 = 400;
/// A few seconds of one partition's changes at the full rate. Without this, a long rebalance would
/// leave room to send a whole partition again.
const MOST_HANDOVER_BYTES: u64 = 64 << 10;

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
    pub relief: Relief,
    /// Counted from the start of the load.
    pub during: Range<Duration>,
}

/// The partitions that were seen lent, or with a slow home. Near the machine's limit the cluster
/// hands such actives over, with or without a rebalance.
#[derive(Default)]
pub struct Relief(BTreeSet<PartitionId>);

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
                "relief      {} other actives handed over meanwhile, for busy or slow nodes",
                moves.handed_over().len()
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

fn copies_of(status: &ClusterStatus, id: PartitionId) -> impl Iterator<Item = &PartitionStatus> {
    status.nodes.iter().flat_map(|node| &node.partitions).filter(move |it| it.partition == id)
}

impl Relief {
    /// Before the first move, an active that is away from home can only be on its way back.
    pub fn under_way(map: &Map) -> Self {
        let away = map.partitions().filter(|(_, it)| it.last_active != Some(it.home));
        let mut relief = Self(away.map(|(id, _)| id).collect());
        relief.note(map);
        relief
    }

    pub fn note(&mut self, map: &Map) {
        let relieved = map
            .partitions()
            .filter(|(_, it)| it.lent_to.is_some() || map.slowness(it.home).is_some());
        self.0.extend(relieved.map(|(id, _)| id));
    }
}

impl Moves {
    /// A new home may have lent its active again already.
    fn moved(&self) -> usize {
        let moved = self.after.map.partitions().filter(|(id, entry)| {
            let owner = if self.relief.0.contains(id) { Some(entry.home) } else { entry.active() };
            let before = self.before.map.assignment(*id);
            owner.zip(before).is_some_and(|(owner, before)| !before.is_held_by(owner))
        });
        moved.count()
    }

    fn planned(&self) -> BTreeSet<PartitionId> {
        self.plan.moves.iter().map(|(id, _)| *id).collect()
    }

    /// The unmoved partitions whose relief began a new epoch, or had only just done so.
    fn handed_over(&self) -> BTreeSet<PartitionId> {
        let has_new_streams = |&id: &PartitionId| {
            let epoch = copies_of(&self.after, id).map(|copy| copy.epoch).max();
            copies_of(&self.before, id).any(|copy| Some(copy.epoch) < epoch || !copy.in_step)
        };
        self.relief.0.difference(&self.planned()).copied().filter(has_new_streams).collect()
    }

    /// Both ends count a new link.
    fn links_opened(&self) -> u64 {
        let opened = |status: &ClusterStatus| -> u64 {
            status.nodes.iter().map(|node| node.counters.links_opened).sum()
        };
        opened(&self.after).abs_diff(opened(&self.before)).div_ceil(2)
    }

    /// The catch-up bytes that copies of unmoved partitions received.
    ///
    /// A handover opens new streams, whose first changes count as catch-up: at least the new
    /// active's branch record. So relief accounts for changes that a copy lacked, and for no more.
    fn resent(&self) -> u64 {
        let (moved, handed_over) = (self.planned(), self.handed_over());
        let by_copy = |status: &ClusterStatus| -> BTreeMap<_, _> {
            let copies = status.nodes.iter().flat_map(|n| n.partitions.iter().map(|c| (n.id, c)));
            copies
                .map(|(id, c)| ((id, c.partition), (c.catch_up_bytes_received, c.seqno)))
                .collect()
        };
        let before = by_copy(&self.before);
        let unmoved = by_copy(&self.after).into_iter().filter(|((_, id), _)| !moved.contains(id));
        let resent = unmoved.map(|((node, id), (bytes, _))| {
            let (bytes_before, held) = before.get(&(node, id)).copied().unwrap_or_default();
            // The branch record may not be committed yet.
            let last = match handed_over.contains(&id) {
                true => copies_of(&self.after, id).map(|copy| copy.seqno).fold(held, u64::max) + 1,
                false => held,
            };
            let explained = MOST_HANDOVER_BYTES.min((last - held) * MOST_CHANGE_BYTES);
            bytes.abs_diff(bytes_before).saturating_sub(explained)
        });
        resent.sum()
    }
}

#[cfg(test)]
mod tests {
    use braidstream_cluster::{
        Command, NodeInfo, PartitionStep, Placement, SlowCause, Slowness, Step,
    };
    use braidstream_replication::Appointment;
    use braidstream_runtime::admin::{NodeStatus, Role};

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

    fn moves(after: ClusterStatus, relief: Relief) -> Moves {
        let mut plan = Plan::default();
        plan.moves.push((0, Placement { home: 0, copies: Default::default() }));
        Moves { plan, before: status(7, [0, 5]), after, relief, during: Range::default() }
    }

    fn take(map: &mut Map, partition: PartitionId, step: Step) {
        let epoch = map.assignment(partition).unwrap().epoch;
        map.apply(&Command::Steps(vec![PartitionStep { partition, epoch, step }])).unwrap();
    }

    fn appoint(map: &mut Map, partition: PartitionId, node: u32) {
        let active = Appointment { node, incarnation: map.member(node).unwrap().incarnation };
        take(map, partition, Step::Raise);
        take(map, partition, Step::Publish { active, excluded: Default::default() });
        assert_eq!(map.partition(partition).unwrap().active(), Some(node));
    }

    /// Two partitions, which are active at their homes: the first two of `nodes`.
    fn map(nodes: [u32; 3]) -> Map {
        let members = nodes.map(|id| NodeInfo { id, ..NodeInfo::default() });
        let mut map = Map::default();
        map.apply(&Command::Bootstrap { members: members.to_vec(), partitions: 2 }).unwrap();
        for info in members {
            map.apply(&Command::Register { info, token: 1, replaces: 0 }).unwrap();
        }
        for (id, home) in (0..2).zip(nodes) {
            assert_eq!(map.partition(id).unwrap().home, home);
            appoint(&mut map, id, home);
        }
        map
    }

    #[test]
    fn only_a_loan_or_a_slow_home_is_relief() {
        let noted = |change: fn(&mut Map)| {
            let mut map = map([0, 1, 2]);
            let mut relief = Relief::under_way(&map);
            change(&mut map);
            relief.note(&map);
            Vec::from_iter(relief.0)
        };
        let turn_slow = |map: &mut Map| {
            let slow = Some(Slowness { cause: SlowCause::Disk, delay_ms: 500, peers_ms: 5 });
            let incarnation = map.member(0).unwrap().incarnation;
            map.apply(&Command::SetSlow { node: 0, incarnation, slow }).unwrap();
        };
        assert_eq!(noted(turn_slow), [0]);
        assert_eq!(noted(|map| take(map, 1, Step::Lend(Some(2)))), [1]);
        assert!(noted(|map| appoint(map, 1, 2)).is_empty());
    }

    #[test]
    fn relief_accounts_only_for_the_changes_that_a_handed_over_copy_lacked() {
        let resent = |relieved: &[PartitionId], epoch, bytes: u64| {
            let mut after = status(7, [900, 5 + bytes]);
            let copy = &mut after.nodes[0].partitions[1];
            (copy.epoch, copy.seqno) = (epoch, 10);
            moves(after, Relief(relieved.iter().copied().collect())).resent()
        };
        assert_eq!(resent(&[1], 2, 24), 0);
        assert_eq!(resent(&[], 2, 24), 24, "an election that nothing explains");
        assert_eq!(resent(&[1], 1, 24), 24, "a stream that reopened with no handover");
        assert_eq!(resent(&[1], 2, 10 * MOST_CHANGE_BYTES + 7), 7, "more than it lacked");
    }

    #[test]
    fn an_active_that_is_not_at_its_new_home_has_moved_only_if_it_is_lent() {
        let mut moves = moves(status(7, [0, 5]), Relief::default());
        (moves.before.map, moves.after.map) = (map([1, 2, 3]), map([0, 1, 2]));
        assert_eq!(moves.moved(), 1);
        appoint(&mut moves.after.map, 0, 2);
        assert_eq!(moves.moved(), 0);
        take(&mut moves.after.map, 0, Step::Lend(Some(2)));
        moves.relief.note(&moves.after.map);
        assert_eq!(moves.moved(), 1);
    }

    #[test]
    fn a_reopened_link_and_catch_up_for_an_unmoved_partition_are_noticed() {
        let found = |after| {
            let moves = moves(after, Relief::default());
            (moves.links_opened(), moves.resent())
        };
        assert_eq!(found(status(7, [900, 5])), (0, 0));
        assert_eq!(found(status(8, [900, 25])), (1, 20));
    }
}
