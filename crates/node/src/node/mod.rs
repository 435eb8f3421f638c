//! The link thread's step: maps, frames, syncs and results in; frames, tasks and replies out.

mod answers;
mod memory;
mod mending;

use std::collections::BTreeSet;
use std::io;

use braidstream_cluster::{CheckpointProgress, Map, MemberState, Phase, Vitals};
use braidstream_log::{Offer, Store, UpkeepProgress, Wanted, Yielding};
use braidstream_replication::journal::Entry;
use braidstream_replication::wire::LogMark;
use braidstream_replication::{
    Branch, Checkpoint, Event, FIRST_OBSERVER_ID, Fullness, HeardMarks, Identity, Incarnation,
    Millis, NodeId, PartitionId, Replicator, Seqno, StoredCopy,
};

use crate::admission::round_bytes_at_disks;
use crate::cluster_version::{ClusterVersion, QUEUED_OFFERS_VERSION};
use crate::gates::{Gates, Review};
use crate::isolation::{Doubts, Isolation};
use crate::load_meter::LoadMeter;
use crate::memory::{Memory, Supply};
use crate::messages::{Order, Pressure, Task};
use crate::meter::Meter;
use crate::panics::contain;
use crate::proofs::bitmap_of;
use crate::redirects::Answers;
use crate::remote::{ShardOutbox, SharedOutbox};
use crate::shard::shard_of;
use crate::stalls::Progress;
use crate::time::{Queries, Round, Timekeeper};
use crate::tombstones::Tombstones;
use crate::waiters::Waiters;
use crate::{
    ClockStatus, Clocks, ClusterClock, Proofs, RemoteTable, Replies, ResetRefusal, Results,
    SavedClock, Settings, Table, Tasks, TimeReply, Usage,
};

/// Under the full brake, deep pipelines rest for this many times as long as they run. The log's own
/// rests do not slow them, since the other copies commit without it (rule P3).
const LONGEST_PIPELINE_REST: f64 = 16.0;

/// Whatever drives a [`Node`]. None of these may wait (rule I1).
pub trait Host<T: Table> {
    fn poll_input(&mut self) -> Option<Input<T>>;
    fn clocks(&mut self) -> Clocks;
    /// Whether a newer map waits for this node's disk.
    fn is_map_held(&self) -> bool;
    /// Keeps this until the machine reboots, for [`ClusterClock::restore`] in the next process.
    fn save_clock(&mut self, clock: SavedClock);
    /// The same, for [`Node::restore_proofs`]. It must also [narrow](crate::SetAside::narrowed) its
    /// record of a folder that was set aside.
    fn save_proofs(&mut self, proofs: &Proofs);
    /// Passes on new connections, and the bytes that have arrived.
    fn receive(&mut self, replicator: &mut Replicator<RemoteTable<T>>);
    /// Sends frames on the links whose turn it is.
    fn transmit(&mut self, replicator: &mut Replicator<RemoteTable<T>>);
    fn send_tasks(&mut self, shard: usize, tasks: Tasks<T>);
    /// Takes the answers out of `replies`.
    fn send_replies(&mut self, replies: &mut Replies);
    /// It must pass reports to the controller, and close the links that are down.
    fn handle_event(&mut self, replicator: &Replicator<RemoteTable<T>>, event: Event);
    fn set_vitals(&mut self, vitals: Vitals);
}

#[expect(clippy::large_enum_variant, reason = "the largest is also the commonest")]
pub enum Input<T: Table> {
    /// Versions may be skipped, but never go backwards.
    Map(Map),
    /// What [`Restored::finish`](crate::Restored::finish) gave for each partition, in order.
    Loaded(Vec<(StoredCopy<()>, T)>, Store),
    /// Every journal batch up to this one is on the disk, and the boot record has the log's `position`.
    Synced {
        batch: u64,
        position: u64,
    },
    Results(Results),
    /// The node wants to hand over its actives and exit.
    Stop,
}

