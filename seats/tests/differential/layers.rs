//! Rows answer the same whether they are staged, committed, or in any number of runs on disk.

use braidstream_log::run::Stack;
use braidstream_node::Eviction;
use braidstream_replication::Snapshot;
use braidstream_seats::table::{Scratch, Table};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::families::{BLOCKING, FIELD_EXPIRY, LISTS, RENAMES, SETS, SORTED_SETS, STREAMS};
use crate::generator::Generator;
use crate::support::Session;

/// Writes a run, and leaves in memory only what that lacks.
fn spill(session: &mut Session, stack: &mut Stack) {
    let (mut run, mut blocks) = (session.table.sorted_run(7), vec![Vec::new()]);
    while run.next_chunk(blocks.last_mut().unwrap()) {
        blocks.push(Vec::new());
    }
    *stack = stack.with_run(blocks);
    if stack.runs().len() == 5 {
        *stack = stack.merged(1..4 + session.seqno as usize % 2);
    }
    session.table.take_stack(stack.clone());
    while session.table.evict(Eviction::All) {}
}

#[test]
fn collections_that_are_partly_staged_and_partly_on_disk_answer_as_in_memory() {
    for (seed, family) in
        (0..).zip([&SORTED_SETS, &SETS, &LISTS, &STREAMS, &RENAMES, &BLOCKING, &FIELD_EXPIRY])
    {
        let (mut plain, mut layered) = (Session::untimed(), Session::untimed());
        let (mut stack, mut generator) = (Stack::default(), Generator::new(seed));
        (generator.family, layered.in_flight) = (Some(family), 3);
        for (index, request) in (0..4_000).flat_map(|_| generator.requests()).enumerate() {
            let (expected, actual) = (plain.send(&request), layered.send(&request));
            let is_random = request[0].contains("RAND") || request[0] == "SPOP";
            assert!(
                expected == actual
                    || (is_random && crate::agree_loosely(&request[0], &expected, &actual)),
                "request {index}, {request:?}\nIn memory: {}\nIn layers: {}",
                expected.escape_ascii(),
                actual.escape_ascii(),
            );
            if index % 50 == 49 {
                spill(&mut layered, &mut stack);
            }
        }
        assert!(layered.disk_reads > 50, "only {} reads went to the disk", layered.disk_reads);
    }
}

/// Each gives the same for a seat that is a key, and for one that is a field. `s` is the seat, `t` a time.
const SEAT_SCRIPTS: [(&str, &str); 11] = [
    (
        "c('set', k, t, 'nx', 'px', t) and 1 or 0",
        "c('hsetex', h, 'fnx', 'px', t, 'fields', 1, s, t)",
    ),
    ("c('psetex', k, t, t) and 1", "c('hsetex', h, 'px', t, 'fields', 1, s, t)"),
    ("c('set', k, 0, 'xx') and 1 or 0", "c('hsetex', h, 'fxx', 'fields', 1, s, 0)"),
    ("c('pexpire', k, t, 'lt') == 1", "c('hpexpire', h, t, 'lt', 'fields', 1, s)[1] == 1"),
    ("c('getex', k, 'px', t)", "c('hgetex', h, 'px', t, 'fields', 1, s)[1]"),
    ("c('exists', k) == 1 and c('incr', k)", "c('hexists', h, s) == 1 and c('hincrby', h, s, 1)"),
    ("c('del', k)", "c('hdel', h, s)"),
    ("c('pttl', k)", "c('hpttl', h, 'fields', 1, s)[1]"),
    ("c('exists', h..0, h..1, h..2, h..3, h..4, h..5)", "c('hlen', h)"),
    ("c('exists', h..0, h..1, h..2, h..3, h..4, h..5) > 0", "c('expire', h, 9999) == 1"),
    ("true", "c('ttl', h) < 0 or c('ttl', h) > 9000"),
];

#[test]
fn fields_expire_as_keys_do_whether_staged_or_on_disk() {
    let (mut keys, mut fields, mut stack) = <(Session, Session, Stack)>::default();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for step in 0..10_000 {
        keys.now += rng.random_range(0..60);
        (fields.now, fields.in_flight) = (keys.now, 3);
        let (for_key, for_field) = SEAT_SCRIPTS[rng.random_range(0..SEAT_SCRIPTS.len())];
        let [seat, time] = [0..6, 1..1_500].map(|range| rng.random_range(range).to_string());
        let run = |session: &mut Session, script| {
            let names = "local c, h, k, s, t = redis.call, KEYS[1], KEYS[1]..ARGV[1], unpack(ARGV)";
            let words = ["EVAL", &format!("{names} return {script}"), "1", "{s}", &seat, &time];
            String::from_utf8(session.send(words)).unwrap()
        };
        assert_eq!(run(&mut fields, for_field), run(&mut keys, for_key), "{step}: {for_field}");
        if rng.random_ratio(1, 10) {
            spill(&mut fields, &mut stack);
        }
        if rng.random_ratio(1, 20) {
            // The search in memory goes by ticks of 256 ms.
            keys.now = keys.now.next_multiple_of(256);
            (fields.now, fields.in_flight) = (keys.now, 0);
            (0..2).for_each(|_| [&mut keys, &mut fields].into_iter().for_each(Session::sweep));
            let mut scratch = Scratch::default();
            let mut stale = fields.table.begin_stale(u64::MAX, &mut scratch);
            let left = stale.get(b"{s}").map_or(0, |it| it.value.as_hash().unwrap().len());
            assert_eq!(left, keys.table.len(), "{step}: after the search");
        }
    }
    assert!(fields.disk_reads > 50, "only {} reads went to the disk", fields.disk_reads);
}

