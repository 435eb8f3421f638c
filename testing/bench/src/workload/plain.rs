//! SET on Zipf-distributed keys. Each value names its version, so the read-back can tell whether
//! an acknowledged write should have replaced it.

use braidstream_seats::resp::{Value, key_slot, write};
use foldhash::HashSet;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;

use super::text::{mix, parse_digits, put_digits, put_noise, run_name, show};
use super::{Effect, Loss, Times, Verdict, Workload, is_sampled, zipf_weight};
use crate::options::WorkloadName;
use crate::plan::Plan;

const KEYS: usize = 4_000_000;
const VALUE_BYTES: usize = 100;
const LARGE_VALUE_BYTES: usize = 256 << 10;
const LARGE_ONE_IN: u64 = 1_000;
const VERSION_DIGITS: usize = 7;

#[derive(Clone, Copy)]
pub(crate) enum Op {
    /// `supersedes`: every version up to this one had ended before this write began.
    Set {
        key: u32,
        version: u32,
        supersedes: u32,
    },
    Get {
        key: u32,
    },
}

/// The writes to one key, numbered from 1; version 0 is the missing key.
///
/// Writes that overlap may be applied in any order, and a hot key always has some in flight. To
/// know which have ended without listing them, those in flight are counted in two generations.
#[derive(Clone, Copy, Default)]
struct Versions {
    newest: u32,
    /// Every version up to this one has ended.
    ended: u32,
    /// The older generation is the versions after `ended`, up to this one.
    boundary: u32,
    older_open: u32,
    newer_open: u32,
    /// An acknowledged write has replaced every version below this one.
    floor: u32,
}

impl Versions {
    fn begin(&mut self) -> u32 {
        self.newest += 1;
        self.newer_open += 1;
        self.advance();
        self.newest
    }

    fn end(&mut self, version: u32) {
        *if version <= self.boundary { &mut self.older_open } else { &mut self.newer_open } -= 1;
        self.advance();
    }

    fn advance(&mut self) {
        if self.older_open == 0 {
            self.ended = if self.newer_open == 0 { self.newest } else { self.boundary };
            self.boundary = self.newest;
            self.older_open = std::mem::take(&mut self.newer_open);
        }
    }
}

pub(crate) struct Plain {
    run: [u8; 6],
    /// Differs by seed and thread.
    salt: u64,
    thread: usize,
    threads: usize,
    has_large_values: bool,
    rng: SmallRng,
    popularity: WeightedAliasIndex<f64>,
    weight: f64,
    /// This thread's key `k` has the rank `k * threads + thread`.
    keys: Vec<Versions>,
    /// Writes with an unknown outcome, which may be applied after any other.
    unknown: HashSet<(u32, u32)>,
    read_back_from: u32,
    value: Vec<u8>,
}

impl Plain {
    pub fn new(plan: &Plan, thread: usize) -> Self {
        let weights: Vec<_> = (thread..KEYS).step_by(plan.threads).map(zipf_weight).collect();
        let salt = mix(mix(plan.seed) ^ thread as u64);
        let mut keys = vec![Versions::default(); weights.len()];
        // Touches the pages now: first touches during the load would show as latency.
        std::hint::black_box(&mut keys).fill(Versions::default());
        Self {
            run: run_name(plan.seed),
            salt,
            thread,
            threads: plan.threads,
            has_large_values: plan.options.workload == WorkloadName::LargeValues,
            rng: SmallRng::seed_from_u64(salt),
            weight: weights.iter().sum(),
            popularity: WeightedAliasIndex::new(weights).expect("the weights are positive"),
            keys,
            unknown: HashSet::default(),
            read_back_from: 0,
            value: vec![0; LARGE_VALUE_BYTES],
        }
    }

    fn name(&self, key: u32) -> [u8; 16] {
        let mut name = *b"key:rrrrrr:kkkkk";
        name[4..10].copy_from_slice(&self.run);
        put_digits(&mut name[11..], (key as usize * self.threads + self.thread) as u64);
        name
    }

