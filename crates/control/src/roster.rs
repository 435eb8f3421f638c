//! The part of the map that says who belongs to the cluster, and where.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_cluster::{NodeInfo, Registrations};
use braidstream_config::{Config, Member};
use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use crate::guard::RunId;
use crate::types::{Applied, LogId};

/// Every handshake carries one, so a node whose disk is behind learns of a move without a leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The last entry of the map that it comes from. `None` if it lists a config's founders.
    pub log_id: Option<LogId>,
    /// A disk does not record which of its log's last entries were committed.
    pub is_committed: bool,
    /// Without those that were given up.
    pub members: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that an operator removed. Their keys are refused.
    pub removed: BTreeSet<NodeId>,
    /// The nodes that a recovery left out.
    pub given_up: BTreeSet<NodeId>,
    /// See [`braidstream_cluster::Map::departures`].
    #[serde(default)]
    pub departures: u64,
    /// How many of those are known to be committed. A disk does record that.
    #[serde(default)]
    pub committed_departures: u64,
    /// The process that last registered as each member.
    #[serde(default)]
    pub registered: BTreeMap<NodeId, RunId>,
    #[serde(default, skip_serializing_if = "Registrations::is_empty")]
    pub registrations: Arc<Registrations>,
}

impl Roster {
    /// `None` until the cluster has been founded.
    pub fn of(Applied { log_id, map, .. }: &Applied, is_committed: bool) -> Option<Self> {
        let members = map.members().map(|it| &it.info).filter(|it| !map.was_given_up(it.id));
        let registered = map.members().filter(|it| it.incarnation != 0);
        map.is_bootstrapped().then(|| Self {
            log_id: *log_id,
            is_committed,
            members: members.map(|info| (info.id, info.clone())).collect(),
            removed: map.removed() - map.given_up(),
            given_up: map.given_up().clone(),
            departures: map.departures(),
            committed_departures: if is_committed { map.departures() } else { 0 },
            registered: registered.map(|it| (it.info.id, it.token)).collect(),
            registrations: map.registrations().clone(),
        })
    }

    /// Adds the knowledge that the cluster's first `departures` are committed.
    pub fn with_committed(self, departures: u64) -> Self {
        let committed_departures = self.committed_departures.max(departures).min(self.departures);
        Self { committed_departures, ..self }
    }

    pub fn of_founders(config: &Config) -> Self {
        let members = config.members.iter().map(|it| (it.id, node_info(it))).collect();
        Self { members, ..Self::default() }
    }

    /// Orders the rosters of one Raft log. The greater is the newer.
    pub fn date(&self) -> (Option<LogId>, bool) {
        (self.log_id, self.is_committed)
    }

    pub fn has_control_address(&self, node: NodeId, address: &str) -> bool {
        self.members.get(&node).is_some_and(|member| member.control_address == address)
    }

    /// Whether that node is a member, at just those addresses.
    pub fn has(&self, info: &NodeInfo) -> bool {
        self.members.get(&info.id).is_some_and(|member| member.has_addresses_of(info))
    }
}

/// A config's member, as the map describes it.
pub fn node_info(member: &Member) -> NodeInfo {
    NodeInfo {
        id: member.id,
        client_address: member.client.to_string(),
        link_address: member.link.to_string(),
        control_address: member.control.to_string(),
        rack: member.rack.clone(),
    }
}
