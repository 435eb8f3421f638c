//! Rule N1: only `found` makes a cluster of blank nodes.

use std::fs;
use std::time::Duration;

use braidstream_rig::{PATIENCE, Rig, Setup, eventually, until};
use braidstream_runtime::admin::{ClusterStatus, Founders, FoundingToken};

use crate::site::Site;

const HINT: &str = "braidstream found";
/// Several times what blank nodes need to elect a leader and serve.
const A_WHILE: Duration = Duration::from_secs(2);

/// Empties the founders one at a time, while the others make up for them. They stay stopped.
fn wipe_founders(site: &mut Site, founders: u32) {
    for id in site.ids() {
        site.edit_config(id, |config| config.rebuild_delay = Duration::from_secs(1)).unwrap();
    }
    site.kill_all().unwrap();
    site.start_all().unwrap();
    site.settle();
    for founder in 0..founders {
        site.wipe(founder);
        let is_replaced = |status: &ClusterStatus| {
            let votes = status.nodes.iter().any(|node| node.raft_voters.contains(&founder));
            status.is_settled() && !status.map.uses(founder) && !votes
        };
        site.wait_until(PATIENCE, is_replaced).unwrap();
    }
}

#[test]
fn blank_nodes_say_what_they_wait_for_until_they_are_founded_once() {
    let mut site = Site::new(3);
    (0..2).for_each(|id| site.start(id).unwrap());
    (0..2).for_each(|id| site.rig.wait_for_log(id, HINT));
    let refusal = site.admin().found(false).unwrap_err().to_string();
    assert!(refusal.contains("founders [2] do not answer"), "{refusal}");

    site.start(2).unwrap();
    site.rig.wait_for_log(2, HINT);
    assert_eq!(site.hold_seats(0, "early"), 0);
    let (status, page) = (site.run(1, "status"), site.rig.http_get(1, "/ready"));
    assert!(status.starts_with("NOT HEALTHY") && status.contains(HINT), "{status}");
    assert!(page.contains(" 503 ") && page.contains(HINT), "{page}");

    let found = format!("found --token {}", site.rig.path("founding-token").display());
    assert!(site.run(1, &found).contains("founded the cluster"));
    site.settle();
    site.take_seats();
    assert!(site.run(2, "found").contains("already exists; nothing was changed"));
    site.assert_seats_are_held(0);
}

#[test]
fn wiped_founders_wait_for_the_cluster_that_went_on_without_them() {
    let mut site = Site::running(3, 3);
    wipe_founders(&mut site, 3);
    (3..6).for_each(|id| site.pause(id).unwrap());
    (0..3).for_each(|id| site.start(id).unwrap());
    std::thread::sleep(A_WHILE);
    assert_eq!(site.hold_seats(0, "second"), 0);

    // The others come back while a mistaken `found` is under way.
    let command = std::thread::scope(|scope| {
        let pids = Vec::from_iter((3..6).map(|id| site.pid(id).unwrap()));
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(1));
            for pid in pids {
                let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
                rustix::process::kill_process(pid, braidstream_local::Signal::CONT).unwrap();
            }
        });
        site.run(0, "found")
    });
    assert!(command.contains("already exists"), "{command}");
    site.wait_until(PATIENCE, |it| it.healthy && it.problems.is_empty()).unwrap();
    site.assert_seats_are_held(0);
}

#[test]
fn the_wiped_node_of_a_cluster_of_one_does_not_serve_as_an_empty_one() {
    let mut site = Site::running(1, 0);
    site.wipe(0);
    site.start(0).unwrap();
    site.rig.wait_for_log(0, HINT);
    assert_eq!(site.hold_seats(0, "second"), 0);
}

#[test]
fn a_raft_file_with_good_checksums_that_cannot_be_decoded_stops_the_start() {
    let mut site = Site::running(1, 0);
    site.kill(0).unwrap();
    let path = site.data_dir(0).join("raft/log");
    let mut file = b"BRAIDRFT".to_vec();
    for body in [&1u32.to_le_bytes()[..], &[0xff; 40]] {
        let header =
            [body.len() as u32, crc_fast::crc32_iscsi(body)].map(u32::to_le_bytes).concat();
        file.extend([&header[..], &crc_fast::crc32_iscsi(&header).to_le_bytes(), body].concat());
    }
    fs::write(&path, &file).unwrap();
    site.start(0).unwrap();
    until("the node exits", || !site.is_running(0));
    assert!(site.log_tail(0).contains("cannot decode it"), "{}", site.log_tail(0));
    assert_eq!(fs::read(&path).unwrap(), file);
}

