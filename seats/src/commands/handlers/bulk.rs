//! The commands through which `restore` and `import` write. [`crate::bulk`] is their client.
//!
//! A fence is an ordinary string that names a run, so it outlasts whatever a key outlasts.

use std::collections::HashSet;

use braidstream_node::Moment;
use braidstream_replication::codec::Reader;

use crate::bulk::{RELEASE, WITH_DEADLINES, intents_key};
use crate::resp::{Args, ArgsBuf, write};
use crate::table::{Fields, Kind, Part, Txn, UnixMillis, Value, WriteError};
use crate::{Database, Event};

use super::expiry::{Unit, notify_replaced};
use super::strings::string;
use super::{SYNTAX, ensure};
use crate::commands::call::{Call, Failure, Outcome, integer, quoted};

/// An unfinished collection that a run has abandoned is deleted this long after its last part.
const UNFINISHED_LIFETIME_MS: u64 = 24 * 60 * 60 * 1000;

/// `BULKFENCE key release` gives the key's string and version. `BULKFENCE key version value` sets it,
/// unless it has changed since, and deletes what the runs that this ends have left unfinished. Unlike
/// `WATCH`, this can be pipelined.
///
/// A run starts with the first form, so a program of another release fails before it has written.
pub fn fence(call: &mut Call, args: Args) -> Outcome {
    let key = &args[0];
    match args.len() {
        2 if &args[1] == RELEASE.as_bytes() => {
            write::array(call.out, 2);
            write::bulk_or_null(call.out, call.protocol, string(call.txn.get(key))?);
            let version = call.txn.version(key);
            call.reply_integer(version as i64)
        }
        1 | 2 => Err(other_release()),
        3 => {
            let is_unchanged = !call.txn.changed_since(key, integer(&args[1])? as u64);
            if is_unchanged {
                as_a_run(call, |call| Ok(call.txn.set(key, &args[2], None)?))?;
                discard_unfinished(call.txn, &intents_key(key));
                call.txn.notify(Event::Set, key);
            }
            call.reply_integer(is_unchanged)
        }
        _ => Err(SYNTAX),
    }
}

fn as_a_run(call: &mut Call, work: impl FnOnce(&mut Call) -> Outcome) -> Outcome {
    call.txn.may_write_reserved_keys = true;
    let outcome = work(call);
    call.txn.may_write_reserved_keys = false;
    outcome
}

fn discard_unfinished(txn: &mut Txn, intents: &[u8]) {
    let listed = txn.get(intents).and_then(|entry| entry.value.as_hash()).unwrap_or_default();
    let keys = ArgsBuf::from_iter(listed.iter().map(|(key, _)| key));
    keys.args().iter().for_each(|key| txn.delete_if_unfinished(key));
    txn.delete(intents);
}

#[cold]
fn other_release() -> Failure {
    let text = format!("ERR this node runs version {RELEASE}; use its restore or import");
    Failure::of(text)
}

/// `BULKSET fence run numkeys (key kind unix-ms|0 value)... version` replaces whole keys, while
/// `fence` is in their partition and holds `run`. The kind is a name that `TYPE` gives. A collection's
/// value is its elements, packed like a hash's fields. A large one comes in parts, such as
/// `hash-first`, any number of `hash-middle`, and `hash-last`. A hash or a part whose kind starts with
/// [`WITH_DEADLINES`] has the length of its elements, those, and packed names with Unix times.
/// If every field has such a time, the last part's kind ends with a dash and the latest of them.
///
/// If a key may have been deleted since both the fence and `version`, it only gives the present
/// version. A run that is alive sends that back, and one that was killed cannot.
pub fn set(call: &mut Call, args: Args) -> Outcome {
    // A key may be refused after earlier ones have been written.
    as_a_run(call, |call| set_all(call, args)).map_err(Failure::undoing_program)
}

