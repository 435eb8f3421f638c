//! Keeps what the process holds within its memory limit, and its data within its capacity (rule D2).
//!
//! The limit is on what the tables hold in memory. Those that read runs evict keys to stay well under
//! it. Whatever else takes memory is given up in time, so that the process stays under a ceiling a
//! little above the limit. Growth is refused at the limit, the ceiling or the capacity.

use std::collections::BTreeMap;

use braidstream_log::{Debt, Stats};
use braidstream_replication::{Fullness, Millis};

use crate::{Eviction, Usage};

const MIB: u64 = 1 << 20;
/// What a busy node holds whatever its data: buffers, retained records and the program. The
/// documented bound has 128 MiB more, for the writes that are on their way at the ceiling.
const BUFFER_BYTES: u64 = 384 * MIB;
/// Far from the limit, a process may hold this much beyond twice its data.
const SLACK_BYTES: u64 = 1024 * MIB;
/// How long writes wait for expiry and compaction to make room, before they are refused.
const TIME_TO_MAKE_ROOM: Millis = 750;
/// Buffers that were in use during a compaction are likely to be free this much later.
const LATE_RELEASE_AFTER: Millis = 3_000;
/// A node is busy if it logs this much in this time.
const BUSY_BYTES: u64 = 16 * MIB;
const BUSY_SPAN: Millis = 3_000;

/// In sixteenths of the limit, the least that the tables' [allowance](Memory::allowance) falls to.
const LEAST_ALLOWANCE: u64 = 12;
/// In sixteenths of the allowance: from where tables evict what is cheap to lose, and from where anything
/// else. Next a checkpoint is hurried, and last, snapshots wait to begin.
const EVICT_AT: u64 = 8;
const EVICT_ALL_AT: u64 = 10;
const CHECKPOINT_AT: u64 = 11;
/// A checkpoint waits until here if less than so much is unwritten. Short rounds leave many small runs.
const LATE_CHECKPOINT_AT: u64 = 12;
const LEAST_ROUND: u64 = 3;
const HOLD_SNAPSHOTS_AT: u64 = 13;
/// Eviction rests for one step's time for each such fraction of the limit that is left below the last.
const ROOM_PER_REST: u64 = 64;
/// If memory is still crowded this long after a whole round, every key goes that can.
const EVICT_ALL_AFTER: Millis = 500;
/// A round's [debt](Debt) is 0, 1 and 2 at these.
const DEBT_AT: [u64; 3] = [EVICT_ALL_AT, HOLD_SNAPSHOTS_AT, 16];
/// The block cache gets what the tables leave of this many sixteenths, and at least one.
const TABLES_AND_CACHE: u64 = 12;
/// Eviction and compaction get this long to make room, once checkpoints have done what they can.
const EVICTION_TIMEOUT: Millis = 5_000;
/// On a disk that is full of waste, a merge gets this long to begin, and readers to leave its inputs.
const TIME_AROUND_MERGES: Millis = 5_000;
/// The writes that are on their way at the limit or the ceiling may take this much more.
const OVERRUN_BYTES: u64 = 32 * MIB;
/// The same for what the last rounds add to the merges' backlog.
const OVERRUN_BACKLOG_BYTES: u64 = 256 * MIB;

/// What a process holds when it refuses growth, whatever its data. An allocator rounds a size up by
/// as much as a quarter.
pub fn resident_ceiling(limit: u64) -> u64 {
    limit.saturating_add(limit / 4 + BUFFER_BYTES)
}

pub(crate) struct Memory {
    pub fullness: Fullness,
    /// When it reached the limit or the ceiling, unless it has made room since.
    filled_at: Option<Millis>,
    limit: u64,
    /// The most data that the node takes: its data limit, or less if memory or the disk bounds it.
    pub capacity: u64,
    /// The bound on that which the config sets, whatever the disk.
    pub data_limit: Option<u64>,
    /// See [`Table::READS_RUNS`](crate::Table::READS_RUNS).
    can_evict: bool,
    cache_bytes: u64,
    /// While writes wait for a checkpoint, and while snapshots should wait.
    over: Option<Shortage>,
    crowded: Option<Shortage>,
    /// See [`EVICT_ALL_AFTER`].
    is_stuck_crowded: bool,
    /// Since when writes have waited for merges.
    merging_since: Option<Millis>,
    /// Until when waste that fills the disk is taken to be on its way out.
    waste_leaves_by: Millis,
    /// What the checkpoint files took when such waste left no room, until the wait for merges ends.
    files_when_filled: Option<u64>,
    /// Even a write that adds no data must wait, since a round may write its whole key again (rule D3).
    pub awaits_disk: bool,
    /// Its peers have gone on without it, and it must take no more from them.
    pub is_overrun: bool,
    /// A death has left a partition that cannot even be read until this node has caught up.
    pub is_needed: bool,
    /// By shard, the unwritten bytes of the copies that are receiving snapshots.
    pub beneath_snapshots: BTreeMap<usize, u64>,
    resident: u64,
    /// What the log had written when it was last judged whether the node `is_busy`, and when that was.
    logged: (u64, Millis),
    is_busy: bool,
    /// The least that the process has held beyond its data, since it last did what it could.
    unavoidable: u64,
    /// Counts the compactions that the shards have been asked for.
    pub compaction: u32,
    /// When the process reached the ceiling, while it is there.
    at_ceiling_since: Option<Millis>,
    /// From when being at the ceiling is reason enough for a compaction.
    next_try: Millis,
    stage: Stage,
    late_release: Option<Millis>,
}

