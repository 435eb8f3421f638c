//! Clients that try both sites all the time, and the check of what they were told.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use braidstream_bench::client::Client;
use braidstream_rig::{Rig, show};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TIMEOUT: Duration = Duration::from_millis(500);

/// A write of any type. Its hash tag is one of `tags`.
pub fn any_write(random: &mut ChaCha8Rng, tags: &[u32]) -> Vec<String> {
    let tag = *tags.choose(random).unwrap();
    let [key, other, n, m] = [6, 6, 300, 300].map(|end| random.random_range(0..end));
    let seat = random.random_range(0..3_000);
    let value = format!("{n}x").repeat(*[1, 1, 5, 400].choose(random).unwrap());
    let life = *[300, 1_500, 3_600_000, 86_400_000].choose(random).unwrap();
    let many = |each: fn(u32) -> String| Vec::from_iter((n..n + m).map(each)).join(" ");
    let [s, h, z, e, l, x] = ["s", "h", "z", "e", "l", "x"].map(|it| format!("{{{tag}}}{it}{key}"));
    let any = [&s, &h, &z, &e, &l, &x][random.random_range(0..6)];
    let line = match random.random_range(0..40) {
        0..=5 => format!("SET {{{tag}}}seat{seat} {value}"),
        6..=8 => format!("SET {{{tag}}}seat{seat} {value} PX {life}"),
        9..=10 => format!("DEL {{{tag}}}seat{seat}"),
        11 => format!("PERSIST {{{tag}}}seat{seat}"),
        12 => format!("APPEND {s} {n}"),
        13..=14 => format!("HSET {h} f{n} {value}"),
        15 => format!("HSET {h} f0 0 {}", many(|it| format!("f{it} {it}"))),
        16 => format!("HDEL {h} f{n} f{m}"),
        17..=18 => format!("HPEXPIRE {h} {life} FIELDS 2 f{n} f{m}"),
        19 => format!("HINCRBY {h} f{n} 1"),
        20 => format!("HPERSIST {h} FIELDS 1 f{n}"),
        21 => format!("ZADD {z} {n} m{m} {}", many(|it| format!("{it} m{it}"))),
        22 => format!("ZINCRBY {z} {n} m{m}"),
        23 => format!("ZPOPMIN {z} {n}"),
        24 => format!("SADD {e} m{n} {}", many(|it| format!("m{it}"))),
        25 => format!("SPOP {e} {m}"),
        26..=27 => format!("RPUSH {l} {value} {n}"),
        28 => format!("LPOP {l} 2"),
        29 => format!("LINSERT {l} BEFORE {n} {m}"),
        30..=31 => format!("XADD {x} MAXLEN {} * seat {n}", 5 + m),
        32 => format!("XGROUP CREATE {x} g{other} 0 MKSTREAM"),
        33 => format!("XREADGROUP GROUP g{other} c{} COUNT 3 STREAMS {x} >", n % 3),
        34 => format!("XAUTOCLAIM {x} g{other} c0 0 0 COUNT 2"),
        35 => format!("HSETEX {{{tag}}}small{key} PX {life} FIELDS 1 f{other} {n}"),
        36 => format!("HSET {{{tag}}}packed{key} f{other} {n}"),
        37 if n < 100 => format!("PEXPIRE {any} {life}"),
        38 if n < 60 => format!("DEL {any}"),
        _ => format!("COPY {any} {{{tag}}}copy{other} REPLACE"),
    };
    line.split_whitespace().map(String::from).collect()
}

/// What one partition's buyer was told.
#[derive(Default)]
struct Ledger {
    /// Each is the number of an order that a site has acknowledged, with the length of its list then.
    orders: Vec<(u64, i64)>,
    refused: Vec<u64>,
    longest_gap: Duration,
}

pub struct Traffic {
    is_over: Arc<AtomicBool>,
    buyers: Vec<JoinHandle<Ledger>>,
    writer: JoinHandle<()>,
    round: u64,
}

fn orders_key(tag: u32, round: u64) -> String {
    format!("{{{tag}}}orders{round}")
}

