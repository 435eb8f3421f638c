//! The cluster map: the state that Raft replicates.

mod addresses;
mod apply;
mod recover;
mod registrations;
mod site;
mod sizes;
mod users;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_replication::{Assignment, Incarnation, Millis, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

pub use self::registrations::{Provenance, Registrations};
pub use self::site::{Peer, Site, SiteChange, SiteRole};
pub use self::users::{MAX_USERS_BYTES, UserChanges, UserRecord, Users};
use crate::{
    ClockLeads, FULL_WEIGHT, Lineage, LowWeight, Member, MemberState, Partition, Policy, Slowness,
};

/// The latest [`Map::cluster_version`] that this build can take part in.
///
/// A release that adds a command, a field of the map or another shared format raises this. Its
/// leader raises the map's number once every member has said that it knows the new one, and uses
/// the new format only from then on. So the nodes can be upgraded in turn.
pub const CLUSTER_VERSION: u32 = 4;
/// That of 0.8.0. A peer that knows less is not admitted. Its data folder still opens.
pub const OLDEST_PEER_VERSION: u32 = 3;
const FIRST_VERSION_WITH_ADMITTED_GATEWAYS: u32 = 4;
pub const MAX_PARTITIONS: u32 = 16_384;
/// Partitions are shared between versions of the map in chunks of this many.
const CHUNK: usize = 64;

/// Members and partitions. The default is the map of a cluster that does not exist yet.
///
/// A clone shares its contents with the original, so cloning and comparing versions is cheap.
///
/// Its fields are stored and sent by name, so a new one needs only a default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Map {
    version: u64,
    members: Arc<BTreeMap<NodeId, Member>>,
    chunks: Vec<Arc<Vec<Partition>>>,
    /// One counter for all nodes, so that a reused node id never repeats an incarnation.
    last_incarnation: Incarnation,
    plan_id: u64,
    /// How many moves have been queued since there were last none.
    planned_moves: usize,
    /// A lost node has returned, and has not been given its share yet.
    share_owed: bool,
    cluster_version: u32,
    lineage: Option<Arc<Lineage>>,
    /// Their keys are refused. Only a cluster without keys can add them again.
    removed: Arc<BTreeSet<NodeId>>,
    /// A recovery left them out. They never come back.
    given_up: Arc<BTreeSet<NodeId>>,
    abandoned_addresses: Arc<BTreeSet<(NodeId, String)>>,
    departures: Arc<addresses::Departures>,
    #[serde(skip_serializing_if = "Registrations::is_empty")]
    registrations: Arc<Registrations>,
    absences: Arc<BTreeMap<NodeId, Millis>>,
    /// Unix time minus cluster time, in milliseconds.
    clock_lag: i64,
    /// See [`TimeBase::floor`](crate::TimeBase::floor).
    clock_floor: i64,
    policy: Arc<Policy>,
    /// What cancelling the moves brings back: the copies from before them, and the former preference.
    policy_before_moves: Arc<Policy>,
    clock_leads: Arc<ClockLeads>,
    last_forced: u64,
    sizes: Arc<sizes::Sizes>,
    /// The members that have died or restarted, and have not caught up since.
    behind: Arc<BTreeSet<NodeId>>,
    users: Arc<Users>,
    #[serde(skip_serializing_if = "Site::is_default")]
    site: Arc<Site>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_gateways: bool,
}

/// The progress of the current rebalance, or of the last one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveCounts {
    pub total: usize,
    pub queued: usize,
    pub running: usize,
}

impl MoveCounts {
    pub fn remaining(&self) -> usize {
        self.queued + self.running
    }

    pub fn done(&self) -> usize {
        self.total.saturating_sub(self.remaining())
    }
}

impl Map {
    /// Rises with every command that is not refused.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The version that the last forced election or recovery made, or 0. A node with an older map
    /// may take itself for an active that has been replaced, so it is not told the time (T4).
    pub fn last_forced(&self) -> u64 {
        self.last_forced
    }

    /// The formats that every member knows. It is 0 until the map has a lineage.
    pub fn cluster_version(&self) -> u32 {
        self.cluster_version
    }

    /// Whether a member may have taken a gateway. None does until its map says so (rule E1).
    pub fn has_gateways(&self) -> bool {
        self.has_gateways || self.cluster_version < FIRST_VERSION_WITH_ADMITTED_GATEWAYS
    }

    /// Every map that a node can register in has one.
    pub fn lineage(&self) -> Option<&Lineage> {
        self.lineage.as_deref()
    }

    pub fn is_bootstrapped(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// Rises whenever moves are queued or cancelled.
    pub fn plan_id(&self) -> u64 {
        self.plan_id
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    /// See [`Policy::tier`].
    pub fn tier(&self, node: NodeId) -> usize {
        self.member(node).map_or(usize::MAX, |member| self.policy.tier(&member.info))
    }

    /// The members in id order.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(&node)
    }

    /// Whether an operator has removed `node`, and has not added it again.
    pub fn was_removed(&self, node: NodeId) -> bool {
        self.removed.contains(&node) || self.was_given_up(node)
    }

    /// Whether a recovery has left `node` out (N3).
    pub fn was_given_up(&self, node: NodeId) -> bool {
        self.given_up.contains(&node)
    }

    /// Whether `node` is one of those that "most members" are most of, for clocks and for votes.
    ///
    /// A founder counts before it runs, so that the first few cannot agree on a time alone. An added
    /// node counts from its first copy on, and a lost one not until it is back.
    pub fn counts(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| {
            // Earlier releases did not mark the nodes that they added.
            let has_joined = member.incarnation > 0 || self.plan_id == 0;
            has_joined && !member.is_new && member.state != MemberState::Lost
        })
    }

