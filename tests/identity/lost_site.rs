//! Rule N3: the way back from losing a site, as docs/operations.md gives it.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::{Connection, OwnedReply, key_slot};

use crate::site::{PATIENCE, Site, eventually};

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

/// Returns what the dry run said.
pub fn force(site: &Site, via: u32) -> String {
    eventually("the node answers", || site.attempt(via, "status").0);
    let (succeeded, dry_run) = site.attempt(via, "force-election");
    assert!(!succeeded && dry_run.contains("nothing was changed"), "{dry_run}");
    site.run(via, "force-election --accept-data-loss");
    dry_run
}

pub fn await_members(site: &mut Site, members: usize) {
    site.wait_until(PATIENCE, |it| it.is_settled() && it.map.members().count() == members).unwrap();
}

/// Returns once the map records the write, which only the first after a takeover needs.
pub fn write_after_takeover(site: &Site, node: u32) {
    eventually("it is set", || site.call(node, &["SET", "sold", "1"]).as_str() == Some("OK"));
    site.wait_for_log(node, "a client has written since the takeover");
}

fn add_two(site: &mut Site, via: u32) -> [u32; 2] {
    let added = [(); 2].map(|()| site.add_node().unwrap());
    site.start_each(added);
    let addresses = added.map(|id| site.client_address(id)).join(",");
    site.run(via, &format!("rebalance --add {addresses}"));
    added
}

/// Replaces `survivors` with three new nodes.
fn replace(site: &mut Site, survivors: Range<u32>) {
    let added = [(); 3].map(|()| site.add_node().unwrap());
    site.start_each(added);
    let addresses = added.map(|id| site.client_address(id)).join(",");
    let ids = Vec::from_iter(survivors.clone().map(|id| id.to_string())).join(",");
    site.run(survivors.start, &format!("rebalance --add {addresses} --remove {ids}"));
    survivors.for_each(|node| eventually("it exits", || !site.is_running(node)));
    site.take_exits().unwrap();
}

pub fn assert_stays_out(site: &mut Site, nodes: Range<u32>) {
    for node in nodes.clone() {
        site.wait_for_log(node, "was given up as lost");
        eventually("it stops", || !site.is_running(node));
    }
    assert!(site.take_exits().unwrap().iter().all(|(id, it)| nodes.contains(id) && !it.success()));
}

#[test]
fn the_survivors_take_over_and_the_lost_site_never_comes_back() {
    let mut site = two_sites();
    verify(&site);
    EAST.for_each(|node| site.pause(node).unwrap());
    let dry_run = force(&site, 5);
    assert!(dry_run.contains("given up for good: nodes 0, 1, 2"), "{dry_run}");
    assert!(dry_run.contains("keep most of their") && dry_run.contains("keep too few"));
    await_members(&mut site, 3);
    site.await_seats(3);

    // It wakes with its leader and its majority, beside survivors that have no feed yet.
    WEST.for_each(|node| site.kill(node).unwrap());
    site.start(3).unwrap();
    EAST.for_each(|node| site.resume(node).unwrap());
    assert_stays_out(&mut site, EAST);
    site.kill(3).unwrap();
    for node in EAST {
        std::fs::write(site.folder().log_path(node), "").unwrap();
        site.start(node).unwrap();
    }
    assert_stays_out(&mut site, EAST);

    site.start_each(WEST);
    await_members(&mut site, 3);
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
            eventually("all write", || keys.iter().all(|key| count(&site, key) > 10));
            EAST.for_each(|node| site.kill(node).unwrap());
            site.run(3, "force-election --accept-data-loss");
            await_members(&mut site, 3);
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
    force(&site, 2);
    await_members(&mut site, 1);
    site.await_seats(2);
    add_two(&mut site, 2);
    await_members(&mut site, 3);
    site.await_seats(3);
}

#[test]
fn a_sole_survivor_whose_config_lists_only_itself_waits_for_the_word_and_grows() {
    let mut site = Site::running(3, 0);
    verify(&site);
    (0..2).for_each(|node| drop(site.release(node)));
    force(&site, 2);
    await_members(&mut site, 1);
    site.kill(2).unwrap();
    site.edit_config(2, |config| config.members.retain(|it| it.id == 2)).unwrap();
    site.start(2).unwrap();
    site.wait_for_log(2, "is the only Raft voter");
    force(&site, 2);
    add_two(&mut site, 2);
    await_members(&mut site, 3);
    site.await_seats(3);
}

