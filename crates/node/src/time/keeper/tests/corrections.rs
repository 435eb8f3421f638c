//! Which answers may move a steady clock.

use super::*;

/// The clocks were slewed while it was cut off. One peer then leapt, and the other is a little ahead.
#[test]
fn a_node_that_is_found_behind_takes_up_no_slew_that_it_missed() {
    let mut asker = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, 0));
    asker.ask();
    asker.0.clocks = Clocks { monotonic: 200, wall: NOW + 318 };
    asker.hear(1, 846, 854);
    asker.hear(2, 239, 318);
    assert_eq!(asker.steady(), 239);
}

#[test]
fn two_clocks_that_were_wrong_at_different_times_are_no_majority() {
    for error in [-300, 300] {
        let mut asker = Asker::one_of(3);
        asker.hear(2, 0, 0);
        asker.hear(1, error, error);
        asker.wait_until(100);
        asker.ask();
        asker.hear(2, 100 + error, 100 + error);
        assert_eq!(asker.steady(), 100);
        asker.hear(1, 100 + error, 100 + error);
        assert_eq!(asker.steady(), 100 + error);
    }
}

#[test]
fn two_halves_on_either_side_of_the_wall_clocks_come_together() {
    let mut asker = Asker::one_of(4);
    asker.0.estimate.own_offset += 50;
    asker.hear(1, 50, 50);
    [2, 3].into_iter().for_each(|peer| asker.hear(peer, -55, 0));
    assert_eq!(asker.0.take_unsaved().map(|it| it.offset), Some(NOW));
}

#[test]
fn guesses_neither_move_a_clock_that_kept_running_nor_end_its_holds() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, 0);
    asker.ask();
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, MINUTE));
    assert_eq!((asker.steady(), asker.is_after(2, 1_000), asker.start(2)), (0, None, None));
}

#[test]
fn a_guess_yields_to_one_running_clock_only_if_most_clocks_are_guesses() {
    for (is_third_a_guess, expected) in [(true, -MINUTE), (false, 0)] {
        let mut asker = Asker::one_of(3);
        asker.hear(1, -MINUTE, 0);
        asker.take(2, Reading { is_guess: is_third_a_guess, ..asker.reading(0, 0, 0) });
        assert_eq!(asker.steady(), expected);
    }
}

/// Once it counted, it would be a second wrong clock, and half of the cluster.
#[test]
fn an_added_node_that_kept_running_follows_no_frozen_clock_beside_guesses() {
    let mut asker = Asker::one_of(4);
    asker.0.readings.omits_own = true;
    (1..4).for_each(|peer| asker.hear(peer, 0, 0));
    asker.ask();
    (1..3).for_each(|peer| asker.hear_guess(peer, 0));
    asker.hear(3, -MINUTE, -MINUTE);
    assert_eq!((asker.0.is_guess, asker.steady()), (false, 0));
}

#[test]
fn guesses_that_hear_each_other_first_still_yield() {
    let mut asker = Asker::one_of(3);
    asker.hear_guess(1, 0);
    asker.hear(2, -MINUTE, 0);
    assert_eq!(asker.steady(), -MINUTE);
}

#[test]
fn a_guess_that_is_a_little_behind_is_not_confirmed() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 88, 88);
    assert!(asker.0.is_guess);
    asker.hear(2, 88, 88);
    assert_eq!((asker.0.is_guess, asker.steady()), (false, 88));
}

/// Node 0 of five. Four have booted after a step of a minute, and node 4 is silent.
fn four_of_five_after_a_boot() -> Asker {
    let mut asker = Asker::booted_at(MINUTE, &that_have_run(5));
    for time in [0, MINUTE] {
        asker.0.clocks = Clocks { monotonic: time, wall: NOW + MINUTE + time };
        asker.ask();
        (1..4).for_each(|peer| asker.hear_guess(peer, MINUTE + time));
    }
    asker
}

#[test]
fn guesses_end_no_hold_however_long_a_member_is_silent() {
    let mut asker = four_of_five_after_a_boot();
    let (round, deadline) = (asker.0.round, MINUTE + 1_000);
    assert_eq!((asker.is_after(round, deadline), asker.start(round)), (None, None));
    assert_eq!(asker.0.take_unsaved(), None, "the next process would take it for no guess");
    assert!(asker.stamp(round).is_some(), "a write that needs no clock is served");
    asker.hear(4, MINUTE, 2 * MINUTE);
    assert_eq!((asker.steady(), asker.is_after(round, deadline)), (MINUTE, None));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_power_loss_that_one_member_does_not_survive_stops_no_hold() {
    let asker = four_of_five_after_a_boot();
    assert!(asker.start(asker.0.round).is_some(), "known bug: that member may know better");
}

#[test]
fn guesses_are_confirmed_by_the_last_members_guess_or_by_the_operator() {
    let ways: [fn(&mut Asker); 2] = [
        |it| it.hear_guess(4, 2 * MINUTE),
        |it| assert_eq!(it.0.reset(it.0.clocks, Some(0)), Ok(0)),
    ];
    for confirm in ways {
        let mut asker = four_of_five_after_a_boot();
        let problem = asker.0.status(asker.0.clocks).problem.unwrap();
        assert!(problem.contains("only node 4 can tell"), "{problem}");
        confirm(&mut asker);
        asker.hear_guess(1, 2 * MINUTE);
        assert_eq!(asker.start(asker.0.round), Some(2 * MINUTE));
        assert!(asker.0.take_unsaved().is_some());
    }
}

#[test]
fn answers_that_waited_out_a_pause_confirm_no_guess() {
    let mut asker = Asker::booted_at(-2_000, &map_of(3, 0));
    asker.0.clocks = Clocks { monotonic: 750, wall: NOW - 1_250 };
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, 0));
    assert_eq!((asker.0.is_guess, asker.steady()), (true, 0));
    asker.ask();
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 750, 750));
    assert_eq!((asker.0.is_guess, asker.steady()), (false, 750));
}