/// Totals since the node was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub writes: u64,
    pub reads: u64,
    pub expiries: u64,
}

/// Owns the logs and the links. It touches no table, and each step is short (rule I1).
pub struct Node<T: Table> {
    replicator: Replicator<RemoteTable<T>>,
    identity: Identity,
    settings: Settings,
    now: Millis,
    map: Map,
    /// The map's, for the tables.
    cluster_version: ClusterVersion,
    is_stopping: bool,
    time: Timekeeper,
    time_queries: Queries,
    awaited_answers: Answers,

    /// `None` while the node is loading.
    store: Option<Store>,
    proofs: Proofs,
    spare_batch: Vec<u8>,
    last_issued: u64,
    last_synced: u64,
    /// The log's length after that batch. The store's own count can be ahead of the boot record.
    synced_position: u64,
    /// The last batch whose sync counts. It stands still while the log rests or is full, or memory is overrun.
    last_counted: u64,
    /// Until when requests wait for the disk, if it is too far behind.
    disk_hold: Option<Millis>,
    /// See [`Pressure::pipeline_rest`].
    pipeline_rest: u8,

    outbox: SharedOutbox<T>,
    usage: Vec<Usage>,
    gates: Gates,
    isolation: Isolation,
    /// The partitions whose shards were last told to hold writes.
    throttled: BTreeSet<PartitionId>,
    tombstones: Tombstones,

    memory: Memory,
    /// See [`Map::outgrown`].
    outgrown: Vec<NodeId>,
    full_peers: Vec<(NodeId, Fullness)>,
    /// What the shards were last told of each partition.
    fullest_peers: Vec<Fullness>,

    waiters: Waiters,
    replies: Replies,
    counters: Counters,
    timeouts_due: Millis,

    meter: Meter,
    load_meter: LoadMeter,
    vitals_due: Millis,
    /// When the last step said that the next was due.
    deadline: Millis,
}

impl<T: Table> Node<T> {
    /// `map` must name this incarnation (rule F2). `now` is on the clock that dates requests.
    /// It keeps the `clock` that its shards read, and takes a fresh reading of the machine's.
    pub fn new(
        identity: Identity,
        settings: Settings,
        map: &Map,
        now: Millis,
        (clock, clocks): (ClusterClock, Clocks),
    ) -> Self {
        let mut node = Self {
            replicator: Replicator::new(identity, settings.replication, now),
            identity,
            settings,
            now,
            map: Map::default(),
            cluster_version: ClusterVersion::default(),
            is_stopping: false,
            time_queries: Queries::new(clock.clone()),
            time: Timekeeper::new(identity.node, clock, &settings, clocks),
            awaited_answers: Answers::default(),
            store: None,
            proofs: Proofs::default(),
            spare_batch: Vec::new(),
            last_issued: 0,
            last_synced: 0,
            synced_position: 0,
            last_counted: 0,
            disk_hold: None,
            pipeline_rest: 0,
            outbox: ShardOutbox::new(identity, settings),
            usage: vec![Usage::default(); settings.shards],
            gates: Gates::new(identity.node, identity.partitions, settings),
            isolation: Isolation::default(),
            throttled: BTreeSet::new(),
            tombstones: Tombstones::new(identity.partitions, now),
            memory: Memory::new(
                settings.memory_limit_bytes,
                settings.data_limit_bytes,
                T::READS_RUNS,
            ),
            outgrown: Vec::new(),
            full_peers: Vec::new(),
            fullest_peers: vec![Fullness::HasRoom; identity.partitions],
            waiters: Waiters::new(identity.partitions),
            replies: Replies::default(),
            counters: Counters::default(),
            timeouts_due: now,
            meter: Meter::new(settings.shards),
            load_meter: LoadMeter::new(identity.partitions, now),
            vitals_due: now,
            deadline: now,
        };
        node.handle_map(map);
        node
    }

