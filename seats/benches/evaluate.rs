//! Times each stage of a request on one thread: `cargo bench -p braidstream-seats`.
//!
//! The table stays empty, so this is the cost of the commands without that of cache misses.

use std::hint::black_box;
use std::time::Instant;

use braidstream_seats::commands::{Executor, Script, encode, lookup};
use braidstream_seats::resp::{Protocol, RequestParser, write};
use braidstream_seats::table::{Scratch, Table};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const REQUESTS: usize = 10_000;
const ROUNDS: usize = 50;

const HOLD: &str = include_str!("../../testing/bench/hold.lua");

fn main() {
    println!("{:<24}{:>18}{:>14}", "ns per request", "parse and encode", "evaluate");
    measure("SET NX PX", "SET @0 $ NX PX 8000", None, b"+OK\r\n");
    measure("MSETEX NX, 3 seats", "MSETEX 3 @0 $ @1 $ @2 $ NX PX 8000", None, b":1\r\n");
    measure("script, return 1", "EVALSHA # 0", Some("return 1"), b":1\r\n");
    measure("script, 1 seat", "EVALSHA # 1 @0 $ 8000", Some(HOLD), b":1\r\n");
    measure("script, 3 seats", "EVALSHA # 3 @0 @1 @2 $ 8000", Some(HOLD), b":1\r\n");
}

/// In the template, `@n` is a seat, `$` a buyer's 100 bytes and `#` the script's digest.
fn requests(template: &str, script: Option<&Script>) -> Vec<u8> {
    let mut input = Vec::new();
    for request in 0..REQUESTS {
        let expand = |word: &str| match (word.split_at(1), script) {
            (("@", seat), _) => format!("{{e7:s{}}}:{request}:{seat}", request % 200),
            (("$", _), _) => format!("{request:<100}"),
            (("#", _), Some(script)) => script.sha().to_string(),
            _ => word.to_owned(),
        };
        write::request(&mut input, &template.split(' ').map(expand).collect::<Vec<_>>());
    }
    input
}

fn measure(name: &str, template: &str, body: Option<&str>, expected: &[u8]) {
    let script = body.map(|body| Script::new(body.as_bytes()).unwrap());
    let input = requests(template, script.as_ref());
    let (table, mut scratch) = (Table::default(), Scratch::default());
    let (mut parser, mut executor) = (RequestParser::default(), Executor::default());
    let (mut programs, mut ranges, mut replies) = (Vec::new(), Vec::new(), Vec::new());

    let encode_ns = median_ns(|| {
        programs.clear();
        ranges.clear();
        let mut rest = &input[..];
        while let Some(request) = parser.parse(rest).unwrap() {
            let (spec, start) = (lookup(&request.args[0]).unwrap(), programs.len());
            black_box(encode::command(spec, request.args, script.as_ref(), &mut programs).unwrap());
            ranges.push(start..programs.len());
            rest = &rest[request.consumed..];
        }
    });
    let evaluate_ns = median_ns(|| {
        replies.clear();
        for range in &ranges {
            let mut txn = table.begin(1_000, &mut scratch);
            executor.execute(&programs[range.clone()], &mut txn, Protocol::Resp2, &mut replies);
            black_box(txn.finish().unwrap());
        }
    });
    assert!(replies == expected.repeat(REQUESTS), "{}", replies[..100].escape_ascii());
    println!("{name:<24}{encode_ns:>18}{evaluate_ns:>14}");
}

fn median_ns(mut round: impl FnMut()) -> u128 {
    let mut times = [0; ROUNDS].map(|_| {
        let start = Instant::now();
        round();
        start.elapsed().as_nanos() / REQUESTS as u128
    });
    times.sort_unstable();
    times[ROUNDS / 2]
}
