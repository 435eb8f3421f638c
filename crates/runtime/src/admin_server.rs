//! Answers admin commands, which arrive on the client port.

use std::sync::Arc;

use crate::admin::{Digest, NodeStatus, Operation, Request, Response, SiteView, StandbyLag};
use anyhow::Context;
use braidstream_cluster::Rebalance;
use braidstream_control::{Control, Remains};
use braidstream_net::Asker;
use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use braidstream_node::panics::{self, contain};
use braidstream_replication::PartitionId;
use tokio::sync::mpsc;

use crate::digests::Digests;
use crate::gauges::Gauges;
use crate::link_thread::{Message, call};
use crate::mending::{Mender, StagedExcerpts};
use crate::status::fill_status;
use crate::storage::Storage;
use crate::timing::read_clocks;
use crate::user_edits::EditTurn;
use crate::{AdminAnswer, ClientPort, Credentials};

/// Commands that wait to be started. Further ones get an error.
pub const MAX_QUEUED_COMMANDS: usize = 256;

/// Room for a list of all partitions, or for what a forced election may lose in each.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

const SOLE_FOUNDER: &str = "a cluster of one node cannot grow: with its disk restored to before then, \
    that node would know of no others, and would serve old data; found one with at least 3 nodes";

/// A request's JSON, who sent it, and where its answer goes.
pub type Command = (Vec<u8>, Asker, AdminAnswer);

type MapSender = std::sync::mpsc::Sender<(Response, AdminAnswer)>;

/// Encoding a map takes many milliseconds, and commands ask for it just while partitions change hands.
/// So it holds up neither Raft's threads nor the requests.
pub fn start_map_encoder() -> std::io::Result<MapSender> {
    let (sender, maps): (MapSender, _) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("map-encoder".into()).spawn(move || {
        braidstream_log::Priority::Background.apply();
        maps.iter().for_each(|(map, reply)| reply.send(Ok(map.to_json())));
    })?;
    Ok(sender)
}

pub struct Admin<T: Table> {
    /// What the config says about the node.
    pub blank_status: NodeStatus,
    pub credentials: Arc<Credentials>,
    pub outbox: Outbox<Message<T>>,
    pub control: Control,
    pub port: Arc<dyn ClientPort>,
    pub storage: Arc<Storage>,
    pub gauges: Arc<Gauges>,
    pub digests: Digests,
    pub standby_lag: StandbyLag,
    pub excerpts: Arc<StagedExcerpts>,
}

impl<T: Table> Admin<T> {
    pub async fn serve(self: Arc<Self>, mut commands: mpsc::Receiver<Command>, maps: MapSender) {
        while let Some((json, asker, reply)) = commands.recv().await {
            let (this, maps) = (Arc::clone(&self), maps.clone());
            tokio::spawn(async move {
                match this.answer(&json, &asker).await {
                    Ok(map @ Response::Map(_)) => _ = maps.send((map, reply)),
                    Ok(response) => reply.send(Ok(response.to_json())),
                    Err(error) => reply.send(Err(format!("{error:#}"))),
                }
            });
        }
    }

    async fn answer(self: Arc<Self>, json: &[u8], asker: &Asker) -> anyhow::Result<Response> {
        anyhow::ensure!(
            json.len() <= MAX_REQUEST_BYTES,
            "an admin request may have {MAX_REQUEST_BYTES} bytes at most"
        );
        let request = Request::from_json(json).context("not an admin request")?;
        // A gateway checks its edits' authors. Nothing would check a named admin who sent one.
        let is_from_gateway = matches!(request, Request::EditTurn | Request::EditUsers(_));
        if request.needs_admin_password() && (is_from_gateway || !asker.is_named_admin) {
            self.credentials.access.require_admin(&asker.login).inspect_err(|_| {
                self.port.note_denial(&asker.actor, &request.summary());
            })?;
        }
        if !request.is_audited() {
            return self.carry_out(request).await;
        }
        // It is logged first, since the node may not outlast it.
        let summary = request.summary();
        asker.actor.acted(&summary);
        let response = self.carry_out(request).await;
        response.inspect_err(|_| asker.actor.acted(&format!("got an error for {summary}")))
    }

