//! Evens out actives and replicas with few moves.

use std::cmp::Reverse;

use super::draft::{Draft, DraftNode, Slot, runs};
use super::ring_layout;
use crate::{Member, NodeInfo, Placement, Policy};

/// A layout whose nodes would average too many peers is given up, if a fresh one has few.
pub(super) fn even_out(draft: Draft) -> Vec<Placement> {
    let draft = improve(draft);
    if draft.has_few_peers() {
        return draft.into_placements();
    }
    let staying: Vec<_> = draft.receivers().map(|slot| draft.nodes[slot].info.clone()).collect();
    let fresh = fresh_draft(&staying, draft.partition_count(), draft.policy());
    if fresh.has_few_peers() { fresh } else { draft }.into_placements()
}

/// The layout of a new cluster. A rebalance finds nothing to move in it.
///
/// `copies` is from 3 to 5. A cluster with fewer nodes has a copy on each.
pub fn first_layout(nodes: &[NodeInfo], partitions: usize, copies: usize) -> Vec<Placement> {
    fresh_draft(nodes, partitions, &Policy::with_copies(copies)).into_placements()
}

/// A ring has few peers, but with racks of unequal size it is far from even. It has three
/// copies, and `improve` adds any others.
fn fresh_draft(nodes: &[NodeInfo], partitions: usize, policy: &Policy) -> Draft {
    let mut members: Vec<Member> = nodes.iter().cloned().map(Member::new).collect();
    members.sort_by_key(|member| member.info.id);
    let draft = |layout| Draft::new(layout, policy, members.iter(), |_| true);
    let ring = ring_layout(&Vec::from_iter(members.iter().map(|it| &it.info)), partitions);
    let mut layout = improve(draft(ring).blank()).into_placements();
    loop {
        let better = improve(draft(layout.clone())).into_placements();
        if better == layout {
            return draft(layout);
        }
        layout = better;
    }
}

/// Meets a new policy with the copies that exist, as far as it can, so that few have to be built.
pub(super) fn adapt_to_policy(draft: &mut Draft) {
    pass_homes_along(draft);
    for partition in 0..draft.partition_count() {
        draft.replace_leavers(partition, None);
        separate_racks(draft, partition, |draft, slot| draft.fits(partition, slot));
    }
    pass_homes_along(draft);
}

fn improve(mut draft: Draft) -> Draft {
    let has_leaver = |it| draft.team(it).iter().any(|&slot| !draft.nodes[slot].stays);
    let have_leavers = Vec::from_iter((0..draft.partition_count()).map(has_leaver));
    even_out_homes(&mut draft);
    for (partition, had_leaver) in have_leavers.into_iter().enumerate() {
        draft.replace_leavers(partition, None);
        (0..draft.team(partition).len()).for_each(|index| draft.find_room(partition, index, true));
        separate_racks(&mut draft, partition, |draft, slot| draft.fits(partition, slot));
        // A new home may have taken the leaver's place from another rack. Better to wait for room.
        separate_racks(&mut draft, partition, |_, _| had_leaver);
    }
    even_out_replicas(&mut draft);
    pass_homes_along(&mut draft);
    draft
}

fn even_out_homes(draft: &mut Draft) {
    let quotas = home_quotas(draft);
    let mut surplus: Vec<usize> = Vec::new();
    for (slot, node) in draft.nodes.iter().enumerate() {
        // Giving away the shortest runs, and else the end of one, keeps slot maps small.
        let at_home = draft.partitions_at_home(slot);
        let mut runs = runs(&at_home);
        runs.sort_by_key(|run| run.len());
        let spare = runs.into_iter().flat_map(|run| run.iter().rev());
        surplus.extend(spare.take(node.homes.saturating_sub(quotas[slot])));
    }
    surplus.sort_unstable();
    for partition in surplus {
        let neighbour = partition.checked_sub(1).map(|before| draft.team(before)[0]);
        let receiver = (neighbour.into_iter())
            .chain(draft.team(partition).iter().copied())
            .chain(draft.receivers())
            .filter(|&slot| draft.fits(partition, slot))
            .filter(|&slot| draft.nodes[slot].homes < quotas[slot])
            .filter_map(|slot| Some((slot, place_for(draft, partition, slot)?)))
            .find(|&(slot, place)| draft.keeps_peers_few(partition, place, slot));
        if let Some((receiver, place)) = receiver {
            draft.put(partition, place, receiver);
            draft.promote(partition, place);
        } else if let [home, first_replica, ..] = draft.team(partition)[..]
            && !draft.nodes[home].stays
            && draft.nodes[first_replica].receives
        {
            draft.promote(partition, 1);
        }
    }
}

