//! Checkpoint rounds: when one starts, which images it needs, and what it reclaims.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::image_file::ImageWriter;
use crate::manifest::{Extent, Manifest, Mark, Slot};
use crate::store::{Shared, Supplied};
use crate::{Disk, Error, FileName, Options};

/// A round starts when the log is 1.5 times the size of the images, or the floor, and up to this
/// much more at random, so that nodes under the same load drift apart.
const MAX_JITTER_PERCENT: u64 = 33;
const MAX_TRANSFERS_PER_WRITE: usize = 8;

/// Writes images and reclaims the files that they supersede. Its failures stop the log too.
pub struct Checkpointer {
    pub(crate) shared: Arc<Shared>,
    rounds: Rounds,
}

struct Rounds {
    disk: Arc<dyn Disk>,
    options: Options,
    random: Xoshiro256PlusPlus,
    manifest: Manifest,
    /// The length of each published checkpoint file.
    files: BTreeMap<u64, u64>,
    /// The next round starts at this many full segments.
    segment_limit: u64,
    /// How many images this round has yet to write, or `None` between rounds.
    outstanding: Option<usize>,
    writer: ImageWriter,
    /// How much the next write waits for.
    write_bytes: usize,
    /// The image being written, and where it began.
    current: Option<(Supplied, Extent)>,
    unpublished: Vec<(PartitionId, Slot)>,
}

impl Checkpointer {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        options: Options,
        shared: Arc<Shared>,
        random: Xoshiro256PlusPlus,
        manifest: Manifest,
        files: BTreeMap<u64, u64>,
    ) -> io::Result<Self> {
        let named = manifest.images().map(|image| image.file);
        let next_file = named.chain(files.keys().copied()).max().map_or(0, |last| last + 1);
        let mut rounds = Rounds {
            disk,
            options,
            random,
            manifest,
            files,
            segment_limit: 0,
            outstanding: None,
            writer: ImageWriter::new(options, next_file),
            write_bytes: options.transfer_bytes,
            current: None,
            unpublished: Vec::new(),
        };
        rounds.draw_segment_limit();
        rounds.retire_superseded_files(&shared)?;
        Ok(Self { shared, rounds })
    }

    /// Does a bounded piece of work. Returns `false` if it must wait for the log to grow or sync,
    /// or for an image. Any step may change [`crate::Store::wanted_image`].
    pub fn step(&mut self) -> Result<bool, Error> {
        self.shared.unless_failed(|| self.rounds.step(&self.shared))
    }
}

impl Rounds {
    fn step(&mut self, shared: &Shared) -> io::Result<bool> {
        let Some(outstanding) = self.outstanding else {
            return Ok(self.remove_excess_segment(shared)? || self.start_if_due(shared));
        };
        if self.writer.unwritten_bytes() >= self.write_bytes {
            return self.write(shared).map(|()| true);
        }
        let file_is_full = self.writer.end().offset >= self.options.checkpoint_file_bytes;
        if self.current.is_none() {
            if outstanding == 0 || file_is_full {
                return self.publish(shared);
            }
            let mut state = shared.state.lock();
            let is_ready = |it: &mut Supplied| it.image.as_mut().is_none_or(|it| it.is_ready());
            self.current =
                state.supplied.pop_front_if(is_ready).map(|image| (image, self.writer.end()));
            if self.current.is_none() && state.wanted.is_empty() {
                let postponed = std::mem::take(&mut state.postponed);
                state.wanted.extend(postponed);
            }
        }
        Ok(self.encode_frame())
    }

    fn draw_segment_limit(&mut self) {
        let bytes = self.options.log_floor_bytes.max(self.manifest.image_bytes() * 3 / 2);
        let percent = 100 + self.random.random_range(0..=MAX_JITTER_PERCENT);
        self.segment_limit = (bytes * percent / 100).div_ceil(self.options.segment_bytes).max(1);
    }

    /// Starts a round, or resumes the one that a restart interrupted.
    fn start_if_due(&mut self, shared: &Shared) -> bool {
        let head = shared.state.lock().head;
        let is_due = head.segment - self.manifest.log_start.segment >= self.segment_limit;
        let Some(cut) = self.manifest.round_cut.or(is_due.then_some(head)) else { return false };
        let wanted = self.partitions_to_write(shared, cut);
        (self.manifest.round_cut, self.outstanding) = (Some(cut), Some(wanted.len()));
        let mut state = shared.state.lock();
        state.wanted = wanted.into();
        state.stats.checkpoint_running = true;
        true
    }