    /// The members that [count](Self::counts), in id order.
    pub fn counted(&self) -> impl Iterator<Item = &Member> {
        self.members().filter(|member| self.counts(member.info.id))
    }

    /// Whether more than half of the members that [count](Self::counts) pass `test`.
    pub fn most_members(&self, test: impl Fn(NodeId) -> bool) -> bool {
        2 * self.counted().filter(|member| test(member.info.id)).count() > self.counted().count()
    }

    /// The dead members that still count, if they are so many that no hold can start (T2).
    pub fn dead_that_stop_holds(&self) -> Vec<&Member> {
        let (alive, dead): (Vec<_>, Vec<_>) =
            self.counted().partition(|member| member.state.is_alive());
        if dead.len() >= alive.len() { dead } else { Vec::new() }
    }

    /// How far cluster time is behind Unix time, in milliseconds (T3).
    pub fn clock_lag(&self) -> i64 {
        self.clock_lag
    }

    pub fn time_base(&self) -> crate::TimeBase {
        crate::TimeBase { lag: self.clock_lag, floor: self.clock_floor }
    }

    pub fn clock_leads(&self) -> &ClockLeads {
        &self.clock_leads
    }

    /// At least how long `node` has been dead or not caught up. A new Raft leader counts on from it.
    pub fn absence(&self, node: NodeId) -> Millis {
        self.absences.get(&node).copied().unwrap_or(0)
    }

    /// The live nodes whose absence is still on record, and would count on if they died now.
    pub fn returning(&self) -> impl Iterator<Item = NodeId> {
        self.absences.keys().copied().filter(|&node| self.is_alive(node))
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.state.is_alive())
    }

    pub fn is_drained(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.drained)
    }

    /// Why `node` counts as slow, if it does.
    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        self.member(node)?.slow
    }

    pub fn low_weight(&self, node: NodeId) -> Option<LowWeight> {
        self.member(node)?.low_weight
    }

    /// How much load `node` should have, in percent of what a node with no trouble has (H6).
    /// It is 0 for one that should have no actives.
    pub fn weight(&self, node: NodeId) -> u8 {
        let member = self.member(node).filter(|it| it.takes_actives());
        member.map_or(0, |it| it.low_weight.map_or(FULL_WEIGHT, |low| low.percent))
    }

    /// The incarnation of the process that registered with `token`, while it is the node's latest.
    pub fn incarnation_of(&self, node: NodeId, token: u64) -> Option<Incarnation> {
        let member = self.member(node)?;
        (member.token == token && member.incarnation != 0).then_some(member.incarnation)
    }

    /// Whether a node that has asked to stop has handed over all that it can.
    pub fn may_exit(&self, node: NodeId) -> bool {
        self.member(node).is_none_or(|member| member.state == MemberState::Stopped)
    }

    pub fn partition_count(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK + last.len())
    }

    pub fn partition(&self, id: PartitionId) -> Option<&Partition> {
        self.chunks.get(usize::from(id) / CHUNK)?.get(usize::from(id) % CHUNK)
    }

    pub fn assignment(&self, id: PartitionId) -> Option<&Assignment> {
        self.partition(id).map(|partition| &partition.assignment)
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).zip(self.chunks.iter().flat_map(|chunk| chunk.iter()))
    }

    /// The partitions whose entry differs from that in `older`, which may be any other map.
    pub fn changed_since<'a>(
        &'a self,
        older: &'a Map,
    ) -> impl Iterator<Item = (PartitionId, &'a Partition)> {
        self.chunks
            .iter()
            .enumerate()
            .filter(|(index, chunk)| {
                !older.chunks.get(*index).is_some_and(|old| Arc::ptr_eq(old, chunk))
            })
            .flat_map(|(index, chunk)| ((index * CHUNK) as PartitionId..).zip(chunk.iter()))
            .filter(|(id, partition)| older.partition(*id) != Some(partition))
    }

    pub fn members_changed_since(&self, older: &Map) -> bool {
        self.members != older.members
    }

    pub fn move_counts(&self) -> MoveCounts {
        let mut counts = MoveCounts { total: self.planned_moves, ..MoveCounts::default() };
        for (_, partition) in self.partitions().filter(|(_, entry)| entry.movement.is_some()) {
            if partition.is_moving() {
                counts.running += 1;
            } else {
                counts.queued += 1;
            }
        }
        counts
    }

    pub fn actives_on(&self, node: NodeId) -> usize {
        self.partitions().filter(|(_, partition)| partition.active() == Some(node)).count()
    }

    /// Whether `node` holds a partition, or is about to.
    pub fn uses(&self, node: NodeId) -> bool {
        self.partitions_using(node).next().is_some()
    }

    pub fn partitions_using(&self, node: NodeId) -> impl Iterator<Item = PartitionId> {
        let uses = move |partition: &Partition| {
            partition.assignment.is_held_by(node)
                || partition.movement.as_ref().is_some_and(|plan| plan.to.copies.contains(&node))
        };
        self.partitions().filter(move |(_, partition)| uses(partition)).map(|(id, _)| id)
    }

    /// A lost node has returned, and moves will be planned for it.
    pub fn is_share_owed(&self) -> bool {
        self.share_owed
    }
}
