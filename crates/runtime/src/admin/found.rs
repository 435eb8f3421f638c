//! The request that makes a Raft group, and so needs no leader.

use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;

use crate::admin::client::{SLOW_TIMEOUT, all_failed};
use crate::admin::{Admin, Request};

impl Admin {
    /// Founds the cluster through the first seed that can, unless it is a dry run. Returns false,
    /// having changed nothing, if any founder knows that the cluster exists.
    pub fn found(&self, dry_run: bool) -> Result<bool> {
        self.call_any_seed(&Request::Found { dry_run }, SLOW_TIMEOUT).map(|(_, is_new)| is_new)
    }

    /// Returns the first seed that answers, and its answer.
    pub(crate) fn call_any_seed<T: DeserializeOwned>(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<(String, T)> {
        let mut errors = Vec::new();
        for seed in &self.seeds {
            match self.call(seed, request, timeout) {
                Ok(answer) => return Ok((seed.clone(), answer)),
                Err(error) => errors.push(error),
            }
        }
        Err(all_failed(errors))
    }
}
