//! docs/protocol.md and its example frames say what the code does.

use braidstream_peer::{frame, parts};
use braidstream_replication::wire::{
    BadFrame, CollectedAnswer, Data, Direction, EndReason, Fragment, Hello, Lane, LinkMessage,
    LogMark, MAX_FRAME_BYTES, Offer, Open, Record, TimeAnswer, TimeBound, TimeGuess, TimeMessage,
    TimeQuestion, ToConsumer, ToProducer, Transfer, put_data, split_frame,
};
use braidstream_replication::{Branch, Fullness, History, HistoryId, LinkError, Snapshot, State};
use braidstream_seats::table::{Effect, Entry, Scratch, Table, Value, decode_chunk};

const DOC: &str = include_str!("../../../docs/protocol.md");
const EXAMPLES: &str = include_str!("../example-frames.md");
const PARTITION: u16 = 300;
const LINK_WINDOW: u64 = 8 << 20;
const STREAM_WINDOW: u64 = 2 << 20;
const BRANCHES: [Branch; 2] = [
    Branch { id: HistoryId { epoch: 1, tag: 77 }, first: 1 },
    Branch { id: HistoryId { epoch: 2, tag: 99 }, first: 6 },
];

fn example_frames() -> Vec<Vec<u8>> {
    let blocks = EXAMPLES.split("```hex\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let bytes = |block: &str| {
        let words =
            block.lines().flat_map(|line| line.split('#').next().unwrap().split_whitespace());
        words.map(|word| u8::from_str_radix(word, 16).unwrap()).collect()
    };
    blocks.map(bytes).collect()
}

fn hello(node: u32, incarnation: u64, dialed: u32, attempt: u64) -> Vec<u8> {
    let (cluster, partitions) = (0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f, 4_096);
    let credit = LINK_WINDOW;
    let hello =
        Hello { cluster, partitions, node, incarnation, dialed, attempt, credit, lineage: 0 };
    frame(|out| LinkMessage::Hello(hello).put(out))
}

/// The example's records, with changes that a real table made.
fn records() -> Vec<u8> {
    let (mut table, mut scratch, mut records) = (Table::default(), Scratch::default(), Vec::new());
    Record::Branch(BRANCHES[1].id).put(&mut records);
    let mut txn = table.begin(30_000, &mut scratch);
    txn.set(b"A:1", b"ada", Some(60_000)).unwrap();
    txn.set(b"A:2", b"ada", Some(60_000)).unwrap();
    let hold = txn.finish().unwrap();
    Record::Prepare(hold).put(&mut records);
    table.apply(7, hold);
    let mut txn = table.begin(30_001, &mut scratch);
    assert!(txn.delete(b"A:1"));
    Record::Prepare(txn.finish().unwrap()).put(&mut records);
    Record::Abort { first: 8 }.put(&mut records);
    records
}

/// A table orders its items by a random hash, so the example's chunk is read instead of made.
fn example_chunk(frames: &[Vec<u8>]) -> &[u8] {
    let chunk = parts(&frames[6][8..]).nth(1).unwrap().0.body;
    let mut items = Vec::new();
    let header = decode_chunk(chunk, |item| items.push(item)).unwrap();
    assert_eq!((header.seqno, header.purged, items.len()), (40, 0, 2));
    assert_eq!((items[0].seqno, items[0].effect), (12, Effect::Delete { key: b"A:1" }));
    assert_eq!((items[1].seqno, items[1].effect.key()), (40, Some(&b"A:3"[..])));
    let Effect::Put { entry: Entry { value: Value::Hash(fields), .. }, .. } = items[1].effect
    else {
        panic!("{items:?}")
    };
    assert_eq!(Vec::from_iter(fields.iter()), [(&b"f"[..], &b"v"[..])]);
    let (mut table, mut written) = (Table::default(), Vec::new());
    table.absorb(chunk).unwrap();
    table.snapshot(9).next_chunk(&mut written);
    assert_eq!(written.len(), chunk.len());
    chunk
}

