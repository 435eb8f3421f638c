//! A script that has read the clock keeps that time, whatever it then waits for (rule D4). Otherwise one
//! that picks keys by the time would pick again until it met a key that is in memory, or is small.
//!
//! A request may see a time only a little before those of the requests that took effect before it
//! (rule T2). So the partition's later requests wait for the script.

use braidstream_replication::PartitionId;

use super::Shard;
use super::flows::{Flow, FlowId};
use crate::admission::Wait;
use crate::messages::{EarlierTime, Queued};
use crate::{Request, Table, UnixMillis};

impl<T: Table> Shard<T> {
    /// Sets aside a request whose result was dropped.
    pub(super) fn put_off(&mut self, queued: Queued, wait: Wait) -> &mut Flow {
        let Request { partition, ticket, .. } = queued.request();
        let flow = self.set_aside(queued);
        (flow.awaits, flow.pins) = (Some(wait), None);
        let id = self.flows.aside_of(partition, ticket.client()).expect("it was set aside");
        let (index, limit) = (self.slot_of(partition), self.limit_of(partition, id));
        self.slots[index].kept_times.extend(limit.map(|limit| (limit, id)));
        &mut self.flows[id]
    }

    /// The latest time that a result on this partition may go by now, if there is any such limit.
    #[inline]
    pub(super) fn time_limit(&mut self, partition: PartitionId) -> Option<UnixMillis> {
        let index = self.slot_of(partition);
        loop {
            let &(limit, id) = self.slots[index].kept_times.first()?;
            // Its request may since have been run or refused.
            if self.limit_of(partition, id) == Some(limit) {
                return Some(limit);
            }
            self.slots[index].kept_times.pop_first();
        }
    }

    /// Whether the flow's first request must wait for a script that keeps an earlier time.
    #[inline]
    pub(super) fn is_past_kept_time(&mut self, partition: PartitionId, id: FlowId) -> bool {
        let Some(limit) = self.time_limit(partition) else { return false };
        let (slot, first) = (&self.slots[self.slot_of(partition)], &self.flows[id].requests[0]);
        let own = self.limit_of(partition, id).and(first.earlier_time.as_ref());
        let time = own.map(|it| it.time.clone());
        let time = time.or_else(|| self.time.timeline.moment(slot.round_for(&first.batch)));
        time.is_some_and(|time| time.latest() > limit)
    }

    /// How late a request may be that takes effect before this flow's first one, if that keeps its time.
    fn limit_of(&self, partition: PartitionId, id: FlowId) -> Option<UnixMillis> {
        let flow = &self.flows[Some(id).filter(|id| self.flows.ids().contains(id))?];
        let is_put_off = flow.aside == Some(partition) && flow.awaits.is_some();
        let first = flow.requests.front().filter(|_| is_put_off)?;
        let EarlierTime { time, tenure, is_stale_read } = first.earlier_time.as_deref()?;
        let is_in_tenure =
            tenure.is_some() && *tenure == self.slots[self.slot_of(partition)].gate.tenure();
        (is_in_tenure && !is_stale_read && time.has_told_clock()).then(|| time.latest_overtaker())
    }
}
