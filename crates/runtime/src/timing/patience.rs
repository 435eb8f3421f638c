//! Finds out whether the clients send less when their replies come later (`journal/patient-clients.md`).
//!
//! Buyers arrive whether or not others have been answered, so longer cycles save CPU and lose no rate.
//! A program that keeps some hundred requests open would slow down instead. At one pace the two look
//! alike, so the node tries the other pace for a moment, and compares the rates. It also needs
//! latency to spare.

use braidstream_node::{Nanos, UnixMillis};

use braidstream_replication::Millis;

use super::{FEW_WRITES, MAX_PATIENT_PERIOD, PATIENT_PERIOD_PER_RATE};

/// Trials go by the wall clock, so that all nodes make them together. One node alone would hardly slow
/// a program that spreads its requests over the cluster.
const TRIAL_INTERVAL: UnixMillis = 3_000;
/// When each part of it ends. The replies need a moment to follow a change of pace.
const USUAL_UNTIL: UnixMillis = 200;
const SETTLING_UNTIL: UnixMillis = 210;
const TRIAL_UNTIL: UnixMillis = 260;
/// The slower pace must keep this much of the rate.
const KEPT_RATE: f64 = 0.95;
/// Trials move a score up or down within this, so that one hiccup changes nothing.
const MAX_SCORE: u8 = 3;
const RATE_INTERVAL: UnixMillis = 100;
const USUAL_REPLICAS: u64 = 2;
/// A node without actives cannot see what its pace adds to the waits, so it counts no more than this.
const MAX_COPIED_WRITES: u64 = 40;
/// Past this typical wait, longer cycles put a p99 of 20 ms at risk. Batches are large by then anyway.
const MAX_WAIT: Millis = 8;
/// The writes that give the longest cycles.
const MOST_WRITES: u64 = FEW_WRITES + MAX_PATIENT_PERIOD / PATIENT_PERIOD_PER_RATE;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    Usual,
    Settling,
    Trial,
    #[default]
    Rest,
}

/// What a node has done since it started.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub at: Nanos,
    pub writes: u64,
    pub reads: u64,
    /// The changes that it has taken as a replica.
    pub copied: u64,
    /// It grows while a copy catches up, here or from here. That takes many round trips.
    pub catch_up: u64,
    /// How long its requests typically wait at present.
    pub wait: Millis,
}

impl Totals {
    /// Moves on to `later`. Returns all that a millisecond has had since, and its writes. A node with
    /// few actives or none counts those of a node that copies as many changes.
    fn advance(&mut self, later: Self) -> (f64, u64) {
        let before = std::mem::replace(self, later);
        let per_milli = |count: u64| count as f64 * 1e6 / (later.at - before.at).max(1) as f64;
        let (writes, copied) = (later.writes - before.writes, later.copied - before.copied);
        let all = writes + copied + later.reads.saturating_sub(before.reads);
        let as_replica = (per_milli(copied / USUAL_REPLICAS) as u64).min(MAX_COPIED_WRITES);
        let writes = as_replica.max(per_milli(writes) as u64);
        (per_milli(all), writes)
    }
}

#[derive(Default)]
pub struct Patience {
    phase: Phase,
    when_phase_began: Totals,
    /// The rate before this trial.
    usual_rate: Option<f64>,
    score: u8,
    /// It is measured once in each [`RATE_INTERVAL`], which this numbers.
    writes_per_milli: u64,
    last_measured: (u64, Totals),
    /// So many of [`MOST_WRITES`] do not count. It moves in small steps, since the wait follows it.
    discount: u64,
}

impl Patience {
    /// Call it in every step.
    pub fn review(&mut self, wall: UnixMillis, read: impl Fn() -> Totals) {
        let (interval, totals) = &mut self.last_measured;
        if std::mem::replace(interval, wall / RATE_INTERVAL) != *interval {
            let later = read();
            self.discount = match later.wait > MAX_WAIT || later.catch_up != totals.catch_up {
                true => (self.discount + 2).min(MOST_WRITES - FEW_WRITES),
                false => self.discount.saturating_sub(1),
            };
            self.writes_per_milli = totals.advance(later).1;
        }
        let phase = match wall % TRIAL_INTERVAL {
            ..USUAL_UNTIL => Phase::Usual,
            USUAL_UNTIL..SETTLING_UNTIL => Phase::Settling,
            SETTLING_UNTIL..TRIAL_UNTIL => Phase::Trial,
            TRIAL_UNTIL.. => Phase::Rest,
        };
        if phase == self.phase {
            return;
        }
        let (rate, _) = self.when_phase_began.advance(read());
        match (std::mem::replace(&mut self.phase, phase), phase) {
            (Phase::Usual, Phase::Settling) => self.usual_rate = Some(rate),
            (Phase::Settling, Phase::Trial) => {}
            (Phase::Trial, Phase::Rest) => self.judge(rate),
            _ => self.usual_rate = None,
        }
    }

