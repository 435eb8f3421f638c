//! Push-back, on clients that send more than the engine takes or than they read.

use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use braidstream_node::Refusal;
use braidstream_seats::port::Config;

use crate::node::{Client, Node};

/// Sends `count` copies of the line from another thread, which ends when the connection does.
fn flood(client: &Client, line: &str, count: usize) {
    let mut socket = client.0.stream().try_clone().unwrap();
    let requests = format!("{line}\n").repeat(count);
    thread::spawn(move || socket.write_all(requests.as_bytes()));
}

#[test]
fn a_slow_engine_gets_a_bounded_queue_and_every_client_gets_its_turn() {
    const REQUESTS: usize = 6000;
    let node = Node::start();
    let mut clients: Vec<_> = (0..20).map(|_| node.connect()).collect();
    for client in &mut clients {
        // Small replies open a connection's window.
        client.call(&["get k"; 100].join("\n"));
    }
    node.set_paused(true);
    for (id, client) in clients.iter().enumerate() {
        flood(client, &format!("incr {id}"), REQUESTS);
    }
    node.wait_for(|counters| counters.requests_in_flight >= 32_768);
    let queued = node.settled().requests_in_flight;
    assert!(queued < 40_000, "{queued}");

    let mut newcomer = node.connect();
    assert_eq!(newcomer.call("ping"), "PONG");
    node.set_paused(false);
    for client in &mut clients {
        (1..=REQUESTS).for_each(|n| assert_eq!(client.receive(), n.to_string()));
    }
}

#[test]
fn one_connection_cannot_fill_the_engines_queue() {
    let node = Node::start();
    let mut client = node.connect();
    client.call(&["get k"; 100].join("\n"));
    node.set_paused(true);
    flood(&client, "incr n", 1_000_000);
    node.wait_for(|counters| counters.requests_in_flight >= 4096);
    let counters = node.settled();
    assert_eq!(counters.requests_in_flight, 4096);
    assert!(counters.bytes_read < (2 << 20) + 100_000, "{counters:?}");
}

#[test]
fn requests_that_were_held_back_are_dated_from_when_they_came() {
    const REQUESTS: usize = 1000;
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send(&["incr n"; REQUESTS].join("\n"));
    assert!(node.settled().requests_in_flight < REQUESTS as u64);
    let resumed_at = Instant::now();
    node.set_paused(false);
    (1..=REQUESTS).for_each(|n| assert_eq!(client.receive(), n.to_string()));
    assert!(*node.engine.last_arrival.lock().unwrap() < Some(resumed_at));
    client.call("incr n");
    assert!(*node.engine.last_arrival.lock().unwrap() > Some(resumed_at));
}

const BACKLOG_REQUESTS: usize = 20_000;
const WINDOW: usize = 4096;

/// The node has just refused so many of the client's window for their wait, and served the rest of it.
/// The increments behind that window have waited a second in the port.
fn with_a_late_backlog(refused: usize) -> (Node, Client) {
    let node = Node::start();
    let mut client = node.connect();
    // Small replies open its window to the full, so it is known how many go to the node.
    let opening = ["get refused"; 100].join("\n");
    let first = vec!["get refused"; refused].join("\n");
    let backlog = vec!["incr n"; WINDOW - refused + BACKLOG_REQUESTS].join("\n");
    client.call(&opening);
    let partition = node.engine.last_request.lock().unwrap().unwrap().partition;
    node.engine.refusing.lock().unwrap().push((partition, Refusal::Overloaded));
    node.set_paused(true);
    // In batches of their own, so that they are answered first.
    client.send(&first);
    node.wait_for(|it| it.requests == 100 + refused as u64);
    client.send(&backlog);
    let sent = format!("{opening}\n{first}\n{backlog}\n").len() as u64;
    node.wait_for(|it| it.bytes_read == sent && it.requests_in_flight == WINDOW as u64);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(node.connect().call("ping"), "PONG", "the port has read its clock since");
    node.set_paused(false);
    (0..refused).for_each(|_| assert!(client.receive().contains("UNAVAILABLE")));
    (1..=WINDOW - refused).for_each(|n| assert_eq!(client.receive(), n.to_string()));
    (node, client)
}

/// Passed on a few at a time, they would keep all that is behind them late too.
#[test]
fn after_an_overdue_request_the_port_refuses_a_late_backlog_by_itself() {
    let (_node, mut client) = with_a_late_backlog(WINDOW);
    (0..BACKLOG_REQUESTS).for_each(|_| assert!(client.receive().contains("UNAVAILABLE")));
    assert_eq!(client.call("incr n"), "1");
}

