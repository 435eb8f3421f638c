//! The time of one request, and what the request has relied on.

use std::cell::Cell;

use super::{END_TOLERANCE, START_TOLERANCE, Time};
use crate::UnixMillis;

/// Deadlines in a table are in cluster time. Clients speak Unix time, which is ahead of that by
/// however much most wall clocks have ever been set forward.
///
/// A request that asks what is in doubt is dropped, and evaluated again once the members have been
/// asked. One that starts a hold is answered only when they have confirmed its start.
#[derive(Clone, Debug)]
pub struct Moment {
    /// Most members have reached this.
    pub(super) passed: UnixMillis,
    /// They have probably reached this.
    pub(super) likely: UnixMillis,
    /// They may turn out to have reached this.
    pub(super) possible: UnixMillis,
    /// `None` if the members must be asked first.
    pub(super) start: Option<UnixMillis>,
    /// They have been, so that it needs no confirming.
    pub(super) is_start_vouched: bool,
    pub(super) lag: u64,
    /// Most members were asked after the request arrived.
    pub(super) is_fresh: bool,
    pub(crate) is_in_doubt: Cell<bool>,
    pub(super) needs_confirming: Cell<bool>,
}

/// A time that is not in doubt, as in a test.
impl From<UnixMillis> for Moment {
    fn from(now: UnixMillis) -> Self {
        let (is_in_doubt, needs_confirming) = Default::default();
        Self {
            passed: now,
            likely: now,
            possible: now,
            start: Some(now),
            is_start_vouched: true,
            lag: 0,
            is_fresh: true,
            is_in_doubt,
            needs_confirming,
        }
    }
}

impl Moment {
    /// Whatever ended before this is surely overdue.
    #[inline]
    pub fn passed(&self) -> UnixMillis {
        self.passed
    }

    /// For showing what is left of a hold. Decide nothing by it.
    #[inline]
    pub fn likely(&self) -> UnixMillis {
        self.likely
    }

    /// Whether a hold whose last millisecond is `deadline` has ended.
    #[inline]
    pub fn is_after(&self, deadline: UnixMillis) -> bool {
        if (self.passed..self.possible).contains(&deadline) {
            self.is_in_doubt.set(true);
        }
        deadline < self.passed
    }

    /// The same for a deadline that the request itself names. Wall clocks may have been set back
    /// since the last readings, and its sender may be going by them already.
    pub fn is_after_stated(&self, deadline: UnixMillis) -> bool {
        let is_after = self.is_after(deadline);
        self.is_in_doubt.update(|it| it || (is_after && !self.is_fresh));
        is_after
    }

    /// Where a hold that begins now counts from.
    #[inline]
    pub fn start(&self) -> UnixMillis {
        self.needs_confirming.set(true);
        self.start.unwrap_or_else(|| {
            self.is_in_doubt.set(true);
            self.likely
        })
    }

    /// Only a change has its start confirmed. This is for a reply that rests on the start without one.
    pub fn rely_on_start(&self) {
        self.is_in_doubt.update(|it| it || !self.is_start_vouched);
    }

    /// The start that the request has used, if the members have yet to confirm it.
    #[inline]
    pub(crate) fn unconfirmed_start(&self) -> Option<Time> {
        let start = self.start.filter(|_| self.needs_confirming.get() && !self.is_start_vouched);
        start.map(u64::cast_signed)
    }

    /// The Unix time, for a request that may both start and end holds by it. While the members' clocks
    /// are far apart, no one time is safe for both.
    pub fn unix_time(&self) -> UnixMillis {
        let is_split = self.start() > self.likely + START_TOLERANCE.unsigned_abs();
        self.is_in_doubt.update(|it| it || is_split);
        self.is_after(self.passed + END_TOLERANCE.unsigned_abs());
        self.passed + self.lag
    }

    /// Unix time minus cluster time.
    #[inline]
    pub fn lag(&self) -> u64 {
        self.lag
    }

    /// Takes over what a clone was asked.
    #[inline]
    pub fn merge(&self, clone: &Self) {
        self.is_in_doubt.update(|it| it | clone.is_in_doubt.get());
        self.needs_confirming.update(|it| it | clone.needs_confirming.get());
    }
}
