//! The time of one request, and whether the request has asked what is in doubt.

use std::cell::Cell;
use std::num::NonZeroU64;

use super::{LEEWAY, TOLERANCE};
use crate::UnixMillis;

/// This program is younger, so wall clocks that show less are wrong, however many agree.
const YEAR_2026: i64 = 1_767_225_600_000;

/// Deadlines in a table are in cluster time. Clients speak Unix time, which differs by the lag.
///
/// If a request asks what the members' answers leave in doubt, its result is dropped. It is
/// evaluated again with later answers, or refused.
#[derive(Clone, Debug)]
pub struct Moment {
    /// Most members have reached this by both of their clocks.
    pub(super) passed: UnixMillis,
    /// And this by their steady clocks.
    pub(super) reached: UnixMillis,
    /// A change with an earlier time would trail most wall clocks too far. It is not after `now`.
    pub(super) earliest_stamp: UnixMillis,
    /// Most members' steady clocks were not past this when the request came. It is not before `passed`.
    pub(super) now: UnixMillis,
    /// The same for every request that has run before it on its partition, even one that came later.
    pub(super) latest: UnixMillis,
    /// The same for those requests alone.
    pub(super) preceding: UnixMillis,
    pub(super) lag: i64,
    pub(super) is_lag_in_doubt: bool,
    pub(super) is_start_in_doubt: bool,
    /// The steady clocks are known to disagree, so no stamp is worth waiting for.
    pub(super) is_split: bool,
    /// While they do, the Unix time on most wall clocks, if those agree.
    pub(super) most_walls: Option<NonZeroU64>,
    /// The revision of the users that most members had after the request came, if they agreed.
    pub(super) users: Option<u64>,
    /// The request has relied on another.
    pub(super) doubts_users: Cell<bool>,
    /// How far the clocks that are behind must go on before nothing that was asked is in doubt.
    pub(super) shortfall: Cell<u64>,
    /// The result says that some time has come, which may be after another active took over (rule W6).
    pub(super) tells_time: Cell<bool>,
    /// The request has been told the time itself while nothing was in doubt, in this attempt or an
    /// earlier one. So it may have picked its keys by it.
    pub(super) has_told_clock: Cell<bool>,
}

/// A time that is not in doubt, as in a test.
impl From<UnixMillis> for Moment {
    fn from(now: UnixMillis) -> Self {
        let (lag, is_lag_in_doubt, is_split, shortfall, tells_time) = Default::default();
        Self {
            passed: now,
            reached: now,
            earliest_stamp: now,
            now,
            latest: now,
            preceding: 0,
            lag,
            is_lag_in_doubt,
            is_start_in_doubt: false,
            is_split,
            most_walls: None,
            users: None,
            doubts_users: false.into(),
            shortfall,
            tells_time,
            has_told_clock: false.into(),
        }
    }
}

impl Moment {
    /// One node's own opinion.
    pub(crate) fn unvouched(now: UnixMillis, lag: i64) -> Self {
        Self { lag, ..now.into() }
    }

    /// For a request that takes effect after one that went by `latest`.
    ///
    /// `now` follows only as far as is not in doubt, or a busy partition would start no hold.
    #[inline]
    pub(super) fn following(mut self, latest: UnixMillis) -> Self {
        (self.latest, self.preceding) = (self.latest.max(latest), latest);
        self.now = self.now.max(self.turn().min(self.passed + TOLERANCE));
        self
    }

    /// For a request whose dropped attempt went by `earlier`. That time is kept, or a script that picks
    /// keys by the time would pick again until it met one in memory. But it must still fit the data.
    #[cold]
    pub(crate) fn repeating(self, mut earlier: Self) -> Self {
        // What was in doubt then is settled as the members reach that time.
        earlier.passed = earlier.passed.max(self.passed.min(earlier.now));
        earlier.is_start_in_doubt = self.is_start_in_doubt;
        earlier.reached = earlier.reached.max(self.reached.min(earlier.now));
        earlier.latest = match earlier.has_told_clock() {
            true => earlier.latest.max(self.preceding),
            false => self.latest,
        };
        (earlier.shortfall, earlier.tells_time) = Default::default();
        (earlier.users, earlier.doubts_users) = (self.users, false.into());
        let has_same_lag =
            !self.is_lag_in_doubt && !earlier.is_lag_in_doubt && earlier.lag == self.lag;
        // Later answers can lower the bound on when it came, though the time has not gone back.
        let is_narrowed = earlier.has_told_clock()
            && earlier.passed <= self.now
            && earlier.now <= self.passed + TOLERANCE;
        let is_recent = earlier.turn() == earlier.now && (earlier.now <= self.now || is_narrowed);
        if has_same_lag && is_recent { earlier } else { self }
    }

    /// The latest time of a request that may take effect before this one is [repeated](Self::repeating).
    pub(crate) fn latest_overtaker(&self) -> UnixMillis {
        self.now + LEEWAY
    }

    /// For an expiry, which goes only by what has [passed](Self::passed).
    pub(crate) fn no_later_than(self, limit: UnixMillis) -> Self {
        let latest = self.latest.min(limit).max(self.preceding);
        Self { passed: self.passed.min(limit), latest, ..self }
    }

    /// What the partition's next request must follow.
    #[inline]
    pub(crate) fn latest(&self) -> UnixMillis {
        self.latest
    }

    /// Whatever ended before this is surely overdue. A reply that logs nothing must go by
    /// [`Self::is_after`] or [`Self::present`] instead.
    #[inline]
    pub fn passed(&self) -> UnixMillis {
        self.passed
    }

