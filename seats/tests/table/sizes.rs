//! The same data has the same size wherever it is, and the unwritten part is what a run will take.

use braidstream_log::run::Stack;
use braidstream_node::Eviction;
use braidstream_replication::{Snapshot, State};
use braidstream_seats::table::{Kind, Table, Txn};

use crate::support::{Active, NOW, absorb_all};

/// An active that keeps everything in memory, and a replica that does not.
#[derive(Default)]
struct Pair {
    active: Active,
    replica: Table,
    stack: Stack,
}

impl Pair {
    /// Its changes do not say how the data grows.
    fn at_version_2() -> Self {
        Self { active: Active::at_version(2), ..Self::default() }
    }

    /// Restarts the replica on runs that have no state, as those of 0.7.0, with this size on record.
    fn restart_without_state(&mut self, whole_bytes: u64) {
        self.stack = self.stack.without_state().with_whole_bytes(whole_bytes);
        self.replica.reopen(self.stack.clone());
    }

    fn assert_exact_with_no_read(&self) {
        for run in self.stack.runs() {
            assert!((0..run.block_count()).all(|block| run.cached(block).is_none()));
        }
        let sizes = |table: &Table| (table.data_bytes(), table.has_exact_size());
        assert_eq!(sizes(&self.replica), sizes(&self.active.table));
        assert_eq!(self.replica.len(), self.active.table.len());
        assert!(self.stack.with_count_of(&self.stack).is_none(), "it has asked for a count");
    }

    fn for_each(&mut self, suffix: &str, write: impl Fn(&mut Txn, &[u8])) {
        for number in 0..1_000 {
            let key = format!("seat:{number}:{suffix}");
            self.commit(|txn| write(txn, key.as_bytes()));
        }
    }

    fn commit(&mut self, write: impl Fn(&mut Txn)) {
        let change = self.active.commit(|txn| write(txn));
        self.replica.read_for_change(&change);
        self.replica.apply(self.active.seqno, &change);
    }

    fn set(&mut self, suffix: &str, length: usize) {
        self.for_each(suffix, |txn, key| txn.set(key, &vec![b'v'; length], None).unwrap());
    }

    fn add_members(&mut self, first: u8) {
        self.for_each("fans", |txn, key| {
            let added = txn.edit_collection(key, Kind::Set, |rows| {
                (first..first + 4).for_each(|member| _ = rows.put(&[member], Some(&[])));
                rows.head.len += 4;
            });
            added.unwrap();
        });
    }

    fn write(&mut self) {
        let (mut image, mut has_more) = (self.replica.sorted_run(7), true);
        let blocks = std::iter::from_fn(|| {
            let mut block = has_more.then(Vec::new)?;
            has_more = image.next_chunk(&mut block);
            Some(block)
        });
        self.stack = self.stack.with_run(blocks.collect());
        self.replica.take_stack(self.stack.clone());
    }

    fn write_and_evict(&mut self) {
        self.write();
        while self.replica.evict(Eviction::All) {}
    }

    fn recount(&mut self) {
        self.replica
            .take_stack(self.stack.with_count_of(&self.stack).expect("it has asked for one"));
        assert!(self.stack.with_count_of(&self.stack).is_none(), "it asks again for the same runs");
        assert!(self.replica.has_exact_size());
    }

    /// The replica's size as a percentage of the active's.
    fn counted_percent(&self) -> usize {
        self.replica.data_bytes() * 100 / self.active.table.data_bytes()
    }
}

#[test]
fn no_copy_reads_a_key_for_its_size() {
    let mut pair = Pair::default();
    pair.set("order", 2_000);
    pair.add_members(0);
    let steps: [fn(&mut Pair); 6] = [
        |pair| pair.set("hold", 5),
        |pair| pair.set("hold", 2_000),
        |pair| pair.set("order", 7),
        |pair| pair.for_each("fans", |txn, key| _ = txn.delete(key)),
        |pair| pair.for_each("hold", |txn, key| _ = txn.delete(key)),
        |pair| pair.set("hold", 200),
    ];
    for (number, step) in steps.into_iter().enumerate() {
        pair.write_and_evict();
        if number % 3 == 2 {
            pair.replica.reopen(pair.stack.clone());
        }
        step(&mut pair);
        pair.assert_exact_with_no_read();
    }
}

