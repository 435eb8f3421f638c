//! Changes and chunks of version 1, in which a hash of any size is packed.
//!
//! Each copy turns such a hash into rows when it loads, from whatever checkpoint it has. So copies
//! differ in their rows' seqnos, and even in a hash's form, and must still work together.

use std::collections::BTreeMap;

use braidstream_replication::codec::{put_bytes, put_varint};
use braidstream_replication::{Seqno, State};
use braidstream_seats::table::{Hash, Scratch, Table, Txn};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Active, absorb_all};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const HEADER: [u8; 6] = [0x80, 0, 0, 0, 0, 1];
const PUT_HASH: u8 = 2;
const EDIT_FIELDS: u8 = 5;
const CHANGES: usize = 24;

fn packed(model: &Model) -> Vec<u8> {
    let mut packed = Vec::new();
    model.iter().flat_map(<[_; 2]>::from).for_each(|word| put_bytes(&mut packed, word));
    packed
}

fn old_chunk(seqno: usize, model: &Model) -> Vec<u8> {
    let mut chunk = vec![1, seqno as u8, 0];
    put_bytes(&mut chunk, &[&[2 | 1 << 3, b'h', seqno as u8], &packed(model)[..]].concat());
    chunk
}

/// By seqno, each change and its result. The hash keeps crossing the size at which it becomes rows.
fn old_history(random: &mut ChaCha8Rng) -> Vec<(Vec<u8>, Model)> {
    let (mut history, mut model) = (vec![Default::default()], Model::new());
    for _ in 0..CHANGES {
        let (is_put, mut edits) = (model.is_empty() || random.random_bool(0.1), Vec::new());
        if is_put {
            model = Model::from([(b"lasting".to_vec(), Vec::new())]);
        }
        for _ in 0..4 {
            let (name, value) = (vec![random.random_range(0..8)], vec![random.random(); 600]);
            put_bytes(&mut edits, &name);
            if random.random_bool(0.5) {
                put_varint(&mut edits, 1 + value.len() as u64);
                edits.extend(&value);
                model.insert(name, value);
            } else {
                edits.push(0);
                model.remove(&name);
            }
        }
        let (tag, body) = if is_put { (PUT_HASH, packed(&model)) } else { (EDIT_FIELDS, edits) };
        let mut change = [&HEADER[..], &[tag, 1, b'h']].concat();
        put_bytes(&mut change, &body);
        history.push((change, model.clone()));
    }
    history
}

/// A copy that had a checkpoint at one seqno, and a log up to another.
fn load(history: &[(Vec<u8>, Model)], checkpoint: usize, last: usize) -> Table {
    let mut table = Table::default();
    table.absorb(&old_chunk(checkpoint, &history[checkpoint].1)).unwrap();
    (checkpoint + 1..=last).for_each(|seqno| table.apply(seqno as Seqno, &history[seqno].0));
    table
}

fn hash<'a>(txn: &'a mut Txn) -> Hash<'a> {
    txn.get(b"h").unwrap().value.as_hash().unwrap()
}

fn contents(table: &Table) -> Model {
    let mut scratch = Scratch::default();
    let mut txn = table.begin(0, &mut scratch);
    let model = Model::from_iter(hash(&mut txn).iter().map(|(f, v)| (f.to_vec(), v.to_vec())));
    assert_eq!(hash(&mut txn).len(), model.len());
    model
}

#[test]
fn copies_that_converted_a_hash_at_different_seqnos_stay_equal() {
    let (mut random, mut forms) = (ChaCha8Rng::seed_from_u64(1), [[0; 2]; 2]);
    for _ in 0..5_000 {
        let history = old_history(&mut random);
        let mut up_to = |last: usize| random.random_range(1..=last);

        // The active inherits the last changes as prepares.
        let committed = CHANGES + 1 - up_to(4);
        let mut table = load(&history, up_to(committed), committed);
        let inherited = (committed + 1..=CHANGES).map(|seqno| (seqno as Seqno, &history[seqno].0));
        inherited.clone().for_each(|(seqno, change)| table.stage(seqno, change));
        for (seqno, change) in inherited {
            assert_eq!(contents(&table), history[CHANGES].1);
            table.apply(seqno, change);
        }
        let mut active = Active { table, seqno: CHANGES as Seqno, ..Active::default() };

        let position = up_to(6 * CHANGES).min(CHANGES);
        let mut replica = load(&history, up_to(position), position);
        absorb_all(&mut replica, active.table.snapshot(up_to(position) as Seqno));
        assert_eq!(contents(&replica), history[CHANGES].1);
        assert_eq!(replica.snapshot(0).digest().unwrap(), active.digest());

        let [first, second] = [&active.table, &replica].map(|table| {
            matches!(hash(&mut table.begin(0, &mut Scratch::default())), Hash::Rows(_))
        });
        forms[usize::from(first)][usize::from(second)] += 1;
        for step in 0..2 {
            let change = active.commit(|txn| {
                txn.hash_set(b"h", [(&[9][..], &[step][..])]).unwrap();
                txn.hash_delete(b"h", [&[step][..]]).unwrap();
            });
            replica.apply(active.seqno, &change);
            assert_eq!(contents(&replica), contents(&active.table));
            assert_eq!(replica.snapshot(0).digest().unwrap(), active.digest());
        }
    }
    assert!(forms.as_flattened().iter().all(|&count| count > 0), "{forms:?}");
}
