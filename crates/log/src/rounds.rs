//! Checkpoint rounds: when one starts, how it writes its layers, and what it reclaims.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::catalog::Catalog;
use crate::files::Files;
use crate::image_file::ImageWriter;
use crate::layer::Layer;
use crate::load::{Carried, Carry, Scope};
use crate::manifest::{Mark, Slot};
use crate::merges::Replacement;
use crate::plan::plan_round;
use crate::run::{Footer, Run};
use crate::small_changes::left_for_later;
use crate::space::{Space, Supply};
use crate::store::{Request, Shared, Supplied};
use crate::upkeep::QUIET_STEPS;
use crate::{Debt, Disk, FileName, Options, Wanted};

/// A round starts when the log has reached the floor, or the data's size divided by this...
const DATA_PER_LOG: u64 = 16;
/// ...and up to this much more at random, so that nodes under the same load drift apart.
const MAX_JITTER_PERCENT: u64 = 33;
/// Runs on disk make a round wait for at most this many floors, since a restart replays the log.
const MAX_FLOORS_BESIDE_RUNS: u64 = 2;
/// It always waits that long if most of what the last one wrote had deadlines. Such keys are soon
/// replaced, and a longer round writes fewer of them (`journal/folding.md`).
const FLOORS_FOR_SHORT_LIVES: u64 = MAX_FLOORS_BESIDE_RUNS;
const MAX_TRANSFERS_PER_WRITE: usize = 8;
/// A round that is behind asks ahead for one more image for each this many that it writes.
const IMAGES_PER_EXTRA: usize = 64;
/// Only a published run frees memory, so a round's files of runs are this many times smaller than others...
const RUN_FILES_PER_FILE: u64 = 4;
/// ...or this many while memory is short.
const SHORT_FILES_PER_FILE: u64 = 16;
/// But each file costs a whole manifest, so none is cut short below this fraction of the memory limit.
const MEMORY_PER_SHORT_FILE: u64 = 32;
/// While memory or the disk is full the log hardly grows, so waits are counted in steps: this many
/// for a busy copy...
const MAX_STALLS_WHEN_FULL: u32 = 3;
/// ...and this many between rounds that may free some of the disk.
const IDLE_STEPS_WHEN_FULL: u32 = 10;
/// A size that was guessed is counted only after a round. But for the first, that waits this many steps.
const IDLE_STEPS_AFTER_GUESSES: u32 = 150;
/// A quiet node has a round if this fraction of a floor is unwritten, or has been deleted.
const FLOOR_PER_QUIET_ROUND: u64 = 256;
/// A suspended round is tried all the same once its estimate has hardly fallen for this many steps.
const IDLE_STEPS_BEFORE_TRIAL: u32 = 50;

/// The estimate that suspends a round can be far too high. Only writing it shows whether it fits.
#[derive(Default)]
struct Trial {
    first_estimate: u64,
    waited_steps: u32,
}

impl Trial {
    fn is_running(&self) -> bool {
        self.waited_steps >= IDLE_STEPS_BEFORE_TRIAL
    }

    /// A trial takes the log's room for a moment, so deletions that are helping go first.
    fn wait(&mut self, estimate: u64) {
        if self.waited_steps == 0 || estimate < self.first_estimate / 16 * 15 {
            *self = Self { first_estimate: estimate, waited_steps: 0 };
        }
        self.waited_steps += 1;
    }
}

