//! `standby switch`: the planned switchover (rule B4).
//!
//! 1. The standby's map names a new switchover.
//! 2. The source's map stops its sales for that one, and each of its partitions logs where they ended.
//! 3. Once the standby has all that, its map starts its sales, if it still names the switchover.
//! 4. The source becomes the standby.
//!
//! The source sells again only once the standby's map has dropped the name, which never comes back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::SiteRole;
use braidstream_replication::Seqno;

use crate::cluster::{copy_users, names, peer, places};
use crate::{Ending, Pair, require};

/// The sales are stopped only once the standby has caught up in this time.
const NEAR: Duration = Duration::from_millis(1500);
const CATCH_UP_LIMIT: Duration = Duration::from_secs(60);
/// If the standby takes longer over the last writes, the source sells again.
const PAUSE_LIMIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The command's own follower, which it starts if no other seems to run.
#[derive(Default)]
struct Helper {
    thread: Option<JoinHandle<Result<Ending>>>,
    stop: Arc<AtomicBool>,
}

impl Drop for Helper {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

impl Pair {
    /// Returns how long nothing was sold, unless an earlier run had stopped the source.
    pub fn switch(&self) -> Result<Option<Duration>> {
        let (mut source, mut standby) = self.views()?;
        let mut pause = None;
        if !standby.site.is_selling() {
            self.ensure_following(&source, &standby)?;
            if source.site.role == SiteRole::Leaving && source.site.switch != standby.site.switch {
                source = self.reopen(&source)?;
            }
            let (mut helper, mut stopped_at) = (Helper::default(), None);
            if source.site.is_selling() {
                self.catch_up(&source, &standby, &mut helper).context("nothing was changed")?;
                (source, stopped_at) = self.stop_sales(&source, &standby)?;
            }
            standby = match self.take_over(&source, &standby, &mut helper) {
                Ok(standby) => standby,
                Err(error) => match self.reopen(&source) {
                    Ok(_) => {
                        return Err(
                            error.context("the switchover is off, and the source sells again")
                        );
                    }
                    Err(_) => return Err(error.context(UNSETTLED)),
                },
            };
            pause = stopped_at.map(|it| it.elapsed());
        }
        self.reverse(&source, &standby).map(|()| pause)
    }

    /// Lets a source sell again whose switchover was interrupted. Returns whether there was one.
    pub fn cancel_switch(&self) -> Result<bool> {
        let (source, standby) = self.views()?;
        if source.site.is_selling() {
            return Ok(false);
        }
        self.ensure_following(&source, &standby)?;
        self.reopen(&source).map(|_| true)
    }

    fn ensure_following(&self, source: &SiteView, standby: &SiteView) -> Result<()> {
        let closure = standby.site.closure().unwrap_or("is selling".into());
        require!(
            standby.site.is_standby() && names(&standby.site, source),
            "the cluster of --node is no standby of --source: it {closure}"
        );
        let is_leaving = source.site.role == SiteRole::Leaving && names(&source.site, standby);
        let closure = source.site.closure().unwrap_or_default();
        require!(source.site.is_selling() || is_leaving, "the cluster of --source {closure}");
        Ok(())
    }

    fn catch_up(&self, source: &SiteView, standby: &SiteView, helper: &mut Helper) -> Result<()> {
        let deadline = Instant::now() + CATCH_UP_LIMIT;
        let mut partitions = self.source.partitions(source);
        loop {
            let goal = Vec::from_iter(partitions.read()?.iter().map(|it| it.newest));
            let waited = self.wait_for(&goal, standby, deadline, helper)?;
            if waited < NEAR {
                return Ok(());
            }
            tracing::info!("the standby was {:.1} s behind", waited.as_secs_f64());
        }
    }

