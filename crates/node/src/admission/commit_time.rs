//! How long a node's larger changes have lately taken, from their evaluation until they were applied.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_replication::{Millis, Seqno};

/// A long time is forgotten this many times more slowly than time passes.
const MEMORY: Millis = 4;

/// A write that was held back is run only if this many commits fit in the rest of its time.
const COMMIT_MARGIN: Millis = 4;

/// When the longest commit of any shard will have been forgotten. The shards share the links and
/// the disks, so one that has had no commit of its own lately must go by the others'.
pub(crate) type ForgottenAt = Arc<AtomicU64>;

/// A shard's. It times one change at a time.
pub(crate) struct CommitTime {
    timed: Option<Timed>,
    forgotten_at: ForgottenAt,
    /// No change counts for longer, or a pause of the node would be remembered long after it.
    limit: Millis,
}

struct Timed {
    slot: usize,
    seqno: Seqno,
    bytes: usize,
    staged_at: Millis,
}

impl CommitTime {
    pub fn new(forgotten_at: ForgottenAt, limit: Millis) -> Self {
        Self { timed: None, forgotten_at, limit }
    }

    /// Small changes pass large ones on the links, so they would not show the wait.
    #[inline]
    pub fn note_staged(&mut self, slot: usize, seqno: Seqno, bytes: usize, now: Millis) {
        if self.timed.as_ref().is_none_or(|timed| bytes > 2 * timed.bytes) {
            self.timed = Some(Timed { slot, seqno, bytes, staged_at: now });
        }
    }

    /// The slot's changes up to `seqno` are applied, or have been given up.
    #[inline]
    pub fn note_ended(&mut self, slot: usize, seqno: Seqno, now: Millis) {
        if let Some(timed) = self.timed.take_if(|it| it.slot == slot && it.seqno <= seqno) {
            let taken = (now - timed.staged_at).min(self.limit);
            self.forgotten_at.fetch_max(now + MEMORY * taken, Relaxed);
        }
    }

    /// How long after its arrival a write may start that has waited for earlier ones to commit. It will
    /// wait again, behind those. If it then ran out of time, its abort would take its partition's other
    /// writes along.
    ///
    /// The links send a small write first, so the large ones' commits say less of its own.
    pub fn patience(&self, is_small: bool, now: Millis) -> Millis {
        // A write that has hardly waited is worth trying, however long commits take.
        let least = if is_small { self.limit / 2 } else { self.limit / 6 };
        self.limit.saturating_sub(COMMIT_MARGIN * self.lately(now)).max(least)
    }

    fn lately(&self, now: Millis) -> Millis {
        self.forgotten_at.load(Relaxed).saturating_sub(now) / MEMORY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Millis = 1_500;

    #[test]
    fn a_pause_is_forgotten_as_soon_as_the_slowest_commit_is() {
        let mut time = CommitTime::new(ForgottenAt::default(), LIMIT);
        time.note_staged(0, 1, 100, 0);
        time.note_ended(0, Seqno::MAX, 60_000);
        assert_eq!([60_000, 66_000].map(|now| time.lately(now)), [LIMIT, 0]);
    }

    #[test]
    fn quick_small_changes_do_not_hide_a_slow_large_one() {
        let mut time = CommitTime::new(ForgottenAt::default(), LIMIT);
        time.note_staged(0, 1, 100, 0);
        time.note_staged(1, 1, 1 << 20, 0);
        time.note_ended(0, 1, 5);
        time.note_ended(1, 1, 800);
        time.note_staged(0, 2, 100, 800);
        time.note_ended(0, 2, 800);
        assert_eq!([800, 1_200, 4_000].map(|now| time.lately(now)), [800, 700, 0]);
    }

    #[test]
    fn a_shard_with_no_commit_of_its_own_goes_by_the_others() {
        let shared = ForgottenAt::default();
        let [mut busy, waiting] = [shared.clone(), shared].map(|it| CommitTime::new(it, LIMIT));
        busy.note_staged(0, 1, 1 << 20, 0);
        busy.note_ended(0, 1, 300);
        assert_eq!(waiting.lately(300), 300);
    }
}