#[test]
fn a_partial_snapshot_reads_no_key_that_it_replaces() {
    let mut pair = Pair::default();
    pair.set("order", 2_000);
    pair.set("hold", 5);
    pair.add_members(0);
    pair.write_and_evict();
    let (mut behind, since) = (pair.replica.fork(), pair.active.seqno);
    pair.set("order", 7);
    pair.set("ticket", 300);
    pair.for_each("hold", |txn, key| _ = txn.delete(key));
    pair.for_each("fans", |txn, key| _ = txn.delete(key));
    let snapshot = pair.active.table.snapshot(since);
    assert_eq!(snapshot.since(), since);
    absorb_all(&mut behind, snapshot);
    pair.replica = behind;
    pair.assert_exact_with_no_read();
}

#[test]
fn at_version_2_a_replica_reads_the_keys_that_it_replaces() {
    let mut pair = Pair::at_version_2();
    pair.set("order", 2_000);
    for length in [5, 300] {
        pair.set("hold", length);
        pair.write_and_evict();
    }
    pair.for_each("hold", |txn, key| _ = txn.delete(key));
    assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
    assert!(pair.replica.has_exact_size());
}

/// It asks for no blocks beforehand.
#[test]
fn a_start_guesses_at_changes_of_version_2_and_a_count_mends_that() {
    let mut pair = Pair::at_version_2();
    pair.set("hold", 5);
    for _ in 0..4 {
        pair.set("order", 2_000);
        pair.write_and_evict();
        for number in 0..1_000 {
            let key = format!("seat:{number}:order");
            let change = pair.active.commit(|txn| _ = txn.delete(key.as_bytes()));
            pair.replica.apply(pair.active.seqno, &change);
        }
        let run = &pair.stack.runs()[0];
        assert!((0..run.block_count()).all(|block| run.cached(block).is_none()));
        assert!(pair.counted_percent() > 150 && !pair.replica.has_exact_size());
        pair.write_and_evict();
        pair.replica.reopen(pair.stack.clone());
        pair.recount();
        assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
    }
}

#[test]
fn counts_that_come_late_correct_an_error_only_once() {
    let mut pair = Pair::default();
    pair.set("order", 2_000);
    pair.write_and_evict();
    pair.restart_without_state(1_000_000);
    let mut counts = vec![pair.stack.clone()];
    for suffix in ["hold", "ticket"] {
        pair.set(suffix, 300);
        pair.write_and_evict();
        counts.push(pair.stack.clone());
    }
    pair.set("hold", 5);
    for earlier in counts {
        pair.replica.take_stack(pair.stack.with_count_of(&earlier).unwrap());
        assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
    }
}

/// 0.6.0 saved as little as 1% of the size.
#[test]
fn a_count_mends_a_size_that_was_saved_too_low() {
    let mut pair = Pair::default();
    for suffix in ["order", "ticket"] {
        pair.set(suffix, 2_000);
        pair.write_and_evict();
    }
    let [right, low] = [1, 100].map(|divisor| {
        pair.restart_without_state(pair.stack.whole_bytes() / divisor);
        pair.recount();
        pair.counted_percent()
    });
    assert_eq!([right, low], [100, 100]);
}

#[test]
fn a_count_mends_the_size_of_a_collection_in_constant_use() {
    for is_in_use in [false, true] {
        let (mut pair, mut exact) = (Pair::at_version_2(), Pair::default());
        for pair in [&mut pair, &mut exact] {
            (0..20).for_each(|step| pair.add_members(4 * step));
            pair.write_and_evict();
        }
        pair.restart_without_state(pair.stack.whole_bytes() / 2);
        for pair in [&mut pair, &mut exact].into_iter().filter(|_| is_in_use) {
            pair.add_members(100);
            pair.write();
        }
        pair.recount();
        assert_eq!(pair.replica.data_bytes(), exact.replica.data_bytes());
    }
}

