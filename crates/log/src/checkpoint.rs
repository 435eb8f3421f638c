//! Checkpoint rounds: when one starts, how it writes its layers, and what it reclaims.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::image_file::ImageWriter;
use crate::layer::Layer;
use crate::load::{Carried, Carry, Scope};
use crate::manifest::{Manifest, Mark, Slot};
use crate::plan::plan_round;
use crate::store::{Request, Shared, Supplied};
use crate::{Disk, Error, FileName, Options, Wanted};

/// A round starts when the log has reached the floor, or the data's size divided by this...
const DATA_PER_LOG: u64 = 16;
/// ...and up to this much more at random, so that nodes under the same load drift apart.
const MAX_JITTER_PERCENT: u64 = 33;
const MAX_TRANSFERS_PER_WRITE: usize = 8;

/// Writes images and reclaims the files that they supersede. Its failures stop the log too.
pub struct Checkpointer {
    pub(crate) shared: Arc<Shared>,
    rounds: Rounds,
}

struct Rounds {
    disk: Arc<dyn Disk>,
    pool: Arc<crate::files::Files>,
    options: Options,
    random: Xoshiro256PlusPlus,
    manifest: Manifest,
    /// The length of each published checkpoint file.
    files: BTreeMap<u64, u64>,
    /// The next round starts at this many full segments.
    segment_limit: u64,
    /// The most data that there has been since the last round began.
    peak_data_bytes: u64,
    /// The same as the last round began, or the size of the whole images then if that is more.
    earlier_peak_bytes: u64,
    /// The last round found that most of what the files hold is gone.
    is_wasteful: bool,
    /// The log's age when the round first had only busy copies left to wait for.
    stalled_at: Option<u64>,
    /// Partitions whose last image no delta can follow.
    owe_whole: BTreeSet<PartitionId>,
    /// How many images this round has yet to write, or `None` between rounds.
    outstanding: Option<usize>,
    writer: ImageWriter,
    /// How much the next write waits for.
    write_bytes: usize,
    /// The layer being written, and what from.
    current: Option<(Layer, Origin)>,
    unpublished: Vec<(PartitionId, Slot)>,
}

