//! The search for overdue keys among runs: it deletes no live key, leaves no dead one, and reads little.

use std::collections::BTreeSet;
use std::ops::Range;

use braidstream_log::run::{Block, Stack};
use braidstream_node::Reads;
use braidstream_replication::codec::put_varint;
use braidstream_replication::{Snapshot, State};
use braidstream_seats::table::{Table, UnixMillis, decode_change};

use crate::runs::evict_all;
use crate::support::{Active, NOW};

const DUE: UnixMillis = NOW + 5_000;
const LATER: UnixMillis = DUE + 1_000;

/// An active whose runs are not checked, so that they can be large.
struct Store {
    active: Active,
    stack: Stack,
    blocks_read: usize,
}

fn key(seat: u32) -> [u8; 4] {
    seat.to_be_bytes()
}

fn deleted_by(change: &[u8]) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    _ = decode_change(change, |effect| keys.extend(effect.key().map(Vec::from)));
    keys
}

impl Store {
    fn new() -> Self {
        let active = Active { table: Table::with_notes(), ..Active::default() };
        Self { active, stack: Stack::default(), blocks_read: 0 }
    }

    fn with_holds_on_disk(seats: Range<u32>) -> Self {
        let mut store = Self::new();
        store.set(seats, Some(DUE));
        store.write_out();
        store
    }

    fn set(&mut self, seats: impl IntoIterator<Item = u32>, expiry: Option<UnixMillis>) {
        for some in Vec::from_iter(seats).chunks(1_000) {
            self.active.commit(|txn| {
                some.iter().for_each(|&seat| txn.set(&key(seat), b"buyer", expiry).unwrap());
            });
        }
    }

    fn checkpoint_as(&mut self, edit: impl FnOnce(Vec<Vec<u8>>) -> Vec<Vec<u8>>) {
        let (mut image, mut blocks) = (self.active.table.sorted_run(7), Vec::new());
        while image.next_chunk(blocks.push_mut(Vec::new())) {}
        self.replace_stack(self.stack.with_run(edit(blocks)));
    }

    fn write_out(&mut self) {
        self.checkpoint_as(|blocks| blocks);
        evict_all(&mut self.active.table);
    }

    fn replace_stack(&mut self, stack: Stack) {
        self.active.table.take_stack(stack.clone());
        self.stack = stack;
    }

    fn merge(&mut self, runs: Range<usize>) {
        self.replace_stack(self.stack.merged(runs));
    }

    /// Returns the change, and whether the pass goes on.
    fn step(&mut self, now: UnixMillis, budget: usize) -> (Vec<u8>, bool) {
        let Active { table, scratch, .. } = &mut self.active;
        table.reads().map(Reads::release);
        let expired = table.expire_due(now, budget, scratch);
        self.blocks_read += table.reads().map_or(0, |reads| reads.count());
        (expired.change.to_vec(), expired.more)
    }

    /// Commits the rest of a pass, and returns the keys that it has changed.
    fn sweep(&mut self, now: UnixMillis) -> BTreeSet<Vec<u8>> {
        let (mut keys, mut more) = (BTreeSet::new(), true);
        while more {
            let change;
            (change, more) = self.step(now, 256);
            if !change.is_empty() {
                self.active.seqno += 1;
                self.active.table.apply(self.active.seqno, &change);
                assert!(deleted_by(&change).into_iter().all(|key| keys.insert(key)));
            }
        }
        keys
    }

    #[track_caller]
    fn assert_expires(&mut self, now: UnixMillis, seats: impl IntoIterator<Item = u32>) {
        let (found, due) =
            (self.sweep(now), BTreeSet::from_iter(seats.into_iter().map(|it| key(it).to_vec())));
        let (wrong, left) = (found.difference(&due).count(), due.difference(&found).count());
        assert_eq!((wrong, left), (0, 0), "live keys were deleted, or dead ones stay");
    }
}

/// With so many, the newer runs' first filters admit a few holds that those runs do not have.
#[test]
fn holds_on_disk_expire_with_one_block_for_a_hundred() {
    const SEATS: u32 = 400_000;
    let mut store = Store::with_holds_on_disk(0..SEATS);
    let with_fate = |fate| (0..SEATS).filter(move |seat| seat % 8 == fate);
    for (fate, expiry) in [(0, None), (1, None), (2, Some(LATER + 5_000))] {
        store.set(with_fate(fate), expiry);
        store.write_out();
    }
    store.merge(0..2);
    store.set(with_fate(3), None);
    store.assert_expires(DUE, []);
    assert_eq!(store.blocks_read, 0);
    store.assert_expires(LATER, (4..8).flat_map(with_fate));
    // A block that a step's budget cuts short is asked for again, and found in the cache.
    assert!(store.blocks_read < SEATS as usize / 50, "{} blocks", store.blocks_read);
    let mut in_memory = Store::new();
    in_memory.set([0, 1, 3].into_iter().flat_map(with_fate), None);
    in_memory.set(with_fate(2), Some(LATER + 5_000));
    assert_eq!(store.active.table.data_bytes(), in_memory.active.table.data_bytes());
    store.assert_expires(LATER + 6_000, with_fate(2));
    in_memory.assert_expires(LATER + 6_000, with_fate(2));
    assert_eq!(store.active.table.data_bytes(), in_memory.active.table.data_bytes());
}

