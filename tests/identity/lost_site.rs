//! The way back from losing a site: `recover --replace` on the survivors.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use braidstream_rig::{PATIENCE, until};
use braidstream_seats::resp::{Connection, OwnedReply, key_slot};

use crate::site::Site;

const EAST: Range<u32> = 0..3;
const WEST: Range<u32> = 3..6;

/// The first has three of the five voters.
fn two_sites() -> Site {
    let site = Site::in_racks("eeewww");
    assert_eq!(site.admin().status().unwrap().nodes[0].raft_voters, [0, 1, 2, 3, 4]);
    site
}

fn partition_of(key: &str) -> u16 {
    key_slot(key.as_bytes()) / (16_384 / 32)
}

/// Makes sure that each seat is on all its copies, so that none may be lost.
fn verify(site: &Site) {
    site.run(0, "verify");
}

#[test]
fn the_survivors_take_over_and_the_lost_site_never_comes_back() {
    let mut site = two_sites();
    verify(&site);
    EAST.for_each(|node| site.pause(node).unwrap());
    let dry_run = site.recover_survivors(WEST);
    assert!(dry_run.contains("given up for good: nodes 0, 1, 2"), "{dry_run}");
    assert!(dry_run.contains("keep most of their") && dry_run.contains("keep too few"));
    site.await_members(3);
    site.await_seats(3);

    // It wakes with its leader and its majority, beside survivors that have no feed yet.
    WEST.for_each(|node| site.kill(node).unwrap());
    site.start(3).unwrap();
    EAST.for_each(|node| site.resume(node).unwrap());
    site.await_fencing(EAST);
    site.kill(3).unwrap();
    EAST.for_each(|node| site.kill(node).unwrap());
    site.start_each(EAST);
    site.await_fencing(EAST);

    site.start_each(WEST);
    site.await_members(3);
    site.await_seats(4);
}

/// Counts up at each node that will answer for `key`, and returns the last count acknowledged.
fn count_up(addresses: &[String], key: &str, is_over: &AtomicBool) -> i64 {
    let mut acknowledged = 0;
    for address in addresses.iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
        let Ok(mut client) = Connection::connect(address, PATIENCE) else { continue };
        while let Ok(OwnedReply::Integer(count)) = client.call(&["INCR", key]) {
            assert!(count > acknowledged, "{key} went from {acknowledged} to {count}");
            acknowledged = count;
            if is_over.load(Relaxed) {
                break;
            }
        }
        sleep(Duration::from_millis(10));
    }
    acknowledged
}

#[test]
fn under_load_a_partition_with_two_surviving_copies_loses_no_write() {
    let mut site = two_sites();
    let (map, is_over) = (site.settle().map, AtomicBool::new(false));
    let keys = (0..).map(|number| format!("count{number}")).filter(|key| {
        let copies = &map.assignment(partition_of(key)).unwrap().copies;
        copies.iter().filter(|node| WEST.contains(node)).count() == 2
    });
    let (keys, addresses) =
        (Vec::from_iter(keys.take(8)), Vec::from_iter((0..6).map(|id| site.client_address(id))));
    let count = |site: &Site, key: &str| {
        site.call(3, &["GET", key]).as_str().map_or(0, |it| it.parse().unwrap_or(0))
    };
    std::thread::scope(|scope| {
        let writers = Vec::from_iter(
            keys.iter().map(|key| scope.spawn(|| count_up(&addresses, key, &is_over))),
        );
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            until("all write", || keys.iter().all(|key| count(&site, key) > 10));
            EAST.for_each(|node| site.kill(node).unwrap());
            site.run_line(&format!("{} --yes --accept-data-loss", site.replace_line(WEST)));
            site.await_members(3);
        }));
        is_over.store(true, Relaxed);
        outcome.unwrap();
        for (key, writer) in keys.iter().zip(writers) {
            assert!(writer.join().unwrap() <= count(&site, key), "{key}");
        }
    });
    site.run(3, "verify");
}

#[test]
fn one_restarted_node_takes_over_and_grows_again() {
    let mut site = Site::in_racks("eew");
    verify(&site);
    site.kill_all().unwrap();
    site.start(2).unwrap();
    site.recover_survivors([2]);
    site.await_members(1);
    site.await_seats(2);
    site.grow::<2>(2, "");
    site.await_members(3);
    site.await_seats(3);
}

#[test]
fn a_sole_survivor_whose_config_lists_only_itself_waits_for_the_word_and_grows() {
    let mut site = Site::running(3, 0);
    verify(&site);
    (0..2).for_each(|node| drop(site.release(node)));
    site.recover_survivors([2]);
    site.await_members(1);
    site.kill(2).unwrap();
    site.edit_config(2, |config| config.members.retain(|it| it.id == 2)).unwrap();
    site.start(2).unwrap();
    site.rig.wait_for_log(2, "is the only Raft voter");
    site.recover_whole([2]);
    site.grow::<2>(2, "");
    site.await_members(3);
    site.await_seats(3);
}

