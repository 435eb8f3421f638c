//! Backups that earlier versions wrote must still restore. Never replace one: add another.
//!
//! `cargo test --test backup -- --ignored --nocapture make_a` makes one with this version, or with
//! the one that `PROGRAM` names.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use braidstream_config::{ClusterId, Config};
use braidstream_local::Cluster;

use crate::rig::{PATIENCE, Site, contents, node, say};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn shell(line: &str, folder: &Path) {
    let mut shell = Command::new("sh");
    shell.args(["-c", line]).env("FIXTURES", FIXTURES).current_dir(folder);
    assert!(shell.status().unwrap().success(), "{line}");
}

/// `prepare` may fill the node's folder.
fn start(site: &Site, prepare: impl FnOnce(&Path)) -> Cluster {
    let mut cluster = Cluster::open(site.plan(1, 2)).unwrap();
    let be_the_same_node = |config: &mut Config| {
        config.cluster_id = ClusterId(1);
        // A backup knows its node by this address. A lone node has no peer to call it there.
        config.listen.control = Some(config.control_listen());
        config.members[0].control = SocketAddr::from(([127, 0, 4, 1], 7400)).into();
    };
    cluster.edit_config(0, be_the_same_node).unwrap();
    prepare(&cluster.folder().node_dir(0));
    cluster.start_all().unwrap();
    cluster.wait_healthy(PATIENCE).unwrap();
    cluster
}

/// `newest` is the flags that give the state that the fixture ends with.
fn check_first_and_last(site: &Site, newest: &str) {
    let show = |flags: &str| format!("{:?}", site.restored(&format!("--from b{flags}")));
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
    check_first_and_last(&site, "");
}

#[test]
fn a_backup_of_version_0_2_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.2.0");
}

#[test]
fn a_backup_of_version_0_3_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.3.0");
}

#[test]
fn a_backup_of_version_0_4_0_restores_whole_and_can_be_added_to() {
    restore_and_add_to("backup-0.4.0");
}

fn restore_and_add_to(fixture: &str) {
    let site = Site::new();
    shell(&format!(r#"cp -r "$FIXTURES/{fixture}/b" b"#), &site.path(""));
    site.run("backup --to b --check");
    check_first_and_last(&site, "");
    let (_, last) = site.spans("b").pop().unwrap();

    let source =
        start(&site, |node| shell(&format!(r#"tar -xzf "$FIXTURES/{fixture}/data.tar.gz""#), node));
    say(&source, ["DEL seat:2", "SET seat:9 ivy"]);
    site.run(&format!("backup --to b {}", node(&source)));
    site.run("backup --to b --check");
    check_first_and_last(&site, &format!(" --until {last}"));
    let expected = contents(&source);
    assert!(expected.len() == 3 && site.restored("--from b") == expected);
    site.run("backup --to b --drop-older-than 0s");
    assert_eq!(site.restored("--from b"), expected);
}

/// It has a base, changes of every kind, and a partial snapshot.
#[test]
#[ignore = "it makes a fixture"]
fn make_a_fixture() {
    let site = Site::new();
    let mut source = start(&site, |_| {});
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
