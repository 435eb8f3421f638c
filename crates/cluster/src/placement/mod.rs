//! Where partitions should live, and the plans that take them there.

mod draft;
mod even_out;
mod ring;
mod room;
mod shuffle;

use std::collections::BTreeSet;

use braidstream_replication::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use draft::Draft;
pub use even_out::first_layout;
pub(crate) use ring::ring_layout;
pub use room::Room;

use crate::partition::same_nodes;
use crate::{
    COPY_COUNTS, CommandError, Map, Member, MemberState, NodeInfo, Partition, Placement, Policy,
};

/// An operator's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rebalance {
    /// Adds and removes these nodes, which may be none, and evens out placement.
    EvenOut { add: Vec<NodeInfo>, remove: Vec<NodeId> },
    /// Moves the active of this many partitions to nodes that hold no copy of them.
    Shuffle(usize),
    /// Changes the parts of the [`Policy`] that are given, and evens out placement.
    SetPolicy { copies: Option<usize>, preferred_racks: Option<Vec<String>> },
}

/// The answer to a dry run. Turn it into a [`Command`](crate::Command) to propose it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The map's plan id when this plan was made.
    pub(crate) replaces: u64,
    pub(crate) evens_out: bool,
    pub added: Vec<NodeInfo>,
    pub removed: Vec<NodeId>,
    pub moves: Vec<(PartitionId, Placement)>,
    /// How many copies have to be built on nodes that lack them.
    pub copies_to_build: usize,
    /// How many partitions get another active.
    pub actives_to_move: usize,
    /// Replaces the map's policy.
    #[serde(default)]
    pub policy: Option<Policy>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Refused(#[from] CommandError),
    #[error("{0} moves are still under way; wait for them, or cancel them")]
    Busy(usize),
    #[error("node {0} is not up; start it, or remove it")]
    NotUp(NodeId),
    #[error("that would leave {left} nodes for {copies} copies of each partition; add nodes first")]
    TooFewNodes { left: usize, copies: usize },
    #[error("{asked} partitions cannot move to nodes that hold no copy of them; {possible} can")]
    CannotShuffle { asked: usize, possible: usize },
    #[error(
        "node {0} was removed, and its id and key are refused for good; `init --add` writes a new node"
    )]
    Removed(NodeId),
    #[error("a partition has 3 or 5 copies, not {0}")]
    CopyCount(usize),
    #[error("no node is in rack {0:?}; a node's rack is in its config")]
    UnknownRack(String),
    #[error("rack {0:?} is named twice")]
    RepeatedRack(String),
}

/// As [`plan_rebalance_within`], if no node declines a copy.
pub fn plan_rebalance(map: &Map, request: &Rebalance) -> Result<Plan, PlanError> {
    plan_rebalance_within(map, Room::for_moves(map), request)
}

/// Works out the moves for an operator's request. Nothing changes until the plan is proposed.
pub fn plan_rebalance_within(
    map: &Map,
    room: Room,
    request: &Rebalance,
) -> Result<Plan, PlanError> {
    if !map.is_bootstrapped() {
        return Err(CommandError::NotBootstrapped.into());
    }
    let is_emptying = map.members().any(|it| !it.is_staying() && map.uses(it.info.id));
    let wants_nodes = is_emptying || map.partitions().any(|(id, it)| !room.fits_move(id, it));
    match (map.move_counts().remaining(), request) {
        (0, Rebalance::EvenOut { add, remove }) => plan_even_out(map, room, add, remove),
        // The earlier moves may be waiting for the room that these nodes bring, or for a dead node.
        (_, Rebalance::EvenOut { add, remove })
            if (wants_nodes && !add.is_empty()) || remove.iter().any(|&it| !map.is_alive(it)) =>
        {
            plan_even_out(map, room, add, remove)
        }
        (0, Rebalance::Shuffle(count)) => {
            check_all_are_up(map, |_| false)?;
            let mut draft =
                Draft::new(destinations(map), map.policy(), map.members(), Member::is_staying);
            shuffle::shuffle(&mut draft, *count)?;
            Ok(plan_for(map, draft.into_placements()))
        }
        // A lost rack's rebuild may wait for good, and the application may have left that rack.
        // With fewer copies, the rebuild may need no room. More would take what it waits for.
        (remaining, Rebalance::SetPolicy { copies, preferred_racks })
            if remaining == 0
                || (wants_nodes && copies.is_none_or(|it| it <= map.policy().copies)) =>
        {
            plan_policy(map, room, changed_policy(map, *copies, preferred_racks.as_deref())?)
        }
        (remaining, _) => Err(PlanError::Busy(remaining)),
    }
}

