//! Makes an empty cluster, or a former source, a standby.

use std::path::Path;

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteRole};
use braidstream_seats::bulk::count_keys;
use braidstream_seats::table::standby::{Answer, Entries};

use crate::cluster::{names, peer, places};
use crate::sender::Sender;
use crate::{Pair, promote, require};

const NOT_EMPTY: &str = "the cluster of --node has keys, and only an empty one can become a standby; \
    see that --source and --node are the right way round, or empty it with `braidstream flush`";

impl Pair {
    /// Both views, if the clusters can be a pair.
    pub(crate) fn views(&self) -> Result<(SiteView, SiteView)> {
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
    pub(crate) fn join(&self, lost_writes: Option<&Path>) -> Result<SiteView> {
        let (source, mut view) = self.views()?;
        braidstream_tail::ensure_seat_store(&self.source.admin.status()?.nodes)?;
        if view.site.is_selling() && promote::has_replaced(&source, &view) {
            promote::fence(&self.standby, &source)?;
            view = self.standby.update(|_, _| Ok(true))?;
        }
        let closure = source.site.closure().unwrap_or_default();
        require!(
            source.site.is_selling() || (view.site.is_standby() && !source.site.is_standby()),
            "the cluster of --source {closure}"
        );
        if view.site.is_selling() {
            require!(count_keys(&self.standby.admin)? == 0, "{NOT_EMPTY}");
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
                    self.save_lost_writes(&source, lost_writes)?;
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
    fn finish_joining(&self, view: &SiteView, source: &SiteView) -> Result<SiteView> {
        if self.standby.partitions(view).read()?.iter().all(|it| it.is_empty) {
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
        &self,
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
    fn change_standby(&self, view: &SiteView, edit: impl Fn(&mut Site)) -> Result<SiteView> {
        self.standby.view_since(view)?;
        self.standby.update(|change, own| {
            edit(&mut change.site);
            Ok((own.site.turn, own.site.role) == (view.site.turn, view.site.role))
        })
    }

    /// Spares a former source its first copy, in the partitions that had nothing more than their
    /// standbys when those took over. Returns every partition's record.
    pub(crate) fn adopt_places(&self, view: &SiteView, source: &SiteView) -> Result<Vec<Answer>> {
        let own = self.standby.partitions(view).read()?;
        if own.iter().all(|it| it.record.place.is_some()) {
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
