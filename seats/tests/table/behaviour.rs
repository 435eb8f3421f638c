//! Limits, sizes and bounds that the model does not see.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::support::{Active, NOW, absorb_all};
use braidstream_replication::{Snapshot, State};
use braidstream_seats::table::{
    MAX_KEY_BYTES, MAX_VALUE_BYTES, SCAN_CURSOR_BITS, Scratch, Table, Txn, WriteError, digest_mark,
    set_hash_seed,
};
use proptest::prelude::*;

impl Active {
    fn fill(&mut self, keys: Range<u32>, expires_at: Option<u64>) {
        for number in keys {
            self.commit(|txn| txn.set(&number.to_be_bytes(), &[7; 40], expires_at).unwrap());
        }
    }

    fn delete(&mut self, keys: Range<u32>) {
        for number in keys {
            self.commit(|txn| assert!(txn.delete(&number.to_be_bytes())));
        }
    }
}

const HEADER_BYTES: usize = 6;

fn hold_four_seats(txn: &mut Txn) {
    for seat in 0..4 {
        let key = format!("hold:{{e12:s34}}:100{seat}");
        txn.set(key.as_bytes(), &[7; 100], Some(NOW + 5_000)).unwrap();
    }
}

#[test]
fn a_hold_logs_its_prefix_value_and_expiry_once() {
    let change = Active::default().commit(hold_four_seats);
    assert_eq!(change.len(), HEADER_BYTES + (1 + 20 + 2 + 101) + 3 * 4);
}

#[test]
fn editing_a_field_or_an_expiry_does_not_log_the_hash() {
    let mut active = Active::at_version(2);
    let names: Vec<_> = (0..1_000u32).map(u32::to_be_bytes).collect();
    active.commit(|txn| _ = txn.hash_set(b"h", names.iter().map(|name| (&name[..], &b"free"[..]))));
    let set = active.commit(|txn| _ = txn.hash_set(b"h", [(&names[500][..], &b"held"[..])]));
    let delete = active.commit(|txn| _ = txn.hash_delete(b"h", [&names[3][..]]));
    // Each also has the hash's new head, and the four bytes that order its row.
    assert_eq!([set.len(), delete.len()], [HEADER_BYTES + 24, HEADER_BYTES + 20]);
    assert!(active.commit(|txn| _ = txn.set_expiry(b"h", Some(NOW))).len() < HEADER_BYTES + 20);
}

#[test]
fn writes_past_a_limit_are_refused_and_writes_at_it_survive_a_snapshot() {
    let (mut active, big) = (Active::default(), vec![1; MAX_VALUE_BYTES + 1]);
    active.commit(|txn| {
        assert_eq!(txn.set(&big[..=MAX_KEY_BYTES], b"", None), Err(WriteError::KeyTooLong));
        assert_eq!(txn.set(b"a", &big, None), Err(WriteError::ValueTooLarge));
        assert_eq!(txn.hash_set(b"a", [(&b"f"[..], &big[1..])]), Err(WriteError::ValueTooLarge));
        txn.set(&big[..MAX_KEY_BYTES], &big[1..], Some(u64::MAX)).unwrap();
        assert_eq!(txn.set(b"a", &big[1..], None), Err(WriteError::ChangeTooLarge));
    });
    let mut loaded = Table::default();
    absorb_all(&mut loaded, active.table.snapshot(0));
    assert_eq!((loaded.len(), loaded.snapshot(0).digest().unwrap()), (1, active.digest()));
}

#[test]
fn a_small_change_that_expands_past_the_limit_is_invalid() {
    let mut change =
        Active::default().commit(|txn| txn.set(b"a", &vec![1; 4 << 20], None).unwrap());
    let put_same_value = |key| [0x21, 1, key];
    change.extend(put_same_value(b'b'));
    assert!(Table::is_valid_change(&change));
    change.extend([put_same_value(b'c'), put_same_value(b'd')].concat());
    assert!(!Table::is_valid_change(&change));
}

#[test]
fn empty_truncated_and_future_changes_are_invalid() {
    let change = Active::default().commit(|txn| txn.set(b"seat", b"ada", Some(NOW)).unwrap());
    assert!((0..change.len()).all(|len| !Table::is_valid_change(&change[..len])));
    assert!(!Table::is_valid_change(
        &[&change[..HEADER_BYTES], &[6, 6], &change[HEADER_BYTES..]].concat()
    ));
    assert!(!Table::is_valid_change(&[change, digest_mark(1)].concat()));
}

#[test]
fn touching_an_overdue_key_deletes_it_on_the_active_only() {
    let mut active = Active::at_version(2);
    active.commit(|txn| txn.set(b"seat", b"ada", Some(NOW)).unwrap());
    let mut stale = active.table.begin_stale(NOW + 1, &mut active.scratch);
    assert_eq!((stale.get(b"seat").is_some(), stale.change_bytes()), (true, 0));
    let mut txn = active.table.begin(NOW + 1, &mut active.scratch);
    assert_eq!(txn.get(b"seat"), None);
    assert_eq!(&txn.finish().unwrap()[HEADER_BYTES..], b"\x83\x04seat");
}

