//! Everything that goes wrong, and what operators do in the middle of it.

use braidstream_cluster::{Command, MemberState, Rebalance, plan_rebalance};
use braidstream_log::FakeDisk;
use braidstream_node::Input;
use braidstream_replication::{Millis, NodeId, PartitionId};
use strum::{Display, VariantArray};

use crate::control::ControlEvent;
use crate::machine::{ConnectionEvent, Death, ProcessEvent};
use crate::network::End;
use crate::shape::GENTLE_VICTIM;
use crate::table::TableDisk;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    Kill,
    KillAll,
    PowerLoss,
    PowerLossOfTwo,
    PowerLossOfAll,
    /// The power goes in the middle of a write, a checkpoint or a load.
    PowerLossInAStep,
    CleanStop,
    SlowLoad,
    Pause,
    /// One wall clock steps.
    ClockJump,
    /// All of a machine's clocks jump ahead.
    Leap,
    /// A machine stops, with all of its clocks.
    Freeze,
    ClockSetRight,
    /// Most wall clocks step to the same time, one after another.
    MostWallsStep,
    /// NTP moves one machine's clocks gradually.
    Slew,
    MostClocksSlew,
    /// A machine sleeps, and its kernel knows for how long. Its clocks stay right.
    Suspend,
    OneWayCut,
    Isolation,
    /// Cut off from its peers, one way or both, but not from Raft or its clients.
    PeerCut,
    /// Cut off from Raft, but not from its peers or clients.
    ControlCut,
    /// The active is declared dead, and is not told for a while.
    FalseSuspicion,
    /// The same, while it hears most members but not most of its copies.
    StrandedActive,
    /// Half of the members, with a partition's copies, are cut off together.
    HalfCutOff,
    /// A write reaches a bare majority of the copies, and those all die as it commits.
    CommitHoldersDie,
    /// The same, and one of them returns with a disk that lacks the write.
    CommitHolderForgets,
    /// The same with five copies, and two return with older disks, which their boot records show.
    CommitHoldersGoBack,
    Reset,
    LateReconnects,
    StreamViolation,
    SlowDisk,
    HungSyncs,
    LatePackets,
    /// The process runs only for a moment now and then.
    Stutter,
    /// None of a shard's threads runs.
    StuckShard,
    /// One job takes seconds.
    StuckJob,
    /// Each new process exits while it loads.
    CrashLoop,
    TwoDead,
    /// No snapshot fits in the node's memory.
    NoRoom,
    FailedSync,
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    /// One of those three, with no reboot.
    SwappedDisk,
    /// A node goes on on another machine, or comes back to one that it has left.
    OtherMachine,
    LeaderChange,
    LeaderlessSpell,
    Shuffle,
    AddNode,
    RemoveNode,
    CancelMoves,
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Draws a fault, which most likely strikes a node that holds `partition`.
    pub fn inject_fault(&mut self, partition: PartitionId) {
        let fault = self.dice.pick(&self.shape.faults);
        let (node, other) = (self.draw_victim(partition), self.draw_victim(partition));
        trace!(self, "FAULT {fault} at node {node}, and maybe node {other}");
        let duration = self.draw_downtime();
        if self.strike(fault, partition, [node, other], duration).is_some() {
            self.coverage.count_fault(fault);
        }
        let node = self.draw_victim(partition);
        if self.shape.faults.contains(&Fault::OldDisk) && self.dice.percent(30) {
            self.back_up_disk(node);
        }
    }

    /// This is the state that an old disk goes back to.
    pub fn back_up_disk(&mut self, node: NodeId) {
        let machine = &mut self.machines[node as usize];
        machine.backup = (machine.disk.fork(), machine.tables.crashed(&mut self.dice));
        machine.record_of_backup = None;
    }

    fn draw_victim(&mut self, partition: PartitionId) -> NodeId {
        let entry = self.control.map.partition(partition).expect("it is in range");
        match (self.dice.up_to(9), entry.last_active) {
            (0..3, Some(active)) => active,
            (0..9, _) => self.dice.pick(&entry.assignment.holders()),
            _ => self.dice.index(self.machines.len()) as NodeId,
        }
    }

    /// `None` if the fault cannot happen now.
    pub fn strike(
        &mut self,
        fault: Fault,
        partition: PartitionId,
        [node, other]: [NodeId; 2],
        duration: Millis,
    ) -> Option<()> {
        let is_confined = self.shape.is_gentle && fault != Fault::RemoveNode;
        let node = if is_confined { GENTLE_VICTIM } else { node };
        let until = self.now + duration;
        match fault {
            Fault::Kill => self.kill(node, Death::Exit, duration),
            Fault::KillAll => {
                for node in self.node_ids() {
                    let downtime = self.draw_downtime() / 4;
                    self.kill(node, Death::Exit, downtime);
                }
            }
            Fault::PowerLoss => self.kill(node, Death::PowerLoss, duration),
            Fault::PowerLossOfTwo => (node != other).then(|| self.cut_power([node, other]))?,
            Fault::PowerLossOfAll => self.cut_power(self.node_ids()),
            Fault::PowerLossInAStep => {
                let changes_left = self.dice.up_to(15);
                self.machine(node).disk.fail_after(Some(changes_left));
            }
            Fault::CleanStop => {
                let process = self.machine(node).process.as_mut()?;
                process.is_stopping = true;
                process.inputs.push_back(Input::Stop);
                self.wake(node, self.now);
            }
            Fault::SlowLoad => {
                self.machine(node).next_load_is_slow = true;
                self.kill(node, Death::Exit, duration / 10);
            }
            Fault::Pause => self.pause(node, until)?,
            Fault::ClockJump => self.jump_clock(node)?,
            Fault::Leap => self.leap(node)?,
            Fault::Freeze => self.freeze(node, duration)?,
            Fault::ClockSetRight => self.set_a_clock_right()?,
            Fault::MostWallsStep => self.step_most_walls()?,
            Fault::Slew => self.begin_slew(Some(node))?,
            Fault::MostClocksSlew => self.begin_slew(None)?,
            Fault::Suspend => self.stop_machine(node, duration, true)?,
            Fault::OneWayCut => (node != other).then(|| self.cut(node, other, until))?,
            Fault::Isolation => self.isolate(node, until),
            Fault::PeerCut => self.cut_from_peers(node, until),
            Fault::ControlCut => self.machine(node).control_is_cut_until = until,
            Fault::FalseSuspicion => self.suspect_the_active(partition)?,
            Fault::StrandedActive => self.strand_the_active(partition)?,
            Fault::HalfCutOff => self.cut_off_half(partition)?,
            Fault::CommitHoldersDie => self.aim_at_a_commit(partition, 0)?,
            Fault::CommitHolderForgets => self.aim_at_a_commit(partition, 1)?,
            Fault::CommitHoldersGoBack => self.aim_at_a_commit(partition, 2)?,
            Fault::Reset => self.reset_a_connection()?,
            Fault::LateReconnects => self.dial_twice(node.min(other), node.max(other), until)?,
            Fault::StreamViolation => self.network.violations_wanted = 1,
            Fault::SlowDisk => self.machine(node).sickness.slow_disk = until,
            Fault::HungSyncs => self.machine(node).sickness.hung_syncs = until,
            Fault::LatePackets => self.machine(node).sickness.late_packets = until,
            Fault::Stutter => {
                if std::mem::replace(&mut self.machine(node).sickness.stutter, until) <= self.now {
                    self.stutter(node);
                }
            }
            Fault::StuckShard => self.stick_shard(node, partition, until)?,
            Fault::StuckJob => self.machine(node).sickness.stuck_job = (partition, until),
            Fault::CrashLoop => {
                self.machine(node).sickness.crash_loop = until;
                self.kill(node, Death::Exit, 0);
            }
            Fault::TwoDead if node == other => return None,
            Fault::TwoDead => {
                [node, other].into_iter().for_each(|it| self.kill(it, Death::Exit, duration))
            }
            Fault::NoRoom => self.machine(node).sickness.lacks_room = true,
            Fault::FailedSync => self.machine(node).disk.fail_next_sync(),
            Fault::OldDisk | Fault::EmptyDisk | Fault::CorruptDisk => self.forget(node, fault)?,
            Fault::SwappedDisk => self.swap_disk(node)?,
            Fault::OtherMachine => self
                .return_to_old_machine()
                .unwrap_or_else(|| self.change_machine(node, duration / 10)),
            Fault::LeaderChange => self.depose_leader(0),
            Fault::LeaderlessSpell => self.depose_leader(duration),
            Fault::Shuffle => {
                let count = 1 + self.dice.index(self.shape.partitions);
                self.rebalance(&Rebalance::Shuffle(count))?;
            }
            Fault::AddNode => {
                let node = self.node_ids().find(|&node| self.control.map.member(node).is_none())?;
                self.rebalance(&Rebalance::EvenOut {
                    add: vec![self.shape.sites.node_info(node)],
                    remove: vec![],
                })?;
                self.schedule(duration / 10, Event::Start(node));
            }
            Fault::RemoveNode => {
                self.rebalance(&Rebalance::EvenOut { add: vec![], remove: vec![node] })?;
            }
            Fault::CancelMoves => {
                let map = &self.control.map;
                let plan_id = (map.move_counts().remaining() > 0).then(|| map.plan_id())?;
                self.propose(Command::CancelMoves { plan_id });
            }
        }
        Some(())
    }

    fn cut_power(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            let downtime = self.draw_downtime() / 4;
            self.kill(node, Death::PowerLoss, downtime);
        }
    }

    pub fn pause(&mut self, node: NodeId, until: u64) -> Option<()> {
        let machine = self.machine(node);
        machine.process.as_ref()?;
        let until = until.max(machine.clock.frozen_until());
        (machine.paused_until, machine.turn_at) = (until, until);
        self.history.extend_deadlines(node, until, |_| true);
        self.depose_leader_on(node);
        Some(())
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId, until: u64) {
        self.network.cut_until[from as usize][to as usize] = until;
        self.wake(to, self.now);
    }

    fn cut_from_peers(&mut self, node: NodeId, until: u64) {
        let directions = self.dice.pick(&[&[true, false][..], &[true], &[false]]);
        for other in self.node_ids() {
            for &is_outward in directions {
                let (from, to) = if is_outward { (node, other) } else { (other, node) };
                self.cut(from, to, until);
            }
        }
    }

    fn isolate(&mut self, node: NodeId, until: u64) {
        for other in self.node_ids() {
            self.cut(node, other, until);
            self.cut(other, node, until);
        }
        self.machine(node).control_is_cut_until = until;
        self.depose_leader_on(node);
    }

    fn suspect_the_active(&mut self, partition: PartitionId) -> Option<()> {
        let node = self.control.map.partition(partition)?.active()?;
        let until = self.now + 50 + self.dice.spread(&[100, 600]);
        if self.dice.percent(70) {
            self.cut_from_peers(node, until);
        }
        self.declare_dead(node, until)
    }

    /// The node gets no map until `until`, so it does not hear of this.
    pub fn declare_dead(&mut self, node: NodeId, until: Millis) -> Option<()> {
        let revision = self.control.map.member(node)?.revision;
        self.machine(node).control_is_cut_until = until;
        let verdict = Command::SetState { node, revision, state: MemberState::Down };
        let delay = self.dice.up_to(40);
        self.schedule(delay, Event::Control(ControlEvent::Proposal(verdict)));
        Some(())
    }

    /// Each side hears of it in its own time, so that one may be left half open.
    fn reset_a_connection(&mut self) -> Option<()> {
        let index = self.dice.index(self.network.connections.len().max(1));
        let connection = *self.network.connections.keys().nth(index)?;
        for side in 0..2 {
            let delay = self.dice.spread(&[0, 0, 1_000]) / self.shape.pace;
            self.break_pipe(End { connection, side }, delay);
        }
        Some(())
    }

    fn dial_twice(&mut self, dialer: NodeId, peer: NodeId, until: u64) -> Option<()> {
        let id = self.machine(dialer).process.as_ref().filter(|_| dialer != peer)?.id;
        self.network.dials_are_late_until = until;
        for delay in [0, self.dice.up_to(20)] {
            self.schedule(
                delay,
                Event::Process(id, ProcessEvent::Connection(ConnectionEvent::DialAgain(peer))),
            );
        }
        Some(())
    }

    pub fn forget(&mut self, node: NodeId, fault: Fault) -> Option<()> {
        self.forget_after(node, fault, Death::PowerLoss)
    }

    pub fn forget_after(&mut self, node: NodeId, fault: Fault, death: Death) -> Option<()> {
        self.allow_to_forget(&[node])?;
        self.machine(node).keeps_sync_mark = false;
        self.spoil_disk(node, fault, death)
    }

    /// The rules allow for one forgetful disk among a partition's copies at a time (F3), or for a
    /// minority whose nodes notice it (F4).
    pub fn allow_to_forget(&mut self, nodes: &[NodeId]) -> Option<()> {
        let mut changes = Vec::new();
        for id in self.partition_ids() {
            let holders = Vec::from_iter(nodes.iter().copied().filter(|&it| self.holds(it, id)));
            let (earlier, map) = (self.forgetful_copies(id), &self.control.map);
            let is_noticed = |&node: &NodeId| self.machines[node as usize].keeps_sync_mark;
            let are_few = match holders.len() {
                0 => continue,
                1 => true,
                count => {
                    earlier.iter().all(is_noticed) && 2 * count < map.assignment(id)?.copies.len()
                }
            };
            (are_few && earlier.iter().all(|it| holders.contains(it))).then_some(())?;
            changes.push((id, holders));
        }
        for (id, holders) in changes {
            self.ledgers[usize::from(id)].forgetful = holders;
        }
        Some(())
    }

    pub fn spoil_disk(&mut self, node: NodeId, fault: Fault, death: Death) -> Option<()> {
        let (downtime, seed) = (self.draw_downtime() / 4, self.dice.bits());
        self.kill(node, death, downtime);
        for id in self.partition_ids() {
            if self.holds(node, id) {
                self.ledgers[usize::from(id)].spoilt.push(node);
            }
        }
        let machine = &mut self.machines[node as usize];
        (machine.disk_watch.may_have_forgotten, machine.is_disk_spoilt) = (true, true);
        machine.was_disk_ever_spoilt = true;
        match fault {
            Fault::OldDisk => {
                machine.disk = machine.backup.0.fork();
                if self.dice.percent(70) {
                    machine.tables = machine.backup.1.crashed(&mut self.dice);
                }
                machine.disk.power_loss(seed);
            }
            Fault::EmptyDisk => {
                // Durable tables are in a folder of their own, so either may be lost alone.
                let (is_journal_lost, are_tables_lost) = match DURABLE {
                    true => self.dice.pick(&[(true, true), (true, false), (false, true)]),
                    false => (true, true),
                };
                if is_journal_lost {
                    machine.disk = FakeDisk::new();
                }
                if are_tables_lost {
                    machine.tables = TableDisk::new(self.shape.partitions);
                }
            }
            _ => _ = machine.disk.corrupt(seed)?,
        }
        Some(())
    }

    pub fn holds(&self, node: NodeId, partition: PartitionId) -> bool {
        self.control.map.assignment(partition).is_some_and(|entry| entry.is_held_by(node))
    }

    /// The holders whose disks last forgot, unless their copies are proven again.
    fn forgetful_copies(&mut self, partition: PartitionId) -> Vec<NodeId> {
        let is_proven = |node: NodeId| {
            let running = self.machines[node as usize].node();
            running.is_some_and(|it| it.replicator().copy_status(partition).position.proven)
        };
        let mut forgetful = self.ledgers[usize::from(partition)].forgetful.clone();
        forgetful.retain(|&node| !is_proven(node) && self.holds(node, partition));
        self.ledgers[usize::from(partition)].forgetful.clone_from(&forgetful);
        forgetful
    }

    fn rebalance(&mut self, request: &Rebalance) -> Option<()> {
        let plan = plan_rebalance(&self.control.map, request).ok()?;
        self.propose(plan.into());
        Some(())
    }
}
