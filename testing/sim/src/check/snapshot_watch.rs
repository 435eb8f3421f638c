//! Every snapshot that was sent, so that one that resumes on another link can be held against it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use braidstream_replication::wire::{Data, Resume, SnapshotName};

/// Those sent to one process.
#[derive(Default)]
pub struct SnapshotWatch(BTreeMap<SnapshotName, Sent>);

struct Sent {
    start: Data<'static>,
    chunks: Vec<Vec<u8>>,
}

impl SnapshotWatch {
    pub fn note_start(&mut self, name: SnapshotName, start: Data<'static>) {
        self.0.insert(name, Sent { start, chunks: Vec::new() });
    }

    pub fn start_of(&self, name: SnapshotName) -> Result<&Data<'static>> {
        Ok(&self.0.get(&name).context("a snapshot resumes that never started")?.start)
    }

    /// Takes the chunk that follows `at`, or `None` for the end.
    pub fn check_next(&mut self, at: Resume, chunk: Option<&[u8]>) -> Result<()> {
        let chunks = &mut self.0.get_mut(&at.snapshot).context("it never started")?.chunks;
        if at.chunks == chunks.len() as u64 {
            chunks.extend(chunk.map(Vec::from));
            return Ok(());
        }
        let is_repeated =
            chunk.is_some() && chunks.get(at.chunks as usize).map(|it| &it[..]) == chunk;
        ensure!(is_repeated, "a snapshot does not resume with chunk {} (S2)", at.chunks);
        Ok(())
    }
}
