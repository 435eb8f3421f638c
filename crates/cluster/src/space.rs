//! What a node says of its data and its room, and what the map records of that (rule D2).

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Space {
    pub capacity: Capacity,
    /// The bytes of its copies, by partition. A heartbeat carries only [those that have
    /// changed](crate::Heartbeat::sizes).
    #[serde(skip)]
    pub sizes: Vec<u64>,
    /// Its process holds all the memory that it may, so no move to it starts for now.
    pub is_short_of_memory: bool,
    /// The copies that stay behind, because it has no room for what they lack.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub declined: BTreeSet<PartitionId>,
}

/// The most data that a node takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What its disk has room for, or `limit` if that is less.
    pub bytes: u64,
    /// What its config allows. Only this holds writes back while the node is away: a disk's room is
    /// an estimate, and a full disk may be the very reason why the node died.
    pub limit: Option<u64>,
}

impl Capacity {
    pub fn of_disk(bytes: u64) -> Self {
        Self { bytes, limit: None }
    }
}

/// The sizes and capacities that differ from those in version `as_of` of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeChanges {
    pub as_of: u64,
    pub sizes: Vec<(PartitionId, u64)>,
    pub capacities: BTreeMap<NodeId, Capacity>,
}
