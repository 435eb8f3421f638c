//! Collections that are large enough for trees of several levels.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::ops::Range;

use braidstream_replication::{SNAPSHOT_CHUNK_BYTES, Snapshot, State};
use braidstream_seats::table::{Collection, Kind, MAX_VALUE_BYTES, Table, Txn, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::runs::{Runs, evict_all};
use crate::support::{Active, NOW, absorb_all};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn collection<'a>(txn: &'a mut Txn) -> Option<Collection<'a>> {
    let Value::Collection(rows) = txn.get(b"rows")?.value else { panic!("no collection") };
    Some(rows)
}

fn random_subkey(random: &mut ChaCha8Rng) -> Vec<u8> {
    random.random_range(0..12_000).to_string().into_bytes()
}

/// Compares every kind of read around a random place.
fn compare(txn: &mut Txn, model: &Model, random: &mut ChaCha8Rng) {
    let Some(rows) = collection(txn) else { return assert!(model.is_empty()) };
    fn borrow<'a>((subkey, value): (&'a Vec<u8>, &'a Vec<u8>)) -> (&'a [u8], &'a [u8]) {
        (subkey, value)
    }
    let at = random_subkey(random);
    let (before, after) = (model.range(..at.clone()), model.range(at.clone()..).map(borrow));
    let rank = before.clone().count();
    assert_eq!((rows.head.len as usize, rows.rank(&at)), (model.len(), rank));
    assert_eq!(rows.get(&at), model.get(&at).map(Vec::as_slice));
    assert_eq!((rows.at_rank(rank), rows.at_rank(model.len())), (after.clone().next(), None));
    assert!(rows.starting_at(&at).take(60).eq(after.take(60)));
    assert!(rows.before(&at).take(60).eq(before.rev().map(borrow).take(60)));
}

#[test]
fn ranges_and_ranks_agree_with_a_map_in_every_layer() {
    compare_through_growth_and_shrinkage(|_, _| {});
}

#[test]
fn ranges_and_ranks_agree_with_a_map_over_runs() {
    let mut runs = Runs::default();
    compare_through_growth_and_shrinkage(|table, step| match (step / 100, step % 100) {
        (_, 40) => runs.freeze(table),
        (round, 60) if round % 7 != 3 => runs.publish(table),
        (round, 70) if round % 3 == 2 => runs.merge(table, (round % 2, round % 5)),
        (round, 50 | 80) if round % 4 == 1 => evict_all(table),
        _ => {}
    });
}

fn compare_through_growth_and_shrinkage(mut after_step: impl FnMut(&mut Table, usize)) {
    let (mut active, mut random) = (Active::default(), ChaCha8Rng::seed_from_u64(1));
    let (mut latest, mut committed, mut pending) = (Model::new(), Model::new(), VecDeque::new());
    let put = |model: &mut Model, (subkey, value): (Vec<u8>, Option<Vec<u8>>)| match value {
        Some(value) => model.insert(subkey, value).is_some(),
        None => model.remove(&subkey).is_some(),
    };
    let (mut largest, mut emptied) = (0, 0);
    for step in 0..4_000 {
        // It grows, and then shrinks to nothing, twice.
        let (is_growing, mut edits) = (step / 1_000 % 2 == 0, Vec::new());
        let change = active.propose(|txn| {
            for _ in 0..random.random_range(1..20) {
                let mut subkey = random_subkey(&mut random);
                let length = if random.random_bool(0.01) { 3_000 } else { step % 90 };
                let mut value = Some(vec![step as u8; length]);
                if random.random_bool(if is_growing { 0.1 } else { 0.95 }) {
                    let next = latest.range(subkey.clone()..).chain(&latest).next();
                    (subkey, value) = (next.map_or(subkey, |it| it.0.clone()), None);
                }
                edits.push((subkey.clone(), value.clone()));
                let existed = put(&mut latest, (subkey.clone(), value.clone()));
                let edit = txn.edit_collection(b"rows", Kind::Hash, |rows| {
                    rows.head.len = latest.len() as u64;
                    rows.put(&subkey, value.as_deref())
                });
                assert_eq!(edit, Ok(existed));
            }
            compare(txn, &latest, &mut random);
        });
        pending.push_back((active.seqno, change, edits));
        let kept = random.random_range(0..30).min(pending.len());
        for (seqno, change, edits) in pending.drain(..pending.len() - kept) {
            active.table.apply(seqno, &change);
            edits.into_iter().for_each(|edit| _ = put(&mut committed, edit));
        }
        let Active { table, scratch, seqno } = &mut active;
        table.purge_tombstones(seqno.saturating_sub(200) / 100 * 100);
        table.compact();
        after_step(table, step);
        compare(&mut table.begin_stale(NOW, scratch), &committed, &mut random);
        compare(&mut table.begin(NOW, scratch), &latest, &mut random);
        (largest, emptied) = (largest.max(latest.len()), emptied + usize::from(latest.is_empty()));
    }
    assert!(largest > 5_000 && emptied > 0, "{largest} rows at most, and {emptied} times none");
}

fn name(number: u32) -> Vec<u8> {
    format!("fan:{number}").into_bytes()
}

impl Active {
    fn set_fields(&mut self, numbers: Range<u32>) {
        for names in Vec::from_iter(numbers.map(name)).chunks(1_000) {
            let pairs = names.iter().map(|name| (&name[..], &[7; 40][..]));
            self.commit(|txn| _ = txn.hash_set(b"fans", pairs).unwrap());
        }
    }

