//! The active's work: prepare, commit, abort, and confirming reads.

use super::Replicator;
use crate::copy::{Copy, Role};
use crate::link::Link;
use crate::record::Record;
use crate::{Epoch, MAX_RECORD_BYTES, NodeId, PartitionId, Seqno, State};

/// Whether this node can take a request for a partition now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It can, as the active of this epoch.
    Open(Epoch),
    /// Not yet: an election, a handover, an abort or a slow disk has to finish.
    Wait,
    /// Another node is the active.
    Elsewhere(NodeId),
}

/// What became of a record, or of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Ask again in a later turn.
    Pending,
    /// The answer may be given.
    Committed,
    /// This node cannot vouch for it. A read may be tried again; a write's outcome is unknown.
    Unknown,
}

/// An answer that was computed from an active's log, and may not be given until it is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadTicket {
    /// In which it was computed.
    pub epoch: Epoch,
    /// The last record that it may rest on.
    pub seqno: Seqno,
    /// A copy confirms it by answering this round of pings, or this round of questions about the time.
    round: u64,
    time_round: u64,
}

impl<S: State> Replicator<S> {
    /// Ask before each [`propose`](Self::propose) or [`begin_read`](Self::begin_read).
    #[inline]
    pub fn admission(&self, partition: PartitionId) -> Admission {
        let copy = self.copy(partition);
        if copy.active().is_some() {
            let is_open = self.has_journal_room() && copy.takes_prepares();
            return if is_open { Admission::Open(copy.stored.promised) } else { Admission::Wait };
        }
        match copy.assignment.active {
            Some(active) if active.node != self.identity.node => Admission::Elsewhere(active.node),
            _ => Admission::Wait,
        }
    }

    /// The part of [`admission`](Self::admission) that is the same for all partitions.
    #[inline]
    pub fn has_journal_room(&self) -> bool {
        self.journal.backlog_bytes() < self.settings.journal_backlog_bytes
    }

    /// The other part: this is an established active, with no handover or abort under way.
    pub fn takes_prepares(&self, partition: PartitionId) -> bool {
        self.copy(partition).takes_prepares()
    }

    /// Whether this is the active, and has streams to enough copies to commit.
    pub fn streams_to_majority(&self, partition: PartitionId) -> bool {
        let copy = self.copy(partition);
        copy.active().is_some_and(|active| {
            let follows = |node| node == self.identity.node || active.stream_to(node).is_some();
            copy.assignment.majority_value(|node| follows(node).into()) > 0
        })
    }

    /// The partitions whose writes should wait for now, so that a copy can catch up (rule D1).
    pub fn throttled(&self) -> impl Iterator<Item = PartitionId> {
        self.outrun.iter().copied().filter(|&partition| {
            let copy = self.copy(partition);
            let mut streams = copy.active().into_iter().flat_map(|active| &active.streams);
            streams.any(|stream| stream.holds_up_writes(&copy.stored.log.tail))
        })
    }

    /// Logs a prepare, and returns its seqno. [`outcome`](Self::outcome) tells when it commits.
    ///
    /// # Panics
    /// If the change is longer than [`MAX_RECORD_BYTES`], or unless admission has been open since
    /// the partition's last [`assign`](Self::assign) or [`abort_pending`](Self::abort_pending).
    #[inline]
    pub fn propose(&mut self, partition: PartitionId, change: &[u8]) -> Seqno {
        assert!(self.copy(partition).takes_prepares());
        assert!(change.len() <= MAX_RECORD_BYTES);
        self.kept_bytes_since_sweep += change.len();
        self.append_own(partition, Record::Prepare(change))
    }

    /// Logs an abort of every pending prepare of this epoch, and returns whether there were any.
    /// Their outcome is unknown: a later active that lacks the abort will commit them.
    pub fn abort_pending(&mut self, partition: PartitionId) -> bool {
        let copy = self.copy(partition);
        let log = &copy.stored.log;
        // Until the branch commits, the pending prepares are inherited ones (rule W3).
        let can_abort = copy.active().is_some_and(|active| active.is_established(log))
            && log.commit() < log.last()
            && !log.has_pending_abort();
        if can_abort {
            self.append_own(partition, Record::Abort { first: log.commit() + 1 });
            self.counters.aborts += 1;
        }
        can_abort
    }

    #[inline(always)]
    fn append_own(&mut self, partition: PartitionId, record: Record) -> Seqno {
        let copy = &mut self.copies[usize::from(partition)];
        if copy.active().is_some_and(|active| active.journaled == copy.stored.log.last()) {
            self.proposed.push(partition);
        }
        copy.stored.log.append(record)
    }

