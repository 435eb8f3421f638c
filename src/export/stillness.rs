//! The proof that this cluster has taken no write during an export.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use braidstream_cluster::Map;
use braidstream_replication::NodeId;
use braidstream_runtime::admin::{Admin, NodeState};
use braidstream_seats::bulk;

use crate::valkey::Info;

/// The cluster at one end of an export.
pub struct Reading {
    map: Map,
    /// Each running node's process, and how many commands it has run that may write.
    counts: BTreeMap<NodeId, [u64; 2]>,
}

impl Reading {
    /// Waits for a failover, since an active that does not answer could hide its writes.
    pub fn take(admin: &Admin) -> Result<Self> {
        bulk::retry(|| {
            let (status, mut counts) = (admin.status_of_the_living(false)?, BTreeMap::new());
            let up = status.nodes.iter().filter(|node| node.state == NodeState::Up);
            for node in up.filter(|node| status.map.is_alive(node.id)) {
                let address = status.address_of(node.id).context("a node is not in the map")?;
                let reply = bulk::connect(admin, &address, bulk::TIMEOUT)?.call(&["INFO"])?;
                let info = Info::parse(reply.as_str().unwrap_or_default());
                counts.insert(node.id, [node.incarnation, info.number("attempted_writes")?]);
            }
            let is_counted = |node| counts.contains_key(&node);
            let has_actives =
                status.map.partitions().all(|it| it.1.active().is_some_and(is_counted));
            ensure!(has_actives, "not every partition has an active; see `braidstream status`");
            Ok(Self { map: status.map, counts })
        })
    }

    /// Only an active takes writes. A node that was not counted, as one that came and went, can
    /// have been one only if a partition has had an election.
    pub fn ensure_same_as(&self, before: &Self) -> Result<()> {
        ensure!(self.counts == before.counts, "a node was sent writes meanwhile, or has restarted");
        let history = |map: &Map| (map.site().turn, map.site().losses, map.last_forced());
        ensure!(
            history(&self.map) == history(&before.map),
            "another site may have sold meanwhile, or this one has given up keys"
        );
        let has_counted_all = self.map.removed() == before.map.removed()
            && self.map.members().all(|it| self.counts.contains_key(&it.info.id));
        ensure!(
            has_counted_all || self.epochs().eq(before.epochs()),
            "partitions have changed hands, and a node that is away may have taken writes"
        );
        Ok(())
    }

    fn epochs(&self) -> impl Iterator<Item = u64> {
        self.map.partitions().map(|(_, partition)| partition.assignment.epoch)
    }
}
