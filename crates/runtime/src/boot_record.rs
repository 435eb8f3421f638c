//! What a node's processes pass on to each other until the machine reboots.
//!
//! The record is a small file in memory-backed storage. It is kept out of the data folder, so that
//! it is never copied or restored with the data. A missing or damaged record proves nothing, and
//! the node then starts as after a reboot.
//!
//! The file has [`MAGIC`], the CRC-32C of the rest in little-endian order, and a [`BootRecord`] as JSON.
//! A second file has the [`DiskRecord`].

mod disk;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::LineageId;
use braidstream_replication::NodeId;
use rustix::fs::{AtFlags, Mode, OFlags, openat, renameat, unlinkat};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

pub use self::disk::DiskRecord;

/// The environment variable that names the folder of a node's boot record.
pub const RUNTIME_DIR_VARIABLE: &str = "BRAIDSTREAM_RUNTIME_DIR";
/// It ends with the format's version.
const MAGIC: &[u8] = b"braidstream boot record 1\n";

/// A new field needs only a default. A release that does not know a field drops it when it writes,
/// so the field never outlives a process that has not kept it true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BootRecord {
    pub clock: Option<ClockRecord>,
}

/// A [`braidstream_node::SavedClock`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockRecord {
    pub offset_ms: i64,
    pub corrected_at_ms: i64,
    #[serde(default)]
    pub guess_ends_at_ms: Option<i64>,
    #[serde(default)]
    pub agreed_offsets_ms: Option<[i64; 2]>,
    /// The offsets of the process's time namespace. Under others, the monotonic clock differs.
    pub time_namespace: String,
}

/// A folder that only this user can write to. It is held open, so nobody can swap it for another.
pub struct BootRecords {
    folder: File,
    boot_id: String,
}

pub fn runtime_dir() -> PathBuf {
    let chosen = std::env::var_os(RUNTIME_DIR_VARIABLE).filter(|path| !path.is_empty());
    chosen.map_or_else(|| format!("/dev/shm/braidstream-{}", geteuid().as_raw()).into(), Into::into)
}

