//! A copy without room takes a snapshot only if its partition goes on needing it (rule D2).

use braidstream_replication::Millis;

use crate::harness::Cluster;

/// Node 2 needs a snapshot, and has no room for it.
fn declining() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    cluster.overflow_memory(0);
    cluster.node(0).replicator.state_mut(0).memory_bytes = 1 << 20;
    cluster.node(2).replicator.state_mut(0).lacks_memory = true;
    cluster.connect(0, 2);
    cluster
}

fn stall(cluster: &mut Cluster, length: Millis, then_well_for: Millis) {
    cluster.node(0).replicator.set_unreliable(vec![1]);
    cluster.run(length);
    cluster.node(0).replicator.set_unreliable(Vec::new());
    cluster.run(then_well_for);
}

#[test]
fn a_copy_without_room_stays_behind_through_stalls_that_pass_but_not_one_that_lasts() {
    let mut cluster = declining();
    (0..5).for_each(|_| stall(&mut cluster, 2_800, 1_300));
    assert_eq!(cluster.text(2, 0), "");
    stall(&mut cluster, 4_300, 0);
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
}

#[test]
fn a_copy_without_room_catches_up_beside_one_that_stalls_at_every_sync() {
    let mut cluster = declining();
    (0..4).for_each(|_| stall(&mut cluster, 1_750, 750));
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
}
