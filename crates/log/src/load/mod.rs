//! Loading: rebuilds every copy, records any damage, and begins a new run of the log.

mod carry;
mod falling_back;
mod past_a_gap;
mod rebuild;
mod receipts;
mod segments;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use braidstream_replication::journal::Replay;
use braidstream_replication::{Malformed, PartitionId, StoredCopy};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub(crate) use self::carry::{Carried, Carry, Scope};
use self::receipts::WithReceipts;
use self::segments::Extent;
use crate::fallback::{Generation, remove_old_manifests};
use crate::files::Files;
use crate::intake::Arrived;
use crate::log::add_segment;
use crate::manifest::{Manifest, Mark, Run};
use crate::run::Stack;
use crate::store::{Shared, State};
use crate::{Checkpointer, Disk, Error, FileName, Log, Options, Position, Store};

/// A copy that [`load`] can rebuild.
pub trait Restore: Replay {
    /// Takes the runs that [stay on disk](crate::run::Footer::stays_on_disk), after the entries of
    /// an empty snapshot that stands for them. Only a copy whose images have such runs is asked.
    fn open_stack(&mut self, _stack: Stack) -> Result<(), Malformed> {
        Err(Malformed)
    }
}

impl<S: braidstream_replication::State> Restore for StoredCopy<S> {}

/// Everything that [`load`] returns.
pub struct Loaded<R> {
    /// Indexed by partition.
    pub copies: Vec<R>,
    /// What this load found. Copies hit by earlier damage are marked again, but not listed.
    pub damage: Vec<Damage>,
    pub store: Store,
    pub log: Log,
    pub checkpointer: Checkpointer,
    /// Where each earlier run that the manifest still lists has ended.
    pub(crate) run_ends: Vec<(u64, Position)>,
}

/// Copies that lost entries, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub cause: Cause,
    pub partitions: Vec<PartitionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The file is missing or corrupt. For a segment, this is the last one that was read intact
    /// or the first one after it. Copies keep what came before a bad segment or a bad layer that has
    /// no run, and are otherwise reset.
    File(FileName),
    /// The file has a bad block of a run. The copy has lost no entry, and fails until it is rebuilt.
    Run(FileName),
    /// [`Replay::replay`] refused an entry of the log. The copy is reset.
    Refused,
    /// The copy was not [consistent](Replay::is_consistent), and has a stand-in or is reset.
    Inconsistent,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_LISTED: usize = 8;
        match self.cause {
            Cause::File(name @ FileName::Segment(_)) => {
                write!(f, "the log is missing or corrupt in or just after {name}")
            }
            Cause::File(name) | Cause::Run(name) => write!(f, "{name} is missing or corrupt"),
            Cause::Refused => write!(
                f,
                "the log holds entries that cannot be replayed, or names a file that is missing or corrupt"
            ),
            Cause::Inconsistent => {
                write!(f, "the log and the application's own files are of different ages")
            }
        }?;
        let count = self.partitions.len();
        let listed = &self.partitions[..count.min(MAX_LISTED)];
        let more = if count > MAX_LISTED { " and more" } else { "" };
        write!(f, "; partitions affected: {count}, {listed:?}{more}")
    }
}

/// How far a [`load`] on another thread has come.
#[derive(Debug, Default)]
pub struct LoadProgress {
    done: AtomicU64,
    total: AtomicU64,
}

impl LoadProgress {
    pub fn bytes_done(&self) -> u64 {
        self.done.load(Relaxed)
    }

    /// Zero until the manifest has been read.
    pub fn bytes_total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    fn advance(&self, bytes: u64) {
        self.done.fetch_add(bytes, Relaxed);
    }
}

/// The folder as loading found it.
struct Source<'a> {
    disk: &'a dyn Disk,
    files: Arc<Files>,
    options: &'a Options,
    progress: &'a LoadProgress,
    manifest: Manifest,
    manifest_is_lost: bool,
    /// The files that hold one, readable or not.
    manifests: BTreeSet<FileName>,
    generation: Generation,
    /// The length of each file, by number.
    segments: BTreeMap<u64, u64>,
    checkpoints: BTreeMap<u64, u64>,
}

