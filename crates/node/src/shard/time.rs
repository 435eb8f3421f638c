//! Cluster time as a shard last read it, and the round of questions that it waits for.

use braidstream_replication::Millis;

use crate::time::{Round, Timeline};
use crate::{Clocks, ClusterClock, Moment, UnixMillis};

pub(super) struct ShardTime {
    clock: ClusterClock,
    pub timeline: Timeline,
    /// By this node's own steady clock.
    own: UnixMillis,
    pub read_at: Millis,
    wanted: Round,
    reported: Round,
}

impl ShardTime {
    pub fn new(clock: ClusterClock) -> Self {
        Self { clock, timeline: Timeline::default(), own: 0, read_at: 0, wanted: 0, reported: 0 }
    }

    pub fn read(&mut self, now: Millis, clocks: Clocks) {
        self.timeline.follow(&self.clock);
        (self.own, self.read_at) = (self.timeline.estimate().own_time(clocks), now);
    }

    pub fn version(&self) -> u64 {
        self.timeline.estimate().version
    }

    /// The latest round that most members have answered.
    #[inline]
    pub fn answered(&self) -> Round {
        self.timeline.estimate().answered()
    }

    /// The first round that has yet to be asked.
    pub fn next_round(&self) -> Round {
        self.clock.next_round()
    }

    #[inline]
    pub fn want(&mut self, round: Round) {
        self.wanted = self.wanted.max(round);
    }

    /// The round to tell the node of, if it is news.
    pub fn take_wanted(&mut self) -> Option<Round> {
        (std::mem::replace(&mut self.reported, self.wanted) < self.wanted).then_some(self.wanted)
    }

    /// For work that decides nothing by the time, such as a stale read.
    #[inline]
    pub fn unvouched(&self) -> Moment {
        Moment::unvouched(self.own, self.timeline.estimate().lag)
    }
}