    async fn carry_out(self: Arc<Self>, request: Request) -> anyhow::Result<Response> {
        Ok(match request {
            Request::Status { partitions } => {
                Response::Status(Box::new(self.status(partitions).await))
            }
            Request::Map => Response::Map(self.control.maps().borrow().without_users()),
            Request::Found { dry_run } => Response::Founded(self.control.found(dry_run).await?),
            Request::Upgrade => Response::Upgraded(self.control.upgrade().await?),
            Request::Members => Response::Members(self.control.known_members()),
            Request::Remains => Response::Remains(Box::new(self.remains().await)),
            Request::Seal(ticket) => self.control.seal(ticket).await.map(|()| Response::Done)?,
            Request::Vouch(ticket) => {
                self.control.vouch(ticket).await?;
                tracing::warn!("an operator has vouched for this node's disk");
                Response::Done
            }
            Request::PrepareRecovery(preparation) => {
                self.control.prepare_recovery(*preparation).await.map(|()| Response::Done)?
            }
            Request::BeginLineage(lineage) => {
                self.control.begin_lineage(lineage).await.map(|()| Response::Done)?
            }
            Request::SwapListed(missing) => Response::Listed(self.control.swap_listed(missing)),
            Request::Ticket => Response::Ticket(self.control.ticket().await?),
            Request::EditTurn => Response::EditTurn(EditTurn::take(&self.control).await?),
            Request::EditUsers(order) => Response::Edited(order.give(&self.control).await),
            Request::Operate(operation) => self.operate(&self.control, operation).await?,
            Request::Order(ticket, operation) => {
                self.operate(&self.control.with_ticket(ticket), operation).await?
            }
            Request::Mark { token, partitions } => {
                T::digest_mark(token).context("its application has no digests to compare")?;
                let mut partitions = self.checked(partitions)?;
                let marked = call(&self.outbox, move |node, _| {
                    partitions.retain(|&partition| node.mark_for_digest(partition, token));
                    partitions
                });
                Response::Marked(marked.await.unwrap_or_default())
            }
            Request::ResetClock { accepted_ms } => {
                let reset =
                    call(&self.outbox, move |node, _| node.reset_clock(read_clocks(), accepted_ms));
                let millis = reset.await.context("it has not joined the cluster yet")??;
                if accepted_ms.is_some() {
                    tracing::warn!(millis, "an operator has moved the steady clock forward");
                }
                Response::Millis(millis)
            }
            Request::Digests { token, partitions } => {
                let partitions = self.checked(partitions)?;
                Response::Digests(self.digests(token, partitions).await)
            }
            Request::Site => Response::Site(Box::new(SiteView::of(&self.control.maps().borrow())?)),
            Request::Branches(records) => {
                self.checked(records.iter().map(|&(partition, _)| partition).collect())?;
                let branches = call(&self.outbox, move |node, _| node.branches(&records));
                Response::Branches(
                    branches.await.flatten().context("partitions are changing hands")?,
                )
            }
            Request::StandbyLag { turn, last_forced, lag_ms } => {
                self.standby_lag.note(turn, last_forced, lag_ms);
                Response::Done
            }
            Request::DigestEffort => Response::Millis(self.digests.effort().as_millis() as i64),
            Request::BadRanges { partition } => {
                Response::Ranges(self.mender(partition)?.bad_ranges().await?)
            }
            Request::Excerpt { partition, ranges, lacking, from } => {
                Response::Excerpt(self.mender(partition)?.excerpt(ranges, lacking, from).await?)
            }
            Request::StageExcerpt { offset, piece } => {
                self.excerpts.put(offset, &piece).map(|()| Response::Done)?
            }
            Request::KeepExcerpt { earlier, checksum } => {
                let excerpts = Arc::clone(&self.excerpts);
                tokio::task::spawn_blocking(move || excerpts.keep(earlier, checksum)).await??;
                Response::Done
            }
            Request::Mend { partition, ranges, checksum, accepts_loss } => {
                let excerpts = checksum.map_or(Ok(Vec::new()), |it| self.excerpts.read(it))?;
                self.mender(partition)?.mend(ranges, excerpts, accepts_loss).await?;
                self.excerpts.clear();
                Response::Done
            }
        })
    }

    async fn operate(&self, control: &Control, operation: Operation) -> anyhow::Result<Response> {
        Ok(match operation {
            Operation::Rebalance { request: Rebalance::EvenOut { add, .. }, .. }
                if !add.is_empty()
                    && self.blank_status.founders.len() == 1
                    && control.maps().borrow().members().count() == 1
                    && control.maps().borrow().given_up().is_empty() =>
            {
                anyhow::bail!(SOLE_FOUNDER)
            }
            Operation::Rebalance { request, dry_run } => {
                Response::Plan(control.rebalance(request, dry_run).await?)
            }
            Operation::CancelMoves => control.cancel_moves().await.map(|()| Response::Done)?,
            Operation::Drain { node, drained } => {
                control.set_drained(node, drained).await.map(|()| Response::Done)?
            }
            Operation::Move(to) => control.move_node(to).await.map(|()| Response::Done)?,
            Operation::ChangeSite(change) => {
                SiteView::of(&control.maps().borrow())?;
                control.change_site(change).await.map(|()| Response::Done)?
            }
            Operation::Health => Response::Health(control.health().await?),
            Operation::Force { dry_run: true, .. } => {
                Response::Forcing(control.plan_force().await?)
            }
            Operation::Force { accepted, .. } => {
                control.force(accepted).await.map(|()| Response::Done)?
            }
        })
    }

