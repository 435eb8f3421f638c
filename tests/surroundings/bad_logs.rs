//! Logs and manifests that cannot be read, for a while or for good.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, eventually, show};

use crate::bad_checkpoints::{
    NODE, accept_loss, await_operator, break_inode, fill_checkpoint, restart, start_with_unreadable,
};
use crate::lost_files::newest_segment;
use crate::support::{assert_filled, fill, running, start_and_wait};

fn segment(rig: &Rig) -> PathBuf {
    newest_segment(&rig.cluster.data_dir(NODE))
}

fn manifest(rig: &Rig) -> PathBuf {
    rig.cluster.data_dir(NODE).join("manifest")
}

/// Enough starts for a round that would free the unread files, and for others to reuse them.
fn restart_while_waiting(rig: &mut Rig) {
    for _ in 0..5 {
        restart(rig);
        await_operator(rig);
    }
}

fn numbered_manifest(rig: &Rig) -> Option<PathBuf> {
    let mut files = fs::read_dir(rig.cluster.data_dir(NODE)).unwrap().map(Result::unwrap);
    files.find(|it| it.file_name().to_string_lossy().starts_with("manifest-0")).map(|it| it.path())
}

fn await_release(rig: &Rig) {
    eventually("the removal of the old manifests", || {
        numbered_manifest(rig).is_none().then_some(())
    });
}

#[test]
fn the_only_log_outlasts_starts_that_cannot_read_it() {
    let mut rig = running(1);
    fill(&rig);
    let file = segment(&rig);
    start_with_unreadable(&mut rig, file);
    restart_while_waiting(&mut rig);
    rig.turn(NODE, Knob::UnreadableInode, 0).unwrap();
    for _ in 0..2 {
        assert!(!restart(&mut rig));
        assert_filled(&rig);
    }
    await_release(&rig);
}

#[test]
fn the_only_current_log_of_three_outlasts_a_start_that_cannot_open_it() {
    let mut rig = running(3);
    rig.cluster.kill(2).unwrap();
    fill(&rig);
    [0, 1].into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    let file = segment(&rig);
    let fault = break_inode(&mut rig, &file);
    (0..3).for_each(|node| rig.cluster.start(node).unwrap());
    await_operator(&rig);
    drop(fault);
    assert!(!restart(&mut rig));
    assert_filled(&rig);
}

#[test]
fn the_only_copy_outlasts_two_manifests_that_cannot_be_opened() {
    let mut rig = running(1);
    fill_checkpoint(&mut rig);
    rig.ask_until_served(&["SET", "later", "bo"]);
    for _ in 0..2 {
        rig.cluster.kill(NODE).unwrap();
        let file = manifest(&rig);
        let _fault = break_inode(&mut rig, &file);
        restart_while_waiting(&mut rig);
    }
    assert!(!restart(&mut rig));
    assert_filled(&rig);
    assert_eq!(rig.ask_until_served(&["GET", "later"]).as_str(), Some("bo"));
}

#[test]
fn a_log_that_was_given_up_does_not_come_back() {
    let mut rig = running(1);
    rig.ask_until_served(&["SET", "seat", "ada"]);
    let file = segment(&rig);
    start_with_unreadable(&mut rig, file);
    accept_loss(&rig);
    rig.ask_until_served(&["SET", "seat", "bo"]);
    rig.turn(NODE, Knob::UnreadableInode, 0).unwrap();
    assert!(!restart(&mut rig));
    assert_eq!(rig.ask_until_served(&["GET", "seat"]).as_str(), Some("bo"));
}

#[test]
fn a_segment_that_cannot_be_opened_stops_no_node() {
    let mut rig = running(3);
    fill(&rig);
    let file = segment(&rig);
    let _fault = break_inode(&mut rig, &file);
    assert!(restart(&mut rig));
    await_release(&rig);
    // Enough starts for a round that frees it, and for another that would reuse it.
    for _ in 0..6 {
        assert!(!restart(&mut rig));
        rig.wait_for_log(NODE, "registered");
    }
    assert_filled(&rig);
}

