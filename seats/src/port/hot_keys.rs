//! Finds a thread's most requested keys from a sample of its requests.

use std::hash::BuildHasher;
use std::time::Instant;

use braidstream_runtime::admin::HotKey;
use foldhash::HashMap;
use foldhash::fast::FixedState;

use crate::port::{Config, partition_of};
use crate::resp::key_slot;

/// About this many requests are sampled in a period, whatever the load.
const SAMPLES: u64 = 1000;
/// A key that was seen less often may have been seen by chance.
const MIN_SAMPLES: u64 = 10;
const KEYS_PER_SAMPLE: usize = 16;

/// By the hash of the whole key, since the text of a long one is cut.
pub(crate) type HotKeys = Vec<(u64, HotKey)>;

pub(crate) struct KeySampler {
    /// Requests until the next sample. The gaps are random, so as not to follow a client's pattern.
    countdown: u64,
    mean_gap: u64,
    random: fastrand::Rng,
    since: Instant,
    samples: u64,
    /// The requests that the samples stand for.
    requests: u64,
    tallies: HashMap<u64, Tally>,
}

#[derive(Default)]
struct Tally {
    samples: u64,
    requests: u64,
    /// The text and the slot, once the key has been seen often enough.
    key: Option<(String, u16)>,
}

impl KeySampler {
    pub fn new(seed: u64, now: Instant) -> Self {
        Self {
            countdown: 1,
            mean_gap: 1,
            random: fastrand::Rng::with_seed(seed),
            since: now,
            samples: 0,
            requests: 0,
            tallies: HashMap::default(),
        }
    }

    /// Counts a request. If this is true, give its keys to [`Self::sample`].
    #[inline]
    pub fn is_due(&mut self) -> bool {
        self.countdown -= 1;
        self.countdown == 0
    }

    #[cold]
    pub fn sample<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) {
        for key in keys.take(KEYS_PER_SAMPLE) {
            let tally = self.tallies.entry(FixedState::default().hash_one(key)).or_default();
            (tally.samples, tally.requests) = (tally.samples + 1, tally.requests + self.mean_gap);
            if tally.samples == MIN_SAMPLES {
                tally.key = Some((HotKey::text_of(key), key_slot(key)));
            }
        }
        (self.samples, self.requests) = (self.samples + 1, self.requests + self.mean_gap);
        // The load has risen since the last period.
        if self.samples.is_multiple_of(SAMPLES) {
            self.mean_gap *= 2;
        }
        self.draw_gap();
    }

    /// Ends the period, and returns its hot keys.
    pub fn take(&mut self, config: &Config, now: Instant) -> HotKeys {
        let seconds = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        (self.mean_gap, self.samples) = (std::mem::take(&mut self.requests) / SAMPLES + 1, 0);
        self.draw_gap();
        let hot = self.tallies.drain().filter_map(|(hash, tally)| {
            let (key, slot) = tally.key?;
            let partition = partition_of(slot, config.partitions);
            let requests_per_second = (tally.requests as f64 / seconds).round() as u64;
            Some((hash, HotKey { key, partition, node: config.node, requests_per_second }))
        });
        hot.collect()
    }

    fn draw_gap(&mut self) {
        self.countdown = self.random.u64(1..2 * self.mean_gap);
    }
}

/// Adds up what the threads have found.
pub(crate) fn merge(found: impl Iterator<Item = (u64, HotKey)>) -> Vec<HotKey> {
    let mut sums = HashMap::<u64, HotKey>::default();
    for (hash, key) in found {
        let rate = key.requests_per_second;
        sums.entry(hash).and_modify(|sum| sum.requests_per_second += rate).or_insert(key);
    }
    HotKey::hottest(sums.into_values())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_burst_takes_few_samples_and_names_only_the_keys_that_stand_out() {
        let access = Default::default();
        let config = Config {
            threads: 1,
            max_connections: 1,
            watch: Default::default(),
            listings: Default::default(),
            database: Default::default(),
            access,
            node: 0,
            partitions: 8,
            memory_limit: 0,
        };
        let start = Instant::now();
        let mut sampler = KeySampler::new(1, start);
        for (second, most_samples) in [(1, 11_000), (2, 1_100)] {
            for number in 0..1_000_000_u32 {
                let key = if number % 4 == 0 { *b"hot!" } else { (number % 9973).to_le_bytes() };
                if sampler.is_due() {
                    sampler.sample([&key[..]].into_iter());
                }
            }
            assert!(sampler.samples < most_samples, "{}", sampler.samples);
            let hot = merge(sampler.take(&config, start + Duration::from_secs(second)).into_iter());
            assert_eq!((hot.len(), hot[0].key.as_str()), (1, "hot!"), "{hot:?}");
            assert!(hot[0].requests_per_second.abs_diff(250_000) < 50_000, "{hot:?}");
        }
    }
}
