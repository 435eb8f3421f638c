//! Following the map: promises, elections, promotion and deletion.

use super::Replicator;
use super::journaling::AfterSync;
use crate::copy::{Active, Copy, Role};
use crate::entry::Entry;
use crate::record::Record;
use crate::wire::EndReason;
use crate::{
    Appointment, Assignment, Epoch, Event, FIRST_OBSERVER_ID, HistoryId, PartitionId, Report,
    State, StoredCopy,
};

impl<S: State> Replicator<S> {
    /// Takes a partition's entry in the map. Entries may be skipped, but never go backwards.
    pub fn assign(&mut self, partition: PartitionId, assignment: &Assignment) {
        self.flush_proposals();
        let copy = &mut self.copies[usize::from(partition)];
        if copy.assignment == *assignment {
            return;
        }
        let is_new_handover = copy.assignment.handover_to != assignment.handover_to;
        copy.assignment.clone_from(assignment);
        copy.failures = 0;
        if self.is_loaded {
            self.follow_assignment(partition, is_new_handover);
        }
    }

    /// Ends loading, with one copy for each partition, in order. They are unproven, except for the
    /// undamaged ones that [`restore_proofs`](Self::restore_proofs) has named.
    pub fn handle_loaded(&mut self, stored: Vec<StoredCopy<S>>) {
        assert!(!self.is_loaded && stored.len() == self.copies.len());
        (self.is_loaded, self.have_proofs_changed) = (true, true);
        for (partition, mut stored) in self.partitions().zip(stored) {
            self.retire(stored.log.abandon_snapshot());
            if stored.damaged && !stored.is_stand_in {
                self.journal.append(partition, &Entry::Damaged);
            }
            if stored.gone_back {
                self.journal.append(partition, &Entry::GoneBack);
            }
            self.copies[usize::from(partition)].is_proven &= !stored.needs_repair();
            self.events.extend(stored.state_failed.then_some(Event::StateFailed { partition }));
            self.copies[usize::from(partition)].stored = stored;
            self.follow_assignment(partition, true);
        }
    }

    fn follow_assignment(&mut self, partition: PartitionId, is_new_handover: bool) {
        let copy = self.copy(partition);
        let (epoch, appointed) = (copy.assignment.epoch, copy.assignment.active);
        if epoch == 0 || epoch < copy.stored.promised {
            return;
        }
        if !copy.assignment.is_held_by(self.identity.node) {
            return self.delete_copy(partition);
        }
        if epoch > copy.stored.promised {
            self.promise(partition, epoch);
        }
        let own = Appointment { node: self.identity.node, incarnation: self.identity.incarnation };
        match appointed {
            None => {
                self.go_idle(partition, EndReason::EpochChanged);
                self.journal.after_sync(AfterSync::AnswerElection { partition, epoch });
            }
            Some(appointed) if appointed == own => {
                self.become_active(partition);
                self.update_membership(partition, is_new_handover);
            }
            Some(_) => self.open_stream(partition),
        }
    }

    /// The old streams are closed first, so their closes precede any later confirmation (rule W6),
    /// and nothing more is taken or acknowledged for an older epoch (rule F1).
    fn promise(&mut self, partition: PartitionId, epoch: Epoch) {
        self.go_idle(partition, EndReason::EpochChanged);
        self.copies[usize::from(partition)].stored.promised = epoch;
        self.journal.append(partition, &Entry::Promise(epoch));
    }

    fn go_idle(&mut self, partition: PartitionId, reason: EndReason) {
        self.close_inbound(partition, reason);
        self.end_outbound_where(partition, reason, |_| true);
        self.copies[usize::from(partition)].role = Role::Idle;
    }

    pub(super) fn answer_election(&mut self, partition: PartitionId, epoch: Epoch) {
        let copy = self.copy(partition);
        if copy.stored.promised == epoch && copy.assignment.active.is_none() {
            let position = copy.position();
            self.events.push_back(Event::Report(partition, Report::Position(epoch, position)));
        }
    }

    fn become_active(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        let (epoch, (last_epoch, journaled)) = (copy.stored.promised, copy.stored.end());
        if last_epoch >= epoch {
            return;
        }
        let is_same_reign = last_epoch > 0 && copy.reign.1 == last_epoch;
        copy.reign = (if is_same_reign { copy.reign.0 } else { epoch }, epoch);
        let id = HistoryId { epoch, tag: self.identity.random ^ u64::from(partition) };
        let salvaged = copy.stored.take_salvaged(copy.assignment.forced_epoch);
        let log = &mut copy.stored.log;
        log.append(Record::Branch(id));
        salvaged.into_iter().for_each(|change| _ = log.append(Record::Prepare(&change)));
        copy.role = Role::Active(Active {
            streams: Vec::new(),
            branch: log.last(),
            journaled,
            synced: 0,
            misses_a_stream: true,
            paused_until: None,
            is_unconfirmed: false,
            mending: None,
        });
        let abandoned = copy.abandon_snapshot();
        self.proposed.push(partition);
        self.have_proofs_changed |= !copy.is_proven;
        copy.is_proven |= !copy.stored.needs_repair();
        copy.has_caught_up = true;
        self.journal.mark_repaired(partition, &mut copy.stored);
        self.retire(abandoned);
        self.note_taking_part(partition);
    }

    /// Takes a change of the map within the active's epoch.
    fn update_membership(&mut self, partition: PartitionId, is_new_handover: bool) {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Active(active) = &mut copy.role else { return };
        if is_new_handover {
            let resume_at = self.now + copy.assignment.handover_limit(self.settings.pause_limit);
            active.paused_until = copy.assignment.handover_to.map(|_| resume_at);
            // The successor may be a new copy, without the records that observers have yet to get.
            for stream in &mut active.streams {
                stream.wake(partition, self.links.get_mut(&stream.link).expect("it has a link"));
            }
        }
        let holders = copy.assignment.holders();
        self.end_outbound_where(partition, EndReason::NotAHolder, |stream| {
            stream.peer < FIRST_OBSERVER_ID && !holders.contains(&stream.peer)
        });
        self.note_streams_changed(partition);
        self.advance_commit(partition);
    }

    pub(super) fn delete_copy(&mut self, partition: PartitionId) {
        if !self.copy(partition).is_stored() {
            return;
        }
        self.go_idle(partition, EndReason::NotAHolder);
        // A state may act on applying the changes that it made, as by telling subscribers of them.
        self.apply(partition);
        self.journal.append(partition, &Entry::Delete);
        self.have_proofs_changed = true;
        let copy = &mut self.copies[usize::from(partition)];
        let assignment = std::mem::take(&mut copy.assignment);
        let (deleted, stored) = (copy.stored.clear(), std::mem::take(&mut copy.stored));
        *copy = Copy { assignment, stored, ..Copy::default() };
        self.retire(Some(deleted));
    }

    /// Starts an empty copy in place of one that a forced election has left behind.
    pub(super) fn discard_copy(&mut self, partition: PartitionId) {
        self.delete_copy(partition);
        self.follow_assignment(partition, false);
    }
}