fn changed_policy(
    map: &Map,
    copies: Option<usize>,
    racks: Option<&[String]>,
) -> Result<Policy, PlanError> {
    if let Some(count) = copies.filter(|count| !COPY_COUNTS.contains(count)) {
        return Err(PlanError::CopyCount(count));
    }
    let mut named = BTreeSet::new();
    for rack in racks.unwrap_or_default() {
        if !map.members().any(|member| member.info.rack.as_ref() == Some(rack)) {
            return Err(PlanError::UnknownRack(rack.clone()));
        } else if !named.insert(rack) {
            return Err(PlanError::RepeatedRack(rack.clone()));
        }
    }
    Ok(Policy {
        copies: copies.unwrap_or(map.policy().copies),
        preferred_racks: racks.unwrap_or(&map.policy().preferred_racks).to_vec(),
    })
}

fn plan_policy(map: &Map, room: Room, policy: Policy) -> Result<Plan, PlanError> {
    let (copies, left) = (policy.copies, map.members().filter(|it| it.is_staying()).count());
    let changes_copies = copies != map.policy().copies;
    if left == 0 || (changes_copies && left < copies) {
        return Err(PlanError::TooFewNodes { left, copies });
    }
    let mut draft =
        Draft::new(destinations(map), &policy, map.members(), Member::is_staying).within(room);
    let placements = match check_all_are_up(map, |_| false) {
        Ok(()) => {
            even_out::adapt_to_policy(&mut draft);
            even_out::even_out(draft)
        }
        Err(error) if changes_copies => return Err(error),
        // The application may have left a site because it is down. Actives can follow it at once.
        Err(_) => {
            even_out::pass_homes_along(&mut draft);
            draft.into_placements()
        }
    };
    Ok(Plan { policy: Some(policy), ..plan_for(map, placements) })
}

fn plan_even_out(
    map: &Map,
    room: Room,
    add: &[NodeInfo],
    remove: &[NodeId],
) -> Result<Plan, PlanError> {
    if let Some(&unknown) = remove.iter().find(|&&node| map.member(node).is_none()) {
        return Err(CommandError::UnknownNode(unknown).into());
    }
    check_all_are_up(map, |node| remove.contains(&node) || add.iter().any(|new| new.id == node))?;
    let is_new = |info: &&NodeInfo| map.member(info.id).is_none_or(|known| known.info != **info);
    let added: Vec<NodeInfo> = add.iter().filter(is_new).cloned().collect();
    let members = map.members_with(&added)?;
    let stays = |member: &Member| member.is_staying() && !remove.contains(&member.info.id);
    let left = members.values().filter(|member| stays(member)).count();
    let wanted = map.policy().copies;
    // A node that never had a copy may go again, unless it is to replace one.
    let none_leaves = map.members().all(|member| !member.removing);
    let is_spare = |it: &Member| it.is_new && none_leaves && remove.contains(&it.info.id);
    let copies = map.members().filter(|it| !it.removing && !is_spare(it)).count().clamp(1, wanted);
    if left < copies {
        return Err(PlanError::TooFewNodes { left, copies });
    }
    // With so few nodes none can take a spare's place, and a copy that reached it could not leave.
    let is_withdrawn = |&node: &NodeId| left < wanted && map.member(node).is_some_and(is_spare);
    let layout = map.partitions().map(|(_, partition)| {
        let to = partition.destination();
        if to.copies.iter().any(is_withdrawn) { partition.placement() } else { to }
    });
    let draft = Draft::new(layout, map.policy(), members.values(), stays).within(room);
    let placements = even_out::even_out(draft);
    Ok(Plan { added, removed: remove.to_vec(), evens_out: true, ..plan_for(map, placements) })
}

fn check_all_are_up(map: &Map, is_exempt: impl Fn(NodeId) -> bool) -> Result<(), PlanError> {
    map.members()
        .filter(|member| member.is_staying() && !is_exempt(member.info.id))
        .find(|member| member.state != MemberState::Up)
        .map_or(Ok(()), |member| Err(PlanError::NotUp(member.info.id)))
}

/// Gives a node that was lost its share back. Nobody asked for that, so it waits for no room.
pub(crate) fn plan_share(map: &Map, room: Room) -> Option<Plan> {
    if map.move_counts().remaining() > 0 {
        return None;
    }
    let draft =
        Draft::new(destinations(map), map.policy(), map.members(), Member::is_staying).within(room);
    // Every member may be lost or leaving.
    draft.receivers().next()?;
    Some(Plan { evens_out: true, ..plan_for(map, even_out::even_out(draft)) })
}

fn destinations(map: &Map) -> impl Iterator<Item = Placement> {
    map.partitions().map(|(_, partition)| partition.destination())
}

