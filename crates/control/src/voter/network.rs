//! Raft's calls to other voters. Every reply passes the tally (F5) before Raft counts it.

use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};

use crate::guard::Verdict;
use crate::node::{ReplyFilter, RunRecord};
use crate::peers::{CallError, Peers};
use crate::types::{Applied, Ballot, Types, Vote};
use crate::wire::{RaftReply, RaftRequest, Reply, Request};

/// A reply may wait for a slow disk. A dead connection fails the call sooner.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Network {
    pub me: NodeId,
    pub peers: Arc<Peers>,
    pub filter: Arc<ReplyFilter>,
    pub runs: Arc<RunRecord>,
}

pub struct Client {
    me: NodeId,
    target: NodeId,
    peers: Arc<Peers>,
    filter: Arc<ReplyFilter>,
    runs: Arc<RunRecord>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, _: &BasicNode) -> Client {
        let (peers, filter, runs) = (self.peers.clone(), self.filter.clone(), self.runs.clone());
        Client { me: self.me, target, peers, filter, runs }
    }
}

/// Raft has no call for stepping down, but promising the next ballot up is always safe.
fn vote_after(ballot: Ballot) -> Vote {
    Vote::new(ballot.term, ballot.node_id + 1)
}

impl Client {
    /// Told of a higher ballot in its own name, openraft takes itself for that ballot's candidate
    /// and stays the leader of its own. It would then never campaign again.
    fn deposing(&self, higher: Vote) -> Vote {
        if higher.leader_id.node_id == self.me { vote_after(higher.leader_id) } else { higher }
    }

    async fn call(&self, request: RaftRequest) -> Result<RaftReply, Unreachable<Types>> {
        let sent = self.runs.unless_replaced().ok_or_else(no_answer)?;
        match self.peers.call(self.target, Request::Raft(request, sent), PATIENCE).await {
            Ok(Reply::Raft(reply, runs)) => {
                // In this order, so that a request with a later ticket carries these runs.
                self.runs.learn(&runs).await.map_err(|error| Unreachable::new(&error))?;
                self.filter.meet(&runs);
                self.runs.unless_replaced().and(Some(reply)).ok_or_else(no_answer)
            }
            Ok(_) => Err(no_answer()),
            Err(error) => Err(Unreachable::new(&error)),
        }
    }

    /// Makes a call whose reply supports `ballot` up to the log index `supports`. Gives `None` if
    /// the ballot is abandoned.
    async fn call_for(
        &self,
        ballot: Ballot,
        supports: u64,
        request: RaftRequest,
    ) -> Result<Option<RaftReply>, Unreachable<Types>> {
        while !self.filter.is_abandoned(ballot) {
            let ticket = self.filter.tally.lock().ticket();
            let reply = self.call(request.clone()).await?;
            if self.filter.tally.lock().judge(ballot, ticket, supports) == Verdict::Count {
                return Ok(Some(reply));
            }
        }
        Ok(None)
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Applied;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let ballot = request.vote.leader_id;
        let supports = request.last_log_id().index().unwrap_or(0);
        match self.call_for(ballot, supports, RaftRequest::Append(request)).await? {
            Some(RaftReply::Appended(matching)) => Ok(Ok(matching)),
            Some(RaftReply::Conflict(log_id)) => {
                Ok(Err(AppendError::Conflict { log_id, hint: None }))
            }
            Some(RaftReply::HigherVote(vote)) => {
                Ok(Err(AppendError::HigherVote(self.deposing(vote))))
            }
            Some(_) => Err(no_answer().into()),
            None => Ok(Err(AppendError::HigherVote(vote_after(ballot)))),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let (ballot, supports) = (request.vote.leader_id, request.last_log_id.next_index());
        match self.call_for(ballot, supports, RaftRequest::Vote(request)).await? {
            Some(RaftReply::Vote(response)) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::PreVote(request)).await? {
            RaftReply::Vote(response) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Applied>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // A snapshot holds only committed entries, so its reply can complete no majority.
        let reply = tokio::select! {
            closed = cancel => return Err(closed.into()),
            reply = self.call(RaftRequest::Snapshot(vote, snapshot.snapshot)) => reply?,
        };
        match reply {
            RaftReply::Snapshot(response) if response.vote > vote => {
                Ok(SnapshotResponse::new(self.deposing(response.vote)))
            }
            RaftReply::Snapshot(response) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::Transfer(request)).await? {
            RaftReply::Transfer(response) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }
}

fn no_answer() -> Unreachable<Types> {
    Unreachable::new(&CallError::NoAnswer)
}
