//! Observers beside a cluster that is not the one that they have followed, or seems not to be.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use braidstream_chaos::lab::Lab;
use braidstream_chaos::lab::network::Trouble;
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
        fs::rename(site.path("old"), cluster.data_dir(0)).unwrap();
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

#[test]
fn a_copy_of_the_cluster_cannot_add_to_the_backup_of_its_original() {
    let site = Site::new();
    let mut source = site.cluster(1, 4);
    let backup = format!("backup --to b {}", node(&source));
    fill(&source, "old");
    site.run(&backup);
    let mut drill = drill_of(&site, &mut source);
    for (cluster, buyer) in [(&mut source, "ada"), (&mut drill, "nobody")] {
        restart(cluster);
        say(cluster, [format!("SET seat {buyer}")]);
    }

    site.refuses(&format!("backup --to b {}", node(&drill)), "may be a copy");
    site.run(&format!("backup --to other {}", node(&drill)));
    drop(drill);
    site.run(&backup);
    assert_eq!(site.restored("--from b"), contents(&source));
}

/// Released versions' heads have no addresses.
#[test]
fn a_refused_run_does_not_keep_the_real_cluster_from_a_backup_without_addresses() {
    let site = Site::new();
    let mut source = site.cluster(1, 4);
    let backup = format!("backup --to b {}", node(&source));
    (0..3).for_each(|_| restart(&mut source));
    fill(&source, "old");
    site.run(&backup);
    let file = fs::read(site.path("b/head")).unwrap();
    let (preamble, frame) = file.split_at(b"braidstream backup\n\x01".len());
    let mut head: Value = serde_json::from_slice(&zstd::decode_all(frame).unwrap()).unwrap();
    head.as_object_mut().unwrap().remove("addresses").unwrap();
    let mut compressor = zstd::bulk::Compressor::new(0).unwrap();
    compressor.include_checksum(true).unwrap();
    let frame = compressor.compress(head.to_string().as_bytes()).unwrap();
    fs::write(site.path("b/head"), [preamble, &frame].concat()).unwrap();

    let mut twin = Cluster::open(site.plan(1, 4)).unwrap();
    twin.edit_config(0, |config| config.cluster_id = source.config(0).cluster_id).unwrap();
    restart(&mut twin);
    site.refuses(&format!("backup --to b {}", node(&twin)), "of another cluster");
    drop(twin);
    say(&source, ["SET seat ada"]);
    site.run(&backup);
    assert_eq!(site.restored("--from b"), contents(&source));
}

