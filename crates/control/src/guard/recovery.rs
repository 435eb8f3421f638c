//! What a restarted voter must hear before it takes part.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

/// What one node has on its disk. `B` is a ballot and `L` the id of a log entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DurableState<B, L> {
    pub promised: B,
    pub last_log: L,
    /// An entry that it knows to be committed. A non-voter has no log, but knows of these.
    pub committed: Option<L>,
    /// The voters as of `last_log`: two sets while they are being changed.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The disk is known to lack what its node may have promised: it has never held an entry from a
    /// leader, or the node has since run on another.
    pub is_blank: bool,
    /// It is blank because another process took the vote from this one, and may still hold the node's
    /// real disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outbid: bool,
}

/// The answers that one run of a node has collected since it started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery<B, L> {
    me: NodeId,
    own: DurableState<B, L>,
    answers: BTreeMap<NodeId, DurableState<B, L>>,
    /// The nodes that did not answer when they were last asked.
    silent: BTreeSet<NodeId>,
    /// The nodes that are sure to have forgotten nothing, with the oldest log that each had then.
    proven: BTreeMap<NodeId, L>,
}

impl<B: Ord + Copy, L: Ord + Copy> Recovery<B, L> {
    pub fn new(me: NodeId, own: DurableState<B, L>) -> Self {
        Self { me, own, answers: BTreeMap::new(), silent: BTreeSet::new(), proven: BTreeMap::new() }
    }

    /// Any answer since this run began is good enough, so the one that asks least of candidates is
    /// kept. A log can shrink: a crash drops the entries that it had not synced.
    pub fn hear(&mut self, node: NodeId, answer: DurableState<B, L>) {
        let is_better = |old: &DurableState<B, L>| old.is_blank || answer.last_log < old.last_log;
        if node != self.me && self.answers.get(&node).is_none_or(is_better) {
            self.answers.insert(node, answer);
        }
        self.silent.remove(&node);
    }

    pub fn note_silence(&mut self, node: NodeId) {
        self.silent.insert(node);
    }

    pub fn note_proven(&mut self, node: NodeId, last_log: L) {
        self.proven.entry(node).and_modify(|it| *it = last_log.min(*it)).or_insert(last_log);
    }

    pub fn has_heard_all(&self) -> bool {
        self.other_voters().iter().all(|voter| self.answers.contains_key(voter))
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

    /// Whether this node and those that have answered are most of the voters.
    pub fn has_heard_most(&self) -> bool {
        let (missing, newest) = (self.missing(), self.newest(self.answers.values()));
        newest.voter_sets.iter().all(|voters| (voters - &missing).len() * 2 > voters.len())
    }

    /// The end of the newest log heard of, this node's included.
    pub fn newest_log(&self) -> L {
        self.newest(self.answers.values()).last_log
    }

    /// The ballot to promise before taking part, or `None` while too few have answered.
    pub fn ballot_to_promise(&self) -> Option<B> {
        let promises = self.answers.values().map(|answer| answer.promised);
        let highest = promises.fold(self.own.promised, B::max);
        self.allows(self.newest_log()).then_some(highest)
    }

    /// Whether a candidate whose log ends at `last_log` may have this node's vote: every majority
    /// includes another voter that answered with a log no newer. So no majority, with or without
    /// an earlier run of this node, has committed anything that the candidate lacks.
    pub fn allows(&self, last_log: L) -> bool {
        let no_newer = |answer: &&DurableState<B, L>| answer.last_log <= last_log;
        let answer_of = |voter| self.answers.get(voter).filter(no_newer);
        let voter_sets = &self.newest(self.answers.values().filter(no_newer)).voter_sets;
        self.own.last_log <= last_log
            && voter_sets.iter().all(|voters| {
                // A blank disk is known to have forgotten, so it is a witness only as a last resort.
                let witnesses = voters.iter().filter_map(answer_of).filter(|a| !a.is_blank).count();
                let rest_is_no_majority = (voters.len() - witnesses) * 2 <= voters.len();
                let all_agree =
                    voters.iter().all(|voter| *voter == self.me || answer_of(voter).is_some());
                rest_is_no_majority || (all_agree && !self.may_lack_a_rivals_entry(voters))
            })
    }

    /// Whether most of `voters` are blank, and one of those only because it is the wrong process.
    fn may_lack_a_rivals_entry(&self, voters: &BTreeSet<NodeId>) -> bool {
        let states = self.answers.iter().chain([(&self.me, &self.own)]);
        let mut blank = states.filter(|(node, state)| state.is_blank && voters.contains(node));
        blank.clone().count() * 2 > voters.len() && blank.any(|(_, state)| state.is_outbid)
    }

    /// Whether a log that ends at `last_log` lacks a committed entry, or one that a running voter
    /// could bring by leading. [`Self::allows`] would take two old disks' word that it was never committed.
    pub fn knows_better_than(&self, last_log: L) -> bool {
        self.knows_of_commit_after(last_log)
            || self.answers.iter().any(|(node, answer)| {
                let could_lead = !answer.is_blank
                    && !self.silent.contains(node)
                    && answer.voter_sets.iter().any(|voters| voters.contains(node));
                could_lead && answer.last_log > last_log
            })
    }

    pub fn knows_of_commit_after(&self, last_log: L) -> bool {
        self.answers.values().any(|answer| answer.committed > Some(last_log))
    }

    /// Whether going on from `last_log` without some voter would rest on a second restarted disk.
    pub fn lacks_proven_witnesses(&self, last_log: L) -> bool {
        let agrees = |voter| self.answers.get(voter).is_some_and(|it| it.last_log <= last_log);
        self.newest(self.answers.values()).voter_sets.iter().any(|voters| {
            let proven = voters.iter().filter_map(|voter| self.proven.get(voter));
            let witnesses = proven.filter(|&&it| it <= last_log).count();
            (voters.len() - witnesses) * 2 > voters.len()
                && !voters.iter().all(|voter| *voter == self.me || agrees(voter))
        })
    }

    /// Whether a log that ends at `last_log` has this node as its only voter. [`Self::allows`] then
    /// rests on no other node's word.
    pub fn is_alone(&self, last_log: L) -> bool {
        let no_newer = self.answers.values().filter(|answer| answer.last_log <= last_log);
        self.newest(no_newer).voter_sets.iter().flatten().all(|&voter| voter == self.me)
    }

    fn newest<'a>(
        &'a self,
        answers: impl Iterator<Item = &'a DurableState<B, L>>,
    ) -> &'a DurableState<B, L> {
        answers
            .fold(&self.own, |best, next| if next.last_log > best.last_log { next } else { best })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn durable_state(last_log: u8, voter_sets: &[&[NodeId]]) -> DurableState<u8, u8> {
        let voter_sets = voter_sets.iter().map(|set| set.iter().copied().collect()).collect();
        let is_blank = last_log == 0;
        DurableState {
            promised: last_log,
            last_log,
            committed: None,
            voter_sets,
            is_blank,
            is_outbid: false,
        }
    }

