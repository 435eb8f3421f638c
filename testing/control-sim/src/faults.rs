//! A storm: faults and an operator's requests, at random, and then the end of them all.

use std::time::Duration;

use braidstream_cluster::Rebalance;
use braidstream_control::node_info;
use braidstream_replication::NodeId;
use strum::IntoEnumIterator;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::dice::{choose, percent, pick, spread, up_to};
use crate::disk::MemoryDisk;
use crate::history::Site;
use crate::network::MachineId;
use crate::tally::{self, Event};
use crate::workload;
use crate::world::{Machine, World};

const MAX_MACHINES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Fault {
    Kill,
    KillAfterWrite,
    KillAll,
    /// Nothing tells its peers.
    PowerLoss,
    CleanStop,
    Pause,
    CutOneWay,
    CutPair,
    Isolate,
    /// Ends all cuts, and divides the machines in two.
    Split,
    /// Ends all cuts, and cuts pairs at random.
    Scramble,
    Reset,
    LatePackets,
    SlowDisk,
    BlankDisk,
    OldDisk,
    /// The copies on most disks go back, which is more than may fail.
    OldCopies,
    /// A second process of a node, at another address. An operator may move the node there.
    Twin,
    /// The same, while the first is cut off for so long that it may lose its name.
    TwinOfCutOff,
    TwinOfPaused,
    /// Another application runs at a node's address for a while.
    Stranger,
    /// A second process on another machine, whose config still has the first one's address.
    Clone,
    /// A node starts at a new address, and the operator runs `move` only after the storm.
    NewAddress,
    /// The same, with `move` at once.
    Move,
    AddNode,
    RemoveNode,
    CancelMoves,
    Found,
    /// So many entries that the logs are compacted.
    Burst,
}

/// Every storm has one of these, beside other faults.
pub const THEMES: &[&[Fault]] = {
    use Fault::*;
    &[
        &[Kill, KillAfterWrite, Isolate],
        &[Split, Split, Pause, BlankDisk, OldDisk],
        &[Scramble, Scramble, Scramble, OldDisk],
        &[CutOneWay, CutPair, Kill, PowerLoss, OldCopies],
        &[AddNode, RemoveNode, Split, Kill, OldDisk],
        &[Twin, TwinOfCutOff, TwinOfPaused, Split, Kill],
        &[Move, Clone, Isolate, KillAfterWrite, OldDisk],
    ]
};

#[derive(Clone, Copy)]
enum Repair {
    Start(MachineId),
    Resume(MachineId),
    Mend(MachineId, MachineId),
    Quicken(MachineId),
    Retire(MachineId),
    EndStranger(MachineId),
}

pub struct Storm<'a> {
    world: &'a mut World,
    site: Site,
    repairs: Vec<(Instant, Repair)>,
    /// The commands that keep trying until the storm ends.
    commands: JoinSet<()>,
    lasts_until: Instant,
    /// One disk at a time may forget, and a move to a twin counts as that.
    may_forget: bool,
    /// Whether a restart in this storm loses the boot record.
    reboots: bool,
    /// The nodes that have got a second machine or a stranger in this storm.
    doubled: Vec<NodeId>,
}

impl<'a> Storm<'a> {
    pub fn new(world: &'a mut World, site: Site) -> Self {
        let is_alone =
            world.history.newest(site).counted().count() == 1 || world.members(site).len() == 1;
        Self {
            // A sole member's disk is the only one.
            may_forget: world.founders.len() > 1 && !is_alone,
            reboots: percent(50),
            doubled: Vec::new(),
            commands: JoinSet::new(),
            site,
            lasts_until: Instant::now(),
            world,
            repairs: Vec::new(),
        }
    }

    /// Each storm has only some kinds of fault, so that each kind meets few others often.
    pub async fn rage(mut self, always: &[Fault]) {
        let share = pick(&[0, 10, 25]);
        let mut kinds: Vec<_> = Fault::iter().filter(|_| percent(share)).collect();
        kinds.extend(always);
        let gaps = pick(&[&[5, 50][..], &[5, 50, 500], &[50, 500, 1500]]);
        for _ in 0..rand::random_range(1..=16) {
            self.strike(pick(&kinds));
            self.pass(spread(gaps)).await;
            if let Some(machine) = self.victim().filter(|_| percent(60)) {
                self.world.on(machine, workload::commit);
                self.pass(spread(&[2, 20, 100])).await;
            }
        }
        if percent(50) {
            self.pass(spread(&[1000, 4000])).await;
        }
        self.pass(self.lasts_until - Instant::now()).await;
        std::mem::take(&mut self.repairs).into_iter().for_each(|(_, repair)| self.repair(repair));
    }

    async fn pass(&mut self, time: Duration) {
        let end = Instant::now() + time;
        self.repairs.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        while let Some((at, repair)) = self.repairs.pop_if(|(at, _)| *at <= end) {
            sleep_until(at).await;
            self.repair(repair);
        }
        sleep_until(end).await;
    }

    fn victim(&self) -> Option<MachineId> {
        self.world.leader().filter(|_| percent(35)).or_else(|| choose(self.world.in_use()))
    }

