//! Blocking calls to a cluster's nodes, for everything but the load itself.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use braidstream_seats::resp::{Connection, OwnedReply, SlotRange, Value, slot_ranges};

/// Keeps one connection to each node that it has called.
pub(crate) struct Client {
    password: Option<String>,
    timeout: Duration,
    connections: HashMap<String, Connection>,
}

impl Client {
    pub fn new(password: Option<String>, timeout: Duration) -> Self {
        Self { password, timeout, connections: HashMap::new() }
    }

    /// Sends one request. An error reply is a failure too.
    pub fn call(&mut self, node: &str, words: &[&str]) -> Result<OwnedReply> {
        let connection = match self.connections.entry(node.to_owned()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut connection = Connection::connect(node, self.timeout)
                    .with_context(|| format!("cannot connect to {node}"))?;
                if let Some(password) = &self.password {
                    let accepted = connection.authenticate(None, password);
                    accepted.with_context(|| format!("cannot log in to {node}"))?;
                }
                entry.insert(connection)
            }
        };
        match connection.call(words) {
            Ok(Value::Error(text)) => bail!("{node} answered \"{}\"", text.escape_ascii()),
            Ok(reply) => Ok(reply),
            Err(error) => {
                self.connections.remove(node);
                Err(error).with_context(|| format!("no answer from {node}"))
            }
        }
    }

    /// Asks for `CLUSTER <listing>`, which must have the shape of `CLUSTER SLOTS`.
    pub fn slot_ranges(&mut self, node: &str, listing: &str) -> Result<Vec<SlotRange>> {
        let reply = self.call(node, &["CLUSTER", listing])?;
        let ranges = slot_ranges(&reply, node);
        ranges.with_context(|| format!("{node} sent a malformed CLUSTER {listing}"))
    }
}
