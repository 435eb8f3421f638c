//! Stands in for a node's link thread: it steps the production node, and checks it on the way.

use anyhow::{Context, Result, bail, ensure};
use braidstream_cluster::{Cores, FULL_LOAD, Reporter, Vitals};
use braidstream_node::{
    Answer, Clocks, Host, Input, Node, Proofs, Replies, Request, ShardInput, Tasks, shard_of,
};
use braidstream_replication::{
    Admission, Event as Happening, Identity, Millis, NodeId, PartitionId, Report, State,
};

use crate::coverage::Reached;
use crate::faults::Fault;
use crate::machine::{
    ConnectionEvent, Death, Process, ProcessEvent, ProcessId, Replicator, Running, Wiring,
};
use crate::shape::GENTLE_VICTIM;
use crate::table::WatchedTable;
use crate::world::{Event, NEVER, World};

const REGISTRATION_RETRY: Millis = 20;
/// What one node's or one stream's trouble may cost the others.
const MAX_LAG: Millis = 2_000;

/// What the node sees during one step.
struct Turn<'a, const DURABLE: bool> {
    world: &'a mut World<DURABLE>,
    process: &'a mut Process<DURABLE>,
    wiring: &'a mut Wiring,
    /// They are judged after the step, when the true history has all that it committed.
    answers: Vec<Answer>,
    /// The first check that failed.
    verdict: Result<()>,
}

impl<const DURABLE: bool> Turn<'_, DURABLE> {
    fn check(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) {
        if self.verdict.is_ok() {
            self.verdict = work(self);
        }
    }
}

