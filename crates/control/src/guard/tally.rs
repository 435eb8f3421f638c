//! How the votes and acknowledgements of an earlier run stop counting.
//!
//! Every reply names the recovering runs that its sender has answered, and the sender's own. A
//! run that the receiver has not met before means that someone may have restarted, so whatever it
//! collected or asked for until now may come from a dead run. Runs are random numbers and need no
//! order, and nothing here is kept on disk.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Tells one run of a process from every other.
pub type RunId = u64;

const MAX_STAMP_RUNS: usize = 16;
/// Forgetting a run is safe: meeting it again costs a repeated request or an election.
const MAX_KNOWN_RUNS: usize = 1024;

/// The runs named in a node's replies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp(Vec<RunId>);

impl Stamp {
    pub fn new(own_run: RunId) -> Self {
        Self(vec![own_run])
    }

    /// Must be called before the answer to `run` is read from the store.
    pub fn add(&mut self, run: RunId, unused_id: impl FnOnce() -> RunId) {
        if self.0.contains(&run) {
            return;
        }
        if self.0.len() < MAX_STAMP_RUNS {
            self.0.push(run);
        } else {
            // An id that nobody has met stands for all the ones that it replaces.
            self.0 = vec![unused_id(), run];
        }
    }
}

/// Says when a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Count,
    /// The reply may come from a run that has since been replaced.
    AskAgain,
    /// The ballot must win and commit nothing more.
    Abandon,
}

/// Screens the replies to a node's ballots before Raft counts them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally<B> {
    known_runs: BTreeSet<RunId>,
    /// How often an unknown run has been met.
    generation: u64,
    /// The latest ballot, and the highest log index toward which a reply to it has counted.
    counted: Option<(B, u64)>,
    abandoned: Option<B>,
}

impl<B: Ord + Copy> Tally<B> {
    pub fn new() -> Self {
        Self { known_runs: BTreeSet::new(), generation: 0, counted: None, abandoned: None }
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.generation)
    }

    /// Takes note of a stamp. `committed` is a log index known to be committed.
    pub fn meet(&mut self, stamp: &Stamp, committed: u64) {
        if stamp.0.iter().all(|run| self.known_runs.contains(run)) {
            return;
        }
        if self.known_runs.len() >= MAX_KNOWN_RUNS {
            self.known_runs.clear();
        }
        self.known_runs.extend(&stamp.0);
        self.generation += 1;
        // Raft cannot take back a reply, so a majority that is still forming must never complete.
        if let Some((ballot, _)) = self.counted.filter(|&(_, index)| index > committed) {
            self.abandon(ballot);
        }
    }

    /// Judges a reply, after [`Self::meet`] has seen its stamp. An acknowledgement supports the
    /// index that it names, and a vote the first entry that the winner will append.
    pub fn judge(&mut self, ballot: B, ticket: Ticket, supports: u64) -> Verdict {
        if self.is_abandoned(ballot) {
            return Verdict::Abandon;
        }
        if ticket != self.ticket() {
            return Verdict::AskAgain;
        }
        self.counted = self.counted.max(Some((ballot, supports)));
        Verdict::Count
    }

    pub fn abandon(&mut self, ballot: B) {
        self.abandoned = self.abandoned.max(Some(ballot));
    }

    pub fn is_abandoned(&self, ballot: B) -> bool {
        Some(ballot) <= self.abandoned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_costs_an_idle_leader_only_a_repeated_request() {
        let mut tally = Tally::new();
        assert_eq!(tally.judge(1, tally.ticket(), 7), Verdict::Count);
        let before = tally.ticket();
        tally.meet(&Stamp::new(99), 7);
        assert_eq!(tally.judge(1, before, 8), Verdict::AskAgain);
        assert_eq!(tally.judge(1, tally.ticket(), 8), Verdict::Count);
    }

    #[test]
    fn a_full_stamp_is_still_news_to_a_node_that_missed_one_of_its_runs() {
        let (mut stamp, mut tally) = (Stamp::new(0), Tally::<u8>::new());
        tally.meet(&Stamp(vec![0, 100]), 0);
        for run in (1..MAX_STAMP_RUNS as RunId).chain([100]) {
            stamp.add(run, || 999);
        }
        let before = tally.ticket();
        tally.meet(&stamp, 0);
        assert_eq!(stamp.0, [999, 100]);
        assert_ne!(tally.ticket(), before);
    }
}
