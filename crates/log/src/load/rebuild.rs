//! One partition's way through loading: which entries it takes, and what damage does to it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::journal::{Entry, Replay, Standing, put_entry};
use braidstream_replication::wire::Data;
use braidstream_replication::{Malformed, PartitionId};

use super::past_a_gap::PastAGap;
use super::{Cause, Open, Restore, Source};
use crate::files::is_damage;
use crate::frame::Scanner;
use crate::layer::{Layer, LayerReader, replay_batch};
use crate::manifest::Slot;
use crate::run::Run;
use crate::{FileName, Position};

pub(super) struct Rebuild<R> {
    pub copy: R,
    health: Health,
    /// Entries before this are in the layers, or were given up. It never falls.
    pub resume: Position,
    /// The slot's lost stretches that replay has yet to reach, last first.
    lost_ahead: Vec<Range<Position>>,
    /// Where the last entry that the copy took ends.
    pub last_entry: Position,
    /// For [`Slot::runs`].
    runs: Vec<Arc<Run>>,
    /// Why it has had a stand-in.
    unread: Option<Cause>,
    /// How many of the slot's layers the copy has had, if the next one is damaged.
    pub sound_layers: Option<usize>,
    past_a_gap: Option<Box<PastAGap>>,
    /// The stretches from a gap to a whole snapshot, which the copy has skipped.
    pub bridged: Vec<(Cause, Range<Position>)>,
}

#[derive(Clone, Copy)]
enum Health {
    Intact,
    /// The copy holds what came before this position, and takes nothing more.
    Prefix(Cause, Position),
    Reset(Cause),
}

impl<R: Replay> Rebuild<R> {
    /// `copy` has had the slot's layers.
    pub fn new(copy: R, slot: &Slot) -> Self {
        let lost_ahead = slot.lost.iter().rev().cloned().collect();
        Self {
            copy,
            health: Health::Intact,
            resume: slot.position,
            lost_ahead,
            last_entry: 0,
            runs: Vec::new(),
            unread: None,
            sound_layers: None,
            past_a_gap: None,
            bridged: Vec::new(),
        }
    }

    pub fn from_layers(
        source: &Source,
        scanner: &mut Scanner,
        index: usize,
        open: Open<R>,
    ) -> io::Result<Self>
    where
        R: Restore,
    {
        let depth = source.manifest.slots[index].layers.len();
        Self::from_first_layers(source, scanner, (index, depth), open)
    }

    fn from_first_layers(
        source: &Source,
        scanner: &mut Scanner,
        (index, depth): (usize, usize),
        open: Open<R>,
    ) -> io::Result<Self>
    where
        R: Restore,
    {
        let (partition, slot) = (index as PartitionId, &source.manifest.slots[index]);
        let reset = |name| {
            Ok(Self { health: Health::Reset(Cause::File(name)), ..Self::new(R::default(), slot) })
        };
        if source.manifest_is_lost {
            return reset(FileName::Manifest);
        }
        let is_missing = |layer: &&Layer| !source.checkpoints.contains_key(&layer.file);
        if let Some(layer) = slot.layers.iter().find(is_missing) {
            return reset(FileName::Checkpoint(layer.file));
        }
        let stand_in = || {
            let mut copy = open(partition);
            copy.stand_in();
            Some(copy).filter(R::is_stand_in)
        };
        let (mut copy, runs, mut unread) = match from_runs(source, scanner, partition, open)? {
            Ok((copy, runs)) => (copy, runs, None),
            Err(name) => match stand_in() {
                Some(copy) => (copy, Vec::new(), Some(name)),
                None => return reset(name),
            },
        };
        for (place, layer) in slot.layers.iter().enumerate().take(depth).skip(runs.len()) {
            // Only carried entries can give up the unread copy.
            if copy.is_stand_in() && layer.has_run() {
                continue;
            }
            let name = FileName::Checkpoint(layer.file);
            let (file, mut reader) =
                (source.files.open(layer.file)?, LayerReader::new(partition, *layer));
            let advance = |bytes| {
                source.progress.advance(bytes);
                true
            };
            if !reader.replay(&mut copy, (&*file, scanner), advance)? {
                let can_fall_back = !copy.is_stand_in() && copy.standing().is_some();
                drop(copy);
                if source.files.restore_sector(*layer)? {
                    return Self::from_first_layers(source, scanner, (index, depth), open);
                } else if let Some(batch) = source.manifest.outlines.of_whole(layer) {
                    copy = open(partition);
                    if replay_batch(&mut copy, partition, batch) {
                        continue;
                    }
                } else if place > 0 && !layer.has_run() && can_fall_back {
                    // The copy keeps what came before, as if the log had been damaged there.
                    let mut earlier =
                        Self::from_first_layers(source, scanner, (index, place), open)?;
                    if earlier.cause().is_none() {
                        let unread = (partition, &slot.layers[place..depth]);
                        source.salvage_layers(unread, scanner, &mut earlier.copy)?;
                        let health = Health::Prefix(Cause::File(name), slot.position);
                        return Ok(Self { health, sound_layers: Some(place), ..earlier });
                    } else if earlier.sound_layers.is_some() {
                        return Ok(earlier);
                    }
                }
                let Some(empty) = stand_in() else { return reset(name) };
                (copy, unread) = (empty, Some(name));
                source.salvage_layers((partition, &slot.layers[..=place]), scanner, &mut copy)?;
            }
        }
        Ok(Self { runs, unread: unread.map(Cause::File), ..Self::new(copy, slot) })
    }

