//! How each command changes the map.

use std::collections::BTreeMap;
use std::sync::Arc;

use braidstream_replication::{
    Appointment, FIRST_OBSERVER_ID, Incarnation, Millis, NodeId, PartitionId,
};

use super::addresses::check_addresses_are_free;
use super::{CHUNK, MAX_PARTITIONS, Map};
use crate::placement::ring_layout;
use crate::{
    Command, CommandError, Member, MemberState, NodeInfo, Partition, PartitionStep, Placement,
    Plan, Policy, Room, Slowness, Step,
};

impl Map {
    /// Applies a committed command. A refused one changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<(), CommandError> {
        match command {
            Command::Bootstrap { members, partitions } => {
                self.found(members, *partitions, |nodes| ring_layout(nodes, *partitions as usize))?
            }
            Command::Found { members, layout } => {
                self.found(members, layout.len() as u32, |_| layout.clone())?
            }
            _ if !self.is_bootstrapped() => return Err(CommandError::NotBootstrapped),
            Command::Register { info, token, replaces } => {
                self.register(info, *token, *replaces)?
            }
            Command::SetState { node, revision, state } => {
                self.set_state(*node, *revision, *state)?
            }
            Command::Forget { node } => self.forget(*node)?,
            Command::Steps(steps) => self.take_steps(steps),
            Command::SetUsers(changes) => self.set_users(changes)?,
            Command::ChangeSite(change) => self.set_site(change)?,
            Command::AdmitGateways => self.has_gateways = true,
            Command::SetSizes(changes) => self.set_sizes(changes)?,
            Command::Rebalance(plan) => self.queue_moves(plan)?,
            Command::Grow(plan) => {
                self.queue_moves(plan)?;
                for info in &plan.added {
                    self.member_mut(info.id)?.is_new = true;
                }
            }
            Command::CancelMoves { plan_id } => self.cancel_moves(*plan_id)?,
            Command::SetSlow { node, incarnation, slow } => {
                self.set_slow(*node, *incarnation, *slow)?
            }
            Command::SetWeight { node, low } => self.member_mut(*node)?.low_weight = *low,
            Command::SetDrained { node, drained } => self.set_drained(*node, *drained)?,
            Command::SetAbsence { node, revision, absence } => {
                self.set_absence(*node, *revision, *absence)?
            }
            Command::RegisterAt { info, token, replaces, other } => {
                self.register_at(info, (*token, *replaces), *other)?
            }
            Command::RaiseClusterVersion(to) => {
                self.cluster_version = self.cluster_version.max(*to);
                self.members.clone().keys().for_each(|&node| self.note_registration(node));
            }
            Command::Move(to) => self.move_member(to)?,
            Command::SetLineage(_) if self.lineage.is_some() => return Err(CommandError::Stale),
            Command::SetLineage(lineage) => self.set_lineage(lineage.clone()),
            Command::LowerClockLag { from, .. } if self.clock_lag() != *from as i64 => {
                return Err(CommandError::Stale);
            }
            Command::LowerClockLag { to, .. } => self.clock_lag = *to as i64,
            Command::RaiseClockLag { to } => self.clock_lag = self.clock_lag().max(*to as i64),
            Command::SetTimeBase { from, .. } if self.time_base() != *from => {
                return Err(CommandError::Stale);
            }
            Command::SetTimeBase { to, .. } => {
                // The leads count from the lag, and a new one has taken them up.
                if to.lag != self.clock_lag {
                    let recorded = Arc::make_mut(&mut self.clock_leads);
                    recorded.leads.clear();
                    recorded.first_leads.clear();
                    recorded.revision += 1;
                }
                (self.clock_lag, self.clock_floor) = (to.lag, to.floor)
            }
            Command::SetClockLeads(to) if to.revision != self.clock_leads.revision + 1 => {
                return Err(CommandError::Stale);
            }
            Command::SetClockLeads(to) => self.clock_leads = Arc::new(to.clone()),
        }
        self.version += 1;
        Ok(())
    }

    fn found(
        &mut self,
        nodes: &[NodeInfo],
        partitions: u32,
        lay_out: impl FnOnce(&[&NodeInfo]) -> Vec<Placement>,
    ) -> Result<(), CommandError> {
        if self.is_bootstrapped() {
            return Err(CommandError::AlreadyBootstrapped);
        }
        if nodes.is_empty() {
            return Err(CommandError::NoMembers);
        }
        if !(1..=MAX_PARTITIONS).contains(&partitions) {
            return Err(CommandError::PartitionCount(partitions));
        }
        self.members = Arc::new(self.members_with(nodes)?);
        let nodes: Vec<&NodeInfo> = self.members().map(|member| &member.info).collect();
        self.chunks = lay_out(&nodes)
            .chunks(CHUNK)
            .map(|chunk| Arc::new(chunk.iter().cloned().map(Partition::new).collect()))
            .collect();
        let copies = self.partitions().map(|(_, it)| it.assignment.copies.len());
        self.policy = Arc::new(Policy::with_copies(copies.fold(crate::COPIES, usize::max)));
        Ok(())
    }

    /// The members there would be with `added`.
    pub(crate) fn members_with(
        &self,
        added: &[NodeInfo],
    ) -> Result<BTreeMap<NodeId, Member>, CommandError> {
        let mut members = self.members_making_way_for(added);
        for info in added {
            if info.id >= FIRST_OBSERVER_ID {
                return Err(CommandError::IdTooLarge(info.id));
            }
            check_addresses_are_free(&members, info)?;
            if members.insert(info.id, Member::new(info.clone())).is_some() {
                return Err(CommandError::IdTaken(info.id));
            }
        }
        Ok(members)
    }

    pub(super) fn register(
        &mut self,
        info: &NodeInfo,
        token: u64,
        replaces: Incarnation,
    ) -> Result<(), CommandError> {
        let member = self.member(info.id).ok_or(CommandError::UnknownNode(info.id))?;
        if !member.info.has_addresses_of(info) {
            return Err(CommandError::WrongAddress(info.id));
        }
        let current = member.incarnation;
        if self.incarnation_of(info.id, token).is_some() {
            return Ok(());
        }
        if current != replaces {
            return Err(CommandError::StaleIncarnation { current });
        }
        if current != 0 {
            // An operator has agreed to go on without this node, and its return loses nothing more.
            if !member.state.is_alive() && self.cluster_version >= 2 {
                self.change_where(
                    |partition| partition.is_being_forced() && partition.depends_on(info.id),
                    |partition| partition.forcing = Some(partition.assignment.epoch + 1),
                );
            }
            self.raise_epochs_of(info.id);
        }
        self.last_incarnation += 1;
        let incarnation = self.last_incarnation;
        let member = self.change_state(info.id, MemberState::Up)?;
        member.incarnation = incarnation;
        member.token = token;
        member.info.rack.clone_from(&info.rack);
        member.slow = None;
        self.note_registration(info.id);
        Ok(())
    }

    fn set_state(
        &mut self,
        node: NodeId,
        revision: u64,
        to: MemberState,
    ) -> Result<(), CommandError> {
        let member = self.member(node).ok_or(CommandError::UnknownNode(node))?;
        if member.revision != revision {
            return Err(CommandError::Stale);
        }
        if member.state.is_alive() && !to.is_alive() {
            self.raise_epochs_of(node);
        }
        self.change_state(node, to).map(drop)
    }

    fn change_state(&mut self, node: NodeId, to: MemberState) -> Result<&mut Member, CommandError> {
        let members = Arc::make_mut(&mut self.members);
        let member = members.get_mut(&node).ok_or(CommandError::UnknownNode(node))?;
        self.share_owed |= member.state == MemberState::Lost && to.is_alive();
        member.state = to;
        member.revision = self.version + 1;
        Ok(member)
    }

    fn set_slow(
        &mut self,
        node: NodeId,
        incarnation: Incarnation,
        slow: Option<Slowness>,
    ) -> Result<(), CommandError> {
        let member = self.member_mut(node)?;
        if member.incarnation != incarnation {
            return Err(CommandError::Stale);
        }
        member.slow = slow;
        Ok(())
    }

    fn set_absence(
        &mut self,
        node: NodeId,
        revision: u64,
        absence: Millis,
    ) -> Result<(), CommandError> {
        if self.member(node).ok_or(CommandError::UnknownNode(node))?.revision != revision {
            return Err(CommandError::Stale);
        }
        let absences = Arc::make_mut(&mut self.absences);
        absences.insert(node, absence);
        absences.retain(|_, absence| *absence > 0);
        Ok(())
    }

    fn set_drained(&mut self, node: NodeId, drained: bool) -> Result<(), CommandError> {
        let is_drained = |&copy: &NodeId| copy == node || self.is_drained(copy);
        let stranded = self.partitions().find(|(_, partition)| {
            let copies = partition.destination().copies;
            drained && copies.contains(&node) && copies.iter().all(is_drained)
        });
        if let Some((id, _)) = stranded {
            return Err(CommandError::LastUndrainedCopy(id));
        }
        self.member_mut(node)?.drained = drained;
        Ok(())
    }

    pub(super) fn member_mut(&mut self, node: NodeId) -> Result<&mut Member, CommandError> {
        Arc::make_mut(&mut self.members).get_mut(&node).ok_or(CommandError::UnknownNode(node))
    }

    fn raise_epochs_of(&mut self, node: NodeId) {
        Arc::make_mut(&mut self.behind).insert(node);
        self.change_where(|partition| partition.depends_on(node), Partition::raise);
    }

    fn forget(&mut self, node: NodeId) -> Result<(), CommandError> {
        if !self.member(node).ok_or(CommandError::UnknownNode(node))?.removing || self.uses(node) {
            return Err(CommandError::Stale);
        }
        self.note_departure(node);
        Arc::make_mut(&mut self.members).remove(&node);
        self.forget_registrations();
        Arc::make_mut(&mut self.absences).remove(&node);
        Arc::make_mut(&mut self.sizes).capacities.remove(&node);
        Arc::make_mut(&mut self.behind).remove(&node);
        Arc::make_mut(&mut self.removed).insert(node);
        Ok(())
    }

    fn take_steps(&mut self, steps: &[PartitionStep]) {
        let mut room = None;
        for &PartitionStep { partition: id, epoch, ref step } in steps {
            let applies = |partition: &&Partition| {
                partition.assignment.epoch == epoch
                    && partition.allows(step)
                    && self.names_live_nodes(partition, step)
            };
            let Some(partition) = self.partition(id).filter(applies) else { continue };
            // The proposer may not have seen the sizes or the moves that were committed just before.
            if *step == Step::StartMove {
                let room = room.get_or_insert_with(|| Room::for_any_move(self));
                if !room.fits_move(id, partition) {
                    continue;
                }
                room.take_for_move(id, partition);
            }
            self.take_step(id, step);
        }
        self.note_caught_up();
    }

    fn take_step(&mut self, id: PartitionId, step: &Step) {
        if matches!(step, Step::Force { .. }) {
            self.last_forced = self.version + 1;
        }
        let partition = self.partition_mut(id);
        partition.take(step);
        for node in partition.all_copies() {
            if self.member(node).is_some_and(|member| member.is_new) {
                Arc::make_mut(&mut self.members).entry(node).and_modify(|it| it.is_new = false);
            }
        }
    }

    /// A dead node must not come to count, because no death would follow to raise the epoch.
    fn names_live_nodes(&self, partition: &Partition, step: &Step) -> bool {
        let is_running = |process: &Appointment| {
            self.member(process.node).is_some_and(|member| {
                member.state.is_alive() && member.incarnation == process.incarnation
            })
        };
        match step {
            Step::Publish { active, excluded } => {
                let is_accounted_for = |&node| excluded.contains(&node) || self.is_alive(node);
                is_running(active) && partition.all_copies().iter().all(is_accounted_for)
            }
            Step::Readmit(copy) => is_running(copy),
            Step::Force { copies } => copies.iter().all(|&node| self.member(node).is_some()),
            _ => true,
        }
    }

    fn queue_moves(&mut self, plan: &Plan) -> Result<(), CommandError> {
        let mut members = self.members_with(&plan.added)?;
        let fits = plan.moves.iter().all(|(id, to)| {
            self.partition(*id).is_some_and(|partition| !partition.is_joint())
                && to.copies.iter().all(|node| members.contains_key(node))
        });
        if plan.replaces != self.plan_id || !fits {
            return Err(CommandError::Stale);
        }
        for node in &plan.removed {
            members.get_mut(node).ok_or(CommandError::UnknownNode(*node))?.removing = true;
        }
        Arc::make_mut(&mut self.removed).retain(|node| !members.contains_key(node));
        self.members = Arc::new(members);
        let before = self.move_counts();
        if before.remaining() == 0 {
            self.policy_before_moves = self.policy.clone();
        }
        if let Some(policy) = &plan.policy {
            let former = &self.policy.preferred_racks;
            if self.cluster_version >= 2 && policy.preferred_racks != *former {
                Arc::make_mut(&mut self.policy_before_moves).preferred_racks = former.clone();
            }
            self.policy = Arc::new(policy.clone());
        }
        for (id, to) in &plan.moves {
            self.partition_mut(*id).set_move(Some(to.clone()));
        }
        let done = if before.remaining() == 0 { 0 } else { before.done() };
        self.planned_moves = done + self.move_counts().remaining();
        self.share_owed &= !plan.evens_out;
        self.plan_id += 1;
        Ok(())
    }

    fn cancel_moves(&mut self, plan_id: u64) -> Result<(), CommandError> {
        if plan_id != self.plan_id {
            return Err(CommandError::Stale);
        }
        if self.move_counts().remaining() > 0 {
            self.policy = self.policy_before_moves.clone();
        }
        self.drop_moves();
        Ok(())
    }

    pub(super) fn drop_moves(&mut self) {
        let done = self.move_counts().done();
        self.change_where(|partition| partition.movement.is_some(), Partition::cancel_move);
        for member in Arc::make_mut(&mut self.members).values_mut() {
            member.removing = self.given_up.contains(&member.info.id);
        }
        self.planned_moves = done + self.move_counts().remaining();
        self.share_owed = false;
        self.plan_id += 1;
    }

    pub(super) fn change_where(
        &mut self,
        test: impl Fn(&Partition) -> bool,
        change: impl Fn(&mut Partition),
    ) {
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.iter().any(&test)) {
            Arc::make_mut(chunk).iter_mut().filter(|partition| test(partition)).for_each(&change);
        }
    }

    fn partition_mut(&mut self, id: PartitionId) -> &mut Partition {
        let index = usize::from(id);
        &mut Arc::make_mut(&mut self.chunks[index / CHUNK])[index % CHUNK]
    }
}
