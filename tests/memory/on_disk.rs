//! Data of several times the memory limit (rules D2 and D4).

use std::collections::BTreeSet;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_config::ByteSize;
use braidstream_rig::{Rig, assert_ok, show, within};
use braidstream_seats::resp::Value;

use crate::limits::{MIB, TIMEOUT, limited_on_disk, usage};
use crate::writer::{Request, send_each, spread_key};

pub const LIMIT: u64 = 8 * MIB;
const PARTITIONS: u32 = 16;
const VALUE_BYTES: usize = 1_000;
pub const SEATS: u64 = 5 * LIMIT / VALUE_BYTES as u64;

fn start(nodes: u32) -> Rig {
    let mut rig = limited_on_disk(nodes, PARTITIONS, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    rig
}

pub fn buyer(seat: u64) -> String {
    format!("{seat:09} ").repeat(VALUE_BYTES / 10)
}

/// Memory may be full for a moment, if the disk is busy.
fn write_each(rig: &Rig, count: u64, request: impl Fn(u64) -> Request + Sync) {
    for first in (0..count).step_by(2_000) {
        let batch = || send_each(rig, 2_000.min(count - first), |it| Some(request(first + it)));
        within(TIMEOUT, "the writes are taken", || batch() == 0);
    }
}

pub fn sell(rig: &Rig, kind: &str) {
    write_each(rig, SEATS, |seat| Request::set(&spread_key(rig, kind, seat), &buyer(seat)));
}

fn check_sold(rig: &Rig) {
    for partition in 0..PARTITIONS.into() {
        let seats = (partition..SEATS).step_by(PARTITIONS as usize);
        let keys = seats.clone().map(|seat| spread_key(rig, "sold", seat));
        let reply = rig.call(&Vec::from_iter(["MGET".into()].into_iter().chain(keys)));
        assert!(reply == Value::Array(seats.map(|it| Value::Bulk(buyer(it).into())).collect()));
    }
}

fn key_count(rig: &Rig) -> u64 {
    let of = |node| show(&rig.connect(node).call(&["DBSIZE"]).unwrap()).parse::<u64>().unwrap();
    rig.cluster.ids().into_iter().map(of).sum()
}

fn scan(rig: &Rig) -> BTreeSet<String> {
    let (mut keys, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let page = rig.call(&["CLUSTERSCAN", &cursor]);
        let Some([next, Value::Array(found)]) = page.as_array() else { panic!("{}", show(&page)) };
        keys.extend(found.iter().map(show));
        cursor = show(next);
        if cursor == "0" {
            return keys;
        }
    }
}

fn restart_all(rig: &mut Rig) {
    rig.cluster.ids().into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    rig.disconnect();
    rig.start_all();
}

#[test]
fn sold_seats_leave_memory_and_outlast_restarts_and_a_lost_disk() {
    let mut rig = start(3);
    sell(&rig, "sold");
    check_sold(&rig);
    restart_all(&mut rig);
    rig.cluster.kill(1).unwrap();
    std::fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    rig.start_all();
    within(TIMEOUT, "memory has only some of the data", || {
        usage(&rig).iter().all(|it| it.memory_bytes < LIMIT && it.data_bytes > 5 * LIMIT)
    });
    check_sold(&rig);
    assert_eq!((key_count(&rig), scan(&rig).len() as u64), (SEATS, SEATS));

    // Each of these builds on a value that no copy has in memory, and node 2 gets them by a snapshot.
    rig.cluster.kill(2).unwrap();
    let on = |seat, name: &str, rest: &[&str]| {
        let key = spread_key(&rig, "sold", seat);
        Request::new(&key, &[&[name, &key], rest].concat())
    };
    write_each(&rig, 1_000, |seat| on(seat, "EXPIRE", &["9999"]));
    write_each(&rig, 1_000, |seat| on(1_000 + seat, "APPEND", &["!"]));
    write_each(&rig, 1_000, |seat| on(2_000 + seat, "DEL", &[]));
    rig.cluster.start(2).unwrap();
    restart_all(&mut rig);
    assert_eq!(key_count(&rig), SEATS - 1_000);
    assert_eq!(show(&rig.call(&["GET", &spread_key(&rig, "sold", 1_007)])), buyer(1_007) + "!");
    rig.verify();
}

#[test]
fn deletions_that_a_restart_replays_are_taken_off_the_size() {
    let mut rig = start(1);
    sell(&rig, "sold");
    rig.edit_configs(|config| config.memory_limit = Some(ByteSize::b(32 * LIMIT)));
    restart_all(&mut rig);
    write_each(&rig, SEATS / 2, |seat| {
        let key = spread_key(&rig, "sold", seat);
        Request::new(&key, &["DEL", &key])
    });
    restart_all(&mut rig);
    assert_eq!(key_count(&rig), SEATS - SEATS / 2);
    let values = SEATS / 2 * VALUE_BYTES as u64;
    within(TIMEOUT, "only the rest counts", || {
        (values..values * 11 / 10).contains(&usage(&rig)[0].data_bytes)
    });
}

#[test]
fn holds_and_a_large_hash_on_disk_still_expire_and_change() {
    const FIELDS: u64 = 3_000;
    let mut rig = start(1);
    let hold = |seat| {
        let key = spread_key(&rig, "hold", seat);
        Request::new(&key, &["SET", &key, &buyer(seat), "PX", "3000"])
    };
    write_each(&rig, FIELDS, |it| {
        Request::new("fans", &["HSET", "fans", &it.to_string(), &buyer(it)])
    });
    write_each(&rig, SEATS, hold);
    restart_all(&mut rig);
    assert_eq!(rig.say("HSET fans 7 ada new bob"), "1");
    assert_eq!(rig.say("HDEL fans 8 absent"), "1");
    // Each field names the next to be read, so the script finds one block missing at a time.
    let chain = "local at = 10 for _ = 1, 50 do at = tonumber(redis.call('HGET', KEYS[1], at):sub(1, 9)) + 1 end return at";
    assert_eq!(show(&rig.call(&["EVAL", chain, "1", "fans"])), "60");
    assert_eq!(rig.call(&["HVALS", "fans"]).as_array().unwrap().len() as u64, FIELDS);
    within(TIMEOUT, "the holds are deleted untouched", || key_count(&rig) == 1);
}

#[test]
fn deleting_large_values_on_disk_makes_room_under_a_data_limit() {
    let mut rig = limited_on_disk(1, 1, LIMIT).start();
    write_each(&rig, 2_000, |seat| Request::set(&format!("seat:{seat}"), "ada"));
    let chart = "v".repeat(MIB as usize);
    write_each(&rig, 7, |it| Request::set(&format!("chart:{it}"), &chart));
    within(TIMEOUT, "they are written", || usage(&rig)[0].memory_bytes < LIMIT / 2);
    write_each(&rig, 7, |it| {
        Request::new(&format!("chart:{it}"), &["DEL", &format!("chart:{it}")])
    });
    within(TIMEOUT, "the data is small", || usage(&rig)[0].data_bytes < MIB / 4);
    restart_all(&mut rig);
    within(TIMEOUT, "`status` shows the deletions", || usage(&rig)[0].keys == 2_000);
    assert!(usage(&rig)[0].data_bytes < MIB / 4);
}

/// If a script drew again whenever it lacked a block, it would stop at a key in memory.
#[test]
fn a_lottery_does_not_favour_the_keys_in_memory() {
    let mut rig = limited_on_disk(1, 1, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    write_each(&rig, SEATS, |fan| Request::set(&format!("{{fans}}{fan}"), &buyer(fan)));
    let draw = "local fan = math.random(2) == 1 and 0 or math.random(ARGV[1] - 1) \
        redis.call('GET', KEYS[1] .. fan) return fan";
    let winners = (0..400).map(|_| rig.call(&["EVAL", draw, "1", "{fans}", &SEATS.to_string()]));
    let wins = winners.filter(|fan| *fan == Value::Integer(0)).count();
    assert!((140..260).contains(&wins), "the fan with half the tickets won {wins} of 400 draws");
}

#[test]
fn holds_on_new_seats_do_not_read_the_disk() {
    let mut rig = start(1);
    sell(&rig, "sold");
    restart_all(&mut rig);
    let reads = || rig.metric(0, "block_reads_total", "");
    let before = reads();
    write_each(&rig, 10_000, |seat| {
        let key = spread_key(&rig, "sold", SEATS + seat);
        Request::new(&key, &["SET", &key, "ada", "NX", "PX", "600000"])
    });
    assert!(reads() - before < 30.0, "{} blocks were read", reads() - before);
    check_sold(&rig);
    assert!(reads() - before > 1_000.0);
}

fn spoil(rig: &Rig, node: u32, seat: u64) {
    spoil_text(rig, node, &buyer(seat));
}

pub fn spoil_text(rig: &Rig, node: u32, text: &str) {
    spoil_one_in(1, rig, node, text);
}

/// Of every `count` places in a file that have the text, it spoils the first.
pub fn spoil_one_in(count: usize, rig: &Rig, node: u32, text: &str) {
    let mut spoilt = 0;
    for file in std::fs::read_dir(rig.cluster.data_dir(node)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("checkpoint") {
            let mut bytes = std::fs::read(file.path()).unwrap();
            for at in Vec::from_iter(memchr::memmem::find_iter(&bytes, text).step_by(count)) {
                (bytes[at], spoilt) = (b'!', spoilt + 1);
            }
            std::fs::write(file.path(), bytes).unwrap();
        }
    }
    assert!(spoilt > 0);
}

/// Node 0 has a bad block with seat 0 in it, node 1 is empty, and node 2 lacks the `later` writes.
fn with_a_bad_block_in_the_only_current_copy(earlier: fn(&Rig), later: fn(&Rig)) -> Rig {
    let mut rig = limited_on_disk(3, 1, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    earlier(&rig);
    rig.verify();
    rig.cluster.kill(2).unwrap();
    rig.disconnect();
    rig.ask_until_served(&["GET", "note"]);
    later(&rig);
    let is_written = || rig.node_status(0).usage.runs > 0;
    within(TIMEOUT, "seat 0 is on disk", is_written);
    [0, 1].into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    rig.disconnect();
    spoil(&rig, 0, 0);
    std::fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    // Changes of over half the limit would be sent as a whole copy.
    rig.edit_configs(|config| config.memory_limit = Some(ByteSize::b(8 * LIMIT)));
    rig.cluster.start(0).unwrap();
    rig.wait_for_log(0, "the data folder is damaged");
    [1, 2].into_iter().for_each(|node| rig.cluster.start(node).unwrap());
    rig
}

fn write_note(rig: &Rig) {
    assert_ok(rig.ask_until_served(&["SET", "note", "ada"]));
}

fn write_seats(rig: &Rig) {
    outgrow_memory(rig, 0);
}

/// The first of these seats are then in a run, and no longer in the log.
pub fn outgrow_memory(rig: &Rig, first: u64) {
    for seat in first..first + 40 {
        assert_ok(rig.ask_until_served(&[
            "SET",
            &format!("seat:{seat}"),
            &buyer(seat).repeat(250),
        ]));
    }
}

#[test]
fn the_only_current_copy_passes_on_what_is_not_in_its_bad_block() {
    let mut rig = with_a_bad_block_in_the_only_current_copy(write_seats, |rig| {
        write_note(rig);
        outgrow_memory(rig, 100);
    });
    rig.settle();
    let read = |key| show(&rig.ask_until_served(&["GET", key]));
    assert!(read("seat:0") == buyer(0).repeat(250) && read("note") == "ada");
    rig.verify();
}

#[test]
fn a_refill_waits_for_a_slow_disk_and_does_not_pile_up_in_memory() {
    let mut rig = limited_on_disk(3, 64, 4 * LIMIT).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    let chart = "v".repeat(MIB as usize / 4);
    write_each(&rig, 4 * 224, |it| Request::set(&rig.key(it as u16 % 64, it), &chart));
    rig.cluster.kill(2).unwrap();
    std::fs::remove_dir_all(rig.cluster.data_dir(2)).unwrap();
    rig.turn(2, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    let sent =
        |rig: &Rig| (0..2).map(|it| rig.node_status(it).counters.catch_up_bytes_sent).sum::<u64>();
    let (before, mut taken) = (sent(&rig), 0);
    rig.cluster.start(2).unwrap();
    within(TIMEOUT, "the refill stands still", || {
        std::thread::sleep(Duration::from_millis(500));
        std::mem::replace(&mut taken, sent(&rig) - before) == taken && taken > 64 * MIB
    });
    assert!(taken < 160 * MIB, "it has taken {} MiB, and written none", taken / MIB);
    rig.turn(2, Knob::CheckpointWriteMillis, 0).unwrap();
    rig.settle();
}

#[test]
fn a_copy_with_a_bad_block_serves_none_of_it_and_is_rebuilt() {
    let mut rig = start(3);
    sell(&rig, "sold");
    rig.cluster.kill(0).unwrap();
    let is_here = |&seat: &u64| rig.map.partition(seat as u16).unwrap().active() == Some(0);
    let seat = (0..).find(is_here).unwrap();
    spoil(&rig, 0, seat);
    rig.start_all();
    let key = spread_key(&rig, "sold", seat);
    within(TIMEOUT, "the seat is served", || match rig.call(&["GET", &key]) {
        Value::Error(_) => false,
        reply => {
            assert_eq!(show(&reply), buyer(seat));
            true
        }
    });
    rig.wait_for_log(0, "rebuilt");
    rig.settle();
    check_sold(&rig);
    rig.verify();
}

#[test]
fn one_partition_outgrows_memory_and_the_node_stops_at_its_data_limit() {
    let mut rig = start(1);
    let fill = |rig: &Rig, partitions| {
        for first in (0..SEATS).step_by(500) {
            let key = |seat| rig.key((seat % partitions) as u16, seat);
            send_each(rig, 500, |it| Some(Request::set(&key(first + it), &buyer(it))));
        }
        key_count(rig) * VALUE_BYTES as u64 * 100 / LIMIT
    };
    rig.edit_configs(|config| config.data_limit = Some(ByteSize::b(3 * LIMIT)));
    restart_all(&mut rig);
    assert!((270..320).contains(&fill(&rig, 1)));
    assert!((270..320).contains(&fill(&rig, PARTITIONS.into())));
    within(TIMEOUT, "`status` says why", || rig.status().problems.concat().contains("data_limit"));
}

/// The allocator keeps a MiB or more for each thread that has read runs.
#[test]
fn verify_does_not_take_a_thread_for_each_partition() {
    let mut rig = limited_on_disk(1, 64, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    sell(&rig, "sold");
    let tasks = format!("/proc/{}/task", rig.cluster.pid(0).unwrap());
    // The pool of `read` threads has its own bound, and may grow at any time.
    let threads = || {
        let tasks = std::fs::read_dir(&tasks).unwrap().flatten();
        let names = tasks.flat_map(|task| std::fs::read_to_string(task.path().join("comm")));
        names.filter(|name| name != "read\n").count()
    };
    let before = threads();
    rig.verify();
    let after = threads();
    assert!(after < before + 16, "{before} threads became {after}");
}

#[test]
fn a_request_that_reads_too_much_gets_a_final_error() {
    let rig = start(1);
    let keys = Vec::from_iter((0..45).map(|it| format!("{{map}}{it}")));
    for key in &keys {
        within(TIMEOUT, "the write is taken", || {
            rig.say(&format!("SETRANGE {key} 3999999 x")) == "4000000"
        });
    }
    let exists = |count: usize| rig.say(&format!("EXISTS {}", keys[..count].join(" ")));
    within(TIMEOUT, "the error names the limit", || {
        exists(45).starts_with("-ERR a request may read at most 128 MiB")
    });
    within(TIMEOUT, "a smaller request is served", || exists(10) == "10");
}

/// Other tests use the disk too, so it allows for a large change of what is free.
#[test]
#[should_panic(expected = "known bug:")]
fn nodes_that_share_a_file_system_share_its_room() {
    let rig = start(5);
    let rooms = || usage(&rig).into_iter().map(|it| it.disk_room_bytes);
    within(TIMEOUT, "each has measured its room", || rooms().all(|it| it > 0));
    let disk = rustix::fs::statvfs(rig.cluster.data_dir(0)).unwrap();
    let (room, free) = (rooms().sum::<u64>(), disk.f_bavail * disk.f_frsize);
    assert!(room <= free / 2 * 3, "known bug: they count on {room} bytes, of {free}");
}
