//! The encoding of journal entries: a kind byte, then a body.

use crate::codec::{Body, Reader, put_varint};
use crate::prefetch::prefetch_beyond;
use crate::wire::Data;
use crate::{Epoch, History, Malformed, PartitionId, Seqno};

// Data entries have the kinds that they have on the wire.
const PROMISE: u8 = 0x01;
const ROLLBACK: u8 = 0x02;
const DAMAGED: u8 = 0x03;
const REPAIRED: u8 = 0x04;
const DELETE: u8 = 0x05;
const DURABLE: u8 = 0x06;
const DELTA: u8 = 0x07;
const CHECKPOINTED: u8 = 0x08;
const RECEIPT: u8 = 0x09;
const GONE_BACK: u8 = 0x0a;
const COMMITTED_ALONE: u8 = 0x0b;

/// One step in a copy's life, as the journal keeps it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    Data(Data<'a>),
    Promise(Epoch),
    Rollback(Seqno),
    /// Keeps the knowledge that entries were lost, through restarts, until `Repaired`.
    Damaged,
    /// Records, through restarts, that the whole journal went back to an older state.
    GoneBack,
    Repaired,
    Delete,
    /// In place of a snapshot in the image of a state that keeps itself on disk.
    Durable(Seqno, History),
    /// Starts an image's partial snapshot, which is absorbed by the state itself and not by a fork.
    Delta {
        since: Seqno,
        to: Seqno,
        history: History,
    },
    /// Follows an image's snapshot: a later delta can start from here.
    Checkpointed,
    /// Follows the end of a snapshot whose chunks the host has [kept](crate::State::keeps_chunk), and
    /// says where. The host replays it.
    Receipt(&'a [u8]),
    /// A mending commits the records after the first seqno, and up to the second, with no majority.
    CommittedAlone(Seqno, Seqno),
}

impl<'a> Entry<'a> {
    #[inline(always)]
    fn encode(&self, put: impl FnOnce(u8, Body)) {
        match *self {
            Self::Data(ref data) => data.encode(put),
            Self::Promise(epoch) => put(PROMISE, Body(&[epoch], &[])),
            Self::Rollback(last) => put(ROLLBACK, Body(&[last], &[])),
            Self::Damaged => put(DAMAGED, Body(&[], &[])),
            Self::GoneBack => put(GONE_BACK, Body(&[], &[])),
            Self::Repaired => put(REPAIRED, Body(&[], &[])),
            Self::Delete => put(DELETE, Body(&[], &[])),
            Self::Durable(seqno, ref history) => put(DURABLE, Body(&[seqno], &history.to_bytes())),
            Self::Delta { since, to, ref history } => {
                put(DELTA, Body(&[since, to], &history.to_bytes()));
            }
            Self::Receipt(receipt) => put(RECEIPT, Body(&[], receipt)),
            Self::CommittedAlone(after, last) => put(COMMITTED_ALONE, Body(&[after, last], &[])),
            Self::Checkpointed => put(CHECKPOINTED, Body(&[], &[])),
        }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.encode(|kind, body| {
            out.push(kind);
            body.put(out);
        });
    }

    /// Does what [`crate::journal::put_entry`] does, without first assembling the entry elsewhere.
    #[inline(always)]
    pub fn put_in_batch(&self, batch: &mut Vec<u8>, partition: PartitionId) {
        self.encode(
            #[inline(always)]
            |kind, body| put_encoded(batch, partition, kind, body),
        );
    }

    pub fn starts_snapshot(entry: &[u8]) -> bool {
        matches!(Entry::read(entry), Ok(Entry::Data(Data::SnapshotStart { .. })))
    }

    #[inline]
    pub fn receipt_in(entry: &[u8]) -> Option<&[u8]> {
        entry.strip_prefix(&[RECEIPT])
    }

    pub fn read(entry: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(entry);
        let entry = match reader.byte()? {
            PROMISE => Self::Promise(reader.varint()?),
            ROLLBACK => Self::Rollback(reader.varint()?),
            DAMAGED => Self::Damaged,
            GONE_BACK => Self::GoneBack,
            REPAIRED => Self::Repaired,
            DELETE => Self::Delete,
            DURABLE => Self::Durable(reader.varint()?, History::read(&mut reader)?),
            DELTA => {
                let (since, to) = (reader.varint()?, reader.varint()?);
                Self::Delta { since, to, history: History::read(&mut reader)? }
            }
            RECEIPT => Self::Receipt(reader.rest()),
            COMMITTED_ALONE => Self::CommittedAlone(reader.varint()?, reader.varint()?),
            CHECKPOINTED => Self::Checkpointed,
            kind => Self::Data(Data::read(kind, reader.rest())?),
        };
        reader.finish().map(|()| entry)
    }
}

#[inline(always)]
pub(crate) fn put_encoded(batch: &mut Vec<u8>, partition: PartitionId, kind: u8, body: Body) {
    put_varint(batch, partition.into());
    put_varint(batch, 1 + body.len() as u64);
    batch.push(kind);
    body.put(batch);
    prefetch_beyond(batch);
}
