//! Cluster time as a shard last read it.

use braidstream_replication::Millis;

use crate::time::{Estimate, Time};
use crate::{Clocks, ClusterClock, Moment};

pub(super) struct ShardTime {
    clock: ClusterClock,
    estimate: Estimate,
    moment: Moment,
    pub read_at: Millis,
}

impl ShardTime {
    pub fn new(clock: ClusterClock) -> Self {
        Self { clock, estimate: Estimate::default(), moment: 0.into(), read_at: 0 }
    }

    /// The estimate's promises hold for the times after it was made, so the clocks are read last.
    pub fn read(&mut self, now: Millis, clocks: impl FnOnce() -> Clocks) {
        (self.estimate, self.read_at) = (self.clock.estimate(), now);
        self.moment = self.estimate.at(clocks().monotonic);
    }

    pub fn version(&self) -> u64 {
        self.estimate.version
    }

    /// For a job whose request, if it has one, was here by `seen_at`.
    #[inline]
    pub fn moment(&self, seen_at: Option<Time>) -> Moment {
        self.estimate.for_request(self.moment.clone(), seen_at.unwrap_or(Time::MAX))
    }
}
