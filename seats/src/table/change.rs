//! The bytes of a change: its cluster time, any [notes](super::notes), and then its effects, each on a
//! different key. It has at least one note or effect.
//!
//! The time is 6 bytes, big-endian, of which the top two bits are `11`, or `10` in version 1. A change
//! of version 0 has none, and starts with a bit of 0. A time of all ones means that the members
//! vouched for none.
//!
//! An effect is `tag, key, [expiry], [body]`, or `tag, token` for a digest mark. Numbers are
//! varints, and byte strings follow their lengths.
//!
//! | Bits of the tag | Meaning |
//! |---|---|
//! | 0-2 | 0 create a string, 1 put a string, 2 put a hash, 3 delete, 4 set the expiry, 5 edit fields, 6 digest mark, 7 edit rows |
//! | 3-4 | 0 no expiry, 1 the expiry follows, 2 the last expiry given, 3 its distance from the time follows |
//! | 5 | the body is the last body given |
//! | 6 | the key starts with a byte that says how much of the previous key it repeats |
//! | 7 | what the key held had expired |
//!
//! Only version 2 has effects 0 and 7, and says whether each key existed. It did, unless its effect
//! is 0 or follows a byte of 6. Version 3 is version 2 with notes, which follow a byte of 14.

use arrayvec::ArrayVec;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{MAX_CHANGE_BYTES, Malformed};

use crate::table::notes::{Note, NoteWriter, Notes, SizeNotes};
use crate::table::size::key_size;
use crate::table::{
    Entry, FieldEdits, Fields, MAX_KEY_BYTES, MAX_VALUE_BYTES, RowEdits, UnixMillis, Value,
};

const CREATE_STRING: u8 = 0;
const PUT_STRING: u8 = 1;
const PUT_HASH: u8 = 2;
const DELETE: u8 = 3;
const SET_EXPIRY: u8 = 4;
const EDIT_FIELDS: u8 = 5;
const DIGEST_MARK: u8 = 6;
const EDIT_ROWS: u8 = 7;
const KIND_MASK: u8 = 7;
/// Goes before the tag of an effect on a key that did not exist. No mark has a time, so none clashes.
const WAS_ABSENT: u8 = DIGEST_MARK;
/// Goes before the notes. Version 2 takes it for an effect that it does not have.
const NOTES: u8 = DIGEST_MARK | NEW_EXPIRY;
const NEW_EXPIRY: u8 = 1 << 3;
const SAME_EXPIRY: u8 = 2 << 3;
const LATER_EXPIRY: u8 = 3 << 3;
const EXPIRY_MASK: u8 = 3 << 3;
const SAME_BODY: u8 = 1 << 5;
const SHARED_PREFIX: u8 = 1 << 6;
const HAD_EXPIRED: u8 = 1 << 7;

const TIME_BYTES: usize = 6;
const TIME_BITS: u32 = 46;
const MAX_TIME: UnixMillis = (1 << TIME_BITS) - 1;
/// In place of the time of a change that was made while the members' clocks disagreed.
pub(super) const UNVOUCHED: UnixMillis = MAX_TIME;
/// The bits above the time.
const VERSION_1: u64 = 0b10;
const VERSION_2: u64 = 0b11;

/// A change has a note if the values that it leaves take over this many times its length.
const MAX_UNNOTED_EXPANSION: usize = 16;
/// Only keys this short share prefixes, so that decoding needs no allocation.
const MAX_SHARING_KEY_BYTES: usize = 255;
/// More than an effect takes beside its key and body. A change near the limit of its size has
/// several effects, which leaves room for its time.
pub const EFFECT_OVERHEAD_BYTES: usize = 20;

/// What a change does to one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect<'a> {
    /// Replaces whatever the key held.
    Put {
        key: &'a [u8],
        entry: Entry<'a>,
    },
    Delete {
        key: &'a [u8],
    },
    /// Keeps the value, and sets or clears the expiry.
    SetExpiry {
        key: &'a [u8],
        expires_at: Option<UnixMillis>,
    },
    /// Changes some fields of a packed hash, and sets or clears its expiry.
    EditFields {
        key: &'a [u8],
        edits: FieldEdits<'a>,
        expires_at: Option<UnixMillis>,
    },
    /// Writes a collection's head and some of its rows, and sets or clears its expiry.
    EditRows {
        key: &'a [u8],
        edits: RowEdits<'a>,
        expires_at: Option<UnixMillis>,
    },
    /// Changes no key. Every copy freezes its state here, for comparison.
    DigestMark {
        token: u64,
    },
}

