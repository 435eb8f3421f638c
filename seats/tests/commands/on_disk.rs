//! What requests cost once their keys have left memory.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use braidstream_log::run::{Entry, Footer, RunWriter, Stack};
use braidstream_node::{Eviction, PinBudget, Pins, Progress, Settings, Table as _};
use braidstream_replication::{Snapshot, State};
use braidstream_seats::commands::{encode, lookup};
use braidstream_seats::resp::ArgsBuf;
use braidstream_seats::table::{Scratch, Table, Txn};

use crate::support::Session;

const LARGE_BYTES: usize = 4 << 20;

pub fn checkpoint(session: &mut Session, stack: &mut Stack) {
    let (mut run, mut blocks) = (session.table.sorted_run(7), vec![Vec::new()]);
    while run.next_chunk(blocks.last_mut().unwrap()) {
        blocks.push(Vec::new());
    }
    *stack = stack.with_run(blocks);
    session.table.take_stack(stack.clone());
}

pub fn evict_all(session: &mut Session) {
    while session.table.evict(Eviction::All) {}
}

/// Whether an idle node has room for the request's blocks.
fn has_room_for(session: &mut Session, line: &str) -> bool {
    pin_for(session, line, &budget()).progress() == Progress::Ready
}

fn budget() -> PinBudget {
    PinBudget::new(&Settings { memory_limit_bytes: 64 << 20, ..Settings::default() })
}

fn pin_for(session: &mut Session, line: &str, budget: &PinBudget) -> Pins {
    let Session { table, executor, protocol, .. } = session;
    let (words, mut program) = (ArgsBuf::from_iter(line.split(' ')), Vec::new());
    encode::command(lookup(&words.args()[0]).unwrap(), words.args(), None, &mut program).unwrap();
    pin(table, budget, |txn| _ = executor.execute(&program, txn, *protocol, &mut Vec::new()))
}

fn pin(table: &mut Table, budget: &PinBudget, mut attempt: impl FnMut(&mut Txn)) -> Pins {
    let (pins, mut scratch) = (Pins::new(budget), Scratch::default());
    table.reads().unwrap().release();
    while pins.progress() == Progress::Ready {
        table.reads().unwrap().defer();
        attempt(&mut table.begin(0, &mut scratch));
        let Some(lack) = table.reads().unwrap().resume() else { break };
        pins.extend(0, *lack).into_iter().for_each(|read| _ = read.run());
    }
    pins
}

#[test]
fn a_pop_needs_no_room_for_the_jobs_that_were_popped_before() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    let job = "j".repeat(LARGE_BYTES);
    (0..45).for_each(|_| _ = session.send(["RPUSH", "jobs", &job]));
    checkpoint(&mut session, &mut stack);
    (0..40).for_each(|_| assert!(session.say("LPOP jobs") == job));
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    assert_eq!(session.say("LLEN jobs"), "5");
    assert!(has_room_for(&mut session, "RPOP jobs"));
    assert!(has_room_for(&mut session, "LPOP jobs"), "it loads every deleted job");
}

#[test]
fn a_request_is_told_to_try_again_only_if_others_have_taken_its_room() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    let keys = Vec::from_iter((0..40).map(|it| format!("{{map}}{it}")));
    keys.iter().for_each(|key| _ = session.send(["SET", key, &value]));
    let exists = |count: usize| format!("EXISTS {}", keys[..count].join(" "));
    assert_eq!(session.say(&exists(40)), "40");
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let budget = budget();
    assert_eq!(pin_for(&mut session, &exists(40), &budget).progress(), Progress::TooMany);
    let other = pin_for(&mut session, &exists(20), &budget);
    assert_eq!(other.progress(), Progress::Ready);
    let rest = format!("EXISTS {}", keys[20..].join(" "));
    assert_eq!(pin_for(&mut session, &rest, &budget).progress(), Progress::NoRoom);
}

/// Its next turn may not come while those blocks keep the node full.
#[test]
fn a_request_that_will_be_refused_keeps_no_block() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    (0..=60).for_each(|it| _ = session.say(&format!("SET {it} {value}")));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let budget = budget();
    let mut all =
        Vec::from_iter((0..60).map(|it| pin_for(&mut session, &format!("EXISTS {it}"), &budget)));
    assert_eq!(all[59].progress(), Progress::NoRoom);
    all.drain(..2);
    assert_eq!(pin_for(&mut session, "EXISTS 60", &budget).progress(), Progress::Ready);
}

