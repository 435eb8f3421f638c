//! A sorted run: one partition's keys and rows for a range of seqnos, which can be read in pieces.
//!
//! A table gives a run as the chunks of its image, one block in each. The store lays them end to end
//! with a checksum each, so the run's own offsets say where a block is in the file.
//!
//! `data blocks, their index block, ..., data blocks, their index block, footer`
//!
//! `docs/storage.md` has the bytes of each.

mod block;
pub(crate) mod cache;
mod count;
mod data;
mod filter;
mod index;
mod mending;
mod merge;
mod reader;
mod salvage;
mod stack;
#[cfg(test)]
mod tests;
mod transfer;
mod writer;

use braidstream_replication::codec::Reader;
use braidstream_replication::{Malformed, Seqno};

pub use self::block::DataBlock;
pub(crate) use self::count::Count;
pub use self::count::{Counted, SizeOf};
pub use self::data::{Entries, Entry};
pub use self::filter::{key_hash, row_hash};
pub use self::index::Line;
pub use self::mending::{Excerpt, Hole, KeyRange};
pub use self::merge::Merge;
pub(crate) use self::merge::MergedRun;
pub(crate) use self::reader::RunOpener;
pub use self::reader::{BadBlock, Run};
pub use self::stack::Stack;
pub(crate) use self::transfer::Assembler;
pub use self::transfer::{IsValid, Outgoing, is_transfer};
pub use self::writer::RunWriter;
use crate::compression::unpack;

/// A block starts with these bytes, its type, and about how large its entries are once loaded.
const MAGIC: &[u8] = b"BSR";
const DATA: u8 = 1;
/// It is read, and no longer written. See `journal/sorted-runs.md`.
const COMPRESSED_DATA: u8 = 2;
const INDEX: u8 = 3;
const FOOTER: u8 = 4;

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
    /// Whether its table is given a [`Stack`]. If not, a start replays all of the run's blocks.
    pub fn stays_on_disk(&self) -> bool {
        self.table_id != 0
    }

    /// With the offset and length of each index block, and what the tombstones take.
    fn read(block: &[u8]) -> Result<(Self, Vec<[u64; 2]>, u64), Malformed> {
        let Some((FOOTER, _, mut body)) = split_header(block) else { return Err(Malformed) };
        let numbers = std::iter::from_fn(|| (!body.is_empty()).then(|| body.varint()));
        let numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        let (&[since, seqno, purged, key_count, seed], rest) =
            numbers.split_first_chunk().ok_or(Malformed)?;
        let (index_blocks, table_id) = rest.as_chunks();
        let table_id = table_id.first().copied().unwrap_or(0);
        let (index_blocks, tombstone_bytes) = match index_blocks {
            [blocks @ .., [tombstone_bytes, 0]] => (blocks, *tombstone_bytes),
            blocks => (blocks, 0),
        };
        let footer = Self { since, seqno, purged, key_count, seed, table_id };
        Ok((footer, index_blocks.to_vec(), tombstone_bytes))
    }
}

/// As much of a block as loading needs.
pub enum Block<'a> {
    Data(Entries<'a>),
    Index,
    Footer(Footer),
}

impl<'a> Block<'a> {
    /// `buffer` is for decompressing it.
    pub fn read(chunk: &'a [u8], buffer: &'a mut Vec<u8>) -> Result<Self, Malformed> {
        let (kind, _, body) = split_header(chunk).ok_or(Malformed)?;
        Ok(match kind {
            DATA | COMPRESSED_DATA => {
                Self::Data(Entries(unpack(body.0, kind != DATA, buffer).ok_or(Malformed)?))
            }
            INDEX => Self::Index,
            FOOTER => Self::Footer(Footer::read(chunk)?.0),
            _ => return Err(Malformed),
        })
    }
}

/// Whether a chunk of an image is a block of a run.
pub fn is_block(chunk: &[u8]) -> bool {
    chunk.starts_with(MAGIC)
}

fn is_data(block: &[u8]) -> bool {
    matches!(split_header(block), Some((DATA | COMPRESSED_DATA, ..)))
}

/// If the chunk is a block of a run, what its entries would take with nothing shared or compressed.
pub(crate) fn loaded_bytes(chunk: &[u8]) -> Option<u32> {
    Some(split_header(chunk)?.1)
}

fn split_header(chunk: &[u8]) -> Option<(u8, u32, Reader<'_>)> {
    let mut reader = Reader(chunk.strip_prefix(MAGIC)?);
    Some((reader.byte().ok()?, reader.narrow().ok()?, reader))
}
