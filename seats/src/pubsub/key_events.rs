//! Keyspace events: what each command says that it did to a key, under Valkey's names.
//!
//! They are not part of a change. Only the node that evaluated a request tells of it, so its events
//! wait beside the staged change until that is applied.

use std::cell::Cell;
use std::collections::VecDeque;

use braidstream_replication::Seqno;
use braidstream_replication::codec::{Reader, put_bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::courier::{self, Audience};
use super::messages::Message;
use super::stamps::Stamp;
use super::untold::Deadline;
use crate::Database;
use crate::resp::{key_slot, parse_unsigned};

/// A channel starts with one of these, a database's number, and [`AFTER_DATABASE`].
const KEYSPACE: &[u8] = b"__keyspace@";
const KEYEVENT: &[u8] = b"__keyevent@";
const AFTER_DATABASE: &[u8] = b"__:";
/// A script can write one key any number of times, so the size of a change does not bound its events.
const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
#[repr(u8)]
pub enum Event {
    Append,
    #[strum(serialize = "copy_to")]
    CopyTo,
    Del,
    Expire,
    Expired,
    GeoRadiusStore,
    GeoSearchStore,
    HDel,
    HExpire,
    HExpired,
    HIncrBy,
    HIncrByFloat,
    HPersist,
    HSet,
    IncrBy,
    IncrByFloat,
    LInsert,
    LPop,
    LPush,
    LRem,
    LSet,
    LTrim,
    Persist,
    PfAdd,
    #[strum(serialize = "rename_from")]
    RenameFrom,
    #[strum(serialize = "rename_to")]
    RenameTo,
    Restore,
    RPop,
    RPush,
    SAdd,
    SDiffStore,
    Set,
    SetBit,
    SetRange,
    SInterStore,
    SortStore,
    SPop,
    SRem,
    SUnionStore,
    XAdd,
    XDel,
    #[strum(serialize = "xgroup-create")]
    XGroupCreate,
    #[strum(serialize = "xgroup-createconsumer")]
    XGroupCreateConsumer,
    #[strum(serialize = "xgroup-delconsumer")]
    XGroupDelConsumer,
    #[strum(serialize = "xgroup-destroy")]
    XGroupDestroy,
    #[strum(serialize = "xgroup-setid")]
    XGroupSetId,
    XSetId,
    XTrim,
    ZAdd,
    ZDiffStore,
    ZIncr,
    ZInterStore,
    ZPopMax,
    ZPopMin,
    ZRangeStore,
    ZRem,
    ZRemRangeByLex,
    ZRemRangeByRank,
    ZRemRangeByScore,
    ZUnionStore,
}

/// Events with their keys, in order.
#[derive(Debug, Default)]
pub struct KeyEvents {
    bytes: Vec<u8>,
    has_overflowed: bool,
    /// Set when their change is staged.
    tenure: Option<Stamp>,
    /// Set when it is applied, and kept until the courier has them.
    pub(super) deadline: Option<Deadline>,
}

impl KeyEvents {
    #[inline(never)]
    pub fn push(&mut self, event: Event, key: &[u8]) {
        if self.bytes.len() + key.len() > MAX_BYTES {
            *self = Self { has_overflowed: true, ..Self::default() };
        }
        if !self.has_overflowed {
            self.bytes.push(event as u8);
            put_bytes(&mut self.bytes, key);
        }
    }

    /// Each event's name and key.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &[u8])> {
        let mut reader = Reader(&self.bytes);
        std::iter::from_fn(move || {
            Some((Event::from_repr(reader.byte().ok()?)?.into(), reader.bytes().ok()?))
        })
    }

    /// Whether there were too many to keep.
    pub(super) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    fn is_empty(&self) -> bool {
        self.bytes.is_empty() && !self.has_overflowed
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// Gives each event on its two channels. `channel` is a buffer to reuse.
    pub(super) fn for_each_message(&self, channel: &mut Vec<u8>, mut visit: impl FnMut(Message)) {
        for (event, key) in self.iter().map(|(event, key)| (event.as_bytes(), key)) {
            let (database, key) = Database::split(key);
            for (start, end, payload) in [(KEYSPACE, key, event), (KEYEVENT, event, key)] {
                start_channel(channel, start, database);
                channel.extend_from_slice(end);
                visit(Message { is_sharded: false, channel, payload, stamp: self.tenure });
            }
        }
    }
}

fn start_channel(channel: &mut Vec<u8>, start: &[u8], database: Database) {
    channel.clear();
    channel.extend_from_slice(start);
    channel.extend_from_slice(itoa::Buffer::new().format(database.number()).as_bytes());
    channel.extend_from_slice(AFTER_DATABASE);
}

/// The key that a message tells of, if its channel is one for events.
pub(crate) fn key_in<'a>(
    channel: &'a [u8],
    payload: Option<&'a [u8]>,
) -> Option<(Database, &'a [u8])> {
    let rest = channel.strip_prefix(KEYSPACE).or(channel.strip_prefix(KEYEVENT))?;
    let (number, rest) = rest.split_at(rest.iter().position(|it| !it.is_ascii_digit())?);
    let (database, end) =
        (Database::new(parse_unsigned(number)?)?, rest.strip_prefix(AFTER_DATABASE)?);
    Some((database, if channel.starts_with(KEYSPACE) { end } else { payload? }))
}

