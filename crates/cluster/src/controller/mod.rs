//! The Raft leader's decisions.

mod admission;
mod balancer;
mod clocks;
mod distances;
mod election;
mod eviction;
mod force;
mod force_wait;
mod health;
mod heirs;
mod leadership;
mod liveness;
mod moves;
mod outliers;
mod pace;
mod reconciler;
mod risk;
mod room;
mod sizes;
mod view;
mod votes;
mod weights;

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Millis, NodeId, PartitionId};

use admission::MoveAdmission;
use balancer::Balancer;
use clocks::WallClocks;
use distances::Distances;
pub use force::{ForcePlan, PossibleLoss, nothing_is_lost_unless};
use force_wait::ForceWait;
pub use health::{Health, WaitReason, Waiting, name_nodes};
use moves::Throttle;
use outliers::OutlierDetector;
use pace::Pace;
use reconciler::{Decision, Reconciler, Timers};
pub use risk::{Risk, no_write_is_lost_unless};
use view::View;

use crate::placement::{Room, plan_repair, plan_share, plan_withdrawals};
use crate::{
    Command, Heartbeat, HeartbeatReply, Map, Member, Partition, PartitionStep, Settings, Step,
};

/// Turns heartbeats into commands. Make a new one whenever this node becomes the Raft leader.
///
/// After any `handle_*` call, and at [`Self::next_poll`], call [`Self::poll`] and propose its
/// commands in order. Their results need not be reported: a command that is lost is made again.
pub struct Controller {
    view: View,
    outliers: OutlierDetector,
    balancer: Balancer,
    pace: Pace,
    wall_clocks: WallClocks,
    timers: Vec<Timers>,
    /// The nodes that had no room for a move in the last batch.
    lacking_room: BTreeSet<NodeId>,
    /// When a move was last seen to run, or more were queued.
    last_move: Millis,
    next_sizes: Millis,
    /// Partitions to consider at the next poll.
    dirty: BTreeSet<PartitionId>,
    /// Partitions to consider in the next batch. All others cost nothing.
    requeued: BTreeSet<PartitionId>,
    next_batch: Millis,
    /// When a change of state was last proposed for a member, and for which of its revisions.
    state_proposals: BTreeMap<NodeId, (Millis, u64)>,
    next_absence_note: Millis,
    next_distances: Millis,
    /// The members or their links have changed since the last poll.
    links_changed: bool,
    /// Placement may need repair.
    review_wanted: bool,
    next_review: Millis,
}

impl Controller {
    pub fn new(settings: Settings, map: Map, now: Millis) -> Self {
        let mut controller = Self {
            view: View {
                settings,
                map: Map::default(),
                now,
                nodes: BTreeMap::new(),
                outnumbered: BTreeSet::new(),
                distances: Distances::default(),
                force_wait: ForceWait::default(),
                heirs: BTreeMap::new(),
            },
            outliers: OutlierDetector::new(now),
            balancer: Balancer::default(),
            pace: Pace::default(),
            wall_clocks: WallClocks::default(),
            timers: Vec::new(),
            lacking_room: BTreeSet::new(),
            last_move: now,
            next_sizes: now,
            dirty: BTreeSet::new(),
            requeued: BTreeSet::new(),
            next_batch: now,
            state_proposals: BTreeMap::new(),
            next_absence_note: now,
            next_distances: now,
            links_changed: false,
            review_wanted: false,
            next_review: now,
        };
        controller.handle_map(map, now);
        controller
    }

