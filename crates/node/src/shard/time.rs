//! Cluster time as a shard last read it, and the round of questions that it waits for.

use braidstream_replication::{Millis, PartitionId};

use crate::time::{Round, Timeline, Wanted};
use crate::{Clocks, ClusterClock, Moment, RequestBatch, UnixMillis};

pub(super) struct ShardTime {
    clock: ClusterClock,
    pub timeline: Timeline,
    /// By this node's own steady clock.
    own: UnixMillis,
    pub read_at: Millis,
    wanted: Wanted,
    has_news: bool,
}

impl ShardTime {
    pub fn new(clock: ClusterClock) -> Self {
        Self {
            clock,
            timeline: Timeline::default(),
            own: 0,
            read_at: 0,
            wanted: Wanted::default(),
            has_news: false,
        }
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

    pub fn note_round(&self, batch: &mut RequestBatch) {
        self.clock.note_round(batch);
    }

    #[inline]
    pub fn want(&mut self, round: Round, partition: PartitionId) {
        if round > self.wanted.round {
            (self.wanted.round, self.has_news) = (round, true);
        }
        if self.has_news && !self.wanted.partitions.contains(&partition) {
            _ = self.wanted.partitions.try_push(partition);
        }
    }

    /// Has all members asked, in the round that it returns or a later one.
    pub fn ask_all(&mut self) -> Round {
        let round = self.clock.next_round();
        self.has_news |= std::mem::replace(&mut self.wanted.round_to_all, round) < round;
        round
    }

    /// What to tell the node, if it is news.
    pub fn take_wanted(&mut self) -> Option<Wanted> {
        std::mem::take(&mut self.has_news)
            .then(|| Wanted { partitions: self.wanted.partitions.take(), ..self.wanted })
    }

    /// For work that decides nothing by the time, such as a stale read.
    #[inline]
    pub fn unvouched(&self) -> Moment {
        Moment::unvouched(self.own, self.timeline.estimate().lag)
    }
}
