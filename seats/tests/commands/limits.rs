use braidstream_replication::MAX_CHANGE_BYTES;
use braidstream_seats::commands::{MAX_KEY_BYTES, MAX_SCRIPT_BYTES};
use braidstream_seats::resp::MAX_VALUE_BYTES;

use crate::assert_error;
use crate::support::Session;

#[test]
fn the_longest_key_value_and_script_work_and_longer_ones_are_refused() {
    let mut session = Session::untimed();
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    assert_eq!(session.say(&format!("SET {key} {value}")), "OK");
    assert!(session.eval("return redis.call('GET', KEYS[1])", &format!("1 {key}")) == value);
    assert_error(&session.say(&format!("GET {key}k")), "key is too long");
    assert_error(&session.say(&format!("HSET h f {value}")), "value is larger than");
    assert_eq!(session.eval(&" ".repeat(MAX_SCRIPT_BYTES), "0"), "nil");
    assert_error(&session.eval(&" ".repeat(MAX_SCRIPT_BYTES + 1), "0"), "script is too long");
}

#[test]
fn too_large_a_change_has_no_effect_even_if_the_script_catches_the_error() {
    let mut session = Session::untimed();
    let script = "for _, key in ipairs(KEYS) do redis.pcall('SET', key, ARGV[1]) end return 1";
    let reply = session.eval(script, &format!("3 {{s}}a {{s}}b {{s}}c {}", "v".repeat(6 << 20)));
    assert_error(&reply, "may write at most");
    assert_eq!(session.seqno, 0);

    // Here the script has only the last bytes to write.
    let almost_half = MAX_CHANGE_BYTES / 2 - 1_000;
    let mut write_after_two_halves = |bytes| {
        session.say("MULTI");
        session.say(&format!("SETRANGE {{s}}a {almost_half} v"));
        session.say(&format!("SETRANGE {{s}}b {almost_half} v"));
        session.eval(script, &format!("1 {{s}}c {}", "v".repeat(bytes)));
        (session.say("EXEC"), session.seqno)
    };
    let (reply, seqno) = write_after_two_halves(3_000);
    assert_error(&reply, "may write at most");
    assert_eq!((seqno, write_after_two_halves(1).1), (0, 1));
}

#[test]
fn too_large_a_reply_has_no_effect() {
    let mut session = Session::default();
    session.say(&format!("SET {{s}}big {}", "v".repeat(6 << 20)));
    assert_error(&session.say(&format!("MGET{}", " {s}big".repeat(60_000))), "reply is too large");
    for request in ["MULTI", "INCR {s}n", "GET {s}big", "GET {s}big", "GETDEL {s}big"] {
        session.say(request);
    }
    assert_error(&session.say("EXEC"), "EXECABORT Transaction discarded because of: ERR reply");
    assert_eq!(session.seqno, 1);
}

#[test]
fn too_large_a_transaction_is_refused_while_it_is_queued() {
    let mut session = Session::default();
    let set = format!("SET k {}", "v".repeat(MAX_VALUE_BYTES));
    assert_eq!([session.say("MULTI"), session.say(&set)], ["OK", "QUEUED"]);
    assert_error(&session.say(&set), "transaction is too large");
    assert_eq!(session.say("SET k small"), "QUEUED");
    assert_error(&session.say("EXEC"), "EXECABORT");
    assert_eq!(session.seqno, 0);
}

#[test]
fn searching_is_bounded() {
    let mut session = Session::untimed();
    session.say(&format!("HSET h {} v", "a".repeat(4 << 20)));
    assert_error(&session.say(&format!("HSCAN h 0 MATCH *{}b", "a".repeat(1_000))), "may search");
    for request in ["HSCAN h 0 MATCH b", &format!("HDEL h{}", " b".repeat(20_000))] {
        session.say("MULTI");
        (0..20).for_each(|_| assert_eq!(session.say(request), "QUEUED"));
        assert_error(&session.say("EXEC"), "may search");
    }
    let script = "for i = 1, 99 do redis.call('HSCAN', 'h', 0, 'MATCH', 'b') end";
    assert_error(&session.eval(script, "1 h"), "may search");
}

#[test]
fn a_full_node_refuses_growth_but_reads_and_deletes() {
    let mut session = Session::default();
    session.expect("MSET {s}a 1 {s}b 1 {s}c 1 => OK");
    session.executor.set_memory_full(true);
    let oom = "OOM command not allowed when used memory > 'maxmemory'.";
    session.expect(&format!(
        "SET {{s}}d 1 => -{oom}\nHSET h a 1 => -{oom}\nGET {{s}}a => 1\nDELIFEQ {{s}}a 1 => 1
         MULTI => OK\nDEL {{s}}b => QUEUED\nINCR {{s}}c => QUEUED
         EXEC => -{oom}"
    ));
    assert_error(
        &session.eval("redis.call('DEL', KEYS[1]) redis.call('INCR', KEYS[1])", "1 {s}b"),
        oom,
    );
    assert_eq!(session.eval("return redis.call('DEL', KEYS[1])", "1 {s}b"), "1");
    session.executor.set_memory_full(false);
    session.expect("INCR {s}c => 2");
}

