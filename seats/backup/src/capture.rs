//! Adds the cluster's changes to a backup.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use braidstream_admin::Admin;
use braidstream_net::Transport;
use braidstream_seats::table::is_unvouched;
use braidstream_tail::{Batch, Consumer, ForeignPosition, LineageId, Position, Raw};
use crossbeam_channel::{Receiver, Sender};
use indicatif::{HumanBytes, ProgressBar};

use crate::catalog::{Catalog, HEAD, Head};
use crate::goal::{Goal, NotSelling, Surveyor, ensure_selling};
use crate::segment::{Builder, changes};
use crate::timeline::{Point, Timeline};
use crate::turns::Sighting;
use crate::uploader::Uploader;
use crate::{Place, Time, envelope};

/// How often a follower sets a goal, and the longest that it keeps a change to itself.
const INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a follower that is told to stop waits for the last writes.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// A single run fails if it has no exact moment after this many goals.
const MAX_GOALS: u32 = 10;
/// But it waits out a repeated stretch that ends this soon, such as the reserve of nodes that crashed.
const SHORT_REPEAT: Duration = Duration::from_secs(10);

const TOO_SLOW: &str = "it was too far behind the cluster's writes, and got snapshots";
const UNVOUCHED: &str = "the nodes' clocks disagree, so a change has no time";
const STOPPED: &str = "the cluster has not sold throughout";
const SET_BACK: &str =
    "this time may have come before, since the clocks were set back or most nodes crashed";

/// One run of `backup`.
pub struct Capture<'a> {
    pub place: &'a Place,
    pub admin: Admin,
    pub transport: Transport,
    /// Goes on until `is_stopping`.
    pub follows: bool,
    /// A single run gives up when it has got no further for this long, and a follower warns when it
    /// has added no moment.
    pub patience: Duration,
    /// The operator's word on which lineage a backup from before 0.6.0 belongs to.
    pub lineage: Option<LineageId>,
    pub is_stopping: &'a AtomicBool,
    pub progress: &'a ProgressBar,
}

pub struct Captured {
    /// That moment can be restored.
    pub time: Time,
    pub received_bytes: u64,
    pub stored_bytes: u64,
}

struct Run<'scope, 'env> {
    id: u64,
    consumer: Consumer,
    head: Head,
    builder: Builder,
    uploader: Uploader<'scope, 'env>,
    committed_at: Instant,
    received_bytes: u64,

    survey_wanted: Sender<Option<Sighting>>,
    surveys: Receiver<Result<Goal>>,
    attempt: Option<Attempt>,
    next_attempt_at: Instant,
    goals_reached: u32,
    /// The listing of the place, until it has shown that no file is missing.
    inspection: Option<ScopedJoinHandle<'scope, Result<()>>>,
    catch_up_bytes: u64,
    /// When a partition last reached a goal or came closer to it, and why there may be none.
    advanced_at: Instant,
    trouble: String,
}

/// A goal, from when it is asked for until it is reached.
struct Attempt {
    asked_at: Instant,
    /// The segments up to here were complete before that.
    after: u64,
    /// Every change since has come by itself, and with its time.
    is_exact: bool,
    goal: Option<Goal>,
    partitions_reached: usize,
}

