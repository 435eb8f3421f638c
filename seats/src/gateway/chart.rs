//! What a gateway needs of the map.

use std::sync::Arc;

use braidstream_cluster::{LineageId, Map, Users};
use braidstream_config::Address;
use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use crate::gateway::Route;
use crate::port::{Member, Placement, Topology};
use crate::standing::Standing;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chart {
    pub lineage: LineageId,
    /// The lineages that recoveries have replaced by this one.
    pub replaces: Vec<LineageId>,
    /// Each with its client address.
    pub members: Vec<(NodeId, String)>,
    pub live: Vec<NodeId>,
    pub routes: Vec<Route>,
    /// What the gateway's own port needs, which seldom changes.
    pub front: Front,
    pub site: Sales,
}

/// What it needs of the map's [site](braidstream_cluster::Site).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sales {
    is_selling: bool,
    generation: u64,
    peer: Option<LineageId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Front {
    cluster_version: u32,
    /// How many each partition has.
    copies: Vec<u8>,
    users: Arc<Users>,
}

impl Chart {
    /// `None` until the cluster is founded.
    pub fn of(map: &Map) -> Option<Self> {
        let lineage = map.lineage().filter(|_| map.partition_count() > 0)?;
        let assignments = || map.partitions().map(|(_, partition)| &partition.assignment);
        Some(Self {
            lineage: lineage.id,
            replaces: lineage.replaces.iter().copied().collect(),
            members: map.members().map(|it| (it.info.id, it.info.client_address.clone())).collect(),
            live: map.members().map(|it| it.info.id).filter(|&id| map.is_alive(id)).collect(),
            routes: assignments().map(Route::of).collect(),
            front: Front {
                cluster_version: map.cluster_version(),
                copies: assignments().map(|it| it.copies.len() as u8).collect(),
                users: map.users().clone(),
            },
            site: Sales {
                is_selling: map.site().is_selling(),
                generation: map.site().generation,
                peer: map.site().peer.as_ref().map(|it| it.lineage),
            },
        })
    }

    pub fn live_addresses(&self) -> Vec<String> {
        let live = self.members.iter().filter(|(id, _)| self.live.contains(id));
        live.map(|(_, address)| address.clone()).collect()
    }

    /// Names again each active that it counts as dead, and has not replaced. In a split such a node may
    /// go on with its replicas, out of the Raft leader's reach. If not, it refuses.
    ///
    /// `last_served` has each partition's last route with an active, and is brought up to date.
    pub fn keep_unreplaced_actives(&mut self, last_served: &mut [Route]) {
        for (route, last) in self.routes.iter_mut().zip(last_served) {
            if route.active.is_some() || route.history != last.history {
                *last = *route;
            } else {
                route.active = last.active.filter(|node| !self.live.contains(node));
            }
        }
    }

    pub fn standing(&self) -> Standing {
        let Sales { is_selling, generation, peer } = self.site;
        Standing {
            lineage: self.lineage,
            replaces: self.replaces.clone(),
            is_selling,
            generation,
            peers: Vec::from_iter(peer),
        }
    }
}

impl Front {
    /// To the gateway's port, the cluster is one node that serves every partition and never moves.
    pub fn topology(&self, address: Option<&Address>) -> Topology {
        let (host, port) = address.map(|it| (it.host.clone(), it.port)).unwrap_or_default();
        let placement = |&copies: &u8| Placement {
            active: Some(0),
            replicas: (1..copies.into()).take(braidstream_replication::MAX_COPIES).collect(),
        };
        Topology {
            cluster_version: self.cluster_version,
            members: vec![Member { id: 0, host, port, alive: true }],
            placements: self.copies.iter().map(placement).collect(),
            users: self.users.clone(),
            ..Topology::default()
        }
    }
}