    /// Takes what this process has [inherited](Proofs::inherited_by). Call it before the first step.
    pub fn restore_proofs(&mut self, proofs: Proofs) {
        self.proofs = proofs;
    }

    /// See [`Replicator::vouch`].
    pub fn vouch(&mut self) -> bool {
        self.replicator.vouch()
    }

    /// See [`Replicator::restore_marks`]. Call it before the first step.
    pub fn restore_marks(&mut self, predecessor: Incarnation, heard: HeardMarks) {
        self.replicator.restore_marks(predecessor, heard);
    }

    /// See [`Replicator::handle_relayed_marks`].
    pub fn handle_relayed_marks(&mut self, marks: Vec<LogMark>) {
        self.replicator.handle_relayed_marks(marks);
        // An election may be waiting to hear of this.
        self.vitals_due = self.vitals_due.min(self.now);
    }

    /// Deals with all that has happened. Call it whenever the host has something new, and at
    /// [`next_deadline`](Self::next_deadline). An error must stop the process.
    pub fn step(&mut self, now: Millis, host: &mut impl Host<T>) -> io::Result<()> {
        self.receive(now, host)?;
        self.time.ask(&mut self.replicator, || host.clocks());
        if self.time_queries.answer(now, self.gates.lacks_members()) {
            self.time.ask_all();
        }
        // Before any answer leaves, so that a restart undoes no correction that a peer has seen.
        if let Some(clock) = self.time.take_unsaved() {
            host.save_clock(clock);
        }
        host.transmit(&mut self.replicator);
        self.answer_committed();
        host.send_replies(&mut self.replies);

        self.handle_events(host);
        if now >= self.vitals_due {
            self.do_upkeep(host);
        }
        self.review_throttles();
        self.send_tasks(host);
        self.deadline = self.next_deadline().max(now);
        Ok(())
    }

    /// The first half of a step, for a host whose one thread also runs the shard. It sends no frame,
    /// so what the shard makes of the input can leave in the same packets. A whole step must follow.
    pub fn take_input(&mut self, now: Millis, host: &mut impl Host<T>) -> io::Result<()> {
        self.receive(now, host)?;
        self.handle_events(host);
        self.send_tasks(host);
        Ok(())
    }

    fn receive(&mut self, now: Millis, host: &mut impl Host<T>) -> io::Result<()> {
        // No deadline is further off than the vitals, so a stall inside a step shows here too.
        self.meter.note_step(self.deadline, now);
        self.now = now;
        self.replicator.handle_time(now);
        while let Some(input) = host.poll_input() {
            self.handle_input(input)?;
        }
        self.count_syncs();
        // Syncs return credit and admit requests, so holding them back lets the tables catch up.
        let incoming_bytes = self.store.as_ref().map_or(0, Store::incoming_bytes);
        let backlog = self.outbox.lock().backlog() + incoming_bytes;
        if backlog < self.settings.backlog_bytes {
            self.replicator.handle_synced(self.last_counted);
        }
        self.replicator.set_hoarding(self.is_hoarding());
        self.replicator.set_busy(backlog > self.settings.table_backlog_bytes);
        host.receive(&mut self.replicator);
        if self.replicator.is_reverted() {
            return Err(io::Error::other("this machine was reverted to an earlier state"));
        }
        if self.store.is_some() {
            self.replicator.share_log_position(self.synced_position);
        }
        self.time.exchange(&mut self.replicator, host.clocks());
        self.share_fullness();
        self.answer();
        host.send_replies(&mut self.replies);

        if let Some(proven) = self.replicator.poll_proofs().map(bitmap_of) {
            self.proofs.bitmap = proven;
            self.proofs.idle = bitmap_of(self.replicator.idle_copies());
            host.save_proofs(&self.proofs);
        }
        self.write_journal();
        Ok(())
    }

