//! Data folders that earlier versions wrote must still open. Never replace one: add another.
//!
//! `cargo test --test old_data -- --ignored --nocapture` makes one with this version, or with the
//! program that `WRITER` names. The one named `compressed-log` has a single filler, which is in a
//! compressed frame, and no checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use braidstream_config::{ClusterId, Member};
use braidstream_rig::{Rig, Setup, eventually, program, stdout_of, until};
use braidstream_seats::resp::{Connection, OwnedReply, Value};

/// `recover` looks at the ports that a saved folder names, and must find no other test's node there.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

const IN_THE_FIRST_CHECKPOINT: &str = "
    SET seat:1 ada
    SET seat:2 Zoë PXAT 99999999999999
    SET seat:3 bob
    SET seat:4 cy
    SET seat:5 di";
const IN_THE_SECOND_CHECKPOINT: &str = "
    DEL seat:3
    HSET order:1 buyer ada seat 1 note first-of-the-day state held
    INCRBY sold 41";
const AFTER_THE_CHECKPOINTS: &str = "
    DEL filler
    DEL seat:4
    PEXPIREAT seat:5 88888888888888
    MSET {show}:a eve {show}:b eve
    HSET order:1 state paid
    HDEL order:1 seat
    HSET order:2 buyer eve
    INCR sold
    SET seat:6 fay PX 1000";
const CONTENTS: &str = "
    GET seat:1 => ada
    PTTL seat:1 => -1
    GET seat:2 => Zoë
    PEXPIRETIME seat:2 => 99999999999999
    GET seat:3 => nil
    GET seat:4 => nil
    GET seat:5 => di
    PEXPIRETIME seat:5 => 88888888888888
    GET seat:6 => nil
    MGET {show}:a {show}:b => eve eve
    HMGET order:1 buyer seat note state => ada nil first-of-the-day paid
    HGETALL order:2 => buyer eve
    GET sold => 42";
/// These have none of the large hashes below.
const WITHOUT_LARGE_HASHES: [&str; 5] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "3d89793"];

/// A hash, a range of its seats, and their new state, or none to delete them.
type Edit = (&'static str, Range<u32>, Option<&'static str>);

/// For the first checkpoint, the second, and the log after them.
const LARGE_HASHES: [&[Edit]; 3] = [
    &[
        ("map:untouched", 0..3_000, Some("free")),
        ("map:edited", 0..3_000, Some("free")),
        ("map:shrunk", 0..300, Some("free")),
        ("map:grown", 0..20, Some("free")),
        ("map:remade", 0..300, Some("free")),
    ],
    &[("map:edited", 100..200, Some("held")), ("map:edited", 0..50, None)],
    &[
        ("map:edited", 150..160, Some("sold")),
        ("map:edited", 2_900..3_000, None),
        ("map:shrunk", 100..200, None),
        ("map:shrunk", 200..300, None),
        ("map:grown", 20..400, Some("held")),
        ("map:remade", 0..300, None),
        ("map:remade", 200..600, Some("sold")),
        ("map:new", 0..1_000, Some("free")),
    ],
];

fn edit_large_hashes(client: &mut Connection, stage: usize) {
    for (key, seats, state) in LARGE_HASHES[stage] {
        let command = if state.is_some() { "HSET" } else { "HDEL" };
        let words = seats.clone().map(|seat| format!(" seat:{seat} {}", state.unwrap_or("")));
        say(client, &format!("{command} {key}{}", String::from_iter(words)));
    }
}

/// Returns how many there are.
fn check_large_hashes(client: &mut Connection) -> usize {
    let mut hashes = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, seats, state) in LARGE_HASHES.into_iter().flatten() {
        hashes.entry(key).or_default().extend(seats.clone().map(|seat| (seat, *state)));
    }
    for (key, seats) in &hashes {
        let expected = seats.iter().filter_map(|(seat, &it)| Some(format!("seat:{seat} {}", it?)));
        let reply = say(client, &format!("HGETALL {key}"));
        let words = Vec::from_iter(reply.split(' '));
        let found = BTreeSet::from_iter(words.chunks(2).map(|pair| pair.join(" ")));
        assert!(found == expected.collect(), "{key}");
        assert_eq!(say(client, &format!("HLEN {key}")), found.len().to_string());
    }
    hashes.len()
}

