//! Saves the steady clock in the boot record, so that it runs on through a restart (rule T3).

use std::path::PathBuf;

use braidstream_cluster::{LineageId, Map};
use braidstream_node::SavedClock;
use braidstream_replication::NodeId;

use crate::boot_record::{BootRecord, BootRecords, ClockRecord, runtime_dir};

pub struct ClockStore {
    /// It is opened for each use, so a folder that somebody has cleaned away is made again.
    folder: PathBuf,
    lineage: LineageId,
    node: NodeId,
    time_namespace: String,
    latest: Option<SavedClock>,
    has_warned: bool,
}

impl ClockStore {
    pub fn new(map: &Map, node: NodeId) -> Self {
        // A kernel without time namespaces has no such file.
        let time_namespace =
            std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        Self {
            folder: runtime_dir(),
            lineage: lineage_of(map),
            node,
            time_namespace,
            latest: None,
            has_warned: false,
        }
    }

    /// `at_start` is the lineage that the data folder had when this process started. A recovery may
    /// have replaced it since, and cluster time goes on through that.
    pub fn load(&self, at_start: Option<LineageId>) -> Option<SavedClock> {
        let earlier = at_start.filter(|&it| it != self.lineage);
        self.read(self.lineage).or_else(|| self.read(earlier?))
    }

    fn read(&self, lineage: LineageId) -> Option<SavedClock> {
        let record = BootRecords::open(&self.folder).and_then(|it| it.read(lineage, self.node));
        let folder = self.folder.display();
        let record = record.inspect_err(|error| {
            tracing::warn!(
                "starting from the wall clock, since {folder} cannot be used: {error:#}"
            );
        });
        let clock = record.ok()?.clock.filter(|it| it.time_namespace == self.time_namespace)?;
        tracing::info!("going on with the steady clock of an earlier process");
        Some(SavedClock {
            offset: clock.offset_ms,
            corrected_at: clock.corrected_at_ms,
            guess_ends_at: clock.guess_ends_at_ms,
            agreed_offsets: clock.agreed_offsets_ms,
        })
    }

    /// A recovery gives a running node a new lineage.
    pub fn handle_map(&mut self, map: &Map) {
        let earlier = std::mem::replace(&mut self.lineage, lineage_of(map));
        if let Some(clock) = self.latest.filter(|_| earlier != self.lineage) {
            self.save(clock);
        }
    }

    /// A failure stops nothing, or any user who fills `/dev/shm` could stop the node.
    pub fn save(&mut self, clock: SavedClock) {
        let SavedClock { offset, corrected_at, guess_ends_at, agreed_offsets } =
            *self.latest.insert(clock);
        let time_namespace = self.time_namespace.clone();
        let clock = ClockRecord {
            offset_ms: offset,
            corrected_at_ms: corrected_at,
            guess_ends_at_ms: guess_ends_at,
            agreed_offsets_ms: agreed_offsets,
            time_namespace,
        };
        let record = BootRecord { clock: Some(clock) };
        let result = BootRecords::open(&self.folder)
            .and_then(|it| it.write(self.lineage, self.node, &record));
        if let (false, Err(error)) = (self.has_warned, &result) {
            let folder = self.folder.display();
            tracing::warn!(
                "a restart will count as a reboot, since {folder} cannot be used: {error:#}"
            );
        }
        self.has_warned = result.is_err();
    }
}

fn lineage_of(map: &Map) -> LineageId {
    map.lineage().expect("a registered node's map has a lineage").id
}
