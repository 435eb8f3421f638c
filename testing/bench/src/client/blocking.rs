//! Blocking calls to a cluster's nodes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use braidstream_seats::resp::{Connection, OwnedReply, SlotRange, Value, slot_ranges};

use super::{Socket, Trust, moved_to};

/// More than this means that the nodes disagree.
const MAX_REDIRECTIONS: usize = 16;

/// Keeps one connection to each node that it has called.
pub struct Client {
    password: Option<String>,
    trust: Option<Trust>,
    timeout: Duration,
    connections: HashMap<String, Connection<Socket>>,
}

impl Client {
    pub fn new(password: Option<String>, timeout: Duration) -> Self {
        Self { password, trust: None, timeout, connections: HashMap::new() }
    }

    /// Speaks TLS, if it is given a CA.
    pub fn trusting(self, trust: Option<Trust>) -> Self {
        Self { trust, ..self }
    }

    /// Sends one request to this node. An error reply is a failure too.
    pub fn call(&mut self, node: &str, words: &[&str]) -> Result<OwnedReply> {
        match self.exchange(node, words)? {
            Value::Error(text) => bail!("{node} answered \"{}\"", text.escape_ascii()),
            reply => Ok(reply),
        }
    }

    /// Sends one request to `seed`, and follows redirections. Any other error reply is returned.
    pub fn call_via(&mut self, seed: &str, words: &[impl AsRef<[u8]>]) -> Result<OwnedReply> {
        let mut node = seed.to_owned();
        for _ in 0..MAX_REDIRECTIONS {
            match self.exchange(&node, words)? {
                Value::Error(text) if let Some(target) = moved_to(&text, &node) => node = target,
                reply => return Ok(reply),
            }
        }
        bail!("the nodes redirected a request {MAX_REDIRECTIONS} times")
    }

    /// The connection to a node, which is made if there is none.
    pub fn connection(&mut self, node: &str) -> Result<&mut Connection<Socket>> {
        match self.connections.entry(node.to_owned()) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let tcp = braidstream_net::connect_blocking(node, self.timeout)
                    .with_context(|| format!("cannot connect to {node}"))?;
                let session = self.trust.as_ref().map(|it| it.session(node)).transpose()?;
                let mut connection = Connection::new(Socket { tcp, session });
                if let Some(password) = &self.password {
                    let accepted = connection.authenticate(None, password);
                    accepted.with_context(|| format!("cannot log in to {node}"))?;
                }
                Ok(entry.insert(connection))
            }
        }
    }

    /// Asks for `CLUSTER <listing>`, which must have the shape of `CLUSTER SLOTS`.
    pub fn slot_ranges(&mut self, node: &str, listing: &str) -> Result<Vec<SlotRange>> {
        let reply = self.call(node, &["CLUSTER", listing])?;
        let ranges = slot_ranges(&reply, node);
        ranges.with_context(|| format!("{node} sent a malformed CLUSTER {listing}"))
    }

    fn exchange(&mut self, node: &str, words: &[impl AsRef<[u8]>]) -> Result<OwnedReply> {
        let reply = self.connection(node)?.call(words);
        if reply.is_err() {
            self.connections.remove(node);
        }
        reply.with_context(|| format!("no answer from {node}"))
    }
}
