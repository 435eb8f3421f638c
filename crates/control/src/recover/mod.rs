//! Rule N3: an operator starts a new lineage from existing data folders.
//!
//! The command talks to each survivor itself, so they need not admit each other first:
//!
//! 1. It gathers their [`Remains`], and [plans](plan_recovery) from the newest map among them.
//! 2. Each survivor syncs its [`Preparation`], and leaves its old lineage for good.
//! 3. Only when all have done so, it tells them to begin. One that misses this begins when a peer
//!    of the new lineage calls it.
//!
//! Nothing in this module does I/O.

mod disk_evidence;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_cluster::{Lineage, LineageId, NodeInfo, voters};
use braidstream_config::ClusterId;
use braidstream_replication::{FIRST_OBSERVER_ID, HeardMarks, NodeId};
use openraft::{BasicNode, Membership};
use serde::{Deserialize, Serialize};

pub use self::disk_evidence::{DiskEvidence, DiskReport};
pub use self::plan::{RecoveryError, RecoveryPlan, plan_recovery};
use crate::error::RequestError;
use crate::storage::Stored;
use crate::tickets::Ticket;
use crate::types::{Applied, Ballot, DurableState, ERA, LogId, StoredMembership, era_of};

/// What the new lineage is to the old one. Only the operator knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Intent {
    /// A separate cluster, which may run beside the original.
    Copy,
    /// The same cluster. The nodes of these lineages are fenced when they hear of it.
    Replace(BTreeSet<LineageId>),
}

/// What a survivor brings to a recovery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    /// Where it runs now.
    pub info: NodeInfo,
    pub cluster: ClusterId,
    /// `None` if its data folder is empty.
    pub lineage: Option<Lineage>,
    pub fenced_by: Option<Lineage>,
    /// It is fenced for having served with old snapshots.
    #[serde(default)]
    pub(crate) has_forked: bool,
    /// The most committed moves and removals that a peer has shown this process.
    #[serde(default)]
    pub(crate) heard_departures: u64,
    /// A peer may have told it of members that its map lacks.
    #[serde(default)]
    pub(crate) heard_members: BTreeMap<NodeId, NodeInfo>,
    /// What an unfinished recovery has left.
    pub prepared: Option<Prepared>,
    pub has_leader: bool,
    /// `None` once the process has registered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_evidence: Option<DiskEvidence>,
    /// Some copy is known to have gone back, and has not been repaired. The host sets it.
    #[serde(default)]
    pub has_old_copies: bool,
    /// Version 0.8.0 does not say.
    #[serde(default)]
    pub(crate) raft: Option<DurableState>,
    /// How far it last heard its peers' logs get, at least for those that have died or restarted.
    #[serde(default, skip_serializing_if = "HeardMarks::is_empty")]
    pub(crate) marks: HeardMarks,
    pub(crate) application: String,
    #[serde(with = "crate::packing")]
    pub(crate) newest: Applied,
    pub ticket: Ticket,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    pub lineage: Lineage,
    pub survivors: Vec<NodeId>,
    /// What still earlier runs had prepared.
    pub earlier: Vec<LineageId>,
}

/// One survivor's copy of the new lineage's first state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Preparation {
    #[serde(with = "crate::packing")]
    pub(crate) start: Applied,
    pub(crate) ticket: Ticket,
    /// The survivor's lineages and the end of its log, as they were when the plan was made.
    planned_for: (Vec<LineageId>, Option<LogId>),
}

impl Remains {
    /// Every lineage that it mentions.
    pub fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        let prepared = self.prepared.iter().map(|it| &it.lineage);
        self.lineage.iter().chain(&self.fenced_by).chain(prepared)
    }

    /// The members in its newest map, without those that were given up.
    pub fn members(&self) -> impl Iterator<Item = &NodeInfo> {
        let map = &self.newest.map;
        map.members().map(|it| &it.info).filter(|it| !map.was_given_up(it.id))
    }

    pub fn is_from_the_process_of(&self, other: &Self) -> bool {
        self.ticket.has_issuer_of(&other.ticket)
    }

    fn prepared_ids(&self) -> impl Iterator<Item = LineageId> {
        self.prepared.iter().flat_map(|it| it.earlier.iter().copied().chain([it.lineage.id]))
    }

    /// If so, it has done nothing in its old lineage since that one's first state was made.
    fn has_prepared(&self, lineage: &Lineage) -> bool {
        self.prepared_ids().any(|id| id == lineage.id)
    }

    fn state(&self) -> (Vec<LineageId>, Option<LogId>) {
        (self.lineages().map(|it| it.id).collect(), self.newest.log_id)
    }
}

impl Prepared {
    pub(crate) fn of(stored: &Stored) -> Option<Self> {
        let (map, earlier) = (&stored.prepared.as_ref()?.map, stored.prepared_earlier.clone());
        let survivors = map.members().map(|it| it.info.id).filter(|&id| !map.was_given_up(id));
        Some(Self { lineage: map.lineage()?.clone(), survivors: survivors.collect(), earlier })
    }
}

impl Preparation {
    /// Of two recoveries that were planned at once, a shared survivor accepts only the first.
    pub(crate) fn check(&self, now: &Remains) -> Result<(), RequestError> {
        if now.has_leader {
            Err(RequestError::HasLeader)
        } else if now.state() != self.planned_for || self.start.map.lineage().is_none() {
            Err(RequestError::PlanChanged)
        } else {
            Ok(())
        }
    }
}

/// The plan, and what to send to each of the `survivors`. `id` must be random.
pub fn prepare_recovery(
    intent: &Intent,
    survivors: &[Remains],
    id: LineageId,
) -> Result<(RecoveryPlan, Vec<Preparation>), RecoveryError> {
    let plan = plan_recovery(intent, survivors)?;
    let (newest, old) = plan::newest(survivors)?;
    let origin = old.origin.filter(|_| *intent != Intent::Copy);
    let lineage = Lineage { id, replaces: plan.replaces.clone(), origin };
    let infos = Vec::from_iter(survivors.iter().map(|it| it.info.clone()));
    let start = first_state(newest, lineage, &infos);
    let prepare = |survivor: &Remains| Preparation {
        start: start.clone(),
        ticket: survivor.ticket,
        planned_for: survivor.state(),
    };
    Ok((plan, survivors.iter().map(prepare).collect()))
}

fn first_state(newest: &Applied, lineage: Lineage, survivors: &[NodeInfo]) -> Applied {
    let (start, mut map) = ((newest.log_id.map_or(0, era_of) + 1) * ERA, newest.map.clone());
    map.recover(lineage, survivors, start);
    // The ballot is no member's, so the survivors elect a leader as after a death.
    let log_id =
        Some(LogId { leader_id: Ballot { term: start, node_id: FIRST_OBSERVER_ID }, index: start });
    let address = |id| Some((id, BasicNode::new(&map.member(id)?.info.control_address)));
    let voters: BTreeMap<_, _> =
        voters(&map, &BTreeSet::new()).into_iter().filter_map(address).collect();
    let membership = Arc::new(StoredMembership::new(log_id, Membership::from(voters)));
    Applied { log_id, membership, map }
}
