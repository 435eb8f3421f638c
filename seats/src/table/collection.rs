//! A collection is a [`Head`], which is its key's value, and any number of ordered rows.
//!
//! The table knows nothing about a row but its subkey's order. Each [`Kind`] lays out its own
//! subkeys, whose first byte names a space, so that one collection can keep several indexes.
//!
//! Reads return no error. One whose block is still on disk answers "nothing", and the request is then
//! dropped and repeated. So commands must not rely on two reads agreeing. For example, they must not
//! unwrap a row because the head counts it.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::fmt;

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, Seqno};
use either::Either;

use crate::table::disk::{StoredRanks, StoredRows};
use crate::table::kinds::deadlines;
use crate::table::large::Rows;
use crate::table::notes::MAX_SIZE_BYTES;
use crate::table::sink::Sink;
use crate::table::tree::{Direction, Summary, Tree};
use crate::table::{FieldDeadlines, MAX_ROW_BYTES, Row, UnixMillis};

/// Walking past this many takes about as long as finding a row by its rank.
const MAX_WALKED_TOMBSTONES: usize = 256;
/// A walk that is under way passes more, since a search would cost it its reading ahead.
const MAX_LATER_TOMBSTONES: usize = 1024;
/// A walk towards a row gives way to a search once it has met this much on disk.
const MAX_WALKED_BYTES: u64 = 1 << 20;
/// A search that lacks a block starts this many more for each that its walk has made.
const SEARCH_AHEAD_FACTOR: usize = 15;
/// Rows that are this close are not sparse.
const NEIGHBOURING_ROWS: usize = 32;
/// A walk that starts with this many is likely at the end of a queue.
const FIRST_WALKED_TOMBSTONES: usize = 4;
/// A row that is further from where the last search ended is found sooner by another search.
const MAX_ROWS_FROM_HINT: usize = 128;
/// Comparing a longer subkey takes more than the fixed work that a command is charged for a row.
const LONG_SUBKEY_BYTES: usize = 512;

thread_local!(static COMPARED_BYTES: Cell<usize> = const { Cell::new(0) });

/// The size of the long subkeys that this thread's walks and searches have met since the last call.
/// They need be in no request and no reply, so nothing else counts them.
pub fn take_compared_bytes() -> usize {
    COMPARED_BYTES.take()
}

#[inline]
fn note_compared(subkey: &[u8]) {
    if subkey.len() > LONG_SUBKEY_BYTES {
        COMPARED_BYTES.set(COMPARED_BYTES.get().saturating_add(subkey.len()));
    }
}

/// Kinds come in pairs. The second is a collection that `restore` or `import` is still filling.
/// Other commands find no such key.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    strum::FromRepr,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase")]
#[repr(u8)]
pub enum Kind {
    #[default]
    Hash = 1,
    UnfinishedHash = 2,
    #[strum(serialize = "zset")]
    SortedSet = 3,
    UnfinishedSortedSet = 4,
    Set = 5,
    UnfinishedSet = 6,
    List = 7,
    UnfinishedList = 8,
    Stream = 9,
    UnfinishedStream = 10,
}

/// Its bytes are the kind and the length. The deadlines follow if 128 is added to the kind, and then the
/// size of the rows if 64 is. Numbers are varints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    pub kind: Kind,
    /// The number of elements.
    pub len: u64,
    pub deadlines: FieldDeadlines,
    /// The sum of the live rows' [sizes](Row::size). A change of version 2 loses it for good, and so does
    /// deleting a field that is only on disk, and got its deadline before cluster version 4.
    pub row_bytes: Option<u64>,
}

impl Head {
    pub(crate) const MAX_BYTES: usize = 51;
    const HAS_ROW_BYTES: u8 = 1 << 6;
    const HAS_DEADLINES: u8 = 1 << 7;

    #[inline]
    pub fn empty(kind: Kind) -> Self {
        Self { kind, ..Self::default() }
    }

