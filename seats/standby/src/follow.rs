//! `standby follow`: applies the source's committed changes until the standby takes over.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_admin::{ClusterStatus, NodeStatus, SiteView};
use braidstream_replication::{Assignment, REMEMBERED_BRANCHES};
use braidstream_seats::gateway::Route;
use braidstream_seats::table::standby::{Entries, Place};
use braidstream_tail::{Consumer, Position};
use parking_lot::Mutex;

use crate::clock::Clocks;
use crate::cluster::places;
use crate::lag::Lag;
use crate::mover::Mover;
use crate::roles::{Control, Progress};
use crate::sender::{Cursor, Sender, place_in};
use crate::{Pair, Refused, require};

const SENDERS: usize = 8;
/// A sender takes this much of a batch at a time.
const SHARE_BYTES: usize = 1 << 20;
const TICK: Duration = Duration::from_millis(100);
/// Each costs the source a read of every partition, and adds to the lag that is shown.
const GOAL_INTERVAL: Duration = Duration::from_millis(300);
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Each costs the standby a read of every partition.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// In the error of a request that needs too many blocks from the disk.
const TOO_MANY_BLOCKS: &str = "from disk";

#[derive(Default)]
pub struct Options {
    /// Partitions whose source has gone back are copied again.
    pub accepts_loss: bool,
    /// Where a former source's lost writes go. The default is a new file in the current folder.
    pub lost_writes: Option<PathBuf>,
}

pub enum Ending {
    Stopped,
    TookOver,
    /// The standby's map has gone back.
    WentBack,
}

/// What a follower's threads share.
#[derive(Default)]
struct Shared {
    lag: Mutex<Lag>,
    is_over: AtomicBool,
    /// Why it is over, unless it was stopped.
    ending: Mutex<Option<Result<Ending>>>,
}

impl Pair {
    /// Fails at its start if a cluster does not answer. From then on it waits out any outage.
    pub fn follow(&self, options: &Options, stop: &Arc<AtomicBool>) -> Result<Ending> {
        let status = self.source.admin.status().context("cannot ask the cluster of --source")?;
        braidstream_tail::ensure_seat_store(&status.nodes)?;
        let join = || self.roles().join(&mut Mover::new(self, options.lost_writes.as_deref()));
        let (mut standby, mut accepts_loss) = (Some(join()?), options.accepts_loss);
        if accepts_loss {
            self.roles().accept_losses()?;
        }
        while let Some(view) = standby {
            tracing::info!(source = view.site.peer_name(), "following");
            standby = match self.keep_up(&view, std::mem::take(&mut accepts_loss), stop)? {
                Ending::WentBack => {
                    persist("the standby has gone back, and may be selling", stop, join)?
                }
                Ending::Stopped => None,
                Ending::TookOver => {
                    let fence = || self.roles().fence_replaced();
                    persist(
                        "the old source may still be selling, and is not fenced yet",
                        stop,
                        fence,
                    )?;
                    return Ok(Ending::TookOver);
                }
            };
        }
        Ok(Ending::Stopped)
    }

