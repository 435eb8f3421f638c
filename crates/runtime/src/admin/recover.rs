//! Starts a new lineage on the nodes that an operator has named. They are this client's seeds, and
//! it talks to each one itself, so they need not have admitted each other.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::{LineageId, NodeInfo};
use braidstream_control::{
    DiskReport, Intent, RecoveryPlan, Remains, plan_recovery, prepare_recovery,
};
use braidstream_net::NotAdmin;
use braidstream_replication::NodeId;

use crate::admin::client::{POLL_INTERVAL, SLOW_TIMEOUT, STATUS_TIMEOUT, in_parallel};
use crate::admin::{Admin, Request};

/// Long enough for a node to open its port, or to notice that its leader is gone.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const LOADING_TIME: Duration = Duration::from_secs(30);
const UNCHANGED: &str = "nothing was changed";
const UNFINISHED: &str = "the recovery is not finished; run the same command again";

pub struct Vouched {
    pub nodes: Vec<NodeId>,
    /// These were left out, since their disks are known to have forgotten something.
    pub old: Vec<NodeId>,
}

impl Admin {
    /// What each seed has of its cluster. All must answer.
    pub fn remains(&self) -> Result<Vec<Remains>> {
        let started = Instant::now();
        loop {
            let all = self.remains_now();
            let is_settled = all.as_ref().is_ok_and(|all| !all.iter().any(|it| it.has_leader));
            if is_settled || started.elapsed() > SETTLING_TIME {
                return all.context(UNCHANGED);
            }
            sleep(POLL_INTERVAL);
        }
    }

    fn remains_now(&self) -> Result<Vec<Remains>> {
        let ask = |seed: &String| self.call(seed, &Request::Remains, SLOW_TIMEOUT);
        in_parallel(&self.seeds, ask).into_iter().collect()
    }

    fn remains_once_loaded(&self) -> Result<Vec<Remains>> {
        let started = Instant::now();
        loop {
            let all = self.remains_now()?;
            let Some(id) = disk_reports(&all).iter().find(|it| it.is_loading()).map(|it| it.id)
            else {
                return Ok(all);
            };
            ensure!(
                started.elapsed() < LOADING_TIME,
                "node {id} is still loading its data; run the same command again"
            );
            sleep(POLL_INTERVAL);
        }
    }

    /// Of the members that are not among `named`, and answer at once.
    fn remains_of_others(&self, named: &[Remains]) -> Vec<Remains> {
        let members = named.iter().flat_map(Remains::members);
        let others = members.filter(|member| named.iter().all(|it| it.info.id != member.id));
        let addresses = BTreeSet::from_iter(others.map(|it| &it.client_address));
        let ask = |address: &String| self.call(address, &Request::Remains, STATUS_TIMEOUT).ok();
        in_parallel(addresses, ask).into_iter().flatten().collect()
    }

    /// Has the seeds serve nothing more until they are recovered. They must be all the members of
    /// the lineage that starts with `digits`.
    pub fn seal(&self, digits: &str) -> Result<()> {
        let remains = self.remains_now().context(UNCHANGED)?;
        for node in &remains {
            let is_meant =
                node.lineage.as_ref().is_some_and(|it| it.id.to_string().starts_with(digits));
            ensure!(is_meant, "{UNCHANGED}: node {} is not of lineage {digits}", node.info.id);
            for member in node.members() {
                ensure!(
                    remains.iter().any(|it| it.info.has_addresses_of(member)),
                    "{UNCHANGED}: name node {} too, at {}",
                    member.id,
                    member.client_address
                );
            }
        }
        let seal = |(seed, node): (&String, &Remains)| {
            self.call(seed, &Request::Seal(node.ticket), SLOW_TIMEOUT)
        };
        let outcomes = in_parallel(self.seeds.iter().zip(&remains), seal);
        outcomes
            .into_iter()
            .collect::<Result<()>>()
            .context("not every node is sealed; run the same command again")
    }

    /// States that the seeds' disks have forgotten nothing (rule F9).
    pub fn vouch(&self) -> Result<Vouched> {
        let remains = self.remains_once_loaded().context(UNCHANGED)?;
        for node in &remains {
            let id = node.info.id;
            ensure!(node.lineage.is_some(), "{UNCHANGED}: the data folder of node {id} is empty");
            ensure!(node.fenced_by.is_none(), "{UNCHANGED}: node {id} is fenced");
        }
        // A node that has run all along needs no word, so nobody names it, but it knows the most.
        let all = disk_reports(&[self.remains_of_others(&remains), remains.clone()].concat());
        let (old, intact): (Vec<_>, Vec<_>) = self
            .seeds
            .iter()
            .zip(&remains)
            .partition(|(_, it)| it.disk_report().is_known_to_be_old(&all));
        let vouch = |(seed, node): (&String, &Remains)| {
            self.call(seed, &Request::Vouch(node.ticket), SLOW_TIMEOUT).map(|()| node.info.id)
        };
        let outcomes = in_parallel(intact, vouch).into_iter().collect::<Result<_>>();
        let nodes = outcomes.context("not every node has your word; run the same command again")?;
        Ok(Vouched { nodes, old: old.iter().map(|(_, it)| it.info.id).collect() })
    }

