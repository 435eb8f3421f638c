//! No hold starts by a time that most machines would be past if they booted now.

use super::*;

const FREEZE: Time = 20_000;

/// It has booted, and so has node 2. Both have gone back to node 1, which was frozen.
fn gone_back(frozen_wall: Time) -> Asker {
    let mut asker = Asker::one_of(3);
    asker.hear_guess(2, 0);
    asker.hear(1, -FREEZE, frozen_wall);
    asker.ask();
    asker.hear(1, -FREEZE, frozen_wall);
    assert_eq!(asker.steady(), -FREEZE);
    asker
}

#[test]
fn a_hold_waits_for_the_lag_after_machines_have_gone_back_to_a_frozen_clock() {
    for frozen_wall in [0, -FREEZE] {
        let mut asker = gone_back(frozen_wall);
        assert_eq!(asker.start(2), None);
        assert_eq!(asker.tell(2, |it| it.present() as Time - NOW), Some(-FREEZE), "as for PTTL");

        asker.0.handle_map(&map_of(3, FREEZE));
        asker.ask();
        asker.hear(2, -FREEZE, 0);
        assert_eq!(asker.start(3), Some(-FREEZE));
    }
}

#[test]
fn a_lead_that_the_map_records_holds_up_no_hold() {
    let start = |recorded: Time| {
        let (mut map, mut asker) = (map_of(3, 0), Asker::one_of(3));
        let leads = (0..3).map(|node| (node, recorded)).collect();
        let leads =
            ClockLeads { revision: map.clock_leads().revision + 1, leads, ..Default::default() };
        map.apply(&Command::SetClockLeads(leads)).unwrap();
        asker.0.handle_map(&map);
        asker.0.clocks.wall += 300;
        asker.hear(1, 0, 300);
        asker.start(1)
    };
    assert_eq!([0, 230, 240, 300].map(start), [None, None, Some(0), Some(0)]);
}

#[test]
fn one_fast_clock_beside_a_dead_node_holds_up_no_hold() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, MINUTE);
    assert_eq!(asker.start(1), Some(0));
}