    /// The recent writes of a millisecond, if longer cycles are in order now. Else 0.
    pub fn patient_writes(&self) -> u64 {
        let is_trial = self.usual_rate.is_some();
        let writes = self.writes_per_milli.min(MOST_WRITES - self.discount);
        if self.are_patient() != is_trial { writes } else { 0 }
    }

    fn are_patient(&self) -> bool {
        self.score > MAX_SCORE / 2
    }

    fn judge(&mut self, tried: f64) {
        let Some(usual) = self.usual_rate.take() else { return };
        let (slower, quicker) = if self.are_patient() { (usual, tried) } else { (tried, usual) };
        self.score = match slower >= KEPT_RATE * quicker {
            // Both paces were the same, or nearly so.
            _ if self.writes_per_milli <= FEW_WRITES => 0,
            _ if self.discount > (MOST_WRITES - FEW_WRITES) / 2 => self.score,
            true => MAX_SCORE.min(self.score + 1),
            false => self.score.saturating_sub(1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for this long, with the writes that a millisecond brings at the quicker pace and at the
    /// slower. Returns the share of the time that had the slower one, in percent.
    fn run(node: &mut (Patience, u64, u64), seconds: u64, rates: [u64; 2]) -> u64 {
        let (patience, now, writes) = node;
        let mut slower = 0;
        for _ in 0..1_000 * seconds {
            let is_slower = patience.patient_writes() > FEW_WRITES;
            slower += u64::from(is_slower);
            (*now, *writes) = (*now + 1, *writes + rates[usize::from(is_slower)]);
            let totals = Totals { at: *now * 1_000_000, writes: *writes, ..Totals::default() };
            patience.review(*now, || totals);
        }
        slower / (10 * seconds)
    }

    #[test]
    fn cycles_are_longer_only_while_that_costs_no_rate() {
        let mut node = Default::default();
        run(&mut node, 6, [80, 79]);
        assert_eq!(run(&mut node, 30, [80, 79]), 98);
        run(&mut node, 6, [80, 60]);
        assert_eq!(run(&mut node, 30, [80, 60]), 2);
    }

    #[test]
    fn one_odd_trial_changes_nothing() {
        for (usual, odd) in [([80, 80], [80, 40]), ([80, 40], [80, 80])] {
            let mut node = Default::default();
            run(&mut node, 12, usual);
            let before = run(&mut node, 3, usual);
            run(&mut node, 3, odd);
            assert_eq!(run(&mut node, 3, usual), before);
        }
    }

    #[test]
    fn a_node_without_actives_goes_by_what_it_copies_until_that_stops() {
        let mut patience = Patience::default();
        let mut writes_after = |times: std::ops::Range<u64>| {
            for now in times {
                let copied = 120 * now.min(8_000);
                patience.review(now, || Totals {
                    at: now * 1_000_000,
                    copied,
                    ..Totals::default()
                });
            }
            patience.patient_writes()
        };
        assert_eq!([writes_after(0..8_000), writes_after(8_000..8_101)], [MAX_COPIED_WRITES, 0]);
    }

    #[test]
    fn cycles_are_not_longer_while_requests_are_late_or_a_copy_catches_up() {
        let (mut patience, mut catch_up) = (Patience::default(), 0);
        let mut writes_after = |times: std::ops::Range<u64>, wait, is_catching_up| {
            for now in times {
                catch_up += u64::from(is_catching_up);
                let (at, writes) = (now * 1_000_000, 80 * now);
                patience.review(now, || Totals { at, writes, wait, catch_up, ..Totals::default() });
            }
            patience.patient_writes()
        };
        assert_eq!(writes_after(0..8_000, MAX_WAIT, false), MOST_WRITES);
        assert_eq!(writes_after(8_000..11_000, MAX_WAIT + 1, false), FEW_WRITES);
        assert_eq!(writes_after(11_000..17_000, MAX_WAIT, false), MOST_WRITES);
        assert_eq!(writes_after(17_000..20_000, 1, true), FEW_WRITES);
    }

    #[test]
    fn a_quiet_time_says_nothing_of_the_next_load() {
        let mut node = Default::default();
        assert_eq!(run(&mut node, 30, [5, 5]), 0);
        assert_eq!(run(&mut node, 6, [80, 60]), 2);
    }
}
