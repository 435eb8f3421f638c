//! Bringing back a partition whose active has bad blocks (rule D5).

use std::time::Duration;

use anyhow::Result;
use braidstream_log::run::KeyRange;
use braidstream_replication::PartitionId;

use crate::admin::{Admin, Excerpt, Request};
use crate::admin_server::MAX_REQUEST_BYTES;

/// Each request may read the whole partition.
const TIMEOUT: Duration = Duration::from_secs(60 * 60);
const PIECE_BYTES: usize = MAX_REQUEST_BYTES / 2;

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

    /// If it `accepts_loss`, it gives up those of the bad blocks' keys that no excerpt supplies.
    pub fn mend(
        &self,
        address: &str,
        partition: PartitionId,
        ranges: &[KeyRange],
        excerpt: Option<&Excerpt>,
        accepts_loss: bool,
    ) -> Result<()> {
        let checksum = excerpt.map(|it| self.stage(address, it)).transpose()?;
        let request = Request::Mend { partition, ranges: ranges.to_vec(), checksum, accepts_loss };
        self.call(address, &request, TIMEOUT)
    }

    /// Returns the excerpt's checksum.
    fn stage(&self, address: &str, excerpt: &Excerpt) -> Result<u32> {
        let json = serde_json::to_vec(excerpt)?;
        for (index, piece) in json.chunks(PIECE_BYTES).enumerate() {
            let (offset, piece) = (index * PIECE_BYTES, String::from_utf8(piece.into())?);
            self.call::<()>(address, &Request::StageExcerpt { offset, piece }, TIMEOUT)?;
        }
        Ok(crc_fast::crc32_iscsi(&json))
    }
}
