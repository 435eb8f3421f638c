//! Keys and values in transit. A change is a run of them, and so is a snapshot's chunk.

use std::io::{self, ErrorKind};

use braidstream_node::TableSnapshot;
use braidstream_replication::codec::{Reader, put_bytes};
use braidstream_replication::{SNAPSHOT_CHUNK_BYTES, Seqno};
use redb::{OwnedRange, ReadOnlyTable, ReadableTable};

use crate::database::Bytes;

/// How many keys one chunk may look at, so that it takes a short time even if it finds no change.
const KEYS_PER_CHUNK: usize = 4096;

/// A frozen table.
pub struct Contents {
    pub since: Seqno,
    pub unread: Unread,
}

pub enum Unread {
    Nothing,
    All(OwnedRange<Bytes, Bytes>),
    Changed(OwnedRange<Bytes, Seqno>, ReadOnlyTable<Bytes, Bytes>),
}

impl Contents {
    /// Appends the next key with its value, if that is wanted. False if there is none left.
    fn read_key(&mut self, out: &mut Vec<u8>) -> Result<bool, redb::Error> {
        match &mut self.unread {
            Unread::Nothing => return Ok(false),
            Unread::All(all) => {
                let Some((key, value)) = all.next().transpose()? else { return Ok(false) };
                put_pair(out, (key.value(), value.value()));
            }
            Unread::Changed(keys, values) => {
                let Some((key, seqno)) = keys.next().transpose()? else { return Ok(false) };
                if seqno.value() > self.since {
                    let value = values.get(key.value())?.expect("keys are never deleted");
                    put_pair(out, (key.value(), value.value()));
                }
            }
        }
        Ok(true)
    }
}

impl TableSnapshot for Contents {
    fn since(&self) -> Seqno {
        self.since
    }

    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        let (full, mut keys) = (out.len() + SNAPSHOT_CHUNK_BYTES, 0..KEYS_PER_CHUNK);
        while out.len() < full && keys.next().is_some() {
            if !self.read_key(out).map_err(io::Error::other)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub type Pair<'a> = (&'a [u8], &'a [u8]);

pub fn put_pair(out: &mut Vec<u8>, (key, value): Pair) {
    put_bytes(out, key);
    put_bytes(out, value);
}

pub fn pairs(bytes: &[u8]) -> io::Result<Vec<Pair<'_>>> {
    let (mut reader, mut pairs) = (Reader(bytes), Vec::new());
    while !reader.is_empty() {
        let pair = reader.bytes().and_then(|key| Ok((key, reader.bytes()?)));
        pairs.push(pair.or(Err(ErrorKind::InvalidData))?);
    }
    Ok(pairs)
}
