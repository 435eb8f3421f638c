//! Rule F10: peers show an old disk of which its own machine shows nothing.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_cluster::{Partition, WaitReason, Waiting};
use braidstream_replication::HeardMarks;
use braidstream_replication::wire::LogMark;
use braidstream_rig::{PATIENCE, Setup, assert_ok, assert_says, eventually, until};
use braidstream_runtime::VMCLOCK_VARIABLE;
use braidstream_runtime::admin::ClusterStatus;
use serde_json::Value;

use crate::restarts::{aside, copy, put_back, vouch_as_advised};
use crate::site::Site;

/// It misses the sale, for want of a link to the active.
const BEHIND: u32 = 2;
/// More than a new cluster has logged.
const POSTER_BYTES: usize = 1 << 20;
/// Time enough for one that must not be decided.
const AN_ELECTION: Duration = Duration::from_secs(2);

fn take_snapshot(site: &mut Site, node: u32) {
    site.pause(node).unwrap();
    let folders = [site.data_dir(node), site.folder().runtime_dir(node)];
    folders.iter().for_each(|it| copy(it, &aside(it)));
    site.resume(node).unwrap();
}

fn revert(site: &Site, node: u32) {
    put_back(&site.data_dir(node));
    // In place, so that the files are the same ones, as when memory is reverted.
    let record = site.folder().runtime_dir(node);
    copy(&aside(&record).join("."), &record);
}

fn marks_file(site: &Site, node: u32) -> PathBuf {
    site.data_dir(node).join("peers.json")
}

fn saved_marks(site: &Site, node: u32) -> Option<HeardMarks> {
    let saved: Value = serde_json::from_slice(&fs::read(marks_file(site, node)).ok()?).ok()?;
    serde_json::from_value(saved["marks"].clone()).ok()
}

pub fn await_marks_of_poster(site: &Site, node: u32, count: usize) {
    until("the node has saved how far the others have got", || {
        let marks = saved_marks(site, node).unwrap_or_default();
        marks.values().filter(|it| it.position > POSTER_BYTES as u64).count() == count
    });
}

/// Takes snapshots of these nodes, and sells a seat on nodes 0 and 1 alone. Returns its key.
fn sell_after_snapshots(site: &mut Site, nodes: &[u32]) -> String {
    nodes.iter().for_each(|&node| take_snapshot(site, node));
    let map = site.settle().map;
    let is_wanted = |it: &Partition| {
        it.active() == Some(0) && [1, BEHIND].iter().all(|&node| it.assignment.is_held_by(node))
    };
    let (partition, _) = map.partitions().find(|(_, it)| is_wanted(it)).unwrap();
    let [poster, seat] = ["poster", "seat"].map(|name| site.rig.key(partition, name));
    assert_ok(site.rig.ask_until_served(&["SET", &poster, &"x".repeat(POSTER_BYTES)]));
    await_marks_of_poster(site, BEHIND, 2);
    (site.rig.network).trouble(Trouble::Severed, |it| {
        it.plane == Plane::Link && it.touches(0) && it.touches(BEHIND)
    });
    assert_ok(site.rig.ask_until_served(&["SET", &seat, "sold"]));
    seat
}

fn interposed(nodes: u32) -> Site {
    let mut site = Site::new(nodes);
    site.rig.lab.network.interpose(&mut site.rig.lab.cluster).unwrap();
    site.start_all().unwrap();
    site.settle();
    site
}

fn await_wait(site: &mut Site, seat: &str, is_wanted: impl Fn(&Waiting) -> bool) {
    let partition = site.rig.partition_of(seat);
    site.rig.wait_until(|status| {
        status.waiting.iter().any(|it| it.partitions.contains(&partition) && is_wanted(it))
    });
}

fn assert_heals(site: &mut Site, seat: &str) {
    site.start_stopped().unwrap();
    site.wait_healthy(PATIENCE).unwrap();
    assert_eq!(site.rig.ask_until_served(&["GET", seat]).as_str(), Some("sold"));
}

/// Node 0 is dead, and node 1 is stopped, with its data and boot record from before a sale.
fn with_reverted_machine(nodes: u32) -> (Site, String) {
    let mut site = interposed(nodes);
    let seat = sell_after_snapshots(&mut site, &[1]);
    (0..2).for_each(|node| site.pause(node).unwrap());
    (0..2).for_each(|node| site.kill(node).unwrap());
    site.mend();
    revert(&site, 1);
    (site, seat)
}

