//! One partition three times: all in memory, as an active with data on disk, and as its replica.

use std::collections::BTreeSet;
use std::mem::{swap, take};

use braidstream_log::run::Stack;
use braidstream_node::{Eviction, Reads};
use braidstream_replication::{Snapshot, State};
use braidstream_seats::commands::{Script, encode, lookup};
use braidstream_seats::resp::{ArgsBuf, Reply, parse_reply};
use braidstream_seats::table::{Effect, Scratch, Table, decode_change};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::PROTOCOLS;
use crate::generator::Request;
use crate::support::{Session, assert_well_formed};

/// The search for what is overdue goes by these.
const TICK_MS: u64 = 256;

pub struct Copies {
    rng: ChaCha8Rng,
    in_memory: Session,
    active: Session,
    active_runs: Stack,
    replica: Table,
    replica_runs: Stack,
    requests_per_checkpoint: u32,
    /// If so, even a read or a failure may delete something.
    may_be_overdue: bool,
    /// The commands that have succeeded while there was data on disk.
    pub worked: BTreeSet<&'static str>,
}

impl Copies {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed.rotate_left(32) ^ 1);
        let [in_memory, active] = [(); 2].map(|()| {
            let mut session = Session::default();
            // Just before the generator's absolute times.
            session.now = 3_990_000_000_000_u64.next_multiple_of(TICK_MS);
            (session.protocol, session.changes) = (PROTOCOLS[seed as usize % 2], Some(Vec::new()));
            session
        });
        Self {
            requests_per_checkpoint: *[10, 30, 100].choose(&mut rng).unwrap(),
            rng,
            in_memory,
            active,
            active_runs: Stack::default(),
            replica: Table::default(),
            replica_runs: Stack::default(),
            may_be_overdue: false,
            worked: BTreeSet::new(),
        }
    }

    /// Sends the requests, and then does some of what a node does between requests.
    pub fn run(&mut self, requests: &[Request]) {
        self.active.in_flight = self.rng.random_range(0..8);
        requests.iter().for_each(|request| self.send(request, requests));
        if self.rng.random_ratio(1, self.requests_per_checkpoint) {
            checkpoint(&mut self.active.table, &mut self.active_runs, &mut self.rng);
        }
        if self.rng.random_ratio(1, self.requests_per_checkpoint) {
            checkpoint(&mut self.replica, &mut self.replica_runs, &mut self.rng);
        }
        match self.rng.random_range(0..400) {
            0..2 => self.pass_time(),
            2..8 => self.expire(),
            8 => self.fail_over(),
            9..40 => evict(&mut self.active.table, &mut self.rng),
            40..70 => evict(&mut self.replica, &mut self.rng),
            _ => {}
        }
    }

    /// Evaluates a script on the active, and keeps only its reply.
    pub fn try_out(&mut self, request: &Request) -> Vec<u8> {
        let (words, mut program) = (ArgsBuf::from_iter(request), Vec::new());
        let (spec, script) = (lookup(&words.args()[0]), Script::new(&words.args()[1]).unwrap());
        encode::command(spec.unwrap(), words.args(), Some(&script), &mut program).unwrap();
        self.drop_an_attempt(&program)
    }

    /// All three must hold the same.
    pub fn compare(&mut self) {
        self.settle();
        let contents = |table: &Table| (table.len(), table.snapshot(0).digest().unwrap());
        let expected = contents(&self.in_memory.table);
        assert_eq!(contents(&self.active.table), expected, "the active's keys and digest");
        assert_eq!(contents(&self.replica), expected, "the replica's keys and digest");
    }

    pub fn dropped_attempts(&self) -> usize {
        self.active.dropped_attempts
    }

    fn send(&mut self, request: &Request, all: &[Request]) {
        let expected = self.in_memory.send(request);
        let (program, changes) =
            (take(&mut self.in_memory.last_program), changes_of(&mut self.in_memory));
        assert!(
            changes.is_empty() || self.may_be_overdue || !has_failed(&expected),
            "{} failed, and changed something",
            show(all),
        );
        if program.is_empty() || is_out_of_time(&expected) {
            return;
        }
        while self.rng.random_ratio(1, 5) {
            self.drop_an_attempt(&program);
        }
        let actual = self.active.execute(&program);
        if is_out_of_time(&actual) {
            changes.into_iter().for_each(|change| self.active.commit(change));
        } else if actual != expected && !differ_only_in_versions(&expected, &actual, request, all) {
            let same = expected.iter().zip(&actual).take_while(|(one, other)| one == other).count();
            let [expected, actual] = [expected, actual]
                .map(|it| it[same.saturating_sub(40)..].escape_ascii().to_string());
            panic!("{}\nIn memory: {expected:.300}\nOn disk: {actual:.300}", show(all));
        }
        assert_eq!(self.active.seqno, self.in_memory.seqno, "only one changed: {}", show(all));
        if self.active.table.is_cold() && !has_failed(&actual) {
            self.worked.extend(lookup(request[0].as_bytes()).map(|spec| spec.info.name));
        }
        for change in changes_of(&mut self.active) {
            assert_only_declared_keys(&change, all);
            self.replicate(&change);
        }
    }

    /// As when a node has no room for the blocks, or gives up a result.
    fn drop_an_attempt(&mut self, program: &[u8]) -> Vec<u8> {
        let Session { table, executor, now, protocol, .. } = &mut self.active;
        let mut reply = Vec::new();
        table.reads().map(Reads::release);
        table.reads().filter(|_| self.rng.random()).map(Reads::defer);
        executor.execute(
            program,
            &mut table.begin(*now, &mut Scratch::default()),
            *protocol,
            &mut reply,
        );
        // One that lacks a block may announce more elements than it gives.
        if table.reads().and_then(Reads::resume).is_none() {
            assert_well_formed(&reply);
        }
        reply
    }

    /// Gives the replica the change that memory got last.
    fn replicate(&mut self, change: &[u8]) {
        self.replica.apply(self.in_memory.seqno, change);
    }

    fn settle(&mut self) {
        self.active.in_flight = 0;
        self.active.commit(Vec::new());
    }

    fn pass_time(&mut self) {
        self.active.now += self.rng.random_range(0..40_000_000) * TICK_MS;
        (self.in_memory.now, self.may_be_overdue) = (self.active.now, true);
    }

    /// The active's search must leave nothing for the one in memory.
    fn expire(&mut self) {
        self.settle();
        (0..2).for_each(|_| self.active.sweep());
        for change in changes_of(&mut self.active) {
            self.in_memory.commit(change.clone());
            self.replicate(&change);
        }
        self.in_memory.sweep();
        assert_eq!(self.in_memory.seqno, self.active.seqno, "something overdue was left on disk");
        changes_of(&mut self.in_memory);
        self.may_be_overdue = false;
    }

    /// The replica takes over, and the old active restarts from a checkpoint.
    fn fail_over(&mut self) {
        self.compare();
        swap(&mut self.active.table, &mut self.replica);
        swap(&mut self.active_runs, &mut self.replica_runs);
        checkpoint(&mut self.replica, &mut self.replica_runs, &mut self.rng);
        self.replica.reopen(self.replica_runs.clone());
    }
}

