//! Decides what the shards do with each partition's requests, and tells them when that changes.
//!
//! A shard evaluates requests without asking the node, so the two agree on tenures:
//!
//! 1. The node opens a tenure once the whole log is committed, so the table needs nothing staged.
//! 2. When the partition stops taking prepares, the node closes the tenure at once. Results that name
//!    it are sent back to be redone, and the shard discards what it has staged.
//! 3. The shard confirms the close. Only then can a new tenure open, so no request passes one that
//!    is still to be redone.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{Lineage, Map, Phase};
use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{
    self as replication, Assignment, Millis, NodeId, PartitionId, Replicator,
};

use crate::messages::{Admission, Gate, StaleReads, Task, Tenure};
use crate::remote::{RemoteTable, SharedOutbox};
use crate::stalls::{Progress, Stalls};
use crate::waiters::Waiters;
use crate::{Settings, Table};

pub(crate) struct Gates {
    node: NodeId,
    settings: Settings,
    entries: Vec<Entry>,
    /// The members with no working link, each with since when, and the map's version then.
    unreachable: BTreeMap<NodeId, (Millis, u64)>,
    /// Those of them that the leader still hears, so that only the link is cut.
    beyond_cut: BTreeSet<NodeId>,
    stalls: Stalls,
    /// The nodes that no commit or election can count on now. This one may be among them.
    gone: BTreeSet<NodeId>,
    /// So many members are gone that no question about the time is on its way to an answer (rule H3).
    lacks_members: bool,
    /// Its peers have ended their links, and it only sends its last clients on.
    is_removed: bool,
}

#[derive(Clone, Copy)]
struct Entry {
    /// What the shard was last told.
    gate: Gate,
    last_tenure: Tenure,
    awaits_close: bool,
    /// The next review ends the tenure, even if the partition still takes prepares.
    must_close: bool,
    /// Until when requests are held, if the partition has been waiting for something.
    hold_until: Option<Millis>,
}

/// What a review of one gate looks at.
pub(crate) struct Review<'a, T: Table> {
    pub replicator: &'a Replicator<RemoteTable<T>>,
    pub outbox: &'a SharedOutbox<T>,
    pub waiters: &'a Waiters,
    pub map: &'a Map,
    pub is_cut_off: bool,
    pub now: Millis,
}

impl Gates {
    pub fn new(node: NodeId, partitions: usize, settings: Settings) -> Self {
        let gate = Gate::closed(settings.hold_limit);
        let entry = Entry {
            gate,
            last_tenure: 0,
            awaits_close: false,
            must_close: false,
            hold_until: None,
        };
        Self {
            node,
            settings,
            entries: vec![entry; partitions],
            unreachable: BTreeMap::new(),
            beyond_cut: BTreeSet::new(),
            stalls: Stalls::default(),
            gone: BTreeSet::new(),
            lacks_members: false,
            is_removed: false,
        }
    }

    #[inline]
    pub fn tenure(&self, partition: PartitionId) -> Option<Tenure> {
        self.entries[usize::from(partition)].gate.tenure()
    }

    /// A hint that the partition's tenure is asked for soon.
    #[inline]
    pub fn prefetch(&self, partition: PartitionId) {
        prefetch_all(&self.entries[usize::from(partition)].gate.admission);
    }

    pub fn lacks_members(&self) -> bool {
        self.lacks_members
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed
    }

    /// The members with no link, if they are enough to go on without this node.
    pub fn missing_majority(&self) -> impl Iterator<Item = NodeId> {
        self.unreachable.keys().copied().filter(|_| self.lacks_members)
    }

    pub fn end_tenure(&mut self, partition: PartitionId, tenure: Tenure) {
        self.entries[usize::from(partition)].must_close = self.tenure(partition) == Some(tenure);
    }

    pub fn note_closed(&mut self, partition: PartitionId) {
        self.entries[usize::from(partition)].awaits_close = false;
    }

    /// A request has been given up. Unless the partition recovers in a moment, it is stuck.
    pub fn note_abort(&mut self, partition: PartitionId, now: Millis) {
        self.entries[usize::from(partition)].hold_until = Some(now + self.settings.stuck_after / 4);
    }

    /// Takes this node and the peers that have a working link. Returns whether every gate needs a
    /// review.
    pub fn note_reachable(&mut self, reachable: &[Progress], map: &Map, now: Millis) -> bool {
        let before = std::mem::take(&mut self.unreachable);
        let (mut gone, mut beyond_cut) = (BTreeSet::new(), BTreeSet::new());
        for member in map.members() {
            let id = member.info.id;
            if reachable.iter().all(|it| it.node != id) {
                let (since, version) = before.get(&id).copied().unwrap_or((now, map.version()));
                self.unreachable.insert(id, (since, version));
                // A leader has been at work, and has had the time to notice a death.
                let is_vouched_for = map.version() > version
                    && now >= since + self.settings.gone_after + self.settings.hold_limit;
                beyond_cut.extend((member.state.is_alive() && is_vouched_for).then_some(id));
                // One that has only just registered is not up yet, and is about to be.
                let is_dead = !member.state.is_alive() && since < now;
                gone.extend((is_dead || now >= since + self.settings.gone_after).then_some(id));
            }
        }
        let lacks_members = !map.most_members(|id| !gone.contains(&id));
        // These still answer questions.
        gone.extend(self.stalls.review(reachable, self.settings.stuck_after, now));
        let is_removed = map.member(self.node).is_none();
        let has_changed = (&gone, lacks_members, is_removed)
            != (&self.gone, self.lacks_members, self.is_removed)
            || beyond_cut != self.beyond_cut
            || !before.keys().eq(self.unreachable.keys());
        (self.gone, self.lacks_members, self.is_removed) = (gone, lacks_members, is_removed);
        self.beyond_cut = beyond_cut;
        has_changed
    }

