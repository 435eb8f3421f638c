//! How far each partition has committed, by its copies' own word.

use std::collections::BTreeMap;

use braidstream_admin::{ClusterStatus, NodeState, PartitionStatus, Role};
use braidstream_replication::{Assignment, History, HistoryId, NodeId, Seqno};

/// All that a partition had committed when its active was asked. That includes what the active
/// inherited, even if it had yet to commit that itself.
#[derive(Clone, Copy, Debug)]
pub struct CommitPoint {
    pub(crate) branch: HistoryId,
    seqno: Seqno,
}

/// Where a consumer stands towards a [`CommitPoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It may still get there.
    Behind,
    /// All of that has been delivered.
    Reached,
    /// It has passed by on another branch. That one never committed, or is another cluster's.
    Elsewhere,
}

impl CommitPoint {
    /// One for each partition that has an active which most copies follow, if `status` has the copies.
    pub fn all_in(status: &ClusterStatus) -> Vec<Option<Self>> {
        let mut copies = vec![BTreeMap::new(); status.map.partition_count()];
        for node in status.nodes.iter().filter(|node| node.state != NodeState::Loading) {
            for copy in &node.partitions {
                copies.get_mut(usize::from(copy.partition)).map(|it| it.insert(node.id, copy));
            }
        }
        let partitions = status.map.partitions().zip(&copies);
        partitions.map(|((_, entry), copies)| Self::of(&entry.assignment, copies)).collect()
    }

    /// An active that was replaced unawares has no majority left in its epoch.
    fn of(assignment: &Assignment, copies: &BTreeMap<NodeId, &PartitionStatus>) -> Option<Self> {
        let in_epoch = |node| copies.get(&node).filter(|copy| copy.epoch == assignment.epoch);
        let active = in_epoch(assignment.active?.node).filter(|copy| copy.role == Role::Active)?;
        let branch = HistoryId { epoch: active.epoch, tag: active.branch_tag? };
        let has_majority = assignment.majority_value(|node| in_epoch(node).is_some().into()) > 0;
        has_majority.then_some(Self { branch, seqno: active.seqno })
    }

    /// For a consumer that has been given `history`, up to `seqno`.
    pub(crate) fn progress(self, history: &History, seqno: Seqno) -> Progress {
        match history.0.iter().any(|branch| branch.id == self.branch) {
            true if seqno >= self.seqno => Progress::Reached,
            false if history.last_epoch() >= self.branch.epoch => Progress::Elsewhere,
            true if history.last_epoch() > self.branch.epoch => Progress::Elsewhere,
            _ => Progress::Behind,
        }
    }
}

#[test]
fn only_a_consumer_on_the_same_branch_reaches_a_point() {
    use braidstream_replication::Branch;

    let branch = |epoch, tag, first| Branch { id: HistoryId { epoch, tag }, first };
    let history = History(vec![branch(2, 7, 1), branch(4, 8, 10)]);
    for (epoch, tag, seqno, expected) in [
        (2, 7, 9, Progress::Reached),
        (4, 8, 20, Progress::Reached),
        (4, 8, 21, Progress::Behind),
        (5, 9, 20, Progress::Behind),
        (1, 9, 3, Progress::Elsewhere),
        (3, 9, 9, Progress::Elsewhere),
        (4, 9, 20, Progress::Elsewhere),
    ] {
        let point = CommitPoint { branch: HistoryId { epoch, tag }, seqno };
        assert_eq!(point.progress(&history, 20), expected, "{point:?}");
    }
}