#[test]
fn a_hold_whose_sale_is_on_disk_too_is_not_looked_up() {
    for merged in [None, Some(0..2)] {
        let mut store = Store::with_holds_on_disk(0..100);
        for seats in [0..40, 40..80] {
            store.set(seats, None);
            store.write_out();
        }
        merged.into_iter().for_each(|runs| store.merge(runs));
        store.assert_expires(LATER, 80..100);
        assert_eq!(store.blocks_read, 1);
    }
}

#[test]
fn a_pass_that_a_merge_overtakes_deletes_no_sale() {
    let mut store = Store::with_holds_on_disk(0..3_000);
    store.set(1_500..3_000, None);
    store.write_out();
    let (change, more) = store.step(LATER, 10);
    assert!(more && deleted_by(&change).len() == 10);
    store.merge(0..2);
    store.assert_expires(LATER, 0..1_500);
}

/// A copy that takes a partial snapshot is a fork, and may have been the active.
#[test]
fn a_fork_in_the_middle_of_a_pass_leaves_no_hold_behind() {
    let mut store = Store::with_holds_on_disk(0..1_000);
    store.active.table.reopen(store.stack.clone());
    // This step has begun every block, and its deletions are never committed.
    assert!(store.step(LATER, 256).1);
    store.active.table = store.active.table.fork();
    assert!(store.sweep(LATER).len() < 1_000);
    store.write_out();
    store.active.table.reopen(store.stack.clone());
    store.sweep(LATER);
    assert_eq!(store.active.table.len(), 0);
}

#[test]
fn a_hold_on_disk_stays_due_while_its_sale_is_staged() {
    let mut store = Store::with_holds_on_disk(0..3);
    let sale = store.active.propose(|txn| txn.set(&key(0), b"sold", None).unwrap());
    store.active.propose(|txn| txn.set(&key(1), b"sold", None).unwrap());
    assert_eq!(deleted_by(&store.step(LATER, 256).0), [key(2)]);
    store.active.table.apply(store.active.seqno - 1, &sale);
    store.active.table.discard_pending();
    store.assert_expires(LATER, 1..3);
}

#[test]
fn a_hold_that_is_evicted_after_both_searches_have_seen_it_still_expires() {
    let mut store = Store::new();
    store.set(0..2, Some(DUE));
    store.write_out();
    // Staging a new expiry brings the key into memory.
    store.active.propose(|txn| assert!(txn.set_expiry(&key(0), Some(LATER + 5_000))));
    store.active.table.discard_pending();
    let found = deleted_by(&store.step(LATER, 256).0);
    assert_eq!(found, [key(1), key(0)]);
    let before = store.active.table.memory_bytes();
    evict_all(&mut store.active.table);
    assert!(store.active.table.memory_bytes() < before);
    store.assert_expires(LATER, 0..2);
}

#[test]
fn a_hash_on_disk_loses_only_its_overdue_field() {
    let mut store = Store::new();
    store.active.commit(|txn| {
        txn.hash_set(b"row", [b"1", b"2", b"3"].map(|it| (&it[..], &b"ada"[..]))).unwrap();
        let deadlines = [(&b"1"[..], Some(DUE)), (b"2", Some(LATER + 1_000))];
        txn.set_field_deadlines(b"row", deadlines.into_iter()).unwrap();
        txn.set_expiry(b"row", Some(LATER + 3_000));
    });
    for (now, fields) in [(DUE, 3), (LATER, 2), (LATER + 2_000, 1), (LATER + 4_000, 0)] {
        store.write_out();
        store.sweep(now);
        let Active { table, scratch, .. } = &mut store.active;
        let mut txn = table.begin_stale(NOW, scratch);
        assert_eq!(txn.get(b"row").map_or(0, |it| it.value.as_hash().unwrap().len()), fields);
    }
    assert_eq!(store.active.table.data_bytes(), 0);
}

/// As `restore` stores them.
#[test]
fn a_deadline_from_before_the_last_pass_still_counts() {
    let mut store = Store::with_holds_on_disk(0..1);
    store.assert_expires(LATER, [0]);
    (0..2).for_each(|_| store.assert_expires(LATER, []));
    store.set([1], Some(DUE));
    store.write_out();
    store.merge(0..2);
    store.assert_expires(LATER, [1]);
}

