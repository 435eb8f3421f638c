//! A table's image for a checkpoint, which is a [sorted run](braidstream_log::run), and loading one.

use braidstream_log::run::{Block, Entries, Entry, Footer, Outgoing, Run, RunWriter, Stack};
use braidstream_replication::{Malformed, Seqno, Snapshot};

use crate::table::hasher::KeyHasher;
use crate::table::item::{Item, RawRecord};
use crate::table::items::Items;
use crate::table::large::Rows;
use crate::table::outcome::Outcome;
use crate::table::snapshot::FrozenPages;
use crate::table::sort::{PREFETCH_ITEMS, digit, sort_backwards};
use crate::table::writer::Writer;
use crate::table::{Effect, Row};

/// It is sorted by the thread that reads it out, and lets go of each item once that is written.
pub struct TableImage {
    footer: Footer,
    whole_bytes: u64,
    /// See [`Self::new`].
    restarts_collections: bool,
    /// `None` once it has been sorted.
    unsorted: Option<FrozenPages>,
    /// What is left to write, last first.
    items: Vec<(u64, Item)>,
    /// The next item's first unwritten row, if it is a collection that has been begun.
    next_row: Option<Vec<u8>>,
    writer: RunWriter,
    is_finished: bool,
}

impl TableImage {
    /// It lies on the table's runs.
    ///
    /// The rows of a collection that is all in memory know only whether they existed in the last image.
    /// If that has not reached the runs, such a collection is written whole.
    pub(crate) fn new(items: &Items, seed: u64) -> Self {
        let (&Items { seqno, purged, ref residency, .. }, key_count) =
            (items, items.total().count as u64);
        let (since, table_id) = (residency.written(), residency.table_id);
        let snapshot = FrozenPages::new(items, since, if since == 0 { purged } else { 0 });
        let footer = Footer { since, seqno, purged, key_count, seed, table_id };
        Self {
            footer,
            whole_bytes: items.live_encoded_bytes(),
            restarts_collections: residency.imaged > Some(since),
            unsorted: Some(snapshot),
            items: Vec::new(),
            next_row: None,
            writer: RunWriter::new(footer),
            is_finished: false,
        }
    }

    /// See [`RunWriter::lay_over`].
    pub(crate) fn lay_over(&mut self, runs: &[std::sync::Arc<Run>]) {
        self.writer.lay_over(runs);
    }

    pub fn set_state(&mut self, state: &[u8]) {
        self.writer.set_state(state);
    }

    pub(crate) fn seqno(&self) -> Seqno {
        self.footer.seqno
    }

    /// The whole table, given the runs that this lies on.
    pub(crate) fn merged_with(mut self, stack: &Stack) -> Outgoing {
        let (footer, whole_bytes, mut has_more) = (self.footer, self.whole_bytes, true);
        let blocks = std::iter::from_fn(move || {
            let mut block = has_more.then(Vec::new)?;
            has_more = self.next_chunk(&mut block);
            Some(block)
        });
        Outgoing::new(stack, blocks, footer, whole_bytes)
    }

    /// Writes the next item, or as many of its rows as complete a block.
    #[inline]
    fn write_some(&mut self) {
        let Some((_, item)) = self.items.last() else {
            self.is_finished = true;
            return self.writer.finish();
        };
        let ahead = |distance| self.items.get(self.items.len().wrapping_sub(distance));
        ahead(2 * PREFETCH_ITEMS).inspect(|(_, later)| later.prefetch());
        ahead(PREFETCH_ITEMS).inspect(|(_, later)| later.load());
        match item.rows() {
            None => self.writer.push(&entry_of(item.raw())),
            Some(rows) => {
                let from = self.next_row.take();
                let restarts = self.restarts_collections && rows.generation > 0;
                let footer =
                    if restarts { Footer { since: 0, ..self.footer } } else { self.footer };
                self.next_row = write_rows(&mut self.writer, footer, (item, rows), from);
            }
        }
        if self.next_row.is_none() {
            self.items.pop();
        }
    }
}

impl Snapshot for TableImage {
    fn since(&self) -> Seqno {
        self.footer.since
    }

