//! Keeps half a snapshot of a standby from its observers (rule B3).
//!
//! A standby applies a parcel in many changes, which may delete every key and write it again. A
//! consumer delivers none of them, and keeps the partition's position. Once the parcel is gone it asks
//! again from there. The nodes have dropped what it has acknowledged, and so send the net result.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use braidstream_replication::PartitionId;
use braidstream_replication::codec::Reader;
use braidstream_seats::table::standby::PARCEL_KEY;
use braidstream_seats::table::{Effect, decode_change};

use crate::feed::Piece;

/// Asking again cuts off every snapshot that is on its way, so it waits until none has come for this long.
const QUIET: Duration = Duration::from_secs(1);

pub struct Withheld {
    /// Whether each still has its parcel.
    partitions: BTreeMap<PartitionId, bool>,
    /// The bytes of snapshots so far, and when they last rose.
    catch_up: (u64, Instant),
}

/// Whether the effect leaves a parcel. `None` if it is about another key.
pub fn leaves_parcel(effect: &Effect) -> Option<bool> {
    (effect.key() == Some(PARCEL_KEY)).then_some(!matches!(effect, Effect::Delete { .. }))
}

impl Withheld {
    pub fn new() -> Self {
        Self { partitions: BTreeMap::new(), catch_up: (0, Instant::now()) }
    }

    /// Takes a partition's next pieces, and says whether they may be delivered.
    pub fn admits(&mut self, partition: PartitionId, pieces: &[Piece]) -> bool {
        let mut note = |has_parcel: Option<bool>| match has_parcel {
            Some(true) => _ = self.partitions.insert(partition, true),
            Some(false) => _ = self.partitions.entry(partition).and_modify(|it| *it = false),
            None => {}
        };
        for piece in pieces {
            match piece {
                Piece::Snapshot(spool) => note(spool.has_parcel.or(spool.is_full.then_some(false))),
                Piece::Changes(changes) => {
                    let mut reader = Reader(changes);
                    while let (Ok(_), Ok(change)) = (reader.varint(), reader.bytes()) {
                        decode_change(change, |effect| note(leaves_parcel(&effect)))
                            .expect("the stream checked it");
                    }
                }
            }
        }
        !self.partitions.contains_key(&partition)
    }

    /// Whether to ask again from the position now.
    pub fn is_due(&mut self, catch_up_bytes: u64) -> bool {
        if self.partitions.is_empty() || catch_up_bytes != self.catch_up.0 {
            self.catch_up = (catch_up_bytes, Instant::now());
        }
        self.partitions.values().any(|has_parcel| !has_parcel) && self.catch_up.1.elapsed() > QUIET
    }

    /// The streams start again from the position.
    pub fn clear(&mut self) {
        self.partitions.clear();
    }
}
