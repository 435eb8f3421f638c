//! One partition's one true history, against which every copy is held.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use braidstream_check::logged::{self, State};
use braidstream_log::FakeDisk;
use braidstream_replication::codec::Reader;
use braidstream_replication::wire::Record;
use braidstream_replication::{
    Assignment, Epoch, Millis, NodeId, PartitionId, Position, Replicator, Seqno,
    State as Replicated,
};
use braidstream_seats::table::{Note, Swept, Table, UnixMillis, change_time, notes};

use super::Outline;
use super::collections::Mirror;
use super::encoding;
use crate::coverage::{Coverage, Reached};

pub struct Ledger {
    /// Every record that was ever written to a disk, encoded.
    records: BTreeMap<(Epoch, Seqno), Vec<u8>>,
    /// For each node and epoch, the last of that epoch's records that the node has ever synced.
    synced: Vec<BTreeMap<Epoch, Seqno>>,
    /// Indexed by seqno, from the empty state at 0.
    pub(super) committed: Vec<Committed>,
    mirror: Mirror,
    /// The newest epoch that has committed anything.
    committing_epoch: Epoch,
    actives: BTreeMap<Epoch, u64>,
    /// Every answer in an election.
    answers: BTreeMap<(Epoch, NodeId), Vote>,
    /// For each node, a seqno that its stale reads have reached.
    pub shown: Vec<Seqno>,
    /// The holders whose disks last forgot.
    pub forgetful: Vec<NodeId>,
    /// The nodes whose disks were spoilt while they were holders, since the cluster was last at rest.
    pub spoilt: Vec<NodeId>,
}

struct Vote {
    is_proven: bool,
    has_every_commit: bool,
}

#[derive(Clone, Default)]
pub(super) struct Committed {
    epoch: Epoch,
    is_aborted: bool,
    /// The state after this record.
    pub state: State,
    pub stamp: Stamp,
    /// The time that its change carries.
    pub time: Option<UnixMillis>,
    /// A reply has been put down to this record.
    pub is_claimed: bool,
    /// When that request was sent, or 0 if the record may be the search's deletion.
    pub sent_at: Millis,
}

impl logged::Record for Committed {
    fn state(&self) -> &State {
        &self.state
    }

    fn is_claimed(&self) -> bool {
        self.is_claimed
    }
}

/// When a record was committed.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub(super) at: Millis,
    /// Cluster time can have been no later.
    pub(super) latest_time: UnixMillis,
}

impl Ledger {
    pub fn new(nodes: usize) -> Self {
        Self {
            records: BTreeMap::new(),
            synced: vec![BTreeMap::new(); nodes],
            committed: vec![Committed::default()],
            mirror: Mirror::default(),
            committing_epoch: 0,
            actives: BTreeMap::new(),
            answers: BTreeMap::new(),
            shown: vec![0; nodes],
            forgetful: Vec::new(),
            spoilt: Vec::new(),
        }
    }

    pub fn commit(&self) -> Seqno {
        self.committed.len() as Seqno - 1
    }

    pub fn latest_state(&self) -> &State {
        &self.committed[self.commit() as usize].state
    }

    pub(super) fn note(&mut self, epoch: Epoch, seqno: Seqno, record: Record) -> Result<()> {
        let known = self.records.entry((epoch, seqno)).or_default();
        if known.is_empty() {
            record.put(known);
        }
        let is_same = Record::read(&mut Reader(known)) == Ok(record);
        ensure!(is_same, "epoch {epoch} has two different records at {seqno}");
        Ok(())
    }

    pub(super) fn note_synced(&mut self, node: NodeId, log: &Outline) {
        for (epoch, end) in log.epoch_ends() {
            let known = self.synced[node as usize].entry(epoch).or_default();
            if *known >= end {
                break;
            }
            *known = end;
        }
    }

    pub(super) fn has_synced(&self, node: NodeId, epoch: Epoch, seqno: Seqno) -> bool {
        self.synced[node as usize].get(&epoch).is_some_and(|&end| end >= seqno)
    }

    /// Whether `log` has the committed records up to `seqno`.
    fn is_held_by(&self, log: &Outline, seqno: Seqno) -> bool {
        let epoch = self.committed[seqno as usize].epoch;
        log.last >= seqno && log.epoch_at(seqno).is_none_or(|found| found == epoch)
    }

    pub fn had_proven_majority(&self, assignment: &Assignment) -> bool {
        is_majority(&assignment.copies, |node| {
            self.answers.get(&(assignment.epoch, node)).is_some_and(|vote| vote.is_proven)
        })
    }

