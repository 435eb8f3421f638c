//! The stages of a move (M1 to M3), and how many may run at once.

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, NodeList, PartitionId};

use super::pace::Pace;
use super::reconciler::{Decision, Reconciler};
use super::view::View;
use crate::partition::{is_majority, same_nodes};
use crate::{Partition, Settings, Step};

impl Reconciler<'_> {
    pub(super) fn advance_move(&self, active: NodeId, in_step: &[NodeId]) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let to = partition.destination();
        let newcomers = partition.newcomers();
        let home_can_take_over = active != to.home
            && partition.lent_to.is_none()
            && self.is_ready_to_lead(to.home, in_step);
        if partition.is_joint() {
            self.leave_joint(active, in_step)
        } else if same_nodes(&to.copies, &partition.assignment.copies) {
            if home_can_take_over {
                self.hand_over_within(&[to.home], in_step)
            } else {
                // A home that cannot take over now does so later, as a returned node does.
                Decision::Batched(Step::FinishMove)
            }
        } else if partition.allows(&Step::StartMove) {
            if newcomers.iter().all(|&node| view.is_up(node) && view.is_loaded(node)) {
                Decision::Batched(Step::StartMove)
            } else {
                Decision::Idle
            }
        } else if !self.can_enter_joint(in_step) {
            Decision::Idle
        } else if home_can_take_over || !to.copies.contains(&active) {
            self.hand_over_within(&to.copies, in_step)
        } else {
            Decision::Batched(Step::EnterJoint)
        }
    }

    /// A new node's clock counts from its first joint phase on, so it must be right by then.
    pub(super) fn can_enter_joint(&self, in_step: &[NodeId]) -> bool {
        let has_time =
            |&node: &NodeId| self.view.vitals(node).is_some_and(|it| !it.clock_is_unconfirmed);
        let to = self.partition.destination().copies;
        // Good copies are dropped for nothing in return only if all that stay are good too.
        let drops_copies = self.partition.assignment.copies.len() > self.view.map.policy().copies;
        // The end of the joint phase also opens a new partition to clients (F8).
        let needs_all = drops_copies || self.partition.is_new();
        self.partition.allows(&Step::EnterJoint)
            && self.partition.assignment.learners.iter().all(has_time)
            && self.are_ready(&to, in_step)
            && (!needs_all || to.iter().all(|node| in_step.contains(node)))
    }

    /// Goes forward, or back if the move was cancelled or a newcomer has died. Either way the
    /// copies that stay must include the active, and a majority of them must hold its branch.
    fn leave_joint(&self, active: NodeId, in_step: &[NodeId]) -> Decision {
        let Reconciler { view, partition, .. } = *self;
        let goes_back = partition.is_cancelled()
            || partition.newcomers().iter().any(|&node| !view.map.is_alive(node));
        let (staying, step) = if goes_back {
            (&partition.assignment.copies, Step::UndoJoint)
        } else {
            (&partition.assignment.next_copies, Step::EndJoint)
        };
        if !self.are_ready(staying, in_step) {
            Decision::Idle
        } else if staying.contains(&active) {
            Decision::Batched(step)
        } else {
            self.hand_over_within(staying, in_step)
        }
    }

    /// A majority of `copies` is in step, and so is every newcomer among them: a move never
    /// trades a good copy for an unfinished one.
    fn are_ready(&self, copies: &[NodeId], in_step: &[NodeId]) -> bool {
        let is_old = |node| self.partition.assignment.copies.contains(node);
        is_majority(copies, |node| in_step.contains(&node))
            && copies.iter().all(|node| is_old(node) || in_step.contains(node))
    }
}

/// Limits the moves and handovers that each node runs at a time.
pub(super) struct Throttle<'a> {
    view: &'a View,
    pace: &'a mut Pace,
    moves_per_node: usize,
    returns_per_node: usize,
    taken: BTreeMap<(Work, NodeId), usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Sending,
    Receiving,
    Handover,
    /// A handover to a home that was slow lately (H2).
    Return,
}

/// A handover takes a batch interval and about four round trips. More run at a time from a far node, so
/// that as many end in a second.
fn handovers_at_a_time(view: &View, node: NodeId) -> usize {
    // A link's distance is its best time ever. A stop must be quick even if the route has grown longer.
    let stopping = view.vitals(node).filter(|it| it.stopping);
    let latest = stopping.and_then(|it| it.delays.round_trips_ms.iter().map(|&(_, ms)| ms).min());
    let round_trip = view.distances.longest_from(node).max(latest.unwrap_or(0));
    let batches = 1 + 4 * round_trip / view.settings.batch_interval.max(1);
    view.settings.handovers_per_node * batches as usize
}

