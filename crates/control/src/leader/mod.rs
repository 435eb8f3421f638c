//! What a node does while it leads: runs the controller, and answers the other nodes.

mod orders;
mod version;
mod voters;
mod watch;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Command, Controller, LineageId};
use braidstream_replication::Millis;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

pub use self::watch::hand_over;
use crate::node::{Leader, Node};
use crate::roster::node_info;
use crate::route::Path;
use crate::tickets::{Tickets, Turns};
use crate::types::{Ballot, LogId, Raft};
use crate::wire::{Answer, Question, Reply};
use crate::{Error, RequestError};

/// Leads until `ballot` is replaced or abandoned. Afterwards it is abandoned either way.
pub async fn lead(node: &Arc<Node>, raft: &Raft, ballot: Ballot) -> Result<(), Error> {
    let reason = tokio::select! {
        reason = watch::until_unfit(node, raft, ballot) => reason,
        Err(error) = act(node, raft, ballot) => return Err(error),
    };
    tracing::info!(term = ballot.term, reason, "no longer the Raft leader");
    *node.leader.lock() = None;
    node.route.lose(node.id);
    node.voter.filter.abandon(ballot);
    raft.trigger().heartbeat().await.map_err(Error::raft)
}

async fn act(node: &Arc<Node>, raft: &Raft, ballot: Ballot) -> Result<Infallible, Error> {
    // The ballot's first entry commits everything that earlier leaders did.
    let is_current = |log_id: Option<LogId>| log_id.is_some_and(|id| id.leader_id == ballot);
    node.feed.subscribe().wait_for(|latest| is_current(latest.applied.log_id)).await.ok();
    bootstrap(node, raft).await?;
    record_lineage(node, raft).await;
    version::raise_to_oldest(node, raft).await;

    let mut controller = Controller::new(node.settings.clone(), node.feed.latest().map, 0);
    if let Some((earlier, at)) = node.route.last_heard().filter(|&(id, _)| id != node.id) {
        let silent_for = at.elapsed().as_millis() as Millis;
        controller.handle_earlier_silence(earlier, silent_for);
        if node.route.is_stalling_leader(earlier) {
            controller.handle_earlier_stall(earlier, silent_for);
        }
    }
    let leader = Arc::new(Leader {
        ballot,
        raft: raft.clone(),
        since: Instant::now(),
        controller: Mutex::new(controller),
        has_input: Notify::new(),
        tickets: Tickets::new(),
        turns: Turns::new(),
        progressed_at: Mutex::new(Instant::now()),
        planning: Arc::default(),
    });
    tracing::info!(term = ballot.term, "now the Raft leader");
    *node.leader.lock() = Some(leader.clone());
    node.route.confirm(Path { leader: ballot, via: node.id });
    tokio::select! {
        error = leader.coordinate(node) => error,
        never = watch::members(node, &leader) => match never {},
        never = watch::commits(node, &leader) => match never {},
        never = version::raise(node, &leader) => match never {},
        never = voters::maintain(node, &leader) => match never {},
    }
}

async fn bootstrap(node: &Node, raft: &Raft) -> Result<(), Error> {
    while !node.feed.latest().map.is_bootstrapped() {
        let members = node.config.members.iter().map(node_info).collect();
        let (partitions, copies) = (node.config.partitions, node.config.copies);
        let found = move || Command::found_with_copies(members, partitions, copies);
        let command = node.host.blocking(found).await?;
        match raft.client_write(command.into()).await {
            Ok(response) if !node.feed.latest().map.is_bootstrapped() => {
                response.data.map_err(Error::Refused)?;
            }
            Ok(_) => {}
            Err(_) => tokio::time::sleep(watch::CHECK_INTERVAL).await,
        }
    }
    Ok(())
}

/// Puts the lineage in the map after a founding or an upgrade, before any node can register.
async fn record_lineage(node: &Node, raft: &Raft) {
    let Some(mut lineage) = node.store.state().lineage.clone() else { return };
    // Copies of the cluster that an earlier release ran have the same id, so an upgrade renews it.
    if lineage.is_provisional() {
        lineage.id = LineageId(rand::random());
    }
    while node.feed.latest().map.lineage().is_none() {
        if raft.client_write(Command::SetLineage(lineage.clone()).into()).await.is_err() {
            tokio::time::sleep(watch::CHECK_INTERVAL).await;
        }
    }
}

