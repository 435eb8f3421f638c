//! How far a consumer has got in every partition.

use anyhow::{Context, Result, ensure};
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
pub struct ForeignPosition(pub(crate) String);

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

    fn restore(self) -> Option<StoredCopy<Feed>> {
        let Self(commit, epoch, tag, first) = self;
        let branch = (commit > 0).then_some(Branch { id: HistoryId { epoch, tag }, first });
        StoredCopy::at(commit, History(branch.into_iter().collect()), Feed::default())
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

    /// Whether all has been delivered that was committed when the active of `epoch` had `seqno` as
    /// its commit point. That includes what it inherited, even if it had yet to commit that itself.
    pub fn has_reached(&self, partition: PartitionId, epoch: Epoch, seqno: Seqno) -> bool {
        self.partitions.get(usize::from(partition)).is_some_and(|it| (it.1, it.0) >= (epoch, seqno))
    }

    pub(crate) fn start(cluster: ClusterId, partitions: usize) -> Self {
        Self { format: Format::V1, cluster, partitions: vec![Place::default(); partitions] }
    }

    pub(crate) fn advance(&mut self, partition: PartitionId, place: Place) {
        self.partitions[usize::from(partition)] = place;
    }

    pub(crate) fn restore(
        &self,
        cluster: ClusterId,
        partitions: usize,
    ) -> Result<Vec<StoredCopy<Feed>>> {
        let saved = self.cluster;
        ensure!(
            saved == cluster,
            ForeignPosition(format!("the position is in cluster {saved}, but this is {cluster}"))
        );
        let copies: Option<Vec<_>> = self.partitions.iter().map(|place| place.restore()).collect();
        copies.filter(|copies| copies.len() == partitions).context("the position is damaged")
    }
}
