//! A disk that still writes, but whose reads hang (rule H1).

use braidstream_chaos::lab::Knob;
use braidstream_cluster::SlowCause;
use braidstream_rig::{Rig, show, within};

use crate::limits::{TIMEOUT, limited};
use crate::on_disk::{LIMIT, buyer, outgrow_memory};

fn with_seats_on_disk(nodes: u32) -> Rig {
    let mut rig = limited(nodes, 1, LIMIT).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    outgrow_memory(&rig, 0);
    rig
}

#[test]
fn a_node_whose_reads_hang_is_slow_and_another_answers() {
    let mut rig = with_seats_on_disk(3);
    let sick = rig.active_of("seat:0");
    rig.turn(sick, Knob::ReadsStalled, 1).unwrap();
    rig.wait_until(|it| it.map.slowness(sick).is_some_and(|it| it.cause == SlowCause::Disk));
    for seat in 0..40 {
        let reply = rig.ask_until_served(&["GET", &format!("seat:{seat}")]);
        assert!(show(&reply) == buyer(seat).repeat(250));
    }
}

/// The scrubber's thread first counts what the new runs hold.
#[test]
fn a_hung_count_stops_no_checkpoint() {
    assert_writes_pass_a_scrubber_that_hangs_after(1);
}

/// By then the counts are done.
#[test]
fn a_hung_scrubber_stops_no_checkpoint() {
    assert_writes_pass_a_scrubber_that_hangs_after(LIMIT);
}

fn assert_writes_pass_a_scrubber_that_hangs_after(bytes: u64) {
    let rig = with_seats_on_disk(1);
    let scrubbed = || rig.node_status(0).counters.scrubbed_bytes;
    within(TIMEOUT, "the scrubber has work", || scrubbed() >= bytes);
    rig.turn(0, Knob::ScrubberStalled, 1).unwrap();
    // It begins a read five times a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let hung_at = scrubbed();
    outgrow_memory(&rig, 100);
    outgrow_memory(&rig, 200);
    // These seats are on disk by now, so each write needs a block.
    outgrow_memory(&rig, 100);
    assert_eq!(scrubbed(), hung_at);
}
