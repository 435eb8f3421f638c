//! The two files that say which segments make up a backup. Each has one writer, so that old
//! segments can be dropped while new ones are added.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::ClusterStatus;
use braidstream_replication::NodeId;
use braidstream_tail::{LineageId, Position};
use serde::{Deserialize, Serialize};

use crate::segment::{Name, Segment, missing};
use crate::timeline::{Point, Timeline};
use crate::{Place, Time, envelope};

pub const HEAD: &str = "head";
pub const BASE: &str = "base";

/// Replaced after the segments that it counts are durable.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    /// Random, and the same for the backup's whole life.
    pub id: u64,
    pub partitions: usize,
    pub segments: u64,
    /// The id of each run, by the number of its first segment.
    pub runs: BTreeMap<u64, u64>,
    /// Where the last segment ends.
    pub position: Position,
    pub timeline: Timeline,
    /// The most that one copy of the keys has taken in the nodes' memory.
    pub peak_memory_bytes: u64,
    /// The nodes' control addresses, by which releases before 0.6.0 knew the cluster.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<NodeId, String>,
    /// The text of each library of functions, as of the newest moment.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub libraries: Vec<String>,
    /// The cluster's turn at the newest moment. Between two turns it sold nothing, and another site may have.
    #[serde(default)]
    pub site_turn: u64,
}

/// The net result of the segments that have been dropped.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Base {
    /// The last of them.
    pub replaces: Name,
    /// The earliest moment that is left.
    pub point: Point,
    pub run: u64,
    pub parts: u64,
}

/// The error when a drop has deleted a file that a reader was still to read.
#[derive(Debug, thiserror::Error)]
#[error(
    "the backup is intact, but its older files were dropped while they were read; run this again"
)]
pub struct Dropped;

pub struct Catalog {
    pub head: Head,
    pub base: Option<Base>,
    /// The segments in the place, whether they count or not, with their sizes.
    pub files: BTreeMap<Name, u64>,
}

impl Head {
    /// A backup from before 0.6.0 takes the lineage that the operator has `stated`, or else that of
    /// a cluster with a node where the backup last saw it.
    pub fn adopt_lineage(&mut self, stated: Option<LineageId>, status: &ClusterStatus) {
        let mut nodes = status
            .nodes
            .iter()
            .filter(|node| !node.misplaced)
            .filter_map(|node| node.member.as_ref());
        let is_in_place =
            nodes.any(|it| self.addresses.get(&it.id) == Some(&it.control.to_string()));
        let found = status.map.lineage().filter(|_| is_in_place).map(|it| it.id);
        if let Some(id) = stated.or(found) {
            self.position.adopt_lineage(id, status);
        }
    }

    pub fn name(&self, number: u64) -> Name {
        let run = self.runs.range(..=number).next_back().map_or(0, |(_, &run)| run);
        Name { number, part: 0, run }
    }
}

impl Base {
    pub fn load(place: &Place) -> Result<Option<Self>> {
        place.get(BASE)?.map(|file| envelope::open_json(BASE, &file)).transpose()
    }
}

impl Catalog {
    /// Fails unless every file is there. It reads no segment.
    pub fn load(place: &Place) -> Result<Self> {
        Self::load_if_any(place)?.with_context(|| format!("there is no backup in {place}"))
    }

    pub fn load_if_any(place: &Place) -> Result<Option<Self>> {
        loop {
            let base = place.get(BASE)?;
            let catalog = Self::read(place, base.as_deref());
            // Files go missing when another process drops them.
            if catalog.is_ok() || place.get(BASE)? == base {
                return catalog;
            }
        }
    }

    fn read(place: &Place, base: Option<&[u8]>) -> Result<Option<Self>> {
        let head = place.get(HEAD)?;
        let files = place.list()?.into_iter();
        let files = BTreeMap::from_iter(files.filter_map(|it| Some((Name::parse(&it.0)?, it.1))));
        let head: Head = match head {
            Some(file) => envelope::open_json(HEAD, &file)?,
            None if files.is_empty() && base.is_none() => return Ok(None),
            None => bail!("the backup is damaged: its file {HEAD} is missing"),
        };
        let base: Option<Base> = base.map(|file| envelope::open_json(BASE, file)).transpose()?;
        if let Some(Base { replaces, .. }) = base {
            let is_ours =
                replaces.number <= head.segments && head.name(replaces.number) == replaces;
            ensure!(is_ours, "the backup is damaged: its {BASE} does not go with its {HEAD}");
        }
        let catalog = Self { head, base, files };
        if let Some(name) = catalog.all_names().find(|name| !catalog.files.contains_key(name)) {
            bail!(missing(name));
        }
        Ok(Some(catalog))
    }

    pub fn segment(&self, place: &Place, name: Name) -> Result<Segment> {
        if let Some(segment) = Segment::read(place, name, self.head.partitions)? {
            return Ok(segment);
        }
        let base = Base::load(place)?;
        ensure!(base.map(|it| it.run) == self.base.map(|it| it.run), Dropped);
        bail!(missing(name))
    }

    /// The number of the last segment that has been dropped.
    pub fn dropped(&self) -> u64 {
        self.base.map_or(0, |base| base.replaces.number)
    }

    /// The files to replay, in order, to get to the end of segment `through`.
    pub fn names(&self, through: u64) -> impl Iterator<Item = Name> {
        let base = self.base.into_iter().flat_map(|Base { replaces, run, parts, .. }| {
            (1..=parts).map(move |part| Name { run, part, ..replaces })
        });
        base.chain((self.dropped() + 1..=through).map(|number| self.head.name(number)))
    }

    pub fn all_names(&self) -> impl Iterator<Item = Name> {
        self.names(self.head.segments)
    }

    /// Without what has been dropped.
    pub fn timeline(&self) -> Timeline {
        let mut timeline = self.head.timeline.clone();
        self.base.into_iter().for_each(|base| timeline.start_at(base.point));
        timeline
    }

    /// The state at `until`, or else the newest.
    pub fn point(&self, until: Option<Time>) -> Result<Point> {
        let timeline = self.timeline();
        let latest = timeline.latest(self.head.segments);
        let latest = latest.context("the backup is unfinished; run `backup` again to finish it")?;
        until.map_or(Ok(latest), |time| timeline.at(time))
    }
}
