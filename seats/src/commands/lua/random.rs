//! `math.random`'s numbers. They are those of `lrand48`, so that a seed gives the same as on Valkey.

use std::cell::Cell;

const MULTIPLIER: u64 = 0x5_DEEC_E66D;
const INCREMENT: u64 = 0xB;
const SEED_SUFFIX: u64 = 0x330E;
const LARGEST: u64 = (1 << 31) - 1;

/// A seed or a bound as Valkey takes it on x86-64: the lowest 32 bits, or 0 past 64 bits.
pub(super) fn c_int(number: f64) -> i32 {
    if number.abs() < i64::MAX as f64 { number as i64 as i32 } else { 0 }
}

/// Only the lowest 48 bits matter.
#[derive(Default)]
pub(super) struct Random(pub Cell<u64>);

impl Random {
    pub fn seed(&self, seed: f64) {
        self.0.set((c_int(seed) as u64) << 16 | SEED_SUFFIX);
    }

    pub fn fraction(&self) -> f64 {
        self.0.update(|state| state.wrapping_mul(MULTIPLIER).wrapping_add(INCREMENT));
        ((self.0.get() >> 17 & LARGEST) % LARGEST) as f64 / LARGEST as f64
    }
}
