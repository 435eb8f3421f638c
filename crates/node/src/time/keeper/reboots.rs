//! Keeps rebooted machines from outvoting one that has kept running (rule T3).
//!
//! After a boot, the steady clock is a guess from the wall clock, which may have stepped meanwhile.
//! A clock that ran through that time may have been frozen instead. Nothing tells the two cases
//! apart, so the earlier time wins: a hold that ends late sells no seat twice.

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{SLACK, Time};

impl Timekeeper {
    /// While guesses alone are a majority, the offset of the latest steady clock that is no guess.
    pub(super) fn limit_for_guesses(&self) -> Option<Time> {
        let all = self.readings.those(|_| true);
        let own = (!self.is_guess).then_some(self.estimate.own_offset);
        let offsets = || all.values(own, |it| (!it.is_guess).then(|| it.greatest_offset()));
        (offsets().filter(Option::is_none).count() >= self.majority()).then_some(())?;
        offsets().flatten().max()
    }

    /// Guesses confirm each other only once the other members have had time to answer.
    pub(super) fn confirm_guess(&mut self) {
        if self.is_guess && self.is_agreed() {
            let (now, own) = (self.clocks.monotonic, self.estimate.own_offset);
            let has_waited = now - *self.agreed_at.get_or_insert(now) >= self.answer_timeout;
            let mut confirmed = self.readings.latest.values().filter(|it| !it.is_guess);
            let is_backed = confirmed.any(|it| own <= it.greatest_offset() + SLACK);
            // One that is a little behind would otherwise take the remaining guesses back with it.
            let most = self.readings.ceiling(self.majority(), own, Reading::least_offset);
            let is_behind = most.is_some_and(|it| it > own + SLACK);
            self.is_guess = is_behind || !(is_backed || has_waited || self.hears_all());
        }
    }
}
