//! Which committed records stay in memory for consumers that are behind or away (rule S6).
//!
//! Copies and observers have a budget each, so neither can cost the other its place.

use std::collections::BTreeMap;

use super::Replicator;
use crate::copy::Role;
use crate::outbound::Outbound;
use crate::{FIRST_OBSERVER_ID, LinkId, Millis, PartitionId, Seqno, State};

/// An observer that returns within this long may find its records still in memory.
const OBSERVER_GRACE: Millis = 10_000;

/// How far the replicas have got with dropping their older records.
#[derive(Default)]
pub(super) struct Aging {
    /// The last that had its turn.
    last: PartitionId,
    /// What they held after that, and what they have taken that no turn has made up for.
    kept_bytes: usize,
    owed_bytes: usize,
}

/// Whom records are kept for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Observer {
    Linked(LinkId),
    /// Any that is expected, and has no stream.
    Awaited,
}

impl<S: State> Replicator<S> {
    /// Observers are not in the map, and take a new id at each start. So they are only counted.
    pub(super) fn count_observers(&mut self) {
        let linked = self.linked_observers();
        if linked >= self.expected_observers || self.now >= self.observers_seen_at + OBSERVER_GRACE
        {
            self.observers_seen_at = self.now;
            self.expect_observers(linked);
        }
    }

    fn linked_observers(&self) -> usize {
        self.links.values().filter(|link| link.is_observer() && !link.is_left_behind).count()
    }

    fn expect_observers(&mut self, count: usize) {
        if std::mem::replace(&mut self.expected_observers, count) == count {
            return;
        }
        for partition in self.partitions() {
            self.note_streams_changed(partition);
            let copy = &mut self.copies[usize::from(partition)];
            if count == 0 && copy.active().is_none() {
                copy.stored.log.trim(Seqno::MAX);
            }
        }
    }

    /// Whether an observer that is expected has no stream of this partition.
    pub(super) fn misses_an_observer(&self, partition: PartitionId) -> bool {
        self.observers_streams(partition).count() < self.expected_observers
    }

    /// Takes the copies that retain records: the `keepers`, which are active or wait for an active,
    /// and the `replicas`, which get the room that observers leave.
    pub(super) fn enforce_retention_budget(
        &mut self,
        keepers: &[PartitionId],
        replicas: &[PartitionId],
    ) {
        let (observers_bytes, awaits) = self.limit_observers(keepers);
        self.age_replicas(replicas, self.settings.retained_bytes - observers_bytes);

        let mut needs = Vec::from_iter(keepers.iter().map(|&partition| {
            let after = self.needed_by_copies(partition);
            (self.copy(partition).stored.log.retained_bytes_after(after), after, partition)
        }));
        // The records of the copies that are furthest behind leave memory first.
        needs.sort_unstable();
        let mut total = 0;
        for (bytes, after, partition) in needs {
            total += bytes;
            let for_copies = if total <= self.settings.retained_bytes { after } else { Seqno::MAX };
            let for_observers = self.needed_by_observers(partition, awaits).map(|(_, after)| after);
            let kept_after = for_observers.fold(for_copies, Seqno::min);
            let copy = &mut self.copies[usize::from(partition)];
            if kept_after > after {
                if copy.keeps_missed(self.identity.node) {
                    copy.missed.overflow_from(&copy.stored.log, &self.settings);
                }
                if let Role::Active(active) = &mut copy.role {
                    for stream in &mut active.streams {
                        let link = &self.links[&stream.link];
                        stream.overflow_from(&copy.stored.log, link, &self.settings);
                    }
                }
            }
            copy.stored.log.trim(kept_after);
        }
    }

    /// A [`DiskQueue`](crate::DiskQueue) of this partition may have read its oldest bytes.
    pub fn handle_queue_ready(&mut self, partition: PartitionId) {
        let Role::Active(active) = &mut self.copies[usize::from(partition)].role else { return };
        for stream in active.streams.iter_mut().filter(|stream| stream.is_replaying()) {
            stream.wake(partition, self.links.get_mut(&stream.link).expect("it has a link"));
        }
    }

