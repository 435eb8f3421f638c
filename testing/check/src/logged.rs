//! Linearizability from inside: the committed log supplies the order, so no search is needed.
//!
//! Each reply must be what the [model](crate::model) gives at some committed state between the
//! request and the reply. A request that changed anything must have made the very next state, and no
//! other request may claim that one. In the end, every change must be claimed, or be an expiry, or be
//! due to one request whose outcome was unknown.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::rc::Rc;

use crate::collections::{self, FIELDS, LIST, PLACES};
use crate::model::{self, Reply};
use crate::resp;

pub type UnixMillis = u64;
pub type Command = model::Command<Value, Lifetime>;
pub type Item = model::Item<Value, UnixMillis>;
/// The model's keys, and then the [collections].
pub type State = [Option<Item>; PLACES];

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

impl model::Value for Value {
    fn from_count(count: i64) -> Self {
        count.to_string().into_bytes().into()
    }

    fn to_count(&self) -> i64 {
        str::from_utf8(&self.0).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }
}

impl Item {
    pub fn is_overdue(&self, now: UnixMillis) -> bool {
        self.expires_at.is_some_and(|last| last < now)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Lifetime {
    For(u64),
    Until(UnixMillis),
}

/// The cluster times that one request may have been evaluated by.
#[derive(Debug)]
pub struct Window {
    pub now: RangeInclusive<UnixMillis>,
    pub latest_start: UnixMillis,
    pub lags: Vec<i64>,
}

/// One choice from a [`Window`].
#[derive(Clone, Copy, Default)]
struct Times {
    /// Holds with an earlier deadline are over.
    now: UnixMillis,
    /// New holds count from this.
    start: UnixMillis,
    /// Unix time minus cluster time.
    lag: i64,
}

/// An entry of a log, which is indexed by seqno from the empty state at 0.
pub trait Record {
    /// The state after it.
    fn state(&self) -> &State;
    /// Whether a reply has been put down to it.
    fn is_claimed(&self) -> bool;
}

/// One command, or a transaction of several.
pub struct Request<'a> {
    pub commands: &'a [Command],
    pub is_stale: bool,
    /// The oldest state that it may see, and the newest that it may see or make.
    pub floor: u64,
    pub ceiling: u64,
    pub window: &'a Window,
}

/// What a request turned out to be, and the bounds that this sets on those after and before it.
#[derive(Debug, PartialEq, Eq)]
pub struct Place {
    /// It made the record at `floor`, which the caller must mark as claimed.
    pub is_change: bool,
    pub floor: u64,
    pub ceiling: u64,
}

impl Request<'_> {
    /// Finds its place in the log, given its reply in RESP.
    pub fn place(&self, reply: &[u8], log: &[impl Record]) -> Option<Place> {
        let mut candidates = self.floor as usize..=self.ceiling.min(log.len() as u64 - 1) as usize;
        // A hold whose time has passed changes nothing, and gets the same reply as one that does.
        let holds = |state: &State| self.holds_in(state).count();
        let held = candidates.clone().map(|seqno| holds(log[seqno].state())).max()?;
        // Each value is new, so writing one is a change, even where a later state already has it.
        let overwrites = self.commands.iter().any(|it| matches!(it, Command::Put { .. }));
        let mut read_at = candidates.clone().filter(|&seqno| {
            held == 0 && !overwrites && self.can([log[seqno].state(); 2], Some(reply))
        });
        if let Some(first) = read_at.next() {
            let last = read_at.next_back().unwrap_or(first);
            return Some(Place { is_change: false, floor: first as u64, ceiling: last as u64 });
        }
        candidates.next();
        let seqno = candidates.find(|&seqno| {
            let (before, after) = (log[seqno - 1].state(), log[seqno].state());
            !log[seqno].is_claimed()
                && holds(after) == held
                && self.can([before, after], Some(reply))
        })? as u64;
        Some(Place { is_change: true, floor: seqno, ceiling: seqno - 1 })
    }

    /// Whether it can have made the record at `seqno`, whatever its reply.
    pub fn may_have_made(&self, seqno: usize, log: &[impl Record]) -> bool {
        self.floor < seqno as u64 && self.can([log[seqno - 1].state(), log[seqno].state()], None)
    }

