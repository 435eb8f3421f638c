//! An error on one partition's stream ends only that stream.

use braidstream_replication::wire::{Data, EndReason, Record, ToProducer, put_data};
use braidstream_replication::{NodeId, Side};

use crate::harness::{Cluster, Message};

/// Partition 1 has kept its first stream to `node`, which still delivers at once.
#[track_caller]
fn assert_neighbour_is_undisturbed(cluster: &mut Cluster, node: NodeId) {
    let seqno = cluster.propose(1, "neighbour=1");
    cluster.run(50);
    assert_eq!(cluster.on(node).commit(1), seqno);
    assert!(cluster.node(node).ends.iter().all(|&(partition, ..)| partition != 1));
    assert_eq!(cluster.links_dropped, 0);
}

#[test]
fn a_change_for_a_partition_that_has_moved_away_is_dropped() {
    let mut cluster = Cluster::new(2);
    cluster.wire(0, 2).is_delayed = true;
    let earlier = cluster.count(0, 2, Message::Changes);
    cluster.commit(0, "seat=ada");
    assert!(cluster.count(0, 2, Message::Changes) > earlier);
    cluster.node(0).is_uninformed = true;
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.deliver_everything();
    assert_neighbour_is_undisturbed(&mut cluster, 2);
    assert_eq!(cluster.node(2).ends, [(0, Side::Consumer, EndReason::NotAHolder)]);
    assert_eq!(cluster.position(2, 0).seqno, 0);
}

#[test]
fn data_for_a_replaced_stream_is_dropped_and_its_credit_returned() {
    let mut cluster = Cluster::new(2);
    let (old, before) = (cluster.stream(1, 0), cluster.link(1, 0).credit_freed);
    cluster.elect(0, &[0, 1, 2]);
    cluster.settle();
    cluster.node(1).ends.clear();
    cluster.forge(0, 1, |out| {
        put_data(out, 0, old, &Data::Changes { after: 2, commit: 99, records: &[0xff; 500] });
        put_data(out, 999, old, &Data::SnapshotEnd);
    });
    assert_neighbour_is_undisturbed(&mut cluster, 1);
    let link = cluster.link(1, 0);
    assert!(link.credit_freed == link.credit_received && link.credit_freed > before + 500);
    assert_eq!(cluster.node(1).ends, []);
}

#[test]
fn a_commit_or_abort_with_no_prepare_ends_its_stream_and_applies_none_of_its_batch() {
    let prepare = Record::Prepare(b"forged=1");
    for (commit, records, reason) in [
        (3, &[prepare][..], EndReason::CommitWithoutPrepare),
        (1, &[prepare, Record::Abort { first: 3 }], EndReason::AbortWithoutPrepare),
        (1, &[prepare, Record::Abort { first: 1 }], EndReason::AbortWithoutPrepare),
    ] {
        let mut cluster = Cluster::new(2);
        cluster.forge_changes(1, 0, (1, commit), records);
        cluster.turn();
        assert_eq!(cluster.node(1).ends, [(0, Side::Consumer, reason)]);
        assert_eq!(cluster.position(1, 0).seqno, 1);
        assert_neighbour_is_undisturbed(&mut cluster, 1);
        cluster.commit(0, "seat=ada");
        cluster.settle();
    }
}

#[test]
fn a_rejected_change_ends_the_stream_on_both_sides_and_is_retried() {
    let mut cluster = Cluster::new(2);
    cluster.forge_changes(1, 0, (1, 1), &[Record::Prepare(b"not a pair")]);
    cluster.commit(0, "seat=ada");
    cluster.settle();
    assert_eq!(cluster.node(1).ends, [(0, Side::Consumer, EndReason::Undecodable)]);
    assert_eq!(cluster.node(0).ends, [(0, Side::Producer, EndReason::Closed)]);
    assert_neighbour_is_undisturbed(&mut cluster, 1);
}

