//! `braidstream status`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_cluster::MemberState;
use braidstream_runtime::admin::{ClusterStatus, ConditionKind, NodeState, NodeStatus};
use comfy_table::{CellAlignment, Table, presets};

use crate::hottest::{KEY_COLUMNS, PARTITION_COLUMNS, key_rows, partition_rows};
use crate::redundancy::{describe_preference, describe_tolerance};
use crate::target::Target;
use crate::terminal::{bytes, print};
use crate::waiting::{POLL_INTERVAL, pause_after};

pub const NODE_COLUMNS: [&str; 14] = [
    "node", "address", "state", "raft", "actives", "load", "weight", "replicas", "links",
    "streams", "lag ms", "keys", "memory", "disk",
];
/// The columns after these hold numbers.
pub const TEXT_COLUMNS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON, with every counter and link
    #[arg(long)]
    json: bool,

    /// With --json, also list every copy of every partition
    #[arg(long, requires = "json")]
    partitions: bool,

    /// Wait this long for the cluster to be healthy, and fail if it is not
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait_healthy: Option<Duration>,

    #[command(flatten)]
    target: Target,
}

fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

pub fn run(args: Args) -> Result<()> {
    let (admin, started) = (args.target.admin()?, Instant::now());
    let status = loop {
        let status = if args.partitions { admin.status_with_partitions() } else { admin.status() };
        let is_healthy = status.as_ref().is_ok_and(|status| status.healthy);
        if is_healthy || started.elapsed() >= args.wait_healthy.unwrap_or_default() {
            break status?;
        }
        status.map_or_else(|_| std::thread::sleep(POLL_INTERVAL), |it| pause_after(&it));
    };
    print(&if args.json { serde_json::to_string_pretty(&status)? } else { describe(&status) })?;
    if let Some(patience) = args.wait_healthy {
        ensure!(status.healthy, "not healthy after {patience:?}: {}", status.problems.join("; "));
    }
    Ok(())
}

fn describe(status: &ClusterStatus) -> String {
    let nodes = status.nodes.iter().map(|node| node_cells(status, node));
    let nodes = table(&NODE_COLUMNS, TEXT_COLUMNS..NODE_COLUMNS.len(), nodes.collect());
    let mut parts = vec![headline(status), nodes, redundancy(status), notes(status).join("\n")];
    if !status.hot_partitions.is_empty() {
        let partitions = table(&PARTITION_COLUMNS, 0..4, partition_rows(status));
        parts.push(format!("hottest partitions\n{partitions}"));
    }
    if !status.hot_keys.is_empty() {
        parts.push(format!("hottest keys\n{}", table(&KEY_COLUMNS, 0..3, key_rows(status))));
    }
    parts.retain(|part| !part.is_empty());
    parts.join("\n\n")
}

fn redundancy(status: &ClusterStatus) -> String {
    let ClusterStatus { copies, tolerance, preferred_racks, .. } = status;
    let mut lines = Vec::from_iter((*copies > 0).then(|| describe_tolerance(*copies, *tolerance)));
    lines.extend((!preferred_racks.is_empty()).then(|| describe_preference(preferred_racks)));
    lines.join("\n")
}