    /// Offers an entry of the log that ends at `end`.
    pub fn entry(&mut self, entry: &[u8], end: Position) {
        if !matches!(self.health, Health::Intact) {
            return self.salvage(Some(entry), end);
        }
        self.reach(end - 1);
        if end > self.resume {
            self.replay(entry, end);
        }
    }

    #[inline]
    fn replay(&mut self, entry: &[u8], end: Position) {
        self.last_entry = end;
        if self.copy.replay(entry).is_err() {
            // The refused entry may be half applied, so no prefix can be trusted.
            (self.copy, self.health) = (R::default(), Health::Reset(Cause::Refused));
        }
    }

    /// Notes a stretch of the log that cannot be read.
    pub fn gap(&mut self, gap: &Range<Position>, cause: Cause) {
        if matches!(self.health, Health::Intact) {
            self.reach(gap.start);
            if gap.end > self.resume {
                self.health = Health::Prefix(cause, gap.start.max(self.resume));
            }
        } else {
            self.salvage(None, gap.end);
        }
    }

    fn salvage(&mut self, entry: Option<&[u8]>, end: Position) {
        let (Health::Prefix(cause, from), true) = (self.health, end > self.resume) else { return };
        let was_given_up = self.lost_ahead.iter().any(|lost| lost.start < end && end <= lost.end);
        let past = self.past_a_gap.get_or_insert_default();
        past.salvage(&mut self.copy, entry, was_given_up);
        let usable = entry.filter(|_| !was_given_up && self.sound_layers.is_none());
        if let Some((start, entries)) = past.find_whole_snapshot(&self.copy, usable, end) {
            self.lost_ahead.retain(|lost| lost.start > start);
            self.bridged.push((cause, from..start));
            (self.health, self.resume, self.past_a_gap) = (Health::Intact, start, None);
            self.copy.forget_salvage();
            self.copy.mark_damaged();
            for entry in entries {
                if matches!(self.health, Health::Intact) {
                    self.replay(&entry, end);
                }
            }
        }
    }

    /// Call it once the log has been read.
    pub fn finish_salvage(&mut self) {
        self.past_a_gap.take().into_iter().for_each(|mut it| it.finish(&mut self.copy));
    }

    /// Repeats what earlier loads did about damage that starts at or before a position.
    fn reach(&mut self, position: Position) {
        while let Some(lost) =
            self.lost_ahead.pop_if(|lost| lost.start <= position.max(self.resume))
        {
            self.copy.mark_damaged();
            self.resume = lost.end;
        }
    }

    /// Takes no entry past `end`. Returns where replay would go on, and the stretches left to skip.
    pub fn stop_at(&mut self, end: Position) -> (Position, Vec<Range<Position>>) {
        self.reach(end);
        (self.resume.max(end), self.lost_ahead.iter().rev().cloned().collect())
    }

    /// Call it once the log has been read, which ends at `end`.
    pub fn check_consistency(&mut self, end: Position) {
        self.finish_salvage();
        if matches!(self.health, Health::Intact) {
            self.reach(end);
        }
        if self.copy.is_consistent() {
            return;
        }
        self.copy.stand_in();
        if self.copy.is_stand_in() {
            self.unread = Some(Cause::Inconsistent);
        } else {
            let cause = self.cause().unwrap_or(Cause::Inconsistent);
            (self.copy, self.health) = (R::default(), Health::Reset(cause));
        }
    }

    /// Damage that no entry follows has yet to be marked in the copy.
    pub fn standing(&self) -> Option<Standing> {
        let Standing { end, is_damaged } = self.copy.standing()?;
        Some(Standing { end, is_damaged: is_damaged || !self.lost_ahead.is_empty() })
    }

    pub fn cause(&self) -> Option<Cause> {
        match self.health {
            Health::Intact if self.copy.is_stand_in() => {
                Some(self.unread.unwrap_or(Cause::Refused))
            }
            Health::Intact => None,
            Health::Prefix(cause, _) | Health::Reset(cause) => Some(cause),
        }
    }

