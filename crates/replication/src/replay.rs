//! Catching up from the journal: the host reads it back, once for all the streams that lag.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use crate::codec::Reader;
use crate::entry::Entry;
use crate::record::Record;
use crate::tail::Tail;
use crate::wire::{Data, StreamId};
use crate::{LinkId, Malformed, PartitionId, Seqno};

/// One stream's wish for the records after a seqno. It is fed its partition's journal entries.
pub struct ReplayJob {
    /// Whose entries it needs.
    pub partition: PartitionId,
    link: LinkId,
    stream: StreamId,
    /// Dead once the stream has ended, or has reached the records in memory.
    wanted: Weak<()>,
    /// What has been read and not yet handed on. The uncommitted part may still be rolled back.
    tail: Tail,
    commit: Seqno,
}

/// Committed records on their way from the disk to a stream.
pub struct Replayed {
    pub(crate) link: LinkId,
    pub(crate) partition: PartitionId,
    pub(crate) stream: StreamId,
    pub(crate) after: Seqno,
    pub(crate) to: Seqno,
    /// Empty if the journal does not have them.
    pub(crate) records: Vec<u8>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Drop for Replayed {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.records.len(), Relaxed);
    }
}

impl ReplayJob {
    pub(crate) fn new(
        link: LinkId,
        partition: PartitionId,
        stream: StreamId,
        after: Seqno,
        wanted: &Arc<()>,
    ) -> Self {
        let wanted = Arc::downgrade(wanted);
        Self { partition, link, stream, wanted, tail: Tail::after(after), commit: after }
    }

    /// Whether its stream still waits for it.
    pub fn is_wanted(&self) -> bool {
        self.wanted.strong_count() > 0
    }

    /// Takes the partition's next entry. Fails if records that the stream needs are missing.
    pub fn read(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match Entry::read(entry)? {
            Entry::Data(Data::Changes { after, commit, records }) => {
                if after > self.tail.last() {
                    return Err(Malformed);
                }
                let (mut reader, mut seqno) = (Reader(records), after);
                while !reader.is_empty() {
                    let record = Record::read(&mut reader)?;
                    seqno += 1;
                    if seqno > self.tail.last() {
                        self.tail.push(record);
                    }
                }
                self.commit = self.commit.max(commit);
            }
            Entry::Rollback(last) => self.tail.truncate(last.clamp(self.commit, self.tail.last())),
            Entry::Delete => self.tail.truncate(self.commit),
            _ => {}
        }
        Ok(())
    }

    /// The committed records read so far, if they are at least `min_bytes` long. They count in
    /// `queued_bytes` until they are sent.
    pub fn take(&mut self, min_bytes: usize, queued_bytes: &Arc<AtomicUsize>) -> Option<Replayed> {
        let records = self.tail.range(self.tail.base(), self.commit);
        let replayed = (records.len() >= min_bytes).then(|| self.batch(records, queued_bytes))?;
        self.tail.trim(self.commit);
        Some(replayed)
    }

    /// Tells the stream to use a snapshot.
    pub fn give_up(self) -> Replayed {
        self.batch(&[], &Arc::default())
    }

    fn batch(&self, records: &[u8], queued_bytes: &Arc<AtomicUsize>) -> Replayed {
        queued_bytes.fetch_add(records.len(), Relaxed);
        Replayed {
            link: self.link,
            partition: self.partition,
            stream: self.stream,
            after: self.tail.base(),
            to: self.commit,
            records: records.to_vec(),
            queued_bytes: Arc::clone(queued_bytes),
        }
    }
}
