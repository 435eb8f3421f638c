//! Numbers the nodes of a cluster in the order in which they are first named.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};

const MAX_NODES: usize = 4096;

/// A node's place in the list of all nodes ever seen.
pub type NodeIndex = u16;

#[derive(Default)]
pub struct Nodes(Mutex<Vec<(String, SocketAddr)>>);

impl Nodes {
    /// The node at `host:port`, which is added to the list if it is new.
    pub fn index_of(&self, name: &str) -> Result<NodeIndex> {
        let mut nodes = self.list();
        if let Some(index) = nodes.iter().position(|(known, _)| known == name) {
            return Ok(index as NodeIndex);
        }
        ensure!(nodes.len() < MAX_NODES, "the cluster names more than {MAX_NODES} nodes");
        let address = name.to_socket_addrs().into_iter().flatten().min_by_key(SocketAddr::is_ipv6);
        let address = address.with_context(|| format!("cannot resolve the node {name:?}"))?;
        nodes.push((name.to_owned(), address));
        Ok((nodes.len() - 1) as NodeIndex)
    }

    pub fn count(&self) -> usize {
        self.list().len()
    }

    pub fn name(&self, node: NodeIndex) -> String {
        self.list()[usize::from(node)].0.clone()
    }

    pub fn address(&self, node: NodeIndex) -> SocketAddr {
        self.list()[usize::from(node)].1
    }

    fn list(&self) -> MutexGuard<'_, Vec<(String, SocketAddr)>> {
        self.0.lock().expect("no thread panics while it holds the list")
    }
}
