//! What cluster time can be, judged only by true time and by the faults so far.
//!
//! Until a clock goes wrong, a hold ends at exactly the true time.

use anyhow::{Result, ensure};
use braidstream_check::logged::Window;
use braidstream_replication::Millis;
use braidstream_seats::table::UnixMillis;

use super::TOLERANCE;

/// The true time when a run starts.
pub const FIRST_UNIX_TIME: UnixMillis = 1 << 40;
/// A node whose clock is ahead may end a hold this long before the others would.
const END_SLACK: Millis = 40;
/// How far a steady clock may be from the others' with no answer to show it. Links take up to 30 ms,
/// and the rest is for rounding.
pub const UNSEEN_ERROR: Millis = 40;
/// No lead of up to this much moves the lag.
const HARMLESS_LEAD: i64 = 70;
/// The median lead moves the lag only from this size on.
const SMALLEST_STEP: i64 = 61;

#[derive(Default)]
pub struct TimeBounds {
    /// The sums of all the errors that were given to any clock.
    behind: Millis,
    ahead: Millis,
    /// Most members may have been ahead together.
    was_outvoted: bool,
    /// What cluster time may have lost with no majority of wrong clocks. The lag may make up for it.
    loss: Millis,
    /// Some of that is from after the time was last mended, so the lag may still move.
    is_loss_open: bool,
    /// How far apart the right wall clocks are.
    spread: Millis,
    /// Each lag that a map has had, beside 0.
    lags: Vec<i64>,
}

impl TimeBounds {
    pub fn note_error(&mut self, error: i64) {
        *if error < 0 { &mut self.behind } else { &mut self.ahead } += error.unsigned_abs();
    }

    pub fn note_spread(&mut self, spread: Millis) {
        self.spread = spread;
    }

    pub fn note_outvoted(&mut self) {
        self.was_outvoted = true;
    }

    pub fn allow_loss(&mut self, loss: Millis) {
        self.loss += loss;
        self.is_loss_open |= loss > 0;
    }

    /// What the lag has not taken up by now was not lost.
    pub fn note_mended(&mut self) {
        let lag = self.lags.last().map_or(0, |&lag| lag.max(0) as Millis);
        (self.loss, self.is_loss_open) = (self.loss.min(lag), false);
    }

    pub fn check_lag(&mut self, lag: i64, members: usize) -> Result<()> {
        if self.lags.last().unwrap_or(&0) != &lag {
            let is_lost = self.is_loss_open && (0..=(self.loss + TOLERANCE) as i64).contains(&lag);
            // The latest right clock leads by this much if the steady clocks trail the earliest.
            let right_lead = (self.spread + UNSEEN_ERROR) as i64;
            // With an even number of members, the lag takes the lower of the two middle leads.
            let least = if members.is_multiple_of(2) { 1 } else { SMALLEST_STEP };
            let is_right_lead = right_lead > HARMLESS_LEAD && (least..=right_lead).contains(&lag);
            ensure!(
                self.was_outvoted || is_lost || is_right_lead,
                "a minority of the clocks moved the lag to {lag} (T1)"
            );
            self.lags.push(lag);
        }
        Ok(())
    }

    /// This stands for a hold that outlasts all the storms so far.
    pub fn check_loss(&self, lost: i64) -> Result<()> {
        let is_allowed = self.was_outvoted || lost <= (self.loss + TOLERANCE) as i64;
        ensure!(is_allowed, "holds from before the first storm end {lost} ms late (T2)");
        Ok(())
    }

    /// No hold with a later deadline can have ended by `now`.
    pub fn latest(&self, now: Millis) -> UnixMillis {
        let most_ahead = if self.was_outvoted { self.ahead } else { 0 };
        FIRST_UNIX_TIME + now + most_ahead + self.ahead.min(END_SLACK)
    }

    /// What clocks that were given `error` in all can have done to a request's time.
    fn effect_of(&self, error: Millis) -> Millis {
        if self.was_outvoted { error } else { error.min(TOLERANCE) }
    }

    /// A restore to a point in time goes by the time that a change carries.
    pub fn check_change(
        &self,
        time: Option<UnixMillis>,
        sent_at: Millis,
        committed_at: Millis,
    ) -> Result<()> {
        let allowed = self
            .window(sent_at, sent_at)
            .now
            .start()
            .saturating_sub(TOLERANCE.saturating_sub(self.behind))
            ..=self.latest(committed_at);
        match time {
            Some(time) => ensure!(allowed.contains(&time), "its time is {time}, not {allowed:?}"),
            None => {
                ensure!(self.behind + self.ahead > 0, "it has no time, though no clock is wrong")
            }
        }
        Ok(())
    }

    pub fn window(&self, sent_at: Millis, ended_at: Millis) -> Window {
        let lag = self.lags.iter().max().map_or(0, |&lag| lag.max(0) as Millis);
        let lost = if self.was_outvoted { lag } else { lag.max(self.loss) };
        Window {
            now: (FIRST_UNIX_TIME + sent_at).saturating_sub(self.effect_of(self.behind) + lost)
                ..=self.latest(ended_at),
            latest_start: FIRST_UNIX_TIME + ended_at + self.effect_of(self.ahead),
            lags: self.lags.iter().copied().chain([0]).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_may_raise_the_lag_only_to_the_lead_of_a_right_clock() {
        let passes =
            |spread, lag| TimeBounds { spread, ..Default::default() }.check_lag(lag, 4).is_ok();
        assert_eq!([-72, 23, 100, 101].map(|lag| passes(60, lag)), [false, true, true, false]);
        assert_eq!([30, 61, 72].map(|lag| passes(0, lag)), [false; 3]);
        assert!(TimeBounds { spread: 60, ..Default::default() }.check_lag(60, 3).is_err());
    }

    #[test]
    fn cluster_time_may_lose_no_more_than_a_hold_may_be_late() {
        assert_eq!(
            [100, 101].map(|it| TimeBounds::default().check_loss(it).is_ok()),
            [true, false]
        );
    }
}