/// What the table has borrowed stays in memory until its job ends, as in a start, which pins nothing.
#[test]
fn a_snapshot_keeps_no_block_of_the_rows_that_it_deletes() {
    // The index cuts long names, so only short ones need no read at all.
    for name_bytes in [2, 80] {
        let (mut active, value) = (Session::default(), "v".repeat(50_000));
        let name = |number: u32| format!("{number:0name_bytes$}");
        (0..40).for_each(|it| _ = active.say(&format!("HSET jobs {} {value}", name(it))));
        let mut stack = Stack::default();
        checkpoint(&mut active, &mut stack);
        let (mut behind, since) = (Table::open(stack), active.seqno);
        (1..40).for_each(|it| active.expect(&format!("HDEL jobs {} => 1", name(it))));
        let (mut snapshot, mut chunk) = (State::snapshot(&active.table, since), Vec::new());
        assert!(!snapshot.next_chunk(&mut chunk) && snapshot.since() == since);
        State::absorb(&mut behind, &chunk).unwrap();
        let borrowed = behind.reads().unwrap().count();
        assert!(borrowed <= 1, "{borrowed} blocks");
        active.table = behind;
        active.expect(&format!("HKEYS jobs => [{}]", name(0)));
    }
}

#[test]
fn the_end_of_a_hashs_last_deadline_reads_no_other_field() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    session.say(&format!("HSET row map {value}"));
    session.expect("HSETEX row PX 10 FIELDS 1 seat ada => 1");
    let mut stack = Stack::default();
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    let _pins = pin_for(&mut session, "HDEL row seat", &budget());
    let run = &stack.runs()[0];
    let large = (0..run.block_count()).find(|&it| run.line(it).is_lone_row).unwrap();
    assert!(run.cached(large).is_none());
}

#[test]
fn large_elements_that_a_request_only_passes_take_no_room() {
    let (mut session, job) = (Session::default(), "j".repeat(LARGE_BYTES / 2));
    (0..150).for_each(|_| _ = session.send(["RPUSH", "jobs", &job]));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    for request in ["LINDEX jobs 74", "LRANGE jobs 70 90", "LSET jobs -74 done"] {
        assert!(has_room_for(&mut session, request), "{request}");
    }
}

#[test]
fn small_elements_between_large_deleted_ones_can_be_listed() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    let value = "v".repeat(LARGE_BYTES);
    for time in 1..=40 {
        session.say(&format!("XADD log {time}-0 size small"));
        session.send(["XADD", "log", &format!("{time}-1"), "size", &value]);
    }
    checkpoint(&mut session, &mut stack);
    (1..=40).for_each(|time| session.expect(&format!("XDEL log {time}-1 => 1")));
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    assert!(has_room_for(&mut session, "XRANGE log - + COUNT 10"));
    assert!(has_room_for(&mut session, "XRANGE log - +"), "it loads each deleted entry");
}

#[test]
fn an_approximate_trim_of_large_entries_goes_in_steps() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    (0..40).for_each(|_| _ = session.send(["XADD", "log", "*", "field", &value]));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    assert!(has_room_for(&mut session, "XADD log MAXLEN ~ 1 * field value"));
    session.expect("XTRIM log MAXLEN ~ 1 => 4\nXTRIM log MAXLEN ~ 30 LIMIT 0 => 6");
}

#[test]
fn a_set_that_has_lost_most_of_its_members_is_read_in_few_attempts() {
    for kept_one_in in [50, 200, 500] {
        let (mut session, mut stack) = (Session::default(), Stack::default());
        let is_kept = |number: &usize| number.is_multiple_of(kept_one_in);
        for command in ["SADD", "SREM"] {
            for first in (0..200_000).step_by(10_000) {
                let numbers =
                    (first..first + 10_000).filter(|it| command == "SADD" || !is_kept(it));
                let members = String::from_iter(numbers.map(|it| format!(" {it:030}")));
                session.say(&format!("{command} fans{members}"));
            }
            checkpoint(&mut session, &mut stack);
        }
        let in_memory = session.send(["SMEMBERS", "fans"]);
        evict_all(&mut session);
        assert!(session.send(["SMEMBERS", "fans"]) == in_memory);
        let attempts = session.dropped_attempts;
        assert!((1..60).contains(&attempts), "{attempts} attempts for one in {kept_one_in}");
    }
}

