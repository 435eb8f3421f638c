//! A guess that most members have agreed with, while it waits to be confirmed.

use super::*;

/// Node 0 has booted with a right clock, and its links take 40 ms each way.
fn agreed_over_slow_links() -> Asker {
    let mut asker = Asker::one_of(3);
    asker.wait_until(80);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 40, 40));
    assert!(asker.0.is_guess);
    asker
}

impl Asker {
    pub(super) fn hear_from(&mut self, peer: NodeId, other: &Self) {
        let Reading { steady, wall, is_guess, margins, .. } = other.0.own_reading();
        self.take(peer, Reading { steady, wall, is_guess, margins, ..self.reading(0, 0, 0) });
    }

    fn restart(&mut self) {
        let clock = ClusterClock::new(self.0.clocks);
        clock.restore(self.0.take_unsaved());
        *self = Self(
            Timekeeper::new(0, clock, &Settings::default(), self.0.clocks),
            Timeline::default(),
        );
        self.0.handle_map(&map_of(3, 0));
        self.ask();
    }
}

#[test]
fn a_machine_that_booted_a_second_before_the_others_carries_holds_through_a_step() {
    for is_restarted in [false, true] {
        let mut asker = agreed_over_slow_links();
        asker.0.clocks = Clocks { monotonic: 1_000, wall: NOW + MINUTE + 1_000 };
        if is_restarted {
            asker.restart();
        }
        asker.ask();
        [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, MINUTE + 1_000));
        assert_eq!((asker.steady(), asker.is_after(2, 2_000)), (1_000, None));
    }
}

#[test]
fn machines_that_boot_after_a_step_go_back_to_an_agreed_guess_in_their_first_round() {
    let mut first = agreed_over_slow_links();
    first.0.clocks = Clocks { monotonic: 1_000, wall: NOW + MINUTE + 1_000 };
    let mut asker = Asker::booted_at(MINUTE + 1_000, &map_of(3, 0));
    asker.hear_from(1, &first);
    asker.hear_guess(2, MINUTE + 1_000);
    assert_eq!((asker.steady(), asker.is_after(1, 2_000)), (1_000, Some(false)));
}

#[test]
fn an_agreed_guess_that_may_be_far_behind_takes_no_right_one_back_and_catches_up() {
    let mut slow = Asker::booted_at(-2_000, &map_of(3, 0));
    slow.0.clocks = Clocks { monotonic: 750, wall: NOW - 1_250 };
    [1, 2].into_iter().for_each(|peer| slow.hear(peer, 0, 0));
    let mut right = Asker::booted_at(750, &map_of(3, 0));
    right.hear_from(1, &slow);
    right.hear_guess(2, 750);
    slow.ask();
    [1, 2].into_iter().for_each(|peer| slow.hear_guess(peer, 750));
    assert_eq!([slow.steady(), right.steady()], [750; 2]);
}

/// The two would then outvote the third.
#[test]
fn no_guess_follows_a_frozen_one_before_the_last_member_has_answered() {
    let mut asker = Asker::booted_at(1_000, &that_have_run(3));
    asker.hear_from(1, &agreed_over_slow_links());
    assert_eq!((asker.steady(), asker.start(1)), (1_000, None));
}

#[test]
fn no_guess_follows_a_clock_that_froze_after_one_of_them_was_agreed_with() {
    let mut first = agreed_over_slow_links();
    first.wait_until(1_000);
    let mut second = Asker::booted_at(1_000, &map_of(3, 0));
    second.hear_from(1, &first);
    second.hear(2, 500, 500);
    assert_eq!(second.steady(), 1_000);
}

#[test]
fn a_frozen_survivor_is_made_up_for_only_as_far_as_an_agreed_guess_is_sure() {
    let mut first = Asker::one_of(5);
    first.wait_until(400);
    [1, 2].into_iter().for_each(|peer| first.hear(peer, 400, 400));
    first.wait_until(1_000);
    let mut stepped = Asker::booted_at(1_350, &map_of(5, 0));
    stepped.hear_from(1, &first);
    stepped.hear(2, 500, 500);
    [3, 4].into_iter().for_each(|peer| stepped.hear_guess(peer, 1_350));
    assert_eq!(stepped.steady(), 1_000);
}

/// Three of five show it to be behind, but never in one round.
#[test]
fn members_that_answer_in_turn_confirm_no_guess_that_is_80_ms_behind() {
    let mut asker = Asker::booted_at(-80, &map_of(5, 0));
    for (time, peers) in [(0, [1, 2]), (2_000, [1, 3]), (4_000, [1, 2])] {
        asker.0.clocks = Clocks { monotonic: time, wall: NOW + time - 80 };
        asker.ask();
        peers.into_iter().for_each(|peer| asker.hear(peer, time, time));
    }
    assert_eq!((asker.0.is_guess, asker.steady()), (false, 4_000));
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_step_within_the_margin_of_a_guess_ends_no_hold() {
    let mut asker = Asker::one_of(3);
    asker.wait_until(300);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 300, 300));
    asker.0.clocks.wall += 250;
    asker.ask();
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, 550));
    assert_ne!(asker.is_after(2, 500), Some(true), "known limit: it passes for the answers' delay");
}

/// Of four members, only node 2 has kept running, and it was frozen before any guess heard another.
#[test]
fn an_agreed_guess_follows_a_frozen_survivor_no_further_than_its_margin() {
    for later_freeze in [0, MINUTE] {
        let mut asker = Asker::one_of(4);
        asker.hear_guess(1, 0);
        asker.hear(2, -100, -100);
        assert_eq!((asker.steady(), asker.0.margins()), (0, Some([100, 0])));
        asker.ask();
        asker.hear(2, -100 - later_freeze, -100 - later_freeze);
        [1, 3].into_iter().for_each(|peer| asker.hear_guess(peer, 0));
        assert!((-100..0).contains(&asker.steady()), "{}", asker.steady());
    }
}

/// Node 0 of four has booted. Two guesses' answers were held up, and a later one is from node 3.
fn after_old_guesses_and_a_survivor(wall: Time, survivor: Time) -> Asker {
    let mut asker = Asker::booted_at(wall, &that_have_run(4));
    asker.0.clocks = Clocks { monotonic: 1_300, wall: NOW + wall + 1_300 };
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, wall));
    asker.ask();
    asker.hear(3, survivor, wall + 1_300);
    asker
}

#[test]
fn guesses_that_have_been_confirmed_since_take_no_other_back_to_a_frozen_clock() {
    let mut asker = after_old_guesses_and_a_survivor(0, 500);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 1_300, 1_300));
    assert_eq!(asker.steady(), 1_300);
}

#[test]
fn a_guess_that_has_heard_a_survivor_is_not_confirmed_after_a_step_while_the_others_are_silent() {
    let mut asker = after_old_guesses_and_a_survivor(MINUTE, 1_300);
    for time in (1_400..20_000).step_by(100) {
        asker.0.clocks = Clocks { monotonic: time, wall: NOW + MINUTE + time };
        asker.ask();
        asker.hear(3, time, MINUTE + time);
        assert!(asker.0.is_guess || asker.steady() == time, "at {time}");
    }
    // Now the survivor is cut off, and the guesses are back.
    asker.0.clocks = Clocks { monotonic: 30_000, wall: NOW + MINUTE + 30_000 };
    asker.ask();
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, MINUTE + 30_000));
    assert_ne!(asker.is_after(asker.0.round, MINUTE), Some(true));
}