    fn whole_bytes(&self) -> Option<u64> {
        Some(self.whole_bytes)
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        if let Some(snapshot) = self.unsorted.take() {
            self.items = sorted_backwards(snapshot);
        }
        while !self.writer.has_block() && !self.is_finished {
            self.write_some();
        }
        out.extend_from_slice(&self.writer.take_block().unwrap_or_default());
        self.writer.has_block() || !self.is_finished
    }
}

#[inline]
fn entry_of(RawRecord { kind, key, seqno, expires_at, value }: RawRecord) -> Entry {
    Entry { key, subkey: None, seqno, deadline: expires_at, kind, value, existed: false }
}

/// Writes a collection from a subkey on, or else from its head, until a block is complete. Returns
/// the first subkey that is left.
fn write_rows(
    writer: &mut RunWriter,
    Footer { since, purged, .. }: Footer,
    (item, rows): (&Item, &Rows),
    from: Option<Vec<u8>>,
) -> Option<Vec<u8>> {
    let (head, is_new) = (item.raw(), rows.generation > since);
    // A tombstone that is purged may still have to hide a row in the runs below.
    let purged = if is_new { purged } else { 0 };
    if from.is_none() {
        let value = &rows.start_edits(head, is_new);
        writer.push(&RawRecord { value, ..head }.head_in_run(&mut Vec::new()));
    }
    for Row { subkey, value, existed, seqno } in
        rows.changed_since(since, purged, &from.unwrap_or_default())
    {
        if writer.has_block() {
            return Some(subkey.to_vec());
        }
        writer.push(&Entry {
            key: head.key,
            subkey: Some(subkey),
            seqno,
            deadline: None,
            kind: value.is_some().into(),
            value: value.unwrap_or_default(),
            existed: existed && !is_new,
        });
    }
    None
}

/// The numbers are the sort's own.
pub(super) fn sorted_backwards(pages: FrozenPages) -> Vec<(u64, Item)> {
    let mut items = Vec::new();
    pages.for_each_item(|item| items.push((0, item.clone())));
    sort_backwards(&mut items, |item, depth| digit(&item.key()[depth..]), Item::prefetch);
    items
}

/// Whether a table could have written this entry of a run.
pub fn is_valid_entry(entry: Entry) -> bool {
    let is_bare =
        |effect| !matches!(effect, Effect::EditRows { edits, .. } if edits.rows().next().is_some());
    match Row::of(entry) {
        Some(row) => row.checked().is_ok() && entry.kind <= 1 && entry.deadline.is_none(),
        None => RawRecord::from(entry).effect().is_ok_and(is_bare),
    }
}

/// Takes the next block of a run that was written before tables read theirs in place.
pub(crate) fn absorb_block(
    items: &mut Items,
    hasher: &KeyHasher,
    block: &[u8],
) -> Result<(), Malformed> {
    match Block::read(block, &mut Vec::new())? {
        Block::Data(entries) => absorb_entries(&mut Writer::new(items), hasher, entries)?,
        Block::Index => {}
        Block::Footer(Footer { seqno, purged, .. }) => {
            items.seqno = items.seqno.max(seqno);
            items.purge(purged);
        }
    }
    Ok(())
}

fn absorb_entries(
    writer: &mut Writer,
    hasher: &KeyHasher,
    entries: Entries,
) -> Result<(), Malformed> {
    // Each key's rows, gathered so that its item is rebuilt only once.
    let mut collections = Vec::<(Vec<u8>, Vec<u8>)>::new();
    entries.try_for_each(|entry @ Entry { key, subkey, seqno, kind, value, existed, .. }| {
        if seqno == 0 {
            return Err(Malformed);
        } else if let Some(subkey) = subkey {
            if collections.last().is_none_or(|(last, _)| last != key) {
                collections.push((key.to_vec(), Vec::new()));
            }
            let (_, rows) = collections.last_mut().expect("one was pushed");
            let row = Row { subkey, value: (kind != 0).then_some(value), existed, seqno };
            row.checked()?.write(rows);
        } else {
            let effect = RawRecord::from(entry).effect()?;
            writer.reach(seqno);
            Outcome { key: hasher.key(key), seqno }.absorb(effect, writer);
        }
        Ok(())
    })?;
    collections.iter().try_for_each(|(key, rows)| {
        writer.flush().add_rows(hasher.key(key), Row::read_all(rows)).ok_or(Malformed)
    })
}
