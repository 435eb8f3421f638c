//! Decides which site sells (rule B4). It reaches the clusters only through [`Control`] and
//! [`Transfer`], so `tests/simulation` runs it as it is.
//!
//! Each step changes one map, and names the state that it expects there. So a step that is late, or
//! whose command was frozen, fails.

mod fence;
mod follow;
mod join;
mod maps;
mod promote;
mod switch;

use std::time::Instant;

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{Peer, Site, SiteChange, SiteRole};
use braidstream_replication::Seqno;
use braidstream_seats::standing::Standing;
use braidstream_seats::table::standby::Answer;

pub use self::follow::Progress;
pub use self::promote::{Promotion, announce_loss, forget, promote};
use crate::require;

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

fn ensure_can_pair(source: &SiteView, standby: &SiteView) -> Result<()> {
    require!(source.lineage.id != standby.lineage.id, "--source and --node are one cluster");
    require!(
        source.partitions == standby.partitions,
        "the cluster of --source has {} partitions and that of --node has {}; they need the same number",
        source.partitions,
        standby.partitions
    );
    Ok(())
}

fn standing(view: &SiteView) -> Standing {
    Standing::of(&view.lineage, &view.site)
}

fn outranks(new: &SiteView, old: &SiteView) -> bool {
    standing(new).outranks(&standing(old))
}

fn peer(view: &SiteView) -> Option<Peer> {
    Some(Peer { lineage: view.lineage.id, addresses: view.addresses.clone() })
}

/// Whether `other` is the peer that `site` names, or has replaced that in a recovery.
fn names(site: &Site, other: &SiteView) -> bool {
    site.peer.as_ref().is_some_and(|peer| other.lineage.continues(Some(peer.lineage)))
}

/// The step that leads on from these states, for the end of an error.
fn advice(source: &SiteView, standby: &SiteView) -> &'static str {
    let is_paired = standing(source).is_paired_with(&standing(standby));
    let (from, to) = (&source.site, &standby.site);
    match (from.role, to.role) {
        (SiteRole::Selling, SiteRole::Selling | SiteRole::Joining) => "run `standby follow` first",
        (SiteRole::Selling, _) if !names(to, source) => {
            "to make it one of --source, deploy it anew"
        }
        _ if !is_paired => "if that is lost for good, run `standby promote` at --source",
        _ if outranks(source, standby) || (from.is_selling() && to.is_standby()) => {
            "run `standby follow`"
        }
        _ if outranks(standby, source) || (to.is_selling() && from.is_standby()) => {
            "run `standby follow` the other way round"
        }
        (SiteRole::Leaving, _) if to.is_standby() && names(from, standby) => {
            "run `standby switch`, with or without --cancel"
        }
        (_, SiteRole::Leaving) if from.is_standby() && names(to, source) => {
            "run `standby switch` the other way round, with or without --cancel"
        }
        (SiteRole::Selling, _) | (_, SiteRole::Joining | SiteRole::Copying) => {
            "run `standby promote` at --source"
        }
        (SiteRole::Joining | SiteRole::Copying, _) | (_, SiteRole::Selling) => {
            "run `standby promote` at --node"
        }
        _ if !names(from, standby) => {
            "--source has turned to a third site, which may sell; run `status` there before any `promote`"
        }
        _ => "neither site sells, so run `standby promote` at the one that has the latest writes",
    }
}
