//! What a partition remembers of each gateway's requests, so that none applies twice (rule G2).
//!
//! ```text
//! record := FENCE gateway number previous-fence floor time | REQUEST gateway number floor [KEPT reply]
//! ```
//!
//! Any copy may forget a session at any time, but only whole. It may also drop any reply's bytes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use smallvec::SmallVec;

use crate::table::UnixMillis;

/// The longest reply that is part of the table's state...
const MAX_KEPT_REPLY_BYTES: usize = 64 << 10;
/// ...and what one session's may take.
const SESSION_REPLY_BYTES: usize = 1 << 20;
/// The same for its *long* ones, which a copy keeps only in memory. One may hold a popped job.
const SESSION_LONG_BYTES: usize = 15 << 20;
/// Past this, the sessions that were used longest ago lose their replies, but not their numbers.
const TABLE_REPLY_BYTES: usize = 2 << 20;
/// Past this they are forgotten. With the bound above, the table's state then fits in one chunk.
const TABLE_REQUESTS: usize = 2 * MAX_REMEMBERED;
/// A gateway keeps its numbers this close to its floor. A session with more is forgotten.
pub const MAX_REMEMBERED: usize = 64 << 10;
/// The same. It is more than the links that a node takes, so only dead gateways' sessions go.
const TABLE_SESSIONS: usize = 16 << 10;
/// A reply up to this long takes no memory of its own.
const SHORT_REPLY_BYTES: usize = 16;
/// An idle session keeps room for this many requests.
const KEPT_CAPACITY: usize = 16;

const FENCE: u8 = 0;
const REQUEST: u8 = 1;
const KEPT: u8 = 1;

/// Random, and new for each thread of each gateway process.
pub type GatewayId = u64;
/// Counts what one gateway sends to one partition, from 1. None is sent twice.
pub type Number = u64;
/// Counts the times that a table's sessions have been [aged](Sessions::age), about once a second.
pub type Visits = u32;

type Remembered = (Number, Option<SmallVec<[u8; SHORT_REPLY_BYTES]>>);

/// The note that a gateway's request leaves on its change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub gateway: GatewayId,
    pub number: Number,
    /// The gateway will never ask about a lower number.
    pub floor: Number,
    pub event: Event<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// From now on only requests that name this fence run. The gateway's last ones named `previous`.
    /// Only 0.8.0 goes by the time.
    Fence { previous: Number, time: UnixMillis },
    /// With its reply, unless that was too long.
    Request(Option<&'a [u8]>),
}

impl<'a> Record<'a> {
    pub fn write(self, out: &mut Vec<u8>) {
        out.push(if let Event::Fence { .. } = self.event { FENCE } else { REQUEST });
        out.extend_from_slice(&self.gateway.to_le_bytes());
        put_varint(out, self.number);
        put_varint(out, self.number - self.floor);
        match self.event {
            Event::Fence { previous, time } => {
                put_varint(out, previous);
                put_varint(out, time);
            }
            Event::Request(None) => {}
            Event::Request(Some(reply)) => {
                out.push(KEPT);
                out.extend_from_slice(reply);
            }
        }
    }

    #[inline]
    pub fn read(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (kind, gateway, number) = (reader.byte()?, read_id(&mut reader)?, reader.varint()?);
        let floor = number.checked_sub(reader.varint()?).ok_or(Malformed)?;
        let event = match (kind, reader.0) {
            (FENCE, _) => Event::Fence { previous: reader.varint()?, time: reader.varint()? },
            (REQUEST, []) => Event::Request(None),
            (REQUEST, [KEPT, reply @ ..]) => Event::Request(Some(reply)),
            _ => return Err(Malformed),
        };
        Ok(Self { gateway, number, floor, event })
    }
}

pub fn read_id(reader: &mut Reader) -> Result<GatewayId, Malformed> {
    let bytes = reader.take(size_of::<GatewayId>())?;
    Ok(GatewayId::from_le_bytes(bytes.try_into().map_err(|_| Malformed)?))
}