#[test]
fn a_resume_never_meets_an_abort_or_commit_without_its_prepare() {
    for needs_snapshot in [false, true] {
        let mut cluster = Cluster::new(1);
        [1, 2].into_iter().for_each(|node| cluster.wire(node, 0).is_delayed = true);
        cluster.propose(0, "seen=aborted");
        cluster.run(50);
        cluster.cut(0, 2);
        // These span several batches, so that a commit notice could fall among them.
        (0..8).for_each(|_| _ = cluster.propose(0, &format!("unseen={}", "aborted".repeat(15))));
        assert!(cluster.node(0).replicator.abort_pending(0));
        cluster.deliver_everything();
        cluster.commit(0, "seat=ada");
        if needs_snapshot {
            cluster.overflow_memory(0);
        }
        cluster.connect(0, 2);
        cluster.settle();
        assert_eq!(cluster.count(0, 2, Message::SnapshotEnd), usize::from(needs_snapshot));
        assert_eq!(cluster.node(2).ends, [(0, Side::Consumer, EndReason::LinkLost)]);
        assert!(!cluster.text(2, 0).contains("aborted"));
    }
}

#[test]
fn acknowledgements_that_match_no_live_stream_are_ignored() {
    let mut cluster = Cluster::new(2);
    let gone = cluster.stream(1, 0);
    cluster.elect(0, &[0, 1, 2]);
    cluster.settle();
    cluster.crash(2);
    cluster.wire(0, 1).is_blocked = true;
    let seqno = cluster.propose(0, "seat=ada");
    let live = cluster.stream(1, 0);
    cluster.forge(1, 0, |out| {
        for (partition, stream) in [(0, gone), (0, live + 1), (1, live), (999, live)] {
            ToProducer::Ack { synced: seqno, credit: u64::MAX }.put(out, partition, stream);
        }
    });
    cluster.run(50);
    assert!(cluster.on(0).commit(0) < seqno);
    cluster.deliver_everything();
    assert_neighbour_is_undisturbed(&mut cluster, 1);
}

#[test]
fn a_sync_that_finishes_after_its_copy_was_deleted_acknowledges_nothing() {
    let mut cluster = Cluster::new(2);
    cluster.node(2).is_disk_stalled = true;
    let seqno = cluster.commit(0, "seat=ada");
    assert_eq!(cluster.position(2, 0).seqno, seqno);
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.wire(0, 2).is_blocked = true;
    cluster.edit(0, |entry| entry.learners.push(2));
    cluster.node(2).is_disk_stalled = false;
    cluster.run(50);
    assert_eq!(cluster.count(2, 0, Message::Ack(seqno)), 0);
    cluster.deliver_everything();
    assert_neighbour_is_undisturbed(&mut cluster, 2);
}

#[test]
fn a_state_that_keeps_refusing_a_snapshot_holds_up_no_other_partition() {
    let mut cluster = Cluster::new(2);
    cluster.node(2).replicator.state_mut(0).refuses_chunks = true;
    cluster.cut(0, 2);
    cluster.overflow_memory(0);
    cluster.node(2).ends.clear();
    cluster.connect(0, 2);
    cluster.run(500);
    assert!(cluster.node(2).ends.contains(&(0, Side::Consumer, EndReason::Undecodable)));
    assert!(!cluster.progress(0).in_step.contains(&2));
    assert_neighbour_is_undisturbed(&mut cluster, 2);

    cluster.node(2).replicator.state_mut(0).refuses_chunks = false;
    cluster.settle();
}

#[test]
fn every_way_out_of_a_handover_ends_the_pause() {
    type Exit = fn(&mut Cluster);
    let exits: [(Exit, u64); 3] = [
        (|cluster| cluster.edit(0, |entry| entry.handover_to = None), 0),
        (|cluster| _ = cluster.elect(0, &[0, 1]), 20),
        // The controller is never heard from again.
        (|_| {}, 600),
    ];
    for (leave, allowed) in exits {
        let mut cluster = Cluster::new(1);
        cluster.edit(0, |entry| entry.handover_to = Some(2));
        cluster.cut(0, 2);
        cluster.run(50);
        assert!(!cluster.is_open(0));
        leave(&mut cluster);
        cluster.run(allowed);
        assert!(cluster.is_open(0));
        cluster.commit(0, "seat=ada");
    }
}
