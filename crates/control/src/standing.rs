//! Which lineage a node belongs to, and whether it may take part in it.

use braidstream_cluster::{Lineage, LineageId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It takes the lineage of the first peer that admits it.
    Blank,
    /// It takes part in a founding, which may yet come to nothing (N1). Or it has lost its Raft
    /// file, and has data of this lineage. Either way it joins no other, and passes this one to nobody.
    Founding(LineageId),
    Member(Lineage),
    /// `recover` has synced a new lineage here, but has not begun it. The node has left its old
    /// lineage for good, and no peer acts on the new one yet.
    Prepared {
        next: LineageId,
    },
    /// It keeps its data and serves nothing, because `by` has replaced its lineage or conflicts
    /// with it. `by` is `None` after `seal`, if it has run with old snapshots, or if either side was
    /// of a release without lineages.
    Fenced {
        lineage: Lineage,
        by: Option<Lineage>,
    },
}

impl Standing {
    pub fn lineage(&self) -> Option<&Lineage> {
        match self {
            Self::Member(lineage) | Self::Fenced { lineage, .. } => Some(lineage),
            Self::Blank | Self::Founding(_) | Self::Prepared { .. } => None,
        }
    }

    /// Whether the node runs no Raft and serves no client, until `recover` gives it a lineage.
    pub fn is_suspended(&self) -> bool {
        matches!(self, Self::Prepared { .. } | Self::Fenced { .. })
    }
}

/// Whether the node's data path may serve clients and keep links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Service {
    /// It has not registered yet.
    #[default]
    Starting,
    /// The published map is of this lineage.
    Serving(LineageId),
    /// It is fenced, or being recovered.
    Suspended,
}
