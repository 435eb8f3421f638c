//! Connecting, logging in, and the ways in which a connection ends.

use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use braidstream_net::{ClientAccess, ClientCredentials, PortTls};
use braidstream_node::Refusal;
use braidstream_runtime::ClientPort;
use braidstream_seats::port::Config;
use braidstream_seats::resp::{Connection, MAX_VALUE_BYTES, write};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned};

use crate::node::{Client, Node, make_room_for_a_crowd};

fn with_password() -> Node {
    let credentials = ClientCredentials { password: Some("sesame".into()), ..Default::default() };
    Node::with(Config { access: ClientAccess::new(credentials), ..crate::node::config() })
}

#[test]
fn hello_switches_the_protocol_and_reset_undoes_it() {
    let node = Node::start();
    let mut client = node.connect();
    assert_eq!(client.call("hset h f v\nhgetall h"), "1 | [f v]");
    assert!(client.call("HELLO 3 SETNAME ada").contains(" proto=3 "));
    assert_eq!(client.call("hgetall h\nclient getname"), "{f=v} | ada");
    assert_eq!(client.call("hello 4"), "-NOPROTO unsupported protocol version");
    assert_eq!(client.call("reset\nhgetall h\nclient getname"), "RESET | [f v] | Null");
}

#[test]
fn nothing_runs_before_the_password() {
    let node = with_password();
    let mut client = node.connect();
    for command in ["set k v", "ping", "cluster slots", "braid {}", "hello 3", "nonsense"] {
        assert!(client.call(command).starts_with("-NOAUTH"), "{command}");
    }
    for login in ["auth sesam", "auth sesame2", "auth root sesame", "hello 3 auth default x"] {
        assert!(client.call(login).starts_with("-WRONGPASS"), "{login}");
    }
    assert_eq!(client.call("auth sesame\nget k"), "OK | Null");
    assert_eq!(client.call("reset\nget k"), "RESET | -NOAUTH Authentication required.");
    assert!(client.call("hello 3 auth default sesame\nset k v").ends_with("| OK"));
    node.wait_for(|counters| counters.auth_failures == 4);
}

#[test]
fn a_large_request_is_refused_before_the_password_and_served_behind_it() {
    let node = with_password();
    let mut stranger = node.connect();
    stranger.send("*2\r\n$4\r\nauth\r\n$100000\r");
    assert!(stranger.receive().starts_with("-ERR Protocol error"));

    let (mut client, mut pipeline) = (node.connect(), Vec::new());
    write::request(&mut pipeline, &["auth", "sesame"]);
    write::request(&mut pipeline, &["set", "k", &"v".repeat(100_000)]);
    client.0.send_raw(&pipeline).unwrap();
    assert_eq!([client.receive(), client.receive()], ["OK", "OK"]);
}

#[test]
fn a_protocol_error_follows_the_earlier_replies_and_ends_the_connection() {
    let node = Node::start();
    let mut client = node.connect();
    client.send("set k 1\n*1\r\n+ping\r\nset k 2");
    assert_eq!(client.receive(), "OK");
    assert_eq!(client.receive(), "-ERR Protocol error: expected '$', got '+'");
    assert!(client.is_at_end());
    assert_eq!(node.connect().call("get k"), "1");
}

#[test]
fn a_client_that_is_still_sending_an_oversized_value_gets_the_reason() {
    let node = Node::start();
    let mut client = node.connect();
    client.0.send(&["set", "k", &"v".repeat(4 * MAX_VALUE_BYTES)]).unwrap();
    assert!(client.receive().contains("the limit is"));
}

#[test]
fn commands_in_the_body_of_an_http_request_do_not_run() {
    let node = Node::start();
    let mut browser = node.connect();
    browser.send("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nset k v");
    assert!(browser.is_at_end());
    assert_eq!(node.connect().call("get k"), "Null");
}

#[test]
fn quitting_or_closing_the_sending_half_still_delivers_the_replies() {
    let node = Node::start();
    let (mut quitting, mut closing) = (node.connect(), node.connect());
    assert_eq!(quitting.call("incr n\nquit"), "1 | OK");
    closing.send("incr n\nincr n");
    closing.0.stream().shutdown(Shutdown::Write).unwrap();
    assert_eq!([closing.receive(), closing.receive()], ["2", "3"]);
    assert!(quitting.is_at_end() && closing.is_at_end());
    node.wait_for(|counters| counters.connections == 0);
}

