//! Deletes all of a cluster's keys, and none that is written after it has begun.
//!
//! A step can arrive at any later time, even after the flush has ended. So each names where its
//! partition stood at the start, and leaves whatever is newer. See `journal/flush-fence.md`.

use anyhow::{Context, Result, ensure};
use braidstream_runtime::admin::Admin;

use super::pipeline::Pipeline;
use super::run::ensure_same_release;
use crate::commands::Age;
use crate::port::{history_of, slots_of};
use crate::resp::write;

/// How many partitions are asked at once.
const ROUND_PARTITIONS: usize = 64;
/// Each try at a hash that keeps changing takes a round trip.
const MAX_TRIES: usize = 1000;

/// The flush of one partition.
#[derive(Default)]
struct Part {
    slot: u16,
    cursor: u64,
    age: Age,
    /// How often the step at this cursor has been sent back.
    tries: usize,
}

struct Answer {
    cursor: u64,
    seqno: u64,
    must_repeat: bool,
}

/// Goes by partition and not by node, so no move or failover hides a key.
pub fn flush(admin: &Admin) -> Result<()> {
    let status = admin.status()?;
    ensure_same_release(&status.nodes)?;
    let (partitions, history) = (status.partitions, history_of(&status.map));
    ensure!(partitions > 0, "the cluster has no partitions yet; see `braidstream status`");
    let part = |id| Part { slot: *slots_of(id, partitions).start(), ..Part::default() };
    let (mut left, mut pipeline) =
        (Vec::from_iter((0..partitions as u16).map(part)), Pipeline::new(admin));
    // No key is of age 0, so these steps only tell where each partition stands.
    for (at, Answer { seqno, .. }) in ask(&mut pipeline, history, &left)?.into_iter().enumerate() {
        left[at].age = Age { start: seqno, seen: seqno };
    }
    while !left.is_empty() {
        let asked = left.split_off(left.len().saturating_sub(ROUND_PARTITIONS));
        let answers = ask(&mut pipeline, history, &asked)?;
        for (part, Answer { cursor, seqno, must_repeat }) in asked.into_iter().zip(answers) {
            let age = Age { seen: seqno, ..part.age };
            if must_repeat {
                ensure!(part.tries < MAX_TRIES, "a hash keeps changing; stop the writes first");
                left.push(Part { age, tries: part.tries + 1, ..part });
            } else if cursor != 0 {
                left.push(Part { age, cursor, tries: 0, ..part });
            }
        }
    }
    Ok(())
}

fn ask(pipeline: &mut Pipeline, history: u64, parts: &[Part]) -> Result<Vec<Answer>> {
    for &Part { slot, cursor, age: Age { start, seen }, .. } in parts {
        let numbers = [slot.into(), cursor, history, start, seen].map(|it| it.to_string());
        let words = Vec::from_iter(["BULKFLUSH".into()].into_iter().chain(numbers));
        pipeline.push_with(slot, |out| write::request(out, &words));
    }
    let answers = pipeline.send()?.into_iter().map(|reply| {
        let number = |at| Some(reply.as_array()?.get::<usize>(at)?.as_integer()? as u64);
        Some(Answer { cursor: number(0)?, seqno: number(1)?, must_repeat: number(2)? != 0 })
    });
    answers.collect::<Option<_>>().context("a node gave no cursor")
}
