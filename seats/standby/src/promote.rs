//! `standby promote`: a cluster starts selling without its peer's consent, and fences that if it can.

use anyhow::{Result, ensure};
use braidstream_admin::{Admin, SiteView};
use braidstream_cluster::SiteRole;

use crate::cluster::{Cluster, names, peer};
use crate::require;

pub struct Promotion {
    /// Why the old source may still be selling.
    pub unfenced: Option<anyhow::Error>,
}

/// `old` makes a client of the cluster that it replaces, given the addresses that are on record.
pub fn promote(admin: Admin, old: impl FnOnce(&[String]) -> Result<Admin>) -> Result<Promotion> {
    let cluster = Cluster::new(admin, "--node");
    let view = cluster.view()?;
    require!(view.site.turn > 0, "this cluster is no standby");
    require!(
        !matches!(view.site.role, SiteRole::Joining | SiteRole::Copying),
        "this standby is not a whole copy, so it would sell seats again that were sold long ago; \
         restore a backup instead"
    );
    let old = view.site.peer.as_ref().map(|it| old(&it.addresses)).transpose()?;
    let old = old.map(|admin| Cluster::new(admin, "--source"));
    let mut next = view.clone();
    // One that has stopped for its standby must also outrank that, which may have taken over.
    next.site.generation += match view.site.role {
        SiteRole::Selling => 0,
        SiteRole::Following => 1,
        _ => 2,
    };
    let fence_old = || old.as_ref().map_or(Ok(()), |old| fence(old, &next));
    // If the old source can be reached, the two never sell at once.
    let fenced = if view.site.is_selling() { Ok(()) } else { fence_old() };
    let view = cluster.update(|change, own| {
        let is_unchanged = (own.site.turn, own.site.role) == (view.site.turn, view.site.role);
        ensure!(is_unchanged || own.site.is_selling(), "the standby has changed; run this again");
        change.site.set_role(SiteRole::Selling);
        (change.site.generation, change.site.switch) = (next.site.generation, None);
        change.site.has_standby = true;
        Ok(!own.site.is_selling())
    })?;
    let records = cluster.partitions(&view).read()?;
    // A recovery can take a map back to before the turn in which its partitions stopped.
    if let Some(turn) =
        records.iter().map(|it| it.record.turn).max().filter(|&it| it > view.site.turn)
    {
        cluster.update(|change, own| {
            change.site.turn = turn.next_multiple_of(2);
            Ok(own.site.turn == view.site.turn)
        })?;
    }
    Ok(Promotion { unfenced: fenced.and_then(|()| fence_old()).err() })
}

/// Whether `new` has taken over from `old`, which has not taken over again since.
pub fn has_replaced(new: &SiteView, old: &SiteView) -> bool {
    names(&new.site, old) && new.site.generation > old.site.generation
}

/// Stops the sales of `old`, if `new` has replaced it. Returns once all its partitions have stopped.
pub fn fence(old: &Cluster, new: &SiteView) -> Result<()> {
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
    old.partitions(&view).read().map(drop)
}
