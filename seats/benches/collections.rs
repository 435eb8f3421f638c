//! Times small requests to collections of 10,000 and of 10 million elements:
//! `cargo bench -p braidstream-seats --bench collections`. Filling the keys takes minutes, so
//! add `-- WORD` to run only the group of requests that has this word, such as `ZRANK`.
//!
//! Each figure is the active's whole work for a request, with a hundred changes in flight.

use std::time::{Duration, Instant};

use braidstream_replication::{Seqno, State};
use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{ArgsBuf, Protocol};
use braidstream_seats::table::{Scratch, Table};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const SIZES: [usize; 2] = [10_000, 10_000_000];
const IN_FLIGHT: usize = 100;
const ROUNDS: usize = 200;

/// The start of the request that fills a key, the words for each element, and the requests to time.
/// Those take turns, and together keep the size. `#` counts up, `@` is a random one of the latest
/// numbers, and `?` is any number.
const FAMILIES: [(&str, &str, &[&str]); 5] = [
    (
        "ZADD k",
        "# fan:#",
        &["ZADD k NX # fan:#", "ZPOPMIN k", "ZRANK k fan:@", "ZRANGE k 5000 5000"],
    ),
    ("ZADD k", "? fan:#", &["ZADD k ? fan:#", "ZPOPMAX k"]),
    ("SADD k", "fan:#", &["SADD k fan:#", "SPOP k", "SISMEMBER k fan:@"]),
    ("RPUSH k", "job:#", &["RPUSH k job:#", "LPOP k"]),
    (
        "XADD k",
        "* order #",
        &[
            "XADD k * order #",
            "XREADGROUP GROUP g c COUNT 1 STREAMS k >",
            "XTRIM k MAXLEN ~ 0 LIMIT 1",
        ],
    ),
];

fn main() {
    println!("{:<44}{:>10}{:>10}{:>7}", "ns per request", SIZES[0], SIZES[1], "ratio");
    let word = std::env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or_default();
    for (start, element, requests) in
        FAMILIES.into_iter().filter(|it| it.2.concat().contains(&word))
    {
        let [small, large] = SIZES.map(|size| Active::filled(start, element, size).time(requests));
        for ((request, small), large) in requests.iter().zip(small).zip(large) {
            let ratio = large.div_duration_f64(small);
            println!("{request:<44}{:>10}{:>10}{ratio:>7.2}", small.as_nanos(), large.as_nanos());
        }
    }
}

fn expand(template: &str, number: usize, size: usize) -> String {
    let recent = number.saturating_sub(rand::random_range(0..size));
    let text = template.replace('#', &number.to_string()).replace('@', &recent.to_string());
    text.replace('?', &rand::random::<u32>().to_string())
}

fn program(request: &str) -> Vec<u8> {
    let (words, mut program) = (ArgsBuf::from_iter(request.split(' ')), Vec::new());
    encode::command(lookup(&words.args()[0]).unwrap(), words.args(), None, &mut program).unwrap();
    program
}

#[derive(Default)]
struct Active {
    table: Table,
    scratch: Scratch,
    executor: Executor,
    seqno: Seqno,
    size: usize,
}

impl Active {
    fn filled(start: &str, element: &str, size: usize) -> Self {
        let (mut active, mut step) = (Self { size, ..Self::default() }, 1_000);
        if start.starts_with('X') {
            active.run(&[program("XGROUP CREATE k g 0 MKSTREAM")]);
            step = 1;
        }
        for first in (0..size).step_by(step) {
            let elements =
                Vec::from_iter((first..first + step).map(|it| expand(element, it, size)));
            active.run(&[program(&format!("{start} {}", elements.join(" ")))]);
        }
        active
    }

    fn time(mut self, requests: &[&str]) -> Vec<Duration> {
        let mut totals = vec![Duration::ZERO; requests.len()];
        for first in (self.size..).step_by(IN_FLIGHT).take(ROUNDS) {
            for (request, total) in requests.iter().zip(&mut totals) {
                let numbers = first..first + IN_FLIGHT;
                let programs =
                    Vec::from_iter(numbers.map(|it| program(&expand(request, it, self.size))));
                let start = Instant::now();
                self.run(&programs);
                *total += start.elapsed();
            }
        }
        totals.into_iter().map(|total| total / (ROUNDS * IN_FLIGHT) as u32).collect()
    }

    /// Evaluates and stages each program, and then commits them all.
    fn run(&mut self, programs: &[Vec<u8>]) {
        let (mut changes, mut reply) = (Vec::new(), Vec::new());
        for program in programs {
            reply.clear();
            let mut txn = self.table.begin(1_000, &mut self.scratch);
            self.executor.execute(program, &mut txn, Protocol::Resp2, &mut reply);
            assert!(!reply.starts_with(b"-"), "{}", reply.escape_ascii());
            let change = txn.finish().unwrap();
            if !change.is_empty() {
                self.seqno += 1;
                self.table.stage(self.seqno, change);
                changes.push((self.seqno, change.to_vec()));
            }
        }
        changes.iter().for_each(|(seqno, change)| self.table.apply(*seqno, change));
    }
}