impl Traffic {
    /// Each `round` has lists of its own, and is the seed.
    pub fn start(sites: [&Rig; 2], round: u64) -> Self {
        let is_over = Arc::new(AtomicBool::new(false));
        let nodes = Vec::from_iter(sites.iter().flat_map(|it| it.addresses()));
        let buy = |&tag: &u32| {
            let (nodes, is_over) = (nodes.clone(), Arc::clone(&is_over));
            thread::spawn(move || buy(&orders_key(tag, round), &nodes, &is_over))
        };
        let buyers = sites[0].tags.iter().map(buy).collect();
        let (tags, goes_on) = (sites[0].tags.clone(), Arc::clone(&is_over));
        let writer = thread::spawn(move || {
            let (mut random, mut client) =
                (ChaCha8Rng::seed_from_u64(round), Client::new(None, TIMEOUT));
            while !goes_on.load(Relaxed) {
                let words = any_write(&mut random, &tags);
                _ = client.call_via(nodes.choose(&mut random).unwrap(), &words);
            }
        });
        Self { is_over, buyers, writer, round }
    }

    /// Checks that `seller` has each acknowledged order where it was told, and no refused one. Two sites
    /// that both sold would have told the same place twice. Returns their number, and the longest gap.
    #[track_caller]
    pub fn check(self, seller: &Rig) -> (usize, Duration) {
        self.is_over.store(true, Relaxed);
        self.writer.join().unwrap();
        let ledgers = Vec::from_iter(self.buyers.into_iter().map(|it| it.join().unwrap()));
        for (&tag, ledger) in seller.tags.iter().zip(&ledgers) {
            let list =
                seller.ask_until_served(&["LRANGE", &orders_key(tag, self.round), "0", "-1"]);
            let list =
                Vec::from_iter(list.as_array().unwrap().iter().map(|it| show(it).parse().unwrap()));
            for &(order, length) in &ledger.orders {
                assert_eq!(list.get(length as usize - 1), Some(&order), "an order is lost");
            }
            let is_refused = |order| ledger.refused.binary_search(order).is_ok();
            assert_eq!(list.iter().find(|it| is_refused(it)), None, "a refused order was taken");
        }
        let gap = ledgers.iter().map(|it| it.longest_gap).max().unwrap();
        (ledgers.iter().map(|it| it.orders.len()).sum(), gap)
    }
}

fn buy(key: &str, nodes: &[String], is_over: &AtomicBool) -> Ledger {
    let (mut ledger, mut client) = (Ledger::default(), Client::new(None, TIMEOUT));
    let mut last_sale = Instant::now();
    for (order, node) in (0..).zip(nodes.iter().cycle()).take_while(|_| !is_over.load(Relaxed)) {
        let Ok(reply) = client.call_via(node, &["RPUSH", key, &order.to_string()]) else {
            continue;
        };
        if let Some(length) = reply.as_integer() {
            ledger.orders.push((order, length));
            let gap = std::mem::replace(&mut last_sale, Instant::now()).elapsed();
            ledger.longest_gap = ledger.longest_gap.max(gap);
        } else if show(&reply).starts_with("-STANDBY") {
            ledger.refused.push(order);
        }
        thread::sleep(Duration::from_millis(2));
    }
    ledger
}

/// So many writes, which the cluster must take or find fault with.
pub fn fill(rig: &Rig, seed: u64, writes: usize) {
    let (nodes, tags) = (rig.addresses(), &rig.tags);
    let write = |thread: u64| {
        let (mut random, mut client) =
            (ChaCha8Rng::seed_from_u64(seed << 8 | thread), Client::new(None, TIMEOUT * 20));
        for _ in 0..writes / 16 {
            let reply = show(&client.call_via(&nodes[0], &any_write(&mut random, tags)).unwrap());
            assert!(!reply.starts_with("-STANDBY"), "{reply}");
        }
    };
    thread::scope(|scope| (0..16).for_each(|thread| drop(scope.spawn(move || write(thread)))));
}

/// Keys of about 1 KiB that nothing else touches.
pub fn sell_seats(rig: &Rig, name: &str, each_partition: usize) {
    for tag in &rig.tags {
        for seats in Vec::from_iter(0..each_partition).chunks(100) {
            let pair = |seat| [format!("{{{tag}}}{name}{seat}"), format!("{seat:09} ").repeat(100)];
            let words =
                Vec::from_iter(["MSET".into()].into_iter().chain(seats.iter().flat_map(pair)));
            braidstream_rig::until("the seats are sold", || show(&rig.call(&words)) == "OK");
        }
    }
}
