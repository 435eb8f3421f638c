//! `PFADD`, `PFCOUNT` and `PFMERGE`. A sketch is a string in Valkey's format, so it can move between
//! the two, and gives the same estimate on both.
//!
//! The format is a header and 16,384 registers. Dense registers take 6 bits each, lowest first.
//! Sparse ones are runs: `00nnnnnn` and `01nnnnnn nnnnnnnn` of zeros, and `1vvvvvnn` of a value.

use super::collections::VISIT_WORK;
use super::strings::string;
use crate::Event;
use crate::commands::call::{Call, Failure, Limits, Outcome};
use crate::resp::Args;
use crate::table::{Entry, UnixMillis};

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const RANK_BITS: usize = 64 - INDEX_BITS as usize;
const SEED: u64 = 0xadc8_3b19;
const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = REGISTERS * 6 / 8;
const MAX_SPARSE_BYTES: usize = 3_000;
const MAX_SPARSE_RANK: u8 = 32;

const NO_SKETCH: Failure = Failure::text("WRONGTYPE Key is not a valid HyperLogLog string value.");
const CORRUPT: Failure = Failure::text("INVALIDOBJ Corrupted HLL object detected");

/// A register's index and value.
type Register = (usize, u8);

#[derive(Clone, Copy)]
struct Stored<'a> {
    is_dense: bool,
    estimate: Option<i64>,
    body: &'a [u8],
}

impl<'a> Stored<'a> {
    fn in_entry(entry: Option<Entry<'a>>) -> Outcome<Option<Self>> {
        let Some(bytes) = string(entry)? else { return Ok(None) };
        let (header, body) = bytes.split_first_chunk::<HEADER_BYTES>().ok_or(NO_SKETCH)?;
        let is_dense = match header {
            [b'H', b'Y', b'L', b'L', 0, ..] if body.len() == DENSE_BYTES => true,
            [b'H', b'Y', b'L', b'L', 1, ..] => false,
            _ => return Err(NO_SKETCH),
        };
        // The highest bit says that the estimate is stale.
        let estimate = header.last_chunk().map(|&it| i64::from_le_bytes(it)).filter(|&it| it >= 0);
        Ok(Some(Self { is_dense, estimate, body }))
    }

    fn dense_register(self, index: usize) -> u8 {
        let (at, shift) = (index * 6 / 8, index * 6 % 8);
        let pair = [self.body[at], self.body.get(at + 1).copied().unwrap_or(0)];
        (u16::from_le_bytes(pair) >> shift) as u8 & 63
    }

    /// The registers that are not 0, in order.
    fn sparse_registers(self) -> Outcome<Vec<Register>> {
        let (mut bytes, mut index, mut found) = (self.body.iter().copied(), 0, Vec::new());
        while let Some(byte) = bytes.next().filter(|_| index <= REGISTERS) {
            let low = usize::from(byte & 63);
            index += 1 + match byte >> 6 {
                0 => low,
                1 => low << 8 | usize::from(bytes.next().ok_or(CORRUPT)?),
                _ => {
                    found.extend((index..=index + low % 4).map(|at| (at, (byte >> 2 & 31) + 1)));
                    low % 4
                }
            };
        }
        if index == REGISTERS { Ok(found) } else { Err(CORRUPT) }
    }
}

/// The union of sketches and elements.
enum Sketch {
    /// The registers that are not 0, in order.
    Sparse(Vec<Register>),
    Dense(Box<[u8; REGISTERS]>),
}

impl Sketch {
    fn raise(&mut self, others: &[Register]) {
        if matches!(self, Self::Sparse(own) if own.len() + others.len() > MAX_SPARSE_BYTES * 4) {
            self.dense();
        }
        match self {
            Self::Dense(all) => others.iter().for_each(|&(at, rank)| all[at] = all[at].max(rank)),
            Self::Sparse(own) => {
                own.extend_from_slice(others);
                own.sort_by_key(|&(at, rank)| (at, u8::MAX - rank));
                own.dedup_by_key(|it| it.0);
            }
        }
    }

    fn dense(&mut self) -> &mut [u8; REGISTERS] {
        if let Self::Sparse(own) = self {
            let own = std::mem::take(own);
            *self = Self::Dense(Box::new([0; REGISTERS]));
            self.raise(&own);
        }
        let Self::Dense(all) = self else { unreachable!("it was just converted") };
        all
    }

    fn merge(&mut self, other: Stored, limits: &mut Limits) -> Outcome {
        limits.charge(DENSE_BYTES)?;
        if !other.is_dense {
            self.raise(&other.sparse_registers()?);
            return Ok(());
        }
        // Eight registers at a time are spread from 48 bits to 64, and then compared as bytes.
        let mut ranks = [0; REGISTERS];
        for (eight, &[a, b, c, d, e, f]) in
            ranks.as_chunks_mut().0.iter_mut().zip(other.body.as_chunks().0)
        {
            let bits = u64::from_le_bytes([a, b, c, 0, d, e, f, 0]);
            let bits = bits & 0x0000_0fff_0000_0fff | (bits & 0x00ff_f000_00ff_f000) << 4;
            *eight =
                (bits & 0x003f_003f_003f_003f | (bits & 0x0fc0_0fc0_0fc0_0fc0) << 2).to_le_bytes();
        }
        self.dense().iter_mut().zip(&ranks).for_each(|(own, &other)| *own = other.max(*own));
        Ok(())
    }

