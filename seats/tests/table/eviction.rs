//! What each level of eviction leaves in memory.

use braidstream_node::Eviction;
use braidstream_replication::State;
use braidstream_seats::table::{Kind, Scratch, Table, Txn, set_hash_seed};

use crate::runs::Runs;
use crate::support::{Active, NOW};

#[derive(Default)]
struct Pair {
    active: Active,
    replica: Table,
    runs: [Runs; 2],
}

impl Pair {
    fn commit_at(&mut self, now: u64, write: impl FnOnce(&mut Txn)) {
        let mut txn = self.active.table.begin(now, &mut self.active.scratch);
        write(&mut txn);
        let change = txn.finish().unwrap();
        self.active.seqno += 1;
        self.active.table.stage(self.active.seqno, change);
        self.active.table.apply(self.active.seqno, change);
        self.replica.apply(self.active.seqno, change);
    }

    /// What the active and the replica then have in memory.
    fn after(&mut self, eviction: Eviction) -> [String; 2] {
        let mut runs = self.runs.iter_mut();
        [&mut self.active.table, &mut self.replica].map(|table| {
            runs.next().unwrap().add(table);
            while table.evict(eviction) {}
            let keys = ["sold", "held", "price", "room"].into_iter();
            Vec::from_iter(keys.filter(|key| is_in_memory(table, key))).join(" ")
        })
    }
}

/// It asks a fork, so as not to use the key.
fn is_in_memory(table: &Table, key: &str) -> bool {
    let (mut fork, mut scratch) = (table.fork(), Scratch::default());
    let mut txn = fork.begin_stale(NOW, &mut scratch);
    if let braidstream_seats::table::Value::Collection(rows) =
        txn.get(key.as_bytes()).unwrap().value
    {
        assert!(rows.get(&[0]).is_some());
    }
    fork.reads().unwrap().count() == 0
}

fn join_room(txn: &mut Txn, member: u8) {
    let joined = txn.edit_collection(b"room", Kind::Set, |rows| {
        rows.put(&[member], Some(&[]));
        rows.head.len += 1;
    });
    joined.unwrap();
}

fn during_a_sale() -> Pair {
    // Under one seed in some hundreds, an unused key shares its bit with a used one, and stays.
    set_hash_seed(1);
    let mut pair = Pair::default();
    pair.commit_at(NOW, |txn| {
        txn.set(b"sold", b"ada", Some(NOW + 600_000)).unwrap();
        txn.set(b"held", b"bob", Some(NOW + 600_000)).unwrap();
        txn.set(b"price", b"40", None).unwrap();
        join_room(txn, 0);
    });
    pair.commit_at(NOW, |txn| {
        assert!(txn.get(b"price").is_some() && txn.get(b"sold").is_some());
        txn.set(b"sold", b"ada", None).unwrap();
        join_room(txn, 1);
    });
    pair
}

#[test]
fn sold_seats_go_first_then_holds_and_last_what_is_used() {
    let mut pair = during_a_sale();
    assert_eq!(pair.after(Eviction::WithoutDeadlines), ["held price room", "held room"]);
    assert_eq!(pair.after(Eviction::Unused), ["price room", "room"]);
    assert_eq!(pair.after(Eviction::All), ["", ""]);
}

#[test]
fn a_busy_collection_stays_through_many_checkpoints_and_goes_once_it_is_idle() {
    let mut pair = during_a_sale();
    for minute in 1..4 {
        pair.commit_at(NOW + 60_000 * minute, |txn| join_room(txn, 1 + minute as u8));
        assert!(pair.after(Eviction::Unused).iter().all(|keys| keys.ends_with("room")));
    }
    for minute in 4..6 {
        pair.commit_at(NOW + 60_000 * minute, |txn| txn.set(b"other", b"", None).unwrap());
    }
    assert_eq!(pair.after(Eviction::Unused), ["", ""]);
}

#[test]
fn keys_fall_out_of_use_though_their_table_takes_no_change() {
    let mut pair = during_a_sale();
    assert_eq!(pair.after(Eviction::Unused), ["price room", "room"]);
    let Active { table, scratch, .. } = &mut pair.active;
    let in_memory = [30_000, 60_000, 90_000].map(|later| {
        assert!(table.begin(NOW + later, scratch).get(b"price").is_some());
        while braidstream_node::Table::evict(table, Eviction::Unused, NOW + later) {}
        ["price", "room"].map(|key| is_in_memory(table, key))
    });
    assert_eq!(in_memory, [[true, true], [true, false], [true, false]]);
}