#[test]
fn a_full_node_takes_no_new_group_or_consumer_but_lets_a_stream_be_drained() {
    let mut session = Session::default();
    session.expect("XADD s 1-0 a b => 1-0\nXGROUP CREATE s g 0 => OK");
    session.executor.set_memory_full(true);
    for request in ["CREATE new g $ MKSTREAM", "CREATE s other $", "CREATECONSUMER s g ada"] {
        assert_error(&session.say(&format!("XGROUP {request}")), "OOM");
    }
    assert!(session.say("XREADGROUP GROUP g bob STREAMS s >").contains("1-0"));
    session.expect("XGROUP DELCONSUMER s g bob => 1\nXGROUP DESTROY s g => 1\nEXISTS new => 0");
}

#[test]
fn reading_more_overdue_keys_than_one_change_can_delete_is_refused_and_then_works() {
    let mut session = Session::default();
    let keys = Vec::from_iter((0..65_000).map(|index| format!("{{s}}{index:0>240}")));
    keys.iter().for_each(|key| session.expect(&format!("SET {key} v PX 1 => OK")));
    session.now += 10;
    let exists = format!("EXISTS {}", keys.join(" "));
    assert_error(&session.say(&exists), "may write at most");
    assert_eq!(session.say(&exists), "0");
}

#[test]
fn a_string_grows_in_parts_only_up_to_the_limit() {
    let mut session = Session::untimed();
    let last = MAX_VALUE_BYTES - 1;
    assert_eq!(session.say(&format!("SETRANGE k {last} v")), MAX_VALUE_BYTES.to_string());
    assert_error(&session.say("APPEND k v"), "exceeds maximum allowed size");
    assert_error(&session.say(&format!("SETRANGE k {last} vv")), "exceeds maximum allowed size");
    assert_error(&session.say(&format!("SETBIT k {} 1", 8 * MAX_VALUE_BYTES)), "exceeds maximum");
    let rewrites = "for bit = 1, 99 do redis.call('SETBIT', KEYS[1], bit, 1) end";
    assert_error(&session.eval(rewrites, "1 k"), "ERR");
    assert_eq!(session.seqno, 1);
}

#[test]
fn a_string_that_would_pass_the_limit_undoes_its_transaction_or_script() {
    let mut session = Session::default();
    let bit = 8 * MAX_VALUE_BYTES;
    for edit in [
        format!("'SETRANGE', KEYS[2], {MAX_VALUE_BYTES}, 1"),
        format!("'SETBIT', KEYS[2], {bit}, 1"),
    ] {
        let script = format!("redis.call('SET', KEYS[1], 1) redis.pcall({edit}) return 1");
        assert_error(&session.eval(&script, "2 {s}a {s}b"), "exceeds maximum allowed size");
        assert_eq!(session.seqno, 0);
    }
    assert_eq!(session.say(&format!("GETBIT k {bit}")), "0");
    assert_error(&session.say(&format!("SETBIT k {} 1", 1_u64 << 32)), "out of range");
}

const TOO_MUCH_WORK: &str = "a request may search";

#[test]
fn a_long_name_counts_as_work_each_time_that_a_stream_command_uses_it() {
    let (mut session, group) = (Session::default(), "g".repeat(100_000));
    session.say("XADD k 1-1 seat 12");
    session.say(&format!("XGROUP CREATE k {group} 0"));
    session.say(&format!("XREADGROUP GROUP {group} ada STREAMS k >"));
    for request in [
        format!("XACK k {group}{}", " 1-1".repeat(1_000)),
        format!("XACK k {group}{}", " 9-9".repeat(1_000)),
        format!("XCLAIM k {group} bob 0{}", " 9-9".repeat(1_000)),
        format!("XREADGROUP GROUP {group} ada STREAMS{}{}", " k".repeat(1_000), " >".repeat(1_000)),
    ] {
        assert_error(&session.say(&request), TOO_MUCH_WORK);
    }
    assert_eq!(session.say(&format!("XACK k {group} 1-1")), "1");
}

#[test]
fn parsing_a_number_counts_as_work_even_if_the_command_then_fails() {
    let mut session = Session::default();
    session.say(&format!("SET k 0.{}", "7".repeat(5_000)));
    session.say("MULTI");
    (0..1_000).for_each(|_| _ = session.say("INCRBYFLOAT k x"));
    assert_error(&session.say("EXEC"), TOO_MUCH_WORK);
}

#[test]
fn a_scan_of_one_database_skips_the_others_keys_in_memory() {
    use braidstream_seats::{Database, table::Scratch};
    let (mut session, mut scratch) = (Session::default(), Scratch::default());
    session.table = braidstream_seats::table::Table::with_notes();
    session.database = Database::new(1).unwrap();
    (0..10_000).for_each(|it| _ = session.say(&format!("SET {it} v")));
    let cursor = session.table.begin(0, &mut scratch).scan_for(Some(Database::ZERO), 0, |_, _| {});
    assert_eq!(cursor, 0, "an empty database takes as many steps as its neighbour");

    session.database = Database::ZERO;
    (0..1_000).for_each(|it| _ = session.say(&format!("SET {it} v")));
    let (mut found, mut steps, mut cursor) = (0, 0, 0);
    while steps == 0 || cursor != 0 {
        let mut txn = session.table.begin(0, &mut scratch);
        (cursor, steps) =
            (txn.scan_for(Some(Database::ZERO), cursor, |_, _| found += 1), steps + 1);
    }
    assert!(found == 1_000 && (4..=10).contains(&steps), "{found} keys in {steps} steps");
}
