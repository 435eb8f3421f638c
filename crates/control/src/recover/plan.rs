//! Whether some nodes can be recovered together, and what that would lose.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{CopiesLeft, Lineage, LineageId, Map, NodeInfo};
use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use super::{Intent, Remains};
use crate::types::Applied;

/// Who would go on, and with how much of each partition. The counts are of partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The lineage whose data goes on.
    pub from: LineageId,
    /// Empty for a copy.
    pub replaces: BTreeSet<LineageId>,
    /// Those of `replaces` that may have served beside or after `from`. Their writes are lost.
    pub rivals: BTreeSet<LineageId>,
    pub survivors: Vec<NodeId>,
    /// The other members, and any that a peer says have joined since this map.
    pub given_up: Vec<NodeId>,
    /// The client addresses at which a node is taken for dead: those of the given-up nodes, and
    /// those from which survivors have moved.
    pub left_out: BTreeMap<NodeId, String>,
    /// The survivors whose data folders are empty.
    pub blank: Vec<NodeId>,
    /// The survivors have a majority of the copies. What is in those is not known here.
    pub with_majority: usize,
    pub with_minority: usize,
    pub with_no_copy: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("node {0} has a Raft leader, so its cluster needs no recovery")]
    HasLeader(NodeId),
    #[error("two of the named nodes run as node {0}; name only one of them")]
    NamedTwice(NodeId),
    #[error("nodes {0} and {1} have different cluster ids or applications")]
    OtherCluster(NodeId, NodeId),
    #[error("none of the named nodes has any data to recover")]
    AllBlank,
    #[error("node {0} is not a member of the cluster; leave it out, and add it afterwards")]
    NotAMember(NodeId),
    #[error(
        "the data folder of node {node} does not belong with the others, of lineage {lineage}; \
         leave it out, or start it with an empty `data_dir`"
    )]
    OtherLineage { node: NodeId, lineage: LineageId },
    #[error("node {node} has lineage {lineage}, which --replace does not name")]
    LineageNotNamed { node: NodeId, lineage: LineageId },
    #[error(
        "node {node} was fenced by lineage {lineage}, which may be serving; \
         to fence that one in turn, name it under --replace too"
    )]
    FencerNotNamed { node: NodeId, lineage: LineageId },
    #[error(
        "an earlier `recover` prepared lineage {lineage} on node {node}, and it may be serving on \
         other nodes; name all of that run's nodes, or name it under --replace too"
    )]
    PreparedNotNamed { node: NodeId, lineage: LineageId },
    #[error(
        "node {node} runs at {address}, which its data folder records, and a copy needs addresses \
         of its own. If `recover --copy` has already run on these nodes, use --replace with the \
         lineage that it made"
    )]
    AtRecordedAddress { node: NodeId, address: String },
    #[error(
        "an unfinished `recover` has prepared node {0} together with other nodes; \
         name all of that run's nodes, or copy this node's data folder again"
    )]
    PreparedWithOthers(NodeId),
    #[error(
        "these data folders are from before their cluster moved or removed a node, and that \
         cluster has reached node {0}, so it may be serving. Switch off the nodes at addresses that \
         it has left. If it has no Raft leader, name its nodes too. If it has since been lost for \
         good, restart node {0}"
    )]
    LeftBehind(NodeId),
    #[error(
        "node {0} has served with old snapshots, apart from its cluster, which may be serving; \
         leave it out, or start it with an empty `data_dir`"
    )]
    Forked(NodeId),
    #[error("the configs of nodes {0} and {1} give them the same address")]
    SharedAddress(NodeId, NodeId),
}

