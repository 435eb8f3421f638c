//! A copy whose state has failed keeps every record that it has acknowledged, and gets a new state.

use braidstream_replication::{Checkpoint, NodeId, State};

use crate::harness::{Cluster, Message};

const WHOLE_SNAPSHOT: Message = Message::SnapshotStart { since: 0 };

fn with_a_sold_seat() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.settle();
    cluster
}

fn fail(cluster: &mut Cluster, node: NodeId) {
    *cluster.node(node).replicator.state_mut(0) = Default::default();
    cluster.node(node).replicator.handle_state_failed(0);
}

#[test]
fn a_copy_that_lacks_no_record_is_rebuilt_and_is_not_checkpointed_until_then() {
    let mut cluster = with_a_sold_seat();
    cluster.run(500);
    assert!(matches!(cluster.node(2).replicator.checkpoint(0), Checkpoint::Ready(_)));
    fail(&mut cluster, 2);
    assert!(matches!(cluster.node(2).replicator.checkpoint(0), Checkpoint::Busy));

    cluster.run_until(|it| it.text(2, 0) == "seat=ada");
    cluster.node(2).replicator.handle_state_rebuilt(0);
    cluster.settle();
    cluster.crash(2);
    cluster.restart(2);
    assert_eq!(cluster.text(2, 0), "seat=ada");
    assert_eq!(cluster.count(0, 2, WHOLE_SNAPSHOT), 1);
}

#[test]
fn a_rebuild_waits_until_the_copys_records_are_committed() {
    let mut cluster = with_a_sold_seat();
    cluster.cut(0, 1);
    cluster.node(0).is_disk_stalled = true;
    let seqno = cluster.propose(0, "seat=bo");
    cluster.run_until(|it| it.position(2, 0).seqno == seqno);
    fail(&mut cluster, 2);
    cluster.run(300);
    assert!(!cluster.progress(0).in_step.contains(&2));
    assert_eq!(cluster.count(0, 2, WHOLE_SNAPSHOT), 0);

    cluster.propose(0, "seat=cy");
    cluster.run(300);
    assert_eq!(cluster.position(2, 0).seqno, seqno, "later writes would put the snapshot off");
    cluster.node(0).is_disk_stalled = false;
    cluster.connect(0, 1);
    cluster.settle();
    assert_eq!((cluster.text(2, 0).as_str(), cluster.count(0, 2, WHOLE_SNAPSHOT)), ("seat=cy", 1));
}

#[test]
fn two_failed_copies_elect_the_third_and_are_rebuilt_from_it() {
    let mut cluster = with_a_sold_seat();
    [0, 1].into_iter().for_each(|node| fail(&mut cluster, node));
    cluster.run(300);
    assert!(cluster.progress(0).state_failed);
    assert_eq!(cluster.count(0, 1, WHOLE_SNAPSHOT), 0, "a failed state was passed on");

    assert_eq!(cluster.elect(0, &[2, 0, 1]), 2);
    cluster.settle();
    assert_eq!(cluster.text(0, 0), "seat=ada");
}

/// Node 0 fails with a record that no other has, and dies. The others elect, and it returns.
fn elect_without_a_failed_active(is_mending: bool) -> Cluster {
    let mut cluster = with_a_sold_seat();
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    cluster.propose(0, "seat=bo");
    fail(&mut cluster, 0);
    if is_mending {
        let active = &mut cluster.node(0).replicator;
        active.state_mut(0).freeze_time = 1_000;
        assert!(active.begin_mending(0, |state, _| state.snapshot(0)));
    }
    cluster.run(50);
    cluster.crash(0);
    cluster.elect(0, &[1, 2]);
    cluster.commit(0, "seat=cy");
    cluster.restart(0);
    cluster.run(1_000);
    cluster
}

#[test]
fn an_active_that_dies_while_it_mends_rejoins() {
    for is_mending in [false, true] {
        let mut cluster = elect_without_a_failed_active(is_mending);
        cluster.settle();
        assert_eq!(cluster.text(0, 0), "seat=cy");
    }
}

/// Node 0 has mended itself, and written a checkpoint, but no other copy has heard of it.
fn mended_alone() -> Cluster {
    let mut cluster = with_a_sold_seat();
    [1, 2].into_iter().for_each(|node| cluster.cut(0, node));
    let active = &mut cluster.node(0).replicator;
    active.state_mut(0).gives_receipts = true;
    active.handle_state_failed(0);
    assert!(active.begin_mending(0, |state, _| state.snapshot(0)));
    cluster.run_until(|it| !it.on(0).is_mending(0));
    cluster.node(0).replicator.handle_state_rebuilt(0);
    cluster.node(0).checkpoint();
    assert_eq!(cluster.on(0).commit(0), cluster.on(1).commit(0) + 1);
    cluster
}

#[test]
fn a_mended_copy_stays_whole_until_the_new_active_has_sent_all_of_its_own() {
    let mut cluster = mended_alone();
    let shared = cluster.on(1).committed(0);
    cluster.crash(0);
    let active = cluster.elect(0, &[1, 2]);
    cluster.commit(0, "seat=bo");
    // As if it had yet to meet its bad block.
    cluster.node(active).replicator.state_mut(0).freeze_time = 1_500;
    cluster.restart(0);
    cluster.run(1_000);
    assert_eq!(
        (cluster.text(0, 0).as_str(), cluster.on(0).before_mending(0)),
        ("seat=ada", shared)
    );
    assert!(!cluster.position(0, 0).proven && !cluster.progress(0).in_step.contains(&0));
    cluster.settle();
    cluster.commit(0, "seat=cy");
    cluster.settle();
    assert_eq!((cluster.text(0, 0).as_str(), cluster.on(0).before_mending(0)), ("seat=cy", None));
}

#[test]
fn a_mended_copy_makes_a_majority_with_an_active_that_has_committed_less() {
    let mut cluster = mended_alone();
    cluster.crash(0);
    cluster.cut(1, 2);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.crash(2);
    cluster.restart(0);
    cluster.commit(0, "seat=bo");
    cluster.settle();
    cluster.restart(0);
    cluster.settle();
    assert_eq!(cluster.text(0, 0), "seat=bo");
}