/// The events of the changes that one table has evaluated, and not yet applied.
///
/// They outlast the discarding of staged changes, which a handover does before the last ones are
/// applied. But another node's change may then commit at the same seqno, so each is kept with the
/// hash of its own change.
#[derive(Default)]
pub(crate) struct StagedEvents {
    /// Of the last evaluation, whose change may or may not be staged next.
    evaluated: Cell<Option<Box<OfChange>>>,
    staged: VecDeque<(Seqno, Box<OfChange>, Deadline)>,
    staged_bytes: usize,
    /// Counts this table's own tenures. A stamp can be ahead of them, since it follows the map.
    tenure: u64,
}

struct OfChange {
    hash: u64,
    tenure: u64,
    events: KeyEvents,
}

impl StagedEvents {
    #[inline]
    pub fn note_evaluated(&self, change: &[u8], events: Option<KeyEvents>) {
        let events = events.filter(|it| !it.is_empty() && !change.is_empty());
        let of = |events| Box::new(OfChange { hash: xxh3_64(change), tenure: self.tenure, events });
        self.evaluated.set(events.map(of));
    }

    pub fn begin_tenure(&mut self) {
        self.tenure += 1;
    }

    #[inline]
    pub fn note_staged(&mut self, seqno: Seqno, change: &[u8]) {
        while let Some((_, rolled_back, _)) = self.staged.pop_back_if(|it| it.0 >= seqno) {
            self.staged_bytes -= rolled_back.events.memory_bytes();
        }
        if let Some(mut evaluated) = self.evaluated.take().filter(|it| it.hash == xxh3_64(change)) {
            let slot = evaluated.events.iter().next().map(|(_, key)| key_slot(key));
            evaluated.events.tenure = slot.and_then(Stamp::of_tenure);
            self.staged_bytes += evaluated.events.memory_bytes();
            self.staged.push_back((seqno, evaluated, Deadline::start()));
        }
    }

    /// Takes the events of these committed changes, and drops those of the changes that they passed.
    #[inline]
    pub fn take_applied<'a>(
        &mut self,
        mut changes: impl Iterator<Item = (Seqno, &'a [u8])>,
    ) -> Option<KeyEvents> {
        let (mut all, mut is_too_late) = (None::<KeyEvents>, false);
        while !self.staged.is_empty()
            && let Some((applied, change)) = changes.next()
        {
            while let Some((seqno, own, deadline)) = self.staged.pop_front_if(|it| it.0 <= applied)
            {
                self.staged_bytes -= own.events.memory_bytes();
                if seqno != applied || own.hash != xxh3_64(change) {
                    self.drop_rest_of(own.tenure);
                    continue;
                } else if deadline.has_passed() {
                    is_too_late = true;
                    continue;
                }
                let all = all.get_or_insert_default();
                all.bytes.extend_from_slice(&own.events.bytes);
                all.has_overflowed |= own.events.has_overflowed;
                all.tenure = all.tenure.or(own.events.tenure);
                all.deadline.get_or_insert(deadline);
            }
        }
        // Those who have subscribed again may have read later changes, or none of these.
        if is_too_late {
            courier::drop_subscribers(Audience::Events, "a copy applied its own changes too late");
        }
        all
    }

