//! What requests have taken of a shard, for monitoring.

use braidstream_replication::PartitionId;

use super::job::{Finished, Outcome};
use super::{Nanos, Shard};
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

impl<T: Table> Shard<T> {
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
            Ok(Outcome::Evaluated { queued, .. } | Outcome::NoRoomForReply { queued, .. }) => {
                Some(queued.batch.get(queued.index))
            }
            _ => None,
        }
    }
}
