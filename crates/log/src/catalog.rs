//! Keeps the manifest, and the list of checkpoint files in use, up to date through checkpoints and
//! merges.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;

use crate::intake::Arrived;
use crate::manifest::{Manifest, Slot};
use crate::store::Shared;

pub(crate) struct Catalog {
    shared: Arc<Shared>,
    pub manifest: Manifest,
    /// The length of each checkpoint file that the manifest names.
    pub files: BTreeMap<u64, u64>,
    /// The length of each file that the manifest no longer names, but whose runs a reader still holds.
    superseded: BTreeMap<u64, u64>,
    pub largest_stack_bytes: u64,
}

impl Catalog {
    pub fn open(
        shared: &Arc<Shared>,
        manifest: Manifest,
        files: BTreeMap<u64, u64>,
    ) -> io::Result<Self> {
        let (shared, superseded) = (Arc::clone(shared), BTreeMap::new());
        let mut catalog = Self { shared, manifest, files, superseded, largest_stack_bytes: 0 };
        catalog.review().map(|()| catalog)
    }

    /// Puts the manifest on disk, and then gives the tables of these partitions their new stacks.
    pub fn publish(&mut self, changed: &[PartitionId]) -> io::Result<()> {
        self.manifest.publish(&*self.shared.files.disk, &self.shared.files.options)?;
        changed.iter().for_each(|&partition| self.announce(partition));
        let slots = &self.manifest.slots;
        let is_replayed = |it: &Arrived| {
            it.position.is_none_or(|at| at > slots[usize::from(it.partition)].imaged_at)
        };
        self.shared.state.lock().arrived.retain(is_replayed);
        self.review()
    }

    pub fn announce(&self, partition: PartitionId) {
        if let Some(stack) = self.manifest.slots[usize::from(partition)].stack() {
            self.shared.state.lock().stacks.push_back((partition, stack));
        }
    }

    fn review(&mut self) -> io::Result<()> {
        self.files.append(&mut self.superseded);
        self.files.extend(self.shared.state.lock().received_files.drain(..));
        let mut unnamed = self.files.clone();
        for layer in self.manifest.layers() {
            unnamed.remove(&layer.file);
        }
        self.files.retain(|file, _| !unnamed.contains_key(file));
        self.superseded.extend(unnamed);
        self.shared.wake_merger();

        let slots = &self.manifest.slots;
        self.largest_stack_bytes = slots.iter().map(Slot::stack_bytes).max().unwrap_or(0);
        let depths = slots.iter().map(|slot| slot.runs.len() as u64);
        let (runs, deepest_stack) = (depths.clone().sum(), depths.max().unwrap_or(0));
        let whole_bytes = self.manifest.whole_bytes();
        let index_bytes =
            slots.iter().flat_map(|slot| &slot.runs).map(|run| run.memory_bytes() as u64).sum();
        let mut state = self.shared.state.lock();
        state.stats.index_bytes = index_bytes;
        (state.stats.runs, state.stats.deepest_stack) = (runs, deepest_stack);
        state.peak_data_bytes = state.peak_data_bytes.max(whole_bytes);
        let data_bytes = state.peak_data_bytes.max(self.shared.data_bytes.load(Relaxed));
        state.backlog.note_sizes(self.files.values().sum(), data_bytes);
        drop(state);
        self.retire_unpinned()
    }

    pub fn retire_unpinned(&mut self) -> io::Result<()> {
        self.superseded.extend(self.shared.state.lock().received_files.drain(..));
        let files = &self.shared.files;
        let unkept = self.manifest.fallbacks.kept().next_checkpoint..;
        for (file, length) in self.superseded.extract_if(unkept, |&file, _| !files.is_pinned(file))
        {
            files.retire(file, length);
            self.shared.wake_merger();
        }
        let bytes = self.files.values().chain(self.superseded.values()).sum();
        let mut state = self.shared.state.lock();
        state.stats.checkpoint_bytes = bytes;
        let data_bytes = self.shared.data_bytes.load(Relaxed);
        let spare_bytes = state.space.spare_bytes(bytes, data_bytes, &files.options);
        drop(state);
        files.trim_spares(spare_bytes)
    }
}
