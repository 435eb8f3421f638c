//! Spreads loading over threads: first the layers, a partition at a time, and then the log.
//!
//! The caller's thread only reads the log. Other threads decompress it and sort its entries into
//! lanes, one for each of the threads that replay every nth partition. Within a piece of the log a
//! lane is in order of partition, so that a copy takes many entries while it is in the cache.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::thread::{Scope, ScopedJoinHandle};
use std::{io, thread};

use braidstream_replication::journal::Replay;
use braidstream_replication::prefetch::prefetch_slice;

use super::rebuild::Rebuild;
use super::segments::{Extent, Step, Stretch, read_log};
use super::{Cause, Open, Restore, Source};
use crate::Position;
use crate::frame::{Scanner, Stored};

/// Nothing reads ahead in direct I/O. So while a thread works on a layer, up to two others wait
/// for theirs. This many in all keep a disk busy, and each costs some MiB.
const MAX_WAITING_THREADS: usize = 16;
/// Replaying an entry takes several times as long as decompressing it.
const REPLAYERS_PER_UNPACKER: usize = 4;
/// A piece of the log has about this many transfers.
const TRANSFERS_PER_PIECE: usize = 16;
/// How many the reader may be ahead of a replayer, beside one for each unpacker.
const MAX_QUEUED_PIECES: usize = 2;
/// How far ahead of the entry being replayed its successors are prefetched.
const PREFETCH_ENTRIES: usize = 4;

/// Returns every partition in order.
pub(super) fn rebuild_all<R: Restore>(
    source: &Source,
    threads: usize,
    open: Open<R>,
) -> io::Result<(Vec<Rebuild<R>>, Extent)> {
    let (next, partitions) = (AtomicUsize::new(0), source.options.partitions);
    let load_layers = || {
        let mut scanner = Scanner::new(source.options);
        std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
            .take_while(|&index| index < partitions)
            .map(|index| Ok((index, Rebuild::from_layers(source, &mut scanner, index, open)?)))
            .collect::<io::Result<Vec<_>>>()
    };
    if threads <= 1 {
        return replay_alone(source, load_layers()?.into_iter().map(|(_, it)| it).collect());
    }
    thread::scope(|scope| {
        let count = partitions.min(threads + MAX_WAITING_THREADS.min(2 * threads));
        let loaders: io::Result<Vec<_>> = (0..count).map(|_| spawn(scope, load_layers)).collect();
        let mut rebuilds = Vec::new();
        for loader in loaders? {
            rebuilds.extend(join(loader)?);
        }
        rebuilds.sort_by_key(|(index, _)| *index);
        let mut shares: Vec<_> = (0..threads).map(|_| Vec::new()).collect();
        rebuilds.into_iter().for_each(|(index, rebuild)| shares[index % threads].push(rebuild));
        replay_in_lanes(scope, source, shares)
    })
}

fn spawn<'s, T: Send + 's>(
    scope: &'s Scope<'s, '_>,
    work: impl FnOnce() -> T + Send + 's,
) -> io::Result<ScopedJoinHandle<'s, T>> {
    thread::Builder::new().name("load".into()).spawn_scoped(scope, work)
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a loading thread panicked")
}

pub(super) fn replay_alone<R: Replay>(
    source: &Source,
    mut rebuilds: Vec<Rebuild<R>>,
) -> io::Result<(Vec<Rebuild<R>>, Extent)> {
    let mut buffer = Vec::new();
    let extent = read_log(source, |stretch| {
        stretch.split(rebuilds.len(), &mut buffer, |step| match step {
            Step::Entry { partition, entry, end } => rebuilds[partition].entry(entry, end),
            Step::Gap(gap, cause) => rebuilds.iter_mut().for_each(|it| it.gap(&gap, cause)),
        });
    })?;
    Ok((rebuilds, extent))
}

fn replay_in_lanes<'s, R: Replay>(
    scope: &'s Scope<'s, '_>,
    source: &Source,
    shares: Vec<Vec<Rebuild<R>>>,
) -> io::Result<(Vec<Rebuild<R>>, Extent)> {
    let (lanes, partitions) = (shares.len(), source.options.partitions);
    let resumes = (0..partitions).map(|index| shares[index % lanes][index / lanes].resume);
    let layout = Arc::new(Layout { lanes, resumes: resumes.collect() });
    let unpackers = lanes.div_ceil(REPLAYERS_PER_UNPACKER);
    let (mut to_replayers, mut replayers, mut to_unpackers) = (Vec::new(), Vec::new(), Vec::new());
    for (lane, share) in shares.into_iter().enumerate() {
        let (sender, pieces) = sync_channel(MAX_QUEUED_PIECES + unpackers);
        let layout = Arc::clone(&layout);
        replayers.push(spawn(scope, move || follow(share, lane, &layout, pieces))?);
        to_replayers.push(sender);
    }
    for _ in 0..unpackers {
        let layout = Arc::clone(&layout);
        let (sender, pieces) = sync_channel::<Arc<Piece>>(MAX_QUEUED_PIECES);
        spawn(scope, move || {
            let mut buffer = Vec::new();
            pieces.iter().for_each(|piece| _ = piece.lanes(&layout, &mut buffer));
        })?;
        to_unpackers.push(sender);
    }
    let extent = send_log(source, to_unpackers, to_replayers)?;
    let mut shares: Vec<_> = replayers.into_iter().map(|it| join(it).into_iter()).collect();
    let rebuilds = (0..partitions).filter_map(|index| shares[index % lanes].next());
    Ok((rebuilds.collect(), extent))
}

