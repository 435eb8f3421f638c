//! Holds that end late when two of three machines have just booted with right clocks. The simulator
//! found these, but any change to the clocks' messages redraws its seeds.

use super::*;

/// How far a right guess ends up behind `now`, beside another and the confirmed clock of `first`.
fn lateness_beside(first: &Asker, now: Time) -> Time {
    let mut asker = Asker::booted_at(now, &map_of(3, 0));
    asker.hear_from(1, first);
    asker.hear_guess(2, now);
    now - asker.steady()
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_that_froze_while_its_answers_were_under_way_takes_no_other_back() {
    let mut frozen = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| frozen.hear(peer, 0, 0));
    assert_eq!(lateness_beside(&frozen, 0), 0);
    let freeze = 230;
    let late = lateness_beside(&frozen, freeze);
    assert!(late <= TOLERANCE as Time, "known bug: holds end {late} ms late");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_that_slow_answers_confirm_while_it_is_behind_takes_no_other_back() {
    let lateness = |error: Time| {
        let (mut first, mut now) = (Asker::booted_at(-error, &map_of(3, 0)), 0);
        while first.0.is_guess && now < MINUTE {
            first.ask();
            let read_at = now;
            now += 300;
            first.0.clocks = Clocks { monotonic: now, wall: NOW + now - error };
            [1, 2].into_iter().for_each(|peer| first.hear(peer, read_at, read_at));
        }
        lateness_beside(&first, now)
    };
    assert_eq!(lateness(0), 0);
    let late = lateness(250);
    assert!(late <= TOLERANCE as Time, "known bug: holds end {late} ms late");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_guess_goes_back_to_a_frozen_survivor_by_no_more_than_its_freeze() {
    let freeze = 1_025;
    let lateness = |delay: Time| {
        let mut asker = Asker::one_of(3);
        asker.wait_until(delay);
        asker.hear(1, -freeze, -freeze);
        asker.hear_guess(2, delay);
        delay - asker.steady()
    };
    assert_eq!(lateness(0), freeze);
    let excess = lateness(280) - freeze;
    assert!(excess <= TOLERANCE as Time, "known bug: the answer's delay adds {excess} ms");
}
