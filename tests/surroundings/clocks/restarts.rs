//! Processes that start with another time than the cluster's.

use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::lab::network::{Plane, Trouble};

use super::sale::{FIVE_MINUTES, Sale};
use super::seats::{SEAT, Seats, assert_refused};
use super::{
    TEN_MINUTES, eventually, set_clock, shut_down, time_error, unix_millis, wait_for_time,
    while_paused,
};

use crate::support::{running, small, start_and_wait};

#[test]
fn three_wrong_clocks_of_eight_do_not_set_the_time_by_starting_first() {
    let mut rig = running(8);
    let sale = Sale::open(&rig);
    sale.sell(FIVE_MINUTES);
    // The Raft voters, which can change the map without the rest.
    let first = start_and_wait(&mut rig).nodes[0].raft_voters.clone();
    let wrong = &first[..3];
    wrong.iter().for_each(|&node| set_clock(&rig, node, TEN_MINUTES));
    rig.cluster.power_off_all().unwrap();
    first.iter().for_each(|&node| rig.cluster.start(node).unwrap());
    rig.wait_until(|status| status.raft_leader.is_some());
    sleep(Duration::from_secs(5));
    sale.check();

    let problems = start_and_wait(&mut rig).problems;
    sale.close_in_service();
    for node in rig.cluster.ids() {
        let is_blamed = problems.iter().any(|it| it.contains(&format!("node {node} has a clock")));
        assert_eq!(is_blamed, wrong.contains(&node), "node {node}: {problems:?}");
    }
    wrong.iter().for_each(|&node| set_clock(&rig, node, 0));
    wait_for_time(&mut rig, 0);
}

/// Each of the two hears only the third, so neither can outvote its own clock.
#[test]
fn two_nodes_that_restart_with_a_step_beside_a_cut_between_them_end_no_hold() {
    const HOLD_MS: i64 = 300_000;
    let mut rig = small(3).shim_and_proxies().open();
    let third = start_and_wait(&mut rig).raft_leader.unwrap();
    let seats = Vec::from_iter((0..20).map(|seat| format!("seat{seat}")));
    for seat in &seats {
        rig.ask_until_served(&["SET", seat, "ada", "PX", &HOLD_MS.to_string()]);
    }
    rig.network.trouble(Trouble::Cut, |it| !it.touches(third) && it.plane == Plane::Link);
    for node in (0..3).filter(|&node| node != third) {
        shut_down(&mut rig, node);
        set_clock(&rig, node, TEN_MINUTES);
        rig.cluster.start(node).unwrap();
        rig.wait_until(|status| status.node(node).is_some_and(|it| it.links_up() > 0));
        sleep(Duration::from_secs(2));
    }
    rig.network.heal();
    set_clock(&rig, third, TEN_MINUTES);
    wait_for_time(&mut rig, TEN_MINUTES);
    for seat in &seats {
        assert_eq!(rig.ask_until_served(&["GET", seat]).as_str(), Some("ada"), "{seat} is free");
    }
}

/// The cut keeps up what is otherwise a moment: the new process is the first to answer.
#[test]
fn a_node_that_returns_with_a_step_does_not_hide_it() {
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let end = unix_millis() + 2 * TEN_MINUTES * 1_000;
    let hold = ["SET", SEAT, "ada", "PXAT", &end.to_string()];
    shut_down(&mut rig, 1);
    [1, 2].into_iter().for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    rig.network.trouble(Trouble::Severed, |it| it.touches(2) && it.plane == Plane::Link);
    rig.cluster.start(1).unwrap();
    rig.wait_until(|status| status.node(1).is_some_and(|it| it.links_up() > 0));
    seats.insist(&["SET", SEAT, "free"]);
    assert_refused(&seats.call(&hold));
    rig.network.heal();
    set_clock(&rig, 0, TEN_MINUTES);
    wait_for_time(&mut rig, TEN_MINUTES);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    seats.insist(&hold);
    assert_eq!(seats.assert_whole_or_absent(&rig, end..=end), seats.keys.len());
}

