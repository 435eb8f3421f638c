//! Panics in a copy's own work, which cost at most that copy.

use std::thread::sleep;
use std::time::Duration;

use braidstream_node::Refusal;
use braidstream_rig::{Rig, eventually, show, until};

use crate::buggy::{ALL_NODES, Bug, start, start_durable};

const REBUILT: &str = "a failed copy has been rebuilt";

fn insist(rig: &Rig, line: &str) -> String {
    show(&rig.ask_until_served(&Vec::from_iter(line.split(' '))))
}

/// `failing` are positions among the partition's holders, of which the active is the first.
fn fail_and_rebuild(mut rig: Rig, failing: &[usize]) {
    let holders = rig.holders("{a}");
    let failing = Vec::from_iter(failing.iter().map(|&position| holders[position]));
    Bug::Apply.add(&rig, &failing);
    assert_eq!(rig.say("MSET {a}1 ada {a}2 poison"), "OK");
    let mut writes = 0;
    until("the copies are rebuilt", || {
        writes += 1;
        insist(&rig, &format!("SET {{a}}3 {writes}"));
        assert_eq!(insist(&rig, "MGET {a}1 {a}2 {a}3"), format!("ada poison {writes}"));
        for &node in &failing {
            let mut reader = rig.wire(node);
            reader.call("READONLY STALE");
            let seen = reader.call("MGET {a}2 {a}3");
            assert!(
                seen == "Null Null" || !seen.starts_with("Null"),
                "a failed copy served {seen}"
            );
        }
        failing.iter().all(|&node| rig.log(node).contains(REBUILT))
    });
    rig.settle();
    rig.verify();

    // Their logs still have the change, and then the snapshot.
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    rig.verify();
    assert_eq!(rig.say("MGET {a}1 {a}2 {a}3"), format!("ada poison {writes}"));
}

#[test]
fn a_failed_replica_is_rebuilt() {
    fail_and_rebuild(start(3), &[1]);
}

#[test]
fn a_failed_active_hands_over_and_is_rebuilt() {
    fail_and_rebuild(start(3), &[0]);
}

#[test]
fn one_good_copy_rebuilds_the_other_two() {
    fail_and_rebuild(start(3), &[0, 1]);
}

#[test]
fn durable_tables_are_rebuilt_too() {
    fail_and_rebuild(start_durable(3), &[0, 1]);
}

