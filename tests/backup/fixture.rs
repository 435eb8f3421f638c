//! Backups that earlier versions wrote must still restore. Never replace one: add another.
//!
//! `cargo test --test backup -- --ignored --nocapture make_a` makes one with this version, or with
//! the one that `PROGRAM` names.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use braidstream_config::{Address, ClusterId, Config, Member};
use braidstream_local::Cluster;
use serde_json::{Value, json};

use crate::rig::{PATIENCE, Site, contents, node, say, wait_for};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn shell(line: &str, folder: &Path) {
    let mut shell = Command::new("sh");
    shell.args(["-c", line]).env("FIXTURES", FIXTURES).current_dir(folder);
    assert!(shell.status().unwrap().success(), "{line}");
}

/// The fixtures' node, on free ports. It has not been started.
fn open(site: &Site) -> Cluster {
    let mut cluster = Cluster::open(site.plan(1, 2)).unwrap();
    cluster.edit_config(0, |config| config.cluster_id = ClusterId(1)).unwrap();
    cluster
}

fn with_data_of(site: &Site, fixture: &str) -> Cluster {
    let cluster = open(site);
    shell(&format!(r#"tar -xzf "$FIXTURES/{fixture}/data.tar.gz""#), &cluster.folder().node_dir(0));
    cluster
}

fn recorded_address() -> Address {
    Address::new("127.0.4.1", 7000)
}

/// Starts it at the addresses that fixtures have recorded since 0.5.0. Only one test may use them.
fn start_in_place(mut cluster: Cluster) -> Cluster {
    let as_recorded = |config: &mut Config| {
        config.members[0] = Member::at(0, recorded_address()).unwrap();
    };
    cluster.edit_config(0, as_recorded).unwrap();
    cluster.start_all().unwrap();
    cluster.upgrade().unwrap();
    cluster.wait_healthy(PATIENCE).unwrap();
    cluster
}

fn start_after_a_move(site: &Site, mut cluster: Cluster) -> Cluster {
    cluster.start_all().unwrap();
    site.recover(&cluster, &[0], "");
    cluster
}

/// `newest` is the flags that give the state that the fixture ends with. Both restores get `more`.
fn check_first_and_last(site: &Site, newest: &str, more: &str) {
    let show = |flags: &str| format!("{:?}", site.restored(&format!("--from b{flags}{more}")));
    let (start, _) = site.spans("b")[0];
    assert_eq!(
        show(&format!(" --until {start}")),
        r#"{"order": (["buyer", "ada", "seat", "1"], -1), "seat:1": (["ada"], -1), "seat:2": (["bob"], 99999999999999)}"#
    );
    assert_eq!(
        show(newest),
        r#"{"order": (["buyer", "ada", "state", "paid"], 88888888888888), "seat:2": (["bob"], 99999999999999), "seat:3": (["cy"], -1)}"#
    );
}

#[test]
fn a_backup_of_format_1_restores_to_each_of_its_moments() {
    let site = Site::new();
    shell(r#"cp -r "$FIXTURES/backup-1" b"#, &site.path(""));
    check_first_and_last(&site, "", "");
}

#[test]
fn a_backup_of_version_0_2_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.2.0", start_after_a_move);
}

#[test]
fn a_backup_of_version_0_3_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.3.0", start_after_a_move);
}

#[test]
fn a_backup_of_version_0_4_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.4.0", start_after_a_move);
}

#[test]
fn a_backup_of_version_0_5_0_follows_the_upgrade_and_refuses_other_clusters() {
    restore_and_add_to("backup-0.5.0", |site, source| {
        let assert_is_refused = |cluster: Cluster| {
            site.refuses(&format!("backup --to b {}", node(&cluster)), "of another cluster");
            site.refuses(&format!("tail --output lines {}", node(&cluster)), "the position");
        };
        let mut drill = with_data_of(site, "backup-0.5.0");
        drill.start_all().unwrap();
        site.recover_as_a_copy(&drill);
        assert_is_refused(drill);
        assert_is_refused(start_in_place(open(site)));
        start_in_place(source)
    });
}

