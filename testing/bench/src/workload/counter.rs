//! INCR on one key. No number may be handed out twice, and the total must add up.

use std::sync::Mutex;

use braidstream_seats::resp::{Value, key_slot, parse_integer, write};
use foldhash::HashMap;

use super::text::{run_name, show};
use super::{Effect, Loss, Times, Verdict, Workload};
use crate::plan::Plan;

const WORDS_PER_PAGE: usize = 512;
const NUMBERS_PER_PAGE: i64 = WORDS_PER_PAGE as i64 * 64;

#[derive(Clone, Copy)]
pub(crate) enum Op {
    /// `above`: the highest number that this thread had seen when the request began.
    Increment {
        above: i64,
    },
    Get,
}

/// What one thread saw, or all of them together.
#[derive(Default)]
pub(crate) struct Totals {
    threads: usize,
    acknowledged: i64,
    unknown: i64,
    highest: i64,
    /// One bit for each number handed out.
    seen: HashMap<i64, Box<[u64; WORDS_PER_PAGE]>>,
}

impl Totals {
    fn page(&mut self, index: i64) -> &mut [u64; WORDS_PER_PAGE] {
        self.seen.entry(index).or_insert_with(|| Box::new([0; WORDS_PER_PAGE]))
    }

    fn record(&mut self, number: i64) {
        let bit = (number % NUMBERS_PER_PAGE) as usize;
        self.page(number / NUMBERS_PER_PAGE)[bit / 64] |= 1 << (bit % 64);
        self.highest = self.highest.max(number);
        self.acknowledged += 1;
    }

    fn add(&mut self, other: Self) {
        self.threads += other.threads;
        self.acknowledged += other.acknowledged;
        self.unknown += other.unknown;
        self.highest = self.highest.max(other.highest);
        for (index, theirs) in other.seen {
            self.page(index).iter_mut().zip(*theirs).for_each(|(ours, theirs)| *ours |= theirs);
        }
    }

    fn check_final(&self, value: i64) -> Verdict {
        let words = self.seen.values().flat_map(|page| page.iter());
        let repeats =
            self.acknowledged - words.map(|word| i64::from(word.count_ones())).sum::<i64>();
        let allowed = self.highest..=self.acknowledged + self.unknown;
        if repeats > 0 {
            Err(format!("lost write: the counter handed out {repeats} numbers twice"))
        } else if !allowed.contains(&value) {
            Err(format!("lost or repeated write: the counter is {value}, not in {allowed:?}"))
        } else {
            Ok(Effect::Read { keys: 1 })
        }
    }
}

pub(crate) struct Counter<'a> {
    key: Vec<u8>,
    slot: u16,
    threads: usize,
    ours: Totals,
    /// Each thread adds its totals at its end, and the last one reads the counter.
    all: &'a Mutex<Totals>,
}

impl<'a> Counter<'a> {
    pub fn new(plan: &Plan, all: &'a Mutex<Totals>) -> Self {
        let key = [b"counter:".as_slice(), &run_name(plan.seed)].concat();
        let ours = Totals { threads: 1, ..Totals::default() };
        Self { slot: key_slot(&key), key, threads: plan.threads, ours, all }
    }

    fn all(&self) -> std::sync::MutexGuard<'a, Totals> {
        self.all.lock().expect("no thread panics while it holds the totals")
    }
}

impl Workload for Counter<'_> {
    type Op = Op;

    fn next(&mut self, _now_ms: u32) -> (Op, bool) {
        (Op::Increment { above: self.ours.highest }, true)
    }

    fn read_back(&mut self, percent: u32) -> Option<Op> {
        if self.ours.threads == 0 || percent == 0 {
            return None;
        }
        let mut all = self.all();
        all.add(std::mem::take(&mut self.ours));
        (all.threads == self.threads).then_some(Op::Get)
    }

    fn slot(&self, _op: &Op) -> u16 {
        self.slot
    }

    fn is_read(op: &Op) -> bool {
        matches!(op, Op::Get)
    }

    fn encode(&mut self, op: &Op, _now_ms: u32, out: &mut Vec<u8>) -> u8 {
        let command: &[u8] = if Self::is_read(op) { b"GET" } else { b"INCR" };
        write::request(out, &[command, &self.key]);
        1
    }

    fn check<B: AsRef<[u8]>>(&mut self, op: Op, reply: &Value<B>, _times: Times) -> Verdict {
        match (op, reply) {
            (Op::Increment { above }, &Value::Integer(number)) if number > above => {
                self.ours.record(number);
                Ok(Effect::Wrote)
            }
            (Op::Increment { above }, _) => {
                self.lost(op, Loss::Unknown);
                Err(format!(
                    "lost write: INCR answered {} after it had reached {above}",
                    show(reply)
                ))
            }
            (Op::Get, Value::Null) => self.all().check_final(0),
            (Op::Get, _) => match reply.as_bytes().and_then(parse_integer) {
                Some(value) => self.all().check_final(value),
                None => Err(format!("corrupt value: the counter holds {}", show(reply))),
            },
        }
    }

    fn lost(&mut self, _op: Op, loss: Loss) {
        self.ours.unknown += i64::from(loss == Loss::Unknown);
    }
}