/// Another program's write that falls inside a commit is found in the same way.
#[test]
fn a_log_that_goes_bad_under_its_node_is_replaced() {
    let mut rig = running(1);
    fill(&rig);
    let file = segment(&rig);
    rig.turn(NODE, Knob::ReadErrno, libc::EIO.into()).unwrap();
    rig.turn(NODE, Knob::UnreadableInode, file.metadata().unwrap().ino() as i64).unwrap();
    rig.wait_for_log(NODE, "the data folder is damaged");
    let bad_bytes = rig.node_status(NODE).usage.log_bytes;
    rig.ask_until_served(&["SET", "later", "bo"]);
    eventually("a round that frees it", || {
        (rig.node_status(NODE).usage.log_bytes < bad_bytes).then_some(())
    });
    rig.cluster.kill(NODE).unwrap();
    rig.turn(NODE, Knob::UnreadableInode, 0).unwrap();
    fs::write(file, "").unwrap();
    assert!(!restart(&mut rig));
    assert_filled(&rig);
}

/// After a crash, that would pass for a torn write.
#[test]
fn damage_to_the_last_write_before_a_clean_stop_is_noticed() {
    let mut rig = running(1);
    fill(&rig);
    let file = segment(&rig);
    assert!(rig.cluster.stop(NODE, Duration::from_secs(60)).unwrap().success());
    let mut bytes = fs::read(&file).unwrap();
    let has_payload = |block: &&mut [u8]| block.starts_with(b"BS") && block[4..8] != [0; 4];
    bytes.chunks_mut(4096).rfind(has_payload).unwrap()[32] ^= 1;
    fs::write(file, bytes).unwrap();
    assert!(restart(&mut rig), "the write is lost in silence");
}

/// Kills the only node with the last writes, and spoils the frame of its log that has `text`.
fn spoil_frame_with(rig: &mut Rig, text: &str) {
    spoil_frame_in(rig, segment(rig), text);
}