    fn mender(&self, partition: PartitionId) -> anyhow::Result<Mender<'_, T>> {
        self.checked(vec![partition]).map(|_| Mender { outbox: &self.outbox, partition })
    }

    fn checked(&self, partitions: Vec<PartitionId>) -> anyhow::Result<Vec<PartitionId>> {
        let count = self.control.maps().borrow().partition_count();
        match partitions.iter().find(|&&partition| usize::from(partition) >= count) {
            Some(unknown) => anyhow::bail!("there is no partition {unknown}"),
            None => Ok(partitions),
        }
    }

    /// The control plane's part, with what the data path knows of the disk.
    async fn remains(&self) -> Remains {
        let has_old_copies = call(&self.outbox, |node, _| {
            node.replicator().is_loaded().then(|| node.replicator().has_old_copies())
        });
        // There is no data path until the process has registered.
        let (has_old_copies, at_start) =
            (has_old_copies.await.flatten(), self.storage.at_start.get());
        let mut remains = self.control.remains();
        remains.has_old_copies =
            has_old_copies.or(at_start.map(|it| it.has_old_copies)) == Some(true);
        if let Some(evidence) = &mut remains.disk_evidence {
            evidence.log_at_start = at_start.map(|it| it.log_end);
        }
        remains
    }

    pub async fn status(&self, with_partitions: bool) -> NodeStatus {
        let mut status = self.blank_status.clone();
        let filled = call(&self.outbox, move |node, wiring| {
            // It only reads the node, so a panic in it leaves the link thread's state whole.
            contain(|| fill_status(node, wiring, &mut status, with_partitions))
                .ok()
                .map(|()| status)
        });
        let mut status = filled.await.flatten().unwrap_or_else(|| self.blank_status.clone());
        status.waiting_reason = self.control.waiting_reason();
        let raft = self.control.raft_status();
        (status.raft_leader, status.raft_voters) = (raft.leader, raft.voters);
        if raft.leader.is_none() {
            status.disk_report = Some(self.remains().await.disk_report());
        }
        status.raft_is_stalled = raft.is_stalled;
        status.incompatible_peers = raft.incompatible_peers;
        status.credentials = self.credentials.status();
        status.overload = self.control.overload();
        let map = self.control.maps().borrow().clone();
        status.take_marks_from(&map);
        status.standby = self.standby_lag.status(&map);
        status.take_standing(self.control.standing());
        status.misplaced = self.control.is_misplaced();
        (status.departures, status.heard_departures) = self.control.departures();
        status.loaded_bytes = self.storage.progress.bytes_done();
        status.bytes_to_load = self.storage.progress.bytes_total();
        status.earlier_clock_turns =
            self.storage.turns.get().map(|it| it.earlier.clone()).unwrap_or_default();
        status.log_sync_times = *self.storage.sync_times.lock();
        _ = contain(|| {
            self.gauges.fill(&mut status);
            status.usage.client_connections = self.port.connections();
            status.clients = self.port.activity();
        });
        status.counters.panics = panics::count();
        if let Some(stats) = self.storage.monitor.get().map(|monitor| monitor.stats()) {
            status.usage.log_bytes = stats.log_bytes;
            status.usage.checkpoint_bytes = stats.checkpoint_bytes;
            status.usage.disk_room_bytes = stats.disk_room;
            status.usage.index_bytes = stats.index_bytes;
            (status.usage.runs, status.usage.deepest_stack) = (stats.runs, stats.deepest_stack);
            status.usage.block_cache_bytes = stats.cache_bytes;
            let percent = |part: f64| (100.0 * part).round() as u64;
            status.usage.checkpoint_debt_percent = percent(stats.debts.checkpoints.value());
            status.usage.merge_debt_percent = percent(stats.debts.merges.value());
            status.usage.brake_percent = percent(stats.debts.brake());
            status.counters.merge_written_bytes = stats.merge_written_bytes;
            status.counters.block_reads = stats.block_reads;
            status.counters.scrubbed_bytes = stats.scrubbed_bytes;
            status.counters.damaged_runs = stats.damaged_runs;
            status.counters.log_syncs = stats.syncs;
            status.counters.log_sync_micros = stats.sync_micros;
            status.counters.log_written_bytes = stats.log_written_bytes;
            status.counters.checkpoint_written_bytes = stats.checkpoint_written_bytes;
        }
        status
    }

    /// Starts to digest the marks that have been applied, and returns the digests that are done.
    async fn digests(&self, token: u64, partitions: Vec<PartitionId>) -> Vec<Digest> {
        let (asked, digests) = (partitions.clone(), self.digests.clone());
        let visit_all = call(&self.outbox, move |node, _| {
            for partition in asked {
                let digests = digests.clone();
                node.visit(partition, move |table| {
                    let Some(mark) = table.take_digest() else { return };
                    digests.add(partition, mark);
                });
            }
        });
        visit_all.await;
        self.digests.finished(token, &partitions)
    }
}
