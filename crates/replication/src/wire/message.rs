//! The messages, and their encodings as the bodies of parts.

use super::frame::put_part_header;
use super::{EndReason, Part, StreamId};
use crate::codec::{Body, Reader};
use crate::prefetch::prefetch_beyond;
use crate::{Epoch, Fullness, History, Incarnation, Malformed, NodeId, PartitionId, Seqno};

pub const WIRE_VERSION: u64 = 1;

const HELLO: u8 = 0x00;
const PING: u8 = 0x01;
const PONG: u8 = 0x02;
const CREDIT: u8 = 0x03;
const MEMORY: u8 = 0x04;
const TIME_QUESTION: u8 = 0x05;
const TIME_ANSWER: u8 = 0x06;
const TAKES_FRAGMENTS: u8 = 0x07;
const READING: u8 = 0x08;
const TIME_BOUND: u8 = 0x09;
const OFFER: u8 = 0x0a;
const MAP_VERSION: u8 = 0x0b;
const WINDOW: u8 = 0x0c;
const TIME_GUESS: u8 = 0x0d;
const SYNCED: u8 = 0x0e;
const HEARD: u8 = 0x0f;
const OPEN: u8 = 0x10;
const ACK: u8 = 0x11;
const CLOSE: u8 = 0x12;
const REBUILD: u8 = 0x13;
const ACCEPT: u8 = 0x20;
const END: u8 = 0x21;
const CHANGES: u8 = 0x30;
const SNAPSHOT_START: u8 = 0x31;
const SNAPSHOT_CHUNK: u8 = 0x32;
const SNAPSHOT_END: u8 = 0x33;
pub(super) const FRAGMENT: u8 = 0x34;
const TIME_PASSED: u8 = 0x40;
const QUEUES_OFFERS: u8 = 0x43;
const TAKE: u8 = 0x44;
const TIME_COLLECT: u8 = 0x48;
const TIME_COLLECTED: u8 = 0x49;

/// Who a part is for. The high bits of its kind say so, even if the kind is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Link,
    ToProducer,
    ToConsumer,
    /// To the consumer, and charged to its credit.
    Data,
}

impl Part<'_> {
    #[inline]
    pub(crate) fn has_changes(&self) -> bool {
        self.kind == CHANGES
    }

    #[inline]
    pub(crate) fn ends_snapshot(&self) -> bool {
        self.kind == SNAPSHOT_END
    }

    #[inline]
    pub fn direction(&self) -> Direction {
        match self.kind >> 4 {
            1 => Direction::ToProducer,
            2 => Direction::ToConsumer,
            3 => Direction::Data,
            _ => Direction::Link,
        }
    }
}

#[inline(always)]
pub(super) fn put_part(
    out: &mut Vec<u8>,
    kind: u8,
    partition: PartitionId,
    stream: StreamId,
    body: Body,
) {
    put_part_header(out, kind, partition, stream, body.len());
    body.put(out);
}

/// The first message in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub cluster: u128,
    pub partitions: u64,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The node that was dialed, or 0 from the side that accepted.
    pub dialed: NodeId,
    /// Rises with each connection that an incarnation dials. 0 from the side that accepted.
    pub attempt: u64,
    /// The sender's budget for data on this link, which is also its first credit limit.
    pub credit: u64,
    /// The lineage of a node that dials (N3). 0 from anyone else, who leaves it out.
    pub lineage: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkMessage {
    Hello(Hello),
    /// A hello of another version, of which nothing more can be read.
    OtherVersion(u64),
    /// A heartbeat, and a request to confirm every open stream for this round of reads.
    Ping(u64),
    Pong(u64),
    /// Raises the link's credit limit.
    Credit(u64),
    Memory(Fullness),
    /// The new size of the sender's window for the link, which was the hello's `credit` at first.
    Window(u64),
    /// The version of the sender's cluster map.
    MapVersion(u64),
    Time(TimeMessage),
    /// Sets [`TimeAnswer::guess`] in the next answer. Earlier releases skip it.
    TimeGuess(TimeGuess),
    /// The sender can put [fragments](super::Fragment) together.
    TakesFragments,
    /// An observer is still working through data whose credit it has not returned.
    Reading,
    Offer(Offer),
    /// The sender answers an offer that names its [`Transfer`], once it has room for that.
    QueuesOffers,
    /// That answer.
    Take(PartitionId, StreamId),
    /// How far the sender's log is synced.
    Synced(LogMark),
    /// The last such mark that the sender had from the receiver's node.
    Heard(LogMark),
}

