//! Keeps this node's steady clock with most members' clocks (rules T2 and T3).
//!
//! Everything here is an offset: a cluster time minus this node's monotonic clock.

use braidstream_cluster::{MAX_CLOCK_SKEW, MAX_CLOCK_SPREAD, MAX_RIGHT_LEAD, MAX_STEP_BACK};

use super::Timekeeper;
use crate::time::readings::{Reading, Selection};
use crate::time::{Round, SLACK, TOLERANCE, Time};

/// Each step back costs a backup some of its moments, so a slew is followed in steps this large.
const MIN_STEP_BACK: Time = 30;

impl Timekeeper {
    /// Returns whether the clock was behind.
    pub(super) fn steer(&mut self) -> bool {
        self.correct_drift();
        let (before, offset) = (self.own_unix_time(), self.corrected_offset());
        let moved = offset - std::mem::replace(&mut self.estimate.own_offset, offset);
        if moved < 0 {
            self.note_step_back(before);
        } else if moved > SLACK {
            self.begin_catching_up();
        }
        self.finish_catching_up();
        self.note_small_step();
        moved > SLACK
    }

    pub(super) fn note_step_back(&mut self, unix_time_before: Time) {
        self.turns.jump(unix_time_before, self.own_unix_time(), self.max_silence());
        self.catch_up.limit = None;
        self.relay.round_before_step_back = self.round;
    }

    /// Moves only as far as most members show to be needed, so never past a right clock. Going back
    /// makes holds last longer, so most wall clocks may ask for that too.
    fn corrected_offset(&mut self) -> Time {
        let floors = [self.relay.least_offset.take(), self.floor_for_guess()];
        let own = floors.into_iter().flatten().fold(self.settle_dispute(), Time::max);
        let limits = [
            self.step_back(own),
            self.relay.greatest_offset.take(),
            self.settled_limit_for_guesses(),
        ];
        held_back(own, limits)
    }

    /// A guess that most agree with goes by their latest answers, even if no one round had them all.
    /// If it were confirmed while behind, it would take the next guesses back with it.
    fn floor_for_guess(&self) -> Option<Time> {
        (self.is_guess && self.agreed_at.is_some() && self.is_agreed()).then_some(())?;
        let answers = self.readings.those(|it| it.round > self.last_outdated_round());
        let reached = |it: &Reading| it.reached(self.estimate.lag.max(it.lag)) - it.answered_at;
        answers.floor(self.majority(), self.estimate.own_offset, reached)
    }

    /// Holds may have started from an earlier time since this round.
    pub(super) fn last_outdated_round(&self) -> Round {
        self.round_before_lag.max(self.relay.round_before_step_back)
    }

    /// An old answer may be from a clock that has been corrected since. With a later one from another
    /// wrong clock it would pass for a majority. So old answers can open a dispute, but not decide it.
    fn settle_dispute(&mut self) -> Time {
        let (own, disputed_in) = (self.estimate.own_offset, self.disputed_in.take());
        if self.among_most(0) == own {
            return own;
        }
        let newest = self.readings.latest.values().map(|it| it.round).max();
        let since = disputed_in.or(newest).unwrap_or(0);
        let offset = self.among_most(since);
        if offset == own {
            self.disputed_in = Some(since);
            if disputed_in.is_none() {
                self.ask_all();
            }
        }
        offset
    }

    /// The nearest place among most steady clocks, by the answers from round `since` on.
    fn among_most(&self, since: Round) -> Time {
        let own = self.reached_by_most(since).into_iter().fold(self.estimate.own_offset, Time::max);
        let answers = self.readings.those(|it| it.round >= since);
        let most = answers.ceiling(self.majority(), own, Reading::greatest_offset);
        held_back(own, [most, self.toward_earlier_half(own, since)])
    }

    /// Two halves can stand on either side of the wall clocks, each too near to call for a step back
    /// or a higher lag. The later half then goes back to those clocks.
    fn toward_earlier_half(&self, own: Time, since: Round) -> Option<Time> {
        let answers = self.readings.those(|it| it.round >= since);
        (answers.values((), |_| ()).count() == self.members()).then_some(())?;
        let earlier = answers.floor(self.majority(), own, Reading::greatest_offset)?;
        (own - earlier > TOLERANCE as Time).then_some(())?;
        self.most_walls()
            .filter(|walls| own - walls <= MAX_RIGHT_LEAD + MIN_STEP_BACK)
            .map(|it| it.max(earlier))
    }