impl<const DURABLE: bool> Host<WatchedTable<DURABLE>> for Turn<'_, DURABLE> {
    fn poll_input(&mut self) -> Option<Input<WatchedTable<DURABLE>>> {
        self.process.inputs.pop_front()
    }

    /// Its control plane has no disk.
    fn is_map_held(&self) -> bool {
        false
    }

    fn save_clock(&mut self, clock: braidstream_node::SavedClock) {
        self.world.machine(self.process.id.node).clock.saved = Some(clock);
        // Answers from before a freeze may have confirmed a guess.
        self.world.allow_for_a_frozen_survivor();
    }

    fn save_proofs(&mut self, proofs: &Proofs) {
        let record = &mut self.world.machine(self.process.id.node).boot_record;
        record.proofs = proofs.clone();
        record.set_aside = record.set_aside.take().and_then(|it| it.narrowed(proofs));
    }

    fn clocks(&mut self) -> Clocks {
        self.world.read_clocks(self.process.id.node)
    }

    fn receive(&mut self, replicator: &mut Replicator<DURABLE>) {
        self.check(|Self { world, process, wiring, .. }| {
            world.check_copies(wiring, replicator)?;
            for event in process.connections.drain(..) {
                match event {
                    ConnectionEvent::Accepted(end) => {
                        wiring.links.insert(replicator.handle_connected(None), end);
                    }
                    ConnectionEvent::DialAgain(peer) => wiring.dial_at[peer as usize] = 0,
                }
            }
            world.dial(process, wiring, replicator);
            world.receive(wiring, replicator)
        });
    }

    fn transmit(&mut self, replicator: &mut Replicator<DURABLE>) {
        self.check(|Self { world, wiring, .. }| {
            world.check_copies(wiring, replicator)?;
            world.transmit(wiring, replicator)
        });
    }

    fn send_tasks(&mut self, shard: usize, tasks: Tasks<WatchedTable<DURABLE>>) {
        self.world.send_to_shard(self.process, shard, ShardInput::Tasks(tasks));
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        self.answers.extend(replies.drain().flat_map(|(_, answers)| answers));
    }

    fn handle_event(&mut self, replicator: &Replicator<DURABLE>, event: Happening) {
        self.check(|it| it.world.handle_happening(it.process, it.wiring, replicator, event));
    }

    /// A simulated machine has one core, which only its own actives use.
    fn set_vitals(&mut self, mut vitals: Vitals) {
        if let Some(load) = &mut vitals.load {
            load.cores = Some(Cores::new(1.0, 1.0 - load.total() as f64 / FULL_LOAD as f64));
        }
        self.wiring.reporter.set_vitals(vitals);
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// No request is evaluated unless most members have been heard since it was sent (T2).
    pub fn check_fence(&self, wiring: &Wiring, request: Request) -> Result<()> {
        let sent_at = self.history.operation(request.ticket).sent_at;
        let (members, since) = &wiring.counted;
        let node = wiring.identity.node;
        let is_heard = |&&it: &&NodeId| it == node || wiring.word_at[it as usize] >= sent_at;
        let is_backed = 2 * members.iter().filter(is_heard).count() > members.len();
        ensure!(
            is_backed || request.allows_stale || sent_at <= *since,
            "{request:?} is evaluated, though most members have been silent since it was sent"
        );
        Ok(())
    }

    pub fn turn(&mut self, node: NodeId) -> Result<()> {
        self.machine(node).turn_at = NEVER;
        self.with_process(node, Self::run_process)
    }

    fn run_process(&mut self, process: &mut Process<DURABLE>) -> Result<()> {
        let ProcessId { node, token } = process.id;
        let incarnation = process.map.incarnation_of(node, token);
        let mut running = match (process.running.take(), incarnation) {
            (Some(running), Some(it)) if it == running.node.identity().incarnation => running,
            (None, Some(incarnation)) => self.begin_running(process, incarnation),
            (None, None) => {
                self.register(process);
                self.wake(node, self.now + REGISTRATION_RETRY);
                return Ok(());
            }
            (running @ Some(_), _) => {
                process.running = running;
                self.schedule(0, Event::Process(process.id, ProcessEvent::Exit(Death::Exit)));
                return Ok(());
            }
        };
        self.step(process, &mut running)?;
        let Running { node: stepped, wiring } = &running;
        let deadline = self.time_of(process, stepped.next_deadline());
        let due = deadline.min(wiring.heartbeat_at).min(self.next_network_work(wiring));
        let due = process.shards.iter().map(|it| it.next_results_at()).fold(due, Millis::min);
        self.wake(node, due.max(self.now + 1));
        process.running = Some(running);
        if process.is_stopping && process.map.may_exit(node) {
            let lingering = self.dice.up_to(50);
            self.schedule(lingering, Event::Process(process.id, ProcessEvent::Exit(Death::Exit)));
        }
        Ok(())
    }

    fn begin_running(&mut self, process: &Process<DURABLE>, incarnation: u64) -> Running<DURABLE> {
        let (node, partitions) = (process.id.node, self.shape.partitions);
        trace!(self, "node {node} is incarnation {incarnation}");
        let identity = Identity {
            cluster: 1,
            node,
            incarnation,
            partitions,
            random: self.dice.up_to(1 << 20),
        };
        let wiring = Wiring {
            identity,
            reporter: Reporter::new(node, incarnation),
            links: Default::default(),
            dial_at: vec![0; self.machines.len()],
            newest_greeting: vec![0; self.machines.len()],
            heard_at: vec![self.now; self.machines.len()],
            word_at: vec![self.now; self.machines.len()],
            counted: Default::default(),
            stuck_since: vec![None; partitions],
            heartbeat_at: 0,
            checked_commits: vec![0; partitions],
        };
        let now = self.uptime(process);
        let clock = (process.clock.clone(), self.read_clocks(node));
        let record = &mut self.machine(node).boot_record;
        record.succession.confirm(&process.map, process.id.token);
        let proofs = record.proofs.clone().inherited_by(record.succession.origin());
        let mut node = Node::new(identity, self.shape.settings_of(node), &process.map, now, clock);
        node.restore_proofs(proofs);
        let machine = self.machine(identity.node);
        node.restore_marks(machine.predecessor, machine.heard_marks.clone());
        Running { node, wiring }
    }

    fn step(
        &mut self,
        process: &mut Process<DURABLE>,
        running: &mut Running<DURABLE>,
    ) -> Result<()> {
        let (Running { node, wiring }, now) = (running, self.now);
        for shard in &mut process.shards {
            let results = std::iter::from_fn(|| shard.poll_results(now));
            process.inputs.extend(results.map(Input::Results));
        }
        if process.map.version() > node.map().version() {
            trace!(self, "node {} takes map {}", process.id.node, process.map.version());
            let place = self.dice.index(process.inputs.len() + 1);
            process.inputs.insert(place, Input::Map(process.map.clone()));
        }
        let commits_before = wiring.checked_commits.clone();
        let (uptime, was_loaded) = (self.uptime(process), node.replicator().is_loaded());
        let mut turn = Turn { world: self, process, wiring, answers: Vec::new(), verdict: Ok(()) };
        let stepped = node.step(uptime, &mut turn);
        let Turn { answers, verdict, .. } = turn;
        verdict?;
        stepped?;
        if !was_loaded && node.replicator().is_loaded() {
            self.check_kept_proofs(process, node.replicator())?;
        }
        self.check_copies(wiring, node.replicator())?;
        let lacks_room = self.machine(process.id.node).sickness.lacks_room;
        if lacks_room || self.shape.has_memory_limits() {
            let is_declined = |partition| node.replicator().copy_status(partition).lacks_room;
            let has_declined = self.partition_ids().any(is_declined);
            self.coverage.count_if(has_declined, Reached::TurnsWithADeclinedCopy);
            let is_real = !self.shape.faults.contains(&Fault::NoRoom);
            self.coverage.count_if(has_declined && is_real, Reached::CopiesDeclinedAtARealLimit);
        }
        self.wake_storage(process);
        self.take_answers(process, answers)?;
        self.history.check_deadlines(process.id.node, now)?;
        let counted = || node.map().counted().map(|it| it.info.id);
        if !counted().eq(wiring.counted.0.iter().copied()) {
            wiring.counted = (counted().collect(), now);
        }
        self.check_refusals(wiring, node.replicator(), node.map())?;
        self.check_links(wiring, node.replicator())?;
        for (partition, before) in (0..).zip(commits_before) {
            let commit = node.replicator().commit(partition);
            if commit != before && self.dice.percent(self.shape.visit_percent) {
                node.visit(partition, move |table| table.visited_at.set(Some(commit)));
            }
        }
        if wiring.reporter.has_news() || now >= wiring.heartbeat_at {
            wiring.heartbeat_at = now + self.shape.controller.heartbeat_interval;
            self.send_heartbeat(process, wiring.reporter.heartbeat());
        }
        Ok(())
    }

    /// Checks the copies whose commit point has moved, and one at random.
    pub fn check_copies(
        &mut self,
        wiring: &mut Wiring,
        replicator: &Replicator<DURABLE>,
    ) -> Result<()> {
        let (node, sampled) = (wiring.identity.node, self.dice.index(4 * self.shape.partitions));
        for (index, checked) in wiring.checked_commits.iter_mut().enumerate() {
            let partition = index as PartitionId;
            let before = std::mem::replace(checked, replicator.commit(partition));
            if before != *checked || index == sampled {
                let stamp = self.history.stamp(self.now);
                self.ledgers[index]
                    .check_copy((node, replicator), partition, before, stamp, &mut self.coverage)
                    .with_context(|| format!("partition {partition}"))?;
                let is_consumer = replicator.is_loaded() && !replicator.is_active(partition);
                let is_full = is_consumer && !replicator.state(partition).has_room();
                self.coverage.count_if(is_full, Reached::StreamsHeldByTheirTables);
            }
        }
        Ok(())
    }

    fn handle_happening(
        &mut self,
        process: &Process<DURABLE>,
        wiring: &mut Wiring,
        replicator: &Replicator<DURABLE>,
        happening: Happening,
    ) -> Result<()> {
        let node = process.id.node;
        match happening {
            Happening::StateFailed { partition } => {
                trace!(self, "node {node} p{partition} has failed");
                ensure!(
                    self.machine(node).disk.has_read_corruption(),
                    "a copy has failed on an intact disk"
                );
            }
            Happening::StateRebuilt { .. } => {
                self.coverage.count(Reached::CopiesRebuiltAfterABadBlock)
            }
            Happening::DiskWentBack => {
                trace!(self, "node {node} hears that its disk has gone back");
                let was_spoilt = self.machine(node).was_disk_ever_spoilt;
                ensure!(was_spoilt, "a peer takes a sound disk for old (F10)");
            }
            Happening::Report(partition, report) => {
                trace!(self, "node {node} p{partition} reports {report:?}");
                self.check_report(process, wiring.identity, replicator, partition, &report)
                    .with_context(|| format!("partition {partition}"))?;
                wiring.reporter.record(partition, report);
            }
            Happening::LinkDown { link, cause, .. } => self.end_link(wiring, link, cause)?,
            Happening::StreamEnded { partition, link, stream, side, reason, .. } => {
                trace!(self, "node {node} p{partition} ends {side:?} {stream}: {reason}");
                let end = wiring.links[&link];
                self.network.watch(end).note_local_end(end.side, stream, side, reason)?;
                self.coverage.count_if(reason.is_violation(), Reached::StreamViolations);
            }
            Happening::RolledBack { .. } => self.coverage.count(Reached::Rollbacks),
            Happening::Diverged { partition, commit, shared, .. } => {
                bail!("partition {partition} diverged: {commit} is committed, {shared} shared")
            }
            Happening::LinkUp { .. }
            | Happening::SnapshotInstalled { .. }
            | Happening::Retired(_) => {}
        }
        Ok(())
    }

    fn check_report(
        &mut self,
        process: &Process<DURABLE>,
        Identity { node, incarnation, .. }: Identity,
        replicator: &Replicator<DURABLE>,
        partition: PartitionId,
        report: &Report,
    ) -> Result<()> {
        ensure!(replicator.is_loaded(), "a loading node made a report (S9)");
        let index = usize::from(partition);
        let ledger = &mut self.ledgers[index];
        match *report {
            Report::Position(epoch, position) => {
                let synced = self.machines[node as usize].disk_watch.synced(partition);
                ledger.check_answer(
                    node,
                    epoch,
                    position,
                    synced,
                    process.committed_at_start[index],
                )?;
                let copies = &replicator.assignment(partition).copies;
                let kind = match copies.len() {
                    5 => Reached::MajoritiesOfFiveThatLackACommit,
                    _ => Reached::MajoritiesOfThreeThatLackACommit,
                };
                self.coverage.count_if(ledger.would_lose_a_commit(epoch, copies), kind);
                Ok(())
            }
            Report::Progress(epoch, ref progress) => {
                let is_paused = replicator.admission(partition) == Admission::Wait;
                let is_final = progress.drained_at.is_some();
                ensure!(is_paused || !is_final, "requests are admitted after the final seqno (M2)");
                ledger.check_active((incarnation, replicator), partition, epoch)
            }
        }
    }

    fn check_links(&mut self, wiring: &Wiring, replicator: &Replicator<DURABLE>) -> Result<()> {
        for link in &replicator.link_statuses() {
            let end = wiring.links[&link.link];
            self.network.watch(end).check_credit(end.side, link)?;
            let is_newest = end.connection == wiring.newest_greeting[link.peer as usize];
            ensure!(is_newest, "an older link to node {} has beaten a newer one (S8)", link.peer);
            let is_bystander = self.shape.is_gentle && link.peer != GENTLE_VICTIM;
            ensure!(!is_bystander || link.lag < MAX_LAG, "a healthy stream lags: {link:?}");
        }
        Ok(())
    }

    /// A partition refuses requests at once if half of its copies, or of the members, have long been
    /// silent (H3).
    fn check_refusals(
        &mut self,
        wiring: &mut Wiring,
        replicator: &Replicator<DURABLE>,
        map: &braidstream_cluster::Map,
    ) -> Result<()> {
        let (node, now, settings) = (wiring.identity.node, self.now, self.shape.node);
        let time_to_notice =
            settings.unresponsive_after + settings.gone_after + 3 * settings.vitals_interval;
        let paused_until = self.machine(node).paused_until;
        // A machine is not silent before it is a member.
        for (peer, heard_at) in (0..).zip(&mut wiring.heard_at) {
            if map.member(peer).is_none() {
                *heard_at = now;
            }
        }
        let is_silent = |&&peer: &&NodeId| {
            peer != node && now >= wiring.heard_at[peer as usize].max(paused_until) + time_to_notice
        };
        let lacks_members = now >= wiring.counted.1 + time_to_notice
            && !map.most_members(|peer| !is_silent(&&peer));
        for (partition, stuck_since) in (0..).zip(&mut wiring.stuck_since) {
            let copies = &replicator.assignment(partition).copies;
            let is_stuck =
                lacks_members || 2 * copies.iter().filter(is_silent).count() >= copies.len().max(1);
            let stopped_until =
                self.machine(node).stopped_until(shard_of(partition, settings.shards));
            *stuck_since = is_stuck.then(|| stuck_since.unwrap_or(now).max(stopped_until));
            if let Some(since) = *stuck_since {
                self.history.check_refused(node, partition, since, now)?;
                self.coverage.count(Reached::TurnsWithoutAMajority);
            }
        }
        Ok(())
    }
}