    /// Gives up on the observers that are furthest behind, until the rest fit in the budget. Each
    /// loses its place in all partitions at once, so that it costs nothing from then on.
    /// Returns how many bytes the rest need, and whether those without a stream are among them.
    fn limit_observers(&mut self, keepers: &[PartitionId]) -> (usize, bool) {
        let mut awaits = true;
        loop {
            let (mut total, mut shares) = (0, BTreeMap::<Observer, usize>::new());
            for &partition in keepers {
                let (log, mut most) = (&self.copy(partition).stored.log, 0);
                for (observer, after) in self.needed_by_observers(partition, awaits) {
                    let bytes = log.retained_bytes_after(after);
                    *shares.entry(observer).or_default() += bytes;
                    most = most.max(bytes);
                }
                total += most;
            }
            let largest = shares.into_iter().max_by_key(|&(_, bytes)| bytes);
            match largest.filter(|_| total > self.settings.retained_bytes) {
                None => return (total, awaits),
                Some((Observer::Linked(link), _)) => {
                    self.link(link).is_left_behind = true;
                    self.expect_observers(self.expected_observers.saturating_sub(1));
                }
                Some((Observer::Awaited, _)) => {
                    awaits = false;
                    self.expect_observers(self.linked_observers());
                }
            }
        }
    }

    /// Replicas do not know how far observers have got, so they keep their newest records, in two
    /// generations. They drop the older in turn, in one round for each half of the room that they
    /// fill. So a busy partition keeps as long a time as a quiet one, and no sweep drops much.
    fn age_replicas(&mut self, replicas: &[PartitionId], room: usize) {
        let sizes = replicas.iter().map(|&id| self.copy(id).stored.log.retained_bytes());
        let (mut total, aging): (usize, _) = (sizes.sum(), &mut self.aging);
        aging.owed_bytes =
            (room / 2).min(aging.owed_bytes + total.saturating_sub(aging.kept_bytes));
        let turn_bytes = (room / 2 / replicas.len().max(1)).max(1);
        let first = replicas.partition_point(|&partition| partition <= aging.last);
        // A second round drops both generations, if the newer alone is too large.
        for &partition in replicas.iter().cycle().skip(first).take(2 * replicas.len()) {
            if total <= room && aging.owed_bytes < turn_bytes {
                break;
            }
            let copy = &mut self.copies[usize::from(partition)];
            let log = &mut copy.stored.log;
            total -= log.retained_bytes();
            log.trim(std::mem::replace(&mut copy.generation_end, log.commit()));
            total += log.retained_bytes();
            (aging.last, aging.owed_bytes) =
                (partition, aging.owed_bytes.saturating_sub(turn_bytes));
        }
        aging.kept_bytes = total;
    }

    /// The seqno after which the holders want an active's records kept.
    fn needed_by_copies(&self, partition: PartitionId) -> Seqno {
        let copy = self.copy(partition);
        let absent = copy.keeps_missed(self.identity.node).then(|| copy.missed.needs_after());
        let streams = copy.active().into_iter().flat_map(|active| &active.streams);
        let to_holders = streams.filter(|stream| stream.peer < FIRST_OBSERVER_ID);
        let base = copy.stored.log.tail.base();
        let linked = to_holders.filter_map(|stream| stream.needs_after(base));
        linked.chain(absent).min().unwrap_or(Seqno::MAX)
    }

    /// The observers that want records kept, each with the seqno that those follow.
    fn needed_by_observers(
        &self,
        partition: PartitionId,
        awaits: bool,
    ) -> impl Iterator<Item = (Observer, Seqno)> {
        let base = self.copy(partition).stored.log.tail.base();
        let linked = self.observers_streams(partition).filter_map(move |stream| {
            Some((Observer::Linked(stream.link), stream.needs_after(base)?))
        });
        let is_awaited = awaits && self.misses_an_observer(partition);
        linked.chain(is_awaited.then_some((Observer::Awaited, 0)))
    }

    /// Without those of observers that have been left behind.
    fn observers_streams(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = &Outbound<S::Snapshot>> {
        let streams = self.copy(partition).active().into_iter().flat_map(|active| &active.streams);
        streams.filter(|it| it.peer >= FIRST_OBSERVER_ID && !self.links[&it.link].is_left_behind)
    }
}
