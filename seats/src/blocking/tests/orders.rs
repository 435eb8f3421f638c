//! Every order of a few events, among two waiters that have just arrived.

use super::*;

const EVENTS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Event {
    Push,
    EndTenure,
    Attempt(usize, Option<Fault>),
    Answer(usize),
    TimeOut(usize),
    Close(usize),
}

impl World {
    fn possible_events(&self) -> Vec<Event> {
        let mut events = vec![Event::Push, Event::EndTenure];
        for index in 0..self.sent.lock().len() {
            let faults = FAULTS.into_iter().map(Some).chain([None]);
            events.extend(faults.map(|fault| Event::Attempt(index, fault)));
        }
        events.extend((0..self.replies.len()).map(Event::Answer));
        for (index, _) in self.clients.values().enumerate().filter(|(_, it)| !it.has_gone) {
            events.extend([Event::TimeOut(index), Event::Close(index)]);
        }
        events
    }

    fn play(&mut self, event: Event) {
        let mut clients = self.clients.values_mut();
        match event {
            Event::Push => self.push(KEYS[0], 1),
            Event::EndTenure => self.table.discard_staged(),
            Event::Attempt(index, fault) => self.run_attempt(index, fault),
            Event::Answer(index) => self.answer(index),
            Event::TimeOut(index) => clients.nth(index).unwrap().waiter.time_out(Instant::now()),
            Event::Close(index) => clients.nth(index).unwrap().close(),
        }
    }
}

#[test]
fn in_every_order_of_events_waiters_are_served_in_turn_and_none_is_held_up() {
    let (mut histories, mut world) = (vec![Vec::new()], World::default());
    while let Some(history) = histories.pop() {
        world = World { workspace: world.workspace, ..World::default() };
        world.block(&KEYS);
        world.block(&KEYS[..1]);
        history.iter().for_each(|&event| world.play(event));
        if history.len() < EVENTS {
            let longer = |event| [&history[..], &[event]].concat();
            histories.extend(world.possible_events().into_iter().map(longer));
        }
        assert!(world.serves_each_element_once(), "{history:?}");
    }
}
