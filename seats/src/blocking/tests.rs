//! A seeded simulation of one table, its node and its port. Attempts are evaluated and answered in any
//! order, and some are dropped, repeated or refused.

mod costs;
mod orders;
mod races;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use braidstream_node::{Call, Request, Table as _, Ticket};
use parking_lot::Mutex;

use super::{Attempts, Cancellation, STILL_WAITING, SharedLines, Waiter};
use crate::commands::{encode, lookup};
use crate::resp::{ArgsBuf, parse_reply};
use crate::table::Table;

const KEYS: [&str; 2] = ["{q}a", "{q}b"];

struct Client {
    waiter: Arc<Waiter>,
    keys: &'static [&'static str],
    is_queued: bool,
    has_gone: bool,
}

impl Client {
    fn close(&mut self) {
        self.has_gone = true;
        self.waiter.cancel(Cancellation::WithError("ERR gone"));
    }
}

#[derive(Default)]
struct World {
    table: Table,
    lines: SharedLines,
    workspace: <Table as braidstream_node::Table>::Workspace,
    seqno: u64,
    clients: BTreeMap<u64, Client>,
    sent: Arc<Mutex<Vec<Message>>>,
    replies: Vec<Message>,
    pushed: u32,
    received: Vec<u32>,
}

/// Why an attempt's result is not kept.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Repeated,
    Refused,
    /// The client gets an error while the attempt is still to be evaluated.
    GivenUp,
}

const FAULTS: [Fault; 3] = [Fault::Repeated, Fault::Refused, Fault::GivenUp];

/// A waiter's number, and a program or a reply.
type Message = (u64, Vec<u8>);

impl World {
    fn evaluate(&mut self, body: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let ticket = Ticket { thread: 0, connection: 0, sequence: 0 };
        let (may_write, allows_stale, is_keyless) = (true, false, false);
        let request = Request {
            ticket,
            partition: 0,
            may_write,
            allows_stale,
            is_keyless,
            chain: None,
            tag: 0,
        };
        let (time, mut reply) = (&1.into(), Vec::new());
        let call = Call {
            request,
            body,
            now: 1,
            time,
            is_stale_read: false,
            is_memory_full: false,
            declined: &Default::default(),
        };
        let change = self.table.evaluate(call, &mut self.workspace, &mut reply).unwrap().to_vec();
        (reply, change)
    }

    fn commit(&mut self, change: &[u8]) {
        if !change.is_empty() {
            self.seqno += 1;
            braidstream_node::Table::stage(&mut self.table, self.seqno, change).unwrap();
            self.table.apply(self.seqno, change).unwrap();
        }
    }

    fn command(&mut self, line: &str) -> (Vec<u8>, Vec<u8>) {
        let (words, mut program) = (ArgsBuf::from_iter(line.split(' ')), Vec::new());
        let spec = lookup(&words.args()[0]).unwrap();
        encode::command(spec, words.args(), None, &mut program).unwrap();
        self.evaluate(&program)
    }

    fn are_empty(&mut self, keys: &[&str]) -> bool {
        self.command(&format!("EXISTS {}", keys.join(" "))).0 == b":0\r\n"
    }

    fn push(&mut self, key: &str, count: u32) {
        let elements = String::from_iter((0..count).map(|it| format!(" {}", self.pushed + it)));
        self.pushed += count;
        let (_, change) = self.command(&format!("RPUSH {key}{elements}"));
        self.commit(&change);
    }

    fn abort_a_pop(&mut self, key: &str, random: &mut fastrand::Rng) {
        let (_, change) = self.command(&format!("DEL {key}"));
        if !change.is_empty() {
            Table::stage(&mut self.table, self.seqno + 1, &change);
            self.block(if key == KEYS[0] { &KEYS[..1] } else { &KEYS[1..] });
            let newest = self.sent.lock().len() - 1;
            self.run_attempt(newest, None);
            if random.bool() {
                self.answer(self.replies.len() - 1);
            }
        }
        self.table.discard_staged();
    }

