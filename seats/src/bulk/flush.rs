//! Deletes all of a cluster's keys, and none that is written after it has begun.
//!
//! A step can arrive at any later time, even after the flush has ended. So each names where its
//! partition stood at the start, and leaves whatever is newer. See `journal/flush-fence.md`.

use anyhow::{Context, Result, ensure};
use braidstream_runtime::admin::Admin;

use super::pipeline::Pipeline;
use super::run::ensure_same_release;
use crate::port::{history_of, slots_of};
use crate::resp::write;

/// How many partitions are asked at once.
const ROUND_PARTITIONS: usize = 64;

/// The flush of one partition.
#[derive(Default)]
struct Part {
    slot: u16,
    cursor: u64,
    /// Where the partition stood when the flush began.
    start: u64,
}

struct Answer {
    cursor: u64,
    seqno: u64,
    /// The hashes that it left, though only the expiry of a field may have changed them.
    doubts: u64,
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
    // No key is as old as seqno 0, so these steps only tell where each partition stands.
    for (at, Answer { seqno, .. }) in ask(&mut pipeline, history, &left)?.into_iter().enumerate() {
        left[at].start = seqno;
    }
    let mut all_doubts = 0;
    while !left.is_empty() {
        let asked = left.split_off(left.len().saturating_sub(ROUND_PARTITIONS));
        let answers = ask(&mut pipeline, history, &asked)?;
        for (part, Answer { cursor, doubts, .. }) in asked.into_iter().zip(answers) {
            all_doubts += doubts;
            left.extend((cursor != 0).then_some(Part { cursor, ..part }));
        }
    }
    ensure!(
        all_doubts == 0,
        "it kept up to {all_doubts} of the old hashes, which a client or the expiry of a field \
         has changed meanwhile. To delete them, and all that was written since, run it again"
    );
    Ok(())
}

fn ask(pipeline: &mut Pipeline, history: u64, parts: &[Part]) -> Result<Vec<Answer>> {
    for &Part { slot, cursor, start } in parts {
        let numbers = [slot.into(), history, cursor, start].map(|it| it.to_string());
        let words = Vec::from_iter(["BULKFLUSH".into()].into_iter().chain(numbers));
        pipeline.push_with(slot, |out| write::request(out, &words));
    }
    let answers = pipeline.send()?.into_iter().map(|reply| {
        let number = |at| Some(reply.as_array()?.get::<usize>(at)?.as_integer()? as u64);
        Some(Answer { cursor: number(0)?, seqno: number(1)?, doubts: number(2)? })
    });
    answers.collect::<Option<_>>().context("a node gave no cursor")
}
