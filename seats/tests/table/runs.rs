//! A table's sorted runs.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_log::run::{Block, Entry, Stack};
use braidstream_node::Eviction;
use braidstream_replication::{Seqno, Snapshot, State};
use braidstream_seats::table::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Table, TableImage};
use proptest::prelude::*;

use crate::support::{Active, NOW, absorb_all};

const COLLECTION: u8 = 3;

/// One copy's stack of runs.
#[derive(Default)]
pub struct Runs {
    stack: Stack,
    /// An image that has yet to be written, with its table's digest and whether that had purged anything.
    frozen: Option<(TableImage, u64, Seqno)>,
    /// Each key's live subkeys, by the runs alone.
    live: BTreeMap<Vec<u8>, BTreeSet<Vec<u8>>>,
}

impl Runs {
    pub fn add(&mut self, table: &mut Table) {
        self.freeze(table);
        self.publish(table);
    }

    /// It drops any image that has not been published.
    pub fn freeze(&mut self, table: &mut Table) {
        let digest = table.snapshot(0).digest().unwrap();
        let since = table.snapshot(1).since();
        self.frozen = Some((table.sorted_run(7), digest, since));
    }

    /// Checks the run's order, what it says about the runs below it, and that the stack then loads.
    pub fn publish(&mut self, table: &mut Table) {
        let Some((mut run, digest, since)) = self.frozen.take() else { return };
        if run.since() == 0 {
            *self = Self::default();
        }
        assert_eq!(run.since(), self.seqno());
        let (mut blocks, mut last, mut has_more) = (Vec::new(), None, true);
        while has_more {
            let mut block = Vec::new();
            has_more = run.next_chunk(&mut block);
            match Block::read(&block, &mut Vec::new()).unwrap() {
                Block::Data(entries) => {
                    let checked = entries.try_for_each(|entry| {
                        let place = Some((entry.key.to_vec(), entry.subkey.map(Vec::from)));
                        assert!(std::mem::replace(&mut last, place) < last);
                        self.follow(entry);
                        Ok(())
                    });
                    checked.unwrap();
                }
                Block::Index => {}
                Block::Footer(footer) => {
                    assert_eq!((footer.key_count as usize, has_more), (self.live.len(), false));
                }
            }
            blocks.push(block);
        }
        // Since the image was frozen, a merge may have dropped what the table has purged.
        let since = if self.stack.purged() > 1 { 0 } else { since };
        self.stack = self.stack.with_run(blocks);
        table.take_stack(self.stack.clone());
        let loaded = self.load();
        assert_eq!(
            (loaded.snapshot(0).digest().unwrap(), loaded.snapshot(1).since()),
            (digest, since)
        );
    }

    /// Merges some neighbouring runs, which the two numbers choose.
    pub fn merge(&mut self, table: &mut Table, (first, more): (usize, usize)) {
        let count = self.stack.runs().len();
        if let Some(first) = first.checked_rem(count) {
            self.stack = self.stack.merged(first..count.min(first + 1 + more));
            table.take_stack(self.stack.clone());
        }
    }

    pub fn seqno(&self) -> Seqno {
        self.stack.runs().first().map_or(0, |run| run.footer().seqno)
    }

    fn follow(&mut self, Entry { key, subkey, kind, value, existed, .. }: Entry) {
        match (subkey, kind) {
            (None, 0) => drop(self.live.remove(key)),
            (None, COLLECTION) if value.ends_with(&[0]) => assert!(self.live.contains_key(key)),
            (None, _) => drop(self.live.insert(key.into(), BTreeSet::new())),
            (Some(subkey), _) => {
                let rows = self.live.get_mut(key).unwrap();
                assert_eq!(rows.remove(subkey), existed);
                rows.extend((kind != 0).then(|| subkey.to_vec()));
            }
        }
    }

    pub fn restart(&mut self) -> Table {
        self.frozen = None;
        self.load()
    }

    fn load(&self) -> Table {
        Table::open(self.stack.clone())
    }

    fn bytes(&self) -> u64 {
        self.stack.runs().iter().map(|run| run.stored_bytes()).sum()
    }
}

pub fn evict_all(table: &mut Table) {
    while table.evict(Eviction::All) {}
}