#[test]
fn an_answer_depends_on_the_pending_change_that_it_saw() {
    let mut active = Active::default();
    active.commit(|txn| txn.set(b"a", b"", None).unwrap());
    active.propose(|txn| _ = txn.delete(b"a"));
    active.propose(|txn| txn.set(b"b", b"", None).unwrap());
    let mut txn = active.table.begin(NOW, &mut active.scratch);
    assert_eq!((txn.get(b"a").is_some(), txn.depends_on()), (false, 2));
    assert_eq!((txn.key_count(), txn.depends_on()), (1, 3));
}

#[test]
fn a_watch_ignores_other_keys_and_sees_a_purged_create_and_delete() {
    let mut active = Active::default();
    active.fill(1..3, None);
    let watched = 0u32.to_be_bytes();
    let version = active.table.begin(NOW, &mut active.scratch).version(&watched);
    active.delete(1..3);
    active.table.purge_tombstones(2);
    assert!(!active.table.begin(NOW, &mut active.scratch).changed_since(&watched, version));
    active.fill(0..1, None);
    active.delete(0..1);
    active.table.purge_tombstones(active.seqno);
    assert_eq!(active.table.memory_bytes(), 0);
    assert!(active.table.begin(NOW, &mut active.scratch).changed_since(&watched, version));
}

#[test]
fn a_delta_carries_only_what_was_missed_until_its_tombstones_are_purged() {
    let mut active = Active::default();
    active.fill(0..20_000, None);
    let (mut lagging, since) = (active.table.fork(), active.seqno);
    active.delete(0..10);
    active.fill(10..20, None);
    assert!(absorb_all(&mut lagging, active.table.snapshot(since)) < 700);
    assert_eq!(lagging.snapshot(0).digest().unwrap(), active.digest());

    active.table.purge_tombstones(since + 1);
    let mut loaded = Table::default();
    absorb_all(&mut loaded, active.table.snapshot(0));
    assert_eq!([since, since + 1].map(|since| loaded.snapshot(since).since()), [0, since + 1]);
}

#[test]
fn spared_tombstones_last_until_an_image_is_less_than_the_deletions() {
    let mut active = Active::default();
    active.fill(0..5_000, None);
    let (since, live_bytes) = (active.seqno, active.table.memory_bytes());
    let image_bytes = absorb_all(&mut Table::default(), active.table.snapshot(0));
    active.table.spare_tombstones(true);
    let (mut number, mut delta) = (5_000, active.table.snapshot(since));
    while active.table.snapshot(since).since() == since {
        delta = active.table.snapshot(since);
        assert!(active.table.memory_bytes() < 10 * live_bytes);
        active.fill(number..number + 100, None);
        active.delete(number..number + 100);
        number += 100;
    }
    assert!(absorb_all(&mut Table::default(), delta) > image_bytes);
}

#[test]
fn memory_levels_off_under_churn_with_no_purge() {
    let mut active = Active::default();
    active.fill(0..5_000, None);
    let live_bytes = active.table.memory_bytes();
    for number in 0..100_000 {
        active.fill(number + 5_000..number + 5_001, None);
        active.delete(number..number + 1);
        assert!(active.table.memory_bytes() < live_bytes * 5 / 2);
    }
    assert_ne!(active.table.snapshot(active.seqno - 1_000).since(), 0);
}

#[test]
fn keys_that_expire_together_go_in_bounded_steps() {
    let mut active = Active::default();
    active.fill(0..30_000, Some(NOW));
    active.fill(30_000..31_000, Some(NOW + 60_000));
    let early = active.table.expire_due(NOW, 1, &mut active.scratch);
    assert!(early.change.is_empty() && !early.more);
    let mut more = true;
    while more {
        let expired = active.table.expire_due(NOW + 256, 100, &mut active.scratch);
        let len_before = active.table.len();
        (more, active.seqno) = (expired.more, active.seqno + 1);
        active.table.apply(active.seqno, expired.change);
        assert!(len_before - active.table.len() <= 100);
    }
    assert_eq!(active.table.len(), 1_000);
}

#[test]
fn a_scan_finds_lasting_keys_while_the_table_grows_and_shrinks() {
    let mut active = Active::default();
    active.fill(0..2_000, None);
    let (mut found, mut cursor) = (BTreeSet::new(), 0);
    for step in 0.. {
        let mut txn = active.table.begin(NOW, &mut active.scratch);
        cursor = txn.scan(cursor, |key, _| _ = found.insert(key.to_vec()));
        assert!(cursor < 1 << SCAN_CURSOR_BITS);
        match step {
            2 => active.fill(2_000..40_000, None),
            50 => active.delete(2_000..40_000),
            _ if cursor == 0 => break,
            _ => while active.table.purge_tombstones(active.seqno) {},
        }
    }
    assert!((0..2_000u32).all(|number| found.contains(&number.to_be_bytes()[..])));
}

