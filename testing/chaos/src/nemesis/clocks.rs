//! Faults of a node's wall clock, and of all its clocks.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Nemesis;
use crate::history::{Absence, Node, Note};
use crate::lab::Knob;

/// From just over what a hold may be off by, to longer than any timeout.
const LEAP_MILLIS: [u64; 6] = [150, 400, 1_000, 5_000, 600_000, 6 * 3_600_000];
/// The first three pass without a failover.
const FREEZE_MILLIS: [u64; 6] = [150, 300, 500, 1_000, 3_000, 6_000];

impl Nemesis {
    pub(super) fn step_clock(&mut self, node: u32, is_forward: bool) -> Result<()> {
        let seconds = *[1, 30, 3600, 6 * 3600].choose(&mut self.random).expect("it is not empty");
        self.lab.turn(node, Knob::ClockSeconds, if is_forward { seconds } else { -seconds })
    }

    /// Half of the jumps end in a failover to a node whose clock is right.
    pub(super) fn jump_clock(&mut self, node: u32, is_forward: bool) -> Result<()> {
        self.step_clock(node, is_forward)?;
        if self.random.random() {
            self.sleep_between(200, 600)?;
            self.lab.cluster.kill(node)?;
        }
        Ok(())
    }

    /// The nodes leap or freeze alike, so their clocks agree. They are running when it returns.
    pub(super) fn upset_all_clocks(&mut self, nodes: &[u32], is_leap: bool) -> Result<()> {
        let choices = if is_leap { LEAP_MILLIS } else { FREEZE_MILLIS };
        let millis = *choices.choose(&mut self.random).expect("it is not empty");
        if is_leap {
            let by = Duration::from_millis(millis);
            return nodes.iter().try_for_each(|&node| self.lab.leap(node, by));
        }
        let from = self.history.now();
        nodes.iter().try_for_each(|&node| self.lab.freeze(node))?;
        self.sleep(millis)?;
        nodes.iter().try_for_each(|&node| self.lab.thaw(node))?;
        let until = self.history.now();
        nodes.iter().try_for_each(|&node| {
            self.history.note(&Note::Pause(Absence { node: node as Node, from, until }))
        })
    }
}
