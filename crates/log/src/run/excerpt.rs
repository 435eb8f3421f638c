//! What one copy has of the keys in another's bad blocks (rule D5).
//!
//! An excerpt is data blocks with live entries, in pages. It leaves out a key whose head is in doubt.
//! If the key's rows are right all the same, they follow a tombstone in the head's place. A page that
//! starts among a key's rows repeats its head.

use std::io;

use braidstream_replication::Seqno;

use super::holes::{Head, Hole, KeyRange, do_all_lack, judge};
use super::{BadBlock, DataBlock, Entry, MergedRun, RunWriter, Stack, is_data};

/// A key, and one of its rows or else its head.
pub type OwnedName = (Vec<u8>, Option<Vec<u8>>);

/// The keys in some ranges, as another copy had them at `seqno`.
pub struct Excerpt {
    pub seqno: Seqno,
    /// That copy's own bad blocks.
    pub lacking: Vec<KeyRange>,
    /// Of the keys that it has, only these may have rows there.
    pub partial_keys: Vec<Vec<u8>>,
    pub blocks: Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>,
}

pub struct Page {
    pub blocks: Vec<Vec<u8>>,
    pub partial_keys: Vec<Vec<u8>>,
    /// Where the next one starts, if there is one.
    pub next: Option<OwnedName>,
}

impl Hole {
    /// Whether these excerpts have all that it may have held, whatever that was.
    pub fn is_covered_by<'a>(&self, excerpts: impl IntoIterator<Item = &'a Excerpt>) -> bool {
        let current = excerpts.into_iter().filter(|it| self.newest() <= it.seqno);
        let (lacking, range) = (Vec::from_iter(current.map(|it| &it.lacking[..])), self.range());
        !do_all_lack(&lacking, range.start(), |name| range.spans(name))
    }
}

/// A page of about `bytes`, without the blocks that the copy is `lacking`.
pub(super) fn page(
    MergedRun { mut merge, mut writer, .. }: MergedRun,
    (stack, lacking): (&Stack, &[KeyRange]),
    ranges: &[KeyRange],
    (from, bytes): (&OwnedName, usize),
) -> Result<Page, BadBlock> {
    let (holes, from) = (stack.holes_at(lacking), (&*from.0, from.1.as_deref()));
    merge.skip_blocks(&|run, block| {
        let (start, end) = run.name_range(block);
        let has_head = start <= (from.0, None) && end.is_none_or(|end| (from.0, None) < end);
        (!has_head && end.is_some_and(|end| end <= from))
            || !ranges.iter().any(|range| range.overlaps(start, end))
            || holes.iter().any(|hole| hole.is(run, block))
    });
    let (mut blocks, mut partial_keys, mut next, mut taken) = (Vec::new(), Vec::new(), None, 0);
    let mut current: Option<(Vec<u8>, Head)> = None;
    let mut take_blocks = |writer: &mut RunWriter| {
        blocks.extend(std::iter::from_fn(|| writer.take_block()).filter(|it| is_data(it)));
    };
    while merge.peek()?.is_some() {
        let runs_used = merge.runs_used();
        let entry = merge.peek()?.expect("it has one");
        if entry.key >= from.0 && ranges.iter().any(|it| it.has(entry.name())) {
            if taken >= bytes && entry.name() > from {
                next = Some((entry.key.to_vec(), entry.subkey.map(Vec::from)));
                break;
            }
            if current.as_ref().is_none_or(|(key, _)| key != entry.key) {
                let (head, own_holes) = judge((stack, &holes), (entry, runs_used), true);
                let is_partial = head != Head::LostWithRows && !own_holes.is_empty();
                partial_keys.extend(is_partial.then(|| entry.key.to_vec()));
                if head == Head::Lost {
                    let (subkey, deadline) = (None, None);
                    writer.push(&Entry { subkey, deadline, kind: 0, value: &[], ..entry });
                }
                current = Some((entry.key.to_vec(), head));
            }
            let is_wanted = match (current.as_ref().map(|it| it.1), entry.subkey) {
                (Some(Head::Known), None) => true,
                (Some(Head::Known | Head::Lost), Some(_)) => entry.name() >= from,
                _ => false,
            };
            if is_wanted && entry.kind != 0 {
                writer.push(&entry);
                taken += entry.loaded_bytes();
                take_blocks(&mut writer);
            }
        }
        merge.advance();
    }
    writer.finish();
    take_blocks(&mut writer);
    Ok(Page { blocks, partial_keys, next })
}

/// Goes through an excerpt's entries.
pub(super) struct Spares {
    pub excerpt: Excerpt,
    block: DataBlock,
    at: usize,
}

impl Spares {
    pub fn new(excerpt: Excerpt) -> Self {
        Self { excerpt, block: DataBlock::default(), at: 0 }
    }

    /// Reads on, if [`Self::entry`] needs that.
    pub fn fill(&mut self) -> Result<(), BadBlock> {
        while self.at >= self.block.len()
            && let Some(bytes) = self.excerpt.blocks.next()
        {
            self.block.decode(&bytes.or(Err(BadBlock))?).or(Err(BadBlock))?;
            self.at = 0;
        }
        Ok(())
    }

    pub fn entry(&self) -> Option<Entry<'_>> {
        (self.at < self.block.len()).then(|| self.block.entry(self.at))
    }

    pub fn advance(&mut self) {
        self.at += 1;
    }
}
