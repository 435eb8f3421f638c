//! What is left in memory of an evicted hold, so that its buyer can confirm or release it with no read.
//!
//! `SET IFEQ` and `DELIFEQ` bring the value that they expect. So a keyed hash of the key, the value and
//! the deadline can stand in for the item, at about an eighth of its memory (`journal/fingerprints.md`).
//! Only a match is believed. Any other request goes to the runs, so a fingerprint may be lost at any time.
//!
//! A fingerprint counts only while memory lacks its key, and goes whenever an item with its hash does.
//! So it never outlives the version that it was taken of (rule D7).

use std::cell::Cell;
use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::LazyLock;

use siphasher::sip128::{Hasher128, SipHasher13};

use crate::table::hasher::{HASH_BITS, Key};
use crate::table::raw::prefetch;
use crate::table::{Entry, Record, UnixMillis, Value};

/// Hashing a longer value would slow eviction down.
const MAX_FINGERPRINTED_BYTES: usize = 1 << 10;
/// A table takes fingerprints only if a request has compared a value within this time.
const WANTED_FOR_MS: UnixMillis = 60_000;
/// Ages are counted in these. One that has wrapped round only stays for longer.
const PERIOD_MS: UnixMillis = 8_000;
/// Each part grows by itself, so that no step moves much. The bits that choose a page choose it too.
const PART_BITS: u32 = 6;
const PARTS: usize = 1 << PART_BITS;
const PARTS_PER_STEP: usize = 8;
/// A step of shedding takes this fraction off a part's range of ages.
const AGE_PER_SHEDDING: u8 = 8;

/// A table stops expecting more once it has forgotten so many items meanwhile.
const MAX_FORGOTTEN: usize = 1 << 20;

/// Clients cannot know it, so a wrong value matches with a chance of one in 2^88.
static SECRET: LazyLock<SipHasher13> = LazyLock::new(|| {
    let random = RandomState::new();
    SipHasher13::new_with_keys(random.hash_one(0), random.hash_one(1))
});

type Digest = [u8; 11];

#[derive(Clone, Copy)]
struct Fingerprint {
    /// The bits of the key's hash that did not choose the part, at the top.
    order: u32,
    /// Only its low bits. The digest has all, so a wrong guess at the others is no match.
    deadline: u32,
    period: u8,
    digest: Digest,
}

const EMPTY: Fingerprint = Fingerprint { order: u32::MAX, deadline: 0, period: 0, digest: [0; _] };

impl Fingerprint {
    #[inline]
    fn is_empty(&self) -> bool {
        self.order == EMPTY.order
    }
}

#[inline]
fn digest(key: &[u8], value: &[u8], deadline: UnixMillis) -> Digest {
    let mut hasher = *SECRET;
    hasher.write_u64(deadline);
    hasher.write_usize(key.len());
    hasher.write(key);
    hasher.write(value);
    *hasher.finish128().as_bytes().first_chunk().expect("it is longer")
}

/// The value and deadline of a key that can have a fingerprint.
#[inline]
pub fn fingerprinted(record: Record<'_>) -> Option<(&[u8], UnixMillis)> {
    let Entry { value: Value::String(value), expires_at } = record.entry? else { return None };
    (value.len() <= MAX_FINGERPRINTED_BYTES).then_some((value, expires_at?))
}

/// A hash's part, and its order there.
#[inline]
fn split(hash: u32) -> (usize, u32) {
    (hash as usize % PARTS, hash >> PART_BITS << (32 - HASH_BITS + PART_BITS))
}

#[derive(Default)]
pub struct Fingerprints {
    /// `None` while there are none.
    parts: Option<Box<[Part; PARTS]>>,
    bytes: usize,
    /// A request has compared a value since `now`.
    was_wanted: Cell<bool>,
    wanted_until: UnixMillis,
    now: UnixMillis,
    next_to_shed: usize,
    /// Comparisons with keys that memory knew nothing of.
    misses: Cell<u32>,
    /// While more are being [taken from the runs](super::warming): the hashes whose versions there may
    /// be out of date.
    forgotten: Option<Vec<u32>>,
}

/// A fork has none, since copying them would take long.
impl Clone for Fingerprints {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Fingerprints {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn now(&self) -> UnixMillis {
        self.now
    }

    pub fn take_misses(&mut self) -> u32 {
        self.misses.take()
    }

    /// Others will be taken of the runs as they are now.
    pub fn expect_more(&mut self) {
        self.forgotten = Some(Vec::new());
    }

    pub fn is_expecting_more(&self) -> bool {
        self.forgotten.is_some()
    }

    /// Its own are newer than those, and so take their places.
    pub fn add_expected(&mut self, mut taken: Self) {
        let Some(forgotten) = self.forgotten.take() else { return };
        forgotten.into_iter().for_each(|hash| taken.remove(hash));
        for (number, part) in self.parts.iter().flat_map(|parts| parts.iter().enumerate()) {
            part.slots.iter().filter(|it| !it.is_empty()).for_each(|&it| taken.insert(number, it));
        }
        (self.parts, self.bytes) = (taken.parts, taken.bytes);
    }