impl<'a> Effect<'a> {
    #[inline]
    pub fn key(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Put { key, .. }
            | Self::Delete { key }
            | Self::SetExpiry { key, .. }
            | Self::EditFields { key, .. }
            | Self::EditRows { key, .. } => Some(key),
            Self::DigestMark { .. } => None,
        }
    }

    /// The expiry that it leaves its key with.
    #[inline]
    pub fn expires_at(&self) -> Option<UnixMillis> {
        match *self {
            Self::Put { entry: Entry { expires_at, .. }, .. }
            | Self::SetExpiry { expires_at, .. }
            | Self::EditFields { expires_at, .. }
            | Self::EditRows { expires_at, .. } => expires_at,
            Self::Delete { .. } | Self::DigestMark { .. } => None,
        }
    }
}

/// What a change says about a key's state before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prior {
    /// Whether the table held the key, overdue or not. So the keys can be counted from the changes
    /// alone. Changes before version 2 do not say.
    pub existed: Option<bool>,
    /// What the key held had expired. A deletion is then that expiry, and any other effect took the
    /// key again after it.
    pub had_expired: bool,
}

/// The change that makes each copy keep a [`Mark`](crate::table::Mark) with this token.
pub fn digest_mark(token: u64) -> Vec<u8> {
    let mut change = vec![DIGEST_MARK];
    put_varint(&mut change, token);
    change
}

/// Where a change is built.
#[derive(Default)]
pub struct ChangeBuffer {
    bytes: Vec<u8>,
    notes: NoteWriter,
}

impl ChangeBuffer {
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.notes.clear();
    }

    /// Call it only if [notes are written](crate::table::Table::writes_notes).
    pub fn add_note(&mut self, note: Note) {
        self.notes.push(note);
    }
}

/// Writes one change. It remembers what the effects so far have said, and a later one need not repeat.
pub struct Encoder<'a, 'out> {
    out: &'out mut ChangeBuffer,
    writes_notes: bool,
    /// `None` once an effect's is unknown.
    growth: Option<i64>,
    /// The effects do not show it.
    needs_growth: bool,
    /// Of the values that its effects leave, even if it does not repeat them.
    pub value_bytes: usize,
    time: UnixMillis,
    key: &'a [u8],
    body: Option<&'a [u8]>,
    expires_at: Option<UnixMillis>,
}

impl<'a, 'out> Encoder<'a, 'out> {
    /// `out` must have no effect yet.
    #[inline]
    pub fn new(out: &'out mut ChangeBuffer, time: UnixMillis, writes_notes: bool) -> Self {
        let time = time.min(MAX_TIME);
        Self {
            out,
            writes_notes,
            growth: Some(0),
            needs_growth: false,
            value_bytes: 0,
            time,
            key: &[],
            body: None,
            expires_at: None,
        }
    }

    /// It is dropped unless notes are written.
    pub fn note(&mut self, note: Note) {
        if self.writes_notes {
            self.out.add_note(note);
        }
    }