#[test]
fn a_sole_survivor_whose_disk_went_back_waits_for_the_nodes_that_joined_it() {
    let mut site = Site::running(3, 0);
    verify(&site);
    (0..2).for_each(|node| drop(site.release(node)));
    force(&site, 2);
    await_members(&mut site, 1);
    site.kill(2).unwrap();
    let (disk, old_disk) = (site.data_dir(2), site.data_dir(2).with_extension("old"));
    assert!(Command::new("cp").arg("-a").args([&disk, &old_disk]).status().unwrap().success());

    // It is still alone, but only the operator knows that.
    site.start(2).unwrap();
    site.wait_for_log(2, "is the only Raft voter");
    assert_eq!(site.hold_seats(2, "second"), 0);
    force(&site, 2);
    site.await_seats(2);
    let added = add_two(&mut site, 2);
    await_members(&mut site, 3);
    let sell = |site: &Site, buyer| site.call(2, &["SET", "last seat", buyer, "NX"]);
    assert_eq!(sell(&site, "first").as_str(), Some("OK"));

    site.kill_all().unwrap();
    site.wipe(2);
    std::fs::rename(old_disk, disk).unwrap();
    site.start(2).unwrap();
    site.wait_for_log(2, "is the only Raft voter");
    sleep(Duration::from_secs(2));
    assert!(matches!(sell(&site, "second"), OwnedReply::Error(_)));
    site.start_each(added);
    await_members(&mut site, 3);
    assert_eq!(site.call(2, &["GET", "last seat"]).as_str(), Some("first"));
}

#[test]
fn of_two_sides_that_gave_each_other_up_one_stops_when_they_meet() {
    let mut site = Site::in_racks("eeww");
    verify(&site);
    for side in [0..2, 2..4] {
        site.kill_all().unwrap();
        site.start_each(side.clone());
        force(&site, side.start);
    }
    site.start_each(0..2);
    assert_stays_out(&mut site, 2..4);
    await_members(&mut site, 2);
    site.await_seats(0);

    // The way back, if that was the wrong side.
    site.kill_all().unwrap();
    (0..2).for_each(|node| drop(site.release(node)));
    (2..4)
        .for_each(|node| std::fs::remove_file(site.data_dir(node).join("raft/given-up")).unwrap());
    site.start_each(2..4);
    await_members(&mut site, 2);
    site.await_seats(2);
}

#[test]
fn the_operators_word_to_a_lone_old_node_does_not_make_it_outrank_the_cluster() {
    let mut site = Site::running(4, 0);
    verify(&site);
    for side in [2..4, 0..1, 0..1] {
        site.kill_all().unwrap();
        site.start_each(side.clone());
        force(&site, side.start);
    }
    site.start_each(2..4);
    assert_stays_out(&mut site, 0..1);
    await_members(&mut site, 2);
    site.await_seats(2);
}

#[test]
fn given_up_nodes_stop_although_the_survivors_have_all_been_replaced() {
    let mut site = Site::running(3, 0);
    verify(&site);
    (0..2).for_each(|node| site.kill(node).unwrap());
    force(&site, 2);
    let added = [(); 3].map(|()| site.add_node().unwrap());
    site.start_each(added);
    let addresses = added.map(|id| site.client_address(id)).join(",");
    site.run(2, &format!("rebalance --add {addresses} --remove 2"));
    drop(site.release(2));
    site.start_each(0..2);
    assert_stays_out(&mut site, 0..2);
    await_members(&mut site, 3);
    site.await_seats(3);
}

#[test]
fn given_up_nodes_stop_although_a_survivor_has_returned_to_them_blank() {
    let mut site = Site::running(5, 0);
    verify(&site);
    (0..4).for_each(|node| site.kill(node).unwrap());
    force(&site, 4);
    replace(&mut site, 4..5);
    (5..8).for_each(|node| site.pause(node).unwrap());
    site.wipe(4);
    site.start_each(0..5);
    site.run(0, "status --wait-healthy 60");
    (5..8).for_each(|node| site.resume(node).unwrap());
    // It exits as removed if the others have called it, and otherwise runs on alone.
    (0..4).for_each(|node| site.wait_for_log(node, "was given up as lost"));
    site.kill(4).unwrap();
    assert_stays_out(&mut site, 0..4);
    write_after_takeover(&site, 5);
}

#[test]
fn the_nodes_that_the_other_side_has_added_stop_with_it() {
    let mut site = Site::running(4, 0);
    verify(&site);
    (0..2).for_each(|node| site.kill(node).unwrap());
    force(&site, 2);
    replace(&mut site, 2..4);
    site.kill_all().unwrap();
    site.start(0).unwrap();
    force(&site, 0);
    let added = add_two(&mut site, 0);
    site.start_each(4..7);
    let others = [0, added[0], added[1]];
    eventually("they all stop", || others.iter().all(|&node| !site.is_running(node)));
    site.await_seats(4);
}