/// What a recovery of just these nodes would do.
pub fn plan_recovery(intent: &Intent, nodes: &[Remains]) -> Result<RecoveryPlan, RecoveryError> {
    check_nodes(nodes)?;
    let (Applied { map, .. }, lineage) = newest(nodes)?;
    for remains in nodes {
        let node = remains.info.id;
        if !belongs_to(remains, lineage, map) {
            return Err(RecoveryError::OtherLineage { node, lineage: lineage.id });
        }
        if map.member(node).is_none() || map.was_given_up(node) {
            return Err(RecoveryError::NotAMember(node));
        }
    }
    let replaces = match intent {
        Intent::Copy => check_copy(map, nodes).map(|()| BTreeSet::new())?,
        Intent::Replace(named) => {
            check_are_current(map, lineage, nodes)?;
            replaced_lineages(named, lineage, nodes)?
        }
    };
    let rivals = rivals(&replaces, lineage, nodes);
    Ok(RecoveryPlan { from: lineage.id, replaces, rivals, ..count_losses(map, nodes) })
}

/// What `from` had replaced was given up then, and what just these nodes have prepared never began.
fn rivals(
    replaces: &BTreeSet<LineageId>,
    from: &Lineage,
    nodes: &[Remains],
) -> BTreeSet<LineageId> {
    let unbegun = nodes.iter().filter(|it| prepared_with_others(it, nodes).is_none());
    let mut harmless = BTreeSet::from_iter(unbegun.flat_map(Remains::prepared_ids));
    harmless.extend(from.replaces.iter().chain([&from.id, &from.log()]));
    replaces - &harmless
}

fn check_nodes(nodes: &[Remains]) -> Result<(), RecoveryError> {
    for (index, remains) in nodes.iter().enumerate() {
        let node = remains.info.id;
        if remains.has_leader {
            return Err(RecoveryError::HasLeader(node));
        }
        for other in &nodes[..index] {
            if (other.cluster, &other.application) != (remains.cluster, &remains.application) {
                return Err(RecoveryError::OtherCluster(other.info.id, node));
            } else if other.info.id == node {
                return Err(RecoveryError::NamedTwice(node));
            } else if other.info.shared_address(&remains.info).is_some() {
                return Err(RecoveryError::SharedAddress(other.info.id, node));
            }
        }
    }
    Ok(())
}

/// The newest state among them, and its lineage.
pub(super) fn newest(nodes: &[Remains]) -> Result<(&Applied, &Lineage), RecoveryError> {
    let with_map = nodes.iter().filter(|it| it.newest.map.is_bootstrapped());
    let states = with_map.filter_map(|it| Some((&it.newest, it.lineage.as_ref()?)));
    let newest = states.max_by_key(|(state, lineage)| (state.log_id, !lineage.is_provisional()));
    newest.ok_or(RecoveryError::AllBlank)
}

/// Two lineages use the same epochs for different writes, so their copies must never be mixed.
fn belongs_to(remains: &Remains, lineage: &Lineage, map: &Map) -> bool {
    let Some(own) = &remains.lineage else { return true };
    // Under an earlier release, a copy of the cluster differed only in the addresses of its map.
    let recorded = remains.newest.map.member(remains.info.id).zip(map.member(remains.info.id));
    let may_be_copy = own.is_provisional()
        && recorded.is_some_and(|(own, newest)| !own.info.has_addresses_of(&newest.info));
    remains.has_prepared(lineage) || own.shares_log_with(lineage) && !may_be_copy
}

fn check_copy(map: &Map, nodes: &[Remains]) -> Result<(), RecoveryError> {
    if let Some(taken) = nodes.iter().find(|it| prepared_with_others(it, nodes).is_some()) {
        return Err(RecoveryError::PreparedWithOthers(taken.info.id));
    }
    let members = map.members().filter(|member| !map.was_given_up(member.info.id));
    let recorded = BTreeSet::from_iter(members.flat_map(|member| member.info.addresses()));
    for Remains { info, .. } in nodes {
        if let Some(address) = info.addresses().into_iter().find(|it| recorded.contains(it)) {
            return Err(RecoveryError::AtRecordedAddress {
                node: info.id,
                address: address.clone(),
            });
        }
    }
    Ok(())
}