    /// Whether most copies have answered an election, and none of them may win it.
    pub fn would_lose_a_commit(&self, epoch: Epoch, copies: &[NodeId]) -> bool {
        let vote = |node| self.answers.get(&(epoch, node));
        epoch > self.committing_epoch
            && is_majority(copies, |node| vote(node).is_some())
            && !copies.iter().filter_map(|&node| vote(node)).any(|vote| vote.has_every_commit)
    }

    /// The nodes that have synced the newest commit.
    pub fn holders_of_commit(&self) -> Vec<NodeId> {
        let (commit, nodes) = (self.commit(), 0..self.synced.len() as NodeId);
        let epoch = self.committed[commit as usize].epoch;
        nodes.filter(|&node| self.has_synced(node, epoch, commit)).collect()
    }

    /// The most memory that the changes which were committed `during` this time can have added.
    pub fn growth(&self, during: &Range<Millis>) -> u64 {
        let changes =
            self.committed.array_windows().filter(|[_, it]| during.contains(&it.stamp.at));
        let bytes = |it: &Committed| encoding::memory_bytes(&it.state);
        changes.map(|[before, after]| bytes(after).saturating_sub(bytes(before))).sum()
    }

    /// Checks a change of the map against what the copies have really said and synced.
    pub fn check_decision(&self, old: &Assignment, new: &Assignment) -> Result<()> {
        if let (None, Some(active)) = (old.active, new.active) {
            let has_answered = |node| self.answers.contains_key(&(new.epoch, node));
            let is_elected = has_answered(active.node) && is_majority(&new.copies, has_answered);
            ensure!(is_elected, "epoch {} was published without its election (F4)", new.epoch);
        }
        if new.copies == old.next_copies && new.epoch == old.epoch {
            let has_branch = |node| self.has_synced(node, new.epoch, 1);
            ensure!(is_majority(&new.copies, has_branch), "a joint phase ended too soon (M1)");
        }
        Ok(())
    }

    /// Checks a copy's answer in an election against its disk.
    pub fn check_answer(
        &mut self,
        node: NodeId,
        epoch: Epoch,
        position: Position,
        synced: &Outline,
        committed_at_start: Seqno,
    ) -> Result<()> {
        // The disk can be ahead by a later promise, or by what a later epoch has sent since.
        ensure!(synced.promised >= epoch, "epoch {epoch} was answered before it was synced (F1)");
        let is_synced =
            position.seqno == 0 || self.has_synced(node, position.branch_epoch, position.seqno);
        ensure!(is_synced, "{position:?} was reported before it was synced (F1)");
        let has_every_commit = self.is_held_by(synced, self.commit());
        self.answers.insert((epoch, node), Vote { is_proven: position.proven, has_every_commit });
        if position.proven {
            let has_caught_up = self.is_held_by(synced, committed_at_start);
            ensure!(has_caught_up, "a proven copy lacks seqno {committed_at_start} (F3)");
        }
        Ok(())
    }

    /// An epoch has one active, which holds whatever earlier epochs have committed.
    pub fn check_active(
        &mut self,
        (incarnation, replicator): (u64, &Replicator<impl Replicated>),
        id: PartitionId,
        epoch: Epoch,
    ) -> Result<()> {
        let is_only = *self.actives.entry(epoch).or_insert(incarnation) == incarnation;
        ensure!(is_only, "epoch {epoch} has two actives");
        let (log, commit) = (outline(replicator, id), self.commit());
        let has_all = epoch < self.committing_epoch || self.is_held_by(&log, commit);
        ensure!(has_all, "the active of epoch {epoch} lacks the committed seqno {commit}");
        Ok(())
    }

    /// Takes what an active has newly committed, and checks a copy's commit point.
    pub fn check_copy(
        &mut self,
        (node, replicator): (NodeId, &Replicator<impl Replicated>),
        id: PartitionId,
        earlier_commit: Seqno,
        stamp: Stamp,
        coverage: &mut Coverage,
    ) -> Result<()> {
        let commit = replicator.commit(id);
        let assignment = replicator.assignment(id);
        let is_deleted = commit == 0 && !assignment.is_held_by(node);
        ensure!(commit >= earlier_commit || is_deleted, "the commit point went back to {commit}");
        if commit != earlier_commit {
            let log = outline(replicator, id);
            let shared = commit.min(self.commit());
            ensure!(self.is_held_by(&log, shared), "seqno {shared} was committed in two ways");
            if commit > shared {
                ensure!(replicator.is_active(id), "a replica was first to commit {commit}");
                self.check_majority(assignment, &log, commit)?;
                self.extend(&log, commit, stamp, coverage)?;
                self.check_copies_exist(assignment)?;
                coverage.count_if(!assignment.next_copies.is_empty(), Reached::JointCommits);
            }
        }
        let is_split = self.committed[commit as usize].is_aborted;
        ensure!(!is_split, "the commit point {commit} is before its abort (W4)");
        Ok(())
    }

