//! A snapshot that is arriving. It fills a *successor*: the new table that will replace the
//! partition's.
//!
//! The old table must stay whole until the snapshot has ended (rule S3), but memory may have no room
//! for two (rule D2). So only the start of a large snapshot is absorbed as it arrives. The rest waits
//! in a file, and is absorbed in the step that drops the old table.

use std::io::{self, ErrorKind};

use braidstream_replication::Seqno;

use crate::spool::Spool;
use crate::{Spools, Table};

/// Beyond the floor, chunks are absorbed beside a table until they are this fraction of its size.
const TABLE_BYTES_PER_BYTE_BESIDE: u64 = 32;
/// A snapshot that is as large as its table stops at most this often for a compaction.
const MAX_COMPACTIONS: u64 = 8;

pub(crate) struct Arrival {
    /// The bytes of chunks that may still be absorbed at once.
    room: u64,
    spools: Spools,
    spool: Option<Spool>,
}

impl Arrival {
    pub fn beside(old: &impl Table, spools: &Spools) -> Self {
        let room = match old.memory_bytes() {
            bytes if bytes <= spools.floor_bytes => u64::MAX,
            bytes => spools.floor_bytes + bytes / TABLE_BYTES_PER_BYTE_BESIDE,
        };
        Self { room, spools: spools.clone(), spool: None }
    }

    /// A table that has failed cannot be asked for its size, so it is taken to be large.
    pub fn in_place_of_failed(spools: &Spools) -> Self {
        Self { room: spools.floor_bytes, spools: spools.clone(), spool: None }
    }

    /// [`ErrorKind::InvalidData`] means that the chunk is bad.
    pub fn take<T: Table>(&mut self, successor: &mut T, chunk: &[u8]) -> io::Result<()> {
        self.room = self.room.saturating_sub(chunk.len() as u64);
        let can_wait = self.room == 0 && !T::IS_DURABLE && T::is_valid_chunk(chunk);
        match (&mut self.spool, can_wait) {
            (None, false) => successor.absorb(chunk),
            (None, true) => self.spool.insert(self.spools.create()?).push(chunk),
            (Some(spool), true) => spool.push(chunk),
            (Some(_), false) => Err(ErrorKind::InvalidData.into()),
        }
    }

    pub fn has_spooled(&self) -> bool {
        self.spool.is_some()
    }

    /// Puts `successor` in the place of `table`, which an error leaves unfit for use.
    pub fn install<T: Table>(
        self,
        mut successor: T,
        table: &mut T,
        seqno: Seqno,
    ) -> io::Result<()> {
        let Some(mut spool) = self.spool else {
            return successor.install(seqno).map(|()| *table = successor);
        };
        *table = successor;
        let mut chunk = Vec::new();
        let (mut absorbed, mut excess) = (0, (self.spools.excess_bytes)());
        while spool.pop(&mut chunk)? {
            table.absorb(&chunk)?;
            absorbed += chunk.len() as u64;
            chunk.clear();
            // New items of another size cannot use the holes that the old ones leave, and the shard
            // cannot compact a table that is in a job.
            if absorbed > self.spools.floor_bytes.max(table.memory_bytes() / MAX_COMPACTIONS) {
                if (self.spools.excess_bytes)() > excess {
                    while table.compact() {}
                }
                (absorbed, excess) = (0, (self.spools.excess_bytes)());
            }
        }
        table.install(seqno)
    }
}
