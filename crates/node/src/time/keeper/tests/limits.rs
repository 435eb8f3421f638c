//! What can still mistime a hold: see "Limits" in docs/guarantees.md. The true time starts at 0.

use super::*;

#[test]
#[should_panic(expected = "known limit:")]
fn a_step_while_all_machines_are_off_ends_no_hold() {
    let mut asker = Asker::booted_at(MINUTE, &map_of(3, 0));
    [1, 2].into_iter().for_each(|peer| asker.hear_guess(peer, MINUTE));
    assert_ne!(asker.is_after(1, 1_000), Some(true), "known limit: it passes for an outage");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_freeze_of_the_only_machine_that_does_not_reboot_lengthens_no_hold() {
    let mut asker = Asker::one_of(3);
    asker.hear_guess(1, 0);
    asker.hear(2, -MINUTE, -MINUTE);
    assert_ne!(asker.is_after(1, -1_000), Some(false), "known limit: it passes for a step");
}

#[test]
#[should_panic(expected = "known limit:")]
fn machines_that_boot_with_clocks_before_the_floor_lengthen_no_hold() {
    let mut map = map_of(3, 0);
    let (from, to) = (map.time_base(), TimeBase { lag: 0, floor: NOW - MINUTE });
    map.apply(&Command::SetTimeBase { from, to }).unwrap();
    let mut asker = Asker::booted_at(-NOW, &map);
    asker.hear(1, asker.steady(), -NOW);
    assert_ne!(asker.is_after(1, -1_000), Some(false), "known limit: time resumes at the floor");
}

#[test]
#[should_panic(expected = "known limit:")]
fn machines_that_boot_with_a_huge_step_back_undone_lengthen_no_hold() {
    let mut map = map_of(3, 0);
    let (from, to) = (map.time_base(), TimeBase { lag: -48 * 60 * MINUTE, floor: NOW - MINUTE });
    map.apply(&Command::SetTimeBase { from, to }).unwrap();
    let mut asker = Asker::booted_at(0, &map);
    asker.hear(1, asker.steady(), 0);
    assert_ne!(asker.is_after(1, -1_000), Some(false), "known limit: time resumes at the floor");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_step_back_of_most_wall_clocks_lengthens_no_relative_hold() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall -= MINUTE;
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, -MINUTE));
    assert_eq!(asker.steady(), 0, "known limit: cluster time follows, for the absolute ones' sake");
}

#[test]
#[should_panic(expected = "known limit:")]
fn an_absolute_hold_from_when_most_clocks_were_slow_ends_once_they_show_its_time() {
    let mut asker = Asker::booted_at(-MINUTE, &map_of(3, 0));
    asker.hear(1, -MINUTE, -MINUTE);
    let deadline = asker.tell(1, |it| it.deadline_at(NOW - 1_000)).flatten().unwrap() - NOW;
    asker.0.clocks.wall = NOW;
    asker.0.handle_map(&map_of(3, MINUTE));
    asker.ask();
    asker.hear(1, -MINUTE, 0);
    assert_ne!(asker.is_after(2, deadline), Some(false), "known limit: it has become relative");
}

#[test]
#[should_panic(expected = "known limit:")]
fn oscillators_that_are_500_ppm_slow_lengthen_no_hold() {
    assert!(300 - gain_in_ten_minutes(300) <= 100, "known limit: their drift passes for a slew");
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_slew_of_twenty_minutes_cuts_no_hold_short() {
    assert!(2 * gain_in_ten_minutes(300) <= 100, "known limit: 100 ppm of it pass for drift");
}

#[test]
#[should_panic(expected = "known limit:")]
fn slow_answers_confirm_no_guess_that_is_far_behind_however_long_they_come() {
    let mut asker = Asker::booted_at(-2_000, &map_of(3, 0));
    for asked_at in (0..12).map(|round| round * 750) {
        let now = asked_at + 750;
        asker.0.clocks = Clocks { monotonic: now, wall: NOW + now - 2_000 };
        [1, 2].into_iter().for_each(|peer| asker.hear(peer, asked_at, asked_at));
        let is_near = now - asker.steady() <= 100;
        assert!(asker.0.is_guess || is_near, "known limit: waiting confirms it");
        asker.ask();
    }
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_minority_of_answers_confirms_no_guess_that_is_80_ms_behind() {
    let mut asker = Asker::booted_at(-80, &map_of(5, 0));
    for time in [0, 2_000, 4_000] {
        asker.0.clocks = Clocks { monotonic: time, wall: NOW + time - 80 };
        asker.ask();
        [1, 2].into_iter().for_each(|peer| asker.hear(peer, time, time));
    }
    assert!(asker.0.is_guess || asker.steady() >= 3_940, "known limit: waiting confirms it");
}
