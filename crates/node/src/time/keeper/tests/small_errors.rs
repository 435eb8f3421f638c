//! Errors that are too small for the answers to show, and how far they reach.

use super::*;

/// Each has been agreed with, and then hears the others `behind` it.
fn steady_after(behind: [Time; 2]) -> Time {
    let mut asker = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, 0));
    asker.ask();
    (1..).zip(behind).for_each(|(peer, it)| asker.hear(peer, -it, -it));
    asker.steady()
}

/// A right clock gives way to an earlier right one beside a frozen one. If it stayed, so would one that
/// had leapt beside a frozen one, and small leaps in turn would add up to end holds early.
#[test]
fn a_clock_that_is_a_little_ahead_of_most_goes_back() {
    assert_eq!([[50, 50], [50, MINUTE]].map(steady_after), [-50; 2]);
}

/// In one run the node is right and the links are even. In the other it is 51 ms ahead: the right
/// clocks that it hears are 30 ms fast, and its questions take 21 ms longer.
#[test]
fn a_lead_that_the_questions_delay_hides_ends_no_hold_before_most_clocks() {
    let mut asker = Asker::booted_at(51, &map_of(3, 0));
    asker.0.clocks = Clocks { monotonic: 21, wall: NOW + 72 };
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 51, 51));
    assert_eq!(asker.steady(), 21 + 51);
    assert_eq!([50, 51].map(|deadline| asker.is_after(1, deadline)), [Some(true), Some(false)]);
}

/// Node 1's wall clock is the latest right one, and its steady clock trails the earliest by a delay.
/// Node 2's is wrong. A step of 30 ms of three right clocks gives the same leads, and needs the lag.
#[test]
fn a_small_lag_that_one_wrong_clock_brings_about_moves_no_hold() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall += 30;
    let hear_all = |asker: &mut Asker| {
        asker.ask();
        asker.hear(1, -22, 60);
        asker.hear(2, 0, 90);
    };
    hear_all(&mut asker);
    assert_eq!(asker.tell(2, Moment::unix_time), None);
    assert_eq!(braidstream_cluster::step_forward(&[30, 82, 90], 3, MAX_CLOCK_SPREAD), Some(82));
    asker.0.handle_map(&map_of(3, 82));
    hear_all(&mut asker);
    assert_eq!((asker.steady(), asker.tell(3, Moment::unix_time)), (0, Some(NOW as u64 + 82)));
    assert_eq!(asker.is_after(3, -23), Some(true));
}