    /// A library that cannot connect to the node that it is sent to tries others, a request at a
    /// time. So requests wait for an active that is out of reach to be replaced (rule W9).
    pub fn may_redirect_to(&self, node: NodeId) -> bool {
        self.is_removed || !self.unreachable.contains_key(&node)
    }

    /// Whether the node is out of reach, or has stopped syncing.
    pub fn is_gone(&self, node: NodeId) -> bool {
        self.gone.contains(&node)
    }

    /// Whether so many copies are gone that no commit or election is on its way (rule H3).
    fn lacks_majority(&self, assignment: &Assignment, is_gone: impl Fn(NodeId) -> bool) -> bool {
        let lacks = |copies: &[NodeId]| {
            !copies.is_empty()
                && 2 * copies.iter().filter(|&&id| is_gone(id)).count() >= copies.len()
        };
        self.lacks_members() || lacks(&assignment.copies) || lacks(&assignment.next_copies)
    }

    /// Call it whenever the partition may have stopped taking prepares, before any further result
    /// is taken, and soon after anything else about it has changed.
    pub fn review<T: Table>(&mut self, partition: PartitionId, review: Review<T>) {
        let Review { replicator, outbox, waiters, map, is_cut_off, now } = review;
        let assignment = replicator.assignment(partition);
        let lacks_majority = self.lacks_majority(assignment, |id| self.is_gone(id));
        let is_stuck = lacks_majority
            || map.partition(partition).is_some_and(|it| it.phase() == Phase::Stopped)
            || (is_cut_off && !replicator.streams_to_majority(partition));
        // The map of a node that is cut off may call a dead node alive.
        let is_vouched_for = |id| !is_cut_off && self.beyond_cut.contains(&id);
        let (redirection, is_beyond_cut) = match replicator.admission(partition) {
            replication::Admission::Elsewhere(node)
                if self.may_redirect_to(node) && (!lacks_majority || self.is_removed) =>
            {
                (Some(node), false)
            }
            // With no majority in sight nothing may wait (rule H3), so the leader's word must do.
            replication::Admission::Elsewhere(node)
                if (self.may_redirect_to(node) || is_vouched_for(node))
                    && !self.lacks_majority(assignment, |id| {
                        self.is_gone(id) && !is_vouched_for(id)
                    }) =>
            {
                (Some(node), true)
            }
            _ => (None, false),
        };
        let entry = &mut self.entries[usize::from(partition)];
        let is_new = map.partition(partition).is_some_and(|it| it.is_new());
        let is_open = !is_new && !is_stuck && replicator.takes_prepares(partition);
        let (was_open, last) = (entry.gate.tenure().is_some(), replicator.last_seqno(partition));
        if !std::mem::take(&mut entry.must_close) && was_open && is_open {
            return;
        }
        entry.awaits_close |= was_open;
        let has_redos = entry.awaits_close;
        let admission = match redirection {
            Some(node) => Admission::Moved(node),
            _ if is_open && !has_redos && replicator.commit(partition) == last => {
                entry.last_tenure = entry.last_tenure.wrapping_add(1);
                Admission::Open { tenure: entry.last_tenure, after: last }
            }
            _ if is_stuck => Admission::HoldUntil(0),
            _ => Admission::HoldUntil(
                *entry.hold_until.get_or_insert(now + self.settings.hold_limit),
            ),
        };
        let is_opening = matches!(admission, Admission::Open { .. });
        if is_stuck || !matches!(admission, Admission::HoldUntil(_)) {
            entry.hold_until = None;
        }
        // A stale read must not pass a request of its connection that is unanswered, or to be redone.
        let may_pass_requests = is_opening || waiters.first(partition).is_some() || has_redos;
        let stale_reads = if may_pass_requests || !assignment.is_held_by(self.node) {
            StaleReads::LikeOthers
        } else if replicator.is_readable(partition) {
            StaleReads::Serve
        } else {
            StaleReads::Loading
        };
        let is_draining = (was_open || entry.gate.is_draining)
            && !is_opening
            && !is_stuck
            && replicator.is_active(partition)
            && waiters.first(partition).is_some();
        let gate = Gate { admission, stale_reads, is_draining, is_beyond_cut };
        if std::mem::replace(&mut entry.gate, gate) != gate {
            let mut outbox = outbox.lock();
            if is_opening {
                let mut history = replicator.history(partition).clone();
                history.0.retain(|it| it.id.epoch >= Lineage::last_break(assignment));
                outbox.queue_task(partition, Task::BeginTenure(history, last));
            }
            outbox.set_gate(partition, gate, was_open);
            if was_open {
                outbox.queue_task(partition, Task::DiscardStaged);
            }
        }
    }
}
