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
        Ok((fence(self.source, source, &standby)?, standby))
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
