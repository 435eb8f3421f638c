//! Cluster time as a shard last read it.

use braidstream_replication::Millis;

use crate::time::{Estimate, Time};
use crate::{Clocks, ClusterClock, Moment};

pub(super) struct ShardTime {
    clock: ClusterClock,
    estimate: Estimate,
    moment: Moment,
    pub read_at: Millis,
    /// Most members were asked the time after the requests that arrived before this.
    fresh_before: Millis,
}

impl ShardTime {
    pub fn new(clock: ClusterClock) -> Self {
        Self { clock, estimate: Estimate::default(), moment: 0.into(), read_at: 0, fresh_before: 0 }
    }

    /// `now` must have been read before `clocks`.
    pub fn read(&mut self, now: Millis, Clocks { monotonic, .. }: Clocks) {
        (self.estimate, self.read_at) = (self.clock.estimate(), now);
        self.moment = self.estimate.at(monotonic);
        self.fresh_before = now.saturating_sub(monotonic.abs_diff(self.estimate.asked_at) + 1);
    }

    pub fn version(&self) -> u64 {
        self.estimate.version
    }

    /// For a job, with the offset by which it would start holds.
    #[inline]
    pub fn moment(&self, request_arrived_at: Option<Millis>) -> (Moment, Option<Time>) {
        let mut moment = self.moment.clone();
        moment.is_fresh = request_arrived_at.is_some_and(|at| at < self.fresh_before);
        (moment, self.estimate.start_offset)
    }
}
