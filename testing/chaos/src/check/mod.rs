//! Judges a history. It keeps the notes in memory, and streams the sections through all cores.

mod calls;
mod chart;
mod findings;
mod lateness;
mod queues;
mod sightings;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use braidstream_check::replies::{Exchange, Overtaking, check_pipelines};
use braidstream_check::search::{END_OF_TIME, Verdict};
use braidstream_check::seats::Seats;
use rayon::prelude::*;

use crate::history::{
    BlockKind, FIRST_CHART, Life, MAX_OPERATIONS, Note, Operation, Reply, Request, Section, blocks,
};
use calls::{Subject, judge};
use chart::Chart;
use findings::TrialFindings;
pub use findings::{Findings, Promise};
use lateness::Excuses;
use sightings::Sightings;

#[derive(Default)]
struct Notes {
    final_reads: HashMap<u64, Reply>,
    excuses: Excuses,
    sightings: Sightings,
    /// See [`Note::Bursts`]. Histories of 0.7.0 and before do not say.
    burst: Option<u8>,
}

/// Fails only if the file cannot be read.
pub fn check(path: &Path) -> Result<Findings> {
    check_blocks(path).with_context(|| format!("cannot check {}", path.display()))
}

fn check_blocks(path: &Path) -> Result<Findings> {
    let mut findings = Findings::default();
    let notes = read_notes(path, &mut findings)?;
    let (findings, ambiguous_reads) = (Mutex::new(findings), Mutex::new(Vec::new()));
    blocks(path, BlockKind::Section)?.par_bridge().try_for_each(|body| {
        let section: Section = postcard::from_bytes(&body?).context("it is damaged")?;
        ensure!(section.operations.len() <= MAX_OPERATIONS, "a section is too long");
        let exchanges = exchanges(&section, &notes);
        let pipelines = check_pipelines(&exchanges);
        let barred = pipelines.as_deref().unwrap_or_default();
        let broken = match section.is_chart() {
            true => broken_promise::<Chart>(&section, barred, &notes),
            false => broken_promise::<Seats>(&section, barred, &notes),
        };
        let mistold = match notes.final_reads.get(&section.id) {
            Some(&Reply::Chart { receipts, .. }) => notes.sightings.judge(&section, receipts),
            _ => None,
        };
        let mut findings = findings.lock().expect("no holder panics");
        findings.count(&section);
        let reads = exchanges.into_iter().filter(Exchange::is_ambiguous_read);
        ambiguous_reads.lock().expect("no holder panics").extend(reads);
        if let Err(Overtaking { refused, behind }) = pipelines {
            let (refused, behind) = (refused + 1, behind + 1);
            let text = || format!("{behind} can pass {refused}, in {}", list(&section, &notes));
            findings.violate(Promise::Resends, text);
        }
        if let Some(promise) = broken {
            findings.violate(promise, || list(&section, &notes));
        }
        if let Some((promise, text)) = mistold {
            findings.violate(promise, || format!("{text}, in {}", list(&section, &notes)));
        }
        for operation in section.operations.iter().filter(|it| lateness::is_late(it)) {
            findings.count_late(operation, notes.excuses.find(operation));
        }
        Ok(())
    })?;
    let mut findings = findings.into_inner().expect("no holder panics");
    let ambiguous_reads = ambiguous_reads.into_inner().expect("no holder panics");
    for read in without_writes_behind(ambiguous_reads, path, &notes)? {
        findings.violate(Promise::Sound, || format!("no write was behind {read:?}"));
    }
    if findings.sections < notes.final_reads.len() as u64 || findings.writes() == 0 {
        findings.violate(Promise::Complete, || "sections are missing, or wrote nothing".into());
    }
    if notes.final_reads.is_empty() {
        findings.violate(Promise::Complete, || "no section was read at the end".into());
    }
    if notes.final_reads.keys().any(|id| *id >= FIRST_CHART) {
        check_witnesses(&notes, &mut findings);
    }
    findings.conclude();
    Ok(findings)
}

fn exchanges(section: &Section, notes: &Notes) -> Vec<Exchange> {
    let burst = u64::from(notes.burst.unwrap_or(1).max(1));
    let exchange = |(index, it): (u64, _)| calls::exchange(it, section.partition, index / burst);
    (0..).zip(&section.operations).map(exchange).collect()
}

/// The write may be in any section of the read's partition, so this reads them all again.
fn without_writes_behind(
    mut reads: Vec<Exchange>,
    path: &Path,
    notes: &Notes,
) -> Result<Vec<Exchange>> {
    let mut sections = blocks(path, BlockKind::Section)?;
    while !reads.is_empty()
        && let Some(body) = sections.next()
    {
        let section: Section = postcard::from_bytes(&body?)?;
        let others = exchanges(&section, notes);
        reads.retain(|read| {
            read.partition != section.partition
                || !others.iter().any(|other| read.may_share_fate_of(other))
        });
    }
    Ok(reads)
}