pub(crate) struct Rounds {
    disk: Arc<dyn Disk>,
    options: Options,
    random: Xoshiro256PlusPlus,
    pub catalog: Catalog,
    /// A round is due however short the log is.
    pub is_owed: bool,
    /// How far the log was synced when the last whole round began.
    began_at: Option<u64>,
    /// How many steps have found no round due, or only busy copies left.
    idle_steps: u32,
    /// What was unwritten at the last of those steps, and for how many it has been so.
    unchanged: (u64, u32),
    /// The next round starts at this many full segments.
    segment_limit: u64,
    /// How many more of this round's blocks have a deadline than have none.
    short_lived_lead: i64,
    /// The most data that there has been since the last round began.
    peak_data_bytes: u64,
    /// What `peak_data_bytes` was when the last round began, or the size of the whole images then if
    /// that is more.
    earlier_peak_bytes: u64,
    /// The log's age when the round first had only busy copies left to wait for.
    stalled_at: Option<u64>,
    trial: Trial,
    /// Partitions whose last image no delta can follow.
    owe_whole: BTreeSet<PartitionId>,
    /// How many images this round has yet to write, or `None` between rounds.
    outstanding: Option<usize>,
    /// All its partitions, with any that it leaves for later. The others have no entries in the log
    /// before its cut.
    planned: Vec<PartitionId>,
    /// It [leaves some for later](crate::small_changes), so the log before its cut is still needed.
    is_partial: bool,
    /// For each partition, its [`Shared::logged_bytes`] at its last image.
    imaged_bytes: Vec<u64>,
    writer: ImageWriter,
    /// How much the next write waits for.
    write_bytes: usize,
    /// The layer being written, and what from.
    current: Option<(Layer, Origin)>,
    unpublished: Vec<(PartitionId, Slot)>,
}

#[derive(PartialEq, Eq)]
enum Due {
    ForMemoryAlone,
    Whole,
}

enum Origin {
    Image(Supplied),
    /// With the layers that stay below the new one.
    Log(Request, Slot, Box<Carry>),
}

impl Rounds {
    pub fn new(files: &Arc<Files>, random: Xoshiro256PlusPlus, catalog: Catalog) -> Self {
        let options = files.options;
        let mut rounds = Self {
            disk: Arc::clone(&files.disk),
            options,
            random,
            catalog,
            is_owed: false,
            began_at: None,
            idle_steps: 0,
            unchanged: (0, 0),
            segment_limit: 0,
            short_lived_lead: 0,
            peak_data_bytes: 0,
            earlier_peak_bytes: 0,
            stalled_at: None,
            trial: Trial::default(),
            owe_whole: BTreeSet::new(),
            outstanding: None,
            planned: Vec::new(),
            is_partial: false,
            imaged_bytes: vec![0; options.partitions],
            writer: ImageWriter::new(files),
            write_bytes: options.transfer_bytes,
            current: None,
            unpublished: Vec::new(),
        };
        rounds.draw_segment_limit();
        rounds
    }

    pub fn written_bytes(&self) -> u64 {
        self.writer.written_bytes()
    }

    /// The layers that this round has yet to publish lie on the same runs as the manifest's.
    pub fn note_merged(&mut self, merge: &Replacement) {
        let unpublished = self.unpublished.iter_mut().map(|(partition, slot)| (*partition, slot));
        let carried = match &mut self.current {
            Some((_, Origin::Log(request, below, _))) => Some((request.wanted.partition, below)),
            _ => None,
        };
        let own = unpublished.chain(carried).filter(|(partition, _)| *partition == merge.partition);
        own.for_each(|(_, slot)| merge.apply(slot));
    }

    pub fn step(&mut self, shared: &Shared, space: Space) -> io::Result<bool> {
        let Some(outstanding) = self.outstanding else {
            return Ok(
                self.remove_excess_segment(shared, space)? || self.start_if_due(shared, space)
            );
        };
        if self.is_suspended(shared, space)? || self.is_out_of(space) {
            return self.remove_excess_segment(shared, space);
        }
        if self.writer.unwritten_bytes() >= self.write_bytes {
            return self.write(shared).map(|()| true);
        }
        // A trial must be able to give the log its room back, so it publishes all or nothing.
        let may_publish = !(self.trial.is_running() && self.outgrows(shared, space));
        let frees_memory =
            may_publish && shared.is_memory_short.load(Relaxed) && !self.unpublished.is_empty();
        let file_is_full = self.writer.end().offset >= self.file_bytes(shared, space, frees_memory);
        if self.current.is_none() {
            shared.state.lock().stats.frozen_bytes = 0;
            if outstanding == 0 || (file_is_full && may_publish) {
                return self.publish(shared);
            }
            self.current = self.next_origin(shared)?.map(|origin| (self.writer.end(), origin));
            if let Some((_, Origin::Image(Supplied { image: Some(image), .. }))) = &self.current {
                let bytes = image.whole_bytes().unwrap_or(0);
                shared.state.lock().stats.frozen_bytes = bytes;
            }
            if self.current.is_none() && frees_memory && self.stalled_at.is_some() {
                return self.publish(shared);
            }
        }
        self.encode_some(shared)
    }

