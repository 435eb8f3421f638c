//! What can be done to a backup without a cluster: list it, check it, and drop its past.

use std::ops::RangeInclusive;
use std::thread::Scope;
use std::time::Duration;

use anyhow::{Result, ensure};
use braidstream_tail::Raw;
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::catalog::{BASE, Base, Catalog, Dropped};
use crate::replay::{Replay, drain, start_stage, thread_pool};
use crate::segment::{Builder, Name};
use crate::timeline::Point;
use crate::uploader::Uploader;
use crate::{Place, Time, envelope};

pub struct Listing {
    /// The newest moment that can be restored. `None` until a run has finished.
    pub complete_to: Option<Time>,
    /// The moments that can be restored.
    pub spans: Vec<RangeInclusive<Time>>,
    pub files: usize,
    pub bytes: u64,
}

impl From<&Catalog> for Listing {
    fn from(catalog: &Catalog) -> Self {
        let spans = catalog.timeline().moments();
        Self {
            complete_to: spans.last().map(|span| *span.end()),
            spans,
            files: catalog.files.len(),
            bytes: catalog.files.values().sum(),
        }
    }
}

pub fn list(place: &Place) -> Result<Listing> {
    Ok(Listing::from(&Catalog::load(place)?))
}

/// Reads every file, and fails if a restore to the time that it calls complete would.
pub fn check(place: &Place, progress: &ProgressBar) -> Result<Listing> {
    loop {
        let catalog = Catalog::load(place)?;
        let (listing, names) = (Listing::from(&catalog), Vec::from_iter(catalog.all_names()));
        catalog.point(listing.complete_to)?;
        start_stage(progress, names.len(), "checking".into());
        let read = |name| catalog.segment(place, name).map(|_| progress.inc(1));
        match thread_pool()?.install(|| names.into_par_iter().try_for_each(read)) {
            Err(error) if error.is::<Dropped>() => continue,
            result => result?,
        }
        ensure!(
            listing.complete_to.is_some(),
            "the backup is unfinished: only its newest state can be restored, and a later run will \
             replace that; run `backup` again"
        );
        return Ok(listing);
    }
}

/// Replaces old segments by their net result. What is needed to restore the moment `age` before the
/// backup's newest, or else the last moment before that, is kept.
pub fn drop_older_than(
    place: &Place,
    age: Duration,
    memory_bytes: u64,
    progress: &ProgressBar,
) -> Result<Listing> {
    Catalog::load(place)?;
    let (_, mut replace) = place.claim(BASE)?;
    let catalog = &Catalog::load(place)?;
    let (timeline, mut base) = (catalog.timeline(), catalog.base);
    // What a killed drop has left takes room. Without a lock it could be a running drop's.
    if place.has_locks() {
        let is_left = |name: &Name| name.part > 0 && base.is_none_or(|base| base.run != name.run);
        delete(place, catalog.files.keys().copied().filter(is_left), progress)?;
    }
    if let Some(point) = timeline.aged(age) {
        let replay =
            Replay { place, catalog, point, takes_whole_segments: true, memory_bytes, progress };
        let mut last = Name { number: 0, part: 0, run: rand::random() };
        let fold = || std::thread::scope(|scope| fold(&replay, &mut last, scope));
        let folded = replay.thread_pool()?.install(fold);
        let take_back =
            || delete(place, (1..=last.part).map(|part| Name { part, ..last }), progress);
        if let Some(new) = folded.inspect_err(|_| drop(take_back()))? {
            // The new base may count although this fails. In S3 it can even arrive later.
            let is_unused =
                |it: Option<Base>| place.has_locks() && it.is_none_or(|it| it.run != new.run);
            replace(&envelope::seal_json(&new)?).inspect_err(|_| {
                if Base::load(place).is_ok_and(is_unused) {
                    take_back().ok();
                }
            })?;
            base = Some(new);
        }
    }
    // Also what an interrupted run has left. A later number may be that of a run in progress.
    if let Some(Base { replaces, run, .. }) = base {
        let is_old = |name: &Name| name.number <= replaces.number && name.run != run;
        delete(place, catalog.files.keys().copied().filter(is_old), progress)?;
    }
    list(place)
}

fn delete(place: &Place, names: impl Iterator<Item = Name>, progress: &ProgressBar) -> Result<()> {
    let names = Vec::from_iter(names);
    start_stage(progress, names.len(), "deleting".into());
    let delete = |name: Name| place.delete(&name.to_string()).map(|()| progress.inc(1));
    thread_pool()?.install(|| names.into_par_iter().try_for_each(delete))
}

/// Writes a new base's parts, of which `name` becomes the last. Returns `None` if it would replace
/// nothing more.
fn fold<'scope, 'env>(
    replay: &Replay<'env>,
    name: &mut Name,
    scope: &'scope Scope<'scope, 'env>,
) -> Result<Option<Base>> {
    let Replay { place, catalog, point, progress, .. } = *replay;
    let mut uploader =
        Uploader::new(scope, place, Box::new(|_| unreachable!("it commits nothing")));
    let mut builder = Builder::default();
    let mut end_part = |builder: &mut Builder, name: &mut Name| {
        name.part += 1;
        uploader.put(*name, builder.finish(*name, Time(0)))
    };
    for pass in replay.passes() {
        let mut pass = pass?;
        if pass.through == catalog.dropped() {
            return Ok(None);
        }
        name.number = pass.through;
        pass.partitions.par_iter_mut().for_each(|(_, partition)| partition.apply());
        start_stage(progress, pass.partitions.len(), "writing".into());
        for (id, partition) in pass.partitions {
            drain(partition.into_table(), |chunk| {
                builder.push(id, Raw::Chunk(chunk));
                if builder.is_full() { end_part(&mut builder, name) } else { Ok(()) }
            })?;
            progress.inc(1);
        }
    }
    end_part(&mut builder, name)?;
    let point = Point { through: name.number, ..point };
    let base =
        Base { replaces: catalog.head.name(name.number), point, run: name.run, parts: name.part };
    uploader.finish().map(|_| Some(base))
}
