//! Rebuilds a backup's tables in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, ensure};
use braidstream_replication::{PartitionId, Snapshot, State};
use braidstream_seats::table::{Table, change_time};
use braidstream_tail::Raw;
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::catalog::Catalog;
use crate::segment::{Segment, changes};
use crate::timeline::Point;
use crate::{Place, Time};

/// At most so many segments are read side by side.
const WINDOW: usize = 64;
/// A segment or a batch of writes, with its copies, takes about this much when values are large.
const WORKING_BYTES: u64 = 16 << 20;
/// Even on few cores, since they mostly wait for the place or the cluster.
const MIN_THREADS: usize = 16;

pub fn thread_pool() -> Result<rayon::ThreadPool> {
    pool_of_at_most(WINDOW)
}

fn pool_of_at_most(threads: usize) -> Result<rayon::ThreadPool> {
    let threads = braidstream_config::cores().max(MIN_THREADS).min(threads);
    Ok(rayon::ThreadPoolBuilder::new().num_threads(threads).build()?)
}

/// Keys that do not fit in memory are replayed in passes, each for some of the partitions.
pub struct Replay<'a> {
    pub place: &'a Place,
    pub catalog: &'a Catalog,
    pub point: Point,
    /// Stops before the first segment that goes past the point, instead of taking part of it.
    pub takes_whole_segments: bool,
    pub memory_bytes: u64,
    pub progress: &'a ProgressBar,
}

pub struct Pass {
    pub partitions: Vec<(PartitionId, Partition)>,
    /// The number of the last segment that was used.
    pub through: u64,
}

/// Its records are applied as late as memory allows. A table that is built in one go and read out
/// at once stays in the processor's cache, and its memory serves the next one.
#[derive(Default)]
pub struct Partition {
    table: Table,
    is_past_the_point: bool,
    refill: Refill,
    /// A record's segment and index, and how much of it counts.
    unapplied: Vec<(Arc<Segment>, usize, Limit)>,
}

#[derive(Clone, Copy)]
struct Limit {
    last_time: u64,
    is_past_the_last_goal: bool,
}

/// After a forced election a partition gets a full snapshot with no chunk, and then its history from
/// the start. Only a goal shows where that ends, so until one does, the old table is the better.
#[derive(Clone, Copy, Default, PartialEq)]
enum Refill {
    #[default]
    None,
    /// A full snapshot has begun, and counts if a chunk follows.
    InDoubt,
    /// Records are passed over until the next full snapshot.
    Skipped,
}

