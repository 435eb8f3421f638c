//! The bytes of a change: one or more effects, each on a different key.
//!
//! An effect is `tag, key, [expiry], [body]`, or `tag, token` for a digest mark. Numbers are
//! varints, and byte strings follow their lengths.
//!
//! | Bits of the tag | Meaning |
//! |---|---|
//! | 0-2 | 1 put a string, 2 put a hash, 3 delete, 4 set the expiry, 5 edit fields, 6 digest mark |
//! | 3-4 | 0 no expiry, 1 the expiry follows, 2 the last expiry given |
//! | 5 | the body is the last body given |
//! | 6 | the key starts with a byte that says how much of the previous key it repeats |
//! | 7 | the format's version: 0 |

use arrayvec::ArrayVec;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{MAX_CHANGE_BYTES, Malformed};

use crate::table::{Entry, FieldEdits, Fields, MAX_KEY_BYTES, MAX_VALUE_BYTES, UnixMillis, Value};

const PUT_STRING: u8 = 1;
const PUT_HASH: u8 = 2;
const DELETE: u8 = 3;
const SET_EXPIRY: u8 = 4;
const EDIT_FIELDS: u8 = 5;
const DIGEST_MARK: u8 = 6;
const NEW_EXPIRY: u8 = 1 << 3;
const SAME_EXPIRY: u8 = 2 << 3;
const EXPIRY_MASK: u8 = 3 << 3;
const SAME_BODY: u8 = 1 << 5;
const SHARED_PREFIX: u8 = 1 << 6;

/// Only keys this short share prefixes, so that decoding needs no allocation.
const MAX_SHARING_KEY_BYTES: usize = 255;
/// The most that an effect takes beside its key and body.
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
    /// Changes some fields of a hash, and sets or clears its expiry.
    EditFields {
        key: &'a [u8],
        edits: FieldEdits<'a>,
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
            | Self::EditFields { key, .. } => Some(key),
            Self::DigestMark { .. } => None,
        }
    }
}

/// The change that makes each copy keep a [`Mark`](crate::table::Mark) with this token.
pub fn digest_mark(token: u64) -> Vec<u8> {
    let mut change = Vec::new();
    Encoder::default().push(&mut change, Effect::DigestMark { token });
    change
}

/// What the effects so far have said, and a later one need not repeat.
#[derive(Default)]
pub struct Encoder<'a> {
    key: &'a [u8],
    body: Option<&'a [u8]>,
    expires_at: Option<UnixMillis>,
}

