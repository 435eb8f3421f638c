//! The memory of the changes that a node has evaluated and not yet applied (rule I6).
//!
//! A change is copied several times on its way to the disks, so this bounds all those copies too.
//! Any change may start while the budget lasts. After that only the reserve is left, of which a
//! connection gets a small share. So it is the heavy writers that wait. Both parts shrink to the
//! credit that the disks and the lines give, so that no write waits for long behind those that were admitted.

mod line;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use braidstream_replication::Millis;
use parking_lot::Mutex;

use self::line::Line;
use crate::request::ClientId;
use crate::{Settings, resident_ceiling};

/// A connection may hold this fraction of what is left of the reserve, or more if few hold any...
const SHARES: u64 = 256;
const SHARES_PER_HOLDER: u64 = 16;
/// ...and then one more change, if this many of its size would fit.
const HEADROOM_FACTOR: u64 = 4;
/// A change under this fraction of the budget is small. One for each connection needs no credit.
const SMALL_CHANGES: u64 = 2048;
/// One under this fraction is tiny, and needs no credit while less than the next is used.
const TINY_CHANGES: u64 = 64 << 10;
const UNPACED_PART: u64 = 8;
/// Amounts under this fraction of the budget are not worth telling the other shards at once.
const STEPS: u64 = 512;
/// About how many are in memory at once, with those of the changes that peers send meanwhile.
const COPIES_OF_A_CHANGE: u64 = 16;

/// This fraction of the budget may be used with no credit.
const CREDIT_RANGE: u64 = 32;

/// Clones share one budget. A node's shards must all have the same.
#[derive(Clone, Debug)]
pub struct WriteBudget(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limit: u64,
    /// What the tables and the changes may come to, in memory and in all. Shards learn that the
    /// node is full only after a delay.
    memory_limit: u64,
    data_limit: u64,
    unapplied: AtomicU64,
    given_up: AtomicU64,
    memory: AtomicU64,
    data: AtomicU64,
    ceiling: u64,
    /// The limit, less what the process has no room for.
    resident_limit: AtomicU64,
    /// Unless connections wait in line, a small change that has credit takes no lock.
    is_open: AtomicBool,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    line: Line,
    reserve: Reserve,
}

/// Where a change finds room.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Main,
    Reserve,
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
    /// Only small changes may be made, from the reserve.
    pub is_congested: bool,
    /// How much the disks and the lines let the node have uncommitted.
    pub credit: u64,
    pub now: Millis,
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
    /// What closed partitions keep for as long as they lack a majority, and stuck ones. It takes memory, and no credit.
    pub given_up: u64,
    pub memory: u64,
    /// With what is on disk.
    pub data: u64,
}

impl WriteBudget {
    pub fn new(settings: &Settings) -> Self {
        let limit = settings.write_budget_bytes;
        let [memory_limit, data_limit] = [settings.memory_limit_bytes, settings.data_limit_bytes]
            .map(|it| it.saturating_add(limit / 8));
        let (unapplied, given_up, memory, data, reserve) = Default::default();
        let line = Line::new(settings.hold_limit);
        let (is_open, state) = (true.into(), State { line, reserve }.into());
        let (ceiling, resident_limit) =
            (resident_ceiling(settings.memory_limit_bytes), limit.into());
        Self(Arc::new(Shared {
            limit,
            memory_limit,
            data_limit,
            unapplied,
            given_up,
            memory,
            data,
            ceiling,
            resident_limit,
            is_open,
            state,
        }))
    }

    /// Takes what the process holds. Near its ceiling, large changes are made one at a time.
    pub fn note_resident(&self, bytes: u64) {
        let Shared { limit, ceiling, resident_limit, .. } = &*self.0;
        let affordable = ceiling.saturating_sub(bytes) / COPIES_OF_A_CHANGE;
        resident_limit.store(affordable.clamp(limit / 4, *limit), Relaxed);
    }

    /// It is 0 once every change is applied.
    pub fn used_bytes(&self) -> u64 {
        let Shared { unapplied, given_up, state, .. } = &*self.0;
        unapplied.load(Relaxed) + given_up.load(Relaxed) + state.lock().reserve.total
    }