    /// The change, which is empty if it has no effect and no note.
    #[inline]
    pub fn finish(self) -> &'out [u8] {
        let ChangeBuffer { bytes, notes } = self.out;
        if let Some(growth) = self.growth.filter(|_| self.writes_notes && self.needs_growth) {
            notes.push_growth(growth);
        }
        if self.writes_notes && self.value_bytes > MAX_UNNOTED_EXPANSION * bytes.len() {
            notes.push_expansion(self.value_bytes);
        }
        if let notes @ [_, ..] = notes.finish() {
            if bytes.is_empty() {
                put_header(bytes, self.time);
            }
            // The notes are known only now, and go before the effects.
            let effects_end = bytes.len();
            bytes.push(NOTES);
            put_bytes(bytes, notes);
            let added = bytes.len() - effects_end;
            bytes[TIME_BYTES..].rotate_right(added);
        }
        bytes
    }

    /// `value_bytes` is the [size](Value::size) of what the key held.
    #[inline]
    pub fn delete_overdue(&mut self, key: &'a [u8], value_bytes: Option<usize>) {
        let growth = value_bytes.map(|bytes| -(key_size(key, bytes) as i64));
        self.push(Effect::Delete { key }, true, true, growth);
    }

    /// `growth` is what the effect adds to the size of the data.
    #[inline]
    pub fn push(
        &mut self,
        effect: Effect<'a>,
        existed: bool,
        had_expired: bool,
        growth: Option<i64>,
    ) {
        let ChangeBuffer { bytes: out, notes } = &mut *self.out;
        self.growth = self.growth.zip(growth).map(|(sum, own)| sum + own);
        self.needs_growth |= existed;
        let (mut tag, key, expires_at, body) = match effect {
            Effect::Put { key, entry: Entry { value: Value::String(bytes), expires_at } } => {
                (if existed { PUT_STRING } else { CREATE_STRING }, key, expires_at, Some(bytes))
            }
            Effect::Put { key, entry } => {
                (PUT_HASH, key, entry.expires_at, Some(entry.value.bytes()))
            }
            Effect::EditRows { key, edits, expires_at } => {
                // Without its size, not even a new collection shows what it adds.
                self.needs_growth |= self.writes_notes && !notes.push_row_bytes(edits.row_bytes);
                (EDIT_ROWS, key, expires_at, Some(edits.bytes))
            }
            Effect::Delete { key } => (DELETE, key, None, None),
            Effect::SetExpiry { key, expires_at } => (SET_EXPIRY, key, expires_at, None),
            Effect::EditFields { key, edits, expires_at } => {
                (EDIT_FIELDS, key, expires_at, Some(edits.0))
            }
            Effect::DigestMark { .. } => unreachable!("a mark is a change of its own"),
        };
        if self.writes_notes {
            notes.added_keys.note(key, existed, tag != DELETE);
        }
        if out.is_empty() {
            put_header(out, self.time);
        }
        if !existed && tag != CREATE_STRING {
            out.push(WAS_ABSENT);
        }
        let tag_at = out.len();
        out.push(0);
        let previous_key = std::mem::replace(&mut self.key, key);
        tag |= put_key(out, key, previous_key) | if had_expired { HAD_EXPIRED } else { 0 };
        if let Some(expires_at) = expires_at {
            if self.expires_at.replace(expires_at) == Some(expires_at) {
                tag |= SAME_EXPIRY;
            } else if let Some(distance) = expires_at.checked_sub(self.time) {
                tag |= LATER_EXPIRY;
                put_varint(out, distance);
            } else {
                tag |= NEW_EXPIRY;
                put_varint(out, expires_at);
            }
        }
        if let Some(body) = body {
            if self.body.replace(body) == Some(body) {
                tag |= SAME_BODY;
            } else {
                put_bytes(out, body);
            }
        }
        out[tag_at] = tag;
    }
}

#[inline]
fn put_header(out: &mut Vec<u8>, time: UnixMillis) {
    out.extend_from_slice(&(VERSION_2 << TIME_BITS | time).to_be_bytes()[8 - TIME_BYTES..]);
}

/// Returns the key's bits of the tag.
#[inline]
fn put_key(out: &mut Vec<u8>, key: &[u8], previous: &[u8]) -> u8 {
    let shared = common_prefix(previous, key);
    if shared < 2 || key.len().max(previous.len()) > MAX_SHARING_KEY_BYTES {
        put_bytes(out, key);
        return 0;
    }
    out.push(shared as u8);
    put_bytes(out, &key[shared..]);
    SHARED_PREFIX
}

#[inline]
fn common_prefix(old: &[u8], new: &[u8]) -> usize {
    fn count<T: PartialEq>(old: &[T], new: &[T]) -> usize {
        old.iter().zip(new).take_while(|(old, new)| old == new).count()
    }
    let start = 8 * count(old.as_chunks::<8>().0, new.as_chunks().0);
    start + count(&old[start..], &new[start..])
}

