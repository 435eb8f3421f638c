//! Requests for the time itself. They belong to no partition, so any node can answer them.

use std::collections::VecDeque;

use braidstream_replication::Millis;

use super::{ClusterClock, Round, Timeline};
use crate::{Refusal, UnixMillis};

const RETRY_INTERVAL: Millis = 10;

/// Takes a Unix time that most members vouch for. It must not wait.
pub type TimeReply = Box<dyn FnOnce(Result<UnixMillis, Refusal>) + Send>;

struct Query {
    round: Round,
    refuse_at: Millis,
    reply: TimeReply,
}

pub(crate) struct Queries {
    clock: ClusterClock,
    timeline: Timeline,
    waiting: VecDeque<Query>,
    /// When a doubt may next bring about a round.
    retry_at: Millis,
}

impl Queries {
    pub fn new(clock: ClusterClock) -> Self {
        Self { clock, timeline: Timeline::default(), waiting: VecDeque::new(), retry_at: 0 }
    }

    /// The caller must have the next round asked.
    pub fn add(&mut self, reply: TimeReply, refuse_at: Millis) {
        self.waiting.push_back(Query { round: self.clock.next_round(), refuse_at, reply });
    }

    /// Answers them in order. Returns whether a doubt calls for another round.
    pub fn answer(&mut self, now: Millis, lacks_members: bool) -> bool {
        while let Some(&Query { round, refuse_at, .. }) = self.waiting.front() {
            self.timeline.follow(&self.clock);
            let patience = refuse_at.saturating_sub(now);
            let told = self.timeline.moment(round).map(|it| (it.unix_time(), it.shortfall()));
            let outcome = match told {
                Some((time, 0)) => Ok(time),
                None if patience == 0 || lacks_members => Err(Refusal::Unavailable),
                Some((_, by)) if patience == 0 || self.timeline.is_hopeless(by, patience) => {
                    Err(Refusal::TimeInDoubt)
                }
                _ if now < self.retry_at => break,
                _ => {
                    self.retry_at = now + RETRY_INTERVAL;
                    return told.is_some();
                }
            };
            (self.waiting.pop_front().expect("it is the first").reply)(outcome);
        }
        false
    }

    pub fn next_deadline(&self) -> Millis {
        if self.waiting.is_empty() { Millis::MAX } else { self.retry_at }
    }
}
