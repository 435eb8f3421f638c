//! A crowd's pipelines leave room for a client that sends little.

use crate::node::Node;

#[test]
fn thousands_of_pipelines_do_not_shut_a_buyer_out() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let node = Node::start();
    let mut crowd = Vec::from_iter((0..2_000).map(|_| node.connect()));
    let mut buyer = node.connect();
    for client in crowd.iter_mut().chain([&mut buyer]) {
        // Small replies open a connection's window.
        client.call(&["get k"; 100].join("\n"));
    }
    node.set_paused(true);
    crowd.iter_mut().for_each(|client| client.send(&["incr n"; 200].join("\n")));
    // The thread's room, and its reserve.
    node.wait_for(|counters| counters.requests_in_flight >= 2 * 32_768);
    let before = node.settled().requests_in_flight;
    buyer.send("set seat ada");
    let after = node.settled().requests_in_flight;
    node.set_paused(false);
    assert_eq!(buyer.receive(), "OK");
    assert!(after > before, "one write waits in the port behind a whole crowd");
}
