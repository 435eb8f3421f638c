//! Data of seeded shapes fills small disks, through slow reads and a returning node (rules D2 and D3).
//!
//! `FUZZ_SEED` picks another seed.

use std::collections::BTreeMap;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, within};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::limits::{MIB, TIMEOUT, check_peak_resident, limited, usage};
use crate::small_disks::on_disks_of;
use crate::writer::{Request, Writer, spread_key};

const LOT_BYTES: usize = 512 << 10;

#[test]
fn data_of_any_shape_keeps_the_bounds_and_deleting_it_makes_room() {
    let seed = std::env::var("FUZZ_SEED").map_or(0, |it| it.parse().unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let [disk, limit] = [200..320, 24..64].map(|range| rng.random_range(range) * MIB);
    let mut rig = on_disks_of(&disk.to_string(), limited(3, 4 << rng.random_range(0..4), limit));
    let mut store = Store { rng, writer: Writer::new(rig.address(0)), lots: BTreeMap::new() };

    assert!(store.churn_until(&rig, disk / 16), "a disk is full at {} bytes", store.bytes());
    rig.turn(1, Knob::ReadsStalled, 1).unwrap();
    assert!(store.churn_until(&rig, disk / 10), "a disk is full at {} bytes", store.bytes());
    rig.turn(1, Knob::ReadsStalled, 0).unwrap();
    rig.wait_until(|status| status.healthy);
    check_peak_resident(&rig);
    rig.cluster.kill(2).unwrap();
    assert!(store.churn_until(&rig, disk / 8), "a disk is full at {} bytes", store.bytes());
    rig.cluster.start(2).unwrap();
    assert!(!store.churn_until(&rig, disk), "more was taken than a disk holds");
    rig.wait_until(|status| status.nodes.len() == 3);

    let real = store.bytes();
    within(TIMEOUT, "each node counts the real size, and is within its limit", || {
        std::thread::sleep(Duration::from_millis(500));
        let sizes = Vec::from_iter(usage(&rig).iter().map(|it| (it.data_bytes, it.memory_bytes)));
        println!("{real} bytes on disks of {disk}; counted, and in memory: {sizes:?}");
        sizes.iter().all(|&(counted, memory)| counted.abs_diff(real) < real / 20 && memory < limit)
    });
    assert!(usage(&rig).iter().all(|it| it.index_bytes < real / 25), "{:?}", usage(&rig));

    while let Some(&lot) = store.lots.keys().next() {
        store.delete(lot);
    }
    within(TIMEOUT, "no data is counted", || usage(&rig).iter().all(|it| it.data_bytes == 0));
    within(TIMEOUT, "as much fits again", || {
        std::thread::sleep(Duration::from_millis(500));
        let fits = store.churn_until(&rig, real);
        println!("{} of {real} bytes fit again", store.bytes());
        fits
    });
    rig.wait_until(|status| status.healthy);
    check_peak_resident(&rig);
    rig.verify();
}

/// A lot is what one request writes: some strings, or one collection.
struct Store {
    rng: ChaCha8Rng,
    writer: Writer,
    /// Each one's size, and the request that deletes it.
    lots: BTreeMap<u64, (u64, Request)>,
}

impl Store {
    /// By the formula in `docs/operations.md`.
    fn bytes(&self) -> u64 {
        self.lots.values().map(|it| it.0).sum()
    }

    /// Returns whether the data reached this size before a write got `OOM`.
    fn churn_until(&mut self, rig: &Rig, bytes: u64) -> bool {
        while self.bytes() < bytes {
            let old = self.lots.keys().copied().choose(&mut self.rng);
            let lot = match (old, self.rng.random_range(0..6)) {
                (Some(old), 0) => {
                    self.delete(old);
                    continue;
                }
                (Some(old), 1) => old,
                _ => self.rng.random(),
            };
            if !self.write(rig, lot) {
                return false;
            }
        }
        true
    }

    /// A lot always has the same shape and names. Nothing in it can be compressed.
    fn write(&mut self, rig: &Rig, lot: u64) -> bool {
        let (mut shape, tag) = (ChaCha8Rng::seed_from_u64(lot), spread_key(rig, "lot", lot));
        let command = *["MSET", "HSET", "SADD", "ZADD"].choose(&mut shape).unwrap();
        let [key_bytes, name_bytes, value_bytes] =
            [0..13, 4..16, 0..19].map(|bits| 1_usize << shape.random_range(bits));
        let new_key = |rng: &mut _| [tag.as_bytes(), &noise(rng, 8 + key_bytes)].concat();
        let mut keys = Vec::from_iter((command != "MSET").then(|| new_key(&mut shape)));
        let mut bytes = keys.iter().map(|key| key.len() + 50).sum::<usize>();
        let mut words = [&[command.into()], &keys[..]].concat();
        while bytes < LOT_BYTES && words.len() < 2_000 {
            let name =
                if command == "MSET" { new_key(&mut shape) } else { noise(&mut shape, name_bytes) };
            keys.extend((command == "MSET").then(|| name.clone()));
            let (size, element) = match command {
                "MSET" => {
                    (name.len() + value_bytes + 50, vec![name, noise(&mut self.rng, value_bytes)])
                }
                "HSET" => {
                    (name.len() + value_bytes + 6, vec![name, noise(&mut self.rng, value_bytes)])
                }
                "SADD" => (name.len() + 6, vec![name]),
                // It has a row by name and a row by score.
                _ => (2 * (name.len() + 8 + 6), vec![b"0".into(), name]),
            };
            bytes += size;
            words.extend(element);
        }
        let is_taken = self.writer.send(&[Request::new(&tag, &words)]) == 0;
        if is_taken {
            keys.insert(0, b"DEL".into());
            self.lots.insert(lot, (bytes as u64, Request::new(&tag, &keys)));
        }
        is_taken
    }

    fn delete(&mut self, lot: u64) {
        let (_, deletion) = self.lots.remove(&lot).unwrap();
        assert_eq!(self.writer.send(&[deletion]), 0, "a deletion got OOM");
    }
}

fn noise(rng: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes[..]);
    bytes
}