fn send_log(
    source: &Source,
    unpackers: Vec<SyncSender<Arc<Piece>>>,
    replayers: Vec<SyncSender<Arc<Piece>>>,
) -> io::Result<Extent> {
    let mut unpackers = unpackers.iter().cycle();
    let mut send = |piece| {
        let piece = Arc::new(piece);
        // A thread hangs up only in a panic, which joining it passes on.
        let receivers = unpackers.next().into_iter().chain(&replayers);
        receivers.for_each(|receiver| drop(receiver.send(Arc::clone(&piece))));
    };
    let mut piece = Piece::default();
    let extent = read_log(source, |stretch| {
        piece.push(stretch);
        if piece.payload_bytes >= TRANSFERS_PER_PIECE * source.options.transfer_bytes {
            send(std::mem::take(&mut piece));
        }
    })?;
    send(piece);
    Ok(extent)
}

fn follow<R: Replay>(
    mut share: Vec<Rebuild<R>>,
    lane: usize,
    layout: &Layout,
    pieces: Receiver<Arc<Piece>>,
) -> Vec<Rebuild<R>> {
    let mut buffer = Vec::new();
    for piece in pieces {
        let Lane { steps, entries } = &piece.lanes(layout, &mut buffer)[lane];
        for (index, step) in steps.iter().enumerate() {
            if let Some(LaneStep::Entry { bytes, .. }) = steps.get(index + PREFETCH_ENTRIES) {
                prefetch_slice(&entries[bytes.clone()]);
            }
            match step {
                LaneStep::Entry { place, bytes, end } => {
                    share[*place].entry(&entries[bytes.clone()], *end);
                }
                LaneStep::Gap(gap, cause) => share.iter_mut().for_each(|it| it.gap(gap, *cause)),
            }
        }
    }
    share
}

struct Layout {
    lanes: usize,
    /// For each partition, how much of the log its layers have. That is about half of all entries.
    resumes: Vec<Position>,
}

/// Consecutive stretches of the log.
#[derive(Default)]
struct Piece {
    stretches: Vec<Stretch<Vec<u8>>>,
    payload_bytes: usize,
    /// Filled by the first thread that asks, which is usually an unpacker.
    lanes: OnceLock<Vec<Lane>>,
}

/// One replayer's part of a piece.
#[derive(Default)]
struct Lane {
    steps: Vec<LaneStep>,
    entries: Vec<u8>,
}

enum LaneStep {
    Entry { place: usize, bytes: Range<usize>, end: Position },
    Gap(Range<Position>, Cause),
}

impl Lane {
    /// A gap concerns every partition, so no entry passes one.
    fn sort(&mut self) {
        let place = |step: &LaneStep| match step {
            LaneStep::Entry { place, .. } => Some(*place),
            LaneStep::Gap(..) => None,
        };
        self.steps.split_mut(|it| place(it).is_none()).for_each(|part| part.sort_by_key(place));
    }
}

impl Piece {
    fn push(&mut self, stretch: Stretch<&[u8]>) {
        self.stretches.push(match stretch {
            Stretch::Frame(Stored { position, length, is_compressed, bytes }) => {
                self.payload_bytes += length;
                Stretch::Frame(Stored { position, length, is_compressed, bytes: bytes.to_vec() })
            }
            Stretch::Gap(gap, cause) => Stretch::Gap(gap, cause),
        });
    }

    fn lanes(&self, layout: &Layout, buffer: &mut Vec<u8>) -> &[Lane] {
        let (count, resumes) = (layout.lanes, &layout.resumes);
        self.lanes.get_or_init(|| {
            let mut lanes: Vec<_> = (0..count).map(|_| Lane::default()).collect();
            for stretch in &self.stretches {
                stretch.split(resumes.len(), buffer, |step| match step {
                    Step::Entry { partition, end, .. } if end <= resumes[partition] => {}
                    Step::Entry { partition, entry, end } => {
                        let Lane { steps, entries } = &mut lanes[partition % count];
                        let bytes = entries.len()..entries.len() + entry.len();
                        entries.extend_from_slice(entry);
                        steps.push(LaneStep::Entry { place: partition / count, bytes, end });
                    }
                    Step::Gap(gap, cause) => {
                        lanes
                            .iter_mut()
                            .for_each(|it| it.steps.push(LaneStep::Gap(gap.clone(), cause)));
                    }
                });
            }
            lanes.iter_mut().for_each(Lane::sort);
            lanes
        })
    }
}