/// A lack of memory is taken to be passing until a whole round of checkpoints has not ended it.
#[derive(Clone, Copy)]
struct Shortage {
    since: Millis,
    /// The count of rounds at which one has begun and ended since then, and since the last refill.
    last_round: u64,
    /// When one of those rounds was last seen running.
    checkpointed_at: Millis,
}

impl Shortage {
    /// A round proves nothing if the memory that it frees `is_refilled` with changes for the next.
    fn after(before: Option<Self>, is_refilled: bool, store: &Stats, now: Millis) -> Self {
        let last_round = store.checkpoints_done + 1 + u64::from(store.checkpoint_running);
        let mut shortage = before.unwrap_or(Self { since: now, last_round, checkpointed_at: now });
        if is_refilled && store.checkpoints_done < shortage.last_round {
            shortage.last_round = last_round;
        }
        if store.checkpoint_running && store.checkpoints_done < shortage.last_round {
            shortage.checkpointed_at = now;
        }
        shortage
    }

    fn is_passing(self, now: Millis) -> bool {
        now < self.checkpointed_at + EVICTION_TIMEOUT
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Supply {
    Plentiful,
    Enough,
    /// Tombstones and overdue keys must go now.
    Short,
}

/// Each lasts at least until the next reading, which shows what it has gained.
#[derive(Clone, Copy)]
enum Stage {
    Idle,
    ReleasingFreed,
    Compacting,
    ReleasingCompacted,
}

impl Memory {
    pub fn new(limit: u64, data_limit: u64, can_evict: bool) -> Self {
        let capacity = if can_evict { data_limit } else { limit.min(data_limit) };
        Self {
            fullness: Fullness::HasRoom,
            filled_at: None,
            limit,
            capacity,
            data_limit: (capacity < u64::MAX).then_some(capacity),
            can_evict,
            cache_bytes: 0,
            over: None,
            crowded: None,
            is_stuck_crowded: false,
            merging_since: None,
            waste_leaves_by: 0,
            files_when_filled: None,
            awaits_disk: false,
            is_overrun: false,
            is_needed: false,
            beneath_snapshots: BTreeMap::new(),
            resident: 0,
            logged: (0, 0),
            is_busy: false,
            unavoidable: 0,
            compaction: 0,
            at_ceiling_since: None,
            next_try: 0,
            stage: Stage::Idle,
            late_release: None,
        }
    }

    /// A node that stays close to its limit makes writes wait only the first time (rule H3).
    pub fn review(&mut self, usage: Usage, store: &Stats, now: Millis) {
        let held = self.held(usage);
        let is_over = held >= self.limit || self.is_at_ceiling();
        let (held_beside, writable) = self.beside_snapshots(usage);
        let unfitting_bytes = writable.saturating_sub(2 * store.round_bytes);
        let round_frees_much =
            self.wants_checkpoint(usage, store) && (self.is_much(writable) || unfitting_bytes > 0);
        self.over = (held_beside >= self.limit || self.is_at_ceiling() || unfitting_bytes > 0)
            .then(|| Shortage::after(self.over, round_frees_much, store, now));
        let is_passing = self.over.is_none_or(|it| it.is_passing(now));
        self.merging_since =
            self.awaits_merges(usage, store, now).then(|| self.merging_since.unwrap_or(now));
        self.awaits_disk = (unfitting_bytes > 0 && is_passing) || self.merging_since.is_some();
        let is_full = usage.data_bytes >= self.capacity || (is_over && !self.can_evict);
        let is_crowded = self.has_reached(HOLD_SNAPSHOTS_AT, usage);
        self.crowded = is_crowded.then(|| Shortage::after(self.crowded, false, store, now));
        self.is_stuck_crowded =
            self.crowded.is_some_and(|it| now >= it.checkpointed_at + EVICT_ALL_AFTER);
        if is_full {
            self.filled_at.get_or_insert(now);
        } else if held < nearly(self.limit) && usage.data_bytes < nearly(self.capacity) {
            self.filled_at = None;
        }
        let is_within_limit = self.data_limit.is_none_or(|limit| usage.data_bytes < limit);
        let merges_make_room = self.merging_since.is_some() && is_full && is_within_limit;
        self.files_when_filled =
            merges_make_room.then(|| self.files_when_filled.unwrap_or(store.checkpoint_bytes));
        self.fullness = match self.filled_at {
            _ if merges_make_room && is_passing => Fullness::Checkpointing,
            Some(since) if now < since + TIME_TO_MAKE_ROOM => Fullness::MakingRoom,
            _ if is_full || !is_passing => Fullness::Full,
            // Writes that outrun checkpoints, merges or compactions go at their pace.
            _ if is_over || self.awaits_disk => Fullness::Checkpointing,
            _ => Fullness::HasRoom,
        };
        let over_ceiling = self.resident.saturating_sub(resident_ceiling(self.limit));
        // A full node must get its peers' deletions, so it only waits for what a round can free.
        self.is_overrun = (self.fullness == Fullness::Checkpointing || round_frees_much)
            && held_beside.saturating_sub(self.limit).max(over_ceiling) >= OVERRUN_BYTES;
        self.is_overrun |=
            (unfitting_bytes >= OVERRUN_BYTES && is_passing) || self.lags_for_merges(usage, store);
    }

    /// What is held, and what of that is unwritten. No round frees the changes of a copy until its
    /// snapshot ends, so that must not wait for one, and they are left out.
    fn beside_snapshots(&self, usage: Usage) -> (u64, u64) {
        let beneath = usage.unwritten_bytes.min(self.beneath_snapshots.values().sum());
        (self.held(usage).saturating_sub(beneath), usage.unwritten_bytes - beneath)
    }

    fn is_much(&self, writable_bytes: u64) -> bool {
        writable_bytes >= OVERRUN_BYTES.min(self.limit / 16)
    }

    /// How urgently a round is needed. Writers are slowed only for one that will free much.
    pub fn debt(&self, usage: Usage, store: &Stats) -> Debt {
        let (held_beside, writable) = self.beside_snapshots(usage);
        let marks = DEBT_AT.map(|sixteenths| self.mark(sixteenths));
        let braking = if self.is_much(writable) { held_beside } else { 0 };
        let round_bytes = if self.is_at_ceiling() { 0 } else { store.round_bytes };
        Debt::of(self.held(usage), &marks[..2])
            .max(Debt::of(braking, &marks))
            .max(Debt::of(usage.unwritten_bytes, &[round_bytes / 2, round_bytes]))
    }

    /// Its peers do not wait for it, so their changes would take the space that its merges need.
    /// Where it is needed they do wait, and it may catch up with whatever the merges can spare.
    fn lags_for_merges(&self, usage: Usage, store: &Stats) -> bool {
        let has_grown = |bytes| store.checkpoint_bytes > bytes + store.round_bytes;
        let is_far_behind = store.merge_backlog_bytes >= OVERRUN_BACKLOG_BYTES
            || self.files_when_filled.is_some_and(has_grown);
        is_far_behind && !(self.is_needed && store.slack_bytes > usage.unwritten_bytes)
    }

    /// The backlog shows only while a merge runs. The room can be gone before that, and returns only
    /// once the old files are removed.
    fn awaits_merges(&mut self, usage: Usage, store: &Stats, now: Millis) -> bool {
        let is_behind = store.merge_backlog_bytes > 0;
        let is_full_of_waste = store.disk_room == 0
            && store.checkpoint_bytes > 2 * usage.data_bytes + store.round_bytes;
        // A disk that was full already has its waste from deletions, which must go on.
        if is_behind || (is_full_of_waste && self.filled_at.is_none()) {
            self.waste_leaves_by = now + TIME_AROUND_MERGES;
        }
        // The files' size falls before the room is measured again.
        let awaits_room = store.disk_room == 0 && self.merging_since.is_some();
        is_behind || ((is_full_of_waste || awaits_room) && now < self.waste_leaves_by)
    }

    /// For how long writes have been waiting for a checkpoint or for merges.
    pub fn checkpoint_wait(&self, now: Millis) -> Millis {
        let over = self.over.filter(|_| self.fullness == Fullness::Checkpointing);
        self.merging_since.or(over.map(|it| it.since)).map_or(0, |since| now - since)
    }

    /// A table that reads runs needs its tombstones until they are written.
    fn held(&self, usage: Usage) -> u64 {
        usage.memory_bytes + if self.can_evict { usage.tombstone_bytes } else { 0 }
    }

    /// What the tables can hold beside the smallest block cache, before the process reaches its ceiling.
    /// That is their limit, unless a compaction has left much waste.
    fn allowance(&self) -> u64 {
        let (ceiling, sixteenth) = (resident_ceiling(self.limit), self.limit / 16);
        let room = ceiling.saturating_sub(self.unavoidable + sixteenth);
        room.clamp(sixteenth * LEAST_ALLOWANCE, self.limit)
    }

    fn mark(&self, sixteenths: u64) -> u64 {
        self.allowance() / 16 * sixteenths
    }

    fn has_reached(&self, sixteenths: u64, usage: Usage) -> bool {
        self.can_evict && self.held(usage) >= self.mark(sixteenths)
    }

    pub fn eviction(&self, usage: Usage) -> Option<Eviction> {
        // A checkpoint soon frees what is unwritten, so that alone pushes out no key that will be missed.
        let written = self.held(usage).saturating_sub(usage.unwritten_bytes);
        let is_short = self.has_reached(EVICT_ALL_AT, usage) && !usage.has_cheap_evictions;
        let has_written = |sixteenths| is_short && written >= self.mark(sixteenths);
        // A round that has reached the actives frees nothing else, and new changes keep coming.
        let slows_writers = self.has_reached(HOLD_SNAPSHOTS_AT, usage);
        let is_stuck = self.can_evict && (self.is_stuck_crowded || self.is_at_ceiling());
        if is_stuck || has_written(EVICT_ALL_AT) {
            Some(Eviction::All)
        } else if has_written(EVICT_AT) || slows_writers {
            Some(Eviction::Unused)
        } else {
            self.has_reached(EVICT_AT, usage).then_some(Eviction::WithoutDeadlines)
        }
    }

    /// See [`Pressure::eviction_rest`](crate::messages::Pressure::eviction_rest). A round makes much
    /// evictable at once, but it need go only as fast as the memory is wanted again.
    pub fn eviction_rest(&self, usage: Usage) -> u8 {
        let room = self.mark(HOLD_SNAPSHOTS_AT).saturating_sub(self.held(usage));
        let is_paced = self.eviction(usage).is_some() && !self.is_at_ceiling();
        if is_paced { (room / (self.limit / ROOM_PER_REST).max(1)) as u8 } else { 0 }
    }

    pub fn wants_checkpoint(&self, usage: Usage, store: &Stats) -> bool {
        let mark = match usage.unwritten_bytes {
            // A round would free little, and have every table begin its eviction anew.
            unwritten if usage.has_cheap_evictions && !self.is_much(unwritten) => None,
            // What the last round has written may yet make room.
            _ if usage.has_cheap_evictions => Some(HOLD_SNAPSHOTS_AT),
            unwritten if unwritten < self.mark(LEAST_ROUND) => Some(LATE_CHECKPOINT_AT),
            _ => Some(CHECKPOINT_AT),
        };
        mark.is_some_and(|it| self.has_reached(it, usage))
            || usage.unwritten_bytes > store.round_bytes
    }

    /// A snapshot is absorbed in memory, so the next waits until earlier ones have been written.
    pub fn holds_snapshots(&self, now: Millis) -> bool {
        self.crowded.is_some_and(|it| it.is_passing(now))
    }

    /// The block cache's size, if that must change. It moves in steps, since a change takes all its locks.
    pub fn new_cache_bytes(&mut self, usage: Usage, arriving_bytes: u64) -> Option<u64> {
        let sixteenth = (self.limit / 16).max(1);
        let left = (self.mark(TABLES_AND_CACHE) / sixteenth)
            .saturating_sub((self.held(usage) + arriving_bytes).div_ceil(sixteenth));
        let bytes = sixteenth
            * if self.resident >= self.usual_resident().saturating_add(BUFFER_BYTES / 2) {
                1
            } else {
                left.max(1)
            };
        (std::mem::replace(&mut self.cache_bytes, bytes) != bytes).then_some(bytes)
    }

    pub fn supply(&self, usage: Usage) -> Supply {
        match usage.memory_bytes + usage.tombstone_bytes {
            _ if usage.data_bytes >= nearly(self.capacity) => Supply::Short,
            held if held >= nearly(self.limit) || self.is_at_ceiling() => Supply::Short,
            held if held >= self.limit / 2 => Supply::Enough,
            _ => Supply::Plentiful,
        }
    }

    /// A busy process may hold more. Giving memory back splits its huge pages, and its heap would
    /// only grow into them again (`journal/slowest-requests.md`).
    fn usual_resident(&self) -> u64 {
        let churn = if self.is_busy { self.limit / 6 } else { 0 };
        self.limit.saturating_add(churn + BUFFER_BYTES / 2)
    }

    /// Takes how much the log has written in all.
    pub fn note_logged(&mut self, bytes: u64, now: Millis) {
        let (before, since) = self.logged;
        if now >= since + BUSY_SPAN {
            (self.is_busy, self.logged) = (bytes >= before + BUSY_BYTES, (bytes, now));
        }
    }

    pub fn is_at_ceiling(&self) -> bool {
        self.resident >= resident_ceiling(self.limit)
    }

    /// Takes what the process holds now. Returns whether free memory should go back to the system.
    /// Here `usage` must count the block cache too.
    pub fn note_resident(&mut self, resident: u64, usage: Usage, now: Millis) -> bool {
        self.resident = resident;
        if self.is_at_ceiling() {
            self.at_ceiling_since.get_or_insert(now);
        } else {
            (self.at_ceiling_since, self.next_try) = (None, 0);
        }
        let waste = resident.saturating_sub(usage.memory_bytes);
        self.unavoidable = self.unavoidable.min(waste);
        let tolerated = self.usual_resident().min(2 * usage.memory_bytes + SLACK_BYTES);
        let is_wasteful = (self.is_at_ceiling() && now >= self.next_try)
            || (resident > tolerated && waste > self.unavoidable + resident / 16);
        self.stage = match self.stage {
            Stage::Idle if is_wasteful => Stage::ReleasingFreed,
            Stage::ReleasingFreed if is_wasteful => {
                self.compaction += 1;
                Stage::Compacting
            }
            Stage::Compacting if usage.compacted < self.compaction => Stage::Compacting,
            Stage::Compacting => Stage::ReleasingCompacted,
            Stage::ReleasingCompacted => {
                (self.unavoidable, self.late_release) = (waste, Some(now + LATE_RELEASE_AFTER));
                // What keeps it there may pass, so it tries again, each time after twice as long.
                self.next_try = self.at_ceiling_since.map_or(0, |since| now + (now - since));
                Stage::Idle
            }
            Stage::Idle | Stage::ReleasingFreed => Stage::Idle,
        };
        self.late_release.take_if(|due| now >= *due).is_some()
            || matches!(self.stage, Stage::ReleasingFreed | Stage::ReleasingCompacted)
            || self.is_at_ceiling()
    }
}

fn nearly(limit: u64) -> u64 {
    limit / 16 * 15
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1024 * MIB;

    fn data(memory_bytes: u64) -> Usage {
        Usage { memory_bytes, data_bytes: memory_bytes, compacted: u32::MAX, ..Usage::default() }
    }

    #[test]
    fn keys_in_use_stay_while_unwritten_or_unused_ones_fill_the_memory() {
        let memory = Memory::new(16 * GIB, u64::MAX, true);
        let eviction = |(held, unwritten, has_cheap_evictions)| {
            let usage =
                Usage { unwritten_bytes: unwritten * GIB, has_cheap_evictions, ..data(held * GIB) };
            memory.eviction(usage).unwrap()
        };
        assert_eq!(eviction((12, 2, false)), Eviction::All);
        assert_eq!([(12, 3, false), (10, 2, false)].map(eviction), [Eviction::Unused; 2]);
        let roomy = [(9, 0, false), (12, 9, false), (12, 0, true)];
        assert_eq!(roomy.map(eviction), [Eviction::WithoutDeadlines; 3]);
        let slowing_writers = [(13, 9, false), (16, 9, false), (14, 0, true)];
        assert_eq!(slowing_writers.map(eviction), [Eviction::Unused; 3]);
    }

    #[test]
    fn eviction_hurries_as_memory_fills_and_no_round_begins_while_it_can_make_room() {
        let memory = Memory::new(16 * GIB, u64::MAX, true);
        let store = Stats { round_bytes: GIB, ..Stats::default() };
        let evicting = |held| Usage { has_cheap_evictions: true, ..data(held * GIB) };
        assert_eq!([8, 11, 12, 13].map(|held| memory.eviction_rest(evicting(held))), [20, 8, 4, 0]);
        let wants_checkpoint = |usage| memory.wants_checkpoint(usage, &store);
        let writing = |held| Usage { unwritten_bytes: GIB, ..evicting(held) };
        assert!(wants_checkpoint(data(12 * GIB)) && wants_checkpoint(writing(13)));
        assert!(!wants_checkpoint(writing(12)) && !wants_checkpoint(data(11 * GIB)));
        assert!(!wants_checkpoint(Usage { unwritten_bytes: MIB, ..evicting(16) }));
        let store = Stats { round_bytes: 4 * GIB, ..store };
        assert!(
            memory.wants_checkpoint(Usage { unwritten_bytes: 3 * GIB, ..data(11 * GIB) }, &store)
        );
    }

    #[test]
    fn keys_in_use_go_too_if_no_round_makes_room() {
        let (mut memory, store) = (Memory::new(16 * GIB, u64::MAX, true), Stats::default());
        let usage = Usage { unwritten_bytes: 9 * GIB, ..data(14 * GIB) };
        let evictions = [0, EVICT_ALL_AFTER].map(|now| {
            memory.review(usage, &store, now);
            memory.eviction(usage)
        });
        assert_eq!(evictions, [Eviction::Unused, Eviction::All].map(Some));
    }

    #[test]
    fn waste_that_a_compaction_cannot_remove_starts_no_other() {
        let mut memory = Memory::new(10 * GIB, u64::MAX, false);
        for _ in 0..100 {
            memory.note_resident(11 * GIB, data(9 * GIB), 0);
        }
        assert_eq!(memory.compaction, 1);
        for _ in 0..100 {
            memory.note_resident(11 * GIB, data(5 * GIB), 0);
        }
        assert_eq!(memory.compaction, 2);
    }

    #[test]
    fn a_busy_process_keeps_what_a_quiet_one_gives_back() {
        let mut memory = Memory::new(10 * GIB, u64::MAX, true);
        memory.note_logged(BUSY_BYTES, BUSY_SPAN);
        assert!(!memory.note_resident(11 * GIB, data(7 * GIB), BUSY_SPAN));
        memory.note_logged(BUSY_BYTES + MIB, 2 * BUSY_SPAN);
        assert!(memory.note_resident(11 * GIB, data(7 * GIB), 2 * BUSY_SPAN));
    }

    #[test]
    fn a_process_that_stays_at_its_ceiling_compacts_ever_more_rarely() {
        let mut memory = Memory::new(10 * GIB, u64::MAX, false);
        let mut compactions = |resident, data_bytes, from: Millis, to| {
            let before = memory.compaction;
            for now in (from..to).step_by(20) {
                memory.note_resident(resident, data(data_bytes), now);
            }
            memory.compaction - before
        };
        assert!(compactions(13 * GIB, 8 * GIB, 0, 1_800_000) < 20);
        assert!(compactions(13 * GIB, 8 * GIB, 1_800_000, 3_600_000) <= 1);
        assert_eq!(compactions(13 * GIB, 7 * GIB, 3_600_000, 3_600_100), 1, "after deletions");
        assert_eq!(compactions(12 * GIB, 7 * GIB, 3_600_100, 3_600_200), 0);
        assert_eq!(compactions(13 * GIB, 8 * GIB, 3_600_200, 3_600_260), 1, "it is there anew");
    }

    /// Writes take 100 MiB a second. A round takes 2 s, and then frees what came before it.
    #[test]
    fn the_tables_leave_room_for_waste_that_no_compaction_removes() {
        const INDEX_BYTES: u64 = 600 * MIB;
        for waste in [900, 1_400, 1_600].map(|it| it * MIB) {
            let (mut memory, mut unwritten_bytes) = (Memory::new(2 * GIB, u64::MAX, true), 0);
            let (store, mut round) = (Stats { round_bytes: 2 * GIB, ..Stats::default() }, None);
            for now in (0..120_000).step_by(100) {
                let usage = Usage { unwritten_bytes, ..data(INDEX_BYTES + unwritten_bytes) };
                memory.note_resident(usage.memory_bytes + waste, usage, now);
                memory.review(usage, &store, now);
                assert_eq!(memory.fullness, Fullness::HasRoom, "{} MiB, {now} ms", waste / MIB);
                if memory.wants_checkpoint(usage, &store) {
                    round.get_or_insert((now + 2_000, unwritten_bytes));
                }
                unwritten_bytes += 10 * MIB;
                unwritten_bytes -= round.take_if(|(end, _)| now >= *end).map_or(0, |it| it.1);
            }
        }
    }

    #[test]
    fn a_process_at_its_ceiling_is_full_whatever_its_data() {
        let mut memory = Memory::new(10 * GIB, u64::MAX, false);
        memory.note_resident(13 * GIB, data(GIB), 0);
        assert_eq!(fullness_at(&mut memory, GIB, 0), Fullness::MakingRoom);
        assert_eq!(fullness_at(&mut memory, GIB, 1_000), Fullness::Full);
        assert!(memory.is_at_ceiling());
        memory.note_resident(12 * GIB, data(GIB), 0);
        assert_eq!(fullness_at(&mut memory, GIB, 1_001), Fullness::HasRoom);
    }

    #[test]
    fn writes_wait_again_only_after_the_node_has_had_room() {
        use Fullness::{Full, HasRoom, MakingRoom};
        let mut memory = Memory::new(160, u64::MAX, false);
        let steps = [(160, 0), (159, 700), (159, 800), (160, 900), (149, 1_000), (160, 1_100)];
        let seen = steps.map(|(bytes, now)| fullness_at(&mut memory, bytes, now));
        assert_eq!(seen, [MakingRoom, MakingRoom, HasRoom, Full, HasRoom, MakingRoom]);
    }

    #[test]
    fn writes_wait_for_checkpoints_for_as_long_as_those_make_room() {
        use Fullness::{Checkpointing, Full, HasRoom};
        let mut memory = Memory::new(160, u64::MAX, true);
        let steps = [
            (160, 0),
            (160, 4_000),
            (159, 4_001),
            (160, 4_001),
            (160, 9_000),
            (160, 9_001),
            (159, 9_002),
        ];
        let seen = steps.map(|(bytes, now)| fullness_at(&mut memory, bytes, now));
        assert_eq!(
            seen,
            [Checkpointing, Checkpointing, HasRoom, Checkpointing, Checkpointing, Full, HasRoom]
        );
    }

    #[test]
    fn a_node_is_full_only_after_a_whole_round_has_made_no_room() {
        use Fullness::{Checkpointing, Full};
        let mut memory = Memory::new(160, u64::MAX, true);
        let steps = [(0, 0), (0, 60_000), (1, 120_000), (2, 124_000), (9, 125_000)];
        let seen = steps.map(|(checkpoints_done, now)| {
            let store = Stats { checkpoints_done, checkpoint_running: true, ..Stats::default() };
            memory.review(data(160), &store, now);
            memory.fullness
        });
        assert_eq!(seen, [Checkpointing, Checkpointing, Checkpointing, Checkpointing, Full]);
    }

    /// Rounds take 10 s each. Gives the state in the middle of each.
    fn during_rounds<const N: usize>(held_and_unwritten: [(u64, u64); N]) -> [(Fullness, bool); N] {
        let mut memory = Memory::new(64 * MIB, u64::MAX, true);
        let mut store = Stats { checkpoint_running: true, round_bytes: GIB, ..Stats::default() };
        held_and_unwritten.map(|(held, unwritten)| {
            let usage = Usage { unwritten_bytes: unwritten * MIB, ..data(held * MIB) };
            memory.review(usage, &store, 10_000 * store.checkpoints_done);
            store.checkpoints_done += 1;
            (memory.fullness, memory.is_overrun)
        })
    }

    #[test]
    fn a_replica_whose_peers_refill_it_after_each_round_is_not_full() {
        assert_eq!(during_rounds([(100, 90); 9]), [(Fullness::Checkpointing, true); 9]);
    }

    #[test]
    fn a_full_replica_takes_changes_at_the_pace_of_its_rounds_and_stays_full() {
        let seen = during_rounds([(100, 9), (100, 1), (100, 1), (109, 9), (100, 1)]);
        assert_eq!(seen[2..], [false, true, false].map(|is_overrun| (Fullness::Full, is_overrun)));
    }

    #[test]
    fn what_only_a_snapshot_can_free_neither_stops_that_nor_makes_the_node_full() {
        let mut memory = Memory::new(64 * MIB, u64::MAX, true);
        let store = Stats { round_bytes: 20 * MIB, ..Stats::default() };
        let seen = [(0, 150), (60_000, 150), (60_001, 0)].map(|(now, beneath)| {
            memory.beneath_snapshots.insert(0, beneath * MIB);
            memory.review(Usage { unwritten_bytes: 150 * MIB, ..data(160 * MIB) }, &store, now);
            (memory.fullness, memory.is_overrun)
        });
        assert_eq!(seen, [false, false, true].map(|it| (Fullness::Checkpointing, it)));
    }

    #[test]
    fn writers_are_slowed_only_for_memory_that_a_round_will_free() {
        let mut memory = Memory::new(160, u64::MAX, true);
        let store = Stats { round_bytes: GIB, ..Stats::default() };
        let cases = [(100, 90, 0), (130, 90, 0), (145, 90, 0), (145, 5, 0), (145, 90, 90)];
        let debts = cases.map(|(held, unwritten_bytes, beneath)| {
            memory.beneath_snapshots.insert(0, beneath);
            memory.debt(Usage { unwritten_bytes, ..data(held) }, &store).value()
        });
        assert_eq!(debts, [0.0, 1.0, 1.5, 1.0, 1.0]);
    }

    /// Whether writes wait at each time, with this data, room and backlog, beside files of 400 bytes.
    fn waits<const N: usize>(steps: [(Millis, u64, u64, u64); N]) -> [bool; N] {
        let mut memory = Memory::new(GIB, u64::MAX, true);
        steps.map(|(now, data_bytes, disk_room, merge_backlog_bytes)| {
            let store =
                Stats { checkpoint_bytes: 400, disk_room, merge_backlog_bytes, ..Stats::default() };
            memory.capacity = data_bytes + disk_room;
            memory.review(data(data_bytes), &store, now);
            memory.awaits_disk
        })
    }

    #[test]
    fn writes_wait_from_when_waste_fills_the_disk_until_its_room_is_back() {
        let steps = [(0, 0, 0), (1_000, 0, 0), (9_000, 0, 250), (10_000, 0, 0), (10_001, 300, 0)];
        let seen = waits(steps.map(|(now, room, backlog)| (now, 64, room, backlog)));
        assert_eq!(seen, [true, true, true, true, false]);
    }

    #[test]
    fn a_node_that_only_waits_for_merges_is_not_full() {
        let mut memory = Memory::new(GIB, u64::MAX, true);
        let store = Stats { checkpoint_bytes: 400, merge_backlog_bytes: 250, ..Stats::default() };
        memory.capacity = 64;
        for now in [0, TIME_TO_MAKE_ROOM, 60_000] {
            memory.review(data(64), &store, now);
            assert_eq!((memory.fullness, memory.awaits_disk), (Fullness::Checkpointing, true));
        }
        memory.review(data(64), &Stats { merge_backlog_bytes: 0, ..store }, 65_000);
        assert_eq!(memory.fullness, Fullness::Full, "the merges have made no room");
    }

    #[test]
    fn a_node_is_not_full_between_a_merges_end_and_the_next_look_at_its_disk() {
        let mut memory = Memory::new(GIB, u64::MAX, true);
        let store = Stats { checkpoint_bytes: 400, merge_backlog_bytes: 250, ..Stats::default() };
        memory.capacity = 64;
        memory.review(data(64), &store, 0);
        memory.review(data(64), &store, 60_000);
        memory.review(data(64), &Stats { checkpoint_bytes: 70, ..Stats::default() }, 60_010);
        assert_eq!(memory.fullness, Fullness::Checkpointing);
    }

    #[test]
    fn a_node_at_its_data_limit_is_full_whatever_its_merges_do() {
        let mut memory = Memory::new(GIB, 64, true);
        let store = Stats { checkpoint_bytes: 400, merge_backlog_bytes: 250, ..Stats::default() };
        memory.review(data(64), &store, 0);
        memory.review(data(64), &store, TIME_TO_MAKE_ROOM);
        assert_eq!(memory.fullness, Fullness::Full);
    }

    #[test]
    fn a_replica_that_is_full_of_waste_takes_only_one_more_round() {
        let mut memory = Memory::new(GIB, u64::MAX, true);
        let store = Stats { round_bytes: 20, merge_backlog_bytes: 250, ..Stats::default() };
        memory.capacity = 64;
        let is_overrun = [400, 420, 421, 410].map(|checkpoint_bytes| {
            memory.review(data(64), &Stats { checkpoint_bytes, ..store }, 0);
            memory.is_overrun
        });
        assert_eq!(is_overrun, [false, false, true, false]);
    }

    #[test]
    fn a_replica_that_is_needed_takes_only_what_its_merges_can_spare() {
        let mut memory = Memory::new(GIB, u64::MAX, true);
        let store = Stats {
            round_bytes: 99,
            merge_backlog_bytes: GIB,
            slack_bytes: 50,
            ..Stats::default()
        };
        let is_overrun =
            [(false, 0), (true, 49), (true, 50)].map(|(is_needed, unwritten_bytes)| {
                memory.is_needed = is_needed;
                memory.review(Usage { unwritten_bytes, ..data(64) }, &store, 0);
                memory.is_overrun
            });
        assert_eq!(is_overrun, [true, false, true]);
    }

    #[test]
    fn deletions_wait_neither_for_waste_that_stays_nor_for_their_own() {
        assert_eq!(waits([(0, 64, 0, 250), (5_000, 64, 0, 0)]), [true, false]);
        assert_eq!(waits([(0, 400, 0, 0), (1_000, 64, 0, 0)]), [false, false]);
    }

    #[test]
    fn a_trickle_of_writes_does_not_hold_snapshots_for_ever() {
        let mut memory = Memory::new(160, u64::MAX, true);
        let holds = Vec::from_iter((0..100).map(|step| {
            let store =
                Stats { checkpoints_done: step, checkpoint_running: true, ..Stats::default() };
            memory.review(data(140 + step % 2), &store, 100 * step);
            memory.holds_snapshots(100 * step)
        }));
        assert!(holds[0] && !holds[60..].contains(&true));
    }

    fn fullness_at(memory: &mut Memory, bytes: u64, now: Millis) -> Fullness {
        memory.review(data(bytes), &Stats::default(), now);
        memory.fullness
    }
}
