//! Asks blank founders to found their cluster.

use anyhow::{Context, Result};

use crate::admin::client::SLOW_TIMEOUT;
use crate::admin::{Admin, Request};

impl Admin {
    /// Founds the cluster through the first seed, unless it is a dry run. Returns false, having
    /// changed nothing, if any founder knows that the cluster exists.
    pub fn found(&self, dry_run: bool) -> Result<bool> {
        let seed = self.seeds.first().context("there is no node to ask")?;
        self.call(seed, &Request::Found { dry_run }, SLOW_TIMEOUT)
    }
}
