//! How the votes and acknowledgements of an earlier run stop counting.
//!
//! Every reply has its sender's [`Runs`]. One that the receiver has not met before means that a
//! voter has restarted, so whatever it collected or asked for until now may come from a replaced run.

use super::Runs;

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
    known_runs: Runs,
    /// How often an unknown run has been met.
    generation: u64,
    /// The latest ballot, and the highest log index toward which a reply to it has counted.
    counted: Option<(B, u64)>,
    abandoned: Option<B>,
}

impl<B: Ord + Copy> Tally<B> {
    pub fn new() -> Self {
        Self { known_runs: Runs::default(), generation: 0, counted: None, abandoned: None }
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.generation)
    }

    /// Takes note of a reply's runs. `committed` is a log index known to be committed.
    pub fn meet(&mut self, runs: &Runs, committed: u64) {
        if self.known_runs.covers(runs) {
            return;
        }
        self.known_runs.merge(runs);
        self.generation += 1;
        // Raft cannot take back a reply, so a majority that is still forming must never complete.
        if let Some((ballot, _)) = self.counted.filter(|&(_, index)| index > committed) {
            self.abandon(ballot);
        }
    }

    /// Judges a reply, after [`Self::meet`] has seen its runs. An acknowledgement supports the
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
    use crate::guard::Run;

    #[test]
    fn a_restart_costs_an_idle_leader_only_a_repeated_request() {
        let mut tally = Tally::new();
        assert_eq!(tally.judge(1, tally.ticket(), 7), Verdict::Count);
        let before = tally.ticket();
        tally.meet(&Runs::of(2, Run::after(None, 99)), 7);
        assert_eq!(tally.judge(1, before, 8), Verdict::AskAgain);
        assert_eq!(tally.judge(1, tally.ticket(), 8), Verdict::Count);
    }
}