    /// When the next step is due, if nothing else happens first.
    pub fn next_deadline(&self) -> Millis {
        let timeouts = self.next_timeouts();
        let tasks = self.outbox.lock().next_deadline();
        let round = self.now + self.time.time_to_next_round();
        let round = round.min(self.time_queries.next_deadline());
        self.replicator.next_deadline().min(round).min(timeouts).min(tasks).min(self.vitals_due)
    }

    fn handle_input(&mut self, input: Input<T>) -> io::Result<()> {
        match input {
            Input::Map(map) => self.handle_map(&map),
            Input::Loaded(copies, store) => self.handle_loaded(copies, store),
            Input::Synced { batch, position } => {
                (self.last_synced, self.synced_position) = (batch, position)
            }
            Input::Results(results) => self.handle_results(results)?,
            Input::Stop => (self.is_stopping, self.vitals_due) = (true, self.now),
        }
        Ok(())
    }

    /// A full log syncs only for its checkpoints' sake. To all else it is a hung disk: the node's
    /// peers get no credit, its clients are refused, and its actives leave (rule D1).
    fn count_syncs(&mut self) {
        let is_log_full = self.store.as_ref().is_some_and(Store::is_log_full);
        let synced = self.last_synced.min(self.store.as_ref().map_or(0, Store::last_counted));
        if synced <= self.last_counted || is_log_full {
            return;
        }
        self.meter.note_synced(synced, self.now);
        // Without credit it falls behind, like any slow replica, and its memory keeps its bound.
        if !self.memory.is_overrun {
            self.last_counted = synced;
        }
    }

    fn handle_map(&mut self, map: &Map) {
        let older = std::mem::replace(&mut self.map, map.clone());
        self.cluster_version.set(map.cluster_version());
        self.cluster_version.set_site(map.site());
        if map.cluster_version() >= QUEUED_OFFERS_VERSION {
            self.replicator.queue_offers();
        }
        if map.users().revision != older.users().revision {
            self.cluster_version.set_users(map.users().clone());
            self.announce_map();
        }
        self.time.handle_map(map);
        self.outgrown = map.outgrown();
        self.replicator.set_lineage(map.lineage().map_or(0, |lineage| lineage.id.0));
        if map.last_forced() != older.last_forced() {
            self.replicator.require_map_version(map.last_forced());
            // The peers and the controller wait to hear that this node has that map.
            self.vitals_due = self.now;
        }
        for (partition, entry) in map.changed_since(&older) {
            self.replicator.assign(partition, &entry.assignment);
            self.review_fullness(partition);
            self.review_gate(partition);
            self.waiters.watch(partition);
            // A reply that waits holds up all those behind it on its connection (rule H3).
            if entry.phase() == Phase::Stopped {
                self.give_up(partition, usize::MAX);
            }
        }
    }

    fn handle_loaded(&mut self, loaded: Vec<(StoredCopy<()>, T)>, store: Store) {
        let copies = (0..=PartitionId::MAX).zip(loaded).map(|(partition, (copy, mut table))| {
            _ = contain(|| table.follow_cluster_version(self.cluster_version.clone()));
            // The next vitals say that the node has loaded, before any shard can say how much.
            let (shard, has_failed) =
                (shard_of(partition, self.settings.shards), copy.has_failed_state());
            let sizes = || contain(|| (table.memory_bytes(), table.data_bytes())).ok();
            let (memory_bytes, bytes) = (!has_failed).then(sizes).flatten().unwrap_or_default();
            self.usage[shard].memory_bytes += memory_bytes;
            self.usage[shard].data_bytes += bytes;
            self.outbox.lock().sizes.set_present(partition, bytes);
            self.outbox.lock().queue(
                partition,
                Order::Load { table: Box::new(table), has_failed },
                &[],
            );
            copy.map_state(|()| RemoteTable::new(&self.outbox, partition))
        });
        self.outbox.lock().inlet = Some(store.inlet());
        self.proofs.keep_for_log(store.origin());
        self.replicator.restore_proofs(|partition| self.proofs.contains(partition));
        self.replicator.handle_loaded(copies.collect());
        self.synced_position = store.synced();
        self.replicator.note_loaded_position(self.synced_position);
        (self.store, self.vitals_due) = (Some(store), self.now);
    }

