//! How far a consumer has got in every partition.

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::ClusterStatus;
use braidstream_cluster::{Lineage, LineageId};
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

/// New fields go in here, so that older positions still decode in formats without field names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Format {
    /// From before 0.6.0, or from before the first batch.
    V1,
    V2 {
        lineage: LineageId,
    },
    /// With the map's count of `mend`'s losses, once that is above 0.
    V3 {
        lineage: LineageId,
        losses: u64,
    },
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

    /// The last record that has been delivered of a partition, and the branch that it is on.
    pub fn record(&self, partition: PartitionId) -> Option<(Seqno, Branch)> {
        let place = self.partitions.get(usize::from(partition))?;
        Some((place.0, place.branch()?))
    }

    /// The position after these [records](Self::record), one for each partition, of the cluster that
    /// has answered.
    pub fn after(
        records: impl IntoIterator<Item = Option<(Seqno, Branch)>>,
        status: &ClusterStatus,
    ) -> Result<Self> {
        let place = |(seqno, it): (Seqno, Branch)| Place(seqno, it.id.epoch, it.id.tag, it.first);
        let partitions = records.into_iter().map(|it| it.map(place).unwrap_or_default()).collect();
        let mut position = Self { partitions, ..Self::start_of(status)? };
        position.set_format(status.map.lineage().map(|it| it.id), status.site.losses);
        Ok(position)
    }

    pub(crate) fn start(cluster: ClusterId, partitions: usize) -> Self {
        Self { format: Format::V1, cluster, partitions: vec![Place::default(); partitions] }
    }

    pub(crate) fn advance(&mut self, partition: PartitionId, place: Place) {
        self.partitions[usize::from(partition)] = place;
    }

    pub(crate) fn lineage(&self) -> Option<LineageId> {
        match self.format {
            Format::V1 => None,
            Format::V2 { lineage } | Format::V3 { lineage, .. } => Some(lineage),
        }
    }

    pub(crate) fn set_lineage(&mut self, lineage: Option<LineageId>) {
        self.set_format(lineage, self.losses());
    }

    /// How many of `mend`'s losses its reader has been warned of.
    pub(crate) fn losses(&self) -> u64 {
        if let Format::V3 { losses, .. } = self.format { losses } else { 0 }
    }

    pub(crate) fn set_format(&mut self, lineage: Option<LineageId>, losses: u64) {
        self.format = match (lineage, losses) {
            (None, _) => Format::V1,
            (Some(lineage), 0) => Format::V2 { lineage },
            (Some(lineage), _) => Format::V3 { lineage, losses },
        };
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
        // This is no `ForeignPosition`: the real nodes may only be out of reach.
        ensure!(!status.needs_operator(), "no node is in service: {}", status.problems.join("; "));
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
        // Nothing is followed until there is a map, and each map is checked.
        if status.map.is_bootstrapped() { self.check_lineage(status.map.lineage()) } else { Ok(()) }
    }

    /// A copy's logs continue the position just as the original's do, so only this tells them apart.
    fn check_lineage(&self, found: Option<&Lineage>) -> Result<()> {
        let saved = self.lineage();
        let is_unused = saved.is_none() && self.partitions.iter().all(|it| it.branch().is_none());
        let name = |id: Option<LineageId>| {
            id.map_or("a cluster from before 0.6.0".into(), |id| format!("lineage {id}"))
        };
        ensure!(
            is_unused || found.map_or(saved.is_none(), |it| it.continues(saved)),
            ForeignPosition(format!(
                "the position is in {}, but this is {}, which has not replaced that. It is a copy, \
                 was founded anew, or has itself been replaced",
                name(saved),
                name(found.map(|it| it.id))
            ))
        );
        // A drill that ran on an earlier release, and was upgraded too, has passed that check.
        if let Some(Lineage { id, .. }) = found.filter(|_| saved.is_none() && !is_unused) {
            bail!(
                "the position is from before 0.6.0, and cannot tell its cluster from a copy. If \
                 these nodes are the real cluster, run this once with --lineage {id}"
            );
        }
        Ok(())
    }

    /// States that a position from before 0.6.0 belongs to the lineage `id`. It does nothing unless
    /// that is the lineage of the cluster that has answered, and the cluster was upgraded.
    pub fn adopt_lineage(&mut self, id: LineageId, status: &ClusterStatus) {
        let is_upgraded = status.map.lineage().is_some_and(|it| it.id == id && it.continues(None));
        if self.lineage().is_none() && is_upgraded {
            self.set_lineage(Some(id));
        }
    }

    pub(crate) fn start_of(status: &ClusterStatus) -> Result<Self> {
        let node = status.nodes.iter().find(|node| !node.cluster_id.is_empty());
        let node = node.context("no member of the cluster answers")?;
        let cluster = ClusterId::try_from(node.cluster_id.clone()).map_err(anyhow::Error::msg)?;
        Ok(Self::start(cluster, node.cluster_partitions as usize))
    }
}

#[test]
fn a_position_from_before_0_6_0_decodes_in_a_format_without_field_names() {
    let format_v1 = 0_u32;
    let saved = postcard::to_stdvec(&(format_v1, ClusterId(7), vec![Place(9, 2, 5, 1)])).unwrap();
    let mut position: Position = postcard::from_bytes(&saved).unwrap();
    assert_eq!((position.seqno(0), position.lineage()), (Some(9), None));

    position.set_lineage(Some(LineageId(3)));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&position).unwrap()), Ok(position));
}
