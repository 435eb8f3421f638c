//! `standby promote`: a cluster starts selling without its peer's consent, and fences that if it can.

use anyhow::{Context, Result, anyhow, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteRole};
use braidstream_seats::standing::BLIND_STEP;

use super::fence::give_way;
use super::maps::Overtaken;
use super::{Control, Roles, names, outranks, standing};
use crate::{Refused, require};

const NOT_WHOLE: &str = "this standby is not a whole copy, so it would sell seats again that were \
    sold long ago; run `standby promote` at the other site, or restore a backup if that is lost";

pub struct Promotion {
    /// Why the old source may still be selling.
    pub unfenced: Option<anyhow::Error>,
}

/// `old` makes a client of the cluster that it replaces, given the addresses that are on record.
pub fn promote<C: Control>(
    cluster: &dyn Control,
    old: impl FnOnce(&[String]) -> Result<C>,
) -> Result<Promotion> {
    let mut view = cluster.confirm()?;
    require!(view.site.turn > 0 || view.site.peer.is_some(), "this cluster is no standby");
    ensure_whole(&view.site)?;
    if view.site.is_standby() {
        let records = cluster.records(&view)?;
        require!(records.iter().all(|it| it.record.is_whole(true)), "{NOT_WHOLE}");
    }
    let old = view.site.peer.as_ref().map(|it| old(&it.addresses)).transpose()?;
    let own = standing(&view);
    let reach_old = || {
        let old: &dyn Control = old.as_ref().context("none is on record")?;
        let found = old.confirm()?;
        ensure!(own.is_paired_with(&standing(&found)), "another cluster answers in its place");
        Ok((old, found))
    };
    let rival = reach_old().ok();
    let third =
        rival.as_ref().map(|it| &it.1.site).filter(|it| !it.is_selling() && !names(it, &view));
    let third =
        third.map(|it| anyhow!("it has given way to {}, which may be selling", it.peer_name()));
    // A site that sells may have been replaced unawares, or have been recovered from before that.
    let is_ahead = rival.as_ref().map_or(own.sells_blindly(), |it| outranks(&view, &it.1));
    if !view.site.is_selling() || !is_ahead {
        let mut fenced = None;
        if let Some((old, found)) = rival {
            // Should this command end early, neither site is then a blind step ahead of the other.
            if !own.sells_blindly() {
                view = cluster.advance(&view, |change, _| {
                    change.site.generation = change.site.generation.max(found.site.generation);
                    Ok(())
                })?;
            }
            fenced = fence_first(old, &found, &view)?;
        }
        let generation = fenced.unwrap_or((view.site.generation + 1).next_multiple_of(BLIND_STEP));
        view = cluster.advance(&view, |change, own| {
            ensure_whole(&own.site)?;
            let site = &mut change.site;
            site.set_role(SiteRole::Selling);
            (site.generation, site.switch, site.has_standby) = (generation, None, true);
            Ok(())
        })?;
    }
    let view = cluster.await_partitions(view)?;
    let fenced = reach_old().and_then(|(source, found)| {
        let (_, view) = Roles { source, standby: cluster }.settle(found, view)?;
        require!(
            view.site.is_selling(),
            "the other site has been promoted over this one since; to undo that, run this again"
        );
        Ok(())
    });
    match fenced {
        Err(error) if error.is::<Refused>() => Err(error),
        fenced => Ok(Promotion { unfenced: fenced.err().or(third) }),
    }
}

/// Stops `old`, so that the two never sell at once. Returns the generation that it has given way to,
/// which also fails any step that is about to open it. `None` if it has stopped answering.
fn fence_first(old: &dyn Control, found: &SiteView, new: &SiteView) -> Result<Option<u64>> {
    // A switchover that is under way adds 1.
    let generation = new.site.generation.max(found.site.generation) + 2;
    let fenced = old.advance(found, |change, _| {
        give_way(&mut change.site, new, generation);
        Ok(())
    });
    match fenced {
        Ok(view) => {
            // If they do not answer, they still stop as they learn of the map.
            _ = old.await_partitions(view);
            Ok(Some(generation))
        }
        Err(error) if error.is::<Overtaken>() => Err(error),
        Err(_) => Ok(None),
    }
}

fn ensure_whole(site: &Site) -> Result<()> {
    require!(!matches!(site.role, SiteRole::Joining | SiteRole::Copying), "{NOT_WHOLE}");
    Ok(())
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

/// Before `mend` gives up keys that others may have: followers then stop and ask, and `tail` and backups warn.
pub fn announce_loss(cluster: &dyn Control) -> Result<()> {
    let announced = cluster.update(|change, own| {
        change.site.losses += 1;
        Ok(!own.site.is_standby())
    })?;
    let Site { has_standby, losses, .. } = cluster.confirm()?.site;
    require!(
        !has_standby || losses >= announced.site.losses,
        "the standby may have those keys, and would give them up too, since some nodes have yet to be \
         upgraded. Promote the standby, finish the upgrade, or stop the follower and run `standby forget`"
    );
    Ok(())
}