#[test]
fn a_size_is_a_guess_once_an_estimate_has_been_taken_off_a_count() {
    let mut pair = Pair::at_version_2();
    pair.set("order", 2_000);
    pair.write_and_evict();
    pair.restart_without_state(pair.stack.whole_bytes());
    pair.add_members(0);
    pair.write();
    pair.recount();
    pair.for_each("fans", |txn, key| _ = txn.delete(key));
    let (counted, right) = (pair.replica.data_bytes(), pair.active.table.data_bytes());
    assert!(counted == right || !pair.replica.has_exact_size(), "{counted} for {right}");
    pair.write();
    pair.recount();
    assert_eq!(pair.replica.data_bytes(), right);
}

/// After sets were deleted that lay among large values, or among equal ones.
fn after_deleting_sets_among(mut pair: Pair, values: u32, length: usize) -> Pair {
    for number in 0..values {
        let key = format!("chart:{number}");
        pair.commit(|txn| txn.set(key.as_bytes(), &vec![b'v'; length], None).unwrap());
    }
    let sets = Vec::from_iter((0..20).map(|number| format!("fans:{number}")));
    for key in &sets {
        pair.commit(|txn| {
            let added = txn.edit_collection(key.as_bytes(), Kind::Set, |rows| {
                (0..1_000u32).for_each(|it| _ = rows.put(&it.to_le_bytes().repeat(10), Some(&[])));
                rows.head.len += 1_000;
            });
            added.unwrap();
        });
    }
    pair.write_and_evict();
    sets.iter().for_each(|key| pair.commit(|txn| _ = txn.delete(key.as_bytes())));
    pair
}

#[test]
fn deleted_collections_take_off_nothing_of_their_large_neighbours() {
    let percent = after_deleting_sets_among(Pair::at_version_2(), 50, 100_000).counted_percent();
    assert!((98..=102).contains(&percent), "{percent}%");
}

#[test]
fn deleted_collections_take_off_nothing_of_neighbours_with_equal_values() {
    after_deleting_sets_among(Pair::default(), 5_000, 1_000).assert_exact_with_no_read();
}

#[test]
fn a_count_mends_what_deleted_collections_took_off_their_neighbours() {
    let mut pair = after_deleting_sets_among(Pair::at_version_2(), 5_000, 1_000);
    pair.write_and_evict();
    pair.recount();
    assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
}

#[test]
fn small_sets_count_the_same_in_memory_and_on_disk() {
    let mut pair = Pair::default();
    pair.add_members(0);
    pair.write_and_evict();
    pair.set("hold", 5);
    pair.write_and_evict();
    assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
}

#[test]
fn the_unwritten_bytes_are_what_the_next_run_takes() {
    let steps: [fn(&mut Pair); 5] = [
        |pair| (0..3).for_each(|_| pair.set("order", 2_000)),
        |pair| pair.for_each("order", |txn, key| _ = txn.set_expiry(key, Some(NOW + 9))),
        |pair| (0..20).for_each(|step| pair.add_members(4 * step)),
        |pair| pair.add_members(100),
        |pair| pair.for_each("order", |txn, key| _ = txn.delete(key)),
    ];
    let mut pair = Pair::default();
    for step in steps {
        step(&mut pair);
        let counted = pair.replica.unwritten_bytes() as u64;
        pair.write_and_evict();
        // The rest of a run is its index and filters.
        let written = pair.stack.runs()[0].loaded_bytes();
        assert!((written / 2..written * 9 / 8).contains(&counted), "{counted} for {written}");
        assert_eq!(pair.replica.unwritten_bytes(), 0);
    }
}

#[test]
fn evicted_tombstones_are_purged_once_they_outweigh_the_data() {
    let mut pair = Pair::default();
    pair.set("order", 500);
    for wave in 0..30 {
        let suffix = format!("{wave:x<100}");
        pair.set(&suffix, 5);
        pair.for_each(&suffix, |txn, key| _ = txn.delete(key));
        pair.write_and_evict();
    }
    let merged = pair.stack.merged(0..pair.stack.runs().len()).runs()[0].stored_bytes();
    assert!(merged < 2 * pair.replica.data_bytes() as u64, "{merged}");
}