/// Writes a run, and may merge some runs and evict.
fn checkpoint(table: &mut Table, stack: &mut Stack, rng: &mut ChaCha8Rng) {
    let (mut run, mut blocks) = (table.sorted_run(7), vec![Vec::new()]);
    while run.next_chunk(blocks.last_mut().unwrap()) {
        blocks.push(Vec::new());
    }
    *stack = stack.with_run(blocks);
    let count = stack.runs().len();
    if count > rng.random_range(1..12) {
        let first = rng.random_range(0..count - 1);
        *stack = stack.merged(first..rng.random_range(first + 2..=count));
    }
    table.take_stack(stack.clone());
    evict(table, rng);
}

fn evict(table: &mut Table, rng: &mut ChaCha8Rng) {
    let evictions = [Eviction::All, Eviction::All, Eviction::WithoutDeadlines];
    if let Some(&eviction) = evictions.get(rng.random_range(0..4)) {
        while table.evict(eviction) {}
    }
}

fn changes_of(session: &mut Session) -> Vec<Vec<u8>> {
    session.changes.replace(Vec::new()).unwrap()
}

/// A script's keys are those of the command that it passes on.
fn assert_only_declared_keys(change: &[u8], requests: &[Request]) {
    let mut declared = BTreeSet::new();
    for request in requests {
        let is_script = request[0].to_uppercase().starts_with("EVAL");
        let key_count = request.get(2).and_then(|it| it.parse::<u16>().ok()).filter(|_| is_script);
        let start = key_count.map_or(0, |count| 3 + usize::from(count));
        let words = ArgsBuf::from_iter(request.iter().skip(start));
        let keys =
            words.args().get(0).and_then(lookup).and_then(|it| it.info.keys(words.args()).ok());
        declared.extend(keys.into_iter().flatten().map(<[u8]>::to_vec));
    }
    let check = |effect: Effect| {
        assert!(declared.contains(effect.key().unwrap()), "{} changed another key", show(requests));
    };
    decode_change(change, check).unwrap();
}

/// Whether it is an error, or a transaction's reply of nothing but errors.
fn has_failed(reply: &[u8]) -> bool {
    let reply = parse_reply(reply).unwrap().unwrap().0;
    let parts = reply.as_array().filter(|it| !it.is_empty());
    parts.unwrap_or(std::slice::from_ref(&reply)).iter().all(|it| matches!(it, Reply::Error(_)))
}

/// Given an old version, `BULKSET` replies with the present one, which depends on how many changes are
/// still staged. That is its only reply that is a number.
fn differ_only_in_versions(one: &[u8], other: &[u8], request: &Request, all: &[Request]) -> bool {
    let [one, other] = [one, other].map(|it| parse_reply(it).unwrap().unwrap().0);
    let agree = |request: &Request, one: &Reply, other: &Reply| {
        let is_bulk = request.iter().any(|word| word.eq_ignore_ascii_case("BULKSET"));
        one == other || (is_bulk && matches!((one, other), (Reply::Integer(_), Reply::Integer(_))))
    };
    match (one.as_array(), other.as_array()) {
        (Some(one), Some(other)) if request[0] == "EXEC" && one.len() == other.len() => {
            let queued = all.iter().skip_while(|it| it[0] != "MULTI").skip(1);
            queued.zip(one.iter().zip(other)).all(|(it, (one, other))| agree(it, one, other))
        }
        _ => agree(request, &one, &other),
    }
}

/// That depends on the machine.
fn is_out_of_time(reply: &[u8]) -> bool {
    reply[0] == b'-' && String::from_utf8_lossy(reply).contains("Script exceeded its limit of")
}

fn show(requests: &[Request]) -> String {
    let word = |it: &String| match it.len() {
        ..100 => it.clone(),
        bytes => format!("{:.100}({bytes} bytes)", it.trim_matches('x')),
    };
    let request = |it: &Request| Vec::from_iter(it.iter().take(20).map(word));
    format!("{:?}", Vec::from_iter(requests.iter().map(request)))
}
