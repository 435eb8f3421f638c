//! A node's part in `braidstream mend` (rule D5).

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_log::run::{self, Hole, KeyRange, Outgoing, Stack};
use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use braidstream_replication::{Epoch, PartitionId, Seqno};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::admin::Excerpt;
use crate::link_thread::{Message, call};

/// Both nodes hold an excerpt in memory, also as JSON, which takes up to four characters for a byte.
const MAX_EXCERPT_BYTES: usize = 24 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The JSON of an excerpt, as far as it has come.
#[derive(Default)]
pub struct StagedExcerpt(Mutex<Vec<u8>>);

impl StagedExcerpt {
    pub fn put(&self, offset: usize, piece: &str) -> Result<()> {
        ensure!(offset <= 5 * MAX_EXCERPT_BYTES, "the excerpt is too large");
        let mut json = self.0.lock();
        json.truncate(offset);
        json.extend_from_slice(piece.as_bytes());
        Ok(())
    }

    pub fn take(&self, checksum: u32) -> Result<Excerpt> {
        let json = std::mem::take(&mut *self.0.lock());
        ensure!(crc_fast::crc32_iscsi(&json) == checksum, "another `mend` has come between");
        Ok(serde_json::from_slice(&json)?)
    }
}

pub struct Mender<'a, T: Table> {
    pub outbox: &'a Outbox<Message<T>>,
    pub partition: PartitionId,
}

impl<T: Table> Mender<'_, T> {
    pub async fn bad_ranges(&self) -> Result<Vec<KeyRange>> {
        Ok(self.holes().await?.iter().map(Hole::range).collect())
    }

    pub async fn excerpt(&self, ranges: Vec<KeyRange>) -> Result<Excerpt> {
        let ((epoch, seqno), _, whole) = self.borrow_runs().await?;
        let whole = whole.context("a change to its copy needed a bad block")?;
        let blocks = spawn_blocking(move || whole.excerpt(&ranges, MAX_EXCERPT_BYTES)).await??;
        let too_large = || format!("those keys take more than {MAX_EXCERPT_BYTES} bytes");
        Ok(Excerpt { epoch, seqno, blocks: blocks.with_context(too_large)? })
    }

    pub async fn mend(
        &self,
        ranges: Vec<KeyRange>,
        excerpt: Option<Excerpt>,
        accepts_loss: bool,
    ) -> Result<()> {
        let (holes, partition) = (self.holes().await?, self.partition);
        ensure!(holes.iter().map(Hole::range).eq(ranges), "its bad blocks have changed");
        ensure!(accepts_loss || excerpt.is_some() || holes.is_empty(), "keys would be lost");
        let excerpt = excerpt.map(|Excerpt { epoch, seqno, blocks }| {
            (epoch, run::Excerpt { seqno, blocks, accepts_loss })
        });
        let has_begun = call(self.outbox, move |node, _| node.mend(partition, holes, excerpt));
        ensure!(
            has_begun.await == Some(true),
            "the other copy is too old, or this one is no longer a failed active"
        );
        let outcome = || {
            call(self.outbox, move |node, _| {
                let is_mended = !node.replicator().copy_status(partition).state_failed;
                (is_mended || !node.replicator().is_mending(partition)).then_some(is_mended)
            })
        };
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(is_mended) = outcome().await.context("it is stopping")? {
                ensure!(is_mended, "some of the keys are newer here, or the disk failed again");
                tracing::warn!(
                    partition,
                    is_loss = accepts_loss,
                    "an operator has had bad blocks replaced"
                );
                return Ok(());
            }
        }
    }

    async fn holes(&self) -> Result<Vec<Hole>> {
        let (_, stack, _) = self.borrow_runs().await?;
        let holes = spawn_blocking(move || stack.find_holes()).await??;
        holes.context("what had failed can be read again: restart it")
    }

    async fn borrow_runs(&self) -> Result<((Epoch, Seqno), Stack, Option<Outgoing>)> {
        let ((sender, runs), partition) = (oneshot::channel(), self.partition);
        let take = move |stack, whole| drop(sender.send((stack, whole)));
        let position = call(self.outbox, move |node, _| node.lend_runs(partition, take)).await;
        let lent = position.flatten().zip(runs.await.ok());
        let (position, (stack, whole)) = lent.context("its copy is empty, or has panicked")?;
        Ok((position, stack, whole))
    }
}
