//! What a consumer is given.

use std::io;

use braidstream_replication::codec::Reader;
use braidstream_replication::{PartitionId, Seqno};
use braidstream_seats::table::{Effect, Record, decode_change, decode_chunk};
use serde::Serialize;

use crate::feed::{Piece, Spool};
use crate::json::serialize_effect;

/// Whole changes and whole snapshots, in order within each partition. A batch with no events
/// only moves the position.
pub struct Batch(pub(crate) Vec<(PartitionId, Vec<Piece>)>);

/// One step in a partition. As JSON, it is one line of `braidstream tail`.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Event<'a> {
    /// A command, transaction or script, committed at `seqno`.
    Change {
        partition: PartitionId,
        seqno: Seqno,
        #[serde(rename = "effects")]
        change: Change<'a>,
    },
    /// The items up to the end stand for all the changes up to `seqno` that were not delivered.
    /// A `full` snapshot replaces everything that the partition held.
    SnapshotStart { partition: PartitionId, seqno: Seqno, full: bool },
    /// A put or a delete: how the change at `seqno` left one key. Items come in no order.
    SnapshotItem {
        partition: PartitionId,
        seqno: Seqno,
        #[serde(serialize_with = "serialize_effect")]
        effect: Effect<'a>,
    },
    /// The partition now stands at `seqno`.
    SnapshotEnd { partition: PartitionId, seqno: Seqno },
}

/// One or more effects, each on a different key, which happened together.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a>(pub(crate) &'a [u8]);

impl Change<'_> {
    /// Visits the effects. None is a digest mark.
    pub fn for_each(self, visit: impl FnMut(Effect)) {
        decode_change(self.0, visit).expect("the stream checked it");
    }
}

impl Batch {
    /// Visits the events, until `visit` fails or a snapshot's temporary file does.
    pub fn for_each(self, mut visit: impl FnMut(Event) -> io::Result<()>) -> io::Result<()> {
        for (partition, pieces) in self.0 {
            for piece in pieces {
                match piece {
                    Piece::Changes(changes) => visit_changes(partition, &changes, &mut visit)?,
                    Piece::Snapshot(spool) => visit_snapshot(partition, *spool, &mut visit)?,
                }
            }
        }
        Ok(())
    }
}

fn visit_changes(
    partition: PartitionId,
    changes: &[u8],
    visit: &mut impl FnMut(Event) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader = Reader(changes);
    while let (Ok(seqno), Ok(change)) = (reader.varint(), reader.bytes()) {
        let (change, mut has_keys) = (Change(change), false);
        change.for_each(|effect| has_keys |= effect.key().is_some());
        if has_keys {
            visit(Event::Change { partition, seqno, change })?;
        }
    }
    Ok(())
}

fn visit_snapshot(
    partition: PartitionId,
    spool: Spool,
    visit: &mut impl FnMut(Event) -> io::Result<()>,
) -> io::Result<()> {
    let (seqno, full) = (spool.seqno, spool.is_full);
    visit(Event::SnapshotStart { partition, seqno, full })?;
    spool.for_each_chunk(|chunk| {
        let mut records = Vec::new();
        decode_chunk(chunk, |record| records.push(record)).map_err(io::Error::other)?;
        records.into_iter().try_for_each(|Record { key, seqno, entry }| {
            let effect = match entry {
                Some(entry) => Effect::Put { key, entry },
                None if full => return Ok(()),
                None => Effect::Delete { key },
            };
            visit(Event::SnapshotItem { partition, seqno, effect })
        })
    })?;
    visit(Event::SnapshotEnd { partition, seqno })
}
