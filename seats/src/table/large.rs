//! An item whose value is kept apart from its key, seqno and expiry, so that a change to those, or
//! to one row, need not copy it.

use braidstream_replication::Seqno;

use crate::table::collection::merge_layers;
use crate::table::disk::Disk;
use crate::table::item::{Item, RawRecord};
use crate::table::raw::SharedBytes;
use crate::table::tree::{Direction, Summary, Tree};
use crate::table::{Record, Row, RowEdits, Value};

#[derive(Clone)]
pub struct Large {
    /// The record, with an empty string or a collection's head as its value.
    pub head: SharedBytes,
    pub body: Body,
}

#[derive(Clone)]
pub enum Body {
    /// An earlier record of the key, which has the same value.
    String(SharedBytes),
    /// A committed collection's rows in memory, with its deleted ones until they are purged.
    Committed(Rows),
    /// The rows that uncommitted changes have written.
    Staged(Rows),
}

#[derive(Clone, Default)]
pub struct Rows {
    /// The seqno that created the collection. The key's rows from before it are gone, and have left
    /// no tombstones. It is 0 in rows that continue others: staged rows over committed ones, or
    /// committed rows over those on disk.
    ///
    /// Copies can differ in this, since each converts an earlier release's large hash at the seqno
    /// where it first meets it.
    pub generation: Seqno,
    pub tree: Tree,
    /// Older layers, oldest first. A collection that is on disk, or on its way there, starts a new tree
    /// after each image. So a run has all of a tree or none of it, and the tree can be dropped whole.
    earlier: Vec<Tree>,
    /// What no image had of them at the last commit.
    unimaged_bytes: usize,
}

impl Large {
    #[inline]
    pub fn head(&self) -> &SharedBytes {
        &self.head
    }

    /// For an item that is not staged. Rows on disk are left out.
    pub fn record(&self) -> Record<'_> {
        self.record_over(None, None)
    }

    pub fn record_over<'a>(
        &'a self,
        committed: Option<&'a Item>,
        disk: Option<&'a Disk>,
    ) -> Record<'a> {
        let mut record = Record::of(&self.head);
        let value = &mut record.entry.as_mut().expect("not a tombstone").value;
        *value = match (&self.body, *value) {
            (Body::String(earlier), _) => Record::of(earlier).value().expect("not a tombstone"),
            (Body::Committed(rows), Value::Collection(bare)) => {
                let (in_memory, disk) =
                    (bare.with_committed(rows), disk.filter(|_| rows.generation == 0));
                Value::Collection(disk.map_or(in_memory, |it| in_memory.over(it.rows(record.key))))
            }
            (Body::Staged(rows), Value::Collection(bare)) => {
                let committed = committed.map(|item| item.record_over(|| None, disk));
                let same = committed.filter(|it| it.seqno >= rows.generation);
                let below = match same.and_then(Record::value) {
                    Some(Value::Collection(committed)) => committed,
                    _ => bare,
                };
                Value::Collection(below.with_staged(bare.head, &rows.tree))
            }
            _ => unreachable!("rows are stored with a collection's head"),
        };
        record
    }

    #[inline]
    pub fn committed_rows(&self) -> Option<&Rows> {
        if let Body::Committed(rows) = &self.body { Some(rows) } else { None }
    }

    /// Rows stay where they are: they are moved a few at a time.
    pub fn relocated(&self) -> Self {
        let body = match &self.body {
            Body::String(earlier) if earlier.is_worth_relocating() => {
                Body::String(earlier.relocated())
            }
            other => other.clone(),
        };
        Self { head: self.head.relocated(), body }
    }

    /// Without the [deleted rows](Self::tombstone_bytes).
    pub fn allocated_bytes(&self) -> usize {
        let body = match &self.body {
            Body::String(earlier) => earlier.bytes().len(),
            Body::Committed(rows) | Body::Staged(rows) => {
                rows.trees().map(Tree::allocated_bytes).sum()
            }
        };
        size_of::<Self>() + self.head.bytes().len() + body - self.tombstone_bytes()
    }

    /// What a committed collection's deleted rows take.
    pub fn tombstone_bytes(&self) -> usize {
        let trees = self.committed_rows().into_iter().flat_map(Rows::trees);
        trees.map(|tree| tree.summary().tombstone_bytes).sum()
    }

    /// The [size](Value::size) of a committed value, or else an estimate of its rows in memory.
    pub fn value_bytes(&self) -> usize {
        let estimate = |rows: &Rows| rows.trees().map(live_bytes).sum::<usize>();
        self.recorded_bytes().or_else(|| self.committed_rows().map(estimate)).unwrap_or(0)
    }

    pub fn recorded_bytes(&self) -> Option<usize> {
        self.record().value().and_then(Value::size)
    }
}

fn live_bytes(tree: &Tree) -> usize {
    tree.summary().row_bytes - tree.summary().tombstone_bytes
}

impl Rows {
    pub fn created_at(generation: Seqno) -> Self {
        Self { generation, ..Self::default() }
    }

