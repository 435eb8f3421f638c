//! The periodic deletion of overdue keys. A **pass** searches the runs, and then memory, in bounded steps.

use crate::pubsub::key_events::KeyEvents;
use crate::table::change::Encoder;
use crate::table::disk::Deadlines;
use crate::table::hasher::{Key, OwnedKey};
use crate::table::items::Items;
use crate::table::pending::Pending;
use crate::table::{Note, Scratch, Swept, Table, UnixMillis};

/// Caps an expiry's budget, so that its change is never too large.
const MAX_EXPIRY_BUDGET: usize = 16 << 10;
/// A long key counts as one more key for each this many bytes.
const KEY_BYTES_PER_WORK_UNIT: usize = 256;

/// The result of [`Table::expire_due`].
#[derive(Debug)]
pub struct Expired<'a> {
    /// Deletions to propose and stage like any change. Empty if there are none.
    pub change: &'a [u8],
    /// Whether the budget ran out, so that another call should follow soon.
    pub more: bool,
    /// `None` if each effect is the expiry of a key.
    pub events: Option<KeyEvents>,
}

/// How far the search has come. A pass and its cursors mean nothing apart: a new pass over used
/// cursors would note keys as swept that it has never seen.
#[derive(Clone)]
pub(super) struct Search {
    pub deadlines: Box<Deadlines>,
    pub pass: Pass,
    /// The hashes in which the pass has found a field to be due.
    pub due_hashes: Vec<OwnedKey>,
}

impl Search {
    /// For a new table, whose keys are all on disk.
    pub fn over(items: &Items) -> Self {
        let mut deadlines = Box::<Deadlines>::default();
        deadlines.note_evicted(items.seqno);
        Self { deadlines, pass: Pass::default(), due_hashes: Vec::new() }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Pass {
    phase: Phase,
    /// What held when it began.
    swept: Swept,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Ended,
    /// With the time at which it began. Were that to move on, memory might never have its turn.
    Runs(UnixMillis),
    Memory,
}

impl Pass {
    pub fn is_unfinished(self) -> bool {
        self.phase != Phase::Ended
    }
}

impl Table {
    /// Builds a change that deletes overdue keys which have no pending change, or overdue fields.
    /// It finds each from at most 256 ms after its expiry, and takes constant time when none is due.
    ///
    /// `budget` bounds the keys, and the search counts against it. Keys whose deletion is not
    /// staged, or is discarded, are found again.
    pub fn expire_due<'a>(
        &mut self,
        now: UnixMillis,
        budget: usize,
        scratch: &'a mut Scratch,
    ) -> Expired<'a> {
        let work = budget.min(MAX_EXPIRY_BUDGET);
        if !self.search.due_hashes.is_empty() {
            return self.expire_due_fields(now, work, scratch);
        }
        self.prepare_step(now);
        let encoder = scratch.encoder(now, self.writes_notes());
        let Self { hasher, items, pending, search: Search { deadlines, pass, due_hashes }, .. } =
            self;
        let mut step = Step { now, work, has_deletions: false, encoder, pending, due_hashes };
        if let Phase::Runs(began) = pass.phase {
            let in_memory = |key: &[u8]| Some(items.get(hasher.key(key))?.raw().seqno);
            let offer = |key, expires_at, size| step.offer(hasher.key(key), expires_at, size);
            let disk = items.residency.cold();
            if !disk.is_some_and(|it| deadlines.search((it, began.min(now)), in_memory, offer)) {
                pass.phase = Phase::Memory;
            }
        }
        let searched = (pass.phase == Phase::Memory).then(|| items.search_overdue(now, &mut step));
        let change = step.finish(pass.swept);
        if searched.is_some_and(|searched| !items.record_search(searched)) {
            pass.phase = Phase::Ended;
        }
        Expired { change, more: pass.is_unfinished() || !due_hashes.is_empty(), events: None }
    }

    /// Follows the stack, and begins a pass if none is under way.
    fn prepare_step(&mut self, now: UnixMillis) {
        let Self { items, metadata, search: Search { deadlines, pass, .. }, .. } = self;
        if let Some(disk) = items.residency.cold() {
            let latest = std::cmp::max_by_key(metadata.swept, pass.swept, |it| it.seqno);
            deadlines.follow(disk.stack(), latest);
        }
        if !pass.is_unfinished() {
            let before = now.min(items.first_deadline()).min(deadlines.first_due());
            *pass = Pass { phase: Phase::Runs(now), swept: Swept { seqno: items.seqno, before } };
        }
    }
}

/// Gathers what one step finds.
pub(super) struct Step<'k, 't, 'out> {
    now: UnixMillis,
    /// What is left of the budget.
    pub work: usize,
    has_deletions: bool,
    encoder: Encoder<'k, 'out>,
    pending: &'t Pending,
    due_hashes: &'t mut Vec<OwnedKey>,
}

impl<'k, 'out> Step<'k, '_, 'out> {
    /// Takes a committed key that is overdue, or has an overdue field. Returns whether it had room.
    #[inline]
    pub fn offer(
        &mut self,
        key: Key<'k>,
        expires_at: Option<UnixMillis>,
        value_bytes: Option<usize>,
    ) -> bool {
        if self.work == 0 {
            return false;
        }
        if expires_at.is_none_or(|last| last >= self.now) {
            self.due_hashes.push(key.into());
        } else if self.pending.get(key).is_none() {
            self.encoder.delete_overdue(key.bytes, value_bytes);
            self.work = self.work.saturating_sub(work_units(key.bytes));
            self.has_deletions = true;
        }
        true
    }

    fn finish(mut self, swept: Swept) -> &'out [u8] {
        if self.has_deletions {
            self.encoder.note(Note::Swept(swept));
        }
        self.encoder.finish()
    }
}

/// What expiring a key or a field with this name takes from a budget.
#[inline]
pub(super) fn work_units(name: &[u8]) -> usize {
    1 + name.len() / KEY_BYTES_PER_WORK_UNIT
}
