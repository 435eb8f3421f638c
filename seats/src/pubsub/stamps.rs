//! Finds a message or an event that later ones have passed on another way (rule E2).
//!
//! A gateway's messages take another way when it loses a link, and a partition's events do when it
//! gets another active. The node of the old way may still hold earlier ones, and pass them on at any
//! time. Only the process of a subscriber sees both, so that is where a late one is found.

use braidstream_cluster::Map;
use braidstream_replication::NodeId;
use foldhash::HashMap;
use parking_lot::RwLock;

use crate::port::partition_of;

/// Beyond this many sources, all are forgotten. Each partition is one, and each start of a gateway adds a few.
const MAX_SOURCES: usize = 1 << 16;

/// Set in the sources that are partitions.
const OF_PARTITION: u64 = 1 << 63;

/// For each partition, with the last epoch in which this node was its active.
static TENURES: RwLock<Vec<Stamp>> = RwLock::new(Vec::new());

/// What has the same stamp takes the same way, and so keeps its order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// Stands for one thread of a gateway, or one partition of a cluster.
    pub source: u64,
    /// Rises when the way changes. It is the gateway's count of lost links, or the partition's epoch.
    pub way: u64,
}

impl Stamp {
    pub fn of_new_publisher() -> Self {
        Self { source: rand::random::<u64>() & !OF_PARTITION, way: 0 }
    }

    /// For a change that this node stages now, in this slot's partition.
    pub fn of_tenure(slot: u16) -> Option<Self> {
        let tenures = TENURES.read();
        tenures.get(usize::from(partition_of(slot, tenures.len()))).copied()
    }
}

/// Call it before the node acts on the map.
pub fn follow_tenures(map: &Map, older: &Map, me: NodeId) {
    let Some(lineage) = map.lineage() else { return };
    let older = if older.lineage() == Some(lineage) { older } else { &Map::default() };
    let mut tenures = TENURES.write();
    tenures.resize(map.partition_count(), Stamp::default());
    for (id, partition) in map.changed_since(older) {
        if partition.active() == Some(me) {
            let source = (lineage.id.0 ^ u64::from(id)) | OF_PARTITION;
            tenures[usize::from(id)] = Stamp { source, way: partition.assignment.epoch };
        }
    }
}

/// The newest way that each source's stamps have shown.
#[derive(Default)]
pub struct NewestStamps(HashMap<u64, u64>);

impl NewestStamps {
    /// Returns whether a newer stamp has come before it.
    pub fn note(&mut self, Stamp { source, way }: Stamp) -> bool {
        if self.0.len() > MAX_SOURCES {
            self.0.clear();
        }
        let newest = self.0.entry(source).or_default();
        *newest = way.max(*newest);
        way < *newest
    }

    /// Whether it is an event's, and the first of its epoch.
    pub fn is_new_tenure(&self, Stamp { source, way }: Stamp) -> bool {
        source & OF_PARTITION != 0 && self.0.get(&source) < Some(&way)
    }

    pub fn forget_epochs(&mut self) {
        self.0.retain(|source, _| source & OF_PARTITION == 0);
    }
}
