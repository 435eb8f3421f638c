//! Bad blocks, and what they leave in doubt (rule D5).

use std::io;
use std::sync::Arc;

use braidstream_replication::Seqno;
use serde::{Deserialize, Serialize};

use super::index::Name;
use super::{Entry, Run, Stack, key_hash};

/// Keys with their rows. Both ends are included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Vec<u8>,
    /// Without one, it has no end.
    pub last: Option<Vec<u8>>,
    /// Of the first key, it has only the head and these rows.
    #[serde(default)]
    pub rows: Option<RowRange>,
    /// The block that it stands for ends before this row of the last key, or else before that key.
    #[serde(default)]
    pub end_row: Option<Vec<u8>>,
}

/// Subkeys from the first on, and before the second if there is one.
type RowRange = (Vec<u8>, Option<Vec<u8>>);

fn has_row((from, to): &RowRange, subkey: &[u8]) -> bool {
    **from <= *subkey && to.as_deref().is_none_or(|to| subkey < to)
}

impl KeyRange {
    pub(super) fn has(&self, (key, subkey): Name) -> bool {
        let rows = self.rows.as_ref().filter(|_| key == self.first).zip(subkey);
        *self.first <= *key
            && self.last.as_deref().is_none_or(|last| key <= last)
            && rows.is_none_or(|(rows, subkey)| has_row(rows, subkey))
    }

    /// Whether it has any name from `start` on, and before `end` if there is one.
    pub(super) fn overlaps(&self, start: Name, end: Option<Name>) -> bool {
        let first_row = self.rows.as_ref().map(|(from, _)| (&*self.first, Some(&**from)));
        let is_within = |name| start <= name && end.is_none_or(|end| name < end);
        self.has(start) || is_within((&self.first, None)) || first_row.is_some_and(is_within)
    }

    /// The least name that its block may have held.
    pub(super) fn start(&self) -> Name<'_> {
        (&self.first, self.rows.as_ref().map(|(from, _)| &**from))
    }

    /// Whether its block may have held this name.
    pub(super) fn spans(&self, name: Name) -> bool {
        let end = self.last.as_deref().map(|last| (last, self.end_row.as_deref()));
        self.start() <= name && end.is_none_or(|end| name < end)
    }
}

/// Whether a name from `start` on that `is_within` may be in a bad block of each of these copies.
/// If one is, then so is `start` or the start of a block.
pub(super) fn do_all_lack(
    copies: &[&[KeyRange]],
    start: Name,
    is_within: impl Fn(Name) -> bool,
) -> bool {
    let starts = copies.iter().copied().flatten().map(KeyRange::start);
    let mut names = starts.filter(|&name| start <= name && is_within(name)).chain([start]);
    names.any(|name| copies.iter().all(|ranges| ranges.iter().any(|it| it.spans(name))))
}

/// A block that cannot be read.
#[derive(Clone)]
pub struct Hole {
    run: Arc<Run>,
    block: usize,
    /// How many runs lie above its own.
    depth: usize,
}

impl Stack {
    /// Reads every block. Gives `None` if one that has failed before can be read now: a change may
    /// have been applied without it, and only a restart applies that again.
    pub fn find_holes(&self) -> io::Result<Option<Vec<Hole>>> {
        let mut holes = Vec::new();
        for (depth, run) in self.runs().iter().enumerate() {
            let bad = run.find_bad_blocks()?;
            if !run.failed_lookups().is_subset(&bad) || run.have_gaps_shrunk()? {
                return Ok(None);
            }
            holes.extend(bad.into_iter().map(|block| Hole { run: Arc::clone(run), block, depth }));
        }
        Ok(Some(holes))
    }

    /// The holes that have these [ranges](Hole::range). It reads nothing.
    pub(super) fn holes_at(&self, ranges: &[KeyRange]) -> Vec<Hole> {
        let runs = self.runs().iter().enumerate().filter(|_| !ranges.is_empty());
        let blocks = runs.flat_map(|(depth, run)| {
            (0..run.block_count()).map(move |block| Hole { run: Arc::clone(run), block, depth })
        });
        blocks.filter(|hole| ranges.contains(&hole.range())).collect()
    }
}

impl Hole {
    pub fn range(&self) -> KeyRange {
        let ((first, from), end) = self.run.name_range(self.block);
        let to = end.filter(|end| end.0 == first).and_then(|end| end.1).map(Vec::from);
        // A gap has no length, and may follow another that has the head.
        let from = from.filter(|_| self.run.line(self.block).stored_bytes > 0);
        let (last, rows) = (end.map(|end| end.0.to_vec()), from.map(|from| (from.to_vec(), to)));
        let end_row = end.and_then(|end| end.1).map(Vec::from);
        KeyRange { first: first.to_vec(), last, rows, end_row }
    }

    /// Whether it starts among the key's rows, so that the head lies before it.
    fn has_only_rows_of(&self, key: &[u8]) -> bool {
        let KeyRange { first, rows, .. } = self.range();
        rows.is_some() && first == key
    }

    /// The seqno that another copy must have reached to supply its keys. An older one could also
    /// bring back a key whose tombstone has been purged, if the filter admits that by chance.
    pub fn newest(&self) -> Seqno {
        self.run.line(self.block).newest.max(self.run.footer().purged)
    }

    pub(super) fn is(&self, run: &Run, block: usize) -> bool {
        (self.run.id(), self.block) == (run.id(), block)
    }

    /// A small run's block may span most of the keys, so the run's filter is asked too.
    pub(super) fn may_hold(&self, key: &[u8]) -> bool {
        let Self { run, block, .. } = self;
        let has_rows_here = || run.line(*block).key == key;
        let head = run.find(key, None, key_hash(key, run.footer().seed));
        head.is_some_and(|head| head == *block || has_rows_here())
    }
}

/// What a copy still knows of a key's head, or of its value if it has no rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Head {
    Known,
    /// But every row that can be read is right.
    Lost,
    /// Nor is it known which of the older runs' rows still count.
    LostWithRows,
}

/// The holes that may have some of a key's present version, and what they leave of it. `first` is its
/// first entry in a merge of the memory and the stack, which draws on `runs_used` of those.
pub(super) fn judge<'h>(
    (stack, holes): (&Stack, &'h [Hole]),
    (first, runs_used): (Entry, usize),
    trusts_memory: bool,
) -> (Head, Vec<&'h Hole>) {
    let is_trusted = trusts_memory || runs_used > 1;
    let is_above = |hole: &Hole| runs_used <= hole.depth + 1 && is_trusted;
    let own = Vec::from_iter(holes.iter().filter(|it| !is_above(it) && it.may_hold(first.key)));
    let with_head = own.iter().filter(|it| !it.has_only_rows_of(first.key));
    let lacks_key = |run: &Arc<Run>| {
        run.has_key(first.key, key_hash(first.key, run.footer().seed)) == Some(false)
    };
    let head = match with_head.map(|hole| hole.depth).min() {
        None if first.subkey.is_none() => Head::Known,
        Some(depth) if is_trusted && stack.runs()[depth + 1..].iter().all(lacks_key) => Head::Lost,
        _ => Head::LostWithRows,
    };
    (head, own)
}
