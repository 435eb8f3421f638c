//! One node's share of the two benchmark workloads, as requests to its tables.

use std::collections::VecDeque;
use std::io::Write;

use arrayvec::ArrayVec;
use braidstream_seats::table::Txn;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub const TABLES: usize = 1_536;
pub const START_MS: u64 = 1_800_000_000_000;
/// Requests per millisecond of the workload's clock.
pub const RATE: usize = 500;
const VALUE: [u8; 250] = [7; 250];
const PLAIN_KEYS: usize = 1_500_000;
/// Holds made between a hold and its confirmation or release.
const DECISION_DELAY: usize = 100_000;

#[derive(Clone, Copy)]
enum Action {
    Set,
    Hold { ttl: u64 },
    Confirm,
    Release,
}

#[derive(Clone)]
pub struct Request {
    pub table: usize,
    pub keys: ArrayVec<ArrayVec<u8, 28>, 4>,
    value_len: usize,
    action: Action,
}

impl Request {
    pub fn run(&self, txn: &mut Txn) {
        let value = &VALUE[..self.value_len];
        for key in &self.keys {
            match self.action {
                Action::Set => txn.set(key, value, None).unwrap(),
                Action::Hold { ttl } if txn.get(key).is_none() => {
                    txn.set(key, value, Some(txn.time().start() + ttl)).unwrap();
                }
                Action::Confirm if txn.get(key).is_some() => txn.set(key, value, None).unwrap(),
                Action::Release => _ = txn.delete(key),
                Action::Hold { .. } | Action::Confirm => {}
            }
        }
    }
}

/// Close to Zipf with exponent 1.
fn skewed(rng: &mut SmallRng, count: usize) -> usize {
    (count as f64 + 1.0).powf(rng.random()) as usize - 1
}

fn key(text: std::fmt::Arguments) -> ArrayVec<u8, 28> {
    let mut key = ArrayVec::new();
    key.write_fmt(text).unwrap();
    key
}

pub fn set(number: usize, value_len: usize, ttl: Option<u64>) -> Request {
    let keys = [key(format_args!("key:{number:012}"))].into_iter().collect();
    let action = ttl.map_or(Action::Set, |ttl| Action::Hold { ttl });
    Request { table: number % TABLES, keys, value_len, action }
}

pub fn plain() -> impl Iterator<Item = Request> {
    let mut rng = SmallRng::seed_from_u64(1);
    std::iter::repeat_with(move || set(skewed(&mut rng, PLAIN_KEYS), 100, None))
}

pub fn on_sale() -> impl Iterator<Item = Request> {
    let mut rng = SmallRng::seed_from_u64(1);
    let (mut undecided, mut seat) = (VecDeque::new(), 0);
    std::iter::repeat_with(move || {
        if undecided.len() > DECISION_DELAY {
            return undecided.pop_front().unwrap();
        }
        let (event, section) = (skewed(&mut rng, 100), skewed(&mut rng, 200));
        let seats = if rng.random() { 1 } else { rng.random_range(2..=4) };
        seat += seats;
        let hold = Request {
            table: (event * 200 + section) * 769 % TABLES,
            keys: (seat - seats..seat)
                .map(|n| key(format_args!("s:{{{event}:{section}}}:{n}")))
                .collect(),
            value_len: rng.random_range(50..=250),
            action: Action::Hold { ttl: rng.random_range(5_000..10_000) },
        };
        match rng.random_range(0..4) {
            0 | 1 => undecided.push_back(Request { action: Action::Confirm, ..hold.clone() }),
            2 => undecided.push_back(Request { action: Action::Release, ..hold.clone() }),
            _ => {}
        }
        hold
    })
}
