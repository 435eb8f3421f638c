//! Effects as JSON.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use braidstream_seats::Database;
use braidstream_seats::table::{Effect, Entry, Kind, RowEdits, UnixMillis, Value, sorted_set};
use serde::ser::{SerializeMap, SerializeSeq};
use serde::{Serialize, Serializer};

use crate::Change;
use crate::json_stream::StreamElements;

/// A string if the bytes are UTF-8, and otherwise `{"base64": ...}`.
pub struct Bytes<'a>(pub &'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Ok(text) = str::from_utf8(self.0) {
            return serializer.serialize_str(text);
        }
        let mut map = serializer.serialize_map(Some(1))?;
        map.serialize_entry("base64", &BASE64_STANDARD.encode(self.0))?;
        map.end()
    }
}

/// A number, or `"inf"` or `"-inf"`, which JSON has no number for.
struct Score(f64);

impl Serialize for Score {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() {
            self.0.serialize(serializer)
        } else {
            serializer.collect_str(&self.0)
        }
    }
}

/// Fields are pairs, because an object's names cannot be binary.
#[derive(Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Op<'a> {
    Set { key: Bytes<'a>, value: Bytes<'a>, expires_at: Expiry },
    SetHash(HashOp<'a>),
    EditHash(HashOp<'a>),
    SetZset { key: Bytes<'a>, members: Vec<(Bytes<'a>, Option<Score>)>, expires_at: Expiry },
    EditZset { key: Bytes<'a>, members: Vec<(Bytes<'a>, Option<Score>)>, expires_at: Expiry },
    SetSet { key: Bytes<'a>, members: Vec<Bytes<'a>>, expires_at: Expiry },
    EditSet { key: Bytes<'a>, added: Vec<Bytes<'a>>, removed: Vec<Bytes<'a>>, expires_at: Expiry },
    SetList { key: Bytes<'a>, elements: Vec<(String, Option<Bytes<'a>>)>, expires_at: Expiry },
    EditList { key: Bytes<'a>, elements: Vec<(String, Option<Bytes<'a>>)>, expires_at: Expiry },
    SetStream(StreamOp<'a>),
    EditStream(StreamOp<'a>),
    SetExpiry { key: Bytes<'a>, expires_at: Expiry },
    Delete { key: Bytes<'a> },
}

#[derive(Serialize)]
struct HashOp<'a> {
    key: Bytes<'a>,
    fields: Vec<(Bytes<'a>, Option<Bytes<'a>>)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    field_expiries: Vec<(Bytes<'a>, Expiry)>,
    expires_at: Expiry,
}

#[derive(Serialize)]
struct StreamOp<'a> {
    key: Bytes<'a>,
    #[serde(flatten)]
    elements: StreamElements<'a>,
    expires_at: Expiry,
}

type Expiry = Option<UnixMillis>;

fn op(effect: Effect<'_>) -> Option<Op<'_>> {
    let key = Bytes(Database::name_of(effect.key()?));
    Some(match effect {
        Effect::Put { entry: Entry { value: Value::String(value), expires_at }, .. } => {
            Op::Set { key, value: Bytes(value), expires_at }
        }
        Effect::Put { entry: Entry { value: Value::Hash(fields), expires_at }, .. } => {
            let fields =
                fields.iter().map(|(name, value)| (Bytes(name), Some(Bytes(value)))).collect();
            Op::SetHash(HashOp { key, fields, field_expiries: Vec::new(), expires_at })
        }
        Effect::EditFields { edits, expires_at, .. } => {
            let fields = edits.iter().map(|(name, new)| (Bytes(name), new.map(Bytes))).collect();
            Op::EditHash(HashOp { key, fields, field_expiries: Vec::new(), expires_at })
        }
        Effect::EditRows { edits, expires_at, .. } => collection_op(key, edits, expires_at),
        Effect::SetExpiry { expires_at, .. } => Op::SetExpiry { key, expires_at },
        Effect::Delete { .. } => Op::Delete { key },
        Effect::Put { .. } => unreachable!("a collection comes as rows"),
        Effect::DigestMark { .. } => return None,
    })
}

fn collection_op<'a>(key: Bytes<'a>, edits: RowEdits<'a>, expires_at: Expiry) -> Op<'a> {
    let is_new = edits.is_new();
    let elements = edits.elements().filter(|(_, value)| value.is_some() || !is_new);
    match edits.head().kind.finished() {
        Kind::SortedSet => {
            let score = |bytes| Score(sorted_set::score_in(bytes));
            let members = elements.map(|(name, new)| (Bytes(name), new.map(score))).collect();
            match is_new {
                true => Op::SetZset { key, members, expires_at },
                false => Op::EditZset { key, members, expires_at },
            }
        }
        Kind::Set => {
            let [added, removed] = [true, false].map(|is_live| {
                let members = elements.clone().filter(|(_, value)| value.is_some() == is_live);
                members.map(|(name, _)| Bytes(name)).collect()
            });
            match is_new {
                true => Op::SetSet { key, members: added, expires_at },
                false => Op::EditSet { key, added, removed, expires_at },
            }
        }
        Kind::List => {
            let hex = |position: &[u8]| position.iter().map(|byte| format!("{byte:02x}")).collect();
            let elements =
                elements.map(|(position, new)| (hex(position), new.map(Bytes))).collect();
            match is_new {
                true => Op::SetList { key, elements, expires_at },
                false => Op::EditList { key, elements, expires_at },
            }
        }
        Kind::Stream => {
            let mut op = StreamOp { key, elements: StreamElements::default(), expires_at };
            elements.for_each(|(name, new)| op.elements.add(name, new));
            if is_new { Op::SetStream(op) } else { Op::EditStream(op) }
        }
        _ => {
            let fields = elements.map(|(name, new)| (Bytes(name), new.map(Bytes))).collect();
            let deadlines = edits.deadlines().filter(|(_, time)| time.is_some() || !is_new);
            let field_expiries = deadlines.map(|(name, time)| (Bytes(name), time)).collect();
            let op = HashOp { key, fields, field_expiries, expires_at };
            if is_new { Op::SetHash(op) } else { Op::EditHash(op) }
        }
    }
}

pub fn serialize_effect<S: Serializer>(effect: &Effect, serializer: S) -> Result<S::Ok, S::Error> {
    Described(*effect, false).serialize(serializer)
}

impl Serialize for Change<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(2))?;
        map.serialize_entry("time", &self.time())?;
        map.serialize_entry("effects", &Effects(*self))?;
        map.end()
    }
}

struct Effects<'a>(Change<'a>);

/// With whether what its key held had expired.
struct Described<'a>(Effect<'a>, bool);

#[derive(Serialize)]
struct Annotated<'a> {
    #[serde(flatten)]
    op: Option<Op<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    database: Option<u8>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    expired: bool,
    /// A collection that `restore` or `import` is still filling, which commands take for absent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unfinished: bool,
}

impl Serialize for Described<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self(effect, expired) = self;
        let unfinished =
            matches!(effect, Effect::EditRows { edits, .. } if !edits.head().kind.is_finished());
        match effect.key().map(|key| Database::of(key).number()).filter(|&it| it > 0) {
            None if !expired && !unfinished => op(effect).serialize(serializer),
            database => {
                Annotated { op: op(effect), database, expired, unfinished }.serialize(serializer)
            }
        }
    }
}

impl Serialize for Effects<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut list, mut result) = (serializer.serialize_seq(None)?, Ok(()));
        self.0.for_each_with_expiry(|effect, expired| {
            if result.is_ok() {
                result = list.serialize_element(&Described(effect, expired));
            }
        });
        result.and_then(|()| list.end())
    }
}
