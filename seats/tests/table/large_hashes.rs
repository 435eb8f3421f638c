//! One large hash under a stream of edits, some of which are always pending.

use std::collections::VecDeque;

use braidstream_replication::State;
use braidstream_seats::table::{Scratch, Table, Txn, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Model = Vec<(Vec<u8>, Vec<u8>)>;

fn fields(txn: &mut Txn) -> Model {
    let Value::Hash(fields) = txn.get(b"hash").unwrap().value else { panic!("a string") };
    fields.iter().map(|(name, value)| (name.into(), value.into())).collect()
}

#[test]
fn fields_keep_their_order_while_edits_are_committed_under_later_ones() {
    let (mut table, mut scratch) = (Table::default(), Scratch::default());
    let (mut model, mut pending) = (Model::new(), VecDeque::new());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for seqno in 1..20_000 {
        let (name, value) = match seqno {
            1 => (b"ballast".to_vec(), vec![0; 5_000]),
            _ => (vec![random.random_range(0..8)], vec![seqno as u8; random.random_range(0..3)]),
        };
        let mut txn = table.begin(0, &mut scratch);
        match model.iter().position(|field| field.0 == name) {
            Some(at) if random.random_bool(0.3) => {
                assert_eq!(txn.hash_delete(b"hash", [&model.remove(at).0[..]]), Ok(1));
            }
            at => {
                let added = txn.hash_set(b"hash", [(&name[..], &value[..])]);
                assert_eq!(added, Ok(at.is_none().into()));
                match at {
                    Some(at) => model[at].1 = value,
                    None => model.push((name, value)),
                }
            }
        }
        assert_eq!(fields(&mut txn), model);
        let change = txn.finish().unwrap().to_vec();
        table.stage(seqno, &change);
        pending.push_back((seqno, change, model.clone()));

        let kept = if seqno % 1_000 == 1 { 0 } else { random.random_range(1..30) };
        for (seqno, change, committed) in pending.drain(..pending.len().saturating_sub(kept)) {
            table.apply(seqno, &change);
            assert_eq!(fields(&mut table.begin_stale(0, &mut scratch)), committed);
            assert_eq!(fields(&mut table.begin(0, &mut scratch)), model);
        }
    }
    assert!(table.memory_bytes() < 12_000, "outdated edits are kept: {}", table.memory_bytes());
}

#[test]
fn deleting_fields_makes_room_and_never_takes_any() {
    let (mut table, mut scratch) = (Table::default(), Scratch::default());
    let names = Vec::from_iter((0..200).map(|seat| format!("seat{seat}")));
    let mut txn = table.begin(0, &mut scratch);
    txn.hash_set(b"hash", names.iter().map(|name| (name.as_bytes(), &[7; 100][..]))).unwrap();
    table.apply(1, txn.finish().unwrap());
    let full = table.memory_bytes();
    for (seqno, name) in (2..).zip(&names[..50]) {
        let (before, mut txn) = (table.memory_bytes(), table.begin(0, &mut scratch));
        assert_eq!(txn.hash_delete(b"hash", [name.as_bytes()]), Ok(1));
        table.apply(seqno, txn.finish().unwrap());
        assert!(table.memory_bytes() <= before, "{before} bytes became {}", table.memory_bytes());
    }
    assert!(table.memory_bytes() < full * 85 / 100, "{full} bytes became {}", table.memory_bytes());
    let left = fields(&mut table.begin(0, &mut scratch)).into_iter().map(|(name, _)| name);
    assert!(left.eq(names[50..].iter().map(|name| name.as_bytes())));
}
