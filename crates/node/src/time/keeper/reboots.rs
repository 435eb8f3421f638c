//! Keeps rebooted machines from outvoting one that has kept running (rule T3).
//!
//! After a boot, the steady clock is a guess from the wall clock, which may have stepped meanwhile.
//! A clock that ran through that time may have been frozen instead. Nothing tells the two cases
//! apart, so the earlier time wins: a hold that ends late sells no seat twice.

use braidstream_cluster::{MAX_UNRECORDED_LEAD, Map, Member};
use braidstream_replication::NodeId;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{MAX_ERROR, SLACK, Time};

/// The members whose steady clocks may have run through the others' reboots. A forced election is the
/// operator's word that those which were dead then have not.
pub(super) fn possible_survivors(map: &Map) -> impl Iterator<Item = NodeId> {
    let is_given_up = |it: &Member| !it.state.is_alive() && it.revision < map.last_forced();
    map.counted().filter(move |it| it.incarnation > 0 && !is_given_up(it)).map(|it| it.info.id)
}

impl Timekeeper {
    /// While all the clocks that it hears are guesses, the silent members that may know better.
    pub(super) fn awaited_survivors(&self) -> impl Iterator<Item = NodeId> {
        let heard = &self.readings.latest;
        let are_all_guesses = self.is_guess && heard.values().all(|it| it.is_guess);
        let survivors = if are_all_guesses { &self.possible_survivors[..] } else { &[] };
        survivors.iter().copied().filter(|it| !heard.contains_key(it))
    }

    pub(super) fn awaits_a_survivor(&self) -> bool {
        self.awaited_survivors().next().is_some()
    }

    /// While guesses alone are a majority, the offset of the latest steady clock that is no guess.
    ///
    /// This node's own clock settles what the links' delays leave open. If the answers show that one
    /// to be wrong, only the least offset is sure to end no hold early.
    pub(super) fn limit_for_guesses(&self) -> Option<Time> {
        let own = self.estimate.own_offset;
        let least = self.latest_beside_most_guesses(Reading::least_offset)?;
        let greatest = self.latest_beside_most_guesses(Reading::greatest_offset)?;
        let is_wrong = own > greatest + MAX_ERROR as Time;
        Some(if is_wrong { least } else { own.max(least).min(greatest) })
    }

    fn latest_beside_most_guesses(&self, offset: fn(&Reading) -> Time) -> Option<Time> {
        let all = self.readings.those(|_| true);
        let own = (!self.is_guess).then_some(self.estimate.own_offset);
        let offsets = || all.values(own, |it| (!it.is_guess).then(|| offset(it)));
        (offsets().filter(Option::is_none).count() >= self.majority()).then_some(())?;
        offsets().flatten().max()
    }

    /// One that is a little ahead of the running clocks stays a guess for a while, so that it still
    /// goes back if more machines turn out to have rebooted. So does one that may be behind. But none
    /// stays for long, since a guess carries no hold through a step in which the others reboot.
    pub(super) fn confirm_guess(&mut self) {
        if !self.is_guess {
            return;
        }
        let now = self.clocks.monotonic;
        let has_waited = self.agreed_at.is_some_and(|it| now - it >= self.answer_timeout);
        if self.is_agreed() && !self.awaits_a_survivor() {
            self.agreed_at.get_or_insert(now);
            self.is_guess = !(has_waited || self.is_sure());
        } else if self.estimate.steady_gap == 0 {
            // Those that agreed have fallen silent, so they may be rebooting.
            self.is_guess = !has_waited;
        }
    }

    /// A clock that is further behind than a right one boots would take the other guesses back with
    /// it. Answers that were long under way hide that much of its error.
    fn is_sure(&self) -> bool {
        let own = self.estimate.own_offset;
        let mut confirmed = self.readings.latest.values().filter(|it| !it.is_guess);
        let is_backed = confirmed.any(|it| own <= it.greatest_offset() + SLACK);
        let most = self.readings.ceiling(self.majority(), own, Reading::greatest_offset);
        (is_backed || self.hears_all()) && most.is_some_and(|it| it <= own + MAX_UNRECORDED_LEAD)
    }
}
