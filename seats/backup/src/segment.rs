//! A stretch of the partitions' streams, in one file.

use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result};
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{Malformed, PartitionId, Seqno, State};
use braidstream_seats::table::{Table, change_time, decode_chunk};
use braidstream_tail::Raw;
use serde::{Deserialize, Serialize};

use crate::{Place, Time, envelope};

/// A segment ends with the record that takes it past this.
const FULL_BYTES: usize = 4 << 20;

const CHANGES: u8 = 1;
const FULL_SNAPSHOT: u8 = 2;
const PARTIAL_SNAPSHOT: u8 = 3;
const CHUNK: u8 = 4;

/// A run has a random id, so it never overwrites what another wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// The segment's place in the backup, from 1. A base has that of the last one that it replaces.
    pub number: u64,
    pub run: u64,
    /// 0, except in a base, whose parts count from 1.
    pub part: u64,
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:010}-{}-{:016x}.segment", self.number, self.part, self.run)
    }
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.strip_suffix(".segment")?.split('-');
        let mut next = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let name = Self { number: next(10)?, part: next(10)?, run: next(16)? };
        (name.to_string() == text).then_some(name)
    }
}

#[derive(Default)]
pub struct Builder(Vec<u8>);

impl Builder {
    pub fn push(&mut self, partition: PartitionId, raw: Raw) {
        let (kind, bytes) = match raw {
            Raw::Changes(bytes) => (CHANGES, bytes),
            Raw::Snapshot { is_full: true } => (FULL_SNAPSHOT, &[][..]),
            Raw::Snapshot { is_full: false } => (PARTIAL_SNAPSHOT, &[][..]),
            Raw::Chunk(bytes) => (CHUNK, bytes),
        };
        if self.0.is_empty() {
            self.0.reserve(FULL_BYTES + FULL_BYTES / 16);
        }
        self.0.push(kind);
        put_varint(&mut self.0, partition.into());
        put_bytes(&mut self.0, bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// The file's content. Earlier segments have every write that was acknowledged by `covered`.
    pub fn finish(&mut self, name: Name, covered: Time) -> Vec<u8> {
        self.0.push(0);
        for number in [name.number, name.part, name.run, covered.0, u64::MAX] {
            put_varint(&mut self.0, number);
        }
        std::mem::take(&mut self.0)
    }
}

/// One that has been read and checked.
pub struct Segment {
    content: Vec<u8>,
    records: Vec<(PartitionId, u8, Range<usize>)>,
    /// Every write that was acknowledged by then is in earlier segments.
    pub covered: Time,
    /// When it was made, as the backup's machine guessed. Only version 0.2.0 set it.
    pub ended_by: Time,
    /// The latest cluster time of its changes.
    pub newest: u64,
}

impl Segment {
    pub fn read(place: &Place, name: Name, partitions: usize) -> Result<Option<Self>> {
        let text = name.to_string();
        let Some(file) = place.get(&text)? else { return Ok(None) };
        let segment = Self::parse(envelope::open(&text, &file)?, name, partitions);
        segment.map(Some).with_context(|| envelope::damaged(&text))
    }

    fn parse(content: Vec<u8>, name: Name, partitions: usize) -> Result<Self, Malformed> {
        let (mut reader, mut records, mut newest) = (Reader(&content), Vec::new(), 0);
        while let kind @ 1.. = reader.byte()? {
            let (partition, bytes) = (reader.narrow::<PartitionId>()?, reader.bytes()?);
            match kind {
                _ if usize::from(partition) >= partitions => return Err(Malformed),
                CHANGES => {
                    for change in changes(bytes) {
                        let (_, change) = change?;
                        Table::is_valid_change(change).then_some(()).ok_or(Malformed)?;
                        newest = newest.max(change_time(change).unwrap_or(0));
                    }
                }
                CHUNK => drop(decode_chunk(bytes, |_| {})?),
                FULL_SNAPSHOT | PARTIAL_SNAPSHOT => {}
                _ => return Err(Malformed),
            }
            let end = content.len() - reader.0.len();
            records.push((partition, kind, end - bytes.len()..end));
        }
        let own = Name { number: reader.varint()?, part: reader.varint()?, run: reader.varint()? };
        let (covered, ended_by) = (Time(reader.varint()?), Time(reader.varint()?));
        reader.finish()?;
        if own == name {
            Ok(Self { content, records, covered, ended_by, newest })
        } else {
            Err(Malformed)
        }
    }

    pub fn bytes(&self) -> u64 {
        self.content.len() as u64
    }

    /// Each record's partition, in order.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.records.iter().map(|&(partition, ..)| partition)
    }

    pub fn record(&self, index: usize) -> Raw<'_> {
        let (_, kind, range) = &self.records[index];
        match *kind {
            CHANGES => Raw::Changes(&self.content[range.clone()]),
            CHUNK => Raw::Chunk(&self.content[range.clone()]),
            kind => Raw::Snapshot { is_full: kind == FULL_SNAPSHOT },
        }
    }
}

pub fn changes(bytes: &[u8]) -> impl Iterator<Item = Result<(Seqno, &[u8]), Malformed>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| Ok((reader.varint()?, reader.bytes()?)))
    })
}

pub fn missing(name: Name) -> String {
    format!("the backup is damaged: its file {name} is missing")
}
