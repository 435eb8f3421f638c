//! Gathers keys into `BULKSET` commands.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use anyhow::Result;
use braidstream_replication::codec::put_bytes;

use super::pipeline::Pipeline;
use super::{Run, WITH_DEADLINES};
use crate::resp::{key_slot, write};
use crate::table::{Kind, UnixMillis, packed_size, put_field};

/// What is sent before the replies are read.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_COMMANDS: usize = 4096;
/// With one more key of the largest size, a command is still within a request's limits.
const COMMAND_BYTES: usize = 64 << 10;
/// A larger collection is sent in parts, each of which keeps its partition busy for a few milliseconds.
const PART_BYTES: usize = 256 << 10;
/// A node may read a block from disk for each row that it adds to a collection, and it limits what
/// waiting requests hold of those. So a later part is cut at this much, by a rough size of a block.
const PART_READ_BYTES: usize = 32 << 20;
const BLOCK_BYTES: usize = 8 << 10;
/// Fixed, so that a command's version can be replaced where it stands.
const VERSION_DIGITS: usize = 19;

/// Replaces keys, each in one step with its expiry. They are fastest in the order of their slots.
///
/// Nothing is certain to be written until [`flush`](Self::flush) returns. It fails if a client has
/// given one of the keys another value since the run began.
pub struct BulkWriter<'a> {
    run: &'a Run<'a>,
    pipeline: Pipeline<'a>,
    /// The keys of the command that is being gathered, with their other words.
    words: Vec<u8>,
    key_count: usize,
    slot: u16,
    /// By fence, the last version that a node has asked for.
    versions: BTreeMap<&'a str, u64>,
}

/// A collection of any size that is being written. It appears only after [`BulkWriter::end`].
pub struct OpenCollection {
    key: Vec<u8>,
    kind: Kind,
    expires_at: Option<UnixMillis>,
    /// Packed, and not yet sent.
    elements: Vec<u8>,
    deadlines: Vec<u8>,
    /// What the node may have to read for those.
    read_bytes: usize,
    /// The sizes of a hash's fields that are larger than a block, by a hash of the name, which may
    /// be as long. The node reads a field to give it a deadline.
    large_fields: HashMap<u64, usize>,
    /// How many of all the elements so far have no deadline, and the latest of the others'.
    lasting: usize,
    last_deadline: UnixMillis,
    has_parts: bool,
}

impl OpenCollection {
    pub fn new(key: &[u8], kind: Kind, expires_at: Option<UnixMillis>) -> Self {
        let (elements, deadlines, read_bytes, large_fields, has_parts) = Default::default();
        Self {
            key: key.into(),
            kind,
            expires_at,
            elements,
            deadlines,
            read_bytes,
            large_fields,
            lasting: 0,
            last_deadline: 0,
            has_parts,
        }
    }

    fn id_of(&self, name: &[u8]) -> u64 {
        self.large_fields.hasher().hash_one(name)
    }
}

impl<'a> BulkWriter<'a> {
    pub(super) fn new(run: &'a Run) -> Self {
        let (words, key_count, slot, versions) = Default::default();
        Self { run, pipeline: Pipeline::new(run.admin), words, key_count, slot, versions }
    }

    pub fn set(&mut self, key: &[u8], value: &[u8], expires_at: Option<UnixMillis>) -> Result<()> {
        self.add(key, "string", value, expires_at)
    }

