use braidstream_log::run::Stack;
use braidstream_node::{Application, Table as NodeTable, TableSnapshot};

use super::*;
use crate::Seats;
use crate::table::sessions::{Event, GatewayId, Number, Record};
use crate::table::{Note, Scratch};

const LIMIT: usize = 16 << 20;
const PARTITIONS: u16 = 64;

fn open(limit: usize) -> Vec<Table> {
    let (seats, version) = (Seats::new(limit as u64, PARTITIONS.into()), Table::with_notes());
    let mut tables = Vec::from_iter((0..PARTITIONS).map(|_| seats.open(0).unwrap()));
    tables.iter_mut().for_each(|it| it.follow_cluster_version(version.cluster_version.clone()));
    tables
}

/// Stages and applies a record, as an active does.
fn log(table: &mut Table, gateway: GatewayId, number: Number, event: Event) {
    let (mut record, mut scratch) = (Vec::new(), Scratch::default());
    Record { gateway, number, floor: 1, event }.write(&mut record);
    let mut txn = table.begin(1, &mut scratch);
    txn.add_note(Note::Session(&record));
    let (change, seqno) = (txn.finish().unwrap(), table.items.seqno + 1);
    table.stage(seqno, change);
    NodeTable::apply(table, seqno, change).unwrap();
}

/// A gateway writes once to every table, and dies.
fn visit(tables: &mut [Table], gateway: GatewayId, reply: &[u8]) {
    for table in tables {
        log(table, gateway, 1, Event::Fence { previous: 0, time: 1 });
        log(table, gateway, 2, Event::Request(Some(reply)));
    }
}

fn pass(tables: &mut [Table], seconds: Visits) {
    (0..seconds).for_each(|_| tables.iter_mut().for_each(|it| _ = it.age()));
}

fn memory(tables: &[Table]) -> usize {
    tables.iter().map(Table::memory_bytes).sum()
}

fn reply_of(table: &Table, gateway: GatewayId) -> Option<Option<&[u8]>> {
    Some(table.sessions().get(gateway)?.requests().next()?.1)
}

#[test]
fn all_of_a_nodes_sessions_stay_within_its_bound() {
    for (gateways, reply_bytes, bound) in [(8, 60_000, LIMIT / 7), (600, 0, LIMIT / 4)] {
        let mut tables = open(LIMIT);
        for gateway in 0..gateways {
            visit(&mut tables, gateway, &vec![0; reply_bytes]);
            assert!(memory(&tables) <= bound, "{} after {gateway}", memory(&tables));
        }
        assert!(tables.iter().all(|it| reply_of(it, gateways - 1).is_some()), "the newest stay");
    }
}

#[test]
fn long_replies_push_out_no_session_and_no_short_reply() {
    let mut tables = open(LIMIT);
    visit(&mut tables, 0, b"+OK");
    (1..9).for_each(|gateway| visit(&mut tables, gateway, &[0; 60_000]));
    assert!(tables.iter().all(|it| reply_of(it, 0) == Some(Some(b"+OK"))));
}

#[test]
fn what_a_dead_gateway_has_left_goes_with_no_further_write() {
    let mut tables = open(LIMIT);
    visit(&mut tables, 7, &[0; 2_000]);
    pass(&mut tables, REPLY_LIFETIME);
    assert!(tables.iter().all(|it| reply_of(it, 7).flatten().is_some()));
    pass(&mut tables, 1);
    assert!(tables.iter().all(|it| reply_of(it, 7) == Some(None)));
    pass(&mut tables, SESSION_LIFETIME - REPLY_LIFETIME);
    assert_eq!(memory(&tables), 0);
}

#[test]
fn unused_replies_soon_make_room_for_a_busy_partitions() {
    let mut tables = open(LIMIT);
    (0..4).for_each(|gateway| visit(&mut tables[1..], gateway, &[0; 60_000]));
    pass(&mut tables, SHORTEST_LIFETIME + 1);
    visit(&mut tables[..1], 9, &[0; 60_000]);
    assert!(reply_of(&tables[0], 9).flatten().is_some());
}

#[test]
fn a_node_whose_runs_are_full_of_replies_opens_within_its_bound() {
    let (mut filled, mut opened) = (open(usize::MAX), open(LIMIT));
    (0..8).for_each(|gateway| visit(&mut filled, gateway, &[0; 60_000]));
    assert!(memory(&filled) > LIMIT);
    for (old, new) in filled.iter_mut().zip(&mut opened) {
        let (mut image, mut blocks, mut has_more) = (old.sorted_run(0), Vec::new(), true);
        while has_more {
            has_more = image.read_chunk(blocks.push_mut(Vec::new())).unwrap();
        }
        new.open_stack(Stack::default().with_run(blocks)).unwrap();
    }
    assert!(memory(&opened) <= LIMIT / 7, "{}", memory(&opened));
    assert!(opened.iter().all(|it| reply_of(it, 0).is_some()));
}
