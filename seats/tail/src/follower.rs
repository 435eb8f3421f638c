//! The thread that runs an observer's replicator. Its journal is thrown away, and counts as synced
//! once the application has dealt with the changes in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use braidstream_admin::{Admin, ClusterStatus, NodeState};
use braidstream_cluster::{Lineage, LineageId, Map};
use braidstream_net::links::{Connection, Sockets};
use braidstream_net::{Poller, Transport};
use braidstream_replication::{
    Assignment, Epoch, Event, FIRST_OBSERVER_ID, History, Identity, Millis, NodeId, PartitionId,
    REMEMBERED_BRANCHES, Replicator, Settings,
};
use crossbeam_channel::{Receiver, Sender};

use crate::batch::Reading;
use crate::feed::{Feed, Queue};
use crate::position::{ForeignPosition, Place};
use crate::reach::Reach;
use crate::{Batch, CommitPoint, Position};

/// Live changes gather for this long, since the application pays for a save with each batch.
const BATCH_INTERVAL: Millis = 50;
/// How often missing links and streams are looked for.
const CHECK_INTERVAL: Millis = 50;
/// How often the nodes are told that the application is getting through its batch.
const READING_INTERVAL: Millis = 1_000;
/// A node that has missed a heartbeat may be replaced long before its link times out.
const QUIET_LIMIT: Millis = 400;
/// Partitions that have had no stream for this long are reported.
const TROUBLE_LIMIT: Millis = 5_000;

const FORGOTTEN: &str =
    "starting again, since a recovery or over 64 elections hide whether changes were lost";

const MENDED: &str = "`mend` has given up keys, which a full snapshot drops; what was read before may have their last copy";

/// The queue needs no bound: each sender paces itself, and the follower never blocks.
pub enum Message {
    Status { status: Box<ClusterStatus>, is_fresh: bool },
    NoStatus(String),
    Connected(Connection),
    Trouble(String),
    Consumed,
    Stop,
}

pub type Outbox = braidstream_net::mailbox::Outbox<Message>;

pub struct Delivery {
    pub batch: Batch,
    /// Where it leaves each of its partitions.
    pub places: Vec<Place>,
    /// Of the partitions that it takes to another branch.
    pub histories: Vec<(PartitionId, History)>,
    pub lineage: Option<LineageId>,
    pub losses: u64,
}

/// The nodes have an older map than the follower. Either they are out of date, or the cluster has
/// lost its data. A replicator cannot go back, so a new follower must take over.
#[derive(Debug, thiserror::Error)]
#[error("the cluster's map has gone back")]
pub struct MapWentBack;

/// A recovery has replaced the follower's lineage, so a new follower must take over.
#[derive(Debug, thiserror::Error)]
#[error("lineage {by} has replaced the position's")]
pub struct Replaced {
    pub by: LineageId,
    /// Its own epochs start here. Those that it has inherited are lower.
    pub first_epoch: Epoch,
}

#[derive(PartialEq)]
pub enum Start {
    First,
    Again,
}

pub struct Follower {
    identity: Identity,
    start: Start,
    origin: Position,
    replicator: Replicator<Feed>,
    /// One for each partition. They outlive the feeds, which the replicator replaces.
    queues: Vec<Queue>,
    poller: Poller<Message>,
    sockets: Sockets,
    reach: Reach,
    map: Map,
    /// The newest map's version, and its lag.
    clock_lag: (u64, i64),
    deliveries: Sender<Result<Delivery>>,
    started: Instant,
    now: Millis,

    /// The journal's newest batch, and the newest whose changes have been delivered.
    journaled: u64,
    delivered: u64,
    /// Where the last delivery left each partition.
    places: Vec<Place>,
    is_consumer_busy: bool,
    reading: Reading,
    reading_due: Millis,
    delivery_due: Millis,
    catch_up_bytes_delivered: u64,
    /// The consumer reads it.
    catch_up_bytes: Arc<AtomicU64>,

    check_due: Millis,
    report_due: Millis,
    last_trouble: String,
    /// Every status since then has had a node in service.
    serving_since: Option<Millis>,
}

