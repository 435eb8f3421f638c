//! A 3-wise binary fuse filter with 16-bit fingerprints.
//!
//! The `xorf` crate builds it. The probe is written out here because it is part of the format:
//! filters on disk must keep their meaning whatever a new version of that crate does.

use std::sync::Arc;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::prefetch::prefetch;
use xorf::BinaryFuse16;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const BUCKETS_PER_HASH: usize = 8;

/// What the filters of runs with this seed hold for a key.
#[inline]
pub fn key_hash(key: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(key, seed)
}

/// What they hold for one of its rows.
#[inline]
pub fn row_hash(subkey: &[u8], key_hash: u64) -> u64 {
    xxh3_64_with_seed(subkey, key_hash)
}

/// What a run's [second filter](super::deadlines) holds for a key. The first one's errors say nothing of it.
#[inline]
pub(super) fn second_hash(key_hash: u64) -> u64 {
    avalanche(!key_hash)
}

/// The default admits everything.
#[derive(Clone, Default)]
pub struct Filter {
    seed: u64,
    segment_length: u32,
    /// How many slots a hash's first one is chosen from.
    first_slots: u32,
    fingerprints: Arc<[[u8; 2]]>,
}

impl Filter {
    /// Appends nothing if no filter can be built.
    pub(super) fn put(out: &mut Vec<u8>, mut hashes: Vec<u64>) {
        if has_duplicates(&hashes) {
            hashes.sort_unstable();
            hashes.dedup();
        }
        let Ok(BinaryFuse16 { descriptor, fingerprints }) = hashes.try_into() else { return };
        put_varint(out, descriptor.seed);
        put_varint(out, descriptor.segment_length.into());
        put_varint(out, descriptor.segment_count_length.into());
        out.extend_from_slice(
            Vec::from_iter(fingerprints.iter().map(|it| it.to_le_bytes())).as_flattened(),
        );
    }

    /// Appends what it was read from.
    pub(super) fn put_again(&self, out: &mut Vec<u8>) {
        if !self.fingerprints.is_empty() {
            let numbers = [self.seed, self.segment_length.into(), self.first_slots.into()];
            numbers.into_iter().for_each(|number| put_varint(out, number));
            out.extend_from_slice(self.fingerprints.as_flattened());
        }
    }

    pub(super) fn read(mut reader: Reader) -> Result<Self, Malformed> {
        if reader.is_empty() {
            return Ok(Self::default());
        }
        Ok(Self {
            seed: reader.varint()?,
            segment_length: reader.narrow()?,
            first_slots: reader.narrow()?,
            fingerprints: reader.0.as_chunks().0.into(),
        })
    }

    #[inline]
    pub fn admits(&self, hash: u64) -> bool {
        let (slots, fingerprint) = self.probe(hash);
        let stored = slots.iter().try_fold(0, |sum, &slot| {
            Some(sum ^ u16::from_le_bytes(*self.fingerprints.get(slot as usize)?))
        });
        stored.is_none_or(|stored| stored == fingerprint)
    }

    /// Moves the hashes that it admits to the end, and returns how many others there are. It does not
    /// branch on what it loads, so those misses overlap.
    pub(super) fn sift(&self, hashes: &mut [u64]) -> usize {
        let mut others = 0;
        for at in 0..hashes.len() {
            let is_admitted = self.admits(hashes[at]);
            hashes.swap(at, others);
            others += usize::from(!is_admitted);
        }
        others
    }

    /// Starts to load what [`Self::admits`] will read.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        for slot in self.probe(hash).0 {
            prefetch(self.fingerprints.as_ptr().wrapping_add(slot as usize));
        }
    }

    /// The hash's slots, and what they must add up to.
    #[inline]
    fn probe(&self, hash: u64) -> ([u64; 3], u16) {
        let hash = avalanche(hash.wrapping_add(self.seed));
        let length = u64::from(self.segment_length);
        let first = ((u128::from(hash) * u128::from(self.first_slots)) >> 64) as u64;
        let within = |bits: u64| bits & length.wrapping_sub(1);
        let slots =
            [first, (first + length) ^ within(hash >> 18), (first + 2 * length) ^ within(hash)];
        (slots, (hash ^ hash >> 32) as u16)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.fingerprints)
    }
}

/// Sorting all the hashes would take half as long as building their filter. So only the few are
/// sorted that share their lowest bits with another.
fn has_duplicates(hashes: &[u64]) -> bool {
    let mask = (BUCKETS_PER_HASH * hashes.len()).next_power_of_two() - 1;
    let mut counts = vec![0u8; mask + 1];
    for &hash in hashes {
        counts[hash as usize & mask] = counts[hash as usize & mask].saturating_add(1);
    }
    let mut suspects = Vec::from_iter(hashes.iter().filter(|&&it| counts[it as usize & mask] > 1));
    suspects.sort_unstable();
    suspects.array_windows().any(|[a, b]| a == b)
}

/// MurmurHash3's 64-bit finalizer.
#[inline]
fn avalanche(hash: u64) -> u64 {
    let fold = |hash: u64| hash ^ hash >> 33;
    fold(fold(fold(hash).wrapping_mul(0xff51_afd7_ed55_8ccd)).wrapping_mul(0xc4ce_b9fe_1a85_ec53))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_with_the_same_hash_still_get_a_filter() {
        let mut hashes = Vec::from_iter((0..1_000).map(avalanche));
        assert!(!has_duplicates(&hashes));
        hashes.extend([hashes[7]; 300]);
        let mut bytes = Vec::new();
        Filter::put(&mut bytes, hashes.clone());
        let filter = Filter::read(Reader(&bytes)).unwrap();
        assert!(hashes.iter().all(|&hash| filter.admits(hash)));
        assert!((1_000..2_000).filter(|&it| filter.admits(avalanche(it))).count() < 3);
    }
}