    fn strike(&mut self, fault: Fault) {
        let (Some(victim), Some(other)) = (self.victim(), self.victim()) else { return };
        if !self.allows(fault, victim, other) {
            return;
        }
        tracing::info!(?fault, victim, other, "strikes");
        tally::count(fault);
        let (all, process) = (self.world.in_use(), self.world.process(victim).cloned());
        let end = Instant::now() + spread(&[50, 500, 2000, 6000]);
        match fault {
            Fault::Kill => self.restart(victim),
            Fault::KillAll => all.into_iter().for_each(|it| self.restart(it)),
            Fault::KillAfterWrite => {
                process.inspect(|it| it.kill_after_write());
                self.repairs.push((end, Repair::Start(victim)));
            }
            Fault::PowerLoss => {
                self.cut_apart(&[victim], &all, end);
                self.world.reboot(victim);
                self.repairs.push((end, Repair::Start(victim)));
            }
            Fault::CleanStop => {
                self.world.on(victim, async |it| {
                    if let Some(control) = it.control() {
                        control.stop().await;
                        it.kill();
                    }
                });
                self.repairs.push((end, Repair::Start(victim)));
            }
            Fault::Pause => {
                process.inspect(|it| it.pause());
                self.repairs.push((end, Repair::Resume(victim)));
            }
            Fault::CutOneWay => match rand::random_range(0..3) {
                0 => self.cut(&[victim], &[other], end),
                1 => self.cut(&[victim], &all, end),
                _ => self.cut(&all, &[victim], end),
            },
            Fault::CutPair => self.cut_apart(&[victim], &[other], end),
            Fault::Isolate => self.cut_apart(&[victim], &all, end),
            Fault::Split => {
                self.mend_all();
                let (side, rest): (Vec<_>, Vec<_>) = all.iter().partition(|_| percent(50));
                self.cut_apart(&side, &rest, end);
            }
            Fault::Scramble => {
                self.mend_all();
                for (index, &machine) in all.iter().enumerate() {
                    let rest: Vec<_> =
                        all[..index].iter().copied().filter(|_| percent(40)).collect();
                    self.cut_apart(&[machine], &rest, end);
                }
            }
            Fault::Reset => self.world.network.reset(victim, other),
            Fault::LatePackets => {
                self.world.network.set_delay(victim, Some(pick(&[50, 400])));
                self.repairs.push((end, Repair::Quicken(victim)));
            }
            Fault::SlowDisk => {
                process.inspect(|it| it.set_slow_syncs(Some(pick(&[100, 1500]))));
                self.repairs.push((end, Repair::Quicken(victim)));
            }
            Fault::BlankDisk | Fault::OldDisk => {
                self.may_forget = false;
                self.restart(victim);
                let disk = &mut self.world.machines[victim].disk;
                *disk =
                    if fault == Fault::OldDisk { disk.old_copy() } else { MemoryDisk::default() };
            }
            Fault::OldCopies => {
                self.world.may_need_force = true;
                for machine in self.world.at(self.site).into_iter().filter(|_| percent(90)) {
                    self.restart(machine);
                    self.world.machines[machine].disk.take_copies_back();
                }
            }
            Fault::Twin | Fault::TwinOfCutOff | Fault::TwinOfPaused => {
                let twin = self.world.twin_of(victim);
                let twin = self.launch(Machine { disk: forgetful(&twin.disk), ..twin });
                if self.may_forget && percent(60) {
                    self.may_forget = false;
                    self.order_move(twin, other);
                }
                if fault != Fault::Twin {
                    self.lasts_until = Instant::now() + Duration::from_secs(4) + up_to(6000);
                }
                if fault == Fault::TwinOfCutOff {
                    let rest: Vec<_> = all.into_iter().filter(|_| percent(85)).collect();
                    self.cut_apart(&[victim], &rest, self.lasts_until);
                } else if fault == Fault::TwinOfPaused {
                    process.inspect(|it| it.pause());
                    self.repairs.push((self.lasts_until, Repair::Resume(victim)));
                }
            }
            Fault::Stranger => {
                self.doubled.push(self.world.node(victim));
                self.switch_application(victim, true);
                self.repairs.push((end, Repair::EndStranger(victim)));
            }
            Fault::Clone => {
                let original = self.world.machines[victim].clone();
                let (disk, site) = (forgetful(&original.disk), Site::Outside);
                let clone = self.launch(Machine {
                    disk,
                    boot_record: Default::default(),
                    site,
                    process: None,
                    ..original
                });
                self.repairs.push((end, Repair::Retire(clone)));
                if percent(50) {
                    self.restart(victim);
                }
            }
            Fault::NewAddress | Fault::Move => {
                self.world.may_need_recovery = true;
                let moved = self.world.twin_of(victim);
                self.world.retire(victim);
                let moved = self.launch(moved);
                if fault == Fault::Move {
                    self.order_move(moved, other);
                }
            }
            Fault::AddNode | Fault::RemoveNode => self.change_members(fault, victim, other),
            Fault::CancelMoves => {
                self.world.on(victim, async |it| it.control()?.cancel_moves().await.ok());
            }
            Fault::Found => drop(self.world.on(victim, workload::found)),
            Fault::Burst => drop(self.world.on(victim, workload::burst)),
        }
    }

