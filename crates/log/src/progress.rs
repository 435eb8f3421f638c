//! Knows whether rounds and merges are getting on. That tells a busy node from a sick one (rule H4).

use std::time::{Duration, Instant};

use crate::Store;

/// A step encodes or writes a few megabytes at most. A sync that takes this long is slow too.
const LONG_STEP: Duration = Duration::from_millis(100);
/// A round waits for a busy table's image for up to about this long.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Such a step is held against the disk for this long, since quick ones come between its writes.
const REMEMBERED: Duration = Duration::from_secs(1);
const HUNG_STEP: Duration = Duration::from_millis(750);

/// How the rounds and merges have lately gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpkeepProgress {
    /// They have just worked, and in short steps.
    Moving,
    /// They have nothing to do, wait for something, or take long steps.
    Unclear,
    /// A step does not end.
    Hung,
}

#[derive(Default)]
pub(crate) struct Steps {
    /// When each that is under way began.
    running: Vec<Instant>,
    worked_at: Option<Instant>,
    long_step_at: Option<Instant>,
}

impl Steps {
    pub fn begin(&mut self, now: Instant) {
        self.running.push(now);
    }

    pub fn end(&mut self, began: Instant, has_worked: bool, now: Instant) {
        let index = self.running.iter().position(|&it| it == began).expect("it has begun");
        self.running.swap_remove(index);
        self.worked_at = has_worked.then_some(now).or(self.worked_at);
        self.long_step_at = (now - began >= LONG_STEP).then_some(now).or(self.long_step_at);
    }

    fn progress(&self, now: Instant) -> UpkeepProgress {
        let longest = self.running.iter().map(|&began| now - began).max().unwrap_or_default();
        let is_within = |at: Option<Instant>, time| at.is_some_and(|at| now < at + time);
        let is_slow = longest >= LONG_STEP || is_within(self.long_step_at, REMEMBERED);
        if longest >= HUNG_STEP {
            UpkeepProgress::Hung
        } else if is_within(self.worked_at, LONGEST_PAUSE) && !is_slow {
            UpkeepProgress::Moving
        } else {
            UpkeepProgress::Unclear
        }
    }
}

impl Store {
    /// Only [`crate::Threads`] have a clock to tell it by.
    pub fn progress(&self) -> UpkeepProgress {
        self.shared.state.lock().steps.progress(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::UpkeepProgress::*;
    use super::*;

    #[test]
    fn only_recent_work_in_short_steps_is_progress() {
        let start = Instant::now();
        let (mut steps, at) = (Steps::default(), |ms| start + Duration::from_millis(ms));
        let mut seen_after = |began, ended, has_worked| {
            steps.begin(at(began));
            steps.end(at(began), has_worked, at(ended));
            steps.progress(at(ended))
        };
        assert_eq!(seen_after(0, 50, true), Moving);
        assert_eq!(seen_after(299, 300, false), Unclear);
        assert_eq!(seen_after(300, 600, true), Unclear);
        assert_eq!(seen_after(600, 601, true), Unclear);
        assert_eq!(seen_after(1_600, 1_601, true), Moving);
    }

    #[test]
    fn a_round_that_works_does_not_hide_a_merge_that_hangs() {
        let start = Instant::now();
        let (mut steps, at) = (Steps::default(), |ms| start + Duration::from_millis(ms));
        steps.begin(at(0));
        let seen = [99, 100, 800].map(|ms| {
            steps.begin(at(ms));
            steps.end(at(ms), true, at(ms));
            steps.progress(at(ms))
        });
        assert_eq!(seen, [Moving, Unclear, Hung]);
    }
}
