//! Decides which site sells (rule B4). It reaches the clusters only through [`Control`] and
//! [`Transfer`], so `tests/simulation` runs it as it is.

mod follow;
mod join;
mod promote;
mod switch;

use std::time::Instant;

use anyhow::{Result, anyhow};
use braidstream_admin::SiteView;
use braidstream_cluster::{Peer, Site, SiteChange};
use braidstream_replication::Seqno;
use braidstream_seats::table::standby::Answer;

pub use self::promote::{Promotion, forget, promote};

/// One cluster's map, and what its partitions have made of that.
pub trait Control {
    /// For an operator.
    fn name(&self) -> String;
    /// It may be out of date.
    fn view(&self) -> Result<SiteView>;
    /// After an error, the change may still take effect at any time.
    fn change(&self, change: SiteChange) -> Result<()>;
    /// Every partition's, once it has logged the view's turn and applied all that it was given.
    fn records(&self, view: &SiteView) -> Result<Vec<Answer>>;
    fn has_keys(&self) -> Result<bool>;
    /// Waits a moment, and says whether to try again what was first tried at `started`.
    fn waits_to_retry(&self, started: Instant) -> bool;
}

/// What the steps need done with the keys.
pub trait Transfer {
    /// Returns once the standby is close behind.
    fn catch_up(&mut self, source: &SiteView, standby: &SiteView) -> Result<()>;
    /// Returns once the standby has these seqnos of the source's logs, or fails within seconds.
    fn reach(&mut self, ends: &[Seqno], standby: &SiteView) -> Result<()>;
    /// Lists what the standby, which is a former source, has and its source lacks.
    fn save_lost_writes(&mut self, source: &SiteView) -> Result<()>;
    /// Prepares the source's partitions to follow the standby, which has taken over.
    fn turn_round(&mut self, source: &SiteView, standby: &SiteView) -> Result<()>;
}

/// The clusters of `--source` and `--node`.
#[derive(Clone, Copy)]
pub struct Roles<'a> {
    pub source: &'a dyn Control,
    pub standby: &'a dyn Control,
}

impl Roles<'_> {
    fn reversed(self) -> Self {
        Self { source: self.standby, standby: self.source }
    }
}

impl dyn Control + '_ {
    /// Commits what `edit` makes of the site and its users, if it returns true. Otherwise the view that
    /// this returns may be out of date.
    pub(crate) fn update(
        &self,
        mut edit: impl FnMut(&mut SiteChange, &SiteView) -> Result<bool>,
    ) -> Result<SiteView> {
        let started = Instant::now();
        loop {
            let error = match self.view() {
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

    /// A view with this one's site, or a later one. Nodes learn of a change a moment after its commit.
    fn view_since(&self, known: &SiteView) -> Result<SiteView> {
        let started = Instant::now();
        loop {
            let error = match self.view() {
                Ok(view) if view.site.revision >= known.site.revision => return Ok(view),
                Ok(_) => anyhow!("{} has an old map", self.name()),
                Err(error) => error,
            };
            if !self.waits_to_retry(started) {
                return Err(error);
            }
        }
    }
}

fn peer(view: &SiteView) -> Option<Peer> {
    Some(Peer { lineage: view.lineage.id, addresses: view.addresses.clone() })
}

/// Whether `other` is the peer that `site` names, or has replaced that in a recovery.
fn names(site: &Site, other: &SiteView) -> bool {
    site.peer.as_ref().is_some_and(|peer| other.lineage.continues(Some(peer.lineage)))
}