/// With five nodes, the others have a leader that judges the reverted node's copies.
fn reverted_machine_loses_no_sale(meanwhile: impl FnOnce(&mut Site, &str)) {
    let (mut site, seat) = with_reverted_machine(5);
    meanwhile(&mut site, &seat);
    site.rig.clear_log(1);
    site.start(1).unwrap();
    // Until its link has begun, the partition waits whatever the mark says.
    site.rig.wait_for_log(1, &format!("link up peer={BEHIND}"));
    sleep(AN_ELECTION);
    await_wait(&mut site, &seat, |it| it.nodes == [0] && it.risk.may_lose_writes > 0);
    assert_heals(&mut site, &seat);
}

#[test]
fn a_machine_that_was_reverted_with_its_boot_record_loses_no_sale() {
    reverted_machine_loses_no_sale(|_, _| {});
}

#[test]
fn a_start_without_links_does_not_hide_that_a_machine_was_reverted() {
    let run_without_links = |site: &mut Site, seat: &str| {
        site.rig.network.trouble(Trouble::Severed, |it| it.plane == Plane::Link && it.touches(1));
        site.rig.clear_log(1);
        site.start(1).unwrap();
        site.rig.wait_for_log(1, "registered");
        await_wait(site, seat, |it| it.nodes == [0] && it.risk.may_lose_writes > 0);
        site.kill(1).unwrap();
        site.mend();
    };
    reverted_machine_loses_no_sale(run_without_links);
}

#[test]
fn a_reverted_voter_of_three_waits_for_the_dead_one() {
    let (mut site, seat) = with_reverted_machine(3);
    site.start(1).unwrap();
    site.rig.wait_for_log(1, "waits to hear from the Raft voters [0]");
    sleep(AN_ELECTION);
    assert_says(&site.attempt(1, "status").1, "waits to hear from the Raft voters [0]");
    assert_heals(&mut site, &seat);
}

/// No node that runs has heard from the reverted one since its snapshot.
#[test]
fn a_reverted_machine_that_no_live_peer_heard_from_loses_no_sale() {
    let mut site = interposed(3);
    let map = site.settle().map;
    let (partition, _) = map.partitions().find(|(_, it)| it.active() == Some(0)).unwrap();
    let seat = site.rig.key(partition, "seat");
    site.pause(BEHIND).unwrap();
    take_snapshot(&mut site, 1);
    assert_ok(site.rig.ask_until_served(&["SET", &seat, "sold"]));
    (0..2).for_each(|node| site.pause(node).unwrap());
    site.kill_all().unwrap();
    revert(&site, 1);
    site.start_each([1, BEHIND]);
    assert_is_not_resold(&mut site, &seat, [1, BEHIND]);
    assert_heals(&mut site, &seat);
}

/// Only the active keeps the sale. All who have the mark stay up, with no link to the reverted node.
/// Returns the seat, and the active, the reverted node and the one that is behind.
fn revert_beside_an_unlinked_active(nodes: u32, is_voter: bool) -> (Site, String, [u32; 3]) {
    let mut site = interposed(nodes);
    let status = site.settle();
    let voters = &status.node(status.raft_leader.unwrap()).unwrap().raft_voters;
    let cast = status.map.partitions().find_map(|(id, it)| {
        let active = it.active()?;
        // Both, since a voter's death would give its vote to another node.
        let is_wanted = |node: &u32| *node != active && voters.contains(node) == is_voter;
        let mut replicas = it.assignment.copies.iter().copied().filter(is_wanted);
        Some((id, active, replicas.next()?, replicas.next()?))
    });
    let (partition, active, reverted, behind) = cast.unwrap();
    let [poster, seat] = ["poster", "seat"].map(|name| site.rig.key(partition, name));
    site.kill(behind).unwrap();
    // The map would show a snapshot from before the last election.
    site.rig.wait_until(|it| !it.map.is_alive(behind));
    sleep(AN_ELECTION);
    assert_ok(site.rig.ask_until_served(&["SET", &poster, "blank"]));
    take_snapshot(&mut site, reverted);
    assert_ok(site.rig.ask_until_served(&["SET", &poster, &"x".repeat(POSTER_BYTES)]));
    assert_ok(site.rig.ask_until_served(&["SET", &seat, "sold"]));
    await_marks_of_poster(&site, active, 1);

    site.kill(reverted).unwrap();
    (site.rig.network).trouble(Trouble::Severed, move |it| {
        it.plane == Plane::Link
            && (it.touches(active) || it.touches(reverted) && !it.touches(behind))
    });
    // A write that cannot commit makes the active give way.
    site.rig.ask(active, &["SET", &poster, "torn"]);
    revert(&site, reverted);
    site.start_stopped().unwrap();
    site.rig.wait_until(|now| {
        let incarnation = |it: &ClusterStatus, node| it.map.member(node).unwrap().incarnation;
        [reverted, behind].iter().all(|&it| incarnation(now, it) > incarnation(&status, it))
    });
    assert_is_not_resold(&mut site, &seat, [reverted, behind]);
    (site, seat, [active, reverted, behind])
}

