//! Which committed records stay in memory for consumers that are behind or away (rule S6).

use super::Replicator;
use crate::copy::Role;
use crate::{FIRST_OBSERVER_ID, Millis, PartitionId, Seqno, State};

/// An observer that returns within this long may find its records still in memory.
const OBSERVER_GRACE: Millis = 10_000;

impl<S: State> Replicator<S> {
    /// Observers are not in the map, and take a new id at each start. So they are only counted.
    pub(super) fn count_observers(&mut self) {
        let linked = self.peers.range(FIRST_OBSERVER_ID..).count();
        if linked < self.expected_observers && self.now < self.observers_seen_at + OBSERVER_GRACE {
            return;
        }
        self.observers_seen_at = self.now;
        if std::mem::replace(&mut self.expected_observers, linked) == linked {
            return;
        }
        for partition in self.partitions() {
            self.note_streams_changed(partition);
            let copy = &mut self.copies[usize::from(partition)];
            match &copy.role {
                Role::Active(active) => active.trim(&mut copy.stored.log),
                _ if linked == 0 => copy.stored.log.trim(Seqno::MAX),
                _ => {}
            }
        }
    }

    /// Takes the copies that retain records: the actives and those that wait for one, with how many
    /// bytes, and the `replicas`, which get the room that is left. Observers lose their place
    /// before any copy does, and those furthest behind lose it first.
    pub(super) fn enforce_retention_budget(
        &mut self,
        mut retained: Vec<(usize, PartitionId)>,
        replicas: &[PartitionId],
    ) {
        let mut total: usize = retained.iter().map(|&(bytes, _)| bytes).sum();
        self.age_replicas(replicas, self.settings.retained_bytes.saturating_sub(total));
        for spares_copies in [true, false] {
            if total <= self.settings.retained_bytes {
                return;
            }
            retained.sort_unstable();
            for (bytes, partition) in retained.iter_mut().rev() {
                if total <= self.settings.retained_bytes {
                    return;
                }
                let kept_after =
                    if spares_copies { self.needed_by_copies(*partition) } else { Seqno::MAX };
                let log = &mut self.copies[usize::from(*partition)].stored.log;
                log.trim(kept_after);
                total -= std::mem::replace(bytes, log.retained_bytes()) - *bytes;
            }
        }
    }

    /// Replicas do not know how far observers have got, so they keep their newest records, in two
    /// generations. All of them drop the older at once, so that a busy partition keeps as long a
    /// stretch of time as a quiet one.
    fn age_replicas(&mut self, replicas: &[PartitionId], room: usize) {
        // The second round drops both generations, if the newer alone is too large.
        for _ in 0..2 {
            let (mut total, mut newer) = (0, 0);
            for copy in replicas.iter().map(|&partition| self.copy(partition)) {
                total += copy.stored.log.retained_bytes();
                newer += copy.stored.log.retained_bytes_after(copy.generation_end);
            }
            if total <= room && newer <= room / 2 {
                return;
            }
            for &partition in replicas {
                let copy = &mut self.copies[usize::from(partition)];
                let log = &mut copy.stored.log;
                log.trim(std::mem::replace(&mut copy.generation_end, log.commit()));
            }
        }
    }

    /// The seqno after which the holders want an active's records kept.
    fn needed_by_copies(&self, partition: PartitionId) -> Seqno {
        let copy = self.copy(partition);
        if copy.misses_a_copy(self.identity.node) {
            return 0;
        }
        let streams = copy.active().into_iter().flat_map(|active| &active.streams);
        let to_holders = streams.filter(|stream| stream.peer < FIRST_OBSERVER_ID);
        let base = copy.stored.log.tail.base();
        to_holders.filter_map(|stream| stream.needs_after(base)).min().unwrap_or(Seqno::MAX)
    }
}
