//! What wrong clocks can still refuse: see "Wrong clocks" in docs/known-issues.md.
//!
//! Each test first shows what ends the refusal.

use super::*;

/// Node 2 is dead. Node 1 was frozen for a minute, and its wall clock now shows `wall`.
fn beside_a_thawed_node(wall: Time) -> Asker {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, 0);
    asker.wait_until(MINUTE);
    asker.ask();
    asker.hear(1, 0, wall);
    asker
}

/// Whether a hold starts as things are, given that one does after `mend`.
fn starts_without(mut asker: Asker, mend: impl FnOnce(&mut Asker)) -> bool {
    let starts = asker.start(asker.0.round).is_some();
    mend(&mut asker);
    assert!(asker.start(asker.0.round).is_some());
    starts
}

#[test]
fn a_stream_goes_by_most_wall_clocks_while_the_steady_ones_are_apart() {
    for wall in [MINUTE, 3 * MINUTE] {
        let mut asker = beside_a_thawed_node(wall);
        asker.0.clocks.wall = NOW + wall;
        asker.hear(1, 0, wall);
        assert_eq!(asker.tell(2, Moment::label_time), Some((NOW + wall) as u64));
        assert_eq!((asker.start(2), asker.tell(2, Moment::unix_time)), (None, None));
    }
}

#[test]
fn a_request_that_has_waited_beside_clocks_that_are_apart_gives_a_stream_no_old_time() {
    let mut asker = Asker::one_of(5);
    for time in [0, 700] {
        asker.wait_until(time);
        asker.ask();
        [1, 2].into_iter().for_each(|peer| asker.hear(peer, time - MINUTE, time));
    }
    assert_eq!(asker.tell(2, Moment::label_time), Some(NOW as u64 + 700));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_frozen_clock_beside_a_dead_node_stops_no_hold() {
    let starts = starts_without(beside_a_thawed_node(MINUTE), |it| it.hear(2, MINUTE, MINUTE));
    assert!(starts, "known bug: the other clock may have leapt instead");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_slow_oscillator_beside_a_dead_node_stops_no_hold() {
    let (mut asker, now) = (Asker::one_of(3), 10 * MINUTE);
    asker.hear(1, 0, 0);
    asker.wait_until(now);
    asker.ask();
    // At 500 ppm it loses 300 ms, and makes up for some of them.
    asker.hear(1, now - 300 + gain_in_ten_minutes(300), now);
    assert!(starts_without(asker, |it| it.hear(2, now, now)), "known bug: the clocks drift apart");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_reboot_that_sets_a_clock_right_beside_a_dead_node_stops_no_hold() {
    let mut asker = Asker::booted_at(0, &map_with_leads(400, 400));
    asker.hear(1, 0, 0);
    assert!(starts_without(asker, |it| it.hear(2, 0, 0)), "known bug: it subtracts its old lead");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_reboot_in_a_huge_step_back_beside_a_dead_node_stops_no_hold() {
    let (lag, mut map) = (3 * MAX_STEP_BACK, map_of(3, 0));
    let (from, to) = (map.time_base(), TimeBase { lag, floor: NOW - MINUTE });
    map.apply(&Command::SetTimeBase { from, to }).unwrap();
    let lets_the_lag_fall = |peers: &[NodeId]| {
        let mut asker = Asker::booted_at(0, &map);
        peers.iter().for_each(|&peer| asker.hear(peer, 0, 0));
        assert_eq!(asker.start(1), None, "holds wait for a lower lag");
        !asker.0.report().may_be_behind
    };
    assert!(lets_the_lag_fall(&[1, 2]));
    assert!(lets_the_lag_fall(&[1]), "known bug: it stays at the floor");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_small_step_back_that_one_clock_misses_delays_no_hold() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall -= 400;
    asker.hear(2, 0, 0);
    asker.hear(1, 0, -400);
    let starts = starts_without(asker, |it| it.hear(2, -400, -400));
    assert!(starts, "known bug: the one that stayed may be right");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_wrong_clock_that_joins_one_that_was_always_ahead_stops_no_unix_time() {
    let tells_time = |third| {
        let mut asker = Asker::one_of(3);
        asker.hear(1, 0, 200);
        asker.hear(2, 0, third);
        asker.tell(1, Moment::unix_time).is_some() || is_followed([0, 200, third])
    };
    assert!(tells_time(0));
    assert!(tells_time(400), "known bug: the nodes wait for a lag that does not rise");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_small_step_of_all_stops_no_unix_time_where_slow_links_hide_a_gap() {
    let tells_time = |hidden_gap| {
        let mut asker = Asker::one_of(3);
        asker.0.clocks.wall += 111;
        asker.hear(1, 0, 111);
        asker.hear(2, hidden_gap, 51);
        asker.tell(1, Moment::unix_time).is_some() || is_followed([111, 111, 51 - hidden_gap])
    };
    assert!(tells_time(30));
    assert!(tells_time(40), "known bug: the nodes wait for a lag that does not rise");
}

/// Whether a leader takes these leads alone for a step.
fn is_followed(mut leads: [Time; 3]) -> bool {
    leads.sort_unstable();
    braidstream_cluster::step_forward(&leads, 3, MAX_CLOCK_SPREAD).is_some()
}