    /// Takes the map after commands were applied. Versions may be skipped.
    pub fn handle_map(&mut self, map: Map, now: Millis) {
        self.view.advance_to(now);
        if map.version() <= self.view.map.version() {
            return;
        }
        let older = self.view.replace_map(map);
        let map = &self.view.map;
        self.timers.resize(map.partition_count(), Timers::default());
        for (id, partition) in map.changed_since(&older) {
            self.timers[usize::from(id)].follow(older.partition(id), partition, self.view.now);
            self.dirty.insert(id);
            if older.partition(id).is_some_and(|it| it.movement != partition.movement) {
                self.last_move = self.view.now;
            }
        }
        let changed = map.members().filter(|member| older.member(member.info.id) != Some(member));
        for member in changed {
            self.dirty.extend(map.partitions_using(member.info.id));
        }
        self.links_changed |= map.members_changed_since(&older);
        self.review_wanted = true;
        let has_changed = |it: &Member| {
            older.member(it.info.id).is_some_and(|old| old.takes_actives() != it.takes_actives())
        };
        if map.members().any(has_changed) {
            let heirs = self.pace.busy_loads().map(|loads| heirs::choose_heirs(&self.view, loads));
            self.view.heirs = heirs.unwrap_or_default();
        }
    }

    pub fn handle_heartbeat(&mut self, heartbeat: Heartbeat, now: Millis) -> HeartbeatReply {
        let Heartbeat { node, incarnation, .. } = heartbeat;
        self.view.advance_to(now);
        let is_current = incarnation >= self.view.process(node).incarnation;
        if self.view.vitals(node).is_some_and(|it| sizes::capacity_jumps(it, &heartbeat.vitals)) {
            self.next_sizes = self.view.now;
        }
        self.view.note_marks(&heartbeat.vitals.marks);
        let Some(tracker) = self.view.nodes.get_mut(&node) else {
            return HeartbeatReply::default();
        };
        self.view.force_wait.note_heartbeat(node, heartbeat.vitals.map_version);
        let (condition, awaited_marks) = (tracker.condition(), tracker.awaits_marks());
        self.dirty.extend(tracker.take(heartbeat));
        if awaited_marks && !tracker.awaits_marks() {
            self.dirty.extend(self.view.map.partitions_using(node));
        }
        let marks = tracker.marks_to_relay();
        if tracker.condition() != condition {
            tracker.history.note_change_of_links(self.view.now);
            self.dirty.extend(self.view.map.partitions_using(node));
            self.links_changed = true;
        }
        let wants_all = is_current && !tracker.has_all_reports;
        if let Some(report) = tracker.vitals.as_mut().and_then(|vitals| vitals.load.take()) {
            self.balancer.note_report(&self.view.map, node, &report);
            tracker.load = Some((self.view.now, report));
        }
        HeartbeatReply { wants_all, marks }
    }

    /// A control connection with `node` was reset or refused.
    pub fn handle_connection_lost(&mut self, node: NodeId) {
        if let Some(tracker) = self.view.nodes.get_mut(&node) {
            tracker.connection_lost = true;
        }
    }

    /// Whether that has happened since the node's last heartbeat.
    pub fn is_disconnected(&self, node: NodeId) -> bool {
        self.view.nodes.get(&node).is_some_and(|tracker| tracker.connection_lost)
    }

    /// Tells a new controller for how long its predecessor, `node`, had already been silent.
    pub fn handle_earlier_silence(&mut self, node: NodeId, silent_for: Millis) {
        // However long that was, the node gets some time to find the new leader.
        let Settings { silence_timeout, unlinked_timeout, .. } = self.view.settings;
        let most = silence_timeout.saturating_sub(unlinked_timeout);
        if let Some(tracker) =
            self.view.nodes.get_mut(&node).filter(|tracker| tracker.vitals.is_none())
        {
            tracker.silent_for = tracker.silent_for.max(silent_for.min(most));
        }
    }

    /// Tells a new controller that its predecessor, `node`, was replaced for stalling again.
    pub fn handle_earlier_stall(&mut self, node: NodeId, stall_ms: Millis) {
        if let Some(tracker) = self.view.nodes.get_mut(&node) {
            tracker.earlier_stall_ms = Some(stall_ms);
        }
    }

