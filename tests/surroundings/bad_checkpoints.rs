//! Checkpoint files that cannot be read, for a while or for good.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, eventually};
use tempfile::TempDir;

use crate::support::{assert_filled, compile_shim, fill, running, start_and_wait};

pub const NODE: u32 = 0;
const DAMAGED: &str = "the data folder is damaged";

/// Returns whether the node found damage.
pub fn restart(rig: &mut Rig) -> bool {
    rig.cluster.kill(NODE).unwrap();
    rig.clear_log(NODE);
    rig.cluster.start(NODE).unwrap();
    // The linker says "preloaded" of a shim that has been dropped.
    rig.wait_for_log(NODE, " loaded");
    rig.log(NODE).contains(DAMAGED)
}

/// Sells the seats, and returns the checkpoint file that has them. Restarts bring it on.
pub fn fill_checkpoint(rig: &mut Rig) -> PathBuf {
    fill(rig);
    while rig.node_status(NODE).usage.checkpoint_bytes == 0 {
        restart(rig);
        start_and_wait(rig);
    }
    // A round that a restart cut short has used up a number.
    let files = std::fs::read_dir(rig.cluster.data_dir(NODE)).unwrap().map(Result::unwrap);
    let checkpoints = files.filter(|it| it.file_name().to_string_lossy().starts_with("checkpoint"));
    checkpoints.map(|it| it.path()).max().unwrap()
}

pub fn start_with_unreadable(rig: &mut Rig, file: PathBuf) {
    rig.cluster.kill(NODE).unwrap();
    rig.turn(NODE, Knob::ReadErrno, libc::EIO.into()).unwrap();
    rig.turn(NODE, Knob::UnreadableInode, file.metadata().unwrap().ino() as i64).unwrap();
    assert!(restart(rig));
}

/// One would be worked out from the parity.
fn start_with_two_unreadable_sectors(rig: &mut Rig, file: PathBuf) {
    rig.turn(NODE, Knob::FurtherUnreadableBlocks, 1).unwrap();
    start_with_unreadable(rig, file);
}

/// What a start knows of a run that it cannot read at all.
#[derive(Clone, Copy)]
enum Known {
    /// The copy opens with a gap, and waits for `mend`.
    Outline,
    /// As at the first start on an earlier release's folder. The copy counts as empty.
    Nothing,
}

impl Known {
    fn stop_node(self, rig: &mut Rig) {
        rig.cluster.kill(NODE).unwrap();
        if let Self::Nothing = self {
            let path = rig.cluster.data_dir(NODE).join("manifest");
            let bytes = std::fs::read(&path).unwrap();
            let outlines = memchr::memmem::find(&bytes, b"outlines").unwrap();
            std::fs::write(path, &bytes[..outlines - outlines % 4096]).unwrap();
        }
    }

    fn await_operator(self, rig: &mut Rig) {
        match self {
            Self::Outline => {
                rig.wait_until(|status| status.problems.concat().contains("braidstream mend"));
            }
            Self::Nothing => await_operator(rig),
        }
    }

    fn accept_loss(self, rig: &mut Rig) {
        let Self::Outline = self else { return accept_loss(rig) };
        self.await_operator(rig);
        eventually("every copy mended", || {
            // A copy that has lost carried entries must be forced too.
            _ = rig.attempt("force-election --accept-data-loss");
            _ = rig.attempt("mend --accept-data-loss");
            rig.status().problems.iter().all(|it| it.contains("clock")).then_some(())
        });
    }
}

#[test]
fn the_only_copy_outlasts_starts_that_cannot_read_it() {
    assert_outlasts_starts(Known::Nothing);
}

#[test]
fn the_only_copy_outlasts_starts_that_find_gaps_in_it() {
    assert_outlasts_starts(Known::Outline);
}

fn assert_outlasts_starts(known: Known) {
    let mut rig = running(1);
    // Any partition may come first in the file, and an empty one has no run in which to find gaps.
    (0..16).for_each(|it| drop(rig.prepare(&format!("SET {} ada", rig.key(it, "early")))));
    let file = fill_checkpoint(&mut rig);
    let later = Vec::from_iter((0..16).map(|partition| rig.key(partition, "later")));
    later.iter().for_each(|key| drop(rig.ask_until_served(&["SET", key, "bo"])));
    known.stop_node(&mut rig);
    // Enough starts for another round, which must carry the later sales out of the log.
    for _ in 0..5 {
        start_with_two_unreadable_sectors(&mut rig, file.clone());
        known.await_operator(&mut rig);
    }
    rig.turn(NODE, Knob::UnreadableInode, 0).unwrap();
    assert!(!restart(&mut rig));
    assert_filled(&rig);
    for key in &later {
        assert_eq!(rig.ask_until_served(&["GET", key]).as_str(), Some("bo"));
    }
}

