//! Measures how far a standby is behind. It has all that was acknowledged by some moment once it has
//! reached the seqnos that the source's partitions gave after that moment.

use std::collections::VecDeque;
use std::time::Instant;

use braidstream_replication::Seqno;

/// While the standby is behind, later goals replace the newest.
const MAX_GOALS: usize = 16;

#[derive(Default)]
pub struct Lag {
    goals: VecDeque<(Instant, Vec<Seqno>)>,
    /// `None` for a partition that has not been copied.
    pub applied: Vec<Option<Seqno>>,
    complete: Option<Instant>,
    /// The standby has lost some of what was applied.
    pub is_void: bool,
}

impl Lag {
    pub fn add_goal(&mut self, asked_at: Instant, seqnos: Vec<Seqno>) {
        self.goals.truncate(MAX_GOALS - 1);
        self.goals.push_back((asked_at, seqnos));
    }

    /// The source may have gone back since the goals were set.
    pub fn start_again(&mut self, applied: Vec<Option<Seqno>>) {
        *self = Self { applied, ..Self::default() };
    }

    /// Withdraws every claim, until the follower has read the standby's places again.
    pub fn forget(&mut self) {
        *self = Self { applied: vec![None; self.applied.len()], is_void: true, ..Self::default() };
    }

    /// The latest such moment.
    pub fn complete(&mut self) -> Option<Instant> {
        let applied = &self.applied;
        let is_reached = |(_, goal): &mut (Instant, Vec<Seqno>)| {
            !self.is_void
                && goal.len() == applied.len()
                && goal.iter().zip(applied).all(|(&it, &own)| Some(it) <= own)
        };
        while let Some((asked_at, _)) = self.goals.pop_front_if(is_reached) {
            self.complete = Some(asked_at);
        }
        self.complete
    }
}
