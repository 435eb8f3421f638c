//! One load thread. It visits its partitions in turn, and sends each one's section a burst.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use braidstream_bench::client::{Answer, Arrival, Pipeline};
use mio::{Events, Poll, Token};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::routes::Copies;
use super::section::{BURST, OpenSection};
use super::{Run, charts};
use crate::history::{Buyer, FIRST_CHART, Micros, Node, Note, Operation, Reply, Request, Traffic};

const LANES: usize = Lane::Stale as usize + 1;
/// Longer than most pauses, so that a woken node finds old requests.
const PATIENCE: Micros = 5_000_000;
const REDIAL_DELAY: Micros = 50_000;
/// Each partition also has a slow section, which lives through whole faults and restarts.
const SLOW_SECTION_EVERY: usize = 12;
const STRAY_SHARE: f64 = 0.03;
const MAX_REPORTED_REPLIES: usize = 3;

/// One of the connections to each node. The first two race each other.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    First,
    Second,
    WritesOnly,
    ReadsOnly,
    Stale,
}

/// A section's id, and an operation's index in it.
type Awaited = (u64, usize);

#[derive(Default)]
struct Slot {
    /// Bounded by the burst that each section may have in flight, and by `PATIENCE`.
    pipeline: Option<Pipeline<Awaited>>,
    connection: u32,
    /// When the pipeline first sent something.
    made_by: Option<Micros>,
    redial_at: Micros,
}

pub struct Worker<'a> {
    run: &'a Run,
    poll: Poll,
    random: SmallRng,
    copies: Copies,
    slots: Vec<Slot>,
    /// [`FIRST_CHART`] for the one that sends to charts.
    first_id: u64,
    partitions: Vec<usize>,
    /// For each of `partitions`, the ids of its quick and slow sections.
    current: Vec<[Option<u64>; 2]>,
    /// For those that are mostly read, the active that got the last write.
    written_at: Vec<Option<Node>>,
    sections: HashMap<u64, OpenSection>,
    /// Sections that take no more requests, and still wait for replies.
    draining: Vec<u64>,
    /// Every section so far.
    used: Vec<u64>,
    visits: usize,
    unexpected: Vec<String>,
}

impl<'a> Worker<'a> {
    pub fn new(run: &'a Run, first_id: u64, partitions: Vec<usize>, seed: u64) -> Result<Self> {
        Ok(Self {
            run,
            poll: Poll::new()?,
            random: SmallRng::seed_from_u64(seed),
            copies: Copies::default(),
            slots: Vec::new(),
            current: vec![[None; 2]; partitions.len()],
            written_at: vec![None; partitions.len()],
            first_id,
            partitions,
            sections: HashMap::new(),
            draining: Vec::new(),
            used: Vec::new(),
            visits: 0,
            unexpected: Vec::new(),
        })
    }

    /// Sends `rate` requests a second until the load is stopped. Returns the sections' ids.
    pub fn work(mut self, rate: f64) -> Result<Vec<u64>> {
        let mut events = Events::with_capacity(256);
        let (mut paced_until, mut owed) = (self.run.history.now(), 0.0);
        while !self.run.is_load_stopped() {
            let now = self.run.history.now();
            owed += (now - paced_until) as f64 * rate / 1e6 / BURST as f64;
            (paced_until, owed) = (now, owed.min(self.partitions.len() as f64));
            self.copies = self.run.routes.copies();
            while owed >= 1.0 {
                owed -= 1.0;
                self.visit_next();
            }
            self.exchange(&mut events)?;
        }
        self.draining.extend(self.current.iter().flatten().flatten());
        while !self.draining.is_empty() {
            self.exchange(&mut events)?;
        }
        for text in self.unexpected {
            self.run.history.note(&Note::Failure(text))?;
        }
        Ok(self.used)
    }

    fn visit_next(&mut self) {
        let (round, place) = (self.visits / self.current.len(), self.visits % self.current.len());
        self.visits += 1;
        let is_slow = (round + place).is_multiple_of(SLOW_SECTION_EVERY);
        let partition = self.partitions[place];
        let (active, current) = (self.copies[partition][0], self.current[place][is_slow as usize]);
        let id = match current.map(|id| (id, &self.sections[&id])) {
            Some((_, section)) if section.is_waiting_for(active) => return,
            Some((id, section)) if !section.is_used_up() => id,
            _ => {
                self.draining.extend(current);
                self.open_section(partition)
            }
        };
        self.current[place][is_slow as usize] = Some(id);
        match Traffic::of(partition) {
            _ if id >= FIRST_CHART => self.send_to_chart(id, partition),
            Traffic::Mixed => self.send_mixed(id, partition, is_slow),
            Traffic::WritesOnly => {
                for _ in 0..BURST {
                    let request = OpenSection::choose_counting(&mut self.random);
                    self.send(id, request, active, Lane::WritesOnly, false);
                }
            }
            Traffic::MostlyReads => {
                let is_new = self.written_at[place].replace(active) != Some(active);
                let first = if is_new { Request::Count } else { Request::Read };
                self.send(id, first, active, Lane::First, false);
                for _ in 1..BURST {
                    let node = self.any_copy(partition);
                    self.send(id, Request::Read, node, Lane::ReadsOnly, node != active);
                }
            }
        }
    }