impl Capture<'_> {
    pub fn run(self) -> Result<Captured> {
        let Self { place, follows, .. } = self;
        let mut surveyor = Surveyor::new(self.admin.clone())?;
        let open = |file: Vec<u8>| {
            let mut head = envelope::open_json::<Head>(HEAD, &file)?;
            head.adopt_lineage(self.lineage, surveyor.status());
            anyhow::Ok(head)
        };
        // Before the claim, or a copy's run could keep the original's runs out.
        if let Some(head) = place.get(HEAD)?.map(open).transpose()? {
            head.position.check_cluster(surveyor.status()).map_err(explain)?;
        }
        let (head, mut replace) = place.claim(HEAD)?;
        let head = head.map(open).transpose()?;
        // Listing a week's files takes longer than the nodes keep changes for a follower.
        let (inspect, inspects_later) =
            (|| Catalog::load_if_any(place).map(drop), follows && head.is_some());
        if !inspects_later {
            inspect()?;
        }
        let position = head.as_ref().map(|head| head.position.clone());
        let consumer = self.consume_once_it_sells(position)?;
        let head = head.unwrap_or_else(|| Head {
            id: rand::random(),
            partitions: consumer.position().partitions(),
            segments: 0,
            runs: Default::default(),
            position: consumer.position().clone(),
            timeline: Timeline::default(),
            peak_memory_bytes: 0,
            addresses: Default::default(),
            libraries: Vec::new(),
            site_turn: 0,
        });
        // Segments with no head are then a sure sign of damage.
        replace(&envelope::seal_json(&head)?)?;
        self.progress.set_length(head.partitions as u64);

        let (survey_wanted, wishes) = crossbeam_channel::bounded(1);
        let (answers, surveys) = crossbeam_channel::bounded(1);
        std::thread::spawn(move || {
            wishes.iter().try_for_each(|last| answers.send(surveyor.survey(last)).ok())
        });
        std::thread::scope(|scope| {
            let now = Instant::now();
            let mut run = Run {
                id: rand::random(),
                consumer,
                head,
                builder: Builder::default(),
                uploader: Uploader::new(scope, place, replace),
                committed_at: now,
                received_bytes: 0,
                survey_wanted,
                surveys,
                attempt: None,
                next_attempt_at: now,
                goals_reached: 0,
                inspection: inspects_later.then(|| scope.spawn(inspect)),
                catch_up_bytes: 0,
                advanced_at: now,
                trouble: String::new(),
            };
            let is_finished = loop {
                let outcome = run.go_on(follows, self.patience, self.is_stopping, self.progress);
                if !outcome.as_ref().is_err_and(|error| error.is::<NotSelling>()) {
                    break outcome?;
                }
                run.commit()?;
                drop(run.consumer);
                run.consumer = self.consume_once_it_sells(Some(run.head.position.clone()))?;
                (run.catch_up_bytes, run.advanced_at) = (0, Instant::now());
            };
            run.commit()?;
            let (stored_bytes, received_bytes) = (run.uploader.finish()?, run.received_bytes);
            run.inspection.map_or(Ok(()), join)?;
            match run.head.timeline.open_span().map(|span| span.to).filter(|_| is_finished) {
                Some(time) => Ok(Captured { time, received_bytes, stored_bytes }),
                None => bail!(
                    "stopped before catching up, so the present moment cannot be restored{}; run \
                     it again to go on",
                    run.trouble
                ),
            }
        })
    }

    /// A follower waits for as long as it takes, through outages too.
    fn consume_once_it_sells(&self, position: Option<Position>) -> Result<Consumer> {
        let mut due = Instant::now() + self.patience;
        let sells = || ensure_selling(&self.admin.status_of_the_living(false)?);
        while let Err(error) = sells() {
            let is_due = due < Instant::now();
            if self.is_stopping.load(Relaxed) || (is_due && !self.follows) {
                return Err(error);
            } else if is_due {
                tracing::warn!("the backup is adding no moments ({error:#})");
                due = Instant::now() + self.patience;
            }
            std::thread::sleep(INTERVAL);
        }
        Consumer::start(self.admin.clone(), self.transport.clone(), position).map_err(explain)
    }
}

fn join(inspection: ScopedJoinHandle<Result<()>>) -> Result<()> {
    inspection.join().expect("it does not panic")
}

fn explain(error: anyhow::Error) -> anyhow::Error {
    match error.is::<ForeignPosition>() {
        true => anyhow!(
            "the backup is of another cluster or lineage, or of this one before it lost its data; \
             back up to a new place"
        ),
        false => error,
    }
}

impl Run<'_, '_> {
    /// Returns whether it has caught up, and added that moment.
    fn go_on(
        &mut self,
        follows: bool,
        patience: Duration,
        is_stopping: &AtomicBool,
        progress: &ProgressBar,
    ) -> Result<bool> {
        let (mut stopped_at, mut warn_at) = (None, Instant::now() + patience);
        loop {
            if is_stopping.load(Relaxed) && stopped_at.is_none() {
                (stopped_at, self.next_attempt_at) = (Some(Instant::now()), Instant::now());
            }
            if stopped_at.is_some_and(|at| !follows || at.elapsed() > STOP_PATIENCE) {
                return Ok(false);
            }
            self.inspection.take_if(|it| it.is_finished()).map_or(Ok(()), join)?;
            self.set_goal()?;
            let batch = self.consumer.next_batch(POLL_INTERVAL);
            if let Some(batch) = batch.map_err(explain)? {
                self.take(batch)?;
            }
            if let Some(Attempt { asked_at, is_exact, .. }) = self.check_goal(progress)? {
                if is_exact && (!follows || stopped_at.is_some_and(|at| at <= asked_at)) {
                    return Ok(true);
                } else if !follows
                    && self.goals_reached >= MAX_GOALS
                    && !self.head.timeline.is_repeat_over_within(SHORT_REPEAT)
                {
                    return Ok(false);
                } else if is_exact && stopped_at.is_none() {
                    (self.next_attempt_at, warn_at) =
                        (asked_at + INTERVAL, Instant::now() + patience);
                }
            } else if self.committed_at.elapsed() > INTERVAL {
                self.commit()?;
            }
            if self.catch_up_bytes < self.consumer.catch_up_bytes() {
                (self.catch_up_bytes, self.advanced_at) =
                    (self.consumer.catch_up_bytes(), Instant::now());
            }
            if !follows && self.advanced_at.elapsed() > patience {
                return Ok(false);
            } else if follows && warn_at < Instant::now() {
                tracing::warn!("the backup is adding no moments{}", self.trouble);
                warn_at = Instant::now() + patience;
            }
        }
    }

    fn set_goal(&mut self) -> Result<()> {
        if self.attempt.is_some() || Instant::now() < self.next_attempt_at {
            return Ok(());
        }
        if self.head.timeline.open_span().is_none() {
            self.end_segment()?;
        }
        let (asked_at, after) = (Instant::now(), self.head.segments);
        self.attempt =
            Some(Attempt { asked_at, after, is_exact: true, goal: None, partitions_reached: 0 });
        Ok(self.survey_wanted.send(self.head.timeline.last_sighting.clone())?)
    }

