//! What `WATCH` remembers of a key, and whether that still holds at `EXEC` (rule W11).
//!
//! A watch names a point in the partition's log, by its branch and seqno. So any active whose log
//! leads through that point can judge it, by the key's seqno or that of its tombstone.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use braidstream_replication::{Branch, History, HistoryId, Seqno};
use xxhash_rust::xxh3::xxh3_64;

use crate::table::{Table, Txn};

/// Tombstones are young for 32 to 40 seconds: these many samples, each so many seconds apart.
const SAMPLES: usize = 5;
const SECONDS_PER_SAMPLE: u8 = 8;

/// Clients and gateways only pass it on.
#[derive(Clone, Copy, Debug)]
pub struct Watch {
    pub version: Seqno,
    /// A hash of all else that must stay the same.
    pub stamp: u64,
}

/// The log that leads to a table, as of the start of its last tenure.
#[derive(Clone)]
pub(super) struct Ancestry {
    history: History,
    pub last: Seqno,
}

/// Until its first tenure a table shares a branch only with its forks, since it may have replaced
/// one that had lost or later writes.
impl Default for Ancestry {
    fn default() -> Self {
        static NEXT: LazyLock<AtomicU64> = LazyLock::new(|| rand::random::<u64>().into());
        let id = HistoryId { epoch: 0, tag: NEXT.fetch_add(1, Ordering::Relaxed) };
        Self { history: History(vec![Branch { id, first: 0 }]), last: 0 }
    }
}

/// Tells the tombstones that a watch of under 30 s may need. By default none is young, since nothing
/// would age or shed them while a node loads.
#[derive(Clone, Copy, Default)]
pub(super) struct Youth {
    /// The table's seqnos, oldest first.
    samples: Option<[Seqno; SAMPLES]>,
    seconds: u8,
}

impl Youth {
    /// A table that takes another's place cannot tell the age of the tombstones that it is sent.
    pub fn of_replacement(self) -> Self {
        Self { samples: self.samples.map(|_| [0; SAMPLES]), seconds: 0 }
    }

    /// Later tombstones are young.
    pub fn after(&self) -> Seqno {
        self.samples.map_or(Seqno::MAX, |it| it[0])
    }
}

impl Table {
    /// See [`braidstream_node::Table::begin_tenure`].
    pub fn follow_history(&mut self, history: History, last: Seqno) {
        self.ancestry = Ancestry { history, last };
    }

    /// From now on, [`Self::age_tombstones`] must be called about once a second.
    pub fn keep_young_tombstones(&mut self) {
        self.items.youth.samples.get_or_insert_default();
    }

    pub fn age_tombstones(&mut self) {
        let (seqno, Youth { samples, seconds }) = (self.items.seqno, &mut self.items.youth);
        *seconds = (*seconds + 1) % SECONDS_PER_SAMPLE;
        if let (0, Some(samples)) = (seconds, samples) {
            samples.rotate_left(1);
            samples[SAMPLES - 1] = seqno;
            self.purge_heavy_runs();
        }
    }
}

impl Txn<'_, '_> {
    pub fn watch(&mut self, key: &[u8]) -> Watch {
        let (version, exists) = (self.version(key), self.exists(key));
        let branch = self.base.table.ancestry.history.0.last();
        Watch { version, stamp: branch.map_or(0, |it| self.stamp(it, exists)) }
    }

    /// It errs only towards no: if the log no longer leads through the watch, or has forgotten
    /// the deletions since.
    pub fn is_unchanged(&mut self, key: &[u8], watch: Watch) -> bool {
        if self.changed_since(key, watch.version) {
            return false;
        }
        let (exists, mut next) = (self.exists(key), Seqno::MAX);
        self.base.table.ancestry.history.0.iter().rev().any(|branch| {
            let end = std::mem::replace(&mut next, branch.first);
            watch.version < end && watch.stamp == self.stamp(branch, exists)
        })
    }

    /// Whether a shortage has purged the young tombstones that would show if this absent key has changed.
    pub fn cannot_check(&mut self, key: &[u8], watch: Watch) -> bool {
        let (items, hashed) = (&self.base.table.items, self.key(key));
        (items.youth.after()..items.purged).contains(&watch.version)
            && self.base.record(hashed).is_none()
    }

    fn exists(&self, key: &[u8]) -> bool {
        self.peek(self.key(key)).is_some()
    }

    /// Another site may have sold the seat if the turn differs. And a key that was lost with a bad
    /// block leaves no tombstone.
    fn stamp(&self, branch: &Branch, exists: bool) -> u64 {
        let parts = [branch.id.epoch, branch.id.tag, self.base.table.turn(), exists.into()];
        xxh3_64(parts.map(u64::to_le_bytes).as_flattened())
    }
}
