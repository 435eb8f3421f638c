//! A snapshot of a cold table: a merge of its runs, and of the items that have changed since them.

use std::iter::Peekable;

use braidstream_log::run::{BadBlock, Merge};
use braidstream_replication::Seqno;

use super::Disk;
use super::cursor::key_after;
use crate::table::image::sorted_backwards;
use crate::table::item::{Item, RawRecord};
use crate::table::snapshot::FrozenPages;
use crate::table::{Head, Row, RowEdits, UnixMillis};

/// Bounds a chunk's time when few of the pieces are sent.
const MAX_PIECES_PER_CHUNK: usize = 16 << 10;

/// They come in the order of their keys, and a collection's rows follow its head.
pub enum Piece<'a> {
    /// A head's value is [`RowEdits`] with no rows.
    Key(RawRecord<'a>),
    Row(Row<'a>),
}

pub struct MergedSnapshot {
    since: Seqno,
    purged: Seqno,
    runs: Merge,
    /// The seqno that they reach.
    written: Seqno,
    /// `None` once the thread that reads the snapshot has sorted it into `items`.
    unsorted: Option<FrozenPages>,
    /// Last first.
    items: Vec<(u64, Item)>,
    /// Where the next item's rows go on, if it is a collection that has been begun.
    next_row: Option<Vec<u8>>,
    /// The collection that the last chunk ended in.
    collection: Option<OpenCollection>,
}

struct OpenCollection {
    key: Vec<u8>,
    seqno: Seqno,
    expires_at: Option<UnixMillis>,
    head: Head,
    /// The [`RowEdits`] of its item in this chunk. Empty if it has none.
    edits: Vec<u8>,
}

impl MergedSnapshot {
    /// `unwritten` must have every tombstone since the runs.
    pub fn new(disk: &Disk, unwritten: FrozenPages, since: Seqno, purged: Seqno) -> Self {
        let (runs, (items, next_row, collection)) =
            (Merge::new(disk.stack.runs(), since), Default::default());
        Self {
            since,
            purged,
            runs,
            written: disk.seqno(),
            unsorted: Some(unwritten),
            items,
            next_row,
            collection,
        }
    }

    /// Visits pieces for as long as `visit` returns true. Returns whether any are left.
    pub fn read(&mut self, mut visit: impl FnMut(Piece) -> bool) -> Result<bool, BadBlock> {
        if let Some(pages) = self.unsorted.take() {
            self.items = sorted_backwards(pages);
        }
        let mut has_room = true;
        loop {
            let is_first = |key| self.items.last().is_none_or(|(_, item)| key < item.key());
            has_room = match self.runs.peek()? {
                None if self.items.is_empty() => return Ok(false),
                _ if !has_room => return Ok(true),
                Some(entry) if is_first(entry.key) => {
                    let has_room =
                        visit(Row::of(entry).map_or(Piece::Key(entry.into()), Piece::Row));
                    self.runs.advance();
                    has_room
                }
                _ => self.read_item(&mut visit)?,
            };
        }
    }

    /// Visits some of the next item, in place of what the runs have of its key or among their rows.
    /// Returns what `visit` last did.
    fn read_item(&mut self, mut visit: impl FnMut(Piece) -> bool) -> Result<bool, BadBlock> {
        let (_, item) = self.items.last().expect("an item is next");
        let (record, rows) = (item.raw(), item.rows());
        if let Some((rows, from)) = rows.zip(self.next_row.take()) {
            let newer = rows.changed_since(self.since.max(self.written), 0, &from).peekable();
            self.next_row = read_rows(&mut self.runs, record.key, newer, visit)?;
            return Ok(self.items.pop_if(|_| self.next_row.is_none()).is_some());
        }
        let stored = self.runs.peek()?.filter(|entry| entry.key == record.key);
        let stored_generation =
            stored.and_then(|it| RawRecord::from(it).row_edits()?.generation(it.seqno));
        let own_generation = rows.map(|rows| rows.generation).filter(|&it| it > self.written);
        let keeps_rows = rows.is_some() && own_generation.is_none();
        while (self.runs.peek()?)
            .is_some_and(|it| it.key == record.key && !(keeps_rows && it.subkey.is_some()))
        {
            self.runs.advance();
        }
        if rows.is_none() {
            let has_room = visit(Piece::Key(record));
            self.items.pop();
            return Ok(has_room);
        }
        let (mut head, generation) = (record.value.to_vec(), own_generation.or(stored_generation));
        RowEdits::put_start(&mut head, generation.map(|it| record.seqno - it));
        self.next_row = Some(Vec::new());
        Ok(visit(Piece::Key(RawRecord { value: &head, ..record })))
    }

    /// Appends a chunk's items, until `out` has about this length. Returns whether more follow.
    pub fn append_items(&mut self, out: &mut Vec<u8>, full_at: usize) -> Result<bool, BadBlock> {
        let (purged, mut open, mut pieces) = (self.purged, self.collection.take(), 0);
        let has_more = self.read(|piece| {
            match piece {
                Piece::Row(row) if row.value.is_none() && row.seqno <= purged => {}
                Piece::Row(row) => open.as_mut().expect("rows follow their head").add(row),
                Piece::Key(record) if record.seqno <= purged && record.record().entry.is_none() => {
                }
                Piece::Key(record) => {
                    open.iter_mut().for_each(|it| it.append_item(out));
                    open = OpenCollection::of(record);
                    if open.is_none() {
                        record.append_to(out);
                    }
                }
            }
            pieces += 1;
            let bytes = out.len() + open.as_ref().map_or(0, |it| it.edits.len());
            bytes < full_at && pieces < MAX_PIECES_PER_CHUNK
        })?;
        open.iter_mut().for_each(|it| it.append_item(out));
        self.collection = open;
        Ok(has_more)
    }
}

/// Visits a key's rows in the runs, with newer ones over them. Returns where to go on, if `visit` stops it.
fn read_rows<'a>(
    runs: &mut Merge,
    key: &[u8],
    mut newer: Peekable<impl Iterator<Item = Row<'a>>>,
    mut visit: impl FnMut(Piece) -> bool,
) -> Result<Option<Vec<u8>>, BadBlock> {
    loop {
        let stored = runs.peek()?.filter(|entry| entry.key == key).and_then(Row::of);
        let first = newer.next_if(|row| stored.is_none_or(|it| row.subkey <= it.subkey));
        let Some(row) = first.or(stored) else { return Ok(None) };
        let next = (!visit(Piece::Row(row))).then(|| key_after(row.subkey));
        if stored.is_some_and(|it| it.subkey == row.subkey) {
            runs.advance();
        }
        if next.is_some() {
            return Ok(next);
        }
    }
}

impl OpenCollection {
    fn of(record @ RawRecord { key, seqno, expires_at, value, .. }: RawRecord) -> Option<Self> {
        let head = record.row_edits()?.head();
        Some(Self { key: key.to_vec(), seqno, expires_at, head, edits: value.to_vec() })
    }

    fn add(&mut self, row: Row) {
        if self.edits.is_empty() {
            self.head.write(&mut self.edits);
            RowEdits::put_start(&mut self.edits, None);
        }
        row.write(&mut self.edits);
    }

    fn append_item(&mut self, out: &mut Vec<u8>) {
        if !self.edits.is_empty() {
            RawRecord::collection(&self.key, self.seqno, self.expires_at, &self.edits)
                .append_to(out);
            self.edits.clear();
        }
    }
}