impl Replay<'_> {
    /// Each pass checks every segment that is needed, so damage shows in the first.
    pub fn passes(&self) -> impl Iterator<Item = Result<Pass>> {
        let head = &self.catalog.head;
        // The nodes' estimate is only a first guess: a pass hands back what it has no room for.
        let count = head.peak_memory_bytes.div_ceil(self.keys_bytes());
        let count = (count as usize).clamp(1, head.partitions);
        let ids = (0..count).flat_map(|first| (first..head.partitions).step_by(count));
        let (mut left, mut number) = (VecDeque::from_iter(ids.map(|id| id as PartitionId)), 0);
        std::iter::from_fn(move || {
            let ids = Vec::from_iter(left.drain(..left.len().min(head.partitions.div_ceil(count))));
            number += 1;
            (!ids.is_empty()).then(|| self.pass(number, ids, &mut left))
        })
    }

    pub fn thread_pool(&self) -> Result<rayon::ThreadPool> {
        pool_of_at_most(self.width())
    }

    /// How many segments or partitions may be worked on side by side.
    fn width(&self) -> usize {
        (self.memory_bytes / 2 / WORKING_BYTES).clamp(1, WINDOW as u64) as usize
    }

    /// The memory that such work leaves for the keys.
    fn keys_bytes(&self) -> u64 {
        let working_bytes = self.width() as u64 * WORKING_BYTES;
        (self.memory_bytes - working_bytes.min(self.memory_bytes / 2)).max(1)
    }

    fn pass(
        &self,
        number: usize,
        mut ids: Vec<PartitionId>,
        left: &mut VecDeque<PartitionId>,
    ) -> Result<Pass> {
        let Self { place, catalog, point, progress, .. } = *self;
        ids.sort();
        let mut partitions = Vec::from_iter(ids.iter().map(|_| Partition::default()));
        let names = Vec::from_iter(catalog.names(point.through));
        let last_time = point.time.0.saturating_sub_signed(point.clock_lag);
        let whole = point.whole.max(catalog.dropped());
        let mut through = catalog.dropped();
        let tables_bytes =
            catalog.head.peak_memory_bytes / catalog.head.partitions as u64 * ids.len() as u64;
        let (mut held, room) =
            (0, tables_bytes.min(self.keys_bytes().saturating_sub(tables_bytes)));
        start_stage(progress, names.len(), format!("reading, pass {number}"));
        for window in names.chunks(self.width()) {
            let read = |&name| catalog.segment(place, name);
            let (results, mut segments) = (window.par_iter().map(read).collect::<Vec<_>>(), vec![]);
            for (name, segment) in window.iter().zip(results) {
                let segment = segment?;
                if name.number > whole && segment.covered >= point.time {
                    break;
                }
                let mut is_whole = name.number <= whole || segment.newest <= last_time;
                // In version 0.2.0 a change's time could leap, and so could the backup's guess.
                if !is_whole && segment.ended_by <= point.time {
                    is_whole = self.surely_ended_earlier(name.number, segment.covered)?;
                    ensure!(
                        is_whole || self.takes_whole_segments,
                        "the backup cannot tell which writes were before {}, because a clock was \
                         wrong then; try a time a few seconds away",
                        point.time
                    );
                }
                if self.takes_whole_segments && !is_whole {
                    break;
                }
                let limit = Limit {
                    last_time: if is_whole { u64::MAX } else { last_time },
                    is_past_the_last_goal: point
                        .last_goal
                        .is_some_and(|it| name.number > it.max(catalog.dropped())),
                };
                segments.push((Arc::new(segment), limit));
                through = name.number;
            }
            for (segment, limit) in &segments {
                held += segment.bytes();
                for (record, id) in segment.partitions().enumerate() {
                    if let Ok(at) = ids.binary_search(&id) {
                        partitions[at].unapplied.push((Arc::clone(segment), record, *limit));
                    }
                }
            }
            if held > room {
                partitions.par_iter_mut().for_each(Partition::apply);
                held = 0;
                partitions.truncate(self.fitting(&partitions));
                left.extend(ids.drain(partitions.len()..));
            }
            progress.inc(window.len() as u64);
            if segments.len() < window.len() {
                break;
            }
        }
        Ok(Pass { partitions: ids.into_iter().zip(partitions).collect(), through })
    }

    /// How many of the first partitions there is memory for. One is never split.
    fn fitting(&self, partitions: &[Partition]) -> usize {
        let mut bytes = 0;
        let fitting = partitions.iter().take_while(|it| {
            bytes += it.table.memory_bytes() as u64;
            bytes <= self.keys_bytes()
        });
        fitting.count().max(1)
    }

    /// The second goal that was reached after a segment was also asked for after it.
    fn surely_ended_earlier(&self, number: u64, mut covered: Time) -> Result<bool> {
        let Self { place, catalog, point, .. } = *self;
        let mut goals = 0;
        for later in number + 1..=point.through {
            let next = catalog.segment(place, catalog.head.name(later))?.covered;
            goals += u32::from(std::mem::replace(&mut covered, next) < next);
            if goals == 2 {
                return Ok(covered <= point.time);
            }
        }
        Ok(false)
    }
}

impl Partition {
    pub fn apply(&mut self) {
        for (segment, record, limit) in std::mem::take(&mut self.unapplied) {
            self.take(segment.record(record), limit);
        }
    }

    pub fn into_table(mut self) -> Table {
        self.apply();
        self.table
    }

    fn take(&mut self, raw: Raw, Limit { last_time, is_past_the_last_goal }: Limit) {
        self.refill = match (raw, self.refill) {
            (Raw::Snapshot { is_full: true }, _) if is_past_the_last_goal => Refill::InDoubt,
            (Raw::Chunk(_), Refill::InDoubt) => {
                self.table = Table::default();
                Refill::None
            }
            (_, Refill::None) => Refill::None,
            _ => Refill::Skipped,
        };
        match raw {
            _ if self.refill != Refill::None => {}
            Raw::Changes(bytes) => {
                for (seqno, change) in changes(bytes).map_while(Result::ok) {
                    self.is_past_the_point |= change_time(change).is_some_and(|it| it > last_time);
                    if !self.is_past_the_point {
                        self.table.apply(seqno, change);
                        // A mark of `verify` would keep every replaced item in memory.
                        self.table.take_mark();
                    }
                }
            }
            Raw::Snapshot { is_full: true } => self.table = Table::default(),
            Raw::Snapshot { is_full: false } => {}
            Raw::Chunk(chunk) => self.table.absorb(chunk).expect("the segment was checked"),
        }
    }
}

