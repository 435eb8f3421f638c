//! Notices a machine that was reverted together with its proofs (rule F9).
//!
//! Nothing on such a machine shows it. So each node tells its peers how far it has synced, and they
//! tell its next process.

use std::collections::{BTreeMap, BTreeSet};

use super::Replicator;
use super::journaling::AfterSync;
use crate::copy::Copy;
use crate::wire::{LinkMessage, SyncCount};
use crate::{FIRST_OBSERVER_ID, LinkId, Millis, NodeId, State};

/// The least time between two counts. A revert by less can go unnoticed.
const COUNT_INTERVAL: Millis = 100;

#[derive(Default)]
pub(super) struct SyncCounts {
    /// The count that came with the restored proofs.
    inherited: SyncCount,
    /// The batches in this incarnation's last count, and when the next may follow.
    told_batches: u64,
    next_at: Millis,
    heard: BTreeMap<NodeId, SyncCount>,
    /// The peers that have said all that they heard of this node.
    asked: BTreeSet<NodeId>,
}

impl<S: State> Replicator<S> {
    /// Takes the last count that was kept with the [proofs](Self::restore_proofs).
    pub fn restore_sync_count(&mut self, count: SyncCount) {
        self.sync_counts.inherited = count;
    }

    /// A new count, which a host that keeps proofs must keep with them before it next transmits.
    pub fn poll_sync_count(&mut self) -> Option<SyncCount> {
        let (counts, batches) = (&mut self.sync_counts, self.journal.last_synced);
        if batches == counts.told_batches || self.now < counts.next_at {
            return None;
        }
        (counts.told_batches, counts.next_at) = (batches, self.now + COUNT_INTERVAL);
        let count = SyncCount { incarnation: self.identity.incarnation, batches };
        for link in self.links.values_mut() {
            // Any other peer would forget what it has yet to say.
            if link.peer_node().is_some_and(|peer| counts.asked.contains(&peer)) {
                LinkMessage::Synced(count).put(&mut link.control);
            }
        }
        Some(count)
    }

    pub(super) fn note_sync_count(&mut self, link: LinkId, count: SyncCount) {
        if let Some(peer) = self.member_on(link) {
            self.sync_counts.heard.insert(peer, count);
        }
    }

    pub(super) fn tell_what_was_heard(&mut self, link: LinkId, peer: NodeId) {
        if let Some(&count) = self.sync_counts.heard.get(&peer) {
            LinkMessage::Heard(count).put(&mut self.link(link).control);
        }
    }

    pub(super) fn handle_heard(&mut self, count: SyncCount) {
        if count.incarnation < self.identity.incarnation && count > self.sync_counts.inherited {
            self.sync_counts.inherited = count;
            self.answer_elections_again();
            self.copies.iter_mut().for_each(|copy| copy.is_proven &= copy.active().is_some());
            self.have_proofs_changed |= self.is_loaded;
        }
    }

    /// A peer sends what it has heard before its first map version.
    pub(super) fn note_asked(&mut self, link: LinkId) {
        if self.member_on(link).is_some_and(|peer| self.sync_counts.asked.insert(peer)) {
            self.answer_elections_again();
        }
    }

    /// See [`Position::unasked`](crate::Position::unasked).
    pub(super) fn unasked(&self, copy: &Copy<S>) -> u16 {
        if !copy.is_proven || copy.has_taken_part {
            return 0;
        }
        let is_unasked = |it| it != self.identity.node && !self.sync_counts.asked.contains(&it);
        (0..).zip(&copy.assignment.copies).map(|(at, &it)| u16::from(is_unasked(it)) << at).sum()
    }

    fn member_on(&mut self, link: LinkId) -> Option<NodeId> {
        self.link(link).peer_node().filter(|&peer| peer < FIRST_OBSERVER_ID)
    }

    fn answer_elections_again(&mut self) {
        for (partition, copy) in self.partitions().zip(&self.copies) {
            let epoch = copy.stored.promised;
            if epoch > 0 && copy.is_proven && copy.assignment.active.is_none() {
                self.journal.after_sync(AfterSync::AnswerElection { partition, epoch });
            }
        }
    }
}
