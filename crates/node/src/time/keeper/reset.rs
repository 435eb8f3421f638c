//! The operator's word on which side is right, when too few members answer to outvote either.
//!
//! A steady clock that is ahead goes back to the wall clocks by itself. One that is behind them may
//! have been frozen, or may be the only one that has let a step pass. Only the operator can know.

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{Clocks, TOLERANCE, Time};

/// Why a node did not move its steady clock forward to its wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResetRefusal {
    #[error("most members do not answer it")]
    TooFewAnswer,
    #[error("the nodes agree on the time, so no clock needs a reset")]
    NotSplit,
    #[error(
        "its steady clock is not behind its wall clock; set the wall clocks right, and name the \
         node that `status` says is behind"
    )]
    NotBehind,
    #[error("its wall clock is ahead of every other node's time; set the wall clocks right first")]
    WallIsAhead,
    #[error("its clocks have moved meanwhile; run the command again")]
    Changed,
}

impl Timekeeper {
    /// How far the steady clock is behind. It moves only if that is what the operator has accepted,
    /// so a late or repeated request does no harm.
    pub fn reset(&mut self, clocks: Clocks, accepted: Option<Time>) -> Result<Time, ResetRefusal> {
        self.clocks = clocks;
        let distance = self.reset_distance()?;
        if let Some(accepted) = accepted {
            if accepted.abs_diff(distance) > TOLERANCE {
                return Err(ResetRefusal::Changed);
            }
            self.estimate.own_offset = self.own_wall();
            self.ask_all();
            self.review();
        }
        Ok(distance)
    }

    pub(super) fn reset_distance(&self) -> Result<Time, ResetRefusal> {
        let (own, wall) = (self.estimate.own_offset, self.own_wall());
        let latest =
            self.readings.latest.values().map(Reading::greatest_offset).fold(own, Time::max);
        if self.estimate.answered() == 0 {
            Err(ResetRefusal::TooFewAnswer)
        } else if self.estimate.steady_gap <= TOLERANCE {
            Err(ResetRefusal::NotSplit)
        } else if wall - own <= TOLERANCE as Time {
            Err(ResetRefusal::NotBehind)
        } else if wall - latest > TOLERANCE as Time {
            Err(ResetRefusal::WallIsAhead)
        } else {
            Ok(wall - own)
        }
    }
}
