//! One partition's entry in the map, and the steps that change it.

use braidstream_replication::{Appointment, Assignment, Epoch, NodeId, NodeList};
use serde::{Deserialize, Serialize};

/// Where a partition lives when all is well.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The copy that should be the active.
    pub home: NodeId,
    pub copies: NodeList,
}

/// A move that is queued or under way. The assignment shows how far it has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub to: Placement,
    /// Cancelled in the joint phase, and now on its way back.
    pub cancelled: bool,
}

/// Whatever was committed in epoch `since` or later is on a majority made only of `nodes` (F7).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witnesses {
    pub since: Epoch,
    pub nodes: NodeList,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub assignment: Assignment,
    /// The copy that should be the active, unless the partition is lent.
    pub home: NodeId,
    /// The copy that should be the active while the home has too much load (H6).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lent_to: Option<NodeId>,
    /// The active, or during an election the one before it.
    pub last_active: Option<NodeId>,
    pub movement: Option<Move>,
    /// The latest epoch that is known to have committed its branch record, or 0. A log with an older
    /// branch has lost something.
    #[serde(with = "established")]
    pub established: Epoch,
    /// See [`Phase::Stopped`]. A new epoch leaves this set, since a returning copy may not be enough.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_stopped: bool,
    /// The node for which the current election was called.
    pub(crate) successor: Option<NodeId>,
    pub(crate) witnesses: Witnesses,
    /// The epoch in which an operator forced an election that is not yet decided.
    pub(crate) forcing: Option<Epoch>,
    /// That election comes from a recovery that left nobody out, so no copy may discard itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) keeps_commits: bool,
}

/// What a partition is doing, as far as the map knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has an active, but serves nothing until the map knows that all its copies exist (F8).
    New {
        active: NodeId,
    },
    Serving {
        active: NodeId,
    },
    /// The active takes no requests until the successor has its whole log (M2).
    HandingOver {
        active: NodeId,
        successor: NodeId,
    },
    /// It has no active, and its copies are answering.
    Electing,
    /// Its election cannot be decided until a copy returns or an operator forces it, so nodes hold
    /// no request for it (H3).
    Stopped,
}

/// Earlier releases had a flag here. It is stored as 0 or 1, which are true as epochs too. The map's
/// JSON keeps the flag.
mod established {
    use serde::{Deserializer, Serializer};

    use super::{Deserialize, Epoch, Serialize};

    pub fn serialize<S: Serializer>(epoch: &Epoch, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => (*epoch > 0).serialize(serializer),
            false => epoch.serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Epoch, D::Error> {
        match deserializer.is_human_readable() {
            true => bool::deserialize(deserializer).map(Epoch::from),
            false => Epoch::deserialize(deserializer),
        }
    }
}

/// A change to one partition. It is skipped unless it fits the partition's present state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Calls an election.
    Raise,
    /// Ends an election.
    Publish { active: Appointment, excluded: NodeList },
    /// Notes that the copies that can answer are not enough to end the election.
    MarkStopped,
    /// Notes that the present epoch has committed its branch record.
    MarkEstablished,
    /// Lets an excluded copy count again, unless its node has restarted since.
    Readmit(Appointment),
    /// Adds the move's new nodes as learners.
    StartMove,
    /// Starts a handover, or with `None` withdraws it.
    HandOver(Option<NodeId>),
    /// Turns the learners into next copies, and calls an election.
    EnterJoint,
    /// Makes the next copies the only ones.
    EndJoint,
    /// Leaves the joint phase with the old copies. The move is queued again unless it is cancelled.
    UndoJoint,
    /// Completes a move that has no copy left to bring.
    FinishMove,
    /// Calls an election that `copies` decide by themselves, whatever they may have lost.
    Force { copies: NodeList },
    /// Drops the move's learners. It is queued again.
    StopMove,
    /// Sets [`Partition::lent_to`]. A handover follows.
    Lend(Option<NodeId>),
}

pub(crate) fn majority_of(nodes: &[NodeId]) -> usize {
    nodes.len() / 2 + 1
}

pub fn is_majority(nodes: &[NodeId], test: impl Fn(NodeId) -> bool) -> bool {
    nodes.iter().filter(|&&node| test(node)).count() >= majority_of(nodes)
}

pub(crate) fn same_nodes(a: &[NodeId], b: &[NodeId]) -> bool {
    a.len() == b.len() && a.iter().all(|node| b.contains(node))
}

pub(crate) fn nodes_where(nodes: &[NodeId], keep: impl Fn(NodeId) -> bool) -> NodeList {
    nodes.iter().copied().filter(|&node| keep(node)).collect()
}

