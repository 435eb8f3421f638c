//! Keeps rebooted machines from outvoting one that has kept running (rule T3).
//!
//! After a boot, the steady clock is a guess from the wall clock, which may have stepped meanwhile.
//! A clock that ran through that time may have been frozen instead. Nothing tells the two cases
//! apart, so the earlier time wins: a hold that ends late sells no seat twice.

use braidstream_cluster::{MAX_UNRECORDED_LEAD, Map, Member};
use braidstream_replication::NodeId;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{MAX_ERROR, SLACK, TOLERANCE, Time};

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

    /// While guesses alone are a majority, the offset of the latest steady clock that kept running.
    ///
    /// This node's own clock settles what the links' delays leave open. If the answers show that one
    /// to be wrong, only the least offset is sure to end no hold early.
    pub(super) fn limit_for_guesses(&self) -> Option<Time> {
        let all = self.readings.those(|_| true);
        let guesses = all.values(self.is_guess, |it| it.is_guess).filter(|&it| it);
        (guesses.count() >= self.majority()).then_some(())?;
        // Another's guess takes this one back only once no silent member may know better.
        let is_known = self.margins().is_some() || !self.awaits_a_survivor();
        let agreed = self.latest(Reading::agreed_offsets).filter(|_| is_known);
        // A clock that is behind what most have agreed on since a boot has lost time, but perhaps
        // no more than that shows for sure. A wide margin would hide a step.
        let running = self.latest_confirmed().map(|[least, greatest]| match agreed {
            Some([sure, possible]) if sure > greatest + SLACK => {
                [sure, possible.min(sure + TOLERANCE as Time)]
            }
            _ => [least, greatest],
        });
        let [least, greatest] = running.or(agreed)?;
        let (own, is_wrong) = (self.estimate.own_offset, |it| it > greatest + MAX_ERROR as Time);
        let most = self.readings.floor(self.majority(), own, Reading::least_offset)?;
        Some(if is_wrong(own) {
            least
        } else if running.is_none() && !is_wrong(most) {
            // The guess that was agreed with may be behind, and has to be able to catch up.
            greatest
        } else {
            own.max(least).min(greatest)
        })
    }

    /// A guess may have been confirmed since it answered, so only later answers take this clock back.
    pub(super) fn settled_limit_for_guesses(&mut self) -> Option<Time> {
        let (own, disputed_in) = (self.estimate.own_offset, self.guesses_disputed_in.take());
        let limit = self.limit_for_guesses()?;
        let newest = self.readings.latest.values().map(|it| it.round).max();
        let since = disputed_in.or(newest).unwrap_or(0);
        let fresh = self.readings.those(|it| it.round >= since);
        let guesses = fresh.values(self.is_guess, |it| it.is_guess).filter(|&it| it).count();
        if own <= limit + SLACK || guesses >= self.majority() {
            return Some(limit);
        }
        self.guesses_disputed_in = Some(since);
        if disputed_in.is_none() {
            self.ask_all();
        }
        Some(own)
    }

    fn latest_confirmed(&self) -> Option<[Time; 2]> {
        self.latest(|it| (!it.is_guess).then(|| [it.least_offset(), it.greatest_offset()]))
    }

    /// The least and the greatest offset of the latest clock that has such `offsets`.
    fn latest(&self, offsets: fn(&Reading) -> Option<[Time; 2]>) -> Option<[Time; 2]> {
        // A node that does not count yet has no vote, but its own clock has still kept running.
        let own = self.own_reading();
        let ranges = self.readings.latest.values().chain([&own]).filter_map(offsets);
        ranges.reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])])
    }

    /// How far this guess may be ahead of the time that most members agreed on with it, and behind it.
    pub(super) fn margins(&self) -> Option<[Time; 2]> {
        let [least, greatest] = self.agreed_offsets.filter(|_| self.is_guess)?;
        let own = self.estimate.own_offset;
        Some([(own - least).max(0), (greatest - own).max(0)])
    }

    /// Later answers only narrow the range, until the clock is moved out of it.
    fn narrowed_offsets(&self) -> Option<[Time; 2]> {
        let (own, majority) = (self.estimate.own_offset, self.majority());
        // Other guesses may be ahead of the running clocks by as much as this one.
        let running = self.latest_confirmed().map(|[least, _]| least.min(own));
        let backed = running.or(self.hears_all().then_some(own))?;
        let least = self.readings.floor(majority, own, Reading::least_offset)?.min(backed);
        let greatest = self.readings.ceiling(majority, own, Reading::greatest_offset)?.max(own);
        Some(match self.agreed_offsets {
            Some([from, to]) if (from..=to).contains(&own) => [least.max(from), greatest.min(to)],
            _ => [least, greatest],
        })
    }

    /// One that is a little ahead of the running clocks stays a guess for a while, so that it still
    /// goes back if more machines turn out to have rebooted. So does one that may be behind. But none
    /// stays for long, since a guess carries no hold through a step that is within its margins.
    pub(super) fn confirm_guess(&mut self) {
        if !self.is_guess || self.guesses_disputed_in.is_some() {
            return;
        }
        let now = self.clocks.monotonic;
        let has_waited = self.agreed_at.is_some_and(|it| now - it >= self.answer_timeout);
        if self.is_agreed() && !self.awaits_a_survivor() {
            self.agreed_at.get_or_insert(now);
            self.agreed_offsets = self.narrowed_offsets();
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