#[test]
fn the_ends_of_a_drained_queue_are_found_without_reading_its_deleted_rows() {
    let (mut session, mut stack) = <(Session, Stack)>::default();
    let fan = |place: u32| format!("{place:x<200}");
    let fans = (0..30_000).flat_map(|place| [place.to_string(), fan(place)]);
    session.send(["ZADD".into(), "line".into()].into_iter().chain(fans));
    spill(&mut session, &mut stack);
    for pop in ["ZPOPMIN", "ZPOPMAX"] {
        session.send([pop, "line", "14000"]);
    }
    spill(&mut session, &mut stack);
    session.table = Table::open(stack);
    for (pop, place) in [("ZPOPMIN", 14_000), ("ZPOPMAX", 15_999)] {
        session.disk_reads = 0;
        assert!(String::from_utf8(session.send([pop, "line"])).unwrap().contains(&fan(place)));
        assert!(session.disk_reads < 80, "{pop} made {} reads", session.disk_reads);
    }
}

#[test]
fn many_pops_in_one_request_find_their_missing_blocks_together() {
    let (mut session, mut stack) = <(Session, Stack)>::default();
    let fans = (0..30_000).flat_map(|place| [place.to_string(), format!("fan{place}")]);
    session.send(["ZADD".into(), "line".into()].into_iter().chain(fans));
    spill(&mut session, &mut stack);
    session.table = Table::open(stack);
    session.send(["MULTI"]);
    (0..100).for_each(|_| _ = session.send(["ZPOPMIN", "line"]));
    assert!(String::from_utf8(session.send(["EXEC"])).unwrap().contains("fan99"));
    assert!(session.dropped_attempts < 10, "{} attempts", session.dropped_attempts);
    assert_eq!(session.send(["ZRANK", "line", "fan100"]), b":0\r\n");
}

/// Leaves nothing in memory, not even a cached block.
fn move_to_disk(session: &mut Session) {
    let mut stack = Stack::default();
    spill(session, &mut stack);
    session.table = Table::open(stack);
}

#[test]
fn a_script_reads_streams_from_disk_as_from_memory() {
    let mut session = Session::untimed();
    session.send("XGROUP CREATE jobs workers 0 MKSTREAM".split(' '));
    for worker in 0..150 {
        (0..100).for_each(|_| _ = session.send("XADD jobs * seat 12".split(' ')));
        session.send(format!("XREADGROUP GROUP workers w{worker} STREAMS jobs >").split(' '));
    }
    let script = "return redis.call('XINFO', 'STREAM', KEYS[1], 'FULL', 'COUNT', 3)";
    let in_memory = session.send(["EVAL", script, "1", "jobs"]);
    assert!(in_memory.starts_with(b"*"));
    move_to_disk(&mut session);
    assert!(session.send(["EVAL", script, "1", "jobs"]) == in_memory);
    assert!(session.dropped_attempts > 0);
}

#[test]
fn a_script_that_lacks_a_block_does_not_spin_until_its_time_is_up() {
    let script = "for turn = 1, 1e9 do
                    local job = redis.call('ZRANGEBYSCORE', KEYS[1], 0, 4, 'LIMIT', 0, 1)[1]
                    if not job then return turn end
                    redis.call('ZREM', KEYS[1], job)
                  end";
    let mut session = Session::default();
    let jobs = (0..30_000).flat_map(|due| [due.to_string(), format!("job{due}")]);
    session.send(["ZADD".into(), "jobs".into()].into_iter().chain(jobs));
    move_to_disk(&mut session);
    assert_eq!(session.send(["EVAL", script, "1", "jobs"]), b":6\r\n");
    let dropped = String::from_utf8_lossy(&session.dropped_replies);
    assert!(session.dropped_attempts > 1 && !dropped.contains("exceeded its limit"), "{dropped}");
}

#[test]
fn members_that_the_index_cuts_short_keep_their_ranks() {
    let (mut plain, mut layered, mut stack) = <(Session, Session, Stack)>::default();
    let (mut rng, key) = (ChaCha8Rng::seed_from_u64(0), "k".repeat(70));
    for step in 0..6_000 {
        let member = format!("{:03}{}", rng.random_range(0..300), "x".repeat(1_500));
        let (rank, from) = (rng.random_range(0..200).to_string(), format!("[{member}"));
        let request = match rng.random_range(0..8) {
            0..3 => vec!["ZADD", &key, "0", &member],
            3 => vec!["ZREM", &key, &member],
            4 => vec!["ZRANK", &key, &member],
            5 => vec!["ZREVRANGEBYLEX", &key, &from, "-", "LIMIT", "0", "2"],
            _ => vec!["ZRANGE", &key, &rank, &rank],
        };
        assert!(plain.send(&request) == layered.send(&request), "{step}: {}", request[0]);
        if step % 100 == 99 {
            spill(&mut layered, &mut stack);
        }
    }
    assert!(layered.disk_reads > 50, "only {} reads went to the disk", layered.disk_reads);
}
