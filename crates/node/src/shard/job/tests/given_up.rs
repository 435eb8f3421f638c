//! A job that ends after its request has had `Ambiguous` (rule W9).

use super::waiting::shard;
use super::*;
use crate::messages::{Admission, Report};

/// Otherwise the node could refuse the reads ahead of it, and they would be sent again behind it.
#[test]
fn a_write_that_was_given_up_is_still_reported_with_its_change() {
    let (mut shard, settings, mut batch) = (shard(), Settings::default(), RequestBatch::default());
    shard.slots[0].gate.admission = Admission::Open { tenure: 1, after: 0 };
    let ticket = Ticket { thread: 0, connection: 7, sequence: 3 };
    let (partition, allows_stale, is_keyless, chain, tag) = Default::default();
    let write =
        Request { ticket, partition, may_write: true, allows_stale, is_keyless, chain, tag };
    batch.push(write, SMALL_WRITE);
    let queued = Queued::new(Arc::new(batch), 0);
    let (is_memory_full, is_congested, bytes_at_disks, now, pins) = Default::default();
    let job = Job {
        partition,
        tables: Tables::new(ColdClock { stack: Stack::default(), reads: Reads::default() }),
        work: Work::Request { queued, is_stale_read: false, is_latest: true },
        position: shard.slots[0].position(),
        time: 1_000.into(),
        conditions: Conditions {
            is_memory_full,
            is_congested,
            bytes_at_disks,
            has_had_turn: false,
            now,
        },
        pins,
    };
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    shard.take_back(job.run(&mut workspace), 0, true);

    assert_eq!(shard.results.changes, b"change");
    let [(_, Report::Evaluated { request: Some(reported), .. })] = &shard.results.reports[..]
    else {
        panic!("the change went on without its request");
    };
    assert!(reported.is_answered && reported.request.ticket == ticket);
}