    #[inline]
    pub fn advance(&mut self, now: UnixMillis) {
        self.now = now;
        if self.was_wanted.take() {
            self.wanted_until = now + WANTED_FOR_MS;
        }
    }

    #[inline]
    pub fn note_wanted(&self) {
        self.was_wanted.set(true);
    }

    /// A replica's never are, and nor are those of a cache that is only read.
    pub fn are_wanted(&self) -> bool {
        self.was_wanted.get() || self.now < self.wanted_until
    }

    #[inline]
    fn get(&self, hash: u32) -> Option<&Fingerprint> {
        let (part, order) = split(hash);
        let part = &self.parts.as_ref()?[part];
        Some(&part.slots[part.search(order).ok()?])
    }

    /// Whether some key with this hash has one.
    #[inline]
    pub fn has(&self, hash: u32) -> bool {
        self.get(hash).is_some()
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        let ((part, order), Some(parts)) = (split(hash), &self.parts) else { return };
        let home = parts[part].slots.as_ptr().wrapping_add(parts[part].home(order));
        prefetch(home);
        prefetch(home.wrapping_byte_add(64));
    }

    /// The deadline of a key that memory lacks, if it is known to have this value.
    #[inline]
    pub fn deadline_of(&self, key: Key, value: &[u8], now: UnixMillis) -> Option<UnixMillis> {
        if value.len() > MAX_FINGERPRINTED_BYTES {
            return None;
        }
        let Some(found) = self.get(key.hash) else {
            self.misses.update(|count| count.saturating_add(1));
            return None;
        };
        let deadline = now.wrapping_add(found.deadline.wrapping_sub(now as u32).into());
        (digest(key.bytes, value, deadline) == found.digest).then_some(deadline)
    }

    /// For a string that has just left memory.
    #[inline]
    pub fn add(&mut self, key: Key, value: &[u8], deadline: UnixMillis) {
        let ((part, order), period) = (split(key.hash), self.period());
        let digest = digest(key.bytes, value, deadline);
        self.insert(part, Fingerprint { order, deadline: deadline as u32, period, digest });
    }

    #[inline]
    fn insert(&mut self, part: usize, new: Fingerprint) {
        if self.parts.is_none() {
            self.parts = Some(Box::new(std::array::from_fn(|_| Part::default())));
            self.bytes = size_of::<[Part; PARTS]>();
        }
        self.edit(part, |part| part.insert(new));
    }

    #[inline]
    pub fn remove(&mut self, hash: u32) {
        let (part, order) = split(hash);
        self.edit(part, |part| part.remove(order));
        if let Some(forgotten) = &mut self.forgotten {
            forgotten.push(hash);
            self.forgotten.take_if(|it| it.len() >= MAX_FORGOTTEN);
        }
    }

    /// Drops a few of the oldest. Returns whether any are left.
    pub fn shed(&mut self) -> bool {
        let now = self.period();
        for _ in 0..PARTS_PER_STEP {
            self.next_to_shed = (self.next_to_shed + 1) % PARTS;
            self.edit(self.next_to_shed, |part| part.shed(now));
        }
        self.parts.is_some()
    }

    pub fn clear(&mut self) {
        (self.parts, self.bytes, self.forgotten) = (None, 0, None);
    }

    fn period(&self) -> u8 {
        (self.now / PERIOD_MS) as u8
    }

    #[inline]
    fn edit(&mut self, part: usize, edit: impl FnOnce(&mut Part)) {
        let Some(parts) = &mut self.parts else { return };
        let before = parts[part].memory_bytes();
        edit(&mut parts[part]);
        self.bytes = self.bytes - before + parts[part].memory_bytes();
        if self.bytes == size_of::<[Part; PARTS]>() {
            (self.parts, self.bytes) = (None, 0);
        }
    }
}

/// An ordered hash table: each fingerprint lies at its home or as soon after it as their order allows.
/// So a search for an absent one ends early, even when few slots are empty.
#[derive(Default)]
struct Part {
    slots: Vec<Fingerprint>,
    /// How many of the first slots are homes.
    homes: u32,
    len: u32,
}

impl Part {
    #[inline]
    fn memory_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<Fingerprint>()
    }

    #[inline]
    fn home(&self, order: u32) -> usize {
        ((u64::from(order) * u64::from(self.homes)) >> 32) as usize
    }

    /// Where it is, or else where it belongs.
    #[inline]
    fn search(&self, order: u32) -> Result<usize, usize> {
        let home = self.home(order);
        let at = home + self.slots[home..].iter().take_while(|it| it.order < order).count();
        if self.slots.get(at).is_some_and(|it| it.order == order) { Ok(at) } else { Err(at) }
    }

    #[inline]
    fn insert(&mut self, new: Fingerprint) {
        if 8 * (self.len + 1) > 7 * self.homes {
            self.rebuild(1, |_| true);
        }
        let at = self.search(new.order).unwrap_or_else(|at| {
            let end = at + self.slots[at..].iter().take_while(|it| !it.is_empty()).count();
            self.reach(end);
            self.slots.copy_within(at..end, at + 1);
            self.len += 1;
            at
        });
        self.slots[at] = new;
    }

