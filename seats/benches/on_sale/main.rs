//! One shard's CPU time for an on-sale write, with tables that fit no cache:
//! `cargo bench -p braidstream-seats --bench on_sale -- [SECONDS [ROUND_SECONDS]] [lua] [evict]`.
//!
//! The shard holds all three copies of its partitions, which is as much work as a real one's share
//! of actives and replicas.
//! With `evict`, the actives begin with 4 million seats on disk, and sold ones leave memory after each round. So
//! a new hold must ask filters that fit no cache. Only the second half of the time is measured.

mod buyers;

use std::iter::StepBy;
use std::ops::Range;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use braidstream_log::run::Stack;
use braidstream_node::{Call, Eviction, Request, Table, Ticket, Upcoming};
use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Seqno, Snapshot};
use braidstream_seats::commands::{Script, Transaction, encode, lookup};
use braidstream_seats::resp::RequestParser;
use braidstream_seats::table::{Scratch, Table as Seats};
use buyers::{Buyers, HOLD_SCRIPT, PARTITIONS, partition_of};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const START_MS: u64 = 1_800_000_000_000;
const WRITES_PER_MS: usize = 44;
const TURN_MS: usize = 4;
const PREFETCHED_REQUESTS: usize = 32;
/// A partition's changes are applied when there are this many, or at this interval.
const GROUP_CHANGES: usize = 64;
const BATCH_TABLES: usize = 32;
const GROUP_MS: usize = 50;
const EXPIRY_INTERVAL_MS: usize = 1_000;
const TOMBSTONE_AGE_MS: usize = 30_000;
const OLD_RUNS: u16 = 4;
const SEATS_PER_OLD_RUN: u16 = 3_750;

#[derive(Default)]
struct Programs {
    bytes: Vec<u8>,
    list: Vec<(usize, Range<usize>)>,
}

/// Turns requests into programs, as a port thread does.
#[inline(never)]
fn parse(mut input: &[u8], script: Option<&Script>, port: &mut Port, out: &mut Programs) {
    let ((parser, transaction), mut is_queuing) = (port, false);
    out.bytes.clear();
    out.list.clear();
    while let Some(request) = parser.parse(input).unwrap() {
        let (args, start) = (request.args, out.bytes.len());
        input = &input[request.consumed..];
        let route = match lookup(&args[0]) {
            Some(spec) if is_queuing => transaction.queue(spec, args, script).map(|()| None),
            Some(spec) => encode::command(spec, args, script, &mut out.bytes).map(Some),
            None => {
                is_queuing = !is_queuing;
                (!is_queuing).then(|| transaction.finish(&mut out.bytes)).transpose()
            }
        };
        if let Some(route) = route.unwrap() {
            out.list.push((partition_of(route.slot.unwrap()), start..out.bytes.len()));
        }
    }
}

type Port = (RequestParser, Transaction);

#[derive(Default)]
struct Partition {
    /// The first is the active.
    copies: [Seats; 3],
    stacks: [Stack; 3],
    seqno: Seqno,
    /// The changes that wait to be applied.
    bytes: Vec<u8>,
    changes: Vec<(Seqno, Range<usize>)>,
    /// The seqnos at the last two samples of the tombstones' age.
    samples: [Seqno; 2],
}

impl Partition {
    fn propose(&mut self, change: &[u8]) {
        if !change.is_empty() {
            self.seqno += 1;
            Table::stage(&mut self.copies[0], self.seqno, change).unwrap();
            self.changes.push((self.seqno, self.bytes.len()..self.bytes.len() + change.len()));
            self.bytes.extend_from_slice(change);
        }
    }

    #[inline(never)]
    fn check(&self) {
        assert!(self.changes.iter().all(|(_, at)| Seats::is_valid_change(&self.bytes[at.clone()])));
    }

    #[inline(never)]
    fn apply(&mut self, copy: usize) {
        let changes = self.changes.iter().map(|(seqno, at)| (*seqno, &self.bytes[at.clone()]));
        if self.copies[copy].is_cold() {
            changes.clone().for_each(|(_, change)| self.copies[copy].read_for_change(change));
        }
        Seats::apply_all(&mut self.copies[copy], changes);
    }