impl<'a> Throttle<'a> {
    pub fn new(view: &'a View, pace: &'a mut Pace) -> Self {
        let Settings { moves_per_node, lag_step, .. } = view.settings;
        let halvings = view.max_lag() / lag_step.max(1);
        let moves_per_node = (moves_per_node >> halvings.min(31)).max(1);
        // Batches that are rarer must be larger, or a return would take longer than its pace asks.
        let returns_per_node =
            view.settings.returns_per_node * pace.intervals_per_batch(view) as usize;
        Self { view, pace, moves_per_node, returns_per_node, taken: BTreeMap::new() }
    }

    /// Counts the work that is under way in `partition`, or has been proposed for it.
    pub fn count(&mut self, partition: &Partition, proposed: Option<&Step>) {
        let learners = &partition.assignment.learners;
        let is_filling = learners.iter().any(|&node| self.view.map.is_alive(node));
        let filling = is_filling.then_some(Step::StartMove);
        let handover = Step::HandOver(partition.assignment.handover_to);
        for step in filling.iter().chain([&handover]).chain(proposed) {
            self.take(partition, step);
        }
    }

    /// Counts `step` and returns true, unless that would pass a limit.
    pub fn admit(&mut self, id: PartitionId, partition: &Partition, step: &Step) -> bool {
        let view = self.view;
        let can_wait = self.can_wait(id, partition, step);
        // Each such handover takes as long as the node's queue, which only they can shorten.
        let is_relief = self.view.is_relieving(partition);
        let fits = self.work_for(partition, step).all(|need| {
            let is_in_pace = match (need, step) {
                _ if !can_wait => true,
                ((_, node), Step::StartMove) => {
                    let running = self.taken.get(&need).copied().unwrap_or(0);
                    self.pace.may_copy(view, node, running)
                }
                ((_, node), &Step::HandOver(Some(to))) if node == to => {
                    partition.active().is_none_or(|from| self.pace.may_hand_over(view, from, to))
                }
                _ => true,
            };
            let limit = match need.0 {
                Work::Handover if is_relief => usize::MAX,
                Work::Handover => {
                    let giver = partition.active().unwrap_or(need.1);
                    handovers_at_a_time(view, giver) * self.pace.handover_batches(view)
                }
                Work::Return => self.returns_per_node,
                Work::Sending | Work::Receiving => self.moves_per_node,
            };
            is_in_pace && self.taken.get(&need).is_none_or(|&taken| taken < limit)
        });
        if fits {
            self.take(partition, step);
            if let Step::HandOver(Some(to)) = *step {
                self.pace.note_handover(id, to);
            } else {
                // The map has sizes only to within a hundredth of a disk.
                let bytes = partition.active().and_then(|it| view.size(id, it)).unwrap_or(u64::MAX);
                self.work_for(partition, step).for_each(|it| self.pace.note_move(it.1, bytes));
            }
        }
        fits
    }

    /// Whether no client and no lost copy waits for the step.
    fn can_wait(&self, id: PartitionId, partition: &Partition, step: &Step) -> bool {
        let view = self.view;
        match *step {
            Step::StartMove => partition.assignment.copies.iter().all(|&it| view.is_up(it)),
            // A loan is made where there is room, and to relieve a node that has none.
            Step::HandOver(to) => {
                to != partition.lent_to
                    && partition.active().is_some_and(|it| view.is_up(it) && !view.is_slow(it))
                    && view.progress(id, partition).is_none_or(|it| !it.state_failed)
            }
            _ => false,
        }
    }

    fn take(&mut self, partition: &Partition, step: &Step) {
        self.work_for(partition, step).for_each(|need| *self.taken.entry(need).or_default() += 1);
    }

    fn work_for(
        &self,
        partition: &Partition,
        step: &Step,
    ) -> impl Iterator<Item = (Work, NodeId)> + use<> {
        let (of_active, of_others, others) = match step {
            Step::StartMove => (Work::Sending, Work::Receiving, partition.newcomers()),
            Step::HandOver(Some(to)) if *to == partition.home && self.view.is_on_probation(*to) => {
                (Work::Handover, Work::Return, [*to].into_iter().collect())
            }
            Step::HandOver(to) => (Work::Handover, Work::Handover, to.iter().copied().collect()),
            _ => (Work::Handover, Work::Handover, NodeList::new()),
        };
        let active = partition.active().filter(|_| !others.is_empty());
        let others = others.into_iter().map(move |node| (of_others, node));
        active.map(|node| (of_active, node)).into_iter().chain(others)
    }
}
