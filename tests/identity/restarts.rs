//! Rule F9: restarted nodes go on without a missing one only on the word of an operator or of a
//! trusted boot record, and an old disk is caught all the same.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Sickness;
use braidstream_chaos::lab::network::Trouble;
use braidstream_cluster::{WaitReason, Waiting};
use braidstream_rig::{Rig, Setup, assert_ok, assert_says, eventually, stdout_of, until};

use crate::site::Site;

/// Its disk may have forgotten.
const SUSPECT: u32 = 1;
/// It does not restart with the others.
const MISSING: u32 = 4;

/// Like [`Site::running`], with `trust_boot_record`.
fn trusting(nodes: u32, copies: usize) -> Site {
    let setup = Setup::nodes(nodes).edit(|it| (it.copies, it.trust_boot_record) = (copies, true));
    let site = Site { rig: setup.start() };
    site.take_seats();
    site
}

/// Runs the `vouch` that `status` names, once that is for just these nodes.
pub fn vouch_as_advised(site: &mut Site, nodes: &[u32]) {
    let addresses = Vec::from_iter(nodes.iter().map(|&it| site.client_address(it))).join(",");
    let command = format!("vouch --nodes {addresses}");
    let advice = format!("`braidstream {command}`");
    until(&advice, || site.attempt(nodes[0], "status").1.contains(&advice));
    site.run_line(&command);
}

/// The suspect's data folder, and that of its boot record.
fn folders(site: &Site) -> [PathBuf; 2] {
    [site.data_dir(SUSPECT), site.folder().runtime_dir(SUSPECT)]
}

pub fn aside(folder: &Path) -> PathBuf {
    folder.with_extension("old")
}

pub fn copy(from: &Path, to: &Path) {
    stdout_of(Command::new("cp").arg("-a").args([from, to]));
}

pub fn put_back(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::rename(aside(folder), folder).unwrap();
}

/// Keeps the Raft file, so that the voters elect a leader and the copies are judged.
pub fn put_back_copies(folder: &Path) {
    let old_raft = aside(folder).join("raft");
    fs::remove_dir_all(&old_raft).unwrap();
    fs::rename(folder.join("raft"), old_raft).unwrap();
    put_back(folder);
}

/// Copies the folders while the suspect runs, and puts them back once it has taken more writes.
fn go_back(site: &mut Site, folders: &[PathBuf]) {
    site.pause(SUSPECT).unwrap();
    folders.iter().for_each(|it| copy(it, &aside(it)));
    site.resume(SUSPECT).unwrap();
    write_and_put_back(site, folders);
}

fn write_and_put_back(site: &mut Site, folders: &[PathBuf]) {
    site.settle();
    site.await_seats(0);
    site.rig.verify();
    site.kill_all().unwrap();
    folders.iter().for_each(|it| put_back(it));
}

/// Four of five nodes restart. Just the partitions that need the suspect's word must wait.
fn assert_is_not_believed(end_all: impl FnOnce(&mut Site)) -> String {
    let mut site = trusting(5, 3);
    let map = site.settle().map;
    let holds_both = |it: &[u32]| it.contains(&SUSPECT) && it.contains(&MISSING);
    let shared = map.partitions().filter(|(_, it)| holds_both(&it.assignment.copies));
    let shared = Vec::from_iter(shared.map(|(id, _)| id));
    end_all(&mut site);
    site.start_each(0..MISSING);
    site.rig.wait_until(|status| {
        let has_restarted = |id| status.node(id).is_some_and(|it| it.incarnation > 0);
        (0..MISSING).all(has_restarted)
            && matches!(&status.waiting[..], [it] if it.reason == WaitReason::NodesDown && it.partitions == shared)
    });
    let said = site.run(0, "status");
    site.start(MISSING).unwrap();
    site.wait_healthy(braidstream_rig::PATIENCE).unwrap();
    site.await_seats(0);
    said
}

#[test]
fn a_folder_from_earlier_in_the_same_run_is_not_believed() {
    assert_is_not_believed(|site| go_back(site, &folders(site)[..1]));
}

