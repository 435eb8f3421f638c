use crate::support::Session;

#[test]
fn a_hold_lasts_through_its_last_millisecond_and_its_expiry_is_a_change() {
    let mut session = Session::default();
    session.expect("SET seat ada NX PX 1500 => OK\nTTL seat => 2");
    session.now = 1_500;
    session.expect("SET seat bo NX GET PX 1500 => ada\nPTTL seat => 0");
    assert_eq!(session.seqno, 1);
    session.now = 1_501;
    session.expect("GET seat => nil");
    assert_eq!(session.seqno, 2);
    session.now = 0;
    session.expect("GET seat => nil");
}

#[test]
fn a_deadline_of_now_deletes_the_key() {
    let mut session = Session::default();
    session.now = 5_000;
    session.expect(
        "MSET {s}a 1 {s}b 1 => OK
         PEXPIRE {s}a 0 => 1
         GETEX {s}b EXAT 5 => 1
         SET {s}c 1 PXAT 5000 => OK
         EXISTS {s}a {s}b {s}c => 0",
    );
}

#[test]
fn seats_are_held_all_or_nothing_in_one_change() {
    let mut session = Session::default();
    session.expect(
        "MSETEX 2 {s}1 ada {s}2 ada NX PX 100 => 1
         MSETEX 2 {s}3 bo {s}2 bo NX PX 100 => 0
         MGET {s}1 {s}2 {s}3 => [ada ada nil]
         SET {s}1 sold IFEQ bo => nil
         DELIFEQ {s}2 bo => 0",
    );
    assert_eq!(session.seqno, 1);
    session.expect("SET {s}1 sold IFEQ ada => OK\nPTTL {s}1 => -1\nDELIFEQ {s}2 ada => 1");
}

#[test]
fn counters_and_hashes_keep_their_expiry() {
    Session::default().expect(
        "SET n 1 PX 100 => OK
         INCRBY n 41 => 42
         PTTL n => 100
         HSET h a 1 b 2 => 2
         PEXPIRE h 200 => 1
         HINCRBY h a 5 => 6
         HDEL h b => 1
         HGETALL h => [a 6]
         PTTL h => 200
         HDEL h a => 1
         TYPE h => none",
    );
}

#[test]
fn a_transaction_is_one_change_and_goes_on_after_a_commands_error() {
    let mut session = Session::default();
    session.expect(
        "MULTI => OK
         SET {s}a x => QUEUED
         INCR {s}a => QUEUED
         INCR {s}b => QUEUED
         EXEC => [OK -ERR value is not an integer or out of range 1]",
    );
    assert_eq!(session.seqno, 1);
}

#[test]
fn a_script_that_is_not_cached_fails_its_whole_transaction() {
    for keys in ["0", "1 {s}payments"] {
        Session::default().expect(&format!(
            "MULTI => OK
             SET {{s}}seat sold => QUEUED
             EVALSHA ffffffffffffffffffffffffffffffffffffffff {keys} => QUEUED
             EXEC => -NOSCRIPT No matching script.
             EXISTS {{s}}seat => 0"
        ));
    }
}

#[test]
fn a_transaction_stays_within_one_slot() {
    let mut session = Session::default();
    let refusal = "-CROSSSLOT Keys in request don't hash to the same slot. Give them one {tag}, or use one of the databases 1 to 15 through a gateway";
    session.expect(&format!(
        "MSET a 1 b 1 => {refusal}
         MULTI => OK\nSET a 1 => QUEUED\nSET b 1 => QUEUED\nEXEC => {refusal}
         WATCH a => OK\nMULTI => OK\nSET b 1 => QUEUED\nEXEC => {refusal}
         MULTI => OK\nEXEC => []"
    ));
    assert_eq!(session.seqno, 0);
}

#[test]
fn watch_notices_expiry_and_a_key_that_came_and_went() {
    let mut session = Session::default();
    session.expect("SET {s}a 1 PX 10 => OK\nWATCH {s}a => OK");
    session.now = 11;
    session.expect(
        "MULTI => OK\nINCR {s}n => QUEUED\nEXEC => nil
         WATCH {s}a => OK\nSET {s}a 1 => OK\nDEL {s}a => 1
         MULTI => OK\nINCR {s}n => QUEUED\nEXEC => nil
         WATCH {s}a => OK\nSET {s}b 1 => OK
         MULTI => OK\nINCR {s}n => QUEUED\nEXEC => [1]",
    );
}
