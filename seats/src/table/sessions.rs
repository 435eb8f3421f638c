//! What a partition remembers of each gateway's requests, so that none applies twice (rule G2).
//!
//! ```text
//! record := FENCE gateway number previous-fence floor time | REQUEST gateway number floor [KEPT reply]
//! ```
//!
//! Any copy may forget a session at any time, but only whole.

use std::collections::VecDeque;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use smallvec::SmallVec;

use crate::table::UnixMillis;

/// The longest reply that is remembered.
pub const MAX_KEPT_REPLY_BYTES: usize = 64 << 10;
/// What one session's replies may take.
const SESSION_REPLY_BYTES: usize = 1 << 20;
/// Past this, the sessions that were used longest ago lose their replies, but not their numbers.
const TABLE_REPLY_BYTES: usize = 2 << 20;
/// Past this they are forgotten. With the bound above, the table's state then fits in one chunk.
const TABLE_REQUESTS: usize = 2 * MAX_REMEMBERED;
/// A gateway keeps its numbers this close to its floor. A session with more is forgotten.
pub const MAX_REMEMBERED: usize = 64 << 10;
const MAX_SESSIONS: usize = 1024;
/// A gateway that has died closes nothing, so other gateways' fences clear its session away.
const UNUSED_LIFETIME: UnixMillis = 600_000;
/// An idle session keeps room for this many requests.
const KEPT_CAPACITY: usize = 16;

const FENCE: u8 = 0;
const REQUEST: u8 = 1;
const KEPT: u8 = 1;

/// Random, and new for each thread of each gateway process.
pub type GatewayId = u64;
/// Counts what one gateway sends to one partition, from 1. None is sent twice.
pub type Number = u64;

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

/// The sessions of one partition, the latest used last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sessions {
    list: Vec<Session>,
    requests: usize,
    reply_bytes: usize,
}

/// One gateway's dealings with one partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Session {
    gateway: GatewayId,
    /// The latest fence.
    pub fence: Number,
    /// The fence since which this copy has missed no record.
    known_since: Number,
    /// The time of the first fence, of any gateway, after its last record. 0 if there has been none.
    unused_since: UnixMillis,
    /// By number.
    requests: VecDeque<(Number, Option<SmallVec<[u8; 16]>>)>,
    reply_bytes: usize,
}

impl Session {
    fn new(gateway: GatewayId, fence: Number) -> Self {
        let (unused_since, requests, reply_bytes) = Default::default();
        Self { gateway, fence, known_since: fence, unused_since, requests, reply_bytes }
    }

    /// Whether it has every request that was logged behind this fence, down to the floor.
    pub fn knows_all_of(&self, fence: Number) -> bool {
        (self.known_since..=self.fence).contains(&fence)
    }

    pub fn has_logged(&self, number: Number) -> bool {
        self.requests.binary_search_by_key(&number, |it| it.0).is_ok()
    }

    pub fn requests(&self) -> impl ExactSizeIterator<Item = (Number, Option<&[u8]>)> {
        self.requests.iter().map(|(number, reply)| (*number, reply.as_deref()))
    }

    /// Whether it may keep this reply, once it has dropped those below `floor`.
    pub fn has_room(&self, reply: &[u8], floor: Number) -> bool {
        let dropped = self.requests().take_while(|it| it.0 < floor).map(|it| length(it.1));
        reply.len() <= MAX_KEPT_REPLY_BYTES
            && self.reply_bytes - dropped.sum::<usize>() + reply.len() <= SESSION_REPLY_BYTES
    }

    fn raise_floor(&mut self, floor: Number) {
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
}

fn length(reply: Option<&[u8]>) -> usize {
    reply.map_or(0, <[u8]>::len)
}

impl Sessions {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn get(&self, gateway: GatewayId) -> Option<&Session> {
        self.list.iter().rfind(|it| it.gateway == gateway)
    }

    /// A record that it cannot read may be any session's, so it then forgets them all.
    pub fn apply_note(&mut self, record: &[u8]) {
        match Record::read(record) {
            Ok(record) => self.apply(record),
            Err(Malformed) => *self = Self::default(),
        }
    }

