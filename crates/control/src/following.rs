//! Follows the leader's feed, and keeps on disk what a restart or a recovery needs of it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Partition};
use braidstream_replication::NodeId;
use tokio::time::sleep;

use crate::error::Error;
use crate::node::Node;
use crate::peers::CallError;
use crate::storage::{Change, FOUNDING};
use crate::types::Applied;
use crate::verdict::Consequence;
use crate::wire::{HELD_CALL_PATIENCE, Reply, Request};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A non-voter's disk is written no more often than this, unless the node gains a copy.
const KEEPING_INTERVAL: Duration = Duration::from_secs(1);

/// Follows the feed of whichever node leads to the leader.
pub async fn follow(node: Arc<Node>) {
    let mut routes = node.route.subscribe();
    loop {
        let source = routes.borrow_and_update().map(|path| path.via).filter(|&via| via != node.id);
        tokio::select! {
            () = async { follow_from(&node, source.unwrap_or_default()).await }, if source.is_some() => {}
            _ = routes.changed() => {}
        }
    }
}

async fn follow_from(node: &Node, source: NodeId) {
    loop {
        let request = Request::Feed(node.feed.next_index());
        match node.peers.call(source, request, HELD_CALL_PATIENCE).await {
            Ok(Reply::Entries(entries)) => node.feed.extend(entries),
            Ok(Reply::Applied(applied)) => node.feed.advance(applied, Vec::new()),
            Ok(_) => {}
            Err(CallError::Gone) => return node.route.lose(source),
            Err(CallError::NoAnswer) => sleep(RETRY_DELAY).await,
        }
    }
}

/// Keeps the stored lineage and voters up to date, whether or not this node has registered.
pub async fn keep_identity(node: Arc<Node>) -> Result<Infallible, Error> {
    let mut feed = node.feed.subscribe();
    loop {
        let Applied { map, membership, .. } = feed.borrow_and_update().applied.clone();
        Error::check_version(&map)?;
        let stored = node.store.state().lineage.clone();
        if let Some(renewed) = map.lineage().filter(|&it| Some(it) != stored.as_ref()) {
            node.store.change(Change::Lineage(renewed.clone()), None).await.map_err(Error::raft)?;
        }
        if membership.log_id() > node.store.state().heard_membership.log_id() {
            let membership = Change::Membership(Arc::unwrap_or_clone(membership));
            node.store.change(membership, None).await.map_err(Error::raft)?;
        }
        feed.changed().await.map_err(|_| Error::Stopped)?;
    }
}

/// Labels the data with the map's lineage, before anything of that lineage is written to it.
pub async fn label_data(node: &Node, map: &Map) -> Result<(), Error> {
    let new = map.lineage().filter(|&it| node.store.state().data_lineage.as_ref() != Some(it));
    let Some(lineage) = new else { return Ok(()) };
    node.store.change_and_sync(Change::DataLineage(lineage.clone())).await.map_err(Error::raft)
}

/// Notes under which registrations the folder serves, or fences it if it has served under foreign
/// ones (N3). A peer that was behind may have admitted it.
///
/// A new registration may be a snapshot's, so the data path sees it only once the disk has it. Other
/// maps do not wait, since a slow disk must not hold up a failover (H2).
pub async fn note_provenance(node: &Node, map: &Map) -> Result<(), Error> {
    let noted = node.identity.provenance();
    let Some(new) = map.provenance(node.id).filter(|&it| Some(it) != noted) else { return Ok(()) };
    if noted.is_some_and(|it| map.registrations().disown(&it, map.departures())) {
        node.admission.consequence.set(Consequence::Forked).ok();
        return std::future::pending().await;
    }
    let change = Change::Provenance(new);
    match noted.is_some_and(|it| it.has_registrations_of(&new)) {
        true => node.store.change(change, None).await.map_err(Error::raft),
        false => node.store.change_and_sync(change).await.map_err(Error::raft),
    }
}

/// Stores a map in which this node has gained a copy, before the copy can acknowledge a write. A
/// recovery from an older map would not know of the copy, and would throw it away.
pub async fn keep_new_copies(node: &Node, before: &Map, applied: &Applied) -> Result<(), Error> {
    let is_held = |partition: &Partition| partition.all_copies().contains(&node.id);
    let mut changed = applied.map.changed_since(before);
    let has_gained =
        changed.any(|(id, now)| is_held(now) && !before.partition(id).is_some_and(is_held));
    if has_gained && node.store.state().last_log() < applied.log_id {
        node.store.change_and_sync(Change::Heard(applied.clone())).await.map_err(Error::raft)?;
    }
    Ok(())
}

/// Keeps the map on the disk of a node that has no Raft log, so that any survivors will do.
///
/// A voter keeps it after a move or removal. Its log does not say that those were committed, and
/// after a restart it must stop old snapshots even while it has no leader.
pub async fn keep_map(node: Arc<Node>) -> Result<Infallible, Error> {
    let mut feed = node.feed.subscribe();
    loop {
        feed.changed().await.map_err(|_| Error::Stopped)?;
        let applied = feed.borrow_and_update().applied.clone();
        let is_stored = {
            let state = node.store.state();
            let is_voter = applied.membership.voter_ids().any(|voter| voter == node.id);
            let has_log = is_voter && state.last_log() > Some(FOUNDING);
            let has_departures = applied.map.departures() <= state.committed_departures();
            has_log && has_departures || applied.log_id <= state.heard.log_id
        };
        if !is_stored && applied.map.is_bootstrapped() {
            node.store.change_and_sync(Change::Heard(applied)).await.map_err(Error::raft)?;
            sleep(KEEPING_INTERVAL).await;
        }
    }
}