#[track_caller]
fn assert_is_not_resold(site: &mut Site, seat: &str, nodes: [u32; 2]) {
    let end = Instant::now() + 4 * AN_ELECTION;
    while Instant::now() < end {
        for node in nodes {
            let reply = site.rig.ask(node, &["SET", seat, "resold", "NX"]);
            assert!(reply.is_none_or(|it| it.as_str() != Some("OK")), "the seat was sold twice");
        }
        sleep(AN_ELECTION / 10);
    }
}

#[test]
fn a_reverted_voter_loses_no_sale_beside_an_unlinked_active() {
    let (mut site, seat, _) = revert_beside_an_unlinked_active(3, true);
    site.mend();
    assert_heals(&mut site, &seat);
}

#[test]
fn a_reverted_node_without_a_vote_loses_no_sale_beside_an_unlinked_active() {
    let (mut site, seat, _) = revert_beside_an_unlinked_active(7, false);
    site.mend();
    assert_heals(&mut site, &seat);
}

#[test]
fn a_reverted_node_stays_unproven_when_the_leader_and_all_who_heard_from_it_are_gone() {
    let (mut site, seat, [active, reverted, behind]) = revert_beside_an_unlinked_active(7, false);
    let others = Vec::from_iter((0..7).filter(|it| ![reverted, behind].contains(it)));
    others.iter().for_each(|&node| site.pause(node).unwrap());
    for &node in &others {
        site.kill(node).unwrap();
        // As if only the active, which stays dead, had had a link to the reverted node.
        fs::remove_file(marks_file(&site, node)).unwrap();
    }
    site.mend();
    let restarted = Vec::from_iter(others.into_iter().filter(|&it| it != active));
    site.start_each(restarted.clone());
    until("the voters have the operator's word", || {
        site.admin_of(restarted.clone()).vouch().is_ok()
    });
    site.rig.wait_until(|it| it.raft_leader.is_some() && !it.map.is_alive(active));
    assert_is_not_resold(&mut site, &seat, [reverted, behind]);
    assert_heals(&mut site, &seat);
}

#[test]
fn a_refilled_node_and_one_other_serve_after_a_kill_of_all() {
    let mut site = interposed(3);
    assert_ok(site.rig.ask_until_served(&["SET", "poster", &"x".repeat(POSTER_BYTES)]));
    await_marks_of_poster(&site, 0, 2);
    // Node 1 then has logged far more than a refill does.
    for _ in 0..16 {
        assert_ok(site.rig.ask_until_served(&["SET", "poster", &"y".repeat(POSTER_BYTES)]));
    }
    until("node 0 has saved that", || {
        saved_marks(&site, 0).is_some_and(|it| it[&1].position > 16 * POSTER_BYTES as u64)
    });
    let marks = fs::read(marks_file(&site, 0)).unwrap();
    site.kill(1).unwrap();
    site.wipe(1);
    site.start(1).unwrap();
    site.settle();
    (0..3).for_each(|node| site.pause(node).unwrap());
    site.kill_all().unwrap();
    // The kill came before node 0 had saved a mark of the new disk.
    fs::write(marks_file(&site, 0), marks).unwrap();
    site.start_each(0..2);
    vouch_as_advised(&mut site, &[0, 1]);
    assert_ok(site.rig.ask_until_served(&["SET", "poster", "blank", "XX"]));
}

/// With that word, nodes 1 and 2 would elect a leader whose log lacks what only nodes 0 and 1 had.
#[test]
fn nobody_can_vouch_for_a_disk_that_a_peer_or_the_boot_record_shows_to_be_old() {
    for has_record in [false, true] {
        let mut site = interposed(3);
        let seat = sell_after_snapshots(&mut site, &[1]);
        site.kill(BEHIND).unwrap();
        site.mend();
        site.insist(0, "drain 1");
        (0..2).for_each(|node| site.pause(node).unwrap());
        (0..2).for_each(|node| site.kill(node).unwrap());
        if has_record {
            put_back(&site.data_dir(1));
            fs::remove_file(marks_file(&site, BEHIND)).unwrap();
        } else {
            revert(&site, 1);
        }
        site.start_each([1, BEHIND]);
        for node in [1, BEHIND] {
            site.status_of(node);
        }
        let nodes = [1, BEHIND].map(|node| site.client_address(node)).join(",");
        let (is_done, said) = site.attempt_line(&format!("vouch --nodes {nodes}"));
        assert!(!is_done, "{said}");
        assert_says(&said, "your word does not hold for node 1,");
        sleep(AN_ELECTION);
        assert_eq!(site.status_of(BEHIND).raft_leader, None);
        assert_heals(&mut site, &seat);
        assert!(site.settle().map.is_drained(1));
    }
}

