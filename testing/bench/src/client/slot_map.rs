//! Which node serves each slot, shared by the load threads and kept fresh by a thread of its own.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_seats::resp::{SLOT_COUNT, SlotRange};

use super::{Client, NodeIndex, Nodes, moved_to};
use crate::plan::Plan;

const REFRESH_EVERY: Duration = Duration::from_millis(20);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// Asking a node that hangs would delay the news of its failover.
const AVOID_DOUBTED_FOR: Duration = Duration::from_secs(3);

pub(crate) struct SlotMap {
    owners: Vec<AtomicU16>,
    pub nodes: Nodes,
    avoid_until: Mutex<HashMap<NodeIndex, Instant>>,
    version: AtomicU64,
    doubted: AtomicBool,
}

impl SlotMap {
    pub fn fetch(client: &mut Client, nodes: &str) -> Result<Self> {
        match nodes.split_once(',') {
            Some((first, rest)) => Self::ask(client, first).or_else(|_| Self::fetch(client, rest)),
            None => Self::ask(client, nodes),
        }
    }

    fn ask(client: &mut Client, node: &str) -> Result<Self> {
        let ranges = client.slot_ranges(node, "SLOTS")?;
        ensure!(!ranges.is_empty(), "{node} knows of no node that serves slots");
        let map = Self {
            owners: (0..SLOT_COUNT).map(|_| AtomicU16::new(0)).collect(),
            nodes: Nodes::default(),
            avoid_until: Mutex::default(),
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

    /// Follows a `MOVED` error that node `from` sent.
    pub fn follow(&self, slot: u16, error: &[u8], from: NodeIndex) -> Result<()> {
        let target = moved_to(error, &self.nodes.name(from)).context("it names no node")?;
        let node = self.nodes.index_of(&target)?;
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
        self.avoid_until().insert(node, Instant::now() + AVOID_DOUBTED_FOR);
        self.doubt();
    }

    /// Refreshes the map when it is doubted, from each node in turn, until the run is over.
    pub fn keep_fresh(&self, plan: &Plan) {
        let mut client = plan.options.client(REFRESH_TIMEOUT);
        let mut source = 0;
        while !plan.is_finished() {
            std::thread::sleep(REFRESH_EVERY);
            if self.doubted.swap(false, Ordering::Relaxed) {
                source = self.source_after(source);
                let ranges = client.slot_ranges(&self.nodes.name(source), "SLOTS");
                if ranges.and_then(|ranges| self.adopt(&ranges)).is_err() {
                    self.doubt_node(source);
                }
            }
        }
    }

    fn source_after(&self, last: NodeIndex) -> NodeIndex {
        let (count, avoid_until, now) = (self.nodes.count(), self.avoid_until(), Instant::now());
        let after = |step: usize| ((usize::from(last) + step) % count) as NodeIndex;
        let is_trusted = |node: &NodeIndex| avoid_until.get(node).is_none_or(|&until| until <= now);
        let trusted = (1..=count).map(after).find(is_trusted);
        trusted.unwrap_or(after(1))
    }

    fn adopt(&self, ranges: &[SlotRange]) -> Result<()> {
        for range in ranges {
            let node = self.nodes.index_of(&range.active)?;
            range.slots.clone().for_each(|slot| self.assign(slot, node));
            range.replicas.iter().try_for_each(|replica| self.nodes.index_of(replica).map(drop))?;
        }
        Ok(())
    }

    fn assign(&self, slot: usize, node: NodeIndex) {
        if self.owners[slot].load(Ordering::Relaxed) != node {
            self.owners[slot].store(node, Ordering::Release);
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    fn avoid_until(&self) -> MutexGuard<'_, HashMap<NodeIndex, Instant>> {
        self.avoid_until.lock().expect("no holder panics")
    }
}