    pub fn poll(&mut self, now: Millis) -> Vec<Command> {
        self.view.advance_to(now);
        if self.view.note_returns() {
            self.next_absence_note = self.view.now;
        }
        if self.view.now >= self.next_distances {
            self.next_distances = self.view.now + self.view.settings.heartbeat_interval;
            self.view.distances = Distances::measure(&self.view);
        }
        if std::mem::take(&mut self.links_changed) {
            for node in self.view.review_links() {
                self.dirty.extend(self.view.map.partitions_using(node));
            }
        }
        let mut commands = Vec::from_iter(self.wall_clocks.poll(&self.view));
        commands.extend(self.decide_members());
        commands.extend(self.outliers.poll(&self.view));
        if self.view.now >= self.next_sizes {
            self.next_sizes = self.view.now + self.view.settings.proposal_timeout;
            commands.extend(sizes::record_sizes(&self.view));
        }
        commands.extend(self.balancer.poll(&self.view, &mut self.pace));
        let steps = self.decide_partitions();
        steps.iter().for_each(|step| self.note_in_history(step));
        if !steps.is_empty() {
            commands.push(Command::Steps(steps));
        }
        commands.extend(self.review_placement());
        commands
    }

    pub fn next_poll(&self) -> Millis {
        let tick = self.view.now + self.view.settings.heartbeat_interval / 2;
        if self.requeued.is_empty() { tick } else { tick.min(self.next_batch) }
    }

    pub fn health(&self) -> Health {
        let full_racks = crate::racks::full_racks(&self.view.map, || self.room());
        Health {
            lacking_room: self.lacking_room().collect(),
            full_racks,
            ..health::health(&self.view)
        }
    }

    /// Which copies fit where, for [`plan_rebalance_within`](crate::plan_rebalance_within).
    pub fn room(&self) -> Room {
        admission::room(&self.view)
    }

    /// What forcing the elections of all waiting partitions would do.
    pub fn plan_force(&self) -> ForcePlan {
        force::plan_force(&self.view)
    }

    fn lacking_room(&self) -> impl Iterator<Item = NodeId> {
        self.lacking_room.iter().copied().filter(|_| !self.requeued.is_empty())
    }

    /// Room may turn up elsewhere with no change of the map.
    fn waits_for_room(&self) -> bool {
        self.lacking_room().next().is_some() || self.is_any_declined()
    }

    fn is_any_declined(&self) -> bool {
        self.view.nodes.keys().any(|&node| self.view.declined_by(node).next().is_some())
    }

    fn decide_members(&mut self) -> Vec<Command> {
        let view = &self.view;
        self.state_proposals.retain(|&node, &mut (at, revision)| {
            view.now - at < view.settings.proposal_timeout
                && view.map.member(node).is_some_and(|member| member.revision == revision)
        });
        let mut commands = Vec::new();
        for member in view.map.members() {
            let (node, revision) = (member.info.id, member.revision);
            if !self.state_proposals.contains_key(&node)
                && let Some(state) = liveness::next_state(view, member, &self.wall_clocks)
            {
                self.state_proposals.insert(node, (view.now, revision));
                commands.push(Command::SetState { node, revision, state });
            }
        }
        if view.now >= self.next_absence_note {
            self.next_absence_note = view.now + view.settings.proposal_timeout;
            commands.extend(view.map.members().filter_map(|it| liveness::note_absence(view, it)));
        }
        commands
    }

