//! What the map remembers of nodes that have left, for a while or for good.

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Departures {
    /// A lost node has returned, and has not been given its share yet.
    pub share_owed: bool,
    /// Their keys are refused, unless an operator adds them again.
    pub removed: Arc<BTreeSet<NodeId>>,
}

/// Version 0.1.0 stored `share_owed` here. Its `false` and `true` read as the first two variants.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stored {
    None,
    ShareOwed,
    All { share_owed: bool, removed: Arc<BTreeSet<NodeId>> },
}

impl From<Stored> for Departures {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::None => Self::default(),
            Stored::ShareOwed => Self { share_owed: true, ..Self::default() },
            Stored::All { share_owed, removed } => Self { share_owed, removed },
        }
    }
}

impl From<Departures> for Stored {
    fn from(Departures { share_owed, removed }: Departures) -> Self {
        Self::All { share_owed, removed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flag_that_version_0_1_stored_is_read() {
        for share_owed in [false, true] {
            let read: Departures =
                postcard::from_bytes(&postcard::to_stdvec(&share_owed).unwrap()).unwrap();
            assert_eq!(read, Departures { share_owed, ..Departures::default() });
        }
    }
}