/// `status` names only the restarted node, and the one that knows better has run all along.
#[test]
fn nobody_can_vouch_for_a_disk_that_an_unnamed_peer_shows_to_be_old() {
    let (mut site, seat) = with_reverted_machine(3);
    site.start(1).unwrap();
    site.rig.wait_for_log(1, "waits to hear from the Raft voters [0]");
    let (is_done, said) = site.attempt_line(&format!("vouch --nodes {}", site.client_address(1)));
    assert!(!is_done, "{said}");
    assert_says(&said, "your word does not hold for node 1,");
    sleep(AN_ELECTION);
    assert_eq!(site.status_of(1).incarnation, 0);
    assert_heals(&mut site, &seat);
}

#[test]
fn two_old_disks_of_three_are_noticed_after_a_reboot_of_all() {
    two_old_disks_of_three_are_noticed(true);
}

#[test]
fn two_old_disks_of_three_are_noticed_by_a_peer_without_links() {
    two_old_disks_of_three_are_noticed(false);
}

fn two_old_disks_of_three_are_noticed(has_links: bool) {
    let mut site = interposed(3);
    let seat = sell_after_snapshots(&mut site, &[0, 1]);
    (0..3).for_each(|node| site.pause(node).unwrap());
    site.power_off_all().unwrap();
    site.mend();
    if !has_links {
        (site.rig.network)
            .trouble(Trouble::Severed, |it| it.plane == Plane::Link && it.touches(BEHIND));
    }
    let folders = [0, 1].map(|node| site.data_dir(node));
    for folder in &folders {
        copy(folder, &folder.with_extension("latest"));
        put_back(folder);
    }
    site.start_stopped().unwrap();
    await_wait(&mut site, &seat, |it| it.reason == WaitReason::CopiesLost && it.nodes == [0, 1]);

    site.power_off_all().unwrap();
    site.mend();
    for folder in &folders {
        fs::rename(folder.with_extension("latest"), aside(folder)).unwrap();
        put_back(folder);
    }
    assert_heals(&mut site, &seat);
}

#[test]
fn a_damaged_file_of_marks_stops_no_peer() {
    let mut site = Site::running(3, 0);
    let mark = eventually("node 0 has saved a mark", || saved_marks(&site, 0)?.remove(&1));
    let higher = HeardMarks::from([(1, LogMark { position: u64::MAX / 2, ..mark })]);
    let incarnation = site.status_of(1).incarnation;
    // The second is how 0.7.0 wrote it.
    for has_checksum in [true, false] {
        site.kill(0).unwrap();
        let marks = serde_json::to_value(&higher).unwrap();
        let damaged = if has_checksum {
            let text = fs::read(marks_file(&site, 0)).unwrap();
            let mut saved: Value = serde_json::from_slice(&text).unwrap();
            saved["marks"] = marks;
            saved
        } else {
            marks
        };
        fs::write(marks_file(&site, 0), damaged.to_string()).unwrap();
        site.start(0).unwrap();
        site.settle();
        site.await_seats(1);
        assert_eq!(site.status_of(1).incarnation, incarnation);
    }
}

/// A file stands in for the hypervisor's device.
#[test]
fn a_node_stops_when_its_hypervisor_has_restored_it_and_its_next_process_trusts_no_record() {
    let mut site = Site { rig: Setup::nodes(3).edit(|it| it.trust_boot_record = true).open() };
    let device = tempfile::NamedTempFile::new().unwrap();
    let write = |bytes: &[u8], at| device.as_file().write_all_at(bytes, at).unwrap();
    write(b"VCLK", 0);
    write(&(1_u64 << 8).to_le_bytes(), 24);
    write(&1_u64.to_le_bytes(), 104);
    site.env(1).unwrap().insert(VMCLOCK_VARIABLE.into(), device.path().into());
    site.start_all().unwrap();
    site.settle();
    site.take_seats();

    (0..3).for_each(|node| site.pause(node).unwrap());
    site.kill(0).unwrap();
    write(&2_u64.to_le_bytes(), 104);
    (1..3).for_each(|node| site.resume(node).unwrap());
    site.rig.wait_for_log(1, "this machine was reverted");
    site.kill(1).unwrap();
    site.rig.clear_log(1);
    site.start(1).unwrap();
    sleep(AN_ELECTION);
    assert_says(&site.attempt(1, "status").1, "waits to hear from the Raft voters [0]");
    site.start(0).unwrap();
    site.await_seats(1);
}
