//! Reading a replicator's state.

use std::collections::BTreeMap;

use super::Replicator;
use crate::copy::Role;
use crate::link::Link;
use crate::{
    Assignment, Epoch, History, Incarnation, LinkId, Millis, NodeId, PartitionId, Position,
    Progress, Seqno, State,
};

/// Totals since the replicator was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Links to other nodes, not to observers.
    pub links_opened: u64,
    /// Snapshots, and records that already existed when their stream opened.
    pub catch_up_bytes_received: u64,
    /// Snapshots.
    pub catch_up_bytes_sent: u64,
    /// How often a stream has had its turn with records from a [`DiskQueue`](crate::DiskQueue).
    pub replay_turns: u64,
    /// Whole frames, on all links.
    pub wire_bytes_received: u64,
    /// Whole frames, on all links.
    pub wire_bytes_sent: u64,
    /// The encoded records of the actives here, without any framing.
    pub record_bytes_logged: u64,
    /// Those that came from other actives, outside of a catch-up.
    pub live_records_received: u64,
    /// Abort records logged here.
    pub aborts: u64,
}

/// One copy, for monitoring.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyStatus {
    /// What it would answer in an election.
    pub position: Position,
    /// Its commit point.
    pub commit: Seqno,
    /// It has a stream, and lacks some of what the active had when that opened.
    pub is_catching_up: bool,
    /// It stays behind, because its node has no memory for what it lacks.
    pub lacks_room: bool,
    /// It cannot follow the active, which lacks records that it has committed.
    pub has_diverged: bool,
    /// Its state has [failed](Replicator::handle_state_failed), and is not rebuilt yet.
    pub state_failed: bool,
    /// `Some` on the active.
    pub progress: Option<Progress>,
    /// On the active: the worst lag of the holders that have a stream.
    pub lag: Millis,
    /// Its share of [`Counters::catch_up_bytes_received`].
    pub catch_up_bytes_received: u64,
}

/// One link, for monitoring.
#[allow(missing_docs, reason = "the names say it all")]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub link: LinkId,
    pub peer: NodeId,
    pub incarnation: Incarnation,
    pub silent_for: Millis,
    /// How long the last ping took, or the oldest unanswered one has taken if that is longer.
    pub round_trip: Millis,
    /// The shortest round trip since the link began.
    pub distance: Option<Millis>,
    /// How long changes have been waiting for the line to carry those before them.
    pub backlogged_for: Millis,
    pub inbound_streams: usize,
    pub outbound_streams: usize,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Data bytes sent, and the limit that the peer has set for them.
    pub credit_spent: u64,
    pub credit_limit: u64,
    /// How many of those bytes the peer has synced or dropped.
    pub credit_returned: u64,
    /// Data bytes received, and how many of those are synced or dropped.
    pub credit_received: u64,
    pub credit_freed: u64,
    /// The worst lag of the outbound streams, and of those among them that are in step.
    pub lag: Millis,
    pub live_lag: Millis,
}

impl<S: State> Replicator<S> {
    /// Whether every copy that it has is proven, so that none needs what its disk may have lost.
    pub fn are_all_proven(&self) -> bool {
        self.copies.iter().all(|copy| copy.is_proven || !copy.is_stored())
    }

    /// Whether [`handle_loaded`](Self::handle_loaded) has been called.
    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Totals, for monitoring.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The entry last given to [`assign`](Self::assign).
    pub fn assignment(&self, partition: PartitionId) -> &Assignment {
        &self.copy(partition).assignment
    }

    /// The partition's committed state. It is the default if this node has no copy.
    #[inline]
    pub fn state(&self, partition: PartitionId) -> &S {
        &self.copy(partition).stored.log.state
    }

    /// For what the host keeps beside the committed state. Only `apply` may change that state.
    #[inline]
    pub fn state_mut(&mut self, partition: PartitionId) -> &mut S {
        &mut self.copies[usize::from(partition)].stored.log.state
    }

    /// The epoch that the copy has promised.
    #[inline]
    pub fn epoch(&self, partition: PartitionId) -> Epoch {
        self.copy(partition).stored.promised
    }

    /// The seqno of the copy's last record, committed or not.
    #[inline]
    pub fn last_seqno(&self, partition: PartitionId) -> Seqno {
        self.copy(partition).stored.log.last()
    }

    /// The seqno up to which `state` is current.
    pub fn commit(&self, partition: PartitionId) -> Seqno {
        self.copy(partition).stored.log.commit()
    }