impl Follower {
    pub fn spawn(
        admin: Admin,
        transport: Transport,
        origin: &Position,
        start: Start,
        catch_up_bytes: Arc<AtomicU64>,
    ) -> Result<(Outbox, Receiver<Result<Delivery>>)> {
        let copies = origin.copies()?;
        let node = rand::random_range(FIRST_OBSERVER_ID..=NodeId::MAX);
        let identity = Identity {
            cluster: origin.cluster().0,
            node,
            incarnation: 1,
            partitions: copies.len(),
            random: 0,
        };
        let mut replicator = Replicator::new(identity, Settings::default(), 0);
        replicator.handle_loaded(copies);
        let (outbox, poller) = Poller::new()?;
        // One batch, and an error after it.
        let (deliveries, delivered) = crossbeam_channel::bounded(2);
        let mut follower = Self {
            identity,
            start,
            origin: origin.clone(),
            replicator,
            queues: (0..identity.partitions).map(|_| Queue::default()).collect(),
            poller,
            sockets: Sockets::default(),
            reach: Reach::new(admin, transport, outbox.clone())?,
            map: Map::default(),
            clock_lag: (0, 0),
            deliveries,
            started: Instant::now(),
            now: 0,
            journaled: 0,
            delivered: 0,
            places: origin.places().to_vec(),
            is_consumer_busy: false,
            reading: Reading::default(),
            reading_due: 0,
            delivery_due: 0,
            catch_up_bytes_delivered: 0,
            catch_up_bytes,
            check_due: 0,
            report_due: TROUBLE_LIMIT,
            last_trouble: String::new(),
            serving_since: None,
        };
        std::thread::Builder::new().name("tail-links".into()).spawn(move || {
            if let Err(error) = follower.run() {
                follower.deliveries.send(Err(error)).ok();
            }
        })?;
        Ok((outbox, delivered))
    }

    fn run(&mut self) -> Result<()> {
        let mut spare = Vec::new();
        (0..self.identity.partitions).for_each(|index| self.attach_feed(index as PartitionId));
        loop {
            self.wait()?;
            self.replicator.handle_time(self.now);
            while let Some(message) = self.poller.inbox().receive() {
                match message {
                    Message::Status { status, is_fresh } => {
                        self.check_admission(&status)?;
                        self.handle_status(*status, is_fresh)?
                    }
                    Message::NoStatus(why) => (self.last_trouble, self.serving_since) = (why, None),
                    Message::Connected(connection) => {
                        self.sockets.add(connection, self.poller.registry(), &mut self.replicator);
                    }
                    Message::Trouble(trouble) => self.last_trouble = trouble,
                    Message::Consumed => {
                        self.is_consumer_busy = false;
                        self.replicator.handle_synced(self.delivered);
                    }
                    Message::Stop => return Ok(()),
                }
            }
            let received = self.replicator.counters().catch_up_bytes_received;
            self.sockets.receive(&mut self.replicator);
            let more = self.replicator.counters().catch_up_bytes_received - received;
            self.catch_up_bytes.fetch_add(more, Relaxed);
            // A reset must be queued before the stream that follows it can open.
            self.handle_events()?;
            if let Some(batch) = self.replicator.poll_journal(|| std::mem::take(&mut spare)) {
                (self.journaled, spare) = batch;
            }
            self.deliver();
            if self.now >= self.reading_due && self.reading.take() {
                self.reading_due = self.now + READING_INTERVAL;
                self.replicator.note_reading();
            }
            self.sockets.transmit(&mut self.replicator, Duration::ZERO);
            self.handle_events()?;
            self.check_streams()?;
        }
    }

    fn wait(&mut self) -> Result<()> {
        let mut deadline = self.replicator.next_deadline().min(self.check_due);
        if self.has_undelivered() {
            deadline = deadline.min(self.delivery_due);
        }
        let deadline = if self.sockets.has_work(&self.replicator) { 0 } else { deadline };
        self.poller.wait(self.started + Duration::from_millis(deadline), None)?;
        self.poller.events().for_each(|event| self.sockets.handle_event(event));
        self.now = self.started.elapsed().as_millis() as Millis;
        Ok(())
    }

