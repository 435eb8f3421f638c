//! A node's copies, reduced to logs of opaque records. Every append counts as synced.

use std::collections::BTreeMap;

use braidstream_cluster::{Map, Reporter};
use braidstream_replication::wire::LogMark;
use braidstream_replication::{
    Appointment, Assignment, Epoch, HeardMarks, Incarnation, Millis, NodeId, PartitionId, Position,
    Progress, Report,
};

/// A record is named by the epoch that wrote it and its place. An epoch's first is its branch.
pub type Log = Vec<Epoch>;
pub type Disk = BTreeMap<PartitionId, Copy>;

#[derive(Clone, Default)]
pub struct Copy {
    pub log: Log,
    /// What it committed as the active, unless it has rolled that back.
    pub committed: usize,
    pub proven: bool,
    pub inherited: Option<LogMark>,
    pub damaged: bool,
    pub gone_back: bool,
    pub state_failed: bool,
    pub salvaged: u64,
}

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    pub marks: HeardMarks,
    /// Its data path is yet to be given the relayed marks.
    pub is_behind_on_marks: bool,
    pub process: Option<Process>,
}

#[derive(Default)]
pub struct Process {
    pub token: u64,
    /// 0 until the process has registered.
    pub incarnation: Incarnation,
    pub loaded_at: Millis,
    /// The epochs of this map are the ones it has promised.
    pub map: Map,
    pub reporter: Option<Reporter>,
    pub next_heartbeat: Millis,
    pub stopping: bool,
    pub checked_marks: Vec<LogMark>,
    pub terms: BTreeMap<PartitionId, Term>,
}

/// An active's state in one epoch.
pub struct Term {
    pub epoch: Epoch,
    pub branch_at: usize,
    pub committed: usize,
    /// How much of the log each incarnation of each peer has acknowledged.
    pub acknowledged: BTreeMap<NodeId, (Incarnation, usize)>,
}

impl Copy {
    pub fn position(&self) -> Position {
        let committed = &self.log[..self.committed.min(self.log.len())];
        Position {
            branch_epoch: self.log.last().copied().unwrap_or(0),
            seqno: self.log.len() as u64,
            committed: (committed.last().copied().unwrap_or(0), committed.len() as u64),
            proven: self.proven,
            inherited: self.inherited,
            damaged: self.damaged,
            salvaged: self.salvaged,
            gone_back: self.gone_back,
            state_failed: self.state_failed,
        }
    }

    fn prove(&mut self) {
        (self.proven, self.inherited) = (true, None);
        (self.damaged, self.gone_back) = (false, false);
    }

    /// Rolls back what `source` does not have, and takes up to `batch` more of its records.
    pub fn follow(&mut self, source: &Log, batch: usize) {
        let shared = self.log.iter().zip(source).take_while(|(a, b)| a == b).count();
        self.committed = self.committed.min(shared);
        self.log = source[..source.len().min(shared + batch)].to_vec();
        if self.log.len() == source.len() {
            self.prove();
        }
    }
}

impl Node {
    /// Every log of this model is at position 0, so any later mark shows that it has gone back.
    pub fn handle_relayed_marks(&mut self, marks: Vec<LogMark>) {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_behind_on_marks) else {
            return;
        };
        for mark in marks.iter().filter(|it| it.position > 0) {
            if mark.incarnation == process.incarnation {
                self.process = None;
                return;
            }
            self.disk.values_mut().for_each(|copy| copy.gone_back |= !copy.proven);
        }
        process.checked_marks = marks;
    }

    /// Acts on the node's map by itself: drops the copy, answers the election, or takes office.
    /// Returns the assignment if the node is the active.
    pub fn obey(&mut self, me: NodeId, id: PartitionId, can_sync: bool) -> Option<Assignment> {
        let process = self.process.as_mut()?;
        let assignment = process.map.assignment(id)?.clone();
        if !assignment.is_held_by(me) {
            self.disk.remove(&id);
            return None;
        }
        let copy = self.disk.entry(id).or_default();
        if assignment.active.is_none() && can_sync {
            let answer = Report::Position(assignment.epoch, copy.position());
            process.reporter.as_mut()?.record(id, answer);
        }
        if assignment.active != Some(Appointment { node: me, incarnation: process.incarnation }) {
            return None;
        }
        if process.terms.get(&id).is_none_or(|term| term.epoch != assignment.epoch) {
            copy.log.push(assignment.epoch);
            copy.prove();
            let term = Term {
                epoch: assignment.epoch,
                branch_at: copy.log.len(),
                committed: 0,
                acknowledged: BTreeMap::new(),
            };
            process.terms.insert(id, term);
        }
        Some(assignment)
    }
}

impl Term {
    pub fn synced_on(&self, node: NodeId) -> usize {
        self.acknowledged.get(&node).map_or(0, |&(_, length)| length)
    }

    /// Commits what a majority has, and says how far the epoch has got.
    pub fn advance(&mut self, assignment: &Assignment, length: usize) -> Progress {
        let on_majority = assignment.majority_value(|node| self.synced_on(node) as u64) as usize;
        if on_majority >= self.branch_at {
            self.committed = self.committed.max(on_majority);
        }
        let is_drained = |to| self.committed == length && self.synced_on(to) == length;
        Progress {
            established: self.committed > 0,
            in_step: (assignment.holders().into_iter())
                .filter(|&node| self.synced_on(node) >= self.branch_at)
                .collect(),
            drained_at: assignment.handover_to.filter(|&to| is_drained(to)).map(|_| length as u64),
            state_failed: false,
        }
    }
}
