//! Slows a partition whose writes outrun a copy's catch-up, so that the catch-up ends (rule D1).

use crate::Millis;

/// The consumer takes this many bytes for each that the partition may log. So each snapshot is
/// about a third of the last.
const LEAD: u64 = 3;
/// How often the consumer's speed is judged. One that stops holds up writes for two more of these.
const PERIOD: Millis = 250;
/// A consumer that takes fewer stream windows a second than this is sick, and slows nobody.
const MIN_WINDOWS_PER_SECOND: u64 = 2;
/// The debt that outlasts a period, in stream windows. It bounds the wait after a large change.
const MAX_DEBT_WINDOWS: u64 = 4;

/// The bytes that the partition has logged so far, and that the consumer has taken.
#[derive(Clone, Copy)]
pub(crate) struct Totals {
    pub logged: u64,
    pub taken: u64,
}

pub(crate) struct Throttle {
    window_bytes: u64,
    period_began: (Millis, Totals),
    /// What the consumer had yet to take at that time. `None` if it was too slow to wait for.
    debt: Option<u64>,
}

impl Throttle {
    pub fn new(window_bytes: u64, totals: Totals, now: Millis) -> Self {
        Self { window_bytes, period_began: (now, totals), debt: None }
    }

    /// Whether the partition's writes should wait.
    pub fn is_closed(&self, totals: Totals) -> bool {
        self.owed(totals) > self.window_bytes
    }

    pub fn review(&mut self, totals: Totals, now: Millis) {
        let (began_at, before) = self.period_began;
        if now - began_at >= PERIOD {
            let rate = (totals.taken - before.taken).saturating_mul(1000) / (now - began_at);
            let debt = self.owed(totals).min(MAX_DEBT_WINDOWS * self.window_bytes);
            self.debt = (rate >= MIN_WINDOWS_PER_SECOND * self.window_bytes).then_some(debt);
            self.period_began = (now, totals);
        }
    }

    fn owed(&self, totals: Totals) -> u64 {
        let (_, before) = self.period_began;
        self.debt.map_or(0, |debt| {
            let incurred = LEAD * (totals.logged - before.logged);
            (debt + incurred).saturating_sub(totals.taken - before.taken)
        })
    }
}