fn move_node(cluster: &mut Cluster, id: u32) {
    cluster.stop(id, PATIENCE).unwrap();
    let move_it = |config: &mut Config| config.members[id as usize].control.port += 100;
    cluster.ids().into_iter().for_each(|it| cluster.edit_config(it, move_it).unwrap());
    cluster.edit_config(id, |config| config.listen.control = None).unwrap();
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
        move_node(&mut source, id);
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
    move_node(&mut source, 0);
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

/// To the backup, this is a drill that has gained a node and lacks another.
fn waits_for_the_node_in_place(starts_while_they_answer: bool) -> bool {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    site.run(&format!("backup --to b {}", node(&source)));
    [0, 1].into_iter().for_each(|id| move_node(&mut source, id));
    let added = source.add_node().unwrap();
    source.start(added).unwrap();
    let at_added = source.client_address(added);
    site.run(&format!("rebalance --add {at_added} {}", node(&source)));
    source.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    assert!(source.stop(2, PATIENCE).unwrap().success());
    let spawn = || site.spawn_with_errors_in("said", &format!("backup --to b --node {at_added}"));
    let early = starts_while_they_answer.then(|| {
        let run = spawn();
        wait_for(|| fs::read_to_string(site.path("said")).ok().filter(|it| it.contains("waiting")));
        run
    });
    [0, 1].into_iter().for_each(|id| source.kill(id).unwrap());
    let mut run = early.unwrap_or_else(spawn);
    std::thread::sleep(Duration::from_secs(2));
    [0, 1].into_iter().for_each(|id| source.start(id).unwrap());
    std::thread::sleep(Duration::from_secs(6));
    let has_waited = fs::read_to_string(site.path("said")).unwrap().contains("not a copy")
        && run.try_wait().unwrap().is_none();
    source.start(2).unwrap();
    assert!(wait_for(|| run.try_wait().unwrap()).success());
    assert_eq!(site.restored("--from b"), contents(&source));
    has_waited
}

#[test]
fn a_run_goes_on_waiting_when_the_moved_nodes_stop_answering() {
    assert!(waits_for_the_node_in_place(true), "no node had shown that this is the original");
}

#[test]
fn a_run_that_starts_while_no_known_node_answers_waits_too() {
    assert!(waits_for_the_node_in_place(false), "it went ahead unchecked");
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
    site.run(&format!("rebalance --add {at_added} {}", node(&source)));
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
    site.run(&format!("rebalance --add {at_added} {}", node(&source)));
    source.kill_all().unwrap();
    source.start(added).unwrap();
    wait_for(|| source.admin().node_status(&at_added, false).ok());
    let line = format!("backup --follow --to b --node {at_added}");
    let mut follower = site.spawn_with_errors_in("log", &line);
    let log = || std::fs::read_to_string(site.path("log")).unwrap();
    wait_for(|| log().contains("waiting for nodes").then_some(()));
    source.kill(added).unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    assert!(follower.try_wait().unwrap().is_none(), "{}", log());

    source.start_stopped().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    say(&source, ["SET seat ada"]);
    site.wait_for_backup("b");
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn a_run_that_waits_does_not_keep_others_from_the_place() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    move_node(&mut source, 0);
    [1, 2].into_iter().for_each(|id| source.kill(id).unwrap());
    let mut waiting = site.spawn_with_errors_in("said", &backup);
    wait_for(|| fs::read_to_string(site.path("said")).ok().filter(|it| it.contains("waiting")));
    // Paused, it waits on as a copy's run would.
    waiting.signal(Signal::STOP).unwrap();
    [1, 2].into_iter().for_each(|id| source.start(id).unwrap());
    source.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);
    assert_eq!(site.restored("--from b"), contents(&source));
}

/// Returns the flag that names one of them.
fn add_three_nodes(site: &Site, cluster: &mut Cluster) -> String {
    let added = [(); 3].map(|()| cluster.add_node().unwrap());
    added.into_iter().for_each(|id| cluster.start(id).unwrap());
    let added = added.map(|id| cluster.client_address(id));
    let flags = added.each_ref().map(|it| format!("--add {it}")).join(" ");
    site.run(&format!("rebalance {flags} {}", node(cluster)));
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
#[should_panic(expected = "known bug:")]
fn a_drill_that_has_replaced_its_nodes_cannot_add_to_the_backup_of_its_original() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    say(&source, ["SET seat ada"]);
    site.run(&format!("backup --to b {}", node(&source)));
    let expected = contents(&source);
    let mut drill = drill_of(&site, &mut source);
    restart(&mut drill);
    say(&drill, ["SET seat nobody"]);
    let at_added = add_three_nodes(&site, &mut drill);
    site.run(&format!("rebalance --remove 0 --remove 1 --remove 2 {at_added}"));

    let outcome = site.attempt(&format!("backup --to b {at_added}"));
    assert_eq!(site.restored("--from b"), expected, "known bug: the drill's keys are restored");
    assert!(outcome.is_err());
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_backup_goes_on_after_every_node_has_moved_between_two_runs() {
    let site = Site::new();
    let mut source = site.cluster(3, 4);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    source.ids().into_iter().for_each(|id| move_node(&mut source, id));
    let Err(error) = site.attempt(&backup) else { return };
    assert!(error.contains("may be a copy"), "{error}");
    site.run(&format!("backup --to new {}", node(&source)));
    panic!("known bug: the real cluster needs a new place: {error}");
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
