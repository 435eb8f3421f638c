//! The producer's queue of streams that are behind (rule S10).
//!
//! A link offers a few of them at a time, and sends each once its consumer has taken the offer. So a
//! stream that waits is open, pins nothing, and has no memory set aside on either side.

use super::Replicator;
use crate::copy::{Copy, Role};
use crate::link::QueuedStream;
use crate::outbound::{CatchUp, Outbound};
use crate::wire::{LinkMessage, Offer, StreamId, Transfer};
use crate::{LinkId, Millis, PartitionId, State};

/// How many of a near link's streams catch up at a time, unless commits wait for them. Most are
/// small, and each takes several round trips.
pub(super) const MAX_OFFERED: usize = 16;
/// So a far link has as many again for each round trip of this length...
const ROUND_TRIP_PER_MAX_OFFERED: Millis = 5;
/// ...up to this many times as many, since each offer goes through all the others.
const MAX_OFFERED_STRETCH: u64 = 32;
/// Larger ones may together take one catch-up window, and this many always fit.
const MIN_OFFERED: u64 = 4;

impl<S: State> Replicator<S> {
    /// Says that all members can queue offers, and tells those that are linked.
    pub fn queue_offers(&mut self) {
        if !std::mem::replace(&mut self.queues_offers, true) {
            let links = self.links.values_mut().filter(|it| it.peer.is_some() && !it.is_observer());
            links.for_each(|link| LinkMessage::QueuesOffers.put(&mut link.control));
        }
    }

    /// Says whether this node's requests queue. It then begins no catch-up unless commits wait for it.
    pub fn set_yielding(&mut self, is_yielding: bool) {
        self.is_yielding = is_yielding;
    }

    /// Takes a stream that was due to send records, and [may not](Outbound::may_send_records).
    #[cold]
    pub(super) fn queue_catch_up(&mut self, id: LinkId, queued: QueuedStream, out: &mut Vec<u8>) {
        let (copy, link) = (&mut self.copies[usize::from(queued.0)], &self.links[&id]);
        let Role::Active(active) = &mut copy.role else { return };
        let Some(stream) = active.stream(id, queued.1) else { return };
        if stream.fall_behind(&copy.stored.log) {
            self.unreported.insert(queued.0);
        }
        // A snapshot that is under way pins memory, and would be given up if it waited for long.
        let is_under_way = stream.sending.is_some();
        if link.peer_queues_offers && stream.catch_up != CatchUp::Snapshot {
            stream.catch_up = CatchUp::Queued;
            let is_on_disk = stream.overflow().is_some();
            return match (is_under_way, self.is_needed(id, queued)) {
                (false, false) => self.link(id).unoffered.push_back(queued),
                (false, true) if is_on_disk => self.link(id).unoffered.push_front(queued),
                _ => self.offer(id, queued, out),
            };
        }
        // Any other consumer is sent its snapshot at once. The offer goes straight into the frame:
        // one that came after its snapshot would set memory aside for good.
        let bytes = copy.stored.log.state.memory_bytes();
        if !link.peer_queues_offers && !link.is_observer() && bytes > 0 {
            let ((partition, stream), is_needed) = (queued, self.is_needed(id, queued));
            let offer = Offer { partition, stream, bytes, is_needed, transfer: None };
            LinkMessage::Offer(offer).put(out);
        }
        match is_under_way {
            true => self.link(id).catching_up.push_front(queued),
            false => self.link(id).catching_up.push_back(queued),
        }
    }

    /// Offers the first streams of the queue, if earlier ones have made room.
    pub(super) fn put_offers(&mut self, id: LinkId, out: &mut Vec<u8>) {
        let mut read_ahead = None;
        while let Some(&next) = self.links[&id].unoffered.front() {
            if self.is_needed(id, next) {
                let read_ahead = read_ahead.get_or_insert_with(|| self.needed_read_ahead(id));
                if !self.offer_needed(id, next, read_ahead, out) {
                    return;
                }
            } else {
                self.forget_finished(id);
                if !self.may_offer(id) {
                    return;
                }
                self.offer(id, next, out);
            }
            self.link(id).unoffered.pop_front();
        }
    }

    /// Commits wait for it, so only memory can hold it up. Each stream reads its records from disk
    /// ahead of its credit, and after a death thousands are needed at once.
    fn offer_needed(
        &mut self,
        id: LinkId,
        queued: QueuedStream,
        read_ahead: &mut u64,
        out: &mut Vec<u8>,
    ) -> bool {
        let is_on_disk =
            outbound(&self.copies, id, queued).is_some_and(|it| it.overflow().is_some());
        let fits = !is_on_disk || *read_ahead < self.settings.retained_bytes as u64;
        if fits {
            self.offer(id, queued, out);
            *read_ahead += self.read_ahead_of(id, queued);
        }
        fits
    }

    fn needed_read_ahead(&mut self, id: LinkId) -> u64 {
        self.forget_finished(id);
        self.links[&id].offered.iter().map(|&queued| self.read_ahead_of(id, queued)).sum()
    }

    /// The most that a needed stream may have read from disk. One that its consumer has stopped taking
    /// must not keep the others out, and neither must a long one.
    fn read_ahead_of(&self, id: LinkId, queued: QueuedStream) -> u64 {
        let replays = |stream: &&Outbound<_>| {
            let is_needed = matches!(
                stream.catch_up,
                CatchUp::Offered { is_snapshot: false, is_needed: true }
                    | CatchUp::Records { is_needed: true }
            );
            is_needed && stream.overflow().is_some() && stream.window.available() > 0
        };
        let most = self.settings.retained_bytes as u64 / MIN_OFFERED;
        outbound(&self.copies, id, queued)
            .filter(replays)
            .map_or(0, |it| it.offered_bytes.min(most))
    }