/// Visits the chunks of a table's live keys, and frees it on the way.
pub fn drain(mut table: Table, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    table.purge_tombstones(u64::MAX);
    let (mut snapshot, mut chunk) = (table.snapshot(0), Vec::new());
    drop(table);
    loop {
        chunk.clear();
        let has_more = snapshot.next_chunk(&mut chunk);
        visit(&chunk)?;
        if !has_more {
            return Ok(());
        }
    }
}

pub fn start_stage(progress: &ProgressBar, steps: usize, message: String) {
    progress.set_position(0);
    progress.set_length(steps as u64);
    progress.set_message(message);
}

#[cfg(test)]
mod tests {
    use braidstream_replication::codec::{put_bytes, put_varint};
    use braidstream_seats::table::Scratch;
    use serde_json::json;

    use super::*;
    use crate::envelope;
    use crate::segment::{Builder, Name};

    fn put_head(place: &Place, partitions: usize, segments: usize) {
        let head = json!({
            "id": 0, "partitions": partitions, "segments": segments, "runs": {}, "peak_memory_bytes": 9_999,
            "position": {"format": "v1", "cluster": "1".repeat(32), "partitions": []},
            "timeline": {"spans": [], "is_open": false},
        });
        place.put("head", &envelope::seal_json(&head).unwrap()).unwrap();
    }

    /// A record of one change.
    fn set(seqno: u64, key: &str, value: &[u8]) -> Vec<u8> {
        let (table, mut scratch, mut bytes) = (Table::default(), Scratch::default(), Vec::new());
        let mut txn = table.begin(1, &mut scratch);
        txn.set(key.as_bytes(), value, None).unwrap();
        put_varint(&mut bytes, seqno);
        put_bytes(&mut bytes, txn.finish().unwrap());
        bytes
    }

    /// Each pass's tables, from a backup with one record in each segment.
    fn replay(
        records: &[(PartitionId, Raw)],
        last_goal: u64,
        memory_bytes: u64,
    ) -> Vec<Vec<(PartitionId, Table)>> {
        let folder = tempfile::tempdir().unwrap();
        let place = &Place::open(folder.path().to_str().unwrap()).unwrap();
        for (number, &(partition, raw)) in (1..).zip(records) {
            let (name, mut builder) = (Name { number, part: 0, run: 0 }, Builder::default());
            builder.push(partition, raw);
            let file = envelope::seal(&builder.finish(name, Time(0))).unwrap();
            place.put(&name.to_string(), &file).unwrap();
        }
        let (partitions, all) = (records.iter().map(|it| it.0).max().unwrap() + 1, records.len());
        put_head(place, partitions.into(), all);
        let point = Point::new(Time(1), all as u64, all as u64, 0);
        let replay = Replay {
            place,
            catalog: &Catalog::load(place).unwrap(),
            point: Point { last_goal: Some(last_goal), ..point },
            takes_whole_segments: false,
            memory_bytes,
            progress: &ProgressBar::hidden(),
        };
        let tables = |pass: Pass| pass.partitions.into_iter().map(|(id, it)| (id, it.into_table()));
        replay.passes().map(|pass| tables(pass.unwrap()).collect()).collect()
    }

    #[test]
    fn no_pass_outgrows_the_memory_however_low_the_nodes_estimate_was() {
        let changes = [(1, "ada"), (2, "bob")].map(|(seqno, key)| set(seqno, key, &[7; 100_000]));
        let records = changes.iter().flat_map(|it| (0..10).map(|id| (id, Raw::Changes(it))));
        let passes = replay(&Vec::from_iter(records), 20, 2 * 700_000);
        for pass in &passes {
            assert!(pass.iter().map(|(_, table)| table.memory_bytes()).sum::<usize>() <= 700_000);
        }
        let mut keys =
            Vec::from_iter(passes.iter().flatten().map(|(id, table)| (*id, table.len())));
        keys.sort();
        assert!(keys.into_iter().eq((0..10).map(|id| (id, 2))) && passes.len() <= 5);
    }