fn spoil_frame_in(rig: &mut Rig, file: PathBuf, text: &str) {
    rig.cluster.kill(NODE).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    let at = memchr::memmem::find(&bytes, text.as_bytes()).unwrap();
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_gap_in_the_only_log_costs_only_its_own_writes() {
    for restarts in [0, 2] {
        let mut rig = running(1);
        let before = [
            "SET {s}early ada",
            "SET {s}freed ada",
            "RPUSH {s}queue a",
            "SET {s}old ada PX 900000",
            "SET {s}gap Q7xZ",
        ];
        let after =
            ["DEL {s}freed", "SET {s}held bo PX 900000", "PERSIST {s}held", "HSET {s}cart seat 1"];
        before.iter().chain(&after).for_each(|it| drop(rig.say(it)));
        let script = "redis.call('SET', KEYS[1], 1) redis.call('RPUSH', KEYS[2], 'b') \
            redis.call('PERSIST', KEYS[3])";
        rig.ask_until_served(&["EVAL", script, "3", "{s}order", "{s}queue", "{s}old"]);
        let script = "for i = 1, 3000 do redis.call('SET', KEYS[1] .. i, i) end";
        rig.ask_until_served(&["EVAL", script, "1", "{s}"]);
        fill(&rig);
        spoil_frame_with(&mut rig, "Q7xZ");
        assert!(restart(&mut rig));
        for _ in 0..restarts {
            await_operator(&rig);
            restart(&mut rig);
        }
        accept_loss(&rig);
        for _ in 0..2 {
            rig.disconnect();
            assert_filled(&rig);
            rig.ask_until_served(&["GET", "{s}early"]);
            let reads = ["GET {s}early", "EXISTS {s}gap {s}freed", "GET {s}held", "PTTL {s}held"];
            assert_eq!(reads.map(|it| rig.say(it)), ["ada", "0", "bo", "-1"]);
            let reads = ["GET {s}order", "LRANGE {s}queue 0 -1", "PTTL {s}old"];
            assert_eq!(reads.map(|it| rig.say(it)), ["1", "a b", "-1"]);
            let reads = ["HGET {s}cart seat", "MGET {s}1 {s}1500 {s}3000"];
            assert_eq!(reads.map(|it| rig.say(it)), ["1", "1 1500 3000"]);
            assert!(!restart(&mut rig));
        }
    }
}

/// Most actives move on as soon as they can, and the stale copy may have the longest unbroken log.
#[test]
fn a_gap_in_the_only_current_log_of_three_costs_no_later_write() {
    const SALES: &str = "for i = 1, 5000 do redis.call('SET', KEYS[1] .. i, i) end";
    for is_gap_on_the_stale_copy in [false, true] {
        let mut rig = running(3);
        let shows = Vec::from_iter((0..16).map(|partition| rig.key(partition, "show")));
        let write_to_all = |rig: &Rig, value| {
            shows.iter().for_each(|key| drop(rig.ask_until_served(&["SET", key, value])));
        };
        if is_gap_on_the_stale_copy {
            ["Q7xZ", "later"].into_iter().for_each(|value| write_to_all(&rig, value));
            rig.verify();
        }
        rig.cluster.kill(2).unwrap();
        ["first", "Q7xZ", "second", "third"].into_iter().for_each(|it| write_to_all(&rig, it));
        shows.iter().for_each(|key| drop(rig.ask_until_served(&["EVAL", SALES, "1", key])));
        ["fourth", "last"].into_iter().for_each(|value| write_to_all(&rig, value));
        rig.cluster.kill(1).unwrap();
        spoil_frame_with(&mut rig, "Q7xZ");
        fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
        rig.cluster.start_stopped().unwrap();
        accept_loss(&rig);
        start_and_wait(&mut rig);
        rig.verify();
        for show in &shows {
            let script = "local n = 0 for i = 1, 5000 do n = n + redis.call('EXISTS', KEYS[1] .. i) end \
                return redis.call('GET', KEYS[1]) .. n";
            assert_eq!(
                rig.ask_until_served(&["EVAL", script, "1", show]).as_str(),
                Some("last5000")
            );
        }
    }
}

#[test]
fn a_second_gap_before_the_first_costs_only_its_own_writes() {
    for was_forced in [false, true] {
        let mut rig = running(1);
        let writes = ["gap Q7xZ", "first ada", "gap W9yK", "second bo", "third cy"];
        writes.iter().for_each(|it| drop(rig.say(&format!("SET {{s}}{it}"))));
        fill(&rig);
        let file = segment(&rig);
        spoil_frame_with(&mut rig, "W9yK");
        assert!(restart(&mut rig));
        await_operator(&rig);
        if was_forced {
            accept_loss(&rig);
            rig.disconnect();
            rig.ask_until_served(&["SET", "{s}third", "di"]);
        }
        spoil_frame_in(&mut rig, file, "Q7xZ");
        restart(&mut rig);
        if !was_forced || rig.log(NODE).contains("the data folder is damaged") {
            accept_loss(&rig);
        }
        rig.disconnect();
        assert_filled(&rig);
        let found = rig.ask_until_served(&["MGET", "{s}first", "{s}second", "{s}third"]);
        assert_eq!(show(&found), if was_forced { "ada bo di" } else { "ada bo cy" });
    }
}

#[test]
fn a_gap_costs_none_of_what_the_copy_caught_up_on_by_a_snapshot() {
    let mut rig = running(3);
    let file = segment(&rig);
    ["SET {s}gap Q7xZ", "SET {s}freed bo", "SET {s}pad 1"].iter().for_each(|it| drop(rig.say(it)));
    rig.verify();
    rig.cluster.kill(NODE).unwrap();
    rig.disconnect();
    rig.ask_until_served(&["DEL", "{s}freed"]);
    fill(&rig);
    // Each sale is known to be committed, so a restart leaves none of their records in memory.
    for partition in 0..16 {
        (0..2).for_each(|_| drop(rig.ask_until_served(&["INCR", &rig.key(partition, "pad")])));
    }
    rig.cluster.kill_all().unwrap();
    rig.clear_log(NODE);
    start_and_wait(&mut rig);
    rig.wait_for_log(NODE, "caught up by snapshot");
    rig.verify();

    rig.cluster.kill_all().unwrap();
    spoil_frame_in(&mut rig, file, "Q7xZ");
    for node in [1, 2] {
        let entries = fs::read_dir(rig.cluster.data_dir(node)).unwrap().map(Result::unwrap);
        let logs = entries.filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
        logs.for_each(|it| fs::remove_file(it.path()).unwrap());
    }
    rig.cluster.start_stopped().unwrap();
    accept_loss(&rig);
    rig.disconnect();
    assert_filled(&rig);
    assert_eq!(show(&rig.ask_until_served(&["EXISTS", "{s}freed"])), "0");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_forced_election_keeps_what_either_copy_can_read() {
    let mut rig = running(3);
    ["SET {s}gap Q7xZ", "SET {s}pad 1"].iter().for_each(|it| drop(rig.say(it)));
    rig.verify();
    rig.cluster.kill(2).unwrap();
    rig.disconnect();
    (0..3).for_each(|_| drop(rig.ask_until_served(&["SET", "{s}later", "bo"])));
    rig.cluster.kill(1).unwrap();
    spoil_frame_with(&mut rig, "Q7xZ");
    fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    rig.cluster.start_stopped().unwrap();
    accept_loss(&rig);
    rig.disconnect();
    let found = show(&rig.ask_until_served(&["MGET", "{s}gap", "{s}later"]));
    assert!(found.starts_with("Q7xZ") || found.ends_with("bo"), "neither copy has won: {found}");
    assert_eq!(found, "Q7xZ bo", "known bug: the election takes only one copy's writes");
}

#[test]
fn a_copy_that_its_peers_repair_writes_nothing_of_what_followed_its_gap() {
    let mut rig = running(3);
    ["SET {s}gap Q7xZ", "SET {s}seat ada"].iter().for_each(|it| drop(rig.say(it)));
    fill(&rig);
    rig.verify();
    spoil_frame_with(&mut rig, "Q7xZ");
    rig.disconnect();
    rig.ask_until_served(&["SET", "{s}seat", "bo"]);
    assert!(restart(&mut rig));
    start_and_wait(&mut rig);
    assert_filled(&rig);
    assert_eq!(rig.say("MGET {s}gap {s}seat"), "Q7xZ bo");
    rig.verify();
}

/// Starts the node, whose bad inode now also refuses to be renamed.
fn loads_though_the_name_is_kept(rig: &mut Rig) -> bool {
    rig.clear_log(NODE);
    rig.cluster.env(NODE).unwrap().insert("KEEPS_NAME".into(), "1".into());
    rig.cluster.start(NODE).unwrap();
    let has_ended = |log: &String| log.contains("loaded") || log.contains("cannot load");
    eventually("the end of loading", || Some(rig.log(NODE)).filter(has_ended)).contains("loaded")
}

#[test]
fn a_manifest_that_cannot_be_renamed_stops_no_node() {
    let mut rig = running(1);
    fill(&rig);
    rig.cluster.kill(NODE).unwrap();
    let file = manifest(&rig);
    let fault = break_inode(&mut rig, &file);
    assert!(loads_though_the_name_is_kept(&mut rig), "the node stops at every start");
    restart_while_waiting(&mut rig);
    drop(fault);
    for _ in 0..2 {
        assert!(!restart(&mut rig));
        assert_filled(&rig);
    }
}

#[test]
fn a_node_is_refilled_beside_a_manifest_that_keeps_its_name_for_good() {
    let mut rig = running(3);
    fill(&rig);
    rig.cluster.kill(NODE).unwrap();
    let file = manifest(&rig);
    let _fault = break_inode(&mut rig, &file);
    rig.cluster.env(NODE).unwrap().insert("KEEPS_NAME".into(), "1".into());
    assert!(restart(&mut rig));
    start_and_wait(&mut rig);
    assert!(!restart(&mut rig));
    start_and_wait(&mut rig);
    rig.cluster.kill(1).unwrap();
    assert_filled(&rig);
}

#[test]
fn a_second_manifest_that_cannot_be_renamed_stops_no_node() {
    let mut rig = running(1);
    fill(&rig);
    rig.cluster.kill(NODE).unwrap();
    let first = manifest(&rig);
    let _fault = break_inode(&mut rig, &first);
    assert!(loads_though_the_name_is_kept(&mut rig));
    await_operator(&rig);
    rig.cluster.kill(NODE).unwrap();
    let second = numbered_manifest(&rig).expect("the two have traded names");
    let fault = break_inode(&mut rig, &second);
    assert!(loads_though_the_name_is_kept(&mut rig), "names are traded only once");
    restart_while_waiting(&mut rig);
    drop(fault);
    for _ in 0..2 {
        assert!(!restart(&mut rig));
        assert_filled(&rig);
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_start_that_ends_early_without_its_manifest_needs_no_forced_election() {
    let mut rig = running(3);
    rig.cluster.kill(2).unwrap();
    fill(&rig);
    [0, 1].into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    let file = manifest(&rig);
    let fault = break_inode(&mut rig, &file);
    // Alone, it gets no map, and so logs nothing.
    assert!(restart(&mut rig));
    drop(fault);
    assert!(!restart(&mut rig));
    rig.cluster.start_stopped().unwrap();
    if rig.log(NODE).contains("its copies count as lost") {
        await_operator(&rig);
        panic!("known bug: its copies are whole, but pass for an older disk's");
    }
    assert_filled(&rig);
}