/// If clients resend, the next backlog is as late, and the node would take nothing at all.
#[test]
fn a_node_whose_tables_are_idle_takes_a_late_backlog() {
    let (_node, mut client) = with_a_late_backlog(1);
    (WINDOW..WINDOW + BACKLOG_REQUESTS).for_each(|n| assert_eq!(client.receive(), n.to_string()));
}

#[test]
fn a_busy_node_gets_a_backlog_slowly_with_time_to_run_it_and_the_overdue_rest_is_refused() {
    let node = Node::start();
    let (mut client, backlog) = (node.connect(), ["incr n"; BACKLOG_REQUESTS].join("\n"));
    *node.engine.has_enough_requests.lock().unwrap() = true;
    client.send(&backlog);
    node.wait_for(|it| it.bytes_read > backlog.len() as u64);
    let read_at = Instant::now();
    assert_eq!(node.connect().call("incr other"), "1");
    let replies = Vec::from_iter((0..BACKLOG_REQUESTS).map(|_| client.receive()));
    let served = replies.iter().zip(1..).take_while(|(it, n)| **it == n.to_string()).count();
    assert!((512..BACKLOG_REQUESTS).contains(&served), "{served} were served");
    assert!(replies[served..].iter().all(|it| it.contains("UNAVAILABLE")));
    assert!(*node.engine.last_arrival.lock().unwrap() > Some(read_at + Duration::from_millis(100)));
}

#[test]
fn a_backlog_is_refused_in_time_while_others_requests_fill_the_node() {
    let node = Node::start();
    let mut clients = Vec::from_iter((0..9).map(|_| node.connect()));
    for client in &mut clients {
        client.call(&["get k"; 100].join("\n"));
    }
    let last = clients.pop().unwrap();
    node.set_paused(true);
    clients.iter().for_each(|client| flood(client, "get k", WINDOW));
    node.wait_for(|it| it.requests_in_flight == 8 * WINDOW as u64);
    flood(&last, "incr n", 2_000);
    node.wait_for(|it| it.requests == 900 + 8 * WINDOW as u64 + 2_000);
    assert!(node.settled().requests_in_flight < 8 * WINDOW as u64 + 500);
}

/// Sockets do not hold this much, and what waits in the sender's cannot be dated.
#[test]
fn a_stalled_pipeline_has_its_own_date_to_its_end_and_so_has_what_follows_it() {
    const REQUESTS: usize = 18_000;
    let (node, line) = (Node::start(), format!("set k {}", "v".repeat(100)));
    // Returns when the stall began and ended, and the date of the last request.
    let stall = |time, has_follower| {
        let (mut client, before) = (node.connect(), node.port.counters().bytes_read);
        node.set_paused(true);
        flood(&client, &line, REQUESTS);
        node.wait_for(|it| it.bytes_read - before >= (REQUESTS * (line.len() + 1)) as u64);
        node.settled();
        let stalled_at = Instant::now();
        if has_follower {
            client.send(&line);
        }
        std::thread::sleep(time);
        let resumed_at = Instant::now();
        node.set_paused(false);
        (0..REQUESTS + usize::from(has_follower)).for_each(|_| assert_eq!(client.receive(), "OK"));
        (stalled_at, resumed_at, node.engine.last_arrival.lock().unwrap().unwrap())
    };
    let (stalled_at, _, date) = stall(Duration::ZERO, true);
    assert!(date > stalled_at);

    // Waits for its turns do not count, so the date may move by as long as the pipeline takes to end.
    // Only a stall that is longer than that tells such a date from a new one.
    let mut time = Duration::from_millis(200);
    loop {
        let (stalled_at, resumed_at, date) = stall(time, false);
        let latest = stalled_at + resumed_at.elapsed();
        assert!(date <= latest, "it is dated {:?} after the stall began", date - stalled_at);
        if latest < resumed_at {
            break;
        }
        time = 2 * (latest - stalled_at);
    }
}

#[test]
fn a_transaction_that_came_in_one_piece_is_answered_in_one_piece() {
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send("multi\nincr n\nexec");
    assert_eq!(node.settled().bytes_written, 0);
    assert_eq!(node.connect().call("multi\nincr n"), "OK | QUEUED");
    node.set_paused(false);
    assert_eq!([(); 3].map(|()| client.receive()), ["OK", "QUEUED", "[1]"]);
}

