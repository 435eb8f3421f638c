//! What a command that changes the sites' roles needs done with their keys.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_admin::SiteView;
use braidstream_replication::Seqno;
use braidstream_seats::table::standby::{Answer, Entries};

use crate::cluster::places;
use crate::roles::Transfer;
use crate::sender::Sender;
use crate::{Ending, Pair, require};

/// The sales are stopped only once the standby has caught up in this time.
const NEAR: Duration = Duration::from_millis(1500);
const CATCH_UP_LIMIT: Duration = Duration::from_secs(60);
/// If the standby takes longer over the last writes, the source sells again.
const PAUSE_LIMIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Mover<'a> {
    pair: &'a Pair,
    lost_writes: Option<&'a Path>,
    /// The command's own follower, which it starts if no other seems to run.
    helper: Option<JoinHandle<Result<Ending>>>,
    stop: Arc<AtomicBool>,
}

impl Drop for Mover<'_> {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

impl Transfer for Mover<'_> {
    fn catch_up(&mut self, source: &SiteView, standby: &SiteView) -> Result<()> {
        let deadline = Instant::now() + CATCH_UP_LIMIT;
        let mut partitions = self.pair.source.partitions(source);
        loop {
            let goal = Vec::from_iter(partitions.read()?.iter().map(|it| it.newest));
            let waited = self.wait_for(&goal, standby, deadline)?;
            if waited < NEAR {
                return Ok(());
            }
            tracing::info!("the standby was {:.1} s behind", waited.as_secs_f64());
        }
    }

    fn reach(&mut self, ends: &[Seqno], standby: &SiteView) -> Result<()> {
        self.wait_for(ends, standby, Instant::now() + PAUSE_LIMIT).map(drop)
    }

    fn save_lost_writes(&mut self, source: &SiteView) -> Result<()> {
        self.pair.save_lost_writes(source, self.lost_writes)
    }

    fn turn_round(&mut self, source: &SiteView, standby: &SiteView) -> Result<()> {
        self.pair.reversed().adopt_places(source, standby).map(drop)
    }
}

impl<'a> Mover<'a> {
    pub fn new(pair: &'a Pair, lost_writes: Option<&'a Path>) -> Self {
        Self { pair, lost_writes, helper: None, stop: Arc::default() }
    }

    /// Until the standby has these seqnos of the source's logs. Returns how long it lacked some.
    fn wait_for(
        &mut self,
        goal: &[Seqno],
        standby: &SiteView,
        deadline: Instant,
    ) -> Result<Duration> {
        let (started, mut partitions) = (Instant::now(), self.pair.standby.partitions(standby));
        let mut waited = Duration::ZERO;
        loop {
            let answers = partitions.read()?;
            let follows = answers.iter().all(|it| it.record.turn == standby.site.turn);
            ensure!(follows, "another command has promoted the standby");
            let places = places(&answers);
            let reached =
                places.iter().zip(goal).map(|(own, &it)| own.map(|it| it.seqno) >= Some(it));
            let behind = reached.filter(|&it| !it).count();
            if behind == 0 {
                let has_all = self.pair.source.has_places(&places)?.into_iter().all(|it| it);
                require!(
                    has_all,
                    "the source has gone back, and lacks writes that the standby has"
                );
                return Ok(waited);
            }
            ensure!(
                Instant::now() < deadline,
                "the standby is still behind in {behind} partitions"
            );
            waited = started.elapsed();
            if let Some(ended) = self.helper.take_if(|it| it.is_finished()) {
                ended.join().expect("it does not panic")?;
            } else if self.helper.is_none() && waited > NEAR {
                let (pair, view, stop) =
                    (self.pair.clone(), standby.clone(), Arc::clone(&self.stop));
                self.helper = Some(thread::spawn(move || pair.keep_up(&view, false, &stop)));
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Pair {
    /// Spares a former source its first copy, in the partitions that had nothing more than their
    /// standbys when those took over. Returns every partition's record.
    pub(crate) fn adopt_places(&self, view: &SiteView, source: &SiteView) -> Result<Vec<Answer>> {
        let own = self.standby.partitions(view).read()?;
        if source.site.turn == 0 || own.iter().all(|it| it.record.place.is_some()) {
            return Ok(own);
        }
        let theirs = self.source.partitions(source).read()?;
        let is_ours = self.standby.has_places(&places(&theirs))?;
        let starts = self.source.places_at(theirs.iter().map(|it| it.record.since))?;
        let mut sender = Sender::new(self.standby.partitions(view), Entries::PER_PART);
        for (at, start) in starts.into_iter().enumerate() {
            let (own, theirs) = (own[at].record, theirs[at].record);
            let had_all = is_ours[at] && theirs.place.is_some_and(|it| it.seqno >= own.since);
            if let Some(start) = start.filter(|_| had_all && own.place.is_none()) {
                sender.adopt(at as _, start)?;
            }
        }
        sender.flush()?;
        self.standby.partitions(view).read()
    }
}