    /// What most steady clocks have reached, and most wall clocks too. A peer whose wall clock is
    /// behind its steady one may have gone back since it answered.
    fn reached_by_most(&self, since: Round) -> Option<Time> {
        let (own, lag, majority) = (self.own_reading(), self.estimate.lag, self.majority());
        // Nobody follows a wall clock that is before the floor. But a peer that has yet to hear of a
        // lower lag may still go back, by the lag that it has.
        let wall = |it: &Reading| match it.wall - lag < self.floor && it.lag <= lag {
            true => it.steady,
            false => it.wall - lag.max(it.lag),
        };
        // One that is only a little behind may be right, and this node's own may outvote it. Otherwise
        // machines that freeze in turn would take cluster time down to the earliest right clock.
        let steady =
            |it: &Reading| if wall(it) < it.steady - MAX_CLOCK_SKEW { wall(it) } else { it.steady };
        let answers = self.readings.those(|it| it.round >= since);
        let steady = answers.floor(majority, own.steady, steady)?;
        Some(steady.min(answers.floor(majority, wall(&own), wall)?) - self.clocks.monotonic)
    }

    /// Where the wall clocks take a steady clock at `own`, if they have been set back.
    ///
    /// A wrong clock can move the median from one right clock to another, and back again. Following
    /// that would lengthen holds each time. So it goes only to the latest clock that may be right.
    fn step_back(&self, own: Time) -> Option<Time> {
        let (recent, majority, wall) = (self.recent(), self.majority(), self.own_wall());
        // Most must have been read past the floor, or their next answers could bring this clock forward again.
        let read = recent.floor(majority, self.clocks.wall, |it| it.wall)? - self.estimate.lag;
        // Cluster time follows no huge step, so a clock that has made one votes for staying.
        let huge = self.floor - MAX_STEP_BACK - self.clocks.monotonic;
        let vote = |wall: Time| if wall < huge { own } else { wall };
        let most = recent.ceiling(majority, vote(wall), |it| vote(self.greatest_wall(it)))?;
        let may_be_right = |it: &Time| *it <= most + MAX_CLOCK_SKEW;
        let least = recent.values(wall, |it| self.least_wall(it)).filter(may_be_right).max()?;
        let greatest =
            recent.values(wall, |it| self.greatest_wall(it)).filter(may_be_right).max()?;
        // A member that does not answer may have the latest of the right clocks.
        let unheard = most + if self.hears_all() { 0 } else { self.recorded.silent_spread() };
        let is_ahead = own > greatest.max(unheard) + SLACK && own > least + MIN_STEP_BACK;
        (is_ahead && read > self.floor).then_some(most.max(least))
    }

    /// The monotonic clock is not slewed, so it drifts with its oscillator. This follows the wall
    /// clocks as fast as that can make necessary, and no faster.
    fn correct_drift(&mut self) {
        let allowed = (self.clocks.monotonic - self.corrected_at) / self.correction_interval;
        if allowed <= 0 {
            return;
        }
        self.corrected_at += allowed * self.correction_interval;
        let own = self.estimate.own_offset;
        let has_not_stepped = |wall: &Time| (wall - own).abs() <= MAX_CLOCK_SPREAD + allowed;
        if let Some(wall) = self.most_walls().or(Some(self.own_wall()).filter(has_not_stepped)) {
            self.estimate.own_offset = wall.clamp(own - allowed, own + allowed);
        }
    }

    /// What most wall clocks have reached, unless too few answer to outvote a wrong one. This node's
    /// own settles what the links' delays leave open.
    fn most_walls(&self) -> Option<Time> {
        let (recent, majority, wall) = (self.recent(), self.majority(), self.own_wall());
        let least = recent.floor(majority, wall, |it| self.least_wall(it))?;
        let greatest = recent.floor(majority, wall, |it| self.greatest_wall(it))?;
        let ceiling = recent.ceiling(majority, wall, |it| self.least_wall(it))?;
        (ceiling - greatest <= MAX_CLOCK_SPREAD).then(|| wall.max(least).min(greatest))
    }

    /// A wall clock that was read before a step, less the lag after it, would seem set back.
    fn recent(&self) -> Selection<'_, impl Fn(&Reading) -> bool> {
        self.readings.those(|it| it.round > self.round_before_lag)
    }

    pub(super) fn own_wall(&self) -> Time {
        self.clocks.wall - self.estimate.lag - self.clocks.monotonic
    }

    fn least_wall(&self, reading: &Reading) -> Time {
        reading.wall - self.estimate.lag - reading.answered_at
    }

    fn greatest_wall(&self, reading: &Reading) -> Time {
        reading.wall - self.estimate.lag - reading.asked_at
    }
}

/// The least of `limits` that `own` is clearly past, or else `own`.
fn held_back(own: Time, limits: impl IntoIterator<Item = Option<Time>>) -> Time {
    limits.into_iter().flatten().filter(|&limit| own > limit + SLACK).fold(own, Time::min)
}