    fn delete_fields(&mut self, numbers: Range<u32>) {
        for names in Vec::from_iter(numbers.map(name)).chunks(1_000) {
            self.commit(|txn| _ = txn.hash_delete(b"fans", names.iter().map(Vec::as_slice)));
        }
    }
}

/// The most that it takes for a change of under 128 MiB.
const GROWTH_NOTE_BYTES: usize = 8;

#[test]
fn a_hash_may_outgrow_any_value_and_a_delta_carries_only_its_changed_fields() {
    let mut active = Active::default();
    active.set_fields(0..200_000);
    let (mut copy, mut snapshot) = (Table::default(), active.table.snapshot(0));
    let (since, digest) = (active.seqno, active.digest());
    active.set_fields(199_995..200_005);
    active.delete_fields(0..10);

    let (mut bytes, mut has_more) = (0, true);
    while has_more {
        let mut chunk = Vec::new();
        has_more = snapshot.next_chunk(&mut chunk);
        assert!(chunk.len() < SNAPSHOT_CHUNK_BYTES + 200);
        copy.absorb(&chunk).unwrap();
        bytes += chunk.len();
    }
    assert!(bytes > MAX_VALUE_BYTES);
    assert_eq!(copy.snapshot(0).digest().unwrap(), digest);
    assert!(absorb_all(&mut copy, active.table.snapshot(since)) < 1_000);
    assert_eq!(copy.snapshot(0).digest().unwrap(), active.digest());
    assert_ne!(active.digest(), digest);

    assert!(active.commit(|txn| assert!(txn.delete(b"fans"))).len() < 20 + GROWTH_NOTE_BYTES);
    assert!(active.table.memory_bytes() < 100);
}

#[test]
fn deleted_fields_make_room_at_once_and_their_tombstones_when_purged() {
    let mut active = Active::default();
    active.table.spare_tombstones(true);
    active.set_fields(0..20_000);
    let full = active.table.memory_bytes();
    active.delete_fields(0..15_000);
    let table = &mut active.table;
    assert!(table.memory_bytes() - table.tombstone_bytes() < full / 2);
    assert!(table.tombstone_bytes() > 15_000 * 10);
    while table.purge_tombstones(u64::MAX) {}
    assert_eq!(table.tombstone_bytes(), 0);
    assert!(table.memory_bytes() < full / 3, "{full} bytes became {}", table.memory_bytes());
}

#[test]
fn deleting_fields_makes_room_and_never_takes_any() {
    // A hash of rows, and one that is kept whole.
    for value in [&[7; 100][..], &[7]] {
        let mut active = Active::default();
        active.table.spare_tombstones(true);
        let names = Vec::from_iter((0..200).map(|seat| format!("seat{seat}").into_bytes()));
        let fields = names.iter().map(|name| (&name[..], value));
        active.commit(|txn| assert_eq!(txn.hash_set(b"hash", fields), Ok(200)));
        let mut sizes = vec![active.table.memory_bytes()];
        for name in &names[..50] {
            active.commit(|txn| assert_eq!(txn.hash_delete(b"hash", [&name[..]]), Ok(1)));
            sizes.push(active.table.memory_bytes());
        }
        assert!(sizes.iter().rev().is_sorted() && sizes[50] < sizes[0] * 85 / 100, "{sizes:?}");
    }
}

#[test]
fn memory_levels_off_while_fields_come_and_go_with_no_purge() {
    let mut active = Active::default();
    active.set_fields(0..5_000);
    let live_bytes = active.table.memory_bytes();
    for first in (0..100_000).step_by(10) {
        active.set_fields(first + 5_000..first + 5_010);
        active.delete_fields(first..first + 10);
        assert!(active.table.memory_bytes() < live_bytes * 3);
    }
    assert_ne!(active.table.snapshot(active.seqno - 100).since(), 0);
}

#[test]
fn staged_rows_leave_as_they_commit_though_some_are_always_pending() {
    let (mut active, mut last) = (Active::default(), None);
    for number in 0..5_000 {
        let field = name(number);
        let change = active.propose(|txn| _ = txn.hash_set(b"fans", [(&field[..], &[7; 40][..])]));
        if let Some(earlier) = last.replace(change) {
            active.table.apply(active.seqno - 1, &earlier);
        }
    }
    assert!(braidstream_node::Table::staged_bytes(&active.table) < 1 << 10);
}

#[test]
fn a_scan_visits_each_lasting_field_once_while_others_come_and_go() {
    let mut active = Active::default();
    active.set_fields(0..4_000);
    let (mut found, mut cursor) = (BTreeSet::new(), 0);
    for step in 0.. {
        let (mut txn, mut count) = (active.table.begin(NOW, &mut active.scratch), 0);
        let hash = txn.get(b"fans").unwrap().value.as_hash().unwrap();
        let Ok(next) = hash.scan(cursor, |(name, _)| {
            assert!(found.insert(name.to_vec()));
            count += 1;
            Ok::<_, Infallible>(count < 50)
        });
        assert!(count <= 51);
        cursor = next;
        match step {
            5 => active.delete_fields(2_000..4_000),
            10 => active.set_fields(4_000..8_000),
            _ if cursor == 0 => break,
            _ => {}
        }
    }
    assert!((0..2_000).all(|number| found.contains(&name(number))));
}
