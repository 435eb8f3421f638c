//! What a node says of its memory, so that no move overfills it (rule D2).

use std::collections::BTreeMap;

use braidstream_replication::PartitionId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The bytes that new copies may take.
    pub room: u64,
    /// The sizes of its large actives. To list them all would make heartbeats long.
    pub large: BTreeMap<PartitionId, u64>,
    pub largest_other: u64,
}

impl Space {
    /// The most that a copy of one of the node's actives takes.
    pub(crate) fn size_of(&self, partition: PartitionId) -> u64 {
        self.large.get(&partition).copied().unwrap_or(self.largest_other)
    }
}
