//! The operator's `recover`: the steps of the command, and what an operator does when it fails.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use braidstream_cluster::LineageId;
use braidstream_control::{
    Intent, RecoveryError, Remains, Standing, plan_recovery, prepare_recovery,
};
use braidstream_replication::NodeId;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::dice::{percent, pick, some_of, spread};
use crate::history::{History, Site};
use crate::network::MachineId;
use crate::process::Process;
use crate::tally::{self, Event};
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};

/// One run of the command.
pub struct Run {
    history: History,
    site: Site,
    intent: Intent,
    survivors: Vec<Arc<Process>>,
    /// The chance that the command dies before each of its requests.
    death_percent: u32,
}

impl Run {
    /// `None` if a named node is not running.
    pub fn new(world: &World, site: Site, named: &[MachineId], intent: &Intent) -> Option<Self> {
        let survivors = named.iter().map(|&it| world.process(it).cloned());
        let mut survivors: Vec<_> = survivors.collect::<Option<_>>()?;
        survivors.sort_by_key(|it| it.node);
        let (history, intent) = (world.history.clone(), intent.clone());
        Some(Self { history, site, intent, survivors, death_percent: 0 })
    }

    pub async fn carry_out(mut self) -> Option<()> {
        let ask = async |process: &Arc<Process>| {
            sleep(spread(&[1, 20, 200])).await;
            process.ask(async |control| control.remains()).await
        };
        let remains = join_all(self.survivors.iter().map(ask)).await;
        let mut remains: Vec<_> = remains.into_iter().collect::<Option<_>>()?;
        while let Some(node) = self.node_to_leave_out(&remains) {
            remains.retain(|it| it.info.id != node);
            self.survivors.retain(|it| it.node != node);
        }
        let id = LineageId(rand::random());
        let (intent, preparations) = self.intents().into_iter().find_map(|intent| {
            let prepared = prepare_recovery(&intent, &remains, id);
            let prepared = prepared.inspect_err(|refusal| tracing::info!(?intent, %refusal));
            Some((intent, prepared.ok()?.1))
        })?;
        let machines = Vec::from_iter(self.survivors.iter().map(|it| it.machine));
        tracing::info!(%id, ?intent, ?machines, "recover");
        self.history.order_recovery(self.site, id, replaced(&intent, &remains), &self.survivors);

        let mut steps = self.survivors.iter().zip(preparations).map(async |(process, it)| {
            self.reach_next_step().await?;
            let outcome = process.ask(async |control| control.prepare_recovery(it).await).await?;
            outcome.inspect_err(|_| tally::count(Event::PreparationRefused)).ok()
        });
        steps.next()?.await?;
        join_all(steps).await.into_iter().collect::<Option<()>>()?;
        let steps = self.survivors.iter().map(async |process| {
            self.reach_next_step().await?;
            process.ask(async move |control| control.begin_lineage(id).await).await?.ok()
        });
        join_all(steps).await.into_iter().collect()
    }

    /// The operator leaves a node out when told to, unless its folder does belong with the others.
    fn node_to_leave_out(&self, remains: &[Remains]) -> Option<NodeId> {
        match plan_recovery(&self.intent, remains).err()? {
            RecoveryError::NotAMember(node) | RecoveryError::Forked(node) => Some(node),
            RecoveryError::OtherLineage { node, lineage } => {
                let process = self.survivors.iter().find(|it| it.node == node)?;
                let was_named = self.history.survivors(self.site).contains(&process.machine);
                (!was_named || !process.disk.mentions(lineage)).then_some(node)
            }
            _ => None,
        }
    }

    /// If the command is refused, the operator also names the lineages of the site's earlier runs.
    /// In a drill, those never include the real cluster's.
    fn intents(&self) -> [Intent; 2] {
        let mut named = self.history.lineages(self.site);
        if let Intent::Replace(ids) = &self.intent {
            named.extend(ids);
        }
        [self.intent.clone(), Intent::Replace(named)]
    }

    async fn reach_next_step(&self) -> Option<()> {
        sleep(spread(&[1, 20, 200])).await;
        if percent(self.death_percent) {
            tally::count(Event::RecoverDied);
            return None;
        }
        Some(())
    }
}

/// The named lineages, all that the survivors know those to have replaced, and the unfinished ones.
fn replaced(intent: &Intent, remains: &[Remains]) -> BTreeSet<LineageId> {
    let Intent::Replace(named) = intent else { return BTreeSet::new() };
    let known = remains.iter().flat_map(Remains::lineages).filter(|it| named.contains(&it.id));
    let unfinished = remains.iter().flat_map(|it| &it.prepared).map(|it| &it.lineage.id);
    known.flat_map(|it| &it.replaces).chain(named).chain(unfinished).copied().collect()
}

/// Runs the command until the site has a new lineage. The first run may die, lose a survivor to a
/// crash, or race another operator's, who may name only some of the machines.
pub async fn recover(world: &mut World, site: Site, machines: &[MachineId], intent: Intent) {
    // Survivors that hold no copy get no vote, so any recovery may leave a sole voter.
    (world.may_need_recovery, world.may_need_force) = (true, true);
    let (before, deadline) = (world.history.lineage(site), Instant::now() + TIME_LIMIT);
    let mut is_troubled = percent(60);
    while world.history.lineage(site) == before || !has_taken_hold(world, site) {
        assert!(Instant::now() < deadline, "no recovery succeeds: {}", world.states(site));
        world.start_all(machines);
        sleep(CHECK_INTERVAL).await;
        let mut runs = Vec::from_iter(Run::new(world, site, machines, &intent));
        let ordered = world.history.lineages(site);
        if is_troubled {
            runs.iter_mut().for_each(|run| run.death_percent = pick(&[0, 30]));
            if percent(40) {
                world.process(pick(machines)).inspect(|it| it.kill_after_write());
            }
            if percent(50) {
                let named = some_of(machines, pick(&[60, 100]));
                runs.extend(Run::new(world, site, &named, &intent));
                tally::count(Event::TwoOperators);
            }
        }
        let mut runs = pin!(join_all(runs.into_iter().map(Run::carry_out)));
        while timeout(CHECK_INTERVAL, &mut runs).await.is_err() {
            world.start_all(machines);
        }
        // A run that was refused at once has met no trouble yet.
        is_troubled &= world.history.lineages(site) == ordered || percent(30);
    }
}

/// Whether the site's lineage has a leader, or all of its survivors.
fn has_taken_hold(world: &World, site: Site) -> bool {
    let is_member = |&machine: &MachineId| {
        matches!(world.standing(machine), Some(Standing::Member(lineage))
            if Some(lineage.id) == world.history.lineage(site))
    };
    let survivors = world.history.survivors(site);
    survivors.iter().all(is_member)
        || survivors.iter().any(|it| is_member(it) && world.follows_leader(*it))
}