    /// What a gate lets in must find the table current.
    fn review_gate(&mut self, partition: PartitionId) {
        self.replicator.apply(partition);
        let (replicator, outbox, now) = (&self.replicator, &self.outbox, self.now);
        let (waiters, map, is_cut_off) = (&self.waiters, &self.map, self.isolation.is_cut_off());
        self.gates.review(partition, Review { replicator, outbox, waiters, map, is_cut_off, now });
    }

    fn review_throttles(&mut self) {
        // Writes do not wait for a slow node, however well it keeps up between its stalls.
        let has_slow_copy = |partition| {
            self.map.partition(partition).is_some_and(|entry| {
                let mut holders = entry.assignment.copies.iter().chain(&entry.assignment.learners);
                holders.any(|&node| self.map.slowness(node).is_some())
            })
        };
        let throttled = self.replicator.throttled().filter(|&it| !has_slow_copy(it)).collect();
        let before = std::mem::replace(&mut self.throttled, throttled);
        for &partition in before.symmetric_difference(&self.throttled) {
            let order = Order::Throttle(!before.contains(&partition));
            self.outbox.lock().queue(partition, order, &[]);
        }
    }

    /// Hands the step's journal entries to the store, and the images that it wants.
    fn write_journal(&mut self) {
        let data_bytes = self.usage().data_bytes;
        let Some(store) = &mut self.store else { return };
        store.set_data_bytes(data_bytes);
        let spare = || std::mem::take(&mut self.spare_batch);
        if let Some((number, batch)) = self.replicator.poll_journal(spare) {
            self.last_issued = number;
            self.meter.note_issued(number, self.now);
            self.spare_batch = store.append(batch, number);
        }
        while let Some(Wanted { partition, is_whole }) = store.wanted_image() {
            let checkpoint = match is_whole {
                true => self.replicator.checkpoint(partition),
                false => self.replicator.checkpoint_changes(partition),
            };
            let offer = match checkpoint {
                Checkpoint::Ready(image) => Offer::Image(Box::new(image)),
                Checkpoint::NoCopy => Offer::NoCopy,
                Checkpoint::Busy if store.takes_image_beneath() => {
                    let image = self.replicator.checkpoint_beneath(partition);
                    image.map_or(Offer::Busy, |it| {
                        Offer::Beneath(Box::new(it), Entry::starts_snapshot)
                    })
                }
                Checkpoint::Busy => Offer::Busy,
            };
            store.supply_image(partition, offer);
        }
    }

    fn handle_events(&mut self, host: &mut impl Host<T>) {
        while let Some(event) = self.replicator.poll_event() {
            match event {
                Event::Report(partition, _) | Event::Diverged { partition, .. } => {
                    self.review_gate(partition)
                }
                Event::LinkUp { .. } => {
                    self.vitals_due = self.now;
                    self.time.ask_all();
                }
                Event::LinkDown { .. } => self.vitals_due = self.now,
                // It only stands for a table or a snapshot. Dropping it tells the shard.
                Event::Retired(_) => continue,
                _ => {}
            }
            host.handle_event(&self.replicator, event);
        }
        while let Some(partition) = self.replicator.poll_readable() {
            self.review_gate(partition);
        }
    }

    /// The nodes that a partition should be able to commit without.
    fn unreliable_nodes(&self) -> Vec<NodeId> {
        let unreliable = self
            .map
            .members()
            .filter(|member| member.state != MemberState::Up || self.gates.is_gone(member.info.id));
        unreliable.map(|member| member.info.id).collect()
    }