    /// Whether the head at the start of these bytes has deadlines.
    #[inline]
    pub(crate) fn has_deadlines(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|kind| kind & Self::HAS_DEADLINES != 0)
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let has_deadlines = Self::has_deadlines(reader.0);
        let tag = reader.byte()?;
        let kind =
            Kind::from_repr(tag & !(Self::HAS_DEADLINES | Self::HAS_ROW_BYTES)).ok_or(Malformed)?;
        let len = reader.varint()?;
        let deadlines = match (has_deadlines, kind.finished()) {
            (false, _) => FieldDeadlines::default(),
            (true, Kind::Hash) => FieldDeadlines::read(reader)?,
            (true, _) => return Err(Malformed),
        };
        let row_bytes = (tag & Self::HAS_ROW_BYTES != 0).then(|| reader.varint()).transpose()?;
        if row_bytes >= Some(MAX_SIZE_BYTES) {
            return Err(Malformed);
        }
        Ok(Self { kind, len, deadlines, row_bytes })
    }

    /// As changes have it, and peers that know only version 2.
    pub(crate) fn without_size(self) -> Self {
        Self { row_bytes: None, ..self }
    }

    pub(crate) fn write(self, out: &mut impl Sink) {
        let has_deadlines = !self.deadlines.is_empty();
        let tag = self.kind as u8
            | if has_deadlines { Self::HAS_DEADLINES } else { 0 }
            | self.row_bytes.map_or(0, |_| Self::HAS_ROW_BYTES);
        out.put(&[tag]);
        out.put_varint(self.len);
        if has_deadlines {
            self.deadlines.write(out);
        }
        self.row_bytes.inspect(|&bytes| out.put_varint(bytes));
    }
}

/// A subkey and its value.
pub type Element<'a> = (&'a [u8], &'a [u8]);

/// A collection as one transaction sees it. Its rows lie in layers, which are listed from the top
/// down. A row hides those with its subkey in the layers below.
#[derive(Clone, Copy)]
pub struct Collection<'a> {
    pub head: Head,
    transaction: Option<&'a Tree>,
    staged: Option<&'a Tree>,
    committed: Option<&'a Rows>,
    on_disk: Option<StoredRows<'a>>,
}

impl<'a> Collection<'a> {
    #[inline]
    pub(crate) fn without_rows(head: Head) -> Self {
        Self { head, transaction: None, staged: None, committed: None, on_disk: None }
    }

    pub(crate) fn over(self, rows: StoredRows<'a>) -> Self {
        Self { on_disk: Some(rows), ..self }
    }

    pub(crate) fn with_committed(self, rows: &'a Rows) -> Self {
        Self { committed: Some(rows), ..self }
    }

    /// With a new head, and the rows that changed with it.
    pub(crate) fn with_staged(self, head: Head, rows: &'a Tree) -> Self {
        Self { head, staged: Some(rows), ..self }
    }

    pub(crate) fn with_transaction(self, head: Head, rows: &'a Tree) -> Self {
        Self { head, transaction: Some(rows), ..self }
    }

