//! A copy without room takes a snapshot only if its partition goes on needing it (rule D2).

use braidstream_replication::{Millis, Settings};

use crate::harness::{Cluster, small_settings};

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

/// A stream is offered its snapshot again whenever it has waited for credit, also near the end.
#[test]
fn no_memory_stays_set_aside_once_a_snapshot_is_in() {
    for more_keys in 0..12 {
        let settings = Settings { catch_up_window_bytes: 16 << 10, ..small_settings() };
        let mut cluster = Cluster::with_settings(1, settings);
        cluster.cut(0, 2);
        cluster.overflow_memory(0);
        for key in 0..more_keys {
            cluster.commit(0, &format!("more{key}={}", "v".repeat(100)));
        }
        cluster.node(0).replicator.state_mut(0).memory_bytes = 1 << 20;
        cluster.connect(0, 2);
        for turn in 0..500 {
            cluster.node(2).is_disk_stalled = turn % 20 != 0;
            cluster.turn();
        }
        cluster.node(2).is_disk_stalled = false;
        cluster.settle();
        assert_eq!(cluster.node(2).replicator.state_mut(0).reserved_bytes, 0, "{more_keys} keys");
    }
}
