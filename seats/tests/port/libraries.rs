//! Replies that keep a cluster library from missing keys, or from repeating writes.

use braidstream_node::Refusal;
use braidstream_seats::port::partition_of;
use braidstream_seats::resp::key_slot;

use crate::node::{Client, Node, PARTITIONS, topology};

const ON_ALL_KEYS: [&str; 4] = ["keys *", "scan 0", "dbsize", "flushall"];

fn library(node: &Node, name: &str) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call(&format!("client setinfo lib-name {name}")), "OK");
    client
}

/// Node 1 serves this many partitions from now on.
fn give_away(node: &Node, partitions: usize) {
    let actives = Vec::from_iter((0..PARTITIONS).map(|it| u32::from(it < partitions)));
    node.port.set_topology(topology(&actives));
}

fn refuse_jobs(node: &Node, refusal: Refusal) {
    let partition = partition_of(key_slot(b"jobs"), PARTITIONS);
    *node.engine.refusing.lock().unwrap() = vec![(partition, refusal)];
}

#[test]
fn a_library_that_may_not_know_a_node_cannot_list_or_flush() {
    let node = Node::start();
    let mut client = library(&node, "ioredis");
    give_away(&node, 1);
    for command in ON_ALL_KEYS {
        assert!(client.call(command).contains("use a new client"), "{command}");
    }
}

#[test]
fn a_library_is_told_once_of_a_move_that_came_just_before_this_nodes_turn() {
    let node = Node::start();
    give_away(&node, 1);
    for (round, command) in ON_ALL_KEYS.into_iter().enumerate() {
        give_away(&node, round + 2);
        let mut client = library(&node, "redis-py");
        client.call("cluster slots");
        assert!(client.call(command).contains("start again on every node"), "{command}");
        assert!(!client.call(command).starts_with('-'), "{command}");
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_nameless_client_that_may_not_know_a_node_cannot_list() {
    let node = Node::start();
    let mut client = node.connect();
    client.call("cluster slots");
    give_away(&node, 1);
    assert!(client.call("keys *").starts_with('-'), "known bug: it is not told of node 1");
}

#[test]
fn a_flush_stops_when_its_client_is_killed() {
    let node = Node::start();
    let (mut flusher, mut other) = (node.connect(), node.connect());
    (0..500).for_each(|n| assert_eq!(other.call(&format!("set k{n} v")), "OK"));
    let id = flusher.call("client id");
    node.wait_for(|counters| counters.requests_in_flight == 0);
    node.set_paused(true);
    flusher.send("flushall");
    node.wait_for(|counters| counters.requests_in_flight > 0);
    assert_eq!(other.call(&format!("client kill id {id}")), "1");
    node.set_paused(false);
    node.wait_for(|counters| counters.requests_in_flight == 0);
    assert_ne!(other.call("dbsize"), "0");
}

#[test]
fn a_library_that_resends_whole_pipelines_is_not_told_to() {
    let node = Node::start();
    give_away(&node, 1);
    let mut rust = library(&node, "redis-rs");
    refuse_jobs(&node, Refusal::Overloaded);
    node.set_paused(true);
    rust.send("rpush jobs 1\nrpush jobs 2");
    node.wait_for(|counters| counters.requests_in_flight == 2);
    node.set_paused(false);
    assert!([rust.receive(), rust.receive()].iter().all(|it| it.contains("of its pipeline")));

    refuse_jobs(&node, Refusal::Moved(1));
    assert!(rust.call("rpush jobs 1\nrpush jobs 2").starts_with("-MOVED"), "nothing was applied");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_pipeline_whose_rest_is_delayed_across_a_move_is_not_resent() {
    let node = Node::start();
    give_away(&node, 1);
    let mut rust = library(&node, "redis-rs");
    assert_eq!(rust.call("rpush jobs 1"), "1");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(!rust.call("rpush jobs 2").starts_with("-MOVED"), "known bug: job 1 is resent");
}
