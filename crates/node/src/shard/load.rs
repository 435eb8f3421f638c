//! Counts how much of a shard's time requests have used, for monitoring and for the balancer.

use braidstream_cluster::COPIES;
use braidstream_replication::PartitionId;

use super::job::{Evaluated, Finished, Outcome};
use super::{Nanos, Shard};
use crate::load_meter::BYTE_COST;
use crate::{Request, Table};

/// One partition's requests.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub requests: u64,
    pub time: Nanos,
}

impl Load {
    #[inline]
    pub(super) fn count(&mut self, time: Nanos) {
        (self.requests, self.time) = (self.requests + 1, self.time + time);
    }
}

/// About what the port and link threads spend on a request, which nothing times.
const REQUEST_COST: Nanos = 2_000;

/// What a partition's requests have cost because its active is here.
#[derive(Default)]
pub(super) struct Cost(Nanos);

impl Cost {
    #[inline]
    pub fn count(&mut self, time: Nanos, change: &[u8], reply: &[u8]) {
        let sent_bytes = change.len() * (COPIES - 1) + reply.len();
        self.0 += time + REQUEST_COST + sent_bytes as u64 * BYTE_COST;
    }
}

impl<T: Table> Shard<T> {
    pub(super) fn report_costs(&mut self) {
        for index in 0..self.slots.len() {
            if let Cost(cost @ 1..) = std::mem::take(&mut self.slots[index].cost) {
                self.results.costs.push((self.partition_in(index), cost));
            }
        }
    }

    /// The partitions that have evaluated requests since the last call.
    pub fn take_loads(&mut self) -> Vec<(PartitionId, Load)> {
        let loads =
            Vec::from_iter(self.slots.iter_mut().map(|slot| std::mem::take(&mut slot.load)));
        let busy = loads.into_iter().enumerate().filter(|(_, load)| load.requests > 0);
        busy.map(|(index, load)| (self.partition_in(index), load)).collect()
    }
}

impl<T: Table> Finished<'_, T> {
    /// The request that the job evaluated, if it did, with its body.
    pub fn request(&self) -> Option<(Request, &[u8])> {
        match &self.outcome {
            Ok(
                Outcome::Evaluated(Evaluated { queued, .. })
                | Outcome::NoRoomForReply { queued, .. },
            ) => Some(queued.batch.get(queued.index)),
            _ => None,
        }
    }
}
