//! Checks that Valkey and this cluster agree on the time.

use anyhow::{Context, Result, ensure};
use braidstream_node::Application;
use braidstream_runtime::admin::{Admin, NodeState};
use braidstream_seats::{Seats, bulk};

use super::{Server, time_in};

/// As for a node's own clock.
const MAX_CLOCK_GAP_MILLIS: u64 = 500;

/// The client address of a node of the cluster that is up, and in touch with the others if any is.
pub fn live_node(admin: &Admin) -> Result<String> {
    let status = admin.status()?;
    let up = status.nodes.iter().filter(|node| node.state == NodeState::Up);
    let node = up.min_by_key(|node| (!status.map.is_alive(node.id), node.outnumbered));
    let node = node.context("no node of the cluster is up; see `braidstream status`")?;
    let application = &node.application;
    ensure!(application == Seats::NAME, "the cluster runs {application:?}, not the seat store");
    status.address_of(node.id).context("the cluster has no map yet; see `braidstream status`")
}

/// Expiry times are copied as they are, so a gap between the clocks would end holds early or late.
pub fn compare_clocks(server: &mut Server, admin: &Admin) -> Result<()> {
    let readings = bulk::retry(|| {
        let mut cluster = bulk::connect(admin, &live_node(admin)?, bulk::TIMEOUT)?;
        let mut cluster_time = || {
            let time = time_in(&cluster.call(&["TIME"])?);
            time.context("the cluster does not know the time yet; see `braidstream status`")
        };
        Ok((cluster_time()?, server.time()?, cluster_time()?))
    });
    let (before, theirs, after) = readings.context("cannot compare the clocks")?;
    let gap = before.saturating_sub(theirs).max(theirs.saturating_sub(after));
    ensure!(
        gap <= MAX_CLOCK_GAP_MILLIS,
        "the clock of {} is {gap} ms {} the cluster's, so keys would not expire when they should; \
         set the clocks right",
        server.address,
        if theirs < before { "behind" } else { "ahead of" },
    );
    Ok(())
}
