//! Where a shard puts a snapshot for another thread, and the chunks that it reads from it.
//!
//! A snapshot keeps every value that is overwritten before it has been read. So when memory is
//! short, what is unread moves to a file (rule D2).

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use braidstream_replication::Seqno;
use parking_lot::Mutex;

use crate::spool::Spool;
use crate::{Spools, TableSnapshot};

/// A shard reads this many chunks ahead of a stream, unless fewer come to this size.
const CHUNKS_AHEAD: usize = 8;
const BYTES_AHEAD: usize = 1 << 20;
/// A thread that may wait for the disk reads this many in one step.
const CHUNKS_PER_STEP: usize = 4;
/// About what one job moves to a file.
const SPOOL_STEP_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct Frozen(Arc<Shared>);

/// A table's snapshots that may still be read. It keeps none of them alive.
#[derive(Default)]
pub(crate) struct FrozenList(Vec<Weak<Shared>>);

struct Shared {
    /// If not, it is a checkpoint's, which cannot be given up.
    is_for_stream: bool,
    /// Never locked for long, so nobody who asks about the snapshot waits for its table.
    state: Mutex<State>,
    unread: Mutex<Unread>,
}

#[derive(Default)]
struct State {
    since: Option<Seqno>,
    whole_bytes: Option<u64>,
    /// Each with whether more follow.
    chunks: VecDeque<(Vec<u8>, bool)>,
    /// Reads that were asked for, and have yet to be done.
    asked: usize,
    /// No further chunk will be read.
    has_ended: bool,
    reads_disk: bool,
    /// A thread is in [`Frozen::read_asked`], or about to be.
    has_reader: bool,
    /// See [`Read::cores`](crate::Read::cores).
    cores: Option<f64>,
}

/// The spool's chunks come first.
#[derive(Default)]
struct Unread {
    spool: Option<Spool>,
    snapshot: Option<Box<dyn TableSnapshot>>,
    is_being_read: bool,
}

impl Frozen {
    pub fn new(is_for_stream: bool) -> Self {
        let (state, unread) = Default::default();
        Self(Arc::new(Shared { is_for_stream, state, unread }))
    }

    /// `None` is the image of a durable table.
    pub fn fill(&self, snapshot: Option<Box<dyn TableSnapshot>>) {
        let since = snapshot.as_ref().map_or(0, |it| it.since());
        let whole_bytes = snapshot.as_ref().and_then(|it| it.whole_bytes());
        let reads_disk = snapshot.as_ref().is_some_and(|it| it.reads_disk());
        self.0.unread.lock().snapshot = snapshot;
        let mut state = self.0.state.lock();
        (state.since, state.whole_bytes, state.reads_disk) = (Some(since), whole_bytes, reads_disk);
    }

    /// `None` until it is frozen.
    pub fn since(&self) -> Option<Seqno> {
        self.0.state.lock().since
    }

    /// Whether the task that should fill it is gone, as when its table has failed or panicked.
    pub fn is_abandoned(&self) -> bool {
        let state = self.0.state.lock();
        state.since.is_none() && Arc::strong_count(&self.0) == 1
    }

    pub fn whole_bytes(&self) -> Option<u64> {
        self.0.state.lock().whole_bytes
    }

    pub fn release(&self) {
        *self.0.unread.lock() = Unread::default();
    }

    /// Returns whether more follow, or `None` if no chunk was left.
    pub fn encode_chunk(&self, out: &mut Vec<u8>) -> io::Result<Option<bool>> {
        self.0.read(|unread| {
            let has_read = match &mut unread.spool {
                Some(spool) => spool.pop(out)?,
                None => read_snapshot(&mut unread.snapshot, out)?,
            };
            unread.spool.take_if(|spool| spool.is_empty());
            Ok(has_read.then_some(unread.spool.is_some() || unread.snapshot.is_some()))
        })
    }

