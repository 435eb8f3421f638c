//! One node's copies, streams and links. Each file here adds one side of [`Replicator`].

mod apply;
mod catch_up_queue;
mod commit;
mod consumer;
mod fullness;
mod inspect;
mod journaling;
mod links;
mod log_marks;
mod map_versions;
mod mending;
mod offers;
mod producer;
mod proofs;
mod rebuild;
mod retention;
mod roles;
mod time;
mod timers;
mod transmit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use commit::{Admission, Outcome, ReadTicket};
pub use fullness::Fullness;
pub use inspect::{CopyStatus, Counters, LinkStatus};
pub use journaling::Checkpoint;
pub use links::{MAX_HELLO_FRAME_BYTES, dials, read_hello};
pub use log_marks::HeardMarks;

use crate::copy::Copy;
use crate::link::{Link, LinkName};
use crate::wire::{Offer, StreamId};
use crate::{Event, Identity, LinkId, Millis, NodeId, PartitionId, Report, Settings, State};
use journaling::Journal;
pub(crate) use mending::Mending;
pub(crate) use rebuild::RebuildBackOff;

/// How many partitions are prefetched together.
const PREFETCHED: usize = 32;

/// Keeps one node's copies in step with its peers'. It has no sockets, files, clocks or threads.
///
/// The host runs it in turns:
///
/// 1. [`handle_time`](Self::handle_time).
/// 2. Whatever has happened: [`assign`](Self::assign) for changes of the map,
///    [`handle_connected`](Self::handle_connected), [`handle_bytes`](Self::handle_bytes) and
///    [`handle_disconnected`](Self::handle_disconnected) for the network,
///    [`handle_loaded`](Self::handle_loaded) and [`handle_synced`](Self::handle_synced) for the
///    disk, and [`propose`](Self::propose) and [`begin_read`](Self::begin_read) for clients.
/// 3. [`poll_journal`](Self::poll_journal), [`poll_transmit`](Self::poll_transmit) for each link
///    that can take bytes, then [`poll_advanced`](Self::poll_advanced) and
///    [`poll_event`](Self::poll_event) until they are empty.
/// 4. Sleep until something happens, or until [`next_deadline`](Self::next_deadline).
///
/// The more that happens in one turn, the larger its batches are. Methods that take a partition
/// panic if it is out of range. Nothing that a peer sends causes a panic.
pub struct Replicator<S: State> {
    identity: Identity,
    lineage: u64,
    required_map_version: u64,
    settings: Settings,
    now: Millis,
    is_loaded: bool,
    have_proofs_changed: bool,
    log_marks: log_marks::LogMarks,
    fullness: Fullness,
    unreliable: Vec<NodeId>,
    copies: Vec<Copy<S>>,
    journal: Journal,

    links: BTreeMap<LinkId, Link>,
    peers: BTreeMap<NodeId, Peer>,
    /// The most observers that were linked at a time lately, and when that many last were.
    expected_observers: usize,
    observers_seen_at: Millis,
    aging: retention::Aging,
    /// Numbers this node's connections, and so its attempts too.
    last_link: u64,
    /// Where the last message about the time was taken from.
    last_time_link: LinkId,
    last_stream: StreamId,
    /// When to open a stream again.
    reopens: BTreeSet<(Millis, PartitionId)>,
    /// Every member knows the messages by which streams wait for their catch-up.
    queues_offers: bool,
    /// While the host is [hoarding](Self::set_hoarding), how far each link's credit is due.
    withheld_credit: Option<BTreeMap<LinkId, u64>>,
    /// The offers that wait for memory or for the states, oldest first.
    postponed: Vec<(LinkId, Offer)>,
    /// Since when they have waited for the states.
    busy_since: Option<Millis>,
    /// Only the streams that commits wait for are offered.
    is_yielding: bool,

    /// The round of pings that confirms the reads begun last.
    round: u64,
    /// A ping of `round` has left, so a later read needs the next round (rule W6).
    is_round_sent: bool,

    /// Actives with records that are not yet journaled or offered to their streams.
    proposed: Vec<PartitionId>,
    /// Copies with commits to apply, each with when.
    gathering: VecDeque<(Millis, PartitionId)>,
    advanced: VecDeque<PartitionId>,
    became_readable: BTreeSet<PartitionId>,
    /// Actives whose progress may have changed since they last reported it.
    unreported: BTreeSet<PartitionId>,
    /// Actives whose writes had outrun a copy's snapshot at the last sweep.
    outrun: Vec<PartitionId>,
    mending: BTreeSet<PartitionId>,
    events: VecDeque<Event>,

