//! What a start could not read of the log, the upper layers or the manifest is kept, since a later start may read it.
//!
//! The node goes on with damaged copies, under a new manifest. The old one is set aside with all its
//! files. Until a copy has got something better, it can [fall back](crate::load) on those.

use std::collections::BTreeMap;
use std::io;

use braidstream_replication::{Epoch, Seqno};

use crate::catalog::Catalog;
use crate::store::Shared;
use crate::{Disk, FileName, Store};

/// The files that a start found. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Generation {
    pub next_segment: u64,
    pub next_checkpoint: u64,
}

impl Generation {
    pub fn manifest(self) -> FileName {
        FileName::OldManifest(self.next_segment)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fallback {
    pub generation: Generation,
    /// The last record that the damage left the copy, unless its layers were unreadable too.
    pub end: Option<(Epoch, Seqno)>,
}

/// By partition.
#[derive(Clone, Debug, Default)]
pub(crate) struct Fallbacks(pub BTreeMap<usize, Fallback>);

impl Fallbacks {
    /// No file of this is reused or removed. It has those of all earlier generations.
    pub fn kept(&self) -> Generation {
        self.0.values().map(|it| it.generation).max().unwrap_or_default()
    }
}

impl Store {
    /// Whether it keeps files that a start could not read.
    pub fn has_fallbacks(&self) -> bool {
        self.shared.state.lock().needs_fallbacks
    }

    /// Lets those files go. Every copy must have been repaired, and that synced.
    pub fn release_fallbacks(&self) {
        self.shared.state.lock().needs_fallbacks = false;
    }
}

pub(crate) fn drop_if_released(shared: &Shared, catalog: &mut Catalog) -> io::Result<()> {
    if catalog.manifest.fallbacks.0.is_empty() || shared.state.lock().needs_fallbacks {
        return Ok(());
    }
    let (kept, disk) = (std::mem::take(&mut catalog.manifest.fallbacks).kept(), &shared.files.disk);
    catalog.publish(&[])?;
    remove_old_manifests(&**disk)?;
    let freed = disk.segments_in(0..kept.next_segment.min(catalog.manifest.log_start.segment))?;
    shared.state.lock().free_segments.extend(freed);
    Ok(())
}

pub(crate) fn remove_old_manifests(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?.into_iter().map(|(name, _)| name);
    names.filter(|it| matches!(it, FileName::OldManifest(_))).try_for_each(|it| disk.remove(it))
}