#[test]
fn a_backup_of_version_0_6_0_restores_to_each_of_its_moments() {
    let site = Site::new();
    shell(r#"cp -r "$FIXTURES/backup-0.6.0/b" b"#, &site.path(""));
    check_first_and_last(&site, "", "");
}

/// Gives `tail` the position that the earlier version stored in the backup's head.
fn save_position_for_tail(site: &Site) {
    let file = std::fs::read(site.path("b/head")).unwrap();
    let json = zstd::decode_all(&file[b"braidstream backup\n\x01".len()..]).unwrap();
    let head: Value = serde_json::from_slice(&json).unwrap();
    let saved = json!({"output_bytes": 0, "position": head["position"]});
    std::fs::write(site.path("lines.position"), saved.to_string()).unwrap();
}

/// `start` is given the stopped node that the backup is of.
fn restore_and_add_to(fixture: &str, start: impl FnOnce(&Site, Cluster) -> Cluster) {
    let site = Site::new();
    shell(&format!(r#"cp -r "$FIXTURES/{fixture}/b" b"#), &site.path(""));
    site.run("backup --to b --check");
    check_first_and_last(&site, "", "");
    let (_, last) = site.spans("b").pop().unwrap();

    save_position_for_tail(&site);
    let source = start(&site, with_data_of(&site, fixture));
    say(&source, ["DEL seat:2", "SET seat:9 ivy"]);
    // Away from the addresses that the backup knows, it might be a drill that was upgraded too.
    let stated =
        format!("--lineage {}", source.admin().status().unwrap().map.lineage().unwrap().id);
    let mut backup = format!("backup --to b {}", node(&source));
    if source.config(0).me().client != recorded_address() {
        site.refuses(&backup, &stated);
        site.refuses(&format!("{backup} --lineage {:016}", 1), &stated);
        backup = format!("{backup} {stated}");
    }
    site.run(&backup);
    site.run("backup --to b --check");
    // Those versions' nodes kept no record of their clocks, so any time may have come again since.
    let (until, target) = (format!(" --until {last}"), site.cluster(1, 2));
    site.refuses(&format!("restore --from b{until} {}", node(&target)), "add --trust-clocks");
    check_first_and_last(&site, &until, " --trust-clocks");
    let expected = contents(&source);
    assert!(expected.len() == 3 && site.restored("--from b") == expected);
    site.run("backup --to b --drop-older-than 0s");
    assert_eq!(site.restored("--from b"), expected);

    let tail = format!("tail --output lines {}", node(&source));
    site.refuses(&tail, &stated);
    let _tail = site.spawn(&format!("{tail} {stated}"));
    let read = || std::fs::read_to_string(site.path("lines")).ok();
    let lines = wait_for(|| read().filter(|it| it.contains("seat:2") && it.contains("seat:9")));
    assert!(!lines.contains("seat:3"), "it did not resume from the position: {lines}");
}

/// It has a base, changes of every kind, and a partial snapshot.
#[test]
#[ignore = "it makes a fixture"]
fn make_a_fixture() {
    let site = Site::new();
    let mut source = start_in_place(open(&site));
    let backup = format!("backup --to b {}", node(&source));
    say(
        &source,
        ["SET seat:1 ada", "SET seat:2 bob PXAT 99999999999999", "HSET order buyer ada seat 1"],
    );
    let follower = site.spawn(&format!("{backup} --follow"));
    site.wait_for_backup("b");
    site.run("backup --to b --drop-older-than 0s");
    std::thread::sleep(Duration::from_millis(100));
    say(&source, ["HSET order state paid", "HDEL order seat", "PEXPIREAT order 88888888888888"]);
    say(&source, ["SET seat:4 di", "SET seat:5 eve PX 1", "DEL seat:4"]);
    site.wait_for_backup("b");
    drop(follower);
    say(&source, ["DEL seat:1", "SET seat:3 cy"]);
    source.kill_all().unwrap();
    source.start_all().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);
    let kept = tempfile::tempdir().unwrap().keep();
    std::fs::rename(site.path("b"), kept.join("b")).unwrap();
    source.kill_all().unwrap();
    shell(&format!("tar -czSf {}/data.tar.gz data", kept.display()), &source.folder().node_dir(0));
    println!("the backup and its node's data are in {}", kept.display());
}
