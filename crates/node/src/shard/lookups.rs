//! Which requests get a [lookup](crate::lookups), and when that begins.

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_log::run::{MAX_LOOKUP_KEYS, MAX_QUEUED_BLOCKS};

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
/// While so many blocks wait, further requests get no lookup...
const MAX_BLOCKS_OF_REQUESTS: usize = 4096;
/// ...and further jobs take threads. The search for overdue keys does so sooner, since requests would
/// wait behind it.
const MAX_BLOCKS_OF_JOBS: usize = 1024;
const MAX_BLOCKS_IN_BACKGROUND: usize = 64;

#[derive(Default)]
pub(super) struct Lookups {
    looks_left: i32,
    wanted: Wanted,
    /// The two take turns.
    of_requests: Line,
    of_jobs: Line,
    is_requests_turn: bool,
    /// Of those that have begun.
    blocks_under_way: usize,
    /// They take turns with the shard's other work.
    has_had_turn: bool,
    /// By the host, when it last asked for work.
    are_run: bool,
}

#[derive(Default)]
struct Line {
    lookups: VecDeque<Lookup>,
    blocks: usize,
}

impl Line {
    fn push(&mut self, lookup: Lookup) {
        self.blocks += lookup.keys.block_count();
        self.lookups.push_back(lookup);
    }

    fn pop(&mut self) -> Option<Lookup> {
        let lookup = self.lookups.pop_front()?;
        self.blocks -= lookup.keys.block_count();
        if self.lookups.is_empty() {
            self.lookups.shrink_to(MAX_QUEUED_BLOCKS);
        }
        Some(lookup)
    }
}

impl Lookups {
    pub fn note_lack(&mut self) {
        self.earn(LOOKS_PER_LACK);
    }

    /// Gives the read back if it must take a thread.
    pub fn offer(&mut self, read: Read) -> Option<Read> {
        let most = if read.is_background { MAX_BLOCKS_IN_BACKGROUND } else { MAX_BLOCKS_OF_JOBS };
        let has_room = self.are_run && self.of_jobs.blocks < most;
        let Some(keys) = has_room.then(|| read.as_lookup()).flatten() else { return Some(read) };
        self.of_jobs.push(Lookup { partition: read.partition, keys, purpose: Purpose::Read(read) });
        None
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
                || self.lookups.of_requests.blocks >= MAX_BLOCKS_OF_REQUESTS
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
                self.lookups.of_requests.push(Lookup { partition, keys, purpose });
            }
        }
        self.lookups.wanted = wanted;
        all
    }

    /// Those that should begin now, if any. Without `are_run`, the host would not take them.
    #[inline]
    pub(super) fn next_lookups(&mut self, are_run: bool) -> Option<Vec<Lookup>> {
        self.lookups.are_run = are_run;
        let Lookups { of_requests, of_jobs, has_had_turn, .. } = &mut self.lookups;
        let has_none = of_requests.lookups.is_empty() && of_jobs.lookups.is_empty();
        if std::mem::take(has_had_turn) || has_none { None } else { self.begin_lookups() }
    }

    #[inline(never)]
    fn begin_lookups(&mut self) -> Option<Vec<Lookup>> {
        let Lookups { of_requests, of_jobs, is_requests_turn, blocks_under_way, are_run, .. } =
            &mut self.lookups;
        if !(*are_run && self.budgets.pins.has_room_for_lookups()) {
            *of_requests = Line::default();
        }
        if !*are_run {
            let lookups = std::mem::take(of_jobs).lookups.into_iter();
            self.reads.extend(lookups.filter_map(|it| it.purpose.into_read()));
        }
        let mut next = Vec::new();
        // Any one must fit, or small ones could keep taking the room that a larger one waits for.
        while *blocks_under_way + MAX_LOOKUP_KEYS <= MAX_QUEUED_BLOCKS {
            *is_requests_turn ^= true;
            let [first, second] = match *is_requests_turn {
                true => [&mut *of_requests, &mut *of_jobs],
                false => [&mut *of_jobs, &mut *of_requests],
            };
            let Some(lookup) = first.pop().or_else(|| second.pop()) else { break };
            if lookup.begin() {
                *blocks_under_way += lookup.keys.block_count();
                next.push(lookup);
            }
        }
        self.lookups.has_had_turn = !next.is_empty();
        self.lookups.has_had_turn.then_some(next)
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
                    None => self.reads.push(read),
                },
            }
        }
    }
}