/// The sessions of one partition.
#[derive(Debug, Default)]
pub struct Sessions {
    /// By gateway.
    list: Vec<Session>,
    totals: Totals,
    /// How many records it has applied.
    records: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    requests: usize,
    /// How many requests there is room for.
    capacity: usize,
    reply_bytes: usize,
    long_bytes: usize,
}

impl Totals {
    fn add(&mut self, session: &Session) {
        self.requests += session.requests.len();
        self.capacity += session.requests.capacity();
        self.reply_bytes += session.reply_bytes;
        self.long_bytes += session.long_bytes;
    }

    fn remove(&mut self, session: &Session) {
        self.requests -= session.requests.len();
        self.capacity -= session.requests.capacity();
        self.reply_bytes -= session.reply_bytes;
        self.long_bytes -= session.long_bytes;
    }

    fn of(list: &[Session]) -> Self {
        let mut totals = Self::default();
        list.iter().for_each(|it| totals.add(it));
        totals
    }
}

/// Equal if they say the same, however long ago each was used.
impl PartialEq for Sessions {
    fn eq(&self, other: &Self) -> bool {
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        self.write(&mut ours);
        other.write(&mut theirs);
        ours == theirs
    }
}

impl Clone for Sessions {
    /// A clone has no spare capacity.
    fn clone(&self) -> Self {
        let list = self.list.clone();
        Self { totals: Totals::of(&list), list, records: self.records }
    }
}

/// One gateway's dealings with one partition.
#[derive(Clone, Debug)]
pub struct Session {
    gateway: GatewayId,
    /// The latest fence.
    pub fence: Number,
    /// The fence since which this copy has missed no record.
    known_since: Number,
    /// Its last record's place among the table's.
    last_record: u64,
    unused_for: Visits,
    /// By number.
    requests: VecDeque<Remembered>,
    reply_bytes: usize,
    /// They are shared, since an active clones its sessions to stage a change.
    long_replies: BTreeMap<Number, Arc<[u8]>>,
    long_bytes: usize,
}

impl Session {
    fn new(gateway: GatewayId, fence: Number) -> Self {
        let (last_record, unused_for, requests, reply_bytes) = Default::default();
        let (known_since, (long_replies, long_bytes)) = (fence, Default::default());
        Self {
            gateway,
            fence,
            known_since,
            last_record,
            unused_for,
            requests,
            reply_bytes,
            long_replies,
            long_bytes,
        }
    }

    /// Whether it has every request that was logged behind this fence, down to the floor.
    pub fn knows_all_of(&self, fence: Number) -> bool {
        (self.known_since..=self.fence).contains(&fence)
    }

    pub fn has_logged(&self, number: Number) -> bool {
        self.requests.binary_search_by_key(&number, |it| it.0).is_ok()
    }

    pub fn requests(&self) -> impl ExactSizeIterator<Item = (Number, Option<&[u8]>)> {
        let long = |number| self.long_replies.get(&number).map(|it| &**it);
        self.stored_requests().map(move |(number, reply)| (number, reply.or_else(|| long(number))))
    }

    /// Without the long replies.
    fn stored_requests(&self) -> impl ExactSizeIterator<Item = (Number, Option<&[u8]>)> {
        self.requests.iter().map(|(number, reply)| (*number, reply.as_deref()))
    }

    /// Whether it may keep this reply, once it has dropped those below `floor`.
    pub fn has_room(&self, reply: &[u8], floor: Number) -> bool {
        let dropped = self.stored_requests().take_while(|it| it.0 < floor).map(|it| length(it.1));
        let excess = (self.reply_bytes + reply.len()).saturating_sub(SESSION_REPLY_BYTES);
        reply.len() <= MAX_KEPT_REPLY_BYTES && (excess == 0 || excess <= dropped.sum())
    }