    fn file_bytes(&self, shared: &Shared, space: Space, frees_memory: bool) -> u64 {
        let whole = space.file_bytes(&self.options);
        let (usual, limit) = (whole / self.files_per_file(), shared.memory_limit.load(Relaxed));
        let least = if limit < u64::MAX { limit / MEMORY_PER_SHORT_FILE } else { 0 };
        if frees_memory { least.clamp(whole / SHORT_FILES_PER_FILE, usual) } else { usual }.max(1)
    }

    fn files_per_file(&self) -> u64 {
        let has_run = self.unpublished.last().is_some_and(|(_, slot)| !slot.runs.is_empty());
        if has_run { RUN_FILES_PER_FILE } else { 1 }
    }

    fn outgrows(&self, shared: &Shared, space: Space) -> bool {
        let unwritten = shared.unwritten_bytes.load(Relaxed);
        space.is_outgrown_by(unwritten, self.writer.written_bytes(), &self.options)
    }

    fn is_out_of(&self, space: Space) -> bool {
        space.spendable_to_free(&self.options) <= self.writer.unwritten_bytes() as u64
    }

    /// Only deletions or more space can end a round that does not fit, and deletions need the log (rule D3).
    fn is_suspended(&mut self, shared: &Shared, space: Space) -> io::Result<bool> {
        let (unwritten, open) = (shared.unwritten_bytes.load(Relaxed), self.writer.written_bytes());
        let (mut state, options) = (shared.state.lock(), &self.options);
        if state.suspended_at.is_some() {
            self.trial.wait(unwritten);
        }
        let may_fit = |free_then: &mut u64| {
            self.trial.is_running()
                || unwritten <= space.spendable_to_free(options)
                || space.free > *free_then + space.deletion_bytes(options)
                || space.spendable(options) == 0
        };
        state.suspended_at.take_if(may_fit);
        if state.suspended_at.is_none()
            && self.outstanding != Some(0)
            && self.outgrows(shared, space)
            && (!self.trial.is_running() || self.is_out_of(space))
        {
            (state.suspended_at, self.trial) = (Some(space.free + open), Trial::default());
        }
        // Writes wait for a running round, and for some seconds after it. A trial is not worth that.
        let is_doubted =
            self.trial.is_running() && unwritten > space.spendable_to_free(options) + open;
        state.stats.checkpoint_running = state.suspended_at.is_none() && !is_doubted;
        if state.suspended_at.is_none() {
            return Ok(false);
        }
        // The images hold what is about to be deleted, so they are all taken again.
        let mut again = Vec::from_iter(self.unpublished.drain(..).map(|(partition, _)| partition));
        self.outstanding = self.outstanding.map(|count| count + again.len());
        again.extend(self.current.as_ref().map(|(_, origin)| match origin {
            Origin::Image(Supplied { request, .. }) | Origin::Log(request, ..) => {
                request.wanted.partition
            }
        }));
        let has_written = !again.is_empty();
        again.extend(state.supplied.iter().map(|it| it.request.wanted.partition));
        let images = std::mem::take(&mut state.supplied);
        self.owe_whole.extend(&again);
        state.wanted.extend(again.into_iter().map(Request::of_whole_image));
        state.stats.frozen_bytes = 0;
        drop((state, images, self.current.take()));
        if has_written {
            self.writer.abandon()?;
        }
        Ok(true)
    }