    fn answers_needed(voters: &[NodeId], last_log: u8) -> usize {
        let mut recovery = Recovery::new(0, durable_state(0, &[voters]));
        let mut asked = 0;
        while recovery.ballot_to_promise().is_none() {
            asked += 1;
            recovery.hear(voters[asked], durable_state(last_log, &[voters]));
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
        let mut recovery = Recovery::new(0, durable_state(1, &[&[0, 1]]));
        recovery.hear(1, durable_state(5, &[&[0, 1], &[0, 7, 8]]));
        assert_eq!(recovery.missing(), [7, 8].into());
        recovery.hear(7, durable_state(5, &[&[0, 1], &[0, 7, 8]]));
        assert_eq!(recovery.ballot_to_promise(), None);
        recovery.hear(8, durable_state(6, &[&[0, 7, 8]]));
        assert_eq!(recovery.ballot_to_promise(), Some(6));
    }

    #[test]
    fn an_entry_that_only_one_of_five_holds_does_not_block_elections() {
        let voters: &[&[NodeId]] = &[&[0, 1, 2, 3, 4]];
        let mut recovery = Recovery::new(0, durable_state(3, voters));
        for (node, last_log) in [(1, 4), (2, 3), (3, 3)] {
            recovery.hear(node, durable_state(last_log, voters));
        }
        assert!(recovery.allows(4) && !recovery.allows(3));
        recovery.hear(4, durable_state(3, voters));
        assert!(recovery.allows(3) && !recovery.allows(2));
    }

    #[test]
    fn a_newer_log_goes_first_until_its_voter_falls_silent() {
        let mut recovery = Recovery::new(0, durable_state(3, &[&[0, 1, 2, 3, 4]]));
        recovery.hear(1, durable_state(4, &[&[0, 1, 2, 3, 4]]));
        assert!(recovery.knows_better_than(3) && !recovery.knows_better_than(4));
        recovery.note_silence(1);
        assert!(!recovery.knows_better_than(3));
    }

    #[test]
    fn beside_a_proven_voter_a_rebooted_one_is_no_witness() {
        let mut recovery = Recovery::new(0, durable_state(3, &[&[0, 1, 2, 3, 4]]));
        (1..4).for_each(|node| recovery.hear(node, durable_state(3, &[&[0, 1, 2, 3, 4]])));
        assert!(recovery.lacks_proven_witnesses(3));
        for node in 1..4 {
            recovery.note_proven(node, 3);
            assert_eq!(recovery.lacks_proven_witnesses(3), node < 3);
        }
    }

    #[test]
    fn four_rebooted_voters_wait_for_the_fifth() {
        let state = || durable_state(3, &[&[0, 1, 2, 3, 4]]);
        let mut recovery = Recovery::new(0, state());
        for node in 1..5 {
            recovery.hear(node, state());
            assert_eq!(recovery.lacks_proven_witnesses(3), node < 4);
        }
    }

    #[test]
    fn an_entry_that_its_only_holder_has_lost_does_not_block_elections() {
        let mut recovery = Recovery::new(0, durable_state(3, &[&[0, 1]]));
        recovery.hear(1, durable_state(4, &[&[0, 1]]));
        assert!(!recovery.allows(3));
        recovery.hear(1, durable_state(3, &[&[0, 1]]));
        assert!(recovery.allows(3));
    }
}