#[test]
fn two_machines_that_boot_after_a_step_do_not_outvote_the_one_that_kept_running() {
    const HOLD_MS: i64 = 300_000;
    let mut rig = running(3);
    wait_for_time(&mut rig, 0);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let ends = seats.hold(HOLD_MS);
    (1..3).for_each(|node| rig.cluster.power_off(node).unwrap());
    (0..3).for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    (1..3).for_each(|node| rig.cluster.start(node).unwrap());
    wait_for_time(&mut rig, TEN_MINUTES);
    let ends = ends.start() + TEN_MINUTES * 1_000..=ends.end() + TEN_MINUTES * 1_000;
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

/// Over such links its clock stays a guess for a few seconds.
#[test]
fn a_far_machine_that_booted_just_before_the_others_carries_holds_through_a_step() {
    const HOLD_MS: i64 = 300_000;
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    wait_for_time(&mut rig, 0);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let ends = seats.hold(HOLD_MS);
    rig.network.trouble(Trouble::Delay(Duration::from_millis(50)), |it| it.plane == Plane::Link);
    rig.cluster.power_off(0).unwrap();
    rig.cluster.start(0).unwrap();
    eventually("node 0 tells the time", || time_error(0, || rig.ask(0, &["TIME"])));
    (1..3).for_each(|node| rig.cluster.power_off(node).unwrap());
    rig.network.heal();
    (0..3).for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    (1..3).for_each(|node| rig.cluster.start(node).unwrap());
    wait_for_time(&mut rig, TEN_MINUTES);
    // They may be late by however long node 0's answers took.
    let earliest = ends.start() + TEN_MINUTES * 1_000;
    assert_eq!(seats.assert_whole_or_absent(&rig, earliest..=earliest + HOLD_MS), seats.keys.len());
}

/// The pause keeps up what is otherwise a moment: the booted nodes hear each other first.
#[test]
fn four_machines_that_boot_after_a_step_wait_for_the_one_that_kept_running() {
    const HOLD_MS: i64 = 300_000;
    let mut rig = running(5);
    wait_for_time(&mut rig, 0);
    let mut seats = Seats::of(&mut rig, &[1], "seat");
    let ends = seats.hold(HOLD_MS);
    (1..5).for_each(|node| rig.cluster.power_off(node).unwrap());
    (0..5).for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    while_paused(&mut rig, &[0], |rig| {
        (1..5).for_each(|node| rig.cluster.start(node).unwrap());
        braidstream_rig::until("they may elect a leader", || {
            rig.cluster.admin_of(1..5).vouch().is_ok()
        });
        rig.wait_until(|status| status.raft_leader.is_some());
        // Longer than a node waits for any answer.
        sleep(Duration::from_secs(5));
    });
    wait_for_time(&mut rig, TEN_MINUTES);
    let ends = ends.start() + TEN_MINUTES * 1_000..=ends.end() + TEN_MINUTES * 1_000;
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

#[test]
fn machines_that_boot_without_one_start_holds_on_the_operators_word() {
    let mut rig = running(3);
    wait_for_time(&mut rig, 0);
    shut_down(&mut rig, 2);
    (0..2).for_each(|node| shut_down(&mut rig, node));
    (0..2).for_each(|node| rig.cluster.start(node).unwrap());
    rig.wait_until(|status| status.problems.iter().any(|it| it.contains("only node 2 can tell")));
    rig.ask_until_served(&["SET", "buyer", "ada"]);
    assert_refused(&[rig.ask(0, &["TIME"]).unwrap()]);
    braidstream_rig::until_obeyed(|| rig.attempt("reset-clock 0 --yes"));
    assert_eq!(rig.ask_until_served(&["SET", "seat", "ada", "PX", "1000"]).as_str(), Some("OK"));
}

/// With no Raft leader, the map cannot record the step, and the machines would boot beyond the hold.
#[test]
fn no_hold_starts_by_a_time_that_a_power_cut_would_leave_behind() {
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    rig.network.trouble(Trouble::Cut, |it| it.plane == Plane::Control);
    (0..3).for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    let replies = seats.call(&["SET", SEAT, "ada", "NX", "PX", "300000"]);
    rig.cluster.power_off_all().unwrap();
    rig.network.heal();
    start_and_wait(&mut rig);
    for (seat, reply) in seats.keys.iter().zip(replies) {
        let holder = rig.ask_until_served(&["GET", seat]);
        assert!(reply.as_str() != Some("OK") || holder.as_str() == Some("ada"), "{seat} is free");
    }
    seats = Seats::of(&mut rig, &[0], "seat");
    seats.hold(1_000);
}

#[test]
fn two_machines_that_boot_beside_one_that_was_frozen_as_they_sold_end_no_hold_late() {
    const FREEZE: Duration = Duration::from_secs(12);
    const HOLD_MS: u64 = 2_000;
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    // Only a clock that the others have confirmed would take them back.
    sleep(Duration::from_secs(4));
    rig.freeze(0).unwrap();
    sleep(FREEZE);
    let mut seats = Seats::of(&mut rig, &[1], "seat");
    seats.hold(HOLD_MS as i64);
    (1..3).for_each(|node| rig.cluster.power_off(node).unwrap());
    rig.thaw(0).unwrap();
    rig.cluster.start_stopped().unwrap();
    sleep(Duration::from_millis(HOLD_MS + 100));
    for seat in &seats.keys {
        assert_eq!(rig.ask_until_served(&["GET", seat]).as_str(), None, "{seat} is still held");
    }
}
