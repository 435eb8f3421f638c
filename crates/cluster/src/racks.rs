//! Which racks the cluster could not lose, and why.

use std::collections::BTreeSet;
use std::fmt;

use braidstream_replication::NodeId;
use serde::Serialize;

use crate::partition::is_majority;
use crate::{COPIES, Command, CommandError, Map, NodeInfo, voters};

/// A rack whose loss would stop writes. `Display` says why, and what would help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RackRisk {
    pub rack: String,
    /// How many partitions would be left without a majority of their copies.
    pub partitions: usize,
    /// The other racks have no majority of the Raft voters, so nothing could fail over.
    pub has_voters: bool,
    /// They have no majority of the members, whose clocks must vouch for a hold (T2).
    pub has_members: bool,
    /// No placement would help. A node that names no rack counts as one of its own.
    pub too_few_racks: bool,
}

pub fn rack_risks(map: &Map, voters: &[NodeId]) -> Vec<RackRisk> {
    let ids = Vec::from_iter(map.counted().map(|member| member.info.id));
    let racks = Vec::from_iter(map.members().filter(|it| it.is_staying()).map(|it| &it.info.rack));
    let named: BTreeSet<&String> = racks.iter().copied().flatten().collect();
    let too_few_racks = named.len() + racks.iter().filter(|rack| rack.is_none()).count() < COPIES;
    let risk_of = |&rack: &&String| {
        let is_elsewhere =
            |node| map.member(node).is_none_or(|it| it.info.rack.as_ref() != Some(rack));
        let would_stop = |nodes: &[NodeId]| !nodes.is_empty() && !is_majority(nodes, is_elsewhere);
        RackRisk {
            rack: rack.clone(),
            partitions: map
                .partitions()
                .filter(|(_, it)| would_stop(&it.assignment.copies))
                .count(),
            has_voters: would_stop(voters),
            has_members: would_stop(&ids),
            too_few_racks,
        }
    };
    named
        .iter()
        .map(risk_of)
        .filter(|it| it.partitions > 0 || it.has_voters || it.has_members)
        .collect()
}

/// The risks that a cluster of these nodes would have, with its placement at its best.
pub fn foresee_rack_risks(
    nodes: Vec<NodeInfo>,
    partitions: u32,
) -> Result<Vec<RackRisk>, CommandError> {
    if nodes.iter().all(|node| node.rack.is_none()) {
        return Ok(Vec::new());
    }
    let mut map = Map::default();
    map.apply(&Command::found(nodes, partitions))?;
    Ok(rack_risks(&map, &Vec::from_iter(voters(&map, &BTreeSet::new()))))
}

impl RackRisk {
    /// The Raft leader is about to spread the voters.
    pub fn is_passing(&self) -> bool {
        self.has_voters && !self.too_few_racks
    }
}

impl fmt::Display for RackRisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let copies = format!("the copies of {} partitions", self.partitions);
        let causes = [
            (self.partitions > 0, copies.as_str()),
            (self.has_voters, "the Raft voters"),
            (self.has_members, "the clocks that holds need"),
        ];
        let causes: Vec<&str> = causes.iter().filter(|it| it.0).map(|it| it.1).collect();
        let remedy = match self {
            Self { too_few_racks: true, .. } => "that takes nodes in three racks",
            Self { has_members: true, .. } => "add nodes to the other racks",
            Self { partitions: 1.., .. } => "`braidstream rebalance` mends that",
            _ => "the voters are spread once a node of each rack is up",
        };
        write!(
            f,
            "losing rack {} would stop writes: the rest have no majority of {}; {remedy}",
            self.rack,
            causes.join(", nor of ")
        )
    }
}