    /// `None` if the change must wait.
    #[inline]
    pub(crate) fn admit(
        &self,
        client: ClientId,
        bytes: u64,
        conditions: Conditions,
    ) -> Option<Permit> {
        let shared = &*self.0;
        let credit = if shared.is_open.load(Relaxed) { self.credit(conditions) } else { 0 };
        let open_limit = self.limit(conditions).min(credit.max(self.allowance(bytes)));
        if bytes <= shared.limit / STEPS && shared.unapplied.load(Relaxed) < open_limit {
            return Some(Permit::default());
        }
        let part = self.with_state(|state| {
            let part = self.find_room(state, client, bytes, conditions)?;
            state.line.note_admitted(client, bytes);
            if part == Part::Main {
                shared.unapplied.fetch_add(bytes, Relaxed);
            } else {
                state.reserve.total += bytes;
                *state.reserve.by_client.entry(client).or_default() += bytes;
            }
            Some(part)
        })?;
        let client = (part == Part::Reserve).then_some(client);
        Some(Permit(Some(Box::new(Claim { budget: self.clone(), bytes, client }))))
    }

    /// Whether to try a change again. Asking keeps the connection's place in the line.
    pub(crate) fn has_room(&self, client: ClientId, bytes: u64, conditions: Conditions) -> bool {
        self.0.unapplied.load(Relaxed) < self.limit(conditions).min(self.allowance(bytes))
            || self.with_state(|state| self.find_room(state, client, bytes, conditions).is_some())
    }

    /// How much may be used before a change needs credit. Tiny ones commit slowly for want of
    /// cores far more often than of bandwidth, and holding them back then only takes more of those.
    #[inline]
    fn allowance(&self, bytes: u64) -> u64 {
        if bytes <= self.0.limit / TINY_CHANGES { self.0.limit / UNPACED_PART } else { 0 }
    }

    #[inline]
    fn credit(&self, conditions: Conditions) -> u64 {
        conditions.credit.max(self.0.limit.div_ceil(CREDIT_RANGE))
    }

    fn with_state<R>(&self, work: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.0.state.lock();
        let result = work(&mut state);
        self.0.is_open.store(state.line.is_empty(), Relaxed);
        result
    }

    fn find_room(
        &self,
        State { line, reserve }: &mut State,
        client: ClientId,
        bytes: u64,
        conditions: Conditions,
    ) -> Option<Part> {
        let limit = self.limit(conditions).min(self.credit(conditions));
        let now = conditions.now;
        // A change of any size must pass some time, but not right behind another like it.
        let used = self.0.unapplied.load(Relaxed);
        if line.is_turn_of(client, now) && used + bytes.min(limit / 4).max(1) <= limit {
            return Some(Part::Main);
        }
        let held = reserve.by_client.get(&client).copied().unwrap_or(0);
        let credit = match (bytes <= self.0.limit / SMALL_CHANGES, conditions.is_congested) {
            (true, _) if held == 0 => self.0.limit,
            (true, true) => self.0.limit.div_ceil(CREDIT_RANGE),
            (false, true) => 0,
            (_, false) => self.credit(conditions),
        };
        let shares = SHARES.min(SHARES_PER_HOLDER * reserve.by_client.len() as u64);
        if reserve.total + shares * held + HEADROOM_FACTOR * bytes <= credit / 2 {
            return Some(Part::Reserve);
        }
        // One that no commit can help must not hold up those behind it.
        if limit > 0 {
            line.note_refused(client, bytes, now);
        }
        None
    }

    #[inline]
    fn limit(&self, conditions: Conditions) -> u64 {
        let Shared { memory_limit, memory, data_limit, data, given_up, resident_limit, .. } =
            &*self.0;
        let limit = resident_limit.load(Relaxed);
        let room = match conditions {
            Conditions { is_congested: true, .. } => 0,
            Conditions { is_memory_full: true, .. } => limit,
            _ => limit
                .min(memory_limit.saturating_sub(memory.load(Relaxed)))
                .min(data_limit.saturating_sub(data.load(Relaxed))),
        };
        room.saturating_sub(given_up.load(Relaxed))
    }

