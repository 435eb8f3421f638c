//! Clients that never read do not keep the memory for large replies from those that do.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use braidstream_local::Turn;
use braidstream_rig::{Rig, connect, was_closed};
use braidstream_seats::resp::{Connection, Value};

use crate::on_sale::start;

const VALUE_BYTES: usize = 8_000_000;

/// With a connection that reads.
fn node_with_large_values() -> (Rig, Connection) {
    let rig = start(1, Turn::shared());
    let (mut reader, value) = (connect(&rig.addresses()[0]), "x".repeat(VALUE_BYTES));
    for key in ["theirs", "mine"] {
        assert_eq!(reader.call(&["SET", key, &value]).unwrap().as_str(), Some("OK"));
    }
    assert_served(&mut reader);
    (rig, reader)
}

fn assert_served(reader: &mut Connection) {
    let reply = reader.call(&["GET", "mine"]).unwrap();
    assert!(!matches!(reply, Value::Error(_)), "a client that reads was refused");
}

/// Returns once a large reply has begun to arrive, and reads none of it.
fn ask(rig: &Rig) -> Connection {
    let other = connect(&rig.addresses()[0]);
    other.stream().write_all(b"GET theirs\r\n").unwrap();
    while let Err(error) = other.stream().peek(&mut [0]) {
        assert_eq!(error.kind(), ErrorKind::Interrupted);
    }
    other
}

#[test]
fn clients_that_never_read_cost_another_no_large_reply() {
    let (rig, mut reader) = node_with_large_values();
    let address = rig.address(0);
    let mut others = Vec::from_iter((0..64).map(|_| TcpStream::connect(&address).unwrap()));
    others.iter_mut().for_each(|it| it.write_all(&b"GET theirs\r\n".repeat(500)).unwrap());
    let end = Instant::now() + Duration::from_secs(8);
    while Instant::now() < end {
        assert_served(&mut reader);
    }
}

/// Until its socket is full, each of these looks like a client that reads.
#[test]
fn clients_that_leave_one_reply_unread_are_closed_when_another_needs_the_memory() {
    let (rig, mut reader) = node_with_large_values();
    // While the memory lasts, a client may take its time.
    let mut slow = ask(&rig);
    std::thread::sleep(Duration::from_secs(1));
    assert_served(&mut reader);
    assert_eq!(slow.receive().unwrap().as_str().map(str::len), Some(VALUE_BYTES));

    let mut others = Vec::new();
    for _ in 0..64 {
        others.push(ask(&rig));
        assert_served(&mut reader);
    }
    assert!(others[0].receive().is_err(), "it got a part of its reply, and must get no more");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_client_that_reads_slowly_is_not_closed_when_another_needs_the_memory() {
    let (rig, mut reader) = node_with_large_values();
    let (slow, mut read) = (ask(&rig), 0);
    std::thread::scope(|scope| {
        let shortage = scope.spawn(|| Vec::from_iter((0..64).map(|_| ask(&rig))));
        while !shortage.is_finished() {
            read += slow.stream().read(&mut [0; 500]).unwrap_or(0);
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    assert_served(&mut reader);
    let rest = slow.stream().read_exact(&mut vec![0; VALUE_BYTES - read]);
    assert!(!was_closed(&rest), "known bug: it was closed, although it never stopped reading");
    rest.unwrap();
}