impl Partition {
    pub(crate) fn new(placement: Placement) -> Self {
        Self {
            witnesses: Witnesses { since: 1, nodes: placement.copies.clone() },
            assignment: Assignment { epoch: 1, copies: placement.copies, ..Assignment::default() },
            home: placement.home,
            lent_to: None,
            last_active: None,
            movement: None,
            established: 0,
            is_stopped: false,
            successor: None,
            forcing: None,
            keeps_commits: false,
        }
    }

    pub fn active(&self) -> Option<NodeId> {
        self.assignment.active.map(|appointment| appointment.node)
    }

    pub fn phase(&self) -> Phase {
        match (self.active(), self.assignment.handover_to) {
            (None, _) if self.is_stopped => Phase::Stopped,
            (None, _) => Phase::Electing,
            (Some(active), Some(successor)) => Phase::HandingOver { active, successor },
            (Some(active), None) if self.is_new() => Phase::New { active },
            (Some(active), None) => Phase::Serving { active },
        }
    }

    pub fn preferred_active(&self) -> NodeId {
        self.lent_to.unwrap_or(self.home)
    }

    /// A new partition serves nothing until the map knows that all its copies exist (F8). A forced
    /// election or a recovery is the operator's word to go on without some.
    pub fn is_new(&self) -> bool {
        self.established == 0 && self.assignment.forced_epoch == 0
    }

    pub fn is_joint(&self) -> bool {
        !self.assignment.next_copies.is_empty()
    }

    /// Whether an election later than `epoch` has been forced.
    pub fn was_forced_after(&self, epoch: Epoch) -> bool {
        self.forcing > Some(epoch) || self.assignment.forced_epoch > epoch
    }

    /// Whether the present election is a forced one.
    pub(crate) fn is_being_forced(&self) -> bool {
        self.forcing == Some(self.assignment.epoch)
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.movement.as_ref().is_some_and(|movement| movement.cancelled)
    }

    /// Whether a move is filling learners or is in its joint phase.
    pub fn is_moving(&self) -> bool {
        self.is_joint() || !self.assignment.learners.is_empty()
    }

    /// Where the partition will be once its move, if any, is over.
    pub fn destination(&self) -> Placement {
        match &self.movement {
            Some(movement) if !movement.cancelled => movement.to.clone(),
            _ => self.placement(),
        }
    }

    /// Where it is now.
    pub(crate) fn placement(&self) -> Placement {
        Placement { home: self.home, copies: self.assignment.copies.clone() }
    }

    /// The copies and the next copies, excluded or not.
    pub fn all_copies(&self) -> NodeList {
        nodes_where(&self.assignment.holders(), |node| !self.assignment.learners.contains(&node))
    }

    /// The nodes of the destination that are not copies yet.
    pub fn newcomers(&self) -> NodeList {
        nodes_where(&self.destination().copies, |node| !self.assignment.copies.contains(&node))
    }

