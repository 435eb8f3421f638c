//! `standby promote`: a cluster starts selling without its peer's consent, and fences that if it can.

use anyhow::{Context, Result, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::SiteRole;

use super::{Control, names, peer};
use crate::require;

pub struct Promotion {
    /// Why the old source may still be selling.
    pub unfenced: Option<anyhow::Error>,
}

/// `old` makes a client of the cluster that it replaces, given the addresses that are on record.
pub fn promote<C: Control>(
    cluster: &dyn Control,
    old: impl FnOnce(&[String]) -> Result<C>,
) -> Result<Promotion> {
    let view = cluster.view()?;
    require!(view.site.turn > 0, "this cluster is no standby");
    require!(
        !matches!(view.site.role, SiteRole::Joining | SiteRole::Copying),
        "this standby is not a whole copy, so it would sell seats again that were sold long ago; \
         restore a backup instead"
    );
    let old = view.site.peer.as_ref().map(|it| old(&it.addresses)).transpose()?;
    let reach_old = || {
        let old: &dyn Control = old.as_ref().context("none is on record")?;
        let found = old.view()?;
        ensure!(names(&view.site, &found), "another cluster answers in its place");
        Ok((old, found))
    };
    let mut next = view.clone();
    // One that has stopped for its standby must also outrank that, which may have taken over.
    let lead = if view.site.is_standby() { 1 } else { 2 };
    let reached = reach_old();
    let rival = reached.as_ref().map_or(0, |(_, found)| found.site.generation);
    if !view.site.is_selling() {
        next.site.generation = (view.site.generation + lead).max(rival + 1);
    }
    // If the old source can be reached, the two never sell at once.
    let fenced = reached.and_then(|(old, _)| fence(old, &next));
    let promoted = cluster.update(|change, own| {
        let is_unchanged = (own.site.turn, own.site.role) == (view.site.turn, view.site.role);
        ensure!(is_unchanged || own.site.is_selling(), "the standby has changed; run this again");
        change.site.set_role(SiteRole::Selling);
        (change.site.generation, change.site.switch) = (next.site.generation, None);
        change.site.has_standby = true;
        Ok(!own.site.is_selling())
    })?;
    let records = cluster.records(&promoted)?;
    // A recovery can take a map back to before the turn in which its partitions stopped.
    if let Some(turn) =
        records.iter().map(|it| it.record.turn).max().filter(|&it| it > promoted.site.turn)
    {
        cluster.update(|change, own| {
            change.site.turn = turn.next_multiple_of(2);
            Ok(own.site.turn == promoted.site.turn)
        })?;
    }
    // Its own commands may have raced with this one.
    let fenced = fenced.and_then(|()| {
        let (old, _) = reach_old()?;
        fence(old, &promoted)?;
        let is_selling = old.update(|_, own| Ok(!own.site.is_selling()))?.site.is_selling();
        ensure!(!is_selling, "it has been promoted over this cluster since");
        Ok(())
    });
    Ok(Promotion { unfenced: fenced.err() })
}

/// Lets a source drop its deletions as soon as its own copies have them. Returns whether it kept them.
pub fn forget(cluster: &dyn Control) -> Result<bool> {
    let mut had_standby = false;
    cluster.update(|change, _| {
        had_standby |= change.site.has_standby;
        Ok(std::mem::take(&mut change.site.has_standby))
    })?;
    Ok(had_standby)
}

/// Whether `new` has taken over from `old`, which has not taken over again since.
pub fn has_replaced(new: &SiteView, old: &SiteView) -> bool {
    names(&new.site, old) && new.site.generation > old.site.generation
}

/// Stops the sales of `old`, if `new` has replaced it. Returns once all its partitions have stopped.
pub fn fence(old: &dyn Control, new: &SiteView) -> Result<()> {
    // The first request fails sooner than an update would.
    if !has_replaced(new, &old.view()?) {
        return Ok(());
    }
    let view = old.update(|change, own| {
        let is_planned = new.site.is_selling() && new.site.switch.is_some();
        match own.site.role {
            _ if !has_replaced(new, own) => return Ok(false),
            SiteRole::Leaving if is_planned => return Ok(false),
            SiteRole::Selling | SiteRole::Leaving => {
                change.site.set_role(SiteRole::Fenced);
                change.site.peer = peer(new);
            }
            _ => {}
        }
        Ok(change.site.switch.take().is_some() || change.site.role != own.site.role)
    })?;
    old.records(&view).map(drop)
}
