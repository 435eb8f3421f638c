//! How much of the disk the data may take (rule D3).

use crate::Options;

/// Rounds and the log get a quarter of the capacity, within these bounds, and never over half.
const MIN_WORKING_SEGMENTS: u64 = 6;
const MAX_WORKING_FLOORS: u64 = 16;
/// With less free than this, the store writes nothing that can wait.
const LAST_SEGMENTS: u64 = 2;

/// This fraction of the checkpoint files is kept free, for what overwrites leave until a merge.
const FILES_PER_GARBAGE: u64 = 16;
/// The disk is tight once its room is this fraction of them.
const FILES_PER_TIGHT_ROOM: u64 = 4;

/// How much waste merges leave alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Supply {
    Plentiful,
    Tight,
    Full,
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

    /// What the log and merges may use. Only another program takes a disk past this.
    pub fn spendable(self, options: &Options) -> u64 {
        self.free.saturating_sub(self.last_bytes(options))
    }

    /// A round may use half of what is left after that, since it frees the log.
    pub fn lets_round_write(self, bytes: usize, options: &Options) -> bool {
        self.free > bytes as u64 + self.last_bytes(options) / 2
    }

    /// The log leaves running merges what they have yet to write, since only they can free space.
    pub fn lets_log_grow(self, owed_to_merges: u64, options: &Options) -> bool {
        let for_a_round = if owed_to_merges > 0 { self.working_bytes(options) / 8 } else { 0 };
        self.spendable(options) > owed_to_merges + for_a_round
    }

    fn last_bytes(self, options: &Options) -> u64 {
        (LAST_SEGMENTS * options.segment_bytes).min(self.capacity / 8)
    }
}