#[test]
fn the_example_frames_are_what_the_codec_writes() {
    let (documented, records) = (example_frames(), records());
    let history = History(BRANCHES[..1].to_vec());
    let open = Open { epoch: 2, last: 6, commit: 4, credit: STREAM_WINDOW, history, resume: None };
    let changes = Data::Changes { after: 5, commit: 7, records: &records };
    let cost = put_data(&mut Vec::new(), PARTITION, 2, &changes);
    let end = |reason, seqno| ToConsumer::End { reason, seqno };
    let question = TimeQuestion { round: 3, asked_at: 900 };
    let answer = TimeAnswer { question, steady: 30_000, wall: 30_002, lag: 2, guess: None };
    let bound = TimeBound { question, time: 30_001 };
    let fragment =
        Fragment { lane: Lane::Changes, offset: 0, length: 300_000, bytes: &[0x30, 0xac, 2] };
    let written = [
        hello(0, 2, 1, 3),
        hello(1, 1, 0, 0),
        frame(|out| ToProducer::Open(open).put(out, PARTITION, 1)),
        frame(|out| end(EndReason::Rollback, 5).put(out, PARTITION, 1)),
        frame(|out| {
            ToConsumer::Accept { log_end: 9 }.put(out, PARTITION, 2);
            LinkMessage::Ping(12).put(out);
            put_data(out, PARTITION, 2, &changes);
        }),
        frame(|out| {
            LinkMessage::Pong(12).put(out);
            ToProducer::Ack { synced: 9, credit: STREAM_WINDOW + cost }.put(out, PARTITION, 2);
            LinkMessage::Credit(LINK_WINDOW + cost).put(out);
        }),
        frame(|out| {
            let history = History(BRANCHES.to_vec());
            put_data(out, PARTITION, 2, &Data::SnapshotStart { since: 9, to: 40, history });
            put_data(out, PARTITION, 2, &Data::SnapshotChunk(example_chunk(&documented)));
            put_data(out, PARTITION, 2, &Data::SnapshotEnd);
        }),
        frame(|out| ToProducer::Close(EndReason::EpochChanged).put(out, PARTITION, 2)),
        frame(|out| end(EndReason::Closed, 0).put(out, PARTITION, 2)),
        frame(|out| ToProducer::Rebuild.put(out, PARTITION, 3)),
        frame(|out| LinkMessage::Memory(Fullness::Full).put(out)),
        frame(|out| LinkMessage::MapVersion(42).put(out)),
        frame(|out| LinkMessage::Time(TimeMessage::Question(question)).put(out)),
        frame(|out| LinkMessage::Time(TimeMessage::Answer(answer)).put(out)),
        frame(|out| LinkMessage::TimeGuess(TimeGuess { margins: Some([40, 45]) }).put(out)),
        frame(|out| LinkMessage::Time(TimeMessage::Bound(bound)).put(out)),
        frame(|out| LinkMessage::Time(TimeMessage::Passed(bound)).put(out)),
        frame(|out| LinkMessage::TakesFragments.put(out)),
        frame(|out| fragment.put(out, PARTITION, 3)),
        frame(|out| LinkMessage::Window(32 << 20).put(out)),
        frame(|out| LinkMessage::Reading.put(out)),
        frame(|out| {
            let (partition, stream, bytes, is_needed) = (PARTITION, 3, 1_000_000, false);
            LinkMessage::Offer(Offer { partition, stream, bytes, is_needed, transfer: None })
                .put(out);
        }),
        frame(|out| {
            let (partition, stream, bytes, is_needed) = (PARTITION, 3, 1_000_000, false);
            let transfer = Some(Transfer::Records { to: 40 });
            LinkMessage::Offer(Offer { partition, stream, bytes, is_needed, transfer }).put(out);
        }),
        frame(|out| {
            LinkMessage::QueuesOffers.put(out);
            LinkMessage::Take(PARTITION, 3).put(out);
        }),
        frame(|out| {
            LinkMessage::Heard(LogMark { incarnation: 7, position: 300 }).put(out);
            LinkMessage::Synced(LogMark { incarnation: 9, position: 1_000_000 }).put(out);
        }),
        frame(|out| LinkMessage::Time(TimeMessage::Collect(question)).put(out)),
        frame(|out| {
            let answer = CollectedAnswer { member: 2, map_version: 42, answer };
            LinkMessage::Time(TimeMessage::Collected(answer)).put(out);
        }),
    ];
    assert_eq!(documented, written);
}

#[test]
fn the_example_frames_decode_and_show_every_documented_kind() {
    let mut kinds = Vec::new();
    for bytes in example_frames() {
        let payload = split_frame(&mut &bytes[..], MAX_FRAME_BYTES).unwrap().unwrap();
        for (part, _) in parts(payload) {
            match part.direction() {
                Direction::Link => assert!(LinkMessage::read(part).unwrap().is_some()),
                Direction::ToProducer => assert!(ToProducer::read(part).is_ok()),
                Direction::ToConsumer => assert!(ToConsumer::read(part).is_ok()),
                Direction::Data if Fragment::read(part).unwrap().is_some() => {}
                Direction::Data => assert!(Data::read(part.kind, part.body).is_ok()),
            }
            kinds.push(format!("{:02x}", part.kind));
        }
    }
    kinds.sort();
    kinds.dedup();
    let rows = DOC.lines().filter_map(|line| line.strip_prefix("| `0x"));
    assert_eq!(Vec::from_iter(rows.map(|row| &row[..2])), kinds);
}

/// So no message is without an example that pins its bytes.
#[test]
fn no_kind_decodes_but_the_documented_ones() {
    let is_documented = |kind| DOC.contains(&format!("\n| `0x{kind:02x}` |"));
    for kind in (0..=u8::MAX).filter(|&kind| !is_documented(kind)) {
        for length in 0..16 {
            let payload = [vec![kind, 0, 0, length], vec![0; length.into()]].concat();
            let (part, _) = parts(&payload).next().unwrap();
            let is_unknown = match part.direction() {
                Direction::Link => LinkMessage::read(part) == Ok(None),
                Direction::ToProducer => ToProducer::read(part).is_err(),
                Direction::ToConsumer => ToConsumer::read(part).is_err(),
                Direction::Data => {
                    Data::read(part.kind, part.body).is_err() && Fragment::read(part) == Ok(None)
                }
            };
            assert!(is_unknown, "{kind:#04x}");
        }
    }
}

#[test]
fn every_end_reason_and_link_error_is_listed() {
    for &reason in EndReason::ALL {
        assert!(DOC.contains(&format!("\n| {} | `{reason}` |", reason as u8)), "{reason}");
    }
    for error in [
        LinkError::Disconnected,
        LinkError::Silence,
        LinkError::NotReading,
        LinkError::Superseded,
        LinkError::Frame(BadFrame::TooLong),
        LinkError::Frame(BadFrame::Checksum),
        LinkError::Framing,
        LinkError::NoHello,
        LinkError::OtherVersion(2),
        LinkError::OtherCluster,
        LinkError::OtherPartitionCount(16),
        LinkError::WrongNode(3),
    ] {
        assert!(DOC.contains(&format!("\n| {error} |")), "{error}");
    }
}