/// How much of a node's log one of its processes had synced (rule F10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LogMark {
    pub incarnation: Incarnation,
    /// The bytes that were ever appended to the log of that data folder.
    pub position: u64,
}

impl LogMark {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { incarnation: reader.varint()?, position: reader.varint()? })
    }
}

/// Says that a stream is about to catch up. It is a link's message, which older nodes skip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub partition: PartitionId,
    pub stream: StreamId,
    /// The memory that the producer's copy takes.
    pub bytes: u64,
    /// Too few copies follow the log for it to commit.
    pub is_needed: bool,
    /// What follows a [`Take`](LinkMessage::Take). With `None`, a snapshot follows at once.
    pub transfer: Option<Transfer>,
}

/// How a stream is to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer {
    /// By the records that it has missed, which are committed up to this seqno.
    Records { to: Seqno },
    /// By a snapshot of about this size.
    Snapshot { bytes: u64 },
}

impl Transfer {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        match (reader.varint()?, reader.varint()?) {
            (0, to) => Ok(Self::Records { to }),
            (1, bytes) => Ok(Self::Snapshot { bytes }),
            _ => Err(Malformed),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeMessage {
    Question(TimeQuestion),
    Answer(TimeAnswer),
    /// Most members' steady clocks were not past this time.
    Bound(TimeBound),
    /// Most members had reached this time, by both of their clocks. Earlier releases skip it.
    Passed(TimeBound),
    /// Asks the peer to ask most members, and to pass on their answers.
    Collect(TimeQuestion),
    Collected(CollectedAnswer),
}

/// An answer that a peer passes on. The member's clocks were read after that peer had the question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CollectedAnswer {
    pub member: NodeId,
    /// What the member had announced by then.
    pub map_version: u64,
    /// It is no guess.
    pub answer: TimeAnswer,
}

/// Asks a node for its clocks. Only the asker makes sense of the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeQuestion {
    pub round: u64,
    pub asked_at: u64,
}

/// A node's clocks in milliseconds, read after the question arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeAnswer {
    pub question: TimeQuestion,
    pub steady: u64,
    pub wall: u64,
    /// How far cluster time is behind Unix time, by the node's map.
    pub lag: i64,
    pub guess: Option<TimeGuess>,
}

/// The steady clock was set from the wall clock at a boot, and is not yet confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeGuess {
    /// Once most members have agreed with it: how far it may be ahead of their time, and behind it.
    pub margins: Option<[u64; 2]>,
}

/// What most members' clocks showed, at some moments after the question arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBound {
    pub question: TimeQuestion,
    pub time: u64,
}

impl TimeBound {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { question: TimeQuestion::read(reader)?, time: reader.varint()? })
    }
}

impl TimeAnswer {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            question: TimeQuestion::read(reader)?,
            steady: reader.varint()?,
            wall: reader.varint()?,
            lag: reader.varint()? as i64,
            guess: None,
        })
    }

    fn numbers(&self) -> [u64; 5] {
        [self.question.round, self.question.asked_at, self.steady, self.wall, self.lag as u64]
    }
}

impl TimeQuestion {
    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { round: reader.varint()?, asked_at: reader.varint()? })
    }
}