    /// Only nodes that serve, and yet give it no link, show that this process is set up wrongly.
    fn check_admission(&mut self, status: &ClusterStatus) -> Result<()> {
        let is_serving = status.nodes.iter().any(|node| node.state == NodeState::Up);
        self.serving_since = self.serving_since.or(Some(self.now)).filter(|_| is_serving);
        let is_overdue = self.serving_since.is_some_and(|since| self.now >= since + TROUBLE_LIMIT);
        let was_let_in = self.start == Start::Again || self.replicator.counters().links_opened > 0;
        let trouble = &self.last_trouble;
        if is_overdue && !was_let_in && !trouble.is_empty() {
            bail!("no node's link port lets this process in ({trouble}); does it need TLS?");
        }
        Ok(())
    }

    /// A fresh status, which is asked for only in trouble, can prove that waiting is in vain.
    fn handle_status(&mut self, status: ClusterStatus, is_fresh: bool) -> Result<()> {
        match self.origin.check_cluster(&status) {
            Ok(()) => {}
            Err(error) if is_fresh && error.is::<ForeignPosition>() => return Err(error),
            Err(error) => {
                self.last_trouble = error.to_string();
                return Ok(());
            }
        }
        let lineage = status.map.lineage().map(|it| it.id);
        if let Some((by, _)) = lineage.zip(self.origin.lineage()).filter(|(new, old)| new != old) {
            bail!(Replaced { by, first_epoch: status.map.version() / Lineage::ERA * Lineage::ERA });
        }
        for (partition, point) in (0..=PartitionId::MAX).zip(CommitPoint::all_in(&status)) {
            let is_lost = point.is_some_and(|it| it.branch.epoch < self.first_epoch(partition));
            ensure!(!is_lost, ForeignPosition::lost_by(partition));
        }
        let lags = status.nodes.iter().map(|node| (node.map_version, node.clock_lag_ms));
        self.clock_lag = lags.fold(self.clock_lag, Ord::max);
        if status.map.partition_count() != self.identity.partitions {
            return Ok(());
        }
        // Requests that share an `Admin` can overtake each other, so an older map alone says nothing.
        if is_fresh || status.map.version() > self.map.version() {
            ensure!(can_follow(&status.map, &self.map), MapWentBack);
            let has_delivered = self.places.iter().any(|it| it.branch().is_some());
            if has_delivered && status.site.losses > self.origin.losses() {
                tracing::warn!("{MENDED}");
            }
            self.origin.set_format(lineage, status.site.losses);
            self.follow_map(status.map);
        }
        Ok(())
    }

    fn first_epoch(&self, partition: PartitionId) -> Epoch {
        let place = self.origin.places().get(usize::from(partition));
        place.and_then(|place| place.branch()).map_or(0, |branch| branch.id.epoch)
    }

    /// The observer is a learner in a map of its own, which no node needs to know.
    fn follow_map(&mut self, map: Map) {
        for (partition, entry) in map.changed_since(&self.map) {
            let Assignment { epoch, active, forced_epoch, .. } = entry.assignment;
            // That active lacks what was delivered, but it may just have been replaced unawares.
            if epoch < self.first_epoch(partition) {
                self.reach.ask_afresh();
                continue;
            }
            // Even a recovery of every node may be from folders that lack what was delivered.
            let forced_epoch = forced_epoch.max(epoch - epoch % Lineage::ERA);
            // An older position's branch may be forgotten, so nothing shows whether changes were lost.
            let forced_epoch = forced_epoch.max(epoch.saturating_sub(REMEMBERED_BRANCHES as u64));
            let learners = [self.identity.node].into_iter().collect();
            let own = Assignment { epoch, active, forced_epoch, learners, ..Assignment::default() };
            self.replicator.assign(partition, &own);
        }
        self.map = map;
        self.check_due = self.now;
    }