    /// For as long as the standby is in the turn of `view`.
    pub(crate) fn keep_up(
        &self,
        view: &SiteView,
        mut accepts_loss: bool,
        stop: &Arc<AtomicBool>,
    ) -> Result<Ending> {
        let shared = Arc::new(Shared::default());
        // Nothing waits for these, since a lost link holds them up for many seconds.
        for work in [Self::set_goals, Self::report_lag, Self::review, Self::audit] {
            let (pair, view, shared) = (self.clone(), view.clone(), Arc::clone(&shared));
            thread::Builder::new()
                .name("standby".into())
                .spawn(move || work(&pair, &view, &shared))?;
        }
        let goes_on = || !stop.load(Relaxed) && !shared.is_over.load(Relaxed);
        let (mut entries, mut delay) = (Entries::PER_PART, TICK);
        while goes_on() {
            let started = Instant::now();
            match self.copy(view, (&mut accepts_loss, &mut entries), &shared, goes_on) {
                Ok(()) => {}
                Err(error) if error.is::<Refused>() => shared.end(Err(error)),
                Err(error) => {
                    tracing::warn!("trying again: {error:#}");
                    if format!("{error:#}").contains(TOO_MANY_BLOCKS) {
                        entries = entries.div_ceil(16);
                    }
                    let was_sound = started.elapsed() > PROGRESS_INTERVAL;
                    delay = if was_sound { TICK } else { MAX_RETRY_DELAY.min(2 * delay) };
                    // Two followers that wait alike would go on getting in each other's way.
                    let until = Instant::now() + delay.mul_f64(rand::random_range(0.5..1.0));
                    while goes_on() && Instant::now() < until {
                        sleep(TICK / 4);
                    }
                }
            }
        }
        shared.end(Ok(Ending::Stopped));
        shared.ending.lock().take().expect("it has ended")
    }

    /// Goes on from the places that the standby has, until something fails.
    fn copy(
        &self,
        view: &SiteView,
        (accepts_loss, entries): (&mut bool, &mut u32),
        shared: &Shared,
        goes_on: impl Fn() -> bool,
    ) -> Result<()> {
        let Some(source) = self.check(view, shared)? else { return Ok(()) };
        let mut cursors = self.find_cursors(view, &source, *accepts_loss, shared)?;
        let start = |it: &Cursor| it.place.filter(|_| !it.starts_anew);
        let records = cursors.iter().map(|it| start(it).map(|it| (it.seqno, it.branch)));
        let position = Position::after(records, &self.source.admin.status()?)?;
        let (admin, transport) = (self.source.admin.clone(), self.source_links.clone());
        let mut consumer = Consumer::start(admin, transport, Some(position))?.with_parcels();
        let mut clocks = Clocks::new((&self.source.admin, &source), (&self.standby.admin, view));
        let new_senders = |entries| {
            Vec::from_iter(
                (0..SENDERS).map(|_| Sender::new(self.standby.partitions(view), entries)),
            )
        };
        let (mut senders, mut review_due) =
            (new_senders(*entries), Instant::now() + PROGRESS_INTERVAL);
        // A full standby ends an attempt, so each starts by asking.
        let mut may_overfill = true;
        while goes_on() {
            ensure!(!shared.lag.lock().is_void, "the standby has lost some of its data");
            let Some(batch) = consumer.next_batch(TICK)? else { continue };
            ensure!(!batch.goes_back(), "the source has gone back");
            // That is how a partition arrives that `mend` has left with fewer keys.
            if batch.full_snapshots().next().is_some() && self.check(view, shared)?.is_none() {
                break;
            }
            let (partitions, position) = (batch.partitions(), consumer.position());
            may_overfill = may_overfill && self.would_shrink_a_full_standby()?;
            senders.iter_mut().for_each(|it| it.may_overfill = may_overfill);
            let (times, shares) = (clocks.compare()?, batch.split(SHARE_BYTES));
            let (threads, shares) = (shares.len(), Mutex::new(shares));
            let work = |sender: &mut Sender| {
                let mut shares = std::iter::from_fn(|| shares.lock().pop());
                shares.try_for_each(|share| sender.add(share, (&cursors, position), times))?;
                sender.flush()
            };
            thread::scope(|scope| {
                let senders = senders.iter_mut().take(threads);
                let threads = Vec::from_iter(senders.map(|sender| scope.spawn(|| work(sender))));
                threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
            })?;
            let mut lag = shared.lag.lock();
            for partition in partitions {
                let (at, place) = (usize::from(partition), place_in(position, partition));
                cursors[at] = Cursor { place, starts_anew: false };
                lag.applied[at] = place.map(|it| it.seqno);
            }
            // Only the loss that there was at the start has been accepted.
            *accepts_loss &= cursors.iter().any(|it| it.starts_anew && it.place.is_some());
            if *entries < Entries::PER_PART && Instant::now() > review_due {
                *entries = Entries::PER_PART.min(*entries * 16);
                (senders, review_due) = (new_senders(*entries), Instant::now() + PROGRESS_INTERVAL);
            }
        }
        Ok(())
    }

