//! A frozen table, and the chunks that it is read out in.
//!
//! A chunk is `version, seqno, purge point`, then items, each after its length. It holds no hash,
//! so any process can absorb it. A collection may take an item in each of several chunks, which must
//! be absorbed in order. Version 1 has no collections.
//!
//! In version 3 heads may have sizes, and the last chunk ends with a 0 and the table's
//! [state](super::metadata).

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, SNAPSHOT_CHUNK_BYTES, Seqno, Snapshot};

use crate::table::Effect;
use crate::table::digest::Digest;
use crate::table::disk::{MergedSnapshot, Piece};
use crate::table::item::{Item, RawRecord};
use crate::table::items::Items;
use crate::table::large::Rows;
use crate::table::metadata::{Metadata, RecordedSize};
use crate::table::page::Page;
use crate::table::slot::Slot;

const VERSION_WITHOUT_STATE: u8 = 2;
const VERSION: u8 = 3;
/// No item is empty.
const STATE_FOLLOWS: u8 = 0;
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

/// A key as a snapshot has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkItem<'a> {
    /// Of the key's last change.
    pub seqno: Seqno,
    /// A put, a deletion, or some of a collection's rows.
    pub effect: Effect<'a>,
}

/// A table's committed state at one seqno.
pub struct TableSnapshot {
    header: ChunkHeader,
    since: Seqno,
    whole_bytes: u64,
    /// Without one it is of version 2.
    state: Option<Vec<u8>>,
    source: Source,
}

enum Source {
    Memory(FrozenPages),
    Runs(Box<MergedSnapshot>),
    /// A block could not be read.
    Failed,
}

/// The items in memory that changed after `since`. It lets go of each page once that has been read out.
pub(crate) struct FrozenPages {
    since: Seqno,
    /// Tombstones up to here are left out.
    purged: Seqno,
    pages: std::vec::IntoIter<Page>,
    /// The first unread slot of the first page.
    next_slot: usize,
    /// That slot's first unread row, if it is a collection that has been begun.
    next_row: Option<Vec<u8>>,
}

impl TableSnapshot {
    pub(crate) fn new(items: &Items, since: Seqno) -> Self {
        let since = if since < items.purged { 0 } else { since };
        let header @ ChunkHeader { purged, .. } =
            ChunkHeader { seqno: items.seqno, purged: items.purged };
        let source = match items.residency.cold().filter(|disk| since < disk.seqno()) {
            Some(disk) => {
                let unwritten = FrozenPages::new(items, disk.seqno(), 0);
                Source::Runs(Box::new(MergedSnapshot::new(disk, unwritten, since, purged)))
            }
            None => Source::Memory(FrozenPages::new(items, since, purged)),
        };
        Self { header, since, whole_bytes: items.live_encoded_bytes(), state: None, source }
    }

    /// Leaves out what version 2 lacks, since an observer may be of any release.
    pub fn for_observer(self) -> Self {
        self.with_state(None)
    }

    pub(crate) fn with_state(self, state: Option<Vec<u8>>) -> Self {
        Self { state, ..self }
    }

    /// A digest of a full snapshot, unless a block cannot be read. Equal tables have the same, wherever
    /// they keep their keys. It reads everything: use another thread.
    pub fn digest(self) -> Option<u64> {
        let mut digest = Digest::default();
        match self.source {
            Source::Memory(pages) => pages.for_each_item(|item| digest.add_key(item.record())),
            Source::Runs(mut runs) => {
                let read = runs.read(|piece| {
                    match piece {
                        Piece::Key(record) => digest.add_key(record.record()),
                        Piece::Row(row) => _ = row.value.map(|it| digest.add_row(row.subkey, it)),
                    }
                    true
                });
                read.ok()?;
            }
            Source::Failed => return None,
        }
        Some(digest.finish())
    }
}

impl Snapshot for TableSnapshot {
    fn since(&self) -> Seqno {
        self.since
    }

    fn whole_bytes(&self) -> Option<u64> {
        Some(self.whole_bytes)
    }

    fn reads_disk(&self) -> bool {
        matches!(self.source, Source::Runs(_))
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        let full_at = out.len() + SNAPSHOT_CHUNK_BYTES;
        out.push(if self.state.is_some() { VERSION } else { VERSION_WITHOUT_STATE });
        put_varint(out, self.header.seqno);
        put_varint(out, self.header.purged);
        let items_start = out.len();
        let has_more = match &mut self.source {
            Source::Memory(pages) => pages.append_items(out, full_at),
            Source::Runs(runs) => runs.append_items(out, full_at).unwrap_or_else(|_| {
                self.source = Source::Failed;
                false
            }),
            Source::Failed => false,
        };
        match &self.state {
            None => put_without_sizes(&out.split_off(items_start), out),
            Some(_) if has_more => {}
            Some(state) => out.extend([STATE_FOLLOWS].iter().chain(state)),
        }
        has_more
    }

    fn has_failed(&self) -> bool {
        matches!(self.source, Source::Failed)
    }
}

impl FrozenPages {
    pub fn new(items: &Items, since: Seqno, purged: Seqno) -> Self {
        let mut pages = Vec::new();
        for (index, page) in items.pages.iter().enumerate().filter(|(_, page)| page.newest > since)
        {
            if let Some(later) = items.pages.get(index + PREFETCH_PAGES) {
                later.prefetch_owners();
            }
            pages.push(page.clone());
        }
        Self { since, purged, pages: pages.into_iter(), next_slot: 0, next_row: None }
    }