impl LinkMessage {
    pub fn put(&self, out: &mut Vec<u8>) {
        let mut put = |kind, numbers: &[u64], rest| put_part(out, kind, 0, 0, Body(numbers, rest));
        match *self {
            Self::Hello(hello) => {
                let numbers = [
                    WIRE_VERSION,
                    hello.partitions,
                    hello.node.into(),
                    hello.incarnation,
                    hello.dialed.into(),
                    hello.attempt,
                    hello.credit,
                ];
                let mut ids = hello.cluster.to_be_bytes().to_vec();
                if hello.lineage != 0 {
                    ids.extend(hello.lineage.to_be_bytes());
                }
                put(HELLO, &numbers, &ids);
            }
            Self::OtherVersion(version) => put(HELLO, &[version], &[]),
            Self::Ping(round) => put(PING, &[round], &[]),
            Self::Pong(round) => put(PONG, &[round], &[]),
            Self::Credit(limit) => put(CREDIT, &[limit], &[]),
            Self::TakesFragments => put(TAKES_FRAGMENTS, &[], &[]),
            Self::Reading => put(READING, &[], &[]),
            Self::Offer(Offer { partition, stream, bytes, is_needed, transfer }) => {
                let transfer: &[u64] = match transfer {
                    None => &[],
                    Some(Transfer::Records { to }) => &[0, to],
                    Some(Transfer::Snapshot { bytes }) => &[1, bytes],
                };
                let fixed = [partition.into(), stream, bytes, is_needed.into()];
                put(OFFER, &[&fixed, transfer].concat(), &[]);
            }
            Self::QueuesOffers => put(QUEUES_OFFERS, &[], &[]),
            Self::Take(partition, stream) => put(TAKE, &[partition.into(), stream], &[]),
            Self::Synced(mark) => put(SYNCED, &[mark.incarnation, mark.position], &[]),
            Self::Heard(mark) => put(HEARD, &[mark.incarnation, mark.position], &[]),
            Self::Window(size) => put(WINDOW, &[size], &[]),
            Self::MapVersion(version) => put(MAP_VERSION, &[version], &[]),
            Self::Memory(fullness) => put(MEMORY, &[fullness as u64], &[]),
            Self::Time(TimeMessage::Question(TimeQuestion { round, asked_at })) => {
                put(TIME_QUESTION, &[round, asked_at], &[]);
            }
            Self::Time(TimeMessage::Answer(answer)) => put(TIME_ANSWER, &answer.numbers(), &[]),
            Self::Time(TimeMessage::Collect(TimeQuestion { round, asked_at })) => {
                put(TIME_COLLECT, &[round, asked_at], &[]);
            }
            Self::Time(TimeMessage::Collected(CollectedAnswer { member, map_version, answer })) => {
                let mut numbers = [member.into(), map_version, 0, 0, 0, 0, 0];
                numbers[2..].copy_from_slice(&answer.numbers());
                put(TIME_COLLECTED, &numbers, &[]);
            }
            Self::TimeGuess(TimeGuess { margins }) => {
                put(TIME_GUESS, margins.as_slice().as_flattened(), &[])
            }
            Self::Time(TimeMessage::Bound(TimeBound { question, time })) => {
                put(TIME_BOUND, &[question.round, question.asked_at, time], &[]);
            }
            Self::Time(TimeMessage::Passed(TimeBound { question, time })) => {
                put(TIME_PASSED, &[question.round, question.asked_at, time], &[]);
            }
        }
    }

