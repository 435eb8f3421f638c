//! The time that a partition or a connection has taken of a shard (rule I3).

use super::Nanos;
use crate::request::ClientId;

/// Usage halves in this time, which is about a second.
const HALF_LIFE_BITS: u32 = 30;
/// What one partition or connection may take of a pass before the others have had their turn.
const SLICE: Nanos = 1_000_000;
/// A connection that has used this much lately always waits for the others. It is about a twentieth
/// of the shard's time.
const HEAVY: Nanos = 64_000_000;

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    usage: Nanos,
    half_lives: u32,
    /// The last pass in which it took time, and how much.
    pass: u32,
    pass_usage: Nanos,
}

impl Account {
    #[inline]
    pub fn charge(&mut self, time: Nanos, pass: u32, now: Nanos) {
        self.usage = self.usage(now) + time;
        self.pass_usage = if self.pass == pass { self.pass_usage + time } else { time };
        (self.half_lives, self.pass) = ((now >> HALF_LIFE_BITS) as u32, pass);
    }

    #[inline]
    pub fn usage(&self, now: Nanos) -> Nanos {
        self.usage.unbounded_shr(((now >> HALF_LIFE_BITS) as u32).saturating_sub(self.half_lives))
    }

    #[inline]
    pub fn has_had_its_slice(&self, pass: u32) -> bool {
        self.pass == pass && self.pass_usage >= SLICE
    }

    #[inline]
    pub fn is_heavy(&self, now: Nanos) -> bool {
        self.usage(now) >= HEAVY
    }

    /// Usage on a scale that changes seldom, so that a queue ordered by it seldom needs sorting.
    pub fn rank(&self, now: Nanos) -> u8 {
        (self.usage(now) / SLICE + 1).ilog2() as u8
    }
}

/// Each connection's account, by port thread.
#[derive(Default)]
pub(super) struct Clients(Vec<Vec<Account>>);

impl Clients {
    #[inline]
    pub fn account(&mut self, (thread, connection): ClientId) -> &mut Account {
        fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
            if index >= items.len() {
                items.resize_with(index + 1, T::default);
            }
            &mut items[index]
        }
        grown_to(grown_to(&mut self.0, thread.into()), connection as usize)
    }
}
