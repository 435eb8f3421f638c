//! Measures how much of its cores' time the node could still use, for the balancer (rule H6).

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::Cores;
use braidstream_node::Nanos;
use nix::time::ClockId;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::timing::Timing;
use crate::workers::Stages;

/// Running totals.
#[derive(Default)]
struct Reading {
    at: Nanos,
    /// The CPU time of this process. Only it shows that a container's quota is used up.
    used: Nanos,
    /// The time of each stage's turns.
    stages: Vec<Nanos>,
    /// The idle ticks of the cores that the process may use, and all their ticks.
    ticks: (u64, u64),
}

pub struct IdleMeter {
    cores: usize,
    stages: Arc<Stages>,
    timing: Arc<Timing>,
    last: Reading,
}

impl IdleMeter {
    pub fn new(cores: usize, stages: Arc<Stages>, timing: Arc<Timing>) -> Self {
        Self { cores, last: Reading::take(&stages, &timing), stages, timing }
    }

    /// Covers the time since the last call.
    pub fn measure(&mut self) -> Cores {
        let earlier = std::mem::replace(&mut self.last, Reading::take(&self.stages, &self.timing));
        Cores::new(self.cores as f64, self.last.idle_since(&earlier, self.cores))
    }
}

impl Reading {
    fn take(stages: &Stages, timing: &Timing) -> Self {
        let used = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        // The main thread is never confined to a part of the cores.
        let allowed = sched_getaffinity(Some(getpid())).unwrap_or_default();
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        Self {
            at: timing.nanos(),
            used: used.as_nanos() as Nanos,
            stages: stages.times.by_stage().collect(),
            ticks: ticks_of(&stat, |core| core < CpuSet::MAX_CPU && allowed.is_set(core)),
        }
    }

    /// The least part that was left of the cores, of the quota, or of any one stage.
    fn idle_since(&self, earlier: &Self, cores: usize) -> f64 {
        let elapsed = (self.at - earlier.at).max(1) as f64;
        let own = self.used.saturating_sub(earlier.used) as f64 / cores as f64;
        let stages = self.stages.iter().zip(&earlier.stages).map(|(now, then)| (now - then) as f64);
        let left = 1.0 - stages.fold(own, f64::max) / elapsed;
        let idle_ticks = self.ticks.0.saturating_sub(earlier.ticks.0);
        match self.ticks.1.saturating_sub(earlier.ticks.1) {
            // Some sandboxes count none.
            0 => left.max(0.0),
            ticks => left.min(idle_ticks as f64 / ticks as f64).max(0.0),
        }
    }
}

/// A core's line has its ticks for: user, nice, system, idle, iowait, irq, softirq and steal.
fn ticks_of(stat: &str, is_allowed: impl Fn(usize) -> bool) -> (u64, u64) {
    let of_core = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| is_allowed(core))?;
        let ticks = Vec::from_iter(ticks.split(' ').take(8).filter_map(|it| it.parse().ok()));
        Some((ticks.get(3..5)?.iter().sum::<u64>(), ticks.iter().sum::<u64>()))
    };
    stat.lines().filter_map(of_core).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_not_idle_and_other_cores_do_not_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\n\
                    cpu1 20 0 5 20 5 0 0 50 7 0\nintr 1 2 3 4 5 6\n";
        assert_eq!(ticks_of(stat, |core| core == 1), (25, 100));
        assert_eq!(ticks_of(stat, |_| true), (125, 200));
    }

    #[test]
    fn the_scarcest_of_the_cores_the_quota_and_a_stage_is_what_is_left() {
        let start = Reading { stages: vec![0, 0], ..Reading::default() };
        let idle = |used, port, ticks| {
            Reading { at: 100, used, stages: vec![10, port], ticks }.idle_since(&start, 4)
        };
        assert_eq!(idle(100, 10, (50, 100)), 0.5);
        assert_eq!(idle(100, 100, (50, 100)), 0.0);
        assert_eq!(idle(300, 10, (90, 100)), 0.25);
        assert_eq!(idle(100, 10, (0, 0)), 0.75);
    }
}
