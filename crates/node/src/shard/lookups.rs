//! Which requests get a [lookup](crate::lookups), and when that begins.

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_log::run::MAX_QUEUED_BLOCKS;

use super::Shard;
use super::schedule::QUICK_REQUESTS;
use crate::lookups::{Found, Purpose};
use crate::panics::contain;
use crate::{Lookup, Read, RequestBatch, Table, Wanted};

/// A look at a request's keys is wasted if they are in memory, or nowhere. So a lookup that has read the
/// disk earns so many more looks, which together cost less than it has saved...
const LOOKS_PER_LOOKUP: i32 = 32;
/// ...and a request that has lacked a block earns fewer, since this disk may allow no lookups.
const LOOKS_PER_LACK: i32 = 4;
const MAX_LOOKS: i32 = 4096;
/// Further requests get no lookup.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct Lookups {
    looks_left: i32,
    wanted: Wanted,
    waiting: VecDeque<Lookup>,
    /// Of those that have begun.
    blocks_under_way: usize,
    /// They take turns with the shard's other work.
    has_had_turn: bool,
}

impl Lookups {
    pub fn note_lack(&mut self) {
        self.earn(LOOKS_PER_LACK);
    }

    fn earn(&mut self, looks: i32) {
        self.looks_left = (self.looks_left + looks).min(MAX_LOOKS);
    }
}

impl<T: Table> Shard<T> {
    /// The lookups of requests that have just arrived, each with its request's place, in order.
    #[inline]
    pub(super) fn look_ahead(&mut self, batch: &RequestBatch) -> Vec<(usize, Arc<Found>)> {
        if self.lookups.looks_left <= 0 { Vec::new() } else { self.look_at_keys(batch) }
    }

    #[inline(never)]
    fn look_at_keys(&mut self, batch: &RequestBatch) -> Vec<(usize, Arc<Found>)> {
        let (mut all, mut wanted) = (Vec::new(), std::mem::take(&mut self.lookups.wanted));
        for start in (0..batch.len()).step_by(QUICK_REQUESTS) {
            if self.lookups.looks_left <= 0
                || self.lookups.waiting.len() >= MAX_WAITING
                || !self.budgets.pins.has_room_for_lookups()
            {
                break;
            }
            let places = start..batch.len().min(start + QUICK_REQUESTS);
            let requests = places.clone().filter_map(|place| {
                let (request, body) = batch.get(place);
                let slot = &self.slots[self.slot_of(request.partition)];
                let is_served = slot.gate.tenure().is_some() || request.allows_stale;
                let tables = slot.tables.as_ref().filter(|_| is_served)?;
                Some((place, tables, request, body))
            });
            requests.clone().for_each(|(_, tables, ..)| tables.prefetch());
            let requests = requests.filter(|(_, tables, ..)| !tables.has_failed);
            let requests =
                requests.map(|(place, it, request, body)| (place, &it.current, request, body));
            _ = contain(|| T::look_ahead(requests, &mut wanted));
            self.lookups.looks_left -= places.len() as i32;
            for (place, found, keys) in wanted.drain() {
                all.push((place, Arc::clone(&found)));
                let partition = batch.get(place).0.partition;
                let purpose = Purpose::Request(found);
                self.lookups.waiting.push_back(Lookup { partition, keys, purpose });
            }
        }
        self.lookups.wanted = wanted;
        all
    }

    /// Those that should begin now, if any.
    #[inline]
    pub(super) fn next_lookups(&mut self) -> Option<Vec<Lookup>> {
        let Lookups { waiting, blocks_under_way, has_had_turn, .. } = &mut self.lookups;
        if std::mem::take(has_had_turn) || (waiting.is_empty() && self.reads.is_empty()) {
            return None;
        }
        if !self.budgets.pins.has_room_for_lookups() {
            waiting.clear();
        }
        let mut next = Vec::with_capacity(waiting.len().min(MAX_QUEUED_BLOCKS));
        // A read that finds no room takes a thread, and waits behind no lookups.
        for read in std::mem::take(&mut self.reads) {
            match read
                .as_lookup()
                .filter(|it| *blocks_under_way + it.block_count() <= MAX_QUEUED_BLOCKS)
            {
                Some(keys) => {
                    *blocks_under_way += keys.block_count();
                    next.push(Lookup {
                        partition: read.partition,
                        keys,
                        purpose: Purpose::Read(read),
                    });
                }
                None => self.reads.push(read),
            }
        }
        while let Some(lookup) = waiting
            .pop_front_if(|it| *blocks_under_way + it.keys.block_count() <= MAX_QUEUED_BLOCKS)
        {
            if lookup.begin() {
                *blocks_under_way += lookup.keys.block_count();
                next.push(lookup);
            }
        }
        if waiting.is_empty() {
            waiting.shrink_to(MAX_QUEUED_BLOCKS);
        }
        *has_had_turn = !next.is_empty();
        has_had_turn.then_some(next)
    }

    pub(super) fn finish_lookups(&mut self, lookups: Vec<Lookup>) {
        for Lookup { partition, keys, purpose } in lookups {
            self.lookups.blocks_under_way -= keys.block_count();
            match purpose {
                Purpose::Request(found) => {
                    self.lookups.earn(if keys.has_read() { LOOKS_PER_LOOKUP } else { 0 });
                    found.end(keys.into_entries(), &self.budgets.pins);
                    self.unblock(self.slot_of(partition));
                }
                Purpose::Read(read) => match keys.into_blocks() {
                    Some(blocks) => self.finish_read(read.end_with(blocks)),
                    None => self.reads.push(Read { is_small: false, ..read }),
                },
            }
        }
    }
}
