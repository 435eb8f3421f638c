//! What clients are told about the cluster.

use braidstream_seats::port::{Topology, partition_of, slots_of};

use crate::node::{Node, topology};

/// The reply, with each node shown as `n` and its id.
fn listing(node: &Node, command: &str) -> String {
    (0..3).fold(node.connect().call(command), |reply, id| {
        let name = format!("{id:08x}").repeat(5);
        let entry = format!("[127.0.0.1 700{id} {name} []]");
        reply.replace(&entry, &format!("n{id}")).replace(&name, &format!("n{id}"))
    })
}

#[test]
fn partitions_tile_the_slots_whatever_their_number() {
    for partitions in [1, 2, 3, 7, 100, 4096, 5000, 16_383, 16_384] {
        let mut next_slot = 0;
        for partition in 0..partitions as u16 {
            let slots = slots_of(partition, partitions);
            assert!(*slots.start() == next_slot && !slots.is_empty());
            next_slot = slots.end() + 1;
            assert!(slots.into_iter().all(|slot| partition_of(slot, partitions) == partition));
        }
        assert_eq!(next_slot, 16_384);
    }
}

#[test]
fn only_cluster_copies_lists_replicas_and_adjacent_ranges_merge() {
    let node = Node::start();
    let mut map = topology(&[0, 0, 1, 0]);
    map.placements[1].replicas = [2].into_iter().collect();
    node.port.set_topology(map);
    assert_eq!(listing(&node, "cluster slots"), "[[0 8191 n0] [8192 12287 n1] [12288 16383 n0]]");
    assert_eq!(
        listing(&node, "cluster copies"),
        "[[0 4095 n0 n1 n2] [4096 8191 n0 n2] [8192 12287 n1 n2 n0] [12288 16383 n0 n1 n2]]"
    );
    assert_eq!(
        listing(&node, "cluster nodes"),
        "n0 127.0.0.1:7000@0 myself,master - 0 0 7 connected 0-8191 12288-16383\n\
         n1 127.0.0.1:7001@0 master - 0 0 7 connected 8192-12287\n\
         n2 127.0.0.1:7002@0 master - 0 0 7 connected\n"
    );
    assert!(listing(&node, "cluster shards").contains("[slots [8192 12287] nodes [[id n1 "));
    assert_eq!(listing(&node, "cluster myid\ncluster keyslot foo"), "n0 | 12182");
}

#[test]
fn an_election_leaves_no_slot_uncovered() {
    let node = Node::start();
    let mut map = topology(&[0, 1]);
    node.port.set_topology(map.clone());
    map.members[1].alive = false;
    (map.placements[1].active, map.placements[1].replicas) =
        (None, [2, 0, 1].into_iter().collect());
    for _ in 0..2 {
        node.port.set_topology(map.clone());
        assert_eq!(listing(&node, "cluster slots"), "[[0 8191 n0] [8192 16383 n1]]");
    }
    let info = listing(&node, "cluster info");
    assert!(info.contains("cluster_state:ok") && info.contains("cluster_slots_fail:8192"));
    map.placements[1].active = Some(2);
    node.port.set_topology(map);
    assert_eq!(listing(&node, "cluster slots"), "[[0 8191 n0] [8192 16383 n2]]");
}

#[test]
fn a_node_without_a_map_says_so() {
    let node = Node::start();
    node.port.set_topology(Topology::default());
    let listings = ["cluster slots", "cluster copies", "cluster shards", "cluster nodes"];
    for command in listings.into_iter().chain(["dbsize", "scan 0"]) {
        assert!(listing(&node, command).starts_with("-CLUSTERDOWN"), "{command}");
    }
    assert_eq!(listing(&node, "wait 1 0"), "0");
    assert!(listing(&node, "cluster info").contains("cluster_state:fail"));
}

#[test]
fn wait_counts_only_the_copies_that_any_majority_must_include() {
    let node = Node::start();
    for (replicas, expected) in [(0, "0 | [1 0]"), (1, "1 | [1 1]"), (2, "1 | [0 1]")] {
        let mut map = topology(&[0]);
        map.placements[0].replicas.truncate(replicas);
        node.port.set_topology(map);
        assert_eq!(node.connect().call("wait 2 0\nwaitaof 1 2 0"), expected);
    }
}
