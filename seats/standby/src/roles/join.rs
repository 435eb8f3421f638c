//! Makes an empty cluster, or a former source, a standby.

use std::time::Instant;

use anyhow::{Result, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteRole};

use super::maps::Overtaken;
use super::{Roles, Transfer, advice, names, outranks, peer};
use crate::{Refused, require};

const NOT_EMPTY: &str = "the cluster of --node has keys, and only an empty one can become a standby; \
    see that --source and --node are the right way round, or empty it with `braidstream flush`";

impl Roles<'_> {
    /// Returns the standby's view.
    pub fn join(self, transfer: &mut dyn Transfer) -> Result<SiteView> {
        let started = Instant::now();
        loop {
            match self.join_once(transfer) {
                // Two followers may start together.
                Err(error) if error.is::<Overtaken>() && self.standby.waits_to_retry(started) => {}
                joined => return joined,
            }
        }
    }

    fn join_once(self, transfer: &mut dyn Transfer) -> Result<SiteView> {
        let (source, mut view) = self.settle(self.source.view()?, self.standby.view()?)?;
        let (closure, next) = (source.site.closure().unwrap_or_default(), advice(&source, &view));
        require!(
            source.site.is_selling() || (view.site.is_standby() && !source.site.is_standby()),
            "the cluster of --source {closure}; {next}"
        );
        if view.site.is_selling() {
            if self.standby.has_keys()? {
                // Another follower may have made it a standby since we looked, and copied those keys.
                let is_same = self.standby.view()?.site.revision == view.site.revision;
                ensure!(is_same, Overtaken(self.standby.name()));
                return Err(Refused(NOT_EMPTY.into()).into());
            }
            view = self.standby.advance(&view, |change, _| {
                let site = &mut change.site;
                site.set_role(SiteRole::Joining);
                (site.peer, site.switch, site.generation) = (peer(&source), None, 0);
                Ok(())
            })?;
        }
        let closure = view.site.closure().unwrap_or_default();
        require!(
            names(&view.site, &source),
            "the cluster of --node {closure}, not of --source; {next}"
        );
        view = match view.site.role {
            SiteRole::Joining => self.finish_joining(&view, &source)?,
            SiteRole::Leaving | SiteRole::Fenced => {
                require!(
                    outranks(&source, &view),
                    "the cluster of --source has not taken over from that of --node; {next}"
                );
                // One that is still leaving after `settle` has handed over every write.
                if view.site.role == SiteRole::Fenced {
                    transfer.save_lost_writes(&source).or_else(|error| {
                        // Another follower may have saved them first.
                        let is_fenced = self.standby.view()?.site.role == SiteRole::Fenced;
                        ensure!(is_fenced, Overtaken(self.standby.name()));
                        Err(error)
                    })?;
                }
                self.become_standby(&view, &source, SiteRole::Copying)?
            }
            _ => view,
        };
        self.source.update(|change, own| {
            let site = &mut change.site;
            site.has_standby = true;
            if site.is_selling() {
                // A site that it took over from stays on record, since that may have yet to be fenced.
                if site.peer.is_none() || site.generation == 0 {
                    site.peer = peer(&view);
                }
                // An interrupted promotion can leave the standby ahead, and a gateway would stay there.
                site.generation = site.generation.max(view.site.generation);
            }
            Ok(Site { revision: own.site.revision, ..site.clone() } != own.site)
        })?;
        Ok(view)
    }

    /// A client may have written between the count and the new turn.
    fn finish_joining(self, view: &SiteView, source: &SiteView) -> Result<SiteView> {
        if self.standby.records(view)?.iter().all(|it| it.is_empty) {
            return self.become_standby(view, source, SiteRole::Copying);
        }
        self.standby.advance(view, |change, _| {
            change.site.set_role(SiteRole::Selling);
            change.site.peer = None;
            Ok(())
        })?;
        Err(Refused(NOT_EMPTY.into()).into())
    }

    pub(super) fn become_standby(
        self,
        view: &SiteView,
        source: &SiteView,
        role: SiteRole,
    ) -> Result<SiteView> {
        self.standby.advance(view, |change, _| {
            let (Site { revision, turn, .. }, Site { generation, losses, .. }) =
                (change.site.clone(), source.site.clone());
            change.site = Site {
                revision,
                turn,
                role,
                generation,
                losses,
                peer: peer(source),
                ..Site::default()
            };
            change.site.remember_peers_of(&source.site);
            Ok(())
        })
    }
}
