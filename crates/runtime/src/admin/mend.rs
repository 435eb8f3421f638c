//! Bringing back a partition whose active has bad blocks (rule D5).

use std::time::Duration;

use anyhow::{Result, ensure};
use braidstream_log::run::{KeyRange, OwnedName};
use braidstream_replication::PartitionId;

use crate::admin::{Admin, ExcerptPage, Request};
use crate::admin_server::MAX_REQUEST_BYTES;
use crate::mending::chain_checksum;

/// Each request may read the whole partition.
const TIMEOUT: Duration = Duration::from_secs(60 * 60);
const PIECE_BYTES: usize = MAX_REQUEST_BYTES / 2;

impl Admin {
    /// The keys that each bad block of this node's copy may have held.
    pub fn bad_ranges(&self, address: &str, partition: PartitionId) -> Result<Vec<KeyRange>> {
        self.call(address, &Request::BadRanges { partition }, TIMEOUT)
    }

    /// `lacking` are that node's own [bad ranges](Self::bad_ranges).
    pub fn excerpt_page(
        &self,
        address: &str,
        partition: PartitionId,
        (ranges, lacking): (&[KeyRange], &[KeyRange]),
        from: Option<OwnedName>,
    ) -> Result<ExcerptPage> {
        let (ranges, lacking) = (ranges.to_vec(), lacking.to_vec());
        self.call(address, &Request::Excerpt { partition, ranges, lacking, from }, TIMEOUT)
    }

    /// Brings the node at `address` what the `other` has of these ranges, one page at a time. `pages` is
    /// the checksum of those that it has been brought, if any.
    pub fn bring_excerpt(
        &self,
        (other, address): (&str, &str),
        partition: PartitionId,
        ranges: &[KeyRange],
        pages: &mut Option<u32>,
    ) -> Result<()> {
        // Only a copy that fails is searched for bad blocks, since that reads all of it.
        self.bring_pages((other, address), partition, (ranges, &[]), pages).or_else(|error| {
            let lacking = self.bad_ranges(other, partition).ok().filter(|it| !it.is_empty());
            self.bring_pages((other, address), partition, (ranges, &lacking.ok_or(error)?), pages)
        })
    }

    fn bring_pages(
        &self,
        (other, address): (&str, &str),
        partition: PartitionId,
        (ranges, lacking): (&[KeyRange], &[KeyRange]),
        pages: &mut Option<u32>,
    ) -> Result<()> {
        let (mut from, mut records) = (None, None);
        loop {
            let page = self.excerpt_page(other, partition, (ranges, lacking), from)?;
            ensure!(
                *records.get_or_insert(page.records.clone()) == page.records,
                "its copy is changing"
            );
            *pages = Some(self.stage(address, &page, *pages)?);
            from = page.next;
            if from.is_none() {
                return Ok(());
            }
        }
    }

    /// If it `accepts_loss`, it gives up those of the bad blocks' keys that the `pages` do not supply.
    pub fn mend(
        &self,
        address: &str,
        partition: PartitionId,
        ranges: &[KeyRange],
        pages: Option<u32>,
        accepts_loss: bool,
    ) -> Result<()> {
        let (ranges, checksum) = (ranges.to_vec(), pages);
        self.call(address, &Request::Mend { partition, ranges, checksum, accepts_loss }, TIMEOUT)
    }

    /// Returns the checksum of all pages.
    fn stage(&self, address: &str, page: &ExcerptPage, earlier: Option<u32>) -> Result<u32> {
        let json = serde_json::to_vec(page)?;
        for (index, piece) in json.chunks(PIECE_BYTES).enumerate() {
            let (offset, piece) = (index * PIECE_BYTES, String::from_utf8(piece.into())?);
            self.call::<()>(address, &Request::StageExcerpt { offset, piece }, TIMEOUT)?;
        }
        let checksum = chain_checksum(earlier.unwrap_or(0), &json);
        self.call(address, &Request::KeepExcerpt { earlier, checksum }, TIMEOUT).map(|()| checksum)
    }
}
