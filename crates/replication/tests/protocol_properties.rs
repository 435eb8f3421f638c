//! Seeded properties of the wire's parsers, and of rollback points.

use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Data, Direction, EndReason, Fragment, Lane, LinkMessage, MAX_FRAME_BYTES, Open, Part, Record,
    Resume, SnapshotName, ToConsumer, ToProducer, begin_frame, finish_frame, put_data, split_frame,
};
use braidstream_replication::{Branch, History, HistoryId, Malformed};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

fn seeded() -> ProptestConfig {
    let rng_seed = RngSeed::Fixed(1);
    ProptestConfig { cases: 1_000, rng_seed, failure_persistence: None, ..Default::default() }
}

/// A log written out in full: each record, as the branch that wrote it.
type Log = Vec<HistoryId>;

fn history_of(log: &Log) -> History {
    let starts = (0..log.len()).filter(|&index| index == 0 || log[index] != log[index - 1]);
    History(starts.map(|index| Branch { id: log[index], first: index as u64 + 1 }).collect())
}

/// Each active starts from a prefix of some earlier one's log. Some reuse an epoch under another
/// tag, as after a forced election or in a cluster that was founded again.
fn family_of_logs() -> impl Strategy<Value = Vec<Log>> {
    let reign = (0..4usize, prop_oneof![9 => 0..4usize, 1 => 0..500usize], 1..6usize, 0..10u64);
    vec(reign, 1..200).prop_map(|reigns| {
        let mut logs = vec![Log::new()];
        for (tag, (parents_back, lost, written, skipped_epochs)) in (1..).zip(reigns) {
            let mut log = logs[logs.len().saturating_sub(1 + parents_back)].clone();
            log.truncate(log.len().saturating_sub(lost));
            let epoch = log.last().map_or(0, |id| id.epoch) + 1 + skipped_epochs / 8;
            log.extend(vec![HistoryId { epoch, tag }; written]);
            logs.push(log);
        }
        logs
    })
}

/// Every size of varint is as likely as any other.
fn number() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift)
}

/// A part that holds any message of a stream.
fn message() -> impl Strategy<Value = Vec<u8>> {
    let fields = ([number(), number(), number(), number(), number()], any::<u16>());
    (0..10, fields, vec(any::<u8>(), 0..40)).prop_map(|(kind, (numbers, partition), bytes)| {
        let ([stream, a, b, c, d], mut encoded) = (numbers, Vec::new());
        let (out, reason) = (&mut encoded, EndReason::from_code(a % 17));
        let ids = bytes.iter().zip(1..).map(|(&tag, epoch)| HistoryId { epoch, tag: tag.into() });
        let history = history_of(&ids.collect());
        let mut data = |data| _ = put_data(out, partition, stream, &data);
        match kind {
            0 => data(Data::Changes { after: a, commit: b, records: &bytes }),
            1 => data(Data::SnapshotStart { since: a, to: b, history }),
            2 => data(Data::SnapshotChunk(&bytes)),
            3 => data(Data::SnapshotEnd),
            4 => ToProducer::Open(Open {
                epoch: a,
                last: b,
                commit: c,
                credit: d,
                history,
                resume: (c % 2 == 1)
                    .then_some(Resume { snapshot: SnapshotName { stream, ordinal: a }, chunks: b }),
            })
            .put(out, partition, stream),
            5 => ToProducer::Ack { synced: a, credit: b }.put(out, partition, stream),
            6 => ToProducer::Close(reason).put(out, partition, stream),
            7 => ToConsumer::Accept { log_end: a }.put(out, partition, stream),
            8 => {
                let (offset, bytes) = (a as u16 as usize, &[&bytes[..], b"+"].concat());
                let length = offset + bytes.len() + b as u8 as usize;
                Fragment { lane: Lane::Snapshot, offset, length, bytes }
                    .put(out, partition, stream);
            }
            _ => ToConsumer::End { reason, seqno: b }.put(out, partition, stream),
        }
        encoded
    })
}

/// Decodes a payload's messages, and encodes them again.
fn rewrite(payload: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (mut reader, mut out) = (Reader(payload), Vec::new());
    while !reader.is_empty() {
        let part @ Part { kind, partition, stream, body } = Part::read(&mut reader)?;
        match part.direction() {
            Direction::Link => LinkMessage::read(part)?.iter().for_each(|it| it.put(&mut out)),
            Direction::ToProducer => ToProducer::read(part)?.put(&mut out, partition, stream),
            Direction::ToConsumer => ToConsumer::read(part)?.put(&mut out, partition, stream),
            Direction::Data => match Fragment::read(part)? {
                Some(fragment) => fragment.put(&mut out, partition, stream),
                None => _ = put_data(&mut out, partition, stream, &Data::read(kind, body)?),
            },
        }
    }
    Ok(out)
}

fn framed(payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let start = begin_frame(&mut bytes);
    bytes.extend(payload);
    finish_frame(&mut bytes, start);
    bytes
}

proptest! {
    #![proptest_config(seeded())]

    #[test]
    fn rollback_points_equal_a_comparison_of_every_record(
        logs in family_of_logs(),
        pairs in vec(any::<[Index; 4]>(), 20),
    ) {
        for [ours, theirs, our_end, their_end] in pairs {
            let prefix = |log: &Log, end: Index| log[..log.len().min(end.index(2 * log.len() + 1))].to_vec();
            let (ours, theirs) = (prefix(ours.get(&logs), our_end), prefix(theirs.get(&logs), their_end));
            let equal = ours.iter().zip(&theirs).take_while(|(our, their)| our == their).count();
            let (our_last, their_last) = (ours.len() as u64, theirs.len() as u64);
            let shared = history_of(&ours).shared_seqno(our_last, &history_of(&theirs), their_last);
            prop_assert_eq!(shared, (equal > 0).then_some(equal as u64));
        }
    }

    #[test]
    fn messages_survive_decoding(messages in vec(message(), 0..8)) {
        prop_assert_eq!(rewrite(&messages.concat()), Ok(messages.concat()));
    }

    #[test]
    fn a_damaged_message_is_refused_or_reads_as_a_whole_one(
        mut bytes in message(),
        damage in vec((any::<Index>(), any::<u8>()), 1..4),
    ) {
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte;
        }
        let mut records = Reader(&bytes);
        while Record::read(&mut records).is_ok() {}
        if let Ok(rewritten) = rewrite(&bytes) {
            prop_assert_eq!(rewrite(&rewritten), Ok(rewritten));
        }
    }

    #[test]
    fn a_frame_is_taken_only_when_whole_and_intact(payload in message(), place: Index) {
        let mut bytes = framed(&payload);
        prop_assert_eq!(split_frame(&mut &bytes[..], MAX_FRAME_BYTES), Ok(Some(&payload[..])));
        let mut start = &bytes[..place.index(bytes.len())];
        prop_assert_eq!(split_frame(&mut start, MAX_FRAME_BYTES), Ok(None));
        let bit = place.index(8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(!matches!(split_frame(&mut &bytes[..], MAX_FRAME_BYTES), Ok(Some(_))));
    }
}