impl BootRecords {
    /// Creates the folder if it is missing.
    pub fn open(path: &Path) -> Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
        let boot_id = boot_id.context("cannot read the boot id")?.trim().to_owned();
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        ensure_private(&folder)?;
        Ok(Self { folder, boot_id })
    }

    /// The record is empty if there is no file.
    pub fn read(&self, lineage: LineageId, node: NodeId) -> Result<BootRecord> {
        let mut file = match self.open_file(&self.name(lineage, node), OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BootRecord::default()),
            result => result?,
        };
        ensure_private(&file)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        decode(&bytes)
    }

    /// A process that is killed meanwhile leaves the old record or the new one.
    pub fn write(&self, lineage: LineageId, node: NodeId, record: &BootRecord) -> Result<()> {
        let name = self.name(lineage, node);
        let draft = format!("{name}.new");
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        let result = (self.open_file(&draft, flags))
            .and_then(|mut file| file.write_all(&encode(record)))
            .and_then(|()| Ok(renameat(&self.folder, &draft, &self.folder, &name)?));
        if result.is_err() {
            // The old record is no longer true.
            unlinkat(&self.folder, &name, AtFlags::empty()).ok();
        }
        Ok(result?)
    }

    fn name(&self, lineage: LineageId, node: NodeId) -> String {
        format!("{}.{lineage}.{node}", self.boot_id)
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(openat(&self.folder, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}

fn ensure_private(file: &File) -> Result<()> {
    let metadata = file.metadata()?;
    ensure!(metadata.uid() == geteuid().as_raw(), "it belongs to another user");
    ensure!(metadata.mode() & 0o022 == 0, "other users can write to it");
    Ok(())
}

fn encode(record: &BootRecord) -> Vec<u8> {
    let json = serde_json::to_vec(record).expect("a record is plain data");
    [MAGIC, &crc_fast::crc32_iscsi(&json).to_le_bytes(), &json].concat()
}

fn decode(bytes: &[u8]) -> Result<BootRecord> {
    let body = bytes.strip_prefix(MAGIC).context("the record is damaged, or of another version")?;
    let (checksum, json) = body.split_first_chunk().context("the record is cut short")?;
    ensure!(u32::from_le_bytes(*checksum) == crc_fast::crc32_iscsi(json), "the record is damaged");
    Ok(serde_json::from_slice(json)?)
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    fn record() -> BootRecord {
        let clock = ClockRecord {
            offset_ms: -7,
            corrected_at_ms: 9,
            guess_ends_at_ms: None,
            agreed_offsets_ms: None,
            time_namespace: String::new(),
        };
        BootRecord { clock: Some(clock) }
    }

    /// Node 2 of lineage 1 has a record there.
    fn folder() -> (tempfile::TempDir, PathBuf, BootRecords) {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("run");
        let records = BootRecords::open(&path).unwrap();
        records.write(LineageId(1), 2, &record()).unwrap();
        (parent, path, records)
    }

    #[test]
    fn a_record_is_for_one_boot_one_lineage_and_one_node() {
        let (_parent, path, _) = folder();
        let mut records = BootRecords::open(&path).unwrap();
        assert_eq!(records.read(LineageId(1), 2).unwrap(), record());
        assert_eq!(records.read(LineageId(1), 3).unwrap(), BootRecord::default());
        assert_eq!(records.read(LineageId(4), 2).unwrap(), BootRecord::default());
        records.boot_id.push('0');
        assert_eq!(records.read(LineageId(1), 2).unwrap(), BootRecord::default());
    }

    #[test]
    fn a_write_that_fails_leaves_no_outdated_record() {
        let (_parent, path, records) = folder();
        fs::create_dir(path.join(records.name(LineageId(1), 2) + ".new")).unwrap();
        assert!(records.write(LineageId(1), 2, &record()).is_err());
        assert_eq!(records.read(LineageId(1), 2).unwrap(), BootRecord::default());
    }

    #[test]
    fn any_damage_is_noticed() {
        let bytes = encode(&record());
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(decode(&damaged).is_err() && decode(&bytes[..index]).is_err(), "at {index}");
        }
    }

    #[test]
    fn version_1_is_read_whatever_fields_it_has_gained() {
        let json =
            br#"{"clock":{"offset_ms":-7,"corrected_at_ms":9,"time_namespace":""},"later":1}"#;
        let checksum = crc_fast::crc32_iscsi(json).to_le_bytes();
        let bytes = [&b"braidstream boot record 1\n"[..], &checksum, json].concat();
        assert_eq!(decode(&bytes).unwrap(), record());
    }

    #[test]
    fn nothing_is_used_that_others_can_write_or_that_is_a_link() {
        let (parent, path, records) = folder();
        symlink(&path, parent.path().join("link")).unwrap();
        assert!(BootRecords::open(&parent.path().join("link")).is_err());
        symlink(records.name(LineageId(1), 2), path.join(records.name(LineageId(1), 3))).unwrap();
        assert!(records.read(LineageId(1), 3).is_err());
        fs::set_permissions(
            path.join(records.name(LineageId(1), 2)),
            Permissions::from_mode(0o620),
        )
        .unwrap();
        assert!(records.read(LineageId(1), 2).is_err());
        fs::set_permissions(&path, Permissions::from_mode(0o1777)).unwrap();
        assert!(BootRecords::open(&path).is_err());
    }

    #[test]
    fn another_users_folder_is_not_used() {
        let (_parent, path, _) = folder();
        // Only root can give a folder away. For anyone else, the root folder is another user's.
        let path = chown(&path, Some(geteuid().as_raw() + 1), None).map_or("/".into(), |()| path);
        let error = BootRecords::open(&path).err().unwrap();
        assert_eq!(error.to_string(), "it belongs to another user");
    }
}
