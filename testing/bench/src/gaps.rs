//! Measures how long each slot goes without a write while it is being sent some.

use braidstream_seats::resp::SLOT_COUNT;

pub(crate) struct Gaps(Vec<Slot>);

#[derive(Clone, Copy, Default)]
struct Slot {
    open_writes: u32,
    /// The later of when the last write was answered, and when the slot last began to have any open.
    waiting_since_us: u64,
}

impl Gaps {
    pub fn new() -> Self {
        Self(vec![Slot::default(); SLOT_COUNT])
    }

    pub fn begin(&mut self, slot: u16, due_us: u64) {
        let slot = &mut self.0[usize::from(slot)];
        if slot.open_writes == 0 {
            slot.waiting_since_us = due_us;
        }
        slot.open_writes += 1;
    }

    /// Returns the length of the gap so far. Only an answer ends it.
    pub fn end(&mut self, slot: u16, is_answered: bool, now_us: u64) -> u64 {
        let slot = &mut self.0[usize::from(slot)];
        let gap_us = now_us.saturating_sub(slot.waiting_since_us);
        slot.open_writes -= 1;
        if is_answered {
            slot.waiting_since_us = now_us;
        }
        gap_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_runs_from_the_first_waiting_write_to_the_next_answer() {
        let mut gaps = Gaps::new();
        [100, 200, 300].into_iter().for_each(|due_us| gaps.begin(7, due_us));
        assert_eq!(gaps.end(7, false, 1000), 900);
        assert_eq!(gaps.end(7, true, 1500), 1400);
        assert_eq!(gaps.end(7, true, 1600), 100);
        gaps.begin(7, 9000);
        assert_eq!(gaps.end(7, true, 9010), 10);
    }
}
