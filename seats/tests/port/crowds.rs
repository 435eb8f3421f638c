//! A crowd's pipelines leave room for a client that sends little.

use braidstream_runtime::ClientPort;

use crate::node::{Client, Node, PARTITIONS, make_room_for_a_crowd};

#[test]
fn thousands_of_pipelines_do_not_shut_a_buyer_out() {
    let _turn = make_room_for_a_crowd();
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
    let mut held_bytes = || held_bytes(&mut asker, &question);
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

#[test]
fn a_crowd_that_counts_the_keys_asks_the_partitions_in_rounds() {
    let _turn = make_room_for_a_crowd();
    let node = Node::start();
    let mut crowd = Vec::from_iter((0..600).map(|_| node.connect()));
    (0..300).for_each(|key| assert_eq!(crowd[0].call(&format!("set {key} v")), "OK"));
    node.set_paused(true);
    crowd.iter_mut().for_each(|client| client.send("dbsize"));
    node.wait_for(|counters| counters.requests >= 300 + 600);
    let open = node.settled().requests_in_flight;
    node.set_paused(false);
    assert!(crowd.iter_mut().all(|client| client.receive() == "300"));
    // The thread's room, and a short round for each.
    assert!(open <= 32_768 + 600 * 4, "{open} requests were open at once");
}

#[test]
fn the_keys_that_a_listing_has_found_count_as_its_clients_memory() {
    let node = Node::start();
    let (mut lister, mut asker) = (node.connect(), node.connect());
    (0..400).for_each(|key| assert_eq!(asker.call(&format!("set {key:04000} v")), "OK"));
    let question = format!("client list id {}", lister.call("client id"));
    *node.engine.withheld.lock().unwrap() = Some(Vec::new());
    lister.send("keys *");
    // The count and the first round of the scan are answered, and the last round is not.
    for wanted in [PARTITIONS, 64] {
        let withheld = || node.engine.withheld.lock().unwrap();
        node.wait_for(|_| withheld().as_ref().unwrap().len() >= wanted);
        let answers = withheld().replace(Vec::new()).unwrap();
        node.port.deliver(0, answers);
    }
    let asker = std::cell::RefCell::new(asker);
    node.wait_for(|_| held_bytes(&mut asker.borrow_mut(), &question) > 400 * 4_000 / 2);
}

fn held_bytes(asker: &mut Client, question: &str) -> usize {
    let line = asker.call(question);
    line.split("tot-mem=").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap()
}