    /// Whether, at some time in its window, it turns `before` into `after`, with this reply.
    fn can(&self, [before, after]: [&State; 2], reply: Option<&[u8]>) -> bool {
        let passes = |times| {
            let (state, expected) = self.run(before, times);
            state == *after && reply.is_none_or(|reply| reply == expected)
        };
        // A stale read uses no clock, and at time 0 nothing is overdue.
        if self.is_stale {
            return passes(Times::default());
        }
        let start = self.holds_in(after).find_map(|hold| match hold {
            (Lifetime::For(millis), deadline) => Some(deadline - millis),
            (Lifetime::Until(_), _) => None,
        });
        let Window { now: nows, latest_start, lags } = self.window;
        lags.iter().any(|&lag| {
            (std::iter::once(*nows.start()).chain(self.turning_points(before, lag)))
                .filter(|now| nows.contains(now))
                .map(|now| Times { now, start: start.unwrap_or(now), lag })
                .filter(|times| (times.now..=*latest_start).contains(&times.start))
                .any(&passes)
        })
    }

    /// The state after it, and its reply.
    fn run(&self, state: &State, times: Times) -> (State, Vec<u8>) {
        let (mut state, mut out) = (state.clone(), Vec::new());
        if self.commands.len() > 1 {
            resp::array(self.commands.len(), &mut out);
        }
        let deadline = |lifetime: &Lifetime| match *lifetime {
            Lifetime::For(millis) => times.start + millis,
            Lifetime::Until(time) => time.saturating_sub_signed(times.lag),
        };
        for command in self.commands {
            if command.key() >= LIST {
                collections::run(command, &mut state[command.key()], &mut out);
                continue;
            }
            collections::expire_hash(command, &mut state, times.now);
            remove_overdue(&mut state[command.keys()], times.now);
            let reply = command.run(&mut state, deadline);
            // A hold whose time has already come is granted, and not stored.
            if matches!(reply, Reply::Ok | Reply::Integer(1)) {
                remove_overdue(&mut state[command.keys()], times.now + 1);
            }
            collections::expire_hash(command, &mut state, times.now);
            match FIELDS.contains(&command.key()) {
                true => collections::reply_for_field(command, reply, &mut out),
                false => resp::reply(reply, &mut out),
            }
        }
        (state, out)
    }

    /// The times at which it could act otherwise than just before.
    fn turning_points(&self, before: &State, lag: i64) -> impl Iterator<Item = UnixMillis> {
        let expiries = before.iter().flatten().filter_map(|item| Some(item.expires_at? + 1));
        expiries.chain(self.holds().filter_map(move |(.., lifetime)| match lifetime {
            Lifetime::Until(time) => Some(time.saturating_sub_signed(lag)),
            Lifetime::For(_) => None,
        }))
    }

    /// Each of its holds that is in `state`, with its deadline.
    fn holds_in(&self, state: &State) -> impl Iterator<Item = (Lifetime, UnixMillis)> {
        self.holds().filter_map(|(key, value, lifetime)| {
            Some((lifetime, state[key].as_ref().filter(|it| it.value == *value)?.expires_at?))
        })
    }

    /// Each with its first key.
    fn holds(&self) -> impl Iterator<Item = (usize, &Value, Lifetime)> {
        self.commands.iter().filter_map(|command| match command {
            Command::Hold { value, lifetime, .. } | Command::HoldPair { value, lifetime } => {
                Some((command.key(), value, *lifetime))
            }
            _ => None,
        })
    }
}

fn remove_overdue(slots: &mut [Option<Item>], now: UnixMillis) {
    slots.iter_mut().for_each(|slot| drop(slot.take_if(|item| item.is_overdue(now))));
}

/// Whether the change only deletes keys that were overdue by `time`.
pub fn is_expiry([before, after]: [&State; 2], time: UnixMillis) -> bool {
    before.iter().zip(after).all(|pair| match pair {
        (Some(old), None) => old.is_overdue(time),
        (old, new) => old == new,
    })
}

/// Gives each change a request of its own, out of those that could have made it.
#[derive(Default)]
pub struct Causes {
    /// For each change.
    candidates: Vec<Vec<u32>>,
    /// The change that each request is put down for.
    taken: BTreeMap<u32, usize>,
}

impl Causes {
    /// Takes the numbers of a change's possible causes. Returns whether one is left for it.
    pub fn add(&mut self, candidates: Vec<u32>) -> bool {
        self.candidates.push(candidates);
        self.assign(self.candidates.len() - 1, &mut BTreeSet::new())
    }

    /// How many requests have made a change.
    pub fn count(&self) -> usize {
        self.taken.len()
    }

    /// A request that is taken can be had if its change can do with another.
    fn assign(&mut self, change: usize, tried: &mut BTreeSet<u32>) -> bool {
        let free = self.candidates[change].clone().into_iter().find(|&request| {
            tried.insert(request)
                && self.taken.get(&request).copied().is_none_or(|other| self.assign(other, tried))
        });
        self.taken.extend(free.map(|request| (request, change)));
        free.is_some()
    }
}
