//! `standby switch`: the planned switchover (rule B4).
//!
//! 1. The standby's map names a new switchover.
//! 2. The source's map stops its sales, and each of its partitions logs where they ended.
//! 3. Once the standby has all that, the source's map consents, by naming the switchover too.
//! 4. The standby's map starts its sales, if it still names the switchover.
//! 5. The source becomes the standby.
//!
//! Until step 3 the source can sell again by itself. From then on it must first have the standby's map
//! drop the name, which never comes back.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::SiteRole;

use super::follow::copy_users;
use super::maps::Overtaken;
use super::{Roles, Transfer, advice, names, outranks, peer};
use crate::{Refused, require};

const UNSETTLED: &str = "the switchover is unfinished, and perhaps neither site sells; run this \
    again, or add --cancel. If the standby is lost, run `standby promote` at --source";

impl Roles<'_> {
    /// Returns how long nothing was sold, unless an earlier run had stopped the source.
    pub fn switch(self, transfer: &mut dyn Transfer) -> Result<Option<Duration>> {
        let source = self.source.confirm()?;
        let standby = match source.site.role {
            SiteRole::Leaving => self.standby.view().context(UNSETTLED)?,
            _ => self.standby.view()?,
        };
        let ((mut source, mut standby), mut stopped_at) = (self.settle(source, standby)?, None);
        if !standby.site.is_selling() {
            ensure_following(&source, &standby)?;
            let is_dropped = source.site.switch.is_some_and(|it| Some(it) != standby.site.switch);
            if source.site.role == SiteRole::Leaving && is_dropped {
                source = self.reopen(&source)?;
            }
            if source.site.is_selling() {
                transfer.catch_up(&source, &standby).context("nothing was changed")?;
            }
            if source.site.is_selling() || standby.site.switch.is_none() {
                standby = self.name_switchover(&source, &standby)?;
            }
            if source.site.is_selling() {
                stopped_at = Some(Instant::now());
                source = self.stop_sales(&source, &standby)?;
            }
            (source, standby) = self.take_over(&source, &standby, transfer).map_err(|error| {
                match self.reopen(&source) {
                    Ok(_) => error.context("the switchover is off, and the source sells again"),
                    Err(refusal) if refusal.is::<Refused>() => refusal,
                    Err(_) => error.context(UNSETTLED),
                }
            })?;
        }
        let pause = stopped_at.map(|it| it.elapsed());
        self.turn_round(source, standby, transfer).map(|()| pause)
    }

    /// Lets a source sell again whose switchover was interrupted. Returns whether there was one.
    pub fn cancel_switch(self) -> Result<bool> {
        // This also fails an order to stop that is still on its way.
        let source = self.source.confirm()?;
        if source.site.role == SiteRole::Leaving {
            return self.reopen(&source).map(|_| true);
        }
        let standby = self.standby.view();
        if standby.is_ok() || !source.site.is_selling() {
            let (source, standby) = self.settle(source, standby?)?;
            if !source.site.is_selling() {
                ensure_following(&source, &standby)?;
            }
            self.source.await_partitions(source)?;
        }
        Ok(false)
    }

    fn name_switchover(self, source: &SiteView, standby: &SiteView) -> Result<SiteView> {
        let switch = Some(rand::random());
        self.standby.update(|change, own| {
            let follows = own.site.turn == standby.site.turn && own.site.is_standby();
            ensure!(follows, Overtaken(self.standby.name()));
            let site = &mut change.site;
            (site.switch, site.generation) = (switch, site.generation.max(source.site.generation));
            Ok(true)
        })
    }

    fn stop_sales(self, source: &SiteView, standby: &SiteView) -> Result<SiteView> {
        let stopped = self.source.advance(source, |change, own| {
            // A `--cancel` since this command began has changed nothing else.
            ensure!(own.site.revision == source.site.revision, Overtaken(self.source.name()));
            change.site.set_role(SiteRole::Leaving);
            change.site.remember_peers_of(&own.site);
            (change.site.peer, change.site.switch) = (peer(standby), None);
            Ok(())
        });
        stopped.map_err(|it| if it.is::<Overtaken>() { it } else { it.context(UNSETTLED) })
    }

    fn take_over(
        self,
        source: &SiteView,
        standby: &SiteView,
        transfer: &mut dyn Transfer,
    ) -> Result<(SiteView, SiteView)> {
        let ends = self.source.records(source)?;
        let has_ended = ends.iter().all(|it| it.record.turn == source.site.turn);
        ensure!(has_ended, Overtaken(self.source.name()));
        transfer.reach(&Vec::from_iter(ends.iter().map(|it| it.record.since)), standby)?;
        let generation = source.site.generation.max(standby.site.generation);
        let source = self.source.advance(source, |change, _| {
            (change.site.switch, change.site.generation) = (standby.site.switch, generation);
            Ok(())
        })?;
        let standby = self.standby.advance(standby, |change, own| {
            copy_users(change, own, &source);
            change.site.set_role(SiteRole::Selling);
            change.site.remember_peers_of(&source.site);
            (change.site.generation, change.site.has_standby) = (generation + 1, true);
            Ok(())
        })?;
        Ok((source, standby))
    }

    /// Ends the pause that `stopped` shows, at the source.
    fn reopen(self, stopped: &SiteView) -> Result<SiteView> {
        let mut source = self.source.confirm()?;
        let standby = match self.drop_switchover(&source) {
            Ok(standby) => Some(standby),
            // Without the source's consent, no switchover can have opened the standby.
            Err(_) if source.site.switch.is_none() => None,
            Err(error) => return Err(error.context(UNSETTLED)),
        };
        let mut generation = source.site.generation;
        if let Some(standby) = standby {
            let settled = self.settle(source, standby)?;
            ensure_following(&settled.0, &settled.1)?;
            (generation, source) = (generation.max(settled.1.site.generation), settled.0);
        }
        if source.site.is_selling() {
            return Ok(source);
        }
        let is_same =
            (source.site.turn, source.site.role) == (stopped.site.turn, SiteRole::Leaving);
        ensure!(is_same, Overtaken(self.source.name()));
        let source = self.source.advance(&source, |change, _| {
            change.site.set_role(SiteRole::Selling);
            (change.site.switch, change.site.generation) = (None, generation);
            Ok(())
        })?;
        self.source.await_partitions(source)
    }

    /// Returns the standby's view, which shows whether that came too late.
    fn drop_switchover(self, source: &SiteView) -> Result<SiteView> {
        // It fails sooner than an update would.
        self.standby.view()?;
        // It is committed even if it changes nothing, since a view can be out of date.
        let standby = self.standby.update(|change, own| {
            change
                .site
                .switch
                .take_if(|it| own.site.is_standby() && Some(*it) == source.site.switch);
            Ok(true)
        })?;
        // Only a recovery can have left its partitions ahead, and those have then taken over.
        self.standby.await_partitions(standby)
    }

    /// Makes the source a standby of the cluster that has taken over.
    fn turn_round(
        self,
        mut source: SiteView,
        standby: SiteView,
        transfer: &mut dyn Transfer,
    ) -> Result<()> {
        const UNFINISHED: &str = "the standby has taken over, and sells; run this again to finish";
        if source.site.role == SiteRole::Leaving && outranks(&standby, &source) {
            // It is a whole copy only once its partitions have their places.
            let role = match transfer.turn_round(&source, &standby) {
                Ok(()) => SiteRole::Following,
                Err(_) => SiteRole::Copying,
            };
            match self.reversed().become_standby(&source, &standby, role) {
                Ok(view) => source = view,
                // It may have been promoted, before that could reach the standby.
                Err(error) if error.is::<Overtaken>() => {
                    let (source, standby) = self.settle(self.source.confirm()?, standby)?;
                    let next = advice(&source, &standby);
                    return Err(
                        Refused(format!("another command has changed the source; {next}")).into()
                    );
                }
                Err(error) => return Err(error.context(UNFINISHED)),
            }
        }
        require!(
            source.site.is_standby() && names(&source.site, &standby),
            "the cluster of --node is no standby of --source: it is selling; {}",
            advice(&source, &standby)
        );
        self.standby.await_partitions(standby).map(drop).context(UNFINISHED)
    }
}

