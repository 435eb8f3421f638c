//! A stream as its producer sees it: open, acknowledgements, end.

use super::Replicator;
use crate::copy::{Active, Role};
use crate::outbound::{CatchUp, Outbound};
use crate::overflow::Missed;
use crate::sending::Interrupted;
use crate::wire::{EndReason, Open, Part, StreamId, ToConsumer, ToProducer};
use crate::{Event, FIRST_OBSERVER_ID, LinkId, NodeId, PartitionId, Seqno, Side, State};

/// Why an open is refused, and the seqno to roll back to, if that is why.
type Refusal = (EndReason, Seqno);

/// What a producer knows of the records that a consumer already has.
#[derive(PartialEq, Eq)]
enum Prefix {
    /// They are the start of its own log.
    Shared,
    /// They are older than the branches that it remembers, so they may be any records.
    Unknown,
}

impl<S: State> Replicator<S> {
    pub(super) fn handle_from_consumer(&mut self, link: LinkId, part: Part) {
        let Part { partition, stream: id, .. } = part;
        let message = ToProducer::read(part);
        if ToProducer::is_open(part) && id > self.link(link).last_opened {
            self.link(link).last_opened = id;
            let opened = match message {
                Ok(ToProducer::Open(open)) => self.accept(link, partition, id, &open),
                _ => Err((EndReason::Undecodable, 0)),
            };
            if let Err((reason, seqno)) = opened {
                self.send_end(link, partition, id, reason, seqno);
            }
            return;
        }
        if usize::from(partition) >= self.copies.len() {
            return;
        }
        let result = match message {
            Ok(ToProducer::Ack { synced, credit }) => {
                self.handle_ack(link, partition, id, synced, credit)
            }
            Ok(ToProducer::Rebuild) => return self.handle_rebuild(link, partition, id),
            Ok(ToProducer::Close(_)) => Err(EndReason::Closed),
            Ok(ToProducer::Open(_)) => Err(EndReason::OutOfOrder),
            Err(malformed) => Err(malformed.into()),
        };
        // If the stream has ended already, this matches nothing, and the message is dropped.
        if let Err(reason) = result {
            self.end_outbound_where(partition, reason, |it| it.link == link && it.id == id);
        }
    }

    fn accept(
        &mut self,
        link_id: LinkId,
        partition: PartitionId,
        id: StreamId,
        open: &Open,
    ) -> Result<(), Refusal> {
        let peer = self.link(link_id).peer_node().expect("messages follow the hello");
        let prefix = self.check_open(partition, peer, open)?;
        self.end_outbound_where(partition, EndReason::Superseded, |stream| stream.peer == peer);
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Active(active) = &mut copy.role else { unreachable!("the open was checked") };
        let link = self.links.get_mut(&link_id).expect("a message came on it");
        let log_end = copy.stored.log.last();
        ToConsumer::Accept { log_end }.put(&mut link.control, partition, id);
        let mut stream = Outbound::new(link_id, id, peer, open, log_end);
        if prefix == Prefix::Unknown {
            stream.start_with_whole_snapshot();
        }
        let incarnation = link.peer.expect("messages follow the hello").incarnation;
        let earlier = Vec::from_iter(copy.interrupted.extract_if(.., |it| it.consumer.0 == peer));
        let mut unwanted = Vec::new();
        for Interrupted { consumer, mut snapshot } in earlier {
            let is_wanted = consumer.1 == incarnation
                && stream.has_lost_its_place(copy.stored.log.tail.base())
                && open.resume.is_some_and(|resume| snapshot.go_back_to(resume, self.now));
            if is_wanted { stream.sending = Some(snapshot) } else { unwanted.push(snapshot) }
        }
        if link.peer_queues_offers {
            stream.take_missed(&mut copy.missed);
            // It may have been away for so long that its node has no room for what it missed.
            if !copy.assignment.counts(peer) && open.last < copy.stored.log.commit() {
                stream.catch_up = CatchUp::Queued;
            }
        }
        stream.wake(partition, link);
        link.outbound_streams += 1;
        // A read may have been waiting for this stream.
        link.wanted_round = self.round;
        active.streams.push(stream);
        self.retire((!unwanted.is_empty()).then_some(unwanted));
        self.note_streams_changed(partition);
        Ok(())
    }

