//! The part of a run that stays in memory: an index entry for each data block, and the filters.

use std::ops::Range;

use braidstream_replication::codec::{Reader, put_bytes};
use braidstream_replication::prefetch::prefetch;
use braidstream_replication::{Malformed, Seqno};

use super::filter::Filter;
use super::writer::block;
use super::{INDEX, split_header};

/// Added to the length in a line, if its block [is a lone row](Line::is_lone_row).
pub(super) const LONE_ROW: u64 = 1 << 31;

/// What the index says about a data block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line<'a> {
    /// Its separator: the name of its first entry, or enough of that to follow the block before.
    pub key: &'a [u8],
    pub subkey: Option<&'a [u8]>,
    pub stored_bytes: u64,
    /// The block has only one row, which is live and large, and the separator is its whole name.
    /// Runs from before format 5 never say so.
    pub is_lone_row: bool,
    pub newest: Seqno,
    pub earliest_deadline: Option<u64>,
    /// How many rows the earlier blocks create, less those that they remove.
    pub rows_before: i64,
    pub created_rows: u32,
    pub removed_rows: u32,
    /// How many of the earlier blocks [count](Self::counts).
    pub counting_before: u32,
}

impl Line<'_> {
    /// Whether the block creates or removes a row. If not, it has only new values of older runs'
    /// rows, and tombstones that hide nothing.
    pub fn counts(&self) -> bool {
        self.created_rows > 0 || self.removed_rows > 0
    }
}

#[derive(Default)]
pub(super) struct Index {
    /// As the index blocks have them.
    lines: Vec<u8>,
    blocks: Vec<Located>,
    /// Each with the first block that it covers.
    filters: Vec<(usize, Filter)>,
    /// The blocks that are [gaps](super::salvage).
    gaps: Vec<usize>,
    net_rows: i64,
    counting_blocks: u32,
    has_deadlines: bool,
}

struct Located {
    line_at: u32,
    counting_before: u32,
    /// From the start of the run.
    offset: u64,
    rows_before: i64,
}

pub(super) type Name<'a> = (&'a [u8], Option<&'a [u8]>);

impl Index {
    /// Takes the next index block, whose data blocks must fill `part` of the run.
    pub fn push(&mut self, block: &[u8], part: Range<u64>) -> Result<(), Malformed> {
        let Some((INDEX, _, mut body)) = split_header(block) else { return Err(Malformed) };
        let lines = body.bytes()?;
        self.filters.push((self.blocks.len(), Filter::read(body)?));
        self.lines.extend_from_slice(lines);
        let (mut reader, mut offset) = (Reader(lines), part.start);
        while !reader.is_empty() {
            let line_at = self.lines.len() - reader.0.len();
            self.blocks.push(Located {
                line_at: line_at.try_into().map_err(|_| Malformed)?,
                counting_before: self.counting_blocks,
                offset,
                rows_before: self.net_rows,
            });
            read_name(&mut reader)?;
            let length = u64::from(reader.narrow::<u32>()?) % LONE_ROW;
            self.gaps.extend((length == 0).then_some(self.blocks.len() - 1));
            offset += length;
            let (_newest, deadline) = (reader.varint()?, reader.varint()?);
            self.has_deadlines |= deadline > 0;
            let (created, removed) = (reader.narrow::<u32>()?, reader.narrow::<u32>()?);
            self.net_rows += i64::from(created) - i64::from(removed);
            self.counting_blocks += u32::from(self.line(self.blocks.len() - 1).0.counts());
        }
        if offset == part.end && !lines.is_empty() { Ok(()) } else { Err(Malformed) }
    }

    /// Its index block, if it has only one and no gap.
    pub fn only_block(&self) -> Option<Vec<u8>> {
        let (filter, mut body) = (self.only_filter()?, Vec::new());
        put_bytes(&mut body, &self.lines);
        filter.put_again(&mut body);
        Some(block(INDEX, 0, &body))
    }

