//! Where the partitions are. A thread for each node asks it for news, and notes its silences.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use braidstream_seats::resp::{Connection, SLOT_COUNT, SlotRange, slot_ranges};

use super::Run;
use crate::history::{Absence, Micros, Node, Note};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const SHORTEST_SILENCE: Micros = 1_000_000;

/// For each partition, the active and then the replicas.
pub type Copies = Arc<Vec<Vec<Node>>>;

#[derive(Default)]
pub struct Routes(Mutex<Known>);

#[derive(Default)]
struct Known {
    nodes: Vec<(String, SocketAddr)>,
    copies: Copies,
    version: u64,
}

impl Routes {
    /// The node at `host:port`, which is added to the list if it is new.
    pub fn node(&self, name: &str) -> Result<Node> {
        let nodes = &mut self.known().nodes;
        if let Some(index) = nodes.iter().position(|(known, _)| known == name) {
            return Ok(index as Node);
        }
        let address = name.to_socket_addrs().into_iter().flatten().min_by_key(SocketAddr::is_ipv6);
        nodes.push((name.to_owned(), address.with_context(|| format!("cannot resolve {name}"))?));
        Ok(nodes.len() as Node - 1)
    }

    pub fn node_count(&self) -> Node {
        self.known().nodes.len() as Node
    }

    pub fn address(&self, node: Node) -> SocketAddr {
        self.known().nodes[usize::from(node)].1
    }

    pub fn copies(&self) -> Copies {
        Arc::clone(&self.known().copies)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("no holder panics")
    }

    /// Fetches the node's map, if it is newer than the one in use.
    pub fn refresh(&self, connection: &mut Connection, partitions: usize) -> Result<()> {
        let info = connection.call(&["CLUSTER", "INFO"])?;
        let mut lines = info.as_str().unwrap_or_default().lines();
        let version = lines.find_map(|line| line.strip_prefix("cluster_current_epoch:"));
        let version = version.and_then(|version| version.parse().ok()).unwrap_or(0);
        if version > self.known().version {
            let listing = connection.call(&["CLUSTER", "COPIES"])?;
            let ranges = slot_ranges(&listing, &connection.stream().peer_addr()?.to_string());
            let copies = ranges.and_then(|ranges| self.index(&ranges, partitions));
            let copies = copies.context("bad CLUSTER COPIES")?;
            let mut known = self.known();
            if version > known.version {
                (known.version, known.copies) = (version, Arc::new(copies));
            }
        }
        Ok(())
    }

    fn index(&self, ranges: &[SlotRange], partitions: usize) -> Option<Vec<Vec<Node>>> {
        let mut copies = vec![Vec::new(); partitions];
        let partition = |slot: &usize| slot * partitions / SLOT_COUNT;
        for SlotRange { slots, active, replicas } in ranges {
            let names = [active].into_iter().chain(replicas);
            let nodes = names.map(|name| self.node(name).ok()).collect::<Option<_>>()?;
            copies[partition(slots.start())..=partition(slots.end())].fill(nodes);
        }
        copies.iter().all(|nodes| !nodes.is_empty()).then_some(copies)
    }
}

impl Run {
    pub fn connect(&self, node: Node, timeout: Duration) -> Result<Connection> {
        let mut connection = Connection::connect(self.routes.address(node), timeout)?;
        if let Some(password) = &self.password {
            connection.authenticate(None, password)?;
        }
        Ok(connection)
    }

    pub(super) fn probe(&self, node: Node) -> Result<()> {
        let (mut connection, mut heard_at) = (None, self.history.now());
        loop {
            std::thread::sleep(PROBE_INTERVAL);
            connection = connection.or_else(|| self.connect(node, PROBE_TIMEOUT).ok());
            connection.take_if(|it| self.routes.refresh(it, self.keys.partitions()).is_err());
            let (now, is_over) = (self.history.now(), self.is_over());
            if connection.is_some() || is_over {
                let from = std::mem::replace(&mut heard_at, now);
                if now - from > SHORTEST_SILENCE {
                    self.history.note(&Note::Silence(Absence { node, from, until: now }))?;
                }
            }
            if is_over {
                return Ok(());
            }
        }
    }
}
