//! Changes that log little, and that a round writes at length, never wedge a disk (rule D3).

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, Setup, Twice, resend, show, within};
use braidstream_seats::resp::OwnedReply;

use crate::limits::{MIB, limited};
use crate::writer::{Request, Writer, spread_key};

const PATIENCE: Duration = Duration::from_secs(60);
const KEYS_PER_BATCH: u64 = 64;

fn on_disk_of(size: &str) -> Rig {
    on_disks_of(size, limited(1, 1, 1024 * MIB))
}

/// A node's disk is empty at each start.
pub fn on_disks_of(size: &str, setup: Setup) -> Rig {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/memory/small_disk.sh");
    let mut rig = setup.node_program(script).shim().open();
    rig.edit_configs(|config| config.data_limit = None);
    for node in rig.cluster.ids() {
        let folder = rig.cluster.data_dir(node).to_path_buf();
        rig.cluster.env(node).unwrap().extend([
            ("SMALL_DISK_PROGRAM".into(), env!("CARGO_BIN_EXE_braidstream").into()),
            ("SMALL_DISK_FOLDER".into(), folder.into()),
            ("SMALL_DISK_SIZE".into(), size.into()),
        ]);
    }
    rig.start_all();
    rig
}

/// A batch's keys lie apart in a run, which therefore cannot share their value.
fn keys(batch: u64) -> impl Iterator<Item = String> {
    (0..KEYS_PER_BATCH).map(move |seat| format!("{{hall}}{seat}:{batch}"))
}

/// Sets 1 MiB of values, of which the log has only one.
fn set(rig: &Rig, batch: u64) -> OwnedReply {
    let value = format!("{batch:08}").repeat((MIB / KEYS_PER_BATCH / 8) as usize);
    let pairs = keys(batch).flat_map(|key| [key, value.clone()]);
    rig.call(&Vec::from_iter(["MSET".into()].into_iter().chain(pairs)))
}

fn on_each_key(rig: &Rig, batch: u64, command: &str) -> OwnedReply {
    let script = format!("for _, key in ipairs(KEYS) do redis.call({command}) end return 'OK'");
    let start = ["EVAL".into(), script, KEYS_PER_BATCH.to_string()];
    rig.call(&Vec::from_iter(start.into_iter().chain(keys(batch))))
}

fn resending(request: impl Fn() -> OwnedReply) -> String {
    show(&resend(Twice::IsHarmless, request))
}

