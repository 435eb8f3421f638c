use std::io::{ErrorKind, Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use braidstream_seats::resp::{
    Connection, MAX_REPLY_DEPTH, OwnedReply, Protocol, ReplyError, Value, parse_reply, write,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Writes a random RESP3 value and returns what it should parse as.
fn write_random(rng: &mut ChaCha8Rng, out: &mut Vec<u8>, depth: usize) -> OwnedReply {
    let (protocol, len) = (Protocol::Resp3, rng.random_range(0..4));
    let text: Vec<u8> = (0..5 * len).map(|_| b"a$\r\n\xff"[rng.random_range(0..5)]).collect();
    let line = text.iter().map(|&byte| if byte < b' ' { b' ' } else { byte }).collect();
    let number = rng.random::<i64>() >> rng.random_range(0..64);
    let kind = rng.random_range(0..if depth < 3 { 11 } else { 8 });
    match kind {
        0 => write::simple(out, &text),
        1 => write::error(out, &text),
        2 => write::integer(out, number),
        3 => write::bulk(out, &text),
        4 => write::verbatim(out, protocol, &text),
        5 => write::null(out, protocol),
        6 => write::boolean(out, protocol, number < 0),
        7 => write::double(out, protocol, number as f64 / 7.0),
        8 => write::array(out, len),
        9 => write::set(out, protocol, len),
        _ => write::map(out, protocol, len),
    }
    let mut item = || write_random(rng, out, depth + 1);
    match kind {
        0 => Value::Simple(line),
        1 => Value::Error(line),
        2 => Value::Integer(number),
        3 | 4 => Value::Bulk(text),
        5 => Value::Null,
        6 => Value::Boolean(number < 0),
        7 => Value::Double(number as f64 / 7.0),
        8 | 9 => Value::Array((0..len).map(|_| item()).collect()),
        _ => Value::Map((0..len).map(|_| (item(), item())).collect()),
    }
}

#[test]
fn replies_read_back_as_written_and_not_before_their_last_byte() {
    for seed in 0..3_000 {
        let mut out = Vec::new();
        let expected = write_random(&mut ChaCha8Rng::seed_from_u64(seed), &mut out, 0);
        let length = out.len();
        write::ok(&mut out);
        let (reply, consumed) = parse_reply(&out).unwrap().unwrap();
        assert_eq!((reply.to_owned_reply(), consumed), (expected, length), "seed {seed}");
        assert!((0..length).all(|cut| parse_reply(&out[..cut]) == Ok(None)), "seed {seed}");
    }
}

#[test]
fn damaged_replies_never_claim_more_than_the_input() {
    for seed in 0..20_000 {
        let (mut rng, mut out) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        write_random(&mut rng, &mut out, 0);
        let at = rng.random_range(0..out.len());
        out[at] = b"$*%=-9\r\n"[rng.random_range(0..8)];
        if let Ok(Some((_, consumed))) = parse_reply(&out) {
            assert!((3..=out.len()).contains(&consumed), "seed {seed}");
        }
    }
}

#[test]
fn resp2_has_stand_ins_for_the_newer_types() {
    let (mut out, protocol) = (Vec::new(), Protocol::Resp2);
    write::null(&mut out, protocol);
    write::null_array(&mut out, protocol);
    write::boolean(&mut out, protocol, true);
    write::double(&mut out, protocol, 1.5);
    write::verbatim(&mut out, protocol, "a");
    write::map(&mut out, protocol, 6);
    write::set(&mut out, protocol, 3);
    assert_eq!(out, b"$-1\r\n*-1\r\n:1\r\n$3\r\n1.5\r\n$1\r\na\r\n*12\r\n*3\r\n");
}

#[test]
fn nesting_is_limited_and_huge_lengths_reserve_nothing() {
    let nested = |depth| "*1\r\n".repeat(depth) + ":1\r\n";
    assert!(parse_reply(nested(MAX_REPLY_DEPTH).as_bytes()).unwrap().is_some());
    assert_eq!(parse_reply(nested(1_000_000).as_bytes()), Err(ReplyError::TooDeep));
    for kind in ['*', '%', '$'] {
        assert_eq!(parse_reply(format!("{kind}{}\r\n", i64::MAX).as_bytes()), Ok(None));
    }
    assert_eq!(parse_reply(b"HTTP/1.1 400 Bad Request\r\n"), Err(ReplyError::Malformed));
}

#[test]
fn a_connection_reports_replies_refusals_silence_and_hangups() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut connection = Connection::connect(address, Duration::from_secs(30)).unwrap();
    let mut server = listener.accept().unwrap().0;

    server.write_all(b"-WRONGPASS no\r\n:7\r\n$2\r\na").unwrap();
    let refusal = connection.authenticate(None, "pw").unwrap_err();
    assert_eq!(
        (refusal.kind(), &*refusal.to_string()),
        (ErrorKind::PermissionDenied, "WRONGPASS no")
    );
    assert_eq!(connection.call(&["X"]).unwrap(), Value::Integer(7));
    let expected = b"*2\r\n$4\r\nAUTH\r\n$2\r\npw\r\n*1\r\n$1\r\nX\r\n";
    let mut received = vec![0; expected.len()];
    server.read_exact(&mut received).unwrap();
    assert_eq!(received, expected);

    connection.stream().set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    assert_eq!(connection.receive().unwrap_err().kind(), ErrorKind::TimedOut);
    connection.stream().set_read_timeout(None).unwrap();
    drop(server);
    assert_eq!(connection.receive().unwrap_err().kind(), ErrorKind::UnexpectedEof);
}
