//! Notices at a start whether the Raft file has all that the last process synced (F9).

use std::io;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};

use crate::Error;
use crate::host::{Disk, Label};
use crate::inheritance::Inheritance;

/// Puts a checksum of the whole file in the boot record before each write returns.
pub struct RecordedDisk {
    disk: Box<dyn Disk>,
    inheritance: Arc<Inheritance>,
    checksum: u64,
}

impl RecordedDisk {
    pub fn new(disk: Box<dyn Disk>, inheritance: Arc<Inheritance>) -> Self {
        Self { disk, inheritance, checksum: 0 }
    }

    fn record(&mut self, checksum: u64) {
        self.checksum = checksum;
        self.inheritance.update(|it| it.raft_file = vec![checksum]);
    }
}

impl Disk for RecordedDisk {
    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        let (frames, recorded) = (self.disk.read()?, self.inheritance.facts().raft_file);
        // The last process may have died between a write and its record.
        let mut is_whole = false;
        for frame in &frames {
            self.checksum = extend(self.checksum, frame);
            is_whole |= recorded.contains(&self.checksum);
        }
        if !is_whole {
            self.inheritance.update(|it| {
                it.recovered = None;
                it.has_gone_back |= !recorded.is_empty();
            });
        }
        Ok(frames)
    }

    fn replace(&mut self, frame: &[u8]) -> io::Result<()> {
        let checksum = extend(0, frame);
        self.inheritance.update(|it| it.raft_file = vec![self.checksum, checksum]);
        self.disk.replace(frame).map(|()| self.record(checksum))
    }

    fn append(&mut self, frame: &[u8]) -> io::Result<()> {
        self.disk.append(frame).map(|()| self.record(extend(self.checksum, frame)))
    }

    fn check(&self) -> io::Result<()> {
        self.disk.check()
    }

    fn label(&self) -> Label {
        self.disk.label()
    }

    fn set_label(&mut self, label: Label) -> io::Result<()> {
        self.disk.set_label(label)
    }
}

fn extend(checksum: u64, frame: &[u8]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&checksum.to_le_bytes());
    digest.update(frame);
    digest.finalize()
}
