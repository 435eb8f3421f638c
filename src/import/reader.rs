//! Reads pages of keys from one server, in pipelines whose replies are small enough not to harm it.

use std::sync::Mutex;

use anyhow::Result;
use braidstream_config::ByteSize;
use braidstream_seats::Database;
use braidstream_seats::bulk::{BulkWriter, OpenCollection};
use braidstream_seats::resp::{Value, key_slot};
use braidstream_seats::table::{Kind, MAX_KEY_BYTES, MAX_VALUE_BYTES, UnixMillis, packed_size};

use super::collection::{Collection, MAX_HELD_BYTES, length_command};
use super::headroom::{Headroom, PIPELINE_BYTES};
use super::listing::Listing;
use super::source::Primary;
use super::tally::Tally;
use crate::valkey::Server;

/// Elements in a step of `HSCAN` and its kin.
const PAGE_FIELDS: usize = 256;
/// Weighing every element of a larger key would stall the server, so only these many are weighed.
const MAX_WEIGHED_FIELDS: &[u8] = b"100000";
const FIELDS_PER_QUESTION: usize = 1024;
/// What reading a key takes beside its name and value, and what a field takes beside its memory.
const KEY_OVERHEAD_BYTES: usize = 128;
const FIELD_OVERHEAD_BYTES: usize = 32;
/// What `XINFO` and `XPENDING` say of a key that has expired. Other reads give an empty page.
const STREAM_IS_GONE: [&str; 2] = ["ERR no such key", "NOGROUP"];

pub struct Reader<'a> {
    server: Server,
    primary: &'a Primary,
    headroom: &'a Headroom,
    /// Where the keys go.
    database: Database,
    pub tally: Tally,
}

/// The keys of a page that may be taken.
struct Sorted<'k> {
    strings: Vec<Weighed<'k>>,
    collections: Vec<Weighed<'k>>,
}

#[derive(Clone, Copy)]
struct Weighed<'k> {
    key: &'k [u8],
    value_bytes: usize,
    /// 0 for a string.
    fields: usize,
    /// Means nothing for a string.
    kind: Kind,
}

enum Expiry {
    /// The key has expired, or been deleted, since it was listed.
    Gone,
    At(Option<UnixMillis>),
}

impl<'a> Reader<'a> {
    pub fn new(
        server: Server,
        primary: &'a Primary,
        headroom: &'a Headroom,
        database: Database,
    ) -> Self {
        Self { server, primary, headroom, database, tally: Tally::default() }
    }

    /// `None` if the scan was over.
    pub fn next_page(&mut self, listing: &Mutex<Listing>) -> Result<Option<Vec<Vec<u8>>>> {
        let _turn = self.headroom.reserve(&mut self.server, PIPELINE_BYTES)?;
        listing.lock().expect("no holder panics").next_page(&mut self.server)
    }

    /// Counts the keys as [`Self::copy`] would.
    pub fn check(&mut self, keys: &[Vec<u8>]) -> Result<()> {
        let Sorted { strings, collections } = self.sort(keys)?;
        self.tally.strings += strings.len() as u64;
        strings
            .iter()
            .for_each(|it| self.tally.weigh(&self.database.key_of(it.key), it.value_bytes));
        let largest = strings.iter().map(Weighed::bytes).max().unwrap_or(0);
        drop(self.headroom.reserve(&mut self.server, largest)?);
        for keys in pipelines(&collections) {
            for collection in self.read_collections(keys)? {
                let (key, kind, mut bytes) = (collection.key, collection.kind, 0);
                let add = |_: &mut Self, part: &Collection| {
                    bytes += part.bytes;
                    Ok(())
                };
                if self.pass_on(collection, add)? {
                    self.tally.count(kind);
                    self.tally.weigh(&self.database.key_of(key), bytes);
                }
            }
        }
        Ok(())
    }

    /// `are_checked` says that [`Self::check`] has found none that must be left out.
    pub fn copy(
        &mut self,
        keys: &[Vec<u8>],
        are_checked: bool,
        writer: &mut BulkWriter,
    ) -> Result<()> {
        let Sorted { strings, collections } = self.sort(keys)?;
        pipelines(&strings).try_for_each(|keys| self.copy_strings(keys, writer))?;
        pipelines(&collections)
            .try_for_each(|keys| self.copy_collections(keys, are_checked, writer))
    }