    /// Replaces what a shard has `told` with what it holds, unless the difference is small.
    #[inline]
    pub(crate) fn update(&self, told: &mut Holdings, held: Holdings) {
        let step = self.0.limit / STEPS;
        if told.unapplied.abs_diff(held.unapplied) > step
            || told.given_up != held.given_up
            || told.memory.abs_diff(held.memory) > step
            || told.data.abs_diff(held.data) > step
            || (held.unapplied == 0 && told.unapplied > 0)
        {
            // In this order, what has been applied is never in neither.
            self.0.memory.fetch_add(held.memory.wrapping_sub(told.memory), Relaxed);
            self.0.data.fetch_add(held.data.wrapping_sub(told.data), Relaxed);
            self.0.given_up.fetch_add(held.given_up.wrapping_sub(told.given_up), Relaxed);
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
        let reserve = &mut self.budget.0.state.lock().reserve;
        reserve.total -= self.bytes;
        let left = reserve.by_client.remove(&client).expect("it was claimed") - self.bytes;
        reserve.by_client.extend((left > 0).then_some((client, left)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MIB: u64 = 1 << 20;
    const USUAL: Conditions =
        Conditions { is_memory_full: false, is_congested: false, credit: 32 * MIB, now: 0 };

    const WITHOUT_CREDIT: Conditions = Conditions { credit: 0, ..USUAL };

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
    fn it_shrinks_near_the_data_limit_though_the_data_is_on_disk() {
        let budget =
            WriteBudget::new(&Settings { data_limit_bytes: 100 * MIB, ..Settings::default() });
        let mut told = Holdings::default();
        let admitted = |data| {
            budget.update(&mut told, Holdings { data, ..<_>::default() });
            take_all(&budget, 0, 8 * MIB, USUAL).len()
        };
        assert_eq!([0, 99 * MIB, 107 * MIB].map(admitted), [4, 1, 0]);
    }

    #[test]
    fn it_shrinks_near_the_memory_limit_but_not_for_deletions() {
        let budget =
            WriteBudget::new(&Settings { memory_limit_bytes: 100 * MIB, ..Settings::default() });
        let mut told = Holdings::default();
        let mut admitted = |memory, conditions| {
            budget.update(&mut told, Holdings { memory, ..<_>::default() });
            take_all(&budget, 0, 8 * MIB, conditions).len()
        };
        assert_eq!([0, 99 * MIB, 107 * MIB].map(|data| admitted(data, USUAL)), [4, 1, 0]);
        assert_eq!(admitted(107 * MIB, Conditions { is_memory_full: true, ..USUAL }), 4);
        assert_eq!(admitted(0, Conditions { is_congested: true, ..USUAL }), 0);
        budget.note_resident(resident_ceiling(100 * MIB));
        assert_eq!(admitted(0, USUAL), 1);
    }

    #[test]
    fn what_was_given_up_takes_memory_and_no_credit() {
        let (budget, mut told) = (WriteBudget::new(&Settings::default()), Holdings::default());
        let admitted = [0, 2 * MIB, 32 * MIB, 0].map(|given_up| {
            budget.update(&mut told, Holdings { given_up, ..<_>::default() });
            take_all(&budget, 0, MIB / 2, WITHOUT_CREDIT).len()
        });
        assert_eq!(admitted, [2, 2, 0, 2]);
    }

    /// 12 MB/s are committed, in order. Every 5 ms each connection asks for as many of its changes as it
    /// gets, the first before the others.
    #[test]
    fn a_loader_does_not_shut_out_another_heavy_writer() {
        let budget = WriteBudget::new(&Settings::default());
        let (mut pending, mut made, mut carried) = (VecDeque::new(), [0; 3], 0);
        for now in (0..40_000).step_by(5) {
            for (client, bytes) in (0..).zip([100_000, 100_000, 2 * MIB]) {
                let conditions = Conditions { now, credit: 3_000_000, ..USUAL };
                let permits = take_all(&budget, client, bytes, conditions);
                made[client as usize] += permits.len();
                pending.extend(permits.into_iter().map(|permit| (bytes, permit)));
            }
            carried = if pending.is_empty() { 0 } else { carried + 5 * 12_000 };
            while let Some((bytes, _)) = pending.pop_front_if(|it| it.0 <= carried) {
                carried -= bytes;
            }
        }
        assert!(made[2] > 20, "{made:?}");
    }

    #[test]
    fn a_writer_that_has_gone_loses_its_place_before_the_next_is_refused() {
        for hold_limit in [120, Settings::default().hold_limit] {
            let budget = WriteBudget::new(&Settings { hold_limit, ..Settings::default() });
            let at = |now| Conditions { now, ..WITHOUT_CREDIT };
            let ([gone, next], taken) =
                ([(0, 0), (0, 1)], take_all(&budget, 0, MIB, WITHOUT_CREDIT));
            assert!(!budget.has_room(gone, MIB, at(100)));
            drop(taken);
            assert!(!budget.has_room(next, MIB, at(101)), "it is not its turn yet");
            assert!(budget.has_room(next, MIB, at(100 + hold_limit / 6)), "{hold_limit}");
        }
    }

    #[test]
    fn a_pipeline_of_small_writes_goes_on_beside_a_large_one_on_a_slow_line() {
        let budget = WriteBudget::new(&Settings::default());
        let slow = Conditions { credit: 8 * MIB, ..USUAL };
        let _large = take_all(&budget, 0, 8 * MIB, slow);
        assert!(take_all(&budget, 1, 400, slow).len() > 500);
    }
}
