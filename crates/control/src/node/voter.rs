//! What a node may do in the Raft group. [`crate::voter`] acts on it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::guard::{Runs, Tally};
use crate::storage::FOUNDING;
use crate::types::{Ballot, LogId, Raft, Recovery};

pub struct Voter {
    pub raft: OnceLock<Raft>,
    pub filter: Arc<ReplyFilter>,
    pub recovery: watch::Sender<Option<Recovery>>,
    /// Another node has treated this one as a member of the group.
    pub offered: Notify,
    /// When this node last helped another candidate, which then gets time to finish.
    pub yielded_at: Mutex<Option<Instant>>,
    pub is_retiring: AtomicBool,
    /// It led while no peer could call it, and none has since. It would win again.
    is_deaf: AtomicBool,
    /// It goes on as an earlier process's run, and has forgotten nothing (F9).
    is_resumed: AtomicBool,
    may_found: AtomicBool,
    /// It may lead from a blank log.
    is_opener: AtomicBool,
    /// A sole voter cannot tell its disk from one that went back to before the cluster grew. So it
    /// needs the operator's word in each run, unless it is the only founder, which may not grow.
    may_lead_alone: AtomicBool,
}

impl Voter {
    pub fn new(founders: usize) -> Self {
        Self {
            raft: OnceLock::new(),
            filter: Arc::default(),
            recovery: watch::Sender::new(None),
            offered: Notify::new(),
            yielded_at: Mutex::new(None),
            is_retiring: AtomicBool::new(false),
            is_deaf: AtomicBool::new(false),
            is_resumed: AtomicBool::new(false),
            may_found: AtomicBool::new(false),
            is_opener: AtomicBool::new(false),
            may_lead_alone: AtomicBool::new(founders == 1),
        }
    }

    pub fn resume(&self) {
        self.is_resumed.store(true, Ordering::Relaxed);
    }

    pub fn allow_founding(&self) {
        self.may_found.store(true, Ordering::Relaxed);
        // Wakes the recovery, which may have waited only for this.
        self.recovery.send_modify(|_| {});
    }

    pub fn allow_opening(&self) {
        self.is_opener.store(true, Ordering::Relaxed);
        self.allow_founding();
    }

    pub fn is_opener(&self) -> bool {
        self.is_opener.load(Ordering::Relaxed)
    }

    pub fn allow_leading_alone(&self) {
        self.may_lead_alone.store(true, Ordering::Relaxed);
        self.recovery.send_modify(|_| {});
    }

    /// Whether only the operator's word keeps this sole voter from leading.
    pub fn awaits_word(&self) -> bool {
        let is_alone =
            self.recovery.borrow().as_ref().is_some_and(|it| it.other_voters().is_empty());
        is_alone && !self.may_lead_alone.load(Ordering::Relaxed)
    }

    /// Whether every log that this node has heard of is known to have gone back.
    pub fn lacks_committed_entries(&self) -> bool {
        self.recovery.borrow().as_ref().is_some_and(|it| it.knows_better_than(it.newest_log()))
    }

    /// A group may go on from a blank log only when it is being founded (N1). A sole voter may go on
    /// only on the operator's word, and while no peer knows of other voters.
    pub fn may_build_on(&self, recovery: &Recovery, last_log: Option<LogId>) -> bool {
        let may_be_alone =
            self.may_lead_alone.load(Ordering::Relaxed) && recovery.other_voters().is_empty();
        (last_log > Some(FOUNDING) || self.may_found.load(Ordering::Relaxed))
            && (may_be_alone || !recovery.is_alone(last_log))
    }

    pub fn allows(&self, last_log: Option<LogId>) -> bool {
        let is_resumed = self.is_resumed.load(Ordering::Relaxed);
        let is_enough = |it: &Recovery| {
            it.allows(last_log)
                && !it.knows_better_than(last_log)
                && !it.lacks_proven_witnesses(last_log)
        };
        // A commit that the log lacks outranks the word of the boot record or the operator.
        let is_trusted = |it: &Recovery| is_resumed && !it.knows_of_commit_after(last_log);
        let allows =
            |it: &Recovery| self.may_build_on(it, last_log) && (is_trusted(it) || is_enough(it));
        self.recovery.borrow().as_ref().is_some_and(allows)
    }

    pub fn may_lead(&self, last_log: Option<LogId>) -> bool {
        self.allows(last_log)
            && (last_log > Some(FOUNDING) || self.is_opener())
            && !self.is_retiring.load(Ordering::Relaxed)
            && !self.is_deaf.load(Ordering::Relaxed)
    }

    pub fn set_deaf(&self, is_deaf: bool) {
        self.is_deaf.store(is_deaf, Ordering::Relaxed);
    }
}

/// Screens the other voters' replies before Raft counts them (F5).
pub struct ReplyFilter {
    pub tally: Mutex<Tally<Ballot>>,
    pub committed: Arc<AtomicU64>,
}

impl Default for ReplyFilter {
    fn default() -> Self {
        Self { tally: Mutex::new(Tally::new()), committed: Arc::default() }
    }
}

impl ReplyFilter {
    pub fn meet(&self, runs: &Runs) {
        self.tally.lock().meet(runs, self.committed.load(Ordering::Relaxed));
    }

    /// Makes Raft step down at its next call to a follower.
    pub fn abandon(&self, ballot: Ballot) {
        self.tally.lock().abandon(ballot);
    }

    pub fn is_abandoned(&self, ballot: Ballot) -> bool {
        self.tally.lock().is_abandoned(ballot)
    }
}
