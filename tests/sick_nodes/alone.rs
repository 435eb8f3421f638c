//! A node that has lost the others: what it says, and how it stops.

use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Path, Plane, Trouble};

use crate::rig::{PATIENCE, Rig, actives_on};

#[track_caller]
fn wait_for_page(rig: &Rig, node: u32, part: &str) {
    let started = Instant::now();
    while let page = rig.get(node, "/ready")
        && !page.contains(part)
    {
        assert!(started.elapsed() < PATIENCE, "{part:?} is missing from {page}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_node_that_is_cut_off_is_not_ready_and_the_others_are() {
    let mut rig = Rig::start(3, |_| {});
    let cuts: [fn(&Path) -> bool; 2] =
        [|path| path.touches(2), |path| path.touches(2) && path.plane == Plane::Control];
    for cut in cuts {
        wait_for_page(&rig, 2, "200 OK");
        rig.lab.network.trouble(Trouble::Cut, cut);
        rig.wait_until(|status| (actives_on(status, 2), status.without_active) == (0, 0));
        wait_for_page(&rig, 2, "the node is cut off");
        (0..2).for_each(|node| wait_for_page(&rig, node, "200 OK"));
        rig.lab.network.heal();
        rig.wait_until(|status| status.is_settled());
    }
    rig.finish();
}

#[test]
fn the_last_node_stops_without_waiting_for_a_handover() {
    let mut rig = Rig::start(3, |_| {});
    for node in 0..3 {
        assert!(rig.lab.cluster.stop(node, PATIENCE).unwrap().success());
        let log = std::fs::read_to_string(rig.lab.cluster.folder().log_path(node)).unwrap();
        assert!(!log.contains("the handover did not finish"), "{log}");
        assert!(node > 0 || !log.contains("no handover is possible"), "{log}");
    }
    rig.finish();
}