    fn handle_events(&mut self) -> Result<()> {
        while let Some(event) = self.replicator.poll_event() {
            match event {
                Event::LinkDown { link, cause, .. } => {
                    self.sockets.remove(link);
                    self.last_trouble = format!("a link ended: {cause}");
                }
                Event::SnapshotInstalled { partition, .. } => self.attach_feed(partition),
                Event::Diverged { partition, discarded: true, shared, .. } => {
                    let forced_epoch =
                        self.map.assignment(partition).map_or(0, |it| it.forced_epoch);
                    if forced_epoch > self.first_epoch(partition) || shared > 0 {
                        tracing::warn!(partition, after = shared, "a forced election lost changes");
                    } else {
                        tracing::warn!(partition, "{FORGOTTEN}");
                    }
                    self.attach_feed(partition);
                    self.replicator.state(partition).reset();
                }
                Event::Diverged { partition, .. } => bail!(ForeignPosition::lost_by(partition)),
                _ => {}
            }
        }
        Ok(())
    }

    fn attach_feed(&mut self, partition: PartitionId) {
        self.replicator.state_mut(partition).attach(&self.queues[usize::from(partition)]);
    }

    fn has_undelivered(&self) -> bool {
        !self.is_consumer_busy && self.delivered < self.journaled
    }

    fn deliver(&mut self) {
        // Snapshots have a small window, so they would crawl if they too waited.
        let catch_up_bytes = self.replicator.counters().catch_up_bytes_received;
        let is_due =
            self.now >= self.delivery_due || catch_up_bytes > self.catch_up_bytes_delivered;
        if !is_due || !self.has_undelivered() {
            return;
        }
        (self.delivered, self.catch_up_bytes_delivered) = (self.journaled, catch_up_bytes);
        self.delivery_due = self.now + BATCH_INTERVAL;
        let mut batch = Batch::new(Vec::new(), self.clock_lag.1);
        batch.reading = self.reading.clone();
        let (lineage, losses) = (self.origin.lineage(), self.origin.losses());
        let mut delivery =
            Delivery { batch, places: Vec::new(), histories: Vec::new(), lineage, losses };
        for partition in (0..self.identity.partitions).map(|index| index as PartitionId) {
            let pieces = self.replicator.state(partition).take();
            let commit = self.replicator.commit(partition);
            let history = self.replicator.history(partition);
            let place = Place::new(commit, history);
            let previous = std::mem::replace(&mut self.places[usize::from(partition)], place);
            if place.branch() != previous.branch() {
                delivery.histories.push((partition, history.up_to(commit)));
            }
            // A branch record is no event, but the active frees it once it is acknowledged.
            if place != previous || !pieces.is_empty() {
                delivery.places.push(place);
                delivery.batch.pieces.push((partition, pieces));
            }
        }
        if delivery.places.is_empty() {
            return self.replicator.handle_synced(self.delivered);
        }
        self.is_consumer_busy = true;
        self.deliveries.send(Ok(delivery)).ok();
    }

    fn check_streams(&mut self) -> Result<()> {
        if self.now < self.check_due {
            return Ok(());
        }
        self.check_due = self.now + CHECK_INTERVAL;
        self.reach.dial_members(&self.map);
        let links = self.replicator.link_statuses().into_iter();
        let streams = links.filter(|it| it.silent_for < QUIET_LIMIT).map(|it| it.inbound_streams);
        let missing = self.identity.partitions - streams.sum::<usize>();
        if missing == 0 {
            self.report_due = self.now + TROUBLE_LIMIT;
            self.last_trouble.clear();
            return Ok(());
        }
        self.reach.ask_for_map();
        if self.now >= self.report_due {
            self.report_due = self.now + TROUBLE_LIMIT;
            let trouble = &self.last_trouble;
            tracing::warn!(partitions = missing, trouble, "still waiting for an active");
            self.reach.ask_afresh();
        }
        Ok(())
    }
}

/// Whether `map` can be `older`, or have come from it.
fn can_follow(map: &Map, older: &Map) -> bool {
    let keeps_epochs = map.changed_since(older).all(|(partition, entry)| {
        let (now, Some(before)) = (&entry.assignment, older.assignment(partition)) else {
            return true;
        };
        let keeps_active = before.active.is_none() || before.active == now.active;
        now.epoch > before.epoch || (now.epoch == before.epoch && keeps_active)
    });
    let keeps_incarnations = older.members().all(|before| {
        map.member(before.info.id).is_none_or(|now| now.incarnation >= before.incarnation)
    });
    map == older || (map.version() > older.version() && keeps_epochs && keeps_incarnations)
}
