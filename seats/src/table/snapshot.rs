//! A frozen table, and the chunks that it is read out in.
//!
//! A chunk is `version, seqno, purge point`, then items, each after its length. It holds no hash,
//! so any process can absorb it, and a snapshot's chunks can be absorbed in any order.

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, SNAPSHOT_CHUNK_BYTES, Seqno, Snapshot};
use xxhash_rust::xxh3::xxh3_64;

use crate::table::Record;
use crate::table::items::Items;
use crate::table::page::Page;
use crate::table::slot::Slot;

const VERSION: u8 = 1;
/// Bounds a step's time when few of the items are new enough to be sent.
const MAX_PAGES_PER_CHUNK: usize = 16;
/// How far ahead of the page being shared its successors are prefetched.
const PREFETCH_PAGES: usize = 16;

/// What every chunk says about its snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkHeader {
    /// The seqno of the last change that the table had applied.
    pub seqno: Seqno,
    /// Deletions up to here have left no tombstone.
    pub purged: Seqno,
}

/// A table's committed state at one seqno. It lets go of each page once that has been read out.
pub struct TableSnapshot {
    header: ChunkHeader,
    since: Seqno,
    whole_bytes: u64,
    pages: std::vec::IntoIter<Page>,
    /// The first unread slot of the first page.
    next_slot: usize,
}

impl TableSnapshot {
    pub(crate) fn new(items: &Items, since: Seqno) -> Self {
        let since = if since < items.purged { 0 } else { since };
        let mut pages = Vec::new();
        for (index, page) in items.pages.iter().enumerate().filter(|(_, page)| page.newest > since)
        {
            if let Some(later) = items.pages.get(index + PREFETCH_PAGES) {
                later.prefetch_owners();
            }
            pages.push(page.clone());
        }
        let header = ChunkHeader { seqno: items.seqno, purged: items.purged };
        Self {
            header,
            since,
            whole_bytes: items.live_encoded_bytes(),
            pages: pages.into_iter(),
            next_slot: 0,
        }
    }

    /// A digest of the live items of a full snapshot, with their expiries and seqnos. It depends
    /// on neither the hash seed nor the tombstones. It reads everything: use another thread.
    pub fn digest(self) -> u64 {
        let (mut digest, mut written) = (0u64, Vec::new());
        for page in self.pages {
            page.prefetch_items();
            for item in page.slots().filter_map(Slot::item).filter(|item| !item.is_tombstone()) {
                written.clear();
                item.write_to(&mut written);
                let bytes = Reader(&written).bytes().expect("just written");
                digest = digest.wrapping_add(xxh3_64(bytes));
            }
        }
        digest
    }
}

impl Snapshot for TableSnapshot {
    fn since(&self) -> Seqno {
        self.since
    }

    fn whole_bytes(&self) -> Option<u64> {
        Some(self.whole_bytes)
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        let full_at = out.len() + SNAPSHOT_CHUNK_BYTES;
        out.push(VERSION);
        put_varint(out, self.header.seqno);
        put_varint(out, self.header.purged);
        for _ in 0..MAX_PAGES_PER_CHUNK {
            let Some(page) = self.pages.as_slice().first() else { break };
            page.prefetch_items();
            let is_wanted = |(_, slot): &(usize, &Slot)| {
                !slot.is_purged(self.header.purged)
                    && (self.since == 0
                        || slot.item().is_some_and(|it| it.record().seqno > self.since))
            };
            let wanted = page.slots().enumerate().skip(self.next_slot).filter(is_wanted);
            let items = wanted.filter_map(|(index, slot)| Some((index, slot.item()?)));
            // The values' cache misses overlap only if all are asked for before the first is copied.
            for (index, item) in Vec::from_iter(items.inspect(|(_, item)| item.load())) {
                if out.len() >= full_at {
                    self.next_slot = index;
                    return true;
                }
                item.write_to(out);
            }
            self.pages.next();
            self.next_slot = 0;
        }
        self.pages.len() > 0
    }
}

/// Calls `visit` with each item and tombstone. On an error, the earlier ones have been visited.
pub fn decode_chunk<'a>(
    chunk: &'a [u8],
    mut visit: impl FnMut(Record<'a>),
) -> Result<ChunkHeader, Malformed> {
    let mut reader = Reader(chunk);
    let version = reader.byte()?;
    let header = ChunkHeader { seqno: reader.varint()?, purged: reader.varint()? };
    if version != VERSION || header.purged > header.seqno {
        return Err(Malformed);
    }
    while !reader.is_empty() {
        let record = Record::checked(reader.bytes()?)?;
        if !(1..=header.seqno).contains(&record.seqno) {
            return Err(Malformed);
        }
        visit(record);
    }
    Ok(header)
}