fn ensure_following(source: &SiteView, standby: &SiteView) -> Result<()> {
    let (closure, next) = (standby.site.closure(), advice(source, standby));
    require!(
        standby.site.is_standby() && names(&standby.site, source),
        "the cluster of --node is no standby of --source: it {}; {next}",
        closure.unwrap_or("is selling".into())
    );
    let is_leaving = source.site.role == SiteRole::Leaving && names(&source.site, standby);
    let closure = source.site.closure().unwrap_or_default();
    require!(source.site.is_selling() || is_leaving, "the cluster of --source {closure}; {next}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use braidstream_cluster::{Lineage, LineageId, Site, SiteChange};
    use braidstream_seats::table::standby::Answer;

    use super::*;
    use crate::roles::Control;

    impl Control for RefCell<SiteView> {
        fn name(&self) -> String {
            "the source".into()
        }

        fn view(&self) -> Result<SiteView> {
            Ok(self.borrow().clone())
        }

        fn change(&self, change: SiteChange) -> Result<()> {
            self.borrow_mut().site = change.site;
            Ok(())
        }

        fn records(&self, _: &SiteView) -> Result<Vec<Answer>> {
            unreachable!("a stop changes only the map")
        }

        fn has_keys(&self) -> Result<bool> {
            unreachable!("a stop changes only the map")
        }

        fn waits_to_retry(&self, _: Instant) -> bool {
            false
        }
    }

    fn site(id: u64) -> SiteView {
        let (map_version, partitions, addresses, site, users, last_forced) = Default::default();
        let lineage = Lineage::new(LineageId(id));
        SiteView { map_version, lineage, partitions, addresses, site, users, last_forced }
    }

    fn standby(id: u64, of: &SiteView) -> SiteView {
        let mut view = SiteView { site: Site { peer: peer(of), ..Site::default() }, ..site(id) };
        view.site.set_role(SiteRole::Following);
        view
    }

    #[test]
    fn a_stop_for_one_standby_is_not_taken_for_that_for_another() {
        let (seen, source) = (site(1), RefCell::new(site(1)));
        let roles = Roles { source: &source, standby: &source };
        roles.stop_sales(&seen, &standby(2, &seen)).unwrap();
        roles.stop_sales(&seen, &standby(2, &seen)).expect("a twin command goes on");
        assert!(roles.stop_sales(&seen, &standby(3, &seen)).unwrap_err().is::<Overtaken>());
    }

    #[test]
    fn a_second_standby_is_not_told_that_no_site_sells() {
        let former_source = standby(1, &site(2));
        assert!(advice(&former_source, &standby(3, &former_source)).contains("a third site"));
    }
}
