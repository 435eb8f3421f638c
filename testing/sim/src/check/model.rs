//! What the clients' commands mean, written apart from the code that runs them.

use std::fmt;
use std::rc::Rc;

use anyhow::{Result, ensure};
use braidstream_log::FakeDisk;
use braidstream_seats::resp::{Protocol, parse_reply, write};
use braidstream_seats::table::{Effect, Entry, Scratch, Table, UnixMillis, decode_change};

use super::collections::{self, COLLECTION_KEYS, FIELDS, LIST, PLACES};

/// Every partition has these keys: three seats and a counter.
pub const KEYS: [&str; 4] = ["{k}a", "{k}b", "{k}c", "{k}n"];
pub const COUNTER: usize = 3;
/// A key counts as its value, its name and about 50 bytes. See docs/memory.md.
const BYTES_PER_KEY: u64 = 64;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub Rc<[u8]>);

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0[..self.0.len().min(8)].escape_ascii())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub value: Value,
    pub expires_at: Option<UnixMillis>,
}

impl Item {
    pub fn is_overdue(&self, now: UnixMillis) -> bool {
        self.expires_at.is_some_and(|last| last < now)
    }
}

/// The [`KEYS`], and then the [collections].
pub type State = [Option<Item>; PLACES];

#[derive(Clone, Copy, Debug)]
pub enum Lifetime {
    For(u64),
    Until(UnixMillis),
}

/// The cluster times that a request goes by.
#[derive(Clone, Copy, Default)]
pub struct Times {
    /// Holds with an earlier deadline are over.
    pub now: UnixMillis,
    /// New holds count from this.
    pub start: UnixMillis,
    /// Unix time minus cluster time.
    pub lag: i64,
}

/// Keys are places in the [`State`].
#[derive(Clone, Debug)]
pub enum Command {
    Get(usize),
    Put {
        key: usize,
        value: Value,
    },
    Hold {
        key: usize,
        value: Value,
        lifetime: Lifetime,
    },
    Swap {
        key: usize,
        expected: Value,
        value: Value,
    },
    Release {
        key: usize,
        expected: Value,
    },
    Increment,
    /// Adds a member to the list or the sorted set.
    Push {
        key: usize,
        value: Value,
    },
    /// Takes the first member of one of those, or a field.
    Pop(usize),
}

impl Command {
    pub fn key(&self) -> usize {
        match *self {
            Self::Get(key)
            | Self::Pop(key)
            | Self::Push { key, .. }
            | Self::Put { key, .. }
            | Self::Hold { key, .. }
            | Self::Swap { key, .. }
            | Self::Release { key, .. } => key,
            Self::Increment => COUNTER,
        }
    }

    /// Whether a full node refuses it.
    pub fn may_grow(&self) -> bool {
        !matches!(self, Self::Get(_) | Self::Release { .. } | Self::Pop(_))
    }

    pub fn words(&self) -> Vec<Vec<u8>> {
        let Some(key) = KEYS.get(self.key()).map(|key| key.as_bytes()) else {
            return collections::words(self);
        };
        let own = |words: &[&[u8]]| words.iter().map(|word| word.to_vec()).collect();
        match self {
            Self::Get(_) => own(&[b"GET", key]),
            Self::Put { value, .. } => own(&[b"SET", key, &value.0]),
            Self::Hold { value, lifetime, .. } => {
                let (unit, amount) = match lifetime {
                    Lifetime::For(millis) => ("PX", millis),
                    Lifetime::Until(time) => ("PXAT", time),
                };
                own(&[b"SET", key, &value.0, b"NX", unit.as_bytes(), amount.to_string().as_bytes()])
            }
            Self::Swap { expected, value, .. } => {
                own(&[b"SET", key, &value.0, b"IFEQ", &expected.0])
            }
            Self::Release { expected, .. } => own(&[b"DELIFEQ", key, &expected.0]),
            Self::Increment => own(&[b"INCR", key]),
            Self::Push { .. } | Self::Pop(_) => unreachable!("{self:?} is for collections"),
        }
    }

    fn run(&self, state: &mut State, times: Times, reply: &mut Vec<u8>) {
        let (slot, is_field) = (&mut state[self.key()], FIELDS.contains(&self.key()));
        if self.key() >= LIST {
            return collections::run(self, slot, reply);
        }
        slot.take_if(|item| item.is_overdue(times.now));
        let current = slot.as_ref().map(|item| item.value.clone());
        let mut set = |value: &Value, expires_at| {
            *slot = Some(Item { value: value.clone(), expires_at });
        };
        match (self, current) {
            (Self::Get(_), Some(Value(bytes))) => {
                reply.extend_from_slice(format!("${}\r\n", bytes.len()).as_bytes());
                reply.extend_from_slice(&bytes);
            }
            (Self::Put { value, .. }, _) => {
                set(value, None);
                reply.extend(b"+OK");
            }
            (Self::Hold { value, lifetime, .. }, None) => {
                let deadline = match lifetime {
                    Lifetime::For(millis) => times.start + millis,
                    Lifetime::Until(time) => time.saturating_sub_signed(times.lag),
                };
                if deadline > times.now {
                    set(value, Some(deadline));
                }
                reply.extend(if is_field { &b":1"[..] } else { b"+OK" });
            }
            (Self::Hold { .. }, _) if is_field => reply.extend(b":0"),
            (Self::Pop(_), current) => {
                *slot = None;
                write::array(reply, 1);
                return write::bulk_or_null(
                    reply,
                    Protocol::Resp2,
                    current.as_ref().map(|it| &*it.0),
                );
            }
            (Self::Push { .. }, _) => unreachable!("{self:?} is for a list or a sorted set"),
            (Self::Swap { expected, value, .. }, Some(current)) if current == *expected => {
                set(value, None);
                reply.extend(b"+OK");
            }
            (Self::Get(_) | Self::Hold { .. } | Self::Swap { .. }, _) => reply.extend(b"$-1"),
            (Self::Release { expected, .. }, _) => {
                let released = slot.take_if(|item| item.value == *expected);
                reply.extend(if released.is_some() { b":1" } else { b":0" });
            }
            (Self::Increment, current) => {
                let count =
                    current.and_then(|value| braidstream_seats::resp::parse_integer(&value.0));
                let count = (count.unwrap_or(0) + 1).to_string().into_bytes();
                reply.push(b':');
                reply.extend_from_slice(&count);
                set(&count.into(), None);
            }
        }
        reply.extend(b"\r\n");
    }
}

