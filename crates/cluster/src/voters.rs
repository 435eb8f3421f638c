//! Which nodes vote in the Raft group.

use std::collections::BTreeSet;

use braidstream_replication::NodeId;

use crate::{Map, Member, MemberState};

pub const MAX_VOTERS: usize = 5;
/// The smallest group that outlasts a voter.
const MIN_VOTERS: usize = 3;

/// The nodes that should be Raft voters, given those that are (none, for a new cluster).
///
/// They are spread over the racks. They are fewer than five if only that keeps each rack in the
/// minority, but not fewer than a partition's copies, so that they outlast as many deaths.
///
/// Only members that [count](Map::counts) become voters. A lost voter stays one until a live node
/// can replace it. A node that is being removed makes up the number, while it has copies.
pub fn voters(map: &Map, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    voters_without(map, current, &BTreeSet::new())
}

/// The same, if the `unfit` nodes cannot be voters.
pub fn voters_without(
    map: &Map,
    current: &BTreeSet<NodeId>,
    unfit: &BTreeSet<NodeId>,
) -> BTreeSet<NodeId> {
    let is_voter = |member: &Member| current.contains(&member.info.id);
    // The survivors of a lost site may all be new, and someone has to give them their copies.
    let may_vote = |member: &Member| map.counts(member.info.id) || map.counted().next().is_none();
    let may_start =
        |it: &Member| may_vote(it) && (current.is_empty() || it.state == MemberState::Up);
    let (mut leaving, mut candidates): (Vec<&Member>, Vec<_>) = (map.members())
        .filter(|it| !unfit.contains(&it.info.id) && (is_voter(it) || may_start(it)))
        .partition(|it| it.removing);
    let copies = map.policy().copies;
    let vacancies = copies.saturating_sub(candidates.len());
    let can_stay = |it: &&Member| it.state.is_alive() && map.uses(it.info.id);
    leaving.sort_by_key(|it| !is_voter(it));
    candidates.extend(leaving.into_iter().filter(can_stay).take(vacancies));
    // While a voter is dead, dropping a live one could leave no majority.
    let may_spread = candidates.iter().all(|it| !is_voter(it) || it.state.is_alive());
    let mut chosen: Vec<&Member> = Vec::new();
    while chosen.len() < MAX_VOTERS {
        let next = candidates.iter().enumerate().min_by_key(|(_, it)| {
            let is_lost = it.state == MemberState::Lost;
            (is_lost, !may_spread && !is_voter(it), in_rack_of(it, &chosen), !is_voter(it))
        });
        let Some((index, _)) = next else { break };
        chosen.push(candidates.remove(index));
    }
    let outlasts_any_rack =
        |group: &[&Member]| group.iter().all(|it| in_rack_of(it, group) * 2 < group.len());
    let fewest = if chosen.len() >= copies { copies } else { MIN_VOTERS };
    let safe_size = (fewest..=chosen.len()).rfind(|&size| outlasts_any_rack(&chosen[..size]));
    chosen.truncate(safe_size.filter(|_| may_spread).unwrap_or(MAX_VOTERS));
    chosen.iter().map(|member| member.info.id).collect()
}

/// The nodes that are about to join `current`, if that outlasts fewer deaths than the copies do.
pub fn awaited_voters(map: &Map, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let is_too_small = (1..map.policy().copies).contains(&current.len());
    if is_too_small { &voters(map, current) - current } else { BTreeSet::new() }
}

fn in_rack_of(member: &Member, group: &[&Member]) -> usize {
    group.iter().filter(|other| other.info.shares_rack_with(&member.info)).count()
}