/// That process may have loaded a last write that no mark covers, and acknowledged it.
#[test]
fn a_folder_from_before_a_process_that_synced_nothing_is_not_believed() {
    let mut site = Site::running(3, 0);
    let folder = site.data_dir(SUSPECT);
    site.kill_all().unwrap();
    copy(&folder, &aside(&folder));
    site.rig.clear_log(SUSPECT);
    site.start(SUSPECT).unwrap();
    site.rig.wait_for_log(SUSPECT, "loaded");
    site.kill(SUSPECT).unwrap();
    put_back(&folder);
    site.start(SUSPECT).unwrap();
    site.rig.wait_for_log(SUSPECT, "lacks some of what the last process here synced");
}

#[test]
fn a_folder_that_was_restored_with_its_boot_record_is_not_believed() {
    assert_is_not_believed(|site| go_back(site, &folders(site)));
}

#[test]
fn a_machine_whose_node_has_run_elsewhere_is_not_believed() {
    assert_is_not_believed(|site| {
        site.kill(SUSPECT).unwrap();
        let folders = folders(site);
        folders.iter().for_each(|it| fs::rename(it, aside(it)).unwrap());
        copy(&aside(&folders[0]), &folders[0]);
        site.start(SUSPECT).unwrap();
        write_and_put_back(site, &folders);
    });
}

/// Kills all, and gives `nodes` the folders that they had before the seat "late" was sold.
pub fn sell_and_restore(site: &mut Site, nodes: Range<u32>, put_back: fn(&Path)) {
    let folders = Vec::from_iter(nodes.map(|node| site.data_dir(node)));
    site.rig.verify();
    site.kill_all().unwrap();
    folders.iter().for_each(|it| copy(it, &aside(it)));
    site.start_all().unwrap();
    site.settle();
    site.sell(0, "late");
    site.rig.verify();
    site.kill_all().unwrap();
    folders.iter().for_each(|it| put_back(it));
}

/// Starts four of five nodes, which each hold every partition.
fn assert_all_wait(site: &mut Site) {
    site.start_each(0..MISSING);
    let status = site.rig.wait_until(|status| {
        let waiting = status.waiting.iter().filter(|it| it.reason.needs_operator());
        let waiting: usize = waiting.map(|it| it.partitions.len()).sum();
        let has_restarted = |id| status.node(id).is_some_and(|it| it.incarnation > 0);
        (0..MISSING).all(has_restarted)
            && !status.map.is_alive(MISSING)
            && waiting == status.without_active
    });
    assert_eq!(status.without_active, status.partitions);
}

#[test]
fn two_old_folders_of_five_wait_for_the_fifth_copy_even_after_a_reboot() {
    let mut site = trusting(5, 5);
    sell_and_restore(&mut site, 0..2, put_back_copies);
    assert_all_wait(&mut site);
    (0..MISSING).for_each(|node| site.pause(node).unwrap());
    site.power_off_all().unwrap();
    site.rig.clear_log(0);
    site.start_each(0..MISSING);
    site.rig.wait_for_log(0, "waits to hear from the Raft voters");
    site.assert_stay_out(0..MISSING);

    site.start(MISSING).unwrap();
    site.wait_healthy(braidstream_rig::PATIENCE).unwrap();
    site.assert_is_sold(0, "late");
}

#[test]
fn two_old_raft_files_of_five_elect_no_leader_without_the_fifth_even_after_a_reboot() {
    let mut site = trusting(5, 5);
    sell_and_restore(&mut site, 0..2, put_back);
    for _ in 0..2 {
        (0..2).for_each(|node| site.rig.clear_log(node));
        site.start_each(0..MISSING);
        site.rig.wait_for_log(0, "waits to hear from the Raft voters [1, 4]");
        site.rig.wait_for_log(1, "waits to hear from the Raft voters [0, 4]");
        site.assert_stay_out(0..MISSING);
        site.power_off_all().unwrap();
    }
    site.rig.start_all();
    assert_eq!(site.rig.ask_until_served(&["GET", "late"]).as_str(), Some("1"));
}

