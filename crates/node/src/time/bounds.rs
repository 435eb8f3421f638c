//! What most members' answers say of the time, for a request that came before a given round.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use braidstream_cluster::MAX_RIGHT_LEAD;

use super::{ClusterClock, Estimate, Moment, Round, TOLERANCE, Time};
use crate::UnixMillis;

/// They differ by a millisecond at least, so these reach further back than any request waits.
const MAX_UPPERS: usize = 4096;

/// From the latest answers of the members that have answered `round` or a later one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bounds {
    pub round: Round,
    /// Most of their steady clocks were at or before this.
    pub upper: Time,
    /// The same for their wall clocks, less the lag.
    pub wall_upper: Time,
    /// Most of their steady clocks had reached this.
    pub reached: Time,
    /// The same for their wall clocks, less the lag.
    pub wall_reached: Time,
    /// Most members had reached this by both of their clocks.
    pub passed: Time,
    /// Most wall clocks may have been set in a way that the map has yet to record.
    pub is_lag_in_doubt: bool,
    /// Most wall clocks are further ahead than the map records, so reboots would move cluster time on.
    pub is_start_in_doubt: bool,
    /// The revision of this node's users, if most members had the same.
    pub users: Option<u64>,
}

impl Bounds {
    /// How far a change's time may be before `upper`. Freezes that are too short to notice leave the
    /// steady clocks behind the wall clocks, and use some of that up.
    #[inline]
    fn max_stamp_age(&self, steady_gap: u64) -> u64 {
        let lead = self.wall_upper - self.upper;
        // The lag rises before freezes lose this much, so no write need wait out the steady clocks' gap.
        let is_step = lead > MAX_RIGHT_LEAD + TOLERANCE as Time;
        if is_step { steady_gap } else { (MAX_RIGHT_LEAD - lead).max(0) as u64 }
    }

    /// The Unix time on most wall clocks, if they agree.
    #[cold]
    fn most_walls(&self, lag: Time) -> Option<NonZeroU64> {
        (self.wall_upper - self.wall_reached <= TOLERANCE as Time).then_some(())?;
        NonZeroU64::new((self.wall_upper.max(self.wall_reached) + lag).try_into().ok()?)
    }
}

/// The latest estimate, and what is still of use from earlier ones.
#[derive(Default)]
pub(crate) struct Timeline {
    estimate: Estimate,
    /// The least upper bound that each round has had. A request keeps it while it waits, so the
    /// lower bounds catch up with it, however far apart the members' answers were given.
    uppers: BTreeMap<Round, Time>,
}

/// Saves a batch of requests, most of which have the same round, from looking that up for each.
#[derive(Default)]
pub(crate) struct Moments(Option<(Round, Moment, UnixMillis)>);

impl Moments {
    /// See [`Timeline::moment_following`]. The round must be answered, and the timeline stay the same.
    #[inline]
    pub fn following(&mut self, timeline: &Timeline, round: Round, latest: UnixMillis) -> Moment {
        self.0.take_if(|(known, ..)| *known != round);
        let (_, moment, newest) = self.0.get_or_insert_with(|| {
            let (moment, newest) =
                timeline.moment(round).zip(timeline.newest()).expect("it is answered");
            (round, moment, newest)
        });
        moment.clone().following(latest.min(*newest))
    }
}

impl Timeline {
    pub fn estimate(&self) -> &Estimate {
        &self.estimate
    }

    pub fn follow(&mut self, clock: &ClusterClock) {
        if let Some(estimate) = clock.estimate_after(self.estimate.version) {
            self.advance(estimate);
        }
    }

    fn advance(&mut self, estimate: Estimate) {
        for &Bounds { round, upper, .. } in &estimate.bounds {
            if self.upper(round).is_none_or(|known| upper < known) {
                while let Some((&earlier, _)) =
                    self.uppers.range(..=round).next_back().filter(|it| *it.1 >= upper)
                {
                    self.uppers.remove(&earlier);
                }
                self.uppers.insert(round, upper);
            }
        }
        // A later round's bound holds for the earlier ones too, and is as good once it has passed.
        let passed = estimate.bounds.first().map_or(0, |it| it.passed);
        while self.uppers.len() > MAX_UPPERS
            || self.uppers.values().nth(1).is_some_and(|&next| next <= passed)
        {
            self.uppers.pop_first();
        }
        self.estimate = estimate;
    }

    #[inline]
    fn upper(&self, round: Round) -> Option<Time> {
        self.uppers.range(round..).next().map(|(_, &upper)| upper)
    }

    /// `None` until most members have answered `round` or a later one.
    #[inline]
    pub fn moment(&self, round: Round) -> Option<Moment> {
        let bounds = self.estimate.bounds.iter().find(|it| it.round >= round)?;
        let [passed, reached, upper] =
            [bounds.passed, bounds.reached, self.upper(round)?].map(|it| it.max(0) as u64);
        let (lag, is_split) = (self.estimate.lag, self.estimate.steady_gap > TOLERANCE);
        let (is_lag_in_doubt, now) = (bounds.is_lag_in_doubt, upper.max(passed));
        let earliest_stamp = upper.saturating_sub(bounds.max_stamp_age(self.estimate.steady_gap));
        // The newest round is as late as any request that has overtaken this one.
        let newest = self.estimate.bounds.last().filter(|_| is_split);
        Some(Moment {
            passed,
            reached,
            earliest_stamp,
            lag,
            is_lag_in_doubt,
            is_start_in_doubt: bounds.is_start_in_doubt,
            is_split,
            users: bounds.users,
            most_walls: newest.and_then(|it| it.most_walls(lag)),
            ..now.into()
        })
    }

    /// The same on a partition whose last request went by `latest`.
    #[inline]
    pub fn moment_following(&self, round: Round, latest: UnixMillis) -> Option<Moment> {
        Some(self.moment(round)?.following(latest.min(self.newest()?)))
    }

    /// An earlier request came before the newest round that is answered, and time may have gone back.
    #[inline]
    fn newest(&self) -> Option<UnixMillis> {
        Some(self.upper(self.estimate.answered())?.max(0) as u64)
    }

    /// Whether waiting for `patience` cannot settle what a request found in doubt.
    pub fn is_hopeless(&self, shortfall: u64, patience: u64) -> bool {
        shortfall.min(self.estimate.gap) > patience
    }
}