#[test]
fn a_run_has_only_the_changed_fields_of_a_large_hash() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let names = Vec::from_iter((0..50_000u32).map(u32::to_be_bytes));
    let pairs = |count: usize, value| names[..count].iter().map(move |name| (&name[..], value));
    active.commit(|txn| _ = txn.hash_set(b"map", pairs(50_000, &b"free"[..])));
    runs.add(&mut active.table);
    assert!(runs.load().memory_bytes() <= active.table.memory_bytes());
    let whole_bytes = runs.bytes();
    active.commit(|txn| _ = txn.hash_set(b"map", pairs(10, b"held")));
    active.commit(|txn| _ = txn.hash_delete(b"map", pairs(5, b"").map(|(name, _)| name)));
    runs.add(&mut active.table);
    assert!(runs.bytes() - whole_bytes < 500);
}

#[test]
fn keys_that_differ_only_in_length_or_at_their_far_end_are_sorted() {
    let (mut active, zeros) = (Active::default(), vec![0; MAX_VALUE_BYTES]);
    for length in (0..40).chain([MAX_KEY_BYTES - 1]) {
        active.commit(|txn| txn.set(&zeros[..length], b"", None).unwrap());
        active.commit(|txn| txn.set(&[&zeros[..length], &[255]].concat(), b"", None).unwrap());
    }
    active.commit(|txn| txn.set(&zeros[..MAX_KEY_BYTES], &zeros, None).unwrap());
    active.commit(|txn| assert!(txn.set_expiry(&zeros[..MAX_KEY_BYTES], Some(u64::MAX))));
    active.table.purge_tombstones(5);
    Runs::default().add(&mut active.table);
}

#[test]
fn a_hash_that_is_always_being_written_still_leaves_memory() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let write = |active: &mut Active, count: u32| {
        let names = Vec::from_iter((0..count).map(|it| format!("{}:{it}", active.seqno)));
        let pairs = names.iter().map(|name| (name.as_bytes(), &[7; 100][..]));
        active.commit(|txn| _ = txn.hash_set(b"fans", pairs));
    };
    write(&mut active, 10_000);
    let (full, size) = (active.table.memory_bytes(), active.table.data_bytes());
    for _ in 0..2 {
        runs.freeze(&mut active.table);
        write(&mut active, 1);
        runs.publish(&mut active.table);
        evict_all(&mut active.table);
    }
    assert!(active.table.memory_bytes() < full / 10);
    assert!(active.table.data_bytes().abs_diff(size) < size / 100 && size > 1_000_000);
}

#[test]
fn the_search_for_overdue_keys_reads_their_newer_values_a_few_at_a_time() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let seats = || (0..200u8).map(|seat| [seat]);
    active.commit(|txn| seats().for_each(|seat| txn.set(&seat, b"", Some(NOW)).unwrap()));
    runs.add(&mut active.table);
    active.commit(|txn| seats().take(199).for_each(|it| txn.set(&it, &[7; 5_000], None).unwrap()));
    runs.add(&mut active.table);
    evict_all(&mut active.table);
    let (Active { mut table, mut scratch, seqno }, mut more) = (active, true);
    while more {
        let expired = table.expire_due(NOW + 1_000, 256, &mut scratch);
        let reads = table.reads().unwrap();
        assert!(reads.count() < 16, "one step read {} blocks", reads.count());
        reads.release();
        more = expired.more;
        if !expired.change.is_empty() {
            table.apply(seqno + 1, expired.change);
        }
    }
    assert_eq!(table.len(), 199);
}

#[test]
fn the_search_for_overdue_keys_looks_up_a_confirmed_hold_only_once() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let deadline = |seat| NOW + 1_000 * u64::from(seat);
    active.commit(|txn| (0..50).for_each(|it| txn.set(&[it], b"", Some(deadline(it))).unwrap()));
    runs.add(&mut active.table);
    active.commit(|txn| (0..49).for_each(|seat| txn.set(&[seat], &[7; 5_000], None).unwrap()));
    runs.add(&mut active.table);
    evict_all(&mut active.table);
    let (Active { mut table, mut scratch, seqno }, mut blocks) = (active, 0);
    for seat in 0..50 {
        let mut more = true;
        while more {
            let expired = table.expire_due(deadline(seat) + 500, 256, &mut scratch);
            blocks += table.reads().unwrap().count();
            table.reads().unwrap().release();
            more = expired.more;
            if !expired.change.is_empty() {
                table.apply(seqno + 1, expired.change);
            }
        }
    }
    assert_eq!(table.len(), 49);
    assert!(blocks <= 2 * 50, "50 holds took {blocks} blocks");
}

