//! What a node says of its memory, so that no move overfills it (rule D2).

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::PartitionId;
use serde::{Deserialize, Serialize};

/// A table is large if fewer than this many like it would fill the node.
const MAX_LARGE_TABLES: u64 = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The bytes that new copies may take.
    pub room: u64,
    /// The bytes that its tables take, and how many more they may, up to the limit itself.
    #[serde(default)]
    pub used: u64,
    #[serde(default)]
    pub headroom: u64,
    /// The sizes of its large copies. To list them all would make heartbeats long.
    pub large: BTreeMap<PartitionId, u64>,
    pub largest_other: u64,
    /// The copies that stay behind, because it has no memory for what they lack.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub declined: BTreeSet<PartitionId>,
}

impl Space {
    /// Takes the size of one copy, on a node with this memory `limit`.
    pub fn note_size(&mut self, partition: PartitionId, bytes: u64, limit: u64) {
        if bytes > limit / MAX_LARGE_TABLES {
            self.large.insert(partition, bytes);
        } else {
            self.largest_other = self.largest_other.max(bytes);
        }
    }

    /// The most that a copy of one of the node's actives takes.
    pub(crate) fn size_of(&self, partition: PartitionId) -> u64 {
        self.large.get(&partition).copied().unwrap_or(self.largest_other)
    }

    /// The mean size of those of its `copies` that are not large.
    pub(crate) fn usual_size(&self, copies: usize) -> u64 {
        let bytes = self.used.saturating_sub(self.large.values().sum());
        bytes / copies.saturating_sub(self.large.len()).max(1) as u64
    }
}