/// The state after one command or transaction, and its reply.
pub fn run(commands: &[Command], state: &State, times: Times) -> (State, Vec<u8>) {
    let (mut state, mut reply) = (state.clone(), Vec::new());
    if commands.len() > 1 {
        reply.extend_from_slice(format!("*{}\r\n", commands.len()).as_bytes());
    }
    for command in commands {
        collections::expire_hash(command, &mut state, times.now);
        command.run(&mut state, times, &mut reply);
        collections::expire_hash(command, &mut state, times.now);
    }
    (state, reply)
}

pub fn is_out_of_memory(reply: &[u8]) -> bool {
    reply.starts_with(b"-OOM ")
        || reply.starts_with(b"-EXECABORT Transaction discarded because of: OOM ")
}

pub fn memory_bytes(state: &State) -> u64 {
    state.iter().flatten().map(|item| item.value.0.len() as u64 + BYTES_PER_KEY).sum()
}

/// Those of the commands that are holds, and that this reply has granted.
pub fn granted_holds<'a>(commands: &'a [Command], reply: &[u8]) -> Vec<&'a Command> {
    let (reply, _) = parse_reply(reply).ok().flatten().expect("the model gave that reply");
    let replies = reply.as_array().filter(|_| commands.len() > 1);
    let granted = commands.iter().zip(replies.unwrap_or(std::slice::from_ref(&reply))).filter(
        |(command, reply)| {
            matches!(command, Command::Hold { .. })
                && (reply.as_str() == Some("OK") || reply.as_integer() == Some(1))
        },
    );
    granted.map(|(command, _)| command).collect()
}

/// The times at which `commands` could act otherwise than just before.
pub fn turning_points<'a>(
    commands: &'a [Command],
    before: &'a State,
    lag: i64,
) -> impl Iterator<Item = UnixMillis> {
    let expiries = before.iter().flatten().filter_map(|item| Some(item.expires_at? + 1));
    expiries.chain(commands.iter().filter_map(move |command| match command {
        Command::Hold { lifetime: Lifetime::Until(time), .. } => {
            Some(time.saturating_sub_signed(lag))
        }
        _ => None,
    }))
}

/// Each of the holds of `commands` that is in `state`, with its deadline.
pub fn holds_in<'a>(
    commands: &'a [Command],
    state: &'a State,
) -> impl Iterator<Item = (Lifetime, UnixMillis)> {
    commands.iter().filter_map(|command| {
        let Command::Hold { key, value, lifetime } = command else { return None };
        Some((*lifetime, state[*key].as_ref().filter(|it| it.value == *value)?.expires_at?))
    })
}

fn item_of(entry: Entry) -> Option<Item> {
    let braidstream_seats::table::Value::String(bytes) = entry.value else { return None };
    Some(Item { value: Value(bytes.into()), expires_at: entry.expires_at })
}

/// Applies it to the strings. Returns whether it changes a collection too.
pub fn apply_change(state: &mut State, change: &[u8]) -> Result<bool> {
    let (mut is_expected, mut has_collection) = (true, false);
    decode_change(change, |effect| {
        match (KEYS.iter().position(|key| Some(key.as_bytes()) == effect.key()), effect) {
            (Some(key), Effect::Put { entry, .. }) => state[key] = item_of(entry),
            (Some(key), Effect::Delete { .. }) => state[key] = None,
            _ if COLLECTION_KEYS.iter().any(|key| Some(key.as_bytes()) == effect.key()) => {
                has_collection = true
            }
            _ => is_expected = false,
        }
    })?;
    ensure!(is_expected, "a change has an effect that no client asked for");
    Ok(has_collection)
}

pub fn check_table(table: &Table, expected: &State, disk: &FakeDisk) -> Result<()> {
    if !table.is_cold() {
        return check_keys(table, expected);
    }
    // The table itself would keep the blocks, and spare its next job the reads.
    let mut copy = braidstream_replication::State::fork(table);
    let verdict = check_keys(&copy, expected);
    let has_failed = copy.reads().is_some_and(|reads| reads.has_failed());
    ensure!(!has_failed || disk.has_read_corruption(), "an intact block is unreadable");
    if has_failed { Ok(()) } else { verdict }
}

fn check_keys(table: &Table, expected: &State) -> Result<()> {
    let mut scratch = Scratch::default();
    let mut reader = table.begin_stale(0, &mut scratch);
    for (key, item) in KEYS.iter().zip(expected) {
        let entry = item.as_ref().map(|Item { value, expires_at }| Entry {
            value: braidstream_seats::table::Value::String(&value.0),
            expires_at: *expires_at,
        });
        let found = reader.get(key.as_bytes());
        ensure!(found == entry, "{key} is {:?}, not {item:?}", found.and_then(item_of));
    }
    collections::check(table, expected)
}
