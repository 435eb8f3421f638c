//! Rows answer the same whether they are staged, committed, or in any number of runs on disk.

use braidstream_log::run::Stack;
use braidstream_node::Eviction;
use braidstream_replication::Snapshot;
use braidstream_seats::table::Table;

use crate::families::{BLOCKING, LISTS, RENAMES, SETS, SORTED_SETS, STREAMS};
use crate::generator::Generator;
use crate::support::Session;

/// Writes a run, and leaves in memory only what that lacks.
fn spill(session: &mut Session, stack: &mut Stack) {
    let (mut run, mut blocks) = (session.table.sorted_run(7), vec![Vec::new()]);
    while run.next_chunk(blocks.last_mut().unwrap()) {
        blocks.push(Vec::new());
    }
    *stack = stack.with_run(blocks);
    if stack.runs().len() == 5 {
        *stack = stack.merged(1..4 + session.seqno as usize % 2);
    }
    session.table.take_stack(stack.clone());
    while session.table.evict(Eviction::All) {}
}

#[test]
fn collections_that_are_partly_staged_and_partly_on_disk_answer_as_in_memory() {
    for (seed, family) in (0..).zip([&SORTED_SETS, &SETS, &LISTS, &STREAMS, &RENAMES, &BLOCKING]) {
        let (mut plain, mut layered, mut stack) = <(Session, Session, Stack)>::default();
        let mut generator = Generator::new(seed);
        (generator.family, layered.in_flight) = (Some(family), 3);
        for (index, request) in (0..4_000).flat_map(|_| generator.requests()).enumerate() {
            let (expected, actual) = (plain.send(&request), layered.send(&request));
            let is_random = request[0].contains("RAND") || request[0] == "SPOP";
            assert!(
                expected == actual
                    || (is_random && crate::agree_loosely(&request[0], &expected, &actual)),
                "request {index}, {request:?}\nIn memory: {}\nIn layers: {}",
                expected.escape_ascii(),
                actual.escape_ascii(),
            );
            if index % 50 == 49 {
                spill(&mut layered, &mut stack);
            }
        }
        assert!(layered.disk_reads > 50, "only {} reads went to the disk", layered.disk_reads);
    }
}

#[test]
fn the_ends_of_a_drained_queue_are_found_without_reading_its_deleted_rows() {
    let (mut session, mut stack) = <(Session, Stack)>::default();
    let fan = |place: u32| format!("{place:x<200}");
    let fans = (0..30_000).flat_map(|place| [place.to_string(), fan(place)]);
    session.send(["ZADD".into(), "line".into()].into_iter().chain(fans));
    spill(&mut session, &mut stack);
    for pop in ["ZPOPMIN", "ZPOPMAX"] {
        session.send([pop, "line", "14000"]);
    }
    spill(&mut session, &mut stack);
    session.table = Table::open(stack);
    for (pop, place) in [("ZPOPMIN", 14_000), ("ZPOPMAX", 15_999)] {
        session.disk_reads = 0;
        assert!(String::from_utf8(session.send([pop, "line"])).unwrap().contains(&fan(place)));
        assert!(session.disk_reads < 80, "{pop} made {} reads", session.disk_reads);
    }
}

#[test]
fn many_pops_in_one_request_find_their_missing_blocks_together() {
    let (mut session, mut stack) = <(Session, Stack)>::default();
    let fans = (0..30_000).flat_map(|place| [place.to_string(), format!("fan{place}")]);
    session.send(["ZADD".into(), "line".into()].into_iter().chain(fans));
    spill(&mut session, &mut stack);
    session.table = Table::open(stack);
    session.send(["MULTI"]);
    (0..100).for_each(|_| _ = session.send(["ZPOPMIN", "line"]));
    assert!(String::from_utf8(session.send(["EXEC"])).unwrap().contains("fan99"));
    assert!(session.dropped_attempts < 10, "{} attempts", session.dropped_attempts);
    assert_eq!(session.send(["ZRANK", "line", "fan100"]), b":0\r\n");
}
