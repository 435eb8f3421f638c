//! The trace's checks can fail.

use braidstream_peer::{Fault, Trace, parts};
use braidstream_replication::History;
use braidstream_replication::wire::{
    Data, Direction, EndReason, Fragment, Lane, Open, ToConsumer, ToProducer, put_data,
};

/// Appends one of the two fragments of an encoded part.
fn put_half(out: &mut Vec<u8>, part: &[u8], is_second: bool) {
    let (first, second) = part.split_at(part.len() / 2);
    let (offset, bytes) = if is_second { (first.len(), second) } else { (0, first) };
    Fragment { lane: Lane::Snapshot, offset, length: part.len(), bytes }.put(out, 7, 1);
}

/// Traces one stream's messages, given as words.
fn trace(words: &str) -> Trace {
    let mut payload = Vec::new();
    let out = &mut payload;
    let (mut start, garbage) = (Vec::new(), [0x3f, 7, 1, 0]);
    put_data(
        &mut start,
        7,
        1,
        &Data::SnapshotStart { since: 5, to: 9, history: History::default() },
    );
    let chunk = |stream| {
        let mut part = Vec::new();
        put_data(&mut part, 7, stream, &Data::SnapshotChunk(&[0xff; 96]));
        part
    };
    for word in words.split(' ') {
        let open = Open {
            epoch: 1,
            last: 0,
            commit: 0,
            credit: 9,
            history: History::default(),
            resume: None,
        };
        match word {
            "open" => ToProducer::Open(open).put(out, 7, 1),
            "ack" => ToProducer::Ack { synced: 0, credit: 9 }.put(out, 7, 1),
            "close" => ToProducer::Close(EndReason::Closed).put(out, 7, 1),
            "accept" => ToConsumer::Accept { log_end: 0 }.put(out, 7, 1),
            "end" => ToConsumer::End { reason: EndReason::Closed, seqno: 0 }.put(out, 7, 1),
            "data" => _ = put_data(out, 7, 1, &Data::SnapshotEnd),
            "garbage" => out.extend(garbage),
            "start" => out.extend(&start),
            "start1" | "start2" => put_half(out, &start, word.ends_with('2')),
            "garbage1" | "garbage2" => put_half(out, &garbage, word.ends_with('2')),
            "chunk1" => put_half(out, &chunk(1), false),
            "foreign1" => put_half(out, &chunk(2), false),
            "overlong1" => put_half(out, &[chunk(1), vec![0]].concat(), false),
            // Changes whose first number never ends.
            "changes1" => {
                let mut part = Vec::new();
                put_data(
                    &mut part,
                    7,
                    1,
                    &Data::Changes { after: 0, commit: 0, records: &[0; 94] },
                );
                part[4..].fill(0xff);
                put_half(out, &part, false);
            }
            _ => panic!("{word}"),
        }
    }
    let mut trace = Trace::default();
    for (part, _) in parts(&payload) {
        let from = u32::from(part.direction() == Direction::ToProducer);
        trace.record(from, 1 - from, part);
    }
    trace
}

#[test]
fn lawful_streams_have_no_fault() {
    for words in [
        "open end",
        "open accept data ack close data end",
        "open accept end ack close",
        "open accept start1 end",
        "open accept chunk1 end",
    ] {
        assert_eq!(trace(words).faults(), [], "{words}");
        assert_eq!(trace(words).unended().count(), 0, "{words}");
    }
}

#[test]
fn a_message_in_fragments_counts_as_it_does_whole() {
    let seen = |words| {
        let trace = trace(words);
        assert_eq!(trace.faults(), []);
        trace.streams().map(|it| (it.data_bytes, it.snapshots.clone())).next().unwrap()
    };
    assert_eq!(seen("open accept start1 start2 data"), seen("open accept start data"));
    assert_eq!(seen("open accept start1 start2").1, [5]);
}

#[test]
fn a_message_that_an_end_cuts_short_counts_as_far_as_it_came() {
    assert_eq!(trace("open accept chunk1 end").streams().next().unwrap().data_bytes, 46);
}

#[test]
fn a_close_without_an_end_leaves_the_stream_unended() {
    assert_eq!(trace("open accept close").unended().count(), 1);
}

#[test]
fn each_break_of_the_life_cycle_is_found() {
    for (words, fault) in [
        ("open accept end end", Fault::SecondEnd),
        ("open accept end data", Fault::SentAfterEnd),
        ("open end accept", Fault::SentAfterEnd),
        ("open accept accept", Fault::SecondAccept),
        ("open data", Fault::DataBeforeAccept),
        ("open accept close ack", Fault::SentAfterClose),
        ("open end open", Fault::IdReused),
        ("end", Fault::NeverOpened),
        ("open accept garbage", Fault::Undecodable),
        ("open accept garbage1 garbage2", Fault::Undecodable),
        ("open accept garbage1 end", Fault::Undecodable),
        ("open accept foreign1 end", Fault::Undecodable),
        ("open accept overlong1 end", Fault::Undecodable),
        ("open accept changes1 end", Fault::Undecodable),
        ("open accept start2", Fault::Undecodable),
        ("open accept start1 end start2", Fault::SentAfterEnd),
        ("open accept start1 data", Fault::DataAmongFragments),
        ("open accept start1 start1", Fault::DataAmongFragments),
    ] {
        assert_eq!(trace(words).faults(), [(fault, 7, 1)], "{words}");
    }
}
