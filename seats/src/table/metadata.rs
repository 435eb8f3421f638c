//! What a table has beside its keys. [Notes](super::notes) change it, and runs and snapshots carry it,
//! with the size of the data, as the table's *state*: a series of fields, each a kind and bytes.
//!
//! A copy may lose its state, but only whole. Each field's default must therefore be safe.

use braidstream_replication::Malformed;
use braidstream_replication::codec::Reader;

use crate::table::items::Tally;
use crate::table::key_counts::KeyCounts;
use crate::table::notes::{MAX_SIZE_BYTES, put_field, put_numbers};
use crate::table::sessions::Sessions;
use crate::table::{Note, Swept, notes, standby};

const SIZE: u8 = 1;
const SWEPT: u8 = 2;
const SESSIONS: u8 = 3;
const SITE: u8 = 17;
const KEY_COUNTS: u8 = 16;

/// What follows a size. 0.8.0 gave 0 to the sizes that it took for exact, and those can be wrong. It takes
/// both of these for a guess.
const GUESSED: u64 = 1;
const EXACT: u64 = 2;

/// As of the last change that was applied.
#[derive(Clone, Default)]
pub struct Metadata {
    pub swept: Swept,
    pub sessions: Sessions,
    pub site: standby::Record,
    pub key_counts: KeyCounts,
}

/// The live keys' number and [size](super::size).
#[derive(Clone, Copy, Default)]
pub struct RecordedSize {
    pub total: Tally,
    pub is_guess: bool,
}

impl Metadata {
    /// Takes a committed change's notes.
    #[inline]
    pub(super) fn follow(&mut self, change: &[u8]) {
        notes(change).for_each(|note| self.apply(note));
    }

    fn apply(&mut self, note: Note) {
        match note {
            Note::Swept(swept) => self.swept = swept,
            Note::Session(record) => self.sessions.apply_note(record),
            Note::Site(record) => self.site = standby::decode(record).expect("it was checked"),
            Note::Keys((database, keys)) => self.key_counts.add(database, keys),
        }
    }

    /// The state. It goes in one chunk, so it must stay under 4 MiB.
    pub(super) fn encode(&self, RecordedSize { total, is_guess }: RecordedSize) -> Vec<u8> {
        let mut out = Vec::new();
        let trust = if is_guess { GUESSED } else { EXACT };
        put_numbers(&mut out, SIZE, &[total.count as u64, total.bytes as u64, trust]);
        put_numbers(&mut out, SWEPT, &[self.swept.seqno, self.swept.before]);
        if !self.sessions.is_empty() {
            let mut sessions = Vec::new();
            self.sessions.write(&mut sessions);
            put_field(&mut out, SESSIONS, &sessions);
        }
        if self.site.turn > 0 {
            put_field(&mut out, SITE, &standby::encode(&self.site));
        }
        if !self.key_counts.is_empty() {
            let mut counts = Vec::new();
            self.key_counts.write(&mut counts);
            put_field(&mut out, KEY_COUNTS, &counts);
        }
        out
    }

    /// A state with nothing else, for a copy that is being mended.
    pub(super) fn encode_site(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_field(&mut out, SITE, &standby::encode(&self.site));
        out
    }

    pub(super) fn decode(state: &[u8]) -> Result<(Self, RecordedSize), Malformed> {
        let (metadata, size) = Self::decode_stored(state)?;
        Ok((metadata, size.ok_or(Malformed)?))
    }

    /// A mended copy's state has no size.
    pub(super) fn decode_stored(state: &[u8]) -> Result<(Self, Option<RecordedSize>), Malformed> {
        let (mut metadata, mut size, mut fields) = (Self::default(), None, Reader(state));
        while !fields.is_empty() {
            let (kind, mut field) = (fields.byte()?, Reader(fields.bytes()?));
            match kind {
                SIZE => size = Some(RecordedSize::read(&mut field)?),
                SWEPT => metadata.swept = Swept { seqno: field.varint()?, before: field.varint()? },
                SESSIONS => metadata.sessions = Sessions::read(field.rest())?,
                SITE => metadata.site = standby::decode(field.rest())?,
                KEY_COUNTS => metadata.key_counts = KeyCounts::read(&mut field)?,
                _ => return Err(Malformed),
            }
            field.finish()?;
        }
        Ok((metadata, size))
    }
}

impl RecordedSize {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (count, bytes, is_guess) =
            (reader.varint()?, reader.varint()?, reader.varint()? != EXACT);
        let total = Tally { count: count as usize, bytes: bytes as usize };
        if count.max(bytes) < MAX_SIZE_BYTES {
            Ok(Self { total, is_guess })
        } else {
            Err(Malformed)
        }
    }
}
