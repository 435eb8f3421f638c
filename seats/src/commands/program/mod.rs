//! The flat form in which requests cross from a port thread to a table thread.
//!
//! A gateway sends programs to the nodes, so a change of their format raises the number in its
//! greeting, and a new command goes at the end of the table. [`Step::decode`] is their only decoder,
//! so the compiler makes every reader handle every kind of step.
//!
//! ```text
//! program := [HEADER bytes(gateway's header)] [STAMP bytes(stamp)] step
//! step    := EXEC bytes(watches) confines count (length step)* | WATCH words | SCAN cursor caller words
//!          | COUNT extent | FLUSH extent cursor [start seen] | REPLY reply | TIME | ATTEMPT waiter command | command
//!          | CENSUS question is-sharded caller words
//! command := command-id key-count [seed] [slot sha bytes(body) caller [bytes(host) port]] words
//! caller  := bytes(user) [bytes(permissions)]
//! words   := bytes(word)*
//! ```
//!
//! A `length` takes four bytes. `words` and `reply` run to the end of their step. The words leave
//! out the command's name and, for a script, its source and key count. The default user has an empty
//! name, and no permissions or address follow it. A `body` is empty if an earlier step has that script.

mod stamp;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::ControlFlow;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_varint};

pub(crate) use self::stamp::{ARE_CURRENT, Stamp};
use crate::acl::Permissions;
use crate::commands::{COMMANDS, Sha, Spec};
use crate::pubsub::lister::Question;
use crate::resp::{Args, Span};

/// The first byte of a step, unless that is a command's position in [`COMMANDS`].
#[derive(Clone, Copy, Debug, strum::FromRepr)]
#[cfg_attr(test, derive(strum::EnumIter))]
#[repr(u8)]
pub(super) enum Opcode {
    Time = 240,
    Reply,
    Count,
    Scan,
    Watch,
    Exec,
    Attempt,
    Flush,
    Census,
}

/// Which of a partition's keys are counted or flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Extent {
    /// Those of the request's database.
    Database,
    Partition,
}

#[derive(Clone, Copy)]
pub(crate) enum FlushExtent {
    Every(Extent),
    /// In every database, the keys that have not changed since this committed seqno.
    UpTo(u64),
}

const MAX_CHEAP_BYTES: usize = 2 << 10;

/// No step starts with one of these.
pub(super) const HEADER: u8 = u8::MAX;
const STAMP: u8 = crate::table::standby::REQUEST - 1;

/// A gateway's [header](crate::gateway::header), if the program has one, and its step.
#[inline(always)]
pub fn split_header(program: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let (header, rest) = split_prefix(HEADER, program);
    (header, split_prefix(STAMP, rest).1)
}

#[inline(always)]
fn split_prefix(kind: u8, program: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let Some(mut reader) = program.strip_prefix(&[kind]).map(Reader) else {
        return (None, program);
    };
    reader.bytes().map_or((None, program), |prefix| (Some(prefix), reader.0))
}

/// The number of its waiter, if the program is an attempt.
#[inline]
pub(crate) fn waiter_of(program: &[u8]) -> Option<u64> {
    Reader(split_header(program).1.strip_prefix(&[Opcode::Attempt as u8])?).varint().ok()
}

/// The same program, for another waiter if it is an attempt.
pub(crate) fn renumber_attempt(program: &[u8], waiter: u64) -> Vec<u8> {
    let Some(mut reader) =
        split_header(program).1.strip_prefix(&[Opcode::Attempt as u8]).map(Reader)
    else {
        return program.to_vec();
    };
    let mut out = program[..program.len() - reader.0.len()].to_vec();
    put_varint(&mut out, waiter);
    _ = reader.varint();
    out.extend_from_slice(reader.0);
    out
}

/// Stands for the slot of a script that declares no key.
pub(super) const NO_SLOT: u16 = u16::MAX;

