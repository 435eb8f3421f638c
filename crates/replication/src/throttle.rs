//! Slows a partition whose writes outrun a copy's catch-up, so that the catch-up ends (rule D1).

use crate::{Millis, Settings};

/// At first the consumer takes this many bytes for each that the partition may log. So each
/// snapshot is about a third of the last, unless it holds more than what was written meanwhile.
const FIRST_LEAD: u64 = 3;
/// How often the consumer's speed is judged. One that stops holds up writes for two more of these.
const PERIOD: Millis = 250;
/// A consumer that takes fewer stream windows a second than this is sick, and slows nobody.
const MIN_WINDOWS_PER_SECOND: u64 = 2;
/// The debt that outlasts a period, in stream windows at the first lead. It bounds the wait after a
/// large change.
const MAX_DEBT_WINDOWS: u64 = 4;

/// The bytes that the partition has logged so far, and that the consumer has taken.
#[derive(Clone, Copy)]
pub(crate) struct Totals {
    pub logged: u64,
    pub taken: u64,
}

pub(crate) struct Throttle {
    window_bytes: u64,
    retained_bytes: u64,
    lead: u64,
    /// What the consumer had taken when the latest snapshot began, and the size of the one before.
    snapshot_began: Option<u64>,
    earlier_snapshot_bytes: Option<u64>,
    period_began: (Millis, Totals),
    /// What the consumer had yet to take at that time. `None` if it was too slow to wait for.
    debt: Option<u64>,
}

impl Throttle {
    pub fn new(settings: &Settings, totals: Totals, now: Millis) -> Self {
        Self {
            window_bytes: settings.stream_window_bytes,
            retained_bytes: settings.retained_bytes as u64,
            lead: FIRST_LEAD,
            snapshot_began: None,
            earlier_snapshot_bytes: None,
            period_began: (now, totals),
            debt: None,
        }
    }

    /// Another snapshot begins. If they do not shrink, only the log can end the catch-up, so what
    /// is written during this one must fit in half of the memory for records. Other partitions share
    /// that, so further failures lower it to an eighth.
    pub fn note_snapshot(&mut self, totals: Totals) {
        let Some(began) = self.snapshot_began.replace(totals.taken) else { return };
        let bytes = totals.taken - began;
        if self.earlier_snapshot_bytes.replace(bytes).is_some_and(|earlier| 2 * bytes > earlier) {
            let fitting = (2 * bytes).div_ceil(self.retained_bytes.max(1));
            self.lead = (2 * self.lead).clamp(fitting, 4 * fitting).max(FIRST_LEAD);
        }
    }

    /// Whether the partition's writes should wait.
    pub fn is_closed(&self, totals: Totals) -> bool {
        self.owed(totals) > self.window_bytes
    }

    pub fn review(&mut self, totals: Totals, now: Millis) {
        let (began_at, before) = self.period_began;
        if now - began_at >= PERIOD {
            let rate = (totals.taken - before.taken).saturating_mul(1000) / (now - began_at);
            let max_debt = MAX_DEBT_WINDOWS * self.window_bytes * self.lead / FIRST_LEAD;
            let debt = self.owed(totals).min(max_debt);
            self.debt = (rate >= MIN_WINDOWS_PER_SECOND * self.window_bytes).then_some(debt);
            self.period_began = (now, totals);
        }
    }

    fn owed(&self, totals: Totals) -> u64 {
        let (_, before) = self.period_began;
        self.debt.map_or(0, |debt| {
            let incurred = self.lead * (totals.logged - before.logged);
            (debt + incurred).saturating_sub(totals.taken - before.taken)
        })
    }
}
