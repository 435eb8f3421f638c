//! What the clients' commands mean, written apart from the code that runs them.
//!
//! It knows nothing of time. Its caller removes the holds that are over, and gives new ones their
//! deadlines, of type `D`: exact ones in [`logged`](crate::logged), and spans in [`search`](crate::search).

use std::ops::RangeInclusive;

/// Three seats and a counter.
pub const KEYS: usize = 4;
pub const COUNTER: usize = 3;

pub trait Value: Clone + Eq {
    fn from_count(count: i64) -> Self;
    fn to_count(&self) -> i64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Item<V, D> {
    pub value: V,
    pub expires_at: Option<D>,
}

/// Keys are indexes into the state.
#[derive(Clone, Copy, Debug)]
pub enum Command<V, L> {
    Get(usize),
    Put {
        key: usize,
        value: V,
    },
    /// `SET NX`
    Hold {
        key: usize,
        value: V,
        lifetime: L,
    },
    /// `MSETEX NX` of the first two seats
    HoldPair {
        value: V,
        lifetime: L,
    },
    /// `SET IFEQ`
    Swap {
        key: usize,
        expected: V,
        value: V,
    },
    /// `DELIFEQ`
    Release {
        key: usize,
        expected: V,
    },
    Increment,
    /// Takes a string or a field, or the first member of a list or a sorted set.
    Pop(usize),
    /// Adds a member to one of those two.
    Push {
        key: usize,
        value: V,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<V> {
    Nil,
    Ok,
    Integer(i64),
    Value(V),
}

impl<V: Value, L> Command<V, L> {
    pub fn keys(&self) -> RangeInclusive<usize> {
        match *self {
            Self::Get(key)
            | Self::Put { key, .. }
            | Self::Pop(key)
            | Self::Push { key, .. }
            | Self::Hold { key, .. }
            | Self::Swap { key, .. }
            | Self::Release { key, .. } => key..=key,
            Self::HoldPair { .. } => 0..=1,
            Self::Increment => COUNTER..=COUNTER,
        }
    }

    /// The first of its keys.
    pub fn key(&self) -> usize {
        *self.keys().start()
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Get(_))
    }

    /// Whether a full node refuses it.
    pub fn may_grow(&self) -> bool {
        !matches!(self, Self::Get(_) | Self::Pop(_) | Self::Release { .. })
    }

    /// Runs it on strings or fields. See [`collections`](crate::collections) for the rest.
    pub fn run<D: Clone>(
        &self,
        state: &mut [Option<Item<V, D>>],
        deadline: impl Fn(&L) -> D,
    ) -> Reply<V> {
        let slots = &mut state[self.keys()];
        let is_free = slots.iter().all(Option::is_none);
        let current = slots[0].as_ref().map(|item| item.value.clone());
        let item = |value: &V, expires_at| Some(Item { value: value.clone(), expires_at });
        let (new, reply) = match self {
            Self::Get(_) => return current.map_or(Reply::Nil, Reply::Value),
            Self::Put { value, .. } => (item(value, None), Reply::Ok),
            Self::Pop(_) => (None, current.map_or(Reply::Nil, Reply::Value)),
            Self::Push { .. } => unreachable!("it is for a list or a sorted set"),
            Self::Hold { value, lifetime, .. } if is_free => {
                (item(value, Some(deadline(lifetime))), Reply::Ok)
            }
            Self::HoldPair { value, lifetime } if is_free => {
                (item(value, Some(deadline(lifetime))), Reply::Integer(1))
            }
            Self::Swap { expected, value, .. } if current.as_ref() == Some(expected) => {
                (item(value, None), Reply::Ok)
            }
            Self::Release { expected, .. } if current.as_ref() == Some(expected) => {
                (None, Reply::Integer(1))
            }
            Self::Hold { .. } | Self::Swap { .. } => return Reply::Nil,
            Self::HoldPair { .. } | Self::Release { .. } => return Reply::Integer(0),
            Self::Increment => {
                let count = current.map_or(0, |value| value.to_count()) + 1;
                (item(&V::from_count(count), None), Reply::Integer(count))
            }
        };
        slots.fill(new);
        reply
    }
}