#[test]
fn added_nodes_that_call_a_survivor_stop_and_can_be_brought_back() {
    let mut site = Site::running(3, 0);
    verify(&site);
    site.kill_all().unwrap();
    for id in site.ids() {
        site.edit_config(id, |config| config.rebuild_delay = Duration::from_secs(3)).unwrap();
    }
    site.start_all().unwrap();
    site.settle();
    site.kill(0).unwrap();
    let is_lost = |it: &ClusterStatus| it.map.member(0).is_some_and(|it| !it.is_staying());
    site.wait_until(PATIENCE, is_lost).unwrap();
    replace(&mut site, 1..3);
    (1..3).for_each(|node| drop(site.release(node)));
    site.run(3, "status --wait-healthy 60");
    (3..6).for_each(|node| site.pause(node).unwrap());
    site.start(0).unwrap();
    force(&site, 0);
    (3..6).for_each(|node| site.kill(node).unwrap());
    site.start_each(3..6);
    assert_stays_out(&mut site, 3..6);
    site.await_seats(0);

    drop(site.release(0));
    (3..6)
        .for_each(|node| std::fs::remove_file(site.data_dir(node).join("raft/given-up")).unwrap());
    site.start_each(3..6);
    site.wait_healthy(PATIENCE).unwrap();
    site.await_seats(3);
}

#[test]
fn old_nodes_that_were_forced_only_to_be_read_do_not_outrank_a_survivor_that_serves() {
    let mut site = Site::running(4, 0);
    verify(&site);
    site.kill_all().unwrap();
    site.start(3).unwrap();
    force(&site, 3);
    write_after_takeover(&site, 3);
    site.pause(3).unwrap();
    site.start_each(0..2);
    force(&site, 0);
    site.call(0, &["GET", "seat0"]);
    site.resume(3).unwrap();
    eventually("a side stops", || !site.is_running(0) || !site.is_running(3));
    assert!(site.is_running(3));
    assert_stays_out(&mut site, 0..2);
    assert_eq!(site.call(3, &["SET", "sold", "2", "XX"]).as_str(), Some("OK"));
}

#[test]
fn nodes_that_took_over_stop_when_they_meet_the_cluster_that_removed_them() {
    let mut site = Site::running(4, 0);
    verify(&site);
    site.remove_while_dead(3);
    site.kill_all().unwrap();
    site.start(3).unwrap();
    force(&site, 3);
    site.start_each(0..3);
    assert_stays_out(&mut site, 3..4);
    await_members(&mut site, 3);
    site.await_seats(0);
}

#[test]
fn a_cluster_that_removed_a_forced_node_may_restart_beside_it() {
    let mut site = Site::running(3, 0);
    verify(&site);
    site.kill(0).unwrap();
    site.wait_until(PATIENCE, |it| it.raft_leader.is_some() && !it.map.is_alive(0)).unwrap();
    let added = site.add_node().unwrap();
    site.start(added).unwrap();
    site.run(1, &format!("rebalance --add {} --remove 0", site.client_address(added)));
    site.run(1, "verify");
    site.kill_all().unwrap();
    site.start(0).unwrap();
    force(&site, 0);
    // The forced node has never heard of this one, which has nobody else to talk to.
    site.start(added).unwrap();
    site.wait_for_log(added, "this node ");
    site.start_each(1..3);
    eventually("a side stops", || !site.is_running(0) || !site.is_running(1));
    assert!(site.is_running(1));
    assert_stays_out(&mut site, 0..1);
    site.await_seats(added);
}

#[test]
fn a_later_takeover_of_the_cluster_that_removed_them_spares_no_nodes() {
    let mut site = Site::running(4, 0);
    verify(&site);
    site.remove_while_dead(1);
    // By the two takeovers alone, the lower id would go on.
    for survivor in [3, 1] {
        site.kill_all().unwrap();
        site.start(survivor).unwrap();
        force(&site, survivor);
    }
    site.pause(1).unwrap();
    site.start(3).unwrap();
    force(&site, 3);
    site.resume(1).unwrap();
    assert_stays_out(&mut site, 1..2);
    site.await_seats(3);
}

#[test]
fn nodes_that_never_voted_take_over_after_a_restart() {
    let mut site = Site::running(7, 0);
    verify(&site);
    let map = site.settle().map;
    site.kill_all().unwrap();
    site.start_each(5..7);
    assert!(force(&site, 6).contains("keep no copy"));
    await_members(&mut site, 2);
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
    site.run(0, &format!("rebalance --add {}", site.client_address(added)));
    let map = site.settle().map;
    site.kill_all().unwrap();
    site.start(added).unwrap();
    force(&site, added);
    await_members(&mut site, 1);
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
    site.kill_all().unwrap();
    site.start_each(0..2);
    let dry_run = force(&site, 0);
    let words =
        "32 partitions keep most of their copies: writes may be lost if a disk of nodes 0, 1";
    assert!(dry_run.contains(words) && !dry_run.contains("keep too few"), "{dry_run}");
    await_members(&mut site, 2);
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
    assert!(force(&site, 0).contains("without the clocks of nodes 3, 4, 5"));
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