#[test]
fn a_client_may_write_a_long_pipeline_before_it_reads() {
    let node = Node::start();
    let (mut client, word) = (node.connect(), "w".repeat(1000));
    client.send(&format!("echo {word}\n").repeat(30_000));
    (0..30_000).for_each(|_| assert!(client.receive() == word));
}

#[test]
fn a_client_that_does_not_read_is_held_back_and_then_closed() {
    let node = Node::start();
    let (mut bystander, deaf) = (node.connect(), node.connect());
    bystander.0.call(&["set", "k", &"v".repeat(100_000)]).unwrap();
    flood(&deaf, "get k", 100_000);
    node.wait_for(|counters| counters.requests > 600);
    let served = node.settled().requests;
    assert!(served < 1500, "{served} replies of 100 kB are buffered");
    assert_eq!(bystander.call("incr n"), "1");
    node.wait_for(|counters| counters.connections_evicted == 1 && counters.connections == 1);
}

#[test]
fn clients_that_do_not_read_share_one_budget_and_others_are_still_served() {
    let node = Node::with(Config { threads: 3, ..crate::node::config() });
    let (mut bystander, value) = (node.connect(), "v".repeat(4000));
    bystander.0.call(&["set", "k", &value]).unwrap();
    let deaf: Vec<_> = (0..12).map(|_| node.connect()).collect();
    deaf.iter().for_each(|client| flood(client, "get k", 100_000));
    node.wait_for(|counters| counters.requests > 20_000);
    let counters = node.settled();
    assert!(counters.requests * 4000 - counters.bytes_written < 128 << 20, "{counters:?}");
    assert_eq!(counters.connections_evicted, 0, "holding them back was enough");
    flood(&bystander, "get k", 20_000);
    (0..20_000).for_each(|_| assert!(bystander.receive() == value));
}

#[test]
fn requests_that_never_end_cannot_outgrow_the_budget() {
    let node = Node::with(Config { threads: 3, ..crate::node::config() });
    let start = format!("*2\r\n$4\r\necho\r\n$8000000\r\n{}", "w".repeat(7_000_000));
    let mut bystander = node.connect();
    let hoarders: Vec<_> = (0..40).map(|_| node.connect()).collect();
    hoarders.iter().for_each(|client| flood(client, &start, 1));
    node.wait_for(|counters| counters.connections_evicted >= 20);
    assert_eq!(bystander.call("incr n"), "1");
}

#[test]
fn long_requests_wait_in_their_sockets_until_there_is_room() {
    check_that_long_requests_wait(|client, request| flood(client, request, 1));
}

#[test]
#[ignore = "its senders must not be held up for longer than they mean to"]
fn long_requests_also_wait_for_senders_that_halt_for_moments() {
    check_that_long_requests_wait(|client, request| {
        let (mut socket, request) =
            (client.0.stream().try_clone().unwrap(), format!("{request}\n"));
        thread::spawn(move || {
            request.as_bytes().chunks(1_000_000).try_for_each(|piece| {
                thread::sleep(Duration::from_millis(10));
                socket.write_all(piece)
            })
        });
    });
}

fn check_that_long_requests_wait(send: impl Fn(&Client, &str)) {
    let node = Node::with(Config { threads: 2, ..crate::node::config() });
    let request = format!("*3\r\n$3\r\nset\r\n$1\r\nk\r\n$8000000\r\n{}\r", "w".repeat(8_000_000));
    let mut bystander = node.connect();
    let mut writers: Vec<_> = (0..40).map(|_| node.connect()).collect();
    node.set_paused(true);
    writers.iter().for_each(|client| send(client, &request));
    node.wait_for(|counters| counters.requests_in_flight >= 2);
    let counters = node.settled();
    assert!(counters.bytes_read < 128 << 20, "{counters:?}");
    assert_eq!(bystander.call("ping"), "PONG");
    node.set_paused(false);
    writers.iter_mut().for_each(|client| assert_eq!(client.receive(), "OK"));
}

/// Their beginnings take over half of the budget. Returns them, and the rest of each one's value.
fn begin_slow_uploads(node: &Node) -> (Vec<Client>, Vec<u8>) {
    const UPLOADS: usize = 36;
    const BEGINNING: usize = 1_900_000;
    let upload = format!("*3\r\n$3\r\nset\r\n$1\r\nk\r\n$2000000\r\n{}", "w".repeat(2_000_000));
    let (beginning, rest) = upload.as_bytes().split_at(BEGINNING);
    let mut uploaders: Vec<_> = (0..UPLOADS).map(|_| node.connect()).collect();
    uploaders.iter_mut().for_each(|client| client.0.send_raw(beginning).unwrap());
    node.wait_for(|counters| counters.bytes_read >= (UPLOADS * BEGINNING) as u64);
    (uploaders, rest.to_vec())
}

