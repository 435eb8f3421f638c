//! The memory of the changes that a node has evaluated and not yet applied (rule I6).
//!
//! A change is copied several times on its way to the disks, so this bounds all those copies too.
//! Any change may start while the budget lasts. After that only the reserve is left, of which a
//! connection gets a small share. So it is the heavy writers that wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Settings;
use crate::request::ClientId;

/// A connection may hold this fraction of what is left of the reserve...
const SHARES: u64 = 256;
/// ...and then one more change, if this many of its size would fit.
const HEADROOM_FACTOR: u64 = 4;
/// Amounts under this fraction of the budget are not worth telling the other shards at once.
const STEPS: u64 = 512;

/// Clones share one budget. A node's shards must all have the same.
#[derive(Clone, Debug)]
pub struct WriteBudget(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: u64,
    /// What the data and the changes may come to. Fullness goes round by the node, and comes late.
    data_limit: u64,
    unapplied: AtomicU64,
    data: AtomicU64,
    reserve: Mutex<Reserve>,
}

#[derive(Debug, Default)]
struct Reserve {
    total: u64,
    by_client: BTreeMap<ClientId, u64>,
}

/// What the node has said of a partition's writes.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// Growth is refused, so a change that is made all the same needs no room under the limit.
    pub is_memory_full: bool,
    /// Only the reserve may be used.
    pub is_congested: bool,
}

/// Lets a change be made. Dropping it gives back what it took.
#[derive(Default)]
pub(crate) struct Permit(Option<Box<Claim>>);

struct Claim {
    budget: WriteBudget,
    bytes: u64,
    /// Whose share of the reserve it is, if it is one.
    client: Option<ClientId>,
}

/// What one shard's tables hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    pub unapplied: u64,
    pub data: u64,
}

impl WriteBudget {
    pub fn new(settings: &Settings) -> Self {
        let limit = settings.write_budget_bytes;
        let data_limit = settings.memory_limit_bytes.saturating_add(limit / 8);
        let (unapplied, data, reserve) = Default::default();
        Self(Arc::new(Shared { limit, data_limit, unapplied, data, reserve }))
    }

    /// It is 0 once every change is applied.
    pub fn used_bytes(&self) -> u64 {
        self.0.unapplied.load(Relaxed) + self.0.reserve.lock().total
    }

    /// `None` if the change must wait.
    #[inline]
    pub(crate) fn admit(
        &self,
        client: ClientId,
        bytes: u64,
        conditions: Conditions,
    ) -> Option<Permit> {
        let (shared, limit) = (&*self.0, self.limit(conditions));
        let claim = |client| Permit(Some(Box::new(Claim { budget: self.clone(), bytes, client })));
        let add = |used| (used < limit).then(|| used + bytes);
        if bytes <= shared.limit / STEPS && shared.unapplied.load(Relaxed) < limit {
            return Some(Permit::default());
        } else if shared.unapplied.fetch_update(Relaxed, Relaxed, add).is_ok() {
            return Some(claim(None));
        }
        let mut reserve = shared.reserve.lock();
        let held = reserve.by_client.get(&client).copied().unwrap_or(0);
        if reserve.total + SHARES * held + HEADROOM_FACTOR * bytes > shared.limit / 2 {
            return None;
        }
        reserve.total += bytes;
        reserve.by_client.insert(client, held + bytes);
        Some(claim(Some(client)))
    }

    #[inline]
    fn limit(&self, conditions: Conditions) -> u64 {
        let Shared { limit, data_limit, data, .. } = &*self.0;
        match conditions {
            Conditions { is_congested: true, .. } => 0,
            Conditions { is_memory_full: true, .. } => *limit,
            _ => data_limit.saturating_sub(data.load(Relaxed)).min(*limit),
        }
    }

    /// Replaces what a shard has `told` with what it holds, unless the difference is small.
    #[inline]
    pub(crate) fn update(&self, told: &mut Holdings, held: Holdings) {
        let step = self.0.limit / STEPS;
        if told.unapplied.abs_diff(held.unapplied) > step
            || told.data.abs_diff(held.data) > step
            || (held.unapplied == 0 && told.unapplied > 0)
        {
            // In this order, what has been applied is never in neither.
            self.0.data.fetch_add(held.data.wrapping_sub(told.data), Relaxed);
            self.0.unapplied.fetch_add(held.unapplied.wrapping_sub(told.unapplied), Relaxed);
            *told = held;
        }
    }
}

impl Permit {
    /// Whether to keep it until its change is applied. Any other has done its work once its shard's
    /// holdings count the change.
    #[inline]
    pub fn is_share(&self) -> bool {
        self.0.as_ref().is_some_and(|claim| claim.client.is_some())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Some(client) = self.client else {
            self.budget.0.unapplied.fetch_sub(self.bytes, Relaxed);
            return;
        };
        let mut reserve = self.budget.0.reserve.lock();
        reserve.total -= self.bytes;
        let left = reserve.by_client.remove(&client).expect("it was claimed") - self.bytes;
        reserve.by_client.extend((left > 0).then_some((client, left)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const USUAL: Conditions = Conditions { is_memory_full: false, is_congested: false };

    fn take_all(budget: &WriteBudget, client: u32, bytes: u64, state: Conditions) -> Vec<Permit> {
        Vec::from_iter(std::iter::from_fn(|| budget.admit((0, client), bytes, state)))
    }

    #[test]
    fn heavy_writers_wait_and_light_ones_go_on() {
        let budget = WriteBudget::new(&Settings::default());
        let mut held = take_all(&budget, 0, 16 * MIB, USUAL);
        assert_eq!(held.len(), 2);
        for (client, bytes) in (1..100).zip([300, 16_000, MIB].into_iter().cycle()) {
            held.extend(take_all(&budget, client, bytes, USUAL));
        }
        assert!(budget.used_bytes() < 48 * MIB);
        assert!(take_all(&budget, 100, 300, USUAL).len() > 30);
        drop(held);
        assert_eq!(budget.used_bytes(), 0);
    }

    #[test]
    fn it_shrinks_near_the_memory_limit_but_not_for_deletions() {
        let budget =
            WriteBudget::new(&Settings { memory_limit_bytes: 100 * MIB, ..Settings::default() });
        let mut told = Holdings::default();
        let mut admitted = |data, conditions| {
            budget.update(&mut told, Holdings { unapplied: 0, data });
            take_all(&budget, 0, 8 * MIB, conditions).len()
        };
        assert_eq!([0, 99 * MIB, 107 * MIB].map(|data| admitted(data, USUAL)), [4, 1, 0]);
        assert_eq!(admitted(107 * MIB, Conditions { is_memory_full: true, ..USUAL }), 4);
        assert_eq!(admitted(0, Conditions { is_congested: true, ..USUAL }), 0);
    }
}
