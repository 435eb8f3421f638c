//! The upkeep that job queues do in one request.

use braidstream_log::run::Stack;
use braidstream_seats::Database;

use crate::assert_error;
use crate::on_disk::{checkpoint, evict_all};
use crate::support::Session;

fn in_database(number: u8) -> Session {
    let mut session = Session::untimed();
    session.database = Database::new(number).unwrap();
    session
}

#[test]
fn any_range_of_200_000_jobs_is_trimmed_at_once() {
    let id = |job: usize| format!("{job:036}");
    for (first, last) in [(0, 199_899), (50, 199_949), (0, 99_999), (60_000, 160_000)] {
        let mut session = in_database(1);
        session.fill("ZADD done", 200_000, |job| format!("{job} {}", id(job)));
        session.say("PEXPIRE done 5000");
        let removed = last + 1 - first;
        session.expect(&format!(
            "ZREMRANGEBYSCORE done {first} {last} => {removed}
             ZCARD done => {}
             ZCOUNT done {first} {last} => 0
             ZSCORE done {} => nil
             ZRANGE done {first} {first} WITHSCORES => [{} {}]
             ZRANK done {} => {first}
             PTTL done => 5000",
            200_000 - removed,
            id(last),
            id(last + 1),
            last + 1,
            id(last + 1),
        ));
    }
    let mut session = Session::default();
    session.fill("RPUSH list", 200_000, id);
    session.expect("LTRIM list 100000 -1 => OK\nLLEN list => 100000");
    (1..=200_000).for_each(|job| _ = session.say(&format!("XADD log {job}-0 job done")));
    session.expect("XTRIM log MAXLEN 10 => 199990");
}

#[test]
fn a_trim_that_keeps_little_writes_little_from_disk_too() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    session.fill("ZADD done", 20_000, |job| format!("0 job{job:05}"));
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    session.changes = Some(Vec::new());
    session.expect(
        "ZREMRANGEBYLEX done (job00001 (job19998 => 19996
         ZRANGE done 0 -1 => [job00000 job00001 job19998 job19999]",
    );
    assert!(session.changes.unwrap().concat().len() < 500);
}

#[test]
fn the_trims_of_one_transaction_have_a_limit() {
    let mut session = Session::default();
    (0..5)
        .for_each(|set| session.fill(&format!("ZADD {{s}}{set}"), 170_000, |it| format!("0 {it}")));
    session.say("MULTI");
    for set in 0..5 {
        session.say(&format!("ZREMRANGEBYRANK {{s}}{set} 0 84999"));
        session.say(&format!("DEL {{s}}{set}"));
    }
    assert_error(&session.say("EXEC"), "a request may search");
    session.expect("ZCARD {s}0 => 170000");
}

#[test]
fn what_a_restore_unpacks_counts_as_work_though_it_is_not_stored() {
    // A list of one listpack, which is an LZF run of zeros and so no listpack.
    let mut bad = vec![18, 1, 2, 0xc3, 0x80];
    bad.extend(30_002_u32.to_be_bytes().into_iter().chain([0x80]));
    bad.extend(2_640_001_u32.to_be_bytes().into_iter().chain([0, 0]));
    bad.extend([0xe0, 255, 0].repeat(10_000).into_iter().chain([11, 0]));
    bad.extend(crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&bad).to_le_bytes());
    let mut session = Session::default();
    session.now = 5_000;
    session.fill("RPUSH list", 20_000, |_| "a".into());
    let dump = session.send(["DUMP", "list"]);
    let good = &dump[dump.iter().position(|&it| it == b'\n').unwrap() + 1..dump.len() - 2];
    for (payload, reply) in [(good, "OK"), (&bad, "Bad data format")] {
        let mut restore = |times| {
            session.say("MULTI");
            for _ in 0..times {
                session.send([&b"RESTORE"[..], b"old", b"1", payload, b"ABSTTL"]);
            }
            session.say("EXEC")
        };
        assert_eq!(restore(10).matches(reply).count(), 10);
        assert_error(&restore(250), "a request may search");
    }
}