/// Old snapshots have the real cluster's lineage, so naming it does not show that the operator
/// means to end that cluster. Nor does their map say where to look for it.
fn check_are_current(map: &Map, lineage: &Lineage, nodes: &[Remains]) -> Result<(), RecoveryError> {
    for remains in nodes.iter().filter(|it| !it.has_prepared(lineage)) {
        if remains.has_forked {
            return Err(RecoveryError::Forked(remains.info.id));
        } else if remains.heard_departures > map.departures() {
            return Err(RecoveryError::LeftBehind(remains.info.id));
        }
    }
    Ok(())
}

/// The `named` lineages, and all that they replaced. Nothing that may be serving is replaced
/// unless the operator has named it.
fn replaced_lineages(
    named: &BTreeSet<LineageId>,
    newest: &Lineage,
    nodes: &[Remains],
) -> Result<BTreeSet<LineageId>, RecoveryError> {
    let known = || nodes.iter().flat_map(|it| it.lineages().chain(it.newest.map.lineage()));
    let mut replaced = named.clone();
    for lineage in known().filter(|it| it.is_among(named)) {
        replaced.extend(lineage.replaces.iter().chain([&lineage.id]));
    }
    let unnamed = |it: Option<&Lineage>| it.filter(|it| !it.is_among(&replaced)).map(|it| it.id);
    for remains in nodes {
        let node = remains.info.id;
        // What befell such a node in its old lineage is no concern of the newest one.
        let is_behind = remains.has_prepared(newest);
        if let Some(lineage) = unnamed(remains.lineage.as_ref().filter(|it| it.id == newest.id)) {
            return Err(RecoveryError::LineageNotNamed { node, lineage });
        } else if let Some(lineage) = unnamed(remains.fenced_by.as_ref().filter(|_| !is_behind)) {
            return Err(RecoveryError::FencerNotNamed { node, lineage });
        } else if let Some(lineage) = unnamed(prepared_with_others(remains, nodes)) {
            return Err(RecoveryError::PreparedNotNamed { node, lineage });
        }
    }
    // The earlier run may still be going, and begin its lineage before this one is prepared.
    replaced.extend(nodes.iter().flat_map(Remains::prepared_ids));
    Ok(replaced)
}

/// The lineage that `remains` has prepared, if it may have begun on a node that is not named now.
fn prepared_with_others<'a>(remains: &'a Remains, nodes: &[Remains]) -> Option<&'a Lineage> {
    let is_here = |id: &NodeId| nodes.iter().any(|it| it.info.id == *id);
    remains.prepared.as_ref().filter(|it| !it.survivors.iter().all(is_here)).map(|it| &it.lineage)
}

fn count_losses(map: &Map, nodes: &[Remains]) -> RecoveryPlan {
    let nodes = BTreeMap::from_iter(nodes.iter().map(|it| (it.info.id, it)));
    let members = || map.members().map(|member| &member.info);
    let has_data = |id| nodes.get(&id).is_some_and(|it| it.newest.map.is_bootstrapped());
    let is_left_out = |old: &&NodeInfo| {
        !old.client_address.is_empty()
            && nodes.get(&old.id).is_none_or(|it| it.info.client_address != old.client_address)
    };
    let heard = nodes.values().flat_map(|it| it.heard_members.values());
    let joined = heard.filter(|it| map.member(it.id).is_none() && !map.removed().contains(&it.id));
    let everyone = || members().chain(joined.clone());
    let CopiesLeft { with_majority, with_minority, with_no_copy } = CopiesLeft::of(map, has_data);
    RecoveryPlan {
        survivors: nodes.keys().copied().collect(),
        given_up: BTreeSet::from_iter(everyone().map(|it| it.id))
            .into_iter()
            .filter(|id| !nodes.contains_key(id) && !map.was_given_up(*id))
            .collect(),
        left_out: everyone()
            .filter(is_left_out)
            .map(|it| (it.id, it.client_address.clone()))
            .collect(),
        blank: nodes.keys().copied().filter(|&id| !has_data(id)).collect(),
        with_majority,
        with_minority,
        with_no_copy,
        ..RecoveryPlan::default()
    }
}