    fn block(&mut self, keys: &'static [&'static str]) {
        self.block_in(&format!("BLPOP {} 0", keys.join(" ")), keys);
    }

    fn block_in(&mut self, line: &str, keys: &'static [&'static str]) {
        let (number, sent, mut program) = (Waiter::next_number(), self.sent.clone(), Vec::new());
        let words = ArgsBuf::from_iter(line.split(' '));
        let (args, spec) = (words.args(), lookup(&words.args()[0]).unwrap());
        encode::attempt((number, crate::Database::ZERO), spec, args, &mut program).unwrap();
        let submit = move |program: &[u8], _, _| sent.lock().push((number, program.to_vec()));
        submit(&program, Instant::now(), false);
        let needs = spec.blocking.unwrap().claims(spec.info.keys(args).unwrap(), args.skip(1));
        let attempts = Attempts::new(program, None, Box::new(submit));
        let waiter = Waiter::arrive(number, self.lines.clone(), needs, attempts, None);
        self.clients.insert(number, Client { waiter, keys, is_queued: true, has_gone: false });
    }

    fn run_attempt(&mut self, index: usize, fault: Option<Fault>) {
        let (number, program) = self.sent.lock().remove(index);
        if fault == Some(Fault::GivenUp) {
            let client = self.clients.remove(&number).expect("two last answers");
            client.waiter.end(true);
            return assert_eq!(self.evaluate(&program).1, b"", "an ended waiter took an element");
        }
        let (reply, change) = self.evaluate(&program);
        let client = self.clients.get_mut(&number).expect("an attempt came after the last answer");
        client.is_queued = reply[0] == STILL_WAITING || (fault.is_some() && !change.is_empty());
        let Client { keys, has_gone, .. } = *client;
        assert!(change.is_empty() || !has_gone, "a client that had gone took an element");
        assert!(reply != b"*-1\r\n" || self.are_empty(keys), "nil beside an element");
        if let Some((key, _)) = popped(&reply) {
            let mut earlier = self.clients.range(..number).map(|(_, client)| client);
            assert!(!earlier.any(|it| it.is_queued && it.keys.contains(&&*key)), "out of turn");
        }
        match fault {
            Some(Fault::Repeated) => self.sent.lock().push((number, program)),
            Some(_) => self.replies.push((number, b"-TRYAGAIN\r\n".into())),
            None => {
                self.commit(&change);
                self.replies.push((number, reply));
            }
        }
    }

    fn answer(&mut self, index: usize) {
        let (number, reply) = self.replies.remove(index);
        if let [STILL_WAITING, program @ ..] = &reply[..] {
            return self.clients[&number].waiter.keep_waiting(program);
        }
        self.clients.remove(&number).expect("two last answers").waiter.end(reply[0] == b'-');
        self.received.extend(popped(&reply).map(|(_, element)| element));
    }

    fn settle(&mut self) {
        for round in 0.. {
            assert!(round < 1_000, "waiters are woken for nothing, over and over");
            while !self.sent.lock().is_empty() {
                self.run_attempt(0, None);
            }
            if self.replies.is_empty() {
                break;
            }
            (0..self.replies.len()).rev().for_each(|index| self.answer(index));
        }
        for keys in Vec::from_iter(self.clients.values().map(|client| client.keys)) {
            assert!(self.are_empty(keys), "a waiter sleeps beside an element");
        }
    }

    /// Returns whether each element has gone to exactly one waiter, once there are enough of those.
    fn serves_each_element_once(&mut self) -> bool {
        self.settle();
        while !self.are_empty(&KEYS) {
            self.block(&KEYS);
            self.settle();
        }
        self.received.sort_unstable();
        self.received.iter().copied().eq(0..self.pushed)
    }

    fn step(&mut self, random: &mut fastrand::Rng) {
        let (key, sent) = (KEYS[random.usize(..2)], self.sent.lock().len());
        let index = random.usize(..=self.clients.len());
        match (random.u32(..40), self.clients.values_mut().nth(index)) {
            (0..6, _) => self.block([&KEYS[..1], &KEYS[1..], &KEYS[..]][random.usize(..3)]),
            (6..8, _) => self.push(key, random.u32(1..4)),
            (8, Some(client)) => client.waiter.time_out(Instant::now()),
            (9, Some(client)) => client.close(),
            (10, _) => self.abort_a_pop(key, random),
            (11, _) => self.settle(),
            (12..26, _) if sent > 0 => {
                self.run_attempt(
                    random.usize(..sent),
                    (random.u32(..4) == 0).then(|| FAULTS[random.usize(..3)]),
                );
            }
            _ if !self.replies.is_empty() => self.answer(random.usize(..self.replies.len())),
            _ => {}
        }
    }
}

fn popped(reply: &[u8]) -> Option<(String, u32)> {
    let (reply, _) = parse_reply(reply).ok()??;
    let [key, element] = reply.as_array()? else { return None };
    Some((key.as_str()?.into(), element.as_str()?.parse().ok()?))
}

#[test]
fn each_element_goes_to_one_waiter_in_turn_and_none_sleeps_beside_one() {
    for seed in 0..300 {
        let (mut world, mut random) = (World::default(), fastrand::Rng::with_seed(seed));
        (0..400).for_each(|_| world.step(&mut random));
        assert!(world.serves_each_element_once(), "seed {seed}");
    }
}

#[test]
fn a_push_wakes_only_as_many_waiters_as_it_can_serve() {
    let mut world = World::default();
    (0..1_000).for_each(|_| world.block(&KEYS));
    world.settle();
    world.push(KEYS[0], 3);
    assert_eq!(world.sent.lock().len(), 3);
    world.push(KEYS[0], 897);
    world.settle();
    assert_eq!(world.clients.len(), 100);
}
