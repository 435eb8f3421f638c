//! Lets `status`, `vouch` and `recover` see an old disk before they take the operator's word (rule F9).
//!
//! A node checks its peers' marks only once it has registered. By then a Raft leader has been elected,
//! perhaps with the vote of that old disk, and a change of the map is lost.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::Lineage;
use braidstream_replication::{HeardMarks, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::Remains;
use crate::types::{Ballot, DurableState};

/// What a process knows of its own disk before it has registered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskEvidence {
    /// Where its log ended when it was loaded. The host sets it once it has loaded.
    pub log_at_start: Option<u64>,
    /// A boot record has shown that its Raft file has lost something.
    pub(crate) has_gone_back: bool,
}

/// The part of a node's [`Remains`] that bears on its own disk and its peers'. It has no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    pub id: NodeId,
    lineage: Option<Lineage>,
    own: Option<DiskEvidence>,
    has_old_copies: bool,
    raft: Option<DurableState>,
    marks: HeardMarks,
    /// Each member's last process, by this node's newest map.
    incarnations: BTreeMap<NodeId, Incarnation>,
}

impl Remains {
    pub fn disk_report(&self) -> DiskReport {
        let members = self.newest.map.members();
        DiskReport {
            id: self.info.id,
            lineage: self.lineage.clone(),
            own: self.disk_evidence.clone(),
            has_old_copies: self.has_old_copies,
            raft: self.raft.clone(),
            marks: self.marks.clone(),
            incarnations: members.map(|it| (it.info.id, it.incarnation)).collect(),
        }
    }
}

impl DiskReport {
    /// For a node of version 0.8.0, whose status tells no more than this. Its disk may be anything.
    pub fn unknown(
        id: NodeId,
        lineage: Option<Lineage>,
        has_registered: bool,
        voters: &[NodeId],
    ) -> Self {
        let own = DiskEvidence { log_at_start: Some(u64::MAX), has_gone_back: false };
        let raft = DurableState {
            promised: Ballot { term: 0, node_id: id },
            last_log: None,
            committed: None,
            voter_sets: vec![voters.iter().copied().collect()],
            is_blank: false,
            is_outbid: false,
        };
        let (marks, incarnations) = Default::default();
        let (own, raft) = ((!has_registered).then_some(own), Some(raft));
        Self { id, lineage, own, has_old_copies: false, raft, marks, incarnations }
    }

    pub fn is_loading(&self) -> bool {
        self.own.as_ref().is_some_and(|it| it.log_at_start.is_none())
    }

    pub fn is_empty(&self) -> bool {
        self.lineage.is_none()
    }

    /// Whether its boot record, or a mark that one of `all` has, shows that its Raft file may have
    /// forgotten. Nobody's word holds for it then.
    pub fn is_known_to_be_old(&self, all: &[Self]) -> bool {
        self.own.as_ref().is_some_and(|it| it.has_gone_back) || self.was_heard_further(all)
    }

    /// Whether one of `all` has a mark beyond the end of its log.
    pub fn was_heard_further(&self, all: &[Self]) -> bool {
        let Some(own) = &self.own else { return false };
        let peers = || all.iter().filter(|it| it.lineage == self.lineage);
        // An earlier process's mark may be of a disk that has been replaced and refilled since.
        let last = peers().filter_map(|it| it.incarnations.get(&self.id).copied()).max();
        let mut marks = peers().filter_map(|it| it.marks.get(&self.id));
        marks.any(|mark| {
            Some(mark.incarnation) == last
                && own.log_at_start.is_some_and(|length| length < mark.position)
        })
    }

    /// Whether any part of the folder is known to lack what was synced there. A Raft file changes
    /// seldom, so it can be current beside old copies.
    pub fn has_lost_writes(&self, all: &[Self]) -> bool {
        self.has_old_copies || self.is_known_to_be_old(all)
    }

    /// The restarted nodes among `all` that an operator may vouch for. There are none unless a voter
    /// is missing, and that word would give the rest a Raft leader.
    pub fn to_vouch_for(all: &[Self]) -> BTreeSet<NodeId> {
        let is_intact = |it: &&Self| !it.is_empty() && !it.has_lost_writes(all);
        let states = || all.iter().filter_map(|it| it.raft.as_ref());
        // A node that died first does not know that it has since lost its vote.
        let Some(newest) = states().max_by_key(|it| it.last_log) else { return BTreeSet::new() };
        let has_raft_file = |it: &&Self| it.raft.as_ref().is_some_and(|it| !it.is_blank);
        // A voter resumes once it has heard most. Half of them are witnesses enough for the rest (F5).
        let has_most = |voters: &BTreeSet<_>| {
            let heard = || all.iter().filter(has_raft_file).filter(|it| voters.contains(&it.id));
            2 * heard().count() > voters.len()
                && 2 * heard().filter(is_intact).count() >= voters.len()
        };
        let is_missing = |id: &NodeId| all.iter().all(|it| it.id != *id);
        let would_help = newest.voter_sets.iter().all(has_most)
            && newest.voter_sets.iter().flatten().any(is_missing)
            && !all.iter().any(Self::is_loading);
        all.iter()
            .filter(is_intact)
            .filter(|it| would_help && it.own.is_some())
            .map(|it| it.id)
            .collect()
    }
}
