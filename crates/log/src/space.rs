//! How much of the disk the data may take (rule D3).

use crate::{Debt, Options};

/// Rounds and the log get a quarter of the capacity, within these bounds, and never over half.
const MIN_WORKING_SEGMENTS: u64 = 6;
const MAX_WORKING_FLOORS: u64 = 16;
/// Kept for the manifest, the Raft log, and what is written between two measurements.
const LAST_SEGMENTS: u64 = 2;

/// This fraction of the checkpoint files is kept free, for what overwrites leave until a merge.
const FILES_PER_GARBAGE: u64 = 16;
/// The disk is tight once its room is this fraction of them.
const FILES_PER_TIGHT_ROOM: u64 = 4;
/// Merges may be this many files behind, unless the disk is tight.
const BACKLOG_FILES: u64 = 3;

/// How much waste merges leave alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Supply {
    Plentiful,
    Tight,
    Full,
    /// No merge that is due fits. Runs are only moved out of files that are partly dead.
    Exhausted,
}

impl Supply {
    pub fn of(room: u64, checkpoint_bytes: u64) -> Self {
        match room {
            0 => Self::Full,
            _ if room <= checkpoint_bytes / FILES_PER_TIGHT_ROOM => Self::Tight,
            _ => Self::Plentiful,
        }
    }
}

/// How far the merges are behind the rounds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    /// Of the files that the manifest names. No merge frees one that only a reader holds.
    file_bytes: u64,
    /// The most data since merges last had no waste to free, so that a deletion makes nobody wait.
    data_bytes: u64,
    /// What may be left of the files that were found at the start, if those were mostly waste. A
    /// restart forgets the size before a deletion, so this stands in for it.
    inherited_bytes: Option<u64>,
    pub merges_free_waste: bool,
}

impl Backlog {
    pub fn note_sizes(&mut self, file_bytes: u64, data_bytes: u64) {
        let earlier = if self.merges_free_waste { self.data_bytes } else { 0 };
        (self.file_bytes, self.data_bytes) = (file_bytes, data_bytes.max(earlier));
        let left = if file_bytes > self.tolerated_bytes() { file_bytes } else { 0 };
        self.inherited_bytes = Some(self.inherited_bytes.map_or(left, |it| it.min(left)));
    }

    /// The data, its tombstones and the waste that merges leave alone.
    fn tolerated_bytes(self) -> u64 {
        self.data_bytes / 4 * 9
    }

    /// What the files may take before writes wait.
    fn limit_bytes(self, supply: Supply, options: &Options) -> u64 {
        let files = if supply == Supply::Plentiful { BACKLOG_FILES } else { 0 };
        let usual = self.tolerated_bytes() + files * options.checkpoint_file_bytes;
        usual + self.inherited_bytes.unwrap_or(0)
    }

    pub fn excess_bytes(self, supply: Supply, options: &Options) -> u64 {
        self.file_bytes.saturating_sub(self.limit_bytes(supply, options))
    }

    /// Writers are slowed only while merges are freeing waste, since nothing else would end that.
    pub fn debt(self, supply: Supply, options: &Options) -> Debt {
        let limit = self.limit_bytes(supply, options);
        let marks = [limit / 2, limit / 8 * 7, limit];
        Debt::of(self.file_bytes, if self.merges_free_waste { &marks } else { &marks[..2] })
    }

    pub fn bytes(self, supply: Supply, options: &Options) -> u64 {
        if self.merges_free_waste { self.excess_bytes(supply, options) } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    /// What the file system has left.
    pub free: u64,
    /// That, and what the store's files take.
    pub capacity: u64,
}

impl Space {
    /// What is kept for the log, the files being written and the spare ones.
    pub fn working_bytes(self, options: &Options) -> u64 {
        (self.capacity / 4)
            .max(MIN_WORKING_SEGMENTS * options.segment_bytes)
            .min(MAX_WORKING_FLOORS * options.log_floor_bytes)
            .min(self.capacity / 2)
    }

    /// What checkpoint files may still grow by. Deleted data is freed only by a merge, so there
    /// must be room to write the largest stack once more.
    pub fn room(self, checkpoint_bytes: u64, largest_stack_bytes: u64, options: &Options) -> u64 {
        let kept = self.working_bytes(options)
            + largest_stack_bytes
            + checkpoint_bytes / FILES_PER_GARBAGE;
        self.capacity.saturating_sub(checkpoint_bytes + kept).min(self.spendable(options))
    }

    /// A checkpoint file takes no further layer past this size. Its space comes back only once all
    /// its runs have been merged or moved out, so a small disk needs small files.
    pub fn file_bytes(self, options: &Options) -> u64 {
        options.checkpoint_file_bytes.min(self.working_bytes(options) / 8)
    }

    /// What superseded files may take while they wait for reuse. A pass of merges frees several rounds'
    /// files at once. With the files in use they stay well under what the data may take.
    pub fn spare_bytes(self, checkpoint_bytes: u64, data_bytes: u64, options: &Options) -> u64 {
        (data_bytes + data_bytes / 2)
            .saturating_sub(checkpoint_bytes)
            .min(self.working_bytes(options) / 2)
    }

    /// A round starts once this much is logged or unwritten. Data counts against the room only when a
    /// round has written it, so this bounds how far it overshoots.
    pub fn round_bytes(self, room: u64, options: &Options) -> u64 {
        (self.working_bytes(options) / 16).max(room / 4)
    }

    /// What the log and merges may use. They leave the room to move one file's runs out.
    pub fn spendable(self, options: &Options) -> u64 {
        self.free.saturating_sub(self.last_bytes(options) + self.file_bytes(options))
    }

    /// What rounds and such moves may use, since they free more than they write.
    pub fn spendable_to_free(self, options: &Options) -> u64 {
        self.free.saturating_sub(self.last_bytes(options) / 2)
    }

    /// Whether a round would take the last of the log's room, and still not end. It has written
    /// `open_bytes` of its `unwritten_bytes` to a file that it can give up. If that would not help the
    /// log either, it may as well go on: the estimate can be far too high.
    pub fn is_outgrown_by(self, unwritten_bytes: u64, open_bytes: u64, options: &Options) -> bool {
        let without_file = Self { free: self.free + open_bytes, ..self };
        self.spendable(options) < self.deletion_bytes(options)
            && without_file.spendable(options) > 0
            && without_file.spendable_to_free(options) < unwritten_bytes
    }

    /// What such a round leaves for the log of the deletions that can make it fit.
    pub fn deletion_bytes(self, options: &Options) -> u64 {
        self.working_bytes(options) / 4
    }

    /// The log leaves running merges what they have yet to write.
    pub fn lets_log_grow(self, owed_to_merges: u64, options: &Options) -> bool {
        self.spendable(options) > owed_to_merges
    }

    fn last_bytes(self, options: &Options) -> u64 {
        (LAST_SEGMENTS * options.segment_bytes).min(self.capacity / 32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waste_that_was_found_at_a_start_makes_nobody_wait_unless_it_grows() {
        let mut backlog = Backlog::default();
        let mut waits_at = |file_bytes| {
            backlog.note_sizes(file_bytes, 400);
            backlog.merges_free_waste = true;
            backlog.bytes(Supply::Tight, &Options::new(1, 0)) > 0
        };
        assert_eq!([2_000, 2_400, 3_000].map(&mut waits_at), [false, false, true]);
        assert_eq!([1_200, 2_400].map(&mut waits_at), [false, true], "some has been freed");
        assert_eq!([500, 1_000].map(&mut waits_at), [false, true], "all has been freed");
    }
}
