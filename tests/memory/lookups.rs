//! Keys on disk that are looked up as their requests arrive (rule D4).

use std::fs;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, Setup, Wire};

use crate::limits::limited;
use crate::on_disk::{LIMIT, SEATS, buyer, sell};
use crate::writer::spread_key;

const PIPELINE: u64 = 40;

fn with_sold_seats(place: fn(Setup<'static>) -> Setup<'static>) -> Rig {
    let mut rig = place(limited(1, 16, LIMIT)).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    sell(&rig, "sold");
    rig
}

/// Seats from all over the runs.
fn seats_of(pipeline: u64) -> impl Iterator<Item = u64> {
    (0..PIPELINE).map(move |it| (pipeline * PIPELINE + it) * 7_919 % SEATS)
}

fn ask_for(rig: &Rig, wire: &mut Wire, pipeline: u64) {
    let lines = seats_of(pipeline).map(|seat| format!("GET {}", spread_key(rig, "sold", seat)));
    wire.send(&Vec::from_iter(lines).join("\n"));
}

/// A busy machine may have some refused.
fn check_answers(wire: &mut Wire, pipeline: u64) {
    for seat in seats_of(pipeline) {
        let reply = wire.receive();
        assert!(reply == buyer(seat) || reply.ends_with("nothing was applied"), "{seat}: {reply}");
    }
}

fn read_seats(rig: &Rig, pipelines: std::ops::Range<u64>) {
    let mut wire = rig.wire(0);
    for pipeline in pipelines {
        ask_for(rig, &mut wire, pipeline);
        check_answers(&mut wire, pipeline);
    }
}

/// How many blocks have been read, and how many system calls the threads that wait for those have read by.
fn reads(rig: &Rig) -> [u64; 2] {
    let tasks = fs::read_dir(format!("/proc/{}/task", rig.cluster.pid(0).unwrap())).unwrap();
    let calls_of = |task: fs::DirEntry| {
        let file = |name| fs::read_to_string(task.path().join(name)).ok();
        let counts = file("io").filter(|_| file("comm").is_some_and(|it| it == "read\n"))?;
        counts.lines().find_map(|it| it.strip_prefix("syscr: ")?.parse::<u64>().ok())
    };
    [rig.metric(0, "block_reads_total", "") as u64, tasks.flatten().filter_map(calls_of).sum()]
}

fn assert_few_reads_take_a_thread(rig: &Rig) {
    read_seats(rig, 0..20);
    let before = reads(rig);
    assert!(before[1] > 0, "the first requests get no lookup");
    read_seats(rig, 20..220);
    let after = reads(rig);
    let [blocks, by_threads] = [0, 1].map(|it| after[it] - before[it]);
    assert!(blocks > 2_000 && by_threads < blocks / 4, "{by_threads} of {blocks}");
}

fn assert_hung_lookups_hold_up_nobody_else(rig: &Rig) {
    read_seats(rig, 0..20);
    let (mut buyer, mut reader) = (rig.wire(0), rig.wire(0));
    rig.turn(0, Knob::ReadsStalled, 1).unwrap();
    for pipeline in 20..30 {
        ask_for(rig, &mut reader, pipeline);
        for number in 0..16 {
            // A filter may wrongly admit one new key, but not three.
            let key = |kind| spread_key(rig, &format!("{kind}{pipeline}"), number);
            let is_held = |kind| buyer.call(&format!("SET {} ada NX", key(kind))) == "OK";
            assert!(["a", "b", "c"].into_iter().any(is_held));
        }
    }
    let answers = (0..10 * PIPELINE).map(|_| reader.receive());
    let refused = answers.filter(|it| it.ends_with("nothing was applied")).count() as u64;
    assert!(refused > 5 * PIPELINE, "only {refused} were held up");
    rig.turn(0, Knob::ReadsStalled, 0).unwrap();
}

#[test]
fn in_memory_they_take_no_thread_and_hang_alone() {
    let rig = with_sold_seats(|it| it);
    assert_hung_lookups_hold_up_nobody_else(&rig);
    assert_few_reads_take_a_thread(&rig);
}

#[test]
fn on_a_disk_they_take_no_thread_and_hang_alone() {
    let rig = with_sold_seats(Setup::on_disk);
    assert_hung_lookups_hold_up_nobody_else(&rig);
    assert_few_reads_take_a_thread(&rig);
}