#[test]
fn a_walk_gives_the_new_values_in_blocks_that_create_no_row() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    for (step, value) in [(1, "free"), (2, "held"), (3, "sold")] {
        for seat in (0..3_000).step_by(step) {
            session.say(&format!("HSET seats {seat} {value}"));
            session.say(&match step {
                1 => format!("RPUSH row {value}{seat}"),
                _ => format!("LSET row {seat} {value}{seat}"),
            });
        }
        checkpoint(&mut session, &mut stack);
    }
    let requests = ["HGETALL seats", "LRANGE row 0 -1", "LPOS row sold1500 RANK -1"];
    let in_memory = requests.map(|it| session.say(it));
    evict_all(&mut session);
    assert!(requests.map(|it| session.say(it)) == in_memory);
    assert!(session.disk_reads > 0);
}

#[test]
fn churn_in_stretches_of_any_density_leaves_the_same_answers_on_disk() {
    for seed in 0..12 {
        let (mut session, mut stack) = (Session::default(), Stack::default());
        let (mut random, mut model) = (fastrand::Rng::with_seed(seed), BTreeMap::new());
        for round in 0..14 {
            let stretch = random.usize(..3_000)..random.usize(3_000..8_000);
            let spared_one_in = random.choice([2, 40, 300, 1_200, 9_000]).unwrap();
            let seats = Vec::from_iter(stretch.filter(|_| random.usize(..spared_one_in) > 0));
            let words = |of: &dyn Fn(&usize) -> String| String::from_iter(seats.iter().map(of));
            if round == 0 || random.bool() {
                session.say(&format!("HSET rounds{}", words(&|it| format!(" {it} {round}"))));
                session.say(&format!("ZADD order{}", words(&|it| format!(" {it} {it}"))));
                model.extend(seats.iter().map(|&it| (it, round)));
            } else {
                for command in ["HDEL rounds", "ZREM order"] {
                    session.say(&format!("{command}{}", words(&|it| format!(" {it}"))));
                }
                seats.iter().for_each(|it| _ = model.remove(it));
            }
            if random.u8(..3) > 0 {
                checkpoint(&mut session, &mut stack);
                evict_all(&mut session);
            }
            let mut numbers = |request: &str| -> Vec<usize> {
                session.say(request).split([' ', '[', ']']).flat_map(str::parse).collect()
            };
            let (fields, place) =
                (numbers("HGETALL rounds"), format!("seed {seed}, round {round}"));
            let mut pairs = Vec::from_iter(fields.chunks(2).map(|it| (&it[0], &it[1])));
            pairs.sort();
            assert!(model.iter().eq(pairs), "{place}");
            let skipped = random.usize(..200);
            let range = numbers(&format!("ZRANGE order {skipped} -1"));
            assert!(model.keys().skip(skipped).eq(&range), "{place}");
            assert!(model.keys().rev().eq(&numbers("ZREVRANGE order 0 -1")), "{place}");
        }
    }
}

/// How often `SMEMBERS` of 200 members starts again, after this many thousands have come and gone.
fn attempts_after_churn(thousands: usize) -> usize {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    let members =
        |batch, count| String::from_iter((0..count).map(|it| format!(" {batch}:{it:030}")));
    assert_eq!(session.say(&format!("SADD fans{}", members(0, 200))), "200");
    checkpoint(&mut session, &mut stack);
    for batch in 1..=thousands {
        for command in ["SADD", "SREM"] {
            assert_eq!(session.say(&format!("{command} fans{}", members(batch, 1_000))), "1000");
        }
    }
    assert_eq!(session.say("SET other key"), "OK");
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    assert!(session.send(["SMEMBERS", "fans"]).starts_with(b"*200\r\n"));
    session.dropped_attempts
}

#[test]
fn a_small_set_is_read_in_a_few_attempts_after_many_members_have_passed_through_it() {
    assert!((1..30).contains(&attempts_after_churn(0)));
    let attempts = attempts_after_churn(150);
    assert!(attempts < 30, "the request started again {attempts} times");
}

/// A script's time limit depends on the machine, so this counts the work that uses it up.
#[test]
#[should_panic(expected = "known bug:")]
fn a_draw_searches_only_the_blocks_around_its_member() {
    let blocks_per_draw = |runs| {
        let (mut session, mut stack) = (Session::default(), Stack::default());
        for run in 0..runs {
            let members = (run..48_000).step_by(runs).map(|it| format!(" {it:030}"));
            session.say(&format!("SADD fans{}", String::from_iter(members)));
            checkpoint(&mut session, &mut stack);
        }
        evict_all(&mut session);
        let draw = |_| {
            let pins = pin_for(&mut session, "SRANDMEMBER fans", &budget());
            assert_eq!(pins.progress(), Progress::Ready);
            session.table.reads().unwrap().count()
        };
        (0..50).map(draw).sum::<usize>() / 50
    };
    assert!((1..=12).contains(&blocks_per_draw(1)));
    let blocks = blocks_per_draw(8);
    assert!(blocks <= 12, "known bug: each draw counts rows in every run, in {blocks} blocks");
}

