//! What a comparison found, as text and as JSON.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;

use super::{CompareArgs, Contender, FLAT_OUT, plot};
use crate::options::WorkloadName;
use crate::report::Report;

const RESULTS_FORMAT: u32 = 1;
const LOAD_LIMITED_ABOVE: f64 = 0.95;

#[derive(Serialize)]
pub(super) struct Event {
    pub what: &'static str,
    /// Seconds from the start of the load.
    pub at_s: f64,
}

#[derive(Serialize)]
pub(super) struct Cost {
    pub server_cpu_us_per_write: f64,
    pub load_cpu_us_per_write: f64,
    /// Resident in all server processes at the end of the load.
    pub server_memory_bytes: u64,
}

#[derive(Serialize)]
pub(super) struct Run {
    pub contender: Contender,
    pub rate: u64,
    pub repeat: u32,
    /// Its p99 was within the bound, and all its answers were right.
    pub met_bound: bool,
    pub cost: Option<Cost>,
    pub events: Vec<Event>,
    pub report: Report,
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { writes_per_s, ref total, .. } = self.report;
        write!(f, "{:<11} ", format!("{:?}", self.contender))?;
        match self.rate {
            FLAT_OUT => write!(f, "flat out ")?,
            rate => write!(f, "{rate:>8} offered ")?,
        }
        write!(f, "{writes_per_s:>8.0} writes/s  ")?;
        write!(f, "p50 {:>6.2}  p99 {:>7.2} ms", total.p50_ms, total.p99_ms)?;
        if let Some(cost) = &self.cost {
            write!(f, "  CPU a write {:.2} us", cost.server_cpu_us_per_write)?;
            write!(f, " (load {:.2})", cost.load_cpu_us_per_write)?;
            write!(f, "  {:.1} GB", cost.server_memory_bytes as f64 / 1e9)?;
        }
        if let ([began, ended, ..], Some((_, outage))) =
            (&self.events[..], self.report.longest_outage())
        {
            write!(f, "  rebalance {:.1} s  outage {:.0} ms", ended.at_s - began.at_s, outage.ms)?;
        }
        if self.report.load_busy > LOAD_LIMITED_ABOVE {
            write!(f, "  (the load itself may be the limit)")?;
        }
        if total.error_count() > 0 {
            write!(f, "  errors {}", total.error_list())?;
        }
        self.report.verdict().or_else(|problem| write!(f, "\n  FAILED: {problem}"))
    }
}

#[derive(Serialize)]
pub(super) struct Results {
    format: u32,
    command: Vec<String>,
    cores: usize,
    pub workload: WorkloadName,
    pub p99_bound_ms: u32,
    timeline: bool,
    pub versions: BTreeMap<Contender, String>,
    pub runs: Vec<Run>,
}

impl Results {
    pub fn new(args: &CompareArgs) -> Self {
        Self {
            format: RESULTS_FORMAT,
            command: std::env::args_os().skip(1).map(|word| word.display().to_string()).collect(),
            cores: std::thread::available_parallelism().map_or(0, usize::from),
            workload: args.workload,
            p99_bound_ms: args.p99_ms,
            timeline: args.timeline,
            versions: BTreeMap::new(),
            runs: Vec::new(),
        }
    }

    pub fn runs_of(&self, contender: Contender) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.contender == contender)
    }

    /// For each repeat, the highest rate that met the bound, or 0.
    pub fn best(&self, contender: Contender) -> Vec<u64> {
        let mut by_repeat = BTreeMap::new();
        for run in self.runs_of(contender) {
            let best: &mut u64 = by_repeat.entry(run.repeat).or_default();
            *best = (*best).max(if run.met_bound { run.rate } else { 0 });
        }
        by_repeat.into_values().collect()
    }

    pub fn workload_name(&self) -> String {
        self.workload.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let (suffix, svg) = match self.timeline {
            true => ("-timeline", plot::timeline(self)?),
            false => ("", plot::throughput_against_p99(self)?),
        };
        for (extension, text) in [("json", serde_json::to_string(self)?), ("svg", svg)] {
            let path = folder.join(format!("{}{suffix}.{extension}", self.workload_name()));
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Valkey does not promise to keep confirmed writes through a failover, so it is only reported.
    pub fn verdict(&self) -> Result<()> {
        let mut ours = self.runs.iter().filter(|run| run.contender != Contender::Valkey);
        ours.try_for_each(|run| {
            run.report.verdict().with_context(|| format!("{:?} at {}/s", run.contender, run.rate))
        })
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.timeline || self.runs.iter().any(|run| run.rate == FLAT_OUT) {
            return Ok(());
        }
        writeln!(f, "Highest rate tried with p99 <= {} ms:", self.p99_bound_ms)?;
        let median_best =
            |contender| median(self.best(contender).into_iter().map(|rate| rate as f64).collect());
        let ours = median_best(Contender::Braidstream);
        for &contender in self.versions.keys() {
            let (name, theirs) = (format!("{contender:?}"), median_best(contender));
            write!(f, "{name:<11} {theirs:>8.0}/s, the median of {:?}", self.best(contender))?;
            if contender != Contender::Braidstream && ours > 0.0 && theirs > 0.0 {
                write!(f, "; Braidstream reaches {:.2} times that", ours / theirs)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

/// 0 if there are no values.
pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    let middle = |index: usize| values.get(index / 2).copied().unwrap_or(0.0);
    (middle(values.len().saturating_sub(1)) + middle(values.len())) / 2.0
}
