//! Rule F2: a process gets its incarnation through Raft, and sees no map from before that.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use braidstream_cluster::{Map, awaited_voters};
use braidstream_replication::Incarnation;
use tokio::time::{sleep, timeout};

use crate::error::Error;
use crate::node::Node;
use crate::roster::node_info;
use crate::standing::Service;
use crate::types::Applied;
use crate::wire::Question;
use crate::{fencing, following, voter};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const VOTER_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A node that the leader cannot promote still serves, and `status` says that it has no vote.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Registers, and then publishes each map for as long as this process is the node's latest.
pub async fn register_and_publish(node: Arc<Node>) -> Result<Infallible, Error> {
    let (process, info) = (&node.process, node_info(node.config.me()));
    let mut feed = node.feed.subscribe();
    // A process that is recovered while it runs keeps its incarnation.
    if *process.incarnation.borrow() == 0 {
        let marks = process.evidence.saved_marks.clone();
        process.outbox.open(node.id, register(&node).await?, marks);
        timeout(PROMOTION_TIMEOUT, regain_vote(&node)).await.ok();
    }
    feed.wait_for(|latest| latest.applied.map.is_bootstrapped()).await.ok();
    let mut kept = node.identity.at_start.map.clone();
    loop {
        let applied = feed.borrow_and_update().applied.clone();
        let map = &applied.map;
        Error::check_version(map)?;
        if !map.member(node.id).ok_or(Error::Removed)?.info.has_addresses_of(&info) {
            return Err(Error::Moved);
        }
        let incarnation = map.incarnation_of(node.id, node.run).ok_or(Error::Superseded)?;
        // A late copy of its registration counts again if the node was removed and added meanwhile.
        if ![0, incarnation].contains(&*process.incarnation.borrow()) {
            return Err(Error::Superseded);
        }
        process.inheritance.update(|it| it.succession.confirm(map, node.run));
        process.is_map_held.store(true, Relaxed);
        following::label_data(&node, map).await?;
        following::note_provenance(&node, map).await?;
        following::keep_new_copies(&node, &kept, &applied).await?;
        if *process.incarnation.borrow() == 0 {
            node.store.acquit().await.map_err(Error::raft)?;
        }
        publish(&node, map);
        process.is_map_held.store(false, Relaxed);
        if *process.incarnation.borrow() == 0 {
            tracing::info!(incarnation, "registered with the Raft group");
            process.incarnation.send_replace(incarnation);
        }
        kept = applied.map;
        feed.changed().await.map_err(|_| Error::Stopped)?;
    }
}

fn publish(node: &Node, map: &Map) {
    if map.version() > node.process.map.borrow().version() {
        node.process.map.send_replace(map.clone());
    }
    let serving = map.lineage().map_or(Service::Starting, |it| Service::Serving(it.id));
    // Checked under the channel's lock, so that a fence on another thread has the last word.
    node.process.service.send_if_modified(|service| {
        !node.stopped.is_cancelled() && std::mem::replace(service, serving) != serving
    });
}

/// A group with too few voters outlasts fewer deaths, so a node that it has demoted serves only once
/// it votes again.
async fn regain_vote(node: &Node) {
    let is_awaited = |Applied { map, membership, .. }: &Applied| {
        membership.get_joint_config().iter().any(|it| awaited_voters(map, it).contains(&node.id))
    };
    node.feed.subscribe().wait_for(|latest| !is_awaited(&latest.applied)).await.ok();
}

async fn register(node: &Node) -> Result<Incarnation, Error> {
    let mut feed = node.feed.subscribe();
    loop {
        let map = feed.borrow_and_update().applied.map.clone();
        let info = node_info(node.config.me());
        let Some(member) = map.member(node.id).filter(|it| it.info.has_addresses_of(&info)) else {
            feed.changed().await.map_err(|_| Error::Stopped)?;
            continue;
        };
        fencing::listen(node).await;
        if !voter::is_ready(node) || node.admission.has_missed_departures(&map) {
            sleep(VOTER_CHECK_INTERVAL).await;
            continue;
        }
        let replaces = member.incarnation;
        // An earlier request may have succeeded, and its answer been lost.
        if map.incarnation_of(node.id, node.run).is_none() {
            node.process.predecessor.store(replaces, Relaxed);
        }
        node.process.inheritance.update(|it| it.succession.prepare(&map, node.id, node.run));
        let answer = node.ask(Question::Register { info, token: node.run, replaces }).await;
        match answer.map(|_| node.feed.latest().map.incarnation_of(node.id, node.run)) {
            Ok(Some(incarnation)) => return Ok(incarnation),
            outcome => tracing::debug!(?outcome, "registering again"),
        }
        sleep(RETRY_DELAY).await;
    }
}
