//! Liveness: with no faults left, an operator who follows the manual gets a healthy cluster.

use std::time::Duration;

use braidstream_cluster::WaitReason::CopiesLost;
use braidstream_cluster::{Map, MemberState, Partition, Waiting, voters};
use braidstream_control::{Intent, Standing, node_info};
use braidstream_replication::NodeId;
use futures_util::future::OptionFuture;
use tokio::time::{Instant, sleep};

use crate::dice::{choose, percent};
use crate::disk::MemoryDisk;
use crate::history::Site;
use crate::network::{MachineId, machine_at};
use crate::recover::recover;
use crate::tally::{self, Event};
use crate::workload;
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};

/// How long a cluster has no leader before the operator does what a node asks for.
const OPERATORS_DELAY: Duration = Duration::from_secs(5);

impl World {
    /// Returns once the site is healthy, and commits.
    pub async fn settle(&mut self, site: Site) {
        let deadline = Instant::now() + TIME_LIMIT;
        let mut led_at = Instant::now();
        loop {
            self.start_all(&self.at(site));
            sleep(CHECK_INTERVAL).await;
            self.choose_between_twins(site);
            self.empty_foreign_folders(site);
            let asked = choose(self.at(site)).expect("a site has a machine");
            if self.history.lineage(site).is_none() {
                self.on(asked, workload::found).await.ok();
            }
            if self.at(site).into_iter().any(|it| self.follows_leader(it)) {
                led_at = Instant::now();
                self.record_new_addresses(site, asked).await;
            } else if self.may_need_recovery && led_at.elapsed() > OPERATORS_DELAY {
                self.recover_if_asked(site).await;
                led_at = Instant::now();
            }
            // A request that was held up may commit just before this one.
            let commits =
                self.problem(site).is_none() && self.on(asked, workload::commit).await == Ok(true);
            let idle = (!commits).then(|| "nothing commits".into());
            let unwell = self.tend_partitions(site, asked).await;
            let Some(problem) = self.problem(site).or(idle).or(unwell) else { break };
            assert!(Instant::now() < deadline, "not healthy: {problem}; {}", self.states(site));
        }
        tracing::info!(?site, "is healthy");
        let map = self.history.newest(site);
        self.may_need_force = false;
        let mut processes = self.at(site).into_iter().filter_map(|it| self.process(it));
        self.may_need_recovery = processes.any(|it| {
            it.control().is_some_and(|control| control.raft_status().voters == [it.node])
        });
        for machine in self.at(site) {
            if map.was_removed(self.node(machine)) {
                self.retire(machine);
            }
        }
    }

    /// Forces the elections that may wait for that, and returns what is still wrong.
    async fn tend_partitions(&mut self, site: Site, asked: MachineId) -> Option<String> {
        let ask = self
            .follows_leader(asked)
            .then(|| self.on(asked, async |it| it.control()?.health().await.ok()));
        let Some(Ok(Some(health))) = OptionFuture::from(ask).await else {
            return Some("no leader answers".into());
        };
        let map = self.history.newest(site);
        let needs_force = |it: &Waiting| {
            it.reason == CopiesLost || it.nodes.iter().any(|&node| map.was_given_up(node))
        };
        if (self.may_need_force || has_given_up(&map)) && health.waiting.iter().any(needs_force) {
            tally::count(Event::ElectionHeldBack);
            self.on(asked, workload::force).await.ok();
        }
        // `status` is never healthy while a given-up node is a member, but every partition must serve.
        let is_well = if has_given_up(&map) { health.waiting.is_empty() } else { health.healthy };
        (!is_well).then(|| format!("{health:?}"))
    }

    /// Runs the `recover --replace` that a node asks for, with every member.
    async fn recover_if_asked(&mut self, site: Site) {
        let asks = |it: MachineId| {
            let reason = self.process(it).and_then(|it| it.control()?.waiting_reason());
            // A blank node at a new address may know no peer that could tell it so.
            let has_moved = self.recorded_machine(site, self.node(it)).is_some_and(|at| at != it);
            reason.is_some_and(|reason| {
                // A node that is put back at an address which its cluster has left may be an old
                // snapshot, so it advises no recovery. The manual does, since its voter is gone.
                let is_put_back = reason.contains("If the cluster has left this address");
                reason.contains("recover --replace")
                    || has_moved && (is_put_back || !reason.contains("braidstream move"))
            })
        };
        if self.at(site).into_iter().any(asks) && self.twins(site).is_none() {
            tally::count(Event::RecoveryAskedFor);
            let intent = Intent::Replace(self.history.lineage(site).into_iter().collect());
            recover(self, site, &self.members(site), intent).await;
        }
    }