#[test]
fn a_script_lists_its_databases_keys_wherever_they_are() {
    let (mut session, mut stack) = (in_database(2), Stack::default());
    session.say("SET ack:other 1");
    session.database = Database::new(1).unwrap();
    session.fill("MSET", 2_000, |it| format!("result:{it} 1"));
    session.expect("MSET ack:disk 1 ack:deleted 1 ack:both 1 ack:own 1 => OK");
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    session.expect("MSET ack:memory 1 ack:both 2 => OK\nSET ack:overdue 1 PX 5 => OK");
    (session.now, session.in_flight) = (10, 2);
    session.expect("SET ack:staged 1 => OK\nDEL ack:deleted => 1");
    let script = "local before = redis.call('keys', 'ack:*')
        redis.call('del', 'ack:own') redis.call('set', 'ack:new', 1)
        return {before, redis.call('keys', 'a[bc]k:*'), redis.call('keys', 'ack:m?mory'),
            #redis.call('keys', 'result:*'), #redis.call('keys', '*')}";
    assert_eq!(
        session.eval(script, "0"),
        "[[ack:both ack:disk ack:memory ack:own ack:staged] \
         [ack:both ack:disk ack:memory ack:new ack:staged] [ack:memory] 2000 2005]"
    );
    assert_error(&in_database(0).eval("return redis.call('keys', '*')", "0"), "databases 1 to 15");
}

/// Going through the keys for each would pass the limit on work.
#[test]
fn a_script_searches_for_each_of_many_dead_workers() {
    let mut session = in_database(1);
    session.fill("MSET", 20_000, |it| format!("acks.{it}.pay 1"));
    let script = "local found = 0
        for worker = 1, 2000 do found = found + #redis.call('keys', 'acks.' .. worker .. '.*') end
        return found";
    assert_eq!(session.eval(script, "0"), "2000");
}

/// Sorting all the keys would pass the limit on work.
#[test]
fn a_search_for_dead_workers_sorts_no_other_keys() {
    let mut session = in_database(1);
    session.fill("MSET", 80_000, |it| format!("session:{it} 1"));
    session.expect("MSET acks.11.pay 1 acks.12.pay 1 acks.2.pay 1 acks.3.pay 1 => OK");
    let script = "local found = {}
        for at, worker in ipairs(ARGV) do found[at] = redis.call('keys', 'acks.' .. worker .. '.*') end
        return found";
    assert_eq!(
        session.eval(script, "0 11 12 11 3 4 2"),
        "[[acks.11.pay] [acks.12.pay] [acks.11.pay] [acks.3.pay] [] [acks.2.pay]]"
    );
}

#[test]
fn a_script_lists_many_keys_on_disk_in_a_few_attempts() {
    let (mut session, mut stack, value) = (in_database(1), Stack::default(), "v".repeat(1_000));
    for run in 0..2 {
        for first in (0..5_000).step_by(1_000) {
            session.fill("MSET", 1_000, |it| format!("cache:{}:{run} {value}", first + it));
        }
        for set in 0..20 {
            session.fill(&format!("SADD cache:{set}:set{run}"), 400, |it| format!("{it}{value}"));
        }
        session.fill("MSET", 4_000, |it| format!("other:{it} {value}"));
        checkpoint(&mut session, &mut stack);
    }
    evict_all(&mut session);
    assert_eq!(session.eval("return #redis.call('keys', 'cache:*')", "0"), "10040");
    assert!(session.dropped_attempts <= 3, "{} attempts", session.dropped_attempts);
    // Each read has four blocks. The sets' members and the other keys would take four times as many.
    assert!(session.disk_reads < 900, "{} reads", session.disk_reads);
}

/// As with BullMQ's ids, the shorter ones lie among the longer, and so need few further blocks.
#[test]
fn a_script_deletes_a_backlog_on_disk_in_a_few_attempts() {
    let (mut session, value) = (in_database(1), "v".repeat(1_000));
    for first in (0..8_000).step_by(1_000) {
        session.fill("MSET", 1_000, |it| format!("job:{} {value}", first + it));
    }
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let script = "local deleted = 0
        for job = 7999, 0, -1 do
            deleted = deleted + redis.call('del', 'job:' .. job)
            for _ = 1, job % 500 == 0 and 300 or 0 do redis.call('exists', 'job:' .. job) end
        end
        return deleted";
    assert_eq!(session.eval(script, "0"), "8000");
    assert!(session.dropped_attempts <= 2, "{} attempts", session.dropped_attempts);
}

/// Their time depends on the machine, so this counts the steps that it goes to.
#[test]
#[should_panic(expected = "known bug:")]
fn fields_that_expire_together_are_deleted_in_a_few_steps() {
    let mut session = Session::default();
    session.say("HSET seats sold 1");
    for first in (0..20_000).step_by(1_000) {
        let fields = String::from_iter((first..first + 1_000).map(|it| format!(" {it} held")));
        assert_eq!(session.say(&format!("HSETEX seats PX 10 FIELDS 1000{fields}")), "1");
    }
    let before = session.seqno;
    session.now = 1_000;
    session.sweep();
    let steps = session.seqno - before;
    session.expect("HLEN seats => 1");
    assert_eq!(session.seqno, before + steps, "the search has left some");
    assert!(steps <= 8, "known bug: each field is deleted by itself, in {steps} steps");
}