#[test]
fn folders_that_are_all_known_to_be_old_serve_once_the_loss_is_accepted() {
    let mut site = Site::running(3, 0);
    sell_and_restore(&mut site, 0..3, put_back);
    site.start_all().unwrap();
    site.rig.wait_until(|status| {
        let lost = status.waiting.iter().filter(|it| it.reason == WaitReason::CopiesLost);
        let lost = lost.filter(|it| it.nodes.len() == 3).map(|it| it.partitions.len());
        status.partitions > 0 && lost.sum::<usize>() == status.partitions
    });
    site.insist(0, "force-election --accept-data-loss");
    site.await_seats(0);
}

#[test]
fn two_folders_that_were_set_aside_for_a_refill_are_old_after_it() {
    let mut site = trusting(5, 5);
    let folders = [0, 1].map(|node| site.data_dir(node));
    for (node, folder) in (0..).zip(&folders) {
        site.kill(node).unwrap();
        fs::rename(folder, aside(folder)).unwrap();
        site.start(node).unwrap();
        site.settle();
    }
    site.sell(0, "late");
    site.rig.verify();
    site.kill_all().unwrap();
    folders.iter().for_each(|it| put_back_copies(it));
    assert_all_wait(&mut site);
}

#[test]
fn the_latest_folders_serve_again_after_a_start_on_old_ones() {
    let mut site = Site::running(3, 0);
    let folders = [0, 1, 2].map(|node| site.data_dir(node));
    let backup = |folder: &Path| folder.with_extension("backup");
    site.kill_all().unwrap();
    folders.iter().for_each(|it| copy(it, &backup(it)));
    site.start_all().unwrap();
    site.settle();
    site.sell(0, "late");
    site.kill_all().unwrap();
    for folder in &folders {
        fs::rename(folder, aside(folder)).unwrap();
        fs::rename(backup(folder), folder).unwrap();
    }
    site.start_all().unwrap();
    site.rig.wait_until(|it| it.waiting.iter().any(|it| it.reason == WaitReason::CopiesLost));

    site.kill_all().unwrap();
    folders.iter().for_each(|it| put_back(it));
    site.start_all().unwrap();
    site.wait_healthy(braidstream_rig::PATIENCE).unwrap();
    site.assert_is_sold(0, "late");
}

#[test]
fn a_second_drill_on_the_same_machines_recovers_from_the_same_folders() {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    for _ in 0..2 {
        drill.start_all().unwrap();
        drill.recover_copy(0..3);
        drill.await_seats(0);
        drill.settle();
        drill.kill_all().unwrap();
        (0..3).for_each(|node| drill.take_data_from(&live, node));
    }
}

#[test]
fn after_a_reboot_status_says_what_is_missing_what_is_at_risk_and_what_to_type() {
    let said = assert_is_not_believed(|site| {
        site.kill_all().unwrap();
        site.power_off(SUSPECT).unwrap();
    });
    assert_says(&said, "waiting for node 4, which is down");
    assert_says(&said, "no write is lost unless the disk of node 1 was replaced or restored");
    assert_says(&said, "run `braidstream force-election --node 127.0.0.1:");
}

#[test]
fn any_two_of_three_that_were_killed_together_serve_again() {
    let mut site = trusting(3, 3);
    for missing in 0..3 {
        let [first, second] = [1, 2].map(|step| (missing + step) % 3);
        site.kill_all().unwrap();
        // A process that dies before it has registered loses nothing for the next.
        site.start(first).unwrap();
        site.status_of(first);
        site.kill(first).unwrap();
        site.start_each([first, second]);
        site.rig.wait_until(|status| {
            let is_ready = |id| status.node(id).is_some_and(|it| it.unready_reason().is_none());
            is_ready(first) && is_ready(second) && status.without_active == 0
        });
        site.await_seats(first);
        site.start(missing).unwrap();
        site.wait_healthy(braidstream_rig::PATIENCE).unwrap();
    }
}