#[test]
fn a_late_reply_never_reaches_the_next_connection() {
    let node = Node::start();
    let mut gone = node.connect();
    gone.send("ping");
    node.set_paused(true);
    gone.send("set k v");
    node.wait_for(|counters| counters.requests_in_flight == 1);
    // With PONG unread, this resets the connection.
    drop(gone);
    node.wait_for(|counters| counters.connections == 0);
    let mut next = node.connect();
    next.send("get k");
    node.wait_for(|counters| counters.requests_in_flight == 2);
    node.set_paused(false);
    assert_eq!(next.receive(), "v");
    node.wait_for(|counters| counters.requests_in_flight == 0);
}

#[test]
fn the_connection_limit_is_explained_and_a_freed_place_is_reused() {
    let node = Node::with(Config { max_connections: 2, threads: 2, ..crate::node::config() });
    let mut admitted = vec![node.connect(), node.connect()];
    admitted.iter_mut().for_each(|client| assert_eq!(client.call("ping"), "PONG"));
    assert_eq!(node.connect().call("ping"), "-ERR max number of clients reached");
    admitted.pop();
    node.wait_for(|counters| counters.connections == 1 && counters.connections_refused == 1);
    assert_eq!(node.connect().call("ping"), "PONG");
}

#[test]
fn silent_connections_make_way_for_clients_and_a_full_port_still_hears_operators() {
    let node = Node::with(Config { max_connections: 1, ..crate::node::config() });
    let mut silent: Vec<_> = (0..200).map(|_| node.connect()).collect();
    let mut client = node.connect();
    assert_eq!(client.call("ping"), "PONG");
    assert!(silent[0].is_at_end());
    node.wait_for(|counters| counters.connections <= 33);

    silent.extend((0..200).map(|_| node.connect()));
    let mut operator = node.connect();
    operator.send("braid status");
    node.admin_requests.recv().unwrap().1.send(Ok(b"{}".to_vec()));
    assert_eq!(operator.receive(), "{}");
    assert_eq!(operator.call("get k"), "-ERR max number of clients reached");
    assert_eq!(client.call("ping"), "PONG");
}

#[test]
fn stopping_delivers_the_replies_that_are_owed() {
    let node = Node::start();
    let (mut client, mut idle) = (node.connect(), node.connect());
    node.set_paused(true);
    client.send("incr n\nincr n");
    node.wait_for(|counters| counters.requests_in_flight == 2 && counters.connections == 2);
    let port = node.port.clone();
    let stopping = thread::spawn(move || port.stop());
    assert!(idle.is_at_end());
    node.set_paused(false);
    assert_eq!([client.receive(), client.receive()], ["1", "2"]);
    assert!(client.is_at_end());
    drop(client);
    stopping.join().unwrap();
}

fn begin_stop(node: &Node) -> thread::JoinHandle<()> {
    let (port, mut idle) = (node.port.clone(), node.connect());
    assert_eq!(idle.call("ping"), "PONG");
    let stopping = thread::spawn(move || port.stop());
    assert!(idle.is_at_end());
    stopping
}

#[test]
fn a_stop_that_has_given_up_on_a_pipeline_starts_none_of_its_rest() {
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send(&"incr n\n".repeat(5_000));
    let started = node.settled().requests_in_flight;
    let stopping = begin_stop(&node);
    // A pipeline gets 3 s.
    thread::sleep(Duration::from_secs(4));
    node.set_paused(false);
    let replies = std::iter::from_fn(|| client.0.receive().ok()).count() as u64;
    assert!(replies == started && started < 5_000, "{replies} replies to {started} requests");
    drop(client);
    stopping.join().unwrap();
}

#[test]
fn a_stop_leaves_redis_py_no_reason_to_repeat_a_pipeline_that_is_slow_or_blocks() {
    let node = Node::start();
    let [mut slow, mut blocked] = [(); 2].map(|()| node.connect());
    for client in [&mut slow, &mut blocked] {
        assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    }
    blocked.send("incr m\nblpop jobs 0\nincr m");
    node.wait_for(|counters| counters.blocked == 1);
    node.set_paused(true);
    slow.send(&"incr n\n".repeat(5_000));
    let started = node.settled().requests_in_flight as usize;
    let stopping = begin_stop(&node);
    // A pipeline gets 3 s.
    thread::sleep(Duration::from_secs(4));
    node.set_paused(false);
    for (mut client, applied, sent) in [(blocked, 1, 3), (slow, started, 5_000)] {
        (1..=applied).for_each(|n| assert_eq!(client.receive(), n.to_string()));
        // The one more makes its pool drop the connection.
        (applied..=sent).for_each(|_| assert!(client.receive().starts_with("-UNAVAILABLE")));
        assert!(applied < sent && client.is_at_end());
    }
    stopping.join().unwrap();
}

