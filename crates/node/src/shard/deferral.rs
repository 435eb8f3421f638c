//! Decides which replicas defer their changes, and which must catch up (rule P5).
//!
//! Deferring saves CPU. It costs time at a failover, and leaves the copy's keys on disk. So only a
//! busy shard does it, and within bounds. `journal/folding.md` has the figures.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::Shard;
use super::slot::Slot;
use crate::Table;
use crate::messages::Admission;

/// A shard stays busy for this many reviews after the last that found it so.
const BUSY_REVIEWS: u32 = 20;
/// One table may defer this fraction of what those of one active may, which bounds a handover's pause.
const TABLES_PER_ACTIVE: u64 = 4;
/// If all the tables caught up at once, they would add at most this fraction of the memory limit.
const LIMIT_PER_DEFERRED: u64 = 4;

/// Tells whether the shard's replicas get enough changes to defer them.
#[derive(Default)]
pub(super) struct Traffic {
    /// Since the last review.
    pub changes: u64,
    reviewed_at: Millis,
    busy_reviews: u32,
}

impl Traffic {
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.busy_reviews > 0
    }

    fn review(&mut self, busy_per_second: u64, now: Millis) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let usual = busy_per_second.saturating_mul(elapsed.max(1)) / 1_000;
        self.busy_reviews = match std::mem::take(&mut self.changes) > usual {
            true => BUSY_REVIEWS,
            false => self.busy_reviews.saturating_sub(1),
        };
    }
}

/// A table that has deferred changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Debt {
    bytes: u64,
    active: Option<NodeId>,
    slot: usize,
}

/// The slots that must catch up for the rest to be within the bounds. The largest go first, since a
/// busy table applies its changes in large groups, and so gains the least by deferring them.
fn over_bounds(mut debts: Vec<Debt>, max_per_active: u64, max_total: u64) -> Vec<usize> {
    debts.sort_unstable_by_key(|debt| debt.bytes);
    let (mut by_active, mut total) = (BTreeMap::<_, u64>::new(), 0);
    let is_over = |debt: &Debt| {
        let sum = by_active.entry(debt.active).or_default();
        let fits = *sum + debt.bytes <= max_per_active && total + debt.bytes <= max_total;
        if fits {
            (*sum, total) = (*sum + debt.bytes, total + debt.bytes);
        }
        !fits
    };
    debts.into_iter().filter(is_over).map(|debt| debt.slot).collect()
}

impl<T: Table> Slot<T> {
    /// Whether something waits for the table to have applied all its changes.
    #[inline]
    fn is_needed(&self) -> bool {
        self.gate.tenure().is_some() || self.applies_until.is_some()
    }

    /// One that has begun goes on until it is told to catch up, so that not all do so at once.
    #[inline]
    pub fn may_defer(&self, traffic: &Traffic) -> bool {
        !self.is_needed() && (traffic.is_busy() || self.deferred_bytes > 0)
    }

    #[inline]
    pub fn must_catch_up(&self) -> bool {
        self.deferred_bytes > 0
            && (self.is_needed() || self.tasks.front().is_some_and(|it| it.task.reads_keys()))
    }
}

impl<T: Table> Shard<T> {
    /// Has the table catch up, and then apply its changes as they come for at least this long.
    #[inline]
    pub(super) fn stop_deferring(&mut self, index: usize, time: Millis) {
        let until = Some(self.millis() + time);
        self.slots[index].applies_until = self.slots[index].applies_until.max(until);
        self.offer_tasks(index);
    }

    /// Call it after each job, since a hot table can pass its bound long before the next review.
    #[inline]
    pub(super) fn bound_deferred(&mut self, index: usize) {
        if self.slots[index].deferred_bytes > self.settings.deferred_bytes / TABLES_PER_ACTIVE {
            self.stop_deferring(index, self.settings.deferral_pause);
        }
    }

    pub(super) fn review_deferred(&mut self) {
        let (now, settings, mut debts) = (self.millis(), self.settings, Vec::new());
        self.traffic.review(settings.busy_changes_per_second, now);
        for (index, slot) in self.slots.iter_mut().enumerate() {
            slot.applies_until.take_if(|until| now >= *until && slot.deferred_bytes == 0);
            if slot.deferred_bytes > 0 && !slot.is_needed() {
                let active = match slot.gate.admission {
                    Admission::Moved(active) => Some(active),
                    _ => None,
                };
                debts.push(Debt { bytes: slot.deferred_bytes, active, slot: index });
            }
        }
        let (max_total, pause) = if self.traffic.is_busy() {
            let share = settings.memory_limit_bytes / settings.shards as u64;
            (share / LIMIT_PER_DEFERRED, settings.deferral_pause)
        } else {
            let total: u64 = debts.iter().map(|debt| debt.bytes).sum();
            (total.saturating_sub(settings.deferred_bytes / TABLES_PER_ACTIVE), 0)
        };
        for index in over_bounds(debts, settings.deferred_bytes, max_total) {
            self.stop_deferring(index, pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_tables_catch_up_until_each_active_and_the_sum_are_within_bounds() {
        let debts = [(60, 1), (30, 1), (20, 1), (70, 2), (10, 3)].into_iter().enumerate();
        let debts = debts.map(|(slot, (bytes, active))| Debt { bytes, active: Some(active), slot });
        let over = |per_active, total| over_bounds(debts.clone().collect(), per_active, total);
        assert!(over(110, 190).is_empty());
        assert_eq!((over(109, 190), over(110, 189)), (vec![0], vec![3]));
        assert_eq!(over(110, 0).len(), 5);
    }

    #[test]
    fn a_shard_is_busy_from_one_busy_review_until_twenty_quiet_ones() {
        let mut traffic = Traffic::default();
        let counts = [100, 101].into_iter().chain([100; 30]);
        let busy = (1..).zip(counts).filter(|&(review, changes)| {
            traffic.changes = changes;
            traffic.review(1_000, review * 100);
            traffic.is_busy()
        });
        assert!(busy.map(|(review, _)| review).eq(2..22));
    }
}
