//! Goes through one run's entries in either direction.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use braidstream_log::run::{DataBlock, Entry, Line, Run};
use braidstream_node::Reads;

use crate::table::tree::Direction;

/// A cursor that lacks a block also asks for this many for each that it has passed. So a long walk is
/// repeated only a few times.
pub const READ_AHEAD_FACTOR: usize = 3;
/// But for only about this much, since the request may need none of it and must have room for all.
pub const READ_AHEAD_BYTES: usize = 8 << 20;

/// Its address stands for the value of a [lone row](Line::is_lone_row), which a newer one may hide.
static UNREAD: [u8; 1] = [0];

pub fn is_unread(value: &[u8]) -> bool {
    std::ptr::eq(value, &UNREAD)
}

/// A key, and one of its subkeys or else its own value.
pub type EntryKey<'a> = (&'a [u8], Option<&'a [u8]>);

/// It ends early at a block that is not at hand. It gives a lone row from the index, [unread](is_unread).
pub struct Cursor<'a> {
    reads: &'a Reads,
    run: &'a Arc<Run>,
    direction: Direction,
    /// The blocks that the cursor has yet to enter.
    blocks: RangeInclusive<usize>,
    entered: usize,
    largest_block_bytes: usize,
    /// If it has this, it leaves out the blocks that create and remove no row, and notes that here.
    has_skipped: Option<Rc<Cell<bool>>>,
    /// `None` once it has ended.
    block: Option<Entered<'a>>,
    /// How many of the block's entries are before it.
    position: usize,
}

#[derive(Clone, Copy)]
enum Entered<'a> {
    Block(&'a DataBlock),
    LoneRow(Entry<'a>),
}

impl<'a> Entered<'a> {
    fn lone_row(Line { key, subkey, newest: seqno, created_rows, .. }: Line<'a>) -> Self {
        let existed = created_rows == 0;
        Self::LoneRow(Entry {
            key,
            subkey,
            seqno,
            deadline: None,
            kind: 1,
            value: &UNREAD,
            existed,
        })
    }

    #[inline]
    fn len(&self) -> usize {
        if let Self::Block(block) = self { block.len() } else { 1 }
    }

    #[inline]
    fn entry(&self, index: usize) -> Entry<'a> {
        match *self {
            Self::Block(block) => block.entry(index),
            Self::LoneRow(row) => row,
        }
    }
}

impl<'a> Cursor<'a> {
    /// It starts just before `from`, and stays in `blocks`.
    pub fn new(
        (reads, run): (&'a Reads, &'a Arc<Run>),
        direction: Direction,
        (key, subkey): EntryKey,
        blocks: RangeInclusive<usize>,
        has_skipped: Option<Rc<Cell<bool>>>,
    ) -> Self {
        let first = run.seek(key, subkey);
        let blocks = match direction {
            Direction::Forward => first..=*blocks.end(),
            Direction::Backward => *blocks.start()..=first,
        };
        let mut cursor = Self {
            reads,
            run,
            direction,
            blocks,
            entered: 0,
            largest_block_bytes: 0,
            has_skipped,
            block: None,
            position: 0,
        };
        cursor.enter_next_block();
        cursor.position = cursor.block.map_or(0, |block| match block {
            Entered::Block(block) => entries_before(block, (key, subkey)),
            Entered::LoneRow(row) => (row.name() < (key, subkey)).into(),
        });
        cursor
    }

    /// Of those that it has entered.
    pub fn largest_block_bytes(&self) -> usize {
        self.largest_block_bytes
    }

    fn next_index(&mut self) -> Option<usize> {
        let index = self.take_index(0)?;
        let line = self.run.line(index);
        let Some(has_skipped) = self.has_skipped.as_ref().filter(|_| !line.counts()) else {
            return Some(index);
        };
        has_skipped.set(true);
        let skipped = last_that(0..=self.blocks.clone().count(), |distance| {
            let is_forward = self.direction == Direction::Forward;
            let other = self.run.line(if is_forward { index + distance } else { index - distance });
            Some(!other.counts() && other.counting_before == line.counting_before)
        });
        self.take_index(skipped?)
    }

    fn take_index(&mut self, skipped: usize) -> Option<usize> {
        match self.direction {
            Direction::Forward => self.blocks.nth(skipped),
            Direction::Backward => self.blocks.nth_back(skipped),
        }
    }

    fn enter_next_block(&mut self) {
        self.block = self.next_index().and_then(|index| match self.run.line(index) {
            line if line.is_lone_row => Some(Entered::lone_row(line)),
            _ => self.reads.block(self.run, index).map(Entered::Block),
        });
        let Some(block) = self.block else { return self.read_ahead() };
        self.position = if self.direction == Direction::Forward { 0 } else { block.len() };
        if let Entered::Block(block) = block {
            self.largest_block_bytes = self.largest_block_bytes.max(block.memory_bytes());
        }
        self.entered += 1;
    }

    fn read_ahead(&mut self) {
        let mut bytes = 0;
        for _ in 0..self.entered * READ_AHEAD_FACTOR {
            let Some(index) = self.next_index() else { return };
            if self.run.line(index).is_lone_row {
                continue;
            }
            // The index has only a block's compressed size.
            bytes += self.largest_block_bytes.max(self.run.line(index).stored_bytes as usize);
            if bytes > READ_AHEAD_BYTES {
                return;
            }
            self.reads.block(self.run, index);
        }
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Entry<'a>;

    fn next(&mut self) -> Option<Entry<'a>> {
        loop {
            let block = self.block.as_ref()?;
            match self.direction {
                Direction::Forward if self.position < block.len() => {
                    self.position += 1;
                    return Some(block.entry(self.position - 1));
                }
                Direction::Backward if self.position > 0 => {
                    self.position -= 1;
                    return Some(block.entry(self.position));
                }
                _ => self.enter_next_block(),
            }
        }
    }
}

pub fn entries_before(block: &DataBlock, place: EntryKey) -> usize {
    block.partition_point(|entry| entry.name() < place)
}

/// The least key that follows this one and all its rows.
pub fn key_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// A binary search, which takes the first index to hold.
pub fn last_that(
    indexes: RangeInclusive<usize>,
    mut holds: impl FnMut(usize) -> Option<bool>,
) -> Option<usize> {
    let (mut low, mut high) = indexes.into_inner();
    while low < high {
        let middle = high - (high - low) / 2;
        (low, high) = if holds(middle)? { (middle, high) } else { (low, middle - 1) };
    }
    Some(low)
}
