//! The commands of `restore` and `import`.

use braidstream_seats::bulk::RELEASE;

use crate::assert_error;
use crate::support::Session;

fn opened() -> Session {
    let mut session = Session::default();
    session.now = 1_000;
    session.expect(&format!("BULKFENCE fence {RELEASE} => [nil 0]\nBULKFENCE fence 0 one => 1"));
    session
}

#[test]
fn the_first_request_of_another_release_is_refused() {
    let oldest = opened().say("SET braidstream:unfinished-restore {} NX GET");
    assert!(oldest.starts_with('-') && oldest.contains("reserved"), "{oldest}");
    for request in ["BULKFENCE fence", "BULKFENCE fence 99.0.0"] {
        assert_error(&opened().say(request), &format!("ERR this node runs version {RELEASE};"));
    }
}

#[test]
fn a_late_request_cannot_open_a_fence_again() {
    let mut session = opened();
    session.expect(&format!("BULKFENCE fence {RELEASE} => [one 1]"));
    session.expect(
        "BULKFENCE fence 1 two => 1
         BULKFENCE fence 0 one => 0
         BULKFENCE fence 1 one => 0",
    );
    assert_error(&session.say("BULKSET fence one 1 seat string 0 free 0"), "FENCED");
    session.expect("BULKSET fence two 1 seat string 0 free 0 => OK\nDELIFEQ fence two => 1");
    while session.table.purge_tombstones(u64::MAX) {}
    session.expect("BULKFENCE fence 1 two => 0\nDEL seat => 1");
    assert_error(&session.say("BULKSET fence two 1 seat string 0 free 0"), "FENCED");
    assert!(session.table.is_empty());
}

#[test]
fn keys_are_replaced_whole_and_a_resend_writes_nothing() {
    let mut session = Session::default();
    session.now = 1_000;
    session.expect(
        "HSET {s}a old 1 => 1
         SET {s}b old PX 50 => OK
         SET {s}c old => OK
         BULKFENCE fence 3 one => 1",
    );
    let request =
        "BULKSET fence one 3 {s}a hash 9000 \x01f\x01v {s}b string 0 new {s}c hash 5 \x01f\x01v";
    for _ in 0..2 {
        assert_eq!(session.say(&format!("{request} {}", session.seqno)), "OK");
    }
    session.expect(
        "HGETALL {s}a => [f v]
         PEXPIRETIME {s}a => 9000
         GET {s}b => new
         PTTL {s}b => -1
         EXISTS {s}c => 0
         HSET {s}a g w => 1
         HGETALL {s}a => [f v g w]",
    );
    let seqno = session.seqno;
    session.expect("BULKSET fence one 2 {s}a hash 9000 \x01f\x01v {s}b string 0 new 0 => OK");
    assert_eq!(session.seqno, seqno);
}

#[test]
fn a_key_that_is_refused_undoes_those_before_it() {
    let mut session = opened();
    session.expect("SET {s}sold ada => OK");
    for (last, error) in [
        ("{s}sold string 0 free", "CONFLICT a client has written the key '{s}sold'"),
        ("{s}b hash 0 \x01f", "syntax"),
        ("{s}b hash 0 ", "syntax"),
        ("{s}b list 0 x", "syntax"),
        ("{s}b string -1 x", "invalid expire time"),
        ("{s}b string 0 x y", "syntax"),
    ] {
        let request = format!("BULKSET fence one 2 {{s}}a string 0 x {last} 0");
        assert_error(&session.say(&request), error);
        session.expect("MULTI => OK");
        session.say(&request);
        assert_error(&session.say("EXEC"), error);
    }
    session.expect("MGET {s}a {s}b {s}sold => [nil nil ada]");
}

#[test]
fn a_deleted_key_comes_back_only_for_a_run_that_has_heard_from_the_node_since() {
    let mut session = opened();
    session.expect("SET {s}b ada => OK\nDEL {s}b => 1");
    let request = "BULKSET fence one 2 {s}a string 0 free {s}b string 0 free";
    for _ in 0..2 {
        session.expect(&format!("{request} 2 => 3\nEXISTS {{s}}a {{s}}b => 0"));
        while session.table.purge_tombstones(u64::MAX) {}
    }
    session.expect(&format!("{request} 003 => OK\nEXISTS {{s}}a {{s}}b => 2"));
}

fn part(kind: &str, field: char, version: u64) -> String {
    format!("BULKSET fence one 1 {{s}}a hash-{kind} 99000000000 \x01{field}\x01v {version}")
}

#[test]
fn a_hash_that_comes_in_parts_is_absent_until_its_last_and_any_part_may_be_resent() {
    let mut session = opened();
    let [first, middle, last] =
        [part("first", 'f', 0), part("middle", 'm', 0), part("last", 'l', 0)];
    for request in [&first, &middle, &first, &middle] {
        session.expect(&format!("{request} => OK\nHLEN {{s}}a => 0\nEXISTS {{s}}a => 0"));
    }
    for request in [&last, &first, &middle, &last] {
        session
            .expect(&format!("{request} => OK\nHMGET {{s}}a f m l => [v v v]\nHLEN {{s}}a => 3"));
        session.expect("PEXPIRETIME {s}a => 99000000000");
    }
}

