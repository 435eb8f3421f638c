//! A replicator, its disk, and what it has reported.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use braidstream_replication::journal::{self, Image, Replay};
use braidstream_replication::wire::{EndReason, StreamId};
use braidstream_replication::{
    Checkpoint, Event, FIRST_OBSERVER_ID, Identity, LinkId, Millis, PartitionId, Replicator,
    Report, Seqno, Settings, Side, StoredCopy,
};

use super::Pairs;
use super::wire::Uplink;

pub struct Node {
    pub replicator: Replicator<Pairs>,
    pub identity: Identity,
    pub is_running: bool,
    /// It is not given the map.
    pub is_uninformed: bool,
    pub is_disk_stalled: bool,
    pub uplink: Uplink,
    /// The synced journal.
    pub disk: Vec<u8>,
    unsynced: VecDeque<(u64, Vec<u8>)>,
    pub reports: BTreeMap<PartitionId, Report>,
    pub ends: Vec<(PartitionId, Side, EndReason)>,
    pub rollbacks: Vec<Seqno>,
    pub divergences: usize,
    ended: BTreeSet<(LinkId, Side, StreamId)>,
}

impl Node {
    pub fn new(identity: Identity, settings: Settings, now: Millis, disk: Vec<u8>) -> Self {
        let mut replicator = Replicator::new(identity, settings, now);
        if identity.node < FIRST_OBSERVER_ID {
            replicator.queue_offers();
        }
        Self {
            replicator,
            identity,
            is_running: true,
            is_uninformed: false,
            is_disk_stalled: false,
            uplink: Uplink::default(),
            disk,
            unsynced: VecDeque::new(),
            reports: BTreeMap::new(),
            ends: Vec::new(),
            rollbacks: Vec::new(),
            divergences: 0,
            ended: BTreeSet::new(),
        }
    }

    pub fn load(&mut self) {
        self.load_and(|_| {});
    }

    /// `amend` gets the first partition's copy, as the journal leaves it.
    pub fn load_and(&mut self, amend: impl FnOnce(&mut StoredCopy<Pairs>)) {
        let mut copies: Vec<StoredCopy<Pairs>> = Vec::new();
        copies.resize_with(self.identity.partitions, Default::default);
        for (partition, entry) in journal::entries(&self.disk).map(Result::unwrap) {
            copies[usize::from(partition)].replay(entry).unwrap();
        }
        amend(&mut copies[0]);
        self.replicator.handle_loaded(copies);
    }

    pub fn write_journal(&mut self) {
        self.unsynced.extend(self.replicator.poll_journal(Vec::new));
        while !self.is_disk_stalled && self.sync_one_batch() {}
    }

    pub fn sync_one_batch(&mut self) -> bool {
        let Some((number, batch)) = self.unsynced.pop_front() else { return false };
        self.disk.extend(batch);
        self.replicator.handle_synced(number);
        true
    }

    /// Replaces the journal with images of the copies.
    pub fn checkpoint(&mut self) {
        self.write_journal();
        self.disk.clear();
        for partition in 0..self.identity.partitions as PartitionId {
            let Checkpoint::Ready(mut image) = self.replicator.checkpoint(partition) else {
                panic!("partition {partition} has no image")
            };
            let mut has_more = true;
            while has_more {
                let mut entry = Vec::new();
                has_more = image.next_entry(&mut entry);
                journal::put_entry(&mut self.disk, partition, &entry);
            }
        }
    }

    /// Returns the links that have ended.
    pub fn take_events(&mut self) -> Vec<LinkId> {
        let mut lost = Vec::new();
        while let Some(event) = self.replicator.poll_event() {
            match event {
                Event::Report(partition, report) => drop(self.reports.insert(partition, report)),
                Event::LinkDown { link, .. } => lost.push(link),
                Event::StreamEnded { partition, link, stream, side, reason, .. } => {
                    assert!(self.ended.insert((link, side, stream)), "a stream ended twice");
                    self.ends.push((partition, side, reason));
                }
                Event::RolledBack { to, .. } => self.rollbacks.push(to),
                Event::Diverged { .. } => self.divergences += 1,
                _ => {}
            }
        }
        lost
    }
}
