//! What a check counted and found, and how that is printed.

use std::collections::BTreeMap;
use std::fmt;

use super::lateness::Excuse;
use crate::history::{Medium, Micros, Node, Operation, Reply, Request, Section, Traffic, Trial};

const EXAMPLE_BYTES_PER_PROMISE: usize = 12_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Linearizability,
    Durability,
    Expiry,
    Refusals,
    ConnectionOrder,
    Resends,
    StaleReads,
    Messages,
    KeyEvents,
    Scans,
    TimelyAnswers,
    Recovery,
    Sound,
    Complete,
}

impl Promise {
    fn text(self) -> &'static str {
        match self {
            Self::Linearizability => "linearizable: no double hold, half write or undone expiry",
            Self::Durability => "no acknowledged write is lost",
            Self::Expiry => "a hold lasts its time, within 100 ms",
            Self::Refusals => "a refused request is never applied",
            Self::ConnectionOrder => "a connection's requests take effect in order",
            Self::Resends => "no reply makes a library reorder a pipeline",
            Self::StaleReads => "stale reads are committed, whole, and never go backwards",
            Self::Messages => "a message comes at most once, and only if its change commits",
            Self::KeyEvents => "an event comes at most once, and only for a committed change",
            Self::Scans => "a cluster scan misses no key, and shows none that did not commit",
            Self::TimelyAnswers => "a running node answers within 2 s",
            Self::Recovery => "writes resume in time, and bystanders see no error",
            Self::Sound => "no crash or strange reply; the cluster heals, with equal copies",
            Self::Complete => "the whole history was checked",
        }
    }
}

#[derive(Debug, Default)]
pub struct Findings {
    /// How often each promise was broken, and the first few cases.
    pub violations: BTreeMap<Promise, (u64, Vec<String>)>,
    /// By kind, and by what was going on.
    pub faults: BTreeMap<String, BTreeMap<String, u64>>,
    pub sections: u64,
    pub equal_partitions: usize,
    pub(super) load_time: Micros,
    pub(super) trials: Vec<TrialFindings>,
    pub(super) sightings: BTreeMap<Medium, u64>,
    pub(super) scans: usize,
    replies: [u64; REPLY_CLASSES.len()],
    /// How many answers were late, and the latest, by the second of the request and the node.
    late: BTreeMap<(Micros, Node), (u64, Operation)>,
    excused: BTreeMap<Excuse, u64>,
}

const REPLY_CLASSES: [&str; 9] = [
    "acknowledged changes",
    "other answers",
    "stale reads",
    "redirected",
    "refused",
    "not sent",
    "ambiguous",
    "unanswered",
    "answers on charts",
];

fn reply_class(operation: &Operation) -> usize {
    match operation.reply {
        reply if reply.is_change() => 0,
        Reply::Contents(_) if operation.request == Request::StaleRead => 2,
        Reply::Holder(_) | Reply::Applied(_) | Reply::Counted(_) | Reply::Contents(_) => 1,
        Reply::Moved => 3,
        Reply::Refused | Reply::Unavailable => 4,
        Reply::NotSent => 5,
        Reply::Ambiguous => 6,
        Reply::Unanswered | Reply::Unexpected => 7,
        Reply::Number(_) | Reply::Part(_) | Reply::Undone | Reply::Chart { .. } => 8,
    }
}

#[derive(Debug)]
pub(super) struct TrialFindings {
    trial: Trial,
    /// For each partition, when its writes were acknowledged.
    writes: Vec<Vec<Micros>>,
    errors: u64,
    first_error: Option<Operation>,
    longest_gap: Micros,
}

impl TrialFindings {
    pub fn new(trial: Trial) -> Self {
        let writes = vec![vec![trial.from, trial.until]; trial.is_spared.len()];
        Self { trial, writes, errors: 0, first_error: None, longest_gap: 0 }
    }

    fn count(&mut self, partition: usize, operations: &[Operation]) {
        let Some(writes) = self.writes.get_mut(partition) else { return };
        let window = self.trial.from..self.trial.until;
        for it in operations {
            let is_read = it.request == Request::Read && it.reply.is_answer();
            let stands_in = is_read && Traffic::of(partition) == Traffic::MostlyReads;
            if (it.reply.is_change() || stands_in) && window.contains(&it.ended_at()) {
                writes.push(it.ended_at());
            }
            let is_ordinary = !it.is_stray && it.request != Request::StaleRead;
            let is_error = !it.reply.is_answer() && it.reply != Reply::Moved;
            let overlaps = it.sent_at < window.end && it.ended_at() >= window.start;
            if is_error && is_ordinary && overlaps && self.trial.is_spared[partition] {
                self.errors += 1;
                self.first_error.get_or_insert(*it);
            }
        }
    }

