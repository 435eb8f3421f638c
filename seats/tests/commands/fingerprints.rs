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

/// Has so many requests compare an evicted key.
fn miss(session: &mut Session, stack: &mut Stack, count: usize) {
    session.expect("SET other bob => OK");
    checkpoint(session, stack);
    evict(session, Eviction::All);
    (0..count).for_each(|_| session.expect("DELIFEQ other ada => 0"));
    evict(session, Eviction::Unused);
}

fn hold_on_disk(session: &mut Session, stack: &mut Stack, count: usize) {
    (0..count).for_each(|it| _ = session.say(&format!("SET {it} {it:0150} PX 600000")));
    checkpoint(session, stack);
    evict(session, Eviction::Unused);
    session.disk_reads = 0;
}

fn with_holds(count: usize, misses: usize) -> Session {
    let (mut session, mut stack) = Default::default();
    miss(&mut session, &mut stack, misses);
    hold_on_disk(&mut session, &mut stack, count);
    session
}

#[test]
fn buyers_decide_with_no_read_though_under_a_fifth_of_the_memory_is_kept() {
    let mut session = with_holds(10_000, 200);
    assert!(session.table.memory_bytes() < session.table.data_bytes() / 5);
    for seat in (0..10_000).step_by(2) {
        session.expect(&format!("SET {seat} sold IFEQ {seat:0150} GET => {seat:0150}"));
        session.expect(&format!("DELIFEQ {0} {0:0150} => 1", seat + 1));
    }
    // Two keys may share a hash, and then only one has a fingerprint.
    assert!(session.disk_reads < 6, "{}", session.disk_reads);
}

#[test]
fn they_are_kept_only_while_many_requests_compare_evicted_keys() {
    let (mut session, without) = (with_holds(1_000, 1_000), with_holds(1_000, 10));
    session.now += 5_000;
    evict(&mut session, Eviction::Unused);
    assert!(session.table.memory_bytes() > without.table.memory_bytes() + 20_000);
    session.now += 30_000;
    evict(&mut session, Eviction::Unused);
    assert_eq!(session.table.memory_bytes(), without.table.memory_bytes());
}

#[test]
fn a_table_that_takes_no_request_has_them_if_another_of_its_node_needs_them() {
    let (node, [mut active, mut replica]) = (Seats::default(), <[Session; 2]>::default());
    (active.table, replica.table) = (node.open(0).unwrap(), node.open(1).unwrap().replacement());
    miss(&mut active, &mut Stack::default(), 200);
    hold_on_disk(&mut replica, &mut Stack::default(), 1);
    replica.expect(&format!("DELIFEQ 0 {:0150} => 1", 0));
    assert_eq!(replica.disk_reads, 0);
}

#[test]
fn fingerprints_go_before_the_keys_in_use() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    miss(&mut session, &mut stack, 200);
    session.expect("SET price 40 => OK\nGET price => 40");
    hold_on_disk(&mut session, &mut stack, 1);
    evict(&mut session, Eviction::Hints);
    session.expect("GET price => 40");
    assert_eq!(session.disk_reads, 0);
    session.expect(&format!("DELIFEQ 0 {:0150} => 1", 0));
    assert_eq!(session.disk_reads, 1);
}

#[test]
fn a_table_with_fingerprints_answers_and_logs_as_one_in_memory() {
    let (mut plain, mut cold) = (Session::default(), Session::default());
    (plain.changes, cold.changes) = (Some(Vec::new()), Some(Vec::new()));
    let (mut stack, mut random) = (Stack::default(), ChaCha8Rng::seed_from_u64(1));
    plain.expect("SET other bob => OK");
    miss(&mut cold, &mut stack, 20_000);
    cold.in_flight = 2;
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
