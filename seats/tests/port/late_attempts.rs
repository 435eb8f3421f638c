//! A command's later steps, and their dates, from which the node counts its time limit.

use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_node::Refusal;
use braidstream_runtime::ClientPort;
use braidstream_seats::resp::key_slot;

use crate::node::{Node, PARTITIONS, topology};

fn last_arrival(node: &Node) -> Instant {
    node.engine.last_arrival.lock().unwrap().unwrap()
}

#[test]
fn a_write_behind_a_flush_is_dated_from_the_end_of_the_flush() {
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send("flushall\nset seat ada");
    node.wait_for(|it| it.requests_in_flight > 0);
    sleep(Duration::from_millis(500));
    let resumed_at = Instant::now();
    node.set_paused(false);
    assert_eq!([client.receive(), client.receive()], ["OK", "OK"]);
    assert!(last_arrival(&node) > resumed_at, "the flush uses up the write's time");
}

#[test]
fn each_step_of_a_listing_has_its_own_date() {
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send("dbsize\nkeys *");
    node.wait_for(|it| it.requests_in_flight > 0);
    sleep(Duration::from_millis(100));
    let while_it_waited = Instant::now();
    sleep(Duration::from_millis(100));
    node.set_paused(false);
    assert_eq!([client.receive(), client.receive()], ["0", "[]"]);
    assert!(last_arrival(&node) > while_it_waited, "its later steps would be refused as overdue");
}

#[test]
fn no_attempt_of_a_blocking_read_is_dated_after_its_timeout() {
    let node = Node::start();
    let [mut worker, mut producer] = [(); 2].map(|()| node.connect());
    let withheld = || node.engine.withheld.lock().unwrap();
    *withheld() = Some(Vec::new());
    worker.send("blpop jobs 0.05");
    node.wait_for(|_| withheld().iter().flatten().count() == 1);
    producer.send("rpush jobs first");
    node.wait_for(|_| withheld().iter().flatten().count() == 2);
    sleep(Duration::from_millis(100));
    let (past_the_timeout, answers) = (Instant::now(), withheld().take().unwrap());
    node.port.deliver(0, answers);
    assert_eq!([producer.receive(), worker.receive()], ["1", "[jobs first]"]);
    assert!(last_arrival(&node) < past_the_timeout, "it gets a whole new time limit");
}

/// This engine's table never hears that its tenure has ended, like one that waits for a hung disk.
#[test]
fn a_blocked_client_is_sent_on_though_its_table_does_not_wake_it() {
    let node = Node::start();
    let mut worker = node.connect();
    worker.send("blpop jobs 0");
    node.wait_for(|it| it.blocked == 1);
    let partition = node.engine.last_request.lock().unwrap().unwrap().partition;
    node.engine.refusing.lock().unwrap().push((partition, Refusal::Moved(1)));
    node.port.set_topology(topology(&[1; PARTITIONS]));
    assert_eq!(worker.receive(), format!("-MOVED {} 127.0.0.1:7001", key_slot(b"jobs")));
}
