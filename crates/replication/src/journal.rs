//! What the host must keep on disk: batches of entries, each about one partition.

use crate::codec::{Reader, put_bytes, put_varint};
pub use crate::entry::Entry;
use crate::{Epoch, Malformed, PartitionId, Seqno};

/// Appends one entry to a batch.
pub fn put_entry(batch: &mut Vec<u8>, partition: PartitionId, entry: &[u8]) {
    put_varint(batch, partition.into());
    put_bytes(batch, entry);
}

/// Splits a batch into its entries. Batches laid end to end are a batch too.
pub fn entries(batch: &[u8]) -> impl Iterator<Item = Result<(PartitionId, &[u8]), Malformed>> {
    let mut reader = Reader(batch);
    std::iter::from_fn(move || {
        if reader.is_empty() {
            return None;
        }
        let entry = reader.narrow().and_then(|partition| Ok((partition, reader.bytes()?)));
        if entry.is_err() {
            reader.rest();
        }
        Some(entry)
    })
}

/// How far a copy has come. It changes whenever the copy gets anything from an active, or becomes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Its last record.
    pub end: (Epoch, Seqno),
    /// It has yet to be repaired.
    pub is_damaged: bool,
}

/// Rebuilds one copy from its entries, on any thread. `Default` is a node that has no copy.
pub trait Replay: Default + Send + 'static {
    /// Takes the copy's next entry: first those of its [`Image`]s, then those journaled after.
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed>;

    /// Shows it, in order, the entries that it cannot replay because earlier ones are lost. `None`
    /// stands for a further gap. It must stay the copy that it was before the first.
    fn salvage(&mut self, _entry: Option<&[u8]>) {}

    /// A whole snapshot has followed those entries, and will be replayed next.
    fn forget_salvage(&mut self) {}

    /// Notes that entries after the ones replayed so far were lost.
    fn mark_damaged(&mut self);

    /// Makes it an empty, damaged copy that stands in for one that cannot be read, and so ignores
    /// that one's entries. If it cannot [be one](Self::is_stand_in), the unread copy is erased.
    fn stand_in(&mut self) {}

    /// Whether the unread copy has yet to be given up, so that the store must keep it.
    fn is_stand_in(&self) -> bool {
        false
    }

    /// `None` if it cannot go back to what it was before some damage. The store then gives up for good
    /// what it cannot read.
    fn standing(&self) -> Option<Standing> {
        None
    }

    /// Asked after the last entry. A copy that says no gets a [stand-in](Self::stand_in).
    fn is_consistent(&self) -> bool {
        true
    }
}

/// A copy frozen between two batches, as entries that replace its journaled ones.
pub trait Image: Send + 'static {
    /// Whether the other methods may be called yet.
    fn is_ready(&mut self) -> bool {
        true
    }

    /// Whether it holds only what changed since the copy's last image. It is then replayed after
    /// that one, and otherwise in its place.
    fn is_delta(&self) -> bool {
        false
    }

    /// About how large a delta would be if it were whole, if that is known.
    fn whole_bytes(&self) -> Option<u64> {
        None
    }

    /// Appends the next entry, without [`put_entry`]'s header. Returns whether more follow.
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool;

    /// Asked after the last entry, and while it is not ready. An image that says yes will never be
    /// complete, and replaces nothing.
    fn has_failed(&self) -> bool {
        false
    }
}