    /// Visits the items and tombstones that its chunks would have, in no order.
    pub fn for_each_item(self, mut visit: impl FnMut(&Item)) {
        let mut pages = self.pages;
        while let Some(page) = pages.next() {
            pages.as_slice().first().inspect(|next| next.prefetch_slots());
            let slots = page.prefetched(|_| true).into_iter();
            let wanted = slots.filter(|slot| is_wanted(slot, self.since, self.purged));
            wanted.filter_map(Slot::item).for_each(&mut visit);
        }
    }

    /// Appends a chunk's items, until `out` has about this length. Returns whether more follow.
    fn append_items(&mut self, out: &mut Vec<u8>, full_at: usize) -> bool {
        for _ in 0..MAX_PAGES_PER_CHUNK {
            let Some(page) = self.pages.as_slice().first() else { break };
            page.prefetch_items();
            let (since, purged) = (self.since, self.purged);
            let wanted = page
                .slots()
                .enumerate()
                .skip(self.next_slot)
                .filter(|(_, slot)| is_wanted(slot, since, purged));
            let items = wanted.filter_map(|(index, slot)| Some((index, slot.item()?)));
            // The values' cache misses overlap only if all are asked for before the first is copied.
            for (index, item) in Vec::from_iter(items.inspect(|(_, item)| item.load())) {
                self.next_slot = index;
                let Some(room) = full_at.checked_sub(out.len() + 1) else { return true };
                let Some(rows) = item.rows() else {
                    item.append_to(out);
                    continue;
                };
                self.next_row =
                    append_rows(out, room, (item, rows), (since, purged), self.next_row.take());
                if self.next_row.is_some() {
                    return true;
                }
            }
            self.pages.next();
            self.next_slot = 0;
        }
        self.pages.len() > 0
    }
}

/// Appends a chunk's items, with their heads as version 2 has them.
fn put_without_sizes(items: &[u8], out: &mut Vec<u8>) {
    let (mut reader, mut value) = (Reader(items), Vec::new());
    while let Ok(record) = reader.bytes().and_then(RawRecord::parse) {
        value.clear();
        record.row_edits().inspect(|edits| edits.put_without_size(&mut value));
        if value.is_empty() { record } else { RawRecord { value: &value, ..record } }
            .append_to(out);
    }
}

#[inline]
fn is_wanted(slot: &Slot, since: Seqno, purged: Seqno) -> bool {
    let is_newer = |item: &Item| RawRecord::of(item.head()).seqno > since;
    !slot.is_purged(purged) && (since == 0 || slot.item().is_some_and(is_newer))
}

/// Appends an item with about `room` bytes of a collection's rows, from a subkey on or else from the
/// start. Returns the first subkey that is left.
fn append_rows(
    out: &mut Vec<u8>,
    room: usize,
    (item, rows): (&Item, &Rows),
    (since, purged): (Seqno, Seqno),
    from: Option<Vec<u8>>,
) -> Option<Vec<u8>> {
    let (record, is_new) = (item.raw(), from.is_none() && rows.generation > since);
    let mut value = rows.start_edits(record, is_new);
    let mut unread = rows.changed_since(since, purged, &from.unwrap_or_default());
    for row in &mut unread {
        row.write(&mut value);
        if value.len() >= room {
            break;
        }
    }
    RawRecord { value: &value, ..record }.append_to(out);
    unread.next().map(|row| row.subkey.to_vec())
}

/// Calls `visit` with each item and tombstone. On an error, the earlier ones have been visited.
pub fn decode_chunk<'a>(
    chunk: &'a [u8],
    visit: impl FnMut(ChunkItem<'a>),
) -> Result<ChunkHeader, Malformed> {
    Ok(decode(chunk, visit)?.header)
}

pub(super) struct Chunk<'a> {
    pub header: ChunkHeader,
    pub is_version_3: bool,
    pub items: Vec<ChunkItem<'a>>,
    pub state: Option<(Metadata, RecordedSize)>,
}

pub(super) fn read_chunk(chunk: &[u8]) -> Result<Chunk<'_>, Malformed> {
    let mut items = Vec::new();
    let rest = decode(chunk, |item| items.push(item))?;
    Ok(Chunk { items, ..rest })
}

/// Its items go to `visit`.
fn decode<'a>(
    chunk: &'a [u8],
    mut visit: impl FnMut(ChunkItem<'a>),
) -> Result<Chunk<'a>, Malformed> {
    let mut reader = Reader(chunk);
    let version = reader.byte()?;
    let header = ChunkHeader { seqno: reader.varint()?, purged: reader.varint()? };
    if !(1..=VERSION).contains(&version) || header.purged > header.seqno {
        return Err(Malformed);
    }
    let (is_version_3, mut state) = (version == VERSION, None);
    while !reader.is_empty() {
        if let ([STATE_FOLLOWS, bytes @ ..], true) = (reader.0, is_version_3) {
            state = Some(Metadata::decode(bytes)?);
            break;
        }
        let record = RawRecord::parse(reader.bytes()?)?;
        if !(1..=header.seqno).contains(&record.seqno) {
            return Err(Malformed);
        }
        visit(ChunkItem { seqno: record.seqno, effect: record.effect()? });
    }
    Ok(Chunk { header, is_version_3, items: Vec::new(), state })
}