    pub fn get(self, subkey: &[u8]) -> Option<&'a [u8]> {
        self.in_memory(subkey).or_else(|| self.on_disk?.get(subkey))?.value
    }

    /// Cheaper than [`Self::get`] for a large value on disk.
    pub(super) fn has_row(self, subkey: &[u8]) -> bool {
        let on_disk = || self.on_disk.is_some_and(|rows| rows.has(subkey));
        self.in_memory(subkey).map_or_else(on_disk, |row| row.value.is_some())
    }

    /// The change that wrote its first row.
    pub fn first_row_seqno(self) -> Option<u64> {
        let (subkey, _) = self.starting_at(&[]).next()?;
        Some(self.in_memory(subkey).or_else(|| self.on_disk?.get(subkey))?.seqno)
    }

    /// Whether a later change than `seqno` gave a row its value, as far as memory can tell.
    pub fn has_row_in_memory_after(self, seqno: u64) -> bool {
        let is_wanted = |rows: &Summary| rows.live > 0 && rows.newest > seqno;
        self.trees()
            .any(|(rows, _)| rows.walk(Direction::Forward, |_| false, is_wanted).next().is_some())
    }

    pub(super) fn in_memory(self, subkey: &[u8]) -> Option<Row<'a>> {
        self.trees().find_map(|(rows, _)| rows.get(subkey))
    }

    /// The rows from this subkey on, in order.
    pub fn starting_at(self, subkey: &[u8]) -> impl Iterator<Item = Element<'a>> + use<'a> {
        self.walk(Direction::Forward, subkey)
    }

    /// The rows before this subkey, last first.
    pub fn before(self, subkey: &[u8]) -> impl Iterator<Item = Element<'a>> + use<'a> {
        self.walk(Direction::Backward, subkey)
    }

    /// How many rows are before this subkey, which need not exist. It takes logarithmic time.
    pub fn rank(self, subkey: &[u8]) -> usize {
        self.rank_over(&self.on_disk.map(StoredRows::ranks), subkey).unwrap_or(0)
    }

    /// `None` if a block is not at hand.
    fn rank_over(self, on_disk: &Option<StoredRanks>, subkey: &[u8]) -> Option<usize> {
        let stored = on_disk.as_ref().map_or(Some(0), |it| it.count_before(subkey))?;
        Some(stored.saturating_add_signed(self.net_rows_in_memory_before(subkey)))
    }

    fn net_rows_in_memory_before(self, subkey: &[u8]) -> isize {
        self.trees().map(|(rows, hides)| rows.count_before(subkey, hides)).sum()
    }

    /// It reads blocks only if the indexes leave that open.
    fn has_rank_up_to(
        self,
        on_disk: &Option<StoredRanks>,
        subkey: &[u8],
        rank: usize,
    ) -> Option<bool> {
        let left = rank as i64 - self.net_rows_in_memory_before(subkey) as i64;
        let Some(ranks) = on_disk else { return Some(left >= 0) };
        match ranks.bounds_before(subkey).map(|bound| bound <= left) {
            [true, false] => Some(ranks.count_before(subkey)? as i64 <= left),
            [answer, _] => Some(answer),
        }
    }

    /// The row that has this many before it.
    pub fn at_rank(self, rank: usize) -> Option<Element<'a>> {
        self.near_hints(rank).or_else(|| {
            let on_disk = self.on_disk.map(StoredRows::ranks);
            let element = self.bisect(&on_disk, rank)?;
            on_disk.inspect(|ranks| ranks.add_hint(element.0, None));
            Some(element)
        })
    }

    /// The row with this rank, if it is close to where a search on disk has lately ended.
    fn near_hints(self, rank: usize) -> Option<Element<'a>> {
        let on_disk = self.on_disk.map(StoredRows::ranks);
        let ranks = on_disk.as_ref()?;
        ranks.hints().iter().find_map(|hint| {
            self.near(&on_disk, hint, rank)
                .inspect(|(subkey, _)| ranks.add_hint(subkey, Some(hint)))
        })
    }

    /// The row with this rank, if a short walk from the subkey reaches it.
    fn near(
        self,
        on_disk: &Option<StoredRanks>,
        subkey: &[u8],
        rank: usize,
    ) -> Option<Element<'a>> {
        let (direction, passed) = match self.rank_over(on_disk, subkey)? {
            own if own <= rank => (Direction::Forward, rank - own),
            own => (Direction::Backward, own - rank - 1),
        };
        let rows = (passed < MAX_ROWS_FROM_HINT).then(|| self.merged(direction, subkey))?;
        let rows = self.while_cheap(rows.take(MAX_ROWS_FROM_HINT));
        rows.filter_map(element_in).nth(passed)
    }

    /// Ends a walk whose rows are only passed, before their values fill the request's room for blocks.
    pub(super) fn while_cheap<I: Iterator>(self, mut rows: I) -> impl Iterator<Item = I::Item> {
        let start = self.walked_bytes();
        std::iter::from_fn(move || (!self.has_walked_far(start)).then(|| rows.next())?)
    }

    fn walked_bytes(self) -> u64 {
        self.on_disk.map_or(0, StoredRows::walked_bytes)
    }

    fn has_walked_far(self, start: u64) -> bool {
        self.walked_bytes() - start > MAX_WALKED_BYTES
    }

    /// Every subkey after the wanted one has a higher rank, so it is the last in any layer that does
    /// not. The layers' searches share their bounds, so each later one computes few ranks.
    fn bisect(self, on_disk: &Option<StoredRanks>, rank: usize) -> Option<Element<'a>> {
        let bounds = RefCell::new((Vec::new(), None::<Vec<u8>>));
        let is_before = |subkey: &[u8]| {
            note_compared(subkey);
            let (low, high) = &mut *bounds.borrow_mut();
            if subkey > &low[..] && high.as_deref().is_none_or(|high| subkey < high) {
                let is_low = self.has_rank_up_to(on_disk, subkey, rank)?;
                subkey.clone_into(if is_low { low } else { high.get_or_insert_default() });
            }
            Some(subkey <= &low[..])
        };
        on_disk.as_ref().map_or(Some(()), |ranks| ranks.bisect(is_before))?;
        for (rows, _) in self.trees() {
            rows.walk(Direction::Backward, |subkey| is_before(subkey) == Some(true), |_| true);
        }
        let (subkey, _) = bounds.into_inner();
        let row = self.merged(Direction::Forward, &subkey).next()?;
        (self.rank_over(on_disk, &subkey)? == rank).then_some((row.subkey, row.value?))
    }

    /// The layers in memory, from the top down, each with whether any rows lie below it.
    fn trees(self) -> impl Iterator<Item = (&'a Tree, bool)> {
        let written = self.on_disk.map_or(0, StoredRows::seqno);
        let uncommitted = self.transaction.into_iter().chain(self.staged).map(|rows| (rows, true));
        uncommitted.chain(self.committed.into_iter().flat_map(move |rows| rows.layers(written)))
    }

    /// A queue leaves any number of deleted rows before its first live one, until they are merged
    /// away. So a walk that meets many searches for the next live row by its rank. One that needs a
    /// search midway is among sparse rows, and goes on by searches until they are neighbours again.
    fn walk(
        self,
        direction: Direction,
        from: &[u8],
    ) -> impl Iterator<Item = Element<'a>> + use<'a> {
        // After a search `rows` is only what it found, since most walks end there.
        let (mut rows, mut is_first) = (Ok(self.merged(direction, from)), true);
        let mut sparse = None::<Sparse>;
        std::iter::from_fn(move || {
            if let Err(found) = rows {
                rows = Ok(self.merged(direction, &place_past(found, direction)));
            }
            let (is_first, near) = (std::mem::take(&mut is_first), rows.as_mut().ok()?);
            sparse.take_if(|it| it.confidence == 0);
            if let Some(sparse) = &mut sparse {
                return self.next_sparse(direction, near, sparse).inspect(|it| rows = Err(it.0));
            }
            let start = self.walked_bytes();
            for (passed, Row { subkey, value, .. }) in (1..).zip(near) {
                if let Some(value) = value {
                    return Some((subkey, value));
                }
                let rank = || self.next_live_rank(direction, subkey);
                let next = match passed {
                    _ if self.has_walked_far(start) => Some(self.at_rank(rank()?)?),
                    FIRST_WALKED_TOMBSTONES if is_first && self.on_disk.is_some() => {
                        self.near_hints(rank()?)
                    }
                    MAX_WALKED_TOMBSTONES if is_first => Some(self.at_rank(rank()?)?),
                    MAX_LATER_TOMBSTONES => {
                        let rank = rank()?;
                        sparse = Some(Sparse { rank, searches: 1, confidence: 1 });
                        Some(self.at_rank(rank)?)
                    }
                    _ => None,
                };
                if let Some((found, _)) = next {
                    rows = Err(found);
                    // Ranks are wrong while a block is missing, and must not lead the walk in a circle.
                    let is_forward = direction == Direction::Forward;
                    return next.filter(|_| found != subkey && (found > subkey) == is_forward);
                }
            }
            None
        })
        .fuse()
    }

    fn next_live_rank(self, direction: Direction, tombstone: &[u8]) -> Option<usize> {
        let before = self.rank_over(&self.on_disk.map(StoredRows::ranks), tombstone)?;
        before.checked_sub((direction == Direction::Backward).into())
    }

    /// Once a block is missing, the searches for further rows ask for theirs too, so that a long walk
    /// is repeated only a few times.
    fn next_sparse(
        self,
        direction: Direction,
        rows: impl Iterator<Item = Row<'a>>,
        Sparse { rank, searches, confidence }: &mut Sparse,
    ) -> Option<Element<'a>> {
        *rank = rank_past(*rank, direction)?;
        let (on_disk, near) = (self.on_disk.map(StoredRows::ranks), self.neighbour(rows));
        *confidence = if near.is_some() { *confidence / 2 } else { *confidence + 1 };
        let found = near.or_else(|| self.bisect(&on_disk, *rank));
        if !self.on_disk.is_some_and(StoredRows::lacks_block) {
            *searches += 1;
            return found;
        }
        let ranks = std::iter::successors(Some(*rank), |&it| rank_past(it, direction));
        let ranks = self.while_cheap(ranks.take(self.len().min(*searches * SEARCH_AHEAD_FACTOR)));
        for (subkey, _) in ranks.filter_map(|it| self.bisect(&on_disk, it)) {
            self.neighbour(self.merged(direction, &place_past(subkey, direction)));
        }
        None
    }

    fn neighbour(self, rows: impl Iterator<Item = Row<'a>>) -> Option<Element<'a>> {
        self.while_cheap(rows.take(NEIGHBOURING_ROWS)).find_map(element_in)
    }

    fn merged(self, direction: Direction, from: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let in_memory = self.trees().map(|(rows, hides)| {
            let matters = move |rows: &Summary| rows.live > 0 || (hides && rows.existed > 0);
            rows.walk(direction, |subkey| subkey < from, matters)
        });
        match self.on_disk {
            None => Either::Left(merge_layers(in_memory.collect(), direction)),
            Some(rows) => Either::Right(rows.walk_under(in_memory.collect(), direction, from)),
        }
    }
}