#[test]
fn two_of_three_serve_without_the_third_only_once_an_operator_vouches_for_their_disks() {
    let mut site = Site::running(3, 0);
    let lineage = site.settle().map.lineage().cloned();
    for (missing, reboots) in [(2, false), (0, true)] {
        let restarted = Vec::from_iter((0..3).filter(|&it| it != missing));
        (0..3).for_each(|node| site.pause(node).unwrap());
        if reboots { site.power_off_all() } else { site.kill_all() }.unwrap();
        site.rig.clear_log(1);
        site.start_each(restarted.clone());
        site.rig.wait_for_log(1, &format!("waits to hear from the Raft voters [{missing}]"));
        site.assert_stay_out(restarted.clone());
        vouch_as_advised(&mut site, &restarted);
        // After a reboot of all, new holds also wait for the missing node's clock (T3).
        if reboots {
            assert_eq!(site.rig.ask_until_served(&["GET", "seat0"]).as_str(), Some("first"));
            assert_ok(site.rig.ask_until_served(&["SET", "late", "sold"]));
        } else {
            site.await_seats(1);
        }
        site.start(missing).unwrap();
        assert_eq!(site.settle().map.lineage().cloned(), lineage);
    }
}

/// Five of the seven are voters, and they keep a leader.
#[test]
fn partitions_that_wait_beside_a_leader_serve_once_an_operator_vouches() {
    let mut site = Site::running(7, 0);
    let status = site.settle();
    let voters = &status.node(status.raft_leader.unwrap()).unwrap().raft_voters;
    let others = Vec::from_iter((0..7).filter(|it| !voters.contains(it)));
    let is_shared = |it: &[u32]| others.iter().all(|node| it.contains(node));
    assert!(status.map.partitions().any(|(_, it)| is_shared(&it.assignment.copies)));
    let [restarted, missing] = others[..] else { panic!("{voters:?}") };
    others.iter().for_each(|&node| site.pause(node).unwrap());
    others.iter().for_each(|&node| site.kill(node).unwrap());
    site.start(restarted).unwrap();
    site.rig.wait_until(|status| {
        let is_wanted =
            |it: &Waiting| it.nodes == [missing] && it.risk.unproven_nodes == [restarted].into();
        status.waiting.iter().any(is_wanted)
    });
    vouch_as_advised(&mut site, &[restarted]);
    site.await_seats(restarted);
    let map = site.rig.wait_until(|it| it.without_active == 0).map;
    assert!(map.partitions().all(|(_, it)| it.assignment.forced_epoch == 0));
}

#[test]
fn an_empty_folder_cannot_be_vouched_for() {
    let mut site = Site::running(3, 0);
    site.kill_all().unwrap();
    site.wipe(1);
    site.start(1).unwrap();
    site.status_of(1);
    let (is_done, said) = site.attempt_line(&format!("vouch --nodes {}", site.client_address(1)));
    assert!(!is_done);
    assert_says(&said, "nothing was changed: the data folder of node 1 is empty");
}

/// Each of these leaves a majority that has not restarted.
#[test]
fn a_cut_a_pause_a_rolling_restart_and_a_lost_zone_need_no_operator() {
    let mut site = Site::in_racks("aabbcc");
    site.interpose();
    let serve_without = |site: &mut Site, zone: [u32; 2]| {
        let asked = (0..6).find(|it| !zone.contains(it)).unwrap();
        until("the others have taken over", || {
            let status = site.admin_of([asked]).status();
            status.is_ok_and(|it| {
                zone.iter().all(|&id| !it.map.is_alive(id)) && it.without_active == 0
            })
        });
        site.await_seats(asked);
    };
    site.cut_off(&[0, 1]);
    serve_without(&mut site, [0, 1]);
    site.mend();
    site.settle();

    (0..6).for_each(|node| site.pause(node).unwrap());
    sleep(Duration::from_secs(2));
    // Those that wake have only been paused, so they need not wait for the others.
    (0..4).for_each(|node| site.resume(node).unwrap());
    serve_without(&mut site, [4, 5]);
    (4..6).for_each(|node| site.resume(node).unwrap());
    site.settle();

    for node in 0..6 {
        site.kill(node).unwrap();
        site.start(node).unwrap();
        site.settle();
    }
    site.await_seats(0);

    (2..4).for_each(|node| site.power_off(node).unwrap());
    serve_without(&mut site, [2, 3]);
    // Nor does a blip of the whole network, or a restart once that zone has lost its votes, while that zone stays lost.
    site.rig.network.trouble(Trouble::Severed, |_| true);
    sleep(Duration::from_secs(2));
    site.mend();
    serve_without(&mut site, [2, 3]);
    until("the zone has lost its votes", || {
        let is_without_zone = |id| site.status_of(id).raft_voters == [0, 1, 4, 5];
        [0, 1, 4, 5].into_iter().all(is_without_zone)
    });
    site.kill(0).unwrap();
    site.start(0).unwrap();
    site.rig.wait_until(|it| it.node(0).is_some_and(|it| it.unready_reason().is_none()));
    serve_without(&mut site, [2, 3]);
}