fn check_witnesses(Notes { sightings, final_reads, .. }: &Notes, findings: &mut Findings) {
    (findings.sightings, findings.scans) = (sightings.counts.clone(), sightings.scans.len());
    if let Some(text) = sightings.unexercised() {
        findings.violate(Promise::Complete, || text);
    }
    let is_unread = |id: &&u64| !matches!(final_reads.get(id), Some(Reply::Chart { .. }));
    if let Some(id) = sightings.by_chart.keys().find(is_unread) {
        findings.violate(Promise::Complete, || format!("chart {id} was heard of, but never read"));
    }
}

fn read_notes(path: &Path, findings: &mut Findings) -> Result<Notes> {
    let (mut notes, mut has_ended) = (Notes::default(), false);
    for body in blocks(path, BlockKind::Note)? {
        match postcard::from_bytes(&body?).context("it is damaged")? {
            Note::FinalReads(reads) => notes.final_reads.extend(reads),
            Note::Silence(absence) => notes.excuses.silences.push(absence),
            Note::Pause(absence) => notes.excuses.pauses.push(absence),
            Note::Death(death) => notes.excuses.deaths.push(death),
            Note::Hangup { connection, made_by } => {
                notes.excuses.made_by.insert(connection, made_by);
            }
            Note::Fault { kind, during, .. } => {
                *findings.faults.entry(kind).or_default().entry(during).or_default() += 1;
            }
            Note::Doubt(_) => {}
            Note::Bursts(size) => notes.burst = Some(size),
            Note::Sightings { witness, sightings } => notes.sightings.add(witness, sightings),
            Note::Scanned { witness, from } => notes.sightings.scans.push((witness, from)),
            Note::Trial(trial) => findings.trials.push(TrialFindings::new(trial)),
            Note::Failure(text) => findings.violate(Promise::Sound, || text),
            Note::End { load_time, has_all_faults, equal_partitions } => {
                (findings.load_time, findings.equal_partitions) = (load_time, equal_partitions);
                has_ended = true;
                notes.excuses.has_all_faults = has_all_faults;
            }
        }
    }
    if !has_ended {
        findings.violate(Promise::Complete, || "the recording did not end".into());
    }
    Ok(notes)
}

/// The operations at the `barred` indexes were behind a refusal, and count as refused.
fn broken_promise<S: Subject>(
    section: &Section,
    barred: &[usize],
    notes: &Notes,
) -> Option<Promise> {
    if section.operations.iter().any(|it| it.reply == Reply::Unexpected) {
        return Some(Promise::Sound);
    }
    let final_read = notes.final_reads.get(&section.id).copied().filter(|it| it.is_answer());
    let mut operations = section.operations.clone();
    barred.iter().for_each(|&index| operations[index].reply = Reply::Unavailable);
    operations.push(Operation {
        request: Request::Read,
        reply: final_read.unwrap_or(Reply::NotSent),
        node: 0,
        connection: 0,
        is_stray: false,
        sent_at: END_OF_TIME,
        took: 0,
    });
    match judge::<S>(&operations) {
        // A run that stopped before its final reads is reported once, not for each section.
        Verdict::Legal if notes.final_reads.is_empty() => None,
        Verdict::Legal => final_read.is_none().then_some(Promise::Complete),
        Verdict::Unfinished => Some(Promise::Complete),
        Verdict::Illegal => Some(diagnose::<S>(&operations)),
    }
}

/// Names the first promise without which the history would be legal.
fn diagnose<S: Subject>(operations: &[Operation]) -> Promise {
    let waive = |promise, index: usize, mut it: Operation| {
        match (promise, it.request, it.reply) {
            (Promise::Expiry, ..) => {
                if let Request::Hold { life: life @ Life::Millis(_), .. }
                | Request::HoldBoth { life: life @ Life::Millis(_) } = &mut it.request
                {
                    *life = Life::Brief;
                }
            }
            (Promise::StaleReads, Request::StaleRead, _) => it.reply = Reply::NotSent,
            (Promise::ConnectionOrder, ..) => it.connection = index as u32,
            (Promise::Refusals, _, Reply::Moved | Reply::Refused | Reply::Unavailable) => {
                it.reply = Reply::Ambiguous
            }
            (Promise::Durability, ..) if it.sent_at == END_OF_TIME => it.reply = Reply::NotSent,
            _ => {}
        }
        it
    };
    let explains = |&promise: &Promise| {
        let waived = operations.iter().enumerate().map(|(index, &it)| waive(promise, index, it));
        judge::<S>(&waived.collect::<Vec<_>>()) == Verdict::Legal
    };
    let suspects = [
        Promise::StaleReads,
        Promise::Expiry,
        Promise::ConnectionOrder,
        Promise::Refusals,
        Promise::Durability,
    ];
    suspects.into_iter().find(explains).unwrap_or(Promise::Linearizability)
}

fn list(section: &Section, notes: &Notes) -> String {
    let mut text = format!("section {} of partition {}\n", section.id, section.partition);
    for (buyer, it) in (1..).zip(&section.operations) {
        let (from, until) = (it.sent_at as f64 / 1e6, it.ended_at() as f64 / 1e6);
        text += &format!(
            "  {buyer:>3} {from:.6}..{until:.6} node {} connection {}: {:?} -> {:?}\n",
            it.node, it.connection, it.request, it.reply
        );
    }
    text + &format!("  at the end: {:?}", notes.final_reads.get(&section.id))
}
