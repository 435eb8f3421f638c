//! When a busy replica goes back to deferring its changes.

use braidstream_replication::wire::Record;

use super::waiting::{Host, shard};
use super::*;
use crate::messages::Order;
use crate::{ShardInput, Tasks};

/// A busy replica gets a change every 100 ms, and `odd_change` after a second.
fn defers_ten_seconds_after(odd_change: &[u8]) -> bool {
    let (mut shard, mut tasks, settings) = (shard(), Tasks::default(), Settings::default());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
    tasks.orders.push((0, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
    let mut last_deferred = 0;
    for seqno in 1..=110 {
        Record::Prepare(if seqno == 10 { odd_change } else { b"hold" }).put(&mut tasks.bytes);
        tasks.orders.push((0, Order::Work(Task::Apply(seqno - 1)), 0..tasks.bytes.len()));
        tasks.is_ping = true;
        shard.traffic.changes += settings.busy_changes_per_second;
        let input = Some(ShardInput::Tasks(std::mem::take(&mut tasks)));
        let (mut host, nanos) = (Host { input, ..Host::default() }, seqno * 100_000_000);
        while let Some(job) = shard.next_job(nanos, &mut host) {
            if matches!(job.work, Work::Defer(_)) {
                last_deferred = seqno;
            }
            shard.finish(job.run(&mut workspace), nanos, None);
        }
    }
    last_deferred == 110
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_replica_defers_again_soon_after_a_verify() {
    assert!(defers_ten_seconds_after(b"sale"));
    let mark = ColdClock::digest_mark(1).unwrap();
    assert!(defers_ten_seconds_after(&mark), "known bug: one mark stops that for a minute");
}
