//! The members' answers are late, or do not come.

use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_rig::{PATIENCE, Rig, eventually};
use braidstream_seats::resp::OwnedReply;

use super::seats::{SEAT, Seats, assert_refused};
use super::{TEN_MINUTES, TOLERANCE_MS, set_clock, time_error, wait_for_time};

use crate::support::{small, start_and_wait};

fn behind_proxies(nodes: u32) -> Rig {
    let mut rig = small(nodes).shim_and_proxies().open();
    start_and_wait(&mut rig);
    rig
}

#[test]
fn a_script_is_told_the_time_over_slow_links() {
    let mut rig = behind_proxies(3);
    let key = Seats::of(&mut rig, &[0], "seat").keys.remove(0);
    let delay = Trouble::Delay(Duration::from_millis(75));
    rig.network.trouble(delay, |path| path.plane == Plane::Link);
    std::thread::sleep(Duration::from_secs(1));
    for _ in 0..5 {
        let script = ["EVAL", "return redis.call('TIME')", "1", &key];
        let error = time_error(0, || Some(rig.ask_until_served(&script))).unwrap();
        assert!(error.abs() <= TOLERANCE_MS, "it is off by {error} ms");
    }
}

#[test]
fn freezes_of_one_machine_after_another_lengthen_no_hold_on_slow_links() {
    let mut rig = behind_proxies(3);
    rig.ask_until_served(&["SET", "seat", "ada", "EX", "600"]);
    let end_of_hold =
        |rig: &Rig| rig.ask_until_served(&["PEXPIRETIME", "seat"]).as_integer().unwrap();
    let (end, delay) = (end_of_hold(&rig), Trouble::Delay(Duration::from_millis(75)));
    rig.network.trouble(delay, |path| path.plane == Plane::Link);
    for node in (0..3).cycle().take(30) {
        rig.freeze(node).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        rig.thaw(node).unwrap();
        rig.set_clock_right(node).unwrap();
        std::thread::sleep(Duration::from_millis(1_500));
        let late_by = end_of_hold(&rig) - end;
        assert!(late_by <= TOLERANCE_MS, "the hold ends {late_by} ms late");
    }
}

/// The thawed node hears only one peer, which cannot outvote its own clock.
#[test]
fn reboots_lengthen_no_hold_beside_a_node_that_thawed_behind_a_cut_link() {
    let mut rig = behind_proxies(3);
    wait_for_time(&mut rig, 0);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let ends = seats.hold(300_000);
    rig.network.trouble(Trouble::Cut, |it| !it.touches(0) && it.plane == Plane::Link);
    rig.freeze(1).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    rig.thaw(1).unwrap();
    rig.set_clock_right(1).unwrap();
    // Had it stayed behind, the others would follow it.
    let (admin, address) = (rig.cluster.admin(), rig.address(1));
    let has_caught_up = || admin.node_status(&address, false).is_ok_and(|it| it.clock_skew_ms < 20);
    let give_up_at = Instant::now() + PATIENCE;
    while !has_caught_up() && Instant::now() < give_up_at {
        std::thread::sleep(Duration::from_millis(50));
    }

    [0, 2].into_iter().for_each(|node| rig.cluster.power_off(node).unwrap());
    rig.network.heal();
    [0, 2].into_iter().for_each(|node| rig.cluster.start(node).unwrap());
    wait_for_time(&mut rig, 0);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

/// Each of the two still has the other's answer from before the step.
#[test]
fn a_step_forward_of_two_nodes_just_after_a_cut_between_them_lengthens_no_hold() {
    let mut rig = behind_proxies(3);
    let third = start_and_wait(&mut rig).raft_leader.unwrap();
    rig.ask_until_served(&["SET", "seat", "ada", "EX", "300"]);
    rig.network.trouble(Trouble::Cut, |it| !it.touches(third) && it.plane == Plane::Link);
    std::thread::sleep(Duration::from_millis(300));
    (0..3).filter(|&node| node != third).for_each(|node| set_clock(&rig, node, TEN_MINUTES));
    rig.wait_until(|status| status.clock_lag_ms() > 0);
    std::thread::sleep(Duration::from_secs(2));
    rig.network.heal();
    set_clock(&rig, third, TEN_MINUTES);
    wait_for_time(&mut rig, TEN_MINUTES);
    let left = rig.ask_until_served(&["TTL", "seat"]).as_integer().unwrap();
    assert!((1..300).contains(&left), "{left} s are left");
}

/// The other three may have given them up, and gone on.
#[test]
fn two_nodes_of_five_serve_only_stale_reads_though_they_have_most_copies() {
    let mut rig = behind_proxies(5);
    let entry = start_and_wait(&mut rig).map.partition(0).unwrap().clone();
    let active = entry.active().unwrap();
    let pair = [active, *entry.assignment.copies.iter().find(|&&it| it != active).unwrap()];
    let [mut seats, mut stale] = ["seat"; 2].map(|row| Seats::of(&mut rig, &pair, row));
    seats.insist(&["SET", SEAT, "ada"]);
    stale.call(&["READONLY", "STALE"]);

    rig.network.trouble(Trouble::Cut, |it| pair.contains(&it.from) != pair.contains(&it.to));
    std::thread::sleep(Duration::from_millis(50));
    for _ in 0..2 {
        assert_refused(&seats.call(&["SET", SEAT, "bob"]));
        assert_refused(&seats.call(&["GET", SEAT]));
    }
    assert!(stale.insist(&["GET", SEAT]).iter().all(|it| it.as_str() == Some("ada")));

    rig.network.heal();
    for key in &seats.keys {
        assert_eq!(rig.ask_until_served(&["GET", key]).as_str(), Some("ada"));
        assert_sold_on(&rig, key, "ada");
    }
}

/// Writes over the seat until a try is served. Each try has its own buyer, so that one may find an
/// earlier try's only if the outcome of that was unknown.
fn assert_sold_on(rig: &Rig, key: &str, holder: &str) {
    let mut possible = vec![holder.to_owned()];
    let mut tries = rig.cluster.ids().into_iter().cycle().enumerate();
    let found = eventually("a write is served", || {
        let (number, node) = tries.next()?;
        let buyer = format!("cy{number}");
        match rig.ask(node, &["SET", key, &buyer, "GET"]) {
            Some(OwnedReply::Error(text)) if !text.starts_with(b"AMBIGUOUS") => {}
            Some(OwnedReply::Error(_)) | None => possible.push(buyer),
            served => return served,
        }
        None
    });
    assert!(possible.iter().any(|it| found.as_str() == Some(it)), "{found:?}, not {possible:?}");
}

#[test]
fn holds_start_and_end_with_no_raft_leader() {
    let mut rig = behind_proxies(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    rig.network.trouble(Trouble::Cut, |path| path.plane == Plane::Control);
    for node in rig.cluster.ids() {
        let (admin, address) = (rig.cluster.admin(), rig.address(node));
        eventually("no leader", || {
            admin.node_status(&address, false).ok().filter(|it| it.raft_leader.is_none())
        });
    }
    seats.hold(100);
    std::thread::sleep(Duration::from_millis(100 + TOLERANCE_MS as u64));
    assert!(seats.insist(&["PTTL", SEAT]).iter().all(|it| it.as_integer() == Some(-2)));
}