    fn check_open(
        &self,
        partition: PartitionId,
        peer: NodeId,
        open: &Open,
    ) -> Result<Prefix, Refusal> {
        if !self.is_loaded {
            return Err((EndReason::Loading, 0));
        }
        if open.commit > open.last || !open.history.fits(open.last) {
            return Err((EndReason::Undecodable, 0));
        }
        let copy = self
            .copies
            .get(usize::from(partition))
            .filter(|copy| copy.active().is_some() && copy.stored.promised == open.epoch)
            .ok_or((EndReason::NotActive, 0))?;
        if peer < FIRST_OBSERVER_ID && !copy.assignment.is_held_by(peer) {
            return Err((EndReason::NotAHolder, 0));
        }
        let is_early = |it: &Active<S>| {
            (it.is_unconfirmed && peer >= FIRST_OBSERVER_ID) || it.must_sync_first(&copy.stored.log)
        };
        if copy.active().is_some_and(is_early) {
            return Err((EndReason::NotActive, 0));
        }
        let (history, last) = (copy.stored.log.history(), copy.stored.log.last());
        let is_from_before =
            open.history.epoch_at(open.commit).is_some_and(|it| history.starts_after(it));
        let (kept, prefix) = match history.shared_seqno(last, &open.history, open.last) {
            Some(shared) => (shared, Prefix::Shared),
            // A snapshot alone would not tell an observer that what it passed on may be gone.
            None if is_from_before && peer < FIRST_OBSERVER_ID => {
                (open.commit.min(history.forgotten_up_to()), Prefix::Unknown)
            }
            None => (0, Prefix::Shared),
        };
        if kept < open.last { Err((EndReason::Rollback, kept)) } else { Ok(prefix) }
    }

    fn handle_ack(
        &mut self,
        link: LinkId,
        partition: PartitionId,
        id: StreamId,
        synced: Seqno,
        credit: u64,
    ) -> Result<(), EndReason> {
        let copy = &mut self.copies[usize::from(partition)];
        let Role::Active(active) = &mut copy.role else { return Ok(()) };
        let Some(stream) = active.stream(link, id) else { return Ok(()) };
        if synced > stream.sent {
            return Err(EndReason::AckBeyondSent);
        }
        stream.note_synced(synced);
        let was_blocked = stream.window.available() == 0;
        stream.window.raise(credit);
        if was_blocked {
            stream.wake(partition, self.links.get_mut(&link).expect("a message came on it"));
        }
        if !stream.is_in_step && stream.acked >= stream.step_target {
            stream.note_in_step();
            self.unreported.insert(partition);
        }
        self.advance_commit(partition);
        Ok(())
    }

    /// The one way that an accepted stream ends (rule S4). Its acknowledgements go with it.
    pub(super) fn end_outbound_where(
        &mut self,
        partition: PartitionId,
        reason: EndReason,
        mut matches: impl FnMut(&Outbound<S::Snapshot>) -> bool,
    ) {
        let Role::Active(active) = &mut self.copies[usize::from(partition)].role else { return };
        let ended: Vec<_> = active.streams.extract_if(.., |stream| matches(stream)).collect();
        for mut stream in ended {
            if stream.peer < FIRST_OBSERVER_ID {
                self.copies[usize::from(partition)].missed.note_departure(stream.take_overflow());
            }
            self.link(stream.link).outbound_streams -= 1;
            self.send_end(stream.link, partition, stream.id, reason, 0);
            let incarnation = self.link(stream.link).peer.expect("it had a stream").incarnation;
            let snapshots = stream.sending.into_iter().chain(stream.unacknowledged);
            if stream.peer < FIRST_OBSERVER_ID && !reason.is_violation() {
                let consumer = (stream.peer, incarnation);
                let interrupted = snapshots.map(|snapshot| Interrupted { consumer, snapshot });
                self.copies[usize::from(partition)].interrupted.extend(interrupted);
            } else {
                snapshots.for_each(|snapshot| self.retire(Some(snapshot)));
            }
            self.note_streams_changed(partition);
        }
    }

    /// Data is drawn from streams only as a frame is built, so none can follow this.
    fn send_end(
        &mut self,
        link: LinkId,
        partition: PartitionId,
        stream: StreamId,
        reason: EndReason,
        seqno: Seqno,
    ) {
        ToConsumer::End { reason, seqno }.put(&mut self.link(link).control, partition, stream);
        let peer = self.link(link).peer_node().expect("streams follow the hello");
        let side = Side::Producer;
        self.events.push_back(Event::StreamEnded { partition, link, peer, stream, side, reason });
    }

    pub(super) fn note_streams_changed(&mut self, partition: PartitionId) {
        let misses_an_observer = self.misses_an_observer(partition);
        let copy = &mut self.copies[usize::from(partition)];
        let misses_a_copy = copy.misses_a_copy(self.identity.node);
        let Role::Active(active) = &mut copy.role else { return };
        active.misses_a_stream = misses_a_copy || misses_an_observer;
        if !misses_a_copy {
            copy.missed = Missed::default();
        }
        self.unreported.insert(partition);
    }
}
