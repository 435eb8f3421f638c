//! A run's last block: what the run says about itself, and where its blocks without keys are.

use std::ops::Range;

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, Seqno};

use super::writer::block;
use super::{Census, FOOTER, UNTAGGED_FOOTER, split_header};

/// After the [`Footer`]'s numbers, each field is one of these tags and its numbers. An unknown tag is an error.
const TOMBSTONES: u64 = 1;
const INDEX: u64 = 2;
/// It belongs to the index block before it.
const DIRECTORY: u64 = 3;
const STATE: u64 = 4;
const CENSUS: u64 = 5;

/// What a run says about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footer {
    /// It has what changed after this seqno, or everything if this is 0.
    pub since: Seqno,
    /// The seqno of the table's last change.
    pub seqno: Seqno,
    /// Deletions up to here have left no tombstone.
    pub purged: Seqno,
    /// How many keys the table had, in this run and below it.
    pub key_count: u64,
    /// Of the hashes in its filters. A cluster uses one, so that a key is hashed once for all runs.
    pub seed: u64,
    /// Tells the table that wrote it from one that has replaced that.
    /// With 0, as in format 3, the run does not [stay on disk](Self::stays_on_disk).
    pub table_id: u64,
}

impl Footer {
    /// Whether its table is given a [`Stack`](super::Stack). If not, a start replays all of the run's blocks.
    pub fn stays_on_disk(&self) -> bool {
        self.table_id != 0
    }
}

/// All that the block has. Places count from the start of the run.
#[derive(Default)]
pub(super) struct Layout {
    pub footer: Footer,
    pub tombstone_bytes: u64,
    /// Only a run with everything has one, from format 7 on.
    pub census: Option<Census>,
    pub sections: Vec<Section>,
    pub state: Option<Range<u64>>,
    /// Runs from before format 6 do not.
    pub lists_deadlines: bool,
}

/// What follows a stretch of data blocks.
pub(super) struct Section {
    pub index: Range<u64>,
    /// Of the [deadlines](super::deadlines), whose own blocks lie between the two.
    pub directory: Option<Range<u64>>,
}

impl Layout {
    pub fn to_block(&self) -> Vec<u8> {
        let mut body = Vec::new();
        let mut put = |numbers: &[u64]| numbers.iter().for_each(|&it| put_varint(&mut body, it));
        let place = |tag, part: &Range<u64>| [tag, part.start, part.end - part.start];
        let Footer { since, seqno, purged, key_count, seed, table_id } = self.footer;
        put(&[since, seqno, purged, key_count, seed, table_id]);
        if self.tombstone_bytes > 0 {
            put(&[TOMBSTONES, self.tombstone_bytes]);
        }
        if let Some(Census { keys, rows, bytes }) = self.census {
            put(&[CENSUS, keys, rows, bytes]);
        }
        for Section { index, directory } in &self.sections {
            put(&place(INDEX, index));
            directory.iter().for_each(|part| put(&place(DIRECTORY, part)));
        }
        self.state.iter().for_each(|part| put(&place(STATE, part)));
        block(FOOTER, 0, &body)
    }

    pub fn read(block: &[u8]) -> Result<Self, Malformed> {
        match split_header(block) {
            Some((FOOTER, _, body)) => Self::read_tagged(&numbers(body)?),
            Some((UNTAGGED_FOOTER, _, body)) => Self::read_untagged(&numbers(body)?),
            _ => Err(Malformed),
        }
    }

    fn read_tagged(numbers: &[u64]) -> Result<Self, Malformed> {
        let (&[since, seqno, purged, key_count, seed, table_id], mut fields) =
            numbers.split_first_chunk().ok_or(Malformed)?;
        let footer = Footer { since, seqno, purged, key_count, seed, table_id };
        let mut layout = Self { footer, lists_deadlines: true, ..Self::default() };
        loop {
            fields = match *fields {
                [] => return Ok(layout),
                [TOMBSTONES, bytes, ref rest @ ..] => {
                    layout.tombstone_bytes = bytes;
                    rest
                }
                [CENSUS, keys, rows, bytes, ref rest @ ..] => {
                    layout.census = Some(Census { keys, rows, bytes });
                    rest
                }
                [INDEX, offset, length, ref rest @ ..] => {
                    layout.sections.push(section([offset, length])?);
                    rest
                }
                [DIRECTORY, offset, length, ref rest @ ..] => {
                    let section = layout.sections.last_mut().ok_or(Malformed)?;
                    section.directory = Some(part([offset, length])?);
                    rest
                }
                [STATE, offset, length, ref rest @ ..] => {
                    layout.state = Some(part([offset, length])?);
                    rest
                }
                _ => return Err(Malformed),
            };
        }
    }

    fn read_untagged(numbers: &[u64]) -> Result<Self, Malformed> {
        let (&[since, seqno, purged, key_count, seed], rest) =
            numbers.split_first_chunk().ok_or(Malformed)?;
        let (index_blocks, table_id) = rest.as_chunks();
        let table_id = table_id.first().copied().unwrap_or(0);
        // No index block is empty.
        let (index_blocks, tombstone_bytes) = match index_blocks {
            [blocks @ .., [tombstone_bytes, 0]] => (blocks, *tombstone_bytes),
            blocks => (blocks, 0),
        };
        let footer = Footer { since, seqno, purged, key_count, seed, table_id };
        let sections = index_blocks.iter().copied().map(section).collect::<Result<_, _>>()?;
        Ok(Self { footer, tombstone_bytes, sections, ..Self::default() })
    }
}

fn numbers(mut reader: Reader) -> Result<Vec<u64>, Malformed> {
    std::iter::from_fn(|| (!reader.is_empty()).then(|| reader.varint())).collect()
}

fn part([offset, length]: [u64; 2]) -> Result<Range<u64>, Malformed> {
    Ok(offset..offset.checked_add(length).ok_or(Malformed)?)
}

fn section(index: [u64; 2]) -> Result<Section, Malformed> {
    Ok(Section { index: part(index)?, directory: None })
}
