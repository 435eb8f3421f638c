//! The protocol between a gateway and a node.
//!
//! The gateway connects to the client port, logs in as an admin, and sends `BRAID` [`GREETING`]. After
//! the node's `+OK` both send frames: four bytes of length, little-endian, a kind, and its fields.
//! The node's first is a welcome.

use braidstream_config::{DefaultWatchMode, Passwords, Secret};
use braidstream_net::{ClientAccess, ClientCredentials};
use braidstream_node::Refusal;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{Malformed, Millis, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::blocking::Terms;
use crate::gateway::chart::Chart;
use crate::gateway::{Call, CallId};
use crate::pubsub::Kind;

/// Raise the number with any change to these frames, or to the format of programs. A command that
/// is added at the end of the table is none.
pub const GREETING: &str = "gateway 5";
/// A gateway of 0.8.0. It is served, and sent nothing that it cannot read.
pub const OLD_GREETING: &str = "gateway 4";
pub const LENGTH_BYTES: usize = 4;
/// More than any request or reply.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

const ALIVE: u8 = 0;
const CALL: u8 = 1;
const MESSAGES: u8 = 2;
const ANSWER: u8 = 3;
const WELCOME: u8 = 4;
const CHART: u8 = 5;
const LOGINS: u8 = 6;
const WAKE: u8 = 7;
const LEAVE: u8 = 8;
const LISTEN: u8 = 9;
const ECHO: u8 = 10;
const MAIL: u8 = 11;
const PING: u8 = 12;
const LOCAL_MESSAGES: u8 = 13;
const INVALIDATE: u8 = 14;
const CLOSURE: u8 = 15;
const GOODBYE: u8 = 16;
const BEHIND: u8 = 17;
const FLUSH: u8 = 18;
const OFFER: u8 = 19;
const PASSWORD: u8 = 20;

/// A call's flags. A gateway of 0.8.0 sets only the first.
const MAY_WRITE: u8 = 1;
const IS_LAST: u8 = 2;
const ONLY_LOOKS: u8 = 4;

/// An answer's code is its refusal's position here plus 1. Any other is sent as the first.
const REFUSALS: [Refusal; 11] = [
    Refusal::Unavailable,
    Refusal::Ambiguous,
    Refusal::TimeInDoubt,
    Refusal::Overloaded,
    Refusal::TooLarge,
    Refusal::ReadsTooMuch,
    Refusal::Panicked,
    Refusal::CopyFailed,
    Refusal::Standby,
    Refusal::Torn,
    Refusal::Full,
];

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub node: NodeId,
    /// A program names its command by its position in this.
    pub commands: Vec<String>,
    pub watch: DefaultWatchMode,
    pub logins: Logins,
    pub version: u64,
    pub chart: Chart,
}

/// The node's passwords, which the gateway asks of its own clients.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logins([Option<Vec<Secret>>; 2]);

impl Logins {
    pub fn of(access: &ClientAccess) -> Self {
        Self(access.passwords().map(|list| list.map(|it| it.0)))
    }

    pub fn apply_to(&self, credentials: &mut ClientCredentials) {
        [credentials.password, credentials.admin_password] =
            self.0.clone().map(|list| list.map(Passwords));
    }
}

