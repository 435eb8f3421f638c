//! A whole copy without its bad blocks. Their keys come from another copy, or are left out (rule D5).

use std::io;
use std::sync::Arc;

use braidstream_replication::Seqno;
use serde::{Deserialize, Serialize};

use super::index::Name;
use super::transfer::Unwritten;
use super::{BadBlock, Entry, Merge, MergedRun, Run, RunWriter, Stack, is_data, key_hash};

/// Keys with their rows. Both ends are included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Vec<u8>,
    /// Without one, it has no end.
    pub last: Option<Vec<u8>>,
    /// Of the first key, it has only the head and these rows.
    #[serde(default)]
    pub rows: Option<RowRange>,
}

/// Subkeys from the first on, and before the second if there is one.
type RowRange = (Vec<u8>, Option<Vec<u8>>);

fn has_row((from, to): &RowRange, subkey: &[u8]) -> bool {
    **from <= *subkey && to.as_deref().is_none_or(|to| subkey < to)
}

impl KeyRange {
    fn has(&self, (key, subkey): Name) -> bool {
        let rows = self.rows.as_ref().filter(|_| key == self.first).zip(subkey);
        *self.first <= *key
            && self.last.as_deref().is_none_or(|last| key <= last)
            && rows.is_none_or(|(rows, subkey)| has_row(rows, subkey))
    }

    /// Whether it has any name from `start` on, and before `end` if there is one.
    fn overlaps(&self, start: Name, end: Option<Name>) -> bool {
        let first_row = self.rows.as_ref().map(|(from, _)| (&*self.first, Some(&**from)));
        let is_within = |name| start <= name && end.is_none_or(|end| name < end);
        self.has(start) || is_within((&self.first, None)) || first_row.is_some_and(is_within)
    }
}

/// A block that cannot be read.
#[derive(Clone)]
pub struct Hole {
    run: Arc<Run>,
    block: usize,
    /// How many runs lie above its own.
    depth: usize,
}

/// The keys in some ranges, as another copy had them at `seqno`.
pub struct Excerpt {
    pub seqno: Seqno,
    pub blocks: Vec<Vec<u8>>,
    /// A key that has changed after `seqno` is then left out. Otherwise it fails the mending.
    pub accepts_loss: bool,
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
}

impl Hole {
    pub fn range(&self) -> KeyRange {
        let ((first, from), end) = self.run.name_range(self.block);
        let to = end.filter(|end| end.0 == first).and_then(|end| end.1).map(Vec::from);
        // A gap has no length, and may follow another that has the head.
        let from = from.filter(|_| self.run.line(self.block).stored_bytes > 0);
        let (last, rows) = (end.map(|end| end.0.to_vec()), from.map(|from| (from.to_vec(), to)));
        KeyRange { first: first.to_vec(), last, rows }
    }

    /// The rows that it may hold of a key whose head lies before it.
    fn rows_of(&self, key: &[u8]) -> Option<RowRange> {
        let KeyRange { first, rows, .. } = self.range();
        rows.filter(|_| first == key)
    }

    /// The seqno that another copy must have reached to supply its keys. An older one could also
    /// bring back a key whose tombstone has been purged, if the filter admits that by chance.
    pub fn newest(&self) -> Seqno {
        self.run.line(self.block).newest.max(self.run.footer().purged)
    }

    fn is(&self, run: &Run, block: usize) -> bool {
        (self.run.id(), self.block) == (run.id(), block)
    }

    /// A small run's block may span most of the keys, so the run's filter is asked too.
    fn may_hold(&self, key: &[u8]) -> bool {
        let Self { run, block, .. } = self;
        let has_rows_here = || run.line(*block).key == key;
        let head = run.find(key, None, key_hash(key, run.footer().seed));
        head.is_some_and(|head| head == *block || has_rows_here())
    }
}

/// Where the new run gets a key from.
#[derive(PartialEq)]
enum Source {
    Own,
    Excerpt,
    /// The excerpt for these rows, and this copy for the rest. Both have the same version of the key.
    Both(Vec<RowRange>),
    Neither,
}

impl Source {
    /// Whether an entry of its key comes from the excerpt.
    fn is_spare(&self, subkey: Option<&[u8]>) -> bool {
        match self {
            Self::Both(ranges) => {
                subkey.is_some_and(|it| ranges.iter().any(|rows| has_row(rows, it)))
            }
            _ => *self == Self::Excerpt,
        }
    }
}

/// Decides which version of each key goes into the new run.
pub(super) struct Mending {
    holes: Vec<Hole>,
    /// The excerpt's entries, and its seqno.
    spares: Option<(Merge, Seqno)>,
    accepts_loss: bool,
    /// No change in memory was applied without a block that it needed.
    trusts_memory: bool,
    /// The last key that this copy has any entry of.
    current: Option<(Vec<u8>, Source)>,
}

