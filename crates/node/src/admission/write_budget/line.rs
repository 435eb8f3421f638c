//! The connections that wait for room. They get it in turn, however many requests each has waiting.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::Millis;

use crate::request::ClientId;

/// Shards ask for room now and then, so a strict order would leave it unused.
const SLACK: Millis = 50;
/// One that has not asked for this long has gone. Shards ask at least twice as often.
const ABSENCE: Millis = 200;

#[derive(Debug)]
pub(super) struct Line {
    absence: Millis,
    places: BTreeMap<ClientId, Place>,
    order: BTreeSet<(Millis, ClientId)>,
    wanted_bytes: u64,
}

#[derive(Debug)]
struct Place {
    since: Millis,
    asked_at: Millis,
    bytes: u64,
}

impl Line {
    /// A write may be refused after a sixth of `hold_limit`. One that has gone must leave sooner.
    pub fn new(hold_limit: Millis) -> Self {
        let (places, order) = Default::default();
        Self { absence: ABSENCE.min(hold_limit / 7), places, order, wanted_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// What it takes to give each of them room for one change.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    pub fn is_turn_of(&mut self, client: ClientId, now: Millis) -> bool {
        while let Some(&(since, first)) = self.order.first() {
            if first == client || now < self.places[&first].asked_at + self.absence {
                return self.places.get(&client).map_or(now, |it| it.since) <= since + SLACK;
            }
            self.remove(first);
        }
        true
    }

    pub fn note_refused(&mut self, client: ClientId, bytes: u64, now: Millis) {
        let since = self.places.get(&client).map_or(now, |place| place.since);
        self.wanted_bytes += bytes;
        match self.places.insert(client, Place { since, asked_at: now, bytes }) {
            Some(earlier) => self.wanted_bytes -= earlier.bytes,
            None => _ = self.order.insert((since, client)),
        }
    }

    /// A smaller change than it waits for does not cost a connection its place.
    pub fn note_admitted(&mut self, client: ClientId, bytes: u64) {
        if self.places.get(&client).is_some_and(|place| bytes >= place.bytes) {
            self.remove(client);
        }
    }

    fn remove(&mut self, client: ClientId) {
        let place = self.places.remove(&client).expect("it is in the line");
        self.order.remove(&(place.since, client));
        self.wanted_bytes -= place.bytes;
    }
}
