//! NTP moves clocks gradually, and right clocks are never quite equal.

use std::ops::RangeInclusive;
use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::Rig;

use super::seats::{assert_left, ends_of};
use super::{set_clock, timed, wait_for_time};

use crate::support::{running, small, start_and_wait};

const LIFE_MS: i64 = 600_000;

/// Returns when the hold may end.
fn hold(rig: &Rig) -> RangeInclusive<i64> {
    let (_, made) =
        timed(|| rig.ask_until_served(&["SET", "seat", "ada", "PX", &LIFE_MS.to_string()]));
    ends_of(made, LIFE_MS)
}

#[track_caller]
fn assert_ends(rig: &Rig, ends: &RangeInclusive<i64>) {
    let (left, asked) = timed(|| rig.ask_until_served(&["PTTL", "seat"]));
    assert_left(&[left], asked, ends);
}

/// Takes a hold, and then has NTP move these nodes' clocks by a second.
fn hold_and_slew(rig: &Rig, nodes: &[u32], sign: i64) -> RangeInclusive<i64> {
    let ends = hold(rig);
    sleep(nodes.iter().map(|&node| rig.slew(node, sign * 1_000).unwrap()).max().unwrap());
    ends
}

#[test]
fn a_slew_forward_of_most_clocks_moves_no_hold() {
    let mut rig = running(3);
    let ends = hold_and_slew(&rig, &[0, 1], 1);
    assert_ends(&rig, &ends);
    set_clock(&rig, 2, 1);
    wait_for_time(&mut rig, 1);
    assert_ends(&rig, &ends);
}

#[test]
fn a_slew_back_of_all_clocks_lengthens_holds_by_no_more_than_a_step_would() {
    let mut rig = running(3);
    let ends = hold_and_slew(&rig, &[0, 1, 2], -1);
    wait_for_time(&mut rig, -1);
    assert_ends(&rig, &(*ends.start()..=ends.end() + 1_000));
}

#[test]
fn steps_that_are_too_small_for_the_lag_do_not_add_up_over_reboots() {
    const STEP_MS: i64 = 50;
    let mut rig = running(3);
    let ends = hold(&rig);
    for steps in 1..=3 {
        (0..3).for_each(|node| rig.turn(node, Knob::WallMicros, steps * STEP_MS * 1_000).unwrap());
        rig.wait_until(|status| {
            let recorded = |node| status.map.clock_lag() + status.map.clock_leads().of(node);
            (0..3).all(|node| recorded(node) > steps * STEP_MS - STEP_MS / 2)
        });
        rig.cluster.power_off_all().unwrap();
        start_and_wait(&mut rig);
    }
    assert_ends(&rig, &ends);
}

/// Node 0's clock is behind the others' by `spread_ms`, and node 2's keeps going wrong.
fn upset_the_median(spread_ms: i64, upset: impl Fn(&mut Rig)) {
    let mut rig = small(3).open();
    rig.turn(0, Knob::OffsetMicros, -spread_ms * 1_000).unwrap();
    start_and_wait(&mut rig);
    let ends = hold(&rig);
    for _ in 0..4 {
        upset(&mut rig);
        sleep(Duration::from_millis(700));
        rig.set_clock_right(2).unwrap();
        sleep(Duration::from_millis(900));
    }
    assert_ends(&rig, &ends);
    assert_eq!(rig.wait_until(|status| status.healthy).clock_lag_ms(), 0);
}

#[test]
fn one_clock_that_keeps_stepping_lengthens_no_hold() {
    upset_the_median(50, |rig| set_clock(rig, 2, -1));
}

#[test]
fn one_machine_that_keeps_freezing_lengthens_no_hold() {
    upset_the_median(50, |rig| {
        rig.freeze(2).unwrap();
        sleep(Duration::from_millis(300));
        rig.thaw(2).unwrap();
    });
}

#[test]
fn one_clock_that_goes_between_two_that_are_far_apart_lengthens_no_hold() {
    upset_the_median(400, |rig| rig.turn(2, Knob::WallMicros, -400_000).unwrap());
}
