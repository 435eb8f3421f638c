//! Reads every run again and again, so that a bad block is found while the peers still have a good
//! one. A start reads no data block, and a sold seat may not be read for years.

use std::io;
use std::sync::Arc;

use braidstream_replication::journal::Replay;
use braidstream_replication::{Malformed, PartitionId};
use parking_lot::Mutex;

use crate::FileName;
use crate::frame::Scanner;
use crate::layer::LayerReader;
use crate::rounds::Rounds;
use crate::run::Run;
use crate::store::Shared;

pub(crate) struct Scrubber {
    pub shared: Arc<Shared>,
    rounds: Arc<Mutex<Rounds>>,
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
    pub fn new(shared: &Arc<Shared>, rounds: &Arc<Mutex<Rounds>>, partition: usize) -> Self {
        let scanner = Scanner::new(&shared.files.options);
        let (shared, rounds) = (Arc::clone(shared), Arc::clone(rounds));
        Self { shared, rounds, scanner, partition, begun: 0, current: None }
    }

    /// Checks up to about one transfer. It holds no lock meanwhile, since a bad sector may hang.
    pub fn step(&mut self) {
        self.shared.files.cache.trim();
        let Some((run, mut reader)) = self.next() else { return };
        let (files, mut bytes) = (&self.shared.files, 0);
        let has_room = |length| {
            bytes += length;
            bytes < files.options.transfer_bytes as u64 * 7 / 8
        };
        // Only here are restored sectors left out, so that their runs are replaced.
        let is_intact = (files.disk.open_to_read(FileName::Checkpoint(run.layer.file)))
            .and_then(|file| reader.replay(&mut Discard, (&*file, &mut self.scanner), has_room));
        self.scanner.rest();
        match is_intact {
            Ok(true) => self.current = (!reader.is_done()).then_some((run.id(), reader)),
            Ok(false) => _ = run.fail(io::ErrorKind::InvalidData.into()),
            Err(error) => _ = run.fail(error),
        }
        self.shared.state.lock().stats.scrubbed_bytes += bytes;
    }

    fn next(&mut self) -> Option<(Arc<Run>, LayerReader)> {
        let manifest = &self.rounds.lock().catalog.manifest;
        if let Some((id, reader)) = self.current.take()
            && let Some(run) = manifest.slots[self.partition].runs.iter().find(|it| it.id() == id)
        {
            return Some((Arc::clone(run), reader));
        }
        for _ in 0..=manifest.slots.len() {
            let slot = &manifest.slots[self.partition];
            if let Some(run) = slot.runs.get(self.begun).filter(|_| !slot.is_damaged()) {
                self.begun += 1;
                let reader = LayerReader::new(self.partition as PartitionId, run.layer);
                return Some((Arc::clone(run), reader));
            }
            (self.partition, self.begun) = ((self.partition + 1) % manifest.slots.len(), 0);
        }
        None
    }
}