    /// Nothing that a tenure staged behind a change that did not commit can commit.
    fn drop_rest_of(&mut self, tenure: u64) {
        while let Some((_, void, _)) = self.staged.pop_front_if(|it| it.1.tenure == tenure) {
            self.staged_bytes -= void.events.memory_bytes();
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.staged_bytes
    }
}

impl Drop for StagedEvents {
    /// A snapshot has replaced the table, or its copy has left. The changes may have committed.
    fn drop(&mut self) {
        if !self.staged.is_empty() {
            let reason = "a copy was replaced before it had applied its own changes";
            courier::drop_subscribers(Audience::Events, reason);
        }
    }
}

/// Whether a channel or a pattern is meant for events, and not for `PUBLISH`.
pub fn is_only_for_events(name: &[u8]) -> bool {
    [KEYSPACE, KEYEVENT, b"__key*__:"].iter().any(|it| name.starts_with(it))
}

/// Whether a subscription that [is only for events](is_only_for_events) can hear this channel. Its
/// subscriber stays when messages are lost, so nobody may publish there.
pub fn is_reserved(channel: &[u8]) -> bool {
    let has_database = |rest| memchr::memmem::find(rest, AFTER_DATABASE).is_some();
    is_only_for_events(channel) || channel.strip_prefix(b"__key").is_some_and(has_database)
}

/// Whether a channel that starts with `start` can be one of these.
pub fn may_start_with(start: &[u8]) -> bool {
    let mut ours = Vec::new();
    Database::all().flat_map(|it| [(KEYSPACE, it), (KEYEVENT, it)]).any(|(kind, database)| {
        start_channel(&mut ours, kind, database);
        ours.starts_with(start) || start.starts_with(&ours)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The change is its key.
    fn evaluate(staged: &StagedEvents, key: &str) {
        let mut events = KeyEvents::default();
        events.push(Event::Set, key.as_bytes());
        staged.note_evaluated(key.as_bytes(), Some(events));
    }

    fn stage(staged: &mut StagedEvents, changes: &[(Seqno, &str)]) {
        for &(seqno, key) in changes {
            evaluate(staged, key);
            staged.note_staged(seqno, key.as_bytes());
        }
    }

    fn apply(staged: &mut StagedEvents, changes: &[(Seqno, &str)]) -> Vec<u8> {
        let events = staged.take_applied(changes.iter().map(|&(at, key)| (at, key.as_bytes())));
        events.unwrap_or_default().iter().flat_map(|(_, key)| key.to_vec()).collect()
    }

    #[test]
    fn only_a_change_that_was_evaluated_here_and_has_committed_is_told() {
        let mut staged = StagedEvents::default();
        stage(&mut staged, &[(1, "a"), (2, "b"), (3, "c"), (4, "d")]);
        assert_eq!(apply(&mut staged, &[(1, "a")]), b"a");
        assert_eq!(apply(&mut staged, &[(3, "x")]), b"", "a branch and another node's change");

        stage(&mut staged, &[(4, "e")]);
        evaluate(&staged, "dropped");
        staged.note_staged(5, b"mark");
        stage(&mut staged, &[(6, "f")]);
        assert_eq!(apply(&mut staged, &[(4, "e"), (5, "mark"), (6, "f")]), b"ef");
        assert_eq!(staged.memory_bytes(), 0);
    }

    #[test]
    fn a_change_that_did_not_commit_voids_the_events_of_its_own_tenure_alone() {
        let mut staged = StagedEvents::default();
        stage(&mut staged, &[(1, "a"), (2, "b")]);
        staged.begin_tenure();
        stage(&mut staged, &[(3, "c"), (4, "d"), (5, "e")]);
        assert_eq!(apply(&mut staged, &[(1, "x"), (2, "y"), (3, "c")]), b"c");
        assert_eq!(apply(&mut staged, &[(4, "z")]), b"");
        assert_eq!(staged.memory_bytes(), 0);
    }

    #[test]
    fn too_many_events_take_no_memory_and_are_reported() {
        let (mut events, key) = (KeyEvents::default(), vec![0; 1 << 20]);
        (0..40).for_each(|_| events.push(Event::IncrBy, &key));
        assert_eq!(events.memory_bytes(), 0);
        let mut staged = StagedEvents::default();
        staged.note_evaluated(b"change", Some(events));
        staged.note_staged(1, b"change");
        assert!(staged.take_applied([(1, &b"change"[..])].into_iter()).unwrap().has_overflowed());
    }
}