    /// Until the standby has these seqnos of the source's logs. Returns how long it lacked some.
    fn wait_for(
        &self,
        goal: &[Seqno],
        standby: &SiteView,
        deadline: Instant,
        helper: &mut Helper,
    ) -> Result<Duration> {
        let (started, mut partitions) = (Instant::now(), self.standby.partitions(standby));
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
                let has_all = self.source.has_places(&places)?.into_iter().all(|it| it);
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
            if let Some(ended) = helper.thread.take_if(|it| it.is_finished()) {
                ended.join().expect("it does not panic")?;
            } else if helper.thread.is_none() && waited > NEAR {
                let (pair, view, stop) = (self.clone(), standby.clone(), Arc::clone(&helper.stop));
                helper.thread = Some(thread::spawn(move || pair.keep_up(&view, false, &stop)));
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn stop_sales(
        &self,
        source: &SiteView,
        standby: &SiteView,
    ) -> Result<(SiteView, Option<Instant>)> {
        let (switch, mut stopped_at) = (Some(rand::random()), None);
        self.standby.update(|change, own| {
            ensure!(own.site.turn == standby.site.turn, "another command has promoted the standby");
            change.site.switch = switch;
            Ok(true)
        })?;
        self.source.view_since(source)?;
        let stopped = self.source.update(|change, own| {
            change.site.set_role(SiteRole::Leaving);
            (change.site.peer, change.site.switch) = (peer(standby), switch);
            stopped_at.get_or_insert_with(Instant::now);
            Ok(own.site.turn == source.site.turn)
        });
        let stopped = stopped.context(UNSETTLED)?;
        let is_ours = stopped.site.role == SiteRole::Leaving && stopped.site.switch == switch;
        ensure!(is_ours, "another command has changed the source; run this one again");
        Ok((stopped, stopped_at))
    }

    fn take_over(
        &self,
        source: &SiteView,
        standby: &SiteView,
        helper: &mut Helper,
    ) -> Result<SiteView> {
        let ends = self.source.partitions(source).read()?;
        let has_ended = ends.iter().all(|it| it.record.turn == source.site.turn);
        ensure!(has_ended, "another command has changed the source");
        let goal = Vec::from_iter(ends.iter().map(|it| it.record.since));
        self.wait_for(&goal, standby, Instant::now() + PAUSE_LIMIT, helper)?;
        let latest = self.source.view_since(source)?;
        self.standby.update(|change, own| {
            ensure!(
                own.site.switch == source.site.switch,
                "the standby has refused the switchover"
            );
            copy_users(change, own, &latest);
            change.site.set_role(SiteRole::Selling);
            (change.site.generation, change.site.has_standby) = (source.site.generation + 1, true);
            Ok(!own.site.is_selling())
        })
    }

    /// `source` must be from before this call.
    fn reopen(&self, source: &SiteView) -> Result<SiteView> {
        // It is committed even if it changes nothing, since a view can be out of date.
        let standby = self.standby.update(|change, own| {
            let is_open = own.site.is_standby() && own.site.generation <= source.site.generation;
            require!(is_open, "the standby has taken over; run `standby switch` to finish");
            change.site.switch.take_if(|it| Some(*it) == source.site.switch);
            Ok(true)
        })?;
        // A recovery can take a map back.
        let records = self.standby.partitions(&standby).read()?;
        if records.iter().any(|it| it.record.turn != standby.site.turn) {
            bail!("some partitions of the standby have taken over");
        }
        self.source.view_since(source)?;
        self.source.update(|change, own| {
            change.site.set_role(SiteRole::Selling);
            (change.site.peer, change.site.switch) = (None, None);
            Ok((own.site.turn, own.site.role) == (source.site.turn, SiteRole::Leaving))
        })
    }

    /// Makes the source a standby of the cluster that has taken over.
    fn reverse(&self, source: &SiteView, standby: &SiteView) -> Result<()> {
        let (site, reversed) = (&source.site, self.reversed());
        let has_left = site.role == SiteRole::Leaving && site.switch == standby.site.switch;
        require!(
            names(site, standby) && (has_left || site.is_standby()),
            "the cluster of --node is no standby of --source: it is selling"
        );
        let finish = || {
            let view = match has_left {
                true => reversed.become_standby(source, standby, SiteRole::Following)?,
                false => source.clone(),
            };
            reversed.adopt_places(&view, standby).map(drop)
        };
        finish().context("the standby has taken over, and sells; run this again to finish")
    }

    pub(crate) fn reversed(&self) -> Self {
        let Self { source, standby, source_links, standby_links } = self.clone();
        Self {
            source: standby,
            standby: source,
            source_links: standby_links,
            standby_links: source_links,
        }
    }
}

const UNSETTLED: &str = "the switchover is unfinished, and perhaps neither site sells; run it again, \
    or add --cancel";