    /// Whether to have [`read_chunk`](Self::read_chunk) called once more.
    pub fn wants_read(&self) -> bool {
        let mut state = self.0.state.lock();
        let is_wanted = state.chunks.len() + state.asked < CHUNKS_AHEAD && state.has_room();
        state.asked += usize::from(is_wanted);
        is_wanted
    }

    /// Reads a chunk ahead, if there is room. Returns whether its stream should look again.
    pub fn read_chunk(&self) -> io::Result<bool> {
        let (mut chunk, has_room) = (Vec::new(), self.0.state.lock().has_room());
        let has_more = if has_room { self.encode_chunk(&mut chunk)? } else { None };
        let mut state = self.0.state.lock();
        state.asked -= 1;
        state.has_ended |= has_room && has_more != Some(true);
        state.chunks.extend(has_more.map(|has_more| (chunk, has_more)));
        Ok(!state.has_ended || has_more.is_some())
    }

    /// If so, no table thread may read or release it.
    pub fn reads_disk(&self) -> bool {
        self.0.state.lock().reads_disk
    }

    /// Whether to have [`read_asked`](Self::read_asked) called. One thread at a time keeps the chunks
    /// in order.
    pub fn wants_reader(&self) -> bool {
        let mut state = self.0.state.lock();
        state.asked > 0 && !std::mem::replace(&mut state.has_reader, true)
    }

    /// Does a few of the reads that are asked for. Returns whether its stream should look again, and
    /// whether to call this once more.
    pub fn read_asked(&self) -> io::Result<(bool, bool)> {
        let mut has_news = false;
        for _ in 0..CHUNKS_PER_STEP {
            has_news |= self.read_chunk()?;
            let mut state = self.0.state.lock();
            state.has_reader = state.asked > 0;
            if !state.has_reader {
                return Ok((has_news, false));
            }
        }
        Ok((has_news, true))
    }

    pub fn cores(&self) -> Option<f64> {
        self.0.state.lock().cores
    }

    pub fn set_cores(&self, cores: Option<f64>) {
        self.0.state.lock().cores = cores;
    }

    pub fn has_chunk(&self) -> bool {
        !self.0.state.lock().chunks.is_empty()
    }

    /// The first of those that were read ahead, and whether more follow.
    pub fn take_chunk(&self) -> Option<(Vec<u8>, bool)> {
        self.0.state.lock().chunks.pop_front()
    }
}

impl State {
    fn has_room(&self) -> bool {
        let bytes: usize = self.chunks.iter().map(|(chunk, _)| chunk.len()).sum();
        !self.has_ended && bytes < BYTES_AHEAD
    }
}

/// Appends the next chunk, and drops the snapshot after its last. Returns whether there was one.
fn read_snapshot(
    snapshot: &mut Option<Box<dyn TableSnapshot>>,
    out: &mut Vec<u8>,
) -> io::Result<bool> {
    let has_more = snapshot.as_mut().map(|it| it.read_chunk(out)).transpose()?;
    snapshot.take_if(|_| has_more == Some(false));
    Ok(has_more.is_some())
}

impl FrozenList {
    pub fn add(&mut self, frozen: &Frozen) {
        self.0.retain(|earlier| earlier.strong_count() > 0);
        self.0.push(Arc::downgrade(&frozen.0));
    }

    /// Moves a little of a stream's snapshot to a file. Returns whether there was any to move.
    pub fn spool_step(&self, spools: &Spools) -> io::Result<bool> {
        let next = self
            .0
            .iter()
            .filter_map(Weak::upgrade)
            .find(|it| it.is_for_stream && it.unread.lock().snapshot.is_some());
        next.map(|it| it.spool(spools, SPOOL_STEP_BYTES)).transpose().map(|it| it.is_some())
    }

    /// Afterwards no snapshot keeps any of the table in memory.
    pub fn spool_all(&self, spools: &Spools) -> io::Result<()> {
        self.0.iter().filter_map(Weak::upgrade).try_for_each(|it| it.spool(spools, usize::MAX))
    }
}

