//! Observers beside a cluster that is not the one that they have followed, or seems not to be.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::Trouble;
use braidstream_cluster::WaitReason;
use braidstream_config::{ClusterId, Config};
use braidstream_local::{Cluster, Process, Signal};
use serde_json::Value;

use crate::rig::{PATIENCE, Site, contents, fill, node, say, wait_for};

fn restart(cluster: &mut Cluster) {
    cluster.kill_all().unwrap();
    cluster.start_all().unwrap();
    cluster.wait_healthy(PATIENCE).unwrap();
}

fn wait_for_line(site: &Site, key: &str) {
    wait_for(|| fs::read_to_string(site.path("lines")).ok().filter(|text| text.contains(key)));
}

/// The cluster that `replace` leaves has lower epochs and seqnos, so all seem to have been reached.
fn observers_stop_and_claim_nothing(replace: impl FnOnce(&Site, &mut Cluster)) {
    let site = Site::new();
    let mut source = site.cluster(1, 4);
    source.kill_all().unwrap();
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-r").arg(source.data_dir(0)).arg(site.path("old")).status().unwrap().success()
    );
    (0..3).for_each(|_| restart(&mut source));
    let (backup, tail) = ("backup --to b", "tail --output lines");
    let [backup, tail] = [backup, tail].map(|line| format!("{line} {}", node(&source)));
    let mut observers = [site.spawn(&format!("{backup} --follow")), site.spawn(&tail)];
    fill(&source, "old");
    say(&source, ["SET last 1"]);
    wait_for_line(&site, "last");
    site.wait_for_backup("b");
    let expected = contents(&source);

    source.kill_all().unwrap();
    fs::remove_dir_all(source.data_dir(0)).unwrap();
    source.issue_token().unwrap();
    let lost_at = crate::rig::now();
    replace(&site, &mut source);
    restart(&mut source);
    say(&source, ["SET new 1"]);
    let is_honest = || site.spans("b").iter().all(|&(_, to)| to <= lost_at);
    for observer in &mut observers {
        let exit = wait_for(|| {
            assert!(is_honest(), "it is called complete, and lacks a write");
            observer.try_wait().unwrap()
        });
        assert!(!exit.success());
    }
    site.refuses(&tail, "the position");
    (0..5).for_each(|_| site.refuses(&backup, "back up to a new place"));
    assert!(is_honest());
    assert_eq!(site.restored("--from b"), expected);

    site.run(&format!("backup --to new {}", node(&source)));
    assert_eq!(site.restored("--from new"), contents(&source));
}

#[test]
fn observers_stop_beside_a_cluster_that_was_founded_anew() {
    observers_stop_and_claim_nothing(|_, _| {});
}

#[test]
fn observers_stop_beside_a_cluster_that_went_back_to_old_folders() {
    observers_stop_and_claim_nothing(|site, cluster| {
        // Without a reboot, the node itself would notice.
        cluster.power_off_all().unwrap();
        fs::rename(site.path("old"), cluster.data_dir(0)).unwrap();
    });
}

#[test]
fn observers_stop_beside_a_cluster_that_was_forced_to_serve_from_old_folders() {
    observers_stop_and_claim_nothing(|site, cluster| {
        fs::rename(site.path("old"), cluster.data_dir(0)).unwrap();
        cluster.start_all().unwrap();
        wait_for(|| {
            let waiting = cluster.admin().status().ok()?.waiting;
            let lost = waiting.iter().filter(|it| it.reason == WaitReason::CopiesLost);
            (lost.map(|it| it.partitions.len()).sum::<usize>() == 4).then_some(())
        });
        site.run(&format!("force-election --accept-data-loss {}", node(cluster)));
        cluster.wait_healthy(PATIENCE).unwrap();
    });
}

#[test]
fn observers_stop_beside_another_cluster_at_the_same_address() {
    observers_stop_and_claim_nothing(|_, cluster| {
        cluster.edit_config(0, |config| config.cluster_id = ClusterId(2)).unwrap();
    });
}

/// Copies a cluster to new addresses, and leaves both stopped.
fn drill_of(site: &Site, source: &mut Cluster) -> Cluster {
    source.kill_all().unwrap();
    let mut drill = Cluster::open(site.plan(source.ids().len() as u32, 4)).unwrap();
    for id in source.ids() {
        drill.edit_config(id, |config| config.cluster_id = source.config(id).cluster_id).unwrap();
        let folders = [source.data_dir(id), drill.data_dir(id)];
        assert!(Command::new("cp").arg("-r").args(folders).status().unwrap().success());
    }
    drill
}

