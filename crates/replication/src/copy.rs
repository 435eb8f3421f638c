//! One node's instance of a partition, and the role that it plays.

use std::collections::VecDeque;

use crate::credit::ReceiveWindow;
use crate::log::Log;
use crate::outbound::Outbound;
use crate::overflow::Missed;
use crate::prefetch::{prefetch, prefetch_all, prefetch_before};
use crate::replicator::{Mending, RebuildBackOff};
use crate::sending::Interrupted;
use crate::wire::{Part, Resume, StreamId};
use crate::{
    Assignment, Epoch, LinkId, Millis, NodeId, PartitionId, Position, Progress, Seqno, State,
    StoredCopy, Urgency,
};

/// A node has one of these for every partition. Those that it does not hold are empty and idle.
/// What every record needs comes first, so that it is prefetched as a few lines in a row.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct Copy<S: State> {
    /// Rule F3.
    pub is_proven: bool,
    /// It has been elected or has caught up in this incarnation, so its disk's past no longer matters.
    pub has_caught_up: bool,
    /// It has been an active, or had a stream accepted, in this incarnation.
    pub has_taken_part: bool,
    /// It has committed whatever an earlier incarnation may have shown to a reader.
    pub is_readable: bool,
    /// Its state is still busy with a snapshot that has ended.
    pub is_installing: bool,
    /// Set while it stays behind for want of memory.
    pub declined: Option<Declined>,
    pub role: Role<S>,
    pub stored: StoredCopy<S>,
    pub assignment: Assignment,
    /// The first and last epoch of this incarnation's latest run as active, in which no other
    /// node's records came between its own.
    pub reign: (Epoch, Epoch),
    /// Streams that ended in a row, which sets the back-off.
    pub failures: u32,
    pub catch_up_bytes: u64,
    /// The commit point at the last sweep, and the last one that was journaled by itself.
    pub swept_commit: Seqno,
    pub idle_commit: Seqno,
    /// Where the older of the two generations ends that a replica keeps for observers.
    pub generation_end: Seqno,
    /// How much it has of the snapshot that is arriving, if one is, and when the last of that came.
    pub arrived: Option<(Resume, Millis)>,
    /// The snapshots that it was sending when their streams ended.
    pub interrupted: Vec<Interrupted<S>>,
    pub missed: Missed,
    pub rebuild_back_off: RebuildBackOff,
    /// The last epoch whose active lacked records that this copy has committed.
    pub diverged_in: Option<Epoch>,
    /// The same, if only a mending has committed them. It then passes for empty to that active, but keeps
    /// its state until a whole snapshot has come, since the active may have bad blocks.
    pub superseded_in: Option<Epoch>,
}

/// The offers of a snapshot that a copy had no room for.
#[derive(Clone, Copy)]
pub(crate) struct Declined {
    /// How many said that the partition needed it, since two in a row did not.
    pub needed_offers: u32,
    /// The last one did.
    pub was_needed: bool,
}

#[derive(Default)]
pub(crate) enum Role<S: State> {
    /// Not held, in an election, or waiting to open a stream.
    #[default]
    Idle,
    Consumer(Inbound),
    Active(Active<S>),
}

/// The consumer's side of a stream.
pub(crate) struct Inbound {
    pub link: LinkId,
    pub id: StreamId,
    /// Where the active's log ended when it accepted.
    pub log_end: Option<Seqno>,
    pub window: ReceiveWindow,
    /// How much of `window` the acknowledgements sent or queued so far return.
    pub returned: u64,
    /// Data that waits for the state, and its cost. Its credit is not returned meanwhile.
    pub deferred: VecDeque<Deferred>,
    pub deferred_bytes: u64,
    pub snapshots_started: u64,
    /// Room is set aside for the records up to here.
    pub reserved_until: Option<Seqno>,
    pub opened_at: Millis,
    pub heard_at: Millis,
}

