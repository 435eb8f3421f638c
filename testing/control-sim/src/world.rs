//! The machines, and their processes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use braidstream_config::{ClusterId, Config, Member};
use braidstream_control::host::MemoryRecord;
use braidstream_control::{Error, Standing};
use braidstream_replication::NodeId;
use tokio::sync::oneshot;

use crate::dice::{choose, pick};
use crate::disk::MemoryDisk;
use crate::history::{History, Site};
use crate::network::{MachineId, Network, address_of, machine_at};
use crate::process::Process;
use crate::tally::{self, Event};
use crate::workload;

/// How long anything that must happen may take, once no fault is left.
pub const TIME_LIMIT: Duration = Duration::from_secs(30);
pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Machine {
    pub config: Config,
    /// It runs another application in place of its node, on a blank folder.
    pub runs_stranger: bool,
    pub disk: MemoryDisk,
    pub boot_record: Arc<MemoryRecord>,
    pub site: Site,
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
    /// The nodes that the operator has asked to move.
    pub movers: BTreeSet<NodeId>,
    /// Since the cluster was last healthy, a node has left its address or has been the only voter.
    pub may_need_recovery: bool,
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
    pub fn new(size: usize, copies: usize) -> Self {
        let racks = pick(&[0, 0, 0, 2, 3]);
        let founders: Vec<_> = (0..size).map(|it| racked(it, racks)).collect();
        let blank_config = Config {
            partitions: pick(&[1, 2]),
            copies,
            rebuild_delay: Duration::from_secs(pick(&[4, 600, 600])),
            ..Config::new(ClusterId(1), 0, founders.clone())
        };
        let mut world = Self {
            network: Network::new(),
            machines: Vec::new(),
            history: History::default(),
            founders,
            leavers: BTreeSet::new(),
            movers: BTreeSet::new(),
            may_need_recovery: false,
            may_need_force: false,
            racks,
            blank_config,
        };
        for _ in 0..size {
            world.add_node(Site::Main);
        }
        world.history.order_founding(Site::Main, &world.in_use());
        world
    }

    /// A blank machine for a node with a new id.
    pub fn add_node(&mut self, site: Site) -> MachineId {
        let me = racked(self.machines.len(), self.racks);
        let (node_id, join) = (me.id, Some(me).filter(|me| !self.founders.contains(me)));
        let model =
            choose(self.at(site)).map_or(&self.blank_config, |it| &self.machines[it].config);
        self.add(Machine {
            config: Config { node_id, join, ..model.clone() },
            runs_stranger: false,
            disk: MemoryDisk::default(),
            boot_record: Arc::default(),
            site,
            process: None,
            is_retired: false,
        })
    }

    /// Another machine for the same node, at a new address, with a copy of the disk. Its config
    /// has the founders' present addresses.
    pub fn twin_of(&self, original: MachineId) -> Machine {
        let mut twin = self.machines[original].clone();
        let me = member(twin.config.node_id, self.machines.len(), twin.config.me().rack.clone());
        let map = self.history.newest(twin.site);
        for founder in &mut twin.config.members {
            if let Some(moved) = map.member(founder.id).filter(|_| !map.was_given_up(founder.id)) {
                *founder = member(
                    founder.id,
                    machine_at(&moved.info.control_address),
                    founder.rack.take(),
                );
            }
        }
        let mut entries = twin.config.join.iter_mut().chain(&mut twin.config.members);
        *entries.find(|it| it.id == me.id).expect("a config lists its node") = me.clone();
        Machine { disk: twin.disk.copy(), boot_record: Arc::default(), process: None, ..twin }
    }

    pub fn add(&mut self, machine: Machine) -> MachineId {
        self.machines.push(machine);
        self.machines.len() - 1
    }

    /// The machines that are not retired, of every cluster.
    pub fn in_use(&self) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|&it| !self.machines[it].is_retired).collect()
    }

    pub fn at(&self, site: Site) -> Vec<MachineId> {
        self.in_use().into_iter().filter(|&it| self.machines[it].site == site).collect()
    }

    pub fn node(&self, machine: MachineId) -> NodeId {
        self.machines[machine].config.node_id
    }

    /// The site's machines, without those that wait to be added or were given up.
    pub fn members(&self, site: Site) -> Vec<MachineId> {
        let map = self.history.newest(site);
        if !map.is_bootstrapped() {
            return self.history.survivors(site);
        }
        let is_member = |node| map.member(node).is_some() && !map.was_given_up(node);
        self.at(site).into_iter().filter(|&it| is_member(self.node(it))).collect()
    }

    pub fn standing(&self, machine: MachineId) -> Option<Standing> {
        let process = self.process(machine)?;
        self.history.check_standing(process);
        process.standing()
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
        let Machine { config, runs_stranger, disk, boot_record, site, .. } =
            self.machines[id].clone();
        let (application, disk, site) = match runs_stranger {
            true => ("other", MemoryDisk::default(), Site::Outside),
            false => ("seats", disk, site),
        };
        tracing::info!(machine = id, node = config.node_id, "starts");
        let (history, network) = (self.history.clone(), self.network.clone());
        let process = Process::new(id, config.node_id, site, history, network, disk);
        process.run(workload::run(process.clone(), config, application, boot_record));
        self.machines[id].process = Some(process);
    }

    /// Sets `trust_boot_record` for the processes that start from now on.
    pub fn trust_boot_records(&mut self, is_trusted: bool) {
        let configs = self.machines.iter_mut().map(|it| &mut it.config);
        configs.chain([&mut self.blank_config]).for_each(|it| it.trust_boot_record = is_trusted);
    }

    pub fn start_all(&mut self, machines: &[MachineId]) {
        machines.iter().for_each(|&it| self.start(it));
    }

    pub fn kill(&mut self, machine: MachineId) {
        self.note_exit(machine);
        self.machines[machine].process.take().inspect(|process| process.kill());
    }

    /// Ends its process, and loses its boot record.
    pub fn reboot(&mut self, machine: MachineId) {
        self.kill(machine);
        self.machines[machine].boot_record = Arc::default();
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
        match failure {
            Error::Stopped => {}
            Error::Moved | Error::Superseded if self.movers.contains(&process.node) => {
                tally::count(Event::StoppedAsMoved);
            }
            Error::Removed if self.leavers.contains(&process.node) => {
                tally::count(Event::StoppedAsRemoved);
                self.machines[id].is_retired = true;
            }
            _ => panic!("machine {id} stopped: {failure}"),
        }
    }

    /// Has a machine's process do something. The result is `None` if it dies first.
    pub fn on<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        machine: MachineId,
        task: impl FnOnce(Arc<Process>) -> F,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        if let Some(process) = self.process(machine) {
            let task = task(process.clone());
            process.run(async { drop(sender.send(task.await)) });
        }
        result
    }

    pub fn follows_leader(&self, machine: MachineId) -> bool {
        let control = self.process(machine).and_then(|it| it.control());
        control.is_some_and(|it| it.raft_status().leader.is_some())
    }

    /// Describes the site, for the message of a failure.
    pub fn states(&self, site: Site) -> String {
        let state = |machine| {
            let control = self.process(machine)?.control()?;
            let (status, reason) = (control.raft_status(), control.waiting_reason());
            let reason = reason.unwrap_or(format!("follows {:?}", status.leader));
            Some(format!("machine {machine}, of voters {:?}, {reason}", status.voters))
        };
        Vec::from_iter(self.at(site).into_iter().filter_map(state)).join("; ")
    }
}

fn racked(machine: MachineId, racks: u32) -> Member {
    let id = machine as NodeId;
    member(id, machine, id.checked_rem(racks).map(|rack| rack.to_string()))
}
