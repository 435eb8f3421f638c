//! Rule T4, as node 0 of twelve sees it.

use std::ops::Range;

use super::*;

const LEASE: Time = 3_000;

impl Asker {
    /// Its lease counts from time 0.
    fn with_lease() -> Self {
        let mut asker = Self::one_of(12);
        asker.ask_all_at(0);
        asker.ask_all_at(0);
        asker
    }

    fn ask_all_at(&mut self, time: Time) {
        self.0.lease.note_asked_all(self.0.round + 1);
        self.round_at(time, 1..12);
    }

    /// Asks, and hears the right time from these peers.
    fn round_at(&mut self, time: Time, peers: Range<NodeId>) -> Round {
        self.wait_until(time);
        self.ask();
        peers.for_each(|peer| self.hear(peer, time, time));
        self.0.round
    }

    fn is_served_by_five(&mut self, time: Time) -> bool {
        let round = self.round_at(time, 1..5);
        self.start(round).is_some()
    }

    fn chosen(&self, copies: &[NodeId], silent: NodeId) -> Option<Vec<NodeId>> {
        let sources = (1..12).map(|peer| (peer, if peer == silent { 50 } else { 0 }, false));
        let chosen = self.0.choose(sources, |peer| copies.contains(&peer))?;
        Some(chosen.iter().map(|it| it.peer).collect())
    }
}

#[test]
fn five_witnesses_start_and_end_holds_but_tell_no_unix_time() {
    let mut asker = Asker::with_lease();
    let round = asker.round_at(100, 1..3);
    asker.hear(3, 130, 130);
    assert_eq!(asker.start(round), None);
    asker.hear(4, 100, 80);
    assert_eq!(asker.start(round), Some(130));
    let ends = [79, 80, 129, 130].map(|it| asker.is_after(round, it));
    assert_eq!(ends, [Some(true), None, None, Some(false)]);
    assert_eq!(asker.start(round + 1), None);

    assert_eq!(asker.tell(round, Moment::unix_time), None);
    assert_eq!(asker.tell(round, |it| it.deadline_at(NOW)), None);
    (5..7).for_each(|peer| asker.hear(peer, 100, 100));
    assert_eq!(asker.tell(round, |it| it.deadline_at(NOW)), Some(Some(NOW)));
}

#[test]
fn a_tenure_begins_only_once_most_members_have_answered() {
    let mut asker = Asker::with_lease();
    let round = asker.round_at(100, 1..6);
    assert!(asker.0.estimate.has_answers_to(round, round - 1));
    assert!(!asker.0.estimate.has_answers_to(round, round));
    asker.hear(6, 100, 100);
    assert!(asker.0.estimate.has_answers_to(round, round));
}

#[test]
fn witnesses_are_in_two_racks() {
    let mut asker = Asker::with_lease();
    asker.0.in_other_racks = (8..12).collect();
    assert_eq!(asker.chosen(&[10], 0), Some(vec![10, 8, 1, 2, 3]));
    assert!(!asker.is_served_by_five(100));
    asker.hear(8, 100, 100);
    assert_eq!(asker.start(asker.0.round), Some(100));
}

#[test]
fn a_witness_that_disagrees_calls_for_most_members_and_is_then_left_out() {
    let mut asker = Asker::with_lease();
    asker.ask();
    asker.hear(5, 700, 700);
    assert!(!asker.is_served_by_five(0));
    assert_eq!(asker.chosen(&[], 0), None);
    for _ in 0..2 {
        asker.0.lease.note_asked_all(asker.0.round + 1);
        asker.round_at(0, 6..12);
    }
    assert_eq!(asker.chosen(&[5, 9], 2), Some(vec![9, 1, 3, 4, 6]));
    let round = asker.round_at(0, 1..4);
    asker.hear(5, 700, 700);
    assert_eq!(asker.tell(round, |_| ()), None);
}

#[test]
fn five_clocks_that_most_members_have_shown_to_be_off_are_no_witnesses() {
    let mut asker = Asker::with_lease();
    for _ in 0..3 {
        asker.0.lease.note_asked_all(asker.0.round + 1);
        asker.round_at(0, 1..5);
        (5..12).for_each(|peer| asker.hear(peer, 0, -300));
    }
    assert!(!asker.is_served_by_five(100));
}

#[test]
fn a_lease_counts_from_before_its_question() {
    let mut asker = Asker::with_lease();
    assert!(asker.is_served_by_five(1_000));
    asker.0.lease.note_asked_all(asker.0.round + 1);
    asker.ask();
    asker.wait_until(2_000);
    (1..12).for_each(|peer| asker.hear(peer, 2_000, 2_000));
    assert!(asker.is_served_by_five(1_000 + LEASE - 1));
    asker.0.lease.note_asked_all(asker.0.round + 1);
    assert!(!asker.is_served_by_five(1_000 + LEASE));
}

#[test]
fn a_lease_ends_when_the_time_goes_back_or_the_lag_or_the_members_change() {
    let go_back: fn(&mut Asker) = |asker| {
        asker.0.relayed_offset = Some(NOW - 20);
        asker.0.review();
    };
    let raise_lag: fn(&mut Asker) = |asker| asker.0.handle_map(&map_of(12, 20));
    for change in [go_back, raise_lag, |asker| asker.0.handle_map(&map_of(13, 0))] {
        let mut asker = Asker::with_lease();
        change(&mut asker);
        // No time from before the change can begin the next lease.
        asker.ask_all_at(100);
        assert!(!asker.is_served_by_five(100));
        asker.ask_all_at(100);
        assert!(asker.is_served_by_five(100));
    }
}