pub(crate) struct Deferred {
    pub kind: u8,
    pub body: Vec<u8>,
    pub wire_bytes: u64,
    /// See [`State::expanded_bytes`].
    pub expanded_bytes: u64,
}

impl Deferred {
    pub fn part(&self, partition: PartitionId, stream: StreamId) -> Part<'_> {
        Part { kind: self.kind, partition, stream, body: &self.body }
    }
}

pub(crate) struct Active<S: State> {
    pub streams: Vec<Outbound<S::Snapshot>>,
    /// The seqno of this epoch's branch record, of the last change that it has salvaged, or of its
    /// last mending.
    pub branch: Seqno,
    /// A mending has committed up to `branch`, which no majority has synced yet.
    pub is_unconfirmed: bool,
    pub journaled: Seqno,
    pub synced: Seqno,
    /// A copy or an observer has no stream. It is expected back, so its records
    /// stay in memory.
    pub misses_a_stream: bool,
    /// When a handover's pause ends by itself.
    pub paused_until: Option<Millis>,
    pub mending: Option<Box<Mending<S>>>,
}

impl<S: State> Active<S> {
    #[inline]
    pub fn stream_to(&self, node: NodeId) -> Option<&Outbound<S::Snapshot>> {
        self.streams.iter().find(|stream| stream.peer == node)
    }

    #[inline]
    pub fn stream(&mut self, link: LinkId, id: StreamId) -> Option<&mut Outbound<S::Snapshot>> {
        self.streams.iter_mut().find(|stream| stream.id == id && stream.link == link)
    }

    /// Rule W2.
    pub fn is_established(&self, log: &Log<S>) -> bool {
        log.commit() >= self.branch && !self.is_unconfirmed
    }

    /// Whether it has records of its epoch that must commit together, and could still lose them. A copy
    /// that got only some would outrank it then (rule D8).
    pub fn must_sync_first(&self, log: &Log<S>) -> bool {
        self.synced == 0 && log.history().0.last().is_some_and(|it| it.first < self.branch)
    }

    /// Frees the committed records that no consumer still needs.
    pub fn trim(&self, log: &mut Log<S>) {
        if !self.misses_a_stream {
            let base = log.tail.base();
            let needed = self.streams.iter().filter_map(|stream| stream.needs_after(base)).min();
            log.trim(needed.unwrap_or(Seqno::MAX));
        }
    }
}

impl<S: State> Copy<S> {
    pub fn active(&self) -> Option<&Active<S>> {
        match &self.role {
            Role::Active(active) => Some(active),
            _ => None,
        }
    }