/// A cluster with a backup in `b`, and with a `tail` position beside `lines`.
fn followed_cluster(site: &Site) -> Cluster {
    let source = site.cluster(1, 4);
    fill(&source, "old");
    add_to_both(site, &source, "first");
    source
}

fn add_to_both(site: &Site, cluster: &Cluster, key: &str) {
    say(cluster, [format!("SET {key} 1")]);
    site.run(&format!("backup --to b {}", node(cluster)));
    let mut tail = site.spawn(&format!("tail --output lines {}", node(cluster)));
    wait_for_line(site, key);
    tail.signal(Signal::TERM).unwrap();
    assert!(wait_for(|| tail.try_wait().unwrap()).success());
}

fn assert_both_refuse(site: &Site, cluster: &Cluster, why: &str) {
    for observer in ["backup --to b", "backup --to b --follow", "tail --output lines"] {
        site.refuses(&format!("{observer} {}", node(cluster)), why);
    }
}

#[test]
fn a_copy_of_the_cluster_cannot_add_to_the_backup_or_the_output_of_its_original() {
    let site = Site::new();
    let mut source = followed_cluster(&site);
    let mut drill = drill_of(&site, &mut source);
    drill.start_all().unwrap();
    wait_for(|| drill.admin().status().ok());
    assert_both_refuse(&site, &drill, "no node is in service");
    site.recover_as_a_copy(&drill);
    say(&drill, ["SET seat nobody"]);
    assert_both_refuse(&site, &drill, "lineage");
    site.run(&format!("backup --to other {}", node(&drill)));
    drop(drill);

    restart(&mut source);
    add_to_both(&site, &source, "second");
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn observers_follow_a_whole_move_and_then_refuse_the_folders_that_it_left_behind() {
    let site = Site::new();
    let mut old = followed_cluster(&site);
    let mut new = drill_of(&site, &mut old);
    new.start_all().unwrap();
    site.recover(&new, &[0], "");
    add_to_both(&site, &new, "second");
    let expected = contents(&new);
    drop(new);

    restart(&mut old);
    assert_both_refuse(&site, &old, "lineage");
    assert_eq!(site.restored("--from b"), expected);
}

/// Two sides replace one lineage, and observers follow the one that then loses. Returns the winner.
fn after_following_the_losing_side(site: &Site, recoveries_of_the_loser: usize) -> Cluster {
    let mut winner = followed_cluster(site);
    let mut loser = drill_of(site, &mut winner);
    for _ in 0..recoveries_of_the_loser {
        loser = drill_of(site, &mut loser);
        loser.start_all().unwrap();
        site.recover(&loser, &[0], "");
    }
    add_to_both(site, &loser, "lost");
    let lost = loser.admin().status().unwrap().lineage.unwrap().id;
    drop(loser);
    winner = drill_of(site, &mut winner);
    winner.start_all().unwrap();
    site.recover(&winner, &[0], &format!("--replace {lost} --accept-data-loss"));
    fill(&winner, "new");
    winner
}

#[test]
fn observers_of_the_losing_side_go_on_with_the_winner() {
    let site = Site::new();
    let winner = after_following_the_losing_side(&site, 1);
    add_to_both(&site, &winner, "second");
    assert_eq!(site.restored("--from b"), contents(&winner));
}

#[test]
fn observers_go_on_with_the_winner_although_the_losers_epochs_were_higher() {
    let site = Site::new();
    let winner = after_following_the_losing_side(&site, 2);
    add_to_both(&site, &winner, "second");
    assert_eq!(site.restored("--from b"), contents(&winner));
}

fn move_node(site: &Site, cluster: &mut Cluster, id: u32) {
    cluster.stop(id, PATIENCE).unwrap();
    let move_it = |config: &mut Config| config.members[id as usize].control.port += 100;
    cluster.ids().into_iter().for_each(|it| cluster.edit_config(it, move_it).unwrap());
    cluster.edit_config(id, |config| config.listen.control = None).unwrap();
    let (me, via) = (cluster.config(id).me(), cluster.client_address((id + 1) % 3));
    site.run(&format!("move {id} --to {} --control {} --node {via}", me.client, me.control));
    cluster.start(id).unwrap();
    cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    say(cluster, [format!("SET moved {id}")]);
}

#[test]
fn a_backup_goes_on_after_its_nodes_have_moved_one_at_a_time() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    site.run(&format!("backup --to b {}", node(&source)));
    for id in source.ids() {
        move_node(&site, &mut source, id);
        site.run(&format!("backup --to b {}", node(&source)));
    }
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn a_run_that_finds_only_a_moved_node_waits_for_the_others() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    move_node(&site, &mut source, 0);
    let expected = contents(&source);
    [1, 2].into_iter().for_each(|id| source.kill(id).unwrap());
    let mut follower = site.spawn_with_errors_in("said", &format!("{backup} --follow"));
    let said =
        wait_for(|| fs::read_to_string(site.path("said")).ok().filter(|it| it.contains('\n')));
    assert!(!said.contains("new place"), "{said}");
    [1, 2].into_iter().for_each(|id| source.start(id).unwrap());
    source.wait_healthy(PATIENCE).unwrap();
    site.wait_for_backup("b");
    assert_eq!(follower.try_wait().unwrap(), None);
    assert_eq!(site.restored("--from b"), expected);
}

