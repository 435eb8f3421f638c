//! The requests that give a cluster its first lineage, and so need no leader.

use anyhow::Result;
use serde::de::IgnoredAny;

use crate::admin::client::{SLOW_TIMEOUT, all_failed};
use crate::admin::{Admin, OutcomeUnknown, Request};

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
        let (mut errors, mut doubt) = (Vec::new(), None);
        for seed in &self.seeds {
            // A seed that is stuck gets no change, which it could carry out much later.
            let probe = self.call::<IgnoredAny>(seed, &Request::Members, SLOW_TIMEOUT);
            match probe.and_then(|_| self.call::<bool>(seed, request, SLOW_TIMEOUT)) {
                // If this seed finds it done, an earlier one may have done it.
                Ok(has_changed) => return Ok(has_changed || doubt.is_some()),
                Err(error) if error.is::<OutcomeUnknown>() => doubt = Some(error),
                Err(error) => errors.push(error),
            }
        }
        Err(doubt.unwrap_or_else(|| all_failed(errors)))
    }
}