/// The notes of a valid change, but for those about sizes.
#[inline]
pub fn notes(change: &[u8]) -> Notes<'_> {
    split_notes(change).map_or_else(|_| Notes::default(), |(notes, _)| notes)
}

/// A change's notes, and the bytes of its effects.
#[inline(always)]
fn split_notes(change: &[u8]) -> Result<(Notes<'_>, &[u8]), Malformed> {
    let effects = if time_field(change).is_some() { &change[TIME_BYTES..] } else { change };
    let ([NOTES, rest @ ..], true) = (effects, is_version_2(change)) else {
        return Ok((Notes::default(), effects));
    };
    let mut reader = Reader(rest);
    match reader.bytes()? {
        [] => Err(Malformed),
        notes => Ok((Notes(notes), reader.0)),
    }
}

/// Appends a valid change as version 2 has it. One with no effect becomes a digest mark, which
/// changes no key either.
pub fn put_without_notes(change: &[u8], out: &mut Vec<u8>) {
    match split_notes(change) {
        Ok((Notes([_, ..]), [])) => out.extend(digest_mark(0)),
        Ok((Notes([_, ..]), effects)) => {
            out.extend_from_slice(&change[..TIME_BYTES]);
            out.extend_from_slice(effects);
        }
        _ => out.extend_from_slice(change),
    }
}

/// Calls `visit` with each effect in order. On an error, the earlier ones have been visited.
#[inline]
pub fn decode_change(change: &[u8], mut visit: impl FnMut(Effect)) -> Result<(), Malformed> {
    decode_change_with_priors(change, |effect, _| visit(effect))
}

/// A cluster time that had come when the change was evaluated. Unless the change is the search's for
/// overdue keys, it is at most 60 ms before its request came. Marks, changes of version 0 and
/// [unvouched](is_unvouched) ones have none.
#[inline]
pub fn change_time(change: &[u8]) -> Option<UnixMillis> {
    time_field(change).filter(|&time| time != UNVOUCHED)
}

/// Whether the change was made while the members that answered could agree on no time.
pub fn is_unvouched(change: &[u8]) -> bool {
    time_field(change) == Some(UNVOUCHED)
}

#[inline]
fn time_field(change: &[u8]) -> Option<UnixMillis> {
    let (high, rest) = change.split_first_chunk()?;
    let (high, low) = (u16::from_be_bytes(*high), u32::from_be_bytes(*rest.first_chunk()?));
    let header = u64::from(high) << 32 | u64::from(low);
    (header >> TIME_BITS >= VERSION_1).then_some(header & MAX_TIME)
}

#[inline]
pub(super) fn is_version_2(change: &[u8]) -> bool {
    change.first().is_some_and(|&first| u64::from(first >> 6) == VERSION_2)
}

/// Also tells `visit` about each key's state before the change.
#[inline]
pub fn decode_change_with_priors(
    change: &[u8],
    visit: impl FnMut(Effect, Prior),
) -> Result<(), Malformed> {
    decode_change_with_growth(change, visit).map(drop)
}

/// Also returns the change's [growth](SizeNotes::growth), if it has that note.
#[inline(always)]
pub(super) fn decode_change_with_growth(
    change: &[u8],
    visit: impl FnMut(Effect, Prior),
) -> Result<Option<i64>, Malformed> {
    decode(change, Some(&mut ArrayVec::new()), visit)
}

/// Whether a valid change only sets strings and deletes keys, and says which of them existed. This takes
/// a quarter of the time that decoding it does.
#[inline]
pub(super) fn is_plain(change: &[u8]) -> bool {
    let skim = || {
        let mut reader = Reader(split_notes(change).ok()?.1);
        while let Ok(tag) = reader.byte() {
            let has_body = match tag & KIND_MASK {
                CREATE_STRING | PUT_STRING => tag & SAME_BODY == 0,
                DELETE => false,
                _ => return None,
            };
            reader.take(usize::from(tag & SHARED_PREFIX != 0)).and_then(|_| reader.bytes()).ok()?;
            if matches!(tag & EXPIRY_MASK, NEW_EXPIRY | LATER_EXPIRY) {
                reader.long_varint().ok()?;
            }
            if has_body {
                reader.bytes().ok()?;
            }
        }
        Some(())
    };
    is_version_2(change) && skim().is_some()
}

