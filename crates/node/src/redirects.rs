//! A request is sent to another node only once that has answered a question from after the request
//! came (rule W9).
//!
//! A client can see a node die before its peers do, and then comes to them. If they sent it back,
//! ioredis would fail to connect, and deal its pipeline out to random nodes. A link that looks open
//! proves nothing. [`Targets`] is a shard's half, and [`Answers`] the node's.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;

use crate::time::Round;

/// What a shard knows of the nodes that it sends requests to.
#[derive(Default)]
pub(crate) struct Targets {
    known: BTreeMap<NodeId, Target>,
    /// The rounds that the node has yet to be told are wanted.
    news: BTreeMap<NodeId, Round>,
}

#[derive(Default)]
struct Target {
    answered: Round,
    wanted: Round,
}

impl Targets {
    /// Whether `node` has answered this round or a later one. If not, its answer is now wanted.
    pub fn confirm(&mut self, node: NodeId, round: Round) -> bool {
        let target = self.known.entry(node).or_default();
        if round > target.answered.max(target.wanted) {
            target.wanted = round;
            self.news.insert(node, round);
        }
        round <= target.answered
    }

    pub fn note_answer(&mut self, node: NodeId, round: Round) {
        self.known.entry(node).or_default().answered = round;
    }

    pub fn take_wanted(&mut self) -> BTreeMap<NodeId, Round> {
        std::mem::take(&mut self.news)
    }
}

/// The answers that shards wait for, by shard and peer.
#[derive(Default)]
pub(crate) struct Answers(BTreeMap<(usize, NodeId), Awaited>);

#[derive(Default)]
struct Awaited {
    wanted: Round,
    told: Round,
}

impl Answers {
    pub fn want(&mut self, shard: usize, peer: NodeId, round: Round) {
        self.0.entry((shard, peer)).or_default().wanted = round;
    }

    /// Tells of earlier rounds too, or a steady stream of requests would hold up its first.
    #[inline]
    pub fn pass_on(
        &mut self,
        answered_by: impl Fn(NodeId) -> Round,
        mut tell: impl FnMut(usize, NodeId, Round),
    ) {
        self.0.retain(|&(shard, peer), awaited| {
            let answered = answered_by(peer);
            if answered > std::mem::replace(&mut awaited.told, answered) {
                tell(shard, peer, answered);
            }
            answered < awaited.wanted
        });
    }
}
