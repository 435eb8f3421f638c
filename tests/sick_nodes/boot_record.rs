//! A node whose boot record hangs, or cannot be kept.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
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

#[test]
fn status_names_a_node_that_cannot_keep_its_boot_record() {
    let mut rig = Setup::nodes(3).partitions(4).start();
    rig.cluster.kill(2).unwrap();
    set_permissions(rig.cluster.folder().runtime_dir(2), Permissions::from_mode(0o777)).unwrap();
    rig.start_all();
    let mut problems = rig.wait_until(|status| status.healthy).problems;
    problems.retain(|it| it.contains("cannot keep its boot record"));
    assert!(matches!(&problems[..], [it] if it.starts_with("node 2 ")), "{problems:?}");
    assert_eq!([0, 2].map(|node| rig.metric(node, "lacks_boot_record", "")), [0.0, 1.0]);
}