    /// The same for one that has no room there.
    pub fn has_room_for_long(&self, reply: &[u8], floor: Number) -> bool {
        let dropped: usize = self.long_replies.range(..floor).map(|it| it.1.len()).sum();
        self.long_bytes - dropped + reply.len() <= SESSION_LONG_BYTES
    }

    fn raise_floor(&mut self, floor: Number) {
        while let Some(first) = self.long_replies.first_entry().filter(|it| *it.key() < floor) {
            self.long_bytes -= first.remove().len();
        }
        while let Some((_, reply)) = self.requests.pop_front_if(|it| it.0 < floor) {
            self.reply_bytes -= length(reply.as_deref());
        }
        if self.requests.capacity() > KEPT_CAPACITY.max(8 * self.requests.len()) {
            self.requests.shrink_to(KEPT_CAPACITY.max(2 * self.requests.len()));
        }
    }

    fn remember(&mut self, number: Number, reply: Option<&[u8]>) {
        // Different clients' requests may pass each other, but seldom by much.
        let later = self.requests.iter().rev().take_while(|it| it.0 > number).count();
        let request = (number, reply.map(SmallVec::from_slice));
        self.requests.insert(self.requests.len() - later, request);
        self.reply_bytes += length(reply);
    }

    /// The long ones go in any case.
    fn drop_replies_over(&mut self, longest: usize) {
        (self.long_replies, self.long_bytes) = Default::default();
        for (_, reply) in &mut self.requests {
            self.reply_bytes -= length(reply.take_if(|it| it.len() > longest).as_deref());
        }
    }

    fn apply(&mut self, Record { gateway, number, floor, event }: Record) {
        match event {
            Event::Request(Some(reply)) if !self.has_room(reply, floor) => {
                if self.has_room_for_long(reply, floor) {
                    self.long_replies.insert(number, reply.into());
                    self.long_bytes += reply.len();
                }
                self.remember(number, None);
            }
            Event::Request(reply) => self.remember(number, reply),
            // An active that had forgotten the session has let an old fence in.
            Event::Fence { .. } if number <= self.fence => {}
            Event::Fence { previous, .. } if self.knows_all_of(previous) => self.fence = number,
            Event::Fence { .. } => *self = Self::new(gateway, number),
        }
        self.raise_floor(floor);
        if self.requests.is_empty() {
            self.requests.shrink_to_fit();
        }
    }
}

fn length(reply: Option<&[u8]>) -> usize {
    reply.map_or(0, <[u8]>::len)
}

impl Sessions {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn get(&self, gateway: GatewayId) -> Option<&Session> {
        self.place_of(gateway).ok().map(|at| &self.list[at])
    }

    fn place_of(&self, gateway: GatewayId) -> Result<usize, usize> {
        self.list.binary_search_by_key(&gateway, |it| it.gateway)
    }

    /// A record that it cannot read may be any session's, so it then forgets them all.
    pub fn apply_note(&mut self, record: &[u8]) {
        match Record::read(record) {
            Ok(record) => self.apply(record),
            Err(Malformed) => *self = Self::default(),
        }
    }

    fn apply(&mut self, record: Record) {
        let at = match (self.place_of(record.gateway), record.event) {
            (Ok(at), _) => at,
            // It opens nothing, since this copy may have missed earlier ones.
            (Err(_), Event::Request(_)) => return,
            (Err(at), Event::Fence { .. }) => {
                self.list.insert(at, Session::new(record.gateway, record.number));
                at
            }
        };
        self.records += 1;
        let session = &mut self.list[at];
        self.totals.remove(session);
        session.apply(record);
        (session.last_record, session.unused_for) = (self.records, 0);
        if session.requests.len() <= MAX_REMEMBERED {
            self.totals.add(session);
        } else {
            self.list.remove(at);
        }
        if self.totals.requests > TABLE_REQUESTS || self.list.len() > TABLE_SESSIONS {
            self.forget_while(|sessions, it| {
                it.requests > TABLE_REQUESTS || sessions > TABLE_SESSIONS / 8 * 7
            });
        }
        if self.totals.reply_bytes > TABLE_REPLY_BYTES {
            self.drop_replies_until(
                |it| it.reply_bytes <= TABLE_REPLY_BYTES,
                &[SHORT_REPLY_BYTES, 0],
            );
        }
    }

