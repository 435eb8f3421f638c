//! What one trial saw, and the limits that it is held to.

use std::fmt;
use std::time::Duration;

use braidstream_bench::{Figures, Second};

const GAP_LIMIT_MS: f64 = 1500.0;
const P99_LIMIT_MS: f64 = 20.0;
/// The seconds after which p99 must be back under its limit.
const RECOVERY_SECONDS: usize = 3;
/// A fault cannot be told from a hiccup at once.
const NOTICE_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Outcome {
    /// `None` if the fault is on all nodes.
    pub victim: Option<u32>,
    pub is_leader: bool,
    pub before: Vec<Second>,
    pub during: Vec<Second>,
    pub after: Vec<Second>,
    pub sightings: Vec<Sighting>,
    pub elections: u64,
    /// From the end of the fault until every active was home.
    pub settled_after: Duration,
}

/// One status during the fault.
#[derive(Clone, Default)]
pub struct Sighting {
    pub at: Duration,
    pub healthy: bool,
    pub problem: Option<String>,
    pub slow: Vec<u32>,
    /// The victim's.
    pub actives: usize,
}

impl Outcome {
    /// A gap that the end of the fault cuts short is counted in a later second.
    pub fn longest_gap_ms(&self) -> f64 {
        let seconds = self.during.iter().chain(&self.after);
        seconds.map(|second| second.figures.longest_gap_ms).fold(0.0, f64::max)
    }

    /// The end of the fault's last second whose p99 was over the limit, or 0.
    pub fn last_slow_second(&self) -> usize {
        let is_slow = |it: &Second| it.figures.p99_ms >= P99_LIMIT_MS || !it.figures.has_waits();
        self.during.iter().rposition(is_slow).map_or(0, |index| index + 1)
    }

    pub fn misses(&self) -> Vec<&'static str> {
        let noticed = || self.sightings.iter().filter(|sighting| sighting.at >= NOTICE_TIME);
        let victim = Vec::from_iter(self.victim);
        let is_wrong = |sighting: &Sighting| !sighting.slow.is_empty() && sighting.slow != victim;
        let mut checks = vec![
            (noticed().any(|it| it.healthy), "status said healthy"),
            (self.sightings.iter().any(is_wrong), "the wrong node was called slow"),
        ];
        if self.victim.is_none() {
            checks.push((self.elections > 0, "actives moved"));
        } else {
            let has_flapped = self.sightings.windows(2).any(|two| two[1].actives > two[0].actives);
            checks.extend([
                (noticed().any(|it| it.slow.is_empty()), "status did not name the node"),
                (self.sightings.last().is_none_or(|it| it.actives > 0), "the node kept actives"),
                (has_flapped, "the node got actives back during the fault"),
                (self.longest_gap_ms() >= GAP_LIMIT_MS, "a slot went 1.5 s without a write"),
                (self.last_slow_second() > RECOVERY_SECONDS, "p99 was over 20 ms after 3 s"),
            ]);
        }
        checks.into_iter().filter(|(is_missed, _)| *is_missed).map(|(_, miss)| miss).collect()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.victim {
            Some(node) if self.is_leader => write!(f, "node {node}, the Raft leader"),
            Some(node) => write!(f, "node {node}"),
            None => write!(f, "all nodes"),
        }?;
        let mut total = Figures::default();
        self.during.iter().chain(&self.after).for_each(|second| total.add(&second.figures));
        writeln!(
            f,
            "; longest gap {:.0} ms; errors: {}",
            self.longest_gap_ms(),
            total.error_list()
        )?;
        for (name, seconds) in
            [("before", &self.before), ("during", &self.during), ("after", &self.after)]
        {
            let p99s: Vec<_> =
                seconds.iter().map(|it| format!("{:.0}", it.figures.p99_ms)).collect();
            writeln!(f, "  p99 ms {name:<6} {}", p99s.join(" "))?;
        }
        let last_healthy = self.sightings.iter().rfind(|sighting| sighting.healthy);
        if let Some(sighting) = last_healthy {
            writeln!(f, "  last healthy at {:.1?}", sighting.at)?;
        }
        if let Some(problem) = self.sightings.iter().rev().find_map(|it| it.problem.as_ref()) {
            writeln!(f, "  status: {problem}")?;
        }
        write!(
            f,
            "  {} elections; settled {:.1?} after the fault",
            self.elections, self.settled_after
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn good() -> Outcome {
        let mut second = Second::default();
        second.figures.histogram = vec![(1000, 1)].into();
        let sighting = Sighting { at: NOTICE_TIME, slow: vec![2], ..Sighting::default() };
        let (during, sightings) = (vec![second; 5], vec![sighting; 3]);
        Outcome { victim: Some(2), during, sightings, ..Outcome::default() }
    }

    #[test]
    fn each_limit_can_be_missed() {
        type Spoil = fn(&mut Outcome);
        let cases: [(Spoil, &str); 8] = [
            (|it| it.sightings[1].healthy = true, "said healthy"),
            (|it| it.sightings[1].slow.push(3), "wrong node"),
            (|it| it.sightings[1].slow.clear(), "did not name"),
            (|it| it.sightings.iter_mut().for_each(|seen| seen.actives = 1), "kept actives"),
            (|it| it.sightings[1].actives = 1, "actives back"),
            (|it| it.during[1].figures.longest_gap_ms = 1500.0, "without a write"),
            (|it| it.during[3].figures.p99_ms = 20.0, "after 3 s"),
            (|it| (it.victim, it.elections, it.sightings) = (None, 1, Vec::new()), "moved"),
        ];
        assert!(good().misses().is_empty());
        for (spoil, expected) in cases {
            let mut outcome = good();
            spoil(&mut outcome);
            assert!(
                matches!(outcome.misses()[..], [miss] if miss.contains(expected)),
                "{expected}"
            );
        }
    }
}