pub(super) enum Step<'a> {
    Command(Command<'a>),
    /// Of a blocking command, for the waiter with this number.
    Attempt(u64, Command<'a>),
    Time,
    /// A reply that the port has already made.
    Reply(&'a [u8]),
    /// One partition's part of `DBSIZE`.
    Count(Extent),
    Scan {
        cursor: u64,
        caller: Caller<'a>,
        options: Words<'a>,
    },
    /// One step of `FLUSHALL`.
    Flush {
        extent: FlushExtent,
        cursor: u64,
    },
    /// `PUBSUB`, from a gateway. Every node knows every gateway's subscribers.
    Census {
        question: Question,
        is_sharded: bool,
        caller: Caller<'a>,
        words: Words<'a>,
    },
    Watch(Words<'a>),
    Exec {
        watches: &'a [u8],
        /// Its scripts may write only the watched keys.
        confines_scripts: bool,
        steps: Steps<'a>,
    },
}

pub(super) struct Command<'a> {
    pub spec: &'static Spec,
    pub key_count: usize,
    /// Decides which elements it picks at random. A request that is evaluated again must pick the
    /// same, or it would need other blocks from the disk each time.
    pub seed: u64,
    pub script: Option<ScriptHead<'a>>,
    pub words: Words<'a>,
}

pub(super) struct ScriptHead<'a> {
    pub slot: u16,
    pub sha: Sha,
    pub body: &'a [u8],
    pub caller: Caller<'a>,
    /// A named user's host and port.
    client: (&'a [u8], u16),
}

impl<'a> ScriptHead<'a> {
    #[inline]
    fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let slot = reader.narrow()?;
        let sha = Sha(reader.take(40)?.try_into().map_err(|_| Malformed)?);
        let (body, caller) = (reader.bytes()?, decode_caller(reader)?);
        let client =
            if caller.is_some() { (reader.bytes()?, reader.narrow()?) } else { (&[][..], 0) };
        Ok(Self { slot, sha, body, caller, client })
    }

    pub fn client_address(&self) -> SocketAddr {
        let (host, port) = self.client;
        match <[u8; 16]>::try_from(host) {
            Ok(host) => (host, port).into(),
            Err(_) => (<[u8; 4]>::try_from(host).unwrap_or_default(), port).into(),
        }
    }
}

/// A named user, and what it may do.
pub(super) type Caller<'a> = Option<(&'a [u8], Permissions<'a>)>;

#[inline]
fn decode_caller<'a>(reader: &mut Reader<'a>) -> Result<Caller<'a>, Malformed> {
    Ok(match reader.bytes()? {
        [] => None,
        user => Some((user, Permissions(reader.bytes()?))),
    })
}

fn decode_extent(reader: &mut Reader) -> Result<Extent, Malformed> {
    Extent::from_repr(reader.byte()?).ok_or(Malformed)
}

impl<'a> Step<'a> {
    #[inline(always)]
    pub fn decode(step: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(split_header(step).1);
        let first = reader.byte()?;
        Ok(match Opcode::from_repr(first) {
            None => Self::Command(Command::decode(first, reader)?),
            Some(Opcode::Attempt) => {
                Self::Attempt(reader.varint()?, Command::decode(reader.byte()?, reader)?)
            }
            Some(Opcode::Time) => Self::Time,
            Some(Opcode::Reply) => Self::Reply(reader.0),
            Some(Opcode::Count) => Self::Count(decode_extent(&mut reader)?),
            Some(Opcode::Scan) => Self::Scan {
                cursor: reader.varint()?,
                caller: decode_caller(&mut reader)?,
                options: Words(reader.0),
            },
            Some(Opcode::Flush) => {
                let (extent, cursor) = (decode_extent(&mut reader)?, reader.varint()?);
                let extent = match reader.is_empty() {
                    true => FlushExtent::Every(extent),
                    false => FlushExtent::UpTo(reader.varint()?),
                };
                Self::Flush { extent, cursor }
            }
            Some(Opcode::Census) => Self::Census {
                question: Question::from_repr(reader.byte()?).ok_or(Malformed)?,
                is_sharded: reader.byte()? != 0,
                caller: decode_caller(&mut reader)?,
                words: Words(reader.0),
            },
            Some(Opcode::Watch) => Self::Watch(Words(reader.0)),
            Some(Opcode::Exec) => Self::Exec {
                watches: reader.bytes()?,
                confines_scripts: reader.byte()? != 0,
                steps: Steps { count: reader.narrow()?, bytes: reader.0 },
            },
        })
    }
}

impl<'a> Command<'a> {
    #[inline(always)]
    fn decode(id: u8, mut reader: Reader<'a>) -> Result<Self, Malformed> {
        let spec = COMMANDS.get(usize::from(id)).ok_or(Malformed)?;
        let key_count = reader.narrow()?;
        let seed = if spec.is_random { reader.varint()? } else { 0 };
        let script = match spec.script {
            None => None,
            Some(_) => Some(ScriptHead::decode(&mut reader)?),
        };
        Ok(Self { spec, key_count, seed, script, words: Words(reader.0) })
    }

    #[inline]
    pub fn keys(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let (keys, mut words) = (self.spec.info.keys, self.words.iter());
        let (all, count, landmark) = (self.words, self.key_count, OnceCell::new());
        let position = move |index| {
            keys.position((index, count), || *landmark.get_or_init(|| keys.landmark(all.iter())))
        };
        // The position in the request of the word that comes next.
        let mut next = if self.script.is_some() { position(0) } else { 1 };
        (0..count).map(position).map_while(move |position| {
            for _ in std::mem::replace(&mut next, position + 1)..position {
                words.next()?;
            }
            words.next()
        })
    }
}

/// The steps of a transaction.
#[derive(Clone, Copy)]
pub(super) struct Steps<'a> {
    count: usize,
    bytes: &'a [u8],
}

type StepLength = u32;

impl<'a> Steps<'a> {
    /// Appends the step that `encode` writes, after its length. On an error, it appends nothing.
    pub fn push<T, E>(
        out: &mut Vec<u8>,
        encode: impl FnOnce(&mut Vec<u8>) -> Result<T, E>,
    ) -> Result<T, E> {
        let field = out.len()..out.len() + size_of::<StepLength>();
        out.resize(field.end, 0);
        let value = encode(out).inspect_err(|_| out.truncate(field.start))?;
        let length = (out.len() - field.end) as StepLength;
        out[field].copy_from_slice(&length.to_le_bytes());
        Ok(value)
    }