#[test]
fn a_drill_is_refused_while_only_a_node_that_it_added_answers() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    let mut drill = drill_of(&site, &mut source);
    drill.start_all().unwrap();
    site.recover_as_a_copy(&drill);
    let at_added = add_three_nodes(&site, &mut drill);
    [0, 1, 2, 4, 5].into_iter().for_each(|id| drill.kill(id).unwrap());

    // It is refused before it claims the place, so it keeps no real run out.
    restart(&mut source);
    let _follower = site.spawn(&format!("{backup} --follow"));
    site.wait_for_backup("b");
    site.refuses(&format!("backup --to b {at_added}"), "another cluster or lineage");
    drop(drill);
    say(&source, ["SET seat ada"]);
    site.wait_for_backup("b");
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
#[ignore = "takes over a minute"]
fn a_follower_outlasts_an_outage_in_which_only_a_new_node_answers() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    site.run(&format!("backup --to b {}", node(&source)));
    let added = source.add_node().unwrap();
    source.start(added).unwrap();
    let at_added = source.client_address(added);
    site.insist(&format!("rebalance --add {at_added} {}", node(&source)));
    source.kill_all().unwrap();
    source.start(added).unwrap();
    wait_for(|| source.admin().node_status(&at_added, false).ok());
    let mut follower = site.spawn(&format!("backup --follow --to b --node {at_added}"));
    std::thread::sleep(Duration::from_secs(70));
    assert!(follower.try_wait().unwrap().is_none(), "it took the cluster for a copy");

    (0..3).for_each(|id| source.start(id).unwrap());
    source.wait_healthy(PATIENCE).unwrap();
    say(&source, ["SET seat ada"]);
    site.wait_for_backup("b");
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn a_waiting_follower_outlasts_the_only_node_that_answers() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    site.run(&format!("backup --to b {}", node(&source)));
    let added = source.add_node().unwrap();
    source.start(added).unwrap();
    let at_added = source.client_address(added);
    site.insist(&format!("rebalance --add {at_added} {}", node(&source)));
    source.kill_all().unwrap();
    source.start(added).unwrap();
    wait_for(|| source.admin().node_status(&at_added, false).ok());
    let line = format!("backup --follow --to b --node {at_added}");
    let mut follower = site.spawn_with_errors_in("log", &line);
    let log = || std::fs::read_to_string(site.path("log")).unwrap();
    wait_for(|| log().contains("still waiting").then_some(()));
    source.kill(added).unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    assert!(follower.try_wait().unwrap().is_none(), "{}", log());

    source.start_stopped().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    say(&source, ["SET seat ada"]);
    site.wait_for_backup("b");
    assert_eq!(site.restored("--from b"), contents(&source));
}

/// Returns the flag that names one of them.
fn add_three_nodes(site: &Site, cluster: &mut Cluster) -> String {
    let added = [(); 3].map(|()| cluster.add_node().unwrap());
    added.into_iter().for_each(|id| cluster.start(id).unwrap());
    let added = added.map(|id| cluster.client_address(id));
    let flags = added.each_ref().map(|it| format!("--add {it}")).join(" ");
    site.insist(&format!("rebalance {flags} {}", node(cluster)));
    format!("--node {}", added[0])
}

