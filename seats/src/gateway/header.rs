//! What a gateway puts before a program, and what the partition does about it (rules G1 to G3).

use std::cell::RefCell;

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{MAX_CHANGE_BYTES, Malformed};

use crate::commands::{MAX_REPLY_BYTES, encode};
use crate::table::sessions::{
    Event, GatewayId, Number, Record, Session, Sessions, read_id, read_requests, write_requests,
};
use crate::table::{Note, Table, Txn, UnixMillis};

/// The partition's own answers start with one of these, which no reply does.
const NO_SESSION: u8 = 2;
const OUT_OF_ORDER: u8 = 3;
const FENCED: u8 = 4;
const TOO_LONG: u8 = 5;

thread_local! {
    static RECORD: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub gateway: GatewayId,
    pub number: Number,
    pub floor: Number,
    /// The last fence that the gateway knows to be committed, or 0.
    pub fence: Number,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It ends all that the gateway has sent so far, and asks what became of it.
    Fence,
    Request {
        /// It runs only if this request of its client has been logged. 0 if there is none.
        after: Number,
        /// Another request names it so, and it is therefore logged even if it changes nothing.
        is_awaited: bool,
        /// It is a read that nothing depends on, so it may simply be sent again.
        is_repeatable: bool,
    },
}

impl Header {
    pub fn write(self, out: &mut Vec<u8>) {
        encode::header(out, |out| {
            out.extend_from_slice(&self.gateway.to_le_bytes());
            let back = |number| self.number - number;
            [self.number, back(self.floor), self.fence]
                .into_iter()
                .for_each(|it| put_varint(out, it));
            if let Role::Request { after, is_awaited, is_repeatable } = self.role {
                put_varint(out, after);
                out.push(u8::from(is_awaited) | u8::from(is_repeatable) << 1);
            }
        });
        if self.role == Role::Fence {
            encode::reply(&[], out);
        }
    }

    fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (gateway, number) = (read_id(&mut reader)?, reader.varint()?);
        let floor = number.checked_sub(reader.varint()?).ok_or(Malformed)?;
        let fence = reader.varint()?;
        let role = if reader.is_empty() {
            Role::Fence
        } else {
            let (after, flags) = (reader.varint()?, reader.byte()?);
            Role::Request { after, is_awaited: flags & 1 != 0, is_repeatable: flags & 2 != 0 }
        };
        Ok(Self { gateway, number, floor, fence, role })
    }

    /// The header, if its program may run. If not, this appends the answer.
    pub fn admitted(bytes: &[u8], table: &Table, reply: &mut Vec<u8>) -> Option<Self> {
        // With no note, nothing would remember the request.
        let Some(header) = Self::read(bytes).ok().filter(|_| table.writes_notes()) else {
            reply.push(NO_SESSION);
            return None;
        };
        header.admit(table.sessions(), reply).then_some(header)
    }

    fn admit(self, sessions: &Sessions, reply: &mut Vec<u8>) -> bool {
        let session = sessions.get(self.gateway);
        match (self.role, session) {
            (Role::Fence, Some(session)) if self.number <= session.fence => reply.push(NO_SESSION),
            (Role::Fence, _) => {
                reply.push(FENCED);
                if let Some(session) = session.filter(|it| it.knows_all_of(self.fence)) {
                    let asked = session.requests().filter(|it| it.0 >= self.floor);
                    write_requests(Vec::from_iter(asked).into_iter(), reply);
                }
                return true;
            }
            (Role::Request { after, .. }, Some(session)) if session.fence == self.fence => {
                if after == 0 || session.has_logged(after) {
                    return true;
                }
                reply.push(OUT_OF_ORDER);
            }
            (Role::Request { .. }, _) => reply.push(NO_SESSION),
        }
        false
    }

    /// Adds its record to the change, once its program has run.
    pub fn log(self, sessions: &Sessions, reply: &[u8], time: UnixMillis, txn: &mut Txn) {
        let change_bytes = txn.has_effects().then(|| txn.change_bytes());
        if let Some(record) = self.record(sessions, (reply, change_bytes), time) {
            RECORD.with_borrow_mut(|bytes| {
                bytes.clear();
                record.write(bytes);
                txn.add_note(Note::Session(bytes));
            });
        }
    }

    fn record<'a>(
        self,
        sessions: &Sessions,
        (reply, change_bytes): (&'a [u8], Option<usize>),
        time: UnixMillis,
    ) -> Option<Record<'a>> {
        let Self { gateway, number, floor, fence, role } = self;
        let event = match role {
            Role::Fence => Event::Fence { previous: fence, time },
            Role::Request { is_repeatable: true, .. } => return None,
            Role::Request { is_awaited, .. } => {
                let has_room = |session: &Session| {
                    let fits = |bytes| bytes + reply.len() <= MAX_CHANGE_BYTES;
                    session.has_room(reply, floor)
                        || change_bytes.is_some_and(fits) && session.has_room_for_long(reply, floor)
                };
                let kept = sessions.get(gateway).is_some_and(has_room).then_some(reply);
                // Without this record its successors are refused, until the gateway has the reply.
                if !(change_bytes.is_some() || (is_awaited && kept.is_some())) {
                    return None;
                }
                Event::Request(kept)
            }
        };
        Some(Record { gateway, number, floor, event })
    }
}

