//! The end of a run: every fault is lifted, and the cluster must come to rest by itself.

use anyhow::{Context, Result, ensure};
use braidstream_cluster::{MemberState, is_majority};
use braidstream_log::FakeDisk;
use braidstream_node::{Table, shard_of};
use braidstream_replication::{Millis, PartitionId, State};

use crate::calm::MENDING_TIME;
use crate::check::Command;
use crate::control::ControlEvent;
use crate::coverage::Reached;
use crate::disk::Storage;
use crate::hardware::{Handicap, Rates};
use crate::sickness::Sickness;
use crate::world::{Event, World};

const SETTLE_LIMIT: Millis = 60_000;
/// Fragments still flow after a pause this long, which is about the slowest shape's round trip.
const FRAGMENT_GAP: Millis = 200;
const CHECK_INTERVAL: Millis = 40;
/// A late command from before the healing can still move an active once or twice.
pub const WRITE_ATTEMPTS: usize = 5;

/// Ends a run early, and is no failure. It takes a bad block beside another disk's fault.
#[derive(Debug)]
pub struct NeedsMending;

impl std::fmt::Display for NeedsMending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a partition waits for an operator to mend it (D5)")
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn heal(&mut self) -> Result<()> {
        trace!(self, "HEALING");
        let healed_at = self.now;
        self.is_storming = false;
        self.network.cut_until.iter_mut().for_each(|row| row.fill(0));
        (self.network.dials_are_late_until, self.network.violations_wanted) = (0, 0);
        for id in self.node_ids() {
            let (now, node) = (self.now, self.machine(id));
            node.paused_until = node.paused_until.min(now);
            node.clock.thaw(now);
            let (shard, until) = node.sickness.stuck_shard;
            node.sickness =
                Sickness { stuck_shard: (shard, until.min(now)), ..Sickness::default() };
            node.control_is_cut_until = 0;
            (node.hardware.rates, node.hardware.handicap) = (Rates::UNLIMITED, Handicap::default());
            node.disk.fail_after(None);
            self.set_clock_right(id);
            self.wake(id, self.now);
        }
        self.schedule(0, Event::Control(ControlEvent::ElectLeader));
        self.settle()?;
        self.let_writes_finish();
        for partition in self.partition_ids() {
            let may_doubt = !self.wrong_clocks.is_empty() && self.now < healed_at + MENDING_TIME;
            if !self.takes_a_write(partition, Self::settle)? {
                // Cluster time may be in doubt for longer than the attempts took.
                ensure!(may_doubt, "partition {partition} takes no write");
                self.run_for((healed_at + MENDING_TIME).saturating_sub(self.now))?;
                self.settle()?;
                self.write_to(partition, Self::settle)?;
            }
        }
        self.check_time_in_calm()?;
        self.check_overdue_keys_go()
    }

    /// Shortens the delays of a shape in which a write can time out with no fault at all.
    pub fn let_writes_finish(&mut self) {
        let shape = &mut self.shape;
        let slowest_question = 3 * (shape.network_delay + shape.queue_delay);
        let slowest_write = slowest_question + 4 * (shape.network_delay + shape.sync_delay);
        if shape.node.hold_limit < slowest_question || shape.node.answer_limit < slowest_write {
            (shape.network_delay, shape.sync_delay, shape.queue_delay) = (1, 1, 1);
        }
    }

    pub fn write_to(
        &mut self,
        partition: PartitionId,
        wait: fn(&mut Self) -> Result<()>,
    ) -> Result<()> {
        ensure!(self.takes_a_write(partition, wait)?, "partition {partition} takes no write");
        Ok(())
    }

    fn takes_a_write(
        &mut self,
        partition: PartitionId,
        wait: fn(&mut Self) -> Result<()>,
    ) -> Result<bool> {
        for _ in 0..WRITE_ATTEMPTS {
            let active = self.control.map.partition(partition).and_then(|entry| entry.active());
            let written = self.history.writes_answered(partition);
            let active = active.context("a settled partition has an active")?;
            self.send_requests(active, (0, 0), vec![(partition, vec![Command::Increment], false)])?;
            wait(self)?;
            if self.history.writes_answered(partition) > written {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The limit leaves out the time in which fragments flow, up to what the values need.
    pub fn settle(&mut self) -> Result<()> {
        let mut give_up_at = self.now + SETTLE_LIMIT;
        let (latest, mut flows_until) = (give_up_at + self.time_to_copy_values(), 0);
        loop {
            for node in self.node_ids() {
                if self.control.map.member(node).is_some() {
                    self.start(node);
                    self.scrub(node);
                }
            }
            let fragments = self.coverage.total(Reached::Fragments);
            self.run_for(CHECK_INTERVAL)?;
            if self.coverage.total(Reached::Fragments) > fragments {
                flows_until = self.now + FRAGMENT_GAP;
            }
            if self.now < flows_until {
                give_up_at = latest.min(give_up_at + CHECK_INTERVAL);
            }
            let has_room = self.make_room()?.then_some(()).context("large values are left");
            let is_stuck = |&it: &PartitionId| self.now >= give_up_at && self.needs_mending(it);
            let stuck = Vec::from_iter(self.partition_ids().filter(is_stuck));
            match self.check_at_rest(&stuck).and(has_room) {
                Err(_) if self.now < give_up_at => continue,
                result => result.context("the cluster did not come to rest")?,
            }
            ensure!(stuck.is_empty(), NeedsMending);
            self.ledgers.iter_mut().for_each(|it| it.spoilt.clear());
            // Every bad block that was read has been replaced by now.
            self.machines.iter().for_each(|it| it.disk.forget_reads());
            return Ok(());
        }
    }

    /// Whether its active has met a bad block, and no good copy has all that is committed. Most
    /// copies had that, so it takes a fault of each of their disks.
    fn needs_mending(&self, partition: PartitionId) -> bool {
        let entry = self.control.map.partition(partition).expect("it is in range");
        let has_failed = |node| {
            let running = self.machines[node as usize].node();
            running.is_some_and(|it| it.replicator().copy_status(partition).state_failed)
        };
        let ledger = &self.ledgers[usize::from(partition)];
        let is_behind =
            |node| self.machines[node as usize].disk_watch.synced(partition).last < ledger.commit();
        let had_fault = |node| has_failed(node) || ledger.spoilt.contains(&node);
        entry.active().is_some_and(has_failed)
            && is_majority(&entry.assignment.copies, had_fault)
            && entry.assignment.holders().into_iter().all(|it| has_failed(it) || is_behind(it))
    }

    /// A window lets only so much through in each round trip, and some are of a few bytes.
    fn time_to_copy_values(&self) -> Millis {
        let items = self.ledgers.iter().flat_map(|it| it.latest_state().iter().flatten());
        let bytes: usize = items.map(|it| it.value.0.len()).sum();
        let windows = &self.shape.node.replication;
        let window = windows.catch_up_window_bytes.min(windows.link_window_bytes);
        bytes as u64 / window * 2 * self.shape.network_delay
    }

    /// The `stuck` partitions need mending, and only what follows from that is excused.
    fn check_at_rest(&self, stuck: &[PartitionId]) -> Result<()> {
        let map = &self.control.map;
        let health = self.control.leader.as_ref().context("there is no leader")?.1.health();
        let is_as_well_as_can_be = health.healthy == stuck.is_empty()
            && health.degraded == stuck.len()
            && health.away_from_home <= stuck.len()
            && health.waiting.is_empty();
        ensure!(is_as_well_as_can_be, "{health:?}");
        ensure!(map.members().all(|it| it.slow.is_none()), "a node is still called slow");
        ensure!(map.returning().next().is_none(), "a node is still on record as absent");
        let mut moving = map.partitions().filter(|(_, entry)| entry.movement.is_some());
        ensure!(moving.all(|(id, _)| stuck.contains(&id)), "{:?}", map.move_counts());
        ensure!(!map.is_share_owed(), "a node that was lost has yet to get its share");
        ensure!(self.history.is_idle(), "requests are unanswered");
        for member in map.members() {
            let (id, node) = (member.info.id, &self.machines[member.info.id as usize]);
            let is_running = node.process.as_ref().is_some_and(|process| !process.is_stopping);
            ensure!(is_running && member.state == MemberState::Up, "node {id} is not up");
            let has_map = node.node().is_some_and(|it| it.map().version() == map.version());
            ensure!(has_map && !member.removing, "node {id} is not settled");
            let is_idle = node.process.as_ref().is_some_and(|process| {
                process.budgets.replies.reserved_bytes() == 0
                    && process.budgets.writes.used_bytes() == 0
                    && process.storage.as_ref().is_some_and(Storage::is_synced)
                    && process.shards.iter().all(|shard| shard.has_no_backlog())
            });
            ensure!(is_idle, "node {id} has reservations, a sync or a backlog left");
            ensure!(node.hardware.idle_at() <= self.now, "node {id}'s network or disk has a queue");
            // The table may not have heard yet of what the scrubber has found.
            let storage = node.process.as_ref().and_then(|process| process.storage.as_ref());
            let is_damaged = storage.is_some_and(Storage::has_damaged_run);
            ensure!(!is_damaged || !stuck.is_empty(), "node {id} has not replaced a bad block");
        }
        let mut others = self.partition_ids().filter(|it| !stuck.contains(it));
        others.try_for_each(|partition| self.check_converged(partition))?;
        self.check_links_idle()
    }

    fn check_converged(&self, partition: PartitionId) -> Result<()> {
        let map = &self.control.map;
        let assignment = map.assignment(partition).expect("it is in range");
        let (commit, mut digests) = (self.ledgers[usize::from(partition)].commit(), Vec::new());
        ensure!(
            assignment.holders().len() == self.shape.copies,
            "partition {partition} is {assignment:?}"
        );
        for node in map.members().map(|member| member.info.id) {
            let machine = &self.machines[node as usize];
            let replicator = machine.node().context("every member runs")?.replicator();
            let status = replicator.copy_status(partition);
            let is_held = assignment.is_held_by(node);
            let expected = if is_held { commit } else { 0 };
            let found = [status.commit, machine.disk_watch.synced(partition).last];
            let is_level = found == [expected; 2] && status.position.proven == is_held;
            ensure!(is_level, "partition {partition} is at {commit}, and node {node} {status:?}");
            let has_room = replicator.is_loaded() && replicator.state(partition).has_room();
            ensure!(has_room, "node {node} has a backlog left for partition {partition}");
            let shards = &machine.process.as_ref().context("every member runs")?.shards;
            let table = shards[shard_of(partition, shards.len())].shard.table(partition);
            let seats = &table.context("a job is under way")?.seats;
            // At rest, every bad block must have been replaced.
            self.ledgers[usize::from(partition)].check_keys(seats, expected, &FakeDisk::new())?;
            if is_held {
                digests.push(Table::snapshot(seats, 0)?.digest().context("a block is bad")?);
            }
        }
        digests.dedup();
        ensure!(digests.len() == 1, "the digests of partition {partition} differ");
        Ok(())
    }

    /// One link for each pair, one stream for each replica, and all credit returned.
    fn check_links_idle(&self) -> Result<()> {
        let map = &self.control.map;
        let members = map.members().count();
        let connections = &self.network.connections;
        ensure!(
            connections.len() == members * (members - 1) / 2,
            "connections are left or lacking"
        );
        let mut streams = 0;
        for member in map.members() {
            let process = self.machines[member.info.id as usize].process.as_ref();
            let running =
                process.and_then(|it| it.running.as_ref()).context("every member runs")?;
            let links = running.node.replicator().link_statuses();
            ensure!(links.len() == members - 1, "node {} lacks a link", member.info.id);
            for link in links {
                let end = running.wiring.links[&link.link];
                connections[&end.connection].watch.check_idle(end.side, &link)?;
                streams += link.outbound_streams;
            }
        }
        ensure!(
            streams == (self.shape.copies - 1) * self.shape.partitions,
            "{streams} streams are open"
        );
        Ok(())
    }
}
