//! Most machines have booted, and the one that kept running is far away.

use super::*;

const ROUND_TRIP: Time = 300;

/// Node 1 kept running, and read its clock at `read_at`. The others booted after a `step`.
fn booted_after(step: Time, members: NodeId, read_at: Time) -> Asker {
    let mut asker = Asker::booted_at(step, &map_of(members, 0));
    asker.0.clocks = Clocks { monotonic: ROUND_TRIP, wall: NOW + ROUND_TRIP + step };
    asker.hear(1, read_at, read_at + step);
    asker.ask();
    (2..members).for_each(|peer| asker.hear_guess(peer, ROUND_TRIP + step));
    asker
}

#[test]
fn guesses_that_took_up_a_step_go_back_to_what_a_far_survivor_has_surely_reached() {
    for members in [3, 5] {
        let asker = booted_after(MINUTE, members, ROUND_TRIP);
        assert_eq!(asker.steady(), ROUND_TRIP);
        assert_ne!(asker.is_after(1, ROUND_TRIP + 100), Some(true));
    }
}

#[test]
fn a_slow_answer_takes_no_right_guess_back_by_its_delay() {
    for lead in [0, 90] {
        assert_eq!(booted_after(lead, 3, 0).steady(), ROUND_TRIP);
    }
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_step_within_a_far_survivors_round_trip_ends_no_hold() {
    let is_over = booted_after(250, 3, ROUND_TRIP).is_after(2, ROUND_TRIP + 200);
    assert_ne!(is_over, Some(true), "known limit: it passes for the answer's delay");
}