    /// Forgets the sessions, and drops the replies, that have been unused for these many calls.
    pub(super) fn age(&mut self, (of_sessions, of_replies): (Visits, Visits)) {
        self.list.retain_mut(|session| {
            session.unused_for += 1;
            if session.unused_for > of_replies && session.reply_bytes + session.long_bytes > 0 {
                session.drop_replies_over(0);
            }
            session.unused_for <= of_sessions
        });
        self.list.shrink_to(2 * self.list.len());
        self.totals = Totals::of(&self.list);
    }

    /// The sessions' places, from the one that was used longest ago.
    fn by_last_use(&self) -> Vec<usize> {
        let mut places = Vec::from_iter(0..self.list.len());
        places.sort_by_key(|&at| self.list[at].last_record);
        places
    }

    /// `is_too_much` takes the number of sessions that are left, and their totals.
    #[cold]
    fn forget_while(&mut self, is_too_much: impl Fn(usize, Totals) -> bool) {
        let (mut is_kept, mut left) = (vec![true; self.list.len()], self.list.len());
        for at in self.by_last_use() {
            if is_too_much(left, self.totals) {
                self.totals.remove(&self.list[at]);
                (is_kept[at], left) = (false, left - 1);
            }
        }
        let mut is_kept = is_kept.into_iter();
        self.list.retain(|_| is_kept.next() == Some(true));
        self.list.shrink_to_fit();
    }

    /// Until its [own bytes](Self::own_bytes) are no more.
    pub(super) fn forget_down_to(&mut self, bytes: usize) {
        self.forget_while(|sessions, it| own_bytes(sessions, it.capacity) > bytes);
    }

    /// Long replies go first.
    pub(super) fn drop_replies_down_to(&mut self, bytes: usize) {
        let steps = [MAX_KEPT_REPLY_BYTES, SHORT_REPLY_BYTES, 0];
        self.drop_replies_until(|it| it.reply_bytes + it.long_bytes <= bytes, &steps);
    }

    #[cold]
    fn drop_replies_until(&mut self, fits: impl Fn(Totals) -> bool, steps: &[usize]) {
        let places = self.by_last_use();
        for &longest in steps {
            for &at in &places {
                let session = &mut self.list[at];
                if !fits(self.totals) && session.reply_bytes + session.long_bytes > 0 {
                    self.totals.remove(session);
                    session.drop_replies_over(longest);
                    self.totals.add(session);
                }
            }
        }
    }

    /// What it takes beside its replies.
    #[inline]
    pub(super) fn own_bytes(&self) -> usize {
        own_bytes(self.list.capacity(), self.totals.capacity)
    }

    #[inline]
    pub(super) fn reply_bytes(&self) -> usize {
        self.totals.reply_bytes + self.totals.long_bytes
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        for session in self.by_last_use().into_iter().map(|at| &self.list[at]) {
            out.extend_from_slice(&session.gateway.to_le_bytes());
            // To 0.8.0, the last says that it has just been used.
            [session.fence, session.known_since, 0].into_iter().for_each(|it| put_varint(out, it));
            write_requests(session.stored_requests(), out);
        }
    }

    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut list, mut reader) = (Vec::new(), Reader(bytes));
        while !reader.is_empty() {
            let mut session = Session::new(read_id(&mut reader)?, reader.varint()?);
            (session.known_since, _) = (reader.varint()?, reader.varint()?);
            session.last_record = list.len() as u64;
            read_requests(&mut reader, |number, reply| session.remember(number, reply))?;
            list.push(session);
        }
        list.sort_by_key(|it| it.gateway);
        list.shrink_to_fit();
        Ok(Self { totals: Totals::of(&list), records: list.len() as u64, list })
    }
}