    /// Returns the copy, and changes its slot so that later loads rebuild the same one before
    /// they go on with the new run's entries, which start at `end`.
    pub fn finish(mut self, slot: &mut Slot, end: Position, open: impl FnOnce() -> R) -> R {
        slot.is_unread = self.unread.is_some() || self.copy.is_stand_in();
        if !slot.is_unread {
            slot.runs = std::mem::take(&mut self.runs);
            // Only now, or every change that was replayed would count as applied without its block.
            slot.runs.iter().for_each(|run| run.report_lost_index());
        }
        for (_, bridged) in self.bridged {
            slot.lost.retain(|lost| !bridged.contains(&lost.start));
            slot.lost.insert(slot.lost.partition_point(|lost| lost.start < bridged.start), bridged);
        }
        let lost_from = match self.health {
            Health::Intact => return self.copy,
            Health::Prefix(_, from) => {
                slot.layers.truncate(self.sound_layers.unwrap_or(usize::MAX));
                slot.lost.truncate(slot.lost.len() - self.lost_ahead.len());
                from
            }
            Health::Reset(_) => {
                self.copy = open();
                *slot = Slot { position: end, ..Slot::default() };
                end
            }
        };
        slot.lost.push(lost_from..end);
        self.copy.mark_damaged();
        self.copy
    }
}

impl Source<'_> {
    /// Shows a copy what it cannot replay of the layers that hold log (rule D8).
    pub(super) fn salvage_layers(
        &self,
        (partition, layers): (PartitionId, &[Layer]),
        scanner: &mut Scanner,
        copy: &mut impl Replay,
    ) -> io::Result<()> {
        layers.iter().filter(|layer| !layer.has_run()).try_for_each(|&layer| {
            let file = self.files.open(layer.file)?;
            LayerReader::new(partition, layer).salvage(copy, (&*file, scanner))
        })
    }
}

/// What was read, or else the file that is damaged.
type Read<T> = io::Result<Result<T, FileName>>;

/// The copy as its runs that stay on disk leave it, and those runs.
fn from_runs<R: Restore>(
    source: &Source,
    scanner: &mut Scanner,
    partition: PartitionId,
    open: Open<R>,
) -> Read<(R, Vec<Arc<Run>>)> {
    let slot = &source.manifest.slots[usize::from(partition)];
    let opened = match open_runs(source, slot)? {
        Ok(runs) => Slot { runs, ..slot.clone() },
        Err(name) => return Ok(Err(name)),
    };
    let Some(stack) = opened.stack() else { return Ok(Ok((open(partition), Vec::new()))) };
    let top = &*stack.runs()[0];
    let name = FileName::Checkpoint(top.layer.file);
    let mut copy = from_entries_around(source, scanner, (partition, top), open)?;
    if copy.is_none() && source.files.restore_sector(top.layer)? {
        copy = from_entries_around(source, scanner, (partition, top), open)?;
    }
    let Some(mut copy) = copy else { return Ok(Err(name)) };
    Ok(copy.open_stack(stack).map(|()| (copy, opened.runs)).or(Err(name)))
}

/// `None` if they are damaged, and so are their duplicate and any outline.
fn from_entries_around<R: Restore>(
    source: &Source,
    scanner: &mut Scanner,
    (partition, top): (PartitionId, &Run),
    open: Open<R>,
) -> io::Result<Option<R>> {
    let file = source.files.open(top.layer.file)?;
    let begin = || AsWhole { copy: open(partition), partition, batch: Vec::new() };
    let end = |AsWhole { copy, batch, .. }| {
        top.note_entries_around(batch);
        copy
    };
    'layers: for layer in [top.layer].into_iter().chain(top.layer.duplicate()) {
        let mut whole = begin();
        for mut reader in LayerReader::around_run(partition, layer) {
            if !reader.replay(&mut whole, (&*file, scanner), |_| true)? {
                continue 'layers;
            }
        }
        return Ok(Some(end(whole)));
    }
    let outline = source.manifest.outlines.get(&top.layer);
    let Some(batch) = outline.and_then(|it| it.entries) else { return Ok(None) };
    let mut whole = begin();
    Ok(replay_batch(&mut whole, partition, batch).then(|| end(whole)))
}

/// The slot's runs that stay on disk.
fn open_runs(source: &Source, slot: &Slot) -> Read<Vec<Arc<Run>>> {
    let mut runs = Vec::new();
    for &layer in slot.layers.iter().take_while(|layer| layer.has_run()) {
        match Run::open(&source.files, layer, source.manifest.outlines.get(&layer)) {
            Ok(run) if run.footer().stays_on_disk() => runs.push(run),
            Ok(_) => break,
            Err(error) if !is_damage(&error) => return Err(error),
            _ => return Ok(Err(FileName::Checkpoint(layer.file))),
        }
        source.progress.advance(layer.length);
    }
    Ok(Ok(runs))
}

/// Takes the entries around a stack's newest run. The older runs' entries are not replayed, so a
/// delta's must stand for a whole image.
#[derive(Default)]
struct AsWhole<R> {
    copy: R,
    partition: PartitionId,
    /// All that it has taken.
    batch: Vec<u8>,
}

impl<R: Replay> Replay for AsWhole<R> {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        put_entry(&mut self.batch, self.partition, entry);
        let Ok(Entry::Delta { to, history, .. }) = Entry::read(entry) else {
            return self.copy.replay(entry);
        };
        let mut start = Vec::new();
        Entry::Data(Data::SnapshotStart { since: 0, to, history }).put(&mut start);
        self.copy.replay(&start)
    }

    fn mark_damaged(&mut self) {
        self.copy.mark_damaged();
    }
}