    #[inline]
    fn encoded(self) -> impl ExactSizeIterator<Item = Result<&'a [u8], Malformed>> {
        let mut reader = Reader(self.bytes);
        (0..self.count).map(move |_| {
            let length = reader.take(size_of::<StepLength>())?.try_into().map_err(|_| Malformed)?;
            reader.take(StepLength::from_le_bytes(length) as usize)
        })
    }

    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Result<Step<'a>, Malformed>> {
        let mut bodies = BTreeMap::new();
        self.encoded().map(move |step| {
            let mut step = Step::decode(step?)?;
            if let Step::Command(Command { script: Some(script), .. }) = &mut step {
                script.body = *bodies.entry(script.sha.0).or_insert(script.body);
            }
            Ok(step)
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Words<'a>(&'a [u8]);

impl<'a> Words<'a> {
    /// Stops at a malformed word.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut reader = Reader(self.0);
        std::iter::from_fn(move || reader.bytes().ok())
    }

    /// Fills `spans` with the words' positions, so that they can be read in any order.
    #[inline]
    pub fn index<'s>(self, spans: &'s mut Vec<Span>) -> Result<Args<'s>, Malformed>
    where
        'a: 's,
    {
        spans.clear();
        let mut reader = Reader(self.0);
        while !reader.is_empty() {
            let (length, end) = (reader.bytes()?.len(), self.0.len() - reader.0.len());
            spans.push((end - length..end).into());
        }
        Ok(Args::new(self.0, spans))
    }
}

/// Whether a program is short, and has only commands that are [cheap](Spec::is_cheap).
#[inline]
pub fn is_cheap(program: &[u8]) -> bool {
    let (_, program) = split_header(program);
    let is_cheap_command = |step: &[u8]| {
        step.first().and_then(|&id| COMMANDS.get(usize::from(id))).is_some_and(|it| it.is_cheap)
    };
    program.len() <= MAX_CHEAP_BYTES
        && (is_cheap_command(program)
            || match Step::decode(program) {
                Ok(Step::Exec { steps, .. }) => {
                    steps.encoded().all(|it| it.is_ok_and(is_cheap_command))
                }
                step => matches!(step, Ok(Step::Watch(_))),
            })
}

/// Whether it may run where nothing is sold: it changes nothing, and tells no key's value. A gateway
/// would take any answer to its fence for a logged one.
#[cold]
pub fn suits_a_standby(program: &[u8]) -> bool {
    use Step::{Census, Count, Reply, Scan, Time};
    split_header(program).0.is_none()
        && matches!(
            Step::decode(program),
            Ok(Time | Reply(_) | Count(_) | Scan { .. } | Census { .. })
        )
}

/// Visits the keys that a program's reads and scripts name, whose replies a client may cache.
pub fn for_each_read_key<'a>(program: &'a [u8], mut visit: impl FnMut(&'a [u8])) {
    let mut visit_step = |step: Result<Step<'a>, Malformed>| {
        if let Ok(Step::Command(command @ Command { spec, .. })) = step
            && (spec.script.is_some() || !(spec.writes || spec.names_channel()))
        {
            command.keys().for_each(&mut visit);
        }
    };
    match Step::decode(program) {
        Ok(Step::Exec { steps, .. }) => steps.iter().for_each(visit_step),
        step => visit_step(step),
    }
}

/// Visits the keys that a program's commands name, for prefetching.
#[inline]
pub fn for_each_key<'a>(program: &'a [u8], mut visit: impl FnMut(&'a [u8]) -> ControlFlow<()>) {
    for_each_command(program, |command| command.keys().try_for_each(&mut visit));
}

/// The same, and tells whether the command brings the value that it [expects](crate::table::Txn::expect).
#[inline]
pub fn for_each_key_and_use<'a>(
    program: &'a [u8],
    mut visit: impl FnMut(&'a [u8], bool) -> ControlFlow<()>,
) {
    for_each_command(program, |command| {
        let is_expected = match command.spec.info.name {
            "set" => command.words.iter().skip(2).any(|it| it.eq_ignore_ascii_case(b"ifeq")),
            name => name == "delifeq",
        };
        command.keys().try_for_each(|key| visit(key, is_expected))
    });
}

#[inline]
fn for_each_command<'a>(program: &'a [u8], mut visit: impl FnMut(Command<'a>) -> ControlFlow<()>) {
    let mut visit_step = |step: Result<Step<'a>, Malformed>| match step {
        Ok(Step::Command(command) | Step::Attempt(_, command)) => visit(command),
        _ => ControlFlow::Continue(()),
    };
    let _ = match Step::decode(program) {
        Ok(Step::Exec { steps, .. }) => steps.iter().try_for_each(visit_step),
        step => visit_step(step),
    };
}
