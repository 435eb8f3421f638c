//! The machines, and the operator who starts them and waits for health.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::WaitReason::CopiesLost;
use braidstream_cluster::{COPIES, Map, MemberState, NodeInfo, Partition, voters};
use braidstream_config::{ClusterId, Config, Member};
use braidstream_control::Error;
use braidstream_replication::NodeId;
use futures_util::future::OptionFuture;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::dice::{choose, percent, pick};
use crate::disk::MemoryDisk;
use crate::history::History;
use crate::network::{MachineId, Network, address_of, machine_at};
use crate::process::Process;
use crate::tally::{self, Event};
use crate::workload;

/// How long a cluster without faults may take to become healthy.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a cluster has no leader before the operator does what a node asks for.
const OPERATORS_DELAY: Duration = Duration::from_secs(5);
pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Machine {
    pub config: Config,
    pub application: &'static str,
    pub disk: MemoryDisk,
    /// Of the cluster that it belongs to.
    pub history: History,
    pub process: Option<Arc<Process>>,
    /// It is never started again.
    pub is_retired: bool,
}

pub struct World {
    pub network: Network,
    pub machines: Vec<Machine>,
    pub history: History,
    pub founders: Vec<Member>,
    /// The nodes that the operator has asked to remove.
    pub leavers: BTreeSet<NodeId>,
    /// Since the cluster was last healthy, a node has moved or has been the only one.
    pub may_need_word: bool,
    /// Since then, the copies on more than one disk have gone back or been lost.
    pub may_need_force: bool,
    racks: u32,
    blank_config: Config,
}

pub fn member(id: NodeId, machine: MachineId, rack: Option<String>) -> Member {
    let [client, link, control] = ["client", "link", "m"].map(|host| address_of(machine, host));
    Member { id, client, link, control, rack }
}

impl World {
    /// Blank founders, none of them running.
    pub fn new(size: usize) -> Self {
        let racks = pick(&[0, 0, 0, 2, 3]);
        let founders: Vec<_> = (0..size).map(|it| racked(it, racks)).collect();
        let blank_config = Config {
            partitions: pick(&[1, 2]),
            rebuild_delay: Duration::from_secs(pick(&[4, 600, 600])),
            ..Config::new(ClusterId(1), 0, founders.clone())
        };
        let mut world = Self {
            network: Network::new(),
            machines: Vec::new(),
            history: History::default(),
            founders,
            leavers: BTreeSet::new(),
            may_need_word: false,
            may_need_force: false,
            racks,
            blank_config,
        };
        for _ in 0..size {
            world.add_node();
        }
        world
    }

    /// A blank machine for a node with a new id.
    pub fn add_node(&mut self) -> MachineId {
        let me = racked(self.machines.len(), self.racks);
        let (node_id, join) = (me.id, Some(me).filter(|me| !self.founders.contains(me)));
        self.add(Machine {
            config: Config { node_id, join, ..self.blank_config.clone() },
            application: "seats",
            disk: MemoryDisk::default(),
            history: self.history.clone(),
            process: None,
            is_retired: false,
        })
    }

    /// Another machine for the same node, at a new address, with a copy of the disk. Its config
    /// has the founders' present addresses.
    pub fn twin_of(&self, original: MachineId) -> Machine {
        let mut twin = self.machines[original].clone();
        let me = member(twin.config.node_id, self.machines.len(), twin.config.me().rack.clone());
        let map = twin.history.newest();
        for founder in &mut twin.config.members {
            if let Some(moved) = map.member(founder.id) {
                *founder = member(
                    founder.id,
                    machine_at(&moved.info.control_address),
                    founder.rack.take(),
                );
            }
        }
        let mut entries = twin.config.join.iter_mut().chain(&mut twin.config.members);
        *entries.find(|it| it.id == me.id).expect("a config lists its node") = me.clone();
        Machine { disk: twin.disk.copy(), process: None, ..twin }
    }

    pub fn add(&mut self, machine: Machine) -> MachineId {
        machine.history.allow(self.machines.len());
        self.machines.push(machine);
        self.machines.len() - 1
    }