/// Late buyers' holds leave memory before they expire. What their expiry then costs each copy makes
/// more buyers late.
#[test]
fn a_replica_reads_no_block_to_apply_the_expiry_of_holds() {
    let blocks_read = |are_evicted: bool| {
        let (mut active, mut replica) = (Active::default(), Table::default());
        let holds = active.commit(|txn| {
            for seat in 0..50 {
                txn.set(&[seat, 0], b"buyer", Some(NOW + 1)).unwrap();
                txn.set(&[seat, 1], &[7; 5_000], None).unwrap();
            }
        });
        replica.apply(active.seqno, &holds);
        Runs::default().add(&mut replica);
        if are_evicted {
            evict_all(&mut replica);
        }
        let (Active { mut table, mut scratch, mut seqno }, mut more) = (active, true);
        let mut blocks = 0;
        while more {
            let expired = table.expire_due(NOW + 1_000, 256, &mut scratch);
            more = expired.more;
            if !expired.change.is_empty() {
                seqno += 1;
                table.apply(seqno, expired.change);
                replica.read_for_change(expired.change);
                blocks += replica.reads().map_or(0, |reads| reads.count());
                replica.apply(seqno, expired.change);
            }
        }
        assert_eq!((replica.len(), replica.data_bytes()), (50, table.data_bytes()));
        blocks
    };
    assert_eq!([false, true].map(blocks_read), [0, 0]);
}

#[test]
fn the_expiry_of_fields_does_not_read_their_values() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    for name in (0..=200u8).map(|name| [name]) {
        active.commit(|txn| {
            txn.hash_set(b"plans", [(&name[..], &[7; 5_000][..])]).unwrap();
            let deadline = (&name[..], (name != [0]).then_some(NOW + 1));
            txn.set_field_deadlines(b"plans", [deadline].into_iter()).unwrap();
        });
    }
    runs.add(&mut active.table);
    evict_all(&mut active.table);
    let (Active { mut table, mut scratch, mut seqno }, mut more) = (active, true);
    while more {
        let expired = table.expire_due(NOW + 1_000, 256, &mut scratch);
        let reads = table.reads().unwrap();
        assert!(reads.count() < 16, "one step read {} blocks", reads.count());
        reads.release();
        more = expired.more;
        if !expired.change.is_empty() {
            seqno += 1;
            table.apply(seqno, expired.change);
        }
    }
    let mut txn = table.begin_stale(NOW, &mut scratch);
    assert_eq!(txn.get(b"plans").unwrap().value.as_hash().unwrap().len(), 1);
}

const LONG: &[u8] = &[7; 3_000];

#[test]
fn a_hash_that_is_made_anew_has_none_of_its_old_rows() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    for name in [b"ada", b"bob"] {
        active.commit(|txn| {
            txn.delete(b"fans");
            txn.hash_set(b"fans", [(&name[..], LONG)]).unwrap();
        });
        runs.add(&mut active.table);
    }
    evict_all(&mut active.table);
    let mut txn = active.table.begin(NOW, &mut active.scratch);
    let fans = txn.get(b"fans").unwrap().value.as_hash().unwrap();
    assert_eq!([fans.get(b"ada"), fans.get(b"bob")], [None, Some(LONG)]);
}

/// Publishing checks what each row says about the runs below it.
#[test]
fn a_row_is_still_new_to_the_runs_after_an_image_with_it_was_dropped() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let set =
        |active: &mut Active, name| active.commit(|txn| _ = txn.hash_set(b"fans", [(name, LONG)]));
    set(&mut active, &b"ada"[..]);
    runs.add(&mut active.table);
    set(&mut active, b"bob");
    runs.freeze(&mut active.table);
    set(&mut active, b"bob");
    runs.add(&mut active.table);
}

#[test]
fn a_table_ignores_the_runs_of_the_one_that_it_replaced() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    active.commit(|txn| txn.set(b"old", b"", None).unwrap());
    runs.freeze(&mut active.table);
    active = Active { table: active.table.replacement(), ..Active::default() };
    active.commit(|txn| txn.set(b"new", b"", None).unwrap());
    let digest = active.digest();
    drop(active.table.sorted_run(7));
    runs.publish(&mut active.table);
    evict_all(&mut active.table);
    assert_eq!(active.digest(), digest);
}

