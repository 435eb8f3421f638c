//! One of the two clusters: its map's site, and its partitions' records.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_admin::{Admin, SiteView};
use braidstream_cluster::{Peer, Site, SiteChange, Users};
use braidstream_replication::{PartitionId, Seqno};
use braidstream_seats::bulk::{Pipeline, retry};
use braidstream_seats::port::slots_of;
use braidstream_seats::resp::{OwnedReply, write};
use braidstream_seats::table::standby::{Answer, Place, Request, decode, encode};

/// Enough for a failover, or an election of the Raft leader.
const PATIENCE: Duration = Duration::from_secs(10);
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
        Self { admin, flag }
    }

    fn name(&self) -> String {
        format!("the cluster of {}", self.flag)
    }

    pub fn view(&self) -> Result<SiteView> {
        self.admin.site().with_context(|| format!("cannot ask {}", self.name()))
    }

    /// Commits what `edit` makes of the site and its users, if it returns true. Otherwise the view that
    /// this returns may be out of date.
    pub fn update(
        &self,
        mut edit: impl FnMut(&mut SiteChange, &SiteView) -> Result<bool>,
    ) -> Result<SiteView> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let error = match self.view() {
                Ok(view) => {
                    let site = Site { revision: view.site.revision + 1, ..view.site.clone() };
                    let mut change = SiteChange { site, users: None };
                    if !edit(&mut change, &view)? {
                        return Ok(view);
                    }
                    match self.admin.change_site(change.clone()) {
                        Ok(()) => return Ok(SiteView { site: change.site, ..view }),
                        Err(error) => error.context(format!("cannot change {}", self.name())),
                    }
                }
                Err(error) => error,
            };
            if Instant::now() >= deadline {
                return Err(error);
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// A view with this one's site, or a later one. Nodes learn of a change a moment after its commit.
    pub fn view_since(&self, known: &SiteView) -> Result<SiteView> {
        let is_current = |view: &SiteView| view.site.revision >= known.site.revision;
        retry(|| Some(self.view()?).filter(is_current).context("its nodes have an old map"))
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

    /// For one seqno of each partition.
    pub fn places_at(&self, seqnos: impl Iterator<Item = Seqno>) -> Result<Vec<Option<Place>>> {
        let records = Vec::from_iter((0..=PartitionId::MAX).zip(seqnos));
        let branches = retry(|| self.admin.branches(&records)).with_context(|| self.name())?;
        let places = records.into_iter().zip(branches);
        Ok(places.map(|((_, seqno), branch)| Some(Place { seqno, branch: branch? })).collect())
    }
}

pub fn peer(view: &SiteView) -> Option<Peer> {
    Some(Peer { lineage: view.lineage.id, addresses: view.addresses.clone() })
}

/// Whether `other` is the peer that `site` names, or has replaced that in a recovery.
pub fn names(site: &Site, other: &SiteView) -> bool {
    site.peer.as_ref().is_some_and(|peer| other.lineage.continues(Some(peer.lineage)))
}

/// Gives a standby its source's users, unless it has later ones. Returns whether they differed.
pub fn copy_users(change: &mut SiteChange, own: &SiteView, source: &SiteView) -> bool {
    let Users { revision, by_name } = &source.users;
    if *revision >= change.site.users_revision && *by_name != own.users.by_name {
        (change.users, change.site.users_revision) = (Some(by_name.clone()), *revision);
    }
    change.users.is_some()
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

    /// The same for some of them, with steps of so many entries.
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
