//! One turn of a node's data thread, in the order that the real one keeps.

use anyhow::{Context, Result, bail, ensure};
use braidstream_cluster::{Reporter, Vitals};
use braidstream_node::Engine;
use braidstream_replication::{
    Admission, Event as Happening, Identity, Millis, NodeId, PartitionId, Report,
};

use crate::coverage::Reached;
use crate::node::{Death, Input, Process, ProcessEvent, ProcessId, Running};
use crate::shape::GENTLE_VICTIM;
use crate::world::{Event, NEVER, World};

const REGISTRATION_RETRY: Millis = 20;
const UNRESPONSIVE_AFTER: Millis = 800;
/// What one node's or one stream's trouble may cost the others.
const MAX_LAG: Millis = 2_000;

impl World {
    pub fn turn(&mut self, node: NodeId) -> Result<()> {
        self.node(node).turn_at = NEVER;
        let Some(mut process) = self.node(node).process.take() else { return Ok(()) };
        let result = self.run_process(&mut process);
        self.node(node).process = Some(process);
        result.with_context(|| format!("node {node}"))
    }

    fn run_process(&mut self, process: &mut Process) -> Result<()> {
        let ProcessId { node, token } = process.id;
        let incarnation = process.map.incarnation_of(node, token);
        let mut running = match (process.running.take(), incarnation) {
            (Some(running), Some(_)) => running,
            (None, Some(incarnation)) => self.begin_running(process, incarnation),
            (None, None) => {
                self.register(process);
                self.wake(node, self.now + REGISTRATION_RETRY);
                return Ok(());
            }
            (running @ Some(_), None) => {
                process.running = running;
                self.schedule(0, Event::Process(process.id, ProcessEvent::Exit(Death::Exit)));
                return Ok(());
            }
        };
        self.run_engine(process, &mut running)?;
        let deadline = process.started_at + running.engine.next_deadline();
        let due = deadline.min(running.heartbeat_at).min(self.next_network_work(&running));
        let due = if running.engine.awaits_workers() { self.now } else { due };
        self.wake(node, due.max(self.now + 1));
        process.running = Some(running);
        if process.is_stopping && process.map.may_exit(node) {
            let lingering = self.dice.up_to(50);
            self.schedule(lingering, Event::Process(process.id, ProcessEvent::Exit(Death::Exit)));
        }
        Ok(())
    }

    fn begin_running(&mut self, process: &Process, incarnation: u64) -> Running {
        let (node, partitions) = (process.id.node, self.shape.partitions);
        trace!(self, "node {node} is incarnation {incarnation}");
        let identity = Identity {
            cluster: 1,
            node,
            incarnation,
            partitions,
            random: self.dice.up_to(1 << 20),
        };
        let mut engine =
            Engine::new(identity, self.shape.engine, &process.map, self.clock(process));
        let workers = (0..self.dice.up_to(2)).map(|_| engine.add_worker(|| {})).collect();
        Running {
            engine,
            workers,
            reporter: Reporter::new(node, incarnation),
            links: Default::default(),
            dial_at: vec![0; self.nodes.len()],
            newest_greeting: vec![0; self.nodes.len()],
            heartbeat_at: 0,
            checked_commits: vec![0; partitions],
        }
    }

    fn run_engine(&mut self, process: &mut Process, running: &mut Running) -> Result<()> {
        let id = process.id;
        let clock = self.clock(process);
        self.history.note_wall_clock(clock.unix);
        running.engine.begin_turn(clock);
        if process.map.version() > running.engine.map().version() {
            trace!(self, "node {} takes map {}", id.node, process.map.version());
            running.engine.handle_map(&process.map);
            self.check_copies(running)?;
        }
        let mut requests = Vec::new();
        for input in std::mem::take(&mut process.inbox) {
            match input {
                Input::Loaded(copies, store) => running.engine.handle_loaded(copies, store),
                Input::Synced(batch) => running.engine.replicator.handle_synced(batch),
                Input::Accepted(end) => self.accept(running, end),
                Input::DialAgain(peer) => running.dial_at[peer as usize] = 0,
                Input::Requests(batch, sent_at) => requests.push((batch, sent_at)),
            }
        }
        self.check_copies(running)?;
        self.dial(id, running);
        self.receive(running)?;
        self.run_workers(running);
        running.engine.answer();
        self.take_replies(&mut running.engine)?;

        for (batch, sent_at) in requests {
            running.engine.handle_requests(&batch, sent_at - process.started_at, clock.unix);
        }
        self.run_workers(running);
        running.engine.end_turn();
        self.check_copies(running)?;
        self.wake_storage(process);
        self.transmit(running)?;
        self.take_replies(&mut running.engine)?;
        self.history.check_deadlines(id.node, self.now)?;
        self.handle_happenings(process, running)?;
        self.report(process, running)
    }

