//! Carries random keys of every type between the two stores with `DUMP` and `RESTORE`, in both
//! directions, and goes on using them.

use std::net::TcpStream;

use braidstream_seats::rdb::{BackLength, form_in};
use braidstream_seats::resp::{parse_reply, write};

use crate::generator::{Family, Generator, KEYS, Request};
use crate::servers::{Server, Valkey, connect, receive};
use crate::support::Session;
use crate::{agree_loosely, families};

trait Binary: Server {
    fn call_with_bytes(&mut self, words: &[&[u8]]) -> Vec<u8>;

    fn dump(&mut self, key: &str) -> Option<Vec<u8>> {
        let reply = self.call_with_bytes(&[b"DUMP", key.as_bytes()]);
        parse_reply(&reply).unwrap().unwrap().0.as_bytes().map(<[u8]>::to_vec)
    }

    fn restore(&mut self, key: &str, payload: &[u8]) {
        let reply = self.call_with_bytes(&[b"RESTORE", key.as_bytes(), b"0", payload, b"REPLACE"]);
        assert_eq!(reply, b"+OK\r\n", "{}: {}", reply.escape_ascii(), payload.escape_ascii());
    }
}

impl Binary for Session {
    fn call_with_bytes(&mut self, words: &[&[u8]]) -> Vec<u8> {
        self.send(words)
    }
}

impl Binary for TcpStream {
    fn call_with_bytes(&mut self, words: &[&[u8]]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write::request(&mut bytes, words);
        std::io::Write::write_all(self, &bytes).unwrap();
        receive(self)
    }
}

/// A third store, in which no key is ever replaced, says what each reply must be.
fn swap_and_compare(family: &'static Family, draw: fn(&mut Generator) -> Vec<Request>, seed: u64) {
    let (valkey, mut generator) = (Valkey::start(), Generator::new(seed));
    let (mut theirs, mut ours) = (connect(&valkey.address, crate::PLAIN), Session::default());
    let (mut untouched, mut swaps) = (Session::default(), 0);
    theirs.call(&generator.fill("CONFIG SET sanitize-dump-payload yes"));
    generator.family = Some(family);
    for _ in 0..150 {
        let requests: Vec<_> = (0..12).flat_map(|_| draw(&mut generator)).collect();
        // RESTORE counts as a change, even of an equal value.
        for request in requests.iter().filter(|it| it[0] != "WATCH") {
            let expected = untouched.call(request);
            for actual in [theirs.call(request), ours.call(request)] {
                let [shown, wanted] = [&actual, &expected].map(|it| it.escape_ascii().to_string());
                let is_same = agree_loosely(&request[0], &actual, &expected);
                assert!(is_same, "{request:.300?}\ngave {shown:.900}\nnot  {wanted:.900}");
            }
        }
        for key in KEYS {
            let Some((from_them, from_us)) = theirs.dump(key).zip(ours.dump(key)) else { continue };
            ours.restore(key, &from_them);
            theirs.restore(key, &from_us);
            untouched.call(&vec!["PERSIST".into(), key.into()]);
            swaps += 1;
        }
    }
    assert!(swaps > 100, "{swaps}");
}

#[test]
#[ignore = "needs valkey-server"]
fn keys_that_valkey_dumps_are_restored_whole_and_the_other_way() {
    use families::*;
    let all = [&SORTED_SETS, &SETS, &LISTS, &STREAMS, &FIELD_LIFETIMES];
    for seed in 0..crate::seeds() {
        all.into_iter().for_each(|family| swap_and_compare(family, Generator::requests, seed));
        swap_and_compare(&SKETCHES, Generator::requests_for_sketches, seed);
    }
}

/// Around each length at which an encoding or a back length takes another byte.
fn words_at_boundaries() -> impl Iterator<Item = Vec<u8>> {
    let lengths = [64, 128, 254, 4_096, 8_192, 16_384, 2_097_152].into_iter();
    let texts = lengths.flat_map(|it| it - 7..=it + 1).map(|length| vec![b'x'; length]);
    let powers = [7, 8, 12, 15, 23, 31, 63].into_iter().map(|bits| 1i128 << bits);
    let numbers = powers.flat_map(|it| [-it - 1, -it, it - 1, it]).chain([0, 12, 13]);
    texts.chain(numbers.map(|it| it.to_string().into_bytes()))
}

/// `DUMP` cannot know its reader, so a server with the other back length is not given those streams.
/// `export` does know, and `tests/import/export.rs` covers that.
#[test]
#[ignore = "needs valkey-server"]
fn words_at_each_boundary_of_each_encoding_pass_both_ways_with_valkey() {
    let valkey = Valkey::start();
    let (mut theirs, mut ours) = (connect(&valkey.address, crate::PLAIN), Session::default());
    // Long words then stay in the packed encodings.
    for name in ["hash", "zset", "set"].map(|it| format!("{it}-max-listpack-value")) {
        theirs.call_with_bytes(&[b"CONFIG", b"SET", name.as_bytes(), b"4000000"]);
        theirs.call_with_bytes(&[
            b"CONFIG",
            b"SET",
            name.replace("listpack", "ziplist").as_bytes(),
            b"4000000",
        ]);
    }
    let kinds = [
        ("SET k _", "GET k"),
        ("RPUSH k _ 300 F", "LRANGE k 0 -1"),
        ("SADD k _ 300", "SMISMEMBER k _ 300 44"),
        ("HSET k _ 300 f _ g F", "HMGET k _ f g"),
        ("ZADD k 1 _ 300 F", "ZRANGE k 0 -1 WITHSCORES"),
        ("XADD k 1-1 _ 300 f _ g F", "XREVRANGE k + -"),
    ];
    for word in words_at_boundaries() {
        let fill = |line: &'static str| {
            Vec::from_iter(line.split(' ').map(|it| if it == "_" { &word } else { it.as_bytes() }))
        };
        for (write, read) in kinds {
            theirs.call_with_bytes(&fill("DEL k"));
            theirs.call_with_bytes(&fill(write));
            let (expected, dump) = (theirs.call_with_bytes(&fill(read)), theirs.dump("k").unwrap());
            ours.restore("k", &dump);
            assert!(ours.call_with_bytes(&fill(read)) == expected, "{write}, {}", word.len());
            if write.starts_with("XADD") && is_disputed(word.len()) && is_wide(&mut theirs) {
                continue;
            }
            theirs.restore("k", &ours.dump("k").unwrap());
            assert!(theirs.call_with_bytes(&fill(read)) == expected, "{write}, {}", word.len());
        }
    }
}

fn is_disputed(length: usize) -> bool {
    [16_378, 2_097_146].contains(&length)
}

fn is_wide(server: &mut TcpStream) -> bool {
    server.call_with_bytes(&[b"XADD", b"probe", b"1-1", b"f", &[b'x'; 16_378]]);
    form_in(&server.dump("probe").unwrap(), b'x') == Ok(BackLength::Wide)
}
