//! Reads pages of keys from one server, in pipelines whose replies are small enough not to harm it.

use anyhow::Result;
use braidstream_config::ByteSize;
use braidstream_replication::codec::varint_len;
use braidstream_seats::bulk::BulkWriter;
use braidstream_seats::resp::{Value, key_slot};
use braidstream_seats::table::{MAX_KEY_BYTES, MAX_VALUE_BYTES, UnixMillis};

use super::server::Server;
use super::source::Primary;
use super::tally::Tally;

/// Keys in a step of `SCAN`, and fields in a step of `HSCAN`.
const PAGE_KEYS: &[u8] = b"1000";
const PAGE_FIELDS: &[u8] = b"256";
/// The server buffers all of a pipeline's replies. Strings are asked for up to this size.
const PIPELINE_BYTES: usize = 1 << 20;
/// A hash's size is not known until it is read.
const PIPELINE_HASHES: usize = 64;
const FIELDS_PER_QUESTION: usize = 1024;

pub struct Reader<'a> {
    server: Server,
    primary: &'a Primary,
    pub tally: Tally,
}

/// The keys of a page that may be taken.
#[derive(Default)]
struct Sorted<'k> {
    /// Each with its length.
    strings: Vec<(&'k [u8], usize)>,
    hashes: Vec<&'k [u8]>,
}

struct Hash<'k> {
    key: &'k [u8],
    /// Names and values in turn.
    words: Vec<Vec<u8>>,
    /// As a table counts them.
    bytes: usize,
    /// `None` once there is no more to read.
    cursor: Option<String>,
}

enum Expiry {
    /// The key has expired, or been deleted, since it was listed.
    Gone,
    At(Option<UnixMillis>),
}

impl<'a> Reader<'a> {
    pub fn new(server: Server, primary: &'a Primary) -> Self {
        Self { server, primary, tally: Tally::default() }
    }

    /// Moves `cursor` on. `None` if the scan was over.
    pub fn next_page(&mut self, cursor: &mut Option<String>) -> Result<Option<Vec<Vec<u8>>>> {
        let Some(start) = cursor.take() else { return Ok(None) };
        self.server.queue(&[b"SCAN", start.as_bytes(), b"COUNT", PAGE_KEYS]);
        let (next, keys) = self.server.page()?;
        *cursor = next;
        Ok(Some(keys))
    }

    /// Counts the keys as [`Self::copy`] would.
    pub fn check(&mut self, keys: &[Vec<u8>]) -> Result<()> {
        let Sorted { strings, hashes } = self.sort(keys)?;
        self.tally.strings += strings.len() as u64;
        for keys in hashes.chunks(PIPELINE_HASHES) {
            self.tally.hashes += self.read_hashes(keys)?.len() as u64;
        }
        Ok(())
    }

    pub fn copy(
        &mut self,
        keys: &[Vec<u8>],
        writer: &mut BulkWriter,
        overwrite: bool,
    ) -> Result<()> {
        let Sorted { strings, hashes } = self.sort(keys)?;
        let mut strings = strings.into_iter().peekable();
        while strings.peek().is_some() {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            while let Some((key, length)) = strings.next_if(|_| bytes < PIPELINE_BYTES) {
                keys.push(key);
                bytes += length;
            }
            self.copy_strings(&keys, writer)?;
        }
        if overwrite && !hashes.is_empty() {
            // The writer may reorder what it has not flushed.
            hashes.iter().try_for_each(|key| writer.delete(key))?;
            writer.flush()?;
        }
        hashes.chunks(PIPELINE_HASHES).try_for_each(|keys| self.copy_hashes(keys, writer))
    }