/// Sends these batches while checkpoints hang, up to the first that is not taken. Returns that one.
fn outrun_rounds(rig: &Rig, batches: u64, request: impl Fn(u64) -> OwnedReply) -> u64 {
    rig.turn(0, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    let refused = (0..batches).find(|&batch| show(&request(batch)) != "OK");
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    refused.unwrap_or(batches)
}

#[test]
fn shared_values_and_new_expiries_leave_room_for_deletions() {
    let rig = on_disk_of("600m");
    let first = outrun_rounds(&rig, 700, |batch| set(&rig, batch));
    assert!(first < 300, "{first} MiB could never be merged");
    let is_refused = |&batch: &u64| resending(|| set(&rig, batch)).contains("OOM");
    let batches = (first..300).find(is_refused).expect("the disk fills");
    assert!(batches > 100, "only {batches} MiB fit");

    let expire = |batch| on_each_key(&rig, batch, "'EXPIRE', key, 9999");
    let expired = outrun_rounds(&rig, batches, expire);
    assert!(expired < 100, "a full disk must write {expired} MiB again");

    for batch in 0..batches {
        assert_eq!(resending(|| on_each_key(&rig, batch, "'DEL', key")), "OK");
    }
    within(PATIENCE, "there is room again", || show(&set(&rig, 0)) == "OK");
}

#[test]
fn overwrites_wait_for_merges_that_have_fallen_behind() {
    let rig = on_disk_of("1g");
    let overwrite = |step: u64| {
        let value = format!("{step:08}").repeat(MIB as usize / 8);
        rig.call(&["SET", &(step % 64).to_string(), &value])
    };
    rig.turn(0, Knob::ReadsStalled, 1).unwrap();
    let (mut step, mut taken_at) = (0, Instant::now());
    while taken_at.elapsed() < Duration::from_secs(4) {
        let reply = show(&overwrite(step));
        assert!(!reply.contains("OOM") && step < 5_000, "64 MiB of data got {reply}");
        if reply == "OK" {
            (step, taken_at) = (step + 1, Instant::now());
        }
    }
    rig.turn(0, Knob::ReadsStalled, 0).unwrap();
    assert_eq!(resending(|| overwrite(step)), "OK");
}

/// Node 2's merges hang until it lags, and then node 1 dies. Returns whether reads go on.
fn is_read_beside_a_replica_full_of_waste(most_free_bytes: u64, patience: Duration) -> bool {
    const KEYS: u64 = 16;
    let mut rig = on_disks_of("700m", limited(3, KEYS as u32, 1024 * MIB));
    let mut writer = Writer::new(rig.address(0));
    let value = |step: u64| format!("{step:08}").repeat(MIB as usize / 8);
    let mut overwrite = |step| {
        let request = Request::set(&spread_key(&rig, "seat", step % KEYS), &value(step));
        assert_eq!(writer.send(&[request]), 0, "a write got OOM");
    };
    rig.turn(2, Knob::ReadsStalled, 1).unwrap();
    let (mut step, mut grown_at, mut file_bytes) = (0, 0, 0);
    while file_bytes < 250 * MIB || step < grown_at + 200 {
        assert!(step < 10_000, "its files stay at {file_bytes} bytes");
        overwrite(step);
        let bytes = rig.node_status(2).usage.checkpoint_bytes;
        if bytes > file_bytes {
            (grown_at, file_bytes) = (step, bytes);
        }
        step += 1;
    }
    leave_free(&rig, 2, most_free_bytes);
    if most_free_bytes < u64::MAX {
        // Until it has measured its disk again, it would catch up as if it had the space.
        std::thread::sleep(Duration::from_secs(2));
    }
    rig.cluster.kill(1).unwrap();
    let deadline = Instant::now() + patience;
    (step - KEYS..step).all(|step| {
        let read = format!("GETRANGE {} 0 7", spread_key(&rig, "seat", step % KEYS));
        while Instant::now() < deadline {
            if let Some(reply) = rig.try_say(&read).filter(|it| !it.starts_with('-')) {
                assert_eq!(reply, format!("{step:08}"));
                return true;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        false
    })
}

#[test]
fn reads_go_on_if_a_node_dies_beside_a_replica_whose_merges_hang() {
    assert!(is_read_beside_a_replica_full_of_waste(u64::MAX, PATIENCE));
}

#[test]
#[should_panic(expected = "known bug:")]
fn reads_go_on_though_that_replica_has_no_space_to_catch_up() {
    let is_read = is_read_beside_a_replica_full_of_waste(40 * MIB, Duration::from_secs(5));
    assert!(is_read, "known bug: reads are refused until its merges end");
}

/// Takes the rest of the disk, as another program might. What is left must hold any write that the
/// node has already found room for, or the node stops.
fn leave_free(rig: &Rig, node: u32, free_bytes: u64) {
    let (pid, folder) = (rig.cluster.pid(node).unwrap(), rig.cluster.data_dir(node));
    let folder = format!("/proc/{pid}/root{}", folder.display());
    let free = || rustix::fs::statvfs(&folder).map(|it| it.f_bavail * it.f_frsize).unwrap();
    let ballast =
        File::options().create(true).append(true).open(format!("{folder}/ballast")).unwrap();
    let chunk = vec![0; MIB as usize / 4];
    while free() > free_bytes && (&ballast).write_all(&chunk).is_ok() {}
}

/// A block has equal values only once, but the estimate has them all.
#[test]
fn a_round_that_only_seems_too_large_is_written() {
    let rig = on_disk_of("600m");
    rig.turn(0, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    let set_equal = |batch| {
        let pairs =
            (0..1_000).flat_map(|seat| [format!("{{hall}}{batch}/{seat}"), "v".repeat(1_000)]);
        rig.call(&Vec::from_iter(["MSET".into()].into_iter().chain(pairs)))
    };
    // These take the round into the log's room.
    (0..48).for_each(|batch| assert_eq!(resending(|| set(&rig, batch)), "OK"));
    (0..75).for_each(|batch| assert_eq!(resending(|| set_equal(batch)), "OK"));
    leave_free(&rig, 0, 60 * MIB);
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    within(PATIENCE, "the round ends", || rig.node_status(0).usage.checkpoint_bytes > 0);
}

fn with_changes_that_do_not_fit() -> Rig {
    let rig = on_disk_of("600m");
    rig.turn(0, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    (0..120).for_each(|batch| assert_eq!(resending(|| set(&rig, batch)), "OK"));
    leave_free(&rig, 0, 60 * MIB);
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    rig
}

#[test]
fn writes_wait_only_once_for_a_round_that_does_not_fit() {
    let rig = with_changes_that_do_not_fit();
    within(PATIENCE, "growth is refused", || show(&set(&rig, 120)).contains("OOM"));
    within(PATIENCE, "the wait ends", || show(&on_each_key(&rig, 0, "'DEL', key")) == "OK");
    // The round is tried again in this time.
    let deadline = Instant::now() + Duration::from_secs(12);
    while Instant::now() < deadline {
        let reply = show(&set(&rig, 120));
        assert!(!reply.contains("TRYAGAIN"), "a write got {reply}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Version 0.6.0 could leave a folder in this state with no other program's help.
#[test]
fn deletions_are_taken_when_the_unwritten_changes_no_longer_fit() {
    let rig = with_changes_that_do_not_fit();
    within(PATIENCE, "growth is refused", || show(&set(&rig, 0)).contains("OOM"));
    for batch in 1..120 {
        assert_eq!(resending(|| on_each_key(&rig, batch, "'DEL', key")), "OK");
    }
    within(PATIENCE, "the round ends", || rig.node_status(0).usage.checkpoint_bytes > 0);
    within(PATIENCE, "there is room again", || show(&set(&rig, 1)) == "OK");
    assert_eq!(show(&rig.call(&["DBSIZE"])), (2 * KEYS_PER_BATCH).to_string());
}

#[test]
#[should_panic(expected = "known bug:")]
fn no_deletion_is_refused_when_the_unwritten_changes_no_longer_fit() {
    let rig = with_changes_that_do_not_fit();
    for batch in 0..20 {
        std::thread::sleep(Duration::from_secs(1));
        let reply = show(&on_each_key(&rig, batch, "'DEL', key"));
        assert!(!reply.contains("TRYAGAIN"), "known bug: deletion {batch} got {reply}");
        assert_eq!(reply, "OK");
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn deletions_are_taken_with_a_few_mib_free() {
    let rig = on_disk_of("600m");
    (0..20).for_each(|batch| assert_eq!(resending(|| set(&rig, batch)), "OK"));
    // A filling disk starts a round, whose writes must not race the ballast for the last bytes.
    leave_free(&rig, 0, 60 * MIB);
    within(PATIENCE, "the round ends", || rig.node_status(0).usage.checkpoint_bytes > 0);
    leave_free(&rig, 0, MIB / 2);
    within(PATIENCE, "it has measured its disk", || rig.node_status(0).usage.disk_room_bytes == 0);
    for batch in 0..20 {
        std::thread::sleep(Duration::from_millis(500));
        let reply = show(&on_each_key(&rig, batch, "'DEL', key"));
        assert!(reply == "OK", "known bug: a deletion got {reply}");
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn deleting_old_data_frees_its_files_when_the_unwritten_changes_do_not_fit() {
    let rig = on_disk_of("600m");
    let has_old_files = || rig.node_status(0).usage.checkpoint_bytes > 65 * MIB;
    (0..85).for_each(|batch| assert_eq!(resending(|| set(&rig, batch)), "OK"));
    within(PATIENCE, "the old data is on disk", || rig.node_status(0).usage.runs > 0);
    rig.turn(0, Knob::CheckpointWriteMillis, i64::MAX).unwrap();
    (85..135).for_each(|batch| assert_eq!(resending(|| set(&rig, batch)), "OK"));
    leave_free(&rig, 0, 35 * MIB);
    rig.turn(0, Knob::CheckpointWriteMillis, 0).unwrap();
    for batch in 0..85 {
        let delete = || show(&on_each_key(&rig, batch, "'DEL', key")) == "OK";
        within(PATIENCE, "a deletion is taken", delete);
    }
    let deadline = Instant::now() + Duration::from_secs(15);
    while has_old_files() {
        assert!(Instant::now() < deadline, "known bug: the deleted data still fills the disk");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// To a node, a full log is a disk that has hung.
#[test]
#[should_panic(expected = "known bug:")]
fn a_lone_node_serves_reads_beside_a_write_that_it_cannot_log() {
    let rig = Setup::nodes(1).partitions(2).shim().start();
    let [beside, apart, written] =
        [(0, "sold"), (1, "sold"), (0, "held")].map(|(partition, name)| rig.key(partition, name));
    [&beside, &apart].iter().for_each(|key| assert_eq!(rig.say(&format!("set {key} ann")), "OK"));
    rig.turn(0, Knob::Stalled, 1).unwrap();
    let mut wire = rig.wire(0);
    assert!(wire.call(&format!("set {written} bob")).starts_with('-'));
    assert_eq!(wire.call(&format!("get {apart}")), "ann");
    let reply = wire.call(&format!("get {beside}"));
    assert!(reply == "ann", "known bug: {reply}");
}
