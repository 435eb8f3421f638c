//! The trace's checks can fail.

use braidstream_peer::{Fault, Trace, parts};
use braidstream_replication::History;
use braidstream_replication::wire::{
    Data, Direction, EndReason, Open, ToConsumer, ToProducer, put_data,
};

/// Traces one stream's messages, given as words.
fn trace(words: &str) -> Trace {
    let mut payload = Vec::new();
    let out = &mut payload;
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
            "garbage" => out.extend([0x3f, 7, 1, 0]),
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
    for words in ["open end", "open accept data ack close data end", "open accept end ack close"] {
        assert_eq!(trace(words).faults(), [], "{words}");
        assert_eq!(trace(words).unended().count(), 0, "{words}");
    }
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
    ] {
        assert_eq!(trace(words).faults(), [(fault, 7, 1)], "{words}");
    }
}
