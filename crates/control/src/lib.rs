//! Runs the controller on an embedded Raft group.
//!
//! Up to five nodes are voters and keep the Raft log. Every node, voter or not, sends heartbeats
//! to the leader and follows its feed of committed entries, through a peer if it has to.
//!
//! A node calls [`Control::start`], waits for [`Control::registered`], and from then on follows
//! [`Control::maps`] and calls [`Control::report`] and [`Control::set_vitals`]. It must stop when
//! [`Control::failed`] returns, and serve only while [`Control::service`] allows it.
//!
//! openraft logs every failed call to a dead peer. Filter its target out (`openraft=off`): this
//! crate logs what an operator needs.

mod admission;
mod arrivals;
mod broadcasts;
mod directory;
mod error;
mod feed;
mod fencing;
mod following;
mod founding;
mod framing;
mod guard;
mod handshake;
mod heartbeats;
pub mod host;
mod identity;
mod inheritance;
mod leader;
mod lifecycle;
mod node;
mod outbox;
mod packing;
mod peers;
mod process;
mod questions;
mod recover;
mod registration;
mod reverts;
mod roster;
mod route;
mod server;
mod standing;
mod storage;
mod system;
#[cfg(test)]
mod tests;
mod tickets;
mod types;
mod upgrade;
mod verdict;
mod voter;
mod waiting;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_cluster::{
    Health, LineageId, Map, NodeInfo, Overload, Plan, Rebalance, SiteChange, UserChanges, Vitals,
};
use braidstream_config::Config;
use braidstream_net::Transport;
use braidstream_replication::wire::LogMark;
use braidstream_replication::{Incarnation, NodeId, PartitionId, Report};
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use crate::arrivals::{Arrival, Precedents, Subjects};
pub use crate::error::{Error, OUTCOME_UNKNOWN, RequestError};
pub use crate::fencing::LISTENING_TIME;
use crate::host::{BootRecord, Callers, Disk, Host};
use crate::lifecycle::{Lifecycle, Step};
use crate::node::Node;
use crate::process::Process;
pub use crate::recover::{
    DiskEvidence, DiskReport, Intent, Preparation, Prepared, RecoveryError, RecoveryPlan, Remains,
    plan_recovery, prepare_recovery,
};
pub use crate::reverts::Evidence;
pub use crate::roster::node_info;
pub use crate::standing::{Service, Standing};
use crate::storage::{Folder, RecordedDisk};
use crate::system::System;
pub use crate::tickets::Ticket;
pub use crate::wire::Forcing;
use crate::wire::{Answer, Order, Question};

const COMMIT_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

/// A node's control plane. Clones share it, and its plain functions may be called from any thread.
#[derive(Clone)]
pub struct Control {
    process: Arc<Process>,
    lifecycle: Lifecycle,
    ticket: Option<Ticket>,
}

/// The Raft group as one node sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RaftStatus {
    /// `None` unless this node has heard from a leader lately.
    pub leader: Option<NodeId>,
    /// This node leads, and has had entries to commit for seconds, but has committed none.
    pub is_stalled: bool,
    pub voters: Vec<NodeId>,
    /// A leader needs most of each. There are two while the voters are being changed.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The peers that were last found to run a version with another control protocol.
    pub incompatible_peers: Vec<NodeId>,
}

impl Control {
    /// Opens `<data>/raft/` and the control port, and starts on the current runtime. It does not
    /// wait for other nodes. The caller must already hold the lock on the data folder.
    /// Only nodes that name the same `application` admit each other.
    pub async fn start(
        config: &Config,
        application: &'static str,
        transport: Transport,
        record: Arc<dyn BootRecord>,
        evidence: Evidence,
    ) -> Result<Self, Error> {
        let system = System { runtime: Handle::current(), transport };
        let callers = system.listen(config.control_listen());
        let callers = callers.map_err(|cause| Error::Port(cause.to_string()))?;
        let disk = Box::new(Folder::new(config));
        Self::start_on(config, application, Arc::new(system), callers, disk, record, evidence).await
    }

    /// The same, on a machine that the caller supplies.
    pub async fn start_on(
        config: &Config,
        application: &'static str,
        host: Arc<dyn Host>,
        callers: Callers,
        disk: Box<dyn Disk>,
        record: Arc<dyn BootRecord>,
        evidence: Evidence,
    ) -> Result<Self, Error> {
        let process = Arc::new(Process::new(config, application, host, record, evidence));
        let disk = Box::new(RecordedDisk::new(disk, process.inheritance.clone()));
        let lifecycle = Lifecycle::start(process.clone(), callers, disk).await?;
        Ok(Self { process, lifecycle, ticket: None })
    }

