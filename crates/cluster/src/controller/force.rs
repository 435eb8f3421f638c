//! The operator's way out for partitions that wait for copies which will not come back.

use std::cmp::Reverse;
use std::fmt;

use braidstream_replication::{NodeId, NodeList, PartitionId, Position};
use serde::{Deserialize, Serialize};

use super::health::{WaitReason, name_nodes, wait_cause};
use super::view::View;
use super::votes::Votes;
use crate::partition::{majority_of, nodes_where};
use crate::{Command, Partition, PartitionStep, Step};

/// The dry run of a forced election, and the command that carries it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcePlan {
    pub losses: Vec<PossibleLoss>,
    /// How many more partitions may come to need it, once their live copies have all answered.
    pub undecided: usize,
    pub command: Command,
}

/// What forcing one partition's election may lose. `Display` says it in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleLoss {
    pub partition: PartitionId,
    /// The best copy left. Writes after its position may be lost; with `None`, all of them are.
    pub survivor: Option<(NodeId, Position)>,
    /// The copies that are down, empty or damaged.
    pub missing: Vec<NodeId>,
    /// Set if the copies left have every acknowledged write, unless one of these nodes has come back
    /// with another disk, or an older state of its own. No node can tell that of itself.
    #[serde(default)]
    pub safe_unless: Option<Vec<NodeId>>,
}

pub(super) fn plan_force(view: &View) -> ForcePlan {
    let mut losses = Vec::new();
    let (mut steps, mut undecided) = (Vec::new(), 0);
    for (id, partition) in view.map.partitions().filter(|(_, entry)| entry.active().is_none()) {
        let (reason, _) = wait_cause(view, id, partition);
        let votes = Votes::collect(view, id, partition);
        if matches!(reason, WaitReason::Electing | WaitReason::Loading) {
            undecided += usize::from(!votes.is_decisive());
            continue;
        }
        let epoch = partition.assignment.epoch;
        let answer = |node| Some((node, view.position(id, epoch, node)?));
        let mut present: Vec<_> =
            partition.assignment.holders().into_iter().filter_map(answer).collect();
        present.sort_by_key(|(_, position)| Reverse(position.rank()));
        let copies = forced_copies(view, id, partition, present.iter().map(|answer| answer.0));
        if copies.is_empty() {
            continue;
        }
        let mut missing: Vec<NodeId> = votes.silent().into_iter().chain(votes.lost()).collect();
        missing.sort_unstable();
        let survivor = present.first().copied().filter(|(_, position)| position.branch_epoch != 0);
        let safe_unless = votes.doubted().map(|nodes| nodes.to_vec());
        losses.push(PossibleLoss { partition: id, survivor, missing, safe_unless });
        steps.push(PartitionStep { partition: id, epoch, step: Step::Force { copies } });
    }
    ForcePlan { losses, undecided, command: Command::Steps(steps) }
}

/// The holders that are present, best first. If they are no majority, other live nodes join them
/// with empty copies, so that later writes are still on two disks where that is possible. Any
/// further copy is left to a move, which waits for room.
fn forced_copies(
    view: &View,
    id: PartitionId,
    partition: &Partition,
    present: impl Iterator<Item = NodeId>,
) -> NodeList {
    let old = &partition.assignment.copies;
    let mut copies: NodeList = present.take(old.len()).collect();
    if copies.len() < majority_of(old) {
        let mut spare: Vec<NodeId> = (view.map.members())
            .filter(|member| member.is_staying())
            .map(|member| member.info.id)
            .filter(|&node| view.is_up(node) && !copies.contains(&node))
            .collect();
        let turn = usize::from(id) % spare.len().max(1);
        spare.rotate_left(turn);
        copies.extend(spare.into_iter().take(majority_of(old) - copies.len()));
    }
    if copies.len() >= majority_of(old) {
        let absent =
            nodes_where(old, |node| !copies.contains(&node) && !view.map.was_given_up(node));
        copies.extend(absent.into_iter().take(old.len() - copies.len()));
    }
    copies
}

/// Nothing here shows whether the missing nodes have been forced to go on by themselves.
pub fn nothing_is_lost_unless(doubted: &[NodeId]) -> String {
    let went_on = "`force-election` has been run on the missing nodes' side";
    let disk = match doubted {
        [] => return format!("nothing is lost unless {went_on}"),
        [_] => "the disk of",
        _ => "a disk of",
    };
    let nodes = name_nodes(doubted);
    format!("nothing is lost unless {disk} {nodes} was replaced or restored, or {went_on}")
}

impl fmt::Display for PossibleLoss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "partition {} goes on without {}: ", self.partition, name_nodes(&self.missing))?;
        if let Some(doubted) = &self.safe_unless {
            return f.write_str(&nothing_is_lost_unless(doubted));
        }
        match self.survivor {
            Some((node, Position { seqno, .. })) => {
                write!(f, "writes after seqno {seqno}, the last on node {node}, may be lost")
            }
            None => write!(f, "no copy with data is left, so all its keys are lost"),
        }
    }
}
