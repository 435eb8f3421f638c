//! What the controller knows: the map, and what each node last said.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::wire::LogMark;
use braidstream_replication::{
    Appointment, Epoch, HeardMarks, Incarnation, Millis, NodeId, NodeList, PartitionId, Position,
    Progress, Report,
};
use foldhash::HashMap;

use super::distances::Distances;
use super::force_wait::ForceWait;
use crate::partition::nodes_where;
use crate::{Heartbeat, LoadReport, Map, Member, MemberState, Partition, Settings, Vitals};

/// A delay that doubles with each failure does so at most this many times.
const MAX_DOUBLINGS: u32 = 5;

/// The same for the wait of a node that keeps dying, turning slow or losing its links. Its actives
/// are due back within a minute of its repair.
const MAX_RETURN_DOUBLINGS: u32 = 4;
/// A node that is in trouble again within this time has relapsed.
const PROBATION: Millis = 30 * 60 * 1000;

/// A node checks only the marks of its present process, and of the one before.
const MARKED_PROCESSES: usize = 2;

pub(super) fn backed_off(delay: Millis, failures: u32) -> Millis {
    delay << failures.min(MAX_DOUBLINGS)
}

/// One incarnation of a node, as heard by this controller.
#[derive(Default)]
pub(super) struct NodeTracker {
    incarnation: Incarnation,
    sequence: u64,
    /// `None` until a new controller gets the node's first heartbeat.
    pub vitals: Option<Vitals>,
    /// A failover looks these up thousands of times. Nothing goes by their order.
    reports: HashMap<PartitionId, Report>,
    sizes: HashMap<PartitionId, u64>,
    /// The furthest that any member has heard from each of the node's last processes. They outlast
    /// those members' vitals and restarts.
    marks: BTreeMap<Incarnation, u64>,
    pub has_all_reports: bool,
    /// Its latest report, and when that came.
    pub load: Option<(Millis, LoadReport)>,
    /// How long the node has been silent, while the controller was able to hear it.
    pub silent_for: Millis,
    /// The stall for which it lost the Raft leadership to this controller's node.
    pub earlier_stall_ms: Option<Millis>,
    /// A control connection has failed since the last heartbeat.
    pub connection_lost: bool,
    /// When the member's state last changed, or else when this controller started.
    pub state_since: Millis,
    /// Since it began to stop: the fewest actives that it has had, and when it got down to those.
    pub fewest_actives: Option<(usize, Millis)>,
    /// Until then, the node is taken to be busy catching up.
    busy_until: Millis,
    pub history: History,
}

/// What is remembered about a node across its restarts.
#[derive(Clone, Copy, Default)]
pub(super) struct History {
    /// How many times in a row the node died soon after coming back.
    flaps: u32,
    /// When it died, if it has not caught up since. Starts that get no further change nothing.
    absent_since: Option<Millis>,
    /// How much of that absence earlier controllers had counted.
    absent_before: Millis,
    /// How many times in a row it turned slow or lost its links soon after recovering.
    relapses: u32,
    /// When it last stopped being slow.
    recovered_at: Option<Millis>,
    /// It has lost actives for lack of links, and has been handed none since.
    is_cut_off: bool,
    /// When its links last changed while that was so.
    relinked_at: Option<Millis>,
}

impl History {
    pub fn absent_for(&self, now: Millis) -> Millis {
        self.absent_since.map_or(0, |since| now - since + self.absent_before)
    }

    fn note_trouble(&mut self, now: Millis) {
        let is_relapse = is_recent(self.recovered_at.max(self.relinked_at), now);
        self.relapses = if is_relapse { self.relapses + 1 } else { 0 };
    }

    pub fn note_cut(&mut self, now: Millis) {
        if !std::mem::replace(&mut self.is_cut_off, true) {
            self.note_trouble(now);
        }
        self.note_change_of_links(now);
    }

    pub fn note_change_of_links(&mut self, now: Millis) {
        if self.is_cut_off {
            self.relinked_at = Some(now);
        }
    }

    pub fn note_handover(&mut self) {
        self.is_cut_off = false;
    }
}

/// Whether trouble that comes now is a relapse, if the last ended at `time`.
pub(super) fn is_recent(time: Option<Millis>, now: Millis) -> bool {
    time.is_some_and(|at| now - at < PROBATION)
}

impl NodeTracker {
    /// Returns the partitions that the heartbeat reports on.
    pub fn take(&mut self, heartbeat: Heartbeat) -> Vec<PartitionId> {
        if heartbeat.incarnation != self.incarnation || heartbeat.sequence <= self.sequence {
            return Vec::new();
        }
        let follows = self.has_all_reports && heartbeat.sequence - 1 == self.sequence;
        self.has_all_reports = heartbeat.complete || follows;
        self.sequence = heartbeat.sequence;
        self.vitals = Some(heartbeat.vitals);
        self.silent_for = 0;
        self.connection_lost = false;
        let partitions = heartbeat.reports.iter().map(|(id, _)| *id).collect();
        self.reports.extend(heartbeat.reports);
        if heartbeat.complete {
            self.sizes.clear();
        }
        self.sizes.extend(heartbeat.sizes);
        partitions
    }