#[test]
fn a_stop_leaves_redis_py_no_reason_to_repeat_a_pop_that_another_waits_behind() {
    let node = Node::start();
    let [mut piped, mut lone] = [(); 2].map(|()| node.connect());
    for client in [&mut piped, &mut lone] {
        assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    }
    assert_eq!(lone.call("rpush jobs first second"), "2");
    piped.send("blpop jobs 0\nblpop none 0");
    assert!(piped.receive().contains("first"));
    lone.send("blpop none 0");
    node.wait_for(|counters| counters.blocked == 2);
    let stopping = begin_stop(&node);
    (0..2).for_each(|_| assert!(piped.receive().starts_with("-UNAVAILABLE")));
    // A worker that only waits is better off with the close.
    assert!(piped.is_at_end() && lone.is_at_end());
    drop((piped, lone));
    stopping.join().unwrap();
}

#[test]
fn a_stop_answers_the_whole_of_a_pipeline_and_nothing_of_the_next() {
    let node = Node::start();
    let mut client = node.connect();
    node.set_paused(true);
    client.send(&"incr n\n".repeat(2_000));
    assert!(node.settled().requests_in_flight < 2_000);
    let stopping = begin_stop(&node);
    client.send("incr n");
    node.set_paused(false);
    (1..=2_001).for_each(|n| assert_eq!(client.receive(), n.to_string()));
    client.send("incr n\nincr n");
    assert!(client.is_at_end());
    drop(client);
    stopping.join().unwrap();
}

#[test]
fn a_stop_answers_the_whole_of_a_pipeline_that_comes_with_a_long_pause() {
    let node = Node::start();
    let mut client = node.connect();
    client.send("incr n\nincr n");
    node.wait_for(|counters| counters.bytes_written > 0);
    let stopping = begin_stop(&node);
    thread::sleep(Duration::from_secs(1));
    client.send("incr n");
    let replies = std::iter::from_fn(|| client.0.receive().ok()).count();
    drop(client);
    stopping.join().unwrap();
    assert_eq!(replies, 3);
}

fn redis_py_that_has_begun_a_pipeline(node: &Node) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    client.send("incr n\nincr n");
    client
}