enum Origin {
    Image(Supplied),
    /// With the layers that stay below the new one.
    Log(Request, Vec<Layer>, Box<Carry>),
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
        let named = manifest.layers().map(|layer| layer.file);
        let next_file = named.chain(files.keys().copied()).max().map_or(0, |last| last + 1);
        let pool = crate::files::Files::new(Arc::clone(&disk), options, false, next_file);
        let mut rounds = Rounds {
            disk,
            options,
            random,
            manifest,
            files,
            segment_limit: 0,
            peak_data_bytes: 0,
            earlier_peak_bytes: 0,
            is_wasteful: false,
            stalled_at: None,
            owe_whole: BTreeSet::new(),
            outstanding: None,
            writer: ImageWriter::new(&pool),
            pool,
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
            self.current = self.next_origin(shared)?.map(|origin| (self.writer.end(), origin));
            shared.state.lock().stats.frozen_bytes = match &self.current {
                Some((_, Origin::Image(Supplied { image: Some(image), .. }))) => {
                    image.whole_bytes().unwrap_or(0)
                }
                _ => 0,
            };
        }
        self.encode_some(shared)
    }

    /// Reading the log back is dear, and most copies are busy only for a moment. So one is waited
    /// for until the log has aged by a quarter of a round.
    fn next_origin(&mut self, shared: &Shared) -> io::Result<Option<Origin>> {
        let mut state = shared.state.lock();
        let (age, synced, patience) = (state.age(), state.synced, self.segment_limit / 4);
        let is_ready = |it: &mut Supplied| {
            it.image.as_mut().is_none_or(|image| image.is_ready())
                && (it.is_start.is_none() || it.position <= synced)
        };
        if let Some(index) = state.supplied.iter_mut().position(is_ready) {
            return Ok(state.supplied.remove(index).map(Origin::Image));
        }
        // The head may have been about to move when the image came.
        if let Some(hung) = state.supplied.pop_front_if(|it| age - it.age > patience.max(1)) {
            drop(state);
            self.owe_whole.insert(hung.request.wanted.partition);
            return self.carry_to_cut(hung.request).map(Some);
        }
        if !state.wanted.is_empty() || state.postponed.is_empty() {
            return Ok(None);
        }
        let is_overdue = age - *self.stalled_at.get_or_insert(age) > patience;
        let carried =
            state.postponed.iter().position(|it| it.is_overdue || (is_overdue && !it.merges));
        let carried = carried.map(|index| state.postponed.remove(index));
        let postponed = std::mem::take(&mut state.postponed);
        state.wanted.extend(postponed.into_iter().map(|it| Request { is_overdue, ..it }));
        drop(state);
        carried.map(|request| self.carry_to_cut(request)).transpose()
    }

    fn carry_to_cut(&self, request: Request) -> io::Result<Origin> {
        let (scope, below) = match request.merges {
            true => (Scope::All, Vec::new()),
            false => (Scope::Log, self.slot(request).layers.clone()),
        };
        self.carry(request, scope, below, self.manifest.round_cut.expect("a round is running"))
    }

    fn carry(
        &self,
        request: Request,
        scope: Scope,
        below: Vec<Layer>,
        end: Mark,
    ) -> io::Result<Origin> {
        let what = (request.wanted.partition, scope);
        let carry = Carry::new(&*self.disk, &self.options, &self.manifest, what, end)?;
        Ok(Origin::Log(request, below, Box::new(carry)))
    }

    fn slot(&self, request: Request) -> &Slot {
        &self.manifest.slots[usize::from(request.wanted.partition)]
    }

    fn draw_segment_limit(&mut self) {
        let bytes = self.options.log_floor_bytes.max(self.manifest.whole_bytes() / DATA_PER_LOG);
        let percent = 100 + self.random.random_range(0..=MAX_JITTER_PERCENT);
        self.segment_limit = (bytes * percent / 100).div_ceil(self.options.segment_bytes).max(1);
    }

    fn is_due(&mut self, shared: &Shared, head: Mark) -> bool {
        let start = self.manifest.log_start;
        // A log that compresses well is short, and yet long to replay.
        let uncompressed = (head.position - start.position) / self.options.segment_bytes;
        let is_log_long = (head.segment - start.segment).max(uncompressed) >= self.segment_limit;
        // Deleting much data logs little.
        let data_bytes = shared.data_bytes.load(Relaxed);
        self.peak_data_bytes = self.peak_data_bytes.max(data_bytes);
        let shrinkage = self.peak_data_bytes - data_bytes;
        let has_shrunk = shrinkage > self.options.log_floor_bytes.max(self.peak_data_bytes / 8);
        is_log_long || has_shrunk || self.is_wasteful
    }

    /// Starts a round, or resumes the one that a restart interrupted.
    fn start_if_due(&mut self, shared: &Shared) -> bool {
        let (head, resumed) = (shared.state.lock().head, self.manifest.round_cut);
        let Some(cut) = resumed.or(self.is_due(shared, head).then_some(head)) else { return false };
        // A resumed round does not repeat the images that it has published.
        let horizon = resumed.map_or(u64::MAX, |cut| cut.position);
        let wanted = plan_round(&self.manifest, &self.files, &self.options, |index| {
            self.manifest.slots[index].position
                < horizon.min(shared.last_entry[index].load(Relaxed))
        });
        (self.manifest.round_cut, self.outstanding) = (Some(cut), Some(wanted.len()));
        self.earlier_peak_bytes = self.peak_data_bytes.max(self.manifest.whole_bytes());
        (self.peak_data_bytes, self.stalled_at) = (shared.data_bytes.load(Relaxed), None);
        let mut state = shared.state.lock();
        let request = |Wanted { partition, is_whole: merges }| {
            let is_whole = merges || self.owe_whole.contains(&partition);
            Request { wanted: Wanted { partition, is_whole }, merges, is_overdue: false }
        };
        state.wanted = wanted.into_iter().map(request).collect();
        state.stats.checkpoint_running = true;
        true
    }

    /// Returns whether there was a layer to work on.
    fn encode_some(&mut self, shared: &Shared) -> io::Result<bool> {
        let Some((layer, origin)) = &mut self.current else { return Ok(false) };
        let carried = match origin {
            Origin::Image(Supplied { request, image: Some(image), .. }) => {
                if self.writer.put_some(layer, request.wanted.partition, &mut **image)? {
                    return Ok(true);
                }
                None
            }
            Origin::Image(_) => None,
            Origin::Log(.., carry) => match carry.step(&*self.disk, &self.manifest)? {
                Carried::Batch(batch) => {
                    return self.writer.put_batch(layer, &batch, false).map(|()| true);
                }
                Carried::Pending => return Ok(true),
                Carried::Done(slot) => Some(slot),
                Carried::Failed => None,
            },
        };
        self.writer.end_layer(layer);
        match (self.current.take().expect("there is a layer"), carried) {
            ((_, Origin::Image(Supplied { request, image: Some(image), .. })), _)
                if image.has_failed() =>
            {
                self.owe_whole.insert(request.wanted.partition);
                self.current = Some((self.writer.end(), self.carry_to_cut(request)?));
            }
            ((layer, Origin::Image(supplied)), _) => self.finish_image(shared, layer, supplied)?,
            ((layer, Origin::Log(request, layers, _)), Some(slot)) => {
                // A merge counts as an image, so the next waits until the stack has doubled.
                let whole_bytes = match request.merges {
                    true => layers.iter().chain([&layer]).map(|it| it.raw_bytes).sum(),
                    false => self.slot(request).whole_bytes,
                };
                self.finish(request, layer, Slot { layers, whole_bytes, ..slot });
            }
            ((_, Origin::Log(Request { wanted, .. }, ..)), None) => {
                // If the damage is in a layer, the log alone can still be carried.
                let wanted = Wanted { is_whole: true, ..wanted };
                let request = Request { wanted, merges: false, is_overdue: false };
                shared.state.lock().wanted.push_back(request);
                self.stalled_at = None;
            }
        }
        Ok(true)
    }

    fn finish_image(
        &mut self,
        shared: &Shared,
        layer: Layer,
        supplied: Supplied,
    ) -> io::Result<()> {
        let Supplied { request, image, is_start, position, .. } = supplied;
        if let Some(is_start) = is_start {
            self.owe_whole.insert(request.wanted.partition);
            let end = Mark { segment: shared.state.lock().head.segment + 1, position };
            let origin = self.carry(request, Scope::Arriving(is_start), vec![layer], end)?;
            self.current = Some((self.writer.end(), origin));
            return Ok(());
        }
        self.owe_whole.remove(&request.wanted.partition);
        let mut slot = Slot { position, whole_bytes: layer.raw_bytes, ..Slot::default() };
        if let Some(delta) = image.filter(|image| image.is_delta()) {
            let below = self.slot(request);
            slot.layers.clone_from(&below.layers);
            slot.whole_bytes = delta.whole_bytes().unwrap_or(below.whole_bytes);
        }
        self.finish(request, layer, slot);
        Ok(())
    }

    fn finish(&mut self, request: Request, top: Layer, mut slot: Slot) {
        slot.layers.extend((top.length > 0).then_some(top));
        self.unpublished.push((request.wanted.partition, slot));
        self.outstanding = self.outstanding.map(|count| count - 1);
    }

    fn write(&mut self, shared: &Shared) -> io::Result<()> {
        let length = self.writer.unwritten_bytes() as u64;
        let logged_before = shared.state.lock().stats.log_written_bytes;
        self.writer.write()?;
        let mut state = shared.state.lock();
        state.spare_file_bytes = self.pool.spare_bytes();
        let stats = &mut state.stats;
        stats.checkpoint_written_bytes += length - self.writer.unwritten_bytes() as u64;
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
        let freed = self.disk.segments_in(first..cut.segment)?;
        let whole_bytes = self.manifest.whole_bytes();
        let tolerated = 2 * (whole_bytes + self.options.checkpoint_file_bytes);
        self.is_wasteful = self.files.values().sum::<u64>() > tolerated;
        let mut state = shared.state.lock();
        state.free_segments.extend(freed);
        state.first_segment = cut.segment;
        state.closed_segments = state.closed_segments.split_off(&cut.segment);
        state.slack = state.slack.split_off(&cut.segment);
        state.peak_data_bytes = self.earlier_peak_bytes.max(whole_bytes);
        state.stats.checkpoints_done += 1;
        state.stats.checkpoint_running = false;
        Ok(())
    }

    fn retire_superseded_files(&mut self, shared: &Shared) -> io::Result<()> {
        let mut superseded = self.files.clone();
        for layer in self.manifest.layers() {
            superseded.remove(&layer.file);
        }
        for (file, length) in superseded {
            self.pool.retire(file, length)?;
            self.files.remove(&file);
        }
        let whole_bytes = self.manifest.whole_bytes();
        let mut state = shared.state.lock();
        state.stats.checkpoint_bytes = self.files.values().sum();
        state.spare_file_bytes = self.pool.spare_bytes();
        state.peak_data_bytes = state.peak_data_bytes.max(whole_bytes);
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
