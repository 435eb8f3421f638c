//! A stream as its consumer sees it: open, rollback, data, acknowledgements, close.

use super::Replicator;
use super::journaling::AfterSync;
use crate::copy::{Deferred, Inbound, Role};
use crate::credit::ReceiveWindow;
use crate::entry::Entry;
use crate::expansion;
use crate::overflow::Missed;
use crate::wire::{
    Data, EndReason, Fragment, Open, Part, Resume, SnapshotName, StreamId, ToConsumer, ToProducer,
};
use crate::{Event, FIRST_OBSERVER_ID, LinkId, Millis, PartitionId, Seqno, Side, State};

/// The wait before reopening starts at 1 ms, because the usual cause is a map that has not yet
/// reached the producer, and doubles up to this. A stream that lasts this long resets it.
pub(super) const MAX_BACK_OFF: Millis = 1 << 10;
/// Changes that [expand](crate::expansion) are taken in pieces of this fraction of a stream's window.
const PIECES_PER_WINDOW: u64 = 4;

impl<S: State> Replicator<S> {
    /// Opens a stream to the active, if this copy needs one and the link is up.
    pub(super) fn open_stream(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Idle, Some(active)) = (&copy.role, copy.assignment.active) else { return };
        let Some(peer) = self.peers.get(&active.node) else { return };
        let Some(link_id) = peer.link.filter(|_| peer.name.0 == active.incarnation) else { return };
        let epoch = copy.assignment.epoch;
        if copy.stored.promised != epoch || !copy.assignment.is_held_by(self.identity.node) {
            return;
        }
        // A chunk that turns out bad must not end a later stream than its own (rule S5).
        if !copy.stored.log.has_absorbed() {
            self.reopens.insert((self.now + self.settings.notice_delay.max(1), partition));
            return;
        }
        if copy.stored.state_failed && self.now < copy.rebuild_back_off.until {
            self.reopens.insert((copy.rebuild_back_off.until, partition));
            return;
        }
        copy.missed = Missed::default();
        if self.expected_observers == 0 {
            copy.stored.log.trim(Seqno::MAX);
        }
        self.last_stream += 1;
        let (log, window) =
            (&copy.stored.log, ReceiveWindow::new(self.settings.stream_window_bytes));
        let mut open = Open {
            epoch,
            last: log.last(),
            commit: log.commit(),
            credit: window.limit(),
            history: log.history().clone(),
            resume: copy.arrived.map(|(resume, _)| resume),
        };
        if copy.is_superseded() {
            (open.last, open.commit, open.history) = Default::default();
        }
        let link = self.links.get_mut(&link_id).expect("a peer's link exists");
        ToProducer::Open(open).put(&mut link.control, partition, self.last_stream);
        if copy.stored.state_failed || copy.is_superseded() {
            ToProducer::Rebuild.put(&mut link.control, partition, self.last_stream);
        }
        link.inbound_streams += 1;
        copy.role = Role::Consumer(Inbound {
            link: link_id,
            id: self.last_stream,
            log_end: None,
            window,
            returned: 0,
            deferred: Default::default(),
            deferred_bytes: 0,
            snapshots_started: 0,
            reserved_until: None,
            opened_at: self.now,
            heard_at: self.now,
        });
    }

    fn inbound(&mut self, link: LinkId, part: Part) -> Option<&mut Inbound> {
        self.copies.get_mut(usize::from(part.partition))?.inbound(link, part.stream)
    }

    pub(super) fn handle_from_producer(&mut self, link: LinkId, part: Part) {
        let partition = part.partition;
        let Some(inbound) = self.inbound(link, part) else { return };
        let is_opening = inbound.log_end.is_none();
        match ToConsumer::read(part) {
            Ok(ToConsumer::Accept { log_end }) if is_opening => {
                inbound.log_end = Some(log_end);
                self.note_taking_part(partition);
                // The active may never have heard what this copy synced before the stream opened.
                self.note_received(partition, true);
            }
            Ok(ToConsumer::Accept { .. }) => self.close_inbound(partition, EndReason::OutOfOrder),
            Ok(ToConsumer::End { reason, seqno }) => {
                self.end_inbound(partition, reason);
                if reason == EndReason::Rollback && is_opening {
                    self.roll_back(partition, seqno);
                }
            }
            Err(malformed) => self.close_inbound(partition, malformed.into()),
        }
    }

    fn roll_back(&mut self, partition: PartitionId, to: Seqno) {
        let copy = &mut self.copies[usize::from(partition)];
        let (agreed, log) = (copy.stored.log.agreed_commit(), &mut copy.stored.log);
        let (from, commit) = (log.last(), log.commit());
        if to >= from {
            return;
        }
        if log.roll_back(to).is_ok() {
            self.journal.append(partition, &Entry::Rollback(to));
            self.events.push_back(Event::RolledBack { partition, from, to });
            return self.open_stream(partition);
        }
        let discarded = log.history().last_epoch() < copy.assignment.forced_epoch;
        if agreed <= to && !discarded {
            copy.superseded_in = Some(copy.stored.promised);
            return self.open_stream(partition);
        }
        copy.diverged_in = (!discarded).then_some(copy.assignment.epoch);
        self.events.push_back(Event::Diverged { partition, commit, shared: to, discarded });
        if discarded {
            self.discard_copy(partition);
        }
    }

    pub(super) fn handle_data(&mut self, link: LinkId, part: Part, wire_bytes: u64) {
        self.link(link).charge_received(wire_bytes);
        let now = self.now;
        let Some(inbound) = self.inbound(link, part) else { return };
        inbound.heard_at = now;
        if let Err(reason) = self.take_part_or_fragment(link, part, wire_bytes) {
            self.close_inbound(part.partition, reason);
        }
    }

    /// A fragment costs only its link's credit. Its stream pays for the whole part.
    fn take_part_or_fragment(
        &mut self,
        link: LinkId,
        part: Part,
        wire_bytes: u64,
    ) -> Result<(), EndReason> {
        let Some(fragment) = Fragment::read(part)? else {
            return self.take_part(link, part, wire_bytes);
        };
        let (name, arrived_on) = ((part.partition, part.stream), self.link(link));
        arrived_on.fragments_end = arrived_on.receive.received;
        let Some(whole) = arrived_on.reassembly.add(name, fragment)? else { return Ok(()) };
        let (part, wire_bytes) = whole.read()?;
        self.take_part(link, part, wire_bytes)
    }

    #[inline(always)]
    fn take_part(&mut self, link: LinkId, part: Part, wire_bytes: u64) -> Result<(), EndReason> {
        let inbound = self.inbound(link, part).expect("the stream was found");
        match (inbound.window.charge(wire_bytes), inbound.log_end) {
            (false, _) => Err(EndReason::CreditOverspent),
            (true, None) => Err(EndReason::OutOfOrder),
            (true, Some(log_end)) => self.take_or_defer(part, log_end, wire_bytes),
        }
    }

    #[inline(always)]
    fn take_or_defer(
        &mut self,
        part: Part,
        log_end: Seqno,
        wire_bytes: u64,
    ) -> Result<(), EndReason> {
        let copy = &mut self.copies[usize::from(part.partition)];
        let expanded_bytes = expansion::expanded_bytes::<S>(part);
        if let Role::Consumer(inbound) = &mut copy.role
            && !(expanded_bytes == 0
                && inbound.deferred.is_empty()
                && copy.stored.log.is_ready_for(part))
        {
            Data::read(part.kind, part.body)?;
            inbound.deferred_bytes += wire_bytes;
            let (kind, body) = (part.kind, part.body.into());
            inbound.deferred.push_back(Deferred { kind, body, wire_bytes, expanded_bytes });
            return if expanded_bytes > 0 { self.take_deferred(part.partition) } else { Ok(()) };
        }
        self.take_data(part, log_end, wire_bytes)
    }

    /// The state may have [room](State::has_room) again, or have [absorbed](State::has_absorbed)
    /// its chunks.
    pub fn handle_state_ready(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        if copy.is_installing && copy.stored.log.state.has_room() {
            copy.is_installing = false;
            self.note_received(partition, true);
            self.review_postponed();
        }
        if let Err(reason) = self.take_deferred(partition) {
            self.close_inbound(partition, reason);
        }
    }

    /// What has arrived for this copy, and waits for its state.
    pub fn deferred_bytes(&self, partition: PartitionId) -> u64 {
        let Role::Consumer(inbound) = &self.copy(partition).role else { return 0 };
        inbound.deferred_bytes
    }

    /// Takes the data that waits, as far as the state is ready for it.
    fn take_deferred(&mut self, partition: PartitionId) -> Result<(), EndReason> {
        let max_bytes = self.settings.stream_window_bytes / PIECES_PER_WINDOW;
        loop {
            let copy = &mut self.copies[usize::from(partition)];
            let Role::Consumer(inbound) = &mut copy.role else { return Ok(()) };
            let (log, stream) = (&mut copy.stored.log, inbound.id);
            let is_ready = |it: &mut Deferred| {
                log.is_ready_for(it.part(partition, stream))
                    && (it.expanded_bytes == 0 || log.state.has_room_to_expand(it.expanded_bytes))
            };
            let Some(mut next) = inbound.deferred.pop_front_if(is_ready) else { return Ok(()) };
            if next.expanded_bytes > max_bytes {
                let pieces = expansion::split(log, &next, copy.stored.promised, max_bytes)?;
                pieces.into_iter().rev().for_each(|piece| inbound.deferred.push_front(piece));
                next = inbound.deferred.pop_front().expect("the batch had a change");
            }
            inbound.deferred_bytes -= next.wire_bytes;
            let log_end = inbound.log_end.expect("data follows the accept");
            self.take_data(next.part(partition, stream), log_end, next.wire_bytes)?;
            if next.expanded_bytes > 0 {
                self.apply(partition);
                self.state_mut(partition).note_expanded(next.expanded_bytes);
            }
        }
    }

    /// The state that is absorbing a snapshot has found a chunk bad after taking it. The news
    /// may trail the snapshot's abandonment, and must then spare the stream that has come since.
    pub fn handle_chunk_refused(&mut self, partition: PartitionId) {
        match self.copy(partition).stored.log.is_receiving_snapshot() {
            true => {
                self.close_inbound(partition, EndReason::Undecodable);
                self.abandon_snapshot(partition);
            }
            false => self.handle_state_ready(partition),
        }
    }

    #[inline(always)]
    fn take_data(&mut self, part: Part, log_end: Seqno, wire_bytes: u64) -> Result<(), EndReason> {
        let partition = part.partition;
        let last = self.copy(partition).stored.log.last();
        let is_catch_up = last < log_end || !part.has_changes();
        let has_news = match part.has_changes() {
            true => self.take_changes(part)?,
            false => self.take_snapshot_part(part).map(|()| true)?,
        };
        if self.expected_observers > 0 {
            self.kept_bytes_since_sweep += wire_bytes as usize;
        }
        if is_catch_up {
            self.copies[usize::from(partition)].catch_up_bytes += wire_bytes;
            self.counters.catch_up_bytes_received += wire_bytes;
        } else {
            self.counters.live_records_received += self.copy(partition).stored.log.last() - last;
        }
        self.note_received(partition, has_news);
        self.apply_or_gather(partition);
        Ok(())
    }

    /// Returns whether they call for an acknowledgement.
    ///
    /// This makes no [`Data`]. Moving a value that was just put together in memory waits for all
    /// earlier stores, and those of the last record are still missing the cache.
    #[inline(always)]
    fn take_changes(&mut self, part: Part) -> Result<bool, EndReason> {
        let copy = &mut self.copies[usize::from(part.partition)];
        let (after, commit, records) = Data::read_changes(part.body)?;
        copy.stored.log.receive_changes(after, commit, records, copy.stored.promised)?;
        if copy.stored.log.is_receiving_snapshot() {
            self.abandon_snapshot(part.partition);
        }
        // A bare commit notice is not journaled: the next entry or a sweep repeats it.
        // To an observer it is news, which is acknowledged once the host has dealt with it.
        let is_notice = records.is_empty() && self.identity.node < FIRST_OBSERVER_ID;
        if !is_notice {
            self.journal.append_part(part);
        }
        Ok(!is_notice)
    }

    #[inline(never)]
    fn take_snapshot_part(&mut self, part: Part) -> Result<(), EndReason> {
        let (partition, data) = (part.partition, Data::read(part.kind, part.body)?);
        let copy = &mut self.copies[usize::from(partition)];
        let log = &mut copy.stored.log;
        let receipt = if matches!(data, Data::SnapshotEnd) { log.receipt()? } else { None };
        let replaced = log.receive(&data, copy.stored.promised)?;
        let Role::Consumer(inbound) = &mut copy.role else { unreachable!("data has a stream") };
        match data {
            Data::SnapshotStart { .. } => {
                let snapshot =
                    SnapshotName { stream: inbound.id, ordinal: inbound.snapshots_started };
                inbound.snapshots_started += 1;
                copy.arrived = Some((Resume { snapshot, chunks: 0 }, self.now));
                let commit =
                    Data::Changes { after: log.last(), commit: log.commit(), records: &[] };
                self.journal.append(partition, &Entry::Data(commit));
            }
            Data::SnapshotChunk(_) => {
                let count =
                    |(it, _): (Resume, _)| (Resume { chunks: it.chunks + 1, ..it }, self.now);
                copy.arrived = copy.arrived.map(count);
            }
            Data::SnapshotEnd => {
                (copy.arrived, copy.is_installing) = (None, !log.state.has_room());
                self.events.push_back(Event::SnapshotInstalled { partition, to: log.last() });
            }
            Data::Changes { .. } => unreachable!("they are no part of a snapshot"),
        }
        if !matches!(data, Data::SnapshotChunk(chunk) if S::keeps_chunk(chunk)) {
            self.journal.append_part(part);
        }
        if let Some(receipt) = receipt {
            self.journal.append(partition, &Entry::Receipt(&receipt));
        }
        if data == Data::SnapshotEnd && copy.superseded_in.take().is_some() {
            log.committed_alone = (0, 0);
            self.journal.append(partition, &Entry::CommittedAlone(0, 0));
        }
        self.retire(replaced);
        Ok(())
    }

    /// Arranges an acknowledgement for when the journal is synced, if one is called for.
    #[inline(always)]
    fn note_received(&mut self, partition: PartitionId, has_news: bool) {
        let copy = &mut self.copies[usize::from(partition)];
        let (last, commit) = match copy.is_superseded() {
            true => (0, 0),
            false => (copy.stored.log.last(), copy.stored.log.commit()),
        };
        let Role::Consumer(inbound) = &mut copy.role else { return };
        // A copy that seems to be in step may be handed its partition, and must then serve at once.
        let Some(log_end) = inbound.log_end.filter(|_| !copy.is_installing) else { return };
        if last >= log_end {
            self.journal.mark_repaired(partition, &mut copy.stored);
        }
        if !copy.is_readable && commit >= log_end {
            copy.is_readable = true;
            self.became_readable.insert(partition);
        }
        let received = inbound.window.received - inbound.deferred_bytes;
        if has_news || inbound.window.is_worth_returning(received - inbound.returned) {
            inbound.returned = received;
            // An observer keeps only a commit point, and resumes from there.
            let is_observer = self.identity.node >= FIRST_OBSERVER_ID;
            let (stream, seqno) = (inbound.id, if is_observer { commit } else { last });
            self.journal.after_sync(AfterSync::Acknowledge { partition, stream, seqno, received });
        }
    }

    /// Acknowledgements die with their stream (rule W1).
    pub(super) fn acknowledge(
        &mut self,
        partition: PartitionId,
        stream: StreamId,
        synced: Seqno,
        received: u64,
    ) {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Consumer(inbound) = &mut copy.role else { return };
        if inbound.id != stream {
            return;
        }
        inbound.window.free_through(received);
        let link = self.links.get_mut(&inbound.link).expect("a stream has a link");
        inbound.window.resize(link.stretch() * self.settings.stream_window_bytes);
        let ack = ToProducer::Ack { synced, credit: inbound.window.limit() };
        ack.put(&mut link.control, partition, stream);
        if inbound.reserved_until.take_if(|&mut to| synced >= to).is_some() {
            copy.stored.log.state.reserve(0, true);
        }
        if inbound.log_end.is_some_and(|log_end| synced >= log_end) {
            self.have_proofs_changed |= !copy.is_proven;
            (copy.is_proven, copy.has_caught_up, copy.declined) = (true, true, None);
        }
    }

    pub(super) fn abandon_snapshot(&mut self, partition: PartitionId) {
        let abandoned = self.copies[usize::from(partition)].abandon_snapshot();
        self.retire(abandoned);
    }

    /// Asks the producer to end the stream, and ignores it from now on.
    pub(super) fn close_inbound(&mut self, partition: PartitionId, reason: EndReason) {
        if let Role::Consumer(Inbound { link, id, .. }) = self.copy(partition).role {
            ToProducer::Close(reason).put(&mut self.link(link).control, partition, id);
            self.end_inbound(partition, reason);
        }
    }

    /// The one way that a stream ends on this side (rule S4). Another is opened after a back-off,
    /// if the copy then still belongs here.
    pub(super) fn end_inbound(&mut self, partition: PartitionId, reason: EndReason) {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Consumer(Inbound { link, id: stream, opened_at, .. }) = copy.role else { return };
        copy.role = Role::Idle;
        copy.stored.log.state.reserve(0, true);
        if self.now - opened_at >= MAX_BACK_OFF {
            copy.failures = 0;
        }
        self.reopens.insert((self.now + (1 << copy.failures), partition));
        copy.failures = (copy.failures + 1).min(MAX_BACK_OFF.ilog2());
        // An observer has passed on the chunks that it took, and cannot pause among them.
        if !reason.may_resume() || self.identity.node >= FIRST_OBSERVER_ID {
            self.abandon_snapshot(partition);
        }
        self.link(link).inbound_streams -= 1;
        self.link(link).reassembly.forget((partition, stream));
        let peer = self.link(link).peer_node().expect("streams follow the hello");
        let side = Side::Consumer;
        self.events.push_back(Event::StreamEnded { partition, link, peer, stream, side, reason });
    }
}
