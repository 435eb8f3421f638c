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

    /// Restarts the replica on several runs whose state is lost, with this size on record.
    fn restart_without_state(&mut self, whole_bytes: u64) {
        let blocks = self.image();
        let state = |block: &[u8]| block.starts_with(b"BSR\x08");
        assert!(blocks.iter().any(|it| state(it)));
        let spoilt = blocks.into_iter().map(|mut block| {
            if state(&block) {
                block[5..].fill(0xff);
            }
            block
        });
        self.stack = self.stack.with_run(spoilt.collect()).with_whole_bytes(whole_bytes);
        self.replica.reopen(self.stack.clone());
    }

    fn assert_exact_with_no_read(&self) {
        for run in self.stack.runs() {
            assert!((0..run.block_count()).all(|block| run.cached(block).is_none()));
        }
        let sizes = |table: &Table| (table.data_bytes(), table.has_exact_size());
        assert_eq!(sizes(&self.replica), sizes(&self.active.table));
        assert_eq!(self.replica.len(), self.active.table.len());
        assert!(!self.stack.runs()[0].wants_census(), "it has asked for a census");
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

    fn image(&mut self) -> Vec<Vec<u8>> {
        let (mut image, mut has_more) = (self.replica.sorted_run(7), true);
        let blocks = std::iter::from_fn(|| {
            let mut block = has_more.then(Vec::new)?;
            has_more = image.next_chunk(&mut block);
            Some(block)
        });
        blocks.collect()
    }

    fn write(&mut self) {
        let blocks = self.image();
        self.stack = self.stack.with_run(blocks);
        self.replica.take_stack(self.stack.clone());
    }

    fn write_and_evict(&mut self) {
        self.write();
        while self.replica.evict(Eviction::All) {}
    }

    /// Merges all but so many of the newest runs.
    fn merge_from(&mut self, first: usize) {
        self.stack = self.stack.merged(first..self.stack.runs().len());
        self.replica.take_stack(self.stack.clone());
    }

    fn recount(&mut self) {
        assert!(self.stack.runs()[0].wants_census() && !self.replica.has_exact_size());
        self.merge_from(0);
        assert!(!self.stack.runs()[0].wants_census(), "it asks again for the same runs");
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
fn changes_of_version_2_leave_a_guess_and_a_count_mends_that() {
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
    for suffix in ["hold", "ticket"] {
        pair.set(suffix, 300);
        pair.write_and_evict();
    }
    pair.set("hold", 5);
    for newer in [2, 2, 1, 0] {
        pair.merge_from(newer);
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
        pair.set("hold", 5);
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
            pair.set("hold", 5);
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

/// A census once gave up on runs with blocks of megabytes.
#[test]
fn a_count_mends_a_size_beside_large_values() {
    let mut pair = after_deleting_sets_among(Pair::at_version_2(), 2, 5 << 20);
    pair.write_and_evict();
    pair.recount();
    assert_eq!(pair.replica.data_bytes(), pair.active.table.data_bytes());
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
fn a_size_that_memory_has_estimated_is_counted_once_it_is_on_disk() {
    let (mut pair, mut exact) = (Pair::at_version_2(), Pair::default());
    for pair in [&mut pair, &mut exact] {
        pair.set("hold", 5);
        pair.write();
        pair.add_members(0);
        pair.write_and_evict();
    }
    pair.recount();
    assert_eq!(pair.replica.data_bytes(), exact.replica.data_bytes());
}

/// 0.8.0 wrote 0 after a size that it took for exact.
#[test]
fn a_size_that_0_8_0_recorded_is_counted_again() {
    let mut pair = Pair::default();
    pair.set("order", 2_000);
    pair.write_and_evict();
    pair.set("hold", 5);
    let mut blocks = pair.image();
    let state = blocks.iter_mut().find(|it| it.starts_with(b"BSR\x08\x00\x01")).unwrap();
    let end = 7 + usize::from(state[6]);
    (state[end - 2], state[end - 1]) = (0, 0);
    pair.stack = pair.stack.with_run(blocks);
    pair.replica.reopen(pair.stack.clone());
    assert!(pair.counted_percent() < 10);
    pair.recount();
    pair.replica.reopen(pair.stack.clone());
    pair.assert_exact_with_no_read();
}

/// Both copies have rows of seats on disk. Each has a large field that stays, and holds of many sizes.
fn with_held_fields(version: u32) -> Pair {
    let mut pair = Pair { active: Active::at_version(version), ..Pair::default() };
    pair.for_each("row", |txn, key| {
        let fields =
            [(&b"map"[..], &[7; 3_000][..]), (b"a", b"ada"), (b"b", &[7; 200]), (b"c", b"")];
        txn.hash_set(key, fields).unwrap();
        txn.set_field_deadlines(key, fields[1..].iter().map(|it| (it.0, Some(NOW + 9)))).unwrap();
    });
    pair.for_each("row", |txn, key| _ = txn.hash_set(key, [(&b"c"[..], &[7; 900][..])]));
    pair.write_and_evict();
    pair.active.table.reopen(pair.stack.clone());
    pair.for_each("row", |txn, key| {
        txn.set_field_deadlines(key, [(&b"b"[..], Some(NOW + 20))].into_iter()).unwrap();
    });
    pair
}

impl Pair {
    /// Returns what should be left.
    fn expire_fields(&mut self) -> usize {
        let (Active { table, scratch, seqno }, mut more) = (&mut self.active, true);
        while more {
            let step = table.expire_due(NOW + 1_000, 256, scratch);
            more = step.more;
            if !step.change.is_empty() {
                *seqno += 1;
                [&mut *table, &mut self.replica]
                    .into_iter()
                    .for_each(|it| it.apply(*seqno, step.change));
            }
        }
        let mut unheld = Self::default();
        unheld.for_each("row", |txn, key| _ = txn.hash_set(key, [(&b"map"[..], &[7; 3_000][..])]));
        unheld.replica.data_bytes()
    }
}

#[test]
fn fields_that_expire_on_disk_take_off_their_own_size() {
    let mut pair = with_held_fields(4);
    let right = pair.expire_fields();
    for table in [&pair.active.table, &pair.replica] {
        assert_eq!((table.data_bytes(), table.has_exact_size()), (right, true));
    }
}

#[test]
fn fields_of_0_8_0_leave_one_guess_and_later_edits_none() {
    let mut pair = with_held_fields(3);
    let right = pair.expire_fields();
    pair.write_and_evict();
    pair.recount();
    assert_eq!(pair.replica.data_bytes(), right);
    pair.for_each("row", |txn, key| _ = txn.hash_set(key, [(&b"map"[..], &[7; 2_000][..])]));
    pair.for_each("row", |txn, key| _ = txn.set_expiry(key, Some(NOW + 9_000)));
    let sizes = (pair.replica.data_bytes(), pair.replica.has_exact_size());
    assert_eq!(sizes, (right - 1_000_000, true));
}

/// Such a snapshot does not say how many keys result. One whose block cannot be read seems new.
#[test]
fn keys_that_a_snapshot_of_version_2_counted_twice_are_counted_again() {
    let mut pair = Pair::at_version_2();
    pair.set("order", 20);
    pair.write_and_evict();
    let (mut behind, since) = (pair.replica.fork(), pair.active.seqno);
    pair.set("order", 7);
    behind.reads().unwrap().defer();
    absorb_all(&mut behind, pair.active.table.snapshot(since));
    behind.reads().unwrap().resume();
    pair.replica = behind;
    assert_eq!(pair.replica.len(), 2_000);
    pair.write();
    pair.recount();
    assert_eq!(pair.replica.len(), 1_000);
    pair.assert_exact_with_no_read();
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
