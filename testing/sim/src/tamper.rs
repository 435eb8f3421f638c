//! Changes one part of a frame, and keeps the frame sound.

use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Data, FRAME_HEADER_BYTES, LinkMessage, Offer, Part, Record, StreamId, finish_frame, put_data,
};

use crate::dice::Dice;
use crate::shape::MEMORY_LIMIT_BYTES;

/// A kind that is charged as data, and that no version has.
const UNKNOWN_DATA_KIND: u8 = 0x3f;

/// Spoils the first batch of records or snapshot's chunk, and returns its stream. Sizes stay as they are, so that
/// credit must still add up.
pub fn tamper(frame: &mut [u8], dice: &mut Dice) -> Option<StreamId> {
    let mut reader = Reader(&frame[FRAME_HEADER_BYTES..]);
    loop {
        let start = frame.len() - reader.0.len();
        let part = Part::read(&mut reader).ok()?;
        let spoilt = match Data::read(part.kind, part.body) {
            Ok(Data::Changes { after, commit, records: records @ [_, _, ..] }) => {
                spoil(part, after, commit, records, dice)
            }
            Ok(Data::SnapshotChunk([version, rest @ ..])) => {
                let (chunk, mut out) = ([&[!version], rest].concat(), Vec::new());
                put_data(&mut out, part.partition, part.stream, &Data::SnapshotChunk(&chunk));
                out
            }
            _ => continue,
        };
        let (range, stream) = (start..frame.len() - reader.0.len(), part.stream);
        if spoilt.len() == range.len() {
            frame[range].copy_from_slice(&spoilt);
            finish_frame(frame, FRAME_HEADER_BYTES);
            return Some(stream);
        }
    }
}

/// Makes each snapshot that is offered seem too large for the receiver's memory. Returns whether
/// there was one.
pub fn inflate_offers(frame: &mut Vec<u8>) -> bool {
    let mut inflated = frame[..FRAME_HEADER_BYTES].to_vec();
    let mut reader = Reader(&frame[FRAME_HEADER_BYTES..]);
    while let Ok(part) = Part::read(&mut reader) {
        match LinkMessage::read(part) {
            Ok(Some(LinkMessage::Offer(offer))) => {
                let offer = Offer { bytes: 2 * MEMORY_LIMIT_BYTES, ..offer };
                LinkMessage::Offer(offer).put(&mut inflated);
            }
            _ => part.put(&mut inflated),
        }
    }
    finish_frame(&mut inflated, FRAME_HEADER_BYTES);
    std::mem::replace(frame, inflated) != *frame
}

fn spoil(part: Part, after: u64, commit: u64, records: &[u8], dice: &mut Dice) -> Vec<u8> {
    let (mut out, mut aborts) = (Vec::new(), Vec::new());
    let data = match dice.up_to(4) {
        0 => Data::Changes { after: after + 1, commit, records },
        1 if after > 0 => Data::Changes { after: after - 1, commit, records },
        2 => Data::Changes { after, commit: after + records.len() as u64, records },
        3 => {
            // Committed, or not logged yet.
            let first = dice.pick(&[1, after + records.len() as u64]);
            while aborts.len() < records.len() {
                Record::Abort { first }.put(&mut aborts);
            }
            Data::Changes { after, commit, records: &aborts }
        }
        _ => {
            Part { kind: UNKNOWN_DATA_KIND, ..part }.put(&mut out);
            return out;
        }
    };
    put_data(&mut out, part.partition, part.stream, &data);
    out
}