    /// Whether the nodes that pass `test` are a majority, of both memberships in a joint phase.
    pub(crate) fn has_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let Assignment { copies, next_copies, .. } = &self.assignment;
        is_majority(copies, &test) && (next_copies.is_empty() || is_majority(next_copies, &test))
    }

    /// Whether the death of `node` calls for a new epoch: it counted (F7), or may have answered.
    pub(crate) fn depends_on(&self, node: NodeId) -> bool {
        match self.assignment.active {
            Some(_) => self.assignment.counts(node),
            None => self.assignment.is_held_by(node),
        }
    }

    pub(crate) fn raise(&mut self) {
        self.assignment.epoch += 1;
        self.assignment.active = None;
        self.successor = self.assignment.handover_to.take();
        self.assignment.withdrawn_handovers = 0;
    }

    /// Replaces the move. Learners that the new one does not need are dropped.
    pub(crate) fn set_move(&mut self, to: Option<Placement>) {
        self.movement = to.map(|to| Move { to, cancelled: false });
        if !same_nodes(&self.assignment.learners, &self.newcomers()) {
            self.assignment.learners.clear();
            self.assignment.handover_to = None;
        }
    }

    pub(crate) fn cancel_move(&mut self) {
        let is_joint = self.is_joint();
        match &mut self.movement {
            Some(movement) if is_joint => movement.cancelled = true,
            _ => self.set_move(None),
        }
    }

    /// Whether `step` makes sense now. The map has already checked the epoch.
    pub(crate) fn allows(&self, step: &Step) -> bool {
        let Assignment { copies, next_copies, learners, excluded, .. } = &self.assignment;
        let Some(active) = self.active() else {
            return match step {
                Step::Publish { active, excluded } => {
                    let all = self.all_copies();
                    all.contains(&active.node)
                        && !excluded.contains(&active.node)
                        && excluded.iter().all(|node| all.contains(node))
                        && self.has_majority(|node| !excluded.contains(&node))
                }
                Step::MarkStopped => self.phase() == Phase::Electing,
                Step::UndoJoint => self.is_joint(),
                Step::Force { copies } => !copies.is_empty(),
                _ => false,
            };
        };
        match step {
            Step::Raise | Step::MarkEstablished | Step::HandOver(None) => true,
            Step::Lend(to) => !self.is_joint() && to.is_none_or(|to| copies.contains(&to)),
            Step::Readmit(copy) => excluded.contains(&copy.node),
            Step::StartMove => !self.is_moving() && !self.newcomers().is_empty(),
            Step::StopMove => !learners.is_empty() && self.assignment.handover_to.is_none(),
            Step::HandOver(Some(to)) => *to != active && self.assignment.is_held_by(*to),
            Step::EnterJoint => {
                !self.is_joint()
                    && !same_nodes(copies, &self.destination().copies)
                    && same_nodes(learners, &self.newcomers())
            }
            Step::EndJoint => !self.is_cancelled() && next_copies.contains(&active),
            Step::UndoJoint => self.is_joint() && copies.contains(&active),
            Step::FinishMove => !self.is_joint() && same_nodes(copies, &self.destination().copies),
            Step::Publish { .. } | Step::MarkStopped | Step::Force { .. } => false,
        }
    }

    /// Takes a step that [`Self::allows`].
    pub(crate) fn take(&mut self, step: &Step) {
        match step {
            Step::Raise => self.raise(),
            Step::Publish { active, excluded } => self.publish(*active, excluded),
            Step::MarkStopped => self.is_stopped = true,
            Step::MarkEstablished => self.established = self.assignment.epoch,
            Step::Readmit(copy) => {
                self.assignment.excluded.retain(|node| *node != copy.node);
                self.witnesses.nodes = self.counted_copies();
            }
            Step::StartMove => self.assignment.learners = self.newcomers(),
            Step::StopMove => self.assignment.learners.clear(),
            Step::HandOver(Some(to)) => self.assignment.handover_to = Some(*to),
            Step::HandOver(None) => {
                let withdrawn = self.assignment.handover_to.take();
                self.assignment.withdrawn_handovers += u32::from(withdrawn.is_some());
            }
            Step::EnterJoint => {
                self.lent_to = None;
                self.assignment.learners.clear();
                self.assignment.next_copies = self.destination().copies;
                self.raise();
            }
            Step::EndJoint => self.end_joint(),
            Step::UndoJoint => {
                self.keep_only(self.assignment.copies.clone());
                self.movement.take_if(|movement| movement.cancelled);
            }
            Step::FinishMove => {
                self.home = self.destination().home;
                (self.movement, self.lent_to) = (None, None);
            }
            Step::Lend(to) => self.lent_to = *to,
            Step::Force { copies } => self.force(copies),
        }
    }

    fn counted_copies(&self) -> NodeList {
        nodes_where(&self.assignment.copies, |node| self.assignment.counts(node))
    }

    fn publish(&mut self, active: Appointment, excluded: &NodeList) {
        self.assignment.active = Some(active);
        self.assignment.excluded = excluded.clone();
        self.last_active = Some(active.node);
        self.successor = None;
        self.is_stopped = false;
        let forced = self.forcing.take().is_some();
        if forced && !std::mem::take(&mut self.keeps_commits) {
            self.assignment.forced_epoch = self.assignment.epoch;
        }
        let counted = self.counted_copies();
        if forced || !self.witnesses.nodes.iter().all(|node| counted.contains(node)) {
            self.witnesses.since = self.assignment.epoch;
        }
        self.witnesses.nodes = counted;
    }

    fn end_joint(&mut self) {
        self.home = self.destination().home;
        self.keep_only(self.assignment.next_copies.clone());
        self.witnesses = Witnesses { since: self.assignment.epoch, nodes: self.counted_copies() };
        self.established = self.assignment.epoch;
        if self.active() == Some(self.home) {
            self.movement = None;
        }
    }

    fn force(&mut self, copies: &NodeList) {
        (self.movement, self.lent_to) = (None, None);
        self.keep_only(copies.clone());
        self.raise();
        if !copies.contains(&self.home) {
            self.home = copies[0];
        }
        self.witnesses = Witnesses { since: self.assignment.epoch, nodes: copies.clone() };
        (self.forcing, self.keeps_commits) = (Some(self.assignment.epoch), false);
        // The operator has given up the epochs that these copies may lack.
        self.established = self.established.min(1);
    }

    fn keep_only(&mut self, copies: NodeList) {
        let assignment = &mut self.assignment;
        assignment.next_copies.clear();
        assignment.learners.clear();
        assignment.excluded.retain(|node| copies.contains(node));
        assignment.handover_to.take_if(|node| !copies.contains(node));
        assignment.copies = copies;
    }
}
