//! What a consumer is given.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use braidstream_replication::codec::Reader;
use braidstream_replication::{PartitionId, Seqno};
use braidstream_seats::Database;
use braidstream_seats::table::standby::PARCEL_KEY;
use braidstream_seats::table::{
    ChunkItem, Effect, Entry, UnixMillis, change_time, decode_change_with_priors, decode_chunk,
};
use serde::Serialize;

use crate::feed::{Piece, Spool};
use crate::json::serialize_effect;

/// Whole changes and whole snapshots, in order within each partition. A batch with no events
/// only moves the position.
pub struct Batch {
    pub(crate) pieces: Vec<(PartitionId, Vec<Piece>)>,
    /// Unix time minus cluster time.
    pub(crate) clock_lag: i64,
    database: Option<Database>,
    prefixes: Vec<Vec<u8>>,
    pub(crate) reading: Reading,
}

/// Tells a slow application from a stuck one, for which the nodes keep no snapshot.
#[derive(Clone, Default)]
pub(crate) struct Reading(Arc<AtomicBool>);

impl Reading {
    pub fn note(&self) {
        // Several threads call this for each event, and a store would make them take turns.
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
        }
    }

    /// Whether any has been noted since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

/// One step in a partition. As JSON, it is one line of `braidstream tail`.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Event<'a> {
    /// A command, transaction or script, committed at `seqno`.
    Change {
        partition: PartitionId,
        seqno: Seqno,
        #[serde(flatten)]
        change: Change<'a>,
    },
    /// The items up to the end stand for all the changes up to `seqno` that were not delivered.
    /// A `full` snapshot replaces everything that the partition held.
    SnapshotStart { partition: PartitionId, seqno: Seqno, full: bool },
    /// How the change at `seqno` left one key: a put, a delete, or rows of a large hash. Keys come in
    /// no order. A large hash may take several items, which must be applied in order.
    SnapshotItem {
        partition: PartitionId,
        seqno: Seqno,
        #[serde(serialize_with = "serialize_effect")]
        effect: Effect<'a>,
    },
    /// The partition now stands at `seqno`.
    SnapshotEnd { partition: PartitionId, seqno: Seqno },
}

/// A part of a partition's stream, undecoded, for a program that stores it. Times are in cluster time.
#[derive(Clone, Copy, Debug)]
pub enum Raw<'a> {
    /// Changes laid end to end, each after its seqno and length.
    Changes(&'a [u8]),
    /// A snapshot starts. Its chunks follow, in the same batch.
    Snapshot {
        /// It replaces everything that the partition held.
        is_full: bool,
    },
    /// Some of a snapshot's items.
    Chunk(&'a [u8]),
}

/// One or more effects, each on a different key, which happened together.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    bytes: &'a [u8],
    view: View<'a>,
}

/// Shows the wanted keys, in Unix time.
#[derive(Clone, Copy, Debug)]
struct View<'a> {
    clock_lag: i64,
    database: Option<Database>,
    prefixes: &'a [Vec<u8>],
}

impl View<'_> {
    fn show(self, mut effect: Effect<'_>) -> Option<Effect<'_>> {
        let (database, key) = Database::split(effect.key().filter(|&it| it != PARCEL_KEY)?);
        self.database.is_none_or(|it| it == database).then_some(())?;
        if let Effect::Put { entry: Entry { expires_at: Some(time), .. }, .. }
        | Effect::SetExpiry { expires_at: Some(time), .. }
        | Effect::EditFields { expires_at: Some(time), .. }
        | Effect::EditRows { expires_at: Some(time), .. } = &mut effect
        {
            *time = time.saturating_add_signed(self.clock_lag);
        }
        if let Effect::EditRows { edits, .. } = &mut effect {
            *edits = edits.in_unix_time(self.clock_lag);
        }
        let is_wanted = self.prefixes.iter().any(|prefix| key.starts_with(prefix));
        (is_wanted || self.prefixes.is_empty()).then_some(effect)
    }
}

impl Change<'_> {
    /// When it was evaluated, in Unix time. `None` if the members could not vouch for its time, or
    /// an older version logged it.
    pub fn time(self) -> Option<UnixMillis> {
        change_time(self.bytes).map(|time| time.saturating_add_signed(self.view.clock_lag))
    }

    /// Visits the effects. None is a digest mark.
    pub fn for_each(self, mut visit: impl FnMut(Effect)) {
        self.for_each_with_expiry(|effect, _| visit(effect));
    }

    /// Also tells `visit` whether what the key held had expired. If so, a deletion is that expiry,
    /// and any other effect took the key again after it.
    pub fn for_each_with_expiry(self, mut visit: impl FnMut(Effect, bool)) {
        let decoded = decode_change_with_priors(self.bytes, |effect, prior| {
            self.view.show(effect).into_iter().for_each(|effect| visit(effect, prior.had_expired));
        });
        decoded.expect("the stream checked it");
    }
}

impl Batch {
    pub(crate) fn new(pieces: Vec<(PartitionId, Vec<Piece>)>, clock_lag: i64) -> Self {
        let (database, (prefixes, reading)) = (Some(Database::ZERO), Default::default());
        Self { pieces, clock_lag, database, prefixes, reading }
    }