    /// `None` for a kind that this version does not know.
    pub fn read(part: Part) -> Result<Option<Self>, Malformed> {
        let mut reader = Reader(part.body);
        let message = match part.kind {
            HELLO => match reader.varint()? {
                WIRE_VERSION => Self::Hello(Hello {
                    partitions: reader.varint()?,
                    node: reader.narrow()?,
                    incarnation: reader.varint()?,
                    dialed: reader.narrow()?,
                    attempt: reader.varint()?,
                    credit: reader.varint()?,
                    cluster: u128::from_be_bytes(reader.take(16)?.try_into().or(Err(Malformed))?),
                    lineage: match reader.rest() {
                        [] => 0,
                        id => u64::from_be_bytes(id.try_into().or(Err(Malformed))?),
                    },
                }),
                version => return Ok(Some(Self::OtherVersion(version))),
            },
            PING => Self::Ping(reader.varint()?),
            PONG => Self::Pong(reader.varint()?),
            CREDIT => Self::Credit(reader.varint()?),
            TAKES_FRAGMENTS => Self::TakesFragments,
            READING => Self::Reading,
            OFFER => Self::Offer(Offer {
                partition: reader.narrow()?,
                stream: reader.varint()?,
                bytes: reader.varint()?,
                is_needed: reader.varint()? > 0,
                transfer: (!reader.is_empty()).then(|| Transfer::read(&mut reader)).transpose()?,
            }),
            QUEUES_OFFERS => Self::QueuesOffers,
            TAKE => Self::Take(reader.narrow()?, reader.varint()?),
            SYNCED => Self::Synced(LogMark::read(&mut reader)?),
            HEARD => Self::Heard(LogMark::read(&mut reader)?),
            WINDOW => Self::Window(reader.varint()?),
            MAP_VERSION => Self::MapVersion(reader.varint()?),
            MEMORY => Self::Memory(match reader.varint()? {
                0 => Fullness::HasRoom,
                1 => Fullness::MakingRoom,
                3 => Fullness::Checkpointing,
                _ => Fullness::Full,
            }),
            TIME_QUESTION => Self::Time(TimeMessage::Question(TimeQuestion::read(&mut reader)?)),
            TIME_ANSWER => Self::Time(TimeMessage::Answer(TimeAnswer::read(&mut reader)?)),
            TIME_COLLECT => Self::Time(TimeMessage::Collect(TimeQuestion::read(&mut reader)?)),
            TIME_COLLECTED => Self::Time(TimeMessage::Collected(CollectedAnswer {
                member: reader.narrow()?,
                map_version: reader.varint()?,
                answer: TimeAnswer::read(&mut reader)?,
            })),
            TIME_GUESS if reader.is_empty() => Self::TimeGuess(TimeGuess { margins: None }),
            TIME_GUESS => {
                Self::TimeGuess(TimeGuess { margins: Some([reader.varint()?, reader.varint()?]) })
            }
            TIME_BOUND => Self::Time(TimeMessage::Bound(TimeBound::read(&mut reader)?)),
            TIME_PASSED => Self::Time(TimeMessage::Passed(TimeBound::read(&mut reader)?)),
            _ => return Ok(None),
        };
        reader.finish().map(|()| Some(message))
    }
}

/// A consumer's request for the records after the ones it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Open {
    pub epoch: Epoch,
    pub last: Seqno,
    pub commit: Seqno,
    /// The stream's first credit limit.
    pub credit: u64,
    pub history: History,
    /// The part of a snapshot that it has from earlier streams.
    pub resume: Option<Resume>,
}

/// Names a snapshot between one run of a consumer and its producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotName {
    /// The stream on which it started.
    pub stream: StreamId,
    /// How many had started on that stream before it.
    pub ordinal: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resume {
    pub snapshot: SnapshotName,
    pub chunks: u64,
}

