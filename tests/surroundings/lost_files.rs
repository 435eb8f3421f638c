//! A node whose files are taken from under it stops, and is repaired when it starts again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::{assert_filled, delete_in_use, fill, running, start_and_wait};

/// It takes half a second on an idle machine.
const LIMIT: Duration = Duration::from_secs(5);

/// The segment being written. Its successor exists already, and is empty.
pub fn newest_segment(data: &Path) -> PathBuf {
    let paths = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    let is_segment =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("log-");
    paths.filter(is_segment).filter(|path| path.metadata().unwrap().len() > 0).max().unwrap()
}

fn assert_node_stops(harm: impl FnOnce(&Path), named: &str, how: &str) {
    let mut rig = running(3);
    fill(&rig);
    harm(&rig.cluster.data_dir(1));
    let harmed = Instant::now();
    let log = rig.wait_for_failure(1);
    assert!(harmed.elapsed() < LIMIT, "it took {:?}", harmed.elapsed());
    let error = log.lines().find(|line| line.starts_with("error:")).unwrap();
    assert!(error.contains(named) && error.contains(how), "{error}");
    start_and_wait(&mut rig);
    rig.cluster.kill(0).unwrap();
    assert_filled(&rig);
}

/// `cp` fails if the running node renames a draft under it.
fn copy_whole(flags: &str, from: &Path, to: &Path) {
    braidstream_rig::until("a copy is whole", || {
        _ = fs::remove_dir_all(to);
        Command::new("cp").arg(flags).args([from, to]).status().unwrap().success()
    });
}

/// Puts a copy of `path` in its place.
fn replace(path: &Path) {
    let (copy, old) = (path.with_extension("copy"), path.with_extension("old"));
    copy_whole("-a", path, &copy);
    fs::rename(path, old).unwrap();
    fs::rename(copy, path).unwrap();
}

#[test]
fn the_folder_is_deleted() {
    assert_node_stops(delete_in_use, "data", "was deleted or moved");
}

#[test]
fn the_folder_is_moved() {
    let harm = |data: &Path| fs::rename(data, data.with_extension("old")).unwrap();
    assert_node_stops(harm, "data", "was deleted or moved");
}

#[test]
fn the_folder_is_replaced_by_a_copy() {
    assert_node_stops(replace, "data", "while the node was running");
}

#[test]
fn the_log_is_deleted() {
    let harm = |data: &Path| fs::remove_file(newest_segment(data)).unwrap();
    assert_node_stops(harm, "log-", "was deleted or moved");
}

#[test]
fn the_log_is_emptied() {
    assert_node_stops(|data| drop(File::create(newest_segment(data))), "log-", "was cut short");
}

#[test]
fn the_manifest_is_written_over() {
    let harm = |data: &Path| {
        let mut file = File::options().write(true).open(data.join("manifest")).unwrap();
        std::io::Write::write_all(&mut file, b"junk").unwrap();
    };
    assert_node_stops(harm, "manifest", "was modified");
}

#[test]
fn the_raft_folder_is_deleted() {
    let harm = |data: &Path| delete_in_use(&data.join("raft"));
    assert_node_stops(harm, "raft/log", "was deleted or moved");
}

#[test]
fn the_raft_log_is_replaced_by_a_copy() {
    let harm = |data: &Path| replace(&data.join("raft/log"));
    assert_node_stops(harm, "raft/log", "while the node was running");
}

#[test]
fn a_backup_by_hard_links_and_a_change_of_mode_stop_nothing() {
    let mut rig = running(1);
    let data = rig.cluster.data_dir(0);
    let backup = data.with_extension("backup");
    copy_whole("-al", &data, &backup);
    assert!(Command::new("chmod").args(["-R", "g+r"]).arg(&data).status().unwrap().success());
    fs::write(data.join("notes"), "mine").unwrap();
    std::thread::sleep(Duration::from_millis(1_500));
    fill(&rig);
    rig.cluster.check_running().unwrap();
}