#[inline]
fn own_bytes(sessions: usize, requests: usize) -> usize {
    sessions * size_of::<Session>() + requests * size_of::<Remembered>()
}

/// The numbers must rise.
pub fn write_requests<'a>(
    requests: impl ExactSizeIterator<Item = (Number, Option<&'a [u8]>)>,
    out: &mut Vec<u8>,
) {
    put_varint(out, requests.len() as u64);
    let mut last = 0;
    for (number, reply) in requests {
        put_varint(out, number - std::mem::replace(&mut last, number));
        out.push(reply.is_some().into());
        reply.inspect(|reply| put_bytes(out, reply));
    }
}

pub fn read_requests<'a>(
    reader: &mut Reader<'a>,
    mut visit: impl FnMut(Number, Option<&'a [u8]>),
) -> Result<(), Malformed> {
    let mut number: Number = 0;
    for _ in 0..reader.varint()? {
        number = number.checked_add(reader.varint()?).ok_or(Malformed)?;
        visit(number, if reader.byte()? == 0 { None } else { Some(reader.bytes()?) });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fence(sessions: &mut Sessions, gateway: GatewayId) {
        let event = Event::Fence { previous: 0, time: 1 };
        sessions.apply(Record { gateway, number: 1, floor: 1, event });
    }

    fn request(sessions: &mut Sessions, gateway: GatewayId, number: Number, reply: &[u8]) {
        sessions.apply(Record { gateway, number, floor: 1, event: Event::Request(Some(reply)) });
    }

    #[test]
    fn a_request_opens_no_session() {
        let mut sessions = Sessions::default();
        request(&mut sessions, 1, 2, b"+OK");
        assert!(sessions.is_empty());
    }

    #[test]
    fn only_sessions_that_stay_unused_are_cleared_away() {
        let mut sessions = Sessions::default();
        (1..=3).for_each(|gateway| fence(&mut sessions, gateway));
        sessions.age((1, 1));
        request(&mut sessions, 1, 2, b"+OK");
        fence(&mut sessions, 4);
        sessions.age((1, 1));
        assert_eq!([1, 2, 3, 4].map(|it| sessions.get(it).is_some()), [true, false, false, true]);
    }

    #[test]
    fn a_crowd_of_gateways_pushes_out_no_session_that_is_in_use() {
        let mut sessions = Sessions::default();
        for dead in 0..2 * TABLE_SESSIONS as GatewayId {
            fence(&mut sessions, dead);
        }
        let live = (1..=10_000).map(|it| it << 32);
        live.clone().for_each(|gateway| fence(&mut sessions, gateway));
        assert!(live.clone().all(|gateway| sessions.get(gateway).is_some()));
        assert!(sessions.list.len() <= TABLE_SESSIONS);
    }

    #[test]
    fn at_its_bounds_it_drops_replies_or_whole_sessions_and_never_single_numbers() {
        let mut sessions = Sessions::default();
        for (gateway, count) in (0..1_100).map(|it| (it, if it % 100 == 99 { 30_000 } else { 3 })) {
            fence(&mut sessions, gateway);
            (2..2 + count).for_each(|number| request(&mut sessions, gateway, number, &[0; 30]));
        }
        let mut state = Vec::new();
        sessions.write(&mut state);
        assert!(state.len() < 4 << 20);
        assert!(sessions.list.iter().all(|it| [3, 30_000].contains(&it.requests.len())));
        assert!(sessions.get(1_099).unwrap().requests().all(|it| it.1.is_some()));
        assert!(sessions.get(799).unwrap().requests().all(|it| it.1.is_none()));
    }
}
