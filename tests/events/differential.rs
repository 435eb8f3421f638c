//! Holds the same dialogues with a Valkey cluster and with ours, and compares the bytes.

use std::io::{Read, Write};
use std::net::TcpStream;

use braidstream_config::DefaultWatchMode;
use braidstream_rig::{PATIENCE, Rig, Setup, Wire};
use braidstream_seats::resp::{Connection, parse_reply};

use crate::events::assert_same_events;
use crate::generator::{Generator, Request};
use crate::valkey::{PASSWORD, Valkey};

/// A line that starts with `>` is the subscriber's.
const DIALOGUE: &str = r#"
CONFIG SET notify-keyspace-events KEg$hx
> UNSUBSCRIBE
> PUNSUBSCRIBE x
> SUNSUBSCRIBE
> SUBSCRIBE
PUBLISH news nobody
PUBLISH news
> SUBSCRIBE news sport news
> PSUBSCRIBE n[a-f]w? \*x
> SSUBSCRIBE {s}a {s}b
> SSUBSCRIBE a b
> PING
> PING hello
> GET k
PUBLISH news "a\r\nb"
PUBLISH naws ""
PUBLISH *x escaped
PUBLISH {s}a plain
SPUBLISH {s}a sharded
SPUBLISH news sharded
EVAL "return {redis.call('publish', 'sport', 1), redis.call('spublish', KEYS[1], 2)}" 1 {s}b
EVAL_RO "return redis.pcall('publish', 'sport', 1)" 0
MULTI
PUBLISH sport queued
SPUBLISH {s}a queued
EXEC
MULTI
PUBLISH sport discarded
DISCARD
> UNSUBSCRIBE sport other
> PUNSUBSCRIBE \*x
> PUNSUBSCRIBE
> SUNSUBSCRIBE {s}a
> UNSUBSCRIBE
PUBLISH news gone
> SUNSUBSCRIBE
> PING
> PSUBSCRIBE __key*@0__:*
SET seat ada NX PX 100000
SET seat bo NX
PERSIST seat
EXPIRE seat 100
SET seat sold
DEL seat
HSET cart seat 1
HSET cart other 2
DEL cart
> RESET
> PING
PUBSUB NUMPAT
CLUSTERSCAN x
CLUSTERSCAN 0-{06S}-x
CLUSTERSCAN 0 SLOT 16384
CLUSTERSCAN 0 SLOT 1 SLOT 2
CLUSTERSCAN 0-{06S}-0 SLOT 4
CLUSTERSCAN 0-{06S}-0 COUNT 0
CLUSTERSCAN 0-{06S}-0 TYPE bogus
MSET {06S}a 1 {06S}b 2
HSET {06S}c f 1
CLUSTERSCAN 0-{06S}-0 SLOT 0 MATCH *a
CLUSTERSCAN 0-{06S}-0 TYPE hash SLOT 0
DEL {06S}a {06S}b {06S}c
"#;

#[test]
#[ignore = "needs valkey-server"]
fn subscribers_and_scans_get_the_same_bytes_as_from_valkey() {
    let valkey = Valkey::cluster(1);
    for protocol in [2, 3] {
        // A new subscriber could hear of the last round's changes.
        let rig = Rig::start(1);
        let login = format!("HELLO {protocol} AUTH default \"{PASSWORD}\"");
        let mut reference = [(); 2].map(|()| connect(&valkey.nodes[0], &login));
        let login = format!("HELLO {protocol}");
        let mut subject = [(); 2].map(|()| connect(&rig.cluster.client_address(0), &login));
        for line in DIALOGUE.trim().lines() {
            let (side, request) = line.strip_prefix("> ").map_or((0, line), |rest| (1, rest));
            [&reference, &subject].iter().for_each(|sides| send(&sides[side], request));
            let mut expected = [Vec::new(), Vec::new()];
            if side == 0 {
                expected[0] = receive(&mut reference[0]);
            } else if request == "RESET" {
                expected[1] = receive(&mut reference[1]);
                send(&reference[1], &format!("AUTH \"{PASSWORD}\""));
                receive(&mut reference[1]);
            }
            expected[1].extend(all_so_far(&mut reference[1]));
            for (expected, stream) in expected.iter().zip(&mut subject) {
                let mut actual = Vec::new();
                while actual.len() < expected.len() {
                    actual.extend(receive(stream));
                }
                let [actual, expected] =
                    [&actual, expected].map(|it| it.escape_ascii().to_string());
                assert_eq!(actual, expected, "RESP{protocol}: {line}");
            }
        }
        assert_eq!(all_so_far(&mut subject[1]), b"");
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn random_commands_transactions_and_scripts_give_the_same_events_as_on_valkey() {
    let rig = Setup::nodes(1).edit(|it| it.watch = DefaultWatchMode::Unguarded).start();
    let (valkey, mut generator) = (Valkey::cluster(1), Generator::new(0));
    let requests = Vec::from_iter((0..5_000).flat_map(|_| generator.requests()));
    let expected = events_of(&requests, || {
        let mut wire = Wire(Connection::connect(&valkey.nodes[0], PATIENCE).unwrap());
        assert_eq!(wire.call(&format!("AUTH \"{PASSWORD}\"")), "OK");
        wire
    });
    let actual = events_of(&requests, || rig.wire(0));
    assert_same_events(&actual, &expected, "all the requests");
    assert!(expected.len() > 1_000);
}

fn events_of(requests: &[Request], connect: impl Fn() -> Wire) -> Vec<(String, String)> {
    let (mut client, mut subscriber) = (connect(), connect());
    client.call("CONFIG SET notify-keyspace-events KEA");
    subscriber.call("PSUBSCRIBE __keyevent@0__:*");
    for pipeline in requests.chunks(100) {
        pipeline.iter().for_each(|request| client.0.send(request).unwrap());
        pipeline.iter().for_each(|_| drop(client.receive()));
    }
    client.call("SET {differential}end 1");
    let events = std::iter::repeat_with(|| {
        let message = subscriber.0.receive().unwrap();
        let [channel, key] = [2, 3].map(|at| message.as_array().unwrap()[at].as_str().unwrap());
        (key.to_owned(), channel.split_once(':').unwrap().1.to_owned())
    });
    // A malformed request can write a key of another slot, whose events have no order with these.
    let in_slot = events.filter(|(key, _)| key.starts_with("{differential}"));
    in_slot.take_while(|(key, _)| !key.ends_with("end")).collect()
}

fn connect(address: &str, login: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    send(&stream, login);
    receive(&mut stream);
    stream
}

fn send(mut stream: &TcpStream, line: &str) {
    stream.write_all(format!("{line}\r\n").as_bytes()).unwrap();
}

fn receive(stream: &mut TcpStream) -> Vec<u8> {
    let (mut reply, mut byte) = (Vec::new(), [0]);
    while parse_reply(&reply).unwrap().is_none() {
        stream.read_exact(&mut byte).unwrap();
        reply.extend(byte);
    }
    reply
}

/// Valkey has sent everything that it will by the time it answers a later request.
fn all_so_far(stream: &mut TcpStream) -> Vec<u8> {
    send(stream, "PING end");
    let replies = std::iter::repeat_with(|| receive(stream));
    replies.take_while(|reply| !reply.ends_with(b"$3\r\nend\r\n")).flatten().collect()
}
