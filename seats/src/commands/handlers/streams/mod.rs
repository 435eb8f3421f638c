//! Streams: what their commands share.

pub mod entries;
pub mod groups;
pub mod info;
pub mod pending;
mod progress;
pub mod reads;

use super::collections::{self, LOOKUP_WORK};
use super::subcommand;
use crate::Database;
use crate::commands::call::{Call, Failure, Outcome, integer};
use crate::commands::listing::Listing;
use crate::resp::{before_nul, write};
use crate::table::stream::{Id, Name, Stream, decode_entry};
use crate::table::{Kind, Stretch, Txn};

const BAD_ID: Failure = Failure::text("ERR Invalid stream ID specified as stream command argument");

fn read<'a>(txn: &'a mut Txn, key: &[u8]) -> Outcome<Stream<'a>> {
    collections::read(txn, key, Kind::Stream).map(Stream)
}

fn put(call: &mut Call, key: &[u8], name: Name, value: Vec<u8>) -> Outcome {
    collections::edit(call, (key, Kind::Stream), [(&name.encode(), Some(&value))]).map(drop)
}

/// Deletes those of the elements that exist, and returns their number.
fn remove(call: &mut Call, key: &[u8], names: &[Name]) -> Outcome<usize> {
    let (stream, mut present) = (read(call.txn, key)?, Vec::new());
    for name in names.iter().map(|name| name.encode()) {
        let value = stream.0.get(&name);
        // A delivery's value has its consumer's name, which the deletion copies.
        call.limits.charge(name.len() + value.map_or(0, <[u8]>::len))?;
        present.extend(value.map(|_| name));
    }
    collections::edit(call, (key, Kind::Stream), present.iter().map(|name| (name, None::<&[u8]>)))
}

/// The ids of the first rows, which the caller will write.
fn first_ids(reply: &mut Listing, rows: &Stretch, most: usize) -> Outcome<Vec<Id>> {
    reply.limits.charge(rows.len().min(most) * LOOKUP_WORK)?;
    Ok(rows.slice(0..most, false).map(Id::of).collect())
}

fn exact_id(word: &[u8]) -> Outcome<Id> {
    Id::parse(word, 0).ok_or(BAD_ID)
}

/// Also takes `-` and `+`.
fn id_or_end(word: &[u8], missing_sequence: u64) -> Outcome<Id> {
    match before_nul(word) {
        b"-" => Ok(Id::ZERO),
        b"+" => Ok(Id::MAX),
        _ => Id::parse(word, missing_sequence).ok_or(BAD_ID),
    }
}

/// The first id in a range.
fn start_id(word: &[u8]) -> Outcome<Id> {
    let [b'(', excluded @ ..] = word else { return id_or_end(word, 0) };
    exact_id(excluded)?.next().ok_or(Failure::text("ERR invalid start ID for the interval"))
}

/// The last id in a range.
fn end_id(word: &[u8]) -> Outcome<Id> {
    let [b'(', excluded @ ..] = word else { return id_or_end(word, u64::MAX) };
    let excluded = Id::parse(excluded, u64::MAX).ok_or(BAD_ID)?;
    excluded.previous().ok_or(Failure::text("ERR invalid end ID for the interval"))
}

/// A negative one counts as 0.
fn count(word: &[u8]) -> Outcome<usize> {
    Ok(integer(word)?.max(0) as usize)
}

fn no_key_or_group(key: &[u8], group: &[u8], ending: &str) -> Failure {
    let (key, ending) = (Database::name_of(key), ending.as_bytes());
    Failure::of(
        [b"NOGROUP No such key '", key, b"' or consumer group '", group, b"'", ending].concat(),
    )
}

fn no_group(key: &[u8], group: &[u8]) -> Failure {
    let key = Database::name_of(key);
    Failure::of(
        [b"NOGROUP No such consumer group '", group, b"' for key name '", key, b"'"].concat(),
    )
}

impl Listing<'_> {
    fn id(&mut self, id: Id) -> Outcome {
        self.bulk(id.to_string().as_bytes())
    }

    /// An entry that has been deleted has no fields.
    fn entry(&mut self, id: Id, fields: Option<&[u8]>) -> Outcome {
        self.array(2)?;
        self.id(id)?;
        let Some(fields) = fields.map(decode_entry) else {
            write::null_array(self.out, self.protocol);
            return Ok(());
        };
        self.strings(2 * fields.len(), fields.iter().flat_map(<[_; 2]>::from))
    }

    fn entries(&mut self, rows: &Stretch, most: usize, is_reversed: bool) -> Outcome {
        self.limits.charge(2 * LOOKUP_WORK)?;
        self.array(rows.len().min(most))?;
        rows.slice(0..most, is_reversed).try_for_each(|row| self.entry(Id::of(row), Some(row.1)))
    }

    fn number(&mut self, number: impl TryInto<i64>) {
        write::integer(self.out, number.try_into().unwrap_or(i64::MAX));
    }
}
