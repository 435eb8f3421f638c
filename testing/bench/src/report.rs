//! The result of a run, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::figures::Figures;
use crate::late::LATE_AFTER;
use crate::options::WorkloadName;

/// The version of the JSON form of [`Report`].
pub const REPORT_FORMAT: u32 = 1;
const EXAMPLES_KEPT: usize = 10;
const EXAMPLES_OF_A_KIND: usize = 2;

/// One second of a run. A request belongs to the second in which it ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Counted from 1: this second ends that many seconds after the start.
    pub second: u32,
    #[serde(flatten)]
    pub figures: Figures,
    /// Requests waiting or in flight at the second's end.
    pub backlog: u64,
    /// The worst lag seen on each replica node that answered the probes.
    pub lag_ms: BTreeMap<String, f64>,
}

impl Second {
    pub(crate) fn add(&mut self, other: &Self) {
        self.figures.add(&other.figures);
        self.backlog += other.backlog;
        keep_highest(&mut self.lag_ms, &other.lag_ms);
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { writes, p50_ms, p99_ms, max_ms, redirects, .. } = self.figures;
        write!(f, "{:>4} s {writes:>8} writes/s  ", self.second)?;
        if self.figures.has_waits() {
            write!(f, "p50 {p50_ms:>6.2}  p99 {p99_ms:>7.2}  max {max_ms:>7.1} ms  ")?;
        } else {
            write!(f, "{:<41}", "no answers")?;
        }
        write!(f, "backlog {:>6}  ", self.backlog)?;
        if let Some(lag_ms) = highest(&self.lag_ms) {
            write!(f, "lag {lag_ms:>5.1} ms  ")?;
        }
        write!(f, "redirects {redirects}  errors {}", self.figures.error_list())
    }
}

/// The longest that a write waited, retries included, among those first meant for one node.
/// After a crash under load, that is how long the last of its slots took to accept writes again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outage {
    pub ms: f64,
    /// When that write was due, in seconds from the start.
    pub from_s: f64,
}

/// The verdict of the checks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    /// Answers, in the run or the read-back, that no correct store could have given.
    pub wrong_answers: u64,
    /// The first few of each kind, described.
    pub examples: Vec<String>,
    pub keys_read_back: u64,
    /// The cluster stopped answering, or the time ran out, before the read-back was through.
    pub read_back_incomplete: bool,
}

impl Checks {
    pub(crate) fn record_wrong(&mut self, description: String) {
        self.wrong_answers += 1;
        self.offer_example(description);
    }

    /// A description starts with its kind and a colon. One common kind must not hide the others.
    fn offer_example(&mut self, description: String) {
        let kind = description.split(':').next();
        let alike = self.examples.iter().filter(|it| it.split(':').next() == kind).count();
        if self.examples.len() < EXAMPLES_KEPT && alike < EXAMPLES_OF_A_KIND {
            self.examples.push(description);
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.wrong_answers += other.wrong_answers;
        other.examples.iter().for_each(|example| self.offer_example(example.clone()));
        self.keys_read_back += other.keys_read_back;
        self.read_back_incomplete |= other.read_back_incomplete;
    }
}

/// Everything that a run measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub format: u32,
    pub workload: WorkloadName,
    /// One for each run merged into this report.
    pub seeds: Vec<u64>,
    /// `None` for a flat-out run.
    pub offered_rate: Option<u64>,
    pub started_unix_ms: u64,
    pub measured_seconds: u32,
    pub writes_per_s: f64,
    /// Writes, refusals and reads together.
    pub answers_per_s: f64,
    /// The late writes over the offered rate. It shows stalls that a long run's p99 hides.
    #[serde(default)]
    pub lost_seconds: Option<f64>,
    /// For each measured second, the writes due in it that got no definite answer within
    /// [`LATE_AFTER`].
    #[serde(default)]
    pub late_writes: Vec<u64>,
    /// The measured seconds, and the requests that were still open after them.
    pub total: Figures,
    /// Every second, the warm-up included.
    pub timeline: Vec<Second>,
    /// By node address.
    pub outages: BTreeMap<String, Outage>,
    /// By replica node address. Empty if the server has no `CLUSTER COPIES`.
    pub max_lag_ms: BTreeMap<String, f64>,
    /// The share of the time that the busiest load thread worked. Near 1, the load itself may
    /// have been the limit.
    pub load_busy: f64,
    pub read_back_percent: u32,
    pub checks: Checks,
}

impl Report {
    /// Fails on a wrong answer, and when there was nothing to check or it could not be checked.
    pub fn verdict(&self) -> Result<()> {
        let Checks { wrong_answers, examples, read_back_incomplete, .. } = &self.checks;
        let first = examples.first().map_or("", String::as_str);
        ensure!(*wrong_answers == 0, "{wrong_answers} wrong answers; the first: {first}");
        ensure!(!read_back_incomplete, "the cluster did not answer the whole read-back in time");
        ensure!(self.total.writes > 0, "no write succeeded; errors: {}", self.total.error_list());
        Ok(())
    }

