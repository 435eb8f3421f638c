//! Orders of events that have gone wrong on real nodes.

use super::*;
use crate::blocking::{Need, Terms, Want};
use crate::table::Kind;

#[test]
fn a_waiter_that_was_given_up_during_its_attempt_holds_up_no_other() {
    let mut world = World::default();
    world.block(&KEYS);
    // The evaluation has found its waiter, and is still running when the client gets an error.
    let (_, given_up) = world.clients.pop_first().unwrap();
    given_up.waiter.end(true);
    world.sent.lock().clear();
    let needs = Need::distinct(vec![Need {
        key: KEYS[0].as_bytes().into(),
        want: Want::Element(Kind::List),
    }]);
    let mut txn = world.table.begin(1, &mut world.workspace.1);
    world.table.wait_queues.note_attempt(&given_up.waiter, needs, &[STILL_WAITING], &mut txn);
    drop(txn);
    drop(given_up);

    world.push(KEYS[0], 1);
    world.block(&KEYS);
    assert_eq!(world.sent.lock().len(), 1);
    world.run_attempt(0, None);
    world.answer(0);
    assert!(world.sent.lock().is_empty());
    assert_eq!(world.received, [0], "it waits behind a waiter that has gone");
}

/// Checks that one of two waiters has got the only element, and says if that was the earlier one.
fn serves_the_earlier_waiter(events: impl FnOnce(&mut World)) -> bool {
    let mut world = World::default();
    (0..2).for_each(|_| world.block(&KEYS));
    let earlier = *world.clients.keys().next().unwrap();
    events(&mut world);
    world.settle();
    assert_eq!((&world.received[..], world.clients.len()), (&[0][..], 1));
    !world.clients.contains_key(&earlier)
}

#[test]
fn waiters_keep_their_order_if_a_stall_ends_with_the_newest_request() {
    let is_in_order = |first_to_run| {
        serves_the_earlier_waiter(|world| {
            world.push(KEYS[0], 1);
            world.run_attempt(first_to_run, None);
        })
    };
    assert!(is_in_order(0));
    assert!(is_in_order(1), "a waiter has no place before its first attempt");
}

#[test]
fn a_waiter_keeps_its_place_while_its_pop_waits_for_the_write_budget() {
    let is_in_order = |fault| {
        serves_the_earlier_waiter(|world| {
            world.run_attempt(0, None);
            world.answer(0);
            world.push(KEYS[0], 1);
            assert_eq!(world.sent.lock().len(), 2);
            world.run_attempt(1, fault);
        })
    };
    assert!(is_in_order(None));
    assert!(is_in_order(Some(Fault::Repeated)), "it left its queue for a pop that was dropped");
}

/// Whether a gateway's waiter takes an element at its last attempt. Before each but the first, all that it
/// was shown goes, and this many elements come.
fn takes_after_turnovers(pushes: &[u32]) -> bool {
    let mut world = World::default();
    world.push(KEYS[0], 1);
    world.block(&KEYS[..1]);
    let (number, program) = world.sent.lock().remove(0);
    let waiter = world.clients[&number].waiter.clone();
    waiter.set_terms(Terms { is_last: false, only_looks: true });
    let mut reply = world.evaluate(&program).0;
    for &count in pushes {
        assert!(popped(&reply).is_none(), "it has taken one too soon");
        if reply[0] == STILL_WAITING {
            waiter.keep_waiting(&[]);
            world.push(KEYS[0], 1);
        }
        let (_, change) = world.command(&format!("DEL {}", KEYS[0]));
        world.commit(&change);
        (0..count).for_each(|_| world.push(KEYS[0], 1));
        waiter.set_terms(Terms::default());
        reply = world.evaluate(&program).0;
    }
    popped(&reply).is_some()
}

#[test]
fn a_gateways_waiter_does_not_starve_beside_a_list_that_turns_over() {
    assert!(!takes_after_turnovers(&[1, 1]));
    assert!(takes_after_turnovers(&[1, 1, 1]));
    assert!(!takes_after_turnovers(&[1, 1, 0, 1]), "a list that runs empty is no such list");
}

#[test]
fn a_gateways_waiter_takes_from_its_first_key_though_its_second_turns_over() {
    let mut world = World::default();
    KEYS.into_iter().for_each(|key| world.push(key, 1));
    world.block(&KEYS);
    let (number, program) = world.sent.lock().remove(0);
    let waiter = world.clients[&number].waiter.clone();
    waiter.set_terms(Terms { is_last: false, only_looks: true });
    assert_eq!(world.evaluate(&program).0, crate::blocking::READY);
    let (_, change) = world.command(&format!("DEL {}", KEYS[1]));
    world.commit(&change);
    world.push(KEYS[1], 1);
    waiter.set_terms(Terms::default());
    assert_eq!(popped(&world.evaluate(&program).0), Some((KEYS[0].into(), 0)));
}
