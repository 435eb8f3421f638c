//! The requests that give a cluster its first lineage, and so need no leader.

use anyhow::Result;

use crate::admin::client::{SLOW_TIMEOUT, all_failed};
use crate::admin::{Admin, Request};

impl Admin {
    /// Founds the cluster through the first seed that can, unless it is a dry run. Returns false,
    /// having changed nothing, if any founder knows that the cluster exists.
    pub fn found(&self, dry_run: bool) -> Result<bool> {
        self.ask_any_seed(&Request::Found { dry_run })
    }

    /// States that the seeds' folders, of version 0.5.0 or earlier, are the cluster's current ones.
    /// Returns false, having changed nothing, if it needs no upgrade.
    pub fn upgrade(&self) -> Result<bool> {
        self.ask_any_seed(&Request::Upgrade)
    }

    fn ask_any_seed(&self, request: &Request) -> Result<bool> {
        let mut errors = Vec::new();
        for seed in &self.seeds {
            match self.call(seed, request, SLOW_TIMEOUT) {
                Ok(has_changed) => return Ok(has_changed),
                Err(error) => errors.push(error),
            }
        }
        Err(all_failed(errors))
    }
}
