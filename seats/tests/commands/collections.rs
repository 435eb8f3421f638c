use std::collections::{BTreeMap, BTreeSet};

use braidstream_seats::table::{Effect, decode_change};

use crate::assert_error;
use crate::support::Session;

impl Session {
    /// Sends `start` with the words for each number below `count`.
    pub fn fill(&mut self, start: &str, count: usize, words: impl Fn(usize) -> String) {
        for words in Vec::from_iter((0..count).map(words)).chunks(10_000) {
            assert!(!self.say(&format!("{start} {}", words.join(" "))).starts_with('-'));
        }
    }

    fn words(&mut self, line: &str) -> Vec<String> {
        self.say(line).replace(['[', ']'], "").split_whitespace().map(String::from).collect()
    }
}

#[test]
fn work_past_the_limit_is_refused_and_has_no_effect() {
    let mut session = Session::default();
    session.fill("ZADD {s}line", 120_000, |fan| format!("{fan} {fan}"));
    let seqno = session.seqno;
    for line in [
        "ZPOPMIN {s}line 119000",
        "ZRANGESTORE {s}line {s}line 1 -1",
        "ZRANDMEMBER {s}line -9000000000000",
        "ZINTERCARD 4 {s}line {s}line {s}line {s}line",
    ] {
        assert_error(&session.say(line), "ask for fewer elements");
    }
    assert_error(&session.say(&format!("ZADD {{s}}line 1 a 2 {}", "x".repeat(5 << 20))), "larger");
    assert_eq!(session.seqno, seqno);
    session.expect(
        "ZINTERCARD 4 {s}line {s}line {s}line {s}line LIMIT 5 => 5
         ZRANGE {s}line 60000 60001 => [60000 60001]
         ZREMRANGEBYSCORE {s}line -inf +inf => 120000",
    );
}

#[test]
fn random_members_are_all_about_as_likely() {
    let (mut session, mut counts) = (Session::default(), BTreeMap::<_, u32>::new());
    session.fill("ZADD draw", 1_000, |fan| format!("{fan} {fan}"));
    for _ in 0..2_000 {
        let words = session.words("ZRANDMEMBER draw 5 WITHSCORES");
        assert!(words.chunks(2).all(|pair| pair[0] == pair[1]));
        let distinct = BTreeSet::from_iter(words.iter().map(|it| it.parse::<u32>().unwrap()));
        assert_eq!(distinct.len(), 5);
        distinct.into_iter().for_each(|fan| *counts.entry(fan).or_default() += 1);
    }
    // Each comes 10 times on average. A fair draw fails here less than once in a billion runs.
    assert!(counts.len() > 990 && counts.values().all(|&count| count < 45));
    assert_eq!(BTreeSet::from_iter(session.words("ZRANDMEMBER draw 5000")).len(), 1_000);
    assert_eq!(session.words("ZRANDMEMBER draw -5000").len(), 5_000);
}

#[test]
fn a_scan_gives_each_lasting_member_once_while_scores_change() {
    let (mut session, mut seen, mut cursor) = (Session::default(), BTreeSet::new(), "0".to_owned());
    session.fill("ZADD line", 1_000, |fan| format!("{fan} {fan}"));
    while seen.is_empty() || cursor != "0" {
        let mut words = session.words(&format!("ZSCAN line {cursor} COUNT 50 NOSCORES"));
        cursor = words.remove(0);
        assert_eq!(words.len(), 50);
        session.say(&format!("ZADD line 5000 {}", words[0]));
        session.say(&format!("ZREM line {}", words[1]));
        assert!(words.into_iter().all(|fan| seen.insert(fan)));
    }
    assert_eq!(seen.len(), 1_000);
}

#[test]
fn a_huge_list_can_be_trimmed_to_a_few_elements() {
    let mut session = Session::default();
    session.fill("RPUSH jobs", 150_000, |job| job.to_string());
    session.expect(
        "PEXPIRE jobs 900 => 1
         LTRIM jobs 70000 70001 => OK
         LPUSH jobs first => 3
         LRANGE jobs 0 -1 => [first 70000 70001]
         PTTL jobs => 900",
    );
}

