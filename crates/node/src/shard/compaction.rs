//! Goes through a shard's tables when the node asks, and has each move its data together (rule D2).

#[derive(Default)]
pub(super) struct Compaction {
    /// The one under way, or else the last.
    number: u32,
    /// The slots of the tables that it has not finished.
    left: Vec<usize>,
    /// The table whose step is running, or has failed.
    stepping: Option<usize>,
}

impl Compaction {
    pub fn request(&mut self, number: u32, slots: usize) {
        if std::mem::replace(&mut self.number, number) != number {
            self.left = (0..slots).collect();
        }
    }

    /// The last one that is finished.
    pub fn finished(&self) -> u32 {
        self.number - u32::from(!self.left.is_empty())
    }

    /// The table whose step is due. One that another job has gets its turn later, unless it is stuck
    /// in that job, which may never end. Its own step is waited for, however long that takes.
    pub fn next(
        &mut self,
        is_at_hand: impl Fn(usize) -> bool,
        is_stuck: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        if self.stepping.is_some_and(|slot| !is_at_hand(slot)) {
            return None;
        }
        self.stepping = self.left.iter().copied().rfind(|&slot| is_at_hand(slot));
        if self.stepping.is_none() {
            self.left.retain(|&slot| !is_stuck(slot));
        }
        self.stepping
    }

    pub fn note_step(&mut self, slot: usize, has_more: bool) {
        self.stepping = None;
        if !has_more && let Ok(place) = self.left.binary_search(&slot) {
            self.left.remove(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: fn(usize) -> bool = |_| true;
    const NONE: fn(usize) -> bool = |_| false;

    #[test]
    fn a_table_is_left_out_if_it_is_stuck_in_another_job_but_not_in_its_own_step() {
        let mut compaction = Compaction::default();
        compaction.request(1, 1);
        assert_eq!(compaction.next(ALL, NONE), Some(0));
        assert_eq!((compaction.next(NONE, ALL), compaction.finished()), (None, 0));
        compaction.note_step(0, true);
        assert_eq!(compaction.next(ALL, NONE), Some(0));
        compaction.note_step(0, true);
        assert_eq!((compaction.next(NONE, ALL), compaction.finished()), (None, 1));
    }

    #[test]
    fn a_table_with_a_slow_job_between_two_steps_has_its_turn_later() {
        let mut compaction = Compaction::default();
        compaction.request(1, 2);
        let mut step = |busy, has_more| {
            let slot = compaction.next(|slot| Some(slot) != busy, NONE);
            (slot.inspect(|&slot| compaction.note_step(slot, has_more)), compaction.finished())
        };
        assert_eq!(step(None, true), (Some(1), 0));
        assert_eq!(step(Some(1), false), (Some(0), 0));
        assert_eq!(step(Some(1), false), (None, 0));
        assert_eq!(step(None, false), (Some(1), 1));
    }
}
