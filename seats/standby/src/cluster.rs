//! One of the two clusters: its map's site, and its partitions' records.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_admin::{Admin, SiteView};
use braidstream_cluster::SiteChange;
use braidstream_replication::{PartitionId, Seqno};
use braidstream_seats::bulk::{Pipeline, count_keys, retry};
use braidstream_seats::port::slots_of;
use braidstream_seats::resp::{OwnedReply, write};
use braidstream_seats::table::standby::{Answer, Place, Request, decode, encode};

use crate::roles::Control;

/// Enough for a failover, or an election of the Raft leader.
const PATIENCE: Duration = Duration::from_secs(10);
/// A parcel that has not grown for this long is taken for a dead follower's. A mistake costs only time.
const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A part may be longer than a request's word.
const WORD_BYTES: usize = 4 << 20;
/// What a step applies for a command that only waits for the partition.
const ENTRIES_OF_WAITING_STEP: u32 = 64;

#[derive(Clone)]
pub struct Cluster {
    pub admin: Admin,
    flag: &'static str,
}

impl Cluster {
    pub fn new(admin: Admin, flag: &'static str) -> Self {
        Self { admin: admin.giving_up_on_the_dead(), flag }
    }

    pub fn partitions(&self, view: &SiteView) -> Partitions<'_> {
        let mut pipeline = Pipeline::new(&self.admin);
        pipeline.stall_timeout = PATIENCE;
        Partitions { pipeline, count: view.partitions, turn: view.site.turn, name: self.name() }
    }

    /// Whether each of these places, one for each partition, is in this cluster's logs.
    pub fn has_places(&self, places: &[Option<Place>]) -> Result<Vec<bool>> {
        let seqnos = places.iter().map(|it| it.map_or(0, |place| place.seqno));
        let found = self.places_at(seqnos)?;
        Ok(places
            .iter()
            .zip(found)
            .map(|(place, found)| place.is_some() && *place == found)
            .collect())
    }

    /// The same, but partitions that have no active pass. Their streams will show if they should not have.
    pub fn may_have_places(&self, places: &[Option<Place>]) -> Result<Vec<bool>> {
        retry(|| {
            let map = self.admin.status()?.map;
            let served = map
                .partitions()
                .filter(|(_, it)| it.active().is_some_and(|node| map.is_alive(node)));
            let asked =
                Vec::from_iter(served.filter_map(|(id, _)| Some((id, places[usize::from(id)]?))));
            let records = Vec::from_iter(asked.iter().map(|(id, place)| (*id, place.seqno)));
            let mut passes = Vec::from_iter(places.iter().map(Option::is_some));
            for ((id, place), branch) in asked.into_iter().zip(self.admin.branches(&records)?) {
                passes[usize::from(id)] = branch == Some(place.branch);
            }
            Ok(passes)
        })
        .with_context(|| self.name())
    }

    /// For one seqno of each partition.
    pub fn places_at(&self, seqnos: impl Iterator<Item = Seqno>) -> Result<Vec<Option<Place>>> {
        let records = Vec::from_iter((0..=PartitionId::MAX).zip(seqnos));
        let branches = retry(|| self.admin.branches(&records)).with_context(|| self.name())?;
        let places = records.into_iter().zip(branches);
        Ok(places.map(|((_, seqno), branch)| Some(Place { seqno, branch: branch? })).collect())
    }
}

impl Control for Cluster {
    fn name(&self) -> String {
        format!("the cluster of {}", self.flag)
    }

    fn view(&self) -> Result<SiteView> {
        self.admin.site().with_context(|| format!("cannot ask {}", self.name()))
    }

    fn change(&self, change: SiteChange) -> Result<()> {
        self.admin.change_site(change).with_context(|| format!("cannot change {}", self.name()))
    }

    fn records(&self, view: &SiteView) -> Result<Vec<Answer>> {
        self.partitions(view).read()
    }

    fn has_keys(&self) -> Result<bool> {
        Ok(count_keys(&self.admin)? > 0)
    }

    fn waits_to_retry(&self, started: Instant) -> bool {
        std::thread::sleep(RETRY_DELAY);
        started.elapsed() < PATIENCE
    }
}

/// Connections to a cluster's actives, for one of its turns.
pub struct Partitions<'a> {
    pipeline: Pipeline<'a>,
    count: usize,
    pub turn: u64,
    name: String,
}

impl Partitions<'_> {
    /// Requests that are sent together may take effect in any order.
    pub fn push(&mut self, partition: PartitionId, request: Request, entries: &[u8]) {
        let slot = *slots_of(partition, self.count).start();
        let (number, request) = (slot.to_string(), encode(&request));
        let head = [b"BULKFOLLOW", number.as_bytes(), &request].into_iter();
        let words = Vec::from_iter(head.chain(entries.chunks(WORD_BYTES)));
        self.pipeline.push_with(slot, |out| write::request(out, &words));
    }

    /// After an error, drop it.
    pub fn send(&mut self) -> Result<Vec<Answer>> {
        let answer = |reply: OwnedReply| decode(reply.as_bytes()?).ok();
        let replies = self.pipeline.send().with_context(|| self.name.clone())?;
        replies
            .into_iter()
            .map(answer)
            .collect::<Option<_>>()
            .context("a node is of another version")
    }

    /// Every partition's record, once it has logged the turn and applied all that it was given.
    pub fn read(&mut self) -> Result<Vec<Answer>> {
        self.settle((0..self.count).map(|it| it as PartitionId).collect(), ENTRIES_OF_WAITING_STEP)
    }

    /// These partitions' records as they are.
    pub fn peek(&mut self, partitions: impl Iterator<Item = PartitionId>) -> Result<Vec<Answer>> {
        partitions.for_each(|it| self.push(it, Request::Step { entries: 1 }, &[]));
        self.send()
    }

    /// Waits while another follower is sending this partition a parcel, which a new one would replace.
    pub fn yield_to_rival(&mut self, partition: PartitionId) -> Result<()> {
        let (mut last, mut progress) = (None, Instant::now());
        loop {
            let record = self.peek([partition].into_iter())?[0].record;
            if last.replace(record) != Some(record) {
                progress = Instant::now();
            }
            if !record.awaits_parts() || progress.elapsed() > RIVAL_PATIENCE {
                return Ok(());
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Like [`Self::read`] for some of them, with steps of so many entries.
    pub fn settle(&mut self, partitions: Vec<PartitionId>, entries: u32) -> Result<Vec<Answer>> {
        let mut answers = vec![None::<Answer>; partitions.len()];
        let (mut left, mut progress) = (Vec::from_iter(0..partitions.len()), Instant::now());
        while !left.is_empty() {
            left.iter().for_each(|&at| self.push(partitions[at], Request::Step { entries }, &[]));
            let mut has_moved = false;
            for (&at, answer) in left.iter().zip(self.send()?) {
                has_moved |=
                    answers[at].replace(answer).is_none_or(|it| it.record != answer.record);
            }
            left.retain(|&at| answers[at].is_some_and(|it| !it.record.is_ready(self.turn)));
            if has_moved {
                progress = Instant::now();
            } else {
                anyhow::ensure!(progress.elapsed() < PATIENCE, "{} has an old map", self.name);
                std::thread::sleep(RETRY_DELAY);
            }
        }
        Ok(answers.into_iter().flatten().collect())
    }
}

pub fn places(answers: &[Answer]) -> Vec<Option<Place>> {
    answers.iter().map(|it| it.record.place).collect()
}
