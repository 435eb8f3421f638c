//! A copy takes a batch of changes that expand in pieces, as its state has room (rule D2).

use braidstream_replication::Side;
use braidstream_replication::wire::{EndReason, Record};

use crate::harness::Cluster;

/// Node 2's state gets room for one more such change.
fn make_room(cluster: &mut Cluster) {
    let state = cluster.node(2).replicator.state_mut(0);
    state.expansion_limit = Some(state.expanded_bytes + 1);
    cluster.node(2).replicator.handle_state_ready(0);
    cluster.run(5);
}

#[test]
fn no_piece_commits_what_a_later_one_aborts() {
    let mut cluster = Cluster::new(1);
    cluster.wire(0, 2).is_blocked = true;
    cluster.commit(0, "a=!");
    cluster.wire(0, 1).is_blocked = true;
    ["b=!", "c=!"].into_iter().for_each(|change| _ = cluster.propose(0, change));
    assert!(cluster.node(0).replicator.abort_pending(0));
    cluster.wire(0, 1).is_blocked = false;
    ["d=!", "e=1"].into_iter().for_each(|change| _ = cluster.commit(0, change));

    cluster.node(2).replicator.state_mut(0).expansion_limit = Some(0);
    cluster.deliver_everything();
    cluster.run(100);
    assert_eq!(cluster.position(2, 0).seqno, 1);
    for (last, text) in [(2, "a=!"), (3, "a=!"), (4, "a=!"), (7, "a=! d=! e=1")] {
        make_room(&mut cluster);
        assert_eq!((cluster.position(2, 0).seqno, &cluster.text(2, 0)[..]), (last, text));
    }
    cluster.settle();
}

#[test]
fn no_piece_of_a_bad_batch_is_taken() {
    let mut cluster = Cluster::new(1);
    cluster.forge_changes(2, 0, (1, 9), &[Record::Prepare(b"a=!"), Record::Prepare(b"b=!")]);
    cluster.run(10);
    assert_eq!((cluster.position(2, 0).seqno, &cluster.text(2, 0)[..]), (1, ""));
    assert!(cluster.node(2).ends.contains(&(0, Side::Consumer, EndReason::CommitWithoutPrepare)));
}