#[test]
fn the_last_step_of_a_scan_can_be_repeated() {
    let mut session = Session::default();
    (0..1_000).for_each(|it| _ = session.say(&format!("SET seat:{it} sold")));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let (mut scratch, mut visits) = (Scratch::default(), 0);
    let mut step = |cursor| session.table.begin(0, &mut scratch).scan(cursor, |_, _| visits += 1);
    let cursors = std::iter::successors(Some(0), |&it| Some(step(it)).filter(|&next| next != 0));
    let last = cursors.last().unwrap();
    assert_eq!((visits, last != 0), (1_000, true));
    // A node repeats a step if it met a key whose expiry was in doubt.
    let next = session.table.begin(0, &mut scratch).scan(last, |_, _| {});
    assert_eq!(next, 0, "the scan starts its partition again");
}

/// Forty large values are on disk, each of which `change` then replaces in memory. It gets their numbers.
fn with_large_values_replaced(set: &str, change: impl Fn(u32) -> String) -> (Session, Stack) {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    let value = "v".repeat(LARGE_BYTES);
    (0..40).for_each(|it| _ = session.say(&format!("{set} {it} {value}")));
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    (0..40).for_each(|it| _ = session.say(&change(it)));
    (session, stack)
}

fn has_room_to_scan(session: &mut Session) -> bool {
    let mut next = 0;
    loop {
        let cursor = next;
        let pins = pin(&mut session.table, &budget(), |txn| next = txn.scan(cursor, |_, _| {}));
        if pins.progress() != Progress::Ready || next == 0 {
            return pins.progress() == Progress::Ready;
        }
    }
}

#[test]
fn a_scan_needs_no_room_for_all_the_values_that_were_deleted() {
    let (mut session, mut stack) = with_large_values_replaced("SET", |it| format!("DEL {it}"));
    session.expect("SET seat sold => OK");
    assert!(has_room_to_scan(&mut session), "while the tombstones are in memory");
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    assert!(has_room_to_scan(&mut session), "once they are in a run");
}

#[test]
fn a_scan_needs_no_room_for_all_the_values_that_were_overwritten() {
    let (mut session, _) = with_large_values_replaced("SET", |it| format!("SET {it} sent"));
    assert!(has_room_to_scan(&mut session), "it loads each old value");
}

#[test]
fn a_scan_needs_no_room_for_a_large_member_of_every_set() {
    let (mut session, member) = (Session::default(), "m".repeat(LARGE_BYTES));
    (0..40).for_each(|it| _ = session.say(&format!("SADD {it} {member}")));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    assert!(has_room_to_scan(&mut session), "one step loads them all");
}

#[test]
fn small_fields_that_replaced_large_ones_can_be_listed() {
    let (mut session, _) =
        with_large_values_replaced("HSET mail", |it| format!("HSET mail {it} x"));
    assert!(has_room_for(&mut session, "HGETALL mail"), "it loads each old value");
}

