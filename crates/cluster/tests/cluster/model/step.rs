//! One tick of the model.

use braidstream_cluster::{Command, Delays, Reporter, Vitals};
use braidstream_replication::{Assignment, NodeId, PartitionId, Progress, Report};
use rand::RngExt;

use super::{LEADER, TICK, World};

impl World {
    pub fn tick(&mut self) {
        self.now += TICK;
        self.tick_servers();
        for node in 0..self.nodes.len() as NodeId {
            if self.process(node).is_some() && !self.frozen.contains(&node) {
                self.run_node(node);
            }
        }
        self.proposals.extend(self.controller.poll(self.now));
        if self.holds_proposals {
            return;
        }
        for command in std::mem::take(&mut self.proposals) {
            // A kept proposal is applied later, or again, and out of order.
            if self.has_trouble() {
                self.proposals.push(command.clone());
            }
            if !self.has_trouble() {
                self.apply(command);
            }
        }
    }

    fn has_trouble(&mut self) -> bool {
        self.trouble > 0.0 && self.rng.random_bool(self.trouble)
    }

    fn can_talk(&self, a: NodeId, b: NodeId) -> bool {
        !self.cuts.contains(&(a.min(b), a.max(b)))
    }

    fn is_loaded(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|p| p.incarnation != 0 && p.loaded_at <= self.now)
    }

    fn are_linked(&self, a: NodeId, b: NodeId) -> bool {
        a != b && self.can_talk(a, b) && self.is_loaded(a) && self.is_loaded(b)
    }

    fn run_node(&mut self, node: NodeId) {
        if self.can_talk(node, LEADER) && !self.has_trouble() {
            self.fetch_map(node);
        }
        let can_sync = !self.hung.contains(&node);
        // Long runs would spend nearly all their time on copies that have nothing to do.
        let is_idle = self.write_rate == 0.0
            && !self.servers.is_empty()
            && self.now - self.map_changed_at > 20 * TICK;
        for id in (0..self.map.partition_count() as PartitionId).take_while(|_| !is_idle) {
            if self.is_loaded(node)
                && let Some(assignment) = self.node(node).obey(node, id, can_sync)
            {
                self.lead(node, id, &assignment);
            }
        }
        self.send_heartbeat(node);
        if self.process(node).is_some_and(|p| p.stopping && p.map.may_exit(node)) {
            self.kill(node);
        }
    }

    fn fetch_map(&mut self, node: NodeId) {
        let Some(process) = &mut self.nodes[node as usize].process else { return };
        process.map = self.map.clone();
        if process.incarnation != 0 {
            return;
        }
        if let Some(incarnation) = self.map.incarnation_of(node, process.token) {
            process.incarnation = incarnation;
            process.reporter = Some(Reporter::new(node, incarnation));
        } else if let Some(member) = self.map.member(node) {
            let (token, replaces) = (process.token, member.incarnation);
            self.proposals.push(Command::Register { info: member.info.clone(), token, replaces });
        }
    }

    fn send_heartbeat(&mut self, node: NodeId) {
        let peers = 0..self.nodes.len() as NodeId;
        let links_up: Vec<_> = peers.filter(|&peer| self.are_linked(node, peer)).collect();
        let late = |node| self.late_ms.get(&node).copied().unwrap_or(0);
        let delays = Delays {
            round_trips_ms: links_up.iter().map(|&to| (to, 1 + late(node) + late(to))).collect(),
            ..self.delays.get(&node).cloned().unwrap_or_default()
        };
        let (loaded, space) = (self.is_loaded(node), self.space(node));
        let load = self.load_report(node, &links_up);
        let marks = self.node(node).marks.clone();
        let arrives = self.can_talk(node, LEADER) && !self.has_trouble();
        let Some(process) = &mut self.nodes[node as usize].process else { return };
        let Some(reporter) = &mut process.reporter else { return };
        let (stopping, lag_ms) = (process.stopping, self.lag_ms);
        let lead = self.wall_leads_ms.get(&node).copied().unwrap_or(0);
        reporter.set_vitals(Vitals {
            loaded,
            stopping,
            has_clients: false,
            links_up,
            marks,
            checked_marks: Some(process.checked_marks.clone()),
            lag_ms,
            delays,
            load,
            space,
            clocks: Some(braidstream_cluster::ClockReport {
                wall: self.cluster_time + lead,
                lead,
                may_be_behind: false,
            }),
            map_version: process.map.version(),
            clock_is_unconfirmed: self.unconfirmed.contains(&node),
        });
        if reporter.has_news() || process.next_heartbeat <= self.now {
            process.next_heartbeat = self.now + self.settings.heartbeat_interval;
            let heartbeat = reporter.heartbeat();
            if arrives {
                reporter.handle_reply(self.controller.handle_heartbeat(heartbeat, self.now));
            }
        }
        if let Some(marks) = reporter.take_relayed_marks() {
            self.node(node).handle_relayed_marks(marks);
        }
    }

    fn lead(&mut self, node: NodeId, id: PartitionId, assignment: &Assignment) {
        let writes = assignment.handover_to.is_none() && self.rng.random_bool(self.write_rate);
        let is_new = self.process(node).unwrap().map.partition(id).unwrap().is_new();
        let copy = self.node(node).disk.get_mut(&id).unwrap();
        copy.log.extend((writes && !is_new).then_some(assignment.epoch));
        let log = copy.log.clone();
        let mut term = self.node(node).process.as_mut().unwrap().terms.remove(&id).unwrap();

        term.acknowledged.retain(|&peer, (incarnation, _)| {
            self.are_linked(node, peer) && self.process(peer).unwrap().incarnation == *incarnation
        });
        if !self.hung.contains(&node) {
            term.acknowledged.insert(node, (0, log.len()));
        }
        for peer in assignment.holders() {
            if self.takes_records(node, peer, id, assignment) && !self.has_trouble() {
                let batch = if self.has_trouble() { 1 } else { 200 };
                let incarnation = self.process(peer).unwrap().incarnation;
                let copy = self.node(peer).disk.entry(id).or_default();
                copy.follow(&log, batch);
                if copy.proven {
                    term.acknowledged.insert(peer, (incarnation, copy.log.len()));
                }
            }
        }
        let state_failed = self.node(node).disk[&id].state_failed;
        let progress = Progress { state_failed, ..term.advance(assignment, log.len()) };
        self.check(id, &log, term.committed, assignment.epoch);
        let copy = self.node(node).disk.get_mut(&id).unwrap();
        copy.committed = term.committed.max(copy.committed);

        let process = self.node(node).process.as_mut().unwrap();
        process.terms.insert(id, term);
        process.reporter.as_mut().unwrap().record(id, Report::Progress(assignment.epoch, progress));
    }

    fn takes_records(&self, from: NodeId, to: NodeId, id: PartitionId, sent: &Assignment) -> bool {
        self.are_linked(from, to)
            && !self.frozen.contains(&to)
            && !self.stalled.contains(&to)
            && !self.hung.contains(&to)
            && !self.declined.contains(&(id, to))
            && !self.lagging.contains(&(id, to))
            && (self.process(to).and_then(|process| process.map.assignment(id)))
                .is_some_and(|known| known.epoch == sent.epoch && known.is_held_by(to))
    }

    /// The oracle: commits never disagree, and a later active has all that was committed before.
    fn check(&mut self, id: PartitionId, log: &[u64], committed: usize, epoch: u64) {
        let (known, known_epoch) = &mut self.committed[usize::from(id)];
        let agrees = known.iter().zip(&log[..committed]).all(|(a, b)| a == b);
        assert!(agrees, "partition {id} lost a committed record: epoch {epoch} overwrote it");
        let has_all = epoch < *known_epoch || log.starts_with(known);
        assert!(has_all, "partition {id} lost a committed record: epoch {epoch} lacks it");
        if committed > known.len() {
            *known = log[..committed].to_vec();
            *known_epoch = epoch.max(*known_epoch);
        }
    }
}
