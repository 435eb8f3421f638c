//! `braidstream mend`: brings back the partitions whose actives have bad blocks.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::name_nodes;
use braidstream_replication::{NodeId, PartitionId};
use braidstream_runtime::admin::{Admin, ClusterStatus, KeyRange, NodeState, NodeStatus};

use crate::target::Target;
use crate::terminal::print;
use crate::waiting::{POLL_INTERVAL, await_leader};

const SETTLING_TIMEOUT: Duration = Duration::from_secs(10);
const KNOCK_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_VERSION_WITH_PAGES: u32 = 4;

#[derive(clap::Args)]
pub struct Args {
    // It gains service when no copy can supply a block's keys. It is off because they are then gone.
    // Turn it on once the dry run has been read: journal/bad-blocks.md.
    /// Give up the keys that no other copy can supply. Without this, only name their range
    #[arg(long)]
    accept_data_loss: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(Args { accept_data_loss, target }: Args) -> Result<()> {
    let admin = target.admin()?;
    let status = await_settling(&admin)?;
    let is_active = |&(partition, node): &_| active_of(&status, partition) == Some(node);
    let stopped = Vec::from_iter(failed_copies(&status).filter(is_active));
    let mut left = count_without_active(&status);
    if left > 0 {
        print(&format!("{left} partitions have no active to mend; `status` says why"))?;
    }
    if stopped.is_empty() && left == 0 {
        return Ok(print("no partition's active has failed; nothing was changed")?);
    }
    for active @ (partition, _) in stopped {
        if let Err(error) = mend(&admin, &status, active, accept_data_loss) {
            print(&format!("partition {partition} still serves nothing: {error:#}"))?;
            left += 1;
        }
    }
    ensure!(left == 0, "{left} partitions were not mended");
    Ok(())
}

/// A failed active wins each new election, but meanwhile the map names no active. And nodes that
/// were started together finish loading a little apart.
fn await_settling(admin: &Admin) -> Result<ClusterStatus> {
    let started = Instant::now();
    loop {
        let status = await_leader(admin)?;
        let is_loading = status.nodes.iter().any(|it| it.state == NodeState::Loading);
        let is_settled = !is_loading && count_without_active(&status) == 0;
        if is_settled || started.elapsed() > SETTLING_TIMEOUT {
            return Ok(status);
        }
        sleep(POLL_INTERVAL);
    }
}

fn failed_copies(status: &ClusterStatus) -> impl Iterator<Item = (PartitionId, NodeId)> {
    status.nodes.iter().flat_map(|node| node.failed_copies.iter().map(|&it| (it, node.id)))
}

fn active_of(status: &ClusterStatus, partition: PartitionId) -> Option<NodeId> {
    status.map.partition(partition)?.active()
}

fn is_down(status: &ClusterStatus, node: NodeId) -> bool {
    status.node(node).is_none_or(|it| it.state == NodeState::Down)
}

fn count_without_active(status: &ClusterStatus) -> usize {
    status.map.partitions().filter(|(_, partition)| partition.active().is_none()).count()
}

/// Fails if a running node could not say what its copy has. `before` is from before it was asked.
fn ensure_was_heard(before: &ClusterStatus, node: &NodeStatus) -> Result<()> {
    let was_loaded = |it: &NodeStatus| {
        matches!(it.state, NodeState::Up | NodeState::Stopping)
            && it.incarnation == node.incarnation
    };
    ensure!(
        was_loaded(node) && before.node(node.id).is_some_and(was_loaded),
        "node {} has not loaded its copy in time, which may have them. Run this again once it has, \
         or stop it if it never will",
        node.id
    );
    ensure!(
        node.knows_cluster_version(FIRST_VERSION_WITH_PAGES),
        "node {} may have them, but runs an earlier release. Upgrade it, and run this again",
        node.id
    );
    Ok(())
}

fn mend(
    admin: &Admin,
    status: &ClusterStatus,
    (partition, active): (PartitionId, NodeId),
    accepts_loss: bool,
) -> Result<()> {
    let address = |node| status.address_of(node).context("the map has no such node");
    let own = address(active)?;
    let ranges = admin.bad_ranges(&own, partition)?;
    if ranges.is_empty() {
        admin.mend(&own, partition, &ranges, None, false)?;
        return Ok(print(&format!(
            "partition {partition} was mended; the bad block held no keys"
        ))?);
    }
    for KeyRange { first, last, .. } in &ranges {
        let last =
            last.as_ref().map_or("the last".into(), |it| format!("\"{}\"", it.escape_ascii()));
        print(&format!(
            "partition {partition}: a bad block on node {active} held keys from \"{}\" to {last}",
            first.escape_ascii()
        ))?;
    }
    let holders =
        status.map.partition(partition).into_iter().flat_map(|it| it.assignment.holders());
    let others = Vec::from_iter(holders.filter(|&node| node != active));
    let (mut pages, mut suppliers) = (None, Vec::new());
    for &other in &others {
        // It may only hang, and a large copy's answer is awaited for an hour.
        if is_down(status, other) {
            print(&format!("  node {other} is down"))?;
            continue;
        }
        let brought = admin.bring_excerpt((&address(other)?, &own), partition, &ranges, &mut pages);
        let outcome = brought.and_then(|()| {
            suppliers.push(other);
            admin.mend(&own, partition, &ranges, pages, false)
        });
        match outcome {
            Ok(()) => {
                let from = name_nodes(&suppliers);
                return Ok(print(&format!("  mended from {from}; nothing was lost"))?);
            }
            Err(error) => print(&format!("  node {other} cannot supply them all: {error:#}"))?,
        }
    }
    let now = admin.status()?;
    (others.iter().filter_map(|&id| now.node(id)).filter(|it| it.state != NodeState::Down))
        .try_for_each(|other| ensure_was_heard(status, other))?;
    ensure!(
        accepts_loss,
        "start any node that has another copy, and run this again. To give up the keys of those \
         blocks instead, add --accept-data-loss"
    );
    for other in others.iter().filter(|&&it| is_down(status, it)) {
        ensure!(
            admin.open(&address(*other)?, KNOCK_TIMEOUT).is_err(),
            "node {other} is silent, but its process runs, and may have them. Run this again once \
             it answers, or stop it if it never will"
        );
    }
    if now.map.knows_sites() {
        braidstream_standby::announce_loss(admin.clone())?;
    }
    if now.site.has_standby {
        print("  its standby may have those keys, so `standby follow` will stop and ask")?;
    }
    admin.mend(&own, partition, &ranges, pages, true)?;
    Ok(print(&match &suppliers[..] {
        [] => "  the keys of those blocks were given up, and every other key was kept".into(),
        _ => format!(
            "  mended from {}; the keys that are damaged there too, or that have changed since were \
             given up",
            name_nodes(&suppliers)
        ),
    })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_of_an_earlier_release_was_not_heard() {
        let was_heard = |version| {
            let (state, cluster_version) = (NodeState::Up, Some(version));
            let node = NodeStatus { state, cluster_version, ..NodeStatus::default() };
            let before = ClusterStatus { nodes: vec![node.clone()], ..ClusterStatus::default() };
            ensure_was_heard(&before, &node).is_ok()
        };
        assert_eq!([3, 4].map(was_heard), [false, true]);
    }

    #[test]
    fn a_node_that_was_loading_or_has_restarted_was_not_heard() {
        let node = |state, incarnation| NodeStatus { state, incarnation, ..NodeStatus::default() };
        let was_loading = |before, now| {
            let before = ClusterStatus { nodes: vec![before], ..ClusterStatus::default() };
            ensure_was_heard(&before, &now).is_err_and(|it| it.to_string().contains("not loaded"))
        };
        assert!(!was_loading(node(NodeState::Up, 1), node(NodeState::Up, 1)));
        assert!(was_loading(node(NodeState::Loading, 1), node(NodeState::Up, 1)));
        assert!(was_loading(node(NodeState::Up, 1), node(NodeState::Loading, 1)));
        assert!(was_loading(node(NodeState::Up, 1), node(NodeState::Up, 2)));
    }
}