impl Shared {
    /// A read that panicked may have lost a chunk. The rest is then dropped, so that the snapshot
    /// never seems to be complete.
    fn read<R>(&self, read: impl FnOnce(&mut Unread) -> R) -> R {
        let mut unread = self.unread.lock();
        if unread.is_being_read {
            *unread = Unread::default();
        }
        unread.is_being_read = true;
        let result = read(&mut unread);
        unread.is_being_read = false;
        result
    }

    /// A stream's snapshot that the disk does not take is dropped. Its stream then stalls, and
    /// starts another.
    fn spool(&self, spools: &Spools, max_bytes: usize) -> io::Result<()> {
        self.read(|unread| {
            let result = unread.spool(spools, max_bytes);
            if result.is_err() && self.is_for_stream {
                *unread = Unread::default();
                return Ok(());
            }
            result
        })
    }
}

impl Unread {
    fn spool(&mut self, spools: &Spools, max_bytes: usize) -> io::Result<()> {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes && read_snapshot(&mut self.snapshot, &mut chunk)? {
            let spool = match &mut self.spool {
                Some(spool) => spool,
                none => none.insert(spools.create()?),
            };
            spool.push(&chunk)?;
            // An empty chunk takes time too.
            bytes += chunk.len().max(SPOOL_STEP_BYTES / 64);
            chunk.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use braidstream_replication::Snapshot;

    use super::*;

    const CHUNK_BYTES: usize = SPOOL_STEP_BYTES * 2 / 3;

    /// Chunks that are filled with their numbers. It holds the token for as long as it lives.
    struct Numbers(std::ops::Range<u8>, #[expect(dead_code)] Arc<()>);

    impl Snapshot for Numbers {
        fn since(&self) -> Seqno {
            0
        }

        fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
            out.resize(out.len() + CHUNK_BYTES, self.0.next().unwrap());
            !self.0.is_empty()
        }
    }

    fn freeze(is_for_stream: bool) -> (Frozen, FrozenList, Weak<()>) {
        let (frozen, mut list) = (Frozen::new(is_for_stream), FrozenList::default());
        let token = Arc::new(());
        let table = Arc::downgrade(&token);
        frozen.fill(Some(Box::new(Numbers(0..20, token))));
        list.add(&frozen);
        (frozen, list, table)
    }

    fn read(frozen: &Frozen) -> Option<(u8, bool)> {
        let asked = std::iter::from_fn(|| frozen.wants_read().then_some(())).count();
        (0..asked).for_each(|_| _ = frozen.read_chunk().unwrap());
        assert!(frozen.0.state.lock().chunks.len() <= 2, "it has read too far ahead");
        frozen.take_chunk().map(|(chunk, has_more)| (chunk[0], has_more))
    }

    #[test]
    fn a_snapshot_is_read_in_order_while_it_moves_to_a_file() {
        let (spools, (frozen, list, table)) = (Spools::in_memory(0), freeze(true));
        for number in 0..20 {
            if number > 3 {
                list.spool_step(&spools).unwrap();
            }
            assert_eq!(read(&frozen), Some((number, number < 19)));
            assert!(number < 12 || table.strong_count() == 0);
        }
        assert!(!frozen.wants_read());
    }

    #[test]
    fn a_full_disk_ends_only_a_streams_snapshot() {
        let full = Spools::new(0, || Ok(Cursor::new([0; 100])), || 0);
        let (frozen, list, table) = freeze(true);
        assert_eq!(read(&frozen), Some((0, true)));
        while list.spool_step(&full).unwrap() {}
        assert_eq!(table.strong_count(), 0);
        assert_eq!([read(&frozen), read(&frozen)], [Some((1, true)), None], "it must have no end");

        let (_image, list, _) = freeze(false);
        assert!(!list.spool_step(&full).unwrap());
        assert!(list.spool_all(&full).is_err());
    }
}
