//! Fields that expire. `tests/differential` compares them with keys that do.

use crate::assert_error;
use crate::support::Session;

/// The first hold has just ended.
fn with_holds() -> Session {
    let mut session = Session::default();
    session.expect(
        "HSETEX seats FNX PX 100 FIELDS 1 1 ada => 1
         HSETEX seats FNX PX 200 FIELDS 1 2 bo => 1",
    );
    session.now = 101;
    session
}

fn events(session: &mut Session) -> Vec<String> {
    session.events.replace(Vec::new()).into_iter().flatten().map(|(_, name)| name).collect()
}

#[test]
fn a_field_that_was_seen_to_be_gone_stays_gone_when_time_goes_back() {
    for command in ["'hget', KEYS[1], 1", "'hlen', KEYS[1]"] {
        for ending in ["return 1", "error('undone')"] {
            let mut session = with_holds();
            session.eval(&format!("redis.call({command}) {ending}"), "1 seats");
            session.now = 50;
            session.expect("HGETALL seats => [2 bo]");
        }
    }
}

#[test]
fn a_watch_sees_a_field_end_but_not_one_that_had_ended() {
    for (now, reply) in [(200, "[0]"), (201, "nil")] {
        let mut session = with_holds();
        session.expect("HSET seats 3 sold => 1\nWATCH seats => OK\nHGET seats 2 => bo");
        session.now = now;
        session.expect(&format!("MULTI => OK\nHSET seats 2 sold => QUEUED\nEXEC => {reply}"));
    }
}

#[test]
fn a_hash_ends_with_its_last_live_field() {
    let mut session = with_holds();
    events(&mut session);
    session.expect("MULTI => OK\nHDEL seats 2 => QUEUED\nEXISTS seats => QUEUED\nEXEC => [1 0]");
    assert_eq!(events(&mut session), ["hdel", "hexpired", "del"]);

    session = with_holds();
    session.now = 201;
    events(&mut session);
    session.expect("SET seats closed NX => OK");
    assert_eq!(events(&mut session), ["hexpired", "del", "set"]);
}

#[test]
fn the_search_deletes_more_fields_than_a_request_may_though_a_change_is_staged() {
    let mut session = Session::default();
    let fields = Vec::from_iter((0..22_000).map(|seat| format!("{seat} held"))).join(" ");
    session.expect(&format!("HSETEX seats PX 100 FIELDS 22000 {fields} => 1"));
    session.in_flight = 1;
    session.expect("HSET seats box sold => 1");
    session.now = 1_000;
    assert_error(&session.say("HLEN seats"), "TRYAGAIN");
    session.expect("HSETEX seats FNX PX 100 FIELDS 1 9999 ada => 1");
    events(&mut session);
    session.sweep();
    assert_eq!(events(&mut session), ["hexpired"; 11_998usize.div_ceil(256)]);
    session.expect("HLEN seats => 2");
}

#[test]
fn a_field_with_too_long_a_name_gets_no_expiry() {
    let (mut session, name) = (Session::default(), "n".repeat((64 << 10) + 1));
    assert_error(&session.say(&format!("HSETEX seats EX 9 FIELDS 1 {name} ada")), "at most 65536");
    session.expect("EXISTS seats => 0");
}

fn with_overdue_fields(count: usize) -> Session {
    let mut session = Session::default();
    let fields = Vec::from_iter((0..count).map(|seat| format!("{seat} held"))).join(" ");
    session.expect(&format!(
        "HSETEX seats PX 100 FIELDS {count} {fields} => 1\nHSET seats box sold => 1"
    ));
    session.now = 1_000;
    session
}

#[test]
fn each_declined_count_of_a_hash_deletes_some_of_its_overdue_fields() {
    let mut session = with_overdue_fields(30_000);
    (0..2).for_each(|_| assert_error(&session.say("HLEN seats"), "TRYAGAIN"));
    session.expect("HLEN seats => 1");
}