    /// Gives the active some runs of seats that no buyer asks for.
    fn age(&mut self) {
        let mut scratch = Scratch::default();
        for run in 0..OLD_RUNS {
            let mut txn = self.copies[0].begin(START_MS, &mut scratch);
            for seat in 0..SEATS_PER_OLD_RUN {
                txn.set(&[run, seat].map(u16::to_be_bytes).concat(), b"", None).unwrap();
            }
            self.seqno += 1;
            let change = txn.finish().unwrap();
            Table::apply(&mut self.copies[0], self.seqno, change).unwrap();
            self.checkpoint(0, &mut Duration::default());
            while self.copies[0].evict(Eviction::All) {}
        }
    }

    /// Adds a run to a copy, and returns its size. Only making its blocks is timed.
    fn checkpoint(&mut self, copy: usize, time: &mut Duration) -> u64 {
        let (table, stack, mut blocks) =
            (&mut self.copies[copy], &mut self.stacks[copy], Vec::new());
        timed(time, || {
            let mut image = table.sorted_run(7);
            while image.next_chunk(blocks.push_mut(Vec::new())) {}
        });
        *stack = stack.with_run(blocks);
        table.take_stack(stack.clone());
        stack.runs()[0].stored_bytes()
    }
}

struct Shard {
    partitions: Vec<Partition>,
    workspace: <Seats as Table>::Workspace,
    reply: Vec<u8>,
}

impl Shard {
    #[inline(never)]
    fn evaluate(&mut self, programs: &Programs, now: u64) {
        let (ticket, time) = (Ticket { thread: 0, connection: 0, sequence: 0 }, &now.into());
        let request = Request {
            ticket,
            partition: 0,
            may_write: true,
            allows_stale: false,
            is_keyless: false,
            chain: None,
            tag: 0,
        };
        for group in programs.list.chunks(PREFETCHED_REQUESTS) {
            let group = group.iter().map(|(index, at)| (*index, &programs.bytes[at.clone()]));
            group.clone().for_each(|(index, _)| prefetch_all(&self.partitions[index].copies[0]));
            Seats::prefetch(
                group.clone().map(|(index, body)| {
                    (&self.partitions[index].copies[0], Upcoming::Request(body))
                }),
            );
            for (index, body) in group {
                let call = Call {
                    request,
                    body,
                    now,
                    time,
                    is_stale_read: false,
                    is_memory_full: false,
                    declined: &Default::default(),
                };
                let partition = &mut self.partitions[index];
                self.reply.clear();
                let change =
                    partition.copies[0].evaluate(call, &mut self.workspace, &mut self.reply);
                partition.propose(change.unwrap());
                partition.copies[0].reads().into_iter().for_each(|reads| reads.release());
                assert!(!self.reply.starts_with(b"-"), "{}", self.reply.escape_ascii());
            }
        }
    }

    #[inline(never)]
    fn tidy(&mut self, elapsed: usize) {
        for (index, partition) in self.partitions.iter_mut().enumerate() {
            if is_due(index, elapsed, TOMBSTONE_AGE_MS) {
                partition.samples = [partition.samples[1], partition.seqno];
            }
            let mut more = is_due(index, elapsed, EXPIRY_INTERVAL_MS);
            for copy in partition.copies.iter_mut().filter(|_| more) {
                copy.forget_before(partition.samples[0], false);
            }
            while more {
                let now = START_MS + elapsed as u64;
                let expired = partition.copies[0].expire(now, &mut self.workspace);
                more = expired.more;
                partition.propose(expired.change);
            }
        }
    }
}

/// Applies the partitions' changes to one of their copies, in batches as a shard does.
fn apply(partitions: &mut [(usize, &mut Partition)], copy: usize) {
    for batch in partitions.chunks_mut(BATCH_TABLES) {
        batch.iter().for_each(|(_, it)| prefetch_all(&it.copies[copy]));
        Seats::prefetch(batch.iter().map(|(_, it)| (&it.copies[copy], Upcoming::Change(&[]))));
        batch.iter_mut().for_each(|(_, it)| it.apply(copy));
    }
}

/// Spreads the partitions' turns over the interval.
fn is_due(partition: usize, elapsed: usize, interval: usize) -> bool {
    (elapsed + partition * interval / PARTITIONS) % interval < TURN_MS
}

/// Their own thread keeps their allocations out of the tables' heap.
fn spawn_buyers(mut buyers: Buyers, turns: StepBy<Range<usize>>) -> Receiver<Vec<u8>> {
    let (sender, inputs) = sync_channel(64);
    let send = move |elapsed| {
        let mut input = Vec::new();
        (elapsed..elapsed + TURN_MS).for_each(|now| buyers.send(now, WRITES_PER_MS, &mut input));
        sender.send(input).unwrap();
    };
    std::thread::Builder::new().name("buyers".into()).spawn(|| turns.for_each(send)).unwrap();
    inputs
}