#[test]
fn a_hash_that_has_lost_its_earlier_parts_is_never_finished() {
    let mut session = opened();
    session.expect(&format!("{} => OK", part("first", 'f', 0)));
    session.expect("HSET {s}a own 1 => 1\nHGETALL {s}a => [own 1]");
    assert_error(&session.say(&part("last", 'l', 99)), "CONFLICT");
    session.expect("DEL {s}a => 1");
    assert_error(&session.say(&part("last", 'l', 99)), "CONFLICT");

    session.expect(&format!("{} => OK", part("first", 'f', 99)));
    session.now += 25 * 60 * 60 * 1000;
    assert_error(&session.say(&part("last", 'l', 99)), "CONFLICT");
    assert_eq!(session.table.len(), 1, "only the fence is left");
}

#[test]
fn a_clients_hash_is_not_taken_for_the_finished_one_though_it_has_the_last_part() {
    let mut session = opened();
    session.expect(&format!("{} => OK\nHSET {{s}}a l v => 1", part("first", 'f', 0)));
    assert_error(&session.say(&part("last", 'l', 0)), "CONFLICT");
    for kind in ["middle", "last"] {
        let only_a_deadline = "\0\x01f\x08\0\0\0\0\0\0\0\x01";
        let request =
            format!("BULKSET fence one 1 {{s}}a expiring-hash-{kind} 0 {only_a_deadline} 0");
        assert_error(&session.say(&request), "CONFLICT");
    }
}

#[test]
fn a_field_may_be_missing_from_a_hash_only_once_its_time_is_up() {
    let mut session = opened();
    let hold = "\x04\x01f\x01v\x01f\x08\0\0\0\0\0\0\x10\0";
    let request = |key| format!("BULKSET fence one 1 {key} expiring-hash 0 {hold} 0");
    session.expect("HSET {s}a own 1 => 1");
    assert_error(&session.say(&request("{s}a")), "CONFLICT");
    assert_eq!(session.say(&request("{s}b")), "OK");
    session.expect("HSET {s}b own 1 => 1");
    session.now = 5_000;
    session.expect("HGETALL {s}b => [own 1]");
    assert_eq!(session.say(&request("{s}b")), "OK");
}

#[test]
fn the_next_run_deletes_what_an_earlier_one_left_unfinished() {
    let mut session = opened();
    for key in ["{s}a", "{s}b"] {
        session.expect(&format!("{} => OK", part("first", 'f', 0).replace("{s}a", key)));
    }
    session.expect("SET {s}b ada => OK\nBULKFENCE fence 1 two => 1\nGET {s}b => ada");
    assert_eq!(session.table.len(), 2, "only the fence and the client's key are left");
}

#[test]
fn a_collection_that_expires_between_its_parts_leaves_nothing() {
    for rest in [&["last"][..], &["middle", "middle", "last", "last"]] {
        let mut session = opened();
        let due = |kind, version| part(kind, 'f', version).replace("99000000000", "2000");
        assert_eq!(session.say(&due("first", 0)), "OK");
        session.now = 3_000;
        for kind in rest {
            assert_eq!(session.say(&due(kind, session.seqno)), "OK");
            assert_eq!(session.table.len(), 1, "only the fence is left");
        }
    }
}

#[test]
fn a_client_can_delete_a_reserved_key_and_cannot_write_one() {
    let mut session = opened();
    for key in ["braidstream:unfinished-restore", "braidstream:fence:7"] {
        for request in ["HSET KEY f v", "APPEND KEY v", "RPUSH KEY v", "MSET KEY v", "INCR KEY"] {
            assert_error(&session.say(&request.replace("KEY", key)), "reserved");
        }
        session.expect(&format!("SET {{{key}}} v => OK"));
        assert_error(&session.say(&format!("RENAME {{{key}}} {key}")), "reserved");
        session.expect(&format!("BULKFENCE {key} 0 one => 1\nDEL {key} => 1"));
    }
}

#[test]
fn a_last_part_can_be_resent_after_all_the_fields_have_expired() {
    let mut session = opened();
    let request = |kind, field| {
        let hold = format!("\x04\x01{field}\x01v\x01{field}\x08\0\0\0\0\0\0\x10\0");
        format!("BULKSET fence one 1 {{s}}a expiring-hash-{kind} 0 {hold} 99")
    };
    assert_eq!(session.say(&request("first", 'f')), "OK");
    assert_eq!(session.say(&request("last-4096", 'l')), "OK");
    session.now = 5_000;
    session.sweep();
    assert_eq!(session.say(&request("last-4096", 'l')), "OK");
    assert_eq!(session.table.len(), 1, "only the fence is left");
    assert_error(&session.say(&request("last-6000", 'l')), "CONFLICT");
}