    /// Deleted rows may have been purged since they were counted.
    pub fn unimaged_bytes(&self) -> usize {
        self.unimaged_bytes.min(self.tree.summary().row_bytes)
    }

    /// Newest first.
    fn trees(&self) -> impl Iterator<Item = &Tree> {
        std::iter::once(&self.tree).chain(self.earlier.iter().rev())
    }

    /// Whether `tree` has all the committed rows. Otherwise its tombstones hide others, and must stay.
    pub fn is_one_tree(&self) -> bool {
        self.generation > 0 && self.earlier.is_empty()
    }

    /// The committed trees that are newer than `written`, newest first. Each comes with whether any
    /// rows lie below it.
    pub fn layers(&self, written: Seqno) -> impl Iterator<Item = (&Tree, bool)> {
        let layers = self.trees().enumerate().filter(move |(_, it)| it.summary().newest > written);
        layers.map(|(depth, tree)| (tree, self.generation == 0 || depth < self.earlier.len()))
    }

    /// Starts a new tree if an image has ended this one, and drops those that are on disk.
    pub fn shed(&mut self, imaged: Option<Seqno>, written: Seqno) {
        if !self.tree.is_empty() && Some(self.tree.summary().newest) <= imaged {
            self.earlier.push(std::mem::take(&mut self.tree));
        }
        let is_written = |tree: &mut Tree| tree.summary().newest <= written;
        if self.earlier.extract_if(.., is_written).count() > 0 {
            self.generation = 0;
        }
    }

    /// The committed rows that a copy at `since` lacks, from a subkey on. That is all of them if the
    /// collection is newer. Rows that were deleted up to `purged` are left out.
    pub fn changed_since<'a>(
        &'a self,
        since: Seqno,
        purged: Seqno,
        from: &[u8],
    ) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let since = if self.generation > since { 0 } else { since };
        let unseen = if self.is_one_tree() { purged } else { 0 };
        let is_wanted =
            move |rows: &Summary| rows.newest > since && (rows.live > 0 || rows.newest > unseen);
        let walks = self.trees().map(|it| it.walk(Direction::Forward, |at| at < from, is_wanted));
        merge_layers(walks.collect(), Direction::Forward)
            .filter(move |row| row.value.is_some() || row.seqno > purged)
    }

    /// Adds a change's rows to the staged ones.
    pub fn stage(&mut self, seqno: Seqno, edits: RowEdits) {
        for row in edits.rows() {
            self.tree.update(row.subkey, |old| {
                Some(Row { seqno, existed: old.map_or(row.existed, |old| old.existed), ..row })
            });
        }
    }

    /// Takes a change's rows out of the staged ones, now that they lie below them.
    pub fn retire(&mut self, seqno: Seqno, edits: RowEdits) {
        for row in edits.rows() {
            let (existed, copy) = (row.value.is_some(), &mut None);
            self.tree.update(row.subkey, move |staged| {
                let (later, copy) = (staged.filter(|later| later.seqno > seqno)?, copy);
                *copy = later.value.map(<[u8]>::to_vec);
                Some(Row { value: copy.as_deref(), existed, seqno: later.seqno, ..row })
            });
        }
    }

    /// Adds the rows of a change or a snapshot to the committed ones. `seqno` is their head's. Unless
    /// this [is one tree](Self::is_one_tree), each must say whether it replaces a live row.
    ///
    /// A row that is newer than the last image, which was made at `imaged`, keeps whether it existed there.
    pub fn commit<'a>(
        &mut self,
        seqno: Seqno,
        rows: impl Iterator<Item = Row<'a>>,
        imaged: Option<Seqno>,
    ) {
        let was_imaged =
            |old: Row| if Some(old.seqno) <= imaged { old.value.is_some() } else { old.existed };
        let has_layers = !self.is_one_tree();
        let is_imaged = Some(self.tree.summary().newest) <= imaged;
        let mut bytes = if is_imaged { 0 } else { self.unimaged_bytes() };
        for row in rows {
            let seqno =
                if row.seqno == 0 { seqno } else { row.seqno.max(self.generation).min(seqno) };
            // A partial snapshot may start before this copy's position.
            if Some(seqno) > imaged {
                self.tree.update(row.subkey, |old| {
                    let existed = old.map_or(has_layers && row.existed, was_imaged);
                    let new = Row { seqno, existed, ..row };
                    let gone = old.filter(|old| Some(old.seqno) > imaged).map_or(0, Row::byte_len);
                    bytes = bytes.saturating_sub(gone) + new.byte_len();
                    Some(new)
                });
            }
        }
        self.unimaged_bytes = bytes;
    }

    /// The bytes of [`RowEdits`] that have this head and no rows yet.
    pub fn start_edits(&self, head: RawRecord, is_new: bool) -> Vec<u8> {
        let mut edits = head.value.to_vec();
        RowEdits::put_start(&mut edits, is_new.then(|| head.seqno.saturating_sub(self.generation)));
        edits
    }
}
