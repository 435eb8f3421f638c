//! The requests that make a Raft group, and so need no leader.

use std::time::Duration;

use anyhow::Result;
use braidstream_control::Takeover;
use braidstream_replication::NodeId;
use serde::de::DeserializeOwned;

use crate::admin::client::{SLOW_TIMEOUT, all_failed};
use crate::admin::{Admin, Request};

impl Admin {
    /// Founds the cluster through the first seed that can, unless it is a dry run. Returns false,
    /// having changed nothing, if any founder knows that the cluster exists.
    pub fn found(&self, dry_run: bool) -> Result<bool> {
        self.call_any_seed(&Request::Found { dry_run }, SLOW_TIMEOUT)
    }

    /// Plans how the nodes that answer would go on without a lost Raft group. Given the survivors
    /// of that plan as `confirmed`, carries it out.
    pub fn take_over(&self, confirmed: Option<Vec<NodeId>>) -> Result<Takeover> {
        // It waits for the lost nodes, and then for the survivors' disks.
        self.call_any_seed(&Request::TakeOver { confirmed }, 2 * SLOW_TIMEOUT)
    }

    fn call_any_seed<T: DeserializeOwned>(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let mut errors = Vec::new();
        for seed in &self.seeds {
            match self.call(seed, request, timeout) {
                Ok(answer) => return Ok(answer),
                Err(error) => errors.push(error),
            }
        }
        Err(all_failed(errors))
    }
}