    fn take(&mut self, batch: Batch) -> Result<()> {
        Ok(batch.for_each_raw(|partition, raw| {
            match raw {
                Raw::Snapshot { .. } => self.lose_detail(TOO_SLOW),
                Raw::Changes(bytes) => {
                    if changes(bytes).map_while(Result::ok).any(|(_, change)| is_unvouched(change))
                    {
                        self.lose_detail(UNVOUCHED);
                    }
                    self.received_bytes += bytes.len() as u64;
                }
                Raw::Chunk(bytes) => {
                    // A large snapshot also takes long to store.
                    self.advanced_at = Instant::now();
                    self.received_bytes += bytes.len() as u64;
                }
            }
            self.builder.push(partition, raw);
            if self.builder.is_full() {
                self.end_segment().map_err(|error| io::Error::other(format!("{error:#}")))?;
            }
            Ok(())
        })?)
    }

    fn lose_detail(&mut self, why: &str) {
        if let Some(span) = self.head.timeline.open_span().filter(|_| self.goals_reached > 0) {
            tracing::warn!(after = %span.to, why, "some moments cannot be restored");
        }
        if self.goals_reached > 0 {
            self.trouble = format!(" ({why})");
        }
        self.head.timeline.interrupt();
        self.attempt.iter_mut().for_each(|attempt| attempt.is_exact = false);
    }

    /// Returns the attempt once it has succeeded.
    fn check_goal(&mut self, progress: &ProgressBar) -> Result<Option<Attempt>> {
        let Some(mut attempt) = self.attempt.take() else { return Ok(None) };
        let reached = self.surveys.try_recv().ok().transpose().and_then(|goal| {
            attempt.goal = attempt.goal.take().or(goal);
            attempt.goal.as_ref().map_or(Ok(0), |goal| goal.reached(&self.consumer))
        });
        let reached = match reached {
            Ok(reached) => reached,
            Err(error) if error.is::<NotSelling>() => return Err(error),
            Err(error) => {
                self.trouble = format!(" ({error:#})");
                self.next_attempt_at = Instant::now() + RETRY_DELAY;
                return Ok(None);
            }
        };
        if reached > attempt.partitions_reached {
            (attempt.partitions_reached, self.advanced_at) = (reached, Instant::now());
            progress.set_position(progress.position().max(reached as u64));
        }
        progress.set_message(HumanBytes(self.received_bytes).to_string());
        let Some(goal) = attempt.goal.as_ref().filter(|_| reached == self.head.partitions) else {
            self.attempt = Some(attempt);
            return Ok(None);
        };
        if std::mem::replace(&mut self.head.site_turn, goal.site_turn) != goal.site_turn {
            self.lose_detail(STOPPED);
        }
        self.end_segment()?;
        let (through, &Goal { clock_lag, memory_bytes, .. }) = (self.head.segments, goal);
        self.head.libraries.clone_from(&goal.libraries);
        let timeline = &mut self.head.timeline;
        let doubt = match goal.time {
            Ok((ref sighting @ Sighting { time, .. }, ref passage)) => {
                let point = Point::new(time, attempt.after, through, clock_lag);
                timeline.reach(point, attempt.is_exact, passage);
                timeline.last_sighting = Some(sighting.clone());
                timeline.came_twice(time).then(|| SET_BACK.into())
            }
            Err(ref error) => {
                timeline.reach_untimed(through);
                Some(format!("{error:#}"))
            }
        };
        attempt.is_exact = doubt.is_none() && timeline.open_span().is_some();
        if let Some(doubt) = doubt {
            (self.trouble, self.next_attempt_at) =
                (format!(" ({doubt})"), attempt.asked_at + INTERVAL);
        } else if attempt.is_exact {
            self.trouble.clear();
        }
        self.head.peak_memory_bytes = self.head.peak_memory_bytes.max(memory_bytes);
        self.goals_reached += 1;
        self.commit()?;
        Ok(Some(attempt))
    }

    fn end_segment(&mut self) -> Result<()> {
        if self.builder.is_empty() {
            return Ok(());
        }
        let head = &mut self.head;
        head.segments += 1;
        if head.name(head.segments).run != self.id {
            head.runs.insert(head.segments, self.id);
        }
        let name = head.name(head.segments);
        let content = self.builder.finish(name, head.timeline.covered());
        self.upload(|uploader, _| uploader.put(name, content))
    }

    /// Only between batches, where no snapshot is half taken.
    fn commit(&mut self) -> Result<()> {
        self.end_segment()?;
        self.head.position.clone_from(self.consumer.position());
        self.committed_at = Instant::now();
        self.upload(|uploader, head| uploader.commit(head))
    }

    /// The place has its own patience, so a wait for it does not use up the cluster's.
    fn upload(&mut self, send: impl FnOnce(&mut Uploader, &Head) -> Result<()>) -> Result<()> {
        let started = Instant::now();
        send(&mut self.uploader, &self.head)?;
        self.advanced_at += started.elapsed();
        Ok(())
    }
}
