//! Works out how many nodes a cluster could lose now, or whether a whole rack, and still take writes in
//! every partition.

use std::collections::BTreeSet;
use std::fmt;

use braidstream_replication::NodeId;
use serde::Serialize;

use crate::Map;
use crate::partition::{is_majority, majority_of};

/// `Display` says it in one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Tolerance {
    /// Any this many nodes may fail at once.
    pub nodes: usize,
    /// Any one rack may fail, in place of those nodes.
    pub any_rack: bool,
}

impl Tolerance {
    /// Every partition's copies, the Raft voters and the members (T2) must each keep a majority.
    /// `None` if one of them has none even now.
    pub fn of(map: &Map, voters: &[NodeId], is_up: impl Fn(NodeId) -> bool) -> Option<Self> {
        let up = Vec::from_iter(map.members().map(|it| &it.info).filter(|it| is_up(it.id)));
        let racks = BTreeSet::from_iter(up.iter().filter_map(|it| it.rack.as_ref()));
        let can_lose = |&rack: &&String| {
            let others = up.iter().filter(|it| it.rack.as_ref() != Some(rack));
            spare_nodes(map, voters, &others.map(|it| it.id).collect()).is_some()
        };
        Some(Self {
            nodes: spare_nodes(map, voters, &up.iter().map(|it| it.id).collect())?,
            any_rack: !racks.is_empty() && racks.iter().all(can_lose),
        })
    }
}

/// How many partitions would have most, some or none of their copies on some surviving nodes.
#[derive(Default)]
pub struct CopiesLeft {
    pub with_majority: usize,
    pub with_minority: usize,
    pub with_no_copy: usize,
}

impl CopiesLeft {
    pub fn of(map: &Map, has_data: impl Fn(NodeId) -> bool) -> Self {
        let mut left = Self::default();
        for (_, partition) in map.partitions() {
            if is_majority(&partition.assignment.copies, &has_data) {
                left.with_majority += 1;
            } else if partition.all_copies().into_iter().any(&has_data) {
                left.with_minority += 1;
            } else {
                left.with_no_copy += 1;
            }
        }
        left
    }
}

/// By how many the nodes that are `up` exceed the narrowest majority.
fn spare_nodes(map: &Map, voters: &[NodeId], up: &BTreeSet<NodeId>) -> Option<usize> {
    let spare = |group: &[NodeId], excluded: &[NodeId]| {
        let working = group.iter().filter(|node| up.contains(node) && !excluded.contains(node));
        working.count().checked_sub(majority_of(group))
    };
    let members = Vec::from_iter(map.counted().map(|member| member.info.id));
    (map.partitions().map(|(_, it)| spare(&it.assignment.copies, &it.assignment.excluded)))
        .chain([spare(voters, &[]), spare(&members, &[])])
        .min()?
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rack = if self.any_rack { ", or of any one rack" } else { "" };
        match self.nodes {
            0 => write!(f, "the loss of one node can stop writes"),
            1 => write!(f, "survives the loss of any one node{rack}"),
            nodes => write!(f, "survives the loss of any {nodes} nodes at once{rack}"),
        }
    }
}