/// Rebuilds every copy on about `threads` cores, or on the caller's thread if that is 1, and opens the store.
///
/// Damage is not an error. It is on disk before this returns, so every later load calls
/// [`Replay::mark_damaged`] at the same point, until the partition has a newer image. But a copy
/// that has a [stand-in](Replay::stand_in) or a [standing](Replay::standing) is tried again, for as
/// long as it has got nothing better. Damage that would prevent that is [an error](Error::Unread).
pub fn load<R: Restore, D: Disk>(
    disk: D,
    options: Options,
    threads: usize,
    progress: &LoadProgress,
) -> Result<Loaded<R>, Error> {
    load_with(disk, options, threads, progress, &|_| R::default())
}

/// What a partition's entries are replayed into.
type Open<'a, R> = &'a (dyn Fn(PartitionId) -> R + Sync);

/// [`load`], for copies that are opened for their partition. One that is reset is opened again.
pub fn load_with<R: Restore, D: Disk>(
    disk: D,
    options: Options,
    threads: usize,
    progress: &LoadProgress,
    open: Open<R>,
) -> Result<Loaded<R>, Error> {
    let disk: Arc<dyn Disk> = Arc::new(disk);
    let open = |files: &Arc<Files>, partition| WithReceipts {
        copy: open(partition),
        files: Some(Arc::clone(files)),
        arrived: Vec::new(),
    };
    let (mut source, rebuilt, Extent { end, used_bytes, segment_starts }) = loop {
        let mut source = Source::survey(&disk, &options, progress)?;
        let open = &|partition| open(&source.files, partition);
        let (mut rebuilt, extent) = workers::rebuild_all(&source, threads, open)?;
        // An error that says nothing about the data must not be recorded as damage.
        source.files.take_damage()?;
        if !source.fall_back(&mut rebuilt, extent.end)? {
            break (source, rebuilt, extent);
        }
    };
    falling_back::ensure_nothing_is_given_up(&rebuilt)?;
    source.set_aside(&rebuilt)?;
    progress.done.store(progress.bytes_total(), Relaxed);
    let Source { files, mut manifest, generation, segments, checkpoints, .. } = source;

    let (mut copies, mut last_entry, mut arrived) = (Vec::new(), Vec::new(), Vec::new());
    let mut damage = BTreeMap::<Cause, Vec<PartitionId>>::new();
    for (index, (mut rebuild, slot)) in rebuilt.into_iter().zip(&mut manifest.slots).enumerate() {
        rebuild.check_consistency(end);
        if let Some(cause) = rebuild.cause().or(rebuild.bridged.last().map(|it| it.0)) {
            damage.entry(cause).or_default().push(index as PartitionId);
        }
        last_entry.push(AtomicU64::new(rebuild.last_entry));
        let (partition, position) = (index as PartitionId, Some(end));
        let finished = rebuild.finish(slot, end, || open(&files, partition));
        for run in slot.runs.iter().filter(|run| run.is_damaged()).take(1) {
            let cause = Cause::Run(FileName::Checkpoint(run.layer.file));
            damage.entry(cause).or_default().push(partition);
        }
        arrived.extend(finished.arrived.into_iter().map(|run| Arrived {
            partition,
            run,
            position,
        }));
        copies.push(finished.copy);
    }
    if !damage.is_empty() {
        // First, because the new run's segments would hide that the last ones are missing.
        manifest.publish(&*disk, &options)?;
    }

    let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let start = Mark { segment: generation.next_segment, position: end };
    let run = Run { start, salt: random.random() };
    let state = begin_run(&*disk, &mut manifest, &segments, run)?;
    manifest.publish(&*disk, &options)?;
    let needs_fallbacks = !manifest.fallbacks.0.is_empty();
    if !needs_fallbacks {
        remove_old_manifests(&*disk)?;
    }
    let shared = Arc::new(Shared::new(
        Arc::clone(&files),
        State { closed_segments: used_bytes, segment_starts, arrived, needs_fallbacks, ..state },
        last_entry,
    ));
    Ok(Loaded {
        copies,
        damage: damage
            .into_iter()
            .map(|(cause, partitions)| Damage { cause, partitions })
            .collect(),
        run_ends: manifest.run_ends().collect(),
        store: Store { shared: Arc::clone(&shared), appended: end, origin: run.salt },
        log: Log::open(Arc::clone(&disk), options, Arc::clone(&shared), run)?,
        checkpointer: Checkpointer::open(shared, random, manifest, checkpoints)?,
    })
}

