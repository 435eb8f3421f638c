//! Goes through a shard's tables when the node asks, and has each move its data together (rule D2).

#[derive(Default)]
pub(super) struct Compaction {
    /// The one under way, or else the last.
    number: u32,
    /// How many tables are left, from the last one down.
    left: usize,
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

    /// The table whose step is due. One that is not at hand is left out.
    pub fn next(&mut self, is_at_hand: impl Fn(usize) -> bool) -> Option<usize> {
        let slot = (0..self.left).rev().find(|&slot| is_at_hand(slot));
        self.left = slot.map_or(0, |slot| slot + 1);
        slot
    }

    pub fn note_done(&mut self, slot: usize) {
        self.left = self.left.min(slot);
    }
}
