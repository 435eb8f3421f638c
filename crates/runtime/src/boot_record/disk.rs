//! The part of the boot record that shows that the disk has forgotten nothing (rule F9).
//!
//! It changes with every sync, so it has a file of its own, which stays open and is overwritten in
//! place. A [`Slot`] has one writer at a time. A slot has a CRC-32C, the length of its
//! contents in two bytes, and the contents. Numbers are little-endian.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use braidstream_cluster::MAX_PARTITIONS;
use braidstream_config::Config;
use braidstream_log::SyncMark;
use braidstream_node::{Proofs, SetAside};
use rustix::fs::OFlags;

use super::{BootRecords, ensure_private};

const VERSION: u32 = 1;
const SLOT_BYTES: usize = 4096;
const HEADER_BYTES: usize = 6;
const MARK_BYTES: usize = 24;
const _: () = assert!(HEADER_BYTES + MARK_BYTES + MAX_PARTITIONS as usize / 8 <= SLOT_BYTES);

#[derive(Clone, Copy)]
enum Slot {
    Control,
    SyncMark,
    Proofs,
    SetAside,
}

impl Slot {
    fn offset(self) -> u64 {
        self as u64 * SLOT_BYTES as u64
    }
}

#[derive(Default)]
pub struct DiskRecord {
    /// `None` if the file cannot be used. The next process then finds that it was not this one's.
    file: Option<File>,
    /// Is mixed into each checksum, so that a copy of the file is worthless. It may be out of date.
    file_id: u32,
    /// It was emptied, and some slots may never be written again.
    has_failed: AtomicBool,
}

impl DiskRecord {
    /// A failure stops nothing, or any user who fills `/dev/shm` could stop the node.
    ///
    /// A record that was written in another `vm_generation` has come back with a snapshot, and is empty.
    pub fn open(folder: &Path, config: &Config, vm_generation: Option<u64>) -> Self {
        Self::try_open(folder, config, vm_generation).unwrap_or_else(|error| {
            let folder = folder.display();
            tracing::warn!(
                "a restart will count as a reboot, since {folder} cannot be used: {error:#}"
            );
            Self::default()
        })
    }

    fn try_open(folder: &Path, config: &Config, vm_generation: Option<u64>) -> Result<Self> {
        let records = BootRecords::open(folder)?;
        // A drill on the same machine differs from its original only in its addresses.
        let address = crc_fast::crc32_iscsi(config.me().control.to_string().as_bytes());
        let Config { cluster_id, node_id, .. } = config;
        let name = format!("{}.{cluster_id}.{node_id}.{address:08x}.disk", records.boot_id);
        let file = records.open_file(&name, OFlags::RDWR | OFlags::CREATE)?;
        ensure_private(&file)?;
        // What a running process has recorded is not its last word.
        file.try_lock().context("another process of this node has its record")?;
        let metadata = file.metadata()?;
        let created = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let id = format!("{VERSION} {} {}", metadata.ino(), created.unwrap_or_default().as_nanos());
        let id = vm_generation.iter().fold(id, |id, it| format!("{id} {it}"));
        let file_id = crc_fast::crc32_iscsi(id.as_bytes());
        Ok(Self { file: Some(file), file_id, ..Self::default() })
    }

    pub fn is_kept(&self) -> bool {
        self.file.is_some() && !self.has_failed.load(Relaxed)
    }

    pub fn sync_mark(&self) -> Option<SyncMark> {
        decode_mark(&self.read_slot(Slot::SyncMark)?)
    }

    pub fn save_sync_mark(&self, mark: SyncMark) {
        self.write_slot(Slot::SyncMark, encode_mark(mark).as_flattened());
    }

    pub fn set_aside(&self) -> Option<SetAside> {
        let bytes = self.read_slot(Slot::SetAside)?;
        Some(SetAside { last_sync: decode_mark(&bytes)?, current: bytes[MARK_BYTES..].into() })
    }

    pub fn save_set_aside(&self, set_aside: Option<SetAside>) {
        let encode =
            |it: SetAside| [encode_mark(it.last_sync).as_flattened(), &it.current].concat();
        self.write_slot(Slot::SetAside, &set_aside.map(encode).unwrap_or_default());
    }

    pub fn proofs(&self) -> Option<Proofs> {
        let bytes = self.read_slot(Slot::Proofs)?;
        let (log_origin, rest) = bytes.split_first_chunk()?;
        let (succession_origin, bitmap) = rest.split_first_chunk()?;
        Some(Proofs {
            log_origin: u64::from_le_bytes(*log_origin),
            succession_origin: u64::from_le_bytes(*succession_origin),
            bitmap: bitmap.into(),
            idle: Vec::new(),
        })
    }

