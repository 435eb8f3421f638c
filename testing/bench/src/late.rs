//! Counts the writes that got no definite answer in time, by the second in which they were due.

use std::time::Duration;

use crate::worker::SECOND_US;

/// A write that has no definite answer by then counts towards the lost seconds.
pub const LATE_AFTER: Duration = Duration::from_millis(100);

/// Each write is late until its answer shows otherwise, so no way of failing can miss the count.
#[derive(Default)]
pub(crate) struct LateWrites {
    start_us: u64,
    pub by_second: Vec<u64>,
}

impl LateWrites {
    pub fn starting_at(start_us: u64) -> Self {
        Self { start_us, by_second: Vec::new() }
    }

    pub fn offered(&mut self, due_us: u64) {
        *self.count(due_us) += 1;
    }

    pub fn answered(&mut self, due_us: u64, now_us: u64) {
        if now_us <= due_us + LATE_AFTER.as_micros() as u64 {
            *self.count(due_us) -= 1;
        }
    }

    fn count(&mut self, due_us: u64) -> &mut u64 {
        let second = (due_us.saturating_sub(self.start_us) / SECOND_US) as usize;
        if self.by_second.len() <= second {
            self.by_second.resize(second + 1, 0);
        }
        &mut self.by_second[second]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_late_after_100_ms_and_counts_in_the_second_when_it_was_due() {
        let mut late = LateWrites::starting_at(500_000);
        let answers = [(500_000, Some(600_000)), (1_499_000, Some(1_599_001)), (2_500_000, None)];
        for (due_us, answered_us) in answers {
            late.offered(due_us);
            answered_us.inspect(|&now_us| late.answered(due_us, now_us));
        }
        assert_eq!(late.by_second, [1, 0, 1]);
    }
}
