//! The cluster map as clients and the log are told it.

use braidstream_cluster::Map;
use braidstream_replication::NodeId;
use braidstream_seats::port::{Member, Placement, Topology};

pub fn topology(map: &Map, myself: NodeId) -> Topology {
    let members = map.members().filter_map(|member| {
        let (host, port) = member.info.client_address.rsplit_once(':')?;
        Some(Member {
            id: member.info.id,
            host: host.trim_matches(['[', ']']).to_owned(),
            port: port.parse().ok()?,
            alive: member.state.is_alive(),
        })
    });
    let placements = map.partitions().map(|(_, partition)| {
        let active = partition.active();
        let replicas = partition.assignment.copies.iter().copied();
        Placement { active, replicas: replicas.filter(|&node| Some(node) != active).collect() }
    });
    let (members, placements) = (members.collect(), placements.collect());
    Topology { myself, version: map.version(), members, placements }
}

pub fn log_member_changes(map: &Map, older: &Map) {
    for member in map.members().filter(|member| older.member(member.info.id) != Some(member)) {
        let (node, state, incarnation) = (member.info.id, member.state.name(), member.incarnation);
        let (removing, drained) = (member.removing, member.drained);
        tracing::info!(node, state, incarnation, removing, drained, "a member changed");
        match (older.slowness(node), member.slow) {
            (before, Some(why)) if before != Some(why) => {
                tracing::warn!(node, %why, "a node is slow")
            }
            (Some(_), None) => tracing::info!(node, "a node is no longer slow"),
            _ => {}
        }
    }
}
