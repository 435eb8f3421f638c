//! Times small changes to large values: `cargo bench -p braidstream-seats --bench large_values`.
//!
//! Each change picks its field at random. The active has one change in flight, or a hundred.

use std::hint::black_box;
use std::time::{Duration, Instant};

use braidstream_replication::{Seqno, State};
use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{ArgsBuf, Protocol};
use braidstream_seats::table::{Scratch, Table};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

/// The requests go round this many tables, so that the clock is read once for all of them.
const TABLES: usize = 8;
const TIME_PER_ROW: Duration = Duration::from_millis(500);

fn main() {
    println!(
        "{:<52}{:>9}{:>9}{:>9}{:>9}",
        "ns per request", "evaluate", "stage", "apply", "replay"
    );
    for (request, in_flight) in [
        ("HSET k seat:@ #", 1),
        ("HSET k seat:@ #", 100),
        ("HSET k seat:@ ~", 1),
        ("HGET k seat:@", 1),
        ("PEXPIRE k 9#", 1),
    ] {
        for fields in [10, 100, 100_000] {
            let pairs = (0..fields).map(|index| format!(" seat:{index} {index:08}"));
            let name = format!("{request}, {fields} fields, {in_flight} in flight");
            measure(
                &name,
                &format!("HSET k{}", String::from_iter(pairs)),
                request,
                fields,
                in_flight,
            );
        }
    }
    for bytes in [100, 8 << 20] {
        let name = format!("PEXPIRE, string of {bytes} bytes");
        measure(&name, &format!("SET k {}", "x".repeat(bytes)), "PEXPIRE k 9#", 1, 1);
    }
}

/// `@` stands for a random field's number, `#` for 8 random digits and `~` for 1 to 8.
fn program(template: &str, fields: usize) -> Vec<u8> {
    let digits = format!("{:08}", rand::random_range(0..100_000_000));
    let text = template.replace('@', &rand::random_range(0..fields).to_string());
    let text = text.replace('#', &digits).replace('~', &digits[rand::random_range(0..8)..]);
    let (words, mut program) = (ArgsBuf::from_iter(text.split(' ')), Vec::new());
    encode::command(lookup(&words.args()[0]).unwrap(), words.args(), None, &mut program).unwrap();
    program
}

#[derive(Default)]
struct Bench {
    actives: [Table; TABLES],
    replicas: [Table; TABLES],
    scratch: Scratch,
    executor: Executor,
    seqno: Seqno,
    changes: Vec<[Vec<u8>; TABLES]>,
    times: [Duration; 4],
}

impl Bench {
    /// Evaluates and stages each row of programs, and then commits them all.
    fn round(&mut self, programs: &[[Vec<u8>; TABLES]]) {
        let Self { actives, replicas, scratch, executor, changes, times, .. } = self;
        let [evaluate, stage, apply, replay] = times;
        let (first, mut reply) = (self.seqno + 1, Vec::with_capacity(1 << 10));
        changes.resize_with(programs.len(), Default::default);
        for ((seqno, programs), changes) in (first..).zip(programs).zip(&mut *changes) {
            timed(evaluate, |index| {
                reply.clear();
                let mut txn = actives[index].begin(1_000, scratch);
                executor.execute(&programs[index], &mut txn, Protocol::Resp2, &mut reply);
                txn.finish().unwrap().clone_into(&mut changes[index]);
            });
            assert!(!reply.starts_with(b"-"), "{}", reply.escape_ascii());
            timed(stage, |index| actives[index].stage(seqno, &changes[index]));
            self.seqno = seqno;
        }
        for (seqno, changes) in (first..).zip(&*changes) {
            timed(apply, |index| actives[index].apply(seqno, &changes[index]));
            timed(replay, |index| replicas[index].apply(seqno, black_box(&changes[index])));
        }
    }
}

fn timed(total: &mut Duration, on_table: impl FnMut(usize)) {
    let start = Instant::now();
    (0..TABLES).for_each(on_table);
    *total += start.elapsed();
}

fn measure(name: &str, setup: &str, template: &str, fields: usize, in_flight: usize) {
    let mut bench = Bench::default();
    bench.round(&[[(); TABLES].map(|()| program(setup, 1))]);
    bench.times = Default::default();
    let (start, mut requests) = (Instant::now(), 0);
    while start.elapsed() < TIME_PER_ROW {
        let row = |_| [(); TABLES].map(|()| program(template, fields));
        bench.round(&Vec::from_iter((0..in_flight).map(row)));
        requests += (in_flight * TABLES) as u128;
    }
    let times = bench.times.map(|time| format!("{:>9}", time.as_nanos() / requests));
    println!("{name:<52}{}", times.concat());
}