#[test]
fn a_stop_answers_redis_pys_pipeline_that_goes_on_after_the_stop_took_it_for_ended() {
    let node = Node::start();
    node.set_paused(true);
    let mut client = redis_py_that_has_begun_a_pipeline(&node);
    node.wait_for(|counters| counters.requests_in_flight > 0);
    let stopping = begin_stop(&node);
    node.set_paused(false);
    assert_eq!([client.receive(), client.receive()], ["1", "2"]);
    // A client that is done finds this unread, and reconnects.
    assert!(client.receive().starts_with("-UNAVAILABLE"));
    for _ in 0..2 {
        thread::sleep(Duration::from_millis(400));
        client.send("incr n");
        assert!(client.receive().starts_with("-UNAVAILABLE"));
    }
    drop(client);
    stopping.join().unwrap();
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_stop_answers_redis_pys_pipeline_that_pauses_after_one_short_command() {
    let node = Node::start();
    let mut client = node.connect();
    assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    node.set_paused(true);
    client.send("incr n");
    node.wait_for(|counters| counters.requests_in_flight > 0);
    let stopping = begin_stop(&node);
    node.set_paused(false);
    assert_eq!(client.receive(), "1");
    let is_closed = client.is_at_end();
    drop(client);
    stopping.join().unwrap();
    assert!(!is_closed, "known bug: the rest gets no reply, so redis-py sends the `INCR` again");
}

#[test]
fn a_stop_does_not_take_the_start_of_redis_pys_first_pipeline_for_a_lone_request() {
    let node = Node::start();
    let mut client = node.connect();
    assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    assert_eq!(client.call(&format!("rpush jobs{}", " job".repeat(2_000))), "2000");
    let stopping = begin_stop(&node);
    thread::sleep(Duration::from_millis(500));
    client.send("llen jobs");
    assert_eq!(client.receive(), "2000");
    drop(client);
    stopping.join().unwrap();
}

/// Whether a stop refuses redis-py's steady requests until its own end, which comes after 8 s.
fn refuses_to_the_end() -> bool {
    let node = Node::start();
    node.set_paused(true);
    let mut client = redis_py_that_has_begun_a_pipeline(&node);
    node.wait_for(|counters| counters.requests_in_flight > 0);
    let (started, stopping) = (std::time::Instant::now(), begin_stop(&node));
    node.set_paused(false);
    assert_eq!([client.receive(), client.receive()], ["1", "2"]);
    while client.0.call(&["SET", "page", &"x".repeat(10_000)]).is_ok() {
        thread::sleep(Duration::from_millis(100));
    }
    let closed_after = started.elapsed();
    drop(client);
    stopping.join().unwrap();
    closed_after > Duration::from_secs(7)
}

#[test]
fn a_stop_does_not_close_redis_pys_pipeline_while_that_keeps_arriving() {
    assert!(refuses_to_the_end());
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_stop_does_not_refuse_a_connection_that_redis_py_keeps_for_longer_than_a_pause() {
    assert!(!refuses_to_the_end(), "known bug: it passes for a pipeline that keeps arriving");
}

#[test]
fn a_stop_answers_what_is_behind_a_pop_that_it_was_too_late_to_withdraw() {
    let node = Node::start();
    let mut worker = node.connect();
    assert_eq!(worker.call("rpush jobs first"), "1");
    let withheld = || node.engine.withheld.lock().unwrap();
    *withheld() = Some(Vec::new());
    worker.send("blpop jobs 0");
    node.wait_for(|_| withheld().iter().flatten().count() == 1);
    let stopping = begin_stop(&node);
    worker.send("llen jobs");
    node.settled();
    let answers = withheld().take().unwrap();
    node.port.deliver(0, answers);
    assert_eq!([worker.receive(), worker.receive()], ["[jobs first]", "0"]);
    drop(worker);
    stopping.join().unwrap();
}

#[test]
fn a_stop_answers_redis_pys_blocking_command_that_came_after_a_pause() {
    let node = Node::start();
    let mut client = redis_py_that_has_begun_a_pipeline(&node);
    assert_eq!([client.receive(), client.receive()], ["1", "2"]);
    client.send("blpop jobs 0");
    node.wait_for(|counters| counters.blocked == 1);
    let stopping = begin_stop(&node);
    assert!(client.receive().starts_with("-UNAVAILABLE"));
    drop(client);
    stopping.join().unwrap();
}

#[test]
fn a_stop_lets_an_open_transaction_end_but_does_not_wait_long_for_it() {
    let node = Node::start();
    let [mut buyer, mut idler] = [(); 2].map(|()| node.connect());
    for client in [&mut buyer, &mut idler] {
        client.send("auth watch any\nwatch seat");
        assert_eq!([client.receive(), client.receive()], ["OK", "OK"]);
    }
    let stopping = begin_stop(&node);
    buyer.send("multi\nset seat ada\nexec");
    assert_eq!([(); 3].map(|()| buyer.receive()), ["OK", "QUEUED", "[OK]"]);
    buyer.send("get seat");
    assert!(buyer.is_at_end());
    // So it was the transaction's end that closed the buyer, and not the end of the wait.
    assert_eq!(idler.call("ping"), "PONG");
    assert!(idler.is_at_end());
    drop((buyer, idler));
    stopping.join().unwrap();
}

#[test]
fn a_stop_does_not_reset_a_client_that_has_yet_to_read_the_reply_to_its_write() {
    let node = Node::start();
    let mut client = node.connect();
    client.send("incr n");
    node.wait_for(|counters| counters.bytes_written > 0);
    let stopping = begin_stop(&node);
    // The first of these would draw a reset, and the second fail.
    for _ in 0..2 {
        thread::sleep(Duration::from_millis(300));
        client.send("get n");
    }
    assert_eq!(client.receive(), "1");
    assert!(client.is_at_end());
    drop(client);
    stopping.join().unwrap();
}

#[test]
fn a_stop_closes_a_blocked_client_with_no_error() {
    let node = Node::start();
    let mut worker = node.connect();
    worker.send("blpop jobs 0");
    node.wait_for(|counters| counters.blocked == 1);
    node.port.stop();
    assert!(worker.is_at_end());
}

#[test]
fn a_node_waits_for_a_library_that_it_has_served_until_that_is_redirected() {
    let node = Node::start();
    let (mut plain, mut library) = (node.connect(), node.connect());
    assert_eq!(library.call("client setinfo lib-name node-redis"), "OK");
    assert_eq!(plain.call("incr n"), "1");
    assert!(!node.port.has_clients_to_redirect());
    assert_eq!(library.call("incr n"), "2");
    assert!(node.port.has_clients_to_redirect());
    let partitions = 0..crate::node::PARTITIONS as u16;
    *node.engine.refusing.lock().unwrap() = partitions.map(|it| (it, Refusal::Moved(1))).collect();
    assert!(library.call("incr n").starts_with("-MOVED"));
    assert!(!node.port.has_clients_to_redirect());
}

#[test]
fn admin_requests_are_answered_later_and_in_order() {
    let node = Node::start();
    let mut client = node.connect();
    client.send("braid first\nbraid second\nbraid third\nping");
    let [first, second, third] = [(); 3].map(|()| node.admin_requests.recv().unwrap());
    assert_eq!(first.0, b"first");
    drop(third);
    second.1.send(Err("two\r\nlines".into()));
    first.1.send(Ok(b"{}".to_vec()));
    let replies = [(); 4].map(|()| client.receive());
    assert_eq!(
        replies,
        ["{}", "-ERR two  lines", "-ERR the node dropped the admin request", "PONG"]
    );
}

#[test]
fn tls_carries_large_values_and_the_refusal_at_the_limit() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (cert, key) = (identity.cert.der(), identity.signing_key.serialize_der());
    let provider = Arc::new(aws_lc_rs::default_provider());
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let server = server.with_single_cert(vec![cert.clone()], PrivateKeyDer::Pkcs8(key.into()));
    let tls = Some(PortTls { server: Arc::new(server.unwrap()), expires_at: i64::MAX });
    let access = ClientAccess::new(ClientCredentials { tls, ..Default::default() });
    let node = Node::with(Config { access, max_connections: 1, ..crate::node::config() });
    let mut roots = RootCertStore::empty();
    roots.add(cert.clone()).unwrap();
    let trust = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let trust = Arc::new(trust.unwrap().with_root_certificates(roots).with_no_client_auth());
    let connect = || {
        let session = ClientConnection::new(trust.clone(), "localhost".try_into().unwrap());
        let socket = TcpStream::connect(node.address).unwrap();
        Client(Connection::new(StreamOwned::new(session.unwrap(), socket)))
    };

    let (mut client, value) = (connect(), "v".repeat(4 << 20));
    client.0.send(&["set", "k", &value]).unwrap();
    assert_eq!(client.receive(), "OK");
    assert!(client.call("get k\nget k\nping") == format!("{value} | {value} | PONG"));
    let shards = client.call("cluster shards");
    assert!(shards.contains(" tls-port 7000 ") && !shards.contains(" port "), "{shards}");
    assert_eq!(connect().call("ping"), "-ERR max number of clients reached");
}

#[test]
fn tracking_is_refused_where_no_invalidation_would_come() {
    let node = Node::start();
    let mut client = node.connect();
    assert!(client.call("client tracking on").starts_with("-ERR CLIENT TRACKING needs RESP3"));
    client.call("hello 3");
    for option in ["bcast", "prefix a", "redirect 1"] {
        assert!(client.call(&format!("client tracking on {option}")).ends_with("not supported"));
    }
    assert_eq!(client.call("client tracking on\nclient getredir"), "OK | 0");
    assert_eq!(client.call("reset\nclient getredir"), "RESET | -1");
}

#[test]
fn strangers_that_use_up_the_memory_are_closed_before_a_client_is() {
    let _turn = make_room_for_a_crowd();
    let node = with_password();
    let mut client = node.connect();
    assert_eq!(client.call("auth sesame"), "OK");
    let value = "v".repeat(500_000);
    let mut request = Vec::new();
    write::request(&mut request, &["set", "k", &value]);
    let (start, end) = request.split_at(request.len() - 10);
    client.0.send_raw(start).unwrap();

    let unfinished = format!("*2\r\n$4\r\nauth\r\n$16000\r\n{}", "x".repeat(15_900));
    let mut strangers = Vec::new();
    while node.port.counters().connections_evicted == 0 {
        assert!(strangers.len() < 12_000, "they take no memory");
        strangers.push(node.connect());
        _ = strangers.last_mut().unwrap().0.send_raw(unfinished.as_bytes());
    }
    client.0.send_raw(end).unwrap();
    assert_eq!(client.receive(), "OK");
}