pub fn await_operator(rig: &Rig) {
    eventually("a partition that waits", || asks_for_operator(rig).then_some(()));
}

/// A partition can be forced only once its copy has answered, so one command may not do for all.
pub fn accept_loss(rig: &Rig) {
    await_operator(rig);
    eventually("an active for every partition", || {
        _ = rig.attempt("force-election --accept-data-loss");
        rig.status().map.partitions().all(|(_, it)| it.active().is_some()).then_some(())
    });
}

fn asks_for_operator(rig: &Rig) -> bool {
    rig.attempt("force-election").is_err_and(|text| text.contains("--accept-data-loss"))
}

#[test]
fn a_copy_that_was_given_up_does_not_come_back() {
    assert_what_was_given_up_stays_gone(Known::Nothing);
}

#[test]
fn a_gap_that_was_given_up_does_not_come_back() {
    assert_what_was_given_up_stays_gone(Known::Outline);
}

fn assert_what_was_given_up_stays_gone(known: Known) {
    let mut rig = running(1);
    let keys = Vec::from_iter((0..16).map(|partition| rig.key(partition, "seat")));
    keys.iter().for_each(|key| drop(rig.ask_until_served(&["SET", key, "ada"])));
    let file = fill_checkpoint(&mut rig);
    known.stop_node(&mut rig);
    start_with_two_unreadable_sectors(&mut rig, file);
    known.accept_loss(&mut rig);
    keys.iter().for_each(|key| drop(rig.ask_until_served(&["SET", key, "bo"])));
    rig.turn(NODE, Knob::UnreadableInode, 0).unwrap();
    assert!(!restart(&mut rig));
    for key in &keys {
        assert_eq!(rig.ask_until_served(&["GET", key]).as_str(), Some("bo"));
    }
}

/// From the node's next start on, until the result is dropped.
pub fn break_inode(rig: &mut Rig, file: &Path) -> TempDir {
    let (shim, env) = (compile_shim(include_str!("bad_inode.c")), rig.cluster.env(NODE).unwrap());
    env.insert("LD_PRELOAD".into(), shim.path().join("shim.so").into());
    env.insert("BAD_INODE".into(), file.metadata().unwrap().ino().to_string().into());
    shim
}

#[test]
fn a_checkpoint_that_cannot_be_opened_stops_no_node() {
    assert_a_bad_inode_stops_no_node(Known::Nothing);
}

#[test]
fn a_checkpoint_that_cannot_be_opened_is_mended() {
    assert_a_bad_inode_stops_no_node(Known::Outline);
}

fn assert_a_bad_inode_stops_no_node(known: Known) {
    let mut rig = running(1);
    let file = fill_checkpoint(&mut rig);
    known.stop_node(&mut rig);
    let _fault = break_inode(&mut rig, &file);
    assert!(restart(&mut rig));
    known.accept_loss(&mut rig);
    start_and_wait(&mut rig);
    fill(&rig);
    // Enough starts for a round that frees the file, and for another that would reuse it.
    for start in 0..7 {
        // Until that round, a start still opens the runs that `mend` has replaced.
        let may_find_damage = matches!(known, Known::Outline) && start < 4;
        assert!(!restart(&mut rig) || may_find_damage);
        start_and_wait(&mut rig);
    }
    assert_filled(&rig);
}

#[test]
fn a_checkpoint_that_cannot_be_read_costs_none_of_the_later_writes() {
    let mut rig = running(1);
    let file = fill_checkpoint(&mut rig);
    let later = Vec::from_iter((0..16).map(|partition| rig.key(partition, "later")));
    later.iter().for_each(|key| drop(rig.ask_until_served(&["SET", key, "bo"])));
    Known::Nothing.stop_node(&mut rig);
    start_with_two_unreadable_sectors(&mut rig, file);
    accept_loss(&rig);
    for _ in 0..2 {
        later
            .iter()
            .for_each(|it| assert_eq!(rig.ask_until_served(&["GET", it]).as_str(), Some("bo")));
        restart(&mut rig);
    }
}
