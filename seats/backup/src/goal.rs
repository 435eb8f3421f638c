//! Finds out what a backup must hold to have every write that has been acknowledged so far.
//!
//! The streams cannot say that: a partition that sends nothing may be idle, or out of reach.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use braidstream_admin::{Admin, ClusterStatus, NodeState};
use braidstream_seats::bulk::{LIST_LIBRARIES, MayNotList, connect, libraries_in};
use braidstream_seats::resp::OwnedReply;
use braidstream_tail::{CommitPoint, Consumer, Progress, ensure_seat_store};

use crate::Time;
use crate::turns::{Passage, Sighting};

const TIMEOUT: Duration = Duration::from_secs(1);
/// So many are asked the time at once, so that one that has just died holds nothing up.
const NODES_ASKED: usize = 3;
/// How far the time that most members vouch for can be ahead of the truth.
const LEAD_MS: u64 = 60;
/// How long one survey waits for partitions to get their actives.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Goal {
    /// A moment after the survey was asked for. There is none while the members' clocks disagree.
    pub time: Result<(Sighting, Passage)>,
    pub clock_lag: i64,
    /// The turn in which the cluster sells.
    pub site_turn: u64,
    /// What one copy of the keys takes.
    pub memory_bytes: u64,
    pub libraries: Vec<String>,
    /// Each partition's, read after `time`.
    commits: Vec<CommitPoint>,
}

impl Goal {
    /// How many partitions have got there. It fails if one never will.
    pub fn reached(&self, consumer: &Consumer) -> Result<usize> {
        let is_of_this_size = self.commits.len() == consumer.position().partitions();
        ensure!(is_of_this_size, "another cluster answers");
        (0..=u16::MAX).zip(&self.commits).try_fold(0, |reached, (id, &point)| {
            let progress = consumer.progress(id, point);
            ensure!(progress != Progress::Elsewhere, "partition {id} has another history");
            Ok(reached + usize::from(progress == Progress::Reached))
        })
    }
}

/// Such a site's changes belong to no moment, so no drop could ever remove them from a backup.
#[derive(Debug, thiserror::Error)]
#[error("this cluster {0}, so it lacks the latest sales; back up the site that sells")]
pub struct NotSelling(String);

pub fn ensure_selling(status: &ClusterStatus) -> Result<()> {
    let closure = status.map.site().closure();
    closure.map_or(Ok(()), |closure| Err(NotSelling(closure.to_string()).into()))
}

pub struct Surveyor {
    admin: Admin,
    /// The last answer, which says who is up.
    status: ClusterStatus,
}

impl Surveyor {
    pub fn new(admin: Admin) -> Result<Self> {
        let status = admin.status()?;
        ensure_seat_store(&status.nodes)?;
        let surveyor = Self { admin, status };
        match surveyor.libraries() {
            Err(error) if error.is::<MayNotList>() => Err(error),
            _ => Ok(surveyor),
        }
    }

    pub fn status(&self) -> &ClusterStatus {
        &self.status
    }

    /// During a rebalance some partition is always between actives. So each commit point is kept
    /// from the first answer that has it. `last` is of the last goal that was reached with a time.
    pub fn survey(&mut self, last: Option<Sighting>) -> Result<Goal> {
        let time = self.let_a_moment_pass().map(|time| Sighting::new(time, &self.status));
        let clock_lag = self.status.clock_lag_ms();
        let (started, mut commits) = (Instant::now(), Vec::new());
        loop {
            self.status = self.admin.status_of_the_living(true)?;
            let ClusterStatus { nodes, map, .. } = &self.status;
            ensure!(map.is_bootstrapped(), "the cluster has not been founded");
            ensure_selling(&self.status)?;
            let is_same_time = self.status.clock_lag_ms() == clock_lag
                && time.as_ref().ok().is_none_or(|it| it.is_in_the_turn_of(&self.status));
            ensure!(is_same_time, "the cluster's time has just been moved");
            commits.resize(map.partition_count(), None);
            for (commit, found) in commits.iter_mut().zip(CommitPoint::all_in(&self.status)) {
                *commit = commit.or(found);
            }
            if let Some(id) = commits.iter().position(Option::is_none) {
                let is_patient = started.elapsed() < PATIENCE;
                ensure!(is_patient, "partition {id} has no active that most copies follow");
                std::thread::sleep(RETRY_DELAY);
                continue;
            }
            let memory_bytes: u64 = nodes.iter().map(|node| node.usage.data_bytes).sum();
            let copies: usize = nodes.iter().map(|node| node.partitions.len()).sum();
            let time = time.and_then(|Sighting { time, .. }| match last {
                Some(last) => last.followed_by(time, &self.status),
                None => Ok((Sighting::new(time, &self.status), Passage::Forgotten(Vec::new()))),
            });
            return Ok(Goal {
                time,
                clock_lag,
                site_turn: map.site().turn,
                libraries: self.libraries()?,
                memory_bytes: memory_bytes / copies.div_ceil(commits.len()).max(1) as u64,
                commits: commits.into_iter().flatten().collect(),
            });
        }
    }

    /// A time that was not before the call, and has passed when it returns. The cluster says
    /// both, since this machine's clocks may be frozen or leap.
    fn let_a_moment_pass(&self) -> Result<Time> {
        let moment = self.cluster_time()?;
        for _ in 0..3 {
            std::thread::sleep(Duration::from_millis(LEAD_MS));
            if self.cluster_time()?.0 >= moment.0 + LEAD_MS {
                return Ok(moment);
            }
        }
        bail!("the cluster's time has gone back")
    }

    /// A node tells the time only if most members vouch for it, so the first answer is enough.
    fn cluster_time(&self) -> Result<Time> {
        let time = self.first_answer(&[b"TIME"], |reply| match reply {
            OwnedReply::Error(text) => bail!("{}", text.escape_ascii()),
            _ => parse_time(reply).context("the reply is malformed"),
        });
        time.context("no node can tell the time; `status` says if clocks disagree")
    }

    fn libraries(&self) -> Result<Vec<String>> {
        self.first_answer(&LIST_LIBRARIES, libraries_in).context("no node can list the functions")
    }

    /// If no node gives one, the error is that of the last.
    fn first_answer<T: Send + 'static>(
        &self,
        request: &'static [&[u8]],
        parse: fn(&OwnedReply) -> Result<T>,
    ) -> Result<T> {
        let up = self.status.nodes.iter().filter(|node| node.state == NodeState::Up);
        let up = up.filter(|node| self.status.map.is_alive(node.id));
        let up = up.filter(|node| node.clock_lag_ms == self.status.clock_lag_ms());
        let (answer, answers) = crossbeam_channel::unbounded();
        for address in up.filter_map(|node| self.status.address_of(node.id)).take(NODES_ASKED) {
            let (admin, answer) = (self.admin.clone(), answer.clone());
            std::thread::spawn(move || {
                let ask = || parse(&connect(&admin, &address, TIMEOUT)?.call(request)?);
                answer.send(ask()).ok()
            });
        }
        drop(answer);
        let mut error = anyhow!("none is up");
        answers.iter().find_map(|it| it.map_err(|cause| error = cause).ok()).ok_or(error)
    }
}

fn parse_time(reply: &OwnedReply) -> Option<Time> {
    let [seconds, micros] = reply.as_array()? else { return None };
    let number = |reply: &OwnedReply| reply.as_str()?.parse::<u64>().ok();
    Some(Time(number(seconds)?.checked_mul(1_000)? + number(micros)? / 1_000))
}