/// Equal shares for the nodes of the best tier. What is left over goes to those that have the most.
fn home_quotas(draft: &Draft) -> Vec<usize> {
    let mut receivers: Vec<Slot> = draft.receivers().collect();
    let best_tier = receivers.iter().map(|&slot| draft.nodes[slot].tier).min();
    receivers.retain(|&slot| Some(draft.nodes[slot].tier) == best_tier);
    receivers.sort_by_key(|&slot| Reverse(draft.nodes[slot].homes));
    let mut quotas = vec![0; draft.nodes.len()];
    for (rank, &slot) in receivers.iter().enumerate() {
        quotas[slot] = (draft.partition_count() + receivers.len() - 1 - rank) / receivers.len();
    }
    quotas
}

/// The place in a partition's team that its next home should take.
fn place_for(draft: &Draft, partition: usize, receiver: Slot) -> Option<usize> {
    let team = draft.team(partition);
    (0..team.len()).min_by_key(|&index| {
        let cost = draft.rack_cost(partition, index, receiver);
        (team[index] != receiver, draft.nodes[team[index]].stays, cost)
    })
}

/// Settles what the bound on peers left uneven, by trading places with replicas, which copies
/// nothing. Small differences stay, because each trade adds a range to the clients' slot maps.
pub(super) fn pass_homes_along(draft: &mut Draft) {
    (0..draft.partition_count()).for_each(|partition| draft.promote_preferred(partition));
    let mut gap = draft.partition_count() / draft.nodes.len();
    let tolerated = draft.tolerated_gap(gap);
    while gap > tolerated {
        let mut moved = false;
        for start in 0..draft.partition_count() {
            let team = draft.team(start);
            let homes = |slot: &Slot| draft.nodes[*slot].homes;
            let may_lead = |it: &DraftNode| it.receives && it.tier <= draft.nodes[team[0]].tier;
            let replicas = team[1..].iter().copied().filter(|&slot| may_lead(&draft.nodes[slot]));
            if let Some(to) = replicas.min_by_key(homes)
                && homes(&to) + gap <= homes(&team[0])
            {
                pass_run(draft, start, (homes(&team[0]) - homes(&to)) / 2, to);
                moved = true;
            }
        }
        if !moved {
            gap = gap * 3 / 4;
        }
    }
}

/// Makes `to` the home of up to `length` partitions of the run at `start`, while it has their copies.
fn pass_run(draft: &mut Draft, start: usize, length: usize, to: Slot) {
    let from = draft.team(start)[0];
    for partition in (start..draft.partition_count()).take(length) {
        match draft.team(partition).iter().position(|&slot| slot == to) {
            Some(index) if draft.team(partition)[0] == from => draft.promote(partition, index),
            _ => return,
        }
    }
}

fn separate_racks(draft: &mut Draft, partition: usize, allows: impl Fn(&Draft, Slot) -> bool) {
    for index in 1..draft.team(partition).len() {
        let cost = draft.rack_cost(partition, index, draft.team(partition)[index]);
        let is_better =
            |slot| draft.rack_cost(partition, index, slot) < cost && allows(draft, slot);
        if cost > 0
            && let Some(node) = draft.best_for(partition, index, is_better)
        {
            draft.put(partition, index, node);
        }
    }
}

/// Moves replicas from nodes over their share to nodes under it, first those that do the most to
/// even out their home's spread. The last passes settle what racks and rounding left.
fn even_out_replicas(draft: &mut Draft) {
    let share = draft.fair_share_of_copies();
    let mut gain = share;
    while gain > 0 {
        gain = gain * 3 / 4;
        move_replicas(draft, share, |draft, home, from, to| {
            let spread = &draft.nodes[home].replicas_on;
            draft.nodes[to].copies < share && spread[from] > spread[to] + gain
        });
    }
    move_replicas(draft, share, |draft, _, _, to| draft.nodes[to].copies < share);
    while move_replicas(draft, 0, |_, _, _, _| true) {}
}

/// One pass over the replicas on nodes with at least `least` copies. Says whether any moved.
fn move_replicas(
    draft: &mut Draft,
    least: usize,
    allows: impl Fn(&Draft, Slot, Slot, Slot) -> bool,
) -> bool {
    let tolerated = draft.tolerated_gap(draft.fair_share_of_copies());
    let mut moved = false;
    for partition in 0..draft.partition_count() {
        for index in 1..draft.team(partition).len() {
            let (home, from) = (draft.team(partition)[0], draft.team(partition)[index]);
            let helps = |to: Slot| {
                draft.nodes[to].copies + tolerated < draft.nodes[from].copies
                    && allows(draft, home, from, to)
                    && draft.fits(partition, to)
                    && draft.keeps_peers_few(partition, index, to)
                    && draft.rack_cost(partition, index, to)
                        <= draft.rack_cost(partition, index, from)
            };
            if draft.nodes[from].copies >= least
                && let Some(to) = draft.best_for(partition, index, helps)
            {
                draft.put(partition, index, to);
                moved = true;
            }
        }
    }
    moved
}