#[test]
fn a_scan_misses_no_key_that_moves_between_memory_and_disk() {
    let (mut active, mut runs) = (Active::default(), Runs::default());
    let keys = BTreeSet::from_iter((0..5_000).map(|it| format!("seat:{it}").into_bytes()));
    let rewrite = |active: &mut Active, first: usize, step: usize| {
        let some = keys.iter().skip(first).step_by(step);
        active.commit(|txn| some.for_each(|key| txn.set(key, b"sold", None).unwrap()));
    };
    rewrite(&mut active, 0, 1);
    for replaced_at in [usize::MAX, 5, 50] {
        let (mut found, mut cursor) = (BTreeSet::new(), 0);
        for step in 0.. {
            let mut txn = active.table.begin(NOW, &mut active.scratch);
            cursor = txn.scan(cursor, |key, _| _ = found.insert(key.to_vec()));
            match step % 5 {
                _ if cursor == 0 => break,
                _ if step == replaced_at => {
                    let snapshot = active.table.snapshot(0);
                    active.table = active.table.replacement();
                    absorb_all(&mut active.table, snapshot);
                }
                _ if step > replaced_at => {}
                0 => runs.freeze(&mut active.table),
                1 => rewrite(&mut active, step % 7, 7),
                2 => runs.publish(&mut active.table),
                3 => evict_all(&mut active.table),
                _ => runs.merge(&mut active.table, (0, step % 3)),
            }
        }
        assert!(found == keys, "{} keys were found", found.len());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(5_000) })]

    #[test]
    fn a_damaged_block_leaves_a_table_that_can_still_be_copied(
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let (mut active, mut block) = (Active::default(), Vec::new());
        active.commit(|txn| {
            txn.hash_set(b"rows", [(&b"a"[..], &[7; 3_000][..]), (b"b", b"2"), (b"c", b"2")]).unwrap();
            txn.hash_delete(b"rows", [&b"a"[..]]).unwrap();
            txn.hash_set(b"packed", [(&b"a"[..], &b"1"[..])]).unwrap();
            txn.set(b"seat1", b"v", Some(NOW)).unwrap();
            txn.set(b"seat2", b"v", Some(NOW)).unwrap();
        });
        active.table.sorted_run(7).next_chunk(&mut block);
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut block) = *byte);
        _ = active.table.absorb(&block);

        let mut copy = Table::default();
        absorb_all(&mut copy, active.table.snapshot(0));
        assert_eq!(copy.snapshot(0).digest().unwrap(), active.digest());
    }
}

#[test]
fn a_scan_finds_a_key_whose_return_is_staged_while_its_deletion_is_written() {
    for is_deletion_applied_first in [true, false] {
        let (mut active, mut runs) = (Active::default(), Runs::default());
        let keys = BTreeSet::from_iter((0..1_000).map(|it| format!("seat:{it}").into_bytes()));
        let last = keys.last().unwrap();
        active.commit(|txn| keys.iter().for_each(|key| txn.set(key, b"sold", None).unwrap()));
        runs.add(&mut active.table);
        evict_all(&mut active.table);
        let deletion = active.propose(|txn| _ = txn.delete(last));
        let resale = active.propose(|txn| txn.set(last, b"sold again", None).unwrap());
        let mut found = BTreeSet::new();
        let step = |active: &mut Active, cursor, found: &mut BTreeSet<_>| {
            let mut txn = active.table.begin(NOW, &mut active.scratch);
            txn.scan(cursor, |key, _| _ = found.insert(key.to_vec()))
        };

        is_deletion_applied_first.then(|| active.table.apply(2, &deletion));
        // The pages in memory come first, and then the runs' first keys.
        let mut cursor = 0;
        while found.first() != keys.first() {
            cursor = step(&mut active, cursor, &mut found);
        }
        (!is_deletion_applied_first).then(|| active.table.apply(2, &deletion));
        runs.freeze(&mut active.table);
        active.table.apply(3, &resale);
        runs.publish(&mut active.table);
        while cursor != 0 {
            cursor = step(&mut active, cursor, &mut found);
        }
        assert!(found == keys, "{} keys were found", found.len());
    }
}
