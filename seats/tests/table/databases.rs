//! Each database's count of keys.

use braidstream_log::run::Stack;
use braidstream_node::TableSnapshot;
use braidstream_replication::State;
use braidstream_seats::Database;
use braidstream_seats::table::{Scratch, Table};

use crate::support::{Active, NOW, absorb_all};

fn key(database: u8, number: usize) -> Vec<u8> {
    Database::new(database).unwrap().key_of(number.to_string().as_bytes()).into()
}

fn counts(table: &Table) -> [usize; 3] {
    let mut scratch = Scratch::default();
    [0, 1, 2].map(|it| table.begin(NOW, &mut scratch).key_count_in(Database::new(it).unwrap()))
}

fn on_disk(mut image: impl TableSnapshot) -> Table {
    let mut blocks = vec![Vec::new()];
    while image.read_chunk(blocks.last_mut().unwrap()).unwrap() {
        blocks.push(Vec::new());
    }
    Table::open(Stack::default().with_run(blocks))
}

#[test]
fn counts_follow_staging_expiry_snapshots_and_the_loss_of_the_state() {
    let mut active = Active::default();
    active.commit(|txn| {
        for (database, keys) in [(0, 5), (1, 1000), (2, 3)] {
            let expiry = (database == 2).then_some(NOW + 1);
            (0..keys).for_each(|n| txn.set(&key(database, n), b"v", expiry).unwrap());
        }
    });
    let change = active.propose(|txn| {
        txn.delete(&key(1, 0));
        txn.set(&key(1, 1), b"again", None).unwrap();
        txn.set(&key(0, 9), b"new", None).unwrap();
    });
    assert_eq!(counts(&active.table), [6, 999, 3]);
    active.table.discard_pending();
    assert_eq!(counts(&active.table), [5, 1000, 3]);
    active.table.apply(2, &change);
    let expiry = active.table.expire_due(NOW + 10_000, 10_000, &mut active.scratch).change.to_vec();
    active.table.apply(3, &expiry);

    let mut copy = Table::with_notes();
    absorb_all(&mut copy, active.table.snapshot(0));
    let mut stateless = copy.sorted_run(0);
    stateless.set_state(b"unreadable");
    let reopened = on_disk(active.table.sorted_run(0));
    for table in [&active.table, &copy, &reopened, &on_disk(stateless)] {
        assert_eq!(counts(table), [6, 999, 0]);
    }
}
