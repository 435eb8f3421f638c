//! All the clocks of a minority leap ahead, as when a virtual machine is moved.

use std::thread::sleep;
use std::time::Duration;

use braidstream_rig::Rig;

use super::sale::{ABSOLUTE, BRIEF, FIVE_MINUTES, Sale};
use super::seats::{SEAT, Seats, ends_of};
use super::{TEN_MINUTES, delay_control, lose, timed, unix_millis, wait_for_time, while_paused};

use crate::support::{running, small, start_and_wait};

/// No node may stop, and once the fault ends the cluster has the true time.
fn leap(mut rig: Rig, nodes: &[u32], by: Duration) {
    let sale = Sale::open(&rig);
    for terms in [FIVE_MINUTES, ABSOLUTE, BRIEF] {
        sale.sell(terms);
    }
    nodes.iter().for_each(|&node| rig.leap(node, by).unwrap());
    sleep(Duration::from_secs(2));
    sale.check();
    rig.repair().unwrap();
    wait_for_time(&mut rig, 0);
    sale.close_in_service();
}

const FAR: Duration = Duration::from_secs(TEN_MINUTES as u64);

#[test]
fn a_leap_of_one_node_ends_no_hold() {
    leap(running(3), &[1], FAR);
}

#[test]
fn a_leap_lengthens_no_hold_that_comes_before_the_node_hears_of_it() {
    const LIFE_MS: i64 = 60_000;
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[1], "seat");
    let hold = ["SET", SEAT, "ada", "NX", "PX", &LIFE_MS.to_string()];
    let (_, made) = timed(|| {
        while_paused(&mut rig, &[0, 2], |rig| {
            rig.leap(1, Duration::from_millis(600)).unwrap();
            seats.send(&hold);
            sleep(Duration::from_millis(50));
        });
        seats.receive();
        seats.insist(&hold)
    });
    assert_eq!(seats.assert_whole_or_absent(&rig, ends_of(made, LIFE_MS)), seats.keys.len());
}

#[test]
fn a_small_leap_of_one_node_ends_no_hold() {
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    delay_control(&rig, 1);
    leap(rig, &[1], Duration::from_millis(600));
}

#[test]
fn a_leap_of_one_node_ends_no_hold_while_another_of_three_is_down() {
    let mut rig = running(3);
    lose(&mut rig, 2);
    leap(rig, &[1], FAR);
}

/// Together they have most of the copies of some partitions.
#[test]
fn the_same_leap_of_two_nodes_of_five_ends_no_hold() {
    leap(running(5), &[1, 2], FAR);
}

/// They hear only each other at first, as when their host's network returns after they do.
#[test]
fn the_same_leap_of_five_nodes_of_eleven_ends_no_hold() {
    const LIFE_MS: i64 = 1_800;
    let mut rig = running(11);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let ends = seats.hold(LIFE_MS);
    while_paused(&mut rig, &Vec::from_iter(5..11), |rig| {
        while_paused(rig, &Vec::from_iter(0..5), |rig| {
            (0..5).for_each(|node| rig.leap(node, Duration::from_secs(2)).unwrap());
            seats.send(&["SET", SEAT, "bob", "NX"]);
        });
        sleep(Duration::from_millis(100));
    });
    let is_sold = seats.receive().iter().any(|it| it.as_str() == Some("OK"));
    assert!(!is_sold || unix_millis() >= *ends.start(), "a held seat went to a second buyer");
}