    /// A worker that is left behind still has requests when the map changes or an abort is due.
    fn run_workers(&mut self, running: &Running) {
        for worker in &running.workers {
            while self.dice.up_to(1) == 1 && worker.step() {}
        }
    }

    /// Checks the copies whose commit point has moved, and one at random.
    pub fn check_copies(&mut self, running: &mut Running) -> Result<()> {
        let engine = &running.engine;
        let sampled = self.dice.index(4 * self.shape.partitions);
        for (index, checked) in running.checked_commits.iter_mut().enumerate() {
            let partition = index as PartitionId;
            let before = std::mem::replace(checked, engine.replicator.commit(partition));
            if before != *checked || index == sampled {
                let wall_clock = self.history.latest_wall_clock();
                self.ledgers[index]
                    .check_copy(engine, partition, before, wall_clock, &mut self.coverage)
                    .with_context(|| format!("partition {partition}"))?;
                if self.dice.percent(self.shape.key_check_percent) {
                    self.ledgers[index].check_keys(engine, partition)?;
                }
            }
        }
        Ok(())
    }

    fn handle_happenings(&mut self, process: &Process, running: &mut Running) -> Result<()> {
        let node = process.id.node;
        while let Some(happening) = running.engine.replicator.poll_event() {
            match happening {
                Happening::Report(partition, report) => {
                    trace!(self, "node {node} p{partition} reports {report:?}");
                    self.check_report(process, &running.engine, partition, &report)
                        .with_context(|| format!("partition {partition}"))?;
                    running.reporter.record(partition, report);
                }
                Happening::LinkDown { link, cause, .. } => self.end_link(running, link, cause)?,
                Happening::StreamEnded { partition, link, stream, side, reason, .. } => {
                    trace!(self, "node {node} p{partition} ends {side:?} {stream}: {reason}");
                    let end = running.links[&link];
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
        }
        Ok(())
    }

    fn check_report(
        &mut self,
        process: &Process,
        engine: &Engine,
        partition: PartitionId,
        report: &Report,
    ) -> Result<()> {
        ensure!(engine.replicator.is_loaded(), "a loading node made a report (S9)");
        let (node, index) = (process.id.node, usize::from(partition));
        let ledger = &mut self.ledgers[index];
        match *report {
            Report::Position(epoch, position) => {
                let synced = self.nodes[node as usize].disk_watch.synced(partition);
                ledger.check_answer(
                    node,
                    epoch,
                    position,
                    synced,
                    process.committed_at_start[index],
                )
            }
            Report::Progress(epoch, ref progress) => {
                let is_paused = engine.replicator.admission(partition) == Admission::Wait;
                let is_final = progress.drained_at.is_some();
                ensure!(is_paused || !is_final, "requests are admitted after the final seqno (M2)");
                ledger.check_active(engine, partition, epoch)
            }
        }
    }

    fn report(&mut self, process: &Process, running: &mut Running) -> Result<()> {
        let replicator = &running.engine.replicator;
        let mut links = replicator.link_statuses();
        for link in &links {
            let end = running.links[&link.link];
            self.network.watch(end).check_credit(end.side, link)?;
            let is_newest = end.connection == running.newest_greeting[link.peer as usize];
            ensure!(is_newest, "an older link to node {} has beaten a newer one (S8)", link.peer);
            let is_bystander = self.shape.is_gentle && link.peer != GENTLE_VICTIM;
            ensure!(!is_bystander || link.lag < MAX_LAG, "a healthy stream lags: {link:?}");
        }
        links.retain(|link| link.silent_for < UNRESPONSIVE_AFTER / self.shape.pace);
        links.sort_by_key(|link| link.peer);
        running.reporter.set_vitals(Vitals {
            loaded: replicator.is_loaded(),
            stopping: process.is_stopping,
            links_up: links.iter().map(|link| link.peer).collect(),
            lag_ms: links.iter().map(|link| link.live_lag).max().unwrap_or(0),
            ..Vitals::default()
        });
        if running.reporter.has_news() || self.now >= running.heartbeat_at {
            running.heartbeat_at = self.now + self.shape.controller.heartbeat_interval;
            self.send_heartbeat(process, running.reporter.heartbeat());
        }
        Ok(())
    }
}