/// Starts in a new segment and fixes where the last run ended, so that no synced block is
/// rewritten and nothing past a torn frame can come back.
fn begin_run(
    disk: &dyn Disk,
    manifest: &mut Manifest,
    segments: &BTreeMap<u64, u64>,
    run: Run,
) -> io::Result<State> {
    let head @ Mark { segment, position } = run.start;
    if manifest.runs.is_empty() {
        manifest.log_start = run.start;
    }
    manifest.runs.push(run);
    let first_segment = manifest.log_start.segment;
    let mut free_segments: Vec<_> = segments.range(..first_segment).map(|(at, _)| *at).collect();
    let kept = manifest.fallbacks.kept();
    free_segments.retain(|&free| free >= kept.next_segment);
    for segment in [segment, segment + 1] {
        add_segment(disk, segment, free_segments.pop())?;
        // One at a time: the second without the first would look like a missing segment.
        disk.sync_folder()?;
    }
    Ok(State { synced: position, head, first_segment, free_segments, ..State::default() })
}

impl<'a> Source<'a> {
    fn survey(
        disk: &'a Arc<dyn Disk>,
        options: &'a Options,
        progress: &'a LoadProgress,
    ) -> io::Result<Self> {
        // A killed process leaves changes that we can see, and a power loss could still undo.
        disk.sync_found()?;
        let (mut segments, mut checkpoints) = (BTreeMap::new(), BTreeMap::new());
        let (mut manifests, mut was_used) = (BTreeSet::new(), false);
        for (name, length) in disk.list()? {
            match name {
                FileName::ManifestDraft => continue,
                FileName::Manifest | FileName::OldManifest(_) => manifests.extend([name]),
                FileName::Segment(number) => segments.extend([(number, length)]),
                FileName::Checkpoint(number) => checkpoints.extend([(number, length)]),
            }
            was_used |= length > 0 || manifests.contains(&name);
        }
        let read = |name| match manifests.contains(&name) {
            true => Manifest::read(name, &**disk, options),
            false => Ok(None),
        };
        let mut manifest = read(FileName::Manifest)?;
        // That start logged nothing, so this one begins where it did.
        if let Some(generation) = manifest.as_ref().and_then(Manifest::unfinished_generation) {
            manifest = read(generation.manifest())?;
            segments.retain(|&segment, _| segment < generation.next_segment);
        }
        let manifest_is_lost = was_used && manifest.is_none();
        let manifest = manifest.unwrap_or_else(|| Manifest {
            slots: vec![Default::default(); options.partitions],
            ..Manifest::default()
        });
        let log_bytes: u64 = segments.range(manifest.log_start.segment..).map(|(_, at)| at).sum();
        progress.done.store(0, Relaxed);
        let layer_bytes: u64 = manifest.layers().map(|layer| layer.length).sum();
        progress.total.store(layer_bytes + log_bytes, Relaxed);
        let named = manifest.layers().map(|layer| layer.file);
        let next_file = named.chain(checkpoints.keys().copied()).max().map_or(0, |last| last + 1);
        let marks = manifest.runs.iter().map(|run| run.start).chain(manifest.round_cut);
        let named = marks.chain([manifest.log_start]).map(|mark| mark.segment);
        let next_segment = named.chain(segments.keys().copied()).max().unwrap_or_default() + 1;
        let (files, disk) = (Files::new(Arc::clone(disk), *options, next_file), &**disk);
        Ok(Self {
            disk,
            files,
            options,
            progress,
            manifest,
            manifest_is_lost,
            manifests,
            generation: Generation { next_segment, next_checkpoint: next_file },
            segments,
            checkpoints,
        })
    }
}