fn table(columns: &[&str], numbers: Range<usize>, rows: Vec<Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(columns).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
        if numbers.contains(&column.index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

pub fn headline(status: &ClusterStatus) -> String {
    let up =
        status.nodes.iter().filter(|it| it.state == NodeState::Up && !it.needs_operator()).count();
    let racks: Vec<&str> = status.rack_risks.iter().map(|risk| risk.rack.as_str()).collect();
    let caveat = match racks.is_empty() {
        true => String::new(),
        false => format!("; CANNOT LOSE rack {}", racks.join(" or ")),
    };
    let lineage = status.lineage.as_ref().map(|it| format!(", lineage {}", it.id));
    let lineage = lineage.unwrap_or_default();
    format!(
        "{}: {up} of {} nodes up, {} partitions, {} links, {} streams, lag {} ms{lineage}{caveat}",
        if status.healthy { "healthy" } else { "NOT HEALTHY" },
        status.nodes.len(),
        status.partitions,
        status.links,
        status.streams,
        status.max_lag_ms,
    )
}

fn old_password_note(status: &ClusterStatus) -> Option<String> {
    const NAMED: usize = 10;
    let hosts = status.nodes.iter().flat_map(|node| &node.credentials.old_password_hosts);
    let hosts = BTreeSet::from_iter(hosts);
    let mut names = Vec::from_iter(hosts.iter().take(NAMED).map(ToString::to_string));
    names.extend((hosts.len() > NAMED).then(|| format!("{} more", hosts.len() - NAMED)));
    (!names.is_empty()).then(|| format!("an old password is still used from {}", names.join(", ")))
}

/// What is wrong or under way, a line each.
pub fn notes(status: &ClusterStatus) -> Vec<String> {
    let mut notes = Vec::from_iter(status.describe_site());
    notes.extend(status.problems.iter().cloned());
    for node in &status.nodes {
        let warnings = node.credentials.warnings().into_iter();
        notes.extend(warnings.map(|warning| format!("warning: node {} {warning}", node.id)));
    }
    notes.extend(old_password_note(status));
    notes.extend(status.waiting.iter().map(ToString::to_string));
    notes.extend(status.advice_to_vouch());
    notes.extend(status.advice_to_force());
    for node in status.nodes.iter().filter(|node| node.drained) {
        notes.push(format!(
            "node {0} is drained; `braidstream drain {0} --undo` ends that",
            node.id
        ));
    }
    notes.extend(status.nodes.iter().filter_map(|node| describe_relief(status, node)));
    let moves = status.moves;
    if moves.remaining() > 0 {
        let (done, total, running) = (moves.done(), moves.total, moves.running);
        notes.push(format!("moves: {done} of {total} done, {running} running"));
    } else if status.away_from_home > 0 {
        notes.push(format!("{} actives are away from their home node", status.away_from_home));
        notes.extend(kept_waiting(status).into_iter().map(|node| {
            format!("node {node} gets its actives back once it has stayed well for a while: at most 32 s, after repeated faults")
        }));
    }
    notes
}

/// What the balancer has taken off a node, and why.
fn describe_relief(status: &ClusterStatus, node: &NodeStatus) -> Option<String> {
    let (id, partitions) = (node.id, status.map.partitions());
    let lent = partitions.filter(|(_, it)| it.home == id && it.lent_to.is_some()).count();
    match node.low_weight.filter(|low| low.percent == node.weight_percent) {
        Some(why) => Some(format!(
            "node {id} has a weight of {}%, and has lent {lent} actives to other nodes: {why}",
            why.percent
        )),
        None => (lent > 0).then(|| {
            format!("node {id} has lent {lent} actives to other nodes, to even out the load")
        }),
    }
}

/// The nodes that lack some of their actives, though the cluster is healthy.
fn kept_waiting(status: &ClusterStatus) -> BTreeSet<u32> {
    let away = status
        .map
        .partitions()
        .filter(|(_, it)| it.active() != Some(it.home) && it.lent_to.is_none());
    away.map(|(_, it)| it.home)
        .filter(|&home| status.healthy && !status.map.is_drained(home))
        .collect()
}

/// One cell for each of [`NODE_COLUMNS`], or fewer for a node that is down or fenced.
pub fn node_cells(status: &ClusterStatus, node: &NodeStatus) -> Vec<String> {
    let address = status.address_of(node.id).unwrap_or_default();
    let mut cells = vec![node.id.to_string(), address, state(status, node)];
    if node.state == NodeState::Down || node.fenced {
        return cells;
    }
    let learners = if node.learners > 0 { format!("+{}", node.learners) } else { String::new() };
    let streams: u32 = node.links.iter().map(|link| link.streams_in + link.streams_out).sum();
    cells.extend([
        raft_role(status, node).into(),
        node.actives.to_string(),
        format!("{:.1}%", node.load_percent),
        format!("{}%", node.weight_percent),
        format!("{}{learners}", node.replicas),
        format!("{}/{}", node.links_up(), node.links.len()),
        streams.to_string(),
        node.caused_lag_ms.to_string(),
        node.usage.keys.to_string(),
        bytes(node.usage.memory_bytes),
        bytes(node.usage.log_bytes + node.usage.checkpoint_bytes),
    ]);
    cells
}

fn state(status: &ClusterStatus, node: &NodeStatus) -> String {
    let state = match status.map.member(node.id) {
        _ if node.fenced => "fenced".into(),
        _ if node.waiting_reason.is_some() => "waiting".into(),
        _ if node.state == NodeState::Loading => format!("loading {}%", node.percent_loaded()),
        Some(member) if member.removing => format!("{}, leaving", node.state),
        Some(member) if member.state == MemberState::Lost => format!("{}, lost", node.state),
        _ if node.drained => format!("{}, drained", node.state),
        _ => node.state.to_string(),
    };
    let conditions = status.conditions.iter().filter(|condition| condition.node == node.id);
    conditions.fold(state, |text, condition| match (condition.kind, node.slow) {
        (ConditionKind::Slow, Some(slow)) => format!("{text}, slow {}", slow.cause.name()),
        (kind, _) => format!("{text}, {}", kind.name()),
    })
}

fn raft_role(status: &ClusterStatus, node: &NodeStatus) -> &'static str {
    if status.raft_leader == Some(node.id) {
        "leader"
    } else if node.raft_voters.contains(&node.id) {
        "voter"
    } else {
        ""
    }
}
