//! A whole copy without its bad blocks. Their keys come from another copy, or are left out (rule D5).

use std::io;
use std::sync::Arc;

use braidstream_replication::Seqno;

use super::transfer::Unwritten;
use super::{BadBlock, Entry, Merge, MergedRun, Run, RunWriter, Stack, is_data, key_hash};

/// Both ends are included. Without a `last`, it has no end.
pub type KeyRange = (Vec<u8>, Option<Vec<u8>>);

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
        let (first, last) = self.run.key_range(self.block);
        (first.to_vec(), last.map(<[u8]>::to_vec))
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
    Neither,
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
            self.take_spares_before(Some(entry.key), writer)?;
            let source = match self.spares {
                _ if self.is_whole(entry, runs_used) => Source::Own,
                Some((_, seqno)) if entry.seqno <= seqno => Source::Excerpt,
                // The other copy lacks this key's last change, so its version would be an old one.
                _ if self.accepts_loss => Source::Neither,
                _ => return Err(BadBlock),
            };
            self.current = Some((entry.key.to_vec(), source));
        }
        if entry.kind != 0 && matches!(self.current, Some((_, Source::Own))) {
            writer.push(&entry);
        }
        merge.advance();
        Ok(true)
    }

    /// Whether a key owes nothing to any hole. `first` is its first entry that can be read.
    fn is_whole(&self, first: Entry, runs_used: usize) -> bool {
        let is_above =
            |hole: &Hole| runs_used <= hole.depth + 1 && (self.trusts_memory || runs_used > 1);
        first.subkey.is_none()
            && self.holes.iter().all(|hole| is_above(hole) || !hole.may_hold(first.key))
    }

    fn take_spares_before(
        &mut self,
        end: Option<&[u8]>,
        writer: &mut RunWriter,
    ) -> Result<(), BadBlock> {
        let Some((spares, _)) = &mut self.spares else { return Ok(()) };
        while let Some(spare) = spares.peek()?.filter(|it| end.is_none_or(|end| it.key < end)) {
            let is_wanted = (self.current.as_ref())
                .is_none_or(|(key, source)| key != spare.key || *source == Source::Excerpt);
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
    let overlaps = |(first, last): (&[u8], Option<&[u8]>)| {
        ranges.iter().any(|(from, to)| {
            last.is_none_or(|last| **from <= *last) && to.as_deref().is_none_or(|to| first <= to)
        })
    };
    merge.skip_blocks(&|run, block| !overlaps(run.key_range(block)));
    let (mut blocks, mut bytes, mut has_more) = (Vec::new(), 0, true);
    while has_more && bytes <= max_bytes {
        match merge.peek()? {
            Some(entry) if entry.kind == 0 || !overlaps((entry.key, Some(entry.key))) => {}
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
