//! Times recovery, from one failure or one pair of them at a time, in a cluster that has settled.

use anyhow::Result;
use braidstream_runtime::admin::ClusterStatus;

use super::{Kind, Nemesis};
use crate::history::{Micros, Note, Trial};
use crate::lab::network::{Plane, Trouble};

const KILL_LIMIT: Micros = 1_000_000;
pub const SILENCE_LIMIT: Micros = 2_000_000;
/// How long a trial watches after its limit.
const MARGIN_MILLIS: u64 = 500;
/// Every so many trials hit the Raft leader.
const LEADER_EVERY: usize = 4;

impl Nemesis {
    pub fn run_trials(&mut self, count: usize) -> Result<()> {
        for round in 0..count {
            self.failure_trial("kill", KILL_LIMIT, Kind::Kill, round)?;
        }
        for round in 0..count {
            let kind = if round % 3 == 2 { Kind::CutNode } else { Kind::Pause };
            self.failure_trial("silent failure", SILENCE_LIMIT, kind, round)?;
        }
        self.flawless_trial("rolling restart", KILL_LIMIT, Self::restart_in_turn)?;
        self.flawless_trial("no Raft leader", KILL_LIMIT, |this| {
            this.note_fault(this.history.now(), "cut-all-control", "alone", &[])?;
            this.lab.network.trouble(Trouble::Cut, |path| path.plane == Plane::Control);
            this.wait_until("lose its Raft leader", |status| status.raft_leader.is_none())?;
            this.sleep(5000)
        })?;
        self.heal()
    }

    /// With five copies, two failures at once have the same limits as one.
    pub fn run_pair_trials(&mut self) -> Result<()> {
        let nodes = self.lab.cluster.ids();
        let kinds =
            [("two kills", KILL_LIMIT, Kind::Kill), ("two freezes", SILENCE_LIMIT, Kind::Pause)];
        for (name, gap_limit, kind) in kinds {
            for (place, &second) in nodes.iter().enumerate() {
                for &first in &nodes[..place] {
                    self.settle()?;
                    self.fail_together(name, gap_limit, kind, &[first, second])?;
                }
            }
        }
        self.heal()
    }

    fn settle(&mut self) -> Result<()> {
        self.heal()?;
        self.healthy = self.wait_until("settle", ClusterStatus::is_settled)?;
        self.sleep(MARGIN_MILLIS)
    }

    fn failure_trial(
        &mut self,
        name: &str,
        gap_limit: Micros,
        kind: Kind,
        round: usize,
    ) -> Result<()> {
        self.settle()?;
        let leader = self.healthy.raft_leader.filter(|_| round.is_multiple_of(LEADER_EVERY));
        let nodes = self.lab.cluster.ids();
        let node = leader.unwrap_or(nodes[round % nodes.len()]);
        self.fail_together(name, gap_limit, kind, &[node])
    }

    fn fail_together(
        &mut self,
        name: &str,
        gap_limit: Micros,
        kind: Kind,
        nodes: &[u32],
    ) -> Result<()> {
        let holders = self.healthy.map.partitions().map(|(_, it)| it.assignment.holders());
        let is_spared = holders.map(|it| !it.iter().any(|node| nodes.contains(node))).collect();
        let from = self.history.now();
        for &node in nodes {
            match kind {
                Kind::Kill => self.lab.cluster.kill(node)?,
                Kind::Pause => self.pause(node)?,
                _ => self.lab.network.trouble(Trouble::Cut, |path| path.touches(node)),
            }
        }
        let is_leader = self.healthy.raft_leader.is_some_and(|leader| nodes.contains(&leader));
        self.note_fault(
            from,
            &kind.name(),
            if is_leader { "of the leader" } else { "alone" },
            nodes,
        )?;
        self.sleep(gap_limit / 1000 + MARGIN_MILLIS)?;
        let (name, until) = (name.into(), self.history.now());
        self.history.note(&Note::Trial(Trial { name, from, until, gap_limit, is_spared }))
    }

    /// No client may see an error.
    pub(super) fn flawless_trial(
        &mut self,
        name: &str,
        gap_limit: Micros,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.settle()?;
        let (from, is_spared) = (self.history.now(), vec![true; self.healthy.partitions]);
        body(self)?;
        let (name, until) = (name.into(), self.history.now());
        self.history.note(&Note::Trial(Trial { name, from, until, gap_limit, is_spared }))?;
        // Its last requests count too, so the next fault must not meet them.
        self.sleep(SILENCE_LIMIT / 1000)
    }

    fn restart_in_turn(&mut self) -> Result<()> {
        for node in self.lab.cluster.ids() {
            self.note_fault(self.history.now(), &Kind::CleanStop.name(), "alone", &[node])?;
            self.stop_cleanly(node)?;
            self.heal()?;
        }
        Ok(())
    }
}
