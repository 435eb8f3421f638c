//! What a table asks of the merges. It says so on its newest run, so it must repeat that for each new stack.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use braidstream_replication::Seqno;

use super::{Run, Stack};

#[derive(Default)]
pub(crate) struct Requests {
    purged: AtomicU64,
    wants_census: AtomicBool,
}

impl Stack {
    /// Lets merges drop the tombstones up to here. An idle table writes no further run that would say so.
    pub fn allow_purge(&self, up_to: Seqno) {
        let Some(run) = self.runs.first() else { return };
        let up_to = up_to.min(run.footer().seqno);
        if run.requests.purged.fetch_max(up_to, Relaxed).max(run.footer().purged) < up_to {
            run.files.has_new_requests.store(true, Relaxed);
        }
    }

    /// Some of its runs may lack the tombstones up to here.
    pub fn purged(&self) -> Seqno {
        self.runs.iter().map(|run| run.footer().purged).max().unwrap_or(0)
    }

    /// Has all of its runs merged, which gives a [census](super::Census).
    pub fn ask_for_census(&self) {
        if let Some(run) =
            self.runs.first().filter(|it| !it.requests.wants_census.swap(true, Relaxed))
        {
            run.files.has_new_requests.store(true, Relaxed);
        }
    }

    /// Says that the table has guessed at a change which only a further run lets it count.
    pub fn ask_for_round(&self) {
        self.runs.first().inspect(|run| run.files.has_unwritten_guesses.store(true, Relaxed));
    }
}

impl Run {
    /// Its table needs no tombstone up to here.
    pub(crate) fn purgeable(&self) -> Seqno {
        self.footer().purged.max(self.requests.purged.load(Relaxed))
    }

    pub fn wants_census(&self) -> bool {
        self.requests.wants_census.load(Relaxed)
    }
}
