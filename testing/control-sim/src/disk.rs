//! A Raft file and the copies' branches in memory, which can go back to any of their earlier states.

use std::io;
use std::sync::Arc;

use braidstream_cluster::LineageId;
use braidstream_control::Error;
use braidstream_control::host::{Disk, Label};
use braidstream_replication::{Epoch, PartitionId};
use parking_lot::Mutex;

use crate::dice::pick;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    /// Every frame ever written, and whether it began a file.
    frames: Vec<(Vec<u8>, bool)>,
    /// Every branch record ever logged.
    branches: Vec<(PartitionId, Epoch)>,
}

impl MemoryDisk {
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// A copy from an earlier time, often a recent one.
    pub fn old_copy(&self) -> Self {
        let mut contents = self.0.lock().clone();
        lose_end(&mut contents.frames);
        lose_end(&mut contents.branches);
        Self(Arc::new(Mutex::new(contents)))
    }

    /// Leaves the Raft file as it is.
    pub fn take_copies_back(&self) {
        lose_end(&mut self.0.lock().branches);
    }

    /// Whether this id was ever written.
    pub fn mentions(&self, lineage: LineageId) -> bool {
        let id = lineage.to_string().into_bytes();
        let has_id = |frame: &[u8]| {
            let text = zstd::decode_all(frame).expect("a frame is compressed");
            text.windows(id.len()).any(|it| it == id)
        };
        self.0.lock().frames.iter().rev().any(|(frame, _)| has_id(frame))
    }

    pub fn branch(&self, partition: PartitionId) -> Epoch {
        self.0.lock().branches.iter().rfind(|(id, _)| *id == partition).map_or(0, |it| it.1)
    }

    pub fn log_branch(&self, partition: PartitionId, epoch: Epoch) {
        if self.branch(partition) != epoch {
            self.0.lock().branches.push((partition, epoch));
        }
    }
}

fn lose_end<T>(written: &mut Vec<T>) {
    let lost = rand::random_range(0..=pick(&[3, 10, written.len()]));
    written.truncate(written.len().saturating_sub(lost));
}

impl Disk for MemoryDisk {
    /// No data lies beside this file.
    fn label(&self) -> Label {
        Label::default()
    }

    fn set_label(&mut self, _: Label) -> io::Result<()> {
        Ok(())
    }

    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        let frames = &self.0.lock().frames;
        let start = frames.iter().rposition(|&(_, is_first)| is_first).unwrap_or(0);
        Ok(frames[start..].iter().map(|(frame, _)| frame.clone()).collect())
    }

    fn replace(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.lock().frames.push((frame.into(), true));
        Ok(())
    }

    fn append(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.lock().frames.push((frame.into(), false));
        Ok(())
    }

    fn check(&self) -> io::Result<()> {
        Ok(())
    }
}
