//! Goes through a shard's tables when the node asks, and has each move its data together (rule D2).

#[derive(Default)]
pub(super) struct Compaction {
    /// The one under way, or else the last.
    number: u32,
    /// How many tables are left, from the last one down.
    left: usize,
    /// The table whose step is running, or has failed.
    stepping: Option<usize>,
}

impl Compaction {
    pub fn request(&mut self, number: u32, slots: usize) {
        if std::mem::replace(&mut self.number, number) != number {
            self.left = slots;
        }
    }

    fn is_under_way(&self) -> bool {
        self.left > 0
    }

    /// The last one that is finished.
    pub fn finished(&self) -> u32 {
        self.number - u32::from(self.is_under_way())
    }

    /// The table whose step is due. One that another job has is left out, since that may never end.
    /// A step that waits for the disk lets other threads get here, and they must not pass its table.
    pub fn next(&mut self, is_at_hand: impl Fn(usize) -> bool) -> Option<usize> {
        if self.stepping.is_some_and(|slot| !is_at_hand(slot)) {
            return None;
        }
        let slot = (0..self.left).rev().find(|&slot| is_at_hand(slot));
        (self.left, self.stepping) = (slot.map_or(0, |slot| slot + 1), slot);
        slot
    }

    pub fn note_step(&mut self, slot: usize, has_more: bool) {
        self.stepping = None;
        if !has_more {
            self.left = self.left.min(slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_left_out_for_another_job_but_not_for_its_own_step() {
        let mut compaction = Compaction::default();
        compaction.request(1, 1);
        assert_eq!(compaction.next(|_| true), Some(0));
        assert_eq!((compaction.next(|_| false), compaction.finished()), (None, 0));
        compaction.note_step(0, true);
        assert_eq!(compaction.next(|_| true), Some(0));
        compaction.note_step(0, true);
        assert_eq!((compaction.next(|_| false), compaction.finished()), (None, 1));
    }
}