#[test]
fn a_cluster_founded_by_mistake_does_no_harm_to_the_real_one() {
    let mut site = Site::running(3, 3);
    wipe_founders(&mut site, 3);
    (3..6).for_each(|id| site.pause(id).unwrap());
    (0..3).for_each(|id| site.start(id).unwrap());
    site.issue_token().unwrap();
    site.found().unwrap();
    (3..6).for_each(|id| site.resume(id).unwrap());
    (0..3).for_each(|id| site.rig.wait_for_log(id, "founded separately"));
    site.assert_seats_are_held(3);

    (0..3).for_each(|id| site.wipe(id));
    site.start_all().unwrap();
    site.wait_until(PATIENCE, |it| it.healthy && it.problems.is_empty()).unwrap();
    site.assert_seats_are_held(0);
}

#[test]
fn a_new_node_is_not_blamed_while_the_cluster_has_no_map() {
    let mut site = Site::running(3, 0);
    site.kill_all().unwrap();
    let new = site.add_node().unwrap();
    [0, new].into_iter().for_each(|node| site.start(node).unwrap());
    for node in [0, new] {
        until("it answers", || site.attempt(node, "status").0);
    }
    let add = format!("rebalance --dry-run --add {}", site.client_address(new));
    let (succeeded, output) = site.attempt(0, &add);
    assert!(!succeeded && output.contains("the Raft group has no leader"), "{output}");
    site.start_stopped().unwrap();
    site.settle();
    site.run(0, &add);
}

/// The one node of a cluster that `init` wrote, running and blank.
fn blank_founder() -> Rig {
    let mut rig = Setup::nodes(1).init("").open();
    rig.cluster.start(0).unwrap();
    rig
}

fn empty_and_restart(rig: &mut Rig) {
    rig.cluster.kill(0).unwrap();
    fs::remove_dir_all(rig.cluster.data_dir(0)).unwrap();
    rig.cluster.start(0).unwrap();
}

#[track_caller]
fn assert_refused(rig: &Rig, line: &str, why: &str) {
    let refusal = rig.attempt(line).unwrap_err();
    assert!(refusal.contains(why), "{refusal}");
    assert!(rig.cluster.admin().found(true).unwrap(), "the founder is no longer blank");
}

#[test]
fn emptied_founders_are_not_founded_again_by_an_operator_who_has_no_files() {
    let mut rig = blank_founder();
    assert!(rig.run("found --password-file admin-password").contains("founded the cluster"));
    assert!(!rig.path("founding-token").exists());
    empty_and_restart(&mut rig);
    assert_refused(&rig, "found", "no --token was given");
    fs::create_dir(rig.path("pod")).unwrap();
    fs::copy(rig.path("admin-password"), rig.path("pod/password")).unwrap();
    assert_refused(&rig, "found --password-file pod/password", "there is no pod/founding-token");
}

#[test]
fn a_token_that_cannot_be_used_up_founds_nothing() {
    let rig = blank_founder();
    // Root can write to a read-only folder, so a folder takes the name of the token's draft.
    fs::create_dir(rig.path("founding-token.new")).unwrap();
    assert_refused(&rig, "found --token founding-token", "cannot write founding-token");
}

#[test]
fn an_interrupted_founding_can_be_repeated_and_leaves_no_token_for_a_second() {
    let mut rig = blank_founder();
    let token = FoundingToken(rig.path("founding-token"));
    let status = eventually("it answers", || rig.cluster.admin().status().ok());
    token.spend(&Founders::of(&status).unwrap()).unwrap();
    let spent = rig.read("founding-token");
    assert!(rig.run("found --token founding-token").contains("founded the cluster"));

    // This time it has founded the cluster, and has not come to remove the token.
    fs::write(&token.0, spent).unwrap();
    empty_and_restart(&mut rig);
    assert_refused(&rig, "found --token founding-token", "an earlier `found` has spent");
}

#[test]
fn the_launcher_of_dev_does_not_found_its_emptied_folder_again() {
    let mut site = Site::running(1, 0);
    site.wipe(0);
    let refusal = site.start_all().unwrap_err().to_string();
    assert!(refusal.contains("has been founded before"), "{refusal}");
    assert_eq!(site.hold_seats(0, "second"), 0);
}

#[test]
fn emptied_founders_with_no_password_are_not_founded_again() {
    let mut rig = Setup::nodes(1).open();
    rig.cluster.start(0).unwrap();
    assert!(rig.run("found --token founding-token").contains("founded the cluster"));
    empty_and_restart(&mut rig);
    assert_refused(&rig, "found", "no --token was given");
    assert!(rig.run("found --again").contains("founded the cluster"));
}