/// Whether the change decodes.
#[inline]
pub fn is_valid(change: &[u8]) -> bool {
    decode(change, None, |_, _| {}).is_ok()
}

/// Without room to join it in, a key that shares a prefix is visited as empty.
#[inline(always)]
fn decode(
    change: &[u8],
    joined_key: Option<&mut JoinedKey>,
    mut visit: impl FnMut(Effect, Prior),
) -> Result<Option<i64>, Malformed> {
    let (notes, effects) = split_notes(change)?;
    if effects.is_empty() && notes.0.is_empty() {
        return Err(Malformed);
    }
    let mut decoder = Decoder {
        reader: Reader(effects),
        sizes: notes.sizes()?,
        time: time_field(change),
        is_version_2: is_version_2(change),
        whole_key: Some(&[]),
        joined_key,
        key_len: 0,
        body: None,
        expires_at: None,
        expanded_bytes: 0,
    };
    while !decoder.reader.is_empty() {
        let (tag, prior) = decoder.read_tag()?;
        visit(decoder.next(tag)?, prior);
    }
    decoder.sizes.finish()
}

type JoinedKey = ArrayVec<u8, MAX_SHARING_KEY_BYTES>;

struct Decoder<'a> {
    reader: Reader<'a>,
    sizes: SizeNotes<'a>,
    time: Option<UnixMillis>,
    is_version_2: bool,
    /// The latest key, unless it is in `joined_key`.
    whole_key: Option<&'a [u8]>,
    joined_key: Option<&'a mut JoinedKey>,
    key_len: usize,
    body: Option<&'a [u8]>,
    expires_at: Option<UnixMillis>,
    /// The size without sharing. It is bounded too, or a small change could fill all memory.
    expanded_bytes: usize,
}