impl Mending {
    /// `merge` has yet to start. Its first run is the memory, and the rest are `stack`.
    pub fn new(
        merge: &mut Merge,
        stack: &Stack,
        holes: Vec<Hole>,
        excerpt: Option<Excerpt>,
        trusts_memory: bool,
    ) -> Option<Self> {
        let is_hole = |run: &Run, block| holes.iter().any(|hole| hole.is(run, block));
        let are_all_known = (stack.runs().iter())
            .all(|run| run.failed_lookups().into_iter().all(|block| is_hole(run, block)));
        merge.skip_blocks(&is_hole);
        let accepts_loss = excerpt.as_ref().is_none_or(|it| it.accepts_loss);
        let spares = excerpt.map(|Excerpt { seqno, blocks, .. }| {
            (Merge::of([Box::new(Unwritten(blocks.into_iter())) as _].into_iter(), 0), seqno)
        });
        are_all_known.then_some(Self { holes, spares, accepts_loss, trusts_memory, current: None })
    }

    /// Deals with one entry. Returns whether any is left.
    pub fn step(
        &mut self,
        MergedRun { merge, writer, .. }: &mut MergedRun,
    ) -> Result<bool, BadBlock> {
        if !merge.approach()? {
            return Ok(true);
        }
        let runs_used = merge.runs_used();
        let Some(entry) = merge.peek()? else {
            self.take_spares_before(None, writer)?;
            writer.finish();
            return Ok(false);
        };
        if self.current.as_ref().is_none_or(|(key, _)| key != entry.key) {
            self.take_spares_before(Some((entry.key, None)), writer)?;
            let source = self.source_of(entry, runs_used)?;
            self.current = Some((entry.key.to_vec(), source));
        }
        let is_own = |(_, it): &(_, Source)| *it != Source::Neither && !it.is_spare(entry.subkey);
        if entry.kind != 0 && self.current.as_ref().is_some_and(is_own) {
            self.take_spares_before(Some(entry.name()), writer)?;
            writer.push(&entry);
        }
        merge.advance();
        Ok(true)
    }

    /// `first` is the key's first entry that can be read.
    fn source_of(&mut self, first: Entry, runs_used: usize) -> Result<Source, BadBlock> {
        let is_above =
            |hole: &Hole| runs_used <= hole.depth + 1 && (self.trusts_memory || runs_used > 1);
        let holes = self.holes.iter().filter(|hole| !is_above(hole) && hole.may_hold(first.key));
        let lost_rows: Option<Vec<_>> = holes.map(|hole| hole.rows_of(first.key)).collect();
        let source = match (lost_rows.filter(|_| first.subkey.is_none()), &mut self.spares) {
            (Some(rows), _) if rows.is_empty() => Some(Source::Own),
            (Some(rows), Some((spares, _))) if first.kind != 0 => {
                let is_same = |it: Entry| (it.name(), it.seqno) == (first.name(), first.seqno);
                spares.peek()?.is_some_and(is_same).then_some(Source::Both(rows))
            }
            (_, Some((_, seqno))) => (first.seqno <= *seqno).then_some(Source::Excerpt),
            (_, None) => None,
        };
        // The other copy lacks this key's last change, so its version would be an old one.
        source.or(self.accepts_loss.then_some(Source::Neither)).ok_or(BadBlock)
    }

    fn take_spares_before(
        &mut self,
        end: Option<Name>,
        writer: &mut RunWriter,
    ) -> Result<(), BadBlock> {
        let Some((spares, _)) = &mut self.spares else { return Ok(()) };
        while let Some(spare) = spares.peek()?.filter(|it| end.is_none_or(|end| it.name() < end)) {
            let is_wanted = (self.current.as_ref())
                .is_none_or(|(key, source)| key != spare.key || source.is_spare(spare.subkey));
            if is_wanted && self.holes.iter().any(|hole| hole.may_hold(spare.key)) {
                writer.push(&spare);
            }
            spares.advance();
        }
        Ok(())
    }
}

/// The blocks of an [`Excerpt`]. `None` if they would take more than `max_bytes`.
pub(super) fn excerpt(
    MergedRun { mut merge, mut writer, .. }: MergedRun,
    ranges: &[KeyRange],
    max_bytes: usize,
) -> Result<Option<Vec<Vec<u8>>>, BadBlock> {
    merge.skip_blocks(&|run, block| {
        let (start, end) = run.name_range(block);
        !ranges.iter().any(|range| range.overlaps(start, end))
    });
    let (mut blocks, mut bytes, mut has_more) = (Vec::new(), 0, true);
    while has_more && bytes <= max_bytes {
        match merge.peek()? {
            Some(entry) if entry.kind == 0 || !ranges.iter().any(|it| it.has(entry.name())) => {}
            Some(entry) => writer.push(&entry),
            None => {
                writer.finish();
                has_more = false;
            }
        }
        merge.advance();
        for block in std::iter::from_fn(|| writer.take_block()).filter(|it| is_data(it)) {
            bytes += block.len();
            blocks.push(block);
        }
    }
    Ok((bytes <= max_bytes).then_some(blocks))
}
