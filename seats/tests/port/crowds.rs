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

#[test]
fn a_connection_that_has_gone_quiet_gives_its_buffers_back() {
    let node = Node::start();
    let (mut quiet, mut asker) = (node.connect(), node.connect());
    let question = format!("client list id {}", quiet.call("client id"));
    let mut held_bytes = || {
        let line = asker.call(&question);
        line.split("tot-mem=").nth(1).unwrap().split(' ').next().unwrap().parse::<usize>().unwrap()
    };
    let echo = format!("echo {}", "x".repeat(12_000));
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(20);
    let check_time =
        || assert!(std::time::Instant::now() < deadline, "its buffers stay as they are");
    while held_bytes() < 12_000 {
        quiet.call(&echo);
        check_time();
    }
    while held_bytes() > 1_000 {
        std::thread::sleep(std::time::Duration::from_millis(50));
        check_time();
    }
}