/// A walk among rows that lie far apart between deleted ones.
struct Sparse {
    /// Of its last row.
    rank: usize,
    searches: usize,
    /// It falls when the next row is a neighbour. At 0 the walk is a plain one again.
    confidence: usize,
}

fn element_in(row: Row<'_>) -> Option<Element<'_>> {
    Some((row.subkey, row.value?))
}

/// Where a walk goes on from, once it has had this row.
fn place_past(subkey: &[u8], direction: Direction) -> Vec<u8> {
    [subkey, if direction == Direction::Forward { &[0][..] } else { &[] }].concat()
}

fn rank_past(rank: usize, direction: Direction) -> Option<usize> {
    rank.checked_add_signed(if direction == Direction::Forward { 1 } else { -1 })
}

/// Makes one layer of several, which are given from the top down.
pub(super) fn merge_layers<'a>(
    layers: Vec<impl Iterator<Item = Row<'a>>>,
    direction: Direction,
) -> impl Iterator<Item = Row<'a>> {
    let mut walks = Vec::from_iter(layers.into_iter().map(Iterator::peekable));
    let order = move |a: &Row, b: &Row| -> Ordering {
        let order = a.subkey.cmp(b.subkey);
        if direction == Direction::Forward { order } else { order.reverse() }
    };
    std::iter::from_fn(move || {
        // Of equal rows this takes the first, which is the top layer's.
        let firsts = walks.iter_mut().filter_map(|walk| walk.peek().copied());
        let row = firsts.min_by(order).inspect(|row| note_compared(row.subkey))?;
        let versions =
            walks.iter_mut().filter_map(|walk| walk.next_if(|it| it.subkey == row.subkey));
        Some(versions.fold(row, |row, lower| Row { existed: lower.existed, ..row }))
    })
}

