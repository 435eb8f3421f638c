//! `standby switch`: the planned switchover (rule B4).
//!
//! 1. The standby's map names a new switchover.
//! 2. The source's map stops its sales for that one, and each of its partitions logs where they ended.
//! 3. Once the standby has all that, its map starts its sales, if it still names the switchover.
//! 4. The source becomes the standby.
//!
//! The source sells again only once the standby's map has dropped the name, which never comes back.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::SiteRole;

use super::follow::copy_users;
use super::{Roles, Transfer, names, peer};
use crate::require;

impl Roles<'_> {
    /// Returns how long nothing was sold, unless an earlier run had stopped the source.
    pub fn switch(self, transfer: &mut dyn Transfer) -> Result<Option<Duration>> {
        let (mut source, mut standby) = self.views()?;
        let mut pause = None;
        if !standby.site.is_selling() {
            self.ensure_following(&source, &standby)?;
            if source.site.role == SiteRole::Leaving && source.site.switch != standby.site.switch {
                source = self.reopen(&source)?;
            }
            let mut stopped_at = None;
            if source.site.is_selling() {
                transfer.catch_up(&source, &standby).context("nothing was changed")?;
                (source, stopped_at) = self.stop_sales(&source, &standby)?;
            }
            standby = match self.take_over(&source, &standby, transfer) {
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
        self.reverse(&source, &standby, transfer).map(|()| pause)
    }

    /// Lets a source sell again whose switchover was interrupted. Returns whether there was one.
    pub fn cancel_switch(self) -> Result<bool> {
        let (source, standby) = self.views()?;
        if source.site.is_selling() {
            return Ok(false);
        }
        self.ensure_following(&source, &standby)?;
        self.reopen(&source).map(|_| true)
    }

    fn ensure_following(self, source: &SiteView, standby: &SiteView) -> Result<()> {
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

    fn stop_sales(
        self,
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
        self,
        source: &SiteView,
        standby: &SiteView,
        transfer: &mut dyn Transfer,
    ) -> Result<SiteView> {
        let ends = self.source.records(source)?;
        let has_ended = ends.iter().all(|it| it.record.turn == source.site.turn);
        ensure!(has_ended, "another command has changed the source");
        let goal = Vec::from_iter(ends.iter().map(|it| it.record.since));
        transfer.reach(&goal, standby)?;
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
    fn reopen(self, source: &SiteView) -> Result<SiteView> {
        // It is committed even if it changes nothing, since a view can be out of date.
        let standby = self.standby.update(|change, own| {
            let is_open = own.site.is_standby() && own.site.generation <= source.site.generation;
            require!(is_open, "the standby has taken over; run `standby switch` to finish");
            change.site.switch.take_if(|it| Some(*it) == source.site.switch);
            Ok(true)
        })?;
        // A recovery can take a map back.
        let records = self.standby.records(&standby)?;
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
    fn reverse(
        self,
        source: &SiteView,
        standby: &SiteView,
        transfer: &mut dyn Transfer,
    ) -> Result<()> {
        let (site, reversed) = (&source.site, self.reversed());
        let has_left = site.role == SiteRole::Leaving && site.switch == standby.site.switch;
        require!(
            names(site, standby) && (has_left || site.is_standby()),
            "the cluster of --node is no standby of --source: it is selling"
        );
        let mut finish = || {
            let view = match has_left {
                true => reversed.become_standby(source, standby, SiteRole::Following)?,
                false => source.clone(),
            };
            transfer.turn_round(&view, standby)
        };
        finish().context("the standby has taken over, and sells; run this again to finish")
    }
}

const UNSETTLED: &str = "the switchover is unfinished, and perhaps neither site sells; run it again, \
    or add --cancel";
