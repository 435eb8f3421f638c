//! Holds that end late when two of three machines have just booted with right clocks.
//!
//! Each test has a twin run, in which those clocks have stepped instead. The nodes read and hear the
//! same in both, so whatever ends the holds sooner ends the twin's early. Only waiting or refusing
//! would be right in both: journal/clock-limits.md.

use super::*;

/// The true time, and the asker's steady clock then.
struct Outcome {
    now: Time,
    steady: Time,
}

/// A machine boots at `now` with its wall clock `step` ahead. So does another, beside `first`.
fn boot_beside(first: &Asker, now: Time, step: Time) -> Outcome {
    let mut asker = Asker::booted_at(now + step, &map_of(3, 0));
    asker.hear_from(1, first);
    asker.hear_guess(2, now + step);
    Outcome { now, steady: asker.steady() }
}

fn assert_is_on_time(run: Outcome, twin: Outcome) {
    assert_eq!(
        [run.steady, twin.steady],
        [twin.now; 2],
        "they look alike, and the twin is on time"
    );
    let late = run.now - run.steady;
    assert!(late <= TOLERANCE as Time, "known bug: holds end {late} ms late");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_that_froze_while_its_answers_were_under_way_takes_no_other_back() {
    let mut first = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| first.hear(peer, 0, 0));
    let (freeze, step) = (230, 230);
    assert_is_on_time(boot_beside(&first, freeze, 0), boot_beside(&first, 0, step));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_that_slow_answers_confirm_while_it_is_behind_takes_no_other_back() {
    // Each round takes 300 ms.
    let run = |error: Time, question_delay: Time, step: Time| {
        let (mut first, mut uptime) = (Asker::booted_at(-250, &map_of(3, 0)), 0);
        let true_time = |uptime: Time| uptime - 250 + error;
        while first.0.is_guess && uptime < MINUTE {
            first.ask();
            let read = true_time(uptime + question_delay);
            uptime += 300;
            first.0.clocks = Clocks { monotonic: uptime, wall: NOW + uptime - 250 };
            [1, 2].into_iter().for_each(|peer| first.hear(peer, read, read));
        }
        boot_beside(&first, true_time(uptime), step)
    };
    assert_is_on_time(run(250, 0, 0), run(0, 250, 250));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_goes_back_to_a_frozen_survivor_by_no_more_than_its_freeze() {
    let (round_trip, freeze) = (280, 1_025);
    let run = |freeze: Time, question_delay: Time, step: Time| {
        let (mut asker, read) = (Asker::one_of(3), question_delay - step - freeze);
        asker.wait_until(round_trip);
        asker.hear(1, read, read);
        asker.hear_guess(2, round_trip);
        // The freeze itself is excused.
        Outcome { now: round_trip - step - freeze, steady: asker.steady() }
    };
    assert_is_on_time(run(freeze, 0, 0), run(0, round_trip, freeze + round_trip));
}