pub enum Frame<'a> {
    /// Either side sends it when it has nothing else.
    Alive,
    /// To a node. The body is a program, with its header.
    Call {
        id: CallId,
        client: u32,
        may_write: bool,
        /// If it is an attempt.
        terms: Terms,
        tag: u32,
        body: &'a [u8],
    },
    /// To a node, for all subscribers. Empty if some were lost.
    Messages(&'a [u8]),
    /// From a gateway of 0.8.0, to a node: sharded messages for its own subscribers alone.
    LocalMessages(&'a [u8]),
    /// To a gateway, in any order.
    Answer(CallId, Result<&'a [u8], Refusal>),
    Welcome(&'a [u8]),
    /// With its map's version. It comes before any answer that relies on that map.
    Chart(u64, &'a [u8]),
    Logins(&'a [u8]),
    /// To a node: the link counts as logged in with this from now on, if it is an admin password.
    Password(&'a [u8]),
    Wake(Wake),
    /// To a node: it will send none.
    Leave(u64),
    /// To a node, how many clients have this topic. From one, with 0, that it refuses the topic.
    Listen(Kind, &'a [u8], usize),
    /// A node sends it back.
    Echo(u64),
    /// A node sends it back behind the events of all that it had staged.
    Flush(u64),
    /// To a gateway, from its mailbox. Empty if some was lost, which ends all its subscriptions there.
    Mail(&'a [u8]),
    /// With the gateway's time. A node sends it back, behind the last chart that it has.
    Ping(Millis),
    /// To a gateway: keys that its tracked calls have read. Empty for all of them.
    Invalidate(&'a [u8]),
    /// To a gateway, before a [`Refusal::Standby`]: the words for it.
    Closure(&'a str),
    /// To a gateway that publishes here: whether the other nodes take messages slower than they come.
    Behind(bool),
    /// Its sender is stopping, and has passed on every reply and message. The other side closes the link.
    Goodbye,
}

impl<'a> Frame<'a> {
    /// It takes what follows the length.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        Ok(match reader.byte()? {
            ALIVE => Self::Alive,
            CALL => {
                let (id, client, flags) = (read_id(&mut reader)?, reader.narrow()?, reader.byte()?);
                let [may_write, is_last, only_looks] =
                    [MAY_WRITE, IS_LAST, ONLY_LOOKS].map(|it| flags & it != 0);
                let (terms, tag) = (Terms { is_last, only_looks }, reader.narrow()?);
                Self::Call { id, client, may_write, terms, tag, body: reader.0 }
            }
            GOODBYE => Self::Goodbye,
            MESSAGES => Self::Messages(reader.0),
            LOCAL_MESSAGES => Self::LocalMessages(reader.0),
            ANSWER => Self::Answer(
                read_id(&mut reader)?,
                match reader.byte()? {
                    0 => Ok(reader.0),
                    code => Err(*REFUSALS.get(usize::from(code) - 1).ok_or(Malformed)?),
                },
            ),
            WELCOME => Self::Welcome(reader.0),
            CHART => Self::Chart(reader.varint()?, reader.0),
            LOGINS => Self::Logins(reader.0),
            PASSWORD => Self::Password(reader.0),
            WAKE => Self::Wake(Wake { waiter: reader.varint()?, may_take: false }),
            OFFER => Self::Wake(Wake { waiter: reader.varint()?, may_take: true }),
            LEAVE => Self::Leave(reader.varint()?),
            LISTEN => {
                let kind = *Kind::ALL.get(usize::from(reader.byte()?)).ok_or(Malformed)?;
                Self::Listen(kind, reader.bytes()?, reader.narrow::<u32>()? as usize)
            }
            ECHO => Self::Echo(reader.varint()?),
            FLUSH => Self::Flush(reader.varint()?),
            MAIL => Self::Mail(reader.0),
            INVALIDATE => Self::Invalidate(reader.0),
            CLOSURE => Self::Closure(str::from_utf8(reader.0).map_err(|_| Malformed)?),
            BEHIND => Self::Behind(reader.byte()? != 0),
            PING => Self::Ping(reader.varint()?),
            _ => return Err(Malformed),
        })
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

pub fn put_alive(out: &mut Vec<u8>) {
    put_frame(out, ALIVE, |_| {});
}

pub fn put_call(out: &mut Vec<u8>, call: Call, terms: Terms) {
    let flag = |is_set, bit| if is_set { bit } else { 0 };
    put_frame(out, CALL, |out| {
        put_id(out, call.id);
        put_varint(out, call.client.into());
        out.push(
            flag(call.may_write, MAY_WRITE)
                | flag(terms.is_last, IS_LAST)
                | flag(terms.only_looks, ONLY_LOOKS),
        );
        put_varint(out, call.tag.into());
        call.write_body(out);
    });
}

pub fn put_messages(out: &mut Vec<u8>, messages: &[u8]) {
    put_frame(out, MESSAGES, |out| out.extend_from_slice(messages));
}

pub fn put_behind(out: &mut Vec<u8>, is_behind: bool) {
    put_frame(out, BEHIND, |out| out.push(is_behind.into()));
}

pub fn put_answer(out: &mut Vec<u8>, id: CallId, outcome: Result<&[u8], Refusal>) {
    let code = |refusal: Refusal| {
        let stand_in = if refusal.invites_resend() { 0 } else { 1 };
        1 + REFUSALS.iter().position(|it| *it == refusal).unwrap_or(stand_in) as u8
    };
    put_frame(out, ANSWER, |out| {
        put_id(out, id);
        out.push(outcome.err().map_or(0, code));
        out.extend_from_slice(outcome.unwrap_or_default());
    });
}

pub fn put_welcome(out: &mut Vec<u8>, welcome: &Welcome) {
    put_frame(out, WELCOME, |out| put_value(out, welcome));
}

pub fn put_chart(out: &mut Vec<u8>, version: u64, chart: &Chart) {
    put_frame(out, CHART, |out| {
        put_varint(out, version);
        put_value(out, chart);
    });
}

pub fn put_logins(out: &mut Vec<u8>, logins: &Logins) {
    put_frame(out, LOGINS, |out| put_value(out, logins));
}

pub fn put_password(out: &mut Vec<u8>, Secret(password): &Secret) {
    put_frame(out, PASSWORD, |out| out.extend_from_slice(password.as_bytes()));
}

/// To a gateway: the waiter with this number should send another attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wake {
    pub waiter: u64,
    /// The node has seen something for it. Otherwise that attempt [only looks](Terms::only_looks).
    pub may_take: bool,
}

pub fn put_wake(out: &mut Vec<u8>, Wake { waiter, may_take }: Wake) {
    put_frame(out, if may_take { OFFER } else { WAKE }, |out| put_varint(out, waiter));
}

pub fn put_leave(out: &mut Vec<u8>, waiter: u64) {
    put_frame(out, LEAVE, |out| put_varint(out, waiter));
}

pub fn put_listen(out: &mut Vec<u8>, kind: Kind, name: &[u8], clients: usize) {
    put_frame(out, LISTEN, |out| {
        out.push(kind as u8);
        put_bytes(out, name);
        put_varint(out, clients as u64);
    });
}

pub fn put_echo(out: &mut Vec<u8>, round: u64) {
    put_frame(out, ECHO, |out| put_varint(out, round));
}

pub fn put_flush(out: &mut Vec<u8>, round: u64) {
    put_frame(out, FLUSH, |out| put_varint(out, round));
}

pub fn put_mail(out: &mut Vec<u8>, mail: &[u8]) {
    put_frame(out, MAIL, |out| out.extend_from_slice(mail));
}

pub fn put_ping(out: &mut Vec<u8>, sent_at: Millis) {
    put_frame(out, PING, |out| put_varint(out, sent_at));
}

pub fn put_invalidate(out: &mut Vec<u8>, keys: &[u8]) {
    put_frame(out, INVALIDATE, |out| out.extend_from_slice(keys));
}

pub fn put_goodbye(out: &mut Vec<u8>) {
    put_frame(out, GOODBYE, |_| {});
}

pub fn put_closure(out: &mut Vec<u8>, words: &str) {
    put_frame(out, CLOSURE, |out| out.extend_from_slice(words.as_bytes()));
}

#[inline]
fn put_frame(out: &mut Vec<u8>, kind: u8, put_fields: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len() + LENGTH_BYTES;
    out.extend_from_slice(&[0, 0, 0, 0, kind]);
    put_fields(out);
    let length = (out.len() - start) as u32;
    out[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

fn put_value(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("it has no part that can fail");
}

fn put_id(out: &mut Vec<u8>, id: CallId) {
    put_varint(out, id.partition.map_or(0, |it| u64::from(it) + 1));
    put_varint(out, id.number);
}

fn read_id(reader: &mut Reader) -> Result<CallId, Malformed> {
    Ok(CallId { partition: reader.narrow::<u16>()?.checked_sub(1), number: reader.varint()? })
}
