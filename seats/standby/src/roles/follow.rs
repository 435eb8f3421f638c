//! What a running follower does to the maps.

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{SiteChange, SiteRole, Users};

use super::{Roles, names, peer, promote};
use crate::require;

impl Roles<'_> {
    /// The source's view, unless the standby has taken over. Also copies what the standby's map needs.
    pub fn check(self, view: &SiteView, is_whole: impl Fn() -> bool) -> Result<Option<SiteView>> {
        // A switchover changes the standby first, so that is read last.
        let source = self.source.view();
        let standby = self.standby.update(|change, own| {
            let Some(source) = source.as_ref().ok().filter(|_| own.site.turn == view.site.turn)
            else {
                return Ok(false);
            };
            require!(names(&own.site, source), "another cluster answers in the source's place");
            require!(
                !source.site.is_standby(),
                "the source has become a standby of {}",
                source.site.peer_name()
            );
            let site = &mut change.site;
            if site.peer.as_ref().is_some_and(|it| it.lineage != source.lineage.id) {
                site.users_revision = 0;
            }
            (site.peer, site.generation) =
                (peer(source), source.site.generation.max(site.generation));
            if is_whole() {
                site.role = SiteRole::Following;
            }
            let has_news = (&site.peer, site.generation, site.role)
                != (&own.site.peer, own.site.generation, own.site.role);
            Ok(copy_users(change, own, source) || has_news)
        })?;
        if standby.site.turn > view.site.turn {
            return Ok(None);
        }
        source.map(Some)
    }

    /// Some partition is to be copied from nothing.
    pub fn start_copying(self, view: &SiteView) -> Result<()> {
        // It is committed even if it changes nothing, to end a check that is under way.
        self.standby.update(|change, _| {
            change.site.role = SiteRole::Copying;
            Ok(change.site.turn == view.site.turn)
        })?;
        Ok(())
    }

    pub fn fence_replaced(self) -> Result<()> {
        promote::fence(self.source, &self.standby.view()?)
    }
}

/// Gives a standby its source's users, unless it has later ones. Returns whether they differed.
pub fn copy_users(change: &mut SiteChange, own: &SiteView, source: &SiteView) -> bool {
    let Users { revision, by_name } = &source.users;
    if *revision >= change.site.users_revision && *by_name != own.users.by_name {
        (change.users, change.site.users_revision) = (Some(by_name.clone()), *revision);
    }
    change.users.is_some()
}
