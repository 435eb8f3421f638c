//! Sends the same requests to Valkey 9 and to Braidstream, and compares the replies' bytes and each
//! request's keyspace events.
//!
//! `cargo test -p braidstream-seats --test differential -- --ignored`
//!
//! With `BRAIDSTREAM_NODE=HOST:PORT` it tests that node's cluster, not an executor in this process, and
//! with `BRAIDSTREAM_GATEWAY` database 1 there.
//! Add `--test-threads 1` then, because the tests share their keys. A node sends events after the
//! reply, so those are compared in `tests/events` instead.

mod dumps;
mod events;
mod families;
mod generator;
mod layers;
mod loosely;
#[expect(dead_code, reason = "the port's own tests use the rest")]
#[path = "../port/node.rs"]
mod node;
mod seeded;
mod servers;
#[path = "../support/mod.rs"]
mod support;
mod waiting;

use braidstream_seats::Database;
use braidstream_seats::resp::{Protocol, parse_reply};

use crate::events::assert_same_events;
use crate::generator::{CLOCK_COMMANDS, Family, Generator, KEYS, Request};
use crate::servers::{Mode, Server, Valkey, braidstream, untagged};

const PROTOCOLS: [Protocol; 2] = [Protocol::Resp2, Protocol::Resp3];
const PLAIN: Mode = (Protocol::Resp2, Database::ZERO);
/// The numbers in `scripts.txt` for which Valkey's digits are not the shortest: its text, and ours.
const LONGER_IN_VALKEY: [(&str, &str); 2] =
    [("12499999999999999000000", "1.25e+22"), ("99999999999999990000000", "1e+23")];