    /// A peer that is down is told of every map, and all are told of an edit of the users (rule U2).
    fn announce_map(&mut self) {
        let (map, version) = (&self.map, self.map.version());
        let least_for = |peer| if map.is_alive(peer) { map.users().revision } else { version };
        self.replicator.announce_map_version(version, least_for);
    }

    /// Returns whether every gate needs a review.
    fn review_isolation(&mut self, is_map_held: bool) -> bool {
        let version = self.map.version();
        self.announce_map();
        let mut doubts = Doubts::default();
        doubts.unlinked.extend(self.gates.missing_majority());
        for (peer, announced) in self.replicator.peer_map_versions() {
            match announced {
                Some(announced) => doubts.ahead.extend((announced > version).then_some(peer)),
                None => doubts.silent.push(peer),
            }
        }
        // If the leader does not hear this node, nothing says that maps and messages still come.
        // Nor do peers name the newer map that a hung disk keeps from it.
        let state = self.map.member(self.identity.node).map(|member| member.state);
        if is_map_held || matches!(state, Some(MemberState::Down | MemberState::Lost)) {
            let alive = self.map.members().filter(|member| member.state.is_alive());
            doubts.ahead.extend(alive.map(|member| member.info.id));
        }
        self.isolation.review(version, doubts, self.now)
    }

    /// Reports the vitals, which also proves to the control plane that this thread is running.
    fn do_upkeep(&mut self, host: &mut impl Host<T>) {
        let (now, settings) = (self.now, self.settings);
        self.vitals_due = now + settings.vitals_interval;
        let mut links = self.replicator.link_statuses();
        links.retain(|it| {
            it.peer < FIRST_OBSERVER_ID && it.silent_for < settings.unresponsive_after
        });
        links.sort_by_key(|link| link.peer);
        let links_up: Vec<_> = links.iter().map(|link| link.peer).collect();
        let peers = links.iter().map(|it| (it.peer, it.credit_spent, it.credit_returned));
        let reachable = peers.chain([(self.identity.node, self.last_issued, self.last_counted)]);
        let reachable = reachable.map(|(node, given, synced)| Progress { node, given, synced });
        let has_changed = self.gates.note_reachable(&Vec::from_iter(reachable), &self.map, now);
        if self.review_isolation(host.is_map_held()) || has_changed {
            (0..self.identity.partitions).for_each(|index| self.review_gate(index as PartitionId));
        }
        self.replicator.set_unreliable(self.unreliable_nodes());
        // Whether such a peer is needed changes with the other copies' streams.
        if self.full_peers.iter().any(|&(_, it)| it == Fullness::Checkpointing) {
            self.review_all_fullness();
        }
        for shard in (0..settings.shards).filter(|&shard| self.meter.begin_ping(shard, now)) {
            self.outbox.lock().ping(shard);
        }
        let supply = self.memory.supply(self.usage());
        let needs = (supply, self.map.site().has_standby);
        self.tombstones.visit_due(&self.replicator, &self.outbox, &settings, needs, now);
        let requests = self.counters.writes + self.counters.reads;
        let sent_bytes = self.replicator.counters().wire_bytes_sent;
        self.store.iter().for_each(|store| self.meter.note_reading(store.read_delay()));
        let mut delays = self.meter.take(&links, requests, now);
        let is_yielding = self.meter.wants_yield(&delays, now);
        let yielding =
            Yielding { rounds: is_yielding, merges: self.meter.wants_merges_to_yield(now) };
        self.store.iter().for_each(|it| it.set_yielding(yielding));
        self.replicator.set_yielding(is_yielding);
        let stats = self.store.as_ref().map(|store| store.stats()).unwrap_or_default();
        let memory_wait = self.memory.checkpoint_wait(now);
        self.meter.blame_checkpoints(&mut delays, stats.log_pause_millis, memory_wait);
        delays.checkpoints = match self.store.as_ref().map(|store| store.progress()) {
            Some(UpkeepProgress::Moving) => CheckpointProgress::Moving,
            Some(UpkeepProgress::Unclear) | None => CheckpointProgress::Unclear,
            Some(UpkeepProgress::Hung) => CheckpointProgress::Hung,
        };
        self.pipeline_rest = (stats.debts.brake() * LONGEST_PIPELINE_REST).ceil() as u8;
        let debt = stats.debts.checkpoints.value() * 100.0;
        for (partition, waiter) in self.waiters.firsts() {
            self.load_meter.note_wait(partition, now.saturating_sub(waiter.arrived_at));
        }
        host.set_vitals(Vitals {
            loaded: self.replicator.is_loaded(),
            stopping: self.is_stopping,
            has_clients: false,
            marks: self.untold_marks(&links_up),
            checked_marks: Some(self.replicator.checked_marks().into()),
            links_up,
            space: self.space(),
            clocks: Some(self.time.report()),
            map_version: self.map.version(),
            clock_is_unconfirmed: self.time.is_unconfirmed(),
            lag_ms: links.iter().map(|link| link.live_lag).max().unwrap_or(0),
            load: self.load_meter.sample(&links, sent_bytes, delays.process_ms, debt as u8, now),
            delays,
        });
        self.outbox.lock().request_load = self.load_meter.share_of(self.settings.shards);
    }