    /// The branch records in this node's copy, committed or not.
    pub fn history(&self, partition: PartitionId) -> &History {
        self.copy(partition).stored.log.history()
    }

    /// Whether this node believes that it is the active. It may have been replaced.
    pub fn is_active(&self, partition: PartitionId) -> bool {
        self.copy(partition).active().is_some()
    }

    /// Whether `state` is at least as new as anything that this node showed before it restarted.
    pub fn is_readable(&self, partition: PartitionId) -> bool {
        self.copy(partition).is_readable
    }

    /// This node's copy, for monitoring.
    pub fn copy_status(&self, partition: PartitionId) -> CopyStatus {
        let copy = self.copy(partition);
        let streams = copy.active().into_iter().flat_map(|active| &active.streams);
        let to_holders = streams.filter(|stream| copy.assignment.is_held_by(stream.peer));
        let log_end = match &copy.role {
            Role::Consumer(inbound) => inbound.log_end,
            _ => None,
        };
        CopyStatus {
            is_catching_up: log_end.is_some_and(|end| copy.stored.log.last() < end),
            has_diverged: copy.diverged_in == Some(copy.assignment.epoch) && log_end.is_none(),
            lacks_room: copy.declined.is_some() && copy.active().is_none(),
            state_failed: copy.stored.state_failed,
            position: copy.position(),
            commit: copy.stored.log.commit(),
            progress: copy.progress(self.identity.node),
            lag: to_holders.map(|stream| stream.lag(self.now)).max().unwrap_or(0),
            catch_up_bytes_received: copy.catch_up_bytes,
        }
    }

    /// The links whose handshake is done. This looks at every stream.
    pub fn link_statuses(&self) -> Vec<LinkStatus> {
        let mut lags: BTreeMap<LinkId, (Millis, Millis)> = BTreeMap::new();
        for stream in self.copies.iter().filter_map(|copy| copy.active()).flat_map(|a| &a.streams) {
            let lag = stream.lag(self.now);
            if lag > 0 {
                let worst = lags.entry(stream.link).or_default();
                *worst = (worst.0.max(lag), worst.1.max(if stream.is_in_step { lag } else { 0 }));
            }
        }
        let statuses = self.links.iter().filter_map(|(&id, link)| {
            let (lag, live_lag) = lags.get(&id).copied().unwrap_or_default();
            link.peer.map(|hello| LinkStatus {
                link: id,
                peer: hello.node,
                incarnation: hello.incarnation,
                silent_for: self.now - link.heard_at,
                round_trip: link.pacer.round_trip(self.now),
                distance: link.pacer.distance(),
                backlogged_for: link.backlogged_since.map_or(0, |since| self.now - since),
                inbound_streams: link.inbound_streams,
                outbound_streams: link.outbound_streams,
                bytes_sent: link.bytes_sent,
                bytes_received: link.bytes_received,
                credit_spent: link.send.sent,
                credit_limit: link.send.limit,
                credit_returned: link.send.limit - hello.credit,
                credit_received: link.receive.received,
                credit_freed: link.receive.freed,
                lag,
                live_lag,
            })
        });
        statuses.collect()
    }

    /// Whether heavy writers should wait, so that the others keep
    /// [journal room](Self::has_journal_room). The other copies may commit faster than this disk syncs.
    pub fn is_journal_half_full(&self) -> bool {
        self.journal.backlog_bytes() >= self.settings.journal_backlog_bytes / 2
    }

    /// What this node's disk and its peers' have been given and have not synced. A change may count
    /// for each of its copies. The disk with the most is left out, since no commit needs it.
    pub fn bytes_at_disks(&self) -> u64 {
        let at_peers = self.links.values().filter(|link| !link.is_observer());
        let at_peers = at_peers.map(Link::unreturned_credit);
        let all = at_peers.chain([self.journal.backlog_bytes() as u64]);
        let (sum, most) = all.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
        sum - most
    }

    /// The size of the committed records that are still in memory.
    pub fn retained_bytes(&self) -> usize {
        self.copies.iter().map(|copy| copy.stored.log.retained_bytes()).sum()
    }

    /// The memory held for records, unsynced journal and queued messages.
    pub fn buffer_bytes(&self) -> usize {
        let tails: usize = self.copies.iter().map(|c| c.stored.log.tail.capacity_bytes()).sum();
        let links: usize = self.links.values().map(Link::capacity_bytes).sum();
        tails + links + self.journal.backlog_bytes()
    }
}
