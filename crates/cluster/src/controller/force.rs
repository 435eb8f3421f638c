//! The operator's way out for partitions that wait for copies which will not come back.

use std::cmp::Reverse;
use std::fmt;

use braidstream_replication::{NodeId, NodeList, PartitionId, Position};
use serde::{Deserialize, Serialize};

use super::health::{name_nodes, wait_cause};
use super::view::View;
use super::votes::{Votes, best_salvage};
use crate::partition::{majority_of, nodes_where};
use crate::{Command, Map, Member, Partition, PartitionStep, Room, Step};

/// The dry run of a forced election, and the command that carries it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcePlan {
    pub losses: Vec<PossibleLoss>,
    /// How many more partitions may come to need it, once their live copies have all answered.
    pub undecided: usize,
    /// How many go on waiting, since the second copies that they need would not all fit.
    pub without_room: usize,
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
    let (mut forced, mut undecided, mut without_room) = (Vec::new(), 0, 0);
    let mut room = Room::to_capacity(&view.map);
    for (id, partition) in view.map.partitions().filter(|(_, entry)| entry.active().is_none()) {
        let (reason, _) = wait_cause(view, id, partition);
        let votes = Votes::collect(view, id, partition);
        if !reason.needs_operator() {
            undecided += usize::from(!votes.is_decisive());
            continue;
        }
        let epoch = partition.assignment.epoch;
        let answer = |node| Some((node, view.position(id, epoch, node)?));
        let mut present: Vec<_> =
            partition.assignment.holders().into_iter().filter_map(answer).collect();
        let salvage = best_salvage(partition, &present);
        present.sort_by_key(|&answer| Reverse((Some(answer) == salvage, answer.1.rank())));
        let holders = present.iter().map(|answer| answer.0);
        let mut copies: NodeList = holders.take(partition.assignment.copies.len()).collect();
        // Other nodes join with empty copies, so that later writes are still on two disks where that
        // is possible. Any further copy is left to a move, which waits for room.
        let Some(added) = room.complete_majority(id, &copies, Member::takes_copies) else {
            without_room += 1;
            continue;
        };
        let takes_room = !added.is_empty() && view.map.size(id) > 0;
        copies.extend(added);
        keep_absent_copies(&view.map, partition, &mut copies);
        if copies.is_empty() {
            continue;
        }
        let mut missing: Vec<NodeId> = votes.silent().into_iter().chain(votes.lost()).collect();
        missing.sort_unstable();
        let has_data = |(_, it): &(_, Position)| it.branch_epoch != 0 || it.salvaged > 0;
        let survivor = present.first().copied().filter(has_data);
        let safe_unless = votes.doubted().filter(|_| salvage.is_none()).map(|it| it.to_vec());
        let loss = PossibleLoss { partition: id, survivor, missing, safe_unless };
        let step = PartitionStep { partition: id, epoch, step: Step::Force { copies } };
        forced.push((loss, step, takes_room));
    }
    // To force as many as fit would fill the nodes, and stop the other partitions' writes too.
    if without_room > 0 {
        without_room += forced.extract_if(.., |(.., takes_room)| *takes_room).count();
    }
    let (losses, steps) = forced.into_iter().map(|(loss, step, _)| (loss, step)).unzip();
    ForcePlan { losses, undecided, without_room, command: Command::Steps(steps) }
}

/// Fills the places that are left with the old copies, if `copies` are a majority without them.
fn keep_absent_copies(map: &Map, partition: &Partition, copies: &mut NodeList) {
    let old = &partition.assignment.copies;
    if copies.len() >= majority_of(old) {
        let absent = nodes_where(old, |node| !copies.contains(&node) && !map.was_given_up(node));
        copies.extend(absent.into_iter().take(old.len() - copies.len()));
    }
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
            Some((node, Position { seqno, salvaged: 1.., .. })) => write!(
                f,
                "writes after seqno {seqno} may be lost, but for those that node {node} can still read"
            ),
            Some((node, Position { seqno, .. })) => {
                write!(f, "writes after seqno {seqno}, the last on node {node}, may be lost")
            }
            None => write!(f, "no copy with data is left, so all its keys are lost"),
        }
    }
}
