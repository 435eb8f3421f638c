//! Random keys of every type, and everything that commands show of one.

use std::ops::Range;

use braidstream_rig::PATIENCE;
use braidstream_seats::resp::OwnedReply;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub type Request = Vec<Vec<u8>>;

pub const TYPES: [&str; 6] = ["string", "hash", "set", "zset", "list", "stream"];
const PAST: Range<i64> = 1_000_000_000_000..FAR_OFF.start as i64;
const FAR_OFF: Range<u64> = 9_000_000_000_000..9_100_000_000_000;

fn words(line: &str) -> Request {
    line.split(' ').map(Vec::from).collect()
}

fn bytes(random: &mut ChaCha8Rng, at_most: usize) -> Vec<u8> {
    let mut bytes = vec![0; random.random_range(0..=at_most)];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Requests that make a key of `count` elements, each of up to `size` bytes.
pub fn creation(
    random: &mut ChaCha8Rng,
    key: &str,
    kind: &str,
    (count, size): (usize, usize),
) -> Vec<Request> {
    let elements = (1..=count).map(|at| (at, bytes(random, size), random.random_range(-99..99)));
    let all = |command: &str, rest: Request| [words(&format!("{command} {key}")), rest].concat();
    let mut requests = match kind {
        "string" => vec![all("SET", vec![elements.flat_map(|it| it.1).collect()])],
        "set" => vec![all("SADD", elements.map(|it| it.1).collect())],
        "list" => vec![all("RPUSH", elements.map(|it| it.1).collect())],
        "hash" => {
            let pairs = elements.flat_map(|(at, value, _)| [at.to_string().into(), value]);
            vec![all("HSET", pairs.collect())]
        }
        "zset" => {
            let pairs = elements.flat_map(|(_, name, score)| [format!("{score}.5").into(), name]);
            vec![all("ZADD", pairs.collect())]
        }
        _ => elements
            .map(|(at, note, _)| all("XADD", vec![format!("{at}-1").into(), "note".into(), note]))
            .collect(),
    };
    let mut add = |line: String| requests.push(words(&line));
    if kind == "stream" {
        add(format!("XGROUP CREATE {key} pay 0"));
        add(format!("XREADGROUP GROUP pay ada COUNT {} STREAMS {key} >", count.div_ceil(2)));
    }
    for _ in 0..random.random_range(0..=count.min(50)) {
        let (at, time) = (random.random_range(1..=count), random.random_range(FAR_OFF));
        match kind {
            "hash" => add(format!("HPEXPIREAT {key} {time} FIELDS 1 {at}")),
            "stream" if random.random() => add(format!("XACK {key} pay {at}-1")),
            "stream" => add(format!("XDEL {key} {at}-1")),
            _ => {}
        }
    }
    if random.random() {
        add(format!("PEXPIREAT {key} {}", random.random_range(FAR_OFF)));
    }
    requests
}

/// A request that changes such a key in the same way on any server.
pub fn edit(random: &mut ChaCha8Rng, key: &str, kind: &str) -> Request {
    words(&match (random.random_range(0..8), kind) {
        (0, _) => format!("DEL {key}"),
        (1, _) => format!("PERSIST {key}"),
        (_, "string") => format!("APPEND {key} more"),
        (_, "hash") => format!("HSET {key} 1 sold"),
        (_, "set") => format!("SADD {key} ada"),
        (_, "zset") => format!("ZPOPMIN {key}"),
        (_, "list") => format!("LPOP {key}"),
        _ => format!("XADD {key} 99999-1 note late"),
    })
}

/// The key's type, expiry and contents, in an order that every server shares.
pub fn contents(key: &str, mut call: impl FnMut(&Request) -> OwnedReply) -> Vec<OwnedReply> {
    let mut ask = |line: &str| call(&words(&line.replace("KEY", key)));
    let mut all = vec![ask("TYPE KEY"), ask("PEXPIRETIME KEY")];
    let sorted = |reply: OwnedReply, width| {
        let mut items = Vec::from_iter(reply.as_array().unwrap().chunks(width));
        items.sort_by_key(|item| item[0].as_bytes());
        // A stream's layout in memory is each server's own.
        items.retain(|item| !item[0].as_bytes().unwrap().starts_with(b"radix-tree"));
        items.concat()
    };
    all.extend(match all[0].as_str().unwrap() {
        "hash" => {
            let mut fields = sorted(ask("HGETALL KEY"), 2);
            let names = Vec::from_iter(fields.iter().step_by(2).map(|it| it.as_str().unwrap()));
            let ends = ask(&format!("HPEXPIRETIME KEY FIELDS {} {}", names.len(), names.join(" ")));
            fields.push(ends);
            fields
        }
        "set" => sorted(ask("SMEMBERS KEY"), 1),
        "zset" => vec![ask("ZRANGE KEY 0 -1 WITHSCORES")],
        "list" => vec![ask("LRANGE KEY 0 -1")],
        "stream" => sorted(ask("XINFO STREAM KEY FULL COUNT 0"), 2),
        _ => vec![ask("GET KEY")],
    });
    all
}

/// Equal, except that a stream's deliveries may be later: `import` learns only how long ago they were.
pub fn are_alike(ours: &[OwnedReply], theirs: &[OwnedReply]) -> bool {
    let is_alike = |pair| match pair {
        (&OwnedReply::Integer(ours), &OwnedReply::Integer(theirs)) if PAST.contains(&theirs) => {
            (0..PATIENCE.as_millis() as i64).contains(&(ours - theirs))
        }
        (OwnedReply::Array(ours), OwnedReply::Array(theirs)) => are_alike(ours, theirs),
        (ours, theirs) => ours == theirs,
    };
    ours.len() == theirs.len() && ours.iter().zip(theirs).all(is_alike)
}