    fn forget_finished(&mut self, id: LinkId) {
        let link = self.links.get_mut(&id).expect("it is being served");
        link.offered.retain(|&queued| {
            let stream = outbound(&self.copies, id, queued);
            stream.is_some_and(|it| !matches!(it.catch_up, CatchUp::None | CatchUp::Queued))
        });
    }

    fn may_offer(&self, id: LinkId) -> bool {
        let (offered, window) = (&self.links[&id].offered, self.settings.catch_up_window_bytes);
        let streams = offered.iter().filter_map(|&queued| outbound(&self.copies, id, queued));
        // One that its consumer has stopped taking must not keep the others out.
        let moving = streams.filter(|stream| stream.window.available() > 0);
        let distance = self.links[&id].pacer.settled_distance();
        let stretch = MAX_OFFERED_STRETCH.min(1 + distance / ROUND_TRIP_PER_MAX_OFFERED);
        !self.is_yielding
            && offered.len() < MAX_OFFERED * stretch as usize
            && moving.map(|it| it.offered_bytes.min(window / MIN_OFFERED)).sum::<u64>() < window
    }

    fn offer(&mut self, id: LinkId, queued @ (partition, stream): QueuedStream, out: &mut Vec<u8>) {
        let is_needed = self.is_needed(id, queued);
        let copy = &mut self.copies[usize::from(partition)];
        let (Role::Active(active), log) = (&mut copy.role, &copy.stored.log) else { return };
        let Some(outbound) = active.stream(id, stream) else { return };
        let (bytes, is_snapshot) =
            (log.state.memory_bytes(), outbound.has_lost_its_place(log.tail.base()));
        outbound.catch_up = CatchUp::Offered { is_snapshot, is_needed };
        let transfer = Some(if is_snapshot {
            outbound.offered_bytes = outbound.guess_snapshot(log, bytes);
            Transfer::Snapshot { bytes: outbound.offered_bytes }
        } else {
            outbound.offered_bytes = outbound.missed_bytes(log);
            Transfer::Records { to: log.commit() }
        });
        LinkMessage::Offer(Offer { partition, stream, bytes, is_needed, transfer }).put(out);
        let offered = &mut self.link(id).offered;
        if !offered.contains(&queued) {
            offered.push(queued);
        }
    }

    pub(super) fn handle_take(&mut self, id: LinkId, partition: PartitionId, stream: StreamId) {
        let Some(copy) = self.copies.get_mut(usize::from(partition)) else { return };
        if let Role::Active(active) = &mut copy.role
            && let Some(outbound) = active.stream(id, stream)
            && let CatchUp::Offered { is_snapshot, is_needed } = outbound.catch_up
        {
            outbound.catch_up =
                if is_snapshot { CatchUp::Snapshot } else { CatchUp::Records { is_needed } };
            self.link(id).live.push_back((partition, stream));
        }
    }

    /// The streams that commits have come to wait for go before all others, even before a snapshot
    /// that is under way (rule S7).
    pub(super) fn put_needed_streams_first(&mut self) {
        let behind = self.links.iter().filter(|(_, link)| link.has_streams_behind());
        for id in Vec::from_iter(behind.map(|(&id, _)| id)) {
            self.forget_finished(id);
            let (mut unoffered, mut offers) =
                (std::mem::take(&mut self.link(id).unoffered), vec![]);
            for queued in self.link(id).offered.clone() {
                self.review_need(id, queued, &mut offers);
            }
            let (mut read_ahead, mut waiting) = (self.needed_read_ahead(id), Vec::new());
            unoffered.retain(|&queued| {
                let is_needed = self.is_needed(id, queued);
                if is_needed && !self.offer_needed(id, queued, &mut read_ahead, &mut offers) {
                    waiting.push(queued);
                }
                !is_needed && outbound(&self.copies, id, queued).is_some()
            });
            waiting.into_iter().rev().for_each(|queued| unoffered.push_front(queued));
            let link = self.links.get_mut(&id).expect("it was listed");
            link.unoffered = unoffered;
            link.control.append(&mut offers);
            link.resume_paced();
            link.catching_up.make_contiguous().sort_by_cached_key(|&(partition, stream)| {
                !self.copies[usize::from(partition)].awaits_snapshot(self.identity.node, id, stream)
            });
        }
    }

    fn review_need(&mut self, id: LinkId, queued: QueuedStream, offers: &mut Vec<u8>) {
        let is_needed = self.is_needed(id, queued);
        let Role::Active(active) = &mut self.copies[usize::from(queued.0)].role else { return };
        match active.stream(id, queued.1).map(|stream| &mut stream.catch_up) {
            Some(CatchUp::Offered { is_needed: false, .. }) if is_needed => {
                self.offer(id, queued, offers);
            }
            Some(CatchUp::Records { is_needed: was_needed }) => *was_needed = is_needed,
            _ => {}
        }
    }

    fn is_needed(&self, id: LinkId, (partition, stream): QueuedStream) -> bool {
        let copy = self.copy(partition);
        copy.awaits_snapshot_without(&self.unreliable, self.identity.node, id, stream)
    }
}

/// `None` if it has ended since it was queued.
fn outbound<S: State>(
    copies: &[Copy<S>],
    link: LinkId,
    (partition, id): QueuedStream,
) -> Option<&Outbound<S::Snapshot>> {
    let streams = &copies[usize::from(partition)].active()?.streams;
    streams.iter().find(|stream| stream.id == id && stream.link == link)
}
