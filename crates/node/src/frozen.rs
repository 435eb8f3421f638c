//! Where a shard puts a snapshot for another thread, and the chunks that it reads from it.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use braidstream_replication::Seqno;
use parking_lot::Mutex;

use crate::{Spools, TableSnapshot};

#[derive(Clone, Default)]
pub(crate) struct Frozen(Arc<Shared>);

/// Keeps no snapshot alive.
#[derive(Default)]
pub(crate) struct WeakFrozen(Weak<Shared>);

#[derive(Default)]
struct Shared {
    /// Never locked for long, so nobody who asks about the snapshot waits for its table.
    state: Mutex<State>,
    /// `None` until it is frozen, and once its last chunk has been read.
    snapshot: Mutex<Option<Box<dyn TableSnapshot>>>,
}

#[derive(Default)]
struct State {
    since: Option<Seqno>,
    whole_bytes: Option<u64>,
    /// Each with whether more follow.
    chunks: VecDeque<(Vec<u8>, bool)>,
}

impl Frozen {
    /// `None` is the image of a durable table.
    pub fn fill(&self, snapshot: Option<Box<dyn TableSnapshot>>) {
        let since = snapshot.as_ref().map_or(0, |it| it.since());
        let whole_bytes = snapshot.as_ref().and_then(|it| it.whole_bytes());
        *self.0.snapshot.lock() = snapshot;
        let mut state = self.0.state.lock();
        (state.since, state.whole_bytes) = (Some(since), whole_bytes);
    }

    pub fn downgrade(&self) -> WeakFrozen {
        WeakFrozen(Arc::downgrade(&self.0))
    }

    /// `None` until it is frozen.
    pub fn since(&self) -> Option<Seqno> {
        self.0.state.lock().since
    }

    pub fn whole_bytes(&self) -> Option<u64> {
        self.0.state.lock().whole_bytes
    }

    pub fn release(&self) {
        *self.0.snapshot.lock() = None;
    }

    /// Returns whether more follow, or `None` if no chunk was left.
    pub fn encode_chunk(&self, out: &mut Vec<u8>) -> io::Result<Option<bool>> {
        let mut snapshot = self.0.snapshot.lock();
        let has_more = snapshot.as_mut().map(|it| it.read_chunk(out)).transpose()?;
        snapshot.take_if(|_| has_more == Some(false));
        Ok(has_more)
    }

    /// Reads a chunk ahead. Returns whether there was one left.
    pub fn read_chunk(&self) -> io::Result<bool> {
        let mut chunk = Vec::new();
        let Some(has_more) = self.encode_chunk(&mut chunk)? else { return Ok(false) };
        self.0.state.lock().chunks.push_back((chunk, has_more));
        Ok(true)
    }

    pub fn has_chunk(&self) -> bool {
        !self.0.state.lock().chunks.is_empty()
    }

    /// The first of those that were read ahead, and whether more follow.
    pub fn take_chunk(&self) -> Option<(Vec<u8>, bool)> {
        self.0.state.lock().chunks.pop_front()
    }
}

impl WeakFrozen {
    /// Moves what is unread to a file, so that it keeps none of its table in memory.
    pub fn spool(&self, spools: &Spools) -> io::Result<()> {
        let Some(shared) = self.0.upgrade() else { return Ok(()) };
        let Some(snapshot) = &mut *shared.snapshot.lock() else { return Ok(()) };
        let (mut spool, mut chunk, mut has_more) = (spools.create()?, Vec::new(), true);
        while has_more {
            chunk.clear();
            has_more = snapshot.read_chunk(&mut chunk)?;
            spool.push(&chunk)?;
        }
        *snapshot = Box::new(spool.into_snapshot(snapshot.since())?);
        Ok(())
    }
}
