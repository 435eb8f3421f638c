//! Rule F2: a process gets its incarnation through Raft, and sees no map from before that.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{CommandError, Map, awaited_voters};
use braidstream_replication::Incarnation;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::node_info;
use crate::storage::Change;
use crate::types::Applied;
use crate::wire::Question;
use crate::{Error, RequestError, takeover, voter};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const VOTER_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A node that the leader cannot promote still serves, and `status` says that it has no vote.
const PROMOTION_PATIENCE: Duration = Duration::from_secs(2);

/// Registers, and then publishes each map for as long as this process is the node's latest.
pub async fn register_and_publish(node: Arc<Node>) -> Result<Infallible, Error> {
    let (incarnation, has_moved) = register(&node).await?;
    node.outbox.open(node.id, incarnation);
    timeout(PROMOTION_PATIENCE, regain_vote(&node)).await.ok();
    let mut feed = node.feed.subscribe();
    let mut kept = node.admission.map_at_start.clone();
    loop {
        let applied = feed.borrow_and_update().applied.clone();
        let map = applied.map.clone();
        map.member(node.id).ok_or(Error::Removed)?;
        let incarnation = map.incarnation_of(node.id, node.run).ok_or(Error::Superseded)?;
        let is_first = *node.incarnation.borrow() == 0;
        if is_first && has_moved && !confirm_live_members(&node, &map).await {
            sleep(RETRY_DELAY).await;
            continue;
        }
        takeover::keep_new_copies(&node, &kept, &applied).await?;
        kept = applied.map;
        if map.version() > node.map.borrow().version() {
            node.map.send_replace(map);
        }
        if is_first {
            tracing::info!(incarnation, "registered with the Raft group");
            node.incarnation.send_replace(incarnation);
        }
        feed.changed().await.map_err(|_| Error::Stopped)?;
    }
}

/// A group of two cannot lose a voter, so a node that it has demoted serves only once it votes again.
async fn regain_vote(node: &Node) {
    let is_awaited = |Applied { map, membership, .. }: &Applied| {
        membership.get_joint_config().iter().any(|it| awaited_voters(map, it).contains(&node.id))
    };
    node.feed.subscribe().wait_for(|latest| !is_awaited(&latest.applied)).await.ok();
}

/// A process that peers no longer admit gets no feed, so they tell it when it dials.
pub async fn until_turned_away(node: Arc<Node>) -> Result<Infallible, Error> {
    tokio::select! {
        () = node.admission.superseded.cancelled() => Err(Error::Superseded),
        () = node.admission.removed.cancelled() => Err(Error::Removed),
        () = node.admission.given_up.cancelled() => {
            let store = node.store.clone();
            Err(node.host.blocking(move || store.mark_given_up()).await?)
        }
    }
}

/// The map of a copied cluster shows the original's processes as alive at first, and would send
/// the copy's clients to them.
async fn confirm_live_members(node: &Node, map: &Map) -> bool {
    let peers = map.members().filter(|it| it.state.is_alive() && it.info.id != node.id);
    let confirmations = peers.map(|peer| node.peers.confirm(peer.info.id, peer.token));
    join_all(confirmations).await.into_iter().all(|is_confirmed| is_confirmed)
}

/// Returns its incarnation, and whether the node had another address before.
async fn register(node: &Node) -> Result<(Incarnation, bool), Error> {
    let mut feed = node.feed.subscribe();
    loop {
        let map = feed.borrow_and_update().applied.map.clone();
        // A peer that has missed a takeover passes on the lost side's maps, and relays to its leader.
        let is_of_lost_side = !node.store.state().snapshot.map.given_up().is_subset(map.given_up());
        let Some(member) = map.member(node.id).filter(|_| !is_of_lost_side) else {
            feed.changed().await.map_err(|_| Error::Stopped)?;
            continue;
        };
        if !voter::is_ready(node) {
            sleep(VOTER_CHECK_INTERVAL).await;
            continue;
        }
        let (info, replaces) = (node_info(node.config.me()), member.incarnation);
        let has_moved = info.control_address != member.info.control_address;
        match node.ask(Question::Register { info, token: node.run, replaces }).await {
            // A takeover may have replaced the map since.
            Ok(_) => {
                if let Some(incarnation) = node.feed.latest().map.incarnation_of(node.id, node.run)
                {
                    return Ok((incarnation, has_moved));
                }
            }
            Err(RequestError::Refused(refusal @ CommandError::AddressTaken { .. })) => {
                return Err(Error::Refused(refusal));
            }
            Err(error) => tracing::debug!(%error, "registering again"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Keeps the addresses and the voters that this node knows up to date, registered or not.
pub async fn track_members(node: Arc<Node>) -> Result<Infallible, Error> {
    let mut feed = node.feed.subscribe();
    let mut previous = Map::default();
    loop {
        feed.changed().await.map_err(|_| Error::Stopped)?;
        let applied = feed.borrow_and_update().applied.clone();
        for member in applied.map.members() {
            if previous.member(member.info.id).is_none_or(|old| old.info != member.info) {
                node.admission.directory.record(member.info.id, &member.info.control_address);
            }
        }
        previous = applied.map;
        if applied.membership.log_id() > node.store.state().heard_membership.log_id() {
            let membership = Change::Membership(Arc::unwrap_or_clone(applied.membership));
            node.store.change(membership, None).await.map_err(Error::raft)?;
        }
    }
}
