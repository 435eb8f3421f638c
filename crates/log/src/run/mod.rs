//! A sorted run: one partition's keys and rows for a range of seqnos, which can be read in pieces.
//!
//! A table gives a run as the chunks of its image, one block in each. The store lays them end to end
//! with a checksum each, so the run's own offsets say where a block is in the file.
//!
//! `section, ..., section, [the table's state], footer`
//!
//! A section is data blocks, their index block, and perhaps blocks of [deadlines](deadlines).
//!
//! `docs/storage.md` has the bytes of each.

mod block;
pub(crate) mod cache;
mod census;
mod data;
mod deadlines;
mod excerpt;
mod filter;
mod footer;
mod holes;
mod index;
mod lookup;
mod lookup_queue;
#[cfg(test)]
mod lookup_tests;
mod mending;
mod merge;
mod reader;
mod replaced;
mod requests;
mod salvage;
mod stack;
#[cfg(test)]
mod tests;
mod transfer;
mod writer;

use braidstream_replication::Malformed;
use braidstream_replication::codec::Reader;

pub use self::block::DataBlock;
pub use self::census::Census;
pub use self::data::{Entries, Entry};
pub use self::deadlines::{DueBlock, MAX_LISTED_PER_BLOCK};
pub use self::excerpt::{Excerpt, OwnedName, Page};
pub use self::filter::{Filter, key_hash, row_hash};
pub use self::footer::Footer;
use self::footer::Layout;
pub use self::holes::{Hole, KeyRange};
pub use self::index::Line;
pub use self::lookup::{Lookup, MAX_LOOKUP_KEYS};
pub use self::lookup_queue::{LookupQueue, MAX_QUEUED_BLOCKS};
pub use self::mending::Repair;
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
/// The footer before format 6.
const UNTAGGED_FOOTER: u8 = 4;
const DEADLINES: u8 = 5;
const DIRECTORY: u8 = 6;
const FOOTER: u8 = 7;
const STATE: u8 = 8;

/// As much of a block as loading needs.
pub enum Block<'a> {
    Data(Entries<'a>),
    /// Or any other block that loading can do without.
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
            INDEX | DEADLINES | DIRECTORY | STATE => Self::Index,
            FOOTER | UNTAGGED_FOOTER => Self::Footer(Layout::read(chunk)?.footer),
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
