//! Counts and waits over a stretch of time, which add up across threads, seconds and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A request is given up after this long. One that got no definite answer, however early that
/// was known, counts in the percentiles as having waited this long.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Something other than an answer that a request met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// `TRYAGAIN` or a like refusal; the request was sent again.
    TryAgain,
    /// `LOADING`; the request was sent again.
    Loading,
    /// `CLUSTERDOWN`; the request was sent again.
    ClusterDown,
    /// `OOM`; not applied.
    OutOfMemory,
    /// `AMBIGUOUS`, or a `WAITAOF` that failed; outcome unknown.
    Ambiguous,
    /// The connection ended, or its silent node lost all its slots; outcome unknown.
    ConnectionLost,
    /// No answer within [`GIVE_UP_AFTER`].
    Timeout,
    /// Never sent, because the load's own backlog was full.
    Shed,
    /// An error that the request should never get. It is also reported as a wrong answer.
    Unexpected,
}

/// Waits in microseconds, to 1%. In JSON, a list of `[microseconds, count]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Waits(Histogram<u64>);

impl Waits {
    const LONGEST_US: u64 = 600_000_000;

    pub(crate) fn record(&mut self, wait_us: u64) {
        self.0.saturating_record(wait_us);
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new_with_max(Self::LONGEST_US, 2).expect("the bounds are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Waits {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut waits = Self::default();
        for (wait_us, count) in buckets {
            waits.0.saturating_record_n(wait_us, count);
        }
        waits
    }
}

impl From<Waits> for Vec<(u64, u64)> {
    fn from(waits: Waits) -> Self {
        let buckets = waits.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// What became of the requests that ended in some stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// Acknowledged requests that changed something.
    pub writes: u64,
    /// Conditional writes that rightly changed nothing.
    pub refusals: u64,
    pub reads: u64,
    /// `MOVED` replies followed. They are not errors.
    pub redirects: u64,
    pub errors: BTreeMap<Fault, u64>,
    /// Requests that ended without a definite answer.
    pub unanswered: u64,
    /// Percentiles run from the intended send time, and include the unanswered requests.
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    /// The longest wait that ended in an answer.
    pub max_ms: f64,
    /// The longest that a slot went without a write while it was being sent some. Each load
    /// thread counts only its own writes, so no partition went longer.
    #[serde(default)]
    pub longest_gap_ms: f64,
    /// The longest that the load took to begin a request once it was due. The waits include that,
    /// so if it is long they are not only the cluster's.
    #[serde(default)]
    pub load_behind_ms: f64,
    pub histogram: Waits,
}

impl Figures {
    /// Requests that got a definite answer.
    pub fn answered(&self) -> u64 {
        self.writes + self.refusals + self.reads
    }

    /// Whether any request ended. If none did, the percentiles are 0 and mean nothing.
    pub fn has_waits(&self) -> bool {
        !self.histogram.0.is_empty() || self.unanswered > 0
    }

    /// Errors of all kinds, retried ones included.
    pub fn error_count(&self) -> u64 {
        self.errors.values().sum()
    }

    /// The errors as `kind count` pairs, or `none`.
    pub fn error_list(&self) -> String {
        let pairs: Vec<_> = self.errors.iter().map(|(kind, n)| format!("{kind:?} {n}")).collect();
        if pairs.is_empty() { "none".into() } else { pairs.join(", ") }
    }

    /// Adds `other`, and brings the percentiles up to date.
    pub fn add(&mut self, other: &Self) {
        self.writes += other.writes;
        self.refusals += other.refusals;
        self.reads += other.reads;
        self.redirects += other.redirects;
        self.unanswered += other.unanswered;
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.load_behind_ms = self.load_behind_ms.max(other.load_behind_ms);
        for (&fault, &count) in &other.errors {
            self.count_fault(fault, count);
        }
        self.histogram.0.add(&other.histogram.0).expect("all histograms have the same bounds");
        self.p50_ms = self.percentile_ms(0.5);
        self.p99_ms = self.percentile_ms(0.99);
        self.p999_ms = self.percentile_ms(0.999);
        self.max_ms = self.histogram.0.max() as f64 / 1e3;
    }

    pub(crate) fn count_fault(&mut self, fault: Fault, count: u64) {
        *self.errors.entry(fault).or_default() += count;
    }

    fn percentile_ms(&self, quantile: f64) -> f64 {
        let answered = self.histogram.0.len() as f64;
        let rank = quantile * (answered + self.unanswered as f64);
        let give_up_ms = GIVE_UP_AFTER.as_millis() as f64;
        if rank > answered {
            return give_up_ms;
        }
        // A slower answer is still better than none.
        give_up_ms.min(self.histogram.0.value_at_quantile(rank / answered.max(1.0)) as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn figures(answered_in_1_ms: u64, unanswered: u64) -> Figures {
        let histogram = vec![(1_000, answered_in_1_ms)].into();
        let mut total = Figures::default();
        total.add(&Figures { histogram, unanswered, ..Figures::default() });
        total
    }

    #[test]
    fn unanswered_requests_count_against_the_percentiles() {
        assert!(figures(995, 5).p99_ms < 1.1);
        let bad = figures(980, 20);
        assert_eq!(bad.p99_ms, 10_000.0);
        assert!(bad.p50_ms < 1.1 && bad.max_ms < 1.1);
    }

    #[test]
    fn the_median_is_never_above_the_p99() {
        let mut total = figures(0, 20);
        total.add(&Figures { histogram: vec![(15_000_000, 80)].into(), ..Figures::default() });
        assert_eq!((total.p50_ms, total.p99_ms), (10_000.0, 10_000.0));
    }

    #[test]
    fn histograms_merge_after_a_trip_through_json() {
        let slow = Figures { histogram: vec![(50_000, 30)].into(), ..Figures::default() };
        let mut total = figures(970, 0);
        total.add(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        assert!((50.0..50.6).contains(&total.p99_ms), "{}", total.p99_ms);
    }
}