    /// The longest outage of any node's slots.
    pub fn longest_outage(&self) -> Option<(&str, Outage)> {
        let outages = self.outages.iter().map(|(node, outage)| (node.as_str(), *outage));
        outages.max_by(|a, b| a.1.ms.total_cmp(&b.1.ms))
    }

    /// The worst lag of any replica node.
    pub fn worst_lag_ms(&self) -> Option<f64> {
        highest(&self.max_lag_ms)
    }

    /// Adds a run that another process made at the same time.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        ensure!(self.workload == other.workload, "the runs had different workloads");
        let repeated = other.seeds.iter().any(|seed| self.seeds.contains(seed));
        ensure!(!repeated, "the runs had the same seed");
        let apart_ms = self.started_unix_ms.abs_diff(other.started_unix_ms);
        ensure!(apart_ms < 1_000, "the runs started {apart_ms} ms apart; use --start-at");
        let shape = |report: &Self| (report.timeline.len(), report.measured_seconds);
        ensure!(shape(self) == shape(other), "the runs had different lengths");

        self.seeds.extend(&other.seeds);
        self.offered_rate = self.offered_rate.zip(other.offered_rate).map(|(a, b)| a + b);
        self.writes_per_s += other.writes_per_s;
        self.answers_per_s += other.answers_per_s;
        self.late_writes.iter_mut().zip(&other.late_writes).for_each(|(ours, it)| *ours += it);
        let both_counted = self.lost_seconds.and(other.lost_seconds);
        self.lost_seconds = both_counted.and(lost_seconds(&self.late_writes, self.offered_rate));
        self.total.add(&other.total);
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(ours, theirs)| ours.add(theirs));
        keep_longest(&mut self.outages, &other.outages);
        keep_highest(&mut self.max_lag_ms, &other.max_lag_ms);
        self.load_busy = self.load_busy.max(other.load_busy);
        self.read_back_percent = self.read_back_percent.min(other.read_back_percent);
        self.checks.add(&other.checks);
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { refusals, reads, redirects, unanswered, .. } = self.total;
        let Figures { p50_ms, p99_ms, p999_ms, max_ms, .. } = self.total;
        let offered = self.offered_rate.map_or("flat out".into(), |r| format!("{r}/s offered"));
        let (rate, seconds) = (self.writes_per_s, self.measured_seconds);
        writeln!(f, "writes     {rate:.0}/s for {seconds} s ({offered}; seed {:?})", self.seeds)?;
        writeln!(f, "also       {refusals} refusals, {reads} reads, {redirects} redirects")?;
        write!(f, "latency    p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, ")?;
        writeln!(f, "p99.9 {p999_ms:.2} ms, slowest answer {max_ms:.1} ms")?;
        writeln!(f, "errors     {}; {unanswered} unanswered", self.total.error_list())?;
        if let Some(lost) = self.lost_seconds {
            writeln!(f, "lost       {lost:.3} s of the load had no answer within {LATE_AFTER:?}")?;
        }
        if let Some((node, Outage { ms, from_s })) = self.longest_outage() {
            writeln!(f, "outage     at most {ms:.0} ms: the slots of {node}, at {from_s:.1} s")?;
        }
        writeln!(
            f,
            "gap        no slot went over {:.0} ms without a write",
            self.total.longest_gap_ms
        )?;
        if let Some(lag_ms) = self.worst_lag_ms() {
            let nodes = self.max_lag_ms.len();
            writeln!(f, "lag        at most {lag_ms:.1} ms on {nodes} replica nodes")?;
        }
        write!(f, "load       its busiest thread worked {:.0}%, ", self.load_busy * 100.0)?;
        writeln!(f, "and it fell at most {:.1} ms behind", self.total.load_behind_ms)?;
        let Checks { wrong_answers, keys_read_back, ref examples, .. } = self.checks;
        let percent = self.read_back_percent;
        write!(f, "checks     {wrong_answers} wrong answers; ")?;
        write!(f, "{keys_read_back} keys read back ({percent}%)")?;
        examples.iter().try_for_each(|example| write!(f, "\n  wrong: {example}"))
    }
}

pub(crate) fn lost_seconds(late_writes: &[u64], offered_rate: Option<u64>) -> Option<f64> {
    offered_rate.map(|rate| late_writes.iter().sum::<u64>() as f64 / rate as f64)
}

pub(crate) fn highest(by_node: &BTreeMap<String, f64>) -> Option<f64> {
    by_node.values().copied().reduce(f64::max)
}

pub(crate) fn keep_highest(ours: &mut BTreeMap<String, f64>, theirs: &BTreeMap<String, f64>) {
    for (node, &value) in theirs {
        let kept = ours.entry(node.clone()).or_default();
        *kept = kept.max(value);
    }
}

pub(crate) fn keep_longest(ours: &mut BTreeMap<String, Outage>, theirs: &BTreeMap<String, Outage>) {
    for (node, outage) in theirs {
        let kept = ours.entry(node.clone()).or_default();
        if outage.ms > kept.ms {
            *kept = *outage;
        }
    }
}
