//! What this node's data folder says about its lineage and addresses, and how a blank one gets a
//! lineage.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use braidstream_cluster::{Lineage, LineageId, Map, NodeInfo, Provenance};
use tokio::sync::Mutex;

use crate::feed::Feed;
use crate::standing::Standing;
use crate::storage::{Change, Store};
use crate::types::Applied;

pub struct Identity {
    /// The newest that the disk had. It may be old, or never have been committed.
    pub at_start: Applied,
    /// An earlier release last ran this folder at other addresses. A copy of a cluster did not get
    /// a lineage of its own then, so this folder may come from one.
    pub has_run_elsewhere: bool,
    info: NodeInfo,
    store: Store,
    feed: Feed,
    /// A node that has been part of the cluster has admitted this one.
    has_heard_of_cluster: AtomicBool,
    /// Never on disk, or a snapshot of the folder would bring the permission back.
    may_upgrade: AtomicBool,
    has_joined_founding: AtomicBool,
    /// Held while a blank node takes a lineage.
    adopting: Mutex<()>,
}

impl Identity {
    pub fn new(info: NodeInfo, store: Store, feed: Feed, at_start: Applied) -> Self {
        let is_provisional = store.state().lineage.as_ref().is_some_and(Lineage::is_provisional);
        let has_run_elsewhere = is_provisional
            && at_start.map.lineage().is_none()
            && other_addresses(&at_start.map, &info).is_some();
        let (has_heard_of_cluster, may_upgrade, adopting) = Default::default();
        Self {
            at_start,
            has_run_elsewhere,
            info,
            store,
            feed,
            has_heard_of_cluster,
            may_upgrade,
            has_joined_founding: AtomicBool::new(false),
            adopting,
        }
    }

    pub fn standing(&self) -> Standing {
        // After an upgrade, the feed has the renewed lineage a moment before the store.
        let (heard, knows_cluster) = (self.feed.latest().map, self.knows_cluster());
        let state = self.store.state();
        if let Some(next) = state.prepared_lineage() {
            return Standing::Prepared { next: next.id };
        }
        match (heard.lineage().or(state.lineage.as_ref()).cloned(), &state.fence) {
            (None, _) => Standing::Blank,
            (Some(lineage), Some(fence)) => Standing::Fenced { lineage, by: fence.by.clone() },
            (Some(lineage), None) if knows_cluster => Standing::Member(lineage),
            (Some(lineage), None) => Standing::Founding(lineage.id),
        }
    }

    /// Whether this node has been part of the cluster, or has heard from a node that has.
    pub fn knows_cluster(&self) -> bool {
        self.has_heard_of_cluster.load(Ordering::Acquire) || self.store.state().has_history()
    }

    /// Whether it may take part in a founding. Data that has lost its Raft file may not.
    pub fn is_blank(&self) -> bool {
        !self.knows_cluster() && self.store.state().data_lineage.is_none()
    }

    /// Whether its folder is of a release without lineages, and no operator has vouched for it.
    pub fn awaits_upgrade(&self) -> bool {
        let is_provisional =
            self.store.state().lineage.as_ref().is_some_and(Lineage::is_provisional);
        is_provisional
            && self.newest_map().lineage().is_none()
            && !self.may_upgrade.load(Ordering::Relaxed)
    }

    pub fn allow_upgrade(&self) {
        self.may_upgrade.store(true, Ordering::Relaxed);
    }

    /// Names the Raft log that this node's messages are about.
    pub fn log(&self) -> Option<LineageId> {
        self.knows_cluster().then(|| self.store.state().lineage.as_ref().map(Lineage::log))?
    }

    /// Such a message also tells a founder that the founding has succeeded.
    pub async fn takes_message_of(&self, log: LineageId) -> bool {
        if !self.knows_cluster() {
            let _turn = self.adopting.lock().await;
            if self.standing() == Standing::Founding(log) {
                self.has_heard_of_cluster.store(true, Ordering::Release);
            }
        }
        self.log() == Some(log)
    }

    /// Takes the lineage of a peer that has admitted this node, unless it has another.
    pub async fn adopt(&self, lineage: &Lineage) -> io::Result<()> {
        let _turn = self.adopting.lock().await;
        match self.standing() {
            Standing::Blank => self.store.change(Change::Lineage(lineage.clone()), None).await?,
            Standing::Founding(id) if id == lineage.id => {}
            _ => return Ok(()),
        }
        self.has_heard_of_cluster.store(true, Ordering::Release);
        Ok(())
    }

    /// Takes part in a founding, unless the cluster is known to exist. Returns whether it does so.
    pub async fn join_founding(&self, id: LineageId) -> bool {
        let _turn = self.adopting.lock().await;
        let has_joined = self.is_blank()
            && self.store.change(Change::Lineage(Lineage::new(id)), None).await.is_ok();
        self.has_joined_founding.fetch_or(has_joined, Ordering::Relaxed);
        has_joined
    }

    pub fn is_founder_in_this_run(&self) -> bool {
        self.has_joined_founding.load(Ordering::Relaxed)
    }

    /// A restarted voter's feed begins with its last snapshot, and so is behind its disk at first.
    pub fn newest_map(&self) -> Map {
        let heard = self.feed.latest();
        if heard.log_id >= self.at_start.log_id { heard.map } else { self.at_start.map.clone() }
    }

    pub fn provenance(&self) -> Option<Provenance> {
        self.store.state().provenance
    }

    pub fn has_unaccounted_runs(&self) -> bool {
        self.store.state().unaccounted_from.is_some()
    }

    pub fn committed_departures(&self) -> u64 {
        self.store.state().committed_departures()
    }

    /// Where the map has this node, if that is not where it runs.
    pub fn recorded_elsewhere(&self) -> Option<NodeInfo> {
        other_addresses(&self.newest_map(), &self.info).cloned()
    }
}

fn other_addresses<'a>(map: &'a Map, info: &NodeInfo) -> Option<&'a NodeInfo> {
    map.member(info.id).map(|member| &member.info).filter(|it| !it.has_addresses_of(info))
}
