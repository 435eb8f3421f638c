//! Shares a shard's time among kinds of work (rule I3).
//!
//! A connection's requests go in the lane that suits their recent cost. Within a lane they are then
//! alike enough to take turns by count, and only the few lanes need to be shared by time.

use super::Nanos;
use crate::request::ClientId;

const QUICK: Nanos = 100_000;
const COSTLY: Nanos = 10 * QUICK;
/// A longer job has been left to its own thread, and takes no more of the shard.
const MAX_CHARGE: Nanos = 10 * COSTLY;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Quick,
    Middling,
    /// Connections of which nothing is known. A crowd of them may be costly.
    New,
    /// The node's tasks, expiry and compaction.
    Upkeep,
    Costly,
}

impl Lane {
    /// In the order that breaks a tie.
    pub const ALL: [Self; 5] = [Self::Quick, Self::Middling, Self::New, Self::Upkeep, Self::Costly];

    /// It starts no job while this many slow ones have threads of their own, so that those leave
    /// the cores to the rest of the node (rule P4).
    pub fn max_running(self) -> usize {
        match self {
            Self::Costly => 1,
            Self::New => 2,
            Self::Quick | Self::Middling => 8,
            Self::Upkeep => usize::MAX,
        }
    }
}

#[derive(Default)]
pub(super) struct Lanes {
    used: [Nanos; Lane::ALL.len()],
    /// What each connection's requests have lately cost, by port thread. 0 if it has had none.
    costs: Vec<Vec<Nanos>>,
}

impl Lanes {
    #[inline]
    pub fn lane_of(&self, (thread, connection): ClientId) -> Lane {
        let costs = self.costs.get(usize::from(thread));
        match costs.and_then(|costs| costs.get(connection as usize)) {
            None | Some(0) => Lane::New,
            Some(..QUICK) => Lane::Quick,
            Some(..COSTLY) => Lane::Middling,
            Some(_) => Lane::Costly,
        }
    }

    /// The least used first.
    pub fn in_turn(&self) -> [Lane; Lane::ALL.len()] {
        let mut lanes = Lane::ALL;
        lanes.sort_by_key(|&lane| self.used[lane as usize]);
        lanes
    }

    /// Those that were passed over had nothing to do, and save up no time.
    pub fn note_chosen(&mut self, lane: Lane) {
        let floor = self.used[lane as usize];
        self.used.iter_mut().for_each(|used| *used = floor.max(*used));
    }

    /// Nobody waits for upkeep, so it gets half a share.
    #[inline]
    pub fn charge(&mut self, lane: Lane, time: Nanos) {
        self.used[lane as usize] += time.clamp(1, MAX_CHARGE) << u8::from(lane == Lane::Upkeep);
    }

    #[inline]
    pub fn note_cost(&mut self, (thread, connection): ClientId, time: Nanos) {
        fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
            if index >= items.len() {
                items.resize_with(index + 1, T::default);
            }
            &mut items[index]
        }
        let cost = grown_to(grown_to(&mut self.costs, thread.into()), connection as usize);
        *cost = time.clamp(1, MAX_CHARGE).max(*cost / 2);
    }
}