#[test]
fn a_mark_freezes_a_digest_that_another_seed_reproduces() {
    let mut active = Active::default();
    active.fill(0..1_000, None);
    let digest = active.digest();
    set_hash_seed(7);
    let mut other = Table::default();
    absorb_all(&mut other, active.table.snapshot(0));
    other.apply(1_001, &digest_mark(42));
    active.seqno += 1;
    other.apply(1_002, &active.commit(|txn| _ = txn.set_expiry(&[0; 4], Some(NOW))));

    let mark = other.take_mark().unwrap();
    let marked = std::thread::spawn(|| mark.snapshot.digest().unwrap()).join().unwrap();
    assert_eq!((mark.token, mark.seqno, marked), (42, 1_001, digest));
    assert_eq!(other.snapshot(0).digest().unwrap(), active.digest());
    assert_ne!(active.digest(), digest);
}

fn damaged(mut bytes: Vec<u8>, damage: &[(prop::sample::Index, u8)]) -> Vec<u8> {
    damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(5_000) })]

    #[test]
    fn damaged_bytes_leave_a_table_that_can_still_be_copied(
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        seqno in 4..=u64::MAX,
    ) {
        let mut active = Active::default();
        active.commit(|txn| _ = txn.hash_set(b"hash", [(&b"a"[..], &b"long"[..]), (b"b", b"2")]));
        active.commit(|txn| {
            txn.hash_set(b"rows", [(&b"a"[..], &[7; 3_000][..]), (b"b", b"2"), (b"c", b"3")]).unwrap();
            txn.hash_delete(b"rows", [&b"a"[..]]).unwrap();
        });
        let change = active.commit(|txn| {
            txn.hash_delete(b"rows", [&b"b"[..]]).unwrap();
            txn.hash_delete(b"hash", [&b"b"[..]]).unwrap();
            txn.set(b"seat1", b"v", Some(NOW)).unwrap();
            txn.set(b"seat2", b"v", Some(NOW)).unwrap();
            txn.set(b"seat3", b"v", Some(0)).unwrap();
        });
        let mut chunk = Vec::new();
        active.table.snapshot(0).next_chunk(&mut chunk);
        let change = damaged(change, &damage);
        _ = active.table.absorb(&damaged(chunk, &damage));
        active.table.apply(seqno, &change);

        let mut loaded = Table::default();
        absorb_all(&mut loaded, active.table.snapshot(0));
        assert_eq!(loaded.snapshot(0).digest().unwrap(), active.digest());
    }
}

#[test]
fn one_group_may_grow_pages_and_rewrite_its_own_keys_under_a_snapshot() {
    let (mut active, mut replica, mut single): (Table, Table, Table) = Default::default();
    let (mut scratch, mut seqno) = (Scratch::default(), 0);
    for round in 0..6u64 {
        let held =
            [active.snapshot(0), replica.snapshot(0)].map(|it| (round % 2 == 1).then_some(it));
        let before = single.snapshot(0).digest().unwrap();
        let group = Vec::from_iter((0..3_000).map(|step: u64| {
            let mut txn = active.begin(NOW, &mut scratch);
            txn.set(&(round * 2_000 + step).to_be_bytes(), &[1; 40], Some(NOW + step)).unwrap();
            let recent = (round * 2_000 + step).saturating_sub(step % 7).to_be_bytes();
            match step % 5 {
                0 => _ = txn.delete(&recent),
                1 => txn.set(&recent, b"sold", None).unwrap(),
                2 if step % 200 == 2 => _ = txn.set_expiry(&recent, None),
                _ => {}
            }
            let change = txn.finish().unwrap().to_vec();
            seqno += 1;
            active.stage(seqno, &change);
            single.apply(seqno, &change);
            (seqno, change)
        }));
        for table in [&mut active, &mut replica] {
            table.apply_all(group.iter().map(|(seqno, change)| (*seqno, &change[..])));
            assert_eq!(table.len(), single.len());
            assert_eq!(table.snapshot(0).digest().unwrap(), single.snapshot(0).digest().unwrap());
        }
        held.into_iter()
            .flatten()
            .for_each(|snapshot| assert_eq!(snapshot.digest().unwrap(), before));
    }
}

#[test]
fn a_new_expiry_counts_a_large_value_as_staged_only_if_it_is() {
    let (mut active, value) = (Active::default(), vec![7; 1 << 20]);
    let staged = |active: &Active| braidstream_node::Table::staged_bytes(&active.table);
    active.commit(|txn| txn.set(b"old", &value, None).unwrap());
    active.propose(|txn| _ = txn.set_expiry(b"old", Some(NOW + 1)));
    assert!(staged(&active) < 1 << 10);
    active.propose(|txn| txn.set(b"new", &value, None).unwrap());
    active.propose(|txn| _ = txn.set_expiry(b"new", Some(NOW + 1)));
    assert_eq!(staged(&active) >> 20, 1);
}