    /// Most keys are strings, so one question gives both their type and their length.
    fn sort<'k>(&mut self, keys: &'k [Vec<u8>]) -> Result<Sorted<'k>> {
        let (mut sorted, mut others) = (Sorted::default(), Vec::new());
        keys.iter().for_each(|key| self.server.queue(&[b"STRLEN", key]));
        for key in keys {
            let length = self.server.reply_unless("WRONGTYPE")?;
            match length.map(|it| it.as_integer().ok_or_else(|| self.server.malformed())) {
                _ if key.len() > MAX_KEY_BYTES => self.refuse_size(key, "name", MAX_KEY_BYTES),
                None => others.push(key),
                Some(length) => match length? as usize {
                    length @ ..=MAX_VALUE_BYTES => sorted.strings.push((key, length)),
                    _ => self.refuse_size(key, "value", MAX_VALUE_BYTES),
                },
            }
        }
        others.iter().for_each(|key| self.server.queue(&[b"TYPE", key]));
        for key in others {
            match self.server.reply()?.as_bytes().ok_or_else(|| self.server.malformed())? {
                b"none" => {}
                b"string" => sorted.strings.push((key, 0)),
                b"hash" => sorted.hashes.push(key),
                other => self.tally.refuse(key, format!("of type {}", other.escape_ascii())),
            }
        }
        Ok(sorted)
    }

    fn copy_strings(&mut self, keys: &[&[u8]], writer: &mut BulkWriter) -> Result<()> {
        // A cluster's `MGET` takes one slot, and Valkey scans slot by slot.
        let is_single = !self.primary.is_in_cluster;
        let runs = Vec::from_iter(keys.chunk_by(|a, b| is_single || key_slot(a) == key_slot(b)));
        runs.iter().for_each(|&run| self.server.queue(&[&[b"MGET".as_slice()], run].concat()));
        self.ask_expiries(keys);
        let mut values = Vec::new();
        for run in runs {
            match self.server.reply()? {
                Value::Array(items) if items.len() == run.len() => values.extend(items),
                _ => return Err(self.server.malformed()),
            }
        }
        for ((key, value), expiry) in keys.iter().zip(values).zip(self.expiries(keys.len())?) {
            if let (Value::Bulk(value), Expiry::At(time)) = (value, expiry) {
                writer.set(key, &value, time)?;
                self.tally.strings += 1;
            }
        }
        Ok(())
    }

    fn copy_hashes(&mut self, keys: &[&[u8]], writer: &mut BulkWriter) -> Result<()> {
        let hashes = self.read_hashes(keys)?;
        self.ask_expiries(&Vec::from_iter(hashes.iter().map(|hash| hash.key)));
        for (hash, expiry) in hashes.iter().zip(self.expiries(hashes.len())?) {
            if let Expiry::At(time) = expiry {
                writer.set_hash(hash.key, hash.fields(), time)?;
                self.tally.hashes += 1;
            }
        }
        Ok(())
    }

    /// Leaves out those that are gone, or cannot be taken. `HGETALL` of a huge one would stall the server.
    fn read_hashes<'k>(&mut self, keys: &[&'k [u8]]) -> Result<Vec<Hash<'k>>> {
        let unread = |&key| Hash { key, words: Vec::new(), bytes: 0, cursor: Some("0".into()) };
        let mut hashes = Vec::from_iter(keys.iter().map(unread));
        while hashes.iter().any(|hash| hash.cursor.is_some()) {
            for (key, cursor) in hashes.iter().filter_map(|it| Some((it.key, it.cursor.as_ref()?)))
            {
                self.server.queue(&[b"HSCAN", key, cursor.as_bytes(), b"COUNT", PAGE_FIELDS]);
            }
            for hash in hashes.iter_mut().filter(|hash| hash.cursor.is_some()) {
                let (cursor, words) = self.server.page()?;
                hash.bytes +=
                    words.iter().map(|it| varint_len(it.len() as u64) + it.len()).sum::<usize>();
                hash.words.extend(words);
                hash.cursor = cursor.filter(|_| hash.bytes <= MAX_VALUE_BYTES);
            }
        }
        let mut taken = Vec::new();
        for hash in hashes {
            if hash.bytes > MAX_VALUE_BYTES {
                self.refuse_size(hash.key, "value", MAX_VALUE_BYTES);
            } else if self.primary.has_expiring_fields && self.has_expiring_field(&hash)? {
                self.tally.refuse(hash.key, "with hash fields that expire".into());
            } else if !hash.words.is_empty() {
                taken.push(hash);
            }
        }
        Ok(taken)
    }

    fn has_expiring_field(&mut self, hash: &Hash) -> Result<bool> {
        let names = Vec::from_iter(hash.fields().map(|(name, _)| name));
        for names in names.chunks(FIELDS_PER_QUESTION) {
            let count = names.len().to_string();
            let words = [&[b"HPTTL", hash.key, b"FIELDS", count.as_bytes()], names].concat();
            let reply = self.server.call(&words)?;
            let times = reply.as_array().ok_or_else(|| self.server.malformed())?;
            if times.iter().any(|time| time.as_integer() >= Some(0)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn ask_expiries(&mut self, keys: &[&[u8]]) {
        let command = if self.primary.tells_expiry_times { "PEXPIRETIME" } else { "PTTL" };
        keys.iter().for_each(|key| self.server.queue(&[command.as_bytes(), key]));
    }

    /// The answers to [`Self::ask_expiries`].
    fn expiries(&mut self, count: usize) -> Result<Vec<Expiry>> {
        let times = (0..count).map(|_| self.server.integer()).collect::<Result<Vec<_>>>()?;
        // Counting from a later time than the server did ends no hold early.
        let start = if self.primary.tells_expiry_times { 0 } else { self.server.time()? };
        let expiry = |time: i64| match time {
            ..=-2 => Expiry::Gone,
            -1 => Expiry::At(None),
            _ => Expiry::At(Some(start.saturating_add_signed(time))),
        };
        Ok(times.into_iter().map(expiry).collect())
    }

    fn refuse_size(&mut self, key: &[u8], part: &str, limit: usize) {
        self.tally.refuse(key, format!("with a {part} over {}", ByteSize::b(limit as u64)));
    }
}

impl Hash<'_> {
    fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.words.as_chunks().0.iter().map(|[name, value]| (&name[..], &value[..]))
    }
}