    /// Reading the log back is dear, and most copies are busy only for a moment. So one is waited
    /// for until the log has aged by a quarter of a round.
    fn next_origin(&mut self, shared: &Shared) -> io::Result<Option<Origin>> {
        let mut state = shared.state.lock();
        let urgency = shared.stats(&state).debts.checkpoints.urgency();
        state.extra_images = (urgency * (self.planned.len() / IMAGES_PER_EXTRA) as f64) as usize;
        let (age, synced, patience) = (state.age(), state.synced, self.segment_limit / 4);
        let is_ready = |it: &mut Supplied| {
            it.image.as_mut().is_none_or(|image| image.is_ready())
                && (it.is_start.is_none() || it.position <= synced)
        };
        if let Some(index) = state.supplied.iter_mut().position(is_ready) {
            return Ok(state.supplied.remove(index).map(Origin::Image));
        }
        let is_lost = |it: &mut Supplied| {
            // The head may have been about to move when the image came.
            age - it.age > patience.max(1) || it.image.as_ref().is_some_and(|it| it.has_failed())
        };
        if let Some(lost) = state.supplied.pop_front_if(is_lost) {
            drop(state);
            self.owe_whole.insert(lost.request.wanted.partition);
            return self.carry_to_cut(lost.request).map(Some);
        }
        if !state.wanted.is_empty() || state.postponed.is_empty() {
            return Ok(None);
        }
        self.idle_steps += 1;
        let is_full = shared.is_memory_short.load(Relaxed) || shared.disk_room.load(Relaxed) == 0;
        let is_overdue = age - *self.stalled_at.get_or_insert(age) > patience
            || (is_full && self.idle_steps > MAX_STALLS_WHEN_FULL);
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
            true => (Scope::All, self.slot(request).only_runs()),
            false => (Scope::Log, self.slot(request).clone()),
        };
        self.carry(
            request,
            scope,
            below,
            self.catalog.manifest.round_cut.expect("a round is running"),
        )
    }

    fn carry(&self, request: Request, scope: Scope, below: Slot, end: Mark) -> io::Result<Origin> {
        let what = (request.wanted.partition, scope);
        let carry = Carry::new(&*self.disk, &self.options, &self.catalog.manifest, what, end)?;
        Ok(Origin::Log(request, below, Box::new(carry)))
    }

    fn slot(&self, request: Request) -> &Slot {
        &self.catalog.manifest.slots[usize::from(request.wanted.partition)]
    }

    fn draw_segment_limit(&mut self) {
        let (floor, manifest) = (self.options.log_floor_bytes, &self.catalog.manifest);
        let capped = (manifest.whole_bytes() / DATA_PER_LOG).min(MAX_FLOORS_BESIDE_RUNS * floor);
        let is_short_lived = std::mem::take(&mut self.short_lived_lead) > 0;
        let least = floor * if is_short_lived { FLOORS_FOR_SHORT_LIVES } else { 1 };
        let bytes = least.max(capped).max(manifest.loaded_bytes() / DATA_PER_LOG);
        let percent = 100 + self.random.random_range(0..=MAX_JITTER_PERCENT);
        self.segment_limit = (bytes * percent / 100).div_ceil(self.options.segment_bytes).max(1);
    }

    fn due(&mut self, shared: &Shared, head: Mark, space: Space) -> Option<Due> {
        let start = self.catalog.manifest.log_start;
        // A log that compresses well is short, and yet long to replay.
        let uncompressed = (head.position - start.position) / self.options.segment_bytes;
        let is_log_long = (head.segment - start.segment).max(uncompressed) >= self.segment_limit;
        // Deleting much data logs little.
        let data_bytes = shared.data_bytes.load(Relaxed);
        self.peak_data_bytes = self.peak_data_bytes.max(data_bytes);
        let shrinkage = self.peak_data_bytes - data_bytes;
        let has_shrunk = shrinkage > self.options.log_floor_bytes.max(self.peak_data_bytes / 8);
        self.idle_steps = self.idle_steps.saturating_add(1);
        let is_disk_full =
            shared.disk_room.load(Relaxed) == 0 && self.idle_steps > IDLE_STEPS_WHEN_FULL;
        let makes_room = (shared.is_memory_short.load(Relaxed) || is_disk_full)
            && self.began_at < Some(shared.state.lock().synced);
        // A run that has arrived logs little too, and the files that it replaces wait for a round.
        let last_arrival = shared.state.lock().arrived.last().and_then(|it| it.position);
        let has_arrivals = last_arrival > self.began_at && self.idle_steps > IDLE_STEPS_WHEN_FULL;
        let logged = shared.state.lock().synced - self.began_at.unwrap_or(start.position);
        let outweighs_room =
            logged > space.round_bytes(shared.disk_room.load(Relaxed), &self.options);
        // Images save what a bad head held. It can be freed once the next commit has left it.
        let bad_segment = shared.state.lock().bad_segment.filter(|&bad| bad >= start.segment);
        let replaces_damage = bad_segment.is_some_and(|bad| bad < head.segment || logged > 0);
        // A copy with a bad block is busy in the round that this brings. Its repair or removal logs little.
        let has_left_damage = |(slot, last_entry): (&Slot, &AtomicU64)| {
            Some(last_entry.load(Relaxed)) > self.began_at && slot.is_damaged()
        };
        let replaces_run = self.idle_steps > IDLE_STEPS_WHEN_FULL
            && self.catalog.manifest.slots.iter().zip(&shared.last_entry).any(has_left_damage);
        let ends_guesses = shared.files.has_unwritten_guesses.load(Relaxed)
            && self.idle_steps
                > self.began_at.map_or(IDLE_STEPS_WHEN_FULL, |_| IDLE_STEPS_AFTER_GUESSES);
        // Only a round lets go of the newest tombstones, and shows merges which keys are dead.
        let (unwritten, (before, steps)) = (shared.unwritten_bytes.load(Relaxed), self.unchanged);
        self.unchanged = (unwritten, if unwritten == before { steps.saturating_add(1) } else { 0 });
        let least = self.options.log_floor_bytes / FLOOR_PER_QUIET_ROUND;
        let has_leftovers = logged > 0
            && self.idle_steps > QUIET_STEPS
            && ((self.unchanged.1 > QUIET_STEPS && unwritten > least)
                || shrinkage > least.max(self.peak_data_bytes / 2));
        let is_whole = replaces_damage
            || replaces_run
            || has_leftovers
            || ends_guesses
            || is_log_long
            || outweighs_room
            || has_arrivals
            || has_shrunk
            || self.is_owed;
        // A start does not know what each partition had logged before it.
        let may_leave_some = self.began_at.is_some()
            && shared.supply() == Supply::Plentiful
            && !shared.files.has_unwritten_guesses.load(Relaxed);
        match makes_room && !is_whole && may_leave_some {
            true => Some(Due::ForMemoryAlone),
            false => (makes_room || is_whole).then_some(Due::Whole),
        }
    }

    /// Takes the partitions that have little to write out of a round.
    fn leave_some_for_later(
        &self,
        shared: &Shared,
        wanted: &mut Vec<Wanted>,
        arrived: &BTreeSet<usize>,
    ) {
        let logged = |it: &Wanted| {
            let index = usize::from(it.partition);
            shared.logged_bytes[index].load(Relaxed) - self.imaged_bytes[index]
        };
        let may_wait = wanted.iter().filter(|it| {
            let slot = &self.catalog.manifest.slots[usize::from(it.partition)];
            let has_only_runs = !slot.runs.is_empty() && slot.replayed().is_empty();
            has_only_runs
                && !slot.is_damaged()
                && !self.owe_whole.contains(&it.partition)
                && !arrived.contains(&usize::from(it.partition))
        });
        let left = BTreeSet::from_iter(left_for_later(
            may_wait.map(|it| (logged(it), it.partition)).collect(),
            wanted.iter().map(logged).sum(),
            shared.unwritten_bytes.load(Relaxed),
            shared.memory_limit.load(Relaxed),
        ));
        wanted.retain(|it| !left.contains(&it.partition));
    }

    /// Starts a round, or resumes the one that a restart interrupted.
    fn start_if_due(&mut self, shared: &Shared, space: Space) -> bool {
        let (head, resumed) = (shared.state.lock().head, self.catalog.manifest.round_cut);
        let synced = shared.state.lock().synced;
        let due = self.due(shared, head, space);
        let Some(cut) = resumed.or(due.is_some().then_some(head)) else { return false };
        // A resumed round does not repeat the images that it has published.
        let horizon = resumed.map_or(u64::MAX, |cut| cut.position);
        let arrived = BTreeSet::from_iter(
            shared.state.lock().arrived.iter().map(|it| usize::from(it.partition)),
        );
        let mut wanted =
            plan_round(&self.catalog.manifest, &self.catalog.files, &self.options, |index| {
                arrived.contains(&index)
                    || self.catalog.manifest.slots[index].position
                        < horizon.min(shared.last_entry[index].load(Relaxed))
            });
        self.planned = wanted.iter().map(|it| it.partition).collect();
        if due == Some(Due::ForMemoryAlone) && resumed.is_none() {
            self.leave_some_for_later(shared, &mut wanted, &arrived);
        }
        self.is_partial = wanted.len() < self.planned.len();
        (self.catalog.manifest.round_cut, self.outstanding) = (Some(cut), Some(wanted.len()));
        (self.stalled_at, self.idle_steps) = (None, 0);
        if !self.is_partial {
            self.earlier_peak_bytes = self.peak_data_bytes.max(self.catalog.manifest.whole_bytes());
            self.peak_data_bytes = shared.data_bytes.load(Relaxed);
            (self.began_at, self.is_owed) = (resumed.is_none().then_some(synced), false);
            shared.files.has_unwritten_guesses.fetch_and(resumed.is_some(), Relaxed);
        }
        let mut state = shared.state.lock();
        let request = |Wanted { partition, is_whole: merges }| {
            let is_unread = self.catalog.manifest.slots[usize::from(partition)].is_unread;
            let is_whole = merges || is_unread || self.owe_whole.contains(&partition);
            let merges = merges && !is_unread;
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
                layer.level = image.is_delta().then_some(0);
                None
            }
            Origin::Image(_) => None,
            Origin::Log(.., carry) => match carry.step(&shared.files, &self.catalog.manifest)? {
                Carried::Batch(batch) => {
                    return self.writer.put_batch(layer, &batch, false).map(|()| true);
                }
                Carried::Pending => return Ok(true),
                Carried::Done(slot) => Some(slot),
                Carried::Failed => None,
            },
        };
        let entries = self.writer.whole_entries(layer);
        let run = self.writer.end_layer(layer).filter(|run| run.footer().stays_on_disk());
        match (self.current.take().expect("there is a layer"), carried) {
            ((_, Origin::Image(Supplied { request, image: Some(image), .. })), _)
                if image.has_failed()
                    || run.as_ref().is_some_and(|it| self.below(shared, request, it).is_none()) =>
            {
                self.owe_whole.insert(request.wanted.partition);
                self.current = Some((self.writer.end(), self.carry_to_cut(request)?));
            }
            ((layer, Origin::Image(supplied)), _) => {
                self.finish_image(shared, (layer, run), entries, supplied)?
            }
            ((layer, Origin::Log(request, below, _)), Some(Slot { position, lost, .. })) => {
                // A merge counts as an image, so the next waits until the stack has doubled.
                let whole_bytes = match request.merges && below.runs.is_empty() {
                    true => below.layers.iter().chain([&layer]).map(|it| it.raw_bytes).sum(),
                    false => below.whole_bytes,
                };
                self.finish(
                    shared,
                    request,
                    Slot { position, lost, whole_bytes, ..below }.with(layer, None),
                );
            }
            ((_, Origin::Log(Request { wanted, .. }, ..)), None) => {
                // If the damage is in a layer, the log alone can still be carried.
                shared.state.lock().wanted.push_back(Request::of_whole_image(wanted.partition));
                self.stalled_at = None;
            }
        }
        Ok(true)
    }

    /// What a new run lies on. `None` if the store does not have that.
    fn below(&self, shared: &Shared, request: Request, run: &Run) -> Option<Slot> {
        let (Footer { since, table_id, .. }, slot) = (run.footer(), self.slot(request));
        let is_top = |top: &Run| (top.footer().table_id, top.footer().seqno) == (table_id, since);
        if since == 0 {
            return Some(Slot::default());
        } else if slot.runs.last().is_some_and(|top| is_top(top)) {
            return Some(slot.only_runs());
        }
        let state = shared.state.lock();
        let arrived = state.arrived.iter().map(|it| &it.run).find(|run| is_top(run))?;
        Some(Slot::default().with(arrived.layer, Some(Arc::clone(arrived))))
    }

    fn finish_image(
        &mut self,
        shared: &Shared,
        (layer, run): (Layer, Option<Arc<Run>>),
        entries: Option<Arc<[u8]>>,
        supplied: Supplied,
    ) -> io::Result<()> {
        let Supplied { request, image, is_start, position, .. } = supplied;
        let mut slot = Slot { whole_bytes: layer.raw_bytes, ..Slot::default() };
        if let Some(run) = &run {
            slot = self.below(shared, request, run).expect("it was checked");
            let vote = |block| if run.line(block).earliest_deadline.is_some() { 1 } else { -1 };
            self.short_lived_lead += (0..run.block_count()).map(vote).sum::<i64>();
            slot.whole_bytes = image.and_then(|it| it.whole_bytes()).unwrap_or(layer.raw_bytes);
        } else if let Some(delta) = image.filter(|image| image.is_delta()) {
            let below = self.slot(request);
            (slot.layers, slot.runs) = (below.layers.clone(), below.runs.clone());
            slot.small_image.clone_from(&below.small_image);
            slot.whole_bytes = delta.whole_bytes().unwrap_or(below.whole_bytes);
        } else {
            slot.small_image = entries;
        }
        let slot = Slot { position, imaged_at: position, ..slot }.with(layer, run);
        if let Some(is_start) = is_start {
            self.owe_whole.insert(request.wanted.partition);
            let end = Mark { segment: shared.state.lock().head.segment + 1, position };
            let origin = self.carry(request, Scope::Arriving(is_start), slot, end)?;
            self.current = Some((self.writer.end(), origin));
            return Ok(());
        }
        self.owe_whole.remove(&request.wanted.partition);
        self.finish(shared, request, slot);
        Ok(())
    }

    fn finish(&mut self, shared: &Shared, request: Request, slot: Slot) {
        let index = usize::from(request.wanted.partition);
        self.imaged_bytes[index] = shared.logged_bytes[index].load(Relaxed);
        self.unpublished.push((request.wanted.partition, slot));
        self.outstanding = self.outstanding.map(|count| count - 1);
    }

    fn write(&mut self, shared: &Shared) -> io::Result<()> {
        let logged_before = shared.state.lock().stats.log_written_bytes;
        let length = self.writer.write()?;
        let mut state = shared.state.lock();
        let slows_writers = shared.stats(&state).debts.checkpoints > Debt::URGENT;
        let stats = &mut state.stats;
        stats.checkpoint_written_bytes += length;
        // A saturated disk serves writers in turn, so only writes as large as the log's keep up.
        let logged = (stats.log_written_bytes - logged_before) as usize;
        let transfer_bytes = self.options.transfer_bytes;
        let most = MAX_TRANSFERS_PER_WRITE * transfer_bytes;
        // Nothing is encoded during a write, and a small one takes nearly as long as a large one.
        self.write_bytes = if slows_writers { most } else { logged.clamp(transfer_bytes, most) };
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
        // What is left of the round has layers like these. The next round begins with a full file.
        let layer_bytes = self.writer.written_bytes() / self.unpublished.len().max(1) as u64;
        let left = self.outstanding.filter(|&count| count > 0);
        let file_bytes = self.options.checkpoint_file_bytes / self.files_per_file();
        self.writer.expected_bytes =
            left.map_or(file_bytes, |it| file_bytes.min(it as u64 * layer_bytes));
        self.catalog.files.extend(self.writer.close()?);
        let changed = Vec::from_iter(self.unpublished.iter().map(|(partition, _)| *partition));
        for (partition, slot) in self.unpublished.drain(..) {
            self.catalog.manifest.slots[usize::from(partition)] = slot;
        }
        let first_needed = self.first_needed_segment(shared);
        let cut = self.catalog.manifest.round_cut.take_if(|_| self.outstanding == Some(0));
        let start = cut.filter(|_| !self.is_partial).or(first_needed);
        start.inspect(|&start| self.catalog.manifest.start_log_at(start));
        self.catalog.publish(&changed)?;
        if let Some(start) = start {
            self.free_log_before(shared, start)?;
        }
        if cut.is_some() {
            self.end_round(shared);
        }
        Ok(true)
    }

    /// The oldest images are replaced first, so the log is freed as the round proceeds, and its length
    /// stays even. `None` if all of it is still needed.
    fn first_needed_segment(&self, shared: &Shared) -> Option<Mark> {
        let manifest = &self.catalog.manifest;
        let positions = self.planned.iter().map(|&it| manifest.slots[usize::from(it)].position);
        let (needed, cut) = (positions.min()?, manifest.round_cut?);
        let is_passed = |start: &&Mark| start.position <= needed && start.segment <= cut.segment;
        shared.state.lock().segment_starts.iter().rfind(is_passed).copied()
    }

    fn free_log_before(&self, shared: &Shared, start: Mark) -> io::Result<()> {
        let kept = self.catalog.manifest.fallbacks.kept();
        let first = shared.state.lock().first_segment.max(kept.next_segment);
        let freed = self.disk.segments_in(first..start.segment)?;
        let mut state = shared.state.lock();
        state.free_segments.extend(freed);
        state.first_segment = start.segment;
        state.closed_segments = state.closed_segments.split_off(&start.segment);
        state.slack = state.slack.split_off(&start.segment);
        state.segment_starts.retain(|later| later.segment > start.segment);
        Ok(())
    }

    fn end_round(&mut self, shared: &Shared) {
        (self.outstanding, self.trial) = (None, Trial::default());
        self.draw_segment_limit();
        let whole_bytes = self.catalog.manifest.whole_bytes();
        let tolerated = 2 * (whole_bytes + self.options.checkpoint_file_bytes);
        // Merges see to the waste beside runs on disk.
        self.is_owed |= self.catalog.files.values().sum::<u64>() > tolerated
            && self.catalog.manifest.slots.iter().all(|slot| slot.runs.is_empty());
        let mut state = shared.state.lock();
        if !self.is_partial {
            state.peak_data_bytes = self.earlier_peak_bytes.max(whole_bytes);
        }
        state.stats.checkpoints_done += 1;
        state.stats.checkpoint_running = false;
    }

    /// Keeps about as many free segments as the log uses from one round to the next.
    fn remove_excess_segment(&mut self, shared: &Shared, space: Space) -> io::Result<bool> {
        let kept = self.segment_limit + self.segment_limit / 2;
        let mut state = shared.state.lock();
        let has_excess = state.free_segments.len() as u64 > kept
            || space.spendable(&self.options) < space.working_bytes(&self.options) / 2;
        let Some(excess) = state.free_segments.pop_if(|_| has_excess) else { return Ok(false) };
        drop(state);
        self.disk.remove(FileName::Segment(excess)).map(|()| true)
    }
}