#[test]
fn a_restart_just_after_a_reboot_is_not_called_a_revert() {
    restart_just_after_a_reboot(Site::running(3, 0));
    restart_just_after_a_reboot(trusting(3, 3));
}

fn restart_just_after_a_reboot(mut site: Site) {
    await_saved_marks(&site);
    site.power_off_all().unwrap();
    (0..3).for_each(|node| site.rig.clear_log(node));
    site.start_each(0..3);
    // A voter has recovered by now, and listens for a second before it registers.
    sleep(Duration::from_millis(800));
    site.kill(0).unwrap();
    site.start(0).unwrap();
    site.settle();
    assert!((0..3).all(|node| !site.rig.log(node).contains("reverted")));
}

fn await_saved_marks(site: &Site) {
    until("the marks are saved", || (0..3).all(|it| site.data_dir(it).join("peers.json").exists()));
}

#[test]
fn after_a_power_cut_status_names_the_missing_voter_and_the_way_on() {
    let mut site = Site::running(3, 0);
    site.power_off_all().unwrap();
    site.start_each(0..2);
    site.rig.wait_for_log(0, "waits to hear from the Raft voters [2]");
    let said = site.run(0, "status");
    assert_says(&said, "Starting node 2 ends that, and loses nothing");
    assert_says(&said, "any acknowledged write that only they have is lost");
    let command = said.split("run `braidstream ").nth(1).unwrap().split('`').next().unwrap();
    site.run_line(&format!("{command} --accept-data-loss --yes"));
    site.await_seats(0);
}

#[test]
fn status_promises_nothing_without_a_node_that_has_the_only_copies() {
    let mut site = Site::running(3, 0);
    let mut status = site.settle();
    let members = Vec::from_iter(status.map.members().map(|it| it.info.clone()));
    let layout =
        vec![braidstream_cluster::Placement { home: 2, copies: [2].into_iter().collect() }];
    status.map = Default::default();
    status.map.apply(&braidstream_cluster::Command::Found { members, layout }).unwrap();
    status.nodes[2].state = braidstream_runtime::admin::NodeState::Down;
    let advice = status.advice_without_leader();
    assert!(!advice.contains("no write is lost"), "{advice}");
    assert_says(&advice, "1 partitions lose all their keys");
}

#[test]
fn a_command_just_after_a_start_of_all_waits_for_the_map() {
    let mut rig = Rig::start(5);
    for _ in 0..3 {
        (0..5).for_each(|node| rig.cluster.kill(node).unwrap());
        (0..5).for_each(|node| rig.cluster.start(node).unwrap());
        until("a node answers", || rig.cluster.admin().status().is_ok());
        let (Ok(said) | Err(said)) = rig.attempt(&format!("move 2 --to {}", rig.address(2)));
        assert!(!said.contains("there is no node"), "{said}");
        rig.settle();
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_write_in_flight_does_not_wait_out_its_time_limit_when_the_raft_majority_dies() {
    // On a busy machine the write may come after the deaths, and be refused.
    let wait = eventually("a write is in flight as the others die", || {
        let mut rig = Setup::nodes(3).shim().start();
        let holders = rig.holders("seat");
        let mut buyer = rig.wire(holders[0]);
        holders[1..].iter().for_each(|&node| rig.sicken(node, Sickness::HungSyncs).unwrap());
        let sent = Instant::now();
        buyer.send("set seat sold");
        sleep(Duration::from_millis(100));
        holders[1..].iter().for_each(|&node| rig.cluster.kill(node).unwrap());
        buyer.receive().starts_with("-AMBIGUOUS").then(|| sent.elapsed())
    });
    assert!(wait < Duration::from_millis(1500), "known bug: it waited {wait:?}");
}
