//! Durations counted in fixed buckets, so that those of all threads and nodes can be added.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of [`Self::BOUNDS_MICROS`], and one for anything longer.
    pub counts: [u64; Histogram::BOUNDS_MICROS.len() + 1],
    pub sum_micros: u64,
}

impl Histogram {
    /// The longest duration in each bucket.
    pub const BOUNDS_MICROS: [u64; 15] = [
        100, 200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000,
        1_000_000, 2_000_000, 5_000_000,
    ];

    #[inline]
    pub fn record(&mut self, time: Duration, count: u64) {
        let micros = time.as_micros() as u64;
        self.counts[Self::BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += count;
        self.sum_micros += micros * count;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// What has been recorded since `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    /// The bound of the bucket that holds the 99th percentile, or the last bound if it is beyond
    /// that. `None` if it is empty.
    pub fn p99(&self) -> Option<Duration> {
        let rank = Some((self.count() * 99).div_ceil(100)).filter(|&rank| rank > 0)?;
        let mut seen = 0;
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        let bound = Self::BOUNDS_MICROS.get(bucket).or(Self::BOUNDS_MICROS.last())?;
        Some(Duration::from_micros(*bound))
    }

    fn combine(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            counts: std::array::from_fn(|index| combine(self.counts[index], other.counts[index])),
            sum_micros: combine(self.sum_micros, other.sum_micros),
        }
    }
}

impl Add for Histogram {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_is_the_bound_that_99_in_100_are_within() {
        let (mut times, millis) = (Histogram::default(), Duration::from_millis);
        assert_eq!(times.p99(), None);
        times.record(millis(2), 99);
        times.record(millis(11), 1);
        assert_eq!(times.p99(), Some(millis(2)));
        let earlier = times;
        times.record(millis(60_000), 1);
        assert_eq!(times.p99(), Some(millis(20)));
        assert_eq!(times.since(earlier).p99(), Some(millis(5_000)));
        assert_eq!((times + earlier).count(), 201);
    }
}
