//! The layout from which a new cluster's is made.
//!
//! Stored Raft logs are replayed through this, in `Command::Bootstrap`, so it must never change.

use std::collections::BTreeMap;

use braidstream_replication::NodeList;

use crate::{NodeInfo, Placement};

/// Nodes share partitions only with those this near on the ring, which gives each 8 peers.
const REACH: usize = 4;
const TEAM_SIZE: usize = 3;

/// Gives each node one run of actives, cut into blocks whose replicas go to its ring neighbours.
pub(crate) fn ring_layout(nodes: &[&NodeInfo], partitions: usize) -> Vec<Placement> {
    let ring = alternate_racks(nodes);
    let mut layout = Vec::with_capacity(partitions);
    for (place, node) in ring.iter().enumerate() {
        let run = ((place + 1) * partitions).div_ceil(ring.len()) - layout.len();
        let teams = teams_of(&ring, place);
        for index in 0..run {
            let copies = teams[index * teams.len() / run].clone();
            layout.push(Placement { home: node.id, copies });
        }
    }
    layout
}

/// Orders the nodes so that each rack's are evenly spaced.
fn alternate_racks<'a>(nodes: &[&'a NodeInfo]) -> Vec<&'a NodeInfo> {
    let mut racks: BTreeMap<Option<&String>, Vec<&NodeInfo>> = BTreeMap::new();
    for node in nodes {
        racks.entry(node.rack.as_ref()).or_default().push(node);
    }
    let mut spaced: Vec<(f64, &NodeInfo)> = Vec::new();
    for rack in racks.values() {
        let spot = |index: usize| (index as f64 + 0.5) / rack.len() as f64;
        spaced.extend(rack.iter().enumerate().map(|(index, node)| (spot(index), *node)));
    }
    spaced.sort_by(|a, b| a.0.total_cmp(&b.0));
    spaced.into_iter().map(|(_, node)| node).collect()
}

/// The sets of copies that the node at `place` leads. Each peer is the first replica of one set,
/// and so first in line for that block in a failover.
fn teams_of(ring: &[&NodeInfo], place: usize) -> Vec<NodeList> {
    let size = ring.len();
    if size < TEAM_SIZE {
        return vec![(0..size).map(|offset| ring[(place + offset) % size].id).collect()];
    }
    let at = |offset: usize| ring[(place + offset) % size];
    let is_far = |a: usize, b: usize| a.abs_diff(b).min(size - a.abs_diff(b)) > REACH;
    let clashes = |a: usize, b: usize| usize::from(at(a).shares_rack_with(at(b)));
    // Racks come before the number of peers.
    let cost = |a, b| {
        let far = is_far(0, a) || is_far(0, b) || is_far(a, b);
        (clashes(0, a) + clashes(0, b) + clashes(a, b), far)
    };
    let pairs = || (1..size).flat_map(|a| (1..size).map(move |b| (a, b))).filter(|(a, b)| a != b);
    let least = pairs().map(|(a, b)| cost(a, b)).min();
    let best: Vec<(usize, usize)> = pairs().filter(|&(a, b)| Some(cost(a, b)) == least).collect();

    let mut uses_as_second = vec![0; size];
    let mut teams = Vec::new();
    for first in 1..size {
        let seconds = best.iter().filter(|(a, _)| *a == first).map(|&(_, b)| b);
        if let Some(second) =
            seconds.min_by_key(|&b| (uses_as_second[b], (b + size - first) % size))
        {
            uses_as_second[second] += 1;
            teams.push([0, first, second].map(|offset| at(offset).id).into_iter().collect());
        }
    }
    teams
}