    /// Most keys are strings, so one question gives both their type and their length.
    fn sort<'k>(&mut self, keys: &'k [Vec<u8>]) -> Result<Sorted<'k>> {
        let (mut strings, mut collections, mut others) = (Vec::new(), Vec::new(), Vec::new());
        let longest = MAX_KEY_BYTES - self.database.key_of(b"").len();
        keys.iter().for_each(|key| self.server.queue(&[b"STRLEN", key]));
        for key in keys {
            let length = self.server.reply_unless(&["WRONGTYPE"])?;
            match length.map(|it| it.as_integer().ok_or_else(|| self.server.malformed())) {
                _ if key.len() > longest => self.refuse_size(key, "name", longest),
                _ if self.database.is_zero() && !Database::of(key).is_zero() => {
                    self.tally.refuse(key, "with a reserved name".into());
                }
                None => others.push(key),
                Some(length) => match length? as usize {
                    length @ ..=MAX_VALUE_BYTES => strings.push(Weighed::new(key, length)),
                    _ => self.refuse_size(key, "value", MAX_VALUE_BYTES),
                },
            }
        }
        others.iter().for_each(|key| self.server.queue(&[b"TYPE", key]));
        for key in others {
            match self.server.reply()?.as_bytes().ok_or_else(|| self.server.malformed())? {
                b"none" => {}
                b"string" => strings.push(Weighed::new(key, MAX_VALUE_BYTES)),
                name => match Kind::from_name(name) {
                    Some(kind) => collections.push(Weighed { kind, ..Weighed::new(key, 0) }),
                    None => self.tally.refuse(key, format!("of type {}", name.escape_ascii())),
                },
            }
        }
        self.weigh(&mut collections)?;
        Ok(Sorted { strings, collections })
    }

    fn weigh(&mut self, collections: &mut [Weighed]) -> Result<()> {
        for &Weighed { key, kind, .. } in &*collections {
            self.server.queue(&[length_command(kind), key]);
            self.server.queue(&[b"MEMORY", b"USAGE", key, b"SAMPLES", MAX_WEIGHED_FIELDS]);
        }
        for collection in collections {
            collection.fields = self.server.integer()? as usize;
            collection.value_bytes = match self.server.reply()? {
                Value::Integer(bytes) => bytes as usize,
                Value::Null => 0,
                _ => return Err(self.server.malformed()),
            };
        }
        Ok(())
    }

    fn copy_strings(&mut self, keys: &[Weighed], writer: &mut BulkWriter) -> Result<()> {
        let turn = self.headroom.reserve(&mut self.server, weight(keys))?;
        let keys = &Vec::from_iter(keys.iter().map(|it| it.key));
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
        drop(turn);
        for ((key, value), expiry) in keys.iter().zip(values).zip(self.expiries(keys.len())?) {
            if let (Value::Bulk(value), Expiry::At(time)) = (value, expiry) {
                writer.set(&self.database.key_of(key), &value, time)?;
                self.tally.strings += 1;
                self.tally.lasting += u64::from(time.is_none());
            }
        }
        Ok(())
    }

    fn copy_collections(
        &mut self,
        keys: &[Weighed],
        are_checked: bool,
        writer: &mut BulkWriter,
    ) -> Result<()> {
        let all = self.read_collections(keys)?;
        self.ask_expiries(&Vec::from_iter(all.iter().map(|it| it.key)));
        for (expiry, collection) in self.expiries(all.len())?.into_iter().zip(all) {
            let Expiry::At(time) = expiry else { continue };
            let Collection { key, kind, step, weight, .. } = collection;
            // The first part replaces the cluster's key, so the rest must be known to be acceptable.
            if !are_checked && !collection.is_read() {
                let rehearsal = Collection::unread(key, kind, step, weight);
                if !self.pass_on(rehearsal, |_, _| Ok(()))? {
                    continue;
                }
            }
            let mut copy = OpenCollection::new(&self.database.key_of(key), kind, time);
            let mut is_lasting = time.is_none();
            let add = |reader: &mut Self, part: &Collection| {
                let deadlines = reader.deadlines(part, |_| kind == Kind::Hash)?;
                is_lasting &= deadlines.is_empty();
                writer.add_elements(&mut copy, part.elements())?;
                writer.add_deadlines(&mut copy, deadlines)
            };
            if self.pass_on(collection, add)? {
                writer.end(copy)?;
                self.tally.count(kind);
                self.tally.lasting += u64::from(is_lasting);
            }
        }
        Ok(())
    }

    /// Reads the start of each, which for most is all. `HGETALL` of a huge one would stall the server.
    fn read_collections<'k>(&mut self, keys: &[Weighed<'k>]) -> Result<Vec<Collection<'k>>> {
        let mut all = Vec::from_iter(keys.iter().map(Weighed::unread));
        self.read_more(&mut all).map(|()| all)
    }

    fn read_more(&mut self, all: &mut [Collection]) -> Result<()> {
        let weight = all.iter().map(|it| it.weight).sum();
        let _turn = self.headroom.reserve(&mut self.server, weight)?;
        while all.iter().any(Collection::wants_more) {
            all.iter().filter(|it| it.wants_more()).for_each(|it| it.ask(&mut self.server));
            for collection in all.iter_mut().filter(|it| it.wants_more()) {
                match self.server.reply_unless(&STREAM_IS_GONE)? {
                    Some(page) => collection.take(page).ok_or_else(|| self.server.malformed())?,
                    None => collection.pages.clear(),
                }
            }
        }
        Ok(())
    }

    /// Gives `take` what has been read of a collection, and then the rest, a part at a time. Returns
    /// false if it is gone, or turns out to be one that cannot be taken.
    fn pass_on(
        &mut self,
        mut collection: Collection,
        mut take: impl FnMut(&mut Self, &Collection) -> Result<()>,
    ) -> Result<bool> {
        let (key, mut exists) = (collection.key, false);
        loop {
            exists |= collection.bytes > 0;
            if collection.elements().any(|it| packed_size(it) > collection.kind.max_element_bytes())
            {
                let part = if collection.kind == Kind::Hash { "field" } else { "member or entry" };
                self.refuse_size(key, part, collection.kind.max_element_bytes());
                return Ok(false);
            }
            let is_set = collection.kind == Kind::Set;
            let cannot_expire = |name: &&[u8]| is_set || name.len() > MAX_KEY_BYTES;
            if !self.deadlines(&collection, cannot_expire)?.is_empty() {
                if !is_set {
                    self.refuse_size(key, "field that expires and has a name", MAX_KEY_BYTES);
                // The members of a set that has expired whole are reported as expired too.
                } else if self.server.call(&[b"EXISTS", key])?.as_integer() != Some(0) {
                    self.tally.refuse(key, "of type set, with a member that expires".into());
                }
                return Ok(false);
            }
            take(self, &collection)?;
            if collection.is_read() {
                return Ok(exists);
            }
            collection.clear();
            self.read_more(std::slice::from_mut(&mut collection))?;
        }
    }

    /// In Unix time, for those that expire among the fields or members that have been read.
    fn deadlines<'c>(
        &mut self,
        part: &'c Collection,
        is_wanted: impl Fn(&&[u8]) -> bool,
    ) -> Result<Vec<(&'c [u8], UnixMillis)>> {
        let mut deadlines = Vec::new();
        let Some([command, word]) = self.primary.deadline_question(part.kind) else {
            return Ok(deadlines);
        };
        let names = Vec::from_iter(part.elements().map(|(name, _)| name).filter(is_wanted));
        for names in names.chunks(FIELDS_PER_QUESTION) {
            let count = names.len().to_string();
            let words = [&[command, part.key, word, count.as_bytes()], names].concat();
            let reply = self.server.call(&words)?;
            let times = reply.as_array().filter(|times| times.len() == names.len());
            for (&name, time) in names.iter().zip(times.ok_or_else(|| self.server.malformed())?) {
                match time.as_integer().ok_or_else(|| self.server.malformed())? {
                    -1 => {}
                    // A field that has expired since it was read gives -2, and must not last for ever.
                    time => deadlines.push((name, time.max(0) as u64)),
                }
            }
        }
        Ok(deadlines)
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

impl<'k> Weighed<'k> {
    fn new(key: &'k [u8], value_bytes: usize) -> Self {
        Self { key, value_bytes, fields: 0, kind: Kind::default() }
    }

    fn unread(&self) -> Collection<'k> {
        let step = (PIPELINE_BYTES * self.fields / self.bytes()).clamp(1, PAGE_FIELDS);
        Collection::unread(self.key, self.kind, step, self.bytes().min(2 * MAX_HELD_BYTES))
    }

    /// The most that the server buffers for it.
    fn bytes(&self) -> usize {
        self.key.len() + self.value_bytes + KEY_OVERHEAD_BYTES + self.fields * FIELD_OVERHEAD_BYTES
    }
}

fn weight(keys: &[Weighed]) -> usize {
    keys.iter().map(Weighed::bytes).sum()
}

/// Each is within [`PIPELINE_BYTES`], or has one key.
fn pipelines<'a, 'k>(mut keys: &'a [Weighed<'k>]) -> impl Iterator<Item = &'a [Weighed<'k>]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fitting = keys.iter().take_while(|it| {
            bytes += it.bytes();
            bytes <= PIPELINE_BYTES
        });
        keys.split_off(..fitting.count().max(1))
    })
}
