//! Writes and reads many keys of a cluster, through failovers and moves.

mod flush;
mod libraries;
mod pipeline;
mod reader;
mod run;
mod writer;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use braidstream_runtime::admin::{Admin, ClusterStatus, NodeState, Stream};

pub use self::flush::flush;
pub(crate) use self::libraries::BULK_REPLACE;
pub use self::libraries::{
    LIST_LIBRARIES, MayNotList, ensure_libraries_fit, libraries, libraries_in, library_name,
    named_libraries_in, try_library,
};
pub use self::pipeline::Pipeline;
pub use self::reader::{BulkReader, DumpedKey, partition_keys};
pub(crate) use self::run::begins_run;
pub(crate) use self::run::intents_key;
pub use self::run::{Run, is_own_key, read_marker};
pub use self::writer::{BulkWriter, OpenCollection};
use crate::resp::Connection;

/// The bulk commands may change in any release, so both sides must be of one.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// Starts the kind of a hash that `BULKSET` gets with deadlines for its fields.
pub(crate) const WITH_DEADLINES: &str = "expiring-";
/// Longer than a node takes to answer, even with `AMBIGUOUS`.
pub const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Logs in to a node's client port.
pub fn connect(admin: &Admin, node: &str, timeout: Duration) -> Result<Connection<Stream>> {
    let mut connection = Connection::new(admin.open(node, timeout)?);
    if let Some(password) = admin.password()? {
        connection.authenticate(admin.user(), &password.0)?;
    }
    Ok(connection)
}

/// The client addresses of the nodes that are up, and that the map calls alive.
pub fn live_nodes(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let up = status.nodes.iter().filter(|node| node.state == NodeState::Up);
    up.filter(|node| status.map.is_alive(node.id)).filter_map(|node| status.address_of(node.id))
}

fn connect_to_any(admin: &Admin) -> Result<Connection<Stream>> {
    let status = admin.status_of_the_living(false)?;
    let node = live_nodes(&status).find_map(|address| connect(admin, &address, TIMEOUT).ok());
    node.context("no node of the cluster is up")
}

/// Counts the keys of all a cluster's databases, at a moment when no partition changes hands.
pub fn count_keys(admin: &Admin) -> Result<i64> {
    let moves_left = || Ok(admin.status()?.moves.remaining());
    outlast_moves(moves_left, || retry(|| count_keys_once(admin)))
        .context("cannot count the cluster's keys")
}

/// Tries again while moves go on, since some partition may be between actives until they end.
fn outlast_moves<T>(
    mut moves_left: impl FnMut() -> Result<usize>,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    loop {
        let (before, result) = (moves_left().ok(), attempt());
        if result.is_ok() || moves_left().ok() == before {
            return result;
        }
    }
}

/// Tries again for as long as a failover may take.
pub fn retry<T>(attempt: impl FnMut() -> Result<T>) -> Result<T> {
    retry_for(TIMEOUT, attempt)
}

fn retry_for<T>(limit: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut result = attempt();
    // A silent node makes the first attempt take all of the limit.
    let deadline = Instant::now() + limit;
    while result.is_err() {
        std::thread::sleep(RETRY_DELAY);
        result = attempt();
        if Instant::now() >= deadline {
            break;
        }
    }
    result
}

fn count_keys_once(admin: &Admin) -> Result<i64> {
    let (before, mut keys, mut actives) = (admin.status()?, 0, 0);
    // A node that is cut off keeps its old map, and claims actives that have left it.
    let current = before.nodes.iter().filter(|node| node.map_version == before.map_version);
    for node in current.filter(|node| node.actives > 0) {
        let address = before.address_of(node.id).context("a node is not in the map")?;
        let reply = connect(admin, &address, TIMEOUT)?.call(&["BULKCOUNT"])?;
        keys += reply.as_integer().with_context(|| format!("{address} is not ready"))?;
        actives += node.actives as usize;
    }
    if actives == 0 || actives != before.partitions {
        bail!("not every partition has an active; see `braidstream status`");
    } else if admin.status()?.map_version != before.map_version {
        bail!("partitions are changing hands");
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_count_outlasts_moves_unless_they_stand_still() {
        let left = Cell::new(3);
        let attempt = || match left.replace(left.get().max(1) - 1) {
            0 => Ok(()),
            _ => bail!("partitions are changing hands"),
        };
        outlast_moves(|| Ok(left.get()), attempt).unwrap();
        assert!(outlast_moves::<()>(|| Ok(3), || bail!("no active")).is_err());
    }

    #[test]
    fn an_attempt_that_times_out_is_not_the_last() {
        let (limit, mut is_first) = (Duration::from_millis(20), true);
        let attempt = || {
            std::thread::sleep(limit);
            if std::mem::take(&mut is_first) { bail!("a silent node") } else { Ok(()) }
        };
        retry_for(limit, attempt).unwrap();
        assert!(retry_for::<()>(limit, || bail!("no node")).is_err());
    }
}