    fn node(&self) -> Arc<Node> {
        self.lifecycle.node()
    }

    /// Runs a task until the process stops, through every change of its lineage.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.process.host.spawn_until(&self.process.stopped, task);
    }

    /// Waits until Raft has given this process its incarnation (F2), and the map shows it. A node
    /// that is joining waits here until it has been added.
    pub async fn registered(&self) -> Result<Incarnation, Error> {
        let mut incarnation = self.process.incarnation.subscribe();
        tokio::select! {
            Ok(incarnation) = incarnation.wait_for(|&given| given != 0) => Ok(*incarnation),
            error = self.failed() => Err(error),
        }
    }

    /// See [`braidstream_cluster::Succession::origin`]. Ask once [`Self::registered`] has returned.
    pub fn succession_origin(&self) -> u64 {
        self.process.inheritance.facts().succession.origin()
    }

    /// The incarnation that this process replaced. Ask once [`Self::registered`] has returned.
    pub fn predecessor(&self) -> Incarnation {
        self.process.predecessor.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Takes the position in this node's latest mark. Call it before that mark is sent.
    pub fn set_told_position(&self, position: u64) {
        self.process.told.store(position, std::sync::atomic::Ordering::Relaxed);
    }

    /// Fails, and stops the control plane, if the hypervisor has restored this machine.
    pub fn check_for_revert(&self) -> Result<(), Error> {
        self.process.check_for_revert(None)
    }

    /// The data path has found that this machine was reverted, so its boot record vouches for nothing.
    pub fn stop_as_reverted(&self) {
        self.process.stop_as_reverted();
    }

    /// Waits until a Raft leader passes on marks that this node has yet to check (F10).
    pub async fn relayed_marks(&self) -> Vec<LogMark> {
        self.process.outbox.relayed_marks().await
    }

    /// What keeps this process from serving, to follow "the node". `None` while it serves.
    pub fn waiting_reason(&self) -> Option<String> {
        waiting::reason(&self.node())
    }

    /// Founds the cluster (N1), unless this is a dry run. Returns false, having changed nothing,
    /// if any founder knows that it exists. All the founders must answer.
    pub async fn found(&self, dry_run: bool) -> Result<bool, RequestError> {
        founding::found(&self.node(), dry_run).await
    }

    /// States that these folders of a release without lineages are the cluster's current ones (N3),
    /// and waits until it has a lineage. Returns false, having changed nothing, if it had one.
    pub async fn upgrade(&self) -> Result<bool, RequestError> {
        upgrade::upgrade(&self.node()).await
    }

    /// The committed map. It is empty until [`Self::registered`] returns, and never goes
    /// backwards. Versions may be skipped. Clone it out of the borrow, which is cheap.
    pub fn maps(&self) -> watch::Receiver<Map> {
        self.process.map.subscribe()
    }

    /// Whether a newer map than that waits for this node's disk.
    pub fn is_map_held(&self) -> bool {
        self.process.is_map_held.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether the node may serve. On any change, it must close all its links.
    pub fn service(&self) -> watch::Receiver<Service> {
        self.process.service.subscribe()
    }

    pub fn standing(&self) -> Standing {
        self.node().identity.standing()
    }

    /// Whether the newest map that this node knows of gives it other addresses than its config (N2).
    pub fn is_misplaced(&self) -> bool {
        waiting::is_misplaced(&self.node())
    }

    /// How many moves and removals its newest map has, and the most that a peer has shown it (N3).
    pub fn departures(&self) -> (u64, u64) {
        let node = self.node();
        (node.identity.newest_map().departures(), node.admission.heard_departures())
    }

    /// The members' client addresses in the newest map that this node has, even before it registers.
    /// A misplaced node gives none, since it may be a copy, and they would be the original's.
    pub fn known_members(&self) -> BTreeMap<NodeId, String> {
        let roster = self.node().admission.directory.roster();
        if roster.log_id.is_none() || self.is_misplaced() {
            return BTreeMap::new();
        }
        roster.members.values().map(|it| (it.id, it.client_address.clone())).collect()
    }

    /// Whether the process that the map names as `member` is the one that speaks for it in this
    /// lineage (N2). Dial its other ports only then.
    pub async fn confirm(&self, member: &braidstream_cluster::Member) -> bool {
        self.node().peers.confirm(member.info.id, member.token).await
    }

    /// Passes on what this node's copies have to say. Never waits for the network.
    pub fn report(&self, reports: impl IntoIterator<Item = (PartitionId, Report)>) {
        self.process.outbox.report(reports);
    }

    /// Sets the node's state, and shows that its data path is running. After the first call, make
    /// one at least every 100 ms: heartbeats stop 400 ms after the last. Never waits for the network.
    pub fn set_vitals(&self, vitals: Vitals) {
        self.process.outbox.set_vitals(vitals);
    }

    /// Sends an application's note to the other live members, in order and at most once. One that
    /// does not get it [is told](Self::on_missed_broadcast). Never waits for the network.
    pub fn broadcast(&self, note: Vec<u8>) {
        self.process.outgoing.send(&note.into());
    }

    /// Whether notes come faster than some member takes them. If that lasts, they are dropped.
    pub fn are_broadcasts_behind(&self) -> bool {
        self.process.outgoing.is_behind()
    }

    /// Lets the other members know that they have all of this process's notes. Send no more.
    pub async fn end_broadcasts(&self) {
        self.process.outgoing.end().await;
    }

    /// Names the one function that takes the other members' notes. It must not wait. No note leaves
    /// before this is called.
    pub fn on_broadcast(&self, listener: impl Fn(&[u8]) + Send + Sync + 'static) {
        if self.process.incoming.listener.set(Box::new(listener)).is_ok() {
            self.spawn(broadcasts::follow_members(self.clone()));
        }
    }

    /// Names the one function that hears which member's notes may have been lost, and whether that
    /// may have had [gateways](Map::has_gateways). It must not wait.
    pub fn on_missed_broadcast(&self, listener: impl Fn(NodeId, bool) + Send + Sync + 'static) {
        self.process.incoming.gap_listener.get_or_init(|| Box::new(listener));
    }

    /// Tries once to have the map say that it [has gateways](Map::has_gateways). Never waits.
    pub fn admit_gateways(&self) {
        let node = self.node();
        self.spawn(async move { drop(node.ask(Question::AdmitGateways).await) });
    }

    /// The delay that has lasted in this node's vitals, if any.
    pub fn overload(&self) -> Option<Overload> {
        self.process.outbox.overload()
    }

    pub fn raft_status(&self) -> RaftStatus {
        let membership = self.node().store.state().membership();
        let leader = self.node().leader.lock().clone();
        RaftStatus {
            leader: self.node().route.fresh_leader(),
            is_stalled: leader
                .is_some_and(|it| it.progressed_at.lock().elapsed() > COMMIT_PATIENCE),
            voters: membership.voter_ids().collect(),
            voter_sets: membership.get_joint_config().clone(),
            incompatible_peers: self.node().admission.directory.incompatible(),
        }
    }

    /// The controller's view of the partitions. When this or any other request to the leader
    /// returns, this node's map is as new as the leader's was.
    pub async fn health(&self) -> Result<Health, RequestError> {
        match self.node().ask(Question::Health).await? {
            Answer::Health(health) => Ok(health),
            _ => Err(RequestError::NoAnswer),
        }
    }

    /// The leader's ticket for one command (N4).
    pub async fn ticket(&self) -> Result<Ticket, RequestError> {
        match self.node().ask(Question::Ticket).await? {
            Answer::Ticket(ticket) => Ok(ticket),
            _ => Err(RequestError::NoAnswer),
        }
    }

    /// The same for an edit of the users. Others wait for it, so [order](Self::set_users) one at once.
    pub async fn turn(&self) -> Result<(Ticket, Precedents), RequestError> {
        if !self.process.map.borrow().knows_edits() {
            return Ok((self.ticket().await?, Precedents::default()));
        }
        match self.node().ask(Question::Turn).await? {
            Answer::Turn(ticket, precedents) => Ok((ticket, precedents)),
            _ => Err(RequestError::NoAnswer),
        }
    }

    /// For a command that took its ticket before it came here. Any other takes one as it starts.
    pub fn with_ticket(&self, ticket: Ticket) -> Self {
        Self { ticket: Some(ticket), ..self.clone() }
    }

    async fn order(&self, order: Order) -> Result<Answer, RequestError> {
        let ticket = match self.ticket {
            Some(ticket) => ticket,
            None => self.ticket().await?,
        };
        self.node().ask(Question::Order(ticket, order)).await
    }

    /// Plans a rebalance and, unless this is a dry run, queues its moves.
    pub async fn rebalance(&self, request: Rebalance, dry_run: bool) -> Result<Plan, RequestError> {
        let answer = match dry_run {
            true => self.node().ask(Question::PlanMoves(request)).await?,
            false => self.order(Order::Rebalance(request)).await?,
        };
        match answer {
            Answer::Plan(plan) => Ok(plan),
            _ => Err(RequestError::NoAnswer),
        }
    }

    pub async fn cancel_moves(&self) -> Result<(), RequestError> {
        self.order(Order::CancelMoves).await.map(drop)
    }

    /// Keeps actives off `node`, or lets it have them again. It does not wait for them to move.
    pub async fn set_drained(&self, node: NodeId, drained: bool) -> Result<(), RequestError> {
        self.order(Order::Drain { node, drained }).await.map(drop)
    }

    pub async fn change_site(&self, change: Box<SiteChange>) -> Result<(), RequestError> {
        self.order(Order::ChangeSite(change)).await.map(drop)
    }

    /// `arrivals` are those of the edits that `changes` were worked out from.
    pub async fn set_users(
        &self,
        changes: UserChanges,
        arrivals: Vec<Arrival>,
    ) -> Result<(), RequestError> {
        let order = match self.process.map.borrow().knows_edits() {
            true => Order::Edit(changes, arrivals),
            false => Order::SetUsers(changes),
        };
        self.order(order).await.map(drop)
    }

    /// Records a stopped node's new addresses (N2). It is refused until the node has lost its vote,
    /// which follows its death within seconds.
    pub async fn move_node(&self, to: NodeInfo) -> Result<(), RequestError> {
        self.order(Order::Move(to)).await.map(drop)
    }

    /// Says what forcing the elections of waiting partitions may lose.
    pub async fn plan_force(&self) -> Result<Forcing, RequestError> {
        match self.node().ask(Question::PlanForce).await? {
            Answer::Forcing(forcing) => Ok(forcing),
            _ => Err(RequestError::NoAnswer),
        }
    }

    /// Keeps the missing nodes that an operator has been shown, and returns those shown before.
    pub fn swap_listed(&self, missing: Option<BTreeSet<NodeId>>) -> Option<BTreeSet<NodeId>> {
        std::mem::replace(&mut self.process.listed.lock(), missing)
    }

    /// Forces them, if that would still do just what was `accepted`.
    pub async fn force(&self, accepted: Forcing) -> Result<(), RequestError> {
        self.order(Order::Force(accepted)).await.map(drop)
    }

    /// What this node would bring to a recovery (N3). Give it to [`plan_recovery`].
    pub fn remains(&self) -> Remains {
        self.node().remains()
    }

    /// Takes an operator's word that this node's disk has forgotten nothing (F9). It holds for this
    /// process only. The ticket is that of its [`Remains`].
    pub async fn vouch(&self, ticket: Ticket) -> Result<(), RequestError> {
        self.lifecycle.take(Step::Vouch(ticket)).await
    }

    /// Waits until an operator has [vouched](Self::vouch). The host must then prove its copies.
    pub async fn vouched_for(&self) {
        self.process.is_vouched_for.subscribe().wait_for(|&it| it).await.ok();
    }

    /// Fences this node and every later copy of its folder, until a recovery (N3). The ticket is
    /// that of its [`Remains`].
    pub async fn seal(&self, ticket: Ticket) -> Result<(), RequestError> {
        self.lifecycle.take(Step::Seal(ticket)).await
    }

    /// Syncs a new lineage, and leaves the old one for good. A refusal changes nothing.
    pub async fn prepare_recovery(&self, preparation: Preparation) -> Result<(), RequestError> {
        self.lifecycle.take(Step::Prepare(Box::new(preparation))).await
    }

    /// Starts the prepared lineage. Call it only once every survivor has been prepared.
    pub async fn begin_lineage(&self, lineage: LineageId) -> Result<(), RequestError> {
        self.lifecycle.take(Step::Begin(lineage)).await
    }

    /// Returns when the control plane has stopped for good, and the process must too.
    pub async fn failed(&self) -> Error {
        self.process.stopped.cancelled().await;
        self.process.failure.get().cloned().unwrap_or(Error::Stopped)
    }

    /// Hands the Raft leadership to another voter, and stops. Takes half a second at most. Call it
    /// last: a clean stop first sets [`Vitals::stopping`] and waits for [`Map::may_exit`].
    pub async fn stop(&self) {
        voter::retire(&self.node()).await;
        self.process.stopped.cancel();
    }
}