    fn send_mixed(&mut self, id: u64, partition: usize, is_slow: bool) {
        let counting = self.random.random_range(0..BURST);
        for turn in 0..BURST {
            let request = match turn == counting {
                true => OpenSection::choose_counting(&mut self.random),
                false if is_slow && self.random.random_bool(0.3) => Request::StaleRead,
                false => self.sections[&id].choose(&mut self.random),
            };
            let is_stray = turn != counting && self.random.random_bool(STRAY_SHARE);
            let lane = if self.random.random() { Lane::First } else { Lane::Second };
            let (node, lane) = match request {
                Request::StaleRead => (self.sections[&id].stale_node, Lane::Stale),
                _ if is_stray => (self.any_copy(partition), lane),
                _ => (self.copies[partition][0], lane),
            };
            self.send(id, request, node, lane, is_stray);
        }
    }

    fn send_to_chart(&mut self, id: u64, partition: usize) {
        for _ in 0..BURST {
            let request = Request::Chart(charts::choose(&mut self.random));
            let is_stray = self.random.random_bool(STRAY_SHARE);
            let lane = if self.random.random() { Lane::First } else { Lane::Second };
            let node = if is_stray { self.any_copy(partition) } else { self.copies[partition][0] };
            self.send(id, request, node, lane, is_stray);
        }
    }

    fn any_copy(&mut self, partition: usize) -> Node {
        *self.copies[partition].choose(&mut self.random).expect("a partition has copies")
    }

    fn open_section(&mut self, partition: usize) -> u64 {
        let id = self.first_id + (self.used.len() * self.run.keys.partitions() + partition) as u64;
        let section = OpenSection::new(id, &self.run.keys, self.any_copy(partition));
        self.sections.insert(id, section);
        self.used.push(id);
        id
    }

    fn send(&mut self, id: u64, request: Request, node: Node, lane: Lane, is_stray: bool) {
        let (slot, sent_at) = (usize::from(node) * LANES + lane as usize, self.run.history.now());
        self.dial(slot, lane == Lane::Stale, sent_at);
        let section = self.sections.get_mut(&id).expect("it is open");
        let (reply, connection) = (Reply::Unanswered, self.slots[slot].connection);
        let pipeline = self.slots[slot].pipeline.as_mut();
        let index = section.begin(Operation {
            request,
            reply,
            node,
            connection,
            is_stray,
            sent_at,
            took: 0,
        });
        let Some(pipeline) = pipeline else { return section.end(index, Reply::NotSent, sent_at) };
        pipeline.push((id, index), |out| section.keys.encode(request, index as Buyer + 1, out));
    }

    fn dial(&mut self, index: usize, is_stale: bool, now: Micros) {
        if self.slots.len() <= index {
            self.slots.resize_with(index + 1, Slot::default);
        }
        let (slot, run) = (&mut self.slots[index], self.run);
        if slot.pipeline.is_none() && now >= slot.redial_at {
            let log_in = run.password.as_deref().map(|password| vec!["AUTH", password]);
            let greetings = Vec::from_iter(
                log_in.into_iter().chain(is_stale.then(|| vec!["READONLY", "STALE"])),
            );
            let address = run.routes.nodes.address((index / LANES) as Node);
            slot.pipeline =
                Pipeline::open(address, &greetings, self.poll.registry(), Token(index)).ok();
            (slot.connection, slot.made_by) = (run.next_connection_id(), None);
            slot.redial_at = now + REDIAL_DELAY;
        }
    }

    fn exchange(&mut self, events: &mut Events) -> Result<()> {
        let now = self.run.history.now();
        for slot in 0..self.slots.len() {
            let Slot { pipeline: Some(pipeline), made_by, .. } = &mut self.slots[slot] else {
                continue;
            };
            let is_overdue = pipeline.awaited().next().is_some_and(|&(section, index)| {
                self.sections[&section].record.operations[index].sent_at + PATIENCE < now
            });
            let is_broken = is_overdue || pipeline.flush().is_err();
            if pipeline.has_sent() {
                made_by.get_or_insert_with(|| self.run.history.now());
            }
            if is_broken {
                // The replies that have arrived still count.
                self.receive(slot).ok();
                self.hang_up(slot)?;
            }
        }
        // An interrupted wait is just a short one.
        self.poll.poll(events, Some(Duration::from_millis(1))).ok();
        for Token(slot) in events.iter().map(|event| event.token()) {
            self.receive(slot).or_else(|_| self.hang_up(slot))?;
        }
        for id in self.draining.extract_if(.., |id| self.sections[id].is_idle()).collect::<Vec<_>>()
        {
            self.run.history.section(&self.sections.remove(&id).expect("it is open").record)?;
        }
        Ok(())
    }

    fn receive(&mut self, slot: usize) -> std::io::Result<()> {
        let Some(pipeline) = &mut self.slots[slot].pipeline else { return Ok(()) };
        while pipeline.read()? != Arrival::Nothing {
            pipeline.settle(|Answer { request: (section, index), reply: value, .. }| {
                let section = self.sections.get_mut(&section).expect("it is not idle");
                let request = section.record.operations[index].request;
                let reply = section.keys.decode(request, &value);
                if reply == Reply::Unexpected && self.unexpected.len() < MAX_REPORTED_REPLIES {
                    self.unexpected
                        .push(format!("{request:?} was answered with {}", super::show(&value)));
                }
                section.end(index, reply, self.run.history.now());
            })?;
        }
        Ok(())
    }

    fn hang_up(&mut self, slot: usize) -> Result<()> {
        let Slot { connection, made_by, .. } = self.slots[slot];
        let Some(pipeline) = self.slots[slot].pipeline.take() else { return Ok(()) };
        let reply = if made_by.is_some() { Reply::Unanswered } else { Reply::NotSent };
        for (section, index) in pipeline.abandon() {
            let section = self.sections.get_mut(&section).expect("it is not idle");
            section.end(index, reply, self.run.history.now());
        }
        made_by
            .map_or(Ok(()), |made_by| self.run.history.note(&Note::Hangup { connection, made_by }))
    }
}