/// The longest reply that a gateway has room for (rule G6). It travels in the top bits of a call's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyLimit(u16);

impl ReplyLimit {
    /// As a node's own clients have.
    pub const NONE: Self = Self(0);
    /// What a request may bring with no memory reserved.
    pub const UNRESERVED: Self = Self(1);
    const UNIT_BYTES: usize = 8 << 10;
    const SHIFT: u32 = 21;

    pub fn at_least(bytes: usize) -> Self {
        let units = bytes.div_ceil(Self::UNIT_BYTES);
        if units < 1 << (u32::BITS - Self::SHIFT) { Self(units as u16) } else { Self::NONE }
    }

    #[inline]
    pub fn bytes(self) -> usize {
        if self == Self::NONE { MAX_REPLY_BYTES } else { usize::from(self.0) * Self::UNIT_BYTES }
    }

    #[inline]
    pub fn add_to(self, tag: u32) -> u32 {
        tag | u32::from(self.0) << Self::SHIFT
    }

    /// Undoes an evaluation whose reply, from `start` on, is past its tag's limit. Returns whether it did.
    #[inline]
    pub fn enforce(tag: u32, txn: &mut Txn, reply: &mut Vec<u8>, start: usize) -> bool {
        let (limit, length) = (Self((tag >> Self::SHIFT) as u16), reply.len() - start);
        if limit == Self::NONE || length <= limit.bytes() {
            return false;
        }
        txn.rollback();
        reply.truncate(start);
        reply.push(TOO_LONG);
        reply.extend_from_slice(&(length as u32).to_le_bytes());
        // The node reserves memory by a reply's length.
        reply.shrink_to_fit();
        true
    }
}

/// A request's number, and its reply if that was kept.
pub type Logged<'a> = (Number, Option<&'a [u8]>);

/// What a partition has said to a request that had a header.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<'a> {
    /// It is the program's reply.
    Ran,
    /// The request's fence is not the partition's.
    NoSession,
    /// The request that it had to follow is not logged.
    OutOfOrder,
    /// It was undone, since its reply of this many bytes was past its [limit](ReplyLimit).
    TooLong(u32),
    /// With the logged requests by number, or `None` if the partition may have forgotten some.
    Fenced(Option<Vec<Logged<'a>>>),
}

impl<'a> Verdict<'a> {
    #[inline]
    pub fn of(reply: &'a [u8]) -> Self {
        match reply {
            [NO_SESSION] => Self::NoSession,
            [OUT_OF_ORDER] => Self::OutOfOrder,
            &[TOO_LONG, a, b, c, d] => Self::TooLong(u32::from_le_bytes([a, b, c, d])),
            [FENCED, list @ ..] => {
                let mut logged = Vec::new();
                let read = read_requests(&mut Reader(list), |n, reply| logged.push((n, reply)));
                Self::Fenced(read.ok().map(|()| logged))
            }
            _ => Self::Ran,
        }
    }
}