/// The moves that rebuild the copies of lost or leaving nodes, and any that are missing or declined.
/// They also drop those that a cancelled change of policy has left over.
///
/// When a lost node has returned and caught up, the moves that would still take copies off it are
/// withdrawn. They may be waiting for room that no other node has, and its share is planned only
/// after them. A mere start is not enough, or a crash loop would undo the rebuild each time round.
pub(crate) fn plan_repair(
    map: &Map,
    room: impl FnOnce() -> Room,
    is_catching_up: impl Fn(NodeId) -> bool,
    is_any_declined: bool,
) -> Option<Plan> {
    let wanted = map.policy().copies.min(map.members().count())..=map.policy().copies;
    let is_whole = map.partitions().all(|(_, it)| wanted.contains(&it.assignment.copies.len()));
    if is_whole && !is_any_declined && !map.is_share_owed() && map.members().all(Member::is_staying)
    {
        return None;
    }
    let layout = map.partitions().map(|(_, partition)| {
        let (from, to) = (partition.placement(), partition.destination());
        let stays =
            |node| map.member(node).is_some_and(Member::is_staying) && !is_catching_up(node);
        let is_needless = from.copies.iter().any(|&node| stays(node) && !to.copies.contains(&node));
        if map.is_share_owed() && is_needless && !partition.is_joint() { from } else { to }
    });
    let room = room();
    let mut draft =
        Draft::new(layout, map.policy(), map.members(), Member::is_staying).within(room.clone());
    draft.avoid(|node| map.member(node).is_none_or(|member| member.state != MemberState::Up));
    for (id, partition) in map.partitions().filter(|(_, partition)| !partition.is_joint()) {
        draft.replace_leavers(id.into(), partition.last_active);
        // A move that only adds copies can do without one. Any other must wait, to lose none.
        let (copies, to) = (&partition.assignment.copies, partition.destination().copies);
        let is_gone_target = |node| {
            copies.iter().all(|copy| to.contains(copy))
                && !copies.contains(&node)
                && map.member(node).is_some_and(|it| !it.is_staying())
        };
        draft.drop_copies(id.into(), |node| map.was_given_up(node) || is_gone_target(node));
    }
    draft.avoid_unknown_room();
    for (id, partition) in map.partitions().filter(|(_, partition)| !partition.is_joint()) {
        redirect_repair(map, &room, &mut draft, id, partition);
    }
    Some(plan_for(map, draft.into_placements())).filter(|plan| !plan.moves.is_empty())
}

/// Takes a repair from a node that has no room for it to one that has. Nothing else changes its
/// target, so plans cannot go round in circles.
fn redirect_repair(
    map: &Map,
    room: &Room,
    draft: &mut Draft,
    id: PartitionId,
    partition: &Partition,
) {
    let places = draft.team(id.into()).len();
    if let Some(repair) = repair_of(map, room, id, places).filter(|_| partition.active().is_some())
    {
        // A copy that shares a rack is better than none, but not than one that is still there.
        (0..places).for_each(|index| draft.find_room(id.into(), index, repair == Repair::Replace));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Repair {
    /// A copy is missing.
    Restore,
    /// A copy is on a node that is leaving, or that declines it.
    Replace,
}

/// Why a partition that should have `wanted` copies cannot stay as it is.
fn repair_of(map: &Map, room: &Room, id: PartitionId, wanted: usize) -> Option<Repair> {
    let copies = &map.assignment(id)?.copies;
    let leaves = |node| map.member(node).is_none_or(|it| !it.is_staying());
    if copies.len() < wanted || copies.iter().any(|&node| leaves(node) && !map.is_alive(node)) {
        return Some(Repair::Restore);
    }
    copies.iter().any(|&node| leaves(node) || room.is_declined(id, node)).then_some(Repair::Replace)
}

/// Drops the queued moves that do not fit, unless they are repairs.
pub(crate) fn plan_withdrawals(map: &Map, room: &Room) -> Option<Plan> {
    let layout = map.partitions().map(|(id, partition)| {
        let to = partition.destination();
        let goes_on = partition.is_moving()
            || room.fits_move(id, partition)
            || repair_of(map, room, id, to.copies.len()).is_some();
        if goes_on { to } else { partition.placement() }
    });
    Some(plan_for(map, layout.collect())).filter(|plan| !plan.moves.is_empty())
}

fn plan_for(map: &Map, placements: Vec<Placement>) -> Plan {
    let mut plan = Plan { replaces: map.plan_id(), ..Plan::default() };
    for ((id, partition), to) in map.partitions().zip(placements) {
        let from = partition.destination();
        if from.home != to.home || !same_nodes(&from.copies, &to.copies) {
            plan.actives_to_move += usize::from(from.home != to.home);
            plan.copies_to_build += to.copies.iter().filter(|n| !from.copies.contains(n)).count();
            plan.moves.push((id, to));
        }
    }
    plan
}
