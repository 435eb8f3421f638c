//! The operator's word on which side is right, when too few members answer to outvote either.
//!
//! The clock that is behind may have been frozen, or may be the only one that has let a step pass.
//! Taking the others back to it is safe either way. Taking it forward is right only after a freeze.

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{Clocks, TOLERANCE, Time};

/// Why a node did not move its steady clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResetRefusal {
    #[error("most members do not answer it")]
    TooFewAnswer,
    #[error("the nodes agree on the time, so no clock needs a reset")]
    NotSplit,
    #[error(
        "its steady clock is neither ahead of the others nor behind its wall clock; name the node \
         that `status` says is ahead"
    )]
    NotBehind,
    #[error("its wall clock is ahead of every other node's time; set the wall clocks right first")]
    WallIsAhead,
    #[error("its clocks have moved meanwhile; run the command again")]
    Changed,
}

impl Timekeeper {
    /// How far the steady clock would go forward, or back if negative. It moves only by what was accepted,
    /// so a late or repeated request does no harm. A guess that awaits a survivor is confirmed as it is.
    pub fn reset(&mut self, clocks: Clocks, accepted: Option<Time>) -> Result<Time, ResetRefusal> {
        self.clocks = clocks;
        let distance = self.reset_distance()?;
        if let Some(accepted) = accepted {
            if accepted.abs_diff(distance) > TOLERANCE || accepted.signum() != distance.signum() {
                return Err(ResetRefusal::Changed);
            }
            let before = self.own_unix_time();
            self.estimate.own_offset += distance;
            if distance == 0 {
                (self.agreed_at, self.is_guess) = (Some(clocks.monotonic), false);
            }
            if distance < 0 {
                self.note_step_back(before);
            }
            self.ask_all();
            self.review();
        }
        Ok(distance)
    }

    pub(super) fn reset_distance(&self) -> Result<Time, ResetRefusal> {
        let (own, wall) = (self.estimate.own_offset, self.own_wall());
        let latest =
            self.readings.latest.values().map(Reading::greatest_offset).fold(own, Time::max);
        let earliest =
            self.readings.floor(self.majority(), own, Reading::greatest_offset).unwrap_or(own);
        if self.estimate.answered() == 0 {
            Err(ResetRefusal::TooFewAnswer)
        } else if self.estimate.steady_gap <= TOLERANCE {
            self.awaits_a_survivor().then_some(0).ok_or(ResetRefusal::NotSplit)
        } else if own - earliest > TOLERANCE as Time {
            Ok(earliest - own)
        } else if wall - own <= TOLERANCE as Time {
            Err(ResetRefusal::NotBehind)
        } else if wall - latest > TOLERANCE as Time {
            Err(ResetRefusal::WallIsAhead)
        } else {
            Ok(wall - own)
        }
    }
}
