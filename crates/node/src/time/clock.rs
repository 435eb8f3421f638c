//! Cluster time as a node's threads read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use smallvec::SmallVec;

use super::{Absence, Bounds, Clocks, Round, Time};
use crate::{RequestBatch, UnixMillis};

/// A steady clock that most members have agreed with. It means nothing after a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedClock {
    /// The steady clock minus the monotonic one.
    pub offset: i64,
    /// The monotonic time up to which the oscillator's drift has been made up for.
    pub corrected_at: i64,
    /// If it is still a guess from the boot, the monotonic time at which its wait ends.
    pub guess_ends_at: Option<i64>,
    /// If it is still a guess, the least and the greatest offset that the members' answers allow.
    pub agreed_offsets: Option<[i64; 2]>,
}

/// Clones share it.
#[derive(Clone, Debug)]
pub struct ClusterClock(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    estimate: Mutex<Estimate>,
    /// The last round that has begun.
    asked: AtomicU64,
    absence: Mutex<Absence>,
    /// By the monotonic clock.
    started_at: Time,
}

/// What the members' answers allow.
#[derive(Clone, Debug, Default)]
pub(crate) struct Estimate {
    /// Rises with each answer. 0 until the node has a map.
    pub version: u64,
    /// The steady clock minus the monotonic one.
    pub own_offset: Time,
    /// What an earlier process on this boot has left. The first map takes it.
    pub saved: Option<SavedClock>,
    pub lag: Time,
    /// Up to the latest round that most members have answered. Each has fewer answers than the last.
    pub bounds: SmallVec<[Bounds; 4]>,
    /// How far apart the steady clocks surely are, where too few answer to outvote either side. It
    /// only tells what is worth waiting for.
    pub steady_gap: u64,
    /// The same, with the wall clocks that are behind.
    pub gap: u64,
}

impl ClusterClock {
    /// The steady clock starts from the wall clock. Make it when the process starts: a node may wait
    /// long for its first map, and must not take up a step that the others have let pass meanwhile.
    pub fn new(Clocks { monotonic, wall }: Clocks) -> Self {
        let estimate = Estimate { own_offset: wall - monotonic, ..Estimate::default() };
        let (estimate, (asked, absence)) = (Mutex::new(estimate), Default::default());
        Self(Arc::new(Shared { estimate, asked, absence, started_at: monotonic }))
    }

    /// One whose first round has been answered, by clocks that all say 0.
    #[cfg(test)]
    pub(crate) fn answered() -> Self {
        let clock = Self::new(Clocks { monotonic: 0, wall: 0 });
        clock.answer(1, 0);
        clock
    }

    /// Has this round answered by clocks that all say `time`.
    #[cfg(test)]
    pub(crate) fn answer(&self, round: Round, time: Time) {
        self.answer_between(round, time, time);
    }

    #[cfg(test)]
    pub(crate) fn answer_between(&self, round: Round, passed: Time, upper: Time) {
        let bounds = Bounds { round, upper, reached: passed, passed, ..Bounds::default() };
        let bounds = [bounds][..].into();
        self.publish(&Estimate { version: round, bounds, ..Estimate::default() });
    }

    /// Goes on with an earlier process's steady clock instead. Call it before the node is made.
    pub fn restore(&self, saved: Option<SavedClock>) {
        self.0.estimate.lock().saved = saved;
    }

    /// Save it about twice a second, if it has changed.
    pub fn absence(&self) -> Absence {
        self.0.absence.lock().clone()
    }

    /// Give it what an earlier process has saved, before the node is made.
    pub fn set_absence(&self, absence: Absence) {
        *self.0.absence.lock() = absence;
    }

    pub(super) fn started_at(&self) -> Time {
        self.0.started_at
    }

    /// This node's own opinion, or 0 until it has one.
    pub fn unix_time(&self, clocks: Clocks) -> UnixMillis {
        match &*self.0.estimate.lock() {
            Estimate { version: 0, .. } => 0,
            estimate => estimate.own_time(clocks).saturating_add_signed(estimate.lag),
        }
    }

    pub(super) fn estimate(&self) -> Estimate {
        self.0.estimate.lock().clone()
    }

    pub(super) fn estimate_after(&self, version: u64) -> Option<Estimate> {
        let estimate = self.0.estimate.lock();
        (estimate.version > version).then(|| estimate.clone())
    }

    pub(super) fn publish(&self, estimate: &Estimate) {
        self.0.estimate.lock().clone_from(estimate);
    }

    /// Has a finished batch wait for the next round that begins (rule T2). Only the first call counts.
    pub fn note_round(&self, batch: &mut RequestBatch) {
        if batch.round == 0 {
            batch.round = self.next_round();
        }
    }

    /// No clock has been read for this round yet, here or on any member.
    pub(crate) fn next_round(&self) -> Round {
        self.0.asked.load(SeqCst) + 1
    }

    pub(super) fn begin_round(&self) -> Round {
        self.0.asked.fetch_add(1, SeqCst) + 1
    }
}

impl Estimate {
    /// By this node's steady clock alone.
    pub fn own_time(&self, clocks: Clocks) -> UnixMillis {
        (clocks.monotonic + self.own_offset).max(0) as u64
    }

    /// The latest round that most members have answered, or 0.
    #[inline]
    pub fn answered(&self) -> Round {
        self.bounds.last().map_or(0, |it| it.round)
    }
}
