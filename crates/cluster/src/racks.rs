//! Which racks the cluster could not lose, and why.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fmt;

use braidstream_replication::NodeId;
use serde::Serialize;

use crate::partition::is_majority;
use crate::{COPIES, Command, CommandError, Map, NodeInfo, Room, Tolerance, voters};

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
    /// These racks lack the memory for the copies that would help. Only the Raft leader knows them.
    pub full_racks: Vec<String>,
    /// How many each partition should have.
    #[serde(skip)]
    pub copies: usize,
}

pub fn rack_risks(map: &Map, voters: &[NodeId]) -> Vec<RackRisk> {
    let ids = Vec::from_iter(map.counted().map(|member| member.info.id));
    let racks = Vec::from_iter(map.members().filter(|it| it.is_staying()).map(|it| &it.info.rack));
    let named: BTreeSet<&String> = racks.iter().copied().flatten().collect();
    let (copies, per_rack) = (map.policy().copies, map.policy().copies_per_rack());
    let nodes_in = |rack| racks.iter().filter(|it| it.as_ref() == rack).count();
    let places: usize = named.iter().map(|&rack| nodes_in(Some(rack)).min(per_rack)).sum();
    let too_few_racks = places + nodes_in(None) < copies;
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
            full_racks: Vec::new(),
            copies,
        }
    };
    named
        .iter()
        .map(risk_of)
        .filter(|it| it.partitions > 0 || it.has_voters || it.has_members)
        .collect()
}

/// The racks that should take a copy from a rack that has too many, unless any such copy fits.
pub(crate) fn full_racks(map: &Map, room: impl FnOnce() -> Room) -> Vec<String> {
    let room = LazyCell::new(room);
    let (mut full, per_rack) = (BTreeSet::new(), map.policy().copies_per_rack());
    for (id, partition) in map.partitions() {
        let holders = partition.assignment.copies.iter().filter_map(|&node| map.member(node));
        let in_rack_of = |node: &NodeInfo| {
            holders
                .clone()
                .filter(|it| it.info.id == node.id || it.info.shares_rack_with(node))
                .count()
        };
        if holders.clone().any(|it| in_rack_of(&it.info) > per_rack) {
            for member in
                map.members().filter(|it| it.is_staying() && in_rack_of(&it.info) < per_rack)
            {
                if room.fits(id, member.info.id) {
                    return Vec::new();
                }
                full.extend(&member.info.rack);
            }
        }
    }
    full.into_iter().cloned().collect()
}

/// What a cluster could and could not lose, with all its nodes up and its placement at its best.
pub struct Forecast {
    pub tolerance: Option<Tolerance>,
    pub rack_risks: Vec<RackRisk>,
}

pub fn forecast(
    nodes: Vec<NodeInfo>,
    partitions: u32,
    copies: usize,
) -> Result<Forecast, CommandError> {
    let mut map = Map::default();
    map.apply(&Command::found_with_copies(nodes, partitions, copies))?;
    let voters = Vec::from_iter(voters(&map, &BTreeSet::new()));
    let tolerance = Tolerance::of(&map, &voters, |_| true);
    Ok(Forecast { tolerance, rack_risks: rack_risks(&map, &voters) })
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
        let add_memory = format!(
            "add a node or memory to rack {}, then run `braidstream rebalance`",
            self.full_racks.join(" and to rack ")
        );
        let remedy = match self {
            Self { too_few_racks: true, copies: COPIES, .. } => "that takes nodes in three racks",
            Self { too_few_racks: true, .. } => "that takes five nodes, at most two to a rack",
            Self { has_members: true, .. } => "add nodes to the other racks",
            Self { partitions: 1.., full_racks, .. } if !full_racks.is_empty() => &add_memory,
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
