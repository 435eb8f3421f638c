//! A copy takes a snapshot only if its node has the memory for it, or its partition needs it (rule D2).
//!
//! A node that is down holds no write back, so its partitions can outgrow it.

use super::Replicator;
use super::consumer::MAX_BACK_OFF;
use crate::copy::{Copy, Declined};
use crate::link::Link;
use crate::wire::{EndReason, LinkMessage, Offer, StreamId};
use crate::{LinkId, NodeId, PartitionId, State};

/// A copy without room declines this many needed offers, in about 3 s. A stall may pass by then,
/// while a node that is over its limit refuses writes to all its partitions until keys are deleted.
const PATIENT_OFFERS: u32 = 12;

/// Tells a consumer that has lost its place what its copy is about to take. The offer goes
/// straight into the frame: one that came after its snapshot would set memory aside for good.
pub(super) fn offer_snapshot<S: State>(
    copy: &Copy<S>,
    own_node: NodeId,
    unreliable: &[NodeId],
    (id, link): (LinkId, &Link),
    (partition, stream): (PartitionId, StreamId),
    out: &mut Vec<u8>,
) {
    let bytes = copy.stored.log.state.memory_bytes();
    if bytes > 0 && !link.is_observer() {
        let is_needed = copy.awaits_snapshot_without(unreliable, own_node, id, stream);
        LinkMessage::Offer(Offer { partition, stream, bytes, is_needed }).put(out);
    }
}

impl<S: State> Replicator<S> {
    /// Names the nodes, perhaps this one, that have stopped syncing or are about to stop.
    /// A copy that must stand in for one of them is told to catch up whatever its room.
    pub fn set_unreliable(&mut self, nodes: Vec<NodeId>) {
        self.unreliable = nodes;
    }

    pub(super) fn handle_offer(&mut self, link: LinkId, offer: Offer) {
        let Offer { partition, stream, bytes, is_needed } = offer;
        let Some(copy) = self.copies.get_mut(usize::from(partition)) else { return };
        if copy.inbound(link, stream).is_none() {
            return;
        }
        // A stream that waited open would keep a window of chunks in memory.
        if !is_needed && copy.stored.log.state.postpones_snapshot(bytes) {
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
        } else {
            let back_off = if is_needed { MAX_BACK_OFF / 4 } else { MAX_BACK_OFF };
            (copy.declined, copy.failures) = (Some(declined), back_off.ilog2());
            self.close_inbound(partition, EndReason::Closed);
        }
    }
}
