//! Looks a request's keys up on disk as soon as it arrives (rule D4).
//!
//! A request waits for the members to tell the time anyway, which takes about as long as a read. So it
//! usually finds its entries at hand, and is evaluated once, in a batch. If a lookup brings nothing, the
//! request asks for its [blocks](crate::reads) as any other work does.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use braidstream_log::run::{self, DataBlock, Entry, Run};
use braidstream_replication::PartitionId;

use crate::reads::Charge;
use crate::{PinBudget, Read, Reads};

/// Takes the keys that a table [finds to be on disk](crate::Table::look_ahead).
#[derive(Default)]
pub struct Wanted(Vec<(usize, u64, run::Lookup)>);

impl Wanted {
    /// The request at this place will read the key, whose newest entry can only be in that block.
    /// `reads` is its table's. Each request's keys must come together.
    pub fn add(&mut self, request: usize, reads: &Reads, block: (&Arc<Run>, usize), key: &[u8]) {
        if self.0.last().is_none_or(|&(last, ..)| last != request) {
            self.0.push((request, reads.id(), run::Lookup::default()));
        }
        self.0.last_mut().expect("it was added").2.add(block.0, block.1, key);
    }

    /// Each with its request's place.
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = (usize, Arc<Found>, run::Lookup)> {
        let lookups = self.0.drain(..).filter(|(.., keys)| keys.block_count() > 0);
        lookups.map(|(request, reads, keys)| {
            let (has_begun, entries) = Default::default();
            (request, Arc::new(Found { reads, has_begun, entries }), keys)
        })
    }
}

/// From [`Next::Lookups`](crate::Next::Lookups).
pub struct Lookup {
    pub(crate) partition: PartitionId,
    pub(crate) keys: run::Lookup,
    pub(crate) purpose: Purpose,
}

pub(crate) enum Purpose {
    Request(Arc<Found>),
    /// It gets the blocks of a small job, which would otherwise take a thread.
    Read(Read),
}

impl AsMut<run::Lookup> for Lookup {
    fn as_mut(&mut self) -> &mut run::Lookup {
        &mut self.keys
    }
}

impl Lookup {
    /// Returns whether anything still waits for it.
    pub(crate) fn begin(&self) -> bool {
        match &self.purpose {
            Purpose::Request(found) => {
                found.has_begun.store(true, Relaxed);
                Arc::strong_count(found) > 1
            }
            Purpose::Read(read) => read.is_wanted(),
        }
    }
}

impl Purpose {
    pub fn into_read(self) -> Option<Read> {
        if let Self::Read(read) = self { Some(read) } else { None }
    }
}

/// What a request keeps of its lookup.
pub(crate) struct Found {
    /// The [id](Reads::id) of the runs that it looks in. Later runs may have newer entries.
    pub reads: u64,
    has_begun: AtomicBool,
    entries: OnceLock<(DataBlock, Charge)>,
}

impl Found {
    pub fn end(&self, entries: DataBlock, budget: &PinBudget) {
        let charge = budget.charge(size_of::<Self>() + entries.memory_bytes());
        _ = self.entries.set((entries, charge));
    }

    /// Its request then waits. One whose lookup has not begun does not, since others' may be in the way.
    #[inline]
    pub fn is_under_way(&self) -> bool {
        !self.has_ended() && self.has_begun.load(Relaxed)
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        self.entries.get().is_some()
    }

    #[inline]
    pub fn entry(&self, key: &[u8]) -> Option<Entry<'_>> {
        let (entries, _) = self.entries.get()?;
        (0..entries.len()).map(|at| entries.entry(at)).find(|entry| entry.key == key)
    }
}
