//! The checks: every map that any process is shown must fit one history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Member};
use braidstream_replication::Incarnation;
use parking_lot::Mutex;

use crate::network::{MAX_BACKOFF_MS, MachineId, machine_at};
use crate::process::Process;
use crate::tally::{self, Event};

/// A takeover starts the map's version at the next multiple of this (N3).
const ERA: u64 = 1_000_000_000_000;

/// What one founding's processes have been shown. Clones share it.
#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Record>>);

#[derive(Clone, Default)]
struct Record {
    maps: BTreeMap<u64, Map>,
    /// The processes that have registered.
    speakers: BTreeMap<Incarnation, Arc<Process>>,
    /// The machines that may register from now on.
    machines: BTreeSet<MachineId>,
    /// The incarnations up to this one came with copied disks.
    copied: Incarnation,
}

impl History {
    /// For a copy of the cluster, which goes its own way from here.
    pub fn fork(&self) -> Self {
        let copied = self.newest().members().map(|it| it.incarnation).max().unwrap_or(0);
        Self(Arc::new(Mutex::new(Record { copied, ..Record::default() })))
    }

    pub fn allow(&self, machine: MachineId) {
        self.0.lock().machines.insert(machine);
    }

    pub fn forbid(&self, machine: MachineId) {
        self.0.lock().machines.remove(&machine);
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn newest(&self) -> Map {
        self.0.lock().maps.values().next_back().cloned().unwrap_or_default()
    }

    /// The process that registered as `member`.
    pub fn speaker(&self, member: &Member) -> Option<Arc<Process>> {
        self.0.lock().speakers.get(&member.incarnation).cloned()
    }

    /// Checks that a request, made once `before` had been shown, was committed after it.
    pub fn check_follows(&self, before: &Map, after: &Map, request: &str) {
        let (before, after) = (before.version(), after.version());
        assert!(
            after > before || after / ERA < before / ERA,
            "entries were lost: {request} made after map {before} gave map {after}"
        );
    }

    pub fn register(&self, process: &Arc<Process>, incarnation: Incarnation) {
        tally::count(Event::Registration);
        let earlier = self.0.lock().speakers.insert(incarnation, process.clone());
        assert!(earlier.is_none(), "two processes were given incarnation {incarnation}");
        if let Some(map) = process.map() {
            self.check_name_was_free(process, incarnation, &map);
        }
    }

    /// Rule N2: a process that runs, and that nothing has cut off, keeps its name.
    fn check_name_was_free(&self, taker: &Process, incarnation: Incarnation, map: &Map) {
        let record = self.0.lock();
        let mut earlier = record.speakers.range(..incarnation).rev().map(|(_, it)| it);
        let Some(holder) = earlier.find(|it| it.node == taker.node) else { return };
        let since = taker.started_at - Duration::from_millis(MAX_BACKOFF_MS);
        let was_in_reach = !holder.network.was_troubled_since(holder.machine, since);
        assert!(
            !(holder.is_running() && was_in_reach),
            "machine {} took node {} from machine {}, which still answers, by map {}",
            taker.machine,
            taker.node,
            holder.machine,
            map.version()
        );
    }

    pub fn show(&self, map: &Map) {
        let mut record = self.0.lock();
        let version = map.version();
        if let Some(known) = record.maps.get(&version) {
            return assert!(known == map, "map {version} differs: {known:?} and {map:?}");
        }
        let era = version / ERA * ERA;
        if let Some((_, older)) = record.maps.range(era..version).next_back() {
            check_order(older, map);
        }
        if let Some((_, newer)) = record.maps.range(version..era + ERA).next() {
            check_order(map, newer);
        }
        let is_new = |member: &&Member| {
            member.incarnation > record.copied && !record.speakers.contains_key(&member.incarnation)
        };
        for member in map.members().filter(is_new) {
            let machine = machine_at(&member.info.control_address);
            assert!(record.machines.contains(&machine), "map {version} let in stranger {machine}");
        }
        record.maps.insert(version, map.clone());
    }
}

/// Versions may be skipped, so a lost entry can show only as something that went backwards.
fn check_order(older: &Map, newer: &Map) {
    let member_goes_on = |old: &Member| match newer.member(old.info.id) {
        Some(new) if new.revision == old.revision => new.token == old.token,
        Some(new) => new.revision > older.version() && new.incarnation >= old.incarnation,
        None => newer.was_removed(old.info.id),
    };
    let mut partitions = older.partitions().zip(newer.partitions());
    assert!(
        older.plan_id() <= newer.plan_id()
            && older.members().all(member_goes_on)
            && partitions.all(|((_, old), (_, new))| old.assignment.epoch <= new.assignment.epoch),
        "map {} does not follow from map {}: {older:?} and {newer:?}",
        newer.version(),
        older.version()
    );
}
