//! What can be done to a backup without a cluster: list it, check it, and drop its past.

use std::ops::RangeInclusive;

use anyhow::Result;
use braidstream_tail::Raw;
use indicatif::ProgressBar;
use rayon::prelude::*;

use crate::catalog::{BASE, Base, Catalog};
use crate::replay::{Replay, drain, start_stage, thread_pool};
use crate::segment::{Bounds, Builder, Name, Segment};
use crate::timeline::Point;
use crate::uploader::Uploader;
use crate::{Place, Time};

pub struct Listing {
    /// It has every write that was acknowledged by then. `None` until its first run has finished.
    pub complete_to: Option<Time>,
    /// The moments that can be restored.
    pub spans: Vec<RangeInclusive<Time>>,
    pub files: usize,
    pub bytes: u64,
}

impl From<&Catalog> for Listing {
    fn from(catalog: &Catalog) -> Self {
        let timeline = catalog.timeline();
        Self {
            complete_to: timeline.complete.map(|point| point.time),
            spans: timeline.spans.iter().map(|span| span.from..=span.to).collect(),
            files: catalog.files.len(),
            bytes: catalog.files.values().sum(),
        }
    }
}

pub fn list(place: &Place) -> Result<Listing> {
    Ok(Listing::from(&Catalog::load(place)?))
}

/// Reads every file, and fails if a restore would.
pub fn check(place: &Place, progress: &ProgressBar) -> Result<Listing> {
    let catalog = Catalog::load(place)?;
    catalog.point(None)?;
    let names = Vec::from_iter(catalog.all_names());
    start_stage(progress, names.len(), "checking".into());
    let read = |name| Segment::read(place, name, catalog.head.partitions).map(|_| progress.inc(1));
    thread_pool()?.install(|| names.into_par_iter().try_for_each(read))?;
    Ok(Listing::from(&catalog))
}

/// Replaces old segments by their net result. What is needed to restore `time`, or the last moment
/// before it, is kept.
pub fn drop_before(
    place: &Place,
    time: Time,
    memory_bytes: u64,
    progress: &ProgressBar,
) -> Result<Listing> {
    Catalog::load(place)?;
    let (_, replace) = place.claim(BASE)?;
    let catalog = &Catalog::load(place)?;
    let mut base = catalog.base;
    if let Some(point) = catalog.timeline().at_or_before(time) {
        let replay =
            Replay { place, catalog, point, takes_whole_segments: true, memory_bytes, progress };
        let fold =
            || std::thread::scope(|scope| fold(&replay, Uploader::new(scope, place, replace)));
        base = thread_pool()?.install(fold)?.or(base);
    }
    // Also what an interrupted run has left. A later number may be that of a run in progress.
    if let Some(Base { replaces, run, .. }) = base {
        let is_old = |name: &&Name| name.number <= replaces.number && name.run != run;
        let old = Vec::from_iter(catalog.files.keys().filter(is_old));
        start_stage(progress, old.len(), "deleting".into());
        let delete = |name: &Name| place.delete(&name.to_string()).map(|()| progress.inc(1));
        thread_pool()?.install(|| old.into_par_iter().try_for_each(delete))?;
    }
    list(place)
}

/// Returns the new base, once it is durable, or `None` if it would replace nothing more.
fn fold(replay: &Replay, mut uploader: Uploader) -> Result<Option<Base>> {
    let Replay { catalog, point, progress, .. } = *replay;
    let (mut builder, mut name) =
        (Builder::default(), Name { number: 0, part: 0, run: rand::random() });
    let mut end_part = |builder: &mut Builder, name: &mut Name| {
        name.part += 1;
        uploader.put(*name, builder.finish(*name, Bounds::UNKNOWN))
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
                if builder.is_full() { end_part(&mut builder, &mut name) } else { Ok(()) }
            })?;
            progress.inc(1);
        }
    }
    end_part(&mut builder, &mut name)?;
    let point = Point { through: name.number, ..point };
    let base =
        Base { replaces: catalog.head.name(name.number), point, run: name.run, parts: name.part };
    uploader.commit(&base)?;
    uploader.finish().map(|_| Some(base))
}