#[test]
fn a_merged_run_is_not_searched_from_its_start_again() {
    let mut store = Store::with_holds_on_disk(0..5_000);
    store.set([5_000], Some(LATER + 5_000));
    store.write_out();
    store.assert_expires(LATER, 0..5_000);
    (0..2).for_each(|_| store.assert_expires(LATER, []));
    store.write_out();
    store.merge(1..3);
    store.blocks_read = 0;
    store.assert_expires(LATER + 6_000, [5_000]);
    assert_eq!(store.blocks_read, 1);
}

#[test]
fn progress_survives_a_restart_and_a_failover() {
    let (mut store, mut replica) = (Store::new(), Store::new());
    for (seats, expiry) in
        [(0..5_000, DUE), (5_000..5_001, LATER + 1_000), (5_001..5_002, LATER + 9_000)]
    {
        store.set(seats, Some(expiry));
    }
    store.write_out();
    replica.stack = store.stack.clone();
    replica.active.table.reopen(replica.stack.clone());
    for now in [LATER, LATER, LATER + 2_000] {
        let mut more = true;
        while more {
            let change;
            (change, more) = store.step(now, 256);
            if !change.is_empty() {
                store.active.seqno += 1;
                store.active.table.apply(store.active.seqno, &change);
                replica.active.table.apply(store.active.seqno, &change);
            }
        }
    }
    replica.active.seqno = store.active.seqno;
    store.write_out();
    store.active.table.reopen(store.stack.clone());
    replica.write_out();
    for mut copy in [store, replica] {
        copy.blocks_read = 0;
        copy.assert_expires(LATER + 10_000, [5_001]);
        assert_eq!(copy.blocks_read, 1);
    }
}

#[test]
fn the_list_gives_the_sizes_of_what_expires() {
    let mut store = Store::new();
    store.set([0], None);
    let size = store.active.table.data_bytes();
    store.active.commit(|txn| {
        for length in [0, 1, 255, 256, 70_000] {
            txn.set(&key(length + 1), &vec![7; length as usize], Some(DUE)).unwrap();
        }
        txn.hash_set(b"plans", [(&b"1"[..], &[7; 5_000][..])]).unwrap();
        txn.set_expiry(b"plans", Some(DUE));
    });
    store.write_out();
    assert_eq!(store.sweep(LATER).len(), 6);
    assert_eq!((store.active.table.data_bytes(), store.blocks_read), (size, 1));
}

/// Turns a run with one index block into one of 0.7.0, which has no list and no second filter.
fn without_lists(mut blocks: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let Ok(Block::Footer(footer)) = Block::read(&blocks.pop().unwrap(), &mut Vec::new()) else {
        panic!("it ends with its footer");
    };
    blocks.retain(|block| matches!(block[b"BSR".len()], 1 | 3));
    let stored = |blocks: &[Vec<u8>]| blocks.iter().map(|it| it.len() as u64 + 9).sum();
    let (data, index) = blocks.split_at(blocks.len() - 1);
    let own = [footer.since, footer.seqno, footer.purged, footer.key_count, footer.seed];
    let mut last = b"BSR\x04\x00".to_vec();
    for number in own.into_iter().chain([stored(data), stored(index), footer.table_id]) {
        put_varint(&mut last, number);
    }
    [blocks, vec![last]].concat()
}

#[test]
fn holds_expire_among_the_runs_of_0_7_0() {
    for are_old in [[true, true], [true, false], [false, true]] {
        let mut store = Store::new();
        for (is_old, (seats, expiry)) in
            are_old.into_iter().zip([(0..3_000, Some(DUE)), (1_000..2_000, None)])
        {
            store.set(seats, expiry);
            store.checkpoint_as(|blocks| if is_old { without_lists(blocks) } else { blocks });
        }
        evict_all(&mut store.active.table);
        store.assert_expires(LATER, (0..1_000).chain(2_000..3_000));
    }
}

#[test]
fn a_block_that_is_not_at_hand_decides_nothing() {
    let mut store = Store::with_holds_on_disk(0..2);
    store.set([0], None);
    store.checkpoint_as(without_lists);
    evict_all(&mut store.active.table);
    let (mut attempts, mut pinned) = (0, Vec::new());
    let runs = store.stack.runs().to_vec();
    for (run, block) in [(1, runs[1].due_blocks()[0].number), (0, 0)] {
        store.active.table.reads().unwrap().defer();
        store.step(LATER, 256);
        attempts += usize::from(store.active.table.reads().unwrap().resume().is_some());
        pinned.push(runs[run].read(block).unwrap());
    }
    assert_eq!(attempts, 2, "one lacked the list, and one the sale");
    store.assert_expires(LATER, [1]);
}
