//! Deletes all of a cluster's keys.

use anyhow::{Context, Result, ensure};
use braidstream_runtime::admin::Admin;

use super::pipeline::Pipeline;
use crate::port::slots_of;
use crate::resp::write;

/// How many partitions are asked at once.
const ROUND_PARTITIONS: usize = 64;

/// Goes by partition and not by node, so no move or failover hides a key. A key that is written
/// meanwhile may be left.
pub fn flush(admin: &Admin) -> Result<()> {
    let partitions = admin.status()?.partitions;
    ensure!(partitions > 0, "the cluster has no partitions yet; see `braidstream status`");
    let first_slot = |partition| *slots_of(partition, partitions).start();
    let mut left = Vec::from_iter((0..partitions as u16).map(|it| (first_slot(it), 0)));
    let mut pipeline = Pipeline::new(admin);
    while !left.is_empty() {
        let asked = left.split_off(left.len().saturating_sub(ROUND_PARTITIONS));
        for &(slot, cursor) in &asked {
            let words = ["BULKFLUSH".into(), slot.to_string(), cursor.to_string()];
            pipeline.push_with(slot, |out| write::request(out, &words));
        }
        for ((slot, _), reply) in asked.into_iter().zip(pipeline.send()?) {
            let cursor = reply.as_integer().context("a node gave no cursor")? as u64;
            left.extend((cursor != 0).then_some((slot, cursor)));
        }
    }
    Ok(())
}
