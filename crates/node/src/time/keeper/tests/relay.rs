//! What a peer that is behind is told, and what it believes.

use braidstream_replication::wire::{TimeBound, TimeQuestion};

use super::*;

const QUESTION: TimeQuestion = TimeQuestion { round: 1, asked_at: 0 };

/// Node 1 is 400 ms behind, and has asked. Returns the time that it is told once node 2 has `answered`.
fn told_after(answered: impl FnOnce(&mut Asker)) -> Option<Time> {
    let (mut asker, mut told) = (Asker::one_of(3), None);
    asker.hear(2, 0, 0);
    asker.hear(1, -400, 0);
    asker.0.judge_asker(1, QUESTION);
    asker.ask();
    asker.hear(1, -400, 0);
    answered(&mut asker);
    asker.0.relay_bounds(|peer, message| match (peer, message) {
        (1, TimeMessage::Passed(bound)) => told = Some(bound.time as Time - NOW),
        other => panic!("{other:?}"),
    });
    told
}

#[test]
fn a_peer_that_is_behind_is_told_only_what_most_have_since_passed_by_both_clocks() {
    assert_eq!(told_after(|it| it.hear(2, 0, 0)), Some(0));
    assert_eq!(told_after(|it| it.hear(2, MINUTE, MINUTE)), Some(0));
    assert_eq!(told_after(|it| it.hear(2, 0, -400)), None);
    assert_eq!(told_after(|it| it.hear_with_lag(2, 0, 0, 400)), None);
    assert_eq!(told_after(|_| ()), None);
}

#[test]
fn a_node_goes_on_to_a_time_that_has_passed_unless_time_may_have_gone_back_since() {
    let steady_after = |meanwhile: fn(&mut Asker)| {
        let mut asker = Asker::one_of(3);
        meanwhile(&mut asker);
        asker.0.take_passed(1, TimeBound { question: QUESTION, time: NOW as u64 + 400 });
        asker.0.review();
        asker.steady()
    };
    assert_eq!(steady_after(|_| ()), 400);
    assert_eq!(steady_after(|it| it.0.handle_map(&map_of(3, MINUTE))), 0);
    assert_eq!(steady_after(|it| (1..3).for_each(|peer| it.hear(peer, -200, 0))), -200);
}

/// Node 1 is always right. Node 0 is a little ahead, then node 2 leaps and dies, and then node 0 leaps.
#[test]
fn an_old_answer_and_a_later_leap_take_no_right_peer_forward() {
    let mut asker = Asker::one_of(3);
    let hear = |asker: &mut Asker, peer, time| {
        asker.hear(peer, time, time);
        asker.0.relay_bounds(|peer, message| panic!("node {peer} is told {message:?}"));
    };
    hear(&mut asker, 1, -30);
    asker.0.judge_asker(1, QUESTION);
    hear(&mut asker, 2, -30);
    assert_eq!(asker.steady(), -30);
    asker.ask();
    hear(&mut asker, 1, -30);
    hear(&mut asker, 2, 1_500);
    asker.wait_until(1_500);
    asker.ask();
    hear(&mut asker, 1, -30);
}
