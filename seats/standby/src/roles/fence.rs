//! Whoever reaches both sites stops the one that was replaced.

use anyhow::Result;
use braidstream_admin::SiteView;
use braidstream_cluster::{Site, SiteChange, SiteRole};

use super::{Control, Roles, advice, ensure_can_pair, outranks, peer, standing};
use crate::require;

impl Roles<'_> {
    /// Every command starts with this. Returns the views as it leaves them.
    pub(super) fn settle(
        self,
        source: SiteView,
        standby: SiteView,
    ) -> Result<(SiteView, SiteView)> {
        ensure_can_pair(&source, &standby)?;
        require!(
            !standing(&source).ties_with(&standing(&standby)),
            "both sites sell, since each was promoted out of the other's reach; run `standby promote` \
             at the one to keep"
        );
        let standby = fence(self.standby, standby, &source)?;
        let source = fence(self.source, source, &standby)?;
        let standby = self.reversed().end_blindness(standby, &source)?;
        Ok((self.end_blindness(source, &standby)?, standby))
    }

    /// Records at a source that was promoted blindly that its peer has given way. Any later promotion
    /// of that peer then outranks it, until it is promoted again itself. Returns the source's view.
    pub(super) fn end_blindness(self, source: SiteView, standby: &SiteView) -> Result<SiteView> {
        let has_given_way = |own: &SiteView, peer: &SiteView| {
            standing(own).sells_blindly()
                && outranks(own, peer)
                && !peer.site.is_selling()
                && peer.site.generation == own.site.generation
        };
        if !has_given_way(&source, standby) {
            return Ok(source);
        }
        // Each promotion raises the revision, so this fails unless the peer was asked after the last.
        self.source.update_since(Some(&source), |change, own| {
            change.site.generation += 1;
            Ok(has_given_way(own, &self.standby.confirm()?))
        })
    }

    /// For `standby lost`. Returns the views of the new source, and of the old one at `--node`.
    pub fn fence_old_source(self) -> Result<(SiteView, SiteView)> {
        let (new, old) = self.settle(self.source.view()?, self.standby.view()?)?;
        require!(
            outranks(&new, &old) && !old.site.is_standby(),
            "the cluster of --source has not replaced that of --node, or that already follows it; {}",
            advice(&new, &old)
        );
        Ok((new, old))
    }
}

/// Stops the sales of `old`, if `new` has replaced it. Unless it sells, all its partitions have then stopped.
fn fence(cluster: &dyn Control, old: SiteView, new: &SiteView) -> Result<SiteView> {
    let site = &old.site;
    let has_stopped = match site.role {
        SiteRole::Selling if !outranks(new, &old) => return Ok(old),
        _ if !outranks(new, &old) => true,
        SiteRole::Selling => false,
        SiteRole::Leaving => site.switch.is_some() && site.switch == new.site.switch,
        _ => site.generation == new.site.generation,
    };
    let stop = |change: &mut SiteChange, _: &SiteView| {
        give_way(&mut change.site, new, new.site.generation);
        Ok(())
    };
    cluster.await_partitions(if has_stopped { old } else { cluster.advance(&old, stop)? })
}

/// The site keeps the generation, so that its own next promotion goes beyond that.
pub(super) fn give_way(site: &mut Site, new: &SiteView, generation: u64) {
    if matches!(site.role, SiteRole::Selling | SiteRole::Leaving | SiteRole::Fenced) {
        site.set_role(SiteRole::Fenced);
        site.peer = peer(new);
    }
    (site.generation, site.switch) = (generation, None);
}
