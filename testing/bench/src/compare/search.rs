//! Chooses the rates to try: those listed, or a search for the highest that meets the bound.

use std::collections::VecDeque;

const FIRST_GUESS: u64 = 200_000;
const LOWEST_RATE: u64 = 2_000;
const HIGHEST_RATE: u64 = 100_000_000;
const WIDE_STEP: f64 = 2.0;
/// The step from an earlier search's result, which should be close.
const NARROW_STEP: f64 = 1.15;
/// The search ends when the rates that met and missed the bound are this close.
const PRECISION: f64 = 1.1;

pub(super) enum Search {
    Listed(VecDeque<u64>),
    Bisecting { guess: u64, step: f64, met: Option<u64>, missed: Option<u64> },
}

impl Search {
    pub fn new(listed: Vec<u64>, earlier_best: Option<u64>) -> Self {
        if !listed.is_empty() {
            return Self::Listed(listed.into());
        }
        let (guess, step) = match earlier_best {
            Some(best @ 1..) => (best, NARROW_STEP),
            _ => (FIRST_GUESS, WIDE_STEP),
        };
        Self::Bisecting { guess, step, met: None, missed: None }
    }

    pub fn next_rate(&self) -> Option<u64> {
        let (guess, step, met, missed) = match *self {
            Self::Listed(ref rates) => return rates.front().copied(),
            Self::Bisecting { guess, step, met, missed } => (guess, step, met, missed),
        };
        let rate = match (met.map(|rate| rate as f64), missed.map(|rate| rate as f64)) {
            (None, None) => return Some(guess),
            (Some(met), None) => met * step,
            (None, Some(missed)) => missed / step,
            (Some(met), Some(missed)) if missed / met <= PRECISION => return None,
            (Some(met), Some(missed)) => (met * missed).sqrt(),
        };
        Some((rate / 100.0).round() as u64 * 100)
            .filter(|rate| (LOWEST_RATE..=HIGHEST_RATE).contains(rate))
    }

    /// Takes the outcome of the rate that [`Self::next_rate`] gave.
    pub fn record(&mut self, met_bound: bool) {
        let rate = self.next_rate();
        match self {
            Self::Listed(rates) => drop(rates.pop_front()),
            Self::Bisecting { met, .. } if met_bound => *met = rate,
            Self::Bisecting { missed, .. } => *missed = rate,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rates_tried(mut search: Search, capacity: u64) -> Vec<u64> {
        let next = || search.next_rate().inspect(|&rate| search.record(rate <= capacity));
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_search_ends_within_a_tenth_of_the_capacity() {
        for (capacity, earlier) in [(9_000, None), (2_345_678, None), (260_000, Some(220_000))] {
            let tried = rates_tried(Search::new(Vec::new(), earlier), capacity);
            let best = tried.iter().filter(|&&rate| rate <= capacity).max().unwrap();
            assert!(best * 11 >= capacity * 10 && tried.len() <= 9, "{tried:?}");
        }
    }

    #[test]
    fn a_search_gives_up_when_no_rate_meets_the_bound() {
        assert_eq!(rates_tried(Search::new(Vec::new(), None), 0).last(), Some(&3_200));
    }

    #[test]
    fn listed_rates_are_all_tried_in_order() {
        assert_eq!(rates_tried(Search::new(vec![30, 10, 20], None), 15), [30, 10, 20]);
    }
}
