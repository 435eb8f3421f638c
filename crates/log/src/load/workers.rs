//! Spreads loading over threads. Each rebuilds every nth partition, while the caller's thread
//! reads the log once and shows it to all of them.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::{io, thread};

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Replay, entries};

use super::rebuild::Rebuild;
use super::segments::{Extent, Stretch, read_log};
use super::{Cause, Open, Source};
use crate::frame::{Frame, Scanner};
use crate::{Options, Position};

/// How many pieces of log, each about one transfer, the reader may be ahead of a worker.
const MAX_QUEUED_PIECES: usize = 16;

/// Returns every partition in order, and the position at which the next run starts.
pub(super) fn rebuild_all<R: Replay>(
    source: &Source,
    threads: usize,
    open: Open<R>,
) -> io::Result<(Vec<Rebuild<R>>, Extent)> {
    if threads <= 1 {
        let mut share = Share::from_layers(source, 0, 1, open)?;
        let end = read_log(source, |stretch| share.take(stretch))?;
        return Ok((share.rebuilds, end));
    }
    thread::scope(|scope| {
        let (mut senders, mut workers) = (Vec::new(), Vec::new());
        for first in 0..threads {
            let (sender, pieces) = sync_channel(MAX_QUEUED_PIECES);
            let work = move || Ok(Share::from_layers(source, first, threads, open)?.follow(pieces));
            workers.push(thread::Builder::new().name("load".into()).spawn_scoped(scope, work)?);
            senders.push(sender);
        }
        let end = broadcast_log(source, senders)?;
        let mut shares = Vec::new();
        for worker in workers {
            let share: io::Result<_> = worker.join().expect("a loading thread panicked");
            shares.push(share?.into_iter());
        }
        let partitions = 0..source.options.partitions;
        Ok((partitions.filter_map(|index| shares[index % threads].next()).collect(), end))
    })
}

/// A [`Stretch`] that owns its bytes, which may be those of several consecutive frames.
enum Piece {
    Frames(Position, Vec<u8>),
    Gap(std::ops::Range<Position>, Cause),
}

fn broadcast_log(source: &Source, workers: Vec<SyncSender<Arc<Piece>>>) -> io::Result<Extent> {
    let send = |piece| {
        let piece = Arc::new(piece);
        // A worker hangs up only after an error, which joining it returns.
        workers.iter().for_each(|worker| drop(worker.send(Arc::clone(&piece))));
    };
    let (mut start, mut bytes) = (0, Vec::new());
    let transfer_bytes = source.options.transfer_bytes;
    let end = read_log(source, |stretch| match stretch {
        Stretch::Frame(Frame { position, payload }) => {
            if bytes.len() + payload.len() > bytes.capacity() || bytes.is_empty() {
                let next = Vec::with_capacity(transfer_bytes.max(payload.len()));
                send(Piece::Frames(start, std::mem::replace(&mut bytes, next)));
                start = position;
            }
            bytes.extend_from_slice(payload);
        }
        Stretch::Gap(gap, cause) => {
            send(Piece::Frames(start, std::mem::take(&mut bytes)));
            send(Piece::Gap(gap, cause));
        }
    })?;
    send(Piece::Frames(start, bytes));
    Ok(end)
}

/// One thread's partitions.
pub(super) struct Share<R> {
    pub rebuilds: Vec<Rebuild<R>>,
    /// For each partition, its place in `rebuilds` if it is ours. It saves a division per entry.
    places: Vec<Option<u32>>,
}

impl<R: Replay> Share<R> {
    pub fn of_one(partition: PartitionId, rebuild: Rebuild<R>, options: &Options) -> Self {
        let mut places = vec![None; options.partitions];
        places[usize::from(partition)] = Some(0);
        Self { rebuilds: vec![rebuild], places }
    }

    fn from_layers(
        source: &Source,
        first: usize,
        stride: usize,
        open: Open<R>,
    ) -> io::Result<Self> {
        let mut scanner = Scanner::new(source.options);
        let mut share = Self { rebuilds: vec![], places: vec![None; source.options.partitions] };
        for index in (first..source.options.partitions).step_by(stride) {
            share.places[index] = Some(share.rebuilds.len() as u32);
            share.rebuilds.push(Rebuild::from_layers(source, &mut scanner, index, open)?);
        }
        Ok(share)
    }

    fn follow(mut self, pieces: Receiver<Arc<Piece>>) -> Vec<Rebuild<R>> {
        for piece in pieces {
            self.take(match *piece {
                Piece::Frames(position, ref payload) => Stretch::Frame(Frame { position, payload }),
                Piece::Gap(ref gap, cause) => Stretch::Gap(gap.clone(), cause),
            });
        }
        self.rebuilds
    }

    pub fn take(&mut self, stretch: Stretch) {
        let Frame { position, payload } = match stretch {
            Stretch::Frame(frame) => frame,
            Stretch::Gap(gap, cause) => {
                return self.rebuilds.iter_mut().for_each(|rebuild| rebuild.gap(&gap, cause));
            }
        };
        let mut reached = position;
        for entry in entries(payload) {
            let placed = entry
                .ok()
                .and_then(|(id, entry)| Some((*self.places.get(usize::from(id))?, entry)));
            let Some((place, entry)) = placed else {
                let rest = reached..position + payload.len() as u64;
                return self.take(Stretch::Gap(rest, Cause::Refused));
            };
            reached = position + (entry.as_ptr_range().end.addr() - payload.as_ptr().addr()) as u64;
            if let Some(place) = place {
                self.rebuilds[place as usize].entry(entry, reached);
            }
        }
    }
}
