//! Which of a link's streams owe their consumer a commit point.
//!
//! A stream's next record takes that along for nothing, so only one that has been quiet for half of
//! the delay or more is sent a notice. Two sets of bits find those without visiting the others.

use fixedbitset::FixedBitSet;

use crate::{Millis, PartitionId};

pub(crate) struct Notices {
    /// Owed since this period, and since the one before.
    newer: FixedBitSet,
    older: FixedBitSet,
    period: Millis,
    /// When this period ends, if any may be owed.
    pub due: Option<Millis>,
}

impl Notices {
    pub fn new(partitions: usize, delay: Millis) -> Self {
        let none = FixedBitSet::with_capacity(partitions);
        Self { newer: none.clone(), older: none, period: delay / 2, due: None }
    }

    #[inline]
    pub fn note_commit(&mut self, partition: PartitionId, now: Millis) {
        self.newer.insert(partition.into());
        self.due.get_or_insert(now + self.period);
    }

    #[inline]
    pub fn note_told(&mut self, partition: PartitionId) {
        self.newer.remove(partition.into());
        self.older.remove(partition.into());
    }

    /// If the period has ended, the partitions that have owed a notice throughout it.
    pub fn take_due(&mut self, now: Millis) -> Vec<PartitionId> {
        if self.due.is_none_or(|due| due > now) {
            return Vec::new();
        }
        let owing = self.older.ones().map(|index| index as PartitionId).collect();
        std::mem::swap(&mut self.older, &mut self.newer);
        self.newer.clear();
        self.due = (!self.older.is_clear()).then_some(now + self.period);
        owing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_due_within_the_delay_unless_a_record_has_taken_it_along() {
        let mut notices = Notices::new(100, 20);
        [1, 2, 99].into_iter().for_each(|partition| notices.note_commit(partition, 0));
        notices.note_told(1);
        assert_eq!(notices.take_due(10), []);
        notices.note_told(2);
        notices.note_commit(2, 15);
        assert_eq!(notices.take_due(19), []);
        assert_eq!(notices.take_due(20), [99]);
        assert_eq!(notices.take_due(30), [2]);
        assert_eq!(notices.due, None);
    }
}
