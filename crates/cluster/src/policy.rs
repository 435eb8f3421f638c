//! The operator's policy for placement: the number of copies, and the racks that actives prefer (rule
//! M4).

use serde::{Deserialize, Serialize};

use crate::NodeInfo;

/// The copies of each partition, unless the operator has chosen another number.
pub const COPIES: usize = 3;
/// An even number would survive no more than the odd one below it.
pub const COPY_COUNTS: [usize; 2] = [COPIES, 5];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Policy {
    /// The copies of each partition, in a cluster with at least that many nodes.
    pub copies: usize,
    /// Actives belong in the first of these racks that can take them.
    pub preferred_racks: Vec<String>,
}

impl Default for Policy {
    fn default() -> Self {
        Self::with_copies(COPIES)
    }
}

impl Policy {
    pub fn with_copies(copies: usize) -> Self {
        Self { copies, preferred_racks: Vec::new() }
    }

    /// How many racks are preferred to that of `node`. With no preference, that is 0 for all nodes.
    pub fn tier(&self, node: &NodeInfo) -> usize {
        self.preferred_racks.iter().take_while(|&rack| node.rack.as_ref() != Some(rack)).count()
    }

    /// How many of a partition's copies one rack may have, if the others are to be a majority.
    pub(crate) fn copies_per_rack(&self) -> usize {
        self.copies / 2
    }
}