    /// Runs `move` for each node whose only machine is not the one in the map.
    async fn record_new_addresses(&mut self, site: Site, asked: MachineId) {
        if self.twins(site).is_some() || !self.follows_leader(asked) {
            return;
        }
        for machine in self.members(site) {
            if self.recorded_machine(site, self.node(machine)).is_some_and(|it| it != machine) {
                self.movers.insert(self.node(machine));
                self.history.order_address(site, machine);
                let info = node_info(self.machines[machine].config.me());
                self.on(asked, |it| workload::move_node(it, info)).await.ok();
            }
        }
    }

    /// A folder that missed a recovery, or is from before one, must be emptied. If its lineage was
    /// replaced, the operator learns that from the node, which must be fenced.
    fn empty_foreign_folders(&mut self, site: Site) {
        let Some(current) = self.history.lineage(site) else { return };
        for machine in self.at(site) {
            let is_foreign = match self.standing(machine) {
                Some(Standing::Fenced { lineage, .. }) => lineage.id != current,
                Some(Standing::Prepared { next }) => next != current,
                Some(Standing::Member(lineage)) if lineage.id != current => {
                    !self.history.has_replaced(site, lineage.id)
                        || !self.members(site).contains(&machine)
                }
                _ => false,
            };
            if self.history.newest(site).was_given_up(self.node(machine)) {
                self.retire(machine);
            } else if is_foreign && percent(20) {
                tracing::info!(machine, "is emptied");
                tally::count(Event::FolderEmptied);
                self.kill(machine);
                self.machines[machine].disk = MemoryDisk::default();
            }
        }
    }

    fn recorded_machine(&self, site: Site, node: NodeId) -> Option<MachineId> {
        Some(machine_at(&self.history.newest(site).member(node)?.info.control_address))
    }

    /// Two machines of one node, the older first.
    fn twins(&self, site: Site) -> Option<[MachineId; 2]> {
        let machines = self.at(site);
        let mut pairs = machines.iter().flat_map(|&a| machines.iter().map(move |&b| [a, b]));
        pairs.find(|&[a, b]| a < b && self.node(a) == self.node(b))
    }

    /// Of two processes of one node, the operator stops the one that the map does not record, or
    /// moves the node back. A process that served before its node was moved must stop by itself.
    fn choose_between_twins(&mut self, site: Site) {
        let Some([original, twin]) = self.twins(site).filter(|_| percent(20)) else { return };
        if self.recorded_machine(site, self.node(twin)) != Some(twin) {
            tally::count(Event::TwinRefused);
            self.retire(twin);
        } else if self.process(original).is_none_or(|it| it.map().is_none()) {
            tally::count(Event::TwinTookName);
            let moves_back = percent(25);
            self.may_need_recovery |= moves_back;
            self.retire(if moves_back { twin } else { original });
        }
    }

    fn problem(&self, site: Site) -> Option<String> {
        let map = self.history.newest(site);
        if !map.is_bootstrapped() {
            return Some("nobody has a map".into());
        }
        if self.twins(site).is_some() {
            return Some("a node has two processes".into());
        }
        // `status` is not healthy then, so no disk may forget yet.
        let wanted = map.policy().copies.min(map.members().filter(|it| it.is_staying()).count());
        let is_short =
            |it: &Partition| it.active().is_some() && it.assignment.copies.len() < wanted;
        if map.partitions().any(|(_, it)| is_short(it)) {
            return Some("a partition lacks a copy".into());
        }
        let mut members = map.members().map(|member| member.info.id);
        members.find_map(|id| Some(format!("node {id} {}", self.problem_of(id, &map, site)?)))
    }

    fn problem_of(&self, node: NodeId, map: &Map, site: Site) -> Option<&'static str> {
        if map.was_given_up(node) {
            return None;
        }
        let processes = self.at(site).into_iter().filter_map(|it| self.process(it));
        let process = processes.filter(|it| it.node == node).find(|it| it.map().is_some());
        let Some(control) = process.and_then(|it| it.control()) else {
            return Some("has not registered");
        };
        let (status, member) = (control.raft_status(), map.member(node)?);
        let current = status.voters.into_iter().collect();
        let problems = [
            (control.maps().borrow().version() != map.version(), "has an old map"),
            (member.state != MemberState::Up, "is not up"),
            (member.removing, "is still being removed"),
            (status.leader.is_none(), "knows no leader"),
            (voters(map, &current) != current, "knows the wrong voters"),
        ];
        problems.into_iter().find_map(|(holds, problem)| holds.then_some(problem))
    }
}

fn has_given_up(map: &Map) -> bool {
    map.members().any(|member| map.was_given_up(member.info.id))
}