    /// The marks that no link may have returned to their nodes' present processes (rule F10).
    fn untold_marks(&self, links_up: &[NodeId]) -> HeardMarks {
        let mut marks = self.replicator.heard_marks().clone();
        marks.retain(|peer, mark| {
            let member = self.map.member(*peer);
            member.is_some_and(|it| it.incarnation > mark.incarnation || !links_up.contains(peer))
        });
        marks
    }

    fn send_tasks(&mut self, host: &mut impl Host<T>) {
        let hold_until = self.disk_hold.unwrap_or(self.now + self.settings.hold_limit);
        self.disk_hold = (!self.replicator.has_journal_room()).then_some(hold_until);
        self.outbox.lock().set_pressure(Pressure {
            fullness: self.own_fullness(),
            is_memory_short: self.memory.supply(self.usage()) == Supply::Short
                || !self.full_peers.is_empty(),
            eviction: self.memory.eviction(self.usage()),
            eviction_rest: self.memory.eviction_rest(self.usage()),
            pipeline_rest: self.pipeline_rest,
            compaction: self.memory.compaction,
            is_congested: self.replicator.is_journal_half_full(),
            bytes_at_disks: round_bytes_at_disks(
                self.replicator.bytes_at_disks(),
                self.settings.write_budget_bytes,
            ),
            hold_until: self.disk_hold,
        });
        self.outbox.lock().release_synced(self.last_issued, self.last_synced);
        // A removed node has no links to ask on, and only sends its last clients away.
        self.awaited_answers.pass_on(
            |peer| if self.gates.is_removed() { Round::MAX } else { self.time.answered_by(peer) },
            |shard, peer, round| self.outbox.lock().pass_answer(shard, peer, round),
        );
        for shard in 0..self.settings.shards {
            if self.time.take_news_for(shard) {
                self.outbox.lock().wake(shard);
            }
            let tasks = self.outbox.lock().take_due(shard, self.now);
            tasks.into_iter().for_each(|tasks| host.send_tasks(shard, tasks));
        }
    }

    /// Has a digest mark logged, if this is the active and takes requests.
    pub fn mark_for_digest(&mut self, partition: PartitionId, token: u64) -> bool {
        let Some(tenure) = self.gates.tenure(partition) else { return false };
        self.outbox.lock().queue_task(partition, Task::Mark { token, tenure });
        true
    }