    /// What became of the record that this node logged at `seqno` as the active of `epoch`.
    /// Ask no more about a prepare that [`abort_pending`](Self::abort_pending) has aborted.
    #[inline]
    pub fn outcome(&self, partition: PartitionId, epoch: Epoch, seqno: Seqno) -> Outcome {
        let stored = &self.copy(partition).stored;
        let is_still_logged = stored.promised == epoch
            || (seqno <= stored.log.last() && stored.log.history().epoch_at(seqno) == Some(epoch));
        match (is_still_logged, seqno <= stored.log.commit()) {
            (true, true) => Outcome::Committed,
            (true, false) => Outcome::Pending,
            (false, _) => Outcome::Unknown,
        }
    }

    /// Starts to confirm an answer that was just computed, under open admission, from the
    /// committed state and any pending prepares (rules W5 and W6).
    pub fn begin_read(&mut self, partition: PartitionId) -> ReadTicket {
        self.begin_read_before(partition, u64::MAX)
    }

    /// Like [`Self::begin_read`], for a request that came before `time_round` was
    /// [asked](Self::ask_time). A copy that answers that round on an open stream had followed no newer
    /// active by then, so it needs no ping.
    #[inline]
    pub fn begin_read_before(&mut self, partition: PartitionId, time_round: u64) -> ReadTicket {
        if std::mem::take(&mut self.is_round_sent) {
            self.round += 1;
        }
        let copy = &self.copies[usize::from(partition)];
        let (epoch, seqno) = (copy.stored.promised, copy.stored.log.last());
        let ticket = ReadTicket { epoch, seqno, time_round, round: self.round };
        if !self.is_confirmed(copy, ticket) {
            for stream in copy.active().iter().flat_map(|active| &active.streams) {
                let link = self.links.get_mut(&stream.link).expect("a stream has a link");
                if link.time_asked < time_round {
                    link.wanted_round = self.round;
                }
            }
        }
        ticket
    }

    #[inline]
    fn is_confirmed(&self, copy: &Copy<S>, ticket: ReadTicket) -> bool {
        let has_answered = |link: &Link| {
            link.confirmed_round >= ticket.round || link.time_answered >= ticket.time_round
        };
        let confirms = |node| match copy.active().and_then(|active| active.stream_to(node)) {
            Some(stream) => has_answered(&self.links[&stream.link]),
            None => node == self.identity.node,
        };
        copy.assignment.majority_value(|node| confirms(node).into()) > 0
    }

    /// `Committed` once the answer may be given. It survives an election that this node wins again.
    pub fn read_outcome(&self, partition: PartitionId, ticket: ReadTicket) -> Outcome {
        let copy = self.copy(partition);
        let Some(active) = copy.active() else {
            let is_election = copy.assignment.active.is_none();
            return if is_election { Outcome::Pending } else { Outcome::Unknown };
        };
        if ticket.epoch < copy.reign.0 {
            return Outcome::Unknown;
        }
        if !self.is_confirmed(copy, ticket) || !active.is_established(&copy.stored.log) {
            return Outcome::Pending;
        }
        self.outcome(partition, ticket.epoch, ticket.seqno)
    }

    /// Commits what a majority has synced, and frees what every consumer has.
    pub(super) fn advance_commit(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Active(active), log) = (&mut copy.role, &mut copy.stored.log) else { return };
        if active.paused_until.is_some() {
            self.unreported.insert(partition);
        }
        if log.commit() < log.last() || active.is_unconfirmed {
            let synced = copy.assignment.majority_value(|node| match active.stream_to(node) {
                Some(stream) => stream.acked,
                None if node == self.identity.node => active.synced,
                None => 0,
            });
            if active.is_unconfirmed && active.mending.is_none() && synced >= active.branch {
                (active.is_unconfirmed, copy.is_readable) = (false, true);
                self.unreported.insert(partition);
            }
            let commit = log.commit_point_within(synced);
            // Earlier epochs' records commit only together with this one's branch (rule W2).
            if commit > log.commit() && commit >= active.branch {
                if !active.is_established(log) {
                    copy.is_readable = true;
                    self.unreported.insert(partition);
                }
                self.advanced.push_back(partition);
                log.commit_to(commit);
                for stream in active.streams.iter_mut().filter(|stream| !stream.is_notice_queued) {
                    let link = self.links.get_mut(&stream.link).expect("a stream has a link");
                    if link.notices.is_empty() {
                        link.notices_due = self.now + self.settings.notice_delay;
                    }
                    link.notices.push((partition, stream.id));
                    stream.is_notice_queued = true;
                }
            }
        }
        active.trim(log);
        self.apply_or_gather(partition);
    }
}