fn set_all(call: &mut Call, args: Args) -> Outcome {
    let (fence, run, words) = (&args[0], &args[1], args.skip(3));
    if words.len() as i64 - 1 != integer(&args[2])?.saturating_mul(4) {
        return Err(SYNTAX);
    }
    let opened = call.txn.stored(fence).filter(|&(value, _)| value == Value::String(run));
    let (_, opened_at) = opened.ok_or(FENCED)?;
    let starts = (0..words.len() - 1).step_by(4);
    let version = str::from_utf8(&words[words.len() - 1]).ok().and_then(|it| it.parse().ok());
    let since = opened_at.max(version.ok_or(SYNTAX)?);
    let mut keys = starts.clone().map(|at| &words[at]);
    let txn = &mut call.txn;
    if let Some(key) = keys.find(|key| txn.stored(key).is_none() && txn.changed_since(key, since)) {
        let version = txn.version(key);
        return call.reply_integer(version as i64);
    }
    for at in starts {
        let [key, kind, expiry, bytes] = [0, 1, 2, 3].map(|offset| &words[at + offset]);
        // A node of 0.7.0 would show it in database 0.
        let is_allowed = Database::of(key).is_zero() || call.txn.writes_notes();
        ensure(is_allowed, "ERR databases 1 to 15 need every node to run 0.8.0 or later")?;
        let (kind, has_run_out) = split_end(kind, call.txn.time());
        let mut content = Content::parse(kind, bytes).ok_or(SYNTAX)?;
        let intents = content.is_part().then(|| intents_key(fence));
        let intent = intents.as_ref().and_then(|it| call.txn.get(it)?.value.as_hash()?.get(key));
        let is_under_way = intent.is_some();
        let overdue = content.overdue_fields(call.txn.time()).ok_or(SYNTAX)?;
        match call.txn.stored(key).filter(|&(_, seqno)| seqno > opened_at) {
            Some((newer, _)) if newer.is_hidden() => {
                // A first part that is sent again must keep the parts that followed it.
                if let Content::Elements(_, part @ Part::First, ..) = &mut content {
                    *part = Part::Middle;
                }
            }
            // The last part would have ended the intent, so a client has replaced the earlier ones.
            Some(_) if is_under_way => return Err(conflict(key)),
            // An earlier attempt has written it.
            Some((newer, _)) if content.is_in(newer, &overdue) => continue,
            Some(_) => return Err(conflict(key)),
            // An earlier attempt has finished it, and its last field has expired since.
            None if has_run_out && !is_under_way => continue,
            None => {}
        }
        match (write_key(call, key, content, expiry)?, intents) {
            (Written::Unfinished { until }, Some(intents)) => {
                if !is_under_way {
                    call.txn.hash_set(&intents, [(key, &[][..])])?;
                }
                call.txn.set_expiry(&intents, Some(until));
            }
            (Written::Whole, Some(intents)) => _ = call.txn.hash_delete(&intents, [key])?,
            (_, None) => {}
        }
    }
    call.reply_ok()
}

/// Takes the time off the end of a kind, if it has one, and says whether that has passed.
fn split_end<'a>(kind: &'a [u8], now: &Moment) -> (&'a [u8], bool) {
    let split = || {
        let (kind, end) = str::from_utf8(kind).ok()?.rsplit_once('-')?;
        Some((kind.as_bytes(), now.deadline_at(end.parse().ok()?)? <= now.start() as i64))
    };
    split().unwrap_or((kind, false))
}

fn conflict(key: &[u8]) -> Failure {
    Failure::of(format!(
        "CONFLICT a client has written the key '{}'",
        quoted(Database::name_of(key))
    ))
}

enum Written {
    Whole,
    Unfinished { until: UnixMillis },
}

fn write_key(
    call: &mut Call,
    key: &[u8],
    mut content: Content,
    expiry: &[u8],
) -> Result<Written, Failure> {
    let deadline = match expiry {
        b"0" => None,
        _ => Some(Unit::UNIX_MILLIS.positive_deadline(expiry, call.txn.time(), "bulkset")?),
    };
    let mut expires_at = deadline.map(|deadline| deadline.expires_at(call.txn));
    // Any part of a collection whose time is up deletes the key, as the whole would.
    if let (Content::Elements(_, part, ..), Some(0)) = (&mut content, expires_at) {
        *part = Part::Only;
        call.txn.delete_if_unfinished(key);
    }
    let is_unfinished = matches!(content, Content::Elements(_, Part::First | Part::Middle, ..));
    if is_unfinished {
        expires_at = Some(call.txn.time().start() + UNFINISHED_LIFETIME_MS);
    }
    call.txn.expire_before_overwrite(key);
    let written = match content {
        Content::String(bytes) => call.txn.set(key, bytes, expires_at),
        Content::Elements(..) if expires_at == Some(0) => call.txn.set(key, &[], expires_at),
        Content::Elements(Kind::Hash, Part::Only, all, deadlines) if deadlines.is_empty() => {
            call.txn.set_hash(key, all, expires_at)
        }
        Content::Elements(kind, part, some, deadlines) => {
            let deadlines = in_cluster_time(deadlines, call.txn.time()).ok_or(SYNTAX)?;
            call.txn.set_part(key, (kind, part, some), &deadlines, expires_at)
        }
    };
    if written == Err(WriteError::WrongType) {
        return Err(conflict(key));
    }
    written?;
    if let Some(until) = expires_at.filter(|_| is_unfinished) {
        return Ok(Written::Unfinished { until });
    }
    notify_replaced(call.txn, content.event(), key, expires_at);
    Ok(Written::Whole)
}

