//! Reads the listings that tell a client which nodes hold which slots.

use std::ops::RangeInclusive;

use crate::resp::{OwnedReply, SLOT_COUNT};

/// One entry of `CLUSTER SLOTS` or `CLUSTER COPIES`. Nodes are named `host:port`.
#[derive(Clone, Debug)]
pub struct SlotRange {
    pub slots: RangeInclusive<usize>,
    pub active: String,
    pub replicas: Vec<String>,
}

/// `None` if the listing, which came from the node `asked`, is malformed.
pub fn slot_ranges(listing: &OwnedReply, asked: &str) -> Option<Vec<SlotRange>> {
    listing.as_array()?.iter().map(|entry| slot_range(entry, asked)).collect()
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
pub fn node_name(host: &str, port: &str, asked: &str) -> String {
    match host {
        "" => format!("{}:{port}", asked.rsplit_once(':').map_or(asked, |(host, _)| host)),
        _ if host.contains(':') && !host.starts_with('[') => format!("[{host}]:{port}"),
        _ => format!("{host}:{port}"),
    }
}
