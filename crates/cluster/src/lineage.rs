//! A lineage is a random id for one history of a cluster. It tells apart clusters that share a cluster
//! id, such as an original and its copy (rule N3).
//!
//! One lineage has one Raft log. Only `found` and `recover` begin a log, and each draws a new id.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use braidstream_replication::{Assignment, Epoch};
use serde::{Deserialize, Serialize};

/// Written as 16 hex digits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct LineageId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub id: LineageId,
    /// The lineages that `recover --replace` named, and all that they had replaced.
    #[serde(default)]
    pub replaces: BTreeSet<LineageId>,
    /// If the cluster was upgraded from a release without lineages, the id of its founding there.
    /// A replacement inherits this, and a copy does not.
    pub origin: Option<LineageId>,
}

impl Lineage {
    /// More than any counter of the map or of Raft ever rises. A recovery starts them all at its next
    /// multiple, since the nodes that it leaves out may have got further than any survivor knows.
    pub const ERA: u64 = 1_000_000_000_000;

    /// The epoch of a partition's last forced election or recovery, either of which may lose writes.
    pub fn last_break(assignment: &Assignment) -> Epoch {
        assignment.forced_epoch.max(assignment.epoch - assignment.epoch % Self::ERA)
    }

    pub fn new(id: LineageId) -> Self {
        Self { id, replaces: BTreeSet::new(), origin: None }
    }

    /// That of an earlier release's data folder, until the first leader gives it a new id.
    pub fn provisional(founding: LineageId) -> Self {
        Self { origin: Some(founding), ..Self::new(founding) }
    }

    pub fn is_provisional(&self) -> bool {
        self.origin == Some(self.id)
    }

    /// The id under which its Raft log began. The upgrade renews the id, and keeps the log.
    pub fn log(&self) -> LineageId {
        self.origin.filter(|_| self.replaces.is_empty()).unwrap_or(self.id)
    }

    /// Whether they are the same, or one is the other as it was before the upgrade renewed it.
    pub fn shares_log_with(&self, other: &Self) -> bool {
        self.id == other.id || self.log() == other.id || self.id == other.log()
    }

    /// Whether `ids` has its id, or the one that it had before the upgrade.
    pub fn is_among(&self, ids: &BTreeSet<LineageId>) -> bool {
        ids.contains(&self.id) || ids.contains(&self.log())
    }

    pub fn has_replaced(&self, other: &Self) -> bool {
        other.is_among(&self.replaces)
    }

    /// Whether both replaced the same lineage, and neither replaced the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.id != other.id
            && !self.replaces.is_disjoint(&other.replaces)
            && !self.has_replaced(other)
            && !other.has_replaced(self)
    }

    /// Whether a backup or a position of the `earlier` lineage belongs to this cluster. `None`
    /// stands for one that a release without lineages wrote.
    pub fn continues(&self, earlier: Option<LineageId>) -> bool {
        earlier.map_or(self.origin.is_some(), |id| id == self.id || self.replaces.contains(&id))
    }
}

impl fmt::Display for LineageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for LineageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for LineageId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_whole = text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let id = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        id.map(Self).ok_or_else(|| format!("{text:?} is not a lineage, which has 16 hex digits"))
    }
}

impl TryFrom<String> for LineageId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<LineageId> for String {
    fn from(id: LineageId) -> Self {
        id.to_string()
    }
}