    pub fn shrink_to_fit(&mut self) {
        self.lines.shrink_to_fit();
        self.blocks.shrink_to_fit();
        self.filters.shrink_to_fit();
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// The section in which the name belongs, if its filter admits the hash.
    #[inline]
    pub fn admitting(&self, name: Name, hash: u64) -> Option<usize> {
        Some(self.section_of(name)).filter(|&at| self.filter(at).is_some_and(|it| it.admits(hash)))
    }

    #[inline]
    pub fn section_of(&self, name: Name) -> usize {
        // Most runs have one filter, and then no key is compared.
        let later = self.filters.get(1..).unwrap_or_default();
        later.partition_point(|&(first, _)| self.name(&self.blocks[first]).0 <= name)
    }

    /// A run with no entries has no section.
    #[inline]
    pub fn filter(&self, section: usize) -> Option<&Filter> {
        self.filters.get(section).map(|(_, filter)| filter)
    }

    /// The least key whose own entry would be in this section or a later one, if there is such a section.
    pub fn first_key_in(&self, section: usize) -> Option<Vec<u8>> {
        let (key, subkey) = self.name(&self.blocks[self.filters.get(section)?.0]).0;
        Some([key, subkey.map_or(&[], |_| &[0])].concat())
    }

    /// Its filter, if it has only one and no gap.
    pub fn only_filter(&self) -> Option<&Filter> {
        let ([(_, filter)], []) = (&self.filters[..], &self.gaps[..]) else { return None };
        Some(filter)
    }

    pub fn section_count(&self) -> usize {
        self.filters.len()
    }

    pub fn has_deadlines(&self) -> bool {
        self.has_deadlines
    }

    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub fn ends_with_gap(&self) -> bool {
        self.gaps.last().is_some_and(|last| last + 1 == self.blocks.len())
    }

    /// A gap that may hold the key, or any of its rows.
    #[inline]
    pub fn gap_of(&self, key: &[u8]) -> Option<usize> {
        let begun = self.gaps.partition_point(|&gap| self.name(&self.blocks[gap]).0.0 <= key);
        let gap = *self.gaps[..begun].last()?;
        let next = self.blocks.get(gap + 1);
        next.is_none_or(|next| (key, None) < self.name(next).0).then_some(gap)
    }

    /// What its data blocks take in the file, without the gaps.
    pub fn data_bytes(&self) -> u64 {
        (0..self.blocks.len()).map(|block| self.line(block).0.stored_bytes).sum()
    }

    pub fn seek(&self, name: Name) -> usize {
        let (mut first, mut count) = (0, self.blocks.len());
        while count > 1 {
            let (half, quarter) = (count / 2, (count - count / 2) / 2);
            // A step misses the cache twice. The next one's misses begin now, whichever way it goes.
            for next in [first + quarter, first + half + quarter] {
                prefetch(self.lines.as_ptr().wrapping_add(self.blocks[next].line_at as usize));
            }
            if self.name(&self.blocks[first + half]).0 <= name {
                first += half;
            }
            count -= half;
        }
        first
    }

    /// The last block that starts at or before this offset.
    pub fn block_at(&self, offset: u64) -> Option<usize> {
        self.blocks.partition_point(|block| block.offset <= offset).checked_sub(1)
    }

    /// With the part of the run that the block takes.
    pub fn line(&self, block: usize) -> (Line<'_>, Range<u64>) {
        let located @ &Located { offset, rows_before, counting_before, .. } = &self.blocks[block];
        let ((key, subkey), mut rest) = self.name(located);
        let [length, newest, deadline, created, removed] =
            [(); 5].map(|()| rest.varint().expect("it was checked"));
        let (is_lone_row, length) = (length >= LONE_ROW, length % LONE_ROW);
        let line = Line {
            key,
            subkey,
            stored_bytes: length,
            is_lone_row,
            newest,
            earliest_deadline: deadline.checked_sub(1),
            rows_before,
            created_rows: created as u32,
            removed_rows: removed as u32,
            counting_before,
        };
        (line, offset..offset + length)
    }

    pub fn memory_bytes(&self) -> usize {
        self.lines.len() + size_of_val(&*self.blocks) + self.filter_bytes()
    }

    pub fn filter_bytes(&self) -> usize {
        self.filters.iter().map(|(_, filter)| filter.memory_bytes()).sum()
    }

    #[inline]
    fn name(&self, block: &Located) -> (Name<'_>, Reader<'_>) {
        let mut reader = Reader(&self.lines[block.line_at as usize..]);
        (read_name(&mut reader).expect("it was checked"), reader)
    }
}

#[inline]
fn read_name<'a>(reader: &mut Reader<'a>) -> Result<Name<'a>, Malformed> {
    let (key, subkey_length) = (reader.bytes()?, reader.narrow::<usize>()?.checked_sub(1));
    Ok((key, subkey_length.map(|length| reader.take(length)).transpose()?))
}
