//! Rule N3: when the Raft group is lost for good, an operator has the survivors take over.
//!
//! They pool what they have of the map, and each installs the newest as a snapshot that names only
//! survivors as voters. It starts an *era*: its term and index are beyond all that the old group can
//! reach, so Raft itself prefers it, and brings it to a survivor that missed it. The other members
//! are given up. Every survivor refuses them, and one that is told so stops for good.
//!
//! A takeover is also the operator's word where no node can know: that a sole voter is still alone,
//! and that a voter which has moved has no twin.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{CommandError, Map, NodeInfo, Partition, is_majority, voters};
use braidstream_replication::{FIRST_OBSERVER_ID, NodeId};
use futures_util::future::join_all;
use openraft::{BasicNode, Membership};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::storage::{Change, FOUNDING};
use crate::tickets::Ticket;
use crate::types::{Applied, Ballot, LogId, StoredMembership};
use crate::wire::{Remains, Reply, Request};
use crate::{Error, RequestError, node_info, voter};

/// More than any counter of the map or of Raft ever rises.
const ERA: u64 = 1_000_000_000_000;
/// How long a node has to answer. One that does not is given up.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A non-voter's disk is written no more often than this, unless the node gains a copy.
const KEEPING_INTERVAL: Duration = Duration::from_secs(1);

/// Who would go on, and with how much of each partition. The counts are of partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub survivors: Vec<NodeId>,
    pub given_up: Vec<NodeId>,
    /// The client addresses at which a node is taken for dead: those of the given-up nodes, and
    /// those from which survivors have moved.
    pub left_out: BTreeMap<NodeId, String>,
    /// The survivors whose disks are empty.
    #[serde(default)]
    pub blank: Vec<NodeId>,
    /// The survivors have a majority of the copies. What is in those is not known here.
    pub with_majority: usize,
    pub with_minority: usize,
    pub with_no_copy: usize,
}

/// Only plans, unless `confirmed` is an earlier plan.
pub async fn run(node: &Node, confirmed: Option<Takeover>) -> Result<Takeover, RequestError> {
    let remains = gather(node).await?;
    let newest = remains.values().map(|it| &it.newest).max_by_key(|it| it.log_id);
    let newest =
        newest.filter(|it| it.map.is_bootstrapped()).ok_or(CommandError::NotBootstrapped)?;
    let plan = plan(&newest.map, &remains);
    let Some(confirmed) = confirmed else { return Ok(plan) };
    if confirmed != plan {
        return Err(RequestError::PlanChanged);
    }
    let (&first, rest) = confirmed.survivors.split_first().ok_or(CommandError::NoMembers)?;
    let start =
        next_era(newest, plan.survivors.iter().map(|id| remains[id].info.clone()).collect());
    tracing::warn!(?plan.survivors, ?plan.given_up, "taking the cluster over");
    // Its first ticket may have run out during the wait for the lost nodes.
    let ticket = ask(node, first).await?.ok_or(RequestError::PlanChanged)?.ticket;
    let install = |id| {
        let ticket = (id == first).then_some(ticket);
        call(node, id, Request::TakeOver { start: start.clone(), ticket })
    };
    // Of two operators at once, only the one who reaches the first survivor first goes on.
    if !matches!(install(first).await, Some(Reply::TakenOver { is_news: true })) {
        return Err(RequestError::Unconfirmed(first));
    }
    let replies = join_all(rest.iter().map(|&id| install(id))).await;
    match rest.iter().zip(replies).find(|(_, it)| !matches!(it, Some(Reply::TakenOver { .. }))) {
        Some((&silent, _)) => Err(RequestError::Unconfirmed(silent)),
        None => Ok(plan),
    }
}

/// Asks every node that this one knows, and then those that only a peer's map names.
async fn gather(node: &Node) -> Result<BTreeMap<NodeId, Remains>, RequestError> {
    let (mut asked, mut remains) = (BTreeSet::new(), BTreeMap::new());
    let mut to_ask = vec![node.id];
    while !to_ask.is_empty() {
        let replies = join_all(to_ask.iter().map(|&id| ask(node, id))).await;
        for (id, reply) in to_ask.into_iter().zip(replies) {
            asked.insert(id);
            let Some(reply) = reply? else { continue };
            for member in reply.newest.map.members() {
                node.peers.suggest_address(member.info.id, &member.info.control_address);
            }
            remains.insert(id, reply);
        }
        to_ask = node.peers.known();
        to_ask.retain(|id| !asked.contains(id));
    }
    Ok(remains)
}

async fn ask(node: &Node, id: NodeId) -> Result<Option<Remains>, RequestError> {
    match call(node, id, Request::Remains).await {
        Some(Reply::Remains(remains)) if remains.has_leader => Err(RequestError::HasLeader),
        Some(Reply::Remains(remains)) => Ok(Some(*remains)),
        _ => Ok(None),
    }
}

