//! What a running follower does to the maps.

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{SiteChange, SiteRole, Users};

use super::{Roles, advice, names, peer};
use crate::require;

/// What has become of a standby since its follower joined it.
pub enum Progress {
    /// With the source's view.
    Follows(Box<SiteView>),
    TookOver,
    /// It was recovered, or had a forced election, so it may sell or lack writes. It must join again.
    WentBack,
}

impl Roles<'_> {
    /// `view` is from when the standby joined. Also copies what its map needs.
    pub fn check(self, view: &SiteView, is_whole: impl Fn() -> bool) -> Result<Progress> {
        let follows = |own: &SiteView| {
            (own.lineage.id, own.last_forced, own.site.turn)
                == (view.lineage.id, view.last_forced, view.site.turn)
                && own.site.is_standby()
        };
        // A switchover opens the standby before it turns the source round, so that is read last.
        let source = self.source.view();
        let standby = self.standby.update(|change, own| {
            let Some(source) = source.as_ref().ok().filter(|_| follows(own)) else {
                return Ok(false);
            };
            require!(
                names(&own.site, source),
                "another cluster answers in the source's place; if that is lost for good, run \
                 `standby promote` at --node"
            );
            require!(
                !source.site.is_standby(),
                "the source has become a standby of {}; {}",
                source.site.peer_name(),
                advice(source, own)
            );
            require!(
source.site.losses <= own.site.losses,
"`mend` has given up keys at the source that the standby may have. Either promote the \
                 standby, or give them up too with `standby follow --accept-data-loss`"
);
let site = &mut change.site;
site.remember_peers_of(&source.site);
if site.peer.as_ref().is_some_and(|it| it.lineage != source.lineage.id) {
                site.users_revision = 0;
            }
            site.peer = peer(source);
            // It was promoted out of the standby's reach, which also ends any switchover.
            if source.site.is_selling() && source.site.generation > site.generation {
                (site.generation, site.switch) = (source.site.generation, None);
            }
            if is_whole() {
                site.role = SiteRole::Following;
            }
            let has_news = (&site.peer, site.generation, site.role)
                != (&own.site.peer, own.site.generation, own.site.role);
            if source.users.revision < change.site.users_revision
                && source.users.by_name != own.users.by_name
            {
                // Either this view is old, or the source has gone back. A commit there tells which.
                let (confirmed, current) = (self.source.confirm()?, self.source.view()?);
                let is_current =
                    current.site.revision >= confirmed.site.revision && names(&own.site, &current);
                return Ok(is_current && copy_users(change, own, &current) || has_news);
            }
            Ok(copy_users(change, own, source) || has_news)
        })?;
        let is_behind = |own: &SiteView| own.site.turn <= view.site.turn && !follows(own);
        let standby = if is_behind(&standby) { self.standby.confirm()? } else { standby };
        Ok(if is_behind(&standby) {
            Progress::WentBack
        } else if follows(&standby) {
            Progress::Follows(self.end_blindness(source?, &standby)?.into())
        } else {
            Progress::TookOver
        })
    }

    /// Lets the standby give up what `mend` has given up at the source so far.
    pub fn accept_losses(self) -> Result<()> {
        let losses = self.source.view()?.site.losses;
        self.standby.update(|change, own| {
            change.site.losses = losses;
            Ok(own.site.is_standby() && own.site.losses != losses)
        })?;
        Ok(())
    }

    /// Some partition is to be copied from nothing.
    pub fn start_copying(self, view: &SiteView) -> Result<()> {
        // It is committed even if it changes nothing, to end a check that is under way.
        self.standby.update(|change, own| {
            change.site.role = SiteRole::Copying;
            Ok(own.site.turn == view.site.turn && own.site.is_standby())
        })?;
        Ok(())
    }

    /// For a follower whose standby has taken over.
    pub fn fence_replaced(self) -> Result<()> {
        self.settle(self.source.view()?, self.standby.view()?).map(drop)
    }
}

/// Gives a standby its source's users. Returns whether they differed.
pub fn copy_users(change: &mut SiteChange, own: &SiteView, source: &SiteView) -> bool {
    let Users { revision, by_name } = &source.users;
    if *by_name != own.users.by_name {
        (change.users, change.site.users_revision) = (Some(by_name.clone()), *revision);
    }
    change.users.is_some()
}
