//! A gap in the log costs only its own writes (rule D8).

use std::collections::BTreeSet;

use braidstream_log::run::Stack;
use braidstream_node::Table as _;
use braidstream_replication::{Salvaged, Snapshot, State};
use braidstream_seats::table::{Table, decode_change};

use crate::on_disk::{checkpoint, evict_all};
use crate::support::Session;

/// `K` and `L` stand for keys of the kind that comes first, `N` for a small number, and `V` for a value.
const WRITES: [(&str, &[&str]); 6] = [
    ("s", &["SET K V", "SET K V PX 9000N", "PERSIST K", "PEXPIRE K 8000N", "APPEND K N", "DEL K"]),
    (
        "h",
        &["HSET K N V", "HSET K N V N V", "HDEL K N", "HPEXPIRE K 7000N FIELDS 1 N", "RENAME K L"],
    ),
    ("t", &["SADD K N N", "SREM K N", "SMOVE K L N", "PEXPIRE K 6000N"]),
    ("z", &["ZADD K N N N N", "ZINCRBY K N N", "ZREM K N", "ZPOPMIN K", "ZUNIONSTORE K 1 L"]),
    ("l", &["RPUSH K N N", "LPUSH K N", "LPOP K", "LINSERT K AFTER N N", "LMOVE K L LEFT RIGHT"]),
    (
        "x",
        &[
            "XADD K * f V",
            "XGROUP CREATE K g 0 MKSTREAM",
            "XREADGROUP GROUP g cN COUNT 1 STREAMS K >",
            "XGROUP DELCONSUMER K g cN",
            "XTRIM K MAXLEN N",
        ],
    ),
];
const KEYS_OF_A_KIND: u8 = 3;

fn session() -> Session {
    let mut session = Session::default();
    (session.table, session.now) = (Table::with_notes(), 1_000);
    session
}

/// Returns the changes.
fn run<S: AsRef<str>>(session: &mut Session, lines: &[S]) -> Vec<Vec<u8>> {
    session.changes = Some(Vec::new());
    lines.iter().for_each(|line| drop(session.say(line.as_ref())));
    session.changes.take().unwrap()
}

fn salvage(damaged: &mut Session, pending: &[Vec<u8>], later: &[Vec<u8>]) {
    let mut salvager = damaged.table.salvager(pending).unwrap();
    later.iter().for_each(|change| salvager.take(Salvaged::Change(change)));
    let anew = salvager.finish(damaged.seqno + pending.len() as u64);
    pending.iter().cloned().chain(anew).for_each(|change| damaged.commit(change));
}

fn random_writes(count: usize, random: &mut fastrand::Rng) -> Vec<String> {
    let write = |_| {
        let (kind, writes) = random.choice(WRITES).unwrap();
        let words = random.choice(writes).unwrap().split(' ').map(|word| match word {
            "K" | "L" => format!("{kind}{}{{s}}", random.u8(..KEYS_OF_A_KIND)),
            "V" => random.alphabetic().to_string().repeat(random.choice([1, 700]).unwrap()),
            _ if word.len() > 5 || !word.ends_with('N') => word.into(),
            _ => word.replace('N', &random.u8(..8).to_string()),
        });
        Vec::from_iter(words).join(" ")
    };
    (0..count).map(write).collect()
}

fn all_keys() -> impl Iterator<Item = String> {
    WRITES.iter().flat_map(|it| (0..KEYS_OF_A_KIND).map(|n| format!("{}{n}{{s}}", it.0)))
}

/// All that a client can see of a key. It checks that its length and its indexes fit its elements.
fn look(session: &mut Session, key: &str) -> Vec<String> {
    let mut say = |line: &str| session.say(&line.replace('@', key));
    let count = |reply: &str| reply.trim_matches(['[', ']']).split_whitespace().count();
    let (length, all, others): (_, _, &[_]) = match &key[..1] {
        "h" => ("HLEN @", "HKEYS @", &["HMGET @ 0 1 2 3 4 5 6 7", "HPTTL @ FIELDS 4 0 1 2 3"]),
        "t" => ("SCARD @", "SMEMBERS @", &[]),
        "z" => ("ZCARD @", "ZRANGE @ -inf +inf BYSCORE", &["ZMSCORE @ 0 1 2 3 4 5 6 7"]),
        "l" => ("LLEN @", "LRANGE @ 0 -1", &["LRANGE @ 0 -1"]),
        "x" => return ["XLEN @", "XRANGE @ - +", "XINFO GROUPS @", "XPENDING @ g"].map(say).into(),
        _ => return ["GET @", "PTTL @"].map(say).into(),
    };
    let all = say(all);
    assert_eq!(say(length), count(&all).to_string(), "{key} has {all}");
    let mut seen = Vec::from_iter(all.trim_matches(['[', ']']).split(' ').map(String::from));
    seen.sort();
    seen.extend(others.iter().chain(&["PTTL @"]).map(|line| say(line)));
    seen
}

