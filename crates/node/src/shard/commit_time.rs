//! How long a shard's larger changes have lately taken, from their evaluation until they were applied.

use braidstream_replication::{Millis, Seqno};

/// A long time is forgotten this many times more slowly than time passes.
const MEMORY: Millis = 4;

/// It times one change at a time.
#[derive(Default)]
pub(super) struct CommitTime {
    timed: Option<Timed>,
    longest: Millis,
    measured_at: Millis,
}

struct Timed {
    slot: usize,
    seqno: Seqno,
    bytes: usize,
    staged_at: Millis,
}

impl CommitTime {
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
            (self.longest, self.measured_at) = (self.lately(now).max(now - timed.staged_at), now);
        }
    }

    pub fn lately(&self, now: Millis) -> Millis {
        self.longest.saturating_sub((now - self.measured_at) / MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quick_small_changes_do_not_hide_a_slow_large_one() {
        let mut time = CommitTime::default();
        time.note_staged(0, 1, 100, 0);
        time.note_staged(1, 1, 1 << 20, 0);
        time.note_ended(0, 1, 5);
        time.note_ended(1, 1, 800);
        time.note_staged(0, 2, 100, 800);
        time.note_ended(0, 2, 800);
        assert_eq!([800, 1_200, 4_000].map(|now| time.lately(now)), [800, 700, 0]);
    }
}
