//! Adds up what is live in a stack. A table that replaces keys unread can only guess their sizes, and
//! without a fresh count its errors would add up (rule D2).

use std::sync::atomic::Ordering::Relaxed;

use super::{BadBlock, Entry, Footer, Merge, Stack};

/// A count holds a block of each run, also while it rests, and the bound on memory has little to spare.
const MAX_HELD_BYTES: u64 = 4 << 20;

/// What a live entry adds to its table's size.
pub type SizeOf = fn(Entry) -> u64;

/// The size that a table had when it wrote the run with this footer.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    pub footer: Footer,
    pub bytes: u64,
}

impl Stack {
    /// A later stack brings the [answer](Self::counted). Ask each new one, since a merge drops the request.
    pub fn ask_for_count(&self, size_of: SizeOf) {
        self.runs.first().inspect(|run| *run.count_request.lock() = Some(size_of));
    }

    /// Says that the table has guessed at a change which only a further run lets it count.
    pub fn ask_for_round(&self) {
        self.runs.first().inspect(|run| run.files.has_unwritten_guesses.store(true, Relaxed));
    }

    /// It may be of an earlier stack, or of a table that has been replaced.
    pub fn counted(&self) -> Option<Counted> {
        self.counted.as_deref().copied()
    }

    /// For tests: the same runs with a count of these, if one has been asked for.
    pub fn with_count_of(&self, earlier: &Self) -> Option<Self> {
        let counted = Count::if_asked(earlier)?.advance(&mut { usize::MAX });
        Some(Self { counted: counted.expect("the runs are intact").map(Box::new), ..self.clone() })
    }
}

pub(crate) struct Count {
    merge: Merge,
    size_of: SizeOf,
    so_far: Counted,
}

impl Count {
    pub fn if_asked(stack: &Stack) -> Option<Self> {
        let newest = stack.runs.first()?;
        let size_of = newest.count_request.lock().take()?;
        let so_far = Counted { footer: newest.footer(), bytes: 0 };
        let held_bytes: u64 = stack.runs.iter().map(|run| run.largest_block_bytes()).sum();
        (held_bytes <= MAX_HELD_BYTES).then(|| Self {
            merge: Merge::new(&stack.runs, 0),
            size_of,
            so_far,
        })
    }

    /// Goes on until it is done, or the blocks that it has decoded use up the budget.
    pub fn advance(&mut self, budget_bytes: &mut usize) -> Result<Option<Counted>, BadBlock> {
        while *budget_bytes > 0 {
            let has_arrived = self.merge.approach()?;
            *budget_bytes = budget_bytes.saturating_sub(self.merge.take_decoded_bytes());
            if has_arrived {
                let Some(entry) = self.merge.peek()? else { return Ok(Some(self.so_far)) };
                if entry.kind != 0 {
                    self.so_far.bytes += (self.size_of)(entry);
                }
                self.merge.advance();
            }
        }
        Ok(None)
    }
}
