//! What a node makes of the members' clocks. Free of I/O.

use super::round::{Bounds, Round};
use super::{MILLISECOND, Nanos};

/// A wall clock further than this from cluster time is reported.
pub const MAX_SKEW: Nanos = 500 * MILLISECOND;
/// The most by which a hold may end early or late.
const TOLERANCE: Nanos = 100 * MILLISECOND;
/// Cluster time closes on the wall clocks by one part in this many: 60 ms in a ten-minute hold.
const SLEW_DIVISOR: Nanos = 10_000;
/// After a pause, the others have done the slewing, and the node follows them.
const MAX_SLEWED_INTERVAL: Nanos = 2_000 * MILLISECOND;
/// Nodes slew at different moments. Without this slack, they would undo each other's steps.
const SLACK: Nanos = MILLISECOND;
/// A node's time cannot go back, and standing still for longer than this is worse than a restart.
const MAX_LEAD: Nanos = 1_000 * MILLISECOND;
/// The first setting waits for a round this precise. Each round that is not relaxes it by as much.
const FIRST_PRECISION: Nanos = 20 * MILLISECOND;

/// Keeps one node's offset: cluster time minus its monotonic clock.
#[derive(Clone, Debug, Default)]
pub struct Steering {
    offset: Option<Nanos>,
    last_round_at: Nanos,
    imprecise_rounds: Nanos,
    trouble: Option<Trouble>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Cluster time cannot start: only two wall clocks are known, and they are this far apart.
    ClocksDisagree(Nanos),
    /// Most wall clocks are further than [`MAX_SKEW`] from cluster time, on the same side.
    MostClocksSkewed,
    /// This node's cluster time is this far ahead of most members'. It must stop.
    AheadOfCluster(Nanos),
}

impl Steering {
    /// `None` until the node has learnt cluster time.
    pub fn offset(&self) -> Option<Nanos> {
        self.offset
    }

    /// What the last round showed.
    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble
    }

    /// Takes a round that ended at `now` on the monotonic clock. If no member has cluster time, the
    /// Raft leader starts it, so that there is one start however the members' views differ.
    pub fn update(&mut self, round: &Round, now: Nanos, is_leader: bool) {
        let elapsed = (now - self.last_round_at).clamp(0, MAX_SLEWED_INTERVAL);
        (self.last_round_at, self.trouble) = (now, None);
        match self.offset {
            Some(offset) => {
                let agreed = self.follow_members(offset, round);
                self.offset = Some(self.slew_toward_walls(agreed, round, elapsed));
            }
            None if !round.cluster_times.is_empty() => self.set(members_time(round)),
            None if is_leader && round.has_company() => self.start_from_walls(round),
            None => {}
        }
    }

    fn start_from_walls(&mut self, round: &Round) {
        if let [one, other] = round.walls[..] {
            // Neither can outvote the other, so the choice must hardly matter.
            let apart = one.middle().saturating_sub(other.middle()).saturating_abs();
            if apart > if round.has_everyone() { MAX_SKEW } else { TOLERANCE } {
                self.trouble = Some(Trouble::ClocksDisagree(apart));
                return;
            }
        }
        // The earlier, since a hold that ends late sells no seat twice.
        self.set(Bounds::lower_median(&round.walls));
    }

    fn set(&mut self, time: Bounds) {
        if time.width() <= FIRST_PRECISION * (1 + self.imprecise_rounds) {
            self.offset = Some(time.middle());
        } else {
            self.imprecise_rounds += 1;
        }
    }

    /// Corrects this node's monotonic clock at once, but only by as much as it is surely wrong.
    fn follow_members(&mut self, offset: Nanos, round: &Round) -> Nanos {
        let error = members_time(round).reach_from(offset);
        if error < -MAX_LEAD {
            self.trouble = Some(Trouble::AheadOfCluster(error.saturating_neg()));
        }
        if error.saturating_abs() > SLACK { offset.saturating_add(error) } else { offset }
    }

    fn slew_toward_walls(&mut self, offset: Nanos, round: &Round, elapsed: Nanos) -> Nanos {
        if !round.has_majority() {
            return offset;
        }
        // Anywhere between the two middle clocks will do, so that one of two moves nothing.
        let low = Bounds::lower_median(&round.walls).low;
        let error = Bounds { low, ..Bounds::upper_median(&round.walls) }.reach_from(offset);
        if error.saturating_abs() > MAX_SKEW {
            self.trouble.get_or_insert(Trouble::MostClocksSkewed);
        }
        let limit = elapsed / SLEW_DIVISOR;
        offset.saturating_add(error.clamp(-limit, limit))
    }
}

/// A tie goes to the later time: a monotonic clock stops while its virtual machine is frozen, and
/// hardly ever jumps ahead.
fn members_time(round: &Round) -> Bounds {
    Bounds::upper_median(&round.cluster_times)
}
