//! Machines that have booted follow a clock that kept running, unless they know that it has lost time.

use super::*;

/// Node 0 ran until 2 s ago, and has booted. So has node 2, and node 1 is this far behind them.
fn steady_after_boot(absent: NodeId, behind: Time) -> Time {
    let mut asker = Asker::one_of(3);
    asker.0.earlier_absence = (Absence { nodes: vec![absent], passed: NOW - 2_000 }, 0);
    // The wait for the first answer must not hide the loss.
    asker.wait_until(MINUTE);
    asker.ask();
    asker.hear_guess(2, MINUTE);
    asker.hear(1, MINUTE - behind, MINUTE - behind);
    asker.steady() - MINUTE
}

#[test]
fn a_clock_that_is_behind_what_passed_in_its_absence_takes_no_guess_back() {
    assert_eq!(steady_after_boot(1, 20_000), 0);
    assert_eq!(steady_after_boot(1, 2_101), 0);
}

/// The wall clocks may have stepped. A member that was in touch may have gone back with the others.
#[test]
fn any_other_clock_that_kept_running_does() {
    assert_eq!(steady_after_boot(1, 2_100), -2_100);
    assert_eq!(steady_after_boot(2, 20_000), -20_000);
}

#[test]
fn the_record_names_the_silent_and_those_behind_until_they_are_in_step() {
    let mut asker = Asker::one_of(5);
    let mut round = |time: Time, offsets: &[Time]| {
        asker.wait_until(time);
        asker.ask();
        (1..).zip(offsets).for_each(|(peer, offset)| asker.hear(peer, time + offset, time));
        asker.0.note_absence();
        asker.0.clock.absence()
    };
    assert_eq!(round(0, &[0; 4]), Absence::default());
    assert_eq!(round(MINUTE, &[0, 0, -500]), Absence { nodes: vec![3, 4], passed: NOW + MINUTE });
    assert_eq!(round(MINUTE + 200, &[0; 4]), Absence::default());
}

#[test]
fn a_guess_leaves_the_record_of_the_last_process() {
    let (mut asker, earlier) = (Asker::one_of(5), Absence { nodes: vec![4], passed: 7 });
    asker.0.clock.set_absence(earlier.clone());
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, 0));
    asker.0.note_absence();
    assert_eq!(asker.0.clock.absence(), earlier);
}