fn timed(total: &mut Duration, work: impl FnOnce()) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    work();
    *total += now() - start;
}

fn main() {
    braidstream_runtime::memory::keep_headroom_ready(u64::MAX).unwrap();
    let mut numbers = std::env::args().filter_map(|word| word.parse::<usize>().ok());
    let (seconds, round_seconds) = (numbers.next().unwrap_or(80), numbers.next().unwrap_or(10));
    let script = std::env::args().any(|word| word == "lua").then_some(HOLD_SCRIPT);
    let script = script.map(|body| Script::new(body.as_bytes()).unwrap());
    let turns = (0..seconds * 1_000).step_by(TURN_MS);
    let inputs = spawn_buyers(Buyers::new(script.as_ref()), turns.clone());
    let evicts = std::env::args().any(|word| word == "evict");
    let first = Seats::with_notes();
    // A node's tables share its cluster version.
    let copies = || [(); 3].map(|()| first.replacement());
    let partitions =
        (0..PARTITIONS).map(|_| Partition { copies: copies(), ..Partition::default() }).collect();
    let mut shard = Shard { partitions, workspace: Default::default(), reply: Vec::new() };
    shard.partitions.iter_mut().filter(|_| evicts).for_each(Partition::age);
    let (mut input, mut port, mut programs) = (Vec::new(), Port::default(), Programs::default());
    let [mut parsing, mut checks, mut requests, mut tidying, mut active, mut replica] =
        [Duration::ZERO; _];
    let mut evicting = Duration::ZERO;
    let (mut images, mut run_bytes) = ([Duration::ZERO; 3], 0);

    for (elapsed, sent) in turns.zip(inputs) {
        if elapsed == seconds * 500 {
            [parsing, checks, requests, tidying, active, replica, evicting] = [Duration::ZERO; _];
            (images, run_bytes) = ([Duration::ZERO; 3], 0);
        }
        // As a read from a socket would, this brings it into the cache.
        input.clone_from(&sent);
        timed(&mut parsing, || parse(&input, script.as_ref(), &mut port, &mut programs));
        timed(&mut requests, || shard.evaluate(&programs, START_MS + elapsed as u64));
        timed(&mut tidying, || shard.tidy(elapsed));
        let mut ready = Vec::from_iter(shard.partitions.iter_mut().enumerate());
        ready
            .retain(|(at, it)| it.changes.len() >= GROUP_CHANGES || is_due(*at, elapsed, GROUP_MS));
        timed(&mut checks, || (0..2).for_each(|_| ready.iter().for_each(|(_, it)| it.check())));
        timed(&mut active, || apply(&mut ready, 0));
        for copy in [1, 2] {
            timed(&mut replica, || apply(&mut ready, copy));
        }
        for (_, partition) in ready {
            partition.bytes.clear();
            partition.changes.clear();
        }
        for (index, partition) in shard.partitions.iter_mut().enumerate() {
            for copy in (0..3).filter(|_| is_due(index, elapsed, round_seconds * 1_000)) {
                run_bytes += partition.checkpoint(copy, &mut images[copy]);
                let table = &mut partition.copies[copy];
                timed(&mut evicting, || while evicts && table.evict(Eviction::WithoutDeadlines) {});
            }
        }
    }

    let writes = seconds * 500 * WRITES_PER_MS;
    let ns = |time: Duration| time.as_nanos() as usize / writes;
    let keys: usize = shard.partitions.iter().map(|it| it.copies[0].len()).sum();
    println!("ns a write: parsing {}, checks {}; {keys} keys", ns(parsing), ns(checks));
    let [requests, tidying, active] = [requests, tidying, active].map(ns);
    let (images, evicting, replica) = (images.map(ns), ns(evicting), ns(replica / 2));
    println!(
        "active: requests {requests}, expiry {tidying}, applying {active}, images {}",
        images[0]
    );
    println!("replica: applying {replica}, images {}; all evicting {evicting}", images[1]);
    println!("table stage: {}", requests + tidying + active + 2 * replica + evicting);
    println!("bytes of runs a write: {}", run_bytes as usize / writes);
    // Freeing the tables would take seconds.
    std::mem::forget(shard);
}
