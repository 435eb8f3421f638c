//! The memory of the changes that a node has evaluated and not yet applied (rule I6).
//!
//! A change is copied several times on its way to the disks, so this bounds all those copies too.
//! Any change may start while the budget lasts. After that only the reserve is left, of which a
//! connection gets a small share. So it is the heavy writers that wait. Both parts shrink to what
//! the node commits in a moment, so that no write waits for long behind those that were admitted.

mod line;
mod pace;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_replication::Millis;
use parking_lot::Mutex;

pub(crate) use self::pace::round_bytes_at_disks;
use self::{line::Line, pace::Pace};
use crate::request::ClientId;
use crate::{Settings, resident_ceiling};

/// A connection may hold this fraction of what is left of the reserve, or more if few hold any...
const SHARES: u64 = 256;
const SHARES_PER_HOLDER: u64 = 16;
/// ...and then one more change, if this many of its size would fit.
const HEADROOM_FACTOR: u64 = 4;
/// A change under this fraction of the budget is small. One for each connection goes at any pace.
const SMALL_CHANGES: u64 = 2048;
/// One under this fraction is tiny, and goes at any pace while less than the next is used.
const TINY_CHANGES: u64 = 64 << 10;
const UNPACED_PART: u64 = 8;
/// Amounts under this fraction of the budget are not worth telling the other shards at once.
const STEPS: u64 = 512;
/// About how many are in memory at once, with those of the changes that peers send meanwhile.
const COPIES_OF_A_CHANGE: u64 = 16;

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
    /// The pace's limit, or 0 while connections wait in line. Below it a small change takes no lock.
    open_limit: AtomicU64,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    pace: Pace,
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
    /// About how much has crossed the lines, and waits only for disks.
    pub bytes_at_disks: u64,
    /// The request keeps its time, so those ahead of it in the line may be waiting for it.
    pub has_had_turn: bool,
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
    /// What closed partitions keep for as long as they lack a majority, and stuck ones. It takes memory, and none of the pace.
    pub given_up: u64,
    pub memory: u64,
    /// With what is on disk.
    pub data: u64,
    /// All that has been unapplied, and is no longer.
    pub committed: u64,
}