    fn value(&mut self, key: u32, version: u32) -> &[u8] {
        let id = mix(self.salt ^ (u64::from(key) << 32 | u64::from(version)));
        let is_large = self.has_large_values && id.is_multiple_of(LARGE_ONE_IN);
        let value = &mut self.value[..if is_large { LARGE_VALUE_BYTES } else { VALUE_BYTES }];
        let (digits, noise) = value.split_at_mut(VERSION_DIGITS);
        put_digits(digits, version.into());
        put_noise(noise, id);
        value
    }

    /// The version that a reply to GET shows, if it is one that was written.
    fn version_in<B: AsRef<[u8]>>(&mut self, key: u32, reply: &Value<B>) -> Option<u32> {
        if matches!(reply, Value::Null) {
            return Some(0);
        }
        let value = reply.as_bytes()?;
        let version = parse_digits(value.get(..VERSION_DIGITS)?)?;
        (version <= self.keys[key as usize].newest && value == self.value(key, version))
            .then_some(version)
    }

    fn check_read<B: AsRef<[u8]>>(&mut self, key: u32, reply: &Value<B>) -> Verdict {
        let floor = self.keys[key as usize].floor;
        let problem = match self.version_in(key, reply) {
            Some(version) if version >= floor || self.unknown.contains(&(key, version)) => {
                return Ok(Effect::Read { keys: 1 });
            }
            Some(_) => format!("lost write: version {floor} or later was acknowledged"),
            None => "corrupt value: this was never written".into(),
        };
        Err(format!("{problem}, but {} holds {}", self.name(key).escape_ascii(), show(reply)))
    }
}

impl Workload for Plain {
    type Op = Op;

    fn weight(&self) -> f64 {
        self.weight
    }

    fn next(&mut self, _now_ms: u32) -> (Op, bool) {
        let key = self.rng.sample(&self.popularity);
        let versions = &mut self.keys[key];
        let supersedes = versions.ended;
        (Op::Set { key: key as u32, version: versions.begin(), supersedes }, true)
    }

    fn read_back(&mut self, percent: u32) -> Option<Op> {
        let key = (self.read_back_from..self.keys.len() as u32)
            .find(|&key| self.keys[key as usize].newest > 0 && is_sampled(key, percent));
        self.read_back_from = key.map_or(u32::MAX, |key| key + 1);
        key.map(|key| Op::Get { key })
    }

    fn slot(&self, &(Op::Set { key, .. } | Op::Get { key }): &Op) -> u16 {
        key_slot(&self.name(key))
    }

    fn is_read(op: &Op) -> bool {
        matches!(op, Op::Get { .. })
    }

    fn encode(&mut self, op: &Op, _now_ms: u32, out: &mut Vec<u8>) -> u8 {
        match *op {
            Op::Set { key, version, .. } => {
                write::request(
                    out,
                    &[b"SET".as_slice(), &self.name(key), self.value(key, version)],
                );
            }
            Op::Get { key } => write::request(out, &[b"GET".as_slice(), &self.name(key)]),
        }
        1
    }

    fn check<B: AsRef<[u8]>>(&mut self, op: Op, reply: &Value<B>, _times: Times) -> Verdict {
        match op {
            Op::Set { key, version, supersedes } if reply.as_bytes() == Some(b"OK") => {
                let versions = &mut self.keys[key as usize];
                versions.end(version);
                versions.floor = versions.floor.max(supersedes + 1);
                Ok(Effect::Wrote)
            }
            Op::Set { key, .. } => {
                self.lost(op, Loss::Unknown);
                Err(format!("SET {} answered {}", self.name(key).escape_ascii(), show(reply)))
            }
            Op::Get { key } => self.check_read(key, reply),
        }
    }

    fn lost(&mut self, op: Op, loss: Loss) {
        if let Op::Set { key, version, .. } = op {
            self.keys[key as usize].end(version);
            if loss == Loss::Unknown {
                self.unknown.insert((key, version));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ended_never_passes_an_open_write_and_keeps_up_with_a_hot_key() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut versions, mut open) = (Versions::default(), Vec::new());
        for _ in 0..10_000 {
            open.push(versions.begin());
            if open.len() == 8 {
                versions.end(open.remove(rng.random_range(0..4)));
            }
            assert!(versions.ended < open[0]);
            assert!(versions.newest - versions.ended < 100);
        }
        open.into_iter().for_each(|version| versions.end(version));
        assert_eq!(versions.ended, 10_000);
    }
}
