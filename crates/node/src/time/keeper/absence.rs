//! Remembers how far cluster time had got while some members were out of touch (rule T3).
//!
//! Machines that have booted go back to a clock that kept running, since their wall clocks may have
//! stepped. But one that is behind a time which had passed before they booted has lost time itself.

use braidstream_replication::NodeId;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{MAX_ERROR, Time};

/// It stays true through a reboot, so keep it on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Absence {
    /// The members that were silent, or whose steady clocks were behind.
    pub nodes: Vec<NodeId>,
    /// A cluster time that most members had reached by then. It is 0 if no node was absent.
    pub passed: i64,
}

impl Timekeeper {
    /// A peer that was absent when this machine last ran, and has lost time, counts as a guess.
    pub(super) fn judged(&self, peer: NodeId, reading: Reading) -> Reading {
        let (absence, started_at) = &self.earlier_absence;
        let at_start = reading.greatest_offset() + started_at;
        let has_lost_time = self.is_guess
            && at_start + (MAX_ERROR as Time) < absence.passed
            && absence.nodes.contains(&peer);
        if has_lost_time { Reading { is_guess: true, margins: None, ..reading } } else { reading }
    }

    /// A guess knows no better than the last process did, so it leaves that one's record.
    pub(super) fn note_absence(&self) {
        let Some(bounds) = self.estimate.bounds.last().filter(|_| !self.is_guess) else { return };
        let lately = self.clocks.monotonic - self.max_silence();
        let least_offset = self.estimate.own_offset - MAX_ERROR as Time;
        let is_present = |it: &Reading| it.answered_at >= lately && !it.is_behind(least_offset);
        let is_absent = |peer: &NodeId| !self.readings.latest.get(peer).is_some_and(is_present);
        let nodes = Vec::from_iter(self.peers.iter().copied().filter(is_absent));
        let passed = if nodes.is_empty() { 0 } else { bounds.passed };
        self.clock.set_absence(Absence { nodes, passed });
    }
}