    /// If so it must take its source's writes, since those are all that can free it.
    fn would_shrink_a_full_standby(&self) -> Result<bool> {
        let standby = self.standby.admin.status_of_the_living(true)?;
        let full = Vec::from_iter(standby.nodes.iter().filter(|it| it.usage.is_full));
        if full.is_empty() {
            return Ok(false);
        }
        let source = self.source.admin.status_of_the_living(true)?;
        Ok(bytes_of_one_copy(&source) < bytes_of_one_copy(&standby)
            || full.iter().all(|it| bytes_at_source(it, &source) < it.usage.data_bytes as f64))
    }

    fn find_cursors(
        &self,
        view: &SiteView,
        source: &SiteView,
        accepts_loss: bool,
        shared: &Shared,
    ) -> Result<Vec<Cursor>> {
        let answers = self.adopt_places(view, source)?;
        let places = places(&answers);
        let is_kept = self.source.may_have_places(&places)?;
        let cursor =
            |(place, is_kept): (Option<Place>, bool)| Cursor { place, starts_anew: !is_kept };
        let cursors = Vec::from_iter(places.into_iter().zip(is_kept).map(cursor));
        let map = self.source.admin.status()?.map;
        let unknown =
            cursors.iter().zip(map.partitions()).filter_map(|(cursor, (_, partition))| {
                let place = cursor.place.filter(|&it| cursor.starts_anew && it != Place::NOWHERE);
                Some((place?, &partition.assignment))
            });
        let (forgotten, lost): (Vec<_>, Vec<_>) =
            unknown.partition(|&(place, assignment)| may_be_forgotten(place, assignment));
        require!(
            lost.is_empty() || accepts_loss,
            "the source has gone back: in {} partitions it lacks writes that the standby has. \
             Either stop the source and promote the standby, or give those writes up with \
             `standby follow --accept-data-loss`",
            lost.len()
        );
        // A source that went back looks the same, and the standby then has the only copy.
        require!(
            forgotten.is_empty() || accepts_loss,
            "{} partitions have had over {REMEMBERED_BRANCHES} elections since they were last \
             followed, so the source cannot show that it has the standby's writes. Unless it was \
             put back to old data folders since, `standby follow --accept-data-loss` loses nothing",
            forgotten.len()
        );
        let applied = cursors.iter().map(|it| it.place.filter(|_| !it.starts_anew));
        shared.lag.lock().start_again(applied.map(|it| Some(it?.seqno)).collect());
        if cursors.iter().any(|it| it.starts_anew) {
            self.roles().start_copying(view)?;
        }
        Ok(cursors)
    }

    /// The source's view, unless the standby follows no more.
    fn check(&self, view: &SiteView, shared: &Shared) -> Result<Option<SiteView>> {
        match self.roles().check(view, || shared.lag.lock().complete().is_some())? {
            Progress::Follows(source) => return Ok(Some(*source)),
            Progress::TookOver => shared.end(Ok(Ending::TookOver)),
            Progress::WentBack => shared.end(Ok(Ending::WentBack)),
        }
        Ok(None)
    }

    fn review(&self, view: &SiteView, shared: &Shared) {
        while !shared.is_over.load(Relaxed) {
            match self.check(view, shared) {
                Err(error) if error.is::<Refused>() => shared.end(Err(error)),
                _ => sleep(REVIEW_INTERVAL),
            }
        }
    }