    /// Ertl's improved estimator (arXiv:1702.01284, algorithm 6).
    fn estimate(&self) -> i64 {
        let mut counts = [0u32; 64];
        match self {
            Self::Dense(all) => {
                // Neighbours are often equal, and would wait for each other at one counter.
                let mut lanes = [[0u16; 64]; 8];
                for eight in all.as_chunks::<8>().0 {
                    lanes
                        .iter_mut()
                        .zip(eight)
                        .for_each(|(lane, &rank)| lane[usize::from(rank % 64)] += 1);
                }
                counts =
                    std::array::from_fn(|rank| lanes.iter().map(|it| u32::from(it[rank])).sum());
            }
            Self::Sparse(own) => {
                own.iter().for_each(|&(_, rank)| counts[usize::from(rank)] += 1);
                counts[0] = (REGISTERS - own.len()) as u32;
            }
        }
        let (m, count) = (REGISTERS as f64, |rank: usize| f64::from(counts[rank]));
        let full = m * tau((m - count(RANK_BITS + 1)) / m);
        let sum = (1..=RANK_BITS).rev().fold(full, |sum, rank| (sum + count(rank)) / 2.0);
        let alpha = 0.5 / std::f64::consts::LN_2;
        (alpha * m * m / (sum + m * sigma(count(0) / m))).round() as i64
    }

    /// It has the estimate, so that `PFCOUNT` need not write.
    fn encode(mut self) -> Vec<u8> {
        let mut out = [&b"HYLL\x01\0\0\0"[..], &self.estimate().to_le_bytes()].concat();
        if let Self::Sparse(own) = &self
            && own.iter().all(|it| it.1 <= MAX_SPARSE_RANK)
        {
            put_runs(own, &mut out);
            if out.len() <= MAX_SPARSE_BYTES {
                return out;
            }
        }
        out.resize(HEADER_BYTES + DENSE_BYTES, 0);
        out[4] = 0;
        let threes = out[HEADER_BYTES..].as_chunks_mut().0.iter_mut();
        for (three, &[a, b, c, d]) in threes.zip(self.dense().as_chunks().0) {
            *three = [a | b << 6, b >> 2 | c << 4, c >> 4 | d << 2];
        }
        out
    }
}

fn put_runs(registers: &[Register], out: &mut Vec<u8>) {
    let put_zeros = |count: usize, out: &mut Vec<u8>| match count {
        0 => {}
        1..=64 => out.push(count as u8 - 1),
        _ => out.extend((0x4000 | (count as u16 - 1)).to_be_bytes()),
    };
    let mut next = 0;
    for run in registers.chunk_by(|a, b| (a.0 + 1, a.1) == *b).flat_map(|run| run.chunks(4)) {
        let (at, rank) = run[0];
        put_zeros(at - next, out);
        out.push(0x80 | (rank - 1) << 2 | (run.len() as u8 - 1));
        next = at + run.len();
    }
    put_zeros(REGISTERS - next, out);
}

fn sigma(mut x: f64) -> f64 {
    let (mut sum, mut weight, mut before) = (x, 1.0, f64::NAN);
    while sum != before {
        x *= x;
        (before, sum, weight) = (sum, sum + x * weight, 2.0 * weight);
    }
    sum
}

fn tau(mut x: f64) -> f64 {
    let (mut sum, mut weight, mut before) = (1.0 - x, 1.0, f64::NAN);
    while sum != before && x > 0.0 {
        (x, weight) = (x.sqrt(), weight / 2.0);
        (before, sum) = (sum, sum - (1.0 - x).powi(2) * weight);
    }
    if x > 0.0 { sum / 3.0 } else { 0.0 }
}

fn register_of(element: &[u8]) -> Register {
    let hash = murmur2::murmur64a(element, SEED);
    (hash as usize % REGISTERS, (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() as u8 + 1)
}

fn union(call: &mut Call, keys: Args) -> Outcome<Sketch> {
    let mut sketch = Sketch::Sparse(Vec::new());
    for key in keys.iter() {
        if let Some(stored) = Stored::in_entry(call.txn.get(key))? {
            sketch.merge(stored, call.limits)?;
        }
    }
    Ok(sketch)
}

fn store(call: &mut Call, key: &[u8], sketch: Sketch) -> Outcome {
    let expires_at: Option<UnixMillis> = call.txn.get(key).and_then(|it| it.expires_at);
    call.txn.set(key, &sketch.encode(), expires_at)?;
    call.txn.notify(Event::PfAdd, key);
    Ok(())
}

pub fn pfadd(call: &mut Call, args: Args) -> Outcome {
    call.limits.charge(args.iter().map(|word| VISIT_WORK + word.len()).sum())?;
    let new = Vec::from_iter(args.skip(1).iter().map(register_of));
    let changes = match Stored::in_entry(call.txn.get(&args[0]))? {
        None => true,
        Some(old) if old.is_dense => new.iter().any(|&(at, rank)| rank > old.dense_register(at)),
        Some(old) => {
            call.limits.charge(old.body.len())?;
            let old = old.sparse_registers()?;
            let rank_at = |at| old.binary_search_by_key(&at, |it| it.0).map_or(0, |it| old[it].1);
            new.iter().any(|&(at, rank)| rank > rank_at(at))
        }
    };
    if changes {
        let mut sketch = union(call, args.take(1))?;
        sketch.raise(&new);
        store(call, &args[0], sketch)?;
    }
    call.reply_integer(changes)
}

pub fn pfcount(call: &mut Call, args: Args) -> Outcome {
    let known = Stored::in_entry(call.txn.get(&args[0]))?.and_then(|it| it.estimate);
    let estimate = match known.filter(|_| args.len() == 1) {
        Some(estimate) => estimate,
        None => union(call, args)?.estimate(),
    };
    call.reply_integer(estimate)
}

pub fn pfmerge(call: &mut Call, args: Args) -> Outcome {
    let sketch = union(call, args)?;
    store(call, &args[0], sketch)?;
    call.reply_ok()
}
