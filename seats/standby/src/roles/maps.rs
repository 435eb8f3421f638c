//! Conditional changes of one cluster's map.

use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteChange, SiteRole};

use super::Control;

/// What a step expects of a site. A follower moves it between the two roles of a standby at any time.
fn state(site: &Site) -> impl PartialEq + use<> {
    // A stop for one standby is no stop for another.
    let heir = site.peer.as_ref().filter(|_| site.role == SiteRole::Leaving).map(|it| it.lineage);
    (site.turn, (!site.is_standby()).then_some(site.role), site.generation, site.switch, heir)
}

impl dyn Control + '_ {
    /// Commits what `edit` makes of the site and its users, if it returns true. Otherwise the view that
    /// this returns may be out of date.
    pub(crate) fn update(
        &self,
        edit: impl FnMut(&mut SiteChange, &SiteView) -> Result<bool>,
    ) -> Result<SiteView> {
        self.update_since(None, edit)
    }

    /// A view that is not out of date. No change that was sent before it can apply any more.
    pub(crate) fn confirm(&self) -> Result<SiteView> {
        // It fails sooner than an update would.
        self.view()?;
        self.update(|_, _| Ok(true))
    }

    /// Commits what `edit` makes of the site, if that is still in the state of `from`.
    pub(super) fn advance(
        &self,
        from: &SiteView,
        edit: impl Fn(&mut SiteChange, &SiteView) -> Result<()>,
    ) -> Result<SiteView> {
        // An attempt that seemed to fail may have applied, and a twin command may have got ahead.
        let mut goal = SiteChange { site: from.site.clone(), users: None };
        edit(&mut goal, from)?;
        self.update_since(Some(from), |change, own| {
            let is_expected = state(&own.site) == state(&from.site);
            ensure!(
                own.lineage.id == from.lineage.id
                    && (is_expected || state(&own.site) == state(&goal.site)),
                Overtaken(self.name())
            );
            if is_expected {
                edit(change, own)?;
            }
            Ok(is_expected)
        })
    }

    /// Returns once every partition does as the map says. A recovery can take a map back to before its
    /// partitions' turns, and they go by the later.
    pub(super) fn await_partitions(&self, view: SiteView) -> Result<SiteView> {
        let newest = self.records(&view)?.iter().map(|it| it.record.turn).max();
        let Some(turn) = newest.filter(|&it| it > view.site.turn) else { return Ok(view) };
        let view = self.advance(&view, |change, _| {
            let site = &mut change.site;
            site.turn = turn + (turn + site.turn) % 2;
            // They may have sold.
            if site.is_standby() {
                (site.role, site.switch) = (SiteRole::Fenced, None);
            }
            Ok(())
        })?;
        self.records(&view).map(|_| view)
    }

    /// It waits for nodes that have yet to learn of `known`.
    pub(super) fn update_since(
        &self,
        known: Option<&SiteView>,
        mut edit: impl FnMut(&mut SiteChange, &SiteView) -> Result<bool>,
    ) -> Result<SiteView> {
        let is_old = |view: &SiteView| {
            known.is_some_and(|it| {
                it.lineage.id == view.lineage.id && it.site.revision > view.site.revision
            })
        };
        let started = Instant::now();
        loop {
            let error = match self.view() {
                Ok(view) if is_old(&view) => {
                    anyhow!("{} has an old map; run this again", self.name())
                }
                Ok(view) => {
                    let site = Site { revision: view.site.revision + 1, ..view.site.clone() };
                    let mut change = SiteChange { site, users: None };
                    if !edit(&mut change, &view)? {
                        return Ok(view);
                    }
                    match self.change(change.clone()) {
                        Ok(()) => return Ok(SiteView { site: change.site, ..view }),
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            if !self.waits_to_retry(started) {
                return Err(error);
            }
        }
    }
}

/// A step did not find the state that it expected.
#[derive(Debug, thiserror::Error)]
#[error("another command has changed {0}; run this again")]
pub struct Overtaken(pub String);