impl WriteBudget {
    pub fn new(settings: &Settings) -> Self {
        let limit = settings.write_budget_bytes;
        let [memory_limit, data_limit] = [settings.memory_limit_bytes, settings.data_limit_bytes]
            .map(|it| it.saturating_add(limit / 8));
        let (unapplied, given_up, memory, data, reserve) = Default::default();
        let (pace, line) = (Pace::new(limit), Line::new(settings.hold_limit));
        let (open_limit, state) = (pace.limit().into(), State { pace, line, reserve }.into());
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
            open_limit,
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
        if self.is_open(bytes, conditions) {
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

    /// Whether a change is short, and finds room with no lock and no turn in the line.
    #[inline]
    fn is_open(&self, bytes: u64, conditions: Conditions) -> bool {
        let Shared { limit, unapplied, open_limit, .. } = &*self.0;
        let paced = open_limit.load(Relaxed).max(self.unpaced(bytes));
        bytes <= limit / STEPS && unapplied.load(Relaxed) < self.limit(conditions).min(paced)
    }

    /// Whether to try a change again. Asking keeps the connection's place in the line.
    #[inline]
    pub(crate) fn has_room(&self, client: ClientId, bytes: u64, conditions: Conditions) -> bool {
        self.is_open(bytes, conditions)
            || self.with_state(|state| self.find_room(state, client, bytes, conditions).is_some())
    }

    /// How much may be used before the pace applies to a change. Tiny ones commit slowly for want of
    /// cores far more often than of bandwidth, and holding them back then only takes more of those.
    #[inline]
    fn unpaced(&self, bytes: u64) -> u64 {
        if bytes <= self.0.limit / TINY_CHANGES { self.0.limit / UNPACED_PART } else { 0 }
    }

    fn with_state<R>(&self, work: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.0.state.lock();
        let result = work(&mut state);
        let open_limit = if state.line.is_empty() { state.pace.limit() } else { 0 };
        self.0.open_limit.store(open_limit, Relaxed);
        result
    }

    fn find_room(
        &self,
        State { pace, line, reserve }: &mut State,
        client: ClientId,
        bytes: u64,
        conditions: Conditions,
    ) -> Option<Part> {
        let limit = self.limit(conditions).min(pace.limit_with(conditions.bytes_at_disks));
        let now = conditions.now;
        // A change of any size must pass some time, but not right behind another like it.
        let used = self.0.unapplied.load(Relaxed);
        let is_turn = conditions.has_had_turn || line.is_turn_of(client, now);
        // Others may have what the line does not need. Or each would join it again with its next
        // change, and it would never end, however much room there was.
        let ahead = if is_turn { 0 } else { line.wanted_bytes() };
        if used + ahead + bytes.min(limit / 4).max(1) <= limit {
            return Some(Part::Main);
        }
        let held = reserve.by_client.get(&client).copied().unwrap_or(0);
        let paced = match (bytes <= self.0.limit / SMALL_CHANGES, conditions.is_congested) {
            (true, _) if held == 0 => self.0.limit,
            (true, true) => pace.least(),
            (false, true) => 0,
            (_, false) => pace.limit(),
        };
        let shares = SHARES.min(SHARES_PER_HOLDER * reserve.by_client.len() as u64);
        if reserve.total + shares * held + HEADROOM_FACTOR * bytes <= paced / 2 {
            return Some(Part::Reserve);
        }
        // One that no commit can help must not hold up those behind it.
        if limit > 0 {
            line.note_refused(client, bytes, now);
            pace.note_held_back(conditions.bytes_at_disks, now);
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
    pub(crate) fn update(&self, told: &mut Holdings, held: Holdings, now: Millis) {
        let step = self.0.limit / STEPS;
        if told.unapplied.abs_diff(held.unapplied) > step
            || told.given_up != held.given_up
            || held.committed - told.committed > step
            || told.memory.abs_diff(held.memory) > step
            || told.data.abs_diff(held.data) > step
            || (held.unapplied == 0 && told.unapplied > 0)
        {
            // In this order, what has been applied is never in neither.
            self.0.memory.fetch_add(held.memory.wrapping_sub(told.memory), Relaxed);
            self.0.data.fetch_add(held.data.wrapping_sub(told.data), Relaxed);
            self.0.given_up.fetch_add(held.given_up.wrapping_sub(told.given_up), Relaxed);
            self.0.unapplied.fetch_add(held.unapplied.wrapping_sub(told.unapplied), Relaxed);
            if held.committed > told.committed {
                self.with_state(|it| it.pace.note_committed(held.committed - told.committed, now));
            }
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
    const USUAL: Conditions = Conditions {
        is_memory_full: false,
        is_congested: false,
        bytes_at_disks: 0,
        has_had_turn: false,
        now: 0,
    };

    /// One that has seen its node commit all that it could admit.
    fn at_full_pace(settings: &Settings) -> WriteBudget {
        let budget = WriteBudget::new(settings);
        budget.update(
            &mut Holdings::default(),
            Holdings { committed: 32 * MIB, ..<_>::default() },
            0,
        );
        budget
    }

    fn take_all(budget: &WriteBudget, client: u32, bytes: u64, state: Conditions) -> Vec<Permit> {
        Vec::from_iter(std::iter::from_fn(|| budget.admit((0, client), bytes, state)))
    }

    #[test]
    fn heavy_writers_wait_and_light_ones_go_on() {
        let budget = at_full_pace(&Settings::default());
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
        let budget = at_full_pace(&Settings { data_limit_bytes: 100 * MIB, ..Settings::default() });
        let mut told = Holdings::default();
        let admitted = |data| {
            budget.update(&mut told, Holdings { data, ..<_>::default() }, 0);
            take_all(&budget, 0, 8 * MIB, USUAL).len()
        };
        assert_eq!([0, 99 * MIB, 107 * MIB].map(admitted), [4, 1, 0]);
    }

    #[test]
    fn it_shrinks_near_the_memory_limit_but_not_for_deletions() {
        let budget =
            at_full_pace(&Settings { memory_limit_bytes: 100 * MIB, ..Settings::default() });
        let mut told = Holdings::default();
        let mut admitted = |memory, conditions| {
            budget.update(&mut told, Holdings { memory, ..<_>::default() }, 0);
            take_all(&budget, 0, 8 * MIB, conditions).len()
        };
        assert_eq!([0, 99 * MIB, 107 * MIB].map(|data| admitted(data, USUAL)), [4, 1, 0]);
        assert_eq!(admitted(107 * MIB, Conditions { is_memory_full: true, ..USUAL }), 4);
        assert_eq!(admitted(0, Conditions { is_congested: true, ..USUAL }), 0);
        budget.note_resident(resident_ceiling(100 * MIB));
        assert_eq!(admitted(0, USUAL), 1);
    }

    #[test]
    fn what_was_given_up_takes_memory_and_none_of_the_pace() {
        let (budget, mut told) = (WriteBudget::new(&Settings::default()), Holdings::default());
        let admitted = [0, 2 * MIB, 32 * MIB, 0].map(|given_up| {
            budget.update(&mut told, Holdings { given_up, ..<_>::default() }, 0);
            take_all(&budget, 0, MIB / 2, USUAL).len()
        });
        assert_eq!(admitted, [2, 2, 0, 2]);
    }

    /// Each commit takes `delay` however much is staged, and 16 connections write one value at a time for 30 s.
    fn made_on_late_disks(delay: Millis) -> u64 {
        const BYTES: u64 = 500_000;
        let (budget, mut told) = (WriteBudget::new(&Settings::default()), Holdings::default());
        let mut writes: [Option<(Millis, Permit)>; 16] = Default::default();
        for now in (0..30_000).step_by(5) {
            let bytes_at_disks = budget.used_bytes();
            for (client, write) in (0..).zip(&mut writes) {
                if write.take_if(|(since, _)| now >= *since + delay).is_some() {
                    let held = Holdings { committed: told.committed + BYTES, ..told };
                    budget.update(&mut told, held, now);
                }
                if write.is_none() {
                    let conditions = Conditions { now, bytes_at_disks, ..USUAL };
                    let permit = budget.admit((0, client), BYTES, conditions);
                    *write = permit.map(|permit| (now, permit));
                }
            }
        }
        told.committed / BYTES
    }

    #[test]
    fn the_pace_grows_when_commits_are_late_but_not_short_of_bandwidth() {
        let made = made_on_late_disks(300);
        assert!(made > 1_200, "{made} of 1,600 writes were made");
    }

    #[test]
    fn disks_that_are_very_late_keep_the_pace_that_they_start_with() {
        let made = made_on_late_disks(1_000);
        assert!(made >= 145, "only {made} writes were made");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn disks_that_are_very_late_get_most_of_what_they_could_take() {
        let made = made_on_late_disks(1_000);
        assert!(made >= 145, "only {made} writes were made");
        assert!(made >= 400, "known bug: only {made} writes were made");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn disks_that_are_very_late_get_all_that_they_could_take() {
        let made = made_on_late_disks(1_000);
        assert!(made >= 145, "only {made} writes were made");
        assert_eq!(made, 464, "known bug: writes were held back while the pace grew");
    }

    /// Commits `bytes_per_milli` for 40 s, in order. Every 5 ms each connection asks for as
    /// many of its changes as it gets, the first before the others. Returns the longest that a change
    /// took to commit near the end, and how many each connection made.
    fn saturate(budget: &WriteBudget, bytes_per_milli: u64, sizes: &[u64]) -> (Millis, Vec<u64>) {
        saturate_with(budget, bytes_per_milli, sizes, USUAL)
    }

    fn saturate_with(
        budget: &WriteBudget,
        bytes_per_milli: u64,
        sizes: &[u64],
        state: Conditions,
    ) -> (Millis, Vec<u64>) {
        let (mut pending, mut told) = (VecDeque::new(), Holdings::default());
        let (mut longest, mut made, mut carried) = (0, vec![0; sizes.len()], 0);
        for now in 0..40_000 {
            for (client, &bytes) in sizes.iter().enumerate().filter(|_| now % 5 == 0) {
                let permits = take_all(budget, client as u32, bytes, Conditions { now, ..state });
                made[client] += permits.len() as u64;
                pending.extend(permits.into_iter().map(|permit| (now, bytes, permit)));
            }
            carried = if pending.is_empty() { 0 } else { carried + bytes_per_milli };
            while let Some((since, bytes, _)) = pending.pop_front_if(|it| it.1 <= carried) {
                carried -= bytes;
                longest = if since < 25_000 { 0 } else { longest.max(now - since) };
                let held = Holdings { committed: told.committed + bytes, ..told };
                budget.update(&mut told, held, now);
            }
        }
        (longest, made)
    }

    #[test]
    fn writes_are_admitted_no_faster_than_they_commit_and_no_slower() {
        for (bytes_per_milli, budget) in [3_000, 60_000].into_iter().flat_map(|rate| {
            [WriteBudget::new, at_full_pace].map(|new| (rate, new(&Settings::default())))
        }) {
            let (longest, made) = saturate(&budget, bytes_per_milli, &[100_000; 48]);
            assert!(longest < 600, "{longest} ms at {bytes_per_milli} kB/s");
            assert!(made.iter().sum::<u64>() * 100_000 > 38_000 * bytes_per_milli);
        }
    }

    #[test]
    fn full_disks_have_a_longer_queue_only_if_they_are_slow() {
        let all_at_disks = Conditions { bytes_at_disks: 32 * MIB, ..USUAL };
        for (bytes_per_milli, most) in [(3_000, 1_100), (60_000, 400)] {
            let budget = WriteBudget::new(&Settings::default());
            let (longest, made) =
                saturate_with(&budget, bytes_per_milli, &[100_000; 48], all_at_disks);
            assert!(longest < most, "{longest} ms at {bytes_per_milli} kB/s");
            assert!(made.iter().sum::<u64>() * 100_000 > 38_000 * bytes_per_milli);
        }
    }

    /// Each disk takes the changes of three nodes, and small writes queue behind them.
    fn first_wait_on_full_disks(bytes_per_milli: u64) -> Millis {
        let budget = WriteBudget::new(&Settings::default());
        let held = take_all(&budget, 0, 500_000, Conditions { bytes_at_disks: 32 * MIB, ..USUAL });
        3 * 500_000 * held.len() as u64 / bytes_per_milli
    }

    #[test]
    fn a_loaders_first_writes_leave_slow_disks_time_for_others() {
        let wait = first_wait_on_full_disks(5_000);
        assert!(wait < Settings::default().answer_limit, "{wait} ms");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_loaders_first_writes_leave_even_slower_disks_time_for_others() {
        let wait = first_wait_on_full_disks(4_000);
        assert!(wait < 1_900, "a write waits {wait} ms");
        assert!(wait < Settings::default().answer_limit, "known bug: a write waits {wait} ms");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_full_disk_has_no_longer_a_queue_than_a_full_line() {
        let [line, disk] = [0, 32 * MIB].map(|bytes_at_disks| {
            let budget = WriteBudget::new(&Settings::default());
            saturate_with(&budget, 5_000, &[100_000; 48], Conditions { bytes_at_disks, ..USUAL }).0
        });
        assert!(line < 400, "{line} ms on a full line");
        assert!(disk < 850, "{disk} ms on a full disk");
        assert!(disk < line * 3 / 2, "known bug: a write waits {disk} ms, against {line} ms");
    }

    #[test]
    fn a_loader_does_not_shut_out_another_heavy_writer() {
        let budget = WriteBudget::new(&Settings::default());
        let (_, made) = saturate(&budget, 12_000, &[100_000, 100_000, 2 * MIB]);
        assert!(made[2] > 20, "{made:?}");
    }

    #[test]
    fn a_writer_that_has_gone_loses_its_place_before_the_next_is_refused() {
        for hold_limit in [120, Settings::default().hold_limit] {
            let budget = WriteBudget::new(&Settings { hold_limit, ..Settings::default() });
            let at = |now| Conditions { now, ..USUAL };
            let ([gone, next], taken) = ([(0, 0), (0, 1)], take_all(&budget, 0, MIB, USUAL));
            assert!(!budget.has_room(gone, MIB, at(100)));
            drop(taken);
            assert!(!budget.has_room(next, MIB, at(101)), "it is not its turn yet");
            assert!(budget.has_room(next, MIB, at(100 + hold_limit / 6)), "{hold_limit}");
        }
    }

    #[test]
    fn a_line_keeps_only_the_room_that_it_waits_for() {
        const HOLD: u64 = 700;
        let (budget, mut told) = (WriteBudget::new(&Settings::default()), Holdings::default());
        let at = |now| Conditions { now, ..USUAL };
        let has_main_part = |client, now| {
            let permit = budget.admit((0, client), HOLD, at(now));
            permit.filter(|it| !it.is_share())
        };
        budget.update(&mut told, Holdings { unapplied: MIB, ..<_>::default() }, 0);
        let _reserve = Vec::from_iter((0..200).map(|it| take_all(&budget, it, HOLD, USUAL)));
        budget.update(&mut told, Holdings::default(), 0);
        // None of the 200 has asked again yet.
        let passing = Vec::from_iter((0..2_000).map_while(|_| has_main_part(200, 100)));
        assert_eq!(passing.len() as u64, MIB / HOLD - 200);
        assert_eq!(Vec::from_iter((0..200).map_while(|it| has_main_part(it, 101))).len(), 200);
    }

    #[test]
    fn a_pipeline_of_small_writes_goes_on_beside_a_large_one_on_a_slow_line() {
        let budget = WriteBudget::new(&Settings::default());
        let committed = Holdings { committed: 8 * MIB, ..Holdings::default() };
        budget.update(&mut Holdings::default(), committed, 0);
        let _large = take_all(&budget, 0, 8 * MIB, USUAL);
        assert!(take_all(&budget, 1, 400, USUAL).len() > 500);
    }
}
