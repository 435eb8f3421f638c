//! A node that keeps its boot record on a disk, and not in memory.

use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::Setup;

#[test]
#[should_panic(expected = "known bug:")]
fn a_boot_record_that_hangs_does_not_stop_the_links() {
    let mut rig =
        Setup::nodes(4).partitions(16).shim().edit(|it| it.table_threads = Some(1)).start();
    rig.wait_until(|status| status.healthy);
    rig.turn(3, Knob::BootRecordStalled, 1).unwrap();
    // A node changes its record when it gains or loses a copy.
    let mut moves = rig.command("rebalance --shuffle 16").spawn().unwrap();
    let fell_silent = (0..150).any(|_| {
        sleep(Duration::from_millis(200));
        rig.cluster.admin().status().is_ok_and(|it| !it.map.is_alive(3))
    });
    moves.kill().and_then(|()| moves.wait()).unwrap();
    assert!(!fell_silent, "known bug: its link thread waits for the file");
}
