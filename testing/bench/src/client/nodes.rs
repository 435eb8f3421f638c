//! Numbers the nodes of a cluster in the order in which they are first named.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

const MAX_NODES: usize = 4096;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
        let address = choose(name.to_socket_addrs().into_iter().flatten().collect());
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

/// Of a name's addresses, one that answers, or else the first. IPv4 comes first.
fn choose(mut addresses: Vec<SocketAddr>) -> Option<SocketAddr> {
    addresses.sort_by_key(SocketAddr::is_ipv6);
    let probe = || braidstream_net::connect_blocking(&addresses[..], PROBE_TIMEOUT)?.peer_addr();
    (addresses.len() > 1).then(probe).and_then(Result::ok).or(addresses.first().copied())
}

#[test]
fn a_node_is_dialled_at_the_address_of_its_name_that_answers() {
    let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let open = node.local_addr().unwrap();
    assert_eq!(choose(vec![([127, 0, 0, 2], open.port()).into(), open]), Some(open));
}
