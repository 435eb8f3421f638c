//! What the map remembers of nodes that have left, for a while or for good.

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_replication::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Departures {
    /// A lost node has returned, and has not been given its share yet.
    pub share_owed: bool,
    /// Their keys are refused, unless an operator adds them again.
    pub removed: Arc<BTreeSet<NodeId>>,
}

// JSON has only `share_owed`, as in version 0.1.0. Only nodes need to know who was removed.
impl Serialize for Departures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.share_owed.serialize(serializer),
            false => Stored::from(self.clone()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Departures {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Ok(Self { share_owed: bool::deserialize(deserializer)?, ..Self::default() }),
            false => Stored::deserialize(deserializer).map(Self::from),
        }
    }
}

/// Version 0.1.0 stored `share_owed` here. Its `false` and `true` read as the first two variants.
#[derive(Serialize, Deserialize)]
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
