//! Once the faults are over, cluster time must mend itself, and holds must end on time.

use anyhow::{Result, bail, ensure};
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::check::{Command, FIRST_UNIX_TIME, Lifetime, UNSEEN_ERROR};
use crate::clock_faults::{ClockTrouble, HUGE_STEP, RightClocks};
use crate::coverage::Reached;
use crate::healing::WRITE_ATTEMPTS;
use crate::world::World;

/// What a few rounds of questions and a change of the map may take.
pub const MENDING_TIME: Millis = 1_500;
/// How far a node's `TIME` may be from the wall clocks, and how much longer a hold may last.
const MAX_LATENESS: Millis = 200;
/// Longer than any fault. A late answer agrees with any time that it may have been given at.
const MAX_ANSWER_DELAY: i64 = 60_000;
/// A pass that is under way, the next, and one more after a late move of the active.
const SWEEP_INTERVALS: u64 = 3;
const CHECK_INTERVAL: Millis = 50;

impl<const DURABLE: bool> World<DURABLE> {
    /// Call it when the cluster is at rest, and every wall clock is right.
    pub fn check_time_in_calm(&mut self) -> Result<()> {
        if self.wrong_clocks.is_empty() && !self.dice.percent(10) {
            return Ok(());
        }
        self.wait_for_mending()?;
        self.check_no_time_was_gained()?;
        self.history.times.check_loss(-self.time_gained())?;
        self.wrong_clocks.clear();
        self.expect_clocks_to_be_saved();
        self.history.holds.note_mended(self.now);
        self.history.times.note_mended();
        let partition = self.dice.index(self.shape.partitions) as PartitionId;
        for _ in 0..WRITE_ATTEMPTS {
            let is_served = self.check_holds_end(partition)?;
            self.settle()?;
            if is_served {
                return Ok(());
            }
        }
        bail!("partition {partition} takes no hold")
    }

    /// Call it when the new cluster is first at rest.
    pub fn let_clocks_agree(&mut self) -> Result<()> {
        if self.shape.clock_trouble != ClockTrouble::Minority {
            self.run_for(MENDING_TIME / 3)?;
            self.expect_clocks_to_be_saved();
        }
        Ok(())
    }

    fn expect_clocks_to_be_saved(&mut self) {
        (self.wrong_clocks.have_agreed, self.wrong_clocks.agreed_gain) = (true, self.time_gained());
        for member in self.control.map.members() {
            self.machines[member.info.id as usize].clock.must_remember = true;
        }
    }

    /// This stands for a hold that outlasts the storm. The clients replace theirs too soon for a slew to show.
    fn check_no_time_was_gained(&self) -> Result<()> {
        let early_by = self.time_gained() - self.wrong_clocks.agreed_gain;
        // Where drift is exaggerated, a storm stands for far more than ten minutes.
        let is_promised = self.wrong_clocks.have_agreed
            && !self.wrong_clocks.was_outvoted
            && !matches!(self.shape.right_clocks, RightClocks::Drifting(_));
        ensure!(
            !is_promised || early_by <= 100,
            "holds from before the storm end {early_by} ms early (T3)"
        );
        Ok(())
    }

    /// Most members' cluster time minus true time.
    fn time_gained(&self) -> i64 {
        let mut errors =
            Vec::from_iter(self.control.map.counted().filter_map(|it| self.time_error(it.info.id)));
        errors.sort_unstable();
        let error = errors.get(errors.len() / 2).unwrap_or(&0);
        self.time_by_most_walls() + error - (FIRST_UNIX_TIME + self.now) as i64
    }

    fn time_by_most_walls(&self) -> i64 {
        self.history.holds.unix_time(self.now) as i64 - self.control.map.clock_lag()
    }

    /// How far the steady clock that a machine has saved is ahead of most wall clocks.
    fn saved_time_error(&self, node: NodeId) -> Option<i64> {
        let saved = self.machines[node as usize].clock.saved?;
        Some(self.read_clocks(node).monotonic + saved.offset - self.time_by_most_walls())
    }

    /// A restart must mend a node that has only ever started with a wrong wall clock.
    pub fn check_saved_clock(&self, node: NodeId) -> Result<()> {
        let has_run_true = self.machines[node as usize].clock.monotonic(self.now) == self.now;
        if has_run_true
            && !self.wrong_clocks.have_most_gone_wrong()
            && self.control.map.counts(node)
        {
            let error = self.saved_time_error(node).unwrap_or(0);
            ensure!(
                error.abs() < MAX_ANSWER_DELAY,
                "node {node} has saved a time that is {error} ms off (T3)"
            );
        }
        Ok(())
    }

