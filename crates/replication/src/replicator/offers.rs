//! A copy catches up only if its node has the room for it, or its partition needs it (rule D2).
//!
//! A node that is down holds no write back, so its partitions can outgrow it.

use super::Replicator;
use super::consumer::MAX_BACK_OFF;
use crate::copy::Declined;
use crate::wire::{EndReason, LinkMessage, Offer, Transfer};
use crate::{LinkId, Millis, NodeId, State};

/// A copy without room declines this many needed offers, in about 3 s. A stall may pass by then,
/// while a node that is over its limit refuses writes to all its partitions until keys are deleted.
const PATIENT_OFFERS: u32 = 12;
/// A few slow states may always have much to apply, and must not keep the other copies behind.
const MAX_BUSY_WAIT: Millis = 500;

impl<S: State> Replicator<S> {
    /// Names the nodes, perhaps this one, that have stopped syncing or are about to stop.
    /// A copy that must stand in for one of them is told to catch up whatever its room.
    pub fn set_unreliable(&mut self, nodes: Vec<NodeId>) {
        self.unreliable = nodes;
    }

    /// Says whether the states have much to apply. Catch-ups wait meanwhile, so that requests do not
    /// queue behind them, and a copy is about ready to serve once it is in step. Call it in every turn.
    pub fn set_busy(&mut self, is_busy: bool) {
        let has_waited = |since: &mut Millis| !is_busy || self.now - *since >= MAX_BUSY_WAIT;
        if self.busy_since.take_if(has_waited).is_some() {
            self.review_postponed();
        }
        self.busy_since = self.busy_since.or(is_busy.then_some(self.now));
    }

    /// Takes the offers that need wait no longer.
    pub(super) fn review_postponed(&mut self) {
        for (link, offer) in std::mem::take(&mut self.postponed) {
            self.handle_offer(link, offer);
        }
    }

    pub(super) fn handle_offer(&mut self, link: LinkId, offer: Offer) {
        let Offer { partition, stream, bytes, is_needed, transfer } = offer;
        let Some(copy) = self.copies.get_mut(usize::from(partition)) else { return };
        let Some(inbound) = copy.inbound(link, stream) else { return };
        let (arriving_bytes, reserved_until) = match transfer {
            Some(Transfer::Records { to }) => (0, Some(to)),
            Some(Transfer::Snapshot { bytes }) => (bytes, None),
            None => (bytes, None),
        };
        inbound.reserved_until = reserved_until;
        self.postponed.retain(|(_, earlier)| earlier.partition != partition);
        let is_crowded_out = !is_needed
            && arriving_bytes > 0
            && copy.stored.log.state.postpones_snapshot(arriving_bytes);
        if transfer.is_some() && (is_crowded_out || (!is_needed && self.busy_since.is_some())) {
            return self.postponed.push((link, offer));
        } else if is_crowded_out {
            // This producer does not wait, so an open stream would keep a window of chunks in memory.
            copy.failures = (MAX_BACK_OFF / 4).ilog2();
            return self.close_inbound(partition, EndReason::Closed);
        }
        // One offer that is not needed must not clear the count: a very late disk syncs now and then.
        let before = copy.declined.filter(|it| is_needed || it.was_needed);
        let needed_offers = before.map_or(0, |it| it.needed_offers) + u32::from(is_needed);
        let declined = Declined { needed_offers, was_needed: is_needed };
        // An election may need it proven (rule F4), and by then no active is left to prove it.
        let is_unproven_witness = copy.assignment.counts(self.identity.node) && !copy.is_proven;
        let is_forced = is_unproven_witness || declined.needed_offers > PATIENT_OFFERS;
        if copy.stored.log.state.reserve(bytes, is_forced) {
            copy.declined = None;
            copy.stored.log.state.expect_chunks(arriving_bytes);
            if transfer.is_some() {
                LinkMessage::Take(partition, stream).put(&mut self.link(link).control);
            }
        } else {
            let back_off = if is_needed { MAX_BACK_OFF / 4 } else { MAX_BACK_OFF };
            (copy.declined, copy.failures) = (Some(declined), back_off.ilog2());
            self.close_inbound(partition, EndReason::Closed);
        }
    }
}
