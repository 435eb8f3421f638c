//! The cluster as clients are told about it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use braidstream_cluster::{Map, Partition, Users};
use braidstream_replication::NodeList;

use crate::resp::SLOT_COUNT;

/// The partition that holds `slot`, in a cluster of 1 to 16,384 partitions.
pub fn partition_of(slot: u16, partitions: usize) -> u16 {
    (usize::from(slot) * partitions / SLOT_COUNT) as u16
}

/// The slots that [`partition_of`] maps to `partition`.
pub fn slots_of(partition: u16, partitions: usize) -> RangeInclusive<u16> {
    let first_slot = |partition: usize| (partition * SLOT_COUNT).div_ceil(partitions) as u16;
    first_slot(partition.into())..=first_slot(usize::from(partition) + 1) - 1
}

/// While this stays the same, no partition goes back, so its committed seqnos can be compared.
pub fn history_of(map: &Map) -> u64 {
    map.lineage().map_or(0, |lineage| lineage.id.0) ^ map.last_forced()
}

/// What a node knows of the cluster. It publishes a new one whenever the map changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    /// The id of the node that this port belongs to.
    pub myself: u32,
    /// The map's version, which clients see as the configuration epoch.
    pub version: u64,
    /// Says which rules of users every node knows.
    pub cluster_version: u32,
    pub members: Vec<Member>,
    /// One for each partition, in order. Empty until the node has a map.
    pub placements: Vec<Placement>,
    /// The actives are kept in one rack.
    pub prefers_racks: bool,
    /// Clients may have slot maps that differ from this one.
    pub may_have_moved: bool,
    pub users: Arc<Users>,
    /// See [`history_of`].
    pub history: u64,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: u32,
    /// Where clients reach it: an IP address, without brackets, or a name.
    pub host: String,
    pub port: u16,
    pub alive: bool,
}

/// Where a partition's copies are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// `None` during an election. Clients then go on seeing the last active.
    pub active: Option<u32>,
    /// The other copies, learners left out. During an election, all the copies, last active first.
    pub replicas: NodeList,
}

impl Placement {
    fn of(partition: &Partition) -> Self {
        let (active, mut replicas) = (partition.active(), partition.assignment.copies.clone());
        replicas.retain(|&mut node| Some(node) != active);
        replicas.sort_by_key(|&node| Some(node) != partition.last_active);
        Self { active, replicas }
    }
}

impl Topology {
    /// The topology of `map`, if this is that of `older`. A handover waits for this three times, so it
    /// reads only the partitions that have changed.
    pub fn following(&self, map: &Map, older: &Map, myself: u32) -> Self {
        let members = map.members().filter_map(|member| {
            let (host, port) = member.info.client_address.rsplit_once(':')?;
            Some(Member {
                id: member.info.id,
                host: host.trim_matches(['[', ']']).to_owned(),
                port: port.parse().ok()?,
                alive: member.state.is_alive(),
            })
        });
        let mut placements = self.placements.clone();
        placements.resize(map.partition_count(), Placement::default());
        for (id, partition) in map.changed_since(older) {
            placements[usize::from(id)] = Placement::of(partition);
        }
        let prefers_racks = !map.policy().preferred_racks.is_empty();
        Self {
            myself,
            version: map.version(),
            cluster_version: map.cluster_version(),
            members: members.collect(),
            placements,
            prefers_racks,
            may_have_moved: may_have_moved(map),
            users: map.users().clone(),
            history: history_of(map),
        }
    }
}

/// An epoch has one active, and until that is chosen clients are sent to the first copy. The map
/// does not say who the actives of earlier epochs were, unless there has only been one node.
fn may_have_moved(map: &Map) -> bool {
    let is_as_founded = |partition: &Partition| {
        let first_copy = partition.assignment.copies.first().copied();
        partition.assignment.epoch <= 1
            && partition.active().is_none_or(|active| Some(active) == first_copy)
    };
    let has_had_one_node = map.members().count() == 1 && map.removed().is_empty();
    !has_had_one_node && !map.partitions().all(|(_, partition)| is_as_founded(partition))
}