    /// The machines that are not retired, of every cluster.
    pub fn in_use(&self) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|&it| !self.machines[it].is_retired).collect()
    }

    pub fn of_cluster(&self, history: &History) -> Vec<MachineId> {
        self.in_use().into_iter().filter(|&it| self.machines[it].history.is(history)).collect()
    }

    pub fn process(&self, machine: MachineId) -> Option<&Arc<Process>> {
        self.machines[machine].process.as_ref().filter(|process| process.is_running())
    }

    /// A machine that takes itself for the Raft leader.
    pub fn leader(&self) -> Option<MachineId> {
        let processes = self.in_use().into_iter().filter_map(|it| self.process(it));
        let leads = |it: &&Arc<Process>| {
            it.control().is_some_and(|control| control.raft_status().leader == Some(it.node))
        };
        choose(processes.filter(leads)).map(|it| it.machine)
    }

    pub fn start(&mut self, id: MachineId) {
        self.note_exit(id);
        if self.process(id).is_some() || self.machines[id].is_retired {
            return;
        }
        let Machine { config, application, disk, history, .. } = self.machines[id].clone();
        tracing::info!(machine = id, node = config.node_id, "starts");
        let process = Process::new(id, config.node_id, self.network.clone(), disk);
        process.run(workload::run(process.clone(), config, application, history));
        self.machines[id].process = Some(process);
    }

    pub fn kill(&mut self, machine: MachineId) {
        self.note_exit(machine);
        self.machines[machine].process.take().inspect(|process| process.kill());
    }

    pub fn retire(&mut self, machine: MachineId) {
        tracing::info!(machine, "is retired");
        self.kill(machine);
        self.machines[machine].is_retired = true;
    }

    /// Checks that a process which stopped by itself had a reason.
    fn note_exit(&mut self, id: MachineId) {
        let Some(process) = self.machines[id].process.take_if(|it| !it.is_running()) else {
            return;
        };
        let Some(failure) = process.failure.get() else { return };
        let machines_of_node = self.machines.iter().filter(|it| it.config.node_id == process.node);
        let event = match failure {
            Error::Stopped => return,
            Error::Superseded if machines_of_node.count() > 1 => {
                return tally::count(Event::StoppedAsSuperseded);
            }
            Error::Removed if self.leavers.contains(&process.node) => Event::StoppedAsRemoved,
            Error::GivenUp(_) if self.leavers.contains(&process.node) => Event::StoppedAsGivenUp,
            _ => panic!("machine {id} stopped: {failure}"),
        };
        tally::count(event);
        self.machines[id].is_retired = true;
    }

    /// Has a machine's process do something. The result is `None` if it dies first.
    pub fn on<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        machine: MachineId,
        task: impl FnOnce(Arc<Process>, History) -> F,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        if let Some(process) = self.process(machine) {
            let task = task(process.clone(), self.machines[machine].history.clone());
            process.run(async { drop(sender.send(task.await)) });
        }
        result
    }

    /// Liveness: with no faults left, the cluster must become healthy, and commit.
    pub async fn settle(&mut self, history: &History) {
        let give_up = Instant::now() + PATIENCE;
        let mut led_at = Instant::now();
        loop {
            self.of_cluster(history).into_iter().for_each(|it| self.start(it));
            sleep(CHECK_INTERVAL).await;
            self.choose_among_twins(history);
            self.list_members_for_lost_nodes(history);
            let asked = choose(self.of_cluster(history)).expect("a cluster has a machine");
            if !history.newest().is_bootstrapped() {
                self.on(asked, workload::found).await.ok();
            }
            if self.of_cluster(history).into_iter().any(|it| self.follows_leader(it)) {
                led_at = Instant::now();
            } else if self.may_need_word && led_at.elapsed() > OPERATORS_DELAY {
                self.give_word(history).await;
                led_at = Instant::now();
            }
            // A request that was held up may commit just before this one.
            let commits = self.problem(history).is_none()
                && self.on(asked, workload::commit).await == Ok(true);
            let idle = (!commits).then(|| "nothing commits".into());
            let unwell = self.tend_partitions(asked, history).await;
            let Some(problem) = self.problem(history).or(idle).or(unwell) else { break };
            assert!(Instant::now() < give_up, "not healthy: {problem}; {}", self.states(history));
        }
        tracing::info!("the cluster is healthy");
        self.may_need_force &= has_given_up(&history.newest());
        let mut processes = self.of_cluster(history).into_iter().filter_map(|it| self.process(it));
        self.may_need_word = processes.any(|it| {
            it.control().is_some_and(|control| control.raft_status().voters == [it.node])
        });
        for machine in self.of_cluster(history) {
            if history.newest().was_removed(self.machines[machine].config.node_id) {
                self.retire(machine);
            }
        }
    }

    /// Forces the elections that may wait for that, and returns what is still wrong.
    async fn tend_partitions(&mut self, asked: MachineId, history: &History) -> Option<String> {
        let ask = self
            .follows_leader(asked)
            .then(|| self.on(asked, async |it, _| it.control()?.health().await.ok()));
        let Some(Ok(Some(health))) = OptionFuture::from(ask).await else {
            return Some("no leader answers".into());
        };
        if self.may_need_force && health.waiting.iter().any(|it| it.reason == CopiesLost) {
            tally::count(Event::ElectionHeldBack);
            self.on(asked, workload::force).await.ok();
        }
        // The lost copies never return, and the story decides whether to force without them.
        (!health.healthy && !has_given_up(&history.newest())).then(|| format!("{health:?}"))
    }

    pub fn follows_leader(&self, machine: MachineId) -> bool {
        let control = self.process(machine).and_then(|it| it.control());
        control.is_some_and(|it| it.raft_status().leader.is_some())
    }

    /// Runs the takeover that a node asks for, if it leaves nobody out and no node runs twice.
    async fn give_word(&self, history: &History) {
        let asks = |&it: &MachineId| {
            let reason = self.process(it).and_then(|it| it.control()?.waiting_reason());
            reason.is_some_and(|reason| reason.contains("force-election"))
        };
        let asker = self.of_cluster(history).into_iter().find(asks);
        let Some(asker) = asker.filter(|_| !self.has_twins(history)) else { return };
        let nodes = Vec::from_iter(
            self.of_cluster(history).into_iter().map(|it| self.machines[it].config.node_id),
        );
        let take_over = async move |process: Arc<Process>, history: History| {
            let (plan, map) = (process.control()?.take_over(None).await.ok()?, history.newest());
            let is_wanted = |id: &&NodeId| map.member(**id).is_some() && !map.was_given_up(**id);
            let leaves_nobody_out =
                nodes.iter().filter(is_wanted).all(|id| plan.survivors.contains(id));
            process.control()?.take_over(Some(leaves_nobody_out.then_some(plan)?)).await.ok()
        };
        if let Ok(Some(_)) = self.on(asker, take_over).await {
            tally::count(Event::OperatorsWord);
        }
    }

    /// A member that has both moved and forgotten knows only the founders, and nobody knows where it
    /// is. If no other founder is left, the operator adds the present nodes to its config.
    fn list_members_for_lost_nodes(&mut self, history: &History) {
        let map = history.newest();
        for machine in self.of_cluster(history) {
            let is_blank = self.process(machine).is_some_and(|it| {
                let reason = || it.control()?.waiting_reason();
                it.started_at.elapsed() > OPERATORS_DELAY
                    && reason().is_some_and(|reason| reason.starts_with("is blank"))
            });
            let config = &mut self.machines[machine].config;
            let (node, me) = (config.node_id, map.member(config.node_id));
            let has_moved = me.is_some_and(|it| machine_at(&it.info.control_address) != machine);
            let others = map.members().map(|it| &it.info);
            let others =
                Vec::from_iter(others.filter(|it| it.id != node && !map.was_given_up(it.id)));
            let is_listed = |id| config.members.iter().any(|founder| founder.id == id);
            if is_blank && has_moved && !others.iter().any(|it| is_listed(it.id)) {
                tracing::info!(machine, "is given the present nodes");
                let entry =
                    |it: &NodeInfo| member(it.id, machine_at(&it.control_address), it.rack.clone());
                config.members.extend(others.into_iter().map(entry));
                self.kill(machine);
            }
        }
    }

    fn has_twins(&self, history: &History) -> bool {
        let machines = self.of_cluster(history);
        let nodes = machines.iter().map(|&it| self.machines[it].config.node_id);
        BTreeSet::from_iter(nodes).len() < machines.len()
    }

    /// Of two processes of one node, the operator stops one that waits. If both have registered, the
    /// older must stop by itself.
    fn choose_among_twins(&mut self, history: &History) {
        let mut by_node = BTreeMap::new();
        for machine in self.of_cluster(history) {
            let Some(original) = by_node.insert(self.machines[machine].config.node_id, machine)
            else {
                continue;
            };
            let waits = |&it: &MachineId| self.process(it).is_none_or(|it| it.map().is_none());
            if let Some(loser) = choose([original, machine].into_iter().filter(waits))
                && percent(20)
            {
                tally::count(if loser == machine {
                    Event::TwinRefused
                } else {
                    Event::TwinTookName
                });
                self.retire(loser);
            }
        }
    }

    fn problem(&self, history: &History) -> Option<String> {
        let map = history.newest();
        if !map.is_bootstrapped() {
            return Some("nobody has a map".into());
        }
        if self.has_twins(history) {
            return Some("a node has two processes".into());
        }
        // `status` is not healthy then, so no disk may forget yet.
        let wanted = COPIES.min(map.members().filter(|it| it.is_staying()).count());
        let is_short =
            |it: &Partition| it.active().is_some() && it.assignment.copies.len() < wanted;
        if map.partitions().any(|(_, it)| is_short(it)) {
            return Some("a partition lacks a copy".into());
        }
        let mut members = map.members().map(|member| member.info.id);
        members.find_map(|id| Some(format!("node {id} {}", self.problem_of(id, &map, history)?)))
    }

    fn problem_of(&self, node: NodeId, map: &Map, history: &History) -> Option<&'static str> {
        if map.was_given_up(node) {
            return None;
        }
        let processes = self.of_cluster(history).into_iter().filter_map(|it| self.process(it));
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

    fn states(&self, history: &History) -> String {
        let state = |machine| {
            let control = self.process(machine)?.control()?;
            let (status, reason) = (control.raft_status(), control.waiting_reason());
            let reason = reason.unwrap_or(format!("follows {:?}", status.leader));
            Some(format!("machine {machine}, of voters {:?}, {reason}", status.voters))
        };
        Vec::from_iter(self.of_cluster(history).into_iter().filter_map(state)).join("; ")
    }
}

fn has_given_up(map: &Map) -> bool {
    map.members().any(|member| map.was_given_up(member.info.id))
}

fn racked(machine: MachineId, racks: u32) -> Member {
    let id = machine as NodeId;
    member(id, machine, id.checked_rem(racks).map(|rack| rack.to_string()))
}
