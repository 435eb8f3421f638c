//! Where the partitions' copies are, by the newest map that any node has shown.

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use braidstream_bench::client::{Client, Nodes};
use braidstream_seats::resp::{SLOT_COUNT, SlotRange};

use crate::history::Node;

/// For each partition, the active and then the replicas.
pub type Copies = Arc<Vec<Vec<Node>>>;

#[derive(Default)]
pub struct Routes {
    pub nodes: Nodes,
    /// With the map's version.
    newest: Mutex<(u64, Copies)>,
}

impl Routes {
    pub fn copies(&self) -> Copies {
        Arc::clone(&self.newest().1)
    }

    /// Fetches the node's map, if it is newer than the one in use.
    pub fn refresh(&self, client: &mut Client, node: &str, partitions: usize) -> Result<()> {
        let version = field(&client.call(node, &["CLUSTER", "INFO"])?, "cluster_current_epoch")?;
        if version > self.newest().0 {
            let copies = self.index(&client.slot_ranges(node, "COPIES")?, partitions);
            let copies = copies.context("the client port lists no copies of some partitions")?;
            let mut newest = self.newest();
            if version > newest.0 {
                *newest = (version, Arc::new(copies));
            }
        }
        Ok(())
    }

    fn newest(&self) -> MutexGuard<'_, (u64, Copies)> {
        self.newest.lock().expect("no holder panics")
    }

    fn index(&self, ranges: &[SlotRange], partitions: usize) -> Option<Vec<Vec<Node>>> {
        let mut copies = vec![Vec::new(); partitions];
        let partition = |slot: &usize| slot * partitions / SLOT_COUNT;
        for SlotRange { slots, active, replicas } in ranges {
            let names = [active].into_iter().chain(replicas);
            let nodes = names.map(|name| self.nodes.index_of(name).ok()).collect::<Option<_>>()?;
            copies[partition(slots.start())..=partition(slots.end())].fill(nodes);
        }
        copies.iter().all(|nodes| !nodes.is_empty()).then_some(copies)
    }
}

/// A number in a reply of `name:value` lines.
pub fn field(info: &braidstream_seats::resp::OwnedReply, name: &str) -> Result<u64> {
    let mut lines = info.as_str().unwrap_or_default().lines();
    let value = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse().ok());
    value.with_context(|| format!("the node's info has no {name}"))
}
