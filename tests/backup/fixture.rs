//! Backups that earlier versions wrote must still restore. Never replace one: add another.
//!
//! `cargo test --test backup -- --ignored --nocapture make_a` makes one with this version.

use std::process::Command;
use std::time::Duration;

use crate::rig::{Site, node, say};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-1");

#[test]
fn a_backup_of_format_1_restores_to_each_of_its_moments() {
    let site = Site::new();
    assert!(
        Command::new("cp").args(["-r", FIXTURE]).arg(site.path("b")).status().unwrap().success()
    );
    let show = |flags: &str| format!("{:?}", site.restored(&format!("--from b{flags}")));
    let (start, _) = site.spans("b")[0];
    assert_eq!(
        show(&format!(" --until {start}")),
        r#"{"order": (["buyer", "ada", "seat", "1"], -1), "seat:1": (["ada"], -1), "seat:2": (["bob"], 99999999999999)}"#
    );
    assert_eq!(
        show(""),
        r#"{"order": (["buyer", "ada", "state", "paid"], 88888888888888), "seat:2": (["bob"], 99999999999999), "seat:3": (["cy"], -1)}"#
    );
}

/// It has a base, changes of every kind, and a partial snapshot.
#[test]
#[ignore = "it makes a fixture"]
fn make_a_fixture() {
    let site = Site::new();
    let mut source = site.cluster(1, 2);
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
    source.wait_healthy(crate::rig::PATIENCE).unwrap();
    site.run(&backup);
    let kept = tempfile::tempdir().unwrap().keep();
    std::fs::rename(site.path("b"), &kept).unwrap();
    println!("the backup is in {}", kept.display());
}