    /// The first step of a prefetch, which reads nothing.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_before(self, self.stored.log.history());
    }

    /// The second, for what only an active needs.
    #[inline]
    pub fn prefetch_streams(&self) {
        if let Some(active) = self.active() {
            active.streams.iter().for_each(Outbound::prefetch);
            let Assignment { copies, next_copies, excluded, .. } = &self.assignment;
            prefetch_all(copies);
            prefetch(next_copies);
            prefetch(excluded);
        }
    }

    #[inline]
    pub fn takes_prepares(&self) -> bool {
        let log = &self.stored.log;
        self.active().is_some_and(|active| {
            active.is_established(log) && active.paused_until.is_none() && !log.has_pending_abort()
        })
    }

    #[inline]
    pub fn is_superseded(&self) -> bool {
        self.superseded_in == Some(self.stored.promised)
    }

    /// The inbound stream, if it is the one named.
    pub fn inbound(&mut self, link: LinkId, id: StreamId) -> Option<&mut Inbound> {
        match &mut self.role {
            Role::Consumer(inbound) if inbound.id == id && inbound.link == link => Some(inbound),
            _ => None,
        }
    }

    /// Returns the half-built state, if there was one.
    pub fn abandon_snapshot(&mut self) -> Option<S> {
        self.arrived = None;
        self.stored.log.abandon_snapshot()
    }

    /// Whether the journal holds anything about this copy.
    pub fn is_stored(&self) -> bool {
        self.stored.promised > 0 || self.stored.needs_repair() || self.stored.log.last() > 0
    }

    /// Whether this is the active, on `own_node`, and another copy has no stream from it.
    pub fn misses_a_copy(&self, own_node: NodeId) -> bool {
        self.active().is_some_and(|active| {
            let is_missing = |node| node != own_node && active.stream_to(node).is_none();
            self.assignment.holders().into_iter().any(is_missing)
        })
    }

    /// Whether it keeps records for a copy that has no stream. One that is idle may be elected next.
    pub fn keeps_missed(&self, own_node: NodeId) -> bool {
        matches!(self.role, Role::Idle) || self.misses_a_copy(own_node)
    }

    /// Whether the stream goes to one of the copies, and too few of them follow the log of this
    /// active, on `own_node`, for it to commit.
    pub fn awaits_snapshot(&self, own_node: NodeId, link: LinkId, id: StreamId) -> bool {
        self.awaits_snapshot_without(&[], own_node, link, id)
    }

    /// That of a snapshot on this stream of the active on `own_node`.
    pub fn urgency(&self, own_node: NodeId, link: LinkId, id: StreamId) -> Urgency {
        let is_in_step = |&node: &NodeId| {
            node == own_node
                || self.active().and_then(|it| it.stream_to(node)).is_some_and(|it| it.is_in_step)
        };
        match self.assignment.copies.iter().all(is_in_step) {
            _ if self.awaits_snapshot(own_node, link, id) => Urgency::Highest,
            true => Urgency::Low,
            false => Urgency::Raised,
        }
    }

    /// Like [`Self::awaits_snapshot`], if the active had to do without the copies on the `left_out`
    /// nodes.
    pub fn awaits_snapshot_without(
        &self,
        left_out: &[NodeId],
        own_node: NodeId,
        link: LinkId,
        id: StreamId,
    ) -> bool {
        let Some(active) = self.active() else { return false };
        let base = self.stored.log.tail.base();
        let follows = |node| {
            node == own_node || active.stream_to(node).is_some_and(|it| !it.is_far_behind(base))
        };
        let Assignment { copies, next_copies, .. } = &self.assignment;
        let mut voters = copies.iter().chain(next_copies).filter_map(|&it| active.stream_to(it));
        let helps = |node| follows(node) && !left_out.contains(&node);
        voters.any(|stream| (stream.link, stream.id) == (link, id))
            && self.assignment.majority_value(|node| helps(node).into()) == 0
    }

    pub fn position(&self) -> Position {
        let log = &self.stored.log;
        Position {
            branch_epoch: log.history().last_epoch(),
            seqno: log.last(),
            committed: (log.history().epoch_at(log.commit()).unwrap_or(0), log.commit()),
            proven: self.is_proven,
            inherited: None,
            damaged: self.stored.damaged,
            gone_back: self.stored.gone_back,
            state_failed: self.stored.state_failed,
            salvaged: self.stored.salvaged().map_or(0, |it| it.committed),
        }
    }

    /// `None` unless this copy, on `own_node`, is the active.
    pub fn progress(&self, own_node: NodeId) -> Option<Progress> {
        let (active, log) = (self.active()?, &self.stored.log);
        let mut in_step = self.assignment.holders();
        in_step.retain(|&mut node| match active.stream_to(node) {
            Some(stream) => stream.is_in_step,
            None => node == own_node && active.synced >= active.branch,
        });
        let successor = self.assignment.handover_to.and_then(|node| active.stream_to(node));
        let is_drained = active.paused_until.is_some()
            && log.commit() == log.last()
            && successor.is_some_and(|stream| stream.acked == log.last());
        Some(Progress {
            established: active.is_established(log),
            in_step,
            drained_at: is_drained.then(|| log.last()),
            state_failed: self.stored.state_failed,
        })
    }
}