fn in_cluster_time<'a>(deadlines: Fields<'a>, now: &Moment) -> Option<Vec<(&'a [u8], UnixMillis)>> {
    let convert = |time: &[u8]| now.deadline_at(i64::from_be_bytes(time.try_into().ok()?));
    deadlines.iter().map(|(name, time)| Some((name, convert(time)?.max(0) as u64))).collect()
}

#[derive(Clone, Copy)]
enum Content<'a> {
    String(&'a [u8]),
    /// The elements are followed by the deadlines of a hash's fields.
    Elements(Kind, Part, Fields<'a>, Fields<'a>),
}

impl<'a> Content<'a> {
    fn parse(kind: &[u8], bytes: &'a [u8]) -> Option<Self> {
        if kind == b"string" {
            return Some(Self::String(bytes));
        }
        let (kind, elements, deadlines) = match kind.strip_prefix(WITH_DEADLINES.as_bytes()) {
            Some(kind) if kind.starts_with(Kind::Hash.name().as_bytes()) => {
                let mut reader = Reader(bytes);
                let elements = Some(reader.bytes().ok()?).filter(|it| !it.is_empty());
                let elements = elements.map_or(Ok(Fields::default()), Fields::checked);
                (kind, elements.ok()?, Fields::checked(reader.rest()).ok()?)
            }
            _ => (kind, Fields::checked(bytes).ok()?, Fields::default()),
        };
        let mut words = kind.splitn(2, |&byte| byte == b'-');
        let kind = Kind::from_name(words.next()?)?;
        let part = match words.next() {
            None => Part::Only,
            Some(b"first") => Part::First,
            Some(b"middle") => Part::Middle,
            Some(b"last") => Part::Last,
            Some(_) => return None,
        };
        elements
            .iter()
            .all(|it| kind.accepts(it))
            .then_some(Self::Elements(kind, part, elements, deadlines))
    }

    fn is_part(self) -> bool {
        matches!(self, Self::Elements(_, Part::First | Part::Middle | Part::Last, ..))
    }

    fn overdue_fields(self, now: &Moment) -> Option<HashSet<&'a [u8]>> {
        let Self::Elements(.., deadlines) = self else { return Some(HashSet::new()) };
        let deadlines = in_cluster_time(deadlines, now)?.into_iter();
        Some(deadlines.filter(|&(_, time)| time <= now.start()).map(|(name, _)| name).collect())
    }

    /// The order of the elements does not count, since a source may give them in another.
    fn is_in(self, whole: Value, overdue: &HashSet<&[u8]>) -> bool {
        let element = |name| match whole {
            Value::Collection(rows) => rows.element(name),
            _ => whole.as_hash()?.get(name),
        };
        match self {
            Self::String(bytes) => whole == Value::String(bytes),
            Self::Elements(kind, _, some, _) => {
                let is_written = |(name, value)| {
                    element(name).map_or_else(|| overdue.contains(name), |found| found == value)
                };
                whole.kind() == Some(kind) && some.iter().all(is_written)
            }
        }
    }

    fn event(self) -> Event {
        match self {
            Self::String(_) => Event::Set,
            Self::Elements(Kind::SortedSet, ..) => Event::ZAdd,
            Self::Elements(Kind::Set, ..) => Event::SAdd,
            Self::Elements(Kind::List, ..) => Event::RPush,
            Self::Elements(Kind::Stream, ..) => Event::XAdd,
            Self::Elements(..) => Event::HSet,
        }
    }
}

const FENCED: Failure = Failure::text("FENCED this run is over, or another has taken its place");
