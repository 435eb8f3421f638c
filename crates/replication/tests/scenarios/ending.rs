//! A stream has exactly one end and nothing after it, and a stale link never survives.
//!
//! In every scenario, the harness checks that nothing follows an end, on the wire or in events.

use braidstream_replication::Side;
use braidstream_replication::wire::{EndReason, Record, StreamId, ToProducer};

use crate::harness::{Cluster, Message};

fn ends_on_the_wire(cluster: &Cluster, consumer: u32, stream: StreamId) -> usize {
    let on_stream = cluster.sent(0, consumer).filter(|sent| sent.stream == stream);
    on_stream.filter(|sent| matches!(sent.message, Message::End(..))).count()
}

#[test]
fn a_stream_closed_during_a_snapshot_sends_none_of_the_rest() {
    let mut cluster = Cluster::new(1);
    cluster.send_half_a_snapshot();
    let stream = cluster.stream(2, 0);
    cluster.node(0).is_uninformed = true;
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.deliver_everything();
    cluster.run(500);
    assert_eq!(cluster.sent(0, 2).last().unwrap().message, Message::End(EndReason::Closed, 0));
    assert_eq!(ends_on_the_wire(&cluster, 2, stream), 1);
    assert_eq!(cluster.count(0, 2, Message::SnapshotEnd), 0);
}

#[test]
fn an_idle_stream_gets_its_end_at_once_whichever_side_ends_it() {
    for uninformed in [0, 2] {
        let mut cluster = Cluster::new(1);
        cluster.send_half_a_snapshot();
        cluster.deliver_everything();
        cluster.run_until(|it| it.count(0, 2, Message::SnapshotEnd) == 1);
        let stream = cluster.stream(2, 0);
        cluster.node(uninformed).is_uninformed = true;
        cluster.edit(0, |entry| entry.copies[2] = 3);
        cluster.run(2);
        assert_eq!(ends_on_the_wire(&cluster, 2, stream), 1);
    }
}

#[test]
fn an_end_waits_for_a_full_socket_and_is_sent_once() {
    let mut cluster = Cluster::new(1);
    let stream = cluster.stream(2, 0);
    cluster.wire(0, 2).is_blocked = true;
    cluster.commit(0, "seat=ada");
    cluster.edit(0, |entry| entry.copies[2] = 3);
    cluster.run(500);
    assert_eq!(ends_on_the_wire(&cluster, 2, stream), 0);
    cluster.deliver_everything();
    cluster.run(500);
    assert_eq!(ends_on_the_wire(&cluster, 2, stream), 1);
}

#[test]
fn an_old_streams_data_and_end_do_not_touch_the_one_that_replaced_it() {
    let mut cluster = Cluster::new(1);
    let old = cluster.stream(2, 0);
    cluster.wire(0, 2).is_delayed = true;
    cluster.commit(0, "seat=ada");
    cluster.elect(0, &[0, 1, 2]);
    cluster.run(50);
    let new = cluster.stream(2, 0);
    cluster.deliver_everything();
    cluster.settle();
    assert!(new > old && cluster.stream(2, 0) == new);
    assert_eq!(cluster.node(2).ends, [(0, Side::Consumer, EndReason::EpochChanged)]);
}

#[test]
fn former_actives_are_sent_no_acknowledgements() {
    let mut cluster = Cluster::new(1);
    for successor in [1, 2] {
        // Node 3 owes the outgoing active an acknowledgement.
        cluster.edit(0, |entry| entry.learners = [3].into_iter().collect());
        cluster.settle();
        cluster.node(3).is_disk_stalled = true;
        let seqno = cluster.commit(0, "seat=ada");
        assert_eq!(cluster.position(3, 0).seqno, seqno);
        assert_eq!(cluster.elect(0, &[successor, 0]), successor);
        cluster.transcript.clear();
        cluster.node(3).is_disk_stalled = false;
        cluster.commit(0, "seat=bob");
        cluster.settle();
        let mut acks = cluster.transcript.iter().filter(|it| matches!(it.message, Message::Ack(_)));
        assert!(acks.clone().any(|ack| ack.from == 3) && acks.all(|ack| ack.to == successor));
    }
}

#[test]
fn a_newer_link_replaces_one_that_is_still_open() {
    let mut cluster = Cluster::new(3);
    let old = cluster.link(1, 0).link;
    [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| cluster.wire(from, to).is_delayed = true);
    cluster.commit(0, "seat=ada");
    cluster.connect(0, 1);
    cluster.settle();
    assert_ne!(cluster.link(1, 0).link, old);
    assert_eq!((cluster.links_dropped, cluster.on(1).link_statuses().len()), (1, 4));
    assert_eq!((cluster.node(0).ends.len(), cluster.node(1).ends.len()), (3, 3));
    assert_eq!((cluster.link(0, 1).outbound_streams, cluster.link(1, 0).inbound_streams), (3, 3));
}

#[test]
fn an_older_link_whose_hello_arrives_late_loses_without_touching_the_winner() {
    let mut cluster = Cluster::new(3);
    cluster.cut(0, 1);
    cluster.connect(0, 1);
    [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| cluster.wire(from, to).is_delayed = true);
    cluster.connect(0, 1);
    cluster.settle();
    let winner = cluster.link(1, 0).link;
    cluster.node(1).ends.clear();

    cluster.deliver_everything();
    cluster.commit(0, "seat=ada");
    cluster.settle();
    assert_eq!((cluster.links_dropped, cluster.link(1, 0).link), (1, winner));
    assert_eq!(cluster.node(1).ends, []);
}

#[test]
fn a_close_a_role_change_and_an_error_in_any_order_make_one_end() {
    let causes: [fn(&mut Cluster, StreamId); 3] = [
        |cluster, _| cluster.forge_changes(1, 0, (9, 9), &[Record::Prepare(b"a=1")]),
        |cluster, _| cluster.raise_epoch(0),
        |cluster, stream| {
            cluster.forge(1, 0, |out| ToProducer::Ack { synced: 9, credit: 0 }.put(out, 0, stream));
        },
    ];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        for gap in 0..3 {
            let mut cluster = Cluster::new(1);
            let stream = cluster.stream(1, 0);
            for cause in order {
                causes[cause](&mut cluster, stream);
                cluster.run(gap);
            }
            cluster.run(100);
            assert_eq!(ends_on_the_wire(&cluster, 1, stream), 1, "{order:?}, {gap} ms apart");
        }
    }
}
