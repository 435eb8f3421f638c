//! Fills an empty cluster from a backup.

use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::Admin;
use braidstream_seats::bulk::{
    BulkWriter, OpenCollection, Run, count_keys, is_own_key, read_marker,
};
use braidstream_seats::resp::key_slot;
use braidstream_seats::table::{Effect, Entry, Kind, Table, Value, decode_chunk, packed_size};
use braidstream_tail::ensure_seat_store;
use indicatif::ProgressBar;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::replay::{Partition, Replay, drain, start_stage};
use crate::timeline::Point;
use crate::{Place, Time};

/// Lets a second run tell the first one's keys from a client's, and aim at the same state even if
/// the backup has grown.
#[derive(Serialize, Deserialize)]
struct Marker {
    backup: u64,
    until: Option<Time>,
    point: Point,
    /// The run that wrote the point's last segment. Copies of one backup that have grown apart
    /// give the same numbers to other segments.
    #[serde(default)]
    segment_run: Option<u64>,
}

impl Marker {
    fn new(catalog: &Catalog, until: Option<Time>, point: Point) -> Self {
        let segment_run = Some(catalog.head.name(point.through).run);
        Self { backup: catalog.head.id, until, point, segment_run }
    }

    fn is_for(&self, catalog: &Catalog, until: Option<Time>) -> bool {
        let wanted = Self::new(catalog, until, self.point);
        (self.backup, self.until) == (wanted.backup, wanted.until)
            && self.point.through <= catalog.head.segments
            && (self.segment_run.is_none() || self.segment_run == wanted.segment_run)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Restored {
    /// The cluster has every write that was acknowledged by then.
    pub time: Time,
    pub keys: u64,
    /// Of those keys, the ones whose time is up by this machine's clock.
    pub expired_keys: u64,
    pub bytes: u64,
}

/// Restores the state at `until`, or else the newest, with about `memory_bytes` of keys in memory.
/// `trusts_clocks` is the operator's word that they have not been set back past `until`.
pub fn restore(
    place: &Place,
    admin: &Admin,
    until: Option<Time>,
    trusts_clocks: bool,
    memory_bytes: u64,
    progress: &ProgressBar,
) -> Result<Restored> {
    let catalog = Catalog::load(place)?;
    let wanted = catalog.point(until)?;
    ensure!(
        trusts_clocks || !until.is_some_and(|time| catalog.timeline().is_unchecked(time)),
        "{} may have come twice. Between two later runs of the backup, most nodes were replaced, were \
         off at once, or lost the record of their clocks. If those were not set back past it, \
         add --trust-clocks",
        wanted.time
    );
    ensure_seat_store(&admin.status()?.nodes)?;
    let found = read_marker(admin)?;
    let earlier = earlier_attempt(admin, found.as_deref(), &catalog, until)?;
    let point = earlier.unwrap_or(wanted);
    ensure!(
        catalog.base.is_none_or(|base| base.point.time <= point.time || earlier.is_none()),
        "the unfinished restore was to {}, which has since been dropped; {START_AGAIN}",
        point.time
    );
    let replay = Replay {
        place,
        catalog: &catalog,
        point,
        takes_whole_segments: false,
        memory_bytes,
        progress,
    };
    let total = Mutex::new(Restored { time: point.time, ..Restored::default() });
    replay.thread_pool()?.install(|| {
        let mut passes = replay.passes();
        let first = passes.next().transpose()?;
        let run = Run::begin(admin, Marker::new(&catalog, until, point), |marker| {
            // Reading the backup can have taken long.
            let is_same =
                marker == found.as_deref() && (found.is_some() || count_keys(admin)? == 0);
            ensure!(is_same, "the cluster has changed; is a client or another restore using it?");
            Ok(())
        })?;
        let written: Result<()> = first.map(Ok).into_iter().chain(passes).try_for_each(|pass| {
            let mut partitions = pass?.partitions;
            // Neighbouring partitions share their nodes, which would then work one at a time.
            partitions.shuffle(&mut rand::rng());
            start_stage(progress, partitions.len(), "writing".into());
            let queue = Mutex::new(partitions.into_iter());
            let next = || Some(queue.lock().expect("no holder panics").next()?.1);
            let results = rayon::broadcast(|_| {
                let tables = std::iter::from_fn(next).map(Partition::into_table);
                let tables = tables.inspect(|_| progress.inc(1));
                let result = write(&run, tables, point.clock_lag, &total);
                // After a failure this stops the other threads too.
                while next().is_some() {}
                result
            });
            results.into_iter().collect()
        });
        let written = written.and_then(|()| run.load_libraries(&catalog.head.libraries));
        run.end(written, "the restore is unfinished; run it again to go on")
    })?;
    Ok(total.into_inner().expect("no holder panics"))
}

const START_AGAIN: &str =
    "to start again, empty the nodes' data folders and found the cluster anew";

/// Where an interrupted run was going. If there was none, the cluster must be empty.
fn earlier_attempt(
    admin: &Admin,
    marker: Option<&[u8]>,
    catalog: &Catalog,
    until: Option<Time>,
) -> Result<Option<Point>> {
    let keys = count_keys(admin)?;
    match marker.and_then(|json| serde_json::from_slice::<Marker>(json).ok()) {
        Some(found) if found.is_for(catalog, until) => Ok(Some(found.point)),
        Some(Marker { point, .. }) => bail!(
            "the cluster holds part of another restore, to {}; run that one again, or {START_AGAIN}",
            point.time
        ),
        None if keys == 0 => Ok(None),
        None => bail!("the cluster holds {keys} keys; a restore needs an empty one"),
    }
}

fn write(
    run: &Run,
    tables: impl Iterator<Item = Table>,
    clock_lag: i64,
    total: &Mutex<Restored>,
) -> Result<()> {
    let (mut writer, now) = (run.writer(), Time::ago(Default::default()));
    for table in tables.filter(|table| !table.is_empty()) {
        let mut open = None;
        drain(table, |chunk| {
            let (mut effects, mut keys, mut expired_keys, mut bytes) = (Vec::new(), 0, 0, 0);
            decode_chunk(chunk, |item| effects.push(item.effect))?;
            effects.retain(is_restored);
            // Rows come first and keep their order, since one collection's may span several chunks.
            effects.sort_by_cached_key(|effect| match effect {
                Effect::Put { key, .. } => Some(key_slot(key)),
                _ => None,
            });
            for effect in effects {
                let expires_at =
                    effect.expires_at().map(|time| time.saturating_add_signed(clock_lag));
                if !matches!(effect, Effect::EditRows { edits, .. } if !edits.is_new()) {
                    keys += 1;
                    expired_keys += u64::from(expires_at.is_some_and(|time| time <= now.0));
                    bytes += effect.key().map_or(0, <[u8]>::len);
                }
                bytes += write_item(&mut writer, &mut open, effect, expires_at, clock_lag)?;
            }
            let mut total = total.lock().expect("no holder panics");
            total.keys += keys;
            total.expired_keys += expired_keys;
            total.bytes += bytes as u64;
            Ok(())
        })?;
        open.map(|it| writer.end(it)).transpose()?;
    }
    writer.flush()
}

/// A backup that was taken during a restore or an import also holds what that run had under way.
fn is_restored(effect: &Effect) -> bool {
    match effect {
        Effect::Put { key, .. } => !is_own_key(key),
        Effect::EditRows { key, edits, .. } => !is_own_key(key) && edits.head().kind.is_finished(),
        _ => false,
    }
}

/// Returns the size of the item's value. `open` is the last one that came as rows.
fn write_item(
    writer: &mut BulkWriter,
    open: &mut Option<OpenCollection>,
    effect: Effect,
    expires_at: Option<u64>,
    clock_lag: i64,
) -> Result<usize> {
    match effect {
        Effect::Put { key, entry: Entry { value: Value::String(string), .. } } => {
            writer.set(key, string, expires_at).map(|()| string.len())
        }
        Effect::Put { key, entry: Entry { value: Value::Hash(fields), .. } } => {
            let mut hash = OpenCollection::new(key, Kind::Hash, expires_at);
            writer.add_elements(&mut hash, fields.iter())?;
            writer.end(hash).map(|()| fields.byte_len())
        }
        Effect::EditRows { key, edits, .. } => {
            if edits.is_new() {
                let earlier = open.replace(OpenCollection::new(key, edits.head().kind, expires_at));
                earlier.map(|it| writer.end(it)).transpose()?;
            }
            let open = open.as_mut().context("a collection's rows came before its start")?;
            let elements = edits.elements().filter_map(|(name, value)| Some((name, value?)));
            writer.add_elements(open, elements.clone())?;
            let deadlines = edits.in_unix_time(clock_lag).deadlines();
            writer.add_deadlines(open, deadlines.filter_map(|(name, time)| Some((name, time?))))?;
            Ok(elements.map(packed_size).sum())
        }
        _ => bail!("a snapshot has an item that is no value"),
    }
}