    /// Returns what went wrong.
    fn judge(&mut self) -> Option<String> {
        for mut times in std::mem::take(&mut self.writes) {
            times.sort_unstable();
            let gaps = times.windows(2).map(|pair| pair[1] - pair[0]);
            self.longest_gap = gaps.fold(self.longest_gap, Micros::max);
        }
        let Self { trial, errors, first_error, longest_gap, .. } = self;
        let (at, gap) = (trial.from as f64 / 1e6, *longest_gap / 1000);
        (*errors > 0 || *longest_gap > trial.gap_limit).then(|| {
            format!(
                "{} at {at:.3} s: a gap of {gap} ms, {errors} errors, {first_error:?}",
                trial.name
            )
        })
    }
}

impl Findings {
    /// Acknowledged writes that changed something.
    pub fn writes(&self) -> u64 {
        self.replies[0]
    }

    pub(super) fn violate(&mut self, promise: Promise, example: impl FnOnce() -> String) {
        let (count, examples) = self.violations.entry(promise).or_default();
        *count += 1;
        if examples.iter().map(String::len).sum::<usize>() < EXAMPLE_BYTES_PER_PROMISE {
            examples.push(example());
        }
    }

    pub(super) fn count(&mut self, section: &Section) {
        self.sections += 1;
        section.operations.iter().for_each(|it| self.replies[reply_class(it)] += 1);
        let from = section.operations.first().map_or(0, |it| it.sent_at);
        let until = section.operations.iter().map(Operation::ended_at).max().unwrap_or(0);
        for it in
            self.trials.iter_mut().filter(|it| it.trial.from <= until && from <= it.trial.until)
        {
            it.count(section.partition.into(), &section.operations);
        }
    }

    pub(super) fn count_late(&mut self, operation: &Operation, excuse: Option<Excuse>) {
        if let Some(excuse) = excuse {
            return *self.excused.entry(excuse).or_default() += 1;
        }
        let key = (operation.sent_at / 1_000_000, operation.node);
        let (count, latest) = self.late.entry(key).or_insert((0, *operation));
        *count += 1;
        *latest = std::cmp::max_by_key(*latest, *operation, |it| it.took);
    }

    pub(super) fn conclude(&mut self) {
        for ((second, node), (count, latest)) in std::mem::take(&mut self.late) {
            let (millis, reply) = (latest.took / 1000, latest.reply);
            self.violate(Promise::TimelyAnswers, || {
                format!("at {second} s node {node} had {count} late answers, up to {millis} ms ({reply:?})")
            });
        }
        for failure in Vec::from_iter(self.trials.iter_mut().filter_map(TrialFindings::judge)) {
            self.violate(Promise::Recovery, || failure);
        }
    }

    fn write_faults(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let total: u64 = self.faults.values().flat_map(BTreeMap::values).sum();
        writeln!(f, "{total} faults in the history")?;
        for (kind, counts) in &self.faults {
            let parts = Vec::from_iter(counts.iter().map(|(during, n)| format!("{n} {during}")));
            writeln!(f, "  {kind:<20} {}", parts.join(", "))?;
        }
        Ok(())
    }

    fn write_trials(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for same in self.trials.chunk_by(|a, b| a.trial.name == b.trial.name) {
            let mut gaps = Vec::from_iter(same.iter().map(|it| it.longest_gap / 1000));
            gaps.sort_unstable();
            let (count, errors) = (gaps.len(), same.iter().map(|it| it.errors).sum::<u64>());
            let (median, worst, trial) = (gaps[count / 2], gaps[count - 1], &same[0].trial);
            writeln!(
                f,
                "{}, {count} times: longest gap in a partition's writes {worst} ms \
                 (median {median}, limit {}); {errors} errors where none may be",
                trial.name,
                trial.gap_limit / 1000
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, (_, examples)) in &self.violations {
            examples.iter().try_for_each(|example| writeln!(f, "{promise:?}: {example}"))?;
        }
        if !self.faults.is_empty() {
            self.write_faults(f)?;
        }
        self.write_trials(f)?;
        let (requests, seconds) = (self.replies.iter().sum::<u64>(), self.load_time as f64 / 1e6);
        writeln!(f, "{requests} requests to {} sections in {seconds:.0} s", self.sections)?;
        for (class, count) in REPLY_CLASSES.iter().zip(self.replies) {
            writeln!(f, "  {class:<20} {count}")?;
        }
        if !self.sightings.is_empty() {
            let counts = self.sightings.iter().map(|(it, count)| format!("{count} {}s", it.text()));
            writeln!(f, "{}; {} whole scans", Vec::from_iter(counts).join(", "), self.scans)?;
        }
        for (excuse, count) in &self.excused {
            writeln!(f, "{count} requests took over 2 s because {}", excuse.text())?;
        }
        if self.load_time > 0 {
            writeln!(f, "{:.0} changes/s, outages included", self.writes() as f64 / seconds)?;
        }
        writeln!(f, "{} partitions with equal copies at the end", self.equal_partitions)?;
        for (promise, (count, _)) in &self.violations {
            writeln!(f, "BROKEN {count} times: {}", promise.text())?;
        }
        Ok(())
    }
}