    /// Keeps to what docs/guarantees.md lets fail.
    fn allows(&self, fault: Fault, victim: MachineId, other: MachineId) -> bool {
        use Fault::*;
        let world = &self.world;
        let are_ours = [victim, other].iter().all(|&it| world.machines[it].site == self.site);
        let exists = are_ours && world.history.lineage(self.site).is_some();
        let has_room = world.at(self.site).len() + world.at(Site::Outside).len() < MAX_MACHINES;
        let strangers = world.machines.iter().filter(|it| it.runs_stranger).count();
        match fault {
            BlankDisk | OldDisk => self.may_forget && are_ours,
            // With every founder's address, another application may found a cluster of its own.
            Stranger if strangers > 0 && strangers + 1 == world.founders.len() => false,
            Twin | TwinOfCutOff | TwinOfPaused | Stranger | Clone | NewAddress | Move => {
                // A sole founder has no peer that could call its address back.
                let is_noticed = fault != Clone || world.founders.len() > 1;
                exists && has_room && is_noticed && !self.doubled.contains(&world.node(victim))
            }
            AddNode => exists && world.founders.len() > 1 && has_room,
            RemoveNode | CancelMoves => exists,
            OldCopies => exists && percent(30),
            Burst => exists && percent(10),
            // A sole founder's blank twin is just a new cluster of one.
            Found => are_ours && (world.founders.len() > 1 || self.doubled.is_empty()),
            _ => true,
        }
    }

    /// Like the real command, this tries again while the node still runs or has its vote.
    fn order_move(&mut self, to: MachineId, asked: MachineId) {
        let Some(asked) = self.world.process(asked).cloned() else { return };
        let info = node_info(self.world.machines[to].config.me());
        self.world.movers.insert(info.id);
        self.world.history.order_address(self.site, to);
        self.commands.spawn(async move {
            while !workload::move_node(asked.clone(), info.clone()).await && asked.is_running() {
                sleep(up_to(400)).await;
            }
        });
    }

    fn change_members(&mut self, fault: Fault, victim: MachineId, asked: MachineId) {
        let (mut add, mut remove) = (Vec::new(), Vec::new());
        if fault == Fault::AddNode {
            let new = self.world.add_node(self.site);
            self.world.history.order_address(self.site, new);
            self.repairs.push((Instant::now() + spread(&[1, 500]), Repair::Start(new)));
            add.push(node_info(self.world.machines[new].config.me()));
        }
        if fault == Fault::RemoveNode || percent(40) {
            remove.push(self.world.machines[victim].config.node_id);
            self.world.leavers.extend(&remove);
        }
        self.world.on(asked, async move |process| {
            let plan =
                process.control()?.rebalance(Rebalance::EvenOut { add, remove }, false).await;
            plan.ok()?.added.iter().for_each(|_| tally::count(Event::MemberAdded));
            Some(())
        });
    }

    fn launch(&mut self, machine: Machine) -> MachineId {
        self.doubled.push(machine.config.node_id);
        let id = self.world.add(machine);
        self.world.start(id);
        id
    }

    fn switch_application(&mut self, machine: MachineId, runs_stranger: bool) {
        self.world.kill(machine);
        self.world.machines[machine].runs_stranger = runs_stranger;
        self.world.start(machine);
    }

    fn restart(&mut self, machine: MachineId) {
        if self.reboots {
            self.world.reboot(machine);
        } else {
            self.world.kill(machine);
        }
        let at = Instant::now() + spread(&[5, 50, 500, 5000]);
        self.repairs.push((at, Repair::Start(machine)));
    }

    fn cut(&mut self, from: &[MachineId], to: &[MachineId], end: Instant) {
        tracing::info!(?from, ?to, lasts = ?(end - Instant::now()), "cut");
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            self.world.network.cut(from, to);
            self.repairs.push((end, Repair::Mend(from, to)));
        }
    }

    fn cut_apart(&mut self, side: &[MachineId], rest: &[MachineId], end: Instant) {
        self.cut(side, rest, end);
        self.cut(rest, side, end);
    }

    fn mend_all(&mut self) {
        let cuts = self.repairs.extract_if(.., |(_, it)| matches!(it, Repair::Mend(..)));
        Vec::from_iter(cuts).into_iter().for_each(|(_, mend)| self.repair(mend));
    }

    fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Start(machine) => self.world.start(machine),
            Repair::Resume(machine) => drop(self.world.process(machine).inspect(|it| it.resume())),
            Repair::Mend(from, to) => self.world.network.mend(from, to),
            Repair::Quicken(machine) => {
                self.world.network.set_delay(machine, None);
                self.world.process(machine).inspect(|it| it.set_slow_syncs(None));
            }
            Repair::EndStranger(machine) => self.switch_application(machine, false),
            Repair::Retire(machine) => self.world.retire(machine),
        }
    }
}

fn forgetful(disk: &MemoryDisk) -> MemoryDisk {
    if percent(30) { MemoryDisk::default() } else { disk.old_copy() }
}
