//! Measures the table alone, on Linux: `cargo run --release --example measure -- SCENARIO`.

mod traffic;

use std::hint::black_box;
use std::time::{Duration, Instant};

use braidstream_replication::{Seqno, Snapshot, State};
use braidstream_seats::table::{Prefetcher, Scratch, Table};
use traffic::{RATE, Request, START_MS, TABLES};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const USAGE: &str =
    "scenarios: active|replica plain|on-sale, memory VALUE_BYTES [ttl], hot, load, churn, expire";
const REQUESTS: usize = 6_000_000;
/// Requests in one turn of a node's loop.
const TURN: usize = 500;
/// Requests that are prefetched together.
const GROUP: usize = 32;

/// Changes, end to end in one buffer.
#[derive(Default)]
struct Log {
    bytes: Vec<u8>,
    changes: Vec<(usize, Seqno, std::ops::Range<usize>)>,
}

impl Log {
    fn iter(&self) -> impl Iterator<Item = (usize, Seqno, &[u8])> {
        self.changes.iter().map(|(table, seqno, at)| (*table, *seqno, &self.bytes[at.clone()]))
    }
}

struct Active {
    tables: Vec<(Table, Seqno)>,
    scratch: Scratch,
    /// The changes of the last turn, or of all turns.
    log: Log,
    keeps_log: bool,
    turns: usize,
}

fn propose(log: &mut Log, index: usize, (table, seqno): &mut (Table, Seqno), change: &[u8]) {
    if !change.is_empty() {
        *seqno += 1;
        table.stage(*seqno, change);
        log.changes.push((index, *seqno, log.bytes.len()..log.bytes.len() + change.len()));
        log.bytes.extend_from_slice(change);
    }
}

impl Active {
    fn new(keeps_log: bool) -> Self {
        let tables = (0..TABLES).map(|_| Default::default()).collect();
        let (scratch, log) = Default::default();
        Self { tables, scratch, log, keeps_log, turns: 0 }
    }

    /// Evaluates and stages the requests, expires keys in a few tables, and commits it all.
    fn turn(&mut self, requests: &[Request]) {
        if !self.keeps_log {
            self.log.bytes.clear();
            self.log.changes.clear();
        }
        let (first, now) = (self.log.changes.len(), START_MS + (self.turns * TURN / RATE) as u64);
        for (at, request) in requests.iter().enumerate() {
            if at % GROUP == 0 {
                let mut prefetcher = Prefetcher::default();
                for later in requests[at..].iter().take(GROUP) {
                    let table = &self.tables[later.table].0;
                    later.keys.iter().for_each(|key| _ = prefetcher.add(table, key));
                }
                prefetcher.load();
            }
            let table = &mut self.tables[request.table];
            let mut txn = table.0.begin(now, &mut self.scratch);
            request.run(&mut txn);
            propose(&mut self.log, request.table, table, txn.finish().unwrap());
        }
        for index in (0..6).map(|offset| (self.turns * 6 + offset) % TABLES) {
            let change = self.tables[index].0.expire_due(now, 4_000, &mut self.scratch).change;
            propose(&mut self.log, index, &mut self.tables[index], change);
        }
        for (index, seqno, at) in &self.log.changes[first..] {
            self.tables[*index].0.apply(*seqno, &self.log.bytes[at.clone()]);
        }
        self.turns += 1;
    }