impl<'a> Encoder<'a> {
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, effect: Effect<'a>) {
        let (mut tag, key, expires_at, body) = match effect {
            Effect::Put { key, entry: Entry { value, expires_at } } => {
                let kind = if matches!(value, Value::String(_)) { PUT_STRING } else { PUT_HASH };
                (kind, key, expires_at, Some(value.bytes()))
            }
            Effect::Delete { key } => (DELETE, key, None, None),
            Effect::SetExpiry { key, expires_at } => (SET_EXPIRY, key, expires_at, None),
            Effect::EditFields { key, edits, expires_at } => {
                (EDIT_FIELDS, key, expires_at, Some(edits.0))
            }
            Effect::DigestMark { token } => {
                out.push(DIGEST_MARK);
                return put_varint(out, token);
            }
        };
        let tag_at = out.len();
        out.push(0);
        tag |= self.push_key(out, key);
        if let Some(expires_at) = expires_at {
            if self.expires_at.replace(expires_at) == Some(expires_at) {
                tag |= SAME_EXPIRY;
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

    /// Returns the key's bits of the tag.
    #[inline]
    fn push_key(&mut self, out: &mut Vec<u8>, key: &'a [u8]) -> u8 {
        let previous = std::mem::replace(&mut self.key, key);
        let shared = previous.iter().zip(key).take_while(|(old, new)| old == new).count();
        if shared < 2 || key.len().max(previous.len()) > MAX_SHARING_KEY_BYTES {
            put_bytes(out, key);
            return 0;
        }
        out.push(shared as u8);
        put_bytes(out, &key[shared..]);
        SHARED_PREFIX
    }
}

/// Calls `visit` with each effect in order. On an error, the earlier ones have been visited.
#[inline]
pub fn decode_change(change: &[u8], mut visit: impl FnMut(Effect)) -> Result<(), Malformed> {
    let mut decoder = Decoder {
        reader: Reader(change),
        whole_key: Some(&[]),
        joined_key: ArrayVec::new(),
        body: None,
        expires_at: None,
        expanded_bytes: 0,
    };
    loop {
        visit(decoder.next()?);
        if decoder.reader.is_empty() {
            return Ok(());
        }
    }
}

struct Decoder<'a> {
    reader: Reader<'a>,
    /// The latest key, unless it is in `joined_key`.
    whole_key: Option<&'a [u8]>,
    joined_key: ArrayVec<u8, MAX_SHARING_KEY_BYTES>,
    body: Option<&'a [u8]>,
    expires_at: Option<UnixMillis>,
    /// The size without sharing. It is bounded too, or a small change could fill all memory.
    expanded_bytes: usize,
}

impl Decoder<'_> {
    #[inline]
    fn next(&mut self) -> Result<Effect<'_>, Malformed> {
        let tag = self.reader.byte()?;
        if tag == DIGEST_MARK {
            // A mark stands alone, because each one costs a snapshot.
            let token = self.reader.varint()?;
            let alone = self.expanded_bytes == 0 && self.reader.is_empty();
            return if alone { Ok(Effect::DigestMark { token }) } else { Err(Malformed) };
        }
        self.read_key(tag)?;
        let expires_at = match tag & EXPIRY_MASK {
            0 => None,
            NEW_EXPIRY => Some(*self.expires_at.insert(self.reader.varint()?)),
            SAME_EXPIRY => Some(self.expires_at.ok_or(Malformed)?),
            _ => return Err(Malformed),
        };
        let kind = tag & !(EXPIRY_MASK | SAME_BODY | SHARED_PREFIX);
        let body = match (kind, tag & SAME_BODY != 0) {
            (DELETE | SET_EXPIRY, false) => &[],
            (DELETE | SET_EXPIRY, true) => return Err(Malformed),
            (_, false) => *self.body.insert(self.reader.bytes()?),
            (_, true) => self.body.ok_or(Malformed)?,
        };
        let key = self.whole_key.unwrap_or(&self.joined_key);
        self.expanded_bytes += key.len() + body.len() + EFFECT_OVERHEAD_BYTES;
        if key.len() > MAX_KEY_BYTES
            || body.len() > MAX_VALUE_BYTES
            || self.expanded_bytes > MAX_CHANGE_BYTES
        {
            return Err(Malformed);
        }
        let put = |value| Effect::Put { key, entry: Entry { value, expires_at } };
        Ok(match kind {
            PUT_STRING => put(Value::String(body)),
            PUT_HASH => put(Value::Hash(Fields::checked(body)?)),
            DELETE if expires_at.is_none() => Effect::Delete { key },
            SET_EXPIRY => Effect::SetExpiry { key, expires_at },
            EDIT_FIELDS => {
                Effect::EditFields { key, edits: FieldEdits::checked(body)?, expires_at }
            }
            _ => return Err(Malformed),
        })
    }

    #[inline]
    fn read_key(&mut self, tag: u8) -> Result<(), Malformed> {
        if tag & SHARED_PREFIX == 0 {
            self.whole_key = Some(self.reader.bytes()?);
            return Ok(());
        }
        if let Some(previous) = self.whole_key.take() {
            self.joined_key.clear();
            self.joined_key.try_extend_from_slice(previous).map_err(|_| Malformed)?;
        }
        let shared = usize::from(self.reader.byte()?);
        if shared > self.joined_key.len() {
            return Err(Malformed);
        }
        self.joined_key.truncate(shared);
        self.joined_key.try_extend_from_slice(self.reader.bytes()?).map_err(|_| Malformed)
    }
}
