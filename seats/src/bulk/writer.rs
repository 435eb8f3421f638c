//! Gathers keys into `BULKSET` commands.

use std::collections::BTreeMap;

use anyhow::Result;
use braidstream_replication::codec::put_bytes;

use super::Run;
use super::pipeline::Pipeline;
use crate::resp::{key_slot, write};
use crate::table::UnixMillis;

/// What is sent before the replies are read.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_COMMANDS: usize = 4096;
/// With one more key of the largest size, a command is still within a request's limits.
const COMMAND_BYTES: usize = 64 << 10;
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

impl<'a> BulkWriter<'a> {
    pub(super) fn new(run: &'a Run) -> Self {
        let (words, key_count, slot, versions) = Default::default();
        Self { run, pipeline: Pipeline::new(run.admin), words, key_count, slot, versions }
    }

    pub fn set(&mut self, key: &[u8], value: &[u8], expires_at: Option<UnixMillis>) -> Result<()> {
        self.add(key, b"string", value, expires_at)
    }

    pub fn set_hash<'f>(
        &mut self,
        key: &[u8],
        fields: impl IntoIterator<Item = (&'f [u8], &'f [u8])>,
        expires_at: Option<UnixMillis>,
    ) -> Result<()> {
        let mut packed = Vec::new();
        let words = fields.into_iter().flat_map(<[_; 2]>::from);
        words.for_each(|word| put_bytes(&mut packed, word));
        self.add(key, b"hash", &packed, expires_at)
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
        kind: &[u8],
        value: &[u8],
        expires_at: Option<UnixMillis>,
    ) -> Result<()> {
        let slot = key_slot(key);
        if slot != self.slot || self.words.len() >= COMMAND_BYTES {
            self.end_command();
        }
        let mut digits = itoa::Buffer::new();
        let expiry = digits.format(expires_at.map_or(0, |time| time.clamp(1, i64::MAX as u64)));
        for word in [key, kind, expiry.as_bytes(), value] {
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