#[test]
fn every_key_that_the_gap_did_not_write_is_right_and_the_others_are_sound() {
    let (mut right, mut wrong) = (0, 0);
    for seed in 0..400 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (mut whole, mut damaged) = (session(), session());
        let counts =
            [random.usize(..300), random.usize(..3), random.usize(..8), random.usize(..300)];
        let [before, pending, gap, later] =
            counts.map(|it| run(&mut whole, &random_writes(it, random)));
        before.into_iter().for_each(|change| damaged.commit(change));
        if seed % 2 == 1 && damaged.seqno > 0 {
            checkpoint(&mut damaged, &mut Stack::default());
            evict_all(&mut damaged);
        }
        salvage(&mut damaged, &pending, &later);

        let mut hit = BTreeSet::new();
        for change in &gap {
            decode_change(change, |it| _ = hit.insert(it.key().unwrap().to_vec())).unwrap();
        }
        for key in all_keys() {
            let (found, expected) = (look(&mut damaged, &key), look(&mut whole, &key));
            assert!(found == expected || hit.contains(key.as_bytes()), "seed {seed}: {key}");
            *(if found == expected { &mut right } else { &mut wrong }) += 1;
        }
        if gap.is_empty() {
            assert_eq!(damaged.table.len(), whole.table.len());
        }
    }
    assert!(right > 6_000 && wrong > 50, "{right} and {wrong}");
}

fn after_a_gap(before: &[&str], gap: &[&str], later: &[&str]) -> Session {
    let (mut whole, mut damaged) = (session(), session());
    let [before, _, later] = [before, gap, later].map(|lines| run(&mut whole, lines));
    before.into_iter().for_each(|change| damaged.commit(change));
    salvage(&mut damaged, &[], &later);
    damaged
}

#[test]
fn an_order_is_salvaged_though_its_transaction_confirms_an_older_hold() {
    let sale = ["MULTI", "PERSIST {s}hold", "PERSIST {s}lost", "SET {s}order ada", "EXEC"];
    after_a_gap(&["SET {s}hold ada PX 60000"], &["SET {s}lost bo PX 60000"], &sale).expect(
        "MGET {s}hold {s}lost {s}order => [ada nil ada]
        PTTL {s}hold => -1",
    );
}

#[test]
fn a_collection_that_the_gap_wrote_gets_the_later_writes() {
    let before = ["ZADD line 1 ada 2 bo", "RPUSH jobs a", "SET sold 1"];
    let gap = ["ZADD line 3 ada 4 cy", "RPUSH jobs b", "DEL sold", "SADD sold 1"];
    let later = ["ZADD line 5 ada 6 di", "RPUSH jobs c", "SADD sold 2"];
    after_a_gap(&before, &gap, &later).expect(
        "ZRANGE line 0 -1 WITHSCORES => [bo 2 ada 5 di 6]
        LRANGE jobs 0 -1 => [a c]
        SMEMBERS sold => [2]",
    );
}

#[test]
fn a_key_that_was_written_again_and_again_is_logged_once() {
    let sales = Vec::from_iter((0..1_000).map(|buyer| format!("SET seat buyer{buyer}")));
    let mut salvager = session().table.salvager(&[]).unwrap();
    run(&mut session(), &sales).iter().for_each(|change| salvager.take(Salvaged::Change(change)));
    assert!(salvager.finish(1).concat().len() < 50);
}

#[test]
fn what_the_copy_caught_up_on_by_a_snapshot_is_salvaged_if_that_ended() {
    for seed in 0..100 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (mut whole, mut damaged, counts) = (session(), session(), seed % 4 > 0);
        whole.table.keep_young_tombstones();
        let before = run(&mut whole, &random_writes(200, random));
        before.into_iter().for_each(|change| damaged.commit(change));
        let (since, unchanged) = (whole.seqno, whole.table.fork());
        run(&mut whole, &random_writes(200, random));
        let (mut snapshot, mut has_more) = (State::snapshot(&whole.table, since), true);
        let mut salvager = damaged.table.salvager(&[]).unwrap();
        while has_more {
            let mut chunk = Vec::new();
            has_more = snapshot.next_chunk(&mut chunk);
            salvager.take(Salvaged::Chunk(Some(since), &chunk));
        }
        salvager.take(Salvaged::SnapshotEnd { counts });
        salvager.finish(since).into_iter().for_each(|change| damaged.commit(change));
        if !counts {
            whole.table = unchanged;
        }
        for key in all_keys() {
            assert_eq!(look(&mut damaged, &key), look(&mut whole, &key), "seed {seed}: {key}");
        }
    }
}
