//! Makes an empty cluster, or a former source, a standby.

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteRole};

use super::{Roles, Transfer, names, peer, promote};
use crate::require;

const NOT_EMPTY: &str = "the cluster of --node has keys, and only an empty one can become a standby; \
    see that --source and --node are the right way round, or empty it with `braidstream flush`";

impl Roles<'_> {
    /// Both views, if the clusters can be a pair.
    pub(crate) fn views(self) -> Result<(SiteView, SiteView)> {
        let (source, standby) = (self.source.view()?, self.standby.view()?);
        require!(source.lineage.id != standby.lineage.id, "--source and --node are one cluster");
        require!(
            source.partitions == standby.partitions,
            "the cluster of --source has {} partitions and that of --node has {}; they need the same number",
            source.partitions,
            standby.partitions
        );
        Ok((source, standby))
    }

    /// Returns the standby's view.
    pub fn join(self, transfer: &mut dyn Transfer) -> Result<SiteView> {
        let (source, mut view) = self.views()?;
        if view.site.is_selling() && promote::has_replaced(&source, &view) {
            promote::fence(self.standby, &source)?;
            view = self.standby.update(|_, _| Ok(true))?;
        }
        let closure = source.site.closure().unwrap_or_default();
        require!(
            source.site.is_selling() || (view.site.is_standby() && !source.site.is_standby()),
            "the cluster of --source {closure}"
        );
        if view.site.is_selling() {
            require!(!self.standby.has_keys()?, "{NOT_EMPTY}");
            view = self.change_standby(&view, |site| {
                site.set_role(SiteRole::Joining);
                (site.peer, site.switch, site.generation) = (peer(&source), None, 0);
            })?;
        }
        let closure = view.site.closure().unwrap_or_default();
        require!(names(&view.site, &source), "the cluster of --node {closure}, not of --source");
        view = match view.site.role {
            SiteRole::Joining => self.finish_joining(&view, &source)?,
            SiteRole::Leaving | SiteRole::Fenced => {
                require!(
                    promote::has_replaced(&source, &view),
                    "the cluster of --source has not taken over from that of --node"
                );
                if view.site.switch.is_none() || view.site.switch != source.site.switch {
                    transfer.save_lost_writes(&source)?;
                    self.become_standby(&view, &source, SiteRole::Copying)?
                } else {
                    self.become_standby(&view, &source, SiteRole::Following)?
                }
            }
            _ => view,
        };
        require!(view.site.is_standby(), "another command has changed the cluster of --node");
        self.source
            .update(|change, _| Ok(!std::mem::replace(&mut change.site.has_standby, true)))?;
        Ok(view)
    }

    /// A client may have written between the count and the new turn.
    fn finish_joining(self, view: &SiteView, source: &SiteView) -> Result<SiteView> {
        if self.standby.records(view)?.iter().all(|it| it.is_empty) {
            return self.become_standby(view, source, SiteRole::Copying);
        }
        let view = self.change_standby(view, |site| {
            site.set_role(SiteRole::Selling);
            site.peer = None;
        })?;
        require!(view.site.is_standby(), "{NOT_EMPTY}");
        Ok(view)
    }

    pub(crate) fn become_standby(
        self,
        view: &SiteView,
        source: &SiteView,
        role: SiteRole,
    ) -> Result<SiteView> {
        self.change_standby(view, |site| {
            let (revision, turn, generation) = (site.revision, site.turn, source.site.generation);
            *site =
                Site { revision, turn, role, generation, peer: peer(source), ..Site::default() };
        })
    }

    /// It does nothing if another command has given the standby another role since `view`.
    fn change_standby(self, view: &SiteView, edit: impl Fn(&mut Site)) -> Result<SiteView> {
        self.standby.view_since(view)?;
        self.standby.update(|change, own| {
            edit(&mut change.site);
            Ok((own.site.turn, own.site.role) == (view.site.turn, view.site.role))
        })
    }

    /// For `standby lost`. Returns the views of the new source, and of the old one at `--node`.
    pub fn fence_old_source(self) -> Result<(SiteView, SiteView)> {
        let (new, old) = self.views()?;
        require!(
            new.site.is_selling() && promote::has_replaced(&new, &old) && !old.site.is_standby(),
            "the cluster of --source has not replaced that of --node, or that already follows it"
        );
        promote::fence(self.standby, &new)?;
        let old = self.standby.update(|_, _| Ok(true))?;
        Ok((new, old))
    }
}