    /// Gives the events of this database, in place of number 0's, or with `None` those of all.
    /// An effect has its key as that is stored: see [`Database::split`].
    pub fn in_database(self, database: Option<Database>) -> Self {
        Self { database, ..self }
    }

    /// Leaves out the keys that start with none of `prefixes`, if any are given.
    pub fn with_prefixes(self, prefixes: &[impl AsRef<[u8]>]) -> Self {
        Self { prefixes: prefixes.iter().map(|it| it.as_ref().to_vec()).collect(), ..self }
    }

    /// Those whose position it moves.
    pub fn partitions(&self) -> Vec<PartitionId> {
        self.pieces.iter().map(|&(partition, _)| partition).collect()
    }

    /// Those that it replaces whole.
    pub fn full_snapshots(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions_with(|piece| matches!(piece, Piece::Snapshot(spool) if spool.is_full))
    }

    /// Those in which it changes some key.
    pub fn partitions_with_keys(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions_with(|piece| {
            let Piece::Changes(changes) = piece else { return true };
            let view = View { clock_lag: 0, database: None, prefixes: &[] };
            visit_changes(0, changes, view, &mut |_| Err(io::ErrorKind::Other.into())).is_err()
        })
    }

    fn partitions_with(&self, test: fn(&Piece) -> bool) -> impl Iterator<Item = PartitionId> {
        self.pieces.iter().filter(move |(_, pieces)| pieces.iter().any(test)).map(|it| it.0)
    }

    /// Whether some partition starts again, because the cluster has lost changes that were delivered.
    pub fn goes_back(&self) -> bool {
        let is_reset = |piece: &Piece| matches!(piece, Piece::Snapshot(spool) if spool.seqno == 0);
        self.partitions_with(is_reset).next().is_some()
    }

    /// Visits the bytes behind the events, with the keys of all databases as they are stored.
    pub fn for_each_raw(
        self,
        mut visit: impl FnMut(PartitionId, Raw) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut visit =
            |partition, raw: Raw| visit(partition, raw).inspect(|()| self.reading.note());
        for (partition, pieces) in self.pieces {
            for piece in pieces {
                match piece {
                    Piece::Changes(changes) => visit(partition, Raw::Changes(&changes))?,
                    Piece::Snapshot(spool) => {
                        visit(partition, Raw::Snapshot { is_full: spool.is_full })?;
                        spool.for_each_chunk(|chunk| visit(partition, Raw::Chunk(chunk)))?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Visits the events, until `visit` fails or a snapshot's temporary file does.
    pub fn for_each(self, mut visit: impl FnMut(Event) -> io::Result<()>) -> io::Result<()> {
        let view =
            View { clock_lag: self.clock_lag, database: self.database, prefixes: &self.prefixes };
        let mut visit = |event: Event| visit(event).inspect(|()| self.reading.note());
        for (partition, pieces) in self.pieces {
            for piece in pieces {
                match piece {
                    Piece::Changes(changes) => {
                        visit_changes(partition, &changes, view, &mut visit)?
                    }
                    Piece::Snapshot(spool) => visit_snapshot(partition, *spool, view, &mut visit)?,
                }
            }
        }
        Ok(())
    }

    /// Cuts it between partitions, into batches of about `bytes`.
    pub fn split(self, bytes: usize) -> Vec<Self> {
        let (mut parts, mut filled) = (Vec::<Self>::new(), bytes);
        for (partition, pieces) in self.pieces {
            if filled >= bytes {
                filled = 0;
                let (prefixes, reading) = (self.prefixes.clone(), self.reading.clone());
                parts.push(Self {
                    pieces: Vec::new(),
                    clock_lag: self.clock_lag,
                    database: self.database,
                    prefixes,
                    reading,
                });
            }
            filled += pieces.iter().map(Piece::bytes).sum::<usize>();
            parts.last_mut().expect("one was begun").pieces.push((partition, pieces));
        }
        parts
    }
}

fn visit_changes(
    partition: PartitionId,
    changes: &[u8],
    view: View,
    visit: &mut impl FnMut(Event) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader = Reader(changes);
    while let (Ok(seqno), Ok(bytes)) = (reader.varint(), reader.bytes()) {
        let (change, mut has_keys) = (Change { bytes, view }, false);
        change.for_each(|_| has_keys = true);
        if has_keys {
            visit(Event::Change { partition, seqno, change })?;
        }
    }
    Ok(())
}

fn visit_snapshot(
    partition: PartitionId,
    spool: Spool,
    view: View,
    visit: &mut impl FnMut(Event) -> io::Result<()>,
) -> io::Result<()> {
    let (seqno, full) = (spool.seqno, spool.is_full);
    visit(Event::SnapshotStart { partition, seqno, full })?;
    spool.for_each_chunk(|chunk| {
        let mut items = Vec::new();
        decode_chunk(chunk, |item| items.push(item)).map_err(io::Error::other)?;
        items.retain(|item| !(full && matches!(item.effect, Effect::Delete { .. })));
        items.into_iter().try_for_each(|ChunkItem { seqno, effect }| {
            let Some(effect) = view.show(effect) else { return Ok(()) };
            visit(Event::SnapshotItem { partition, seqno, effect })
        })
    })?;
    visit(Event::SnapshotEnd { partition, seqno })
}
