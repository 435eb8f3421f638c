//! A follower's requests, made by hand so that they arrive at the worst moments (rules B2 and B3).

use braidstream_replication::State;
use braidstream_rig::{Rig, Setup, until};
use braidstream_seats::table::standby::{
    Answer, Conversion, Entries, Place, Put, Request, Verdict, decode, encode,
};
use braidstream_seats::table::{Scratch, Table};

use crate::sites::{catch_up, follow, setup, stale, start_both};

const PROMOTE: &str = "standby promote --accept-data-loss";

/// A standby of one partition, whose source and follower are gone.
pub fn orphan() -> (Rig, Put) {
    orphan_of(setup(1))
}

pub fn orphan_of(standby: Setup) -> (Rig, Put) {
    let (source, standby) = start_both(setup(1).partitions(1), standby.partitions(1));
    source.say("SET seat ada");
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    let record = ask(&standby, Request::Step { entries: 1 }, &[]).record;
    let (turn, from) = (record.turn, record.place);
    (standby, Put { turn, from, to: from.unwrap(), id: 1, part: 0, is_last: true, entries: 100 })
}

pub fn ask(standby: &Rig, request: Request, entries: &[u8]) -> Answer {
    let reply = standby.call(&[b"BULKFOLLOW", &b"0"[..], &encode(&request), entries]);
    decode(reply.as_bytes().unwrap()).unwrap()
}

/// Each write is a change of its own. `base` is a request that changes nothing.
pub fn put(standby: &Rig, base: Put, after: u64, writes: &[(&str, &str)]) -> Verdict {
    let place = |ahead| Place { seqno: base.to.seqno + ahead, ..base.to };
    let (mut table, mut scratch, mut entries) = <(Table, Scratch, Entries)>::default();
    for (seqno, (key, value)) in (place(after + 1).seqno..).zip(writes) {
        let mut txn = table.begin(1, &mut scratch);
        txn.set(key.as_bytes(), value.as_bytes(), None).unwrap();
        let change = txn.finish().unwrap();
        entries.add_change(seqno, change, Conversion::default()).unwrap();
        table.apply(seqno, change);
    }
    let put = Put { from: Some(place(after)), to: place(after + writes.len() as u64), ..base };
    ask(standby, Request::Put(put), &entries.take_last_part()).verdict
}

#[test]
fn a_write_applies_only_at_its_place_and_in_its_turn() {
    let (standby, base) = orphan();
    let seqno = || ask(&standby, Request::Step { entries: 1 }, &[]).record.place.unwrap().seqno;
    assert_eq!(put(&standby, base, 1, &[("seat", "gap")]), Verdict::Conflict);
    assert_eq!(put(&standby, base, 0, &[("seat", "bob"), ("seat", "eve")]), Verdict::Done);
    assert_eq!(put(&standby, base, 0, &[("seat", "bob")]), Verdict::Done);
    assert_eq!(seqno(), base.to.seqno + 2);
    let overlapping = [("seat", "known"), ("cart", "eve")];
    assert_eq!(put(&standby, base, 1, &overlapping), Verdict::Done);

    let mut other = base;
    other.to.branch.id.tag ^= 1;
    assert_eq!(put(&standby, other, 3, &[("seat", "foreign")]), Verdict::Conflict);

    standby.attempt(PROMOTE).unwrap();
    assert_eq!(put(&standby, base, 3, &[("seat", "late")]), Verdict::Conflict);
    assert_eq!(standby.say("MGET seat") + &standby.say("GET cart"), "eveeve");
}

#[test]
fn a_parcel_that_lacks_a_part_is_dropped() {
    let (standby, base) = orphan();
    let first = Put { is_last: false, ..base };
    assert_eq!(put(&standby, first, 0, &[("seat", "bob")]), Verdict::Done);
    let third = Put { part: 2, ..base };
    assert_eq!(put(&standby, third, 0, &[("seat", "eve")]), Verdict::Conflict);
    assert_eq!(stale(&standby, "GET seat"), "ada");
    standby.attempt(PROMOTE).unwrap();
    assert_eq!([standby.say("GET seat"), standby.say("DBSIZE")], ["ada", "1"]);
}

#[test]
fn a_whole_parcel_is_finished_before_anything_is_served_even_through_a_crash() {
    let (mut standby, base) = orphan();
    let keys = Vec::from_iter((0..4_000).map(|it| format!("{{a}}{it}")));
    let writes = Vec::from_iter(keys.iter().map(|key| (&**key, "sold")));
    assert_eq!(put(&standby, base, 0, &writes), Verdict::Early);
    ask(&standby, Request::Step { entries: 1 }, &[]);
    let read = stale(&standby, "EXISTS {a}0 {a}3999");
    assert!(read != "1", "a stale read saw half of it");

    let (admin, mut site) = (standby.cluster.admin(), standby.status().site);
    site.set_role(braidstream_cluster::SiteRole::Selling);
    site.revision += 1;
    admin.change_site(braidstream_cluster::SiteChange { site, users: None }).unwrap();
    assert!(!["0", "1"].contains(&&*standby.say("EXISTS {a}0 {a}3999")));
    standby.cluster.kill(0).unwrap();
    standby.start_all();
    until("it is finished", || !standby.say("GET seat").starts_with('-'));
    assert_eq!(standby.say("DBSIZE"), "4001");
}
