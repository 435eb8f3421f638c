//! No change of the users can stop Raft, however large it is.

use std::sync::Barrier;

use braidstream_cluster::{Command, CommandError, MAX_USERS_BYTES, UserChanges};
use openraft::storage::RaftLogReader;
use serde_json::json;

use super::cluster::{Cluster, eventually};
use crate::host::Disk;
use crate::storage::Folder;
use crate::types::{LogId, bytes_of};
use crate::{RequestError, packing};

/// More than a message can carry.
const HUGE_BYTES: usize = 65 << 20;

fn record(revision: u64, word: String) -> UserChanges {
    UserChanges { revision, rules: [("shop".into(), Some(vec![word]))].into() }
}

fn log_bytes(cluster: &Cluster, node: u32) -> usize {
    cluster.control(node).node().store.state().entries.iter().map(bytes_of).sum()
}

#[test]
fn a_change_that_is_too_large_is_refused_before_it_is_logged() {
    let cluster = Cluster::running(3);
    let leader = cluster.leader();
    eventually("its version is raised", || cluster.map(leader).knows_edits().then_some(()));
    for (letter, count) in
        [("a", MAX_USERS_BYTES), ("a", HUGE_BYTES), ("\x01", MAX_USERS_BYTES / 5)]
    {
        let changes = record(0, letter.repeat(count));
        let outcome = cluster.on(leader, async |it| it.set_users(changes, Vec::new()).await);
        assert_eq!(outcome, Err(RequestError::Refused(CommandError::UsersTooLarge)));
    }
    assert!(log_bytes(&cluster, leader) < MAX_USERS_BYTES);
    cluster.commit_something(leader);
}

#[test]
fn large_entries_go_one_at_a_time_and_do_not_pile_up() {
    let mut cluster = Cluster::running(3);
    let leader = cluster.leader();
    let absent = cluster.all_but(&[leader])[0];
    cluster.kill(absent);
    for round in 0..70 {
        eventually("it commits", || {
            let word = format!("{round}{}", "a".repeat(MAX_USERS_BYTES - 100));
            let changes = record(cluster.map(leader).users().revision, word);
            cluster.on(leader, async |it| it.set_users(changes, Vec::new()).await).ok()
        });
    }
    eventually("the log is short", || {
        cluster.commit_something(leader);
        (log_bytes(&cluster, leader) <= 16 << 20).then_some(())
    });
    cluster.start_all([absent]);
    assert_eq!(cluster.map(absent).users(), cluster.map(leader).users());

    // Whatever the log still holds, these two are next to each other.
    let mut store = cluster.control(leader).node().store.clone();
    cluster.kill_all();
    let last = store.state().last_log().unwrap();
    for index in 1..=2 {
        let command = Command::SetUsers(record(0, "a".repeat(MAX_USERS_BYTES - 100)));
        let payload = openraft::EntryPayload::Normal(command.into());
        let log_id = LogId { index: last.index + index, ..last };
        store.state().entries.push_back(crate::types::Entry { log_id, payload });
    }
    let batch = store.limited_get_log_entries(last.index + 1, last.index + 3);
    assert_eq!(futures_util::FutureExt::now_or_never(batch).unwrap().unwrap().len(), 1);
}

#[test]
fn a_log_with_entries_that_no_message_can_carry_opens_and_commits() {
    let mut cluster = Cluster::running(3);
    let leader = cluster.leader();
    let store = cluster.control(leader).node().store.clone();
    cluster.kill_all();
    let last = store.state().last_log().unwrap();
    // As 0.8.0's leader left them, on its own disk alone.
    let entry = |index, rules| {
        let log_id = LogId { index: last.index + index, ..last };
        let changes = json!({"revision": 0, "rules": rules});
        json!({"log_id": log_id, "payload": {"Normal": {"SetUsers": changes}}})
    };
    let huge = "a".repeat(HUGE_BYTES);
    let entries = [entry(1, json!({"library big": [huge]})), entry(2, json!({huge: null}))];
    let mut disk = Folder::new(&cluster.configs[leader as usize]);
    disk.read().unwrap();
    disk.replace(&packing::pack(&*store.state()).unwrap()).unwrap();
    disk.append(&packing::pack(&json!([{"Append": entries}])).unwrap()).unwrap();
    drop(disk);

    cluster.start(leader);
    assert_eq!(
        cluster.control(leader).node().store.state().last_log().unwrap().index,
        last.index + 2
    );
    assert!(log_bytes(&cluster, leader) < MAX_USERS_BYTES);
    cluster.start_all(cluster_without(leader));
    cluster.registered(leader);
    cluster.commit_something(leader);
    assert!(cluster.map(leader).users().by_name.is_empty());
}

fn cluster_without(node: u32) -> [u32; 2] {
    [(node + 1) % 3, (node + 2) % 3]
}

#[test]
fn a_leader_whose_entries_reach_no_disk_says_that_it_is_stalled() {
    let cluster = Cluster::running(3);
    let leader = cluster.leader();
    let is_stalled = || (0..3).any(|id| cluster.control(id).raft_status().is_stalled);
    cluster.commit_something(leader);
    assert!(!is_stalled());
    let (hung, mended) = (Barrier::new(4), Barrier::new(4));
    let was_stalled = std::thread::scope(|scope| {
        for id in 0..3 {
            let (store, hung, mended) = (cluster.control(id).node().store.clone(), &hung, &mended);
            scope.spawn(move || store.stall(|| (hung.wait(), mended.wait())));
        }
        hung.wait();
        cluster.on(leader, crate::Control::cancel_moves).unwrap_err();
        let was_stalled = is_stalled() || (0..3).all(|id| !cluster.is_leading(id));
        mended.wait();
        was_stalled
    });
    assert!(was_stalled);
    eventually("it commits again", || (!is_stalled()).then_some(()));
}
