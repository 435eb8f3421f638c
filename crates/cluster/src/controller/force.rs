//! The operator's way out for partitions that wait for copies which will not come back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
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
    let (mut forced, mut undecided, mut spares) = (Vec::new(), 0, Spares::new(view));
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
        let holders = present.iter().map(|answer| answer.0);
        let (copies, takes_room) = forced_copies(view, id, partition, holders, &mut spares);
        if copies.is_empty() {
            continue;
        }
        let mut missing: Vec<NodeId> = votes.silent().into_iter().chain(votes.lost()).collect();
        missing.sort_unstable();
        let survivor = present.first().copied().filter(|(_, position)| position.branch_epoch != 0);
        let safe_unless = votes.doubted().map(|nodes| nodes.to_vec());
        let loss = PossibleLoss { partition: id, survivor, missing, safe_unless };
        let step = PartitionStep { partition: id, epoch, step: Step::Force { copies } };
        forced.push((loss, step, takes_room));
    }
    // To force as many as fit would fill the nodes, and stop the other partitions' writes too.
    let waiting = forced.len();
    forced.retain(|(.., takes_room)| !(*takes_room && spares.are_overfilled));
    let without_room = waiting - forced.len();
    let (losses, steps) = forced.into_iter().map(|(loss, step, _)| (loss, step)).unzip();
    ForcePlan { losses, undecided, without_room, command: Command::Steps(steps) }
}

/// The live nodes that can take new copies.
struct Spares {
    headroom: BTreeMap<NodeId, u64>,
    usual_sizes: BTreeMap<NodeId, u64>,
    are_overfilled: bool,
}

impl Spares {
    fn new(view: &View) -> Self {
        let (mut headroom, mut usual_sizes) = (BTreeMap::new(), BTreeMap::new());
        for member in view.map.members().filter(|member| view.is_up(member.info.id)) {
            let node = member.info.id;
            let space = view.vitals(node).map(|it| it.space.clone()).unwrap_or_default();
            usual_sizes.insert(node, space.usual_size(view.map.partitions_using(node).count()));
            headroom.extend(member.is_staying().then_some((node, space.headroom)));
        }
        Self { headroom, usual_sizes, are_overfilled: false }
    }

    fn size_on(&self, view: &View, node: NodeId, id: PartitionId) -> u64 {
        let large = view.vitals(node).and_then(|vitals| vitals.space.large.get(&id));
        large.or(self.usual_sizes.get(&node)).copied().unwrap_or(0)
    }

    /// They take turns, unless one lacks the room.
    fn take(&mut self, id: PartitionId, size: u64, copies: &[NodeId]) -> Option<NodeId> {
        let mut free = Vec::from_iter(self.headroom.iter_mut().filter(|it| !copies.contains(it.0)));
        let turn = usize::from(id) % free.len().max(1);
        free.rotate_left(turn);
        let (&node, headroom) = free.into_iter().min_by_key(|(_, headroom)| **headroom < size)?;
        self.are_overfilled |= *headroom < size;
        *headroom = headroom.saturating_sub(size);
        Some(node)
    }
}

/// The holders that are present, best first. If they are no majority, other live nodes join them
/// with empty copies, so that later writes are still on two disks where that is possible. Any
/// further copy is left to a move, which waits for room. Also returns whether they take any.
fn forced_copies(
    view: &View,
    id: PartitionId,
    partition: &Partition,
    present: impl Iterator<Item = NodeId>,
    spares: &mut Spares,
) -> (NodeList, bool) {
    let old = &partition.assignment.copies;
    let mut copies: NodeList = present.take(old.len()).collect();
    let size = copies.first().map_or(0, |&best| spares.size_on(view, best, id));
    let mut takes_room = false;
    while copies.len() < majority_of(old)
        && let Some(spare) = spares.take(id, size, &copies)
    {
        copies.push(spare);
        takes_room = size > 0;
    }
    if copies.len() >= majority_of(old) {
        let absent =
            nodes_where(old, |node| !copies.contains(&node) && !view.map.was_given_up(node));
        copies.extend(absent.into_iter().take(old.len() - copies.len()));
    }
    (copies, takes_room)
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