    snapshot_steps_left: u32,
    sweep_due: Millis,
    /// The size of the new records that may stay in memory once they are committed.
    kept_bytes_since_sweep: usize,
    counters: Counters,
}

/// The newest link that a peer has had. Its name outlives it, so that an older one never wins.
struct Peer {
    name: LinkName,
    link: Option<LinkId>,
}

impl<S: State> Replicator<S> {
    /// A replicator that is loading: until [`handle_loaded`](Self::handle_loaded) it makes links,
    /// but refuses streams and answers no election (rule S9).
    ///
    /// Its assignments must come from a map that already names this incarnation (rule F2).
    pub fn new(identity: Identity, settings: Settings, now: Millis) -> Self {
        Self {
            identity,
            lineage: 0,
            required_map_version: 0,
            settings,
            now,
            is_loaded: false,
            have_proofs_changed: false,
            log_marks: Default::default(),
            fullness: Fullness::HasRoom,
            unreliable: Vec::new(),
            copies: (0..identity.partitions).map(|_| Copy::default()).collect(),
            journal: Journal::default(),
            links: BTreeMap::new(),
            peers: BTreeMap::new(),
            expected_observers: 0,
            observers_seen_at: now,
            aging: Default::default(),
            last_link: 0,
            last_time_link: LinkId(0),
            last_stream: 0,
            reopens: BTreeSet::new(),
            queues_offers: false,
            withheld_credit: None,
            postponed: Vec::new(),
            busy_since: None,
            is_yielding: false,
            round: 0,
            is_round_sent: true,
            proposed: Vec::new(),
            gathering: VecDeque::new(),
            advanced: VecDeque::new(),
            became_readable: BTreeSet::new(),
            unreported: BTreeSet::new(),
            outrun: Vec::new(),
            mending: BTreeSet::new(),
            events: VecDeque::new(),
            snapshot_steps_left: timers::SNAPSHOT_STEPS_PER_TURN,
            sweep_due: now,
            kept_bytes_since_sweep: 0,
            counters: Counters::default(),
        }
    }

    /// The next thing that the host has to know.
    pub fn poll_event(&mut self) -> Option<Event> {
        if let Some(event) = self.events.pop_front() {
            return Some(event);
        }
        while let Some(partition) = self.unreported.pop_first() {
            let copy = self.copy(partition);
            if let Some(progress) = copy.progress(self.identity.node) {
                let report = Report::Progress(copy.stored.promised, progress);
                return Some(Event::Report(partition, report));
            }
        }
        None
    }

    /// The next active whose commit point has moved. One may be named more than once.
    pub fn poll_advanced(&mut self) -> Option<PartitionId> {
        self.advanced.pop_front()
    }

    /// The next replica or learner that has become [readable](Self::is_readable).
    pub fn poll_readable(&mut self) -> Option<PartitionId> {
        self.became_readable.pop_first()
    }

    /// A hint that these partitions, a few dozen, are worked on next. Most get one change at a
    /// time, so without it each would wait for memory several times in a row.
    #[inline]
    pub fn prefetch(&self, partitions: impl Iterator<Item = PartitionId> + Clone) {
        self.prefetch_copies(partitions.clone());
        self.prefetch_tails(partitions);
    }

    #[inline]
    fn prefetch_tails(&self, partitions: impl Iterator<Item = PartitionId>) {
        let copies = partitions.filter_map(|partition| self.copies.get(usize::from(partition)));
        copies.for_each(|copy| copy.stored.log.tail.prefetch_end());
    }

    /// The copies, and up to `bytes` of each one's newest records.
    #[inline]
    fn prefetch_records(
        &self,
        partitions: impl Iterator<Item = PartitionId> + Clone,
        bytes: usize,
    ) {
        self.prefetch_copies(partitions.clone());
        partitions.for_each(|it| self.copy(it).stored.log.tail.prefetch_newest(bytes));
    }

    #[inline]
    fn prefetch_copies(&self, partitions: impl Iterator<Item = PartitionId> + Clone) {
        let copies = partitions.filter_map(|partition| self.copies.get(usize::from(partition)));
        copies.clone().for_each(Copy::prefetch);
        copies.for_each(Copy::prefetch_streams);
    }

    fn copy(&self, partition: PartitionId) -> &Copy<S> {
        &self.copies[usize::from(partition)]
    }

    fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<S> {
        (0..self.copies.len()).map(|index| index as PartitionId)
    }

    fn retire(&mut self, garbage: Option<impl Send + 'static>) {
        self.events.extend(garbage.map(|garbage| Event::Retired(Box::new(garbage))));
    }
}
