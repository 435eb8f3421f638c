//! Bringing back a partition whose active has bad blocks (rule D5).

use std::time::Duration;

use anyhow::Result;
use braidstream_log::run::KeyRange;
use braidstream_replication::PartitionId;

use crate::admin::{Admin, Excerpt, Request};

/// Each request may read the whole partition.
const TIMEOUT: Duration = Duration::from_secs(60 * 60);

impl Admin {
    /// The keys that each bad block of this node's copy may have held.
    pub fn bad_ranges(&self, address: &str, partition: PartitionId) -> Result<Vec<KeyRange>> {
        self.call(address, &Request::BadRanges { partition }, TIMEOUT)
    }

    pub fn excerpt(
        &self,
        address: &str,
        partition: PartitionId,
        ranges: &[KeyRange],
    ) -> Result<Excerpt> {
        self.call(address, &Request::Excerpt { partition, ranges: ranges.to_vec() }, TIMEOUT)
    }

    /// Without an excerpt, the keys of the bad blocks are lost.
    pub fn mend(
        &self,
        address: &str,
        partition: PartitionId,
        ranges: &[KeyRange],
        excerpt: Option<Excerpt>,
    ) -> Result<()> {
        self.call(address, &Request::Mend { partition, ranges: ranges.to_vec(), excerpt }, TIMEOUT)
    }
}