#[test]
fn a_panic_in_expiring_fails_only_the_active() {
    let mut rig = start(3);
    let active = rig.active_of("{a}");
    Bug::Expire.add(&rig, &[active]);
    assert_eq!(rig.say("SET {a}sold ada"), "OK");
    assert_eq!(rig.say("SET {a}poison bo PX 1"), "OK");
    rig.wait_for_log(active, "a bug in Expire");
    Bug::Expire.fix(&rig, &[active]);
    rig.wait_for_log(active, REBUILT);
    rig.settle();
    rig.verify();
    assert_eq!(insist(&rig, "MGET {a}sold {a}poison"), "ada Null");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_panic_in_expiring_does_not_fail_each_active_in_turn() {
    let rig = start(3);
    Bug::Expire.add(&rig, &ALL_NODES);
    assert_eq!(rig.say("SET {a}poison bo PX 1"), "OK");
    let has_failed = |node: &&u32| rig.log(**node).contains("a bug in Expire");
    for _ in 0..200 {
        sleep(Duration::from_millis(100));
        let failed = ALL_NODES.iter().filter(has_failed).count();
        assert!(failed < 2, "known bug: the next active expires the same key");
    }
}

fn rebuild_with(bug: Bug) {
    let mut rig = start(3);
    let replica = rig.holders("{a}")[1];
    Bug::Apply.add(&rig, &[replica]);
    bug.add(&rig, &[replica]);
    assert_eq!(rig.say("SET {a}1 poison"), "OK");
    rig.wait_for_log(replica, &format!("a bug in {bug:?}"));
    assert_eq!(insist(&rig, "SET {a}2 ada"), "OK");
    assert!(!rig.log(replica).contains(REBUILT));

    bug.fix(&rig, &[replica]);
    rig.wait_for_log(replica, REBUILT);
    rig.settle();
    rig.verify();
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    rig.verify();
    assert_eq!(rig.say("MGET {a}1 {a}2"), "poison ada");
}

#[test]
fn a_rebuild_that_panics_in_beginning_is_tried_again() {
    rebuild_with(Bug::Successor);
}

#[test]
fn a_rebuild_that_panics_in_absorbing_is_tried_again() {
    rebuild_with(Bug::Absorb);
}

#[test]
fn a_rebuild_that_panics_in_installing_is_tried_again() {
    rebuild_with(Bug::Install);
}

/// They usually borrow the table of partition 0.
#[test]
fn requests_with_no_key_do_not_depend_on_a_failed_copy() {
    let mut rig = start(1);
    // A large machine's default would leave each shard only one of the four partitions.
    rig.cluster.kill_all().unwrap();
    rig.edit_configs(|config| config.table_threads = Some(2));
    rig.start_all();
    Bug::Apply.add(&rig, &[0]);
    assert_eq!(rig.say(&format!("SET {} ada", rig.key(0, "poison"))), "OK");
    rig.wait_until(|it| it.nodes[0].failed_copies == [0]);

    let (mut subscriber, mut client) = (rig.wire(0), rig.wire(0));
    subscriber.call("SUBSCRIBE released");
    assert_eq!(client.call("PUBLISH released A12"), "1");
    assert_eq!(subscriber.receive(), "message released A12");
    assert_eq!(client.call("EVAL 'return 7' 0"), "7");
}

#[test]
fn a_change_that_fails_every_copy_stops_only_its_partition_and_loses_nothing() {
    let mut rig = start(3);
    let [seat, poisoned, elsewhere] =
        [(1, "a"), (1, "poison"), (2, "b")].map(|it| rig.key(it.0, it.1));
    Bug::Apply.add(&rig, &ALL_NODES);
    assert_eq!(rig.say(&format!("SET {seat} ada")), "OK");
    assert_eq!(rig.say(&format!("SET {poisoned} bo")), "OK");
    let refusal = format!("-{}", Refusal::CopyFailed.message());
    for run in ["1", "2"] {
        let status = rig.wait_until(|it| it.nodes.iter().all(|node| node.failed_copies == [1]));
        assert!(!status.healthy);
        until("the partition refuses", || {
            ALL_NODES.iter().any(|&node| rig.wire(node).call(&format!("GET {seat}")) == refusal)
        });
        assert_eq!(insist(&rig, &format!("SET {elsewhere} {run}")), "OK");
        for node in ALL_NODES {
            until("the node is ready", || rig.metric(node, "ready", "") == 1.0);
            assert_eq!(rig.metric(node, "failed_copies", ""), 1.0);
            assert_eq!(rig.metric(node, "panics_total", ""), 1.0, "the change was tried again");
        }
        rig.cluster.kill_all().unwrap();
        if run == "2" {
            Bug::Apply.fix(&rig, &[2]);
        }
        rig.cluster.start_all().unwrap();
    }
    rig.settle();
    rig.verify();
    assert_eq!(insist(&rig, &format!("MGET {seat} {poisoned}")), "ada bo");
}

/// While it is away, the other two elect a failed active, and commit a record that it then lacks.
#[test]
fn restarting_the_active_alone_brings_back_a_partition_whose_copies_have_all_failed() {
    let mut rig = start(3);
    let partition = rig.partition_of("{a}");
    Bug::Apply.add(&rig, &ALL_NODES);
    assert_eq!(rig.say("SET {a} poison"), "OK");
    rig.wait_until(|it| it.nodes.iter().all(|node| node.failed_copies == [partition]));
    let last_seqno = |rig: &Rig, node| {
        let status = rig.cluster.admin().node_status(&rig.address(node), true).unwrap();
        status.partitions.iter().find(|it| it.partition == partition).unwrap().seqno
    };
    let active = eventually("an active", || rig.status().map.partition(partition)?.active());
    let before = last_seqno(&rig, active);
    rig.cluster.kill(active).unwrap();
    until("the others have a new branch", || {
        ALL_NODES.iter().all(|&node| node == active || last_seqno(&rig, node) > before)
    });

    Bug::Apply.fix(&rig, &[active]);
    rig.start_all();
    rig.verify();
    assert_eq!(insist(&rig, "GET {a}"), "poison");
}

/// The good copy needs a snapshot, which the failed active cannot give.
fn with_the_good_copy_behind() -> Rig {
    let mut rig = start(3);
    assert_eq!(rig.say("SET {a}1 nobody"), "OK");
    // After a restart, the first records are in no node's memory.
    rig.verify();
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    rig.cluster.kill(2).unwrap();
    Bug::Apply.add(&rig, &[0, 1]);
    assert_eq!(insist(&rig, "SET {a}1 ada"), "OK");
    assert_eq!(insist(&rig, "SET {a}2 poison"), "OK");
    rig.wait_until(|it| it.nodes[..2].iter().all(|node| !node.failed_copies.is_empty()));
    Bug::Apply.fix(&rig, &[0, 1]);
    std::fs::remove_dir_all(rig.cluster.data_dir(2)).unwrap();
    rig.cluster.start(2).unwrap();
    rig
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_failed_active_needs_no_restart_when_its_good_copy_is_behind() {
    let rig = with_the_good_copy_behind();
    let serves = |&node: &u32| rig.ask(node, &["GET", "{a}1"]).is_some_and(|it| show(&it) == "ada");
    let is_back = (0..10).any(|_| {
        sleep(Duration::from_millis(500));
        ALL_NODES.iter().any(serves)
    });
    assert!(is_back, "known bug: a failed active gives no snapshot");
}

#[test]
fn status_names_the_node_to_restart_when_the_only_good_copy_is_behind() {
    let mut rig = with_the_good_copy_behind();
    // Its registration begins an election, in which the partition has no active.
    let partition = rig.partition_of("{a}");
    let status = rig.wait_until(|it| {
        let Some(active) = it.map.partition(partition).unwrap().active() else { return false };
        let advice = format!("if that lasts, restart node {active}");
        it.map.is_alive(2) && it.problems.iter().any(|it| it.ends_with(&advice))
    });
    rig.cluster.kill(status.map.partition(partition).unwrap().active().unwrap()).unwrap();
    rig.start_all();
    rig.verify();
    assert_eq!(insist(&rig, "MGET {a}1 {a}2"), "ada poison");
}

/// Writes to partition 0 until a checkpoint has replaced the log, and then restarts without the bug.
fn checkpoint_with(bug: Bug) {
    let mut rig = start(1);
    let (seat, filler) = (rig.key(1, "poison"), rig.key(0, "filler"));
    bug.add(&rig, &[0]);
    assert_eq!(rig.say(&format!("SET {seat} ada")), "OK");
    until("there is a checkpoint", || {
        insist(&rig, &format!("SETRANGE {filler} 8000000 x"));
        rig.node_status(0).usage.checkpoint_bytes > 0
    });
    rig.wait_for_log(0, &format!("a bug in {bug:?}"));
    rig.cluster.kill_all().unwrap();
    bug.fix(&rig, &[0]);
    rig.start_all();
    assert_eq!(rig.say(&format!("GET {seat}")), "ada");
}

#[test]
fn a_checkpoint_keeps_the_log_of_a_failed_copy() {
    checkpoint_with(Bug::Apply);
}

#[test]
fn a_checkpoint_keeps_the_log_of_a_copy_whose_image_panics() {
    checkpoint_with(Bug::ReadChunk);
}

#[test]
fn a_blocked_client_leaves_a_failed_active_that_cannot_be_rebuilt() {
    let rig = start(3);
    let active = rig.active_of("{a}");
    Bug::Apply.add(&rig, &[active]);
    Bug::Successor.add(&rig, &[active]);
    let mut worker = rig.wire(active);
    worker.send("BLPOP {a}jobs 0");
    until("it is blocked", || rig.wire(active).call("INFO clients").contains("blocked_clients:1"));
    assert_eq!(rig.say("SET {a}1 poison"), "OK");
    let reply = worker.receive();
    assert!(reply.starts_with("-MOVED") || reply.starts_with("-TRYAGAIN"), "{reply}");
}
