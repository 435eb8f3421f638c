//! Logs and counts what the replicator reports. Hundreds of like events make one line.

use std::collections::BTreeMap;

use braidstream_cluster::{Map, Member};
use braidstream_replication::wire::EndReason;
use braidstream_replication::{Event, LinkError, Millis, NodeId, PartitionId, Seqno, Side};
use tracing::{error, info, warn};

const SUMMARY_INTERVAL: Millis = 500;
/// Partitions named in one line.
const MAX_EXAMPLES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    StreamEnded { peer: NodeId, side: Side, reason: EndReason },
    RolledBack,
    Diverged { discarded: bool },
    SnapshotInstalled,
}

#[derive(Default)]
struct Tally {
    count: u64,
    partitions: Vec<PartitionId>,
    /// For the kinds that have one, the seqno in each of `partitions`.
    seqnos: Vec<Seqno>,
}

#[derive(Default)]
pub struct EventLog {
    unlogged: BTreeMap<Kind, Tally>,
    summary_due: Millis,
    /// A peer that is refused dials again at once, and would fill the log.
    last_refusal: Option<LinkError>,
    clock_check_due: Millis,
    has_clock_problem: bool,
    pub stream_ends: BTreeMap<EndReason, u64>,
    pub rollbacks: u64,
    pub snapshots: u64,
}

impl EventLog {
    pub fn record(&mut self, event: &Event) {
        match *event {
            Event::LinkUp { peer, .. } => info!(peer, "link up"),
            Event::LinkDown { peer: Some(peer), cause, .. } => warn!(peer, %cause, "link down"),
            Event::LinkDown { peer: None, cause, .. } => {
                if self.last_refusal.replace(cause) != Some(cause) {
                    warn!(%cause, "a link's handshake failed");
                }
            }
            Event::StreamEnded { partition, peer, side, reason, .. } => {
                *self.stream_ends.entry(reason).or_default() += 1;
                self.tally(Kind::StreamEnded { peer, side, reason }, partition, None);
            }
            Event::RolledBack { partition, to, .. } => {
                self.rollbacks += 1;
                self.tally(Kind::RolledBack, partition, Some(to));
            }
            Event::Diverged { partition, shared, discarded, .. } => {
                self.tally(Kind::Diverged { discarded }, partition, Some(shared));
            }
            Event::SnapshotInstalled { partition, to } => {
                self.snapshots += 1;
                self.tally(Kind::SnapshotInstalled, partition, Some(to));
            }
            Event::StateFailed { partition } => {
                error!(
                    partition,
                    "a panic or a bad block has failed this copy; it keeps its log, and awaits a rebuild"
                );
            }
            Event::StateRebuilt { partition } => info!(partition, "a failed copy has been rebuilt"),
            Event::DiskWentBack => warn!(
                "the data folder lacks some of what this node had told a peer of, so its copies count as lost until they have caught up"
            ),
            Event::Report(..) | Event::Retired(_) => {}
        }
    }

    /// Logs when a problem with this node's clock begins and ends.
    pub fn watch_clock(&mut self, now: Millis, problem: impl FnOnce() -> Option<String>) {
        if now < self.clock_check_due {
            return;
        }
        self.clock_check_due = now + SUMMARY_INTERVAL;
        let problem = problem();
        match (std::mem::replace(&mut self.has_clock_problem, problem.is_some()), problem) {
            (false, Some(problem)) => warn!("this node {problem}"),
            (true, None) => info!("this node's clock agrees with cluster time again"),
            _ => {}
        }
    }

    fn tally(&mut self, kind: Kind, partition: PartitionId, seqno: Option<Seqno>) {
        let tally = self.unlogged.entry(kind).or_default();
        tally.count += 1;
        if tally.partitions.len() < MAX_EXAMPLES {
            tally.partitions.push(partition);
            tally.seqnos.extend(seqno);
        }
    }

    pub fn summarise(&mut self, now: Millis) {
        if now < self.summary_due {
            return;
        }
        self.summary_due = now + SUMMARY_INTERVAL;
        for (kind, Tally { count, partitions, seqnos }) in std::mem::take(&mut self.unlogged) {
            match kind {
                Kind::StreamEnded { peer, side, reason } if reason.is_violation() => {
                    warn!(count, ?partitions, peer, ?side, %reason, "streams broke the protocol");
                }
                Kind::StreamEnded { peer, side, reason } => {
                    info!(count, ?partitions, peer, ?side, %reason, "streams ended");
                }
                Kind::RolledBack => info!(count, ?partitions, ?seqnos, "copies rolled back"),
                Kind::SnapshotInstalled => {
                    info!(count, ?partitions, ?seqnos, "copies caught up by snapshot");
                }
                Kind::Diverged { discarded } => error!(
                    count,
                    ?partitions,
                    ?seqnos,
                    discarded,
                    "copies here have committed writes, after these seqnos, that their actives lack"
                ),
            }
        }
    }
}

pub fn log_member_changes(map: &Map, older: &Map) {
    for member in map.members().filter(|member| older.member(member.info.id) != Some(member)) {
        let (node, state, incarnation) = (member.info.id, member.state.name(), member.incarnation);
        let (removing, drained) = (member.removing, member.drained);
        // A weight changes twice a second while it falls or rises.
        let but_for_weight = |it: &Member| Member { low_weight: None, ..it.clone() };
        if older.member(node).map(but_for_weight) != Some(but_for_weight(member)) {
            tracing::info!(node, state, incarnation, removing, drained, "a member changed");
        }
        match (older.low_weight(node), member.low_weight) {
            (None, Some(why)) => tracing::warn!(node, %why, "a node's weight falls"),
            (Some(_), None) => tracing::info!(node, "a node has its full weight again"),
            _ => {}
        }
        match (older.slowness(node), member.slow) {
            (before, Some(why)) if before != Some(why) => {
                tracing::warn!(node, %why, "a node is slow")
            }
            (Some(_), None) => tracing::info!(node, "a node is no longer slow"),
            _ => {}
        }
    }
}
