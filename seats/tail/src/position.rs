//! How far a consumer has got in every partition.

use anyhow::{Context, Result, ensure};
use braidstream_admin::ClusterStatus;
use braidstream_config::ClusterId;
use braidstream_replication::{Branch, Epoch, History, HistoryId, PartitionId, Seqno, StoredCopy};
use serde::{Deserialize, Serialize};

use crate::feed::Feed;

/// Where to resume. Save it in any serde format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    format: Format,
    cluster: ClusterId,
    partitions: Vec<Place>,
}

/// The error when a position is not in this cluster's history.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ForeignPosition(String);

impl ForeignPosition {
    pub(crate) fn lost_by(partition: PartitionId) -> Self {
        Self(format!(
            "the cluster lacks records of partition {partition} that are before the position; if it \
             was founded anew or went back to old data folders, start again without the position"
        ))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Format {
    V1,
}

/// A commit point, then the epoch, tag and seqno of its branch. Every later active has that branch,
/// so the older ones are not needed to compare histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place(Seqno, Epoch, u64, Seqno);

impl Place {
    pub fn new(commit: Seqno, history: &History) -> Self {
        let branch = history.0.iter().rfind(|branch| branch.first <= commit);
        branch.map_or_else(Self::default, |it| Self(commit, it.id.epoch, it.id.tag, it.first))
    }

    pub fn branch(self) -> Option<Branch> {
        let Self(commit, epoch, tag, first) = self;
        (commit > 0).then_some(Branch { id: HistoryId { epoch, tag }, first })
    }

    fn history(self) -> History {
        History(self.branch().into_iter().collect())
    }
}

impl Position {
    /// The seqno up to which the partition's changes have been delivered.
    pub fn seqno(&self, partition: PartitionId) -> Option<Seqno> {
        self.partitions.get(usize::from(partition)).map(|place| place.0)
    }

    /// How many partitions the cluster has.
    pub fn partitions(&self) -> usize {
        self.partitions.len()
    }

    pub(crate) fn start(cluster: ClusterId, partitions: usize) -> Self {
        Self { format: Format::V1, cluster, partitions: vec![Place::default(); partitions] }
    }

    pub(crate) fn advance(&mut self, partition: PartitionId, place: Place) {
        self.partitions[usize::from(partition)] = place;
    }

    pub(crate) fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub(crate) fn places(&self) -> &[Place] {
        &self.partitions
    }

    pub(crate) fn histories(&self) -> Vec<History> {
        self.partitions.iter().map(|place| place.history()).collect()
    }

    pub(crate) fn copies(&self) -> Result<Vec<StoredCopy<Feed>>> {
        let copy = |place: &Place| StoredCopy::at(place.0, place.history(), Feed::default());
        self.partitions.iter().map(copy).collect::<Option<_>>().context("the position is damaged")
    }

    /// Fails unless it can be a position in the cluster that has answered.
    pub fn check_cluster(&self, status: &ClusterStatus) -> Result<()> {
        let (saved, found) = (self, Self::start_of(status)?);
        let name = |it: &Self| format!("{} of {} partitions", it.cluster, it.partitions());
        ensure!(
            (saved.cluster, saved.partitions()) == (found.cluster, found.partitions()),
            ForeignPosition(format!(
                "the position is in cluster {}, but this is {}",
                name(saved),
                name(&found)
            ))
        );
        Ok(())
    }

    pub(crate) fn start_of(status: &ClusterStatus) -> Result<Self> {
        let node = status.nodes.iter().find(|node| !node.cluster_id.is_empty());
        let node = node.context("no member of the cluster answers")?;
        let cluster = ClusterId::try_from(node.cluster_id.clone()).map_err(anyhow::Error::msg)?;
        Ok(Self::start(cluster, node.cluster_partitions as usize))
    }
}
