//! What happens because time passes. No stream has a timer of its own.

use super::Replicator;
use crate::copy::{Copy, Role};
use crate::link::Link;
use crate::outbound::Outbound;
use crate::wire::EndReason;
use crate::{Event, Fullness, LinkError, LinkId, Millis, PartitionId, State};

/// Reading out a snapshot is the host's longest piece of work, so a turn does little of it.
pub(super) const SNAPSHOT_STEPS_PER_TURN: u32 = 8;
const SWEEP_INTERVAL: Millis = 100;
/// A link with more is busy, and its streams' next records will make most of their notices needless.
const FEW_NOTICES: usize = 4;
const MANY_LINKS: usize = 8;

impl<S: State> Replicator<S> {
    /// Starts a turn.
    pub fn handle_time(&mut self, now: Millis) {
        let elapsed = now.saturating_sub(self.now);
        self.now += elapsed;
        self.snapshot_steps_left = SNAPSHOT_STEPS_PER_TURN;
        // If this process was the one that stood still, its peers were not silent.
        if elapsed > self.settings.silence_limit / 2 {
            self.links.values_mut().for_each(|link| link.heard_at = self.now);
        }
        while let Some(&(due, partition)) = self.reopens.first()
            && due <= self.now
        {
            self.reopens.pop_first();
            self.open_stream(partition);
        }
        self.wake_due_notices();
        self.apply_gathered();
        let may_be_over_budget = self.kept_bytes_since_sweep > self.settings.retained_bytes / 2;
        if self.now >= self.sweep_due || may_be_over_budget {
            self.sweep();
        }
    }

    /// When the next turn is due, if nothing else happens first.
    pub fn next_deadline(&self) -> Millis {
        if self.snapshot_steps_left == 0 || self.journal.has_open_batch() {
            return self.now;
        }
        let marks_due = self.marks_due();
        let owed = self.links.values().map(|link| {
            let notices_due = if link.notices.is_empty() { Millis::MAX } else { link.notices_due };
            if link.owes_mark { notices_due.min(marks_due) } else { notices_due }
        });
        let queued = self.reopens.first().into_iter().chain(self.gathering.front()).map(|it| it.0);
        owed.chain(queued).fold(self.sweep_due, Millis::min)
    }

    fn wake_due_notices(&mut self) {
        for (&id, link) in self.links.iter_mut().filter(|(_, link)| link.notices_due <= self.now) {
            wake_notices(&mut self.copies, id, link);
        }
    }

    /// The packets that each link needs by itself then add up to more than a light load's own.
    pub(super) fn has_many_links(&self) -> bool {
        self.links.len() >= MANY_LINKS
    }

    /// Adds what would soon need a packet of its own to a frame that is leaving anyway.
    pub(super) fn take_along_what_is_soon_due(&mut self, id: LinkId) {
        let soon = self.has_many_links().then(|| self.now + self.settings.notice_delay * 3 / 4);
        let link = self.links.get_mut(&id).expect("it is being served");
        let is_soon = Some(link.notices_due) <= soon;
        if is_soon && link.notices.len() <= FEW_NOTICES && !link.is_observer() {
            wake_notices(&mut self.copies, id, link);
        }
        if link.owes_mark {
            self.send_mark(id);
        }
    }

    fn sweep(&mut self) {
        self.sweep_due = self.now + SWEEP_INTERVAL;
        self.kept_bytes_since_sweep = 0;
        while let Some((&silent, _)) = (self.links.iter())
            .find(|(_, link)| self.now - link.heard_at > self.settings.silence_limit)
        {
            self.end_link(silent, LinkError::Silence);
        }
        self.count_observers();
        self.outrun.clear();
        let (mut keepers, mut replicas) = (Vec::new(), Vec::new());
        for partition in self.partitions() {
            self.journal_idle_commit(partition);
            self.give_up_interrupted(partition);
            let copy = &mut self.copies[usize::from(partition)];
            let log = &mut copy.stored.log;
            copy.missed.review();
            match &copy.role {
                Role::Idle => {
                    if log.tail.base() < log.commit() {
                        keepers.push(partition);
                    }
                }
                Role::Consumer(inbound) => {
                    log.tail.shrink();
                    if self.expected_observers > 0 && log.tail.base() < log.commit() {
                        replicas.push(partition);
                    }
                    let expects_more = inbound.log_end.is_none() || log.is_receiving_snapshot();
                    let advanced_at = || inbound.heard_at.max(self.links[&inbound.link].read_at);
                    if expects_more && self.now - advanced_at() > self.settings.stall_limit {
                        self.close_inbound(partition, EndReason::Stalled);
                    }
                }
                Role::Active(_) => {
                    log.tail.shrink();
                    if log.tail.base() < log.commit() {
                        keepers.push(partition);
                    }
                    self.sweep_active(partition);
                }
            }
        }
        self.enforce_retention_budget(&keepers, &replicas);
        self.put_needed_streams_first();
        self.review_postponed();
    }

    /// Half a snapshot takes memory on both sides, so it is not kept for long, or by a full node.
    fn give_up_interrupted(&mut self, partition: PartitionId) {
        let (copy, now) = (&mut self.copies[usize::from(partition)], self.now);
        let is_full = self.fullness != Fullness::HasRoom;
        let is_over = |since: Millis| is_full || now - since > self.settings.stall_limit;
        let over = copy.interrupted.extract_if(.., |it| is_over(it.snapshot.advanced_at));
        self.events.extend(over.map(|it| Event::Retired(Box::new(it))));
        if matches!(copy.role, Role::Idle) && copy.arrived.is_some_and(|(_, at)| is_over(at)) {
            self.abandon_snapshot(partition);
        }
    }

    fn sweep_active(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Active(active) = &mut copy.role else { return };
        if active.paused_until.take_if(|until| *until <= self.now).is_some() {
            self.unreported.insert(partition);
        }
        let mut stalled = Vec::new();
        let can_rebuild = active.is_established(&copy.stored.log) && !copy.stored.state_failed;
        for stream in &mut active.streams {
            stream.review_overflow(&self.settings, self.now);
            // If it was waiting for a read of records that have been dropped, nothing else wakes it.
            let is_behind = stream.sent < copy.stored.log.commit();
            if stream.review_rebuild(&copy.stored.log, can_rebuild) || is_behind {
                stream.wake(partition, self.links.get_mut(&stream.link).expect("it has a link"));
            }
            stream.sample_lag(copy.stored.log.commit(), self.now);
            // A frozen snapshot pins memory. The stream starts another when it has credit again.
            stalled.extend(stream.sending.take_if(|sending| {
                let stalled_since = sending.stalled_since(self.links[&stream.link].read_at);
                self.now - stalled_since > self.settings.stall_limit
            }));
            if stream.fall_behind(&copy.stored.log) {
                self.unreported.insert(partition);
            }
            stream.review_throttle(&copy.stored.log.tail, &self.settings, self.now);
        }
        if active.streams.iter().any(Outbound::is_outrun) {
            self.outrun.push(partition);
        }
        self.retire((!stalled.is_empty()).then_some(stalled));
    }
}

fn wake_notices<S: State>(copies: &mut [Copy<S>], id: LinkId, link: &mut Link) {
    while let Some((partition, stream_id)) = link.notices.pop() {
        if let Role::Active(active) = &mut copies[usize::from(partition)].role
            && let Some(stream) = active.stream(id, stream_id)
        {
            stream.is_notice_queued = false;
            stream.wake(partition, link);
        }
    }
}
