//! Three nodes on slow links, which freeze in turn.

use super::*;

/// Each way.
const DELAY: Time = 30;

struct Trio([Asker; 3]);

impl Trio {
    /// The steady clocks start at these errors, and the wall clocks have always had these leads.
    fn new(errors: [Time; 3], leads: [Time; 3]) -> Self {
        Self([0, 1, 2].map(|node| {
            let (mut asker, mut map) = (Asker::one_of(3), map_of(3, 0));
            let first_leads = (0..3).map(|id| (id, leads[(node + id as usize) % 3])).collect();
            let recorded = ClockLeads { revision: 1, first_leads, ..Default::default() };
            map.apply(&Command::SetClockLeads(recorded)).unwrap();
            asker.0.handle_map(&map);
            asker.0.estimate.own_offset += errors[node];
            asker.0.clocks.wall += errors[node] + leads[node];
            asker
        }))
    }

    fn advance(&mut self, monotonic: Time, wall: Time) {
        for Asker(keeper, _) in &mut self.0 {
            keeper.clocks.monotonic += monotonic;
            keeper.clocks.wall += wall;
        }
    }

    /// Each node calls itself 0, and the next ones 1 and 2.
    fn exchange(&mut self) {
        self.0.iter_mut().for_each(Asker::ask);
        self.advance(DELAY, DELAY);
        let answers = self.0.each_ref().map(|it| it.0.own_reading());
        self.advance(DELAY, DELAY);
        for (node, asker) in self.0.iter_mut().enumerate() {
            for peer in [1, 2] {
                let answer = answers[(node + peer as usize) % 3];
                asker.hear(peer, answer.steady - NOW, answer.wall - NOW);
            }
        }
    }

    /// Returns what each steady clock has gained by it.
    fn freeze_in_turn(&mut self) -> [Time; 3] {
        let leads = |trio: &Self| trio.0.each_ref().map(|it| it.0.own_lead(it.0.clocks));
        self.exchange();
        let before = leads(self);
        self.freeze_and_set_in_turn(300, 300);
        [0, 1, 2].map(|node| before[node] - leads(self)[node])
    }

    /// Returns the true time that it took.
    fn freeze_and_set_in_turn(&mut self, freeze: Time, step: Time) -> Time {
        for node in 0..3 {
            self.advance(freeze, freeze);
            let frozen = &mut self.0[node].0.clocks;
            (frozen.monotonic, frozen.wall) = (frozen.monotonic - freeze, frozen.wall - freeze);
            self.exchange();
            self.0[node].0.clocks.wall += step;
            self.exchange();
        }
        3 * (freeze + 4 * DELAY)
    }
}

fn error_after_ten_turns(freeze: Time, step: Time) -> Time {
    let mut trio = Trio::new([0; 3], [0; 3]);
    let took: Time = (0..10).map(|_| trio.freeze_and_set_in_turn(freeze, step)).sum();
    trio.0[0].steady() - took
}

#[test]
#[should_panic(expected = "known limit:")]
fn freezes_that_are_shorter_than_a_links_delay_do_not_add_up() {
    assert_eq!(error_after_ten_turns(300, 300), 0);
    assert!(error_after_ten_turns(20, 20) >= -100, "known limit: they pass for steps");
}

#[test]
#[should_panic(expected = "known limit:")]
fn wall_clocks_that_are_set_too_far_after_each_freeze_end_no_hold_early() {
    assert!(
        error_after_ten_turns(300, 320) <= 100,
        "known limit: the excess passes for the freeze"
    );
}

#[test]
fn freezes_lose_no_time_among_right_clocks_that_differ() {
    let mut trio = Trio::new([0; 3], [0; 3]);
    // It is too far from the answers for a round trip to explain.
    trio.0[0].0.clocks.wall += 50;
    assert_eq!(trio.freeze_in_turn(), [DELAY, 0, 0], "it stops where the answers refute it");
    assert_eq!([(); 3].map(|()| trio.freeze_in_turn()), [[0; 3]; 3]);
}

#[test]
fn freezes_lose_no_time_beside_a_wall_clock_that_was_always_off() {
    for lead in [-400, 400] {
        let mut trio = Trio::new([0, 10, -10], [lead, 0, 0]);
        assert_eq!([(); 3].map(|()| trio.freeze_in_turn()), [[0; 3]; 3]);
    }
}

#[test]
fn freezes_take_up_no_step_that_is_too_small_for_the_lag() {
    let mut trio = Trio::new([0; 3], [0; 3]);
    for _ in 0..3 {
        trio.advance(0, 20);
        assert_eq!(trio.freeze_in_turn(), [0; 3]);
    }
}

#[test]
fn a_change_waits_for_a_time_near_most_wall_clocks_when_the_steady_ones_trail_them() {
    let mut asker = Asker::one_of(5);
    for time in [0, 60] {
        assert_eq!(asker.stamp(1), None);
        asker.0.clocks = Clocks { monotonic: time + 60, wall: NOW + time + 120 };
        asker.hear(1, time, time + 60);
        asker.hear(2, time + 50, time + 110);
        asker.ask();
    }
    assert_eq!(asker.stamp(1), Some(Some(60)));
}

#[test]
fn a_step_makes_no_change_wait_for_steady_clocks_that_differ() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, -40, MINUTE);
    assert_eq!(asker.stamp(1), Some(Some(-40)));
}

#[test]
#[should_panic(expected = "known limit:")]
fn reboots_with_right_wall_clocks_beside_a_slow_steady_clock_lengthen_no_hold() {
    let has_ended = |survivors_steady| {
        let mut asker = Asker::one_of(3);
        asker.hear_guess(1, 0);
        asker.hear(2, survivors_steady, 0);
        asker.is_after(1, -200)
    };
    assert_eq!(has_ended(0), Some(true));
    assert_ne!(
        has_ended(-242),
        Some(false),
        "known limit: they go back to the one that kept running"
    );
}