    /// What a recovery would do. Fails if a node that it would replace still runs.
    pub fn plan_recovery(&self, intent: &Intent, remains: &[Remains]) -> Result<RecoveryPlan> {
        let plan = plan_recovery(intent, remains).context(UNCHANGED)?;
        if let Intent::Replace(_) = intent {
            let cluster = remains[0].cluster.to_string();
            self.check_are_off(&plan.left_out, &|id, node| {
                // A lineage that has replaced the same one would conflict with the new one.
                let would_be_fenced = node.lineage.as_ref().map_or(node.id == id, |it| {
                    it.is_among(&plan.replaces) || !it.replaces.is_disjoint(&plan.replaces)
                });
                // A survivor may have taken that address, or listen on every interface.
                let is_survivor = node.misplaced && plan.survivors.contains(&node.id);
                node.cluster_id == cluster && would_be_fenced && !node.fenced && !is_survivor
            })?;
            self.check_are_no_clones(remains)?;
        }
        Ok(plan)
    }

    /// The seeds whose folders are known to lack something that their nodes had synced.
    pub fn old_folders(&self, plan: &RecoveryPlan) -> Result<Vec<NodeId>> {
        let reports = disk_reports(&self.remains_once_loaded().context(UNCHANGED)?);
        let is_old = |(seed, named): (&String, &DiskReport)| match plan.left_out.get(&named.id) {
            // A boot record also accuses a later folder that has run elsewhere, and now moves back.
            Some(former) => {
                named.was_heard_further(&reports) || self.was_copied_before_its_seal(seed, former)
            }
            None => named.has_lost_writes(&reports),
        };
        let verdicts = in_parallel(self.seeds.iter().zip(&reports), is_old);
        let old = reports.iter().zip(verdicts).filter(|(_, is_old)| *is_old);
        Ok(old.map(|(it, _)| it.id).collect())
    }

    /// Every later copy of a folder has its seal or fence, so one without it is from before.
    fn was_copied_before_its_seal(&self, seed: &str, former_address: &str) -> bool {
        let copy = self.node_status(seed, false).ok();
        let Some(copy) = copy.filter(|it| !it.fenced && it.prepared_lineage.is_none()) else {
            return false;
        };
        let original = self.node_status(former_address, false).ok();
        original.is_some_and(|it| it.fenced && (it.id, it.lineage) == (copy.id, copy.lineage))
    }

    /// A clone whose config still has its original's addresses leaves nobody out, and would fence
    /// that original.
    fn check_are_no_clones(&self, remains: &[Remains]) -> Result<()> {
        let check = |named: &Remains| {
            let NodeInfo { id, client_address: address, .. } = &named.info;
            let found = self.call::<Remains>(address, &Request::Remains, SETTLING_TIME).ok();
            ensure!(
                found.is_none_or(|it| it.is_from_the_process_of(named)),
                "{UNCHANGED}: the config of node {id} gives its address as {address}, but another \
                 process runs there. Give a copy addresses of its own"
            );
            Ok(())
        };
        in_parallel(remains, check).into_iter().collect()
    }

    /// Does what [`Self::plan_recovery`] listed, or nothing if that has changed. `lineage` must be
    /// random. Returns before the nodes have elected a leader.
    pub fn recover(
        &self,
        intent: &Intent,
        accepted: &RecoveryPlan,
        lineage: LineageId,
    ) -> Result<()> {
        // The tickets in the first answers have run out while the operator read the plan.
        let remains = self.remains()?;
        let (plan, preparations) =
            prepare_recovery(intent, &remains, lineage).context(UNCHANGED)?;
        ensure!(plan == *accepted, "{UNCHANGED}: it would no longer do what was listed; try again");
        let mut steps = Vec::from_iter(remains.iter().zip(&self.seeds).zip(preparations));
        steps.sort_by_key(|((remains, _), _)| remains.info.id);
        let mut steps = steps.into_iter().map(|((_, seed), preparation)| (seed, preparation));
        let prepare = |(seed, preparation): (&String, _)| {
            self.call::<()>(seed, &Request::PrepareRecovery(Box::new(preparation)), SLOW_TIMEOUT)
        };
        // Of two operators at once, only the first to reach the lowest id goes on.
        steps.next().map_or(Ok(()), prepare).map_err(|error| {
            let is_cause = |it: &NotAdmin| format!("{error:#}").contains(&it.to_string());
            let lacks_password = [NotAdmin::NoneSet, NotAdmin::NotGiven].iter().any(is_cause);
            error.context(if lacks_password { UNCHANGED } else { UNFINISHED })
        })?;
        in_parallel(steps, prepare).into_iter().collect::<Result<()>>().context(UNFINISHED)?;

        // Every node has synced the new lineage, so it may now be announced.
        let begin = |seed: &String| self.call(seed, &Request::BeginLineage(lineage), SLOW_TIMEOUT);
        in_parallel(&self.seeds, begin).into_iter().collect::<Result<()>>().context(
            "the recovery may not be finished; start every named node, and run the same command \
             again unless `status` shows a Raft leader",
        )
    }
}

fn disk_reports(remains: &[Remains]) -> Vec<DiskReport> {
    remains.iter().map(Remains::disk_report).collect()
}