    pub fn save_proofs(&self, proofs: &Proofs) {
        let origins = [proofs.log_origin, proofs.succession_origin].map(u64::to_le_bytes);
        self.write_slot(Slot::Proofs, &[origins.as_flattened(), &proofs.bitmap].concat());
        if let Some(set_aside) = self.set_aside() {
            self.save_set_aside(set_aside.narrowed(proofs));
        }
    }

    fn read_slot(&self, slot: Slot) -> Option<Vec<u8>> {
        let mut bytes = [0; SLOT_BYTES];
        let found = self.file.as_ref()?.read_at(&mut bytes, slot.offset()).ok()?;
        let (checksum, rest) = bytes[..found].split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let contents = rest.get(..u16::from_le_bytes(*length).into())?;
        (*checksum == self.checksum(contents)).then(|| contents.into())
    }

    fn write_slot(&self, slot: Slot, contents: &[u8]) {
        let Some(file) = &self.file else { return };
        assert!(HEADER_BYTES + contents.len() <= SLOT_BYTES);
        let length = (contents.len() as u16).to_le_bytes();
        let bytes = [&self.checksum(contents)[..], &length, contents].concat();
        if file.write_all_at(&bytes, slot.offset()).is_err() {
            self.has_failed.store(true, Relaxed);
            // The node must not go on beside a record that would vouch for an old disk.
            file.set_len(0).expect("the boot record can be neither written nor emptied");
        }
    }

    fn checksum(&self, contents: &[u8]) -> [u8; 4] {
        (crc_fast::crc32_iscsi(contents) ^ self.file_id).to_le_bytes()
    }
}

fn encode_mark(SyncMark { origin, run, position }: SyncMark) -> [[u8; 8]; 3] {
    [origin, run, position].map(u64::to_le_bytes)
}

fn decode_mark(bytes: &[u8]) -> Option<SyncMark> {
    let [origin, run, position] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    Some(SyncMark { origin, run, position })
}

impl braidstream_control::host::BootRecord for DiskRecord {
    fn read(&self) -> Vec<u8> {
        self.read_slot(Slot::Control).unwrap_or_default()
    }

    fn write(&self, bytes: &[u8]) {
        self.write_slot(Slot::Control, bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use braidstream_config::{Address, ClusterId, Member};
    use tempfile::TempDir;

    use super::*;

    const MARK: SyncMark = SyncMark { origin: 1, run: 2, position: 3 };

    fn open(folder: &TempDir, port: u16) -> DiskRecord {
        open_in_generation(folder, port, 1)
    }

    fn open_in_generation(folder: &TempDir, port: u16, generation: u64) -> DiskRecord {
        let founders = vec![Member::at(0, Address::loopback(port)).unwrap()];
        DiskRecord::open(folder.path(), &Config::new(ClusterId(1), 0, founders), Some(generation))
    }

    fn saved() -> (TempDir, PathBuf) {
        let folder = tempfile::tempdir().unwrap();
        open(&folder, 1).save_sync_mark(MARK);
        let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        (folder, path)
    }

    #[test]
    fn only_the_next_process_at_the_same_address_gets_the_record() {
        let (folder, _) = saved();
        let proofs =
            Proofs { log_origin: 1, succession_origin: 2, bitmap: vec![5; 2048], idle: vec![] };
        let first = open(&folder, 1);
        first.save_proofs(&proofs);
        let clone = open(&folder, 1);
        assert_eq!((clone.sync_mark(), open(&folder, 2).sync_mark()), (None, None));
        clone.save_sync_mark(SyncMark { position: 0, ..MARK });
        drop(first);
        let next = open(&folder, 1);
        assert_eq!((next.sync_mark(), next.proofs()), (Some(MARK), Some(proofs)));
    }

    #[test]
    fn a_restored_copy_of_the_file_proves_nothing() {
        let (folder, path) = saved();
        fs::copy(&path, folder.path().join("copy")).unwrap();
        fs::rename(folder.path().join("copy"), path).unwrap();
        assert_eq!(open(&folder, 1).sync_mark(), None);
    }

    #[test]
    fn a_record_from_before_a_restore_of_the_machine_proves_nothing() {
        let (folder, _) = saved();
        assert_eq!(open_in_generation(&folder, 1, 2).sync_mark(), None);
    }

    #[test]
    fn any_damage_is_noticed() {
        let (folder, path) = saved();
        let bytes = fs::read(&path).unwrap();
        for index in Slot::SyncMark.offset() as usize..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[index] ^= 1;
            for damaged in [&flipped, &bytes[..index]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(open(&folder, 1).sync_mark(), None, "at {index}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "neither written nor emptied")]
    fn a_node_does_not_go_on_beside_an_outdated_record() {
        let (_folder, path) = saved();
        DiskRecord { file: File::open(path).ok(), ..DiskRecord::default() }.save_sync_mark(MARK);
    }
}