    fn marks(&self) -> impl Iterator<Item = LogMark> {
        self.marks.iter().map(|(&incarnation, &position)| LogMark { incarnation, position })
    }

    fn checked_marks(&self) -> Option<&[LogMark]> {
        self.vitals.as_ref()?.checked_marks.as_deref()
    }

    /// The marks for the reply to the node's heartbeat.
    pub fn marks_to_relay(&self) -> Vec<LogMark> {
        let has_them = self.checked_marks().is_some() && !self.awaits_marks();
        self.marks().filter(|_| !has_them).collect()
    }

    /// Whether a mark may yet show the node that it has gone back (F10).
    pub fn awaits_marks(&self) -> bool {
        self.checked_marks().is_some_and(|checked| self.marks().any(|it| !checked.contains(&it)))
    }

    /// Whether a member heard more from an earlier process than the present one found.
    fn was_heard_past(&self, found: LogMark) -> bool {
        let earlier = found.incarnation..self.incarnation;
        self.marks().any(|it| earlier.contains(&it.incarnation) && it.position > found.position)
    }

    /// What bears on decisions about the node's partitions.
    pub fn condition(&self) -> Option<Vitals> {
        let Vitals { loaded, stopping, clock_is_unconfirmed, ref links_up, .. } =
            *self.vitals.as_ref()?;
        let links_up = links_up.clone();
        Some(Vitals { loaded, stopping, clock_is_unconfirmed, links_up, ..Vitals::default() })
    }
}

pub(super) struct View {
    pub settings: Settings,
    pub map: Map,
    pub now: Millis,
    /// One entry for each member.
    pub nodes: BTreeMap<NodeId, NodeTracker>,
    /// The live nodes that lack links to most members, while some other node has them.
    pub outnumbered: BTreeSet<NodeId>,
    pub distances: Distances,
    pub force_wait: ForceWait,
    /// Who should take over each busy active of a node that can have none, if the copies are equal.
    pub heirs: BTreeMap<PartitionId, NodeId>,
}

impl View {
    /// Installs a newer map, and returns the one before.
    pub fn replace_map(&mut self, map: Map) -> Map {
        let older = std::mem::replace(&mut self.map, map);
        self.nodes.retain(|&node, _| self.map.member(node).is_some());
        for member in self.map.members() {
            let before = older.member(member.info.id);
            if before.is_some_and(|before| before.revision == member.revision) {
                continue;
            }
            let tracker = self.nodes.entry(member.info.id).or_default();
            let mut history = tracker.history;
            if before.is_some_and(|before| before.state == MemberState::Up) {
                let stable_after = backed_off(self.settings.return_delay, MAX_DOUBLINGS);
                let is_flap = self.now - tracker.state_since < stable_after;
                history.flaps = if is_flap { history.flaps + 1 } else { 0 };
            }
            if history.absent_since.is_none() {
                history.absent_since = Some(self.now);
                history.absent_before = before.map_or(self.map.absence(member.info.id), |_| 0);
            }
            if tracker.incarnation != member.incarnation {
                // A process that has just registered is known to be loading.
                let vitals = before.map(|_| Vitals::default());
                *tracker = NodeTracker {
                    incarnation: member.incarnation,
                    vitals,
                    marks: std::mem::take(&mut tracker.marks),
                    ..NodeTracker::default()
                };
            }
            tracker.history = history;
            tracker.state_since = self.now;
        }
        self.force_wait.note_map(&self.map);
        self.note_readmissions(&older);
        self.note_slowness(&older);
        self.note_progress_of_stops();
        older
    }

    fn note_progress_of_stops(&mut self) {
        for member in self.map.members() {
            let Some(tracker) = self.nodes.get_mut(&member.info.id) else { continue };
            tracker.fewest_actives = (member.state == MemberState::Stopping).then(|| {
                let latest = (self.map.actives_on(member.info.id), self.now);
                tracker.fewest_actives.map_or(latest, |earlier| earlier.min(latest))
            });
        }
    }

    /// Notes the nodes that a change of the map has marked as slow, or as recovered.
    fn note_slowness(&mut self, older: &Map) {
        for (&node, NodeTracker { history, .. }) in &mut self.nodes {
            match (older.slowness(node), self.map.slowness(node)) {
                (None, Some(_)) => history.note_trouble(self.now),
                (Some(_), None) => history.recovered_at = Some(self.now),
                _ => {}
            }
        }
    }

