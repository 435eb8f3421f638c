//! The request that resets a node's steady clock. It needs no leader.

use anyhow::{Context, Result};
use braidstream_replication::NodeId;

use crate::admin::client::SLOW_TIMEOUT;
use crate::admin::{Admin, Request};

impl Admin {
    /// How many milliseconds the node's steady clock would go forward, or back if negative. With
    /// that number as `accepted_ms`, it moves.
    pub fn reset_clock(&self, node: NodeId, accepted_ms: Option<i64>) -> Result<i64> {
        let address = self.status()?.address_of(node);
        let address = address.with_context(|| format!("node {node} is not a member"))?;
        self.call(&address, &Request::ResetClock { accepted_ms }, SLOW_TIMEOUT)
    }
}
