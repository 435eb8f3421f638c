//! Clients that never read take the memory for large replies from those that do.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use braidstream_local::{Turn, until};
use braidstream_seats::resp::Value;

use crate::rig::{Rig, connect};

#[test]
#[should_panic(expected = "known bug:")]
fn clients_that_never_read_cost_another_no_large_reply() {
    let rig = Rig::start(1, Turn::shared());
    let address = rig.lab.cluster.client_address(0);
    let (mut reader, value) = (connect(&address), "x".repeat(8_000_000));
    for key in ["theirs", "mine"] {
        assert_eq!(reader.call(&["SET", key, &value]).unwrap().as_str(), Some("OK"));
    }
    let mut is_served = || !matches!(reader.call(&["GET", "mine"]).unwrap(), Value::Error(_));
    assert!(is_served());

    let mut others = Vec::from_iter((0..64).map(|_| TcpStream::connect(&address).unwrap()));
    others.iter_mut().for_each(|it| it.write_all(&b"GET theirs\r\n".repeat(500)).unwrap());
    let (end, mut was_refused) = (Instant::now() + Duration::from_secs(8), false);
    while !was_refused && Instant::now() < end {
        was_refused = !is_served();
    }
    drop(others);
    until("its reply", is_served);
    assert!(!was_refused, "known bug: a client that reads was refused");
}