    fn decide_partitions(&mut self) -> Vec<PartitionStep> {
        let view = &self.view;
        let mut admission = MoveAdmission::new(view);
        let mut limits = None;
        if view.now >= self.next_batch && !(self.dirty.is_empty() && self.requeued.is_empty()) {
            let intervals = self.pace.intervals_per_batch(view);
            self.next_batch = view.now + intervals * view.settings.batch_interval;
            let busy = self.requeued.union(&self.dirty);
            limits = Some(throttle(view, &mut self.pace, &self.timers, busy));
            self.dirty.append(&mut self.requeued);
        }
        let mut steps = Vec::new();
        for id in std::mem::take(&mut self.dirty) {
            let Some(partition) = view.map.partition(id) else { continue };
            let timers = &mut self.timers[usize::from(id)];
            let decision = Reconciler { view, id, partition, timers }.decide();
            // An idle move still counts against the throttle.
            if !matches!(decision, Decision::Idle) || partition.is_moving() {
                self.requeued.insert(id);
            }
            if partition.is_moving() {
                self.last_move = view.now;
            }
            let must_stop = limits.is_some() && admission.must_stop(id, partition);
            let step = match decision {
                Decision::Urgent(step) => step,
                _ if limits.is_none() || timers.proposal.is_some() => continue,
                _ if must_stop && partition.allows(&Step::StopMove) => Step::StopMove,
                Decision::Batched(Step::StartMove) if !admission.may_start(id, partition) => {
                    continue;
                }
                Decision::Batched(step)
                    if limits.as_mut().is_some_and(|r| r.admit(id, partition, &step)) =>
                {
                    step
                }
                _ => continue,
            };
            if step == Step::StartMove {
                admission.note_start(id, partition);
            }
            timers.proposal = Some((view.now, step.clone()));
            steps.push(PartitionStep { partition: id, epoch: partition.assignment.epoch, step });
        }
        if limits.is_some() {
            self.lacking_room = admission.lacking_room;
        }
        steps
    }

    /// A node whose links keep failing gets its actives back later each time (H2).
    fn note_in_history(&mut self, PartitionStep { partition, step, .. }: &PartitionStep) {
        let View { nodes, map, now, .. } = &mut self.view;
        let is_cut_off = self.timers[usize::from(*partition)].cut_off_since.is_some();
        match (step, map.partition(*partition).and_then(Partition::active)) {
            (Step::Raise, Some(active)) if is_cut_off => {
                nodes.entry(active).and_modify(|it| it.history.note_cut(*now));
            }
            (&Step::HandOver(Some(to)), _) => {
                nodes.entry(to).and_modify(|it| it.history.note_handover());
            }
            _ => {}
        }
    }

    /// Rebuilds lost copies, drops removed nodes, and gives a node that was lost its share back.
    fn review_placement(&mut self) -> Vec<Command> {
        let view = &self.view;
        if view.now < self.next_review || !(self.review_wanted || self.waits_for_room()) {
            return Vec::new();
        }
        let map = &view.map;
        let mut plan = plan_repair(
            map,
            || self.room(),
            |node| view.is_catching_up(node),
            self.is_any_declined(),
        );
        // Until then, the moves that run or have just ended may yet free the room.
        let has_waited = view.now - self.last_move >= view.settings.room_timeout;
        if plan.is_none() && has_waited && self.waits_for_room() {
            plan = plan_withdrawals(map, &self.room());
        }
        let all_stable = map.members().all(|m| !m.is_staying() || view.is_stable(m.info.id));
        if plan.is_none() && map.is_share_owed() && all_stable {
            plan = plan_share(map, self.room());
        }
        let leavers = || map.members().filter(|it| it.removing && !map.uses(it.info.id));
        // Only a member can check a login, and a library follows no redirect without one.
        let commands: Vec<Command> = leavers()
            .filter(|member| view.vitals(member.info.id).is_none_or(|it| !it.has_clients))
            .map(|member| Command::Forget { node: member.info.id })
            .chain(plan.map(Command::Rebalance))
            .collect();
        self.review_wanted = !commands.is_empty() || leavers().count() > 0 || map.is_share_owed();
        self.next_review = view.now + view.settings.proposal_timeout;
        commands
    }
}

fn throttle<'a, 'b>(
    view: &'a View,
    pace: &'a mut Pace,
    timers: &[Timers],
    busy: impl Iterator<Item = &'b PartitionId>,
) -> Throttle<'a> {
    let mut limits = Throttle::new(view, pace);
    for &id in busy {
        if let Some(partition) = view.map.partition(id) {
            limits
                .count(partition, timers[usize::from(id)].proposal.as_ref().map(|(_, step)| step));
        }
    }
    limits
}