    #[test]
    fn a_partition_that_was_emptied_after_the_last_goal_keeps_its_keys_until_it_is_whole_again() {
        let changes =
            [(1, "a"), (2, "b"), (3, "c"), (4, "d")].map(|(seqno, key)| set(seqno, key, b""));
        let [a, b, c, d] = changes.each_ref().map(|it| Raw::Changes(it));
        let (mut partition, mut image) = (Partition::default(), Vec::new());
        let limit = Limit { last_time: u64::MAX, is_past_the_last_goal: false };
        [a, b, c].into_iter().for_each(|raw| partition.take(raw, limit));
        assert!(!partition.table.snapshot(0).next_chunk(&mut image));
        let [full, partial] = [true, false].map(|is_full| Raw::Snapshot { is_full });
        let keys = |last_goal, later: &[Raw]| {
            let records = Vec::from_iter([a, b].iter().chain(later).map(|&raw| (0, raw)));
            replay(&records, last_goal, u64::MAX)[0][0].1.len()
        };
        assert_eq!(keys(2, &[full, a]), 2);
        assert_eq!(keys(4, &[full, a]), 1);
        assert_eq!(keys(2, &[full, partial, Raw::Chunk(&image)]), 2);
        assert_eq!(keys(2, &[full, a, full, Raw::Chunk(&image), d]), 4);
        assert_eq!(keys(2, &[partial, Raw::Chunk(&image), d]), 4);
    }

    /// Each segment is given as when it was covered and ended, and its changes' cluster times.
    fn keys_at(time: u64, clock_lag: i64, segments: &[(u64, u64, &[u64])]) -> Option<usize> {
        let folder = tempfile::tempdir().unwrap();
        let place = &Place::open(folder.path().to_str().unwrap()).unwrap();
        let (table, mut scratch, mut seqno) = (Table::default(), Scratch::default(), 0u64);
        for (number, &(covered, ended_by, times)) in (1..).zip(segments) {
            let (mut bytes, mut builder) = (Vec::new(), Builder::default());
            for &time in times {
                seqno += 1;
                let mut txn = table.begin(time, &mut scratch);
                txn.set(&seqno.to_le_bytes(), b"", None).unwrap();
                put_varint(&mut bytes, seqno);
                put_bytes(&mut bytes, txn.finish().unwrap());
            }
            builder.push(0, Raw::Changes(&bytes));
            let name = Name { number, part: 0, run: 0 };
            let (mut content, mut unset) = (builder.finish(name, Time(covered)), Vec::new());
            put_varint(&mut unset, u64::MAX);
            content.truncate(content.len() - unset.len());
            put_varint(&mut content, ended_by);
            place.put(&name.to_string(), &envelope::seal(&content).unwrap()).unwrap();
        }
        put_head(place, 1, segments.len());
        // The records are applied as they are read, and then only at the end.
        let [early, late] = [1, u64::MAX].map(|memory_bytes| {
            let replay = Replay {
                place,
                catalog: &Catalog::load(place).unwrap(),
                point: Point::new(Time(time), 0, segments.len() as u64, clock_lag),
                takes_whole_segments: false,
                memory_bytes,
                progress: &ProgressBar::hidden(),
            };
            Some(replay.passes().next()?.ok()?.partitions.remove(0).1.into_table().len())
        });
        assert_eq!(early, late);
        late
    }

    #[test]
    fn a_partition_stops_at_its_first_later_change_in_unix_time() {
        let segments = [(0, 1_030, &[10, 20, 21, 19][..]), (1_015, 1_040, &[20])];
        assert_eq!(
            [1_019, 1_020, 1_021].map(|time| keys_at(time, 1_000, &segments)),
            [1, 2, 5].map(Some)
        );
    }

    #[test]
    fn one_wrong_clock_misplaces_a_change_only_within_its_segment() {
        let segments =
            [(0, 20, &[10, 9_999][..]), (19, 40, &[25, 35]), (39, 60, &[45, 55]), (59, 80, &[1])];
        let found = [15, 30, 40, 58].map(|time| keys_at(time, 0, &segments));
        assert_eq!(found, [Some(1), None, Some(4), Some(6)]);
    }

    #[test]
    fn a_frozen_followers_guess_takes_in_no_later_change() {
        let segments = [(0, 20, &[10, 50][..]), (19, 21, &[55]), (60, 80, &[70])];
        let found = [15, 30, 56].map(|time| keys_at(time, 0, &segments));
        assert_eq!(found, [Some(1), None, Some(3)]);
    }
}