    /// Whether a hold whose last millisecond is `deadline` has ended. Either answer needs most members.
    #[inline]
    pub fn is_after(&self, deadline: UnixMillis) -> bool {
        self.has_ended(deadline, self.turn())
    }

    /// The same for a deadline that the request counts from [`Self::start`]. That moves on with each
    /// evaluation, so [`Self::is_after`] could find a short hold in doubt every time.
    #[inline]
    pub fn starts_after(&self, deadline: UnixMillis) -> bool {
        self.has_ended(deadline, self.now)
    }

    /// Where a hold that begins now counts from. That may be before requests that overtook this one.
    ///
    /// A wall clock that is behind may be one of most that were set back. Cluster time would then
    /// follow them, and the hold would last longer by the step. If most are ahead, and the map does not
    /// say so yet, a reboot would shorten it by as much.
    #[inline]
    pub fn start(&self) -> UnixMillis {
        self.doubt(self.lead_over(self.passed).max(self.is_start_in_doubt.into()));
        self.now
    }

    /// The same time, to tell a client. It must fit the data, whoever has overtaken the request.
    #[inline]
    pub fn present(&self) -> UnixMillis {
        self.doubt(self.turn() - self.now);
        self.doubt(self.lead_over(self.passed));
        self.tells_time.set(true);
        self.now
    }

    /// The Unix time, for a request that may both start and end holds by it.
    pub fn unix_time(&self) -> UnixMillis {
        let time = self.present().saturating_add_signed(self.lag());
        self.doubt(self.is_start_in_doubt.into());
        self.has_told_clock.update(|it| it || self.shortfall() == 0);
        time
    }

    /// The Unix time for a label that starts and ends no hold, so one kind of clock is enough.
    ///
    /// It goes by the steady clocks and the lag. While those are apart it goes by the wall clocks,
    /// which is what the sum will come to, whichever steady clock is reset.
    pub fn label_time(&self) -> UnixMillis {
        self.tells_time.set(true);
        if let Some(time) = self.most_walls {
            return time.get();
        }
        self.doubt(self.turn().saturating_sub(self.reached + TOLERANCE));
        self.turn().saturating_add_signed(self.lag)
    }

    /// The time to record in a change: one that has come, and that is at most 60 ms before the
    /// request did. `None` if the members that answer cannot agree on any.
    #[inline]
    pub fn stamp(&self) -> Option<UnixMillis> {
        (self.wait_for_stamp() == 0).then(|| self.now.min(self.reached))
    }

    /// Unix time minus cluster time.
    #[inline]
    pub fn lag(&self) -> i64 {
        self.doubt(self.is_lag_in_doubt.into());
        self.lag
    }

    /// A client's absolute deadline in cluster time. `None` if that overflows.
    ///
    /// A real date is in doubt while the wall clocks show an impossible one. The hold would last for
    /// years, even once they are set right.
    #[inline]
    pub fn deadline_at(&self, unix_time: i64) -> Option<i64> {
        let lag = self.lag();
        let are_clocks_wrong = lag.saturating_add_unsigned(self.now) < YEAR_2026;
        self.doubt((are_clocks_wrong && unix_time >= YEAR_2026).into());
        unix_time.checked_sub(lag)
    }

    /// Whether the request may go by this revision of the users (rule U2). If not, it is in doubt.
    ///
    /// Most members have had that revision since the request came. Any two majorities overlap, so no
    /// later one was in use by then, and no request that comes later will use an earlier one.
    #[inline]
    pub fn rely_on_users(&self, revision: u64) -> bool {
        let is_agreed = self.users == Some(revision);
        self.doubt((!is_agreed).into());
        self.doubts_users.set(!is_agreed);
        is_agreed
    }

    pub(crate) fn doubts_users(&self) -> bool {
        self.doubts_users.get()
    }

    /// Takes over what a clone was asked.
    #[inline]
    pub fn merge(&self, clone: &Self) {
        self.doubt(clone.shortfall());
        self.tells_time.update(|it| it || clone.tells_time());
        self.has_told_clock.update(|it| it || clone.has_told_clock());
    }

    #[inline]
    pub(crate) fn has_told_clock(&self) -> bool {
        self.has_told_clock.get()
    }

    #[inline]
    pub(crate) fn tells_time(&self) -> bool {
        self.tells_time.get()
    }

    /// A change goes without a stamp only if the clocks are to blame, and not the network's delays.
    #[inline]
    pub(crate) fn note_change(&self) {
        if !self.is_split {
            self.doubt(self.wait_for_stamp());
        }
    }

    /// 0 unless the request has asked what is in doubt.
    #[inline]
    pub(crate) fn shortfall(&self) -> u64 {
        self.shortfall.get()
    }

    /// The request's place among its partition's may be as late as this.
    #[inline]
    fn turn(&self) -> UnixMillis {
        self.now.max(self.latest.saturating_sub(LEEWAY))
    }

    #[inline]
    fn has_ended(&self, deadline: UnixMillis, upper: UnixMillis) -> bool {
        if (self.passed..upper).contains(&deadline) {
            self.doubt(deadline + 1 - self.passed);
        }
        let has_ended = deadline < self.passed;
        self.tells_time.update(|it| it || has_ended);
        has_ended
    }

    #[inline]
    fn wait_for_stamp(&self) -> u64 {
        self.lead_over(self.reached).max(self.earliest_stamp.saturating_sub(self.reached))
    }

    #[inline]
    fn lead_over(&self, time: UnixMillis) -> u64 {
        self.now.saturating_sub(time).saturating_sub(TOLERANCE)
    }

    #[inline]
    fn doubt(&self, shortfall: u64) {
        self.shortfall.update(|it| it.max(shortfall));
    }
}