    /// Runs `visit` on the table's thread, once all that is committed here now has been applied.
    /// It is dropped if the node is loading.
    pub fn visit(&mut self, partition: PartitionId, visit: impl FnOnce(&mut T) + Send + 'static) {
        if self.replicator.is_loaded() {
            self.replicator.apply(partition);
            self.outbox.lock().queue_task(partition, Task::Visit(Box::new(visit)));
        }
    }

    /// The recent load of this node's actives, and how long their requests typically waited.
    pub fn load(&self) -> (braidstream_cluster::Load, Millis) {
        (self.load_meter.load, self.load_meter.wait_ms)
    }

    /// How long replies have lately waited for the other copies. Zero if there were none.
    pub fn confirmation_time(&self) -> std::time::Duration {
        self.meter.confirmation_time
    }

    /// How many of those there were.
    pub fn replies_per_milli(&self) -> u64 {
        u64::from(self.meter.confirmations) / self.settings.vitals_interval.max(1)
    }

    /// Tells the time once most members have answered a question from after this call. A step must
    /// follow.
    pub fn ask_time(&mut self, arrived_at: Millis, reply: TimeReply) {
        self.time_queries.add(reply, arrived_at + self.settings.hold_limit);
        self.time.ask_all();
    }

    /// If this node's map may be stale, the members that may have a newer one. Else none.
    pub fn cut_off_from(&self) -> impl Iterator<Item = NodeId> {
        self.isolation.cut_off_from().iter().copied()
    }

    /// Whether the members that it does not hear could replace it, as they may before it is cut off.
    pub fn lacks_majority(&self) -> bool {
        self.isolation.lacks_majority()
    }

    pub fn clock_status(&self, clocks: Clocks) -> ClockStatus {
        self.time.status(clocks)
    }

    /// How far the steady clock would go forward, or back if negative. With that as `accepted_ms`, it moves.
    pub fn reset_clock(
        &mut self,
        clocks: Clocks,
        accepted_ms: Option<i64>,
    ) -> Result<i64, ResetRefusal> {
        self.time.reset(clocks, accepted_ms)
    }

    pub fn replicator(&self) -> &Replicator<RemoteTable<T>> {
        &self.replicator
    }

    /// The branch that each record is on, if its log has it. `None` unless all are of actives here.
    pub fn branches(&self, records: &[(PartitionId, Seqno)]) -> Option<Vec<Option<Branch>>> {
        let replicator = Some(&self.replicator).filter(|it| it.is_loaded())?;
        let branch = |&(partition, seqno): &(PartitionId, Seqno)| {
            let branch = replicator.history(partition).0.iter().rfind(|it| it.first <= seqno);
            let branch = branch.copied().filter(|_| seqno <= replicator.last_seqno(partition));
            replicator.is_active(partition).then_some(branch)
        };
        records.iter().map(branch).collect()
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn counters(&self) -> Counters {
        let Usage { stale_reads, expiries, .. } = self.usage();
        Counters { reads: self.counters.reads + stale_reads, expiries, ..self.counters }
    }

    /// What the shards last said, added up.
    pub fn usage(&self) -> Usage {
        self.usage[1..].iter().fold(self.usage[0], |sum, shard| Usage {
            memory_bytes: sum.memory_bytes + shard.memory_bytes,
            data_bytes: sum.data_bytes + shard.data_bytes,
            tombstone_bytes: sum.tombstone_bytes + shard.tombstone_bytes,
            unwritten_bytes: sum.unwritten_bytes + shard.unwritten_bytes,
            has_cheap_evictions: sum.has_cheap_evictions || shard.has_cheap_evictions,
            compacted: sum.compacted.min(shard.compacted),
            keys: sum.keys + shard.keys,
            reachable_keys: sum.reachable_keys + shard.reachable_keys,
            stale_reads: sum.stale_reads + shard.stale_reads,
            expiries: sum.expiries + shard.expiries,
            refusals: sum.refusals.plus(shard.refusals),
        })
    }
}