/// One broken connection must not make a node count as lost.
async fn call(node: &Node, id: NodeId, request: Request) -> Option<Reply> {
    if id == node.id {
        return Some(match request {
            Request::TakeOver { start, ticket } => accept(node, start, ticket).await,
            _ => remains(node),
        });
    }
    let deadline = Instant::now() + PATIENCE;
    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        match node.peers.call(id, request.clone(), left).await {
            Ok(reply) => return Some(reply),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
    None
}

fn plan(map: &Map, remains: &BTreeMap<NodeId, Remains>) -> Takeover {
    let members = map.members().map(|member| member.info.id);
    let (survivors, given_up): (Vec<_>, _) =
        members.partition(|id| remains.contains_key(id) && !map.was_given_up(*id));
    // A node with no map has an empty disk.
    let has_data = |id| survivors.contains(&id) && remains[&id].newest.map.is_bootstrapped();
    let is_left_out = |it: &&NodeInfo| {
        !survivors.contains(&it.id) || remains[&it.id].info.client_address != it.client_address
    };
    let left_out = map.members().map(|member| &member.info).filter(is_left_out);
    let left_out = left_out.map(|it| (it.id, it.client_address.clone())).collect();
    let blank = survivors.iter().copied().filter(|&id| !has_data(id)).collect();
    let mut plan = Takeover { given_up, left_out, blank, ..Takeover::default() };
    for (_, partition) in map.partitions() {
        if is_majority(&partition.assignment.copies, has_data) {
            plan.with_majority += 1;
        } else if lasting_copies(partition).any(has_data) {
            plan.with_minority += 1;
        } else {
            plan.with_no_copy += 1;
        }
    }
    Takeover { survivors, ..plan }
}

/// A takeover cancels the moves, which drops their learners.
fn lasting_copies(partition: &Partition) -> impl Iterator<Item = NodeId> {
    partition.assignment.copies.iter().chain(&partition.assignment.next_copies).copied()
}

fn era_of(applied: &Applied) -> u64 {
    applied.next_index() / ERA
}

pub fn next_era(newest: &Applied, survivors: Vec<NodeInfo>) -> Applied {
    let (start, mut map) = ((era_of(newest) + 1) * ERA, newest.map.clone());
    map.take_over(&survivors, start);
    // The ballot is no member's, so the survivors elect a leader as after a death.
    let log_id =
        Some(LogId { leader_id: Ballot { term: start, node_id: FIRST_OBSERVER_ID }, index: start });
    let address = |id| Some((id, BasicNode::new(&map.member(id)?.info.control_address)));
    let voters: BTreeMap<_, _> =
        voters(&map, &BTreeSet::new()).into_iter().filter_map(address).collect();
    Applied {
        log_id,
        membership: Arc::new(StoredMembership::new(log_id, Membership::from(voters))),
        map,
    }
}

fn newest(node: &Node) -> Applied {
    let (stored, heard) = (node.store.state().newest(), node.feed.latest());
    if stored.log_id > heard.log_id { stored } else { heard }
}

pub fn remains(node: &Node) -> Reply {
    Reply::Remains(Box::new(Remains {
        newest: newest(node),
        has_leader: node.route.fresh_leader().is_some(),
        info: node_info(node.config.me()),
        ticket: node.tickets.issue(),
    }))
}

pub async fn accept(node: &Node, start: Applied, ticket: Option<Ticket>) -> Reply {
    if let Some(ticket) = ticket
        && (node.tickets.redeem(ticket).await.is_err() || node.route.fresh_leader().is_some())
    {
        return Reply::Nothing;
    }
    match voter::install(node, start, |start| era_of(&newest(node)) < era_of(start)).await {
        Ok(is_news) => {
            if is_news {
                node.voter.allow_leading_alone();
            }
            Reply::TakenOver { is_news }
        }
        Err(_) => Reply::Nothing,
    }
}

/// Stores a map in which this node has gained a copy, before the copy can acknowledge a write. A
/// takeover from an older map would not know of the copy, and would throw it away.
pub async fn keep_new_copies(node: &Node, before: &Map, applied: &Applied) -> Result<(), Error> {
    let is_held = |partition: &Partition| lasting_copies(partition).any(|id| id == node.id);
    let mut changed = applied.map.changed_since(before);
    let has_gained =
        changed.any(|(id, now)| is_held(now) && !before.partition(id).is_some_and(is_held));
    if has_gained && node.store.state().last_log() < applied.log_id {
        node.store.change_and_sync(Change::Heard(applied.clone())).await.map_err(Error::raft)?;
    }
    Ok(())
}

/// Keeps the map on the disk of a node that has no Raft log, so that any survivors will do.
pub async fn keep_map(node: Arc<Node>) -> Result<Infallible, Error> {
    let mut feed = node.feed.subscribe();
    loop {
        feed.changed().await.map_err(|_| Error::Stopped)?;
        let applied = feed.borrow_and_update().applied.clone();
        let is_stored = {
            let state = node.store.state();
            let is_voter = applied.membership.voter_ids().any(|voter| voter == node.id);
            let has_log = is_voter && state.last_log() > Some(FOUNDING);
            has_log || applied.log_id <= state.heard.log_id
        };
        if !is_stored && applied.map.is_bootstrapped() {
            node.store.change_and_sync(Change::Heard(applied)).await.map_err(Error::raft)?;
            sleep(KEEPING_INTERVAL).await;
        }
    }
}