#[test]
fn a_sole_survivor_whose_disk_went_back_waits_for_the_nodes_that_joined_it() {
    let mut site = Site::running(3, 0);
    verify(&site);
    (0..2).for_each(|node| drop(site.release(node)));
    site.recover_survivors([2]);
    site.await_members(1);
    site.kill(2).unwrap();

    // It is still alone, but only the operator knows that.
    site.start(2).unwrap();
    site.rig.wait_for_log(2, "is the only Raft voter");
    assert_eq!(site.hold_seats(2, "second"), 0);
    site.recover_whole([2]);
    site.await_seats(2);
    site.pause(2).unwrap();
    let (disk, old_disk) = (site.data_dir(2), site.data_dir(2).with_extension("old"));
    assert!(Command::new("cp").arg("-a").args([&disk, &old_disk]).status().unwrap().success());
    site.resume(2).unwrap();
    let added = site.grow::<2>(2, "");
    site.await_members(3);
    let sell = |site: &Site, buyer| site.call(2, &["SET", "last seat", buyer, "NX"]);
    assert_eq!(sell(&site, "first").as_str(), Some("OK"));

    site.kill_all().unwrap();
    site.wipe(2);
    std::fs::rename(old_disk, disk).unwrap();
    site.start(2).unwrap();
    site.rig.wait_for_log(2, "is the only Raft voter");
    sleep(Duration::from_secs(2));
    assert!(matches!(sell(&site, "second"), OwnedReply::Error(_)));
    site.start_each(added);
    site.await_members(3);
    assert_eq!(site.call(2, &["GET", "last seat"]).as_str(), Some("first"));
}

#[test]
fn nodes_that_never_voted_take_over_after_a_restart() {
    let mut site = Site::running(7, 0);
    verify(&site);
    let map = site.settle().map;
    site.kill_all().unwrap();
    site.start_each(5..7);
    assert!(site.recover_survivors(5..7).contains("keep no copy"));
    site.await_members(2);
    let is_kept =
        |partition| [5, 6].iter().any(|&id| map.assignment(partition).unwrap().is_held_by(id));
    for seat in (0..64).map(|seat| format!("seat{seat}")) {
        assert_eq!(
            site.call(5, &["GET", &seat]).as_str(),
            is_kept(partition_of(&seat)).then_some("first")
        );
    }
}

#[test]
fn a_node_that_never_voted_keeps_the_copies_that_it_gained_just_before_the_loss() {
    let mut site = Site::running(5, 0);
    let added = site.add_node().unwrap();
    site.start(added).unwrap();
    site.insist(0, &format!("rebalance --add {}", site.client_address(added)));
    let map = site.settle().map;
    site.kill_all().unwrap();
    site.start(added).unwrap();
    site.recover_survivors([added]);
    site.await_members(1);
    let mut seats = Vec::from_iter((0..64).map(|seat| format!("seat{seat}")));
    seats.retain(|seat| map.assignment(partition_of(seat)).unwrap().is_held_by(added));
    assert!(!seats.is_empty());
    for seat in seats {
        assert_eq!(site.call(added, &["GET", &seat]).as_str(), Some("first"), "{seat}");
    }
}

#[test]
fn after_a_power_cut_one_dead_machine_of_three_costs_nothing() {
    let mut site = Site::running(3, 0);
    site.power_off_all().unwrap();
    site.start_each(0..2);
    let dry_run = site.recover_survivors(0..2);
    let words =
        "32 partitions keep most of their copies: writes may be lost if a disk of nodes 0, 1";
    assert!(dry_run.contains(words) && !dry_run.contains("keep too few"), "{dry_run}");
    site.await_members(2);
    site.await_seats(0);
}

#[test]
fn the_site_with_the_leader_goes_on_and_the_other_may_return() {
    let mut site = two_sites();
    verify(&site);
    WEST.for_each(|node| site.kill(node).unwrap());
    site.wait_until(PATIENCE, |it| {
        it.map.dead_that_stop_holds().len() == 3 && it.raft_leader.is_some()
    })
    .unwrap();
    let dry_run = format!("force-election --node {}", site.client_address(0));
    site.refuses(&dry_run, "without the clocks of nodes 3, 4, 5");
    site.insist(0, "force-election --accept-data-loss");
    site.wait_healthy(PATIENCE).unwrap();
    site.await_seats(0);
    site.start_each(WEST);
    site.wait_until(PATIENCE, |it| it.is_settled() && it.nodes.iter().all(|it| it.actives > 0))
        .unwrap();
    site.await_seats(3);
}

#[test]
fn a_clean_restart_just_after_a_death_strands_nothing() {
    let mut site = Site::running(3, 0);
    site.kill(2).unwrap();
    site.wait_until(PATIENCE, |it| it.without_active == 0 && !it.map.is_alive(2)).unwrap();
    site.stop(1, PATIENCE).unwrap();
    site.start(1).unwrap();
    site.wait_until(PATIENCE, |it| it.without_active == 0 && it.map.is_alive(1)).unwrap();
    site.await_seats(0);
}