    /// Ends the absence of each node that has loaded and caught up. Returns whether there was one.
    pub fn note_returns(&mut self) -> bool {
        let has_returned = |&node: &NodeId| {
            self.is_up(node)
                && self.is_loaded(node)
                && self.nodes[&node].history.absent_since.is_some()
                && !self.map.partitions().any(|(_, partition)| {
                    partition.active().is_some() && partition.assignment.excluded.contains(&node)
                })
        };
        let returned: Vec<NodeId> = self.nodes.keys().copied().filter(has_returned).collect();
        for &node in &returned {
            self.nodes.entry(node).and_modify(|tracker| tracker.history.absent_since = None);
        }
        !returned.is_empty()
    }

    /// Notes the nodes whose copies a change of the map has readmitted.
    fn note_readmissions(&mut self, older: &Map) {
        for (id, partition) in self.map.changed_since(older) {
            let was_excluded =
                older.partition(id).into_iter().flat_map(|it| &it.assignment.excluded);
            for node in was_excluded.filter(|node| !partition.assignment.excluded.contains(node)) {
                if let Some(tracker) = self.nodes.get_mut(node) {
                    tracker.busy_until = self.now + self.settings.catch_up_cooldown;
                }
            }
        }
    }

    /// Counts the time since the last call as silence, as far as this controller was listening.
    pub fn advance_to(&mut self, now: Millis) {
        let elapsed = now.saturating_sub(self.now);
        self.now += elapsed;
        // Polls are due twice per interval, so a longer gap was a pause, or a leap of the clock.
        let listened = elapsed.min(self.settings.heartbeat_interval);
        if elapsed > 0 && self.hears_others() {
            for tracker in self.nodes.values_mut() {
                tracker.silent_for += listened;
            }
        }
    }

    pub fn is_responsive(&self, tracker: &NodeTracker) -> bool {
        tracker.vitals.is_some()
            && !tracker.connection_lost
            && tracker.silent_for < self.settings.unlinked_timeout
    }

    /// A leader that hears no node but its own is more likely cut off than the last one alive.
    pub fn hears_others(&self) -> bool {
        self.nodes.len() <= 2
            || self.nodes.values().filter(|h| self.is_responsive(h)).nth(1).is_some()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.map.member(node).is_some_and(|member| member.state == MemberState::Up)
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.map.slowness(node).is_some()
    }

    /// Whether the partition has been lent away from an active that cannot keep up.
    pub fn is_relieving(&self, partition: &Partition) -> bool {
        let nodes = partition.active().zip(partition.lent_to);
        nodes.is_some_and(|(active, to)| active != to && self.map.low_weight(active).is_some())
    }