    /// Those that need the log before the cut, and idle ones that keep a mostly dead file alive.
    /// They go in file order, so that old files are freed as the round proceeds.
    fn partitions_to_write(&self, shared: &Shared, cut: Mark) -> Vec<PartitionId> {
        let slots = &self.manifest.slots;
        let (mut wanted, idle): (Vec<_>, Vec<_>) = (0..slots.len()).partition(|&index| {
            slots[index].position < cut.position.min(shared.last_entry[index].load(Relaxed))
        });
        let mut live_bytes = BTreeMap::<u64, u64>::new();
        for image in idle.iter().filter_map(|&index| slots[index].image) {
            *live_bytes.entry(image.file).or_default() += image.length;
        }
        let is_sparse = |image: Extent| 2 * live_bytes[&image.file] < self.files[&image.file];
        wanted.extend(idle.into_iter().filter(|&index| slots[index].image.is_some_and(is_sparse)));
        wanted.sort_by_key(|&index| slots[index].image.map(|image| image.file));
        wanted.into_iter().map(|index| index as PartitionId).collect()
    }

    /// Returns whether there was an image to work on.
    fn encode_frame(&mut self) -> bool {
        let Some((Supplied { partition, image, position }, start)) = &mut self.current else {
            return false;
        };
        if !image.as_deref_mut().is_some_and(|image| self.writer.put_frame(*partition, image)) {
            let extent = Extent { length: self.writer.end().offset - start.offset, ..*start };
            let image = image.is_some().then_some(extent);
            self.unpublished.push((*partition, Slot { image, position: *position, lost: vec![] }));
            self.outstanding = self.outstanding.map(|count| count - 1);
            self.current = None;
        }
        true
    }

    fn write(&mut self, shared: &Shared) -> io::Result<()> {
        let length = self.writer.unwritten_bytes() as u64;
        let logged_before = shared.state.lock().stats.log_written_bytes;
        self.writer.write(&*self.disk)?;
        let stats = &mut shared.state.lock().stats;
        stats.checkpoint_written_bytes += length;
        // A saturated disk serves writers in turn, so only writes as large as the log's keep up.
        let logged = (stats.log_written_bytes - logged_before) as usize;
        let transfer_bytes = self.options.transfer_bytes;
        self.write_bytes = logged.clamp(transfer_bytes, MAX_TRANSFERS_PER_WRITE * transfer_bytes);
        Ok(())
    }

    /// Publishes the open file, and ends the round if that was its last. An image ahead of the
    /// synced log waits: after a crash it would show entries that other partitions had lost.
    fn publish(&mut self, shared: &Shared) -> io::Result<bool> {
        let synced = shared.state.lock().synced;
        if self.unpublished.iter().any(|(_, slot)| slot.position > synced) {
            return Ok(false);
        }
        self.write(shared)?;
        self.files.extend(self.writer.close()?);
        for (partition, slot) in self.unpublished.drain(..) {
            self.manifest.slots[usize::from(partition)] = slot;
        }
        let cut = self.manifest.round_cut.take_if(|_| self.outstanding == Some(0));
        if let Some(cut) = cut {
            let begun = self.manifest.runs.partition_point(|run| run.start.segment <= cut.segment);
            self.manifest.runs.drain(..begun.saturating_sub(1));
            self.manifest.log_start = cut;
        }
        self.manifest.publish(&*self.disk, &self.options)?;
        self.retire_superseded_files(shared)?;
        if let Some(cut) = cut {
            self.end_round(shared, cut)?;
        }
        Ok(true)
    }

    fn end_round(&mut self, shared: &Shared, cut: Mark) -> io::Result<()> {
        self.outstanding = None;
        self.draw_segment_limit();
        let first = shared.state.lock().first_segment;
        // Listed, not counted: damage may have taken some.
        let freed = self.disk.list()?.into_iter().filter_map(|(name, _)| match name {
            FileName::Segment(segment) if (first..cut.segment).contains(&segment) => Some(segment),
            _ => None,
        });
        let mut state = shared.state.lock();
        state.free_segments.extend(freed);
        state.first_segment = cut.segment;
        state.stats.checkpoints_done += 1;
        state.stats.checkpoint_running = false;
        Ok(())
    }

    fn retire_superseded_files(&mut self, shared: &Shared) -> io::Result<()> {
        let mut superseded = self.files.clone();
        for image in self.manifest.images() {
            superseded.remove(&image.file);
        }
        for file in superseded.into_keys() {
            self.writer.retire(&*self.disk, file)?;
            self.files.remove(&file);
        }
        shared.state.lock().stats.checkpoint_bytes = self.files.values().sum();
        Ok(())
    }

    /// Keeps about as many free segments as the log uses from one round to the next.
    fn remove_excess_segment(&mut self, shared: &Shared) -> io::Result<bool> {
        let kept = self.segment_limit + self.segment_limit / 2;
        let mut state = shared.state.lock();
        let has_excess = state.free_segments.len() as u64 > kept;
        let Some(excess) = state.free_segments.pop_if(|_| has_excess) else { return Ok(false) };
        drop(state);
        self.disk.remove(FileName::Segment(excess)).map(|()| true)
    }
}