    /// A table that stands at `seqno` must have the true state there. Only corrupted bytes
    /// may keep it from being read.
    pub fn check_keys(&self, table: &Table, seqno: Seqno, disk: &FakeDisk) -> Result<()> {
        let committed = self.committed.get(seqno as usize).filter(|it| !it.is_aborted);
        let committed = committed.with_context(|| format!("a table is at {seqno}, uncommitted"))?;
        encoding::check_table(table, &committed.state, disk)
            .with_context(|| format!("a table at {seqno} is not in its committed state"))
    }

    fn check_majority(&self, assignment: &Assignment, log: &Outline, commit: Seqno) -> Result<()> {
        let epoch = assignment.epoch;
        ensure!(
            log.epoch_at(commit) == Some(epoch),
            "{commit} was committed before the branch (W2)"
        );
        let confirms =
            |node| !assignment.excluded.contains(&node) && self.has_synced(node, epoch, commit);
        let is_durable = is_majority(&assignment.copies, confirms)
            && (assignment.next_copies.is_empty()
                || is_majority(&assignment.next_copies, confirms));
        ensure!(is_durable, "{commit} was committed before a majority had synced it");
        Ok(())
    }

    fn check_copies_exist(&self, assignment: &Assignment) -> Result<()> {
        let was_filled = |&node: &NodeId| self.synced[node as usize].values().any(|&end| end > 0);
        let has_no_keys = || self.latest_state().iter().flatten().next().is_none();
        ensure!(
            assignment.copies.iter().all(was_filled) || has_no_keys(),
            "a write was committed before every copy existed (F8)"
        );
        Ok(())
    }

    /// A key that such a note overlooks may never be searched for again.
    fn check_swept(&self, change: &[u8]) -> Result<()> {
        for note in notes(change) {
            let Note::Swept(Swept { seqno, before }) = note else { continue };
            let then = self.committed.get(seqno as usize).context("a sweep is of a later seqno")?;
            let left = then.state.iter().flatten().find(|item| item.is_overdue(before));
            ensure!(left.is_none(), "the sweep up to {before} at {seqno} left {left:?} (D6)");
        }
        Ok(())
    }

    fn extend(
        &mut self,
        log: &Outline,
        commit: Seqno,
        stamp: Stamp,
        coverage: &mut Coverage,
    ) -> Result<()> {
        let settled = self.commit();
        self.committing_epoch = self.committing_epoch.max(log.last_record().0);
        for seqno in settled + 1..=commit {
            let epoch = log.epoch_at(seqno).context("an uncommitted branch was forgotten")?;
            let encoded = self.records.get(&(epoch, seqno)).context("no disk has a commit")?;
            let (mut state, mut time) = (self.latest_state().clone(), None);
            match Record::read(&mut Reader(encoded))? {
                Record::Branch(_) => {}
                Record::Prepare(change) => {
                    self.mirror.note(seqno, change);
                    if encoding::apply_change(&mut state, change)? {
                        self.mirror.read(&mut state)?;
                        coverage.count(Reached::ChangesToCollections);
                    }
                    self.check_swept(change)?;
                    time = change_time(change);
                    coverage.count(Reached::Commits);
                    coverage.count_if(epoch < self.committing_epoch, Reached::InheritedCommits);
                }
                Record::Abort { first } if first <= settled || first >= seqno => {
                    bail!("the abort at {seqno} cancels {first}, which is not pending (W4)")
                }
                Record::Abort { first } => {
                    let before = &self.committed[first as usize - 1];
                    ensure!(before.epoch == epoch, "{seqno} aborts inherited prepares (W3)");
                    state = before.state.clone();
                    for aborted in &mut self.committed[first as usize..] {
                        (aborted.is_aborted, aborted.state) = (true, state.clone());
                    }
                    self.mirror.abort_from(first);
                    coverage.count(Reached::Aborts);
                }
            }
            self.committed.push(Committed { epoch, state, stamp, time, ..Committed::default() });
        }
        Ok(())
    }
}

fn outline(replicator: &Replicator<impl Replicated>, id: PartitionId) -> Outline {
    Outline::of(replicator.history(id), replicator.copy_status(id).position.seqno)
}

fn is_majority(nodes: &[NodeId], test: impl Fn(NodeId) -> bool) -> bool {
    2 * nodes.iter().filter(|&&node| test(node)).count() > nodes.len()
}
