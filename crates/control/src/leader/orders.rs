//! What the leader does for an operator.

use braidstream_cluster::{
    Command, CommandError, Map, MemberState, Plan, PlanError, PossibleLoss, Rebalance, UserChanges,
    plan_rebalance_within,
};
use openraft::impls::ProgressResponder;

use super::Leader;
use crate::RequestError;
use crate::node::Node;
use crate::tickets::Ticket;
use crate::wire::{Answer, Forcing, Order};

/// A plan's memory grows with the square of the nodes.
const MAX_NODES_PER_REBALANCE: usize = 256;

impl Leader {
    pub(super) async fn obey(
        &self,
        node: &Node,
        ticket: Ticket,
        order: Order,
    ) -> Result<Answer, RequestError> {
        let (command, answer) = match order {
            Order::Rebalance(request) => {
                let plan = self.plan_moves(node, request).await?;
                (plan.clone().into(), Answer::Plan(plan))
            }
            Order::CancelMoves => {
                let plan_id = node.feed.latest().map.plan_id();
                (Command::CancelMoves { plan_id }, Answer::Done)
            }
            Order::Drain { node, drained } => (Command::SetDrained { node, drained }, Answer::Done),
            Order::Move(to) => {
                // An earlier move may still be in the log, and would undo one that seems done.
                self.commit_in_turn(ticket, vec![Command::Steps(Vec::new())]).await??;
                if node.admission.directory.roster().has(&to) {
                    return Ok(Answer::Done);
                }
                // Peers act on a logged move, so it is logged only after the demotion has committed.
                let command = Command::Move(to);
                node.feed.latest().execute(&command)?;
                (command, Answer::Done)
            }
            Order::SetUsers(changes) => (checked(node, changes)?, Answer::Done),
            Order::Edit(changes, arrivals) => {
                self.turns.note(ticket, &arrivals);
                (checked(node, changes)?, Answer::Done)
            }
            Order::ChangeSite(change) => (Command::ChangeSite(change), Answer::Done),
            Order::Force(accepted) => return self.force(node, ticket, accepted).await,
        };
        self.commit_in_turn(ticket, vec![command]).await??;
        Ok(answer)
    }

    /// A node that dies or returns meanwhile makes some of the commands stale, and leaves the rest.
    async fn force(
        &self,
        node: &Node,
        ticket: Ticket,
        accepted: Forcing,
    ) -> Result<Answer, RequestError> {
        let before = node.feed.latest().map;
        let (forcing, commands) = self.plan_force(node);
        if forcing != accepted {
            return Err(RequestError::PlanChanged);
        }
        let outcome = self.commit_in_turn(ticket, commands).await?;
        let after = node.feed.latest().map;
        let is_forced = |loss: &PossibleLoss| {
            let both = before.partition(loss.partition).zip(after.partition(loss.partition));
            both.is_some_and(|(before, after)| after.was_forced_after(before.assignment.epoch))
        };
        match outcome.is_ok() && forcing.losses.iter().all(is_forced) {
            true => Ok(Answer::Done),
            false => Err(RequestError::PartlyForced),
        }
    }

    /// Gives the first refusal, once all are committed. They are logged together, so that no later
    /// order comes between them.
    async fn commit_in_turn(
        &self,
        ticket: Ticket,
        commands: Vec<Command>,
    ) -> Result<Result<(), CommandError>, RequestError> {
        let issuer =
            if self.turns.has_issued(ticket) { &self.turns.tickets } else { &self.tickets };
        // Planning can take long. Each command names the state that it was planned for.
        let (turn, mut outcomes) = (issuer.redeem(ticket).await?, Vec::new());
        for command in commands {
            let (responder, outcome) = ProgressResponder::complete_only();
            let logged = self.raft.client_write_ff(command.into(), Some(responder)).await;
            outcomes.push(logged.map(|()| outcome).map_err(|_| RequestError::NoAnswer)?);
        }
        drop(turn);
        let mut all = Ok(());
        for outcome in outcomes {
            all = all
                .and(outcome.await.ok().and_then(Result::ok).ok_or(RequestError::NoAnswer)?.data);
        }
        Ok(all)
    }

    /// One at a time, even if its asker gives up, since anyone may ask for a dry run.
    pub(super) async fn plan_moves(
        &self,
        node: &Node,
        request: Rebalance,
    ) -> Result<Plan, RequestError> {
        if let Rebalance::EvenOut { add, remove } = &request
            && add.len().max(remove.len()) > MAX_NODES_PER_REBALANCE
        {
            return Err(RequestError::TooManyNodes { limit: MAX_NODES_PER_REBALANCE });
        }
        let turn = self.planning.clone().lock_owned().await;
        let map = node.feed.latest().map;
        check_keys_are_valid(node, &map, &request)?;
        let staying = map.members().filter(|member| member.is_staying()).count();
        let room = self.controller.lock().room();
        let plan =
            node.host.blocking(move || (plan_rebalance_within(&map, room, &request), turn).0);
        let plan = plan.await.map_err(|_| RequestError::NoAnswer)??;
        // A voter leaves only if two others stay, so a sole survivor's removal would never end.
        if staying == 1 && plan.added.len() == 1 && !plan.removed.is_empty() {
            return Err(PlanError::TooFewNodes { left: 1, copies: 2 }.into());
        }
        Ok(plan)
    }

    pub(super) fn plan_force(&self, node: &Node) -> (Forcing, Vec<Command>) {
        let (plan, map) = (self.controller.lock().plan_force(), node.feed.latest().map);
        let dead = map.dead_that_stop_holds();
        let uncounted: Vec<_> = dead.iter().map(|member| member.info.id).collect();
        let missing = plan.losses.iter().flat_map(|loss| &loss.missing).chain(&uncounted);
        let left_out = (missing.filter_map(|&id| map.member(id)))
            .filter(|member| !member.state.is_alive())
            .map(|member| (member.info.id, member.info.client_address.clone()))
            .collect();
        let state = MemberState::Lost;
        let uncount = (dead.iter()).map(|it| Command::SetState {
            node: it.info.id,
            revision: it.revision,
            state,
        });
        // The elections go first, since their copies must have room before any rebuild.
        let commands = [plan.command].into_iter().chain(uncount);
        let (losses, undecided, without_room) = (plan.losses, plan.undecided, plan.without_room);
        (Forcing { losses, undecided, without_room, uncounted, left_out }, commands.collect())
    }
}

/// Any client can send an edit, so what the map would refuse is not logged.
fn checked(node: &Node, changes: UserChanges) -> Result<Command, CommandError> {
    let command = Command::SetUsers(changes);
    node.feed.latest().execute(&command).map(|()| command)
}

/// A certificate names its node's id, so to take a removed id back would revive that node's key.
fn check_keys_are_valid(node: &Node, map: &Map, request: &Rebalance) -> Result<(), PlanError> {
    let Rebalance::EvenOut { add, .. } = request else { return Ok(()) };
    let is_revoked =
        |id| map.was_given_up(id) || (node.config.tls.is_some() && map.was_removed(id));
    let revoked = add.iter().find(|new| is_revoked(new.id));
    revoked.map_or(Ok(()), |new| Err(PlanError::Removed(new.id)))
}
