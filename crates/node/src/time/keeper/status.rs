//! Tells the operator what is wrong with the clocks, and what to do.

use braidstream_cluster::{MAX_CLOCK_SKEW, name_nodes};

use super::{MAX_LEAD, Timekeeper};
use crate::UnixMillis;
use crate::time::{Clocks, TOLERANCE, Time};

/// A node's wall clock, judged against cluster time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockStatus {
    /// Positive if the wall clock is ahead.
    pub skew_ms: i64,
    /// What is wrong and what to do, worded to follow "node 3".
    pub problem: Option<String>,
    /// How often the node's Unix time has gone back, or the lag has changed.
    pub turn: u64,
    /// The first and last Unix time of its latest turns.
    pub turns: Vec<[UnixMillis; 2]>,
    /// Since then it has been in touch with most members, and has needed no correction.
    pub agreed_since: Option<UnixMillis>,
}

impl Timekeeper {
    /// The leads that the responsive members show, if they put the lag in doubt.
    fn doubtful_leads(&self) -> Option<[Time; 2]> {
        let lately = self.clocks.monotonic - self.max_silence();
        let [least, greatest] = self.leads(&self.own_reading(), |it| it.answered_at >= lately)?;
        (least > TOLERANCE as Time || greatest > MAX_LEAD).then_some([least, greatest])
    }

    pub fn status(&self, clocks: Clocks) -> ClockStatus {
        let (readings, lag) = (&self.readings, self.estimate.lag);
        let (gap, own_lead) = (self.estimate.gap as Time, self.own_lead(clocks));
        let skew_ms = own_lead - lag;
        let most_lead = readings.floor(self.majority(), own_lead, |it| it.wall - it.steady);
        let side = if skew_ms > 0 { "ahead of" } else { "behind" };
        let skewed = format!("has a clock {} {side} cluster time", seconds(skew_ms));
        let leads = self.doubtful_leads();
        // Leads count from the earlier steady clock, so they cannot tell which of two is wrong.
        let is_split = self.estimate.steady_gap > TOLERANCE && leads.is_some();
        let is_one_silent = !self.hears_all();
        let or_more = if is_one_silent { ", or more nodes answer" } else { "" };
        let problem = if self.reset_distance() == Ok(0) {
            Some(format!(
                "has booted, as have all that it hears, and only {} can tell whether the wall clocks \
                 were set meanwhile; holds neither start nor end until that is known, or for the \
                 `rebuild_delay`; if no clock was set, run `braidstream reset-clock {}`",
                name_nodes(&Vec::from_iter(self.awaited_survivors())),
                self.node
            ))
        } else if gap > MAX_CLOCK_SKEW && self.estimate.steady_gap <= TOLERANCE {
            let heard = format!("hears a wall clock that is {} behind", seconds(gap));
            Some(format!(
                "{}, and no majority outvotes it; new holds, TIME and PTTL wait or are refused \
                 until the wall clocks agree{or_more}",
                if skew_ms < -MAX_CLOCK_SKEW { skewed } else { heard }
            ))
        } else if gap > MAX_CLOCK_SKEW || is_split {
            let side = match self.reset_distance() {
                Ok(..0) => ", of which its own is ahead",
                Ok(_) => ", of which its own is behind",
                Err(_) => "",
            };
            Some(format!(
                "hears clocks that are {0} apart{side}, and too few to outvote either side; requests \
                 that depend on the difference wait or are refused until the wall clocks are set right \
                 and the node that is ahead gets a `braidstream reset-clock`{or_more}; before you \
                 reset a clock or boot a machine, stop making holds and wait as long as the longest \
                 lasts, or they can end early or late by {0}",
                seconds(gap)
            ))
        } else if let Some([_, lead]) = leads.filter(|&[least, _]| least <= TOLERANCE as Time) {
            let heard = format!("hears a wall clock that is {} ahead", seconds(lead));
            Some(format!(
                "{}, and no majority outvotes it; TIME and absolute expiries are refused until \
                 that clock is set right{or_more}",
                if skew_ms > MAX_LEAD { skewed } else { heard }
            ))
        } else if skew_ms.abs() <= MAX_CLOCK_SKEW {
            leads.map(|[lead, _]| {
                format!(
                    "hears most wall clocks {} ahead of cluster time; TIME and absolute expiries \
                     are refused until the cluster follows them, which may need all nodes to answer \
                     and the clocks to agree; without a Raft leader, so are new holds",
                    seconds(lead)
                )
            })
        } else if skew_ms > 0 && most_lead.is_some_and(|lead| lead - lag > MAX_CLOCK_SKEW) {
            Some(format!("{skewed}, and most nodes do; the cluster will follow them by itself"))
        } else {
            Some(format!(
                "{skewed}; holds last their time, but requests may be slower, or refused if \
                 another node or a link fails, so set that clock right"
            ))
        };
        let (now, turn) = (clocks.wall - skew_ms, self.turns.number);
        let agreed_since = self.turns.agreed_since(now, self.max_silence()).map(|it| it as u64);
        let turns = self.turns.until(now, self.max_silence());
        ClockStatus { skew_ms, problem, turn, turns, agreed_since }
    }
}

fn seconds(millis: Time) -> String {
    format!("{:.1} s", millis.abs() as f64 / 1e3)
}