impl PartialEq for Collection<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.head.without_size() == other.head.without_size()
            && self.starting_at(&[]).eq(other.starting_at(&[]))
    }
}

impl Eq for Collection<'_> {}

impl fmt::Debug for Collection<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.head.fmt(f)
    }
}

/// A collection that a transaction is writing.
pub struct CollectionMut<'a> {
    /// The writer keeps it true. A length of 0 deletes the key, unless it is a stream.
    pub head: Head,
    /// As it was before the transaction.
    pub(super) below: Collection<'a>,
    pub(super) written: &'a mut Tree,
    /// The head's first or last deadline may be one that no field has any more.
    pub(super) has_loose_deadlines: bool,
    /// What the transaction has added to the size of the rows. It is known even if their size is not.
    pub(super) growth: Option<i64>,
    /// See [`FIRST_VERSION_WITH_FIELD_LENGTHS`](deadlines::FIRST_VERSION_WITH_FIELD_LENGTHS).
    pub(super) records_lengths: bool,
}

impl CollectionMut<'_> {
    /// With what has been written so far.
    pub fn rows(&self) -> Collection<'_> {
        self.below.with_transaction(self.head, self.written)
    }

    /// Sets a row, or deletes it if there is no value. Returns whether it existed.
    ///
    /// The caller checks that the subkey and value together are at most [`MAX_ROW_BYTES`].
    pub fn put(&mut self, subkey: &[u8], value: Option<&[u8]>) -> bool {
        self.put_over(subkey, value, None)
    }

    /// Like [`Self::put`], but saves a lookup if the caller knows the length of the row's present value,
    /// or that it has none.
    pub(super) fn put_over(
        &mut self,
        subkey: &[u8],
        value: Option<&[u8]>,
        known_len: Option<Option<usize>>,
    ) -> bool {
        debug_assert!(subkey.len() + value.map_or(0, <[u8]>::len) <= MAX_ROW_BYTES);
        let mut old_len = None;
        self.written.update(subkey, |old| {
            let known = old.map(|old| old.value.map(<[u8]>::len)).or(known_len);
            old_len = known.unwrap_or_else(|| self.below.get(subkey).map(<[u8]>::len));
            let existed = old.map_or(old_len.is_some(), |old| old.existed);
            (existed || value.is_some()).then_some(Row { subkey, value, existed, seqno: 0 })
        });
        let size = |len: Option<usize>| len.map_or(0, |len| Row::size(subkey, len) as i64);
        let added = size(value.map(<[u8]>::len)) - size(old_len);
        self.head.row_bytes = self.head.row_bytes.map(|bytes| bytes.saturating_add_signed(added));
        self.growth = self.growth.map(|bytes| bytes + added);
        old_len.is_some()
    }
}