#[test]
fn large_and_small_elements_that_replace_each_other_are_listed_as_in_memory() {
    for seed in 0..8 {
        let [mut cold, mut warm] = [(); 2].map(|()| Session::default());
        let (mut random, mut stack) = (fastrand::Rng::with_seed(seed), Stack::default());
        for step in 0..600 {
            let (seat, length) = (random.u8(..30), random.choice([1, 3_000, 5_000]).unwrap());
            let value = format!("{step}{}", "v".repeat(length));
            let name = seat.to_string().repeat(if seat < 5 { 80 } else { 1 });
            let request = match random.u8(..12) {
                0..3 => format!("HSET mail {name} {value}"),
                3 => format!("HDEL mail {name}"),
                4..6 => format!("RPUSH jobs {value}"),
                6 => format!("LSET jobs {seat} {value}"),
                7 => "LPOP jobs".into(),
                8 => "RPOPLPUSH jobs jobs".into(),
                9 => format!("LRANGE jobs {} -1", seat / 4),
                _ => "HGETALL mail".into(),
            };
            assert!(cold.say(&request) == warm.say(&request), "seed {seed}, step {step}");
            if random.u8(..25) == 0 {
                checkpoint(&mut cold, &mut stack);
                evict_all(&mut cold);
            }
        }
        assert!(cold.disk_reads > 0);
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn small_fields_with_long_names_that_replaced_large_ones_can_be_listed() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    (0..40).for_each(|it| _ = session.say(&format!("HSET mail {it:080} {value}")));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    (0..40).for_each(|it| _ = session.say(&format!("HSET mail {it:080} x")));
    assert!(has_room_for(&mut session, "HGETALL mail"), "known bug: the index cuts their names");
}

/// This is how `import --overwrite` fills a set over its earlier copy.
#[test]
fn a_collection_that_is_filled_again_reads_none_of_the_one_that_it_replaced() {
    let (mut session, mut stack) = (Session::default(), Stack::default());
    let members = Vec::from_iter((0..50_000).map(|it| format!("{it:030}")));
    let add_all = format!("SADD fans {}", members.join(" "));
    assert_eq!(session.say(&add_all), "50000");
    checkpoint(&mut session, &mut stack);
    session.expect("DEL fans => 1\nSADD fans first => 1");
    assert_eq!(session.say(&format!("SADD fans {}", "m".repeat(5_000))), "1");
    checkpoint(&mut session, &mut stack);
    evict_all(&mut session);
    let before = session.disk_reads;
    assert_eq!(session.say(&add_all), "50000");
    assert!(session.disk_reads - before < 5, "{} reads", session.disk_reads - before);
    session.expect("SADD fans first => 0\nSCARD fans => 50002");
}

/// A node keeps a table after a panic in staging only if it then discards what is staged without another.
#[test]
fn a_table_whose_staging_panicked_in_loading_a_key_does_not_pass_for_whole() {
    let (mut session, mut scratch) = (Session::default(), Scratch::default());
    session.say("SET k v");
    let mut txn = session.table.begin(0, &mut scratch);
    txn.set_expiry(b"k", Some(1_000));
    let change = txn.finish().unwrap();

    // No collection has this head.
    let mut run = RunWriter::new(Footer { seqno: 1, key_count: 1, ..Footer::default() });
    let (subkey, deadline, existed) = Default::default();
    run.push(&Entry { key: b"k", seqno: 1, kind: 3, subkey, deadline, value: &[99], existed });
    run.finish();
    let mut table = Table::default();
    let blocks = std::iter::from_fn(|| run.take_block()).collect();
    table.open_stack(Stack::default().with_run(blocks)).unwrap();
    table.discard_staged();
    assert!(catch_unwind(AssertUnwindSafe(|| table.stage(2, change))).is_err());
    let discarded = catch_unwind(AssertUnwindSafe(|| table.discard_staged()));
    assert!(discarded.is_err(), "the copy would stay in service");
}

#[test]
fn a_scan_of_one_database_skips_the_others_keys_on_disk() {
    use braidstream_seats::Database;
    let mut session = Session::default();
    let databases = [0, 1, 2, 3].map(|it| Database::new(it).unwrap());
    for (database, count) in databases.into_iter().zip([1, 10_000, 1, 10_000]) {
        session.database = database;
        (0..count).for_each(|it| _ = session.say(&format!("SET {it} v")));
    }
    session.database = Database::ZERO;
    session.send([&b"SET"[..], b"\xff\xff", b"v"]);
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let mut scratch = Scratch::default();
    let mut scan = |database: Database| {
        let (mut cursor, mut own, mut others) = (0, 0, 0);
        loop {
            cursor =
                session.table.begin(0, &mut scratch).scan_for(Some(database), cursor, |key, _| {
                    *if Database::of(key) == database { &mut own } else { &mut others } += 1;
                });
            if cursor == 0 {
                return (own, others < 1_000);
            }
        }
    };
    assert_eq!(databases.map(&mut scan), [(2, true), (10_000, true), (1, true), (10_000, true)]);
}

/// BullMQ deletes all surplus jobs in one script.
#[test]
#[should_panic(expected = "known bug:")]
fn a_backlog_on_disk_is_deleted_whatever_its_jobs_hold() {
    let (mut session, value) = (Session::default(), "v".repeat(LARGE_BYTES));
    (0..40).for_each(|it| _ = session.say(&format!("SET {{q}}{it} {value}")));
    checkpoint(&mut session, &mut Stack::default());
    evict_all(&mut session);
    let delete =
        |jobs| format!("DEL{}", String::from_iter((0..jobs).map(|it| format!(" {{q}}{it}"))));
    assert!(has_room_for(&mut session, &delete(20)));
    assert!(has_room_for(&mut session, &delete(40)), "known bug: it reads all that it deletes");
}
