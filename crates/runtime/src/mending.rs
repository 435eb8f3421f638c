//! A node's part in `braidstream mend` (rule D5).

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_log::run::{self, Hole, KeyRange, Outgoing, OwnedName, Repair, Stack};
use braidstream_net::mailbox::Outbox;
use braidstream_node::{SharedFile, SpooledChunk, Spools, Table};
use braidstream_replication::{Epoch, PartitionId, Seqno};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::admin::ExcerptPage;
use crate::link_thread::{Message, call};

/// Both nodes hold a page in memory, also as JSON, which takes up to four characters for a byte.
const PAGE_BYTES: usize = 4 << 20;
/// A page's last value may be of the largest size.
const MAX_PAGE_JSON_BYTES: usize = 128 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// See [`ExcerptPage::records`].
type Records = Vec<(Epoch, Seqno)>;

/// The pages that the command has brought from other copies. Their blocks wait in a file.
pub struct StagedExcerpts {
    spools: Spools,
    staged: Mutex<Staged>,
}

#[derive(Default)]
struct Staged {
    /// Of the next page, as far as it has come.
    json: Vec<u8>,
    /// Of all pages, so that the command that has brought them can be told from any other.
    checksum: u32,
    file: Option<Arc<SharedFile>>,
    /// Each with its last page, whose blocks have gone to the list.
    excerpts: Vec<(ExcerptPage, Vec<Arc<SpooledChunk>>)>,
}

/// The checksum of the pages so far, and of one more.
pub fn chain_checksum(earlier: u32, json: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(
        [earlier, crc_fast::crc32_iscsi(json)].map(u32::to_le_bytes).as_flattened(),
    )
}

impl StagedExcerpts {
    pub fn new(spools: Spools) -> Self {
        Self { spools, staged: Mutex::default() }
    }

    pub fn put(&self, offset: usize, piece: &str) -> Result<()> {
        ensure!(offset <= MAX_PAGE_JSON_BYTES, "the page is too large");
        let json = &mut self.staged.lock().json;
        json.truncate(offset);
        json.extend_from_slice(piece.as_bytes());
        Ok(())
    }

    /// Adds the page that was put. With no `earlier` ones it starts afresh. It waits for the disk.
    pub fn keep(&self, earlier: Option<u32>, checksum: u32) -> Result<()> {
        // A disk that hangs must not keep the lock from `put`.
        let mut staged = std::mem::take(&mut *self.staged.lock());
        let json = std::mem::take(&mut staged.json);
        staged = earlier.map_or_else(Staged::default, |_| staged);
        staged.checksum = chain_checksum(staged.checksum, &json);
        ensure!(staged.checksum == checksum, "another `mend` has come between");
        let mut page: ExcerptPage = serde_json::from_slice(&json)?;
        let file =
            staged.file.take().map_or_else(|| self.spools.create_shared(Arc::default()), Ok)?;
        // An excerpt that was given up half way is dropped.
        let begun = staged.excerpts.pop_if(|(last, _)| last.next.is_some());
        let begun = begun.filter(|(last, _)| page.from.is_some() && last.next == page.from);
        ensure!(
            begun.as_ref().map_or(page.from.is_none(), |(it, _)| it.records == page.records),
            "that copy has changed meanwhile"
        );
        let (keys, mut blocks) =
            begun.map(|(it, blocks)| (it.partial_keys, blocks)).unwrap_or_default();
        page.partial_keys.extend(keys);
        for block in std::mem::take(&mut page.blocks) {
            blocks.push(Arc::new(file.append(&block)?));
        }
        staged.excerpts.push((page, blocks));
        *self.staged.lock() = Staged { file: Some(file), ..staged };
        Ok(())
    }

    /// The complete ones, each with its copy's records. Their seqnos have yet to be set.
    pub fn read(&self, checksum: u32) -> Result<Vec<(Records, run::Excerpt)>> {
        let staged = self.staged.lock();
        ensure!(staged.checksum == checksum, "another `mend` has come between");
        let complete = staged.excerpts.iter().filter(|(last, _)| last.next.is_none());
        let read = |chunk: Arc<SpooledChunk>| {
            let mut block = Vec::new();
            chunk.read(&mut block).map(|()| block)
        };
        Ok(Vec::from_iter(complete.map(|(last, blocks)| {
            let (records, lacking) = (last.records.clone(), last.lacking.clone());
            let blocks = Box::new(blocks.clone().into_iter().map(read));
            let partial_keys = last.partial_keys.clone();
            (records, run::Excerpt { seqno: 0, lacking, partial_keys, blocks })
        })))
    }

    pub fn clear(&self) {
        *self.staged.lock() = Staged::default();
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

    pub async fn excerpt(
        &self,
        ranges: Vec<KeyRange>,
        lacking: Vec<KeyRange>,
        from: Option<OwnedName>,
    ) -> Result<ExcerptPage> {
        let (records, stack, whole) = self.borrow_runs().await?;
        let whole = whole.context("a change to its copy needed a bad block")?;
        let read = move || {
            let start = (&from.clone().unwrap_or_default(), PAGE_BYTES);
            let run::Page { blocks, partial_keys, next } =
                whole.excerpt((&stack, &lacking), &ranges, start)?;
            Ok(ExcerptPage { records, lacking, from, blocks, partial_keys, next })
        };
        spawn_blocking(read).await?
    }

    pub async fn mend(
        &self,
        ranges: Vec<KeyRange>,
        excerpts: Vec<(Records, run::Excerpt)>,
        accepts_loss: bool,
    ) -> Result<()> {
        let (holes, partition) = (self.holes().await?, self.partition);
        ensure!(holes.iter().map(Hole::range).eq(ranges), "its bad blocks have changed");
        let begin = call(self.outbox, move |node, _| {
            let in_this_log = |(records, excerpt): (Records, run::Excerpt)| {
                let is_shared =
                    |&(epoch, at): &_| node.replicator().epoch_at(partition, at) == Some(epoch);
                records
                    .into_iter()
                    .find(is_shared)
                    .map(|(_, seqno)| run::Excerpt { seqno, ..excerpt })
            };
            let excerpts = Vec::from_iter(excerpts.into_iter().filter_map(in_this_log));
            ensure!(
                accepts_loss || holes.iter().all(|hole| hole.is_covered_by(&excerpts)),
                "it is too old, or has bad blocks there too"
            );
            let repair = Repair { holes, excerpts, accepts_loss };
            ensure!(node.mend(partition, repair), "this copy is no longer a failed active");
            Ok(())
        });
        begin.await.context("it is stopping")??;
        let outcome = || {
            call(self.outbox, move |node, _| {
                let is_mended = !node.replicator().copy_status(partition).state_failed;
                (is_mended || !node.replicator().is_mending(partition)).then_some(is_mended)
            })
        };
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Some(is_mended) = outcome().await.context("it is stopping")? {
                ensure!(
                    is_mended,
                    "some of the keys are newer here or damaged there, or the disk failed again"
                );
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

    async fn borrow_runs(&self) -> Result<(Records, Stack, Option<Outgoing>)> {
        let ((sender, runs), partition) = (oneshot::channel(), self.partition);
        let take = move |stack, whole| drop(sender.send((stack, whole)));
        let position = call(self.outbox, move |node, _| node.lend_runs(partition, take)).await;
        let lent = position.flatten().zip(runs.await.ok());
        let (position, (stack, whole)) = lent.context("its copy is empty, or has panicked")?;
        Ok((position, stack, whole))
    }
}