fn check_contents(client: &mut Connection, fixture: &Path) {
    for line in CONTENTS.trim().lines() {
        let (request, reply) = line.split_once(" => ").unwrap();
        assert_eq!(say(client, request), reply, "{request} in {fixture:?}");
    }
    let name = fixture.file_name().unwrap().to_string_lossy();
    let is_older = WITHOUT_LARGE_HASHES.iter().any(|version| name.contains(version));
    let keys = 8 + if is_older { 0 } else { check_large_hashes(client) };
    assert_eq!(say(client, "DBSIZE"), keys.to_string(), "in {fixture:?}");
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn open(program: PathBuf) -> Rig {
    let setup = Setup::nodes(1).partitions(4).node_program(program);
    setup.edit(|config| config.cluster_id = ClusterId(1)).open()
}

fn start(rig: &mut Rig) -> Connection {
    rig.start_all();
    rig.connect(0)
}

/// Without `--accept-data-loss`, this can lose nothing.
fn start_after_a_move(rig: &mut Rig) -> Connection {
    // The folder may have been written in this very block of ports. The node would then elect itself.
    rig.edit_configs(|config| {
        let Member { client, link, control, .. } = &mut config.members[0];
        [client, link, control].into_iter().for_each(|address| address.port += 1);
    });
    rig.cluster.start_all().unwrap();
    let remains = eventually("it answers", || rig.cluster.admin().remains().ok()?.pop());
    let lineage = remains.lineage.expect("the Raft log remembers the first run").id;
    let line = format!("recover --replace {lineage} --nodes {} --yes", rig.address(0));
    stdout_of(Command::new(program()).args(line.split(' ')));
    rig.settle();
    rig.connect(0)
}

fn say(client: &mut Connection, line: &str) -> String {
    show(&client.call(&Vec::from_iter(line.split_whitespace())).unwrap())
}

fn show(reply: &OwnedReply) -> String {
    match reply {
        Value::Null => "nil".into(),
        Value::Integer(number) => number.to_string(),
        Value::Array(items) => Vec::from_iter(items.iter().map(show)).join(" "),
        Value::Error(text) => panic!("{}", String::from_utf8_lossy(text)),
        text => text.as_str().unwrap().into(),
    }
}

fn tar(action: &str, archive: &Path, folder: &Path, names: &[&str]) {
    let mut tar = Command::new("tar");
    tar.arg(action).arg(archive).arg("-C").arg(folder).args(names);
    assert!(tar.status().unwrap().success());
}

#[test]
fn every_saved_data_folder_opens_with_its_contents() {
    let _alone = ONE_AT_A_TIME.lock();
    let saved = fs::read_dir(fixtures()).unwrap().map(|it| it.unwrap().path());
    let archives = Vec::from_iter(saved.filter(|path| path.is_file()));
    assert!(!archives.is_empty());
    for archive in archives {
        let mut rig = open(program());
        tar("-xzf", &archive, &rig.cluster.folder().node_dir(0), &[]);
        let mut client = start_after_a_move(&mut rig);
        check_contents(&mut client, &archive);
        assert_eq!(say(&mut client, "INCR sold"), "43");
    }
}

/// They have no parity, so one bad sector could cost a whole copy.
#[test]
fn the_runs_of_0_6_0_are_written_again_though_nothing_changes() {
    let _alone = ONE_AT_A_TIME.lock();
    let (mut rig, archive) = (open(program()), fixtures().join("data-0.6.0.tar.gz"));
    tar("-xzf", &archive, &rig.cluster.folder().node_dir(0), &[]);
    let files = fs::read_dir(rig.cluster.data_dir(0)).unwrap().map(Result::unwrap);
    let files = files.filter(|it| it.file_name().to_string_lossy().starts_with("checkpoint"));
    let old = Vec::from_iter(files.map(|it| (it.path(), it.metadata().unwrap().len())));
    start_after_a_move(&mut rig);
    let old_bytes: u64 = old.iter().map(|(_, bytes)| bytes).sum();
    until("they have grown", || rig.node_status(0).usage.checkpoint_bytes > old_bytes);
    rig.cluster.kill(0).unwrap();
    old.iter().for_each(|(path, _)| _ = fs::remove_file(path));
    check_contents(&mut start(&mut rig), &archive);
}

/// Each restart brings the next round of checkpoints nearer, and may cut one short.
#[test]
fn the_layers_of_0_5_0_become_sorted_runs_through_kills() {
    let _alone = ONE_AT_A_TIME.lock();
    let (mut rig, archive) = (open(program()), fixtures().join("data-0.5.0.tar.gz"));
    tar("-xzf", &archive, &rig.cluster.folder().node_dir(0), &[]);
    let folder = rig.cluster.data_dir(0);
    let has_run = |file: fs::DirEntry| {
        let is_checkpoint = file.file_name().to_string_lossy().starts_with("checkpoint");
        is_checkpoint && fs::read(file.path()).unwrap().windows(4).any(|it| it == b"BSR\x07")
    };
    let has_runs = || fs::read_dir(&folder).unwrap().any(|file| has_run(file.unwrap()));
    assert!(!has_runs());
    start_after_a_move(&mut rig);
    let mut starts_with_runs = 0;
    until("it has started twice since a run was written", || {
        rig.cluster.kill(0).unwrap();
        starts_with_runs += usize::from(has_runs());
        check_contents(&mut start(&mut rig), &archive);
        starts_with_runs == 2
    });
}

#[test]
fn the_large_hashes_in_a_backup_of_0_5_0_are_restored() {
    let _alone = ONE_AT_A_TIME.lock();
    let (mut rig, archive) = (open(program()), fixtures().join("data-0.5.0.tar.gz"));
    let mut client = start(&mut rig);
    tar("-xzf", &archive, &rig.path(""), &["backup"]);
    rig.run(&format!("restore --from {}", rig.path("backup").display()));
    check_contents(&mut client, &archive);
}

#[test]
#[ignore = "makes a fixture, and logs for minutes to get checkpoints"]
fn save_a_data_folder() {
    let writer = std::env::var_os("WRITER").map_or_else(program, PathBuf::from);
    let mut rig = open(writer.clone());
    let mut client = start(&mut rig);
    let filler = format!("SET filler {}", "x".repeat(256 << 10));
    let usage = || rig.status().nodes[0].usage.clone();
    for (stage, requests) in [(0, IN_THE_FIRST_CHECKPOINT), (1, IN_THE_SECOND_CHECKPOINT)] {
        edit_large_hashes(&mut client, stage);
        requests.trim().lines().for_each(|line| drop(say(&mut client, line)));
        let mut longest_log = 0;
        while usage().log_bytes >= longest_log {
            longest_log = longest_log.max(usage().log_bytes);
            say(&mut client, &filler);
        }
    }
    assert!(usage().checkpoint_bytes > 0);
    edit_large_hashes(&mut client, 2);
    AFTER_THE_CHECKPOINTS.trim().lines().for_each(|line| drop(say(&mut client, line)));
    let mut backup = Command::new(writer);
    backup.args(["backup", "--to", "backup", "--node", &rig.address(0)]);
    stdout_of(backup.current_dir(rig.cluster.folder().node_dir(0)));
    rig.cluster.kill(0).unwrap();

    // All but the segment in use and its empty successor are only kept for reuse.
    let files = fs::read_dir(rig.cluster.data_dir(0)).unwrap().map(|entry| entry.unwrap().path());
    let is_segment = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().contains("log");
    let mut segments = Vec::from_iter(files.filter(is_segment));
    segments.sort();
    segments.iter().rev().skip(2).for_each(|path| fs::remove_file(path).unwrap());

    let name = format!("data-{}.tar.gz", env!("CARGO_PKG_VERSION"));
    let archive = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    tar("-czf", &archive, &rig.cluster.folder().node_dir(0), &["data", "backup"]);
    println!("copy {} to tests/fixtures", archive.display());
}
