//! What a restarted voter must hear before it takes part.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

/// What one node has on its disk. `B` is a ballot and `L` the id of a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing<B, L> {
    pub promised: B,
    pub last_log: L,
    /// The voters as of `last_log`: two sets while they are being changed.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The log has never held an entry from a leader: the disk is new, or was emptied.
    pub is_blank: bool,
}

/// The answers that one run of a node has collected since it started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Hearing<B, L> {
    me: NodeId,
    own: Standing<B, L>,
    answers: BTreeMap<NodeId, Standing<B, L>>,
}

impl<B: Ord + Copy, L: Ord + Copy> Hearing<B, L> {
    pub fn new(me: NodeId, own: Standing<B, L>) -> Self {
        Self { me, own, answers: BTreeMap::new() }
    }

    /// Any answer since this run began is good enough, so the one that asks least of candidates is
    /// kept. A log can shrink: a crash drops the entries that it had not synced.
    pub fn hear(&mut self, node: NodeId, answer: Standing<B, L>) {
        let is_better = |old: &Standing<B, L>| old.is_blank || answer.last_log < old.last_log;
        if node != self.me && self.answers.get(&node).is_none_or(is_better) {
            self.answers.insert(node, answer);
        }
    }

    /// The other voters, according to the newest log heard of.
    pub fn other_voters(&self) -> BTreeSet<NodeId> {
        let voters = self.newest(self.answers.values()).voter_sets.iter().flatten();
        voters.copied().filter(|&voter| voter != self.me).collect()
    }

    /// Those of them that have not answered, or only from a blank disk.
    pub fn missing(&self) -> BTreeSet<NodeId> {
        let mut voters = self.other_voters();
        voters.retain(|voter| self.answers.get(voter).is_none_or(|answer| answer.is_blank));
        voters
    }

    /// The ballot to promise before taking part, or `None` while too few have answered.
    pub fn ballot_to_promise(&self) -> Option<B> {
        let promises = self.answers.values().map(|answer| answer.promised);
        let highest = promises.fold(self.own.promised, B::max);
        self.allows(self.newest(self.answers.values()).last_log).then_some(highest)
    }

    /// Whether a candidate whose log ends at `last_log` may have this node's vote: every majority
    /// includes another voter that answered with a log no newer. So no majority, with or without
    /// an earlier run of this node, has committed anything that the candidate lacks.
    pub fn allows(&self, last_log: L) -> bool {
        let no_newer = |answer: &&Standing<B, L>| answer.last_log <= last_log;
        let answer_of = |voter| self.answers.get(voter).filter(no_newer);
        let voter_sets = &self.newest(self.answers.values().filter(no_newer)).voter_sets;
        self.own.last_log <= last_log
            && voter_sets.iter().all(|voters| {
                // A blank disk is known to have forgotten, so it is a witness only as a last resort.
                let witnesses = voters.iter().filter_map(answer_of).filter(|a| !a.is_blank).count();
                let rest_is_no_majority = (voters.len() - witnesses) * 2 <= voters.len();
                rest_is_no_majority
                    || voters.iter().all(|voter| *voter == self.me || answer_of(voter).is_some())
            })
    }

    fn newest<'a>(
        &'a self,
        answers: impl Iterator<Item = &'a Standing<B, L>>,
    ) -> &'a Standing<B, L> {
        answers
            .fold(&self.own, |best, next| if next.last_log > best.last_log { next } else { best })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn standing(last_log: u8, voter_sets: &[&[NodeId]]) -> Standing<u8, u8> {
        let voter_sets = voter_sets.iter().map(|set| set.iter().copied().collect()).collect();
        Standing { promised: last_log, last_log, voter_sets, is_blank: last_log == 0 }
    }

    fn answers_needed(voters: &[NodeId], last_log: u8) -> usize {
        let mut hearing = Hearing::new(0, standing(0, &[voters]));
        let mut asked = 0;
        while hearing.ballot_to_promise().is_none() {
            asked += 1;
            hearing.hear(voters[asked], standing(last_log, &[voters]));
        }
        asked
    }

    #[test]
    fn a_voter_hears_one_member_of_every_majority() {
        let needed = [1, 2, 3, 4, 5].map(|size| answers_needed(&[0, 1, 2, 3, 4][..size], 1));
        assert_eq!(needed, [0, 1, 2, 2, 3]);
    }

    #[test]
    fn blank_disks_count_only_when_every_voter_has_answered() {
        assert_eq!(answers_needed(&[0, 1, 2, 3, 4], 0), 4);
    }

    #[test]
    fn a_newer_log_replaces_the_voters_that_must_answer() {
        let mut hearing = Hearing::new(0, standing(1, &[&[0, 1]]));
        hearing.hear(1, standing(5, &[&[0, 1], &[0, 7, 8]]));
        assert_eq!(hearing.missing(), [7, 8].into());
        hearing.hear(7, standing(5, &[&[0, 1], &[0, 7, 8]]));
        assert_eq!(hearing.ballot_to_promise(), None);
        hearing.hear(8, standing(6, &[&[0, 7, 8]]));
        assert_eq!(hearing.ballot_to_promise(), Some(6));
    }

    #[test]
    fn an_entry_that_only_one_of_five_holds_does_not_block_elections() {
        let voters: &[&[NodeId]] = &[&[0, 1, 2, 3, 4]];
        let mut hearing = Hearing::new(0, standing(3, voters));
        for (node, last_log) in [(1, 4), (2, 3), (3, 3)] {
            hearing.hear(node, standing(last_log, voters));
        }
        assert!(hearing.allows(4) && !hearing.allows(3));
        hearing.hear(4, standing(3, voters));
        assert!(hearing.allows(3) && !hearing.allows(2));
    }

    #[test]
    fn an_entry_that_its_only_holder_has_lost_does_not_block_elections() {
        let mut hearing = Hearing::new(0, standing(3, &[&[0, 1]]));
        hearing.hear(1, standing(4, &[&[0, 1]]));
        assert!(!hearing.allows(3));
        hearing.hear(1, standing(3, &[&[0, 1]]));
        assert!(hearing.allows(3));
    }
}