    /// Sends a part of the collection whenever enough elements have gathered.
    pub fn add_elements<'e>(
        &mut self,
        open: &mut OpenCollection,
        elements: impl IntoIterator<Item = (&'e [u8], &'e [u8])>,
    ) -> Result<()> {
        for element in elements {
            let size = packed_size(element);
            self.make_room(open, size, BLOCK_BYTES)?;
            if size > BLOCK_BYTES && open.kind == Kind::Hash {
                open.large_fields.insert(open.id_of(element.0), size);
            }
            open.lasting += 1;
            put_field(&mut open.elements, element);
        }
        Ok(())
    }

    /// Gives deadlines, in Unix time, to fields of a hash that have been added, one for each
    /// addition at most.
    pub fn add_deadlines<'e>(
        &mut self,
        open: &mut OpenCollection,
        deadlines: impl IntoIterator<Item = (&'e [u8], UnixMillis)>,
    ) -> Result<()> {
        for (name, time) in deadlines {
            let time = time.min(i64::MAX as u64);
            let pair = (name, &time.to_be_bytes()[..]);
            let read_bytes = BLOCK_BYTES + open.large_fields.get(&open.id_of(name)).unwrap_or(&0);
            self.make_room(open, packed_size(pair), read_bytes)?;
            open.lasting -= 1;
            open.last_deadline = open.last_deadline.max(time);
            put_field(&mut open.deadlines, pair);
        }
        Ok(())
    }

    fn make_room(
        &mut self,
        open: &mut OpenCollection,
        bytes: usize,
        read_bytes: usize,
    ) -> Result<()> {
        let gathered = open.elements.len() + open.deadlines.len();
        let reads_too_much = open.has_parts && open.read_bytes + read_bytes > PART_READ_BYTES;
        if (gathered + bytes > PART_BYTES || reads_too_much) && gathered > 0 {
            self.add_part(open, if open.has_parts { "-middle" } else { "-first" })?;
            // Commands that are sent together may take effect in any order.
            self.flush()?;
            open.elements.clear();
            open.deadlines.clear();
            (open.read_bytes, open.has_parts) = (0, true);
        }
        open.read_bytes += read_bytes;
        Ok(())
    }

    /// The collection must have been given an element.
    pub fn end(&mut self, open: OpenCollection) -> Result<()> {
        match (open.has_parts, open.lasting) {
            (false, _) => self.add_part(&open, ""),
            (true, 0) => self.add_part(&open, &format!("-last-{}", open.last_deadline)),
            (true, _) => self.add_part(&open, "-last"),
        }
    }

    fn add_part(&mut self, open: &OpenCollection, part: &str) -> Result<()> {
        // An index can double an element's size, and a change then has room for nothing else.
        if open.elements.len() > PART_BYTES {
            self.end_command();
        }
        let kind = [open.kind.name(), part].concat();
        if open.deadlines.is_empty() {
            return self.add(&open.key, &kind, &open.elements, open.expires_at);
        }
        let mut value = Vec::new();
        put_bytes(&mut value, &open.elements);
        value.extend_from_slice(&open.deadlines);
        self.add(&open.key, &[WITH_DEADLINES, &kind].concat(), &value, open.expires_at)
    }

    /// Returns once everything so far is acknowledged.
    pub fn flush(&mut self) -> Result<()> {
        self.end_command();
        let replies = self.pipeline.send_amending(&mut |slot, reply, request| {
            let Some(version) = reply.as_integer().map(i64::unsigned_abs) else { return false };
            self.versions.insert(self.run.fence_of(slot), version);
            let end = request.len() - "\r\n".len();
            request[end - VERSION_DIGITS..end].copy_from_slice(padded(version).as_bytes());
            true
        });
        replies.map(drop)
    }

    fn add(
        &mut self,
        key: &[u8],
        kind: &str,
        value: &[u8],
        expires_at: Option<UnixMillis>,
    ) -> Result<()> {
        let slot = key_slot(key);
        if slot != self.slot || self.words.len() >= COMMAND_BYTES {
            self.end_command();
        }
        let mut digits = itoa::Buffer::new();
        let expiry = digits.format(expires_at.map_or(0, |time| time.clamp(1, i64::MAX as u64)));
        for word in [key, kind.as_bytes(), expiry.as_bytes(), value] {
            write::bulk(&mut self.words, word);
        }
        (self.slot, self.key_count) = (slot, self.key_count + 1);
        let is_full = self.pipeline.queued_bytes() + self.words.len() >= BATCH_BYTES
            || self.pipeline.queued_commands() >= BATCH_COMMANDS;
        if is_full { self.flush() } else { Ok(()) }
    }

    fn end_command(&mut self) {
        let key_count = std::mem::take(&mut self.key_count);
        if key_count == 0 {
            return;
        }
        let (fence, mut digits) = (self.run.fence_of(self.slot), itoa::Buffer::new());
        let head = ["BULKSET", fence, &self.run.name, digits.format(key_count)];
        let version = padded(self.versions.get(fence).copied().unwrap_or(0));
        self.pipeline.push_with(self.slot, |out| {
            write::array(out, head.len() + 4 * key_count + 1);
            head.iter().for_each(|word| write::bulk(out, word));
            out.append(&mut self.words);
            write::bulk(out, version);
        });
    }
}

fn padded(version: u64) -> String {
    format!("{version:0VERSION_DIGITS$}")
}
