//! Reads the blocks of many [lookups](Lookup) at once, with no thread that waits for the disk.

use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::Lookup;
use super::cache::BlockAddress;
use super::lookup::{MAX_BLOCK_BYTES, Place};
use crate::aio::{Completion, Context, Request};
use crate::direct_file::{DirectFile, MAX_ALIGNMENT, Medium};
use crate::pending_reads::PendingRead;

/// The kernel may refuse more reads than this at once.
pub const MAX_QUEUED_BLOCKS: usize = 128;
/// A quiet queue keeps this many.
const SPARE_BUFFERS: usize = 32;
/// A shard whose requests wait looks for ended reads about this often, unless it is held up. That is
/// not the disk's fault, so no more of the time between two looks counts.
const LOOK_INTERVAL: Duration = Duration::from_millis(12);

#[repr(align(4096))]
struct Buffer([u8; MAX_BLOCK_BYTES + MAX_ALIGNMENT]);

/// A lookup's number, and that of one of its places.
type Waiter = (usize, usize);

pub struct LookupQueue<T> {
    /// `None` if the kernel has none to give. It comes first, since dropping it ends the kernel's use
    /// of the buffers.
    context: Option<Context>,
    reads: Slab<Read>,
    by_address: HashMap<BlockAddress, usize>,
    /// Each with how many of the reads it waits for.
    lookups: Slab<(T, usize)>,
    spare_buffers: Vec<Box<Buffer>>,
    finished: Vec<T>,
    /// When it last asked the kernel which reads have ended.
    looked_at: Instant,
}

struct Read {
    address: BlockAddress,
    buffer: Box<Buffer>,
    /// Where in that the block will be.
    span: std::ops::Range<usize>,
    waiters: SmallVec<[Waiter; 1]>,
    pending: Arc<PendingRead>,
}

impl<T> Default for LookupQueue<T> {
    fn default() -> Self {
        let (reads, by_address, lookups, spare_buffers, finished) = Default::default();
        let context = Context::new(MAX_QUEUED_BLOCKS).ok();
        let looked_at = Instant::now();
        Self { context, reads, by_address, lookups, spare_buffers, finished, looked_at }
    }
}

impl<T: AsMut<Lookup>> LookupQueue<T> {
    /// A block in the cache, or in a file system in memory, is taken at once. The end of any other's
    /// read rings `bell`, which is an eventfd.
    ///
    /// It seldom waits, but may: for a page that was swapped out, or for where a file is on the disk.
    pub fn start(&mut self, lookups: Vec<T>, bell: BorrowedFd) {
        let (mut requests, mut open_files, mut pending) = (Vec::new(), Vec::new(), None);
        for mut item in lookups {
            let (lookup, id, mut unfinished) = (item.as_mut(), self.lookups.vacant_key(), 0);
            for number in 0..lookup.places.len() {
                let place @ Place { run, .. } = &lookup.places[number];
                if let Some(&read) = self.by_address.get(&place.address()) {
                    self.reads[read].waiters.push((id, number));
                    unfinished += 1;
                    continue;
                }
                let kept = run.files.kept.get(run.layer.file);
                let file = kept.as_ref().and_then(|it| it.file.as_direct().zip(it.medium));
                let Some((file, medium)) = (!lookup.take_cached(number)).then_some(file).flatten()
                else {
                    continue;
                };
                let pending = pending.get_or_insert_with(|| Arc::new(file.begin_read()));
                match medium {
                    Medium::Memory => self.copy(file, lookup, number, pending),
                    Medium::Disk { alignment } => {
                        let (place, waiter) = (&lookup.places[number], (id, number));
                        requests.push(self.prepare(
                            (file, alignment),
                            place,
                            waiter,
                            pending,
                            bell,
                        ));
                        open_files.push(kept);
                        unfinished += 1;
                    }
                }
            }
            match unfinished {
                0 => self.finished.push(item),
                _ => _ = self.lookups.insert((item, unfinished)),
            }
        }
        self.submit(&mut requests);
    }

    /// The lookups that have ended. It never waits.
    pub fn collect(&mut self) -> Vec<T> {
        if let Some(context) = self.context.as_ref().filter(|_| !self.reads.is_empty()) {
            let mut room = [Completion::default(); MAX_QUEUED_BLOCKS];
            let now = Instant::now();
            let last_look = std::mem::replace(&mut self.looked_at, now);
            let ended = context.collect(&mut room);
            let pendings = ended.iter().map(|it| &self.reads[it.tag as usize].pending);
            if let Some(quickest) = pendings.max_by_key(|it| it.began()) {
                let began = quickest.began();
                quickest.note_transfer(began, now.min(last_look.max(began) + LOOK_INTERVAL));
            }
            for &Completion { tag, result, .. } in ended {
                self.finish(tag as usize, result.max(0) as usize);
            }
        }
        if self.reads.is_empty() {
            self.spare_buffers.truncate(SPARE_BUFFERS);
        }
        std::mem::take(&mut self.finished)
    }

    fn take_buffer(&mut self) -> Box<Buffer> {
        self.spare_buffers.pop().unwrap_or_else(|| Box::new(Buffer([0; _])))
    }

    fn copy(
        &mut self,
        file: &DirectFile,
        lookup: &mut Lookup,
        number: usize,
        pending: &PendingRead,
    ) {
        let (mut buffer, part) = (self.take_buffer(), &lookup.places[number].part);
        let record = &mut buffer.0[..(part.end - part.start) as usize];
        let began = Instant::now();
        if file.file.read_exact_at(record, part.start).is_ok() {
            pending.note_transfer(began, Instant::now());
            lookup.take_read(number, record);
        }
        self.spare_buffers.push(buffer);
    }

    fn prepare(
        &mut self,
        (file, alignment): (&DirectFile, usize),
        place: &Place,
        waiter: Waiter,
        pending: &Arc<PendingRead>,
        bell: BorrowedFd,
    ) -> Request {
        let (address, skipped) = (place.address(), place.part.start as usize % alignment);
        let span = skipped..skipped + (place.part.end - place.part.start) as usize;
        let length = span.end.next_multiple_of(alignment);
        let (buffer, waiters, pending) = (self.take_buffer(), [waiter].into(), pending.clone());
        let id = self.reads.insert(Read { address, buffer, span, waiters, pending });
        self.by_address.insert(address, id);
        let source = (file.file.as_fd(), place.part.start - skipped as u64);
        Request::new(id as u64, source, &mut self.reads[id].buffer.0[..length], bell)
    }

    fn submit(&mut self, mut requests: &mut [Request]) {
        while !requests.is_empty() {
            // SAFETY: only `finish` touches a read's buffer, once it has completed or been refused.
            let begun = self.context.as_ref().map_or(0, |it| unsafe { it.submit(requests) });
            if begun == 0 {
                self.finish(requests[0].tag() as usize, 0);
            }
            requests = &mut requests[begun.max(1)..];
        }
    }

    fn finish(&mut self, id: usize, filled: usize) {
        let Read { address, buffer, span, waiters, .. } = self.reads.remove(id);
        self.by_address.remove(&address);
        for (index, (id, number)) in waiters.into_iter().enumerate() {
            let (item, unfinished) = &mut self.lookups[id];
            let lookup = item.as_mut();
            // The second has put the block in the cache.
            if filled >= span.end && !(index > 1 && lookup.take_cached(number)) {
                lookup.take_read(number, &buffer.0[span.clone()]);
            }
            *unfinished -= 1;
            if *unfinished == 0 {
                self.finished.push(self.lookups.remove(id).0);
            }
        }
        self.spare_buffers.push(buffer);
    }
}
