//! Version 3 of a change, and what those get who know only version 2.

use braidstream_replication::{MAX_CHANGE_BYTES, MAX_NOTE_BYTES, Snapshot, State};
use braidstream_seats::table::{
    Effect, Kind, MAX_VALUE_BYTES, Note, Swept, Table, TableSnapshot, Txn, decode_change,
    decode_chunk, digest_mark, notes, put_without_notes,
};

use crate::runs::Runs;
use crate::support::{Active, NOW, absorb_all};

const SWEPT: Note = Note::Swept(Swept { seqno: 7, before: NOW });

fn add_member(txn: &mut Txn, key: &[u8], member: u8) {
    txn.edit_collection(key, Kind::Set, |rows| {
        rows.put(&[member], Some(&[]));
        rows.head.len += 1;
    })
    .unwrap();
}

const WRITES: [fn(&mut Txn); 6] = [
    |txn| txn.set(b"seat", b"ada", Some(NOW + 9)).unwrap(),
    |txn| txn.set(b"seat", b"sold to ada", None).unwrap(),
    |txn| add_member(txn, b"fans", 1),
    |txn| add_member(txn, b"fans", 2),
    |txn| _ = txn.set_expiry(b"fans", Some(NOW + 9)),
    |txn| {
        txn.add_note(Note::Session(b"a reply"));
        txn.delete(b"seat");
    },
];

fn for_observer(change: &[u8]) -> Vec<u8> {
    let mut plain = Vec::new();
    put_without_notes(change, &mut plain);
    plain
}

fn only_chunk(mut snapshot: TableSnapshot) -> Vec<u8> {
    let mut chunk = Vec::new();
    assert!(!snapshot.next_chunk(&mut chunk));
    chunk
}

#[test]
fn an_observer_gets_the_very_bytes_of_version_2() {
    let (mut old, mut new) = (Active::at_version(2), Active::at_version(3));
    let added_bytes = WRITES.map(|write| {
        let (plain, noted) = (old.commit(write), new.commit(write));
        assert_eq!(for_observer(&noted), plain);
        assert_eq!(for_observer(&plain), plain);
        noted.len() - plain.len()
    });
    assert_eq!(added_bytes, [0, 5, 5, 8, 5, 14]);
    assert_eq!(old.digest(), new.digest());
    let chunk = only_chunk(new.table.snapshot(0).for_observer());
    assert_eq!(chunk, only_chunk(old.table.snapshot(0)));
    let has_no_size = |effect: Effect| !matches!(effect, Effect::EditRows { edits, .. } if edits.head().row_bytes.is_some());
    decode_chunk(&chunk, |item| assert!(has_no_size(item.effect))).unwrap();
}

#[test]
fn a_change_may_have_notes_and_no_effect() {
    let write =
        |txn: &mut Txn| [SWEPT, Note::Session(b"open")].into_iter().for_each(|it| txn.add_note(it));
    let change = Active::at_version(3).commit(write);
    assert_eq!(Vec::from_iter(notes(&change)), [SWEPT, Note::Session(b"open")]);
    decode_change(&change, |effect| panic!("{effect:?}")).unwrap();
    assert_eq!(for_observer(&change), digest_mark(0));

    let mut old = Active::at_version(2);
    let mut txn = old.table.begin(NOW, &mut old.scratch);
    write(&mut txn);
    assert_eq!(txn.finish().unwrap(), b"");
}

#[test]
fn notes_that_are_unknown_or_out_of_place_are_refused() {
    let (header, delete) = (&b"\xc1\xa3\x18\x5c\x50\x00"[..], &b"\x03\x01k"[..]);
    let is_valid = |notes: &[u8]| Table::is_valid_change(&[header, notes, delete].concat());
    assert!(is_valid(b"\x0e\x03\x01\x01\x05"));
    let bad: [&[u8]; 6] = [
        b"\x0e\x00",
        b"\x0e\x02\x7f\x00",
        b"\x0e\x03\x01\x02\x05",
        b"\x0e\x03\x02\x01\x05",
        b"\x0e\x0a\x01\x08\xff\xff\xff\xff\xff\xff\xff\x7f",
        b"\x0e\x03\x01\x01\x05\x0e\x03\x01\x01\x05",
    ];
    bad.into_iter().for_each(|notes| assert!(!is_valid(notes), "{notes:?}"));
    let set_with_head = |head: &[u8]| [header, b"\x07\x01k", &[head.len() as u8], head].concat();
    assert!(Table::is_valid_change(&set_with_head(b"\x05\x01\x01")));
    assert!(!Table::is_valid_change(&set_with_head(b"\x45\x01\x06\x01")), "its size is no note");
}

#[test]
fn the_largest_change_has_room_for_its_notes() {
    let change = Active::at_version(3).commit(|txn| {
        txn.set(b"a", &vec![1; MAX_VALUE_BYTES], None).unwrap();
        txn.set(b"b", &vec![2; MAX_VALUE_BYTES - 42], None).unwrap();
        txn.add_note(Note::Session(&vec![3; MAX_NOTE_BYTES / 2]));
    });
    let longest = <Table as braidstream_node::Table>::MAX_CHANGE_BYTES;
    assert!((MAX_CHANGE_BYTES + 1..=longest).contains(&change.len()));
    assert!(for_observer(&change).len() <= MAX_CHANGE_BYTES);
}

fn note_swept(active: &mut Active, before: u64) -> (Vec<u8>, Swept) {
    let swept = Swept { seqno: active.seqno, before };
    let change = active.commit(|txn| {
        txn.set(b"seat", b"ada", None).unwrap();
        txn.add_note(Note::Swept(swept));
    });
    (change, swept)
}

#[test]
fn metadata_follows_only_what_is_committed() {
    let mut active = Active::default();
    active.propose(|txn| txn.add_note(SWEPT));
    active.table.discard_pending();
    assert_eq!(active.table.metadata.swept, Swept::default());
    let (_, swept) = note_swept(&mut active, 5);
    assert_eq!(active.table.metadata.swept, swept);
}

#[test]
fn metadata_follows_images_merges_and_restarts() {
    let (mut active, mut replica, mut runs) =
        (Active::default(), Table::with_notes(), Runs::default());
    let mut apply = |replica: &mut Table, before| {
        let (change, swept) = note_swept(&mut active, before);
        replica.apply(active.seqno, &change);
        swept
    };
    let frozen = apply(&mut replica, 5);
    runs.freeze(&mut replica);
    let latest = apply(&mut replica, 6);
    runs.publish(&mut replica);
    assert_eq!((runs.restart().metadata.swept, replica.metadata.swept), (frozen, latest));
    runs.add(&mut replica);
    runs.merge(&mut replica, (0, 1));
    assert_eq!(runs.restart().metadata.swept, latest);
}

#[test]
fn a_snapshot_replaces_the_metadata_whole() {
    let mut active = Active::default();
    note_swept(&mut active, 5);
    let (behind, (_, swept)) = (active.table.fork(), note_swept(&mut active, 6));
    let after = |snapshot| {
        let mut copy = behind.fork();
        absorb_all(&mut copy, snapshot);
        copy.metadata.swept
    };
    assert_eq!(after(active.table.snapshot(1)), swept);
    assert_eq!(after(active.table.snapshot(1).for_observer()), Swept::default());
}