/// A collection's new head and some of its rows, as a change or a snapshot carries them:
///
/// `head, start, rows`
///
/// `start` is 0 if the rows are laid over those that the key has. Otherwise the collection was
/// created `start - 1` seqnos before this head was written, and earlier rows are gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowEdits<'a> {
    pub(crate) bytes: &'a [u8],
    /// For the head. A change has it in a note.
    pub(crate) row_bytes: Option<u64>,
    /// Added to the deadlines that it gives.
    clock_lag: i64,
}

impl<'a> RowEdits<'a> {
    #[inline]
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, row_bytes: None, clock_lag: 0 }
    }

    #[inline]
    pub(crate) fn with_row_bytes(self, row_bytes: Option<u64>) -> Self {
        Self { row_bytes, ..self }
    }

    /// Checks an effect's. Its head has no size, or it would not be of version 2 without its notes.
    pub(crate) fn in_change(bytes: &'a [u8], row_bytes: Option<u64>) -> Result<Self, Malformed> {
        let is_plain = bytes.first().is_some_and(|tag| tag & Head::HAS_ROW_BYTES == 0);
        if is_plain { Ok(Self::checked(bytes)?.with_row_bytes(row_bytes)) } else { Err(Malformed) }
    }

    /// Appends its bytes as version 2 has them.
    pub(crate) fn put_without_size(self, out: &mut Vec<u8>) {
        let (head, start, rows) = self.parts();
        head.without_size().write(out);
        put_varint(out, start);
        out.extend_from_slice(rows.0);
    }

    /// Has [`Self::deadlines`] give Unix time, and not cluster time.
    pub fn in_unix_time(self, clock_lag: i64) -> Self {
        Self { clock_lag, ..self }
    }

    /// Each field of a hash whose deadline is set, or `None` if it is cleared.
    pub fn deadlines(self) -> impl Iterator<Item = (&'a [u8], Option<UnixMillis>)> {
        let is_hash = self.head().kind.finished() == Kind::Hash;
        let edits = self.rows().take_while(move |_| is_hash);
        edits.filter_map(move |row| {
            let (name, deadline) = deadlines::edit_in(row.subkey, row.value)?;
            Some((name, deadline.map(|time| time.saturating_add_signed(self.clock_lag))))
        })
    }

    /// `age` is how many seqnos before its head the collection was created, if it is new.
    pub(crate) fn put_start(out: &mut Vec<u8>, age: Option<u64>) {
        put_varint(out, age.map_or(0, |age| age + 1));
    }

    pub(crate) fn checked(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (.., mut rows) = Self::new(bytes).parse()?;
        while !rows.is_empty() {
            Row::read(&mut rows)?.checked()?;
        }
        Ok(Self::new(bytes))
    }

    pub fn head(self) -> Head {
        let head = self.parts().0;
        Head { row_bytes: head.row_bytes.or(self.row_bytes), ..head }
    }

    /// Whether it replaces whatever the key held.
    pub fn is_new(self) -> bool {
        self.parts().1 > 0
    }

    /// If it is new, the seqno that created the collection, given that of the head.
    pub(crate) fn generation(self, seqno: Seqno) -> Option<Seqno> {
        Some(seqno.saturating_sub(self.parts().1.checked_sub(1)?).max(1))
    }

    /// In the order of their subkeys.
    pub fn rows(self) -> impl Iterator<Item = Row<'a>> + Clone {
        Row::read_all(self.parts().2.0)
    }

    fn parts(self) -> (Head, u64, Reader<'a>) {
        self.parse().expect("it was checked")
    }

    fn parse(self) -> Result<(Head, u64, Reader<'a>), Malformed> {
        let mut reader = Reader(self.bytes);
        Ok((Head::read(&mut reader)?, reader.varint()?, reader))
    }
}