#[test]
fn a_backup_goes_on_when_the_nodes_that_it_knows_are_dead_or_replaced() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    site.run(&format!("backup --to b {}", node(&source)));
    let mut copy = Command::new("cp");
    assert!(copy.arg("-r").args(["b", "c"].map(|it| site.path(it))).status().unwrap().success());
    say(&source, ["SET seat ada"]);
    let expected = contents(&source);
    let at_added = add_three_nodes(&site, &mut source);
    let run = |line: &str| site.run(&format!("{line} {at_added}"));
    run("rebalance --remove 0 --remove 1");

    source.kill(2).unwrap();
    run("backup --to b");
    run("rebalance --remove 2");
    run("backup --to c");
    assert_eq!(site.restored("--from b"), expected);
    assert_eq!(site.restored("--from c"), expected);
}

#[test]
fn a_drill_that_has_replaced_its_nodes_cannot_add_to_the_backup_of_its_original() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    say(&source, ["SET seat ada"]);
    site.run(&format!("backup --to b {}", node(&source)));
    let expected = contents(&source);
    let mut drill = drill_of(&site, &mut source);
    drill.start_all().unwrap();
    site.recover_as_a_copy(&drill);
    say(&drill, ["SET seat nobody"]);
    let at_added = add_three_nodes(&site, &mut drill);
    site.run(&format!("rebalance --remove 0 --remove 1 --remove 2 {at_added}"));

    let outcome = site.attempt(&format!("backup --to b {at_added}"));
    assert_eq!(site.restored("--from b"), expected, "the drill's keys are restored");
    assert!(outcome.is_err());
}

#[test]
fn a_backup_goes_on_after_every_node_has_moved_between_two_runs() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    source.ids().into_iter().for_each(|id| move_node(&site, &mut source, id));
    site.run(&backup);
    assert_eq!(site.restored("--from b"), contents(&source));
}

/// No stream shows that the histories differ, so the survey must.
#[test]
fn a_run_that_reaches_no_link_of_a_cluster_that_was_founded_anew_is_not_complete() {
    let site = Site::new();
    let mut source = site.cluster(1, 4);
    let backup = format!("backup --to b {}", node(&source));
    fill(&source, "old");
    site.run(&backup);
    let spans = site.spans("b");

    source.kill_all().unwrap();
    fs::remove_dir_all(source.data_dir(0)).unwrap();
    source.issue_token().unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let announce_silence = |config: &mut Config| {
        config.listen.link = Some(config.link_listen());
        config.members[0].link = silent.local_addr().unwrap().into();
    };
    source.edit_config(0, announce_silence).unwrap();
    restart(&mut source);
    say(&source, ["SET new 1"]);
    site.refuses(&backup, "error");
    assert_eq!(site.spans("b"), spans);
}

#[test]
fn a_tail_that_reaches_only_a_replaced_active_waits_for_the_others() {
    let site = Site::new();
    let mut lab = Lab::open(site.plan(3, 8)).unwrap();
    restart(&mut lab.cluster);
    lab.cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    lab.network.trouble(Trouble::Cut, |path| path.touches(0));
    lab.cluster.wait_until(PATIENCE, |it| !it.map.is_alive(0) && it.without_active == 0).unwrap();
    let tail = |cluster: &Cluster, id| -> Process {
        site.spawn(&format!("tail --output lines --node {}", cluster.client_address(id)))
    };
    let first = tail(&lab.cluster, 1);
    let map = lab.cluster.admin().status().unwrap().map;
    wait_for(|| {
        let saved: Value =
            serde_json::from_slice(&fs::read(site.path("lines.position")).ok()?).ok()?;
        let places = saved["position"]["partitions"].as_array()?;
        let mut pairs = places.iter().zip(map.partitions());
        pairs
            .all(|(place, (_, entry))| place[1].as_u64() >= Some(entry.assignment.epoch))
            .then_some(())
    });
    drop(first);

    [1, 2].into_iter().for_each(|id| lab.cluster.kill(id).unwrap());
    let mut second = tail(&lab.cluster, 0);
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(second.try_wait().unwrap(), None, "it took the cluster's data for lost");
    lab.repair().unwrap();
    lab.cluster.wait_healthy(PATIENCE).unwrap();
    say(&lab.cluster, ["SET later 1"]);
    wait_for_line(&site, "later");
}