    /// Notices a standby that was mended, or has gone back, even if its source is quiet.
    fn audit(&self, view: &SiteView, shared: &Shared) {
        let mut partitions = self.standby.partitions(view);
        while !shared.is_over.load(Relaxed) {
            sleep(AUDIT_INTERVAL);
            let applied = shared.lag.lock().applied.clone();
            let Ok(answers) = partitions.peek((0..applied.len()).map(|it| it as _)) else {
                partitions = self.standby.partitions(view);
                continue;
            };
            let seqnos = Vec::from_iter(places(&answers).iter().map(|it| Some(it.as_ref()?.seqno)));
            if seqnos.iter().zip(&applied).any(|(found, applied)| found < applied) {
                shared.lag.lock().forget();
            }
        }
    }

    fn set_goals(&self, view: &SiteView, shared: &Shared) {
        let connect = || {
            let mut partitions = self.source.partitions(view);
            partitions.turn = 0;
            partitions
        };
        let mut partitions = connect();
        while !shared.is_over.load(Relaxed) {
            let asked_at = Instant::now();
            match partitions.read() {
                Ok(all) => {
                    shared.lag.lock().add_goal(asked_at, all.iter().map(|it| it.newest).collect())
                }
                Err(_) => partitions = connect(),
            }
            sleep(GOAL_INTERVAL.saturating_sub(asked_at.elapsed()));
        }
    }

    fn report_lag(&self, view: &SiteView, shared: &Shared) {
        let (mut view, mut reported) = (view.clone(), None);
        let mut progress_due = Instant::now() + PROGRESS_INTERVAL / 5;
        while !shared.is_over.load(Relaxed) {
            sleep(TICK / 4);
            let complete = shared.lag.lock().complete();
            if let Some(moment) = complete.filter(|_| complete != reported) {
                reported = complete;
                self.standby.admin.report_lag(&view, moment);
            }
            if Instant::now() >= progress_due {
                progress_due = Instant::now() + PROGRESS_INTERVAL;
                let copied = shared.lag.lock().applied.iter().flatten().count();
                match complete {
                    Some(it) => tracing::info!("{:.1} s behind", it.elapsed().as_secs_f64()),
                    None => tracing::info!("{copied} of {} partitions copied", view.partitions),
                }
                view.addresses = self.standby.view().map_or(view.addresses, |it| it.addresses);
            }
        }
    }
}

/// By the nodes that have answered.
fn bytes_of_one_copy(status: &ClusterStatus) -> f64 {
    let bytes: u64 = status.nodes.iter().map(|it| it.usage.data_bytes).sum();
    let copies: usize = status.nodes.iter().map(|it| it.partitions.len()).sum();
    bytes as f64 * status.partitions as f64 / copies as f64
}

/// What the source has in the partitions of a standby's node. The map's sizes lag, so whatever they
/// do not yet account for is taken to be in these.
fn bytes_at_source(node: &NodeStatus, source: &ClusterStatus) -> f64 {
    let own = BTreeSet::from_iter(node.partitions.iter().map(|it| it.partition));
    let others = source.map.partitions().filter(|(id, _)| !own.contains(id));
    bytes_of_one_copy(source) - others.map(|(id, _)| source.map.size(id)).sum::<u64>() as f64
}

/// Waits out any outage. `None` if it was stopped.
fn persist<T>(
    warning: &str,
    stop: &AtomicBool,
    attempt: impl Fn() -> Result<T>,
) -> Result<Option<T>> {
    while !stop.load(Relaxed) {
        match attempt() {
            Err(error) if !error.is::<Refused>() => tracing::warn!("{warning}: {error:#}"),
            outcome => return outcome.map(Some),
        }
        sleep(REVIEW_INTERVAL);
    }
    Ok(None)
}

/// Whether the source has had so many elections since that it cannot tell the place, and none was forced.
fn may_be_forgotten(place: Place, assignment: &Assignment) -> bool {
    let epoch = place.branch.id.epoch;
    assignment.epoch > epoch + REMEMBERED_BRANCHES as u64 && Route::of(assignment).history <= epoch
}

impl Shared {
    fn end(&self, ending: Result<Ending>) {
        self.ending.lock().get_or_insert(ending);
        self.is_over.store(true, Relaxed);
    }
}
