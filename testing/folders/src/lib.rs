//! Temporary folders for tests.
//!
//! Tests that share a disk stall each other's syncs for longer than a node's timeouts, and each
//! stall is a fault that no test asked for. So a test uses [`in_memory`], unless the disk is its
//! subject. journal/steady-tests.md has the measurements.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use braidstream_config::machine_memory_bytes;
use rustix::fs::{StatVfsMountFlags, statfs, statvfs};
use tempfile::TempDir;

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// What must be free for one more test to keep its files in memory.
const ROOM_BYTES: u64 = 4 << 30;
const PREFIX: &str = "braidstream-test-";

/// This process's own folder in each place that it has used.
static OWN: Mutex<BTreeMap<PathBuf, Claim>> = Mutex::new(BTreeMap::new());

/// A folder in `TMPDIR` or `/dev/shm`, if either is in memory and has room, or else in `TMPDIR`.
///
/// A release build runs the full-size measurements, which need a disk's room and speed, so it
/// always uses `TMPDIR`.
pub fn in_memory() -> TempDir {
    let mut places = [env::temp_dir(), "/dev/shm".into()].into_iter();
    let suits = |place: &PathBuf| cfg!(debug_assertions) && is_memory(place) && has_room(place);
    folder_in(places.find(suits).unwrap_or_else(env::temp_dir))
}

/// A folder in `TMPDIR`, or in `/var/tmp` if that is in memory.
pub fn on_disk() -> TempDir {
    let place = env::temp_dir();
    folder_in(if is_memory(&place) { "/var/tmp".into() } else { place })
}

fn is_memory(place: &Path) -> bool {
    statfs(place).is_ok_and(|it| it.f_type as u64 == TMPFS_MAGIC)
}

fn has_room(place: &Path) -> bool {
    let Ok(stats) = statvfs(place) else { return false };
    let used = (stats.f_blocks - stats.f_bfree) * stats.f_frsize;
    let free = stats.f_bavail * stats.f_frsize;
    // Tests keep scripts and preloaded libraries beside their data.
    let forbidden = StatVfsMountFlags::NOEXEC | StatVfsMountFlags::RDONLY;
    !stats.f_flag.intersects(forbidden) && fits(used, free, machine_memory_bytes())
}

/// A tmpfs may be as large as the whole memory, but the nodes need half of that.
fn fits(used: u64, free: u64, memory: u64) -> bool {
    free >= ROOM_BYTES && used + ROOM_BYTES <= memory / 2
}

fn folder_in(place: PathBuf) -> TempDir {
    let mut own = OWN.lock().unwrap();
    let claim = own.entry(place).or_insert_with_key(|place| {
        Claim::new(place).unwrap_or_else(|error| panic!("{}: {error}", place.display()))
    });
    tempfile::tempdir_in(&claim.path).unwrap()
}

/// A folder that is locked for as long as its process lives. A killed test deletes nothing, and
/// what it leaves would fill the memory, so each new claim deletes the folders that are not locked.
struct Claim {
    path: PathBuf,
    _lock: File,
}

impl Claim {
    fn new(place: &Path) -> io::Result<Self> {
        // Otherwise another process could find the new folder before it is locked.
        let turn = File::open(place)?;
        turn.lock()?;
        for entry in fs::read_dir(place)?.flatten() {
            let is_claim = entry.file_name().to_string_lossy().starts_with(PREFIX);
            if is_claim && File::open(entry.path()).is_ok_and(|it| it.try_lock().is_ok()) {
                // It may be another user's.
                fs::remove_dir_all(entry.path()).ok();
            }
        }
        let path = tempfile::Builder::new().prefix(PREFIX).tempdir_in(place)?.keep();
        let lock = File::open(&path)?;
        lock.lock()?;
        Ok(Self { path, _lock: lock })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_claim_deletes_what_ended_processes_left_and_nothing_else() {
        let place = tempfile::tempdir().unwrap();
        let [live, ended] = [(); 2].map(|()| Claim::new(place.path()).unwrap());
        let files = [&live.path, &ended.path, place.path()].map(|folder| folder.join("log"));
        files.iter().for_each(|file| fs::write(file, "seats").unwrap());
        drop(ended);

        Claim::new(place.path()).unwrap();

        assert_eq!(files.map(|file| file.exists()), [true, false, true]);
    }

    #[test]
    fn files_get_no_more_than_the_tmpfs_has_free_or_half_of_the_memory() {
        assert!(fits(0, 12 * GIB, 24 * GIB));
        assert!(!fits(0, 64 << 20, 24 * GIB), "a container's small /dev/shm");
        assert!(!fits(9 * GIB, 15 * GIB, 24 * GIB), "a tmpfs as large as the memory");
        assert!(!fits(0, 64 * GIB, 4 * GIB), "a small container on a large machine");
    }
}