    fn wait_for_mending(&mut self) -> Result<()> {
        // A proposal that the storm has delayed would undo the mending.
        self.run_for(self.control.time_base_is_set_by.saturating_sub(self.now))?;
        // The lag may have to be raised twice: for the wall clocks, and then for two halves.
        let rounds = if self.wrong_clocks.have_most_gone_wrong() { 2 } else { 1 };
        let give_up_at = self.now + rounds * MENDING_TIME;
        // It must stay mended while every answer from before is replaced.
        let mut mended_at = self.now;
        while self.now < mended_at + MENDING_TIME / 2 {
            self.run_for(CHECK_INTERVAL)?;
            if let Err(error) = self.check_mended() {
                mended_at = self.now;
                if self.now >= give_up_at {
                    return Err(error.context("cluster time was not mended (T3)"));
                }
            }
        }
        self.settle()
    }

    fn check_mended(&self) -> Result<()> {
        for id in self.control.map.members().map(|member| member.info.id) {
            let node = self.machines[id as usize].node();
            let (Some(node), Some(error)) = (node, self.time_error(id)) else { continue };
            let problem = node.clock_status(self.read_clocks(id)).problem;
            ensure!(problem.is_none(), "node {id} {problem:?}");
            let max_lead = UNSEEN_ERROR as i64 + self.shape.right_clocks.error();
            let is_right = (-(MAX_LATENESS as i64)..=max_lead).contains(&error);
            ensure!(is_right, "node {id}'s time is off by {error} ms");
            let saved = self.saved_time_error(id);
            ensure!(
                saved == Some(error),
                "node {id} is off by {error} ms, but has saved {saved:?}"
            );
        }
        let lost = -self.time_gained();
        ensure!(lost < HUGE_STEP, "holds that exist last {lost} ms longer");
        Ok(())
    }

    /// How far a running node's own opinion of the time is ahead of most wall clocks.
    pub fn time_error(&self, node: NodeId) -> Option<i64> {
        let machine = &self.machines[node as usize];
        let time =
            machine.node().and(machine.process.as_ref())?.clock.unix_time(self.read_clocks(node));
        Some(time as i64 - self.history.holds.unix_time(self.now) as i64)
    }

    /// Takes two seats, and sees them free soon after their time, whether they are read or not.
    /// Returns false if a request was refused.
    fn check_holds_end(&mut self, partition: PartitionId) -> Result<bool> {
        let millis = 200 + self.dice.up_to(200);
        let lifetimes = [
            Lifetime::For(millis),
            Lifetime::Until(self.history.holds.unix_time(self.now) + millis),
        ];
        let mut commands = Vec::new();
        for (key, lifetime) in lifetimes.into_iter().enumerate() {
            commands.extend(self.retake(partition, key, lifetime));
        }
        if !self.try_write(partition, commands)? {
            return Ok(false);
        }
        self.run_for(millis + MAX_LATENESS)?;
        if self.dice.percent(70) {
            if !self
                .try_write(partition, vec![Command::Get(0), Command::Get(1), Command::Increment])?
            {
                return Ok(false);
            }
        } else {
            self.run_for(self.shape.node.expiry_interval + MENDING_TIME / 2)?;
        }
        let seats = &self.ledgers[usize::from(partition)].latest_state()[..lifetimes.len()];
        ensure!(seats.iter().all(Option::is_none), "holds have outlasted their time: {seats:?}");
        self.coverage.count(Reached::HoldsEndedOnTime);
        Ok(true)
    }

    /// What is overdue by every member's time must be deleted, though no request touches it (rule D6).
    pub fn check_overdue_keys_go(&mut self) -> Result<()> {
        let errors = self.control.map.members().filter_map(|it| self.time_error(it.info.id));
        let now = (self.time_by_most_walls() + errors.min().unwrap_or(0)).max(0) as u64;
        let give_up_at =
            self.now + SWEEP_INTERVALS * (self.shape.node.expiry_interval + MENDING_TIME);
        loop {
            let mut items = self.ledgers.iter().flat_map(|it| it.latest_state()).flatten();
            let Some(left) = items.find(|item| item.is_overdue(now)) else { return Ok(()) };
            ensure!(self.now < give_up_at, "nothing has deleted the overdue {left:?} (D6)");
            self.settle()?;
        }
    }

    /// Returns as soon as it is answered.
    fn try_write(&mut self, partition: PartitionId, commands: Vec<Command>) -> Result<bool> {
        let active = self.control.map.partition(partition).and_then(|entry| entry.active());
        let Some(active) = active else { return Ok(false) };
        let written = self.history.writes_answered(partition);
        self.send_requests(active, (0, 0), vec![(partition, commands, false)])?;
        while !self.history.is_idle() {
            self.run_for(1)?;
        }
        Ok(self.history.writes_answered(partition) > written)
    }
}
