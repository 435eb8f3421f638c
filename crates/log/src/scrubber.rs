//! Reads every run again and again, so that a bad block is found while the peers still have a good
//! one. A start reads no data block, and a sold seat may not be read for years.

use std::io;
use std::sync::Arc;

use braidstream_replication::journal::Replay;
use braidstream_replication::{Malformed, PartitionId};

use crate::FileName;
use crate::frame::Scanner;
use crate::layer::LayerReader;
use crate::manifest::Manifest;
use crate::run::Run;
use crate::store::Shared;

pub(crate) struct Scrubber {
    scanner: Scanner,
    partition: usize,
    /// How many of its runs have been begun, oldest first.
    begun: usize,
    /// With its run's id. It does not hold the run, which would keep a merged file on the disk.
    current: Option<(u64, LayerReader)>,
}

#[derive(Default)]
struct Discard;

impl Replay for Discard {
    fn replay(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }

    fn mark_damaged(&mut self) {}
}

impl Scrubber {
    /// Begin at random, or a node that restarts often would never reach its last partitions.
    pub fn new(shared: &Shared, partition: usize) -> Self {
        Self { scanner: Scanner::new(&shared.files.options), partition, begun: 0, current: None }
    }

    /// Checks up to about one transfer.
    pub fn step(&mut self, shared: &Shared, manifest: &Manifest) {
        let Some((run, mut reader)) = self.next(manifest) else { return };
        let (files, mut bytes) = (&shared.files, 0);
        let has_room = |length| {
            bytes += length;
            bytes < files.options.transfer_bytes as u64 * 7 / 8
        };
        let is_intact = (files.disk.open_to_read(FileName::Checkpoint(run.layer.file)))
            .and_then(|file| reader.replay(&mut Discard, (&*file, &mut self.scanner), has_room));
        match is_intact {
            Ok(true) => self.current = (!reader.is_done()).then_some((run.id(), reader)),
            Ok(false) => _ = run.fail(io::ErrorKind::InvalidData.into()),
            Err(error) => _ = run.fail(error),
        }
        shared.state.lock().stats.scrubbed_bytes += bytes;
    }

    fn next<'m>(&mut self, manifest: &'m Manifest) -> Option<(&'m Arc<Run>, LayerReader)> {
        if let Some((id, reader)) = self.current.take()
            && let Some(run) = manifest.slots[self.partition].runs.iter().find(|it| it.id() == id)
        {
            return Some((run, reader));
        }
        for _ in 0..=manifest.slots.len() {
            let slot = &manifest.slots[self.partition];
            if let Some(run) = slot.runs.get(self.begun).filter(|_| !slot.is_damaged()) {
                self.begun += 1;
                return Some((run, LayerReader::new(self.partition as PartitionId, run.layer)));
            }
            (self.partition, self.begun) = ((self.partition + 1) % manifest.slots.len(), 0);
        }
        None
    }
}
