use std::collections::BTreeSet;

use braidstream_seats::commands::{
    COMMANDS, Route, Script, Transaction, encode, for_each_key, lookup,
};
use braidstream_seats::resp::{ArgsBuf, Protocol, key_slot};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::Session;
use crate::{assert_error, show};

fn words(line: &str) -> ArgsBuf {
    line.split(' ').collect()
}

#[test]
fn commands_are_found_in_any_letter_case() {
    for spec in COMMANDS {
        let found = lookup(spec.info.name.to_uppercase().as_bytes());
        assert_eq!(found.map(|found| found.info.name), Some(spec.info.name));
    }
    assert!(
        ["", "ge", "gett", "'et", "pexpiretimes"].iter().all(|n| lookup(n.as_bytes()).is_none())
    );
}

#[test]
fn a_program_names_its_slot_and_its_keys() {
    let script = Script::new(b"return 1").unwrap();
    for (line, keys, writes) in [
        ("GET {s}a", "{s}a", false),
        ("MSET {s}a 1 {s}b 2", "{s}a {s}b", true),
        ("MSETEX 2 {s}a 1 {s}b 2 NX PX 5", "{s}a {s}b", true),
        ("EVAL_RO x 2 {s}a {s}b c", "{s}a {s}b", false),
    ] {
        let (request, mut single, mut queued) = (words(line), Vec::new(), Vec::new());
        let (args, mut transaction) = (request.args(), Transaction::default());
        let spec = lookup(&args[0]).unwrap();
        let route = Ok(Route { slot: Some(key_slot(b"s")), writes });
        assert_eq!(encode::command(spec, args, Some(&script), &mut single), route);
        transaction.queue(spec, args, Some(&script)).unwrap();
        transaction.queue(spec, args, Some(&script)).unwrap();
        assert_eq!(transaction.finish(&mut queued), route);
        for (program, keys) in [(single, keys), (queued, &format!("{keys} {keys}"))] {
            let mut found = Vec::new();
            for_each_key(&program, |key| {
                found.push(key);
                std::ops::ControlFlow::Continue(())
            });
            assert_eq!(found.join(&b' '), keys.as_bytes());
        }
    }
}

#[test]
fn command_info_gives_key_positions() {
    let mut reply = Vec::new();
    lookup(b"mset").unwrap().info.write(&mut reply, Protocol::Resp2);
    assert_eq!(show(&reply), "[mset -3 [write denyoom] 1 -1 2 [] [] [] []]");
}

#[test]
fn scan_steps_find_every_matching_key_and_count_finds_all() {
    let mut session = Session::default();
    for seat in 0..3_000 {
        session.say(&format!("SET seat:{seat} x"));
    }
    session.say("HSET seat:hash:7 a b");
    let mut scan = |cursor, line| {
        let mut program = Vec::new();
        encode::scan(cursor, words(line).args(), &mut program);
        show(&session.execute(&program))
    };
    let (mut cursor, mut found) = (0, BTreeSet::new());
    loop {
        let reply = scan(cursor, "SCAN 0 MATCH s?at:*[7-8] TYPE string COUNT 9");
        let mut parts = reply.split(['[', ']', ' ']).filter(|part| !part.is_empty());
        cursor = parts.next().unwrap().parse().unwrap();
        found.extend(parts.map(String::from));
        if cursor == 0 {
            break;
        }
    }
    let expected = (0..3_000).filter(|seat| matches!(seat % 10, 7 | 8));
    assert_eq!(found, expected.map(|seat| format!("seat:{seat}")).collect());
    assert_error(&scan(0, "SCAN 0 TYPE nope"), "unknown type name 'nope'");

    let mut program = Vec::new();
    encode::key_count(braidstream_seats::commands::Extent::Database, &mut program);
    assert_eq!(session.execute(&program), b":3001\r\n");
}

#[test]
fn any_words_get_one_reply_and_reads_and_errors_change_nothing() {
    const WORDS: &[&str] =
        &["k", "k", "k", "", "0", "1", "2", "-1", "9223372036854775807", "PXAT", "NX"];
    let (mut rng, mut session) = (ChaCha8Rng::seed_from_u64(0), Session::default());
    for _ in 0..50_000 {
        let spec = COMMANDS.choose(&mut rng).unwrap();
        let mut request = vec![spec.info.name];
        request.extend((0..rng.random_range(0..7)).map(|_| WORDS.choose(&mut rng).unwrap()));
        let before = session.seqno;
        if session.send(&request).starts_with(b"-") || !spec.writes {
            assert_eq!(session.seqno, before, "{request:?}");
        }
    }
    assert!(session.seqno > 100);
}

#[test]
fn a_watch_outlasts_a_catch_up_but_not_a_table_that_went_back() {
    for (has_gone_back, reply) in [(false, "[OK]"), (true, "nil")] {
        let mut session = Session::default();
        (0..10).for_each(|_| _ = session.say("INCR visits"));
        session.say("WATCH seat");
        if has_gone_back {
            (session.table, session.seqno) = (session.table.replacement(), 0);
            assert_eq!(session.say("SET seat bob"), "OK");
        } else {
            session.table = braidstream_replication::State::fork(&session.table);
        }
        session.expect(&format!("MULTI => OK\nSET seat ada => QUEUED\nEXEC => {reply}"));
    }
}

#[test]
fn a_watch_that_a_shortage_has_left_in_doubt_is_refused_and_not_failed() {
    for (is_short, write, reply) in [
        (false, "SET other eve", "OK"),
        (false, "SET seat eve", "nil"),
        (true, "SET other eve", "EXECABORT"),
        (true, "SET seat eve", "nil"),
    ] {
        let mut session = Session::default();
        session.table.keep_young_tombstones();
        _ = ["SET other eve", "WATCH seat", "DEL other", write].map(|it| session.say(it));
        // A node that is short of memory or disk does this for the changes of a second ago.
        while is_short && session.table.purge_tombstones(session.seqno) {}
        session.expect("MULTI => OK\nSET seat ada => QUEUED");
        let given = session.say("EXEC");
        assert!(given.contains(reply), "{given}");
        assert_eq!(session.say("GET seat") == "ada", reply == "OK");
    }
}