#[test]
fn a_restart_confirms_no_guess() {
    for error in [-2_000, 700] {
        let mut asker = Asker::booted_at(error, &map_of(3, 0));
        let clocks = Clocks { monotonic: 750, wall: NOW + 750 + error };
        asker.0.clocks = clocks;
        // Either the answers were slow, or the questions.
        let read_at = if error < 0 { 0 } else { 690 };
        asker.hear(1, read_at, read_at);
        if error < 0 {
            asker.hear(2, read_at, read_at);
        }
        let clock = ClusterClock::new(clocks);
        clock.restore(Some(asker.0.take_unsaved().unwrap()));
        let mut next = Timekeeper::new(0, clock, &Settings::default(), clocks);
        next.handle_map(&map_of(3, 0));
        assert_eq!((next.is_guess, next.own_reading().steady - NOW), (true, asker.steady()));
    }
}

#[test]
fn the_wait_of_a_guess_runs_on_while_its_process_is_down() {
    let mut asker = Asker::booted_at(0, &map_of(3, 0));
    asker.0.clocks = Clocks { monotonic: 200, wall: NOW + 200 };
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 100, 100));
    assert!(asker.0.is_guess);
    let clocks = Clocks { monotonic: 60_000, wall: NOW + 60_000 };
    let clock = ClusterClock::new(clocks);
    clock.restore(Some(asker.0.take_unsaved().unwrap()));
    let mut next = Timekeeper::new(0, clock, &Settings::default(), clocks);
    next.handle_map(&map_of(3, 0));
    assert!(!next.is_guess);
}

/// It has heard both others run, so it knows as much as the one that then froze.
#[test]
fn a_right_clock_that_booted_a_little_behind_follows_no_frozen_one() {
    let mut asker = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 15, 0));
    assert!(!asker.0.is_guess);
    asker.wait_until(300);
    asker.ask();
    asker.take(1, Reading { is_guess: true, ..asker.reading(315, 300, 0) });
    asker.hear(2, 100, 100);
    assert_eq!(asker.steady(), 300);
}

#[test]
fn a_clock_that_stays_a_little_behind_carries_holds_through_a_step() {
    let mut asker = Asker::one_of(3);
    for time in [0, MINUTE] {
        asker.wait_until(time);
        asker.ask();
        asker.hear(1, time + 50, time + 50);
    }
    assert!(!asker.0.is_guess);
    asker.ask();
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, 2 * MINUTE));
    assert_eq!((asker.steady(), asker.is_after(asker.0.round, MINUTE + 1_000)), (MINUTE, None));
}

/// Those two would go back to it, if they had yet to hear each other.
#[test]
fn a_guess_that_was_set_by_slow_answers_from_other_guesses_is_not_confirmed_at_once() {
    for delay in [62, 750] {
        let mut asker = Asker::booted_at(-2_000, &map_of(3, 0));
        asker.0.clocks = Clocks { monotonic: delay, wall: NOW + delay - 2_000 };
        [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, 0));
        assert_eq!((asker.0.is_guess, asker.steady()), (true, 0));
    }
}

#[test]
fn a_guess_that_most_agreed_with_just_before_they_went_off_carries_holds_through_a_step() {
    let mut asker = Asker::one_of(3);
    asker.wait_until(300);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 150, 150));
    assert!(asker.0.is_guess);
    asker.wait_until(MINUTE);
    asker.ask();
    asker.0.review();
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, 2 * MINUTE));
    assert_eq!((asker.steady(), asker.is_after(2, MINUTE + 1_000)), (MINUTE, None));
}

/// Node 3 kept running and is a minute behind the guesses. Only node 4 knows whether it is right.
#[test]
#[should_panic(expected = "known limit:")]
fn guesses_go_back_to_a_running_clock_only_once_no_silent_one_may_be_later() {
    for error in [0, MINUTE] {
        let mut asker = Asker::booted_at(0, &that_have_run(5));
        for time in [0, MINUTE] {
            asker.wait_until(time);
            asker.ask();
            [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, time));
            asker.hear(3, time - MINUTE, time);
            assert_eq!(asker.steady(), time, "known limit: it followed the first running clock");
            let round = asker.0.round;
            assert_eq!((asker.is_after(round, time - 1_000), asker.start(round)), (None, None));
        }
        asker.hear(4, MINUTE - error, MINUTE);
        assert_eq!(asker.steady(), MINUTE - error);
    }
}

#[test]
#[should_panic(expected = "known limit:")]
fn no_wait_confirms_a_guess_that_may_still_have_to_go_back() {
    let mut asker = Asker::booted_at(0, &that_have_run(5));
    asker.hear_guess(1, 0);
    asker.hear(3, -90, 0);
    assert!(asker.0.agreed_at.is_some());
    for time in (0..MINUTE).step_by(1_000) {
        asker.wait_until(time);
        asker.ask();
        [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, time));
        asker.hear(3, time - 90, time);
        assert!(asker.0.is_guess, "known limit: it was confirmed while node 4 was silent");
    }
}