    fn run(&mut self, mut requests: impl Iterator<Item = Request>) -> Vec<Duration> {
        let mut times = Vec::new();
        loop {
            let turn: Vec<_> = requests.by_ref().take(TURN).collect();
            if turn.is_empty() {
                return times;
            }
            times.push(timed(|| self.turn(&turn)).1);
        }
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

fn report(name: &str, mut turns: Vec<Duration>) {
    turns.sort();
    let mean = turns.iter().sum::<Duration>() / (turns.len() * TURN) as u32;
    let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|q| turns[(turns.len() - 1) * q / 1000]);
    println!(
        "{name}: {mean:?} each; turns p50 {p50:.0?} p99 {p99:.1?} p99.9 {p999:.1?} max {max:.1?}"
    );
}

/// Returns the active too: freeing it would give the next phase memory that is already touched.
fn record(requests: impl Iterator<Item = Request>) -> Active {
    let mut active = Active::new(true);
    active.run(requests);
    active
}

fn replay(tables: &mut [Table], changes: &[(usize, Seqno, &[u8])]) -> Vec<Duration> {
    let mut apply = |turn: &[(usize, Seqno, &[u8])]| {
        for run in turn.chunk_by(|one, next| one.0 == next.0) {
            assert!(run.iter().all(|&(_, _, change)| Table::is_valid_change(change)));
            tables[run[0].0].apply_all(run.iter().map(|&(_, seqno, change)| (seqno, change)));
        }
    };
    changes.chunks(TURN).map(|turn| timed(|| apply(turn)).1).collect()
}

fn empty_tables() -> Vec<Table> {
    (0..TABLES).map(|_| Table::default()).collect()
}

fn replica(requests: impl Iterator<Item = Request>) {
    let active = record(requests);
    let changes: Vec<_> = active.log.iter().collect();
    let (before, mut tables) = (resident_bytes(), empty_tables());
    report("replica", replay(&mut tables, &changes));
    let megabytes = (resident_bytes() - before) >> 20;
    println!("{megabytes} MiB resident; {} bytes a change", active.log.bytes.len() / changes.len());
}

fn memory(value_len: usize, ttl: Option<u64>) {
    let active = record((0..3_000_000).map(|number| traffic::set(number, value_len, ttl)));
    let changes: Vec<_> = active.log.iter().collect();
    let (before, mut tables, mut items) = (resident_bytes(), empty_tables(), 0);
    print!("bytes beyond a 16-byte key and {value_len}-byte value, at 1, 2 and 3 million items:");
    for million in changes.chunks(1_000_000) {
        replay(&mut tables, million);
        items += million.len();
        print!(" {}", (resident_bytes() - before) / items - 16 - value_len);
    }
    println!();
}

fn read_out(mut snapshot: impl Snapshot, mut take: impl FnMut(&[u8])) {
    let (mut chunk, mut more) = (Vec::new(), true);
    while more {
        chunk.clear();
        more = snapshot.next_chunk(&mut chunk);
        take(&chunk);
    }
}

/// One table of 3 million items, written while a snapshot is held.
fn hot() {
    let numbers = (0..3_000_000).chain((0..200_000).map(|n| n * 1_000_003 % 3_000_000));
    let active = record(numbers.map(|n| traffic::set(n, 100, None)).map(|mut request| {
        request.table = 0;
        request
    }));
    let changes: Vec<_> = active.log.iter().collect();
    let mut tables = [Table::default()];
    report("growing", replay(&mut tables, &changes[..3_000_000]));
    report("no snapshot", replay(&mut tables, &changes[3_000_000..3_100_000]));
    let (before, (snapshot, taking)) = (resident_bytes(), timed(|| tables[0].snapshot(0)));
    report("snapshot held", replay(&mut tables, &changes[3_100_000..]));
    let copied = resident_bytes().saturating_sub(before) >> 20;
    let ((), reading) = timed(|| read_out(snapshot, |chunk| _ = black_box(chunk)));
    println!("snapshot taken in {taking:.1?}, read in {reading:.0?}; it cost {copied} MiB");
}

fn load() {
    let active = record(traffic::on_sale().take(REQUESTS));
    let mut images = vec![Vec::new(); TABLES];
    for (image, (table, _)) in images.iter_mut().zip(&active.tables) {
        read_out(table.snapshot(0), |chunk| image.push(chunk.to_vec()));
    }
    let bytes: usize = images.iter().flatten().map(Vec::len).sum();
    let queue = std::sync::Mutex::new(images.iter());
    let absorb = || {
        while let Some(image) = { queue.lock().unwrap().next() } {
            let mut table = Table::default();
            image.iter().for_each(|chunk| table.absorb(chunk).unwrap());
            std::mem::forget(table);
        }
    };
    let ((), time) =
        timed(|| std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(absorb))));
    println!(
        "8 threads absorbed {} MB at {:.2} GB/s",
        bytes / 1_000_000,
        bytes as f64 / time.as_nanos() as f64
    );
}

/// Holds of ever new keys, all left to expire, while another thread reads snapshots out.
fn churn() {
    let (sender, snapshots) = std::sync::mpsc::sync_channel(1);
    std::thread::spawn(|| snapshots.into_iter().for_each(|snapshot| read_out(snapshot, |_| {})));
    let mut active = Active::new(false);
    let mut holds = (0..).map(|n| traffic::set(n, 50 + n * 7 % 201, Some(2_000)));
    print!("MiB resident after each 3 million holds:");
    for _ in 0..10 {
        for index in 0..TABLES {
            active.run(holds.by_ref().take(4 * TURN));
            sender.send(active.tables[index].0.snapshot(0)).unwrap();
        }
        print!(" {}", resident_bytes() >> 20);
    }
    let estimate: usize = active.tables.iter().map(|(table, _)| table.memory_bytes()).sum();
    println!("; the tables' own estimate is {}", estimate >> 20);
}

/// A million keys of one table, which all expire in the same millisecond.
fn expire() {
    let (mut table, mut scratch) = (Table::default(), Scratch::default());
    for number in 1..=1_000_000 {
        let mut txn = table.begin(START_MS, &mut scratch);
        traffic::set(number, 100, Some(1)).run(&mut txn);
        table.apply(number as Seqno, txn.finish().unwrap());
    }
    let mut turns = Vec::new();
    while !table.is_empty() {
        let seqno = 1_000_001 + turns.len() as Seqno;
        let step = || {
            let change = table.expire_due(START_MS + 1_000, TURN, &mut scratch).change;
            table.stage(seqno, change);
            table.apply(seqno, change);
        };
        turns.push(timed(step).1);
    }
    report("expiring", turns);
}

fn run(arguments: &[&str]) {
    match arguments {
        ["active", "plain"] => {
            report("active", Active::new(false).run(traffic::plain().take(REQUESTS)))
        }
        ["active", "on-sale"] => {
            report("active", Active::new(false).run(traffic::on_sale().take(REQUESTS)))
        }
        ["replica", "plain"] => replica(traffic::plain().take(REQUESTS)),
        ["replica", "on-sale"] => replica(traffic::on_sale().take(REQUESTS)),
        ["memory", len] => memory(len.parse().expect(USAGE), None),
        ["memory", len, "ttl"] => memory(len.parse().expect(USAGE), Some(3_600_000)),
        ["hot"] => hot(),
        ["load"] => load(),
        ["churn"] => churn(),
        ["expire"] => expire(),
        _ => panic!("{USAGE}"),
    }
}

fn main() {
    // The headroom would count as the items' memory.
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if arguments.first().is_some_and(|scenario| scenario != "memory") {
        braidstream_runtime::memory::keep_headroom_ready(u64::MAX).unwrap();
    }
    run(&arguments.iter().map(String::as_str).collect::<Vec<_>>());
}
