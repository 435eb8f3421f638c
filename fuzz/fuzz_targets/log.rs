//! Any bytes as a segment, and any entries in it as a copy's journal.
//!
//! Nothing may panic. An intact frame is found again before any garbage, and whatever has loaded
//! can be read out as a snapshot that another table accepts.

#![no_main]

use braidstream_replication::journal::{Replay, entries};
use braidstream_replication::{Identity, Replicator, Settings, Snapshot, State, StoredCopy};
use braidstream_log::{encode_frame, parse_segment};
use braidstream_seats::table::Table;

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (garbage, batch) = input;
    parse_segment(garbage).unwrap();
    let frames = parse_segment(&[&encode_frame(0, batch), garbage].concat()).unwrap();
    assert_eq!(frames[0], (0, batch.to_vec()));

    let mut copy = StoredCopy::<Table>::default();
    for (_, entry) in entries(batch).flatten() {
        if copy.replay(entry).is_err() {
            copy = StoredCopy::default();
            copy.mark_damaged();
        }
    }
    let identity = Identity { cluster: 1, node: 0, incarnation: 1, partitions: 1, random: 0 };
    let mut node = Replicator::new(identity, Settings::default(), 0);
    node.handle_loaded(vec![copy]);
    let (mut snapshot, mut other, mut has_more) =
        (node.state(0).snapshot(0), Table::default(), true);
    while has_more {
        let mut chunk = Vec::new();
        has_more = snapshot.next_chunk(&mut chunk);
        other.absorb(&chunk).expect("a loaded table's snapshot is valid");
    }
    assert_eq!(other.snapshot(0).digest().unwrap(), node.state(0).snapshot(0).digest().unwrap());
});
