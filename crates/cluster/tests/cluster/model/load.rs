//! What nodes report of their load. Requests wait as in one queue with random arrivals.

use braidstream_cluster::{
    Cores, FULL_LOAD, Load, LoadReport, VITALS_PER_LOAD_REPORT, WeightCause,
};
use braidstream_replication::{Millis, NodeId, PartitionId};

use super::World;
use super::server::SERVER_TICK;

const SHORTEST_WAIT: Millis = 2;
const LONGEST_WAIT: Millis = 200;

impl World {
    pub fn actives_of(&self, node: NodeId) -> Vec<PartitionId> {
        let own = self.map.partitions().filter(|(_, it)| it.last_active == Some(node));
        own.map(|(id, _)| id).collect()
    }

    fn loads_of(&self, node: NodeId) -> impl Iterator<Item = (PartitionId, Load)> {
        self.actives_of(node).into_iter().filter_map(|id| Some((id, *self.loads.get(&id)?)))
    }

    pub fn load_on(&self, node: NodeId) -> Load {
        self.loads_of(node).map(|(_, load)| load).sum()
    }

    pub(super) fn tick_servers(&mut self) {
        let is_due = self.now.is_multiple_of(SERVER_TICK);
        for node in Vec::from_iter(self.servers.keys().copied().filter(|_| is_due)) {
            let load = self.load_on(node);
            self.servers.get_mut(&node).unwrap().tick(load, self.now, &mut self.rng);
        }
    }

    pub fn wait_on(&self, node: NodeId) -> Millis {
        if let Some(server) = self.servers.get(&node) {
            return server.wait_ms();
        }
        self.capacities.get(&node).map_or(SHORTEST_WAIT, |&(capacity, _)| {
            let spare = capacity.saturating_sub(self.load_on(node)).max(1);
            (SHORTEST_WAIT * capacity / spare).min(LONGEST_WAIT)
        })
    }

    fn cores_of(&self, node: NodeId) -> Cores {
        if let Some(server) = self.servers.get(&node) {
            return server.cores();
        }
        let all = match self.capacities.get(&node) {
            Some(&(capacity, WeightCause::Requests)) => capacity,
            _ => 8 * FULL_LOAD,
        };
        Cores::new(all as f64 / FULL_LOAD as f64, 1.0 - self.load_on(node) as f64 / all as f64)
    }

    pub(super) fn load_report(&self, node: NodeId, peers: &[NodeId]) -> Option<LoadReport> {
        let interval = self.settings.heartbeat_interval * VITALS_PER_LOAD_REPORT as Millis;
        self.now.is_multiple_of(interval).then(|| {
            let is_network_full = self.capacities.get(&node).is_some_and(|&(capacity, cause)| {
                cause == WeightCause::Network && self.load_on(node) >= capacity
            });
            let server = self.servers.get(&node);
            let is_network_full = is_network_full || self.queueing.contains(&node);
            let served = |(id, load)| (id, server.map_or(load, |it| it.served(load)));
            LoadReport {
                partitions: self.loads_of(node).map(served).collect(),
                sent: self.load_on(node),
                lags_ms: peers.iter().map(|&peer| (peer, self.lag_ms)).collect(),
                wait_ms: self.wait_on(node),
                debt_percent: server.map_or(0, |it| it.debt_percent),
                cores: Some(self.cores_of(node)),
                is_scanned: self.scanned == Some(node),
                queued_for: if is_network_full { peers.to_vec() } else { Vec::new() },
            }
        })
    }
}