#[test]
#[ignore = "needs valkey-server"]
fn random_commands_get_the_same_replies_and_events_as_from_valkey() {
    let valkey = Valkey::start();
    for seed in 0..20 {
        let mut generator = Generator::new(seed);
        let requests: Vec<_> = (0..4_000).flat_map(|_| generator.requests()).collect();
        modes(seed).for_each(|mode| compare(&valkey, mode, &requests));
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn sorted_sets_behave_as_in_valkey() {
    compare_family(&families::SORTED_SETS);
    compare_family(&families::EQUAL_SCORES);
}

#[test]
#[ignore = "needs valkey-server"]
fn sets_behave_as_in_valkey() {
    compare_family(&families::SETS);
}

#[test]
#[ignore = "needs valkey-server"]
fn lists_behave_as_in_valkey() {
    compare_family(&families::LISTS);
}

#[test]
#[ignore = "needs valkey-server"]
fn streams_behave_as_in_valkey() {
    compare_family(&families::STREAMS);
}

#[test]
#[ignore = "needs valkey-server"]
fn the_expiry_of_fields_behaves_as_in_valkey() {
    compare_family(&families::FIELD_EXPIRY);
    compare_family(&families::FIELD_LIFETIMES);
}

#[test]
#[ignore = "needs valkey-server"]
fn renames_and_small_jobs_behave_as_in_valkey() {
    compare_family(&families::RENAMES);
    compare_family(&families::NUMBERS);
}

#[test]
#[ignore = "needs valkey-server"]
fn sketches_give_valkeys_estimates() {
    compare_drawn(&families::SKETCHES, Generator::requests_for_sketches);
}

#[test]
#[ignore = "needs valkey-server"]
fn sorts_and_bit_operations_behave_as_in_valkey() {
    compare_family(&families::SORTS);
}

#[test]
#[ignore = "needs valkey-server"]
fn places_behave_as_in_valkey() {
    compare_family(&families::PLACES);
}

#[test]
#[ignore = "needs valkey-server"]
fn blocking_reads_in_transactions_and_scripts_behave_as_in_valkey() {
    compare_drawn(&families::BLOCKING, Generator::requests_without_waits);
}

#[test]
#[ignore = "needs valkey-server"]
fn blocked_clients_are_woken_as_in_valkey() {
    (0..seeds()).for_each(|seed| waiting::compare(seed, PROTOCOLS[seed as usize % 2]));
    waiting::compare_changes_of_groups();
}

/// Each seed runs in databases 0 and 1.
fn modes(seed: u64) -> impl Iterator<Item = Mode> {
    Database::all().take(2).map(move |database| (PROTOCOLS[seed as usize % 2], database))
}

fn seeds() -> u64 {
    std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap())
}

fn compare_family(family: &'static Family) {
    compare_drawn(family, Generator::requests);
}

fn compare_drawn(family: &'static Family, draw: fn(&mut Generator) -> Vec<Request>) {
    let compare_seed = |seed| {
        let mut generator = Generator::new(seed);
        generator.family = Some(family);
        let requests: Vec<_> = (0..4_000).flat_map(|_| draw(&mut generator)).collect();
        modes(seed).for_each(|mode| compare_by(agree_loosely, &Valkey::start(), mode, &requests));
    };
    // One run shows each seed's first difference.
    let failed =
        (0..seeds()).filter(|&seed| std::panic::catch_unwind(|| compare_seed(seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0]);
}

#[test]
#[ignore = "needs valkey-server"]
fn scripts_get_the_same_replies_as_from_valkey() {
    let valkey = Valkey::start();
    let eval = |line: &str| {
        ["EVAL", &line.replace('¶', "\n"), "2", KEYS[0], KEYS[1], "x"].map(String::from).into()
    };
    let requests: Vec<_> = include_str!("scripts.txt").lines().map(eval).collect();
    (0..2).flat_map(modes).for_each(|mode| compare(&valkey, mode, &requests));
}

#[test]
#[ignore = "needs valkey-server"]
fn the_listed_numbers_still_differ_and_only_in_their_digits() {
    let valkey = Valkey::start();
    for (theirs, ours) in LONGER_IN_VALKEY {
        assert_eq!(theirs.parse::<f64>().unwrap(), ours.parse::<f64>().unwrap());
        let script =
            format!("redis.call('set', KEYS[1], {ours}) return redis.call('get', KEYS[1])");
        let request = ["EVAL", &script, "1", KEYS[0]].map(String::from).into();
        assert_eq!(valkey.connect(PLAIN).call(&request), bulk(theirs).as_bytes());
        assert_eq!(braidstream(PLAIN).call(&request), bulk(ours).as_bytes());
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn lua_patterns_match_as_in_valkey() {
    let mut generator = Generator::new(0);
    let requests: Vec<_> = (0..20_000).map(|_| generator.pattern_script()).collect();
    compare(&Valkey::start(), PLAIN, &requests);
}

#[test]
fn only_small_differences_in_time_are_forgiven() {
    assert!(agree("TTL", b":5000\r\n", b":4999\r\n"));
    assert!(!agree("TTL", b":5000\r\n", b":4000\r\n"));
    assert!(!agree("TTL", b":-1\r\n", b":-2\r\n"));
    assert!(!agree("INCR", b":5000\r\n", b":4999\r\n"));
    assert!(!agree("EXEC", b"*-1\r\n", b"$-1\r\n"));
}

fn compare(valkey: &Valkey, mode: Mode, requests: &[Request]) {
    compare_by(agree, valkey, mode, requests);
}

fn compare_by(
    agree: fn(&str, &[u8], &[u8]) -> bool,
    valkey: &Valkey,
    mode: Mode,
    requests: &[Request],
) {
    let (mut reference, mut subject) = (valkey.connect(mode), braidstream(mode));
    let requests = Vec::from_iter(requests.iter().map(|words| untagged(mode.1, words)));
    for (index, request) in requests.iter().enumerate() {
        let (expected, actual) = (reference.call(request), subject.call(request));
        let shown = |request| format!("{:.300}", format!("{request:?}"));
        let latest = || {
            Vec::from_iter(requests[index.saturating_sub(5)..=index].iter().map(shown)).join("\n")
        };
        assert!(
            agree(&request[0], &expected, &actual),
            "{mode:?}, request {index}, the last of\n{}\nValkey:      {}\nBraidstream: {}",
            latest(),
            expected.escape_ascii(),
            actual.escape_ascii(),
        );
        if let (Some(expected), Some(actual)) = (reference.take_events(), subject.take_events())
            && expected != actual
        {
            assert_same_events(&actual, &expected, &format!("the last of\n{}", latest()));
        }
    }
}

fn agree(command: &str, expected: &[u8], actual: &[u8]) -> bool {
    let time = |reply| parse_reply(reply).ok()??.0.as_integer().filter(|time| *time > 0);
    let minute = if command.starts_with('P') { 60_000 } else { 60 };
    let is_close = || Some(time(expected)?.abs_diff(time(actual)?) < minute);
    with_command_named(expected) == actual
        || command == "EVAL"
            && with_shortest_digits(expected).is_some_and(|it| it.as_bytes() == actual)
        || CLOCK_COMMANDS.contains(&command) && is_close() == Some(true)
}

/// For the families, whose collections may be large and whose commands may choose at random.
fn agree_loosely(command: &str, expected: &[u8], actual: &[u8]) -> bool {
    let essence = |reply| loosely::essence(command, reply);
    agree(command, expected, actual)
        || matches!(command, "HTTL" | "HPTTL") && each_agrees(&command[1..], expected, actual)
        || without_negative_zero(expected).as_bytes() == actual
        || essence(expected).is_some_and(|it| Some(it) == essence(actual))
}

/// For arrays of the integers that `command` gives.
fn each_agrees(command: &str, expected: &[u8], actual: &[u8]) -> bool {
    let [expected, actual] =
        [expected, actual].map(|it| Vec::from_iter(it.split_inclusive(|&byte| byte == b'\n')));
    expected.len() == actual.len() && expected.iter().zip(actual).all(|(a, b)| agree(command, a, b))
}

/// Braidstream names the unknown command that a script calls, which in `scripts.txt` is `nope`.
fn with_command_named(reply: &[u8]) -> Vec<u8> {
    let error = b"-ERR Unknown command called from script";
    match reply.strip_prefix(error) {
        Some(rest) => [error, &b": 'nope'"[..], rest].concat(),
        None => reply.to_vec(),
    }
}

/// Valkey keeps the sign of a score of -0 in a large sorted set, and drops it in a small one.
fn without_negative_zero(reply: &[u8]) -> String {
    String::from_utf8_lossy(reply).replace(&bulk("-0"), &bulk("0")).replace(",-0\r", ",0\r")
}

fn with_shortest_digits(reply: &[u8]) -> Option<String> {
    let shorten = |text: String, (theirs, ours)| text.replace(&bulk(theirs), &bulk(ours));
    Some(LONGER_IN_VALKEY.into_iter().fold(str::from_utf8(reply).ok()?.into(), shorten))
}

fn bulk(text: &str) -> String {
    format!("${}\r\n{text}\r\n", text.len())
}