impl Decoder<'_> {
    /// The tag, with what it says about the key's past taken out.
    #[inline(always)]
    fn read_tag(&mut self) -> Result<(u8, Prior), Malformed> {
        let (mut tag, mut existed) = (self.reader.byte()?, None);
        if self.is_version_2 {
            existed = Some(tag != WAS_ABSENT && tag & KIND_MASK != CREATE_STRING);
            if tag == WAS_ABSENT {
                tag = self.reader.byte()?;
            }
        }
        let had_expired = self.time.is_some() && tag & HAD_EXPIRED != 0;
        Ok((if had_expired { tag ^ HAD_EXPIRED } else { tag }, Prior { existed, had_expired }))
    }

    #[inline(always)]
    fn next(&mut self, tag: u8) -> Result<Effect<'_>, Malformed> {
        if tag == DIGEST_MARK {
            // A mark stands alone, because each one costs a snapshot.
            let token = self.reader.varint()?;
            let alone = self.time.is_none() && self.expanded_bytes == 0 && self.reader.is_empty();
            return if alone { Ok(Effect::DigestMark { token }) } else { Err(Malformed) };
        }
        self.read_key(tag)?;
        let expires_at = match tag & EXPIRY_MASK {
            0 => None,
            NEW_EXPIRY => Some(*self.expires_at.insert(self.reader.varint()?)),
            SAME_EXPIRY => Some(self.expires_at.ok_or(Malformed)?),
            _ => {
                let later = self.time.ok_or(Malformed)?.checked_add(self.reader.varint()?);
                Some(*self.expires_at.insert(later.ok_or(Malformed)?))
            }
        };
        let kind = tag & !(EXPIRY_MASK | SAME_BODY | SHARED_PREFIX);
        let body = match (kind, tag & SAME_BODY != 0) {
            (DELETE | SET_EXPIRY, false) => &[],
            (DELETE | SET_EXPIRY, true) => return Err(Malformed),
            (_, false) => *self.body.insert(self.reader.bytes()?),
            (_, true) => self.body.ok_or(Malformed)?,
        };
        let key = self.whole_key.or(self.joined_key.as_deref().map(|key| &key[..])).unwrap_or(&[]);
        self.expanded_bytes += self.key_len + body.len() + EFFECT_OVERHEAD_BYTES;
        if self.key_len > MAX_KEY_BYTES
            || (body.len() > MAX_VALUE_BYTES && kind != EDIT_ROWS)
            || self.expanded_bytes > MAX_CHANGE_BYTES
        {
            return Err(Malformed);
        }
        let put = |value| Effect::Put { key, entry: Entry { value, expires_at } };
        Ok(match kind {
            PUT_STRING => put(Value::String(body)),
            CREATE_STRING if self.is_version_2 => put(Value::String(body)),
            PUT_HASH => put(Value::Hash(Fields::checked(body)?)),
            DELETE if expires_at.is_none() => Effect::Delete { key },
            SET_EXPIRY => Effect::SetExpiry { key, expires_at },
            EDIT_FIELDS => {
                Effect::EditFields { key, edits: FieldEdits::checked(body)?, expires_at }
            }
            EDIT_ROWS if self.is_version_2 => {
                let edits = RowEdits::in_change(body, self.sizes.next_row_bytes()?)?;
                Effect::EditRows { key, edits, expires_at }
            }
            _ => return Err(Malformed),
        })
    }

    #[inline(always)]
    fn read_key(&mut self, tag: u8) -> Result<(), Malformed> {
        if tag & SHARED_PREFIX == 0 {
            self.key_len = self.whole_key.insert(self.reader.bytes()?).len();
            return Ok(());
        }
        let (shared, rest) = (usize::from(self.reader.byte()?), self.reader.bytes()?);
        let previous_len = std::mem::replace(&mut self.key_len, shared + rest.len());
        if shared > previous_len || previous_len.max(self.key_len) > MAX_SHARING_KEY_BYTES {
            return Err(Malformed);
        }
        if let (previous, Some(joined)) = (self.whole_key.take(), &mut self.joined_key) {
            joined.truncate(if previous.is_some() { 0 } else { shared });
            let prefix =
                previous.map_or(Ok(()), |key| joined.try_extend_from_slice(&key[..shared]));
            prefix.and(joined.try_extend_from_slice(rest)).expect("its length was checked");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use braidstream_replication::State;

    use super::*;
    use crate::table::{Scratch, Table, Txn};

    const NOW: UnixMillis = 1_800_000_000_000;

    fn describe(change: &[u8]) -> Result<Vec<String>, Malformed> {
        let mut lines = Vec::new();
        decode_change_with_priors(change, |effect, Prior { had_expired, .. }| {
            let what = match effect {
                Effect::Put { entry, .. } => format!("put until {:?}", entry.expires_at),
                _ => "delete".to_owned(),
            };
            let key = effect.key().unwrap().escape_ascii();
            lines.push(format!("{key}: {}{what}", if had_expired { "expired, " } else { "" }));
        })?;
        Ok(lines)
    }

    fn change(table: &Table, now: UnixMillis, write: impl FnOnce(&mut Txn)) -> Vec<u8> {
        let mut scratch = Scratch::default();
        let mut txn = table.begin(now, &mut scratch);
        write(&mut txn);
        txn.finish().unwrap().to_vec()
    }

    #[test]
    fn all_versions_decode_and_a_hold_pays_three_bytes_for_its_time() {
        let old = b"\x09\x01k\xb0\x8a\xf3\xc2\xb1\x34\x01v";
        let hold = |txn: &mut Txn| txn.set(b"k", b"v", Some(NOW + 30_000)).unwrap();
        let new = change(&Table::default(), NOW, hold);
        assert_eq!(new, b"\xc1\xa3\x18\x5c\x50\x00\x18\x01k\xb0\xea\x01\x01v");
        let version_1 = b"\x81\xa3\x18\x5c\x50\x00\x19\x01k\xb0\xea\x01\x01v";
        assert_eq!((change_time(version_1), describe(version_1)), (Some(NOW), describe(old)));
        assert_eq!((change_time(old), change_time(&new)), (None, Some(NOW)));
        assert_eq!(describe(old).unwrap(), ["k: put until Some(1800000030000)"]);
        assert_eq!(describe(old), describe(&new));

        let as_version_1 = [&[version_1[0]], &new[1..]].concat();
        for bad in [&new[..TIME_BYTES], &new[TIME_BYTES..], b"\x03\x01k\x83\x01l", &as_version_1] {
            assert_eq!(describe(bad), Err(Malformed), "{bad:?}");
        }
    }

    #[test]
    fn a_change_is_plain_only_if_none_of_its_effects_builds_on_a_value() {
        let mut table = Table::with_notes();
        type Write = fn(&mut Txn, &[u8]);
        let steps: [(Write, bool); 6] = [
            (|txn, key| txn.set(key, &[SET_EXPIRY; 200], Some(NOW + 30_000)).unwrap(), true),
            (|txn, key| txn.set(key, key, None).unwrap(), true),
            (|txn, key| txn.set(key, b"", Some(NOW + key.len() as u64)).unwrap(), true),
            (|txn, key| assert!(txn.delete(key)), true),
            (|txn, key| assert!(txn.set_expiry(key, Some(NOW + 1))), false),
            (|txn, key| assert!(txn.set_expiry(key, None)), false),
        ];
        let keys: [&[u8]; 3] = [b"seat:1", b"seat:22", &[b's'; 300]];
        table.apply(1, &change(&table, NOW, |txn| keys.iter().for_each(|it| steps[0].0(txn, it))));
        for choice in 0..steps.len().pow(3) {
            let chosen = [0, 1, 2].map(|at| steps[choice / steps.len().pow(at) % steps.len()]);
            let write =
                |txn: &mut Txn| chosen.iter().zip(keys).for_each(|(it, key)| it.0(txn, key));
            assert_eq!(is_plain(&change(&table, NOW, write)), chosen.iter().all(|it| it.1));
        }
        assert!(!is_plain(b"\x01\x01k\x01v"), "version 0 does not say whether a key existed");
    }

    #[test]
    fn an_unvouched_change_has_no_time_and_keeps_its_expiry() {
        let hold = |txn: &mut Txn| txn.set(b"k", b"v", Some(NOW)).unwrap();
        let mut buffer = ChangeBuffer::default();
        let mut encoder = Encoder::new(&mut buffer, UNVOUCHED, false);
        let entry = Entry { value: Value::String(b"v"), expires_at: Some(NOW) };
        encoder.push(Effect::Put { key: b"k", entry }, false, false, None);
        let unvouched = encoder.finish().to_vec();
        let vouched = change(&Table::default(), NOW, hold);
        assert_eq!((change_time(&unvouched), describe(&unvouched)), (None, describe(&vouched)));
        assert!(is_unvouched(&unvouched) && !is_unvouched(&vouched));
        assert!(!is_unvouched(&digest_mark(1)));
    }

    #[test]
    fn an_expiry_is_told_from_a_deletion_even_if_the_key_is_taken_again() {
        let mut table = Table::default();
        let holds = change(&table, NOW, |txn| {
            for (key, lasts) in [(b"a", 1), (b"b", 1), (b"c", 1), (b"d", 9_000), (b"e", 9_000)] {
                txn.set(key, b"", Some(NOW + lasts)).unwrap();
            }
        });
        table.apply(1, &holds);
        let later = change(&table, NOW + 1_000, |txn| {
            assert!(txn.get(b"a").is_none() && txn.get(b"b").is_none());
            txn.set(b"b", b"", None).unwrap();
            for key in [b"c", b"d"] {
                txn.expire_before_overwrite(key);
                txn.set(key, b"", None).unwrap();
            }
            txn.delete(b"e");
        });
        let expected = [
            "a: expired, delete",
            "b: expired, put until None",
            "c: expired, put until None",
            "d: put until None",
            "e: delete",
        ];
        assert_eq!(describe(&later).unwrap(), expected);

        let mut scratch = Scratch::default();
        let swept = table.expire_due(NOW + 1_000, 10_000, &mut scratch).change;
        assert_eq!(change_time(swept), Some(NOW + 1_000));
        let swept = describe(swept).unwrap();
        assert!(swept.len() == 3 && swept.iter().all(|line| line.ends_with("expired, delete")));
    }
}