    pub fn takes_actives(&self, node: NodeId) -> bool {
        self.map.member(node).is_some_and(Member::takes_actives)
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|tracker| tracker.history.absent_since.is_some())
    }

    /// Whether a node was slow lately.
    pub fn is_on_probation(&self, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|tracker| is_recent(tracker.history.recovered_at, self.now))
    }

    /// What a live node last said about itself.
    pub fn vitals(&self, node: NodeId) -> Option<&Vitals> {
        self.nodes.get(&node)?.vitals.as_ref().filter(|_| self.map.is_alive(node))
    }

    /// A live node's latest report of its load, unless the next two are overdue.
    pub fn load(&self, node: NodeId) -> Option<&LoadReport> {
        let (at, report) = self.nodes.get(&node)?.load.as_ref()?;
        (self.map.is_alive(node) && self.now - at < 3 * self.settings.load_interval())
            .then_some(report)
    }

    pub fn is_overloaded(&self, node: NodeId) -> bool {
        self.vitals(node).is_some_and(|vitals| vitals.delays.overload(None).is_some())
    }

    /// How long a node must stay well to be given work back, after this many relapses.
    pub fn return_delay(&self, relapses: u32) -> Millis {
        self.settings.return_delay << relapses.min(MAX_RETURN_DOUBLINGS)
    }

    pub fn is_loaded(&self, node: NodeId) -> bool {
        self.vitals(node).is_some_and(|vitals| vitals.loaded)
    }

    /// The bytes that a node says its copy has.
    pub fn size(&self, id: PartitionId, node: NodeId) -> Option<u64> {
        let tracker = self.nodes.get(&node).filter(|it| it.has_all_reports)?;
        Some(tracker.sizes.get(&id).copied().unwrap_or(0))
    }

    /// The copies that a live node has no room to catch up.
    pub fn declined_by(&self, node: NodeId) -> impl Iterator<Item = PartitionId> {
        self.vitals(node).into_iter().flat_map(|it| it.space.declined.iter().copied())
    }

    /// The stall of a former leader that has not run for long enough to send a heartbeat since.
    pub fn unreported_stall(&self, node: NodeId) -> Option<Millis> {
        let tracker = self.nodes.get(&node).filter(|tracker| tracker.vitals.is_none())?;
        tracker.earlier_stall_ms.filter(|_| self.map.is_alive(node))
    }

    pub fn is_loading(&self, node: NodeId) -> bool {
        self.vitals(node).is_some_and(|vitals| !vitals.loaded)
    }

    /// Whether a node has been up and well for long enough to be given work back.
    pub fn is_stable(&self, node: NodeId) -> bool {
        let Some(tracker) = self.nodes.get(&node) else { return false };
        let History { flaps, relapses, recovered_at, relinked_at, .. } = tracker.history;
        self.is_up(node)
            && self.is_loaded(node)
            && !self.is_slow(node)
            && self.now >= tracker.busy_until
            && self.now - tracker.state_since >= self.return_delay(flaps.saturating_sub(1))
            && recovered_at
                .max(relinked_at)
                .is_none_or(|at| self.now - at >= self.return_delay(relapses))
    }

    /// Whether two live nodes have a link, unless either says that they have not.
    pub fn are_linked(&self, a: NodeId, b: NodeId) -> bool {
        let claims = |node, peer| {
            self.map.is_alive(node)
                && self.vitals(node).is_none_or(|vitals| vitals.links_up.contains(&peer))
        };
        a == b || (claims(a, b) && claims(b, a))
    }

    /// Whether `node` has links to enough copies to commit, if they all counted, and to enough
    /// members to serve.
    pub fn reaches_majority(&self, partition: &Partition, node: NodeId) -> bool {
        partition.has_majority(|copy| self.are_linked(node, copy))
            && !self.outnumbered.contains(&node)
    }

    /// Works out [`Self::outnumbered`] anew, and returns the nodes for which that changed.
    pub fn review_links(&mut self) -> Vec<NodeId> {
        let alive = self.nodes.keys().copied().filter(|&node| self.map.is_alive(node));
        let (linked, mut outnumbered): (BTreeSet<_>, _) =
            alive.partition(|&node| self.map.most_members(|peer| self.are_linked(node, peer)));
        // No place is better than another then, and nodes must still be able to hand over and stop.
        if linked.is_empty() {
            outnumbered.clear();
        }
        let before = std::mem::replace(&mut self.outnumbered, outnumbered);
        before.symmetric_difference(&self.outnumbered).copied().collect()
    }

    pub fn max_lag(&self) -> Millis {
        let lags = self.nodes.keys().filter_map(|&node| self.vitals(node));
        lags.map(|vitals| vitals.lag_ms).max().unwrap_or(0)
    }

    pub fn process(&self, node: NodeId) -> Appointment {
        let incarnation = self.map.member(node).map_or(0, |member| member.incarnation);
        Appointment { node, incarnation }
    }

    /// The answer of a live node's present incarnation in the election of `epoch`, once it has
    /// checked its marks.
    pub fn position(&self, id: PartitionId, epoch: Epoch, node: NodeId) -> Option<Position> {
        match self.report(id, node)? {
            Report::Position(answered, position) if *answered == epoch => {
                let tracker = &self.nodes[&node];
                let is_refuted = position.inherited.is_some_and(|it| tracker.was_heard_past(it));
                let proven = position.proven && !is_refuted;
                (!tracker.awaits_marks()).then_some(Position { proven, ..*position })
            }
            _ => None,
        }
    }

    /// Takes what a member has heard of its peers' logs.
    pub fn note_marks(&mut self, heard: &HeardMarks) {
        for (node, mark) in heard {
            let Some(NodeTracker { marks, .. }) = self.nodes.get_mut(node) else { continue };
            let furthest = marks.entry(mark.incarnation).or_default();
            *furthest = mark.position.max(*furthest);
            if marks.len() > MARKED_PROCESSES {
                marks.pop_first();
            }
        }
    }

    /// The active's report in the partition's present epoch.
    pub fn progress(&self, id: PartitionId, partition: &Partition) -> Option<&Progress> {
        match self.report(id, partition.active()?)? {
            Report::Progress(epoch, progress) if *epoch == partition.assignment.epoch => {
                Some(progress)
            }
            _ => None,
        }
    }

    /// The holders that the active calls in step. Its report names no incarnation, so a holder's
    /// present one must also say that it has loaded and has a link to the active.
    pub fn in_step(&self, id: PartitionId, partition: &Partition) -> NodeList {
        match (self.progress(id, partition), partition.active()) {
            (Some(progress), Some(active)) => nodes_where(&progress.in_step, |node| {
                self.is_loaded(node) && self.are_linked(active, node)
            }),
            _ => NodeList::new(),
        }
    }

    fn report(&self, id: PartitionId, node: NodeId) -> Option<&Report> {
        self.nodes.get(&node)?.reports.get(&id).filter(|_| self.map.is_alive(node))
    }
}
