//! How a question reaches the leader, directly or through a peer.

use std::time::Duration;

use braidstream_cluster::Map;
use braidstream_replication::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::error::RequestError;
use crate::node::Node;
use crate::peers::CallError;
use crate::wire::{Answer, Question, Reply, Request};

/// Long enough for an election after a silent failure.
pub(crate) const LEADER_SEARCH: Duration = Duration::from_millis(1200);
const LEADER_SEARCH_STEP: Duration = Duration::from_millis(10);
const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// Asks the leader, and waits until this node's feed, and any map, are as new as the answer.
    pub async fn ask(&self, question: Question) -> Result<Answer, RequestError> {
        let give_up = Instant::now() + LEADER_SEARCH;
        while Instant::now() < give_up {
            if let Some(path) = self.route.path().filter(|_| self.route.fresh_leader().is_some()) {
                let reply = tokio::select! {
                    biased;
                    reply = self.put(path.via, question.clone(), QUESTION_TIMEOUT) => reply,
                    () = self.route.find_leader_after(path.leader) => Err(CallError::NoAnswer),
                };
                match reply {
                    // It has just lost the lead, as in a clean stop, so another may have it soon.
                    Ok(Reply::Leader { answer: Err(RequestError::NoLeader(_)), .. }) => {}
                    Ok(Reply::Leader { next_index, answer, .. }) => {
                        let caught_up = timeout(QUESTION_TIMEOUT, self.catch_up(next_index));
                        return caught_up.await.map_err(|_| RequestError::NoAnswer).and(answer);
                    }
                    Ok(Reply::Nothing) => {}
                    _ if matches!(
                        question,
                        Question::Health | Question::Ticket | Question::Turn
                    ) => {}
                    _ => return Err(RequestError::NoAnswer),
                }
            }
            sleep(LEADER_SEARCH_STEP).await;
        }
        Err(RequestError::NoLeader(self.store.state().membership().voter_ids().collect()))
    }

    async fn catch_up(&self, next_index: u64) {
        self.feed.reach(next_index).await;
        let version = self.feed.latest().map.version();
        let is_current = |map: &Map| !map.is_bootstrapped() || map.version() >= version;
        self.process.map.subscribe().wait_for(is_current).await.ok();
    }

    /// Puts a question to `via`, which may be this node.
    pub async fn put(
        &self,
        via: NodeId,
        question: Question,
        limit: Duration,
    ) -> Result<Reply, CallError> {
        if via == self.id {
            let reply = timeout(limit, self.answer(question, false));
            return reply.await.map_err(|_| CallError::NoAnswer);
        }
        self.peers.call(via, Request::Leader { question, may_relay: true }, limit).await
    }

    /// Answers as the leader, or relays to it.
    pub async fn answer(&self, question: Question, may_relay: bool) -> Reply {
        let leader = self.leader.lock().clone();
        if let Some(leader) = leader {
            return leader.answer(self, question).await;
        }
        let direct = self.route.path().filter(|path| path.via == path.leader.node_id);
        match direct.filter(|path| may_relay && path.via != self.id) {
            Some(path) => {
                let request = Request::Leader { question, may_relay: false };
                let reply = self.peers.call(path.via, request, QUESTION_TIMEOUT).await;
                reply.unwrap_or(Reply::RelayFailed)
            }
            None => Reply::Nothing,
        }
    }
}
