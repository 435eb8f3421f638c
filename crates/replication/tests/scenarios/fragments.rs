//! Long parts cross a link in fragments.

use braidstream_replication::wire::{Data, EndReason, Fragment, Lane, put_data};
use braidstream_replication::{Settings, Side};

use crate::harness::{Cluster, Message, small_settings};

fn large(key: &str) -> String {
    format!("{key}={}", "v".repeat(20_000))
}

#[test]
fn a_stream_that_ends_among_its_fragments_leaves_the_lane_to_the_next() {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|partition| _ = cluster.propose(partition, &large("map")));
    cluster.run(2);
    assert!(cluster.count(0, 1, Message::Fragment) > 0 && cluster.position(1, 0).seqno == 1);
    assert_eq!(cluster.elect(0, &[1, 2]), 1);
    cluster.settle();
    assert_eq!((cluster.text(2, 0), cluster.text(2, 1)), (String::new(), large("map")));
    assert!(cluster.node(1).ends.iter().all(|(.., reason)| !reason.is_violation()));
}

#[test]
fn a_snapshot_s_fragments_get_their_credit_back_without_waiting_for_a_ping() {
    let settings = Settings { link_window_bytes: 1 << 20, ..small_settings() };
    let mut cluster = Cluster::with_settings(1, settings);
    cluster.cut(0, 2);
    cluster.commit(0, &large("map"));
    cluster.run(200);
    cluster.connect(0, 2);
    let began = cluster.now;
    cluster.settle();
    assert!(cluster.count(0, 2, Message::Fragment) > 15 && cluster.now - began < 200);
}

#[test]
fn a_snapshot_that_is_cut_among_a_chunk_s_fragments_resumes() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    ["a", "b", "c"].into_iter().for_each(|key| _ = cluster.commit(0, &large(key)));
    cluster.run(200);
    cluster.connect(0, 2);
    cluster.run_until(|it| it.count(0, 2, Message::Fragment) > 30);
    cluster.cut(0, 2);
    cluster.connect(0, 2);
    cluster.settle();
    assert_eq!(cluster.count(0, 2, Message::SnapshotStart { since: 1 }), 1);
}

#[test]
fn a_bad_fragment_ends_only_its_stream() {
    let notice = |partition, stream| {
        let mut part = Vec::new();
        put_data(
            &mut part,
            partition,
            stream,
            &Data::Changes { after: 1, commit: 1, records: &[] },
        );
        part
    };
    for case in 0..5 {
        let mut cluster = Cluster::new(2);
        let (stream, other) = (cluster.stream(2, 0), cluster.stream(2, 1));
        let (own, foreign) = (notice(0, stream), notice(1, other));
        let (offset, length, bytes) = match case {
            0 => (1, own.len(), &own[1..]),
            1 => (0, own.len() - 1, &own[..]),
            2 => (0, usize::MAX, &own[..]),
            3 => (0, own.len() - 1, &own[1..]),
            _ => (0, foreign.len(), &foreign[..]),
        };
        let fragment = Fragment { lane: Lane::Changes, offset, length, bytes };
        cluster.node(2).ends.clear();
        cluster.forge(0, 2, |out| fragment.put(out, 0, stream));
        cluster.commit(0, &large("map"));
        cluster.settle();
        assert_eq!(cluster.node(2).ends, [(0, Side::Consumer, EndReason::Undecodable)], "{case}");
        assert_eq!(cluster.links_dropped, 0);
    }
}
