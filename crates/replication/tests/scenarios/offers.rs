//! A copy without room takes a snapshot only if its partition goes on needing it (rule D2).

use crate::harness::Cluster;

#[test]
fn a_copy_without_room_stays_behind_through_stalls_that_pass_but_not_one_that_lasts() {
    let mut cluster = Cluster::new(1);
    cluster.cut(0, 2);
    cluster.overflow_memory(0);
    cluster.node(0).replicator.state_mut(0).memory_bytes = 1 << 20;
    cluster.node(2).replicator.state_mut(0).lacks_memory = true;
    cluster.connect(0, 2);
    for _ in 0..5 {
        cluster.node(0).replicator.set_unreliable(vec![1]);
        cluster.run(2_800);
        cluster.node(0).replicator.set_unreliable(Vec::new());
        cluster.run(1_300);
        assert_eq!(cluster.text(2, 0), "");
    }
    cluster.node(0).replicator.set_unreliable(vec![1]);
    cluster.run(4_300);
    assert_eq!(cluster.text(2, 0), cluster.text(0, 0));
}