/// As a backlog it would get one read for each pass through all of an overloaded node's pipelines.
#[test]
fn a_lone_long_request_does_not_queue_with_the_backlogs() {
    let node = Node::start();
    // With memory short, nothing is read ahead.
    let (mut writer, _uploads) = (node.connect(), begin_slow_uploads(&node));
    assert_eq!(writer.call("ping"), "PONG");
    *node.engine.backlog_rounds.lock().unwrap() = 0;
    writer.0.send(&["set", "k", &"v".repeat(3_000_000)]).unwrap();
    assert_eq!(writer.receive(), "OK");
    let rounds = *node.engine.backlog_rounds.lock().unwrap();
    assert!(rounds < 5, "it was read in {rounds} rounds for backlogs");
}

#[test]
fn a_transaction_behind_its_watch_does_not_wait_with_the_backlogs() {
    let node = Node::start();
    let mut buyer = node.connect();
    buyer.send("watch seat\nmulti\nset seat ada\nexec");
    assert_eq!([(); 4].map(|()| buyer.receive()), ["OK", "OK", "QUEUED", "[OK]"]);
    assert_eq!(*node.engine.backlog_rounds.lock().unwrap(), 0);
}

#[test]
fn long_requests_that_are_answered_delay_nobody_though_their_pipeline_is_still_open() {
    let node = Node::start();
    let (mut loader, mut writer, _uploads) =
        (node.connect(), node.connect(), begin_slow_uploads(&node));
    loader.call("get stuck");
    let stuck = node.engine.last_request.lock().unwrap().map(|it| it.partition);
    *node.engine.ignored.lock().unwrap() = stuck;
    let mut set = |key, bytes| loader.0.send(&["set", key, &"v".repeat(bytes)]).unwrap();
    (0..32).for_each(|_| set("stuck", 100_000));
    (0..3).for_each(|_| set("long", 3_000_000));
    node.wait_for(|counters| (counters.requests, counters.requests_in_flight) == (36, 32));

    let began = Instant::now();
    writer.0.send(&["set", "other", &"v".repeat(300_000)]).unwrap();
    assert_eq!(writer.receive(), "OK");
    assert!(began.elapsed() < Duration::from_secs(2), "it took {:?}", began.elapsed());
}

#[test]
fn slow_uploads_delay_no_other_long_request_and_are_dated_from_their_end() {
    let node = Node::start();
    let (mut uploaders, rest) = begin_slow_uploads(&node);
    let (mut writer, value) = (node.connect(), "v".repeat(300_000));
    for piece in rest.chunks(10_000) {
        uploaders.iter_mut().for_each(|client| client.0.send_raw(piece).unwrap());
        let began = Instant::now();
        writer.0.send(&["set", "other", &value]).unwrap();
        assert_eq!(writer.receive(), "OK");
        assert!(began.elapsed() < Duration::from_secs(2), "it took {:?}", began.elapsed());
    }
    node.settled();
    for client in &mut uploaders {
        let ended_at = Instant::now() - Duration::from_millis(100);
        assert_eq!(client.call("\r"), "OK");
        assert!(*node.engine.last_arrival.lock().unwrap() > Some(ended_at));
    }
}

#[test]
fn queued_scripts_count_by_their_length_and_not_by_their_names() {
    let node = Node::start();
    let (mut bystander, script) = (node.connect(), format!("return 1 --{}", "x".repeat(60_000)));
    let calls = Vec::from_iter((0..250).map(|number| {
        bystander.0.send(&["script", "load", &format!("{script}{number}")]).unwrap();
        format!("evalsha {} 0", bystander.receive())
    }));
    let call = &calls[0];
    // Each queues 15 MB, so the budget has room for eight.
    let mut queues: Vec<_> = (0..20).map(|_| node.connect()).collect();
    queues.iter_mut().for_each(|client| assert_eq!(client.call("multi"), "OK"));
    queues.iter().for_each(|client| flood(client, &calls.join("\n"), 1));
    node.wait_for(|counters| counters.connections_evicted >= 12);
    assert_eq!(bystander.call(&format!("multi\n{call}\nexec")), "OK | QUEUED | [1]");
}
