//! Blocking calls to a cluster's nodes, for everything but the load itself.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use braidstream_resp::{Connection, OwnedReply, SLOT_COUNT, Value};

/// One entry of `CLUSTER SLOTS` or `CLUSTER COPIES`. Nodes are named `host:port`.
#[derive(Clone, Debug)]
pub(crate) struct SlotRange {
    pub slots: RangeInclusive<usize>,
    pub active: String,
    pub replicas: Vec<String>,
}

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
        let entries = reply.as_array();
        let ranges = entries.and_then(|all| all.iter().map(|one| slot_range(one, node)).collect());
        ranges.with_context(|| format!("{node} sent a malformed CLUSTER {listing}"))
    }
}

fn slot_range(entry: &OwnedReply, asked: &str) -> Option<SlotRange> {
    let [first, last, active, replicas @ ..] = entry.as_array()? else { return None };
    let slot = |reply: &OwnedReply| {
        usize::try_from(reply.as_integer()?).ok().filter(|&slot| slot < SLOT_COUNT)
    };
    let name = |node: &OwnedReply| {
        let [host, port, ..] = node.as_array()? else { return None };
        Some(node_name(host.as_str().unwrap_or(""), &port.as_integer()?.to_string(), asked))
    };
    Some(SlotRange {
        slots: slot(first)?..=slot(last).filter(|&last| Some(last) >= slot(first))?,
        active: name(active)?,
        replicas: replicas.iter().map(name).collect::<Option<_>>()?,
    })
}

/// Names a node as `host:port`. An empty host means that of the node that was `asked`.
pub(crate) fn node_name(host: &str, port: &str, asked: &str) -> String {
    match host {
        "" => format!("{}:{port}", asked.rsplit_once(':').map_or(asked, |(host, _)| host)),
        _ if host.contains(':') && !host.starts_with('[') => format!("[{host}]:{port}"),
        _ => format!("{host}:{port}"),
    }
}