    fn apply(&mut self, Record { gateway, number, floor, event }: Record) {
        let known = self.list.iter().rposition(|it| it.gateway == gateway).map(|it| self.take(it));
        let mut session = match (known, event) {
            // It opens nothing, since this copy may have missed earlier ones.
            (None, Event::Request(_)) => return,
            (Some(mut session), Event::Request(reply)) => {
                session.remember(number, reply);
                session
            }
            // An active that had forgotten the session has let an old fence in.
            (Some(session), Event::Fence { .. }) if number <= session.fence => session,
            (Some(session), Event::Fence { previous, .. }) if session.knows_all_of(previous) => {
                Session { fence: number, ..session }
            }
            (_, Event::Fence { .. }) => Session::new(gateway, number),
        };
        session.raise_floor(floor);
        session.unused_since = 0;
        if let Event::Fence { time, .. } = event {
            self.forget_unused(time);
        }
        if session.requests.len() <= MAX_REMEMBERED {
            self.add(session);
        }
        while self.requests > TABLE_REQUESTS {
            self.take(0);
        }
        if self.reply_bytes > TABLE_REPLY_BYTES {
            self.drop_replies();
        }
    }

    fn take(&mut self, index: usize) -> Session {
        let session = self.list.remove(index);
        self.requests -= session.requests.len();
        self.reply_bytes -= session.reply_bytes;
        session
    }

    fn add(&mut self, session: Session) {
        self.requests += session.requests.len();
        self.reply_bytes += session.reply_bytes;
        self.list.push(session);
    }

    fn forget_unused(&mut self, now: UnixMillis) {
        self.list.iter_mut().filter(|it| it.unused_since == 0).for_each(|it| it.unused_since = now);
        let is_old = |it: &Session| now.saturating_sub(it.unused_since) > UNUSED_LIFETIME;
        while self.list.len() >= MAX_SESSIONS || self.list.first().is_some_and(is_old) {
            self.take(0);
        }
    }

    #[cold]
    fn drop_replies(&mut self) {
        for session in self.list.iter_mut().filter(|it| it.reply_bytes > 0) {
            if self.reply_bytes > TABLE_REPLY_BYTES {
                session.requests.iter_mut().for_each(|(_, reply)| *reply = None);
                self.reply_bytes -= std::mem::take(&mut session.reply_bytes);
            }
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.list.len() * size_of::<Session>()
            + self.requests * size_of::<(Number, Option<SmallVec<[u8; 16]>>)>()
            + self.reply_bytes
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        for session in &self.list {
            out.extend_from_slice(&session.gateway.to_le_bytes());
            let Session { fence, known_since, unused_since, .. } = *session;
            [fence, known_since, unused_since].into_iter().for_each(|it| put_varint(out, it));
            write_requests(session.requests(), out);
        }
    }

    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut sessions, mut reader) = (Self::default(), Reader(bytes));
        while !reader.is_empty() {
            let mut session = Session::new(read_id(&mut reader)?, reader.varint()?);
            (session.known_since, session.unused_since) = (reader.varint()?, reader.varint()?);
            read_requests(&mut reader, |number, reply| session.remember(number, reply))?;
            sessions.add(session);
        }
        Ok(sessions)
    }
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

    fn fence(sessions: &mut Sessions, gateway: GatewayId, time: UnixMillis) {
        let event = Event::Fence { previous: 0, time };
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
        (1..=3).for_each(|gateway| fence(&mut sessions, gateway, 1));
        request(&mut sessions, 1, 2, b"+OK");
        fence(&mut sessions, 4, 2 + UNUSED_LIFETIME);
        assert_eq!([1, 2, 3, 4].map(|it| sessions.get(it).is_some()), [true, false, true, true]);
    }

    #[test]
    fn at_its_bounds_it_drops_replies_or_whole_sessions_and_never_single_numbers() {
        let mut sessions = Sessions::default();
        for (gateway, count) in (0..1_100).map(|it| (it, if it % 100 == 99 { 30_000 } else { 3 })) {
            fence(&mut sessions, gateway, 1);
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