#[test]
fn stream_ids_and_idle_times_follow_the_clock_and_polls_are_seldom_written() {
    let mut session = Session::default();
    session.now = 5_000;
    session.expect(
        "XADD out * order 1 => 5000-0
         XADD out * order 2 => 5000-1
         XGROUP CREATE out pay 0 => OK
         XREADGROUP GROUP pay ada STREAMS out > => [[out [[5000-0 [order 1]] [5000-1 [order 2]]]]]",
    );
    let seqno = session.seqno;
    for (now, changes) in [(5_999, 0), (6_000, 1), (6_500, 1)] {
        session.now = now;
        session.expect("XREADGROUP GROUP pay ada STREAMS out > => nil");
        assert_eq!(session.seqno, seqno + changes);
    }
    session.expect(
        "XINFO CONSUMERS out pay => [[name ada pending 2 idle 500 inactive 1500]]
         XAUTOCLAIM out pay bo 1501 0 => [0-0 [] []]
         XAUTOCLAIM out pay bo 1500 0 COUNT 1 => [5000-1 [[5000-0 [order 1]]] []]
         XPENDING out pay - + 9 => [[5000-0 bo 0 2] [5000-1 ada 1500 1]]",
    );
    session.now = 1_000;
    session.expect("XADD out * order 3 => 5000-2\nXTRIM out MAXLEN ~ 0 LIMIT 2 => 2");
    assert_error(&session.say("XREADGROUP GROUP streams streams STREAMS a b > >"), "CROSSSLOT");
}

#[test]
fn a_long_member_that_commands_only_pass_counts_as_a_transactions_work() {
    let mut session = Session::default();
    session.say(&format!("ZADD z 1 {} 2 a 3 b 4 c", "x".repeat(4_000_000)));
    for command in ["ZLEXCOUNT z - +", "ZRANGEBYLEX z [y + LIMIT 0 0", "ZRANGE z 1 1"] {
        let mut repeat = |times| {
            session.say("MULTI");
            (0..times).for_each(|_| assert_eq!(session.say(command), "QUEUED"));
            session.say("EXEC")
        };
        assert!(!repeat(20).contains("ERR"), "{command}");
        crate::assert_error(&repeat(1_000), "a request may search");
    }
}

fn with_insertions_in_the_middle(last: usize) -> Session {
    let mut session = Session::default();
    session.changes = Some(Vec::new());
    session.expect("RPUSH line 0 1 => 2");
    for n in 2..=last {
        let side = ["BEFORE", "AFTER"][n % 2];
        session.expect(&format!("LINSERT line {side} {} {n} => {}", n - 1, n + 1));
    }
    session
}

#[test]
fn positions_stay_short_if_every_insertion_is_in_the_middle() {
    let mut longest = 0;
    for change in with_insertions_in_the_middle(5_000).changes.unwrap() {
        let measure = |effect: Effect| {
            let Effect::EditRows { edits, .. } = effect else { panic!("it only edits rows") };
            longest = edits.elements().map(|it| it.0.len()).fold(longest, usize::max);
        };
        decode_change(&change, measure).unwrap();
    }
    assert!((8..=256).contains(&longest), "a position has {longest} bytes");
}

#[test]
fn a_list_can_be_searched_after_many_insertions_in_its_very_middle() {
    const LAST: usize = 15_000;
    let mut session = with_insertions_in_the_middle(LAST);
    let order = (0..=LAST).step_by(2).chain((1..LAST).rev().step_by(2));
    let order = Vec::from_iter(order.map(|n| n.to_string())).join(" ");
    assert!(session.say("LRANGE line 0 -1") == format!("[{order}]"));
    session.expect(&format!("LPOS line 1 => {LAST}\nLREM line 0 1 => 1"));
}

#[test]
fn a_hash_whose_fields_expire_can_be_renamed_at_the_same_size_as_another() {
    let mut session = Session::default();
    session.fill("HSETEX {a}1 PX 900 FIELDS 10000", 80_000, |seat| format!("{seat} held"));
    session.expect("RENAME {a}1 {a}2 => OK\nHLEN {a}2 => 80000\nHPTTL {a}2 FIELDS 1 7 => [900]");
}

#[test]
fn a_group_can_read_about_as_many_entries_as_a_request_may_write() {
    let mut session = Session::default();
    session.expect("XGROUP CREATE out pay 0 MKSTREAM => OK");
    (1..=90_000).for_each(|n| session.expect(&format!("XADD out {n} seat 1 => {n}-0")));
    assert!(
        session.say("XREADGROUP GROUP pay ada STREAMS out >").ends_with("[90000-0 [seat 1]]]]]")
    );
    assert!(session.say("XPENDING out pay").starts_with("[90000 "));
}
