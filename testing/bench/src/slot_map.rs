//! Which node serves each slot, shared by the load threads and kept fresh by a thread of its own.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_seats::resp::{SLOT_COUNT, SlotRange, node_name};

use crate::client::Client;
use crate::plan::Plan;

const MAX_NODES: usize = 4096;
const REFRESH_EVERY: Duration = Duration::from_millis(20);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// Asking a node that hangs would delay the news of its failover.
const AVOID_DOUBTED_FOR: Duration = Duration::from_secs(3);

/// A node's place in the list of all nodes ever seen.
pub(crate) type NodeIndex = u16;

struct Node {
    name: String,
    address: SocketAddr,
    avoid_until: Instant,
}

pub(crate) struct SlotMap {
    owners: Vec<AtomicU16>,
    nodes: Mutex<Vec<Node>>,
    version: AtomicU64,
    doubted: AtomicBool,
}

impl SlotMap {
    pub fn fetch(client: &mut Client, node: &str) -> Result<Self> {
        let ranges = client.slot_ranges(node, "SLOTS")?;
        ensure!(!ranges.is_empty(), "{node} knows of no node that serves slots");
        let map = Self {
            owners: (0..SLOT_COUNT).map(|_| AtomicU16::new(0)).collect(),
            nodes: Mutex::default(),
            version: AtomicU64::new(0),
            doubted: AtomicBool::new(false),
        };
        map.adopt(&ranges)?;
        Ok(map)
    }

    pub fn owner(&self, slot: u16) -> NodeIndex {
        self.owners[usize::from(slot)].load(Ordering::Acquire)
    }

    pub fn serves_any_slot(&self, node: NodeIndex) -> bool {
        self.owners.iter().any(|owner| owner.load(Ordering::Relaxed) == node)
    }

    /// Grows whenever a slot changes hands.
    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn node_count(&self) -> usize {
        self.nodes().len()
    }

    pub fn name(&self, node: NodeIndex) -> String {
        self.nodes()[usize::from(node)].name.clone()
    }

    pub fn address(&self, node: NodeIndex) -> SocketAddr {
        self.nodes()[usize::from(node)].address
    }

    /// Follows a `MOVED` to `target` that node `from` sent.
    pub fn follow(&self, slot: u16, target: &str, from: NodeIndex) -> Result<()> {
        let (host, port) = target.rsplit_once(':').context("the address has no port")?;
        let node = self.index_of(&node_name(host, port, &self.name(from)))?;
        self.assign(usize::from(slot), node);
        self.doubt();
        Ok(())
    }

    /// Asks for a refresh.
    pub fn doubt(&self) {
        self.doubted.store(true, Ordering::Relaxed);
    }

    /// Asks for a refresh from some node other than this one.
    pub fn doubt_node(&self, node: NodeIndex) {
        self.nodes()[usize::from(node)].avoid_until = Instant::now() + AVOID_DOUBTED_FOR;
        self.doubt();
    }

    /// Refreshes the map when it is doubted, from each node in turn, until the run is over.
    pub fn keep_fresh(&self, plan: &Plan) {
        let mut client = Client::new(plan.options.password.clone(), REFRESH_TIMEOUT);
        let mut source = 0;
        while !plan.is_finished() {
            std::thread::sleep(REFRESH_EVERY);
            if self.doubted.swap(false, Ordering::Relaxed) {
                source = self.source_after(source);
                let ranges = client.slot_ranges(&self.name(source), "SLOTS");
                if ranges.and_then(|ranges| self.adopt(&ranges)).is_err() {
                    self.doubt_node(source);
                }
            }
        }
    }

    fn source_after(&self, last: NodeIndex) -> NodeIndex {
        let (nodes, now) = (self.nodes(), Instant::now());
        let after = |step: usize| (usize::from(last) + step) % nodes.len();
        let trusted = (1..=nodes.len()).map(after).find(|&node| nodes[node].avoid_until <= now);
        trusted.unwrap_or(after(1)) as NodeIndex
    }

    fn adopt(&self, ranges: &[SlotRange]) -> Result<()> {
        for range in ranges {
            let node = self.index_of(&range.active)?;
            range.slots.clone().for_each(|slot| self.assign(slot, node));
        }
        Ok(())
    }

    fn assign(&self, slot: usize, node: NodeIndex) {
        if self.owners[slot].load(Ordering::Relaxed) != node {
            self.owners[slot].store(node, Ordering::Release);
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    fn index_of(&self, name: &str) -> Result<NodeIndex> {
        let mut nodes = self.nodes();
        if let Some(index) = nodes.iter().position(|node| node.name == name) {
            return Ok(index as NodeIndex);
        }
        ensure!(nodes.len() < MAX_NODES, "the cluster names more than {MAX_NODES} nodes");
        let addresses = name.to_socket_addrs().into_iter().flatten();
        let address = addresses.min_by_key(SocketAddr::is_ipv6);
        let address = address.with_context(|| format!("cannot resolve the node {name:?}"))?;
        nodes.push(Node { name: name.to_owned(), address, avoid_until: Instant::now() });
        Ok((nodes.len() - 1) as NodeIndex)
    }

    fn nodes(&self) -> MutexGuard<'_, Vec<Node>> {
        self.nodes.lock().expect("no thread panics while it holds the list")
    }
}