    #[inline]
    fn remove(&mut self, order: u32) {
        let Ok(at) = self.search(order) else { return };
        let is_displaced =
            |&(it, place): &(&Fingerprint, usize)| !it.is_empty() && self.home(it.order) < place;
        let last = at + self.slots[at + 1..].iter().zip(at + 1..).take_while(is_displaced).count();
        self.slots.copy_within(at + 1..last + 1, at);
        self.slots[last] = EMPTY;
        self.len -= 1;
        if 2 * self.len < self.homes {
            self.rebuild(0, |_| true);
        }
    }

    fn shed(&mut self, now: u8) {
        let age = |it: &Fingerprint| now.wrapping_sub(it.period);
        let oldest = self.slots.iter().filter(|it| !it.is_empty()).map(age).max().unwrap_or(0);
        self.rebuild(0, |it| age(it) < oldest - oldest / AGE_PER_SHEDDING);
    }

    /// Makes sure that there is a slot at this place, which may lie past the last home.
    #[inline]
    fn reach(&mut self, place: usize) {
        if place == self.slots.len() {
            self.slots.reserve_exact(if place < self.slots.capacity() { 0 } else { 4 });
            self.slots.push(EMPTY);
        }
    }

    /// Leaves two thirds of the homes in use, once so many have been added.
    #[cold]
    fn rebuild(&mut self, added: u32, is_kept: impl Fn(&Fingerprint) -> bool) {
        let old = std::mem::take(&mut self.slots);
        let kept = old.iter().filter(|it| !it.is_empty() && is_kept(it));
        self.len = kept.clone().count() as u32;
        self.homes = (3 * (self.len + added)).div_ceil(2);
        self.slots = vec![EMPTY; self.homes as usize];
        let mut next = 0;
        for &fingerprint in kept {
            let at = self.home(fingerprint.order).max(next);
            self.reach(at);
            (self.slots[at], next) = (fingerprint, at + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const NOW: UnixMillis = 1_800_000_000_000;

    fn key(hash: u32) -> Key<'static> {
        Key { bytes: b"seat", hash }
    }

    #[test]
    fn only_the_same_key_value_and_deadline_match() {
        let mut prints = Fingerprints::default();
        prints.add(key(7), b"ada", NOW + 5);
        assert_eq!(prints.deadline_of(key(7), b"ada", NOW), Some(NOW + 5));
        assert_eq!(prints.deadline_of(key(7), b"bob", NOW), None);
        assert_eq!(prints.deadline_of(Key { bytes: b"seats", hash: 7 }, b"ada", NOW), None);
        assert_eq!(prints.deadline_of(Key { bytes: b"seata", hash: 7 }, b"da", NOW), None);
        for other_time in [NOW + 6, NOW - (1 << 32)] {
            assert_eq!(prints.deadline_of(key(7), b"ada", other_time), None);
        }
    }

    #[test]
    fn they_are_a_map_that_grows_and_then_gives_all_its_memory_back() {
        let (mut prints, mut model) = (Fingerprints::default(), HashMap::new());
        let mut random = SmallRng::seed_from_u64(1);
        // A third lie at either end of one part.
        let hashes = Vec::from_iter((0..6_000).map(|it| match it % 6 {
            0 => (it / 6) << PART_BITS,
            1 => (1 << HASH_BITS) - ((1 + it / 6) << PART_BITS),
            _ => random.random_range(0..1 << HASH_BITS),
        }));
        for step in 0..60_000 {
            let hash = hashes[random.random_range(0..hashes.len())];
            let found = prints.deadline_of(key(hash), b"ada", NOW);
            let expected = if random.random_range(0..60_000) > step {
                prints.add(key(hash), b"ada", NOW + step);
                model.insert(hash, NOW + step)
            } else {
                prints.remove(hash);
                model.remove(&hash)
            };
            assert_eq!(found, expected);
        }
        assert!(prints.memory_bytes() > 20 * model.len() && model.len() > 100);
        model.keys().for_each(|&hash| prints.remove(hash));
        assert_eq!(prints.memory_bytes(), 0);
    }

    #[test]
    fn the_oldest_are_shed_first() {
        let (mut prints, hash) = (Fingerprints::default(), |it: u32| it * 26_501);
        for number in 0..20_000 {
            prints.advance(NOW + 20 * UnixMillis::from(number));
            prints.add(key(hash(number)), b"ada", NOW);
        }
        assert!(prints.memory_bytes() < 32 * 20_000);
        while prints.memory_bytes() > 30 * 10_000 {
            assert!(prints.shed());
        }
        assert!(!(0..8_000).any(|it| prints.has(hash(it))));
        assert!((13_000..20_000).all(|it| prints.has(hash(it))));
        while prints.shed() {}
        assert_eq!(prints.memory_bytes(), 0);
    }
}
