//! Goes through one run's entries in either direction.

use std::ops::RangeInclusive;
use std::sync::Arc;

use braidstream_log::run::{DataBlock, Entry, Run};
use braidstream_node::Reads;

use crate::table::tree::Direction;

/// A cursor that lacks a block also asks for this many for each that it has passed. So a long walk is
/// repeated only a few times.
const READ_AHEAD_FACTOR: usize = 3;

/// A key, and one of its subkeys or else its own value.
pub type EntryKey<'a> = (&'a [u8], Option<&'a [u8]>);

/// It ends early at a block that is not at hand.
pub struct Cursor<'a> {
    reads: &'a Reads,
    run: &'a Arc<Run>,
    direction: Direction,
    /// The blocks that the cursor has yet to enter.
    blocks: RangeInclusive<usize>,
    entered: usize,
    /// `None` once it has ended.
    block: Option<&'a DataBlock>,
    /// How many of the block's entries are before it.
    position: usize,
}

impl<'a> Cursor<'a> {
    /// It starts just before `from`, and stays in `blocks`.
    pub fn new(
        (reads, run): (&'a Reads, &'a Arc<Run>),
        direction: Direction,
        (key, subkey): EntryKey,
        blocks: RangeInclusive<usize>,
    ) -> Self {
        let first = run.seek(key, subkey);
        let blocks = match direction {
            Direction::Forward => first..=*blocks.end(),
            Direction::Backward => *blocks.start()..=first,
        };
        let mut cursor =
            Self { reads, run, direction, blocks, entered: 0, block: None, position: 0 };
        cursor.enter_next_block();
        cursor.position = cursor.block.map_or(0, |block| entries_before(block, (key, subkey)));
        cursor
    }

    fn next_block(&mut self) -> Option<&'a DataBlock> {
        let index = match self.direction {
            Direction::Forward => self.blocks.next(),
            Direction::Backward => self.blocks.next_back(),
        };
        self.reads.block(self.run, index?)
    }

    fn enter_next_block(&mut self) {
        self.block = self.next_block();
        match (self.block, self.direction) {
            (None, _) => (0..self.entered * READ_AHEAD_FACTOR).for_each(|_| _ = self.next_block()),
            (Some(_), Direction::Forward) => self.position = 0,
            (Some(block), Direction::Backward) => self.position = block.len(),
        }
        self.entered += 1;
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Entry<'a>;

    fn next(&mut self) -> Option<Entry<'a>> {
        loop {
            let block = self.block?;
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
