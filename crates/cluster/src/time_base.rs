//! What the map records about cluster time, and what the nodes report of it (rule T3).

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};
use serde::{Deserialize, Serialize};

/// Wall clocks that are at most this many milliseconds apart agree.
pub const MAX_CLOCK_SPREAD: i64 = 60;
/// A wall clock that is further than this from most is wrong. A nearer one may be the right one.
pub const MAX_CLOCK_SKEW: i64 = 500;
/// A lead that is no larger may come from rounding and from the links' delays alone.
pub const LEAD_NOISE: i64 = 10;
/// A right clock may lead by this much though no clock has moved.
pub const MAX_RIGHT_LEAD: i64 = MAX_CLOCK_SPREAD + LEAD_NOISE;
/// How far apart the leads of wall clocks that agree may be. Each counts from its own node's steady
/// clock, and a link's delay can hide that those differ.
const MAX_LEAD_SPREAD: i64 = MAX_CLOCK_SPREAD + 30;
/// The leads are recorded at most this often.
pub const LEADS_INTERVAL: Millis = 300;
/// What a recorded lead may lack while there is a leader. The fastest slew is a twelfth.
pub const MAX_UNRECORDED_LEAD: i64 = LEAD_NOISE / 2 + LEADS_INTERVAL as i64 / 12;
/// Cluster time follows a step this far behind the floor. It is the widest gap between time zones.
pub const MAX_STEP_BACK: i64 = 26 * 3_600_000;

/// Relates cluster time to the wall clocks. Both fields are in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBase {
    /// Unix time minus cluster time.
    pub lag: i64,
    /// A cluster time that most members have reached. No node goes back past it.
    pub floor: i64,
}

/// A node's clocks, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReport {
    pub wall: i64,
    /// The wall clock minus cluster time.
    pub lead: i64,
    /// The steady clock may still have to catch up, which would make the lead smaller.
    pub may_be_behind: bool,
}

/// Where the wall clocks were when a leader last heard them, in milliseconds. It stands in for what a
/// machine forgets in a reboot, and for what a silent one cannot say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockLeads {
    /// Rises with each change, and with each new lag.
    pub revision: u64,
    /// Each member's wall clock, less the lag, minus its steady clock. Skewed clocks are left out.
    pub leads: BTreeMap<NodeId, i64>,
    /// The first that each had under this lag. A clock that was always ahead has made no step.
    pub first_leads: BTreeMap<NodeId, i64>,
    /// How far apart the clocks that may be right were, when all members were last heard.
    pub spread: i64,
}

impl ClockLeads {
    pub fn of(&self, node: NodeId) -> i64 {
        self.leads.get(&node).copied().unwrap_or(0)
    }

    /// How far from the other right clocks that of a silent member may be.
    pub fn silent_spread(&self) -> i64 {
        (self.spread + LEAD_NOISE).clamp(MAX_CLOCK_SPREAD, MAX_CLOCK_SKEW)
    }
}

/// The step forward that all right wall clocks have made, if any. `leads` says how far each of those that
/// are heard is ahead of the lag, in rising order. For the others, see [`ClockLeads::silent_spread`].
///
/// A wrong clock can move the median from one right clock to another. So every clock that may be
/// right must be ahead.
pub fn step_forward(leads: &[i64], members: usize, silent_spread: i64) -> Option<i64> {
    let step = *leads.iter().nth_back(members / 2)?;
    let earliest = *leads.iter().find(|&&lead| lead >= step.saturating_sub(MAX_CLOCK_SKEW))?;
    if leads.len() < members {
        return (earliest > silent_spread).then_some(step);
    }
    // Even a small step can take the later ones of clocks that agree too far ahead to serve `TIME`.
    let too_far = MAX_RIGHT_LEAD + 1..=MAX_LEAD_SPREAD.saturating_add(earliest);
    let is_needed = earliest > LEAD_NOISE && too_far.contains(&leads[members / 2]);
    (earliest > MAX_CLOCK_SPREAD || is_needed).then_some(step)
}