impl Resume {
    fn put(self, out: &mut Vec<u8>) {
        let Self { snapshot: SnapshotName { stream, ordinal }, chunks } = self;
        Body(&[stream, ordinal, chunks], &[]).put(out);
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let snapshot = SnapshotName { stream: reader.varint()?, ordinal: reader.varint()? };
        Ok(Self { snapshot, chunks: reader.varint()? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToProducer {
    Open(Open),
    /// The consumer has synced up to `synced`, and raises the stream's credit limit.
    Ack {
        synced: Seqno,
        credit: u64,
    },
    /// Asks for the stream's end. The consumer already ignores the stream.
    Close(EndReason),
    /// The consumer's state has failed, so it asks for a whole snapshot.
    Rebuild,
}

impl ToProducer {
    #[inline]
    pub fn put(&self, out: &mut Vec<u8>, partition: PartitionId, stream: StreamId) {
        let mut put = |kind, body: Body| put_part(out, kind, partition, stream, body);
        match *self {
            Self::Open(Open { epoch, last, commit, credit, ref history, resume }) => {
                let mut rest = history.to_bytes();
                resume.inspect(|resume| resume.put(&mut rest));
                put(OPEN, Body(&[epoch, last, commit, credit], &rest));
            }
            Self::Ack { synced, credit } => {
                put_part(out, ACK, partition, stream, Body(&[synced, credit], &[]))
            }
            Self::Rebuild => put(REBUILD, Body(&[], &[])),
            Self::Close(reason) => put(CLOSE, Body(&[reason as u64], &[])),
        }
    }

    #[inline(always)]
    pub fn read(part: Part) -> Result<Self, Malformed> {
        let mut reader = Reader(part.body);
        let message = match part.kind {
            OPEN => Self::Open(Open {
                epoch: reader.varint()?,
                last: reader.varint()?,
                commit: reader.varint()?,
                credit: reader.varint()?,
                history: History::read(&mut reader)?,
                resume: (!reader.is_empty()).then(|| Resume::read(&mut reader)).transpose()?,
            }),
            ACK => Self::Ack { synced: reader.varint()?, credit: reader.varint()? },
            REBUILD => Self::Rebuild,
            CLOSE => Self::Close(EndReason::from_code(reader.varint()?)),
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| message)
    }

    /// Whether the part asks for a new stream, even if its body is bad.
    pub fn is_open(part: Part) -> bool {
        part.kind == OPEN
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToConsumer {
    /// `log_end` is the producer's last seqno, synced or not. Reaching it proves a copy (rule F3).
    Accept { log_end: Seqno },
    /// The stream's last message, and the answer to an open that is refused.
    /// `seqno` is 0 unless the reason is [`EndReason::Rollback`].
    End { reason: EndReason, seqno: Seqno },
}

impl ToConsumer {
    pub fn put(self, out: &mut Vec<u8>, partition: PartitionId, stream: StreamId) {
        let mut put = |kind, body: Body| put_part(out, kind, partition, stream, body);
        match self {
            Self::Accept { log_end } => put(ACCEPT, Body(&[log_end], &[])),
            Self::End { reason, seqno } => put(END, Body(&[reason as u64, seqno], &[])),
        }
    }

    pub fn read(part: Part) -> Result<Self, Malformed> {
        let mut reader = Reader(part.body);
        let message = match part.kind {
            ACCEPT => Self::Accept { log_end: reader.varint()? },
            END => Self::End {
                reason: EndReason::from_code(reader.varint()?),
                seqno: reader.varint()?,
            },
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| message)
    }
}

/// What changes a copy's log. The journal keeps these as they arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Data<'a> {
    /// The encoded records that follow `after`, which may be none, and the commit point.
    Changes {
        after: Seqno,
        commit: Seqno,
        records: &'a [u8],
    },
    /// Begins the committed state at `to`, as what changed after `since`, or whole if that is 0.
    SnapshotStart {
        since: Seqno,
        to: Seqno,
        history: History,
    },
    SnapshotChunk(&'a [u8]),
    SnapshotEnd,
}

impl<'a> Data<'a> {
    /// Passes the message's kind and body to `put`.
    #[inline(always)]
    pub(crate) fn encode(&self, put: impl FnOnce(u8, Body)) {
        match *self {
            Self::Changes { after, commit, records } => {
                put(CHANGES, Body(&[after, commit], records));
            }
            Self::SnapshotStart { since, to, ref history } => {
                put(SNAPSHOT_START, Body(&[since, to], &history.to_bytes()));
            }
            Self::SnapshotChunk(chunk) => put(SNAPSHOT_CHUNK, Body(&[], chunk)),
            Self::SnapshotEnd => put(SNAPSHOT_END, Body(&[], &[])),
        }
    }

    /// The fields of [`Self::Changes`].
    #[inline(always)]
    pub(crate) fn read_changes(body: &[u8]) -> Result<(Seqno, Seqno, &[u8]), Malformed> {
        let mut reader = Reader(body);
        Ok((reader.varint()?, reader.varint()?, reader.rest()))
    }

    #[inline]
    pub fn read(kind: u8, body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(body);
        let data = match kind {
            CHANGES => {
                let (after, commit, records) = Self::read_changes(reader.rest())?;
                Self::Changes { after, commit, records }
            }
            SNAPSHOT_START => Self::SnapshotStart {
                since: reader.varint()?,
                to: reader.varint()?,
                history: History::read(&mut reader)?,
            },
            SNAPSHOT_CHUNK => Self::SnapshotChunk(reader.rest()),
            SNAPSHOT_END => Self::SnapshotEnd,
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| data)
    }
}

/// Appends a data message, and returns its size on the wire, which is what it costs in credit.
#[inline(always)]
pub fn put_data(out: &mut Vec<u8>, partition: PartitionId, stream: StreamId, data: &Data) -> u64 {
    let start = out.len();
    data.encode(
        #[inline(always)]
        |kind, body| put_part(out, kind, partition, stream, body),
    );
    prefetch_beyond(out);
    (out.len() - start) as u64
}
