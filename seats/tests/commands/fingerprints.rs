//! Holds that have left memory are confirmed and released with no read, and never wrongly.

use braidstream_log::run::Stack;
use braidstream_node::{Application, Eviction, Table as _};
use braidstream_seats::Seats;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::on_disk::checkpoint;
use crate::support::Session;

fn evict(session: &mut Session, eviction: Eviction) {
    while braidstream_node::Table::evict(&mut session.table, eviction, session.now) {}
}

/// Its holds are on disk.
fn with_holds(count: usize, has_compared: bool) -> Session {
    let mut session = Session::default();
    if has_compared {
        session.expect("DELIFEQ other ada => 0");
    }
    (0..count).for_each(|it| _ = session.say(&format!("SET {it} {it:0150} PX 600000")));
    checkpoint(&mut session, &mut Stack::default());
    evict(&mut session, Eviction::Unused);
    session
}

#[test]
fn buyers_decide_with_no_read_though_under_a_fifth_of_the_memory_is_kept() {
    let mut session = with_holds(10_000, true);
    assert!(session.table.memory_bytes() < session.table.data_bytes() / 5);
    for seat in (0..10_000).step_by(2) {
        session.expect(&format!("SET {seat} sold IFEQ {seat:0150} GET => {seat:0150}"));
        session.expect(&format!("DELIFEQ {0} {0:0150} => 1", seat + 1));
    }
    // Two keys may share a hash, and then only one has a fingerprint.
    assert!(session.disk_reads < 6, "{}", session.disk_reads);
}

#[test]
fn only_a_table_whose_requests_compare_keeps_fingerprints() {
    let (mut session, without) = (with_holds(1_000, true), with_holds(1_000, false));
    session.now += 59_000;
    evict(&mut session, Eviction::Unused);
    assert!(session.table.memory_bytes() > without.table.memory_bytes() + 20_000);
    session.now += 1_000;
    evict(&mut session, Eviction::Unused);
    assert_eq!(session.table.memory_bytes(), without.table.memory_bytes());
}

#[test]
fn fingerprints_go_before_the_keys_in_use() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    session.expect("SET price 40 => OK\nDELIFEQ price 0 => 0");
    // One may share its bit with the key in use, and stay.
    (0..10).for_each(|seat| session.expect(&format!("SET {seat} ada PX 9000 => OK")));
    checkpoint(&mut session, &mut stack);
    evict(&mut session, Eviction::Hints);
    session.expect("GET price => 40");
    assert_eq!(session.disk_reads, 0);
    (0..10).for_each(|seat| session.expect(&format!("DELIFEQ {seat} ada => 1")));
    assert!(session.disk_reads > 0);
}

#[test]
fn a_new_active_takes_fingerprints_from_its_runs_but_none_that_are_out_of_date() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    session.table = Seats::new(1 << 30, 1).open(0).unwrap();
    for first in [0, 3_000] {
        (first..5_000).for_each(|it| _ = session.say(&format!("SET {it} {first:0150} PX 600000")));
        checkpoint(&mut session, &mut stack);
    }
    session.table.reopen(stack.clone());
    let [old, new] = [0, 3_000].map(|it| format!("{it:0150}"));
    (0..20).for_each(|seat| session.expect(&format!("DELIFEQ {seat} {old} => 1")));
    assert!(session.disk_reads > 0 && !session.table.warm());

    // These leave memory again before the table takes what was read.
    session.expect("SET 20 sold => OK\nSET 21 bob PX 9000 => OK");
    checkpoint(&mut session, &mut stack);
    evict(&mut session, Eviction::Unused);
    let mut pauses = (0..20_000).map(|_| std::thread::sleep(std::time::Duration::from_millis(5)));
    assert!(pauses.any(|()| session.table.warm()));
    session.disk_reads = 0;
    session.expect("DELIFEQ 21 bob => 1");
    (22..3_000).for_each(|seat| session.expect(&format!("DELIFEQ {seat} {old} => 1")));
    (3_001..5_000).for_each(|seat| session.expect(&format!("DELIFEQ {seat} {new} => 1")));
    assert!(session.disk_reads < 4, "{}", session.disk_reads);
    for seat in [0, 20, 3_000] {
        session.expect(&format!("DELIFEQ {seat} {old} => 0"));
    }
}

#[test]
fn a_table_with_fingerprints_answers_and_logs_as_one_in_memory() {
    let (mut plain, mut cold) = (Session::default(), Session::default());
    (plain.changes, cold.changes, cold.in_flight) = (Some(Vec::new()), Some(Vec::new()), 2);
    let (mut stack, mut random) = (Stack::default(), ChaCha8Rng::seed_from_u64(1));
    for step in 0..30_000 {
        let (seat, buyer) = (random.random_range(0..40), "b".repeat(random.random_range(1..3)));
        let ms = random.random_range(50..3_000);
        let line = match random.random_range(0..12) {
            0..3 => format!("SET {seat} {buyer} NX PX {ms}"),
            3 => format!("SET {seat} {buyer} PX {ms}"),
            4 => format!("SET {seat} sold IFEQ {buyer} GET"),
            5 => format!("SET {seat} b IFEQ {buyer} KEEPTTL"),
            6..9 => format!("DELIFEQ {seat} {buyer}"),
            9 => format!("PEXPIRE {seat} {ms}"),
            10 => format!("PTTL {seat}"),
            _ => format!("DEL {seat}"),
        };
        assert_eq!(plain.say(&line), cold.say(&line), "step {step}: {line}");
        (plain.now, cold.now) = (5 * step, 5 * step);
        match random.random_range(0..100) {
            0..6 => checkpoint(&mut cold, &mut stack),
            6..12 => evict(&mut cold, Eviction::Unused),
            12..15 => cold.table.forget_before(cold.seqno, false),
            15 => while cold.table.compact() {},
            16 if stack.runs().len() > 1 => {
                stack = stack.merged(0..stack.runs().len());
                cold.table.take_stack(stack.clone());
            }
            _ => {}
        }
    }
    assert!(plain.changes == cold.changes);
}
