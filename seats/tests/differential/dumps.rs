//! Carries random keys of every type between the two stores with `DUMP` and `RESTORE`, in both
//! directions, and goes on using them.

use std::net::TcpStream;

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