/// A node exits once it is forgotten, so it first stops being a voter. The controller asks again.
fn evicts_voter(node: &Node, command: &Command) -> bool {
    let Command::Forget { node: leaver } = command else { return false };
    node.feed.latest().membership.voter_ids().any(|voter| voter == *leaver)
}

impl Leader {
    fn now(&self) -> Millis {
        self.since.elapsed().as_millis() as Millis
    }

    fn tell<T>(&self, input: impl FnOnce(&mut Controller) -> T) -> T {
        let output = input(&mut self.controller.lock());
        self.has_input.notify_one();
        output
    }

    async fn coordinate(&self, node: &Node) -> Result<Infallible, Error> {
        let mut feed = node.feed.subscribe();
        feed.mark_changed();
        loop {
            let new_map = {
                let latest = feed.borrow_and_update();
                latest.has_changed().then(|| latest.applied.map.clone())
            };
            let (commands, next_poll) = {
                let mut controller = self.controller.lock();
                if let Some(map) = new_map {
                    controller.handle_map(map, self.now());
                }
                (controller.poll(self.now()), controller.next_poll())
            };
            for command in commands.into_iter().filter(|command| !evicts_voter(node, command)) {
                self.raft.client_write_ff(command.into(), None).await.map_err(Error::raft)?;
            }
            let next_poll = next_poll.min(self.now() + node.settings.heartbeat_interval);
            tokio::select! {
                () = self.has_input.notified() => {}
                _ = feed.changed() => {
                    feed.mark_changed();
                    // Elections wait for the map to reach the nodes, this one too.
                    tokio::task::yield_now().await;
                }
                () = sleep_until(self.since + Duration::from_millis(next_poll)) => {}
            }
        }
    }

    pub async fn answer(&self, node: &Node, question: Question) -> Reply {
        let answer = self.decide(node, question).await;
        Reply::Leader { ballot: self.ballot, next_index: node.feed.next_index(), answer }
    }

    async fn decide(&self, node: &Node, question: Question) -> Result<Answer, RequestError> {
        Ok(match question {
            Question::Running(_) => Answer::Done,
            Question::Heartbeat(heartbeat) => {
                Answer::Heartbeat(self.tell(|to| to.handle_heartbeat(heartbeat, self.now())))
            }
            Question::Register { info, token, replaces } => {
                self.commit(Command::Register { info, token, replaces }).await?;
                Answer::Done
            }
            Question::AdmitGateways => {
                if !node.feed.latest().map.has_gateways() {
                    self.commit(Command::AdmitGateways).await?;
                }
                Answer::Done
            }
            Question::Health => Answer::Health(self.controller.lock().health()),
            Question::PlanMoves(request) => Answer::Plan(self.plan_moves(node, request).await?),
            Question::PlanForce => Answer::Forcing(self.plan_force(node).0),
            Question::Ticket => {
                self.confirm_majority(node).await?;
                Answer::Ticket(self.tickets.issue())
            }
            Question::Turn => {
                self.confirm_majority(node).await?;
                let ticket = self.turns.begin().await;
                Answer::Turn(ticket, self.turns.precedents(node.feed.edited_at()))
            }
            Question::Order(ticket, order) => {
                let answer = self.obey(node, ticket, order).await;
                self.turns.end(ticket);
                answer?
            }
        })
    }

    /// An entry that a leader logs without a majority may commit at any later time.
    async fn confirm_majority(&self, node: &Node) -> Result<(), RequestError> {
        let has_majority = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        let voters = || node.store.state().membership().voter_ids().collect();
        has_majority.map(drop).map_err(|_| RequestError::NoLeader(voters()))
    }

    pub async fn commit(&self, command: Command) -> Result<(), RequestError> {
        let response = self.raft.client_write(command.into()).await;
        Ok(response.map_err(|_| RequestError::NoAnswer)?.data?)
    }
}
