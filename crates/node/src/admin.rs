//! Answers admin commands, which arrive on the client port.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use braidstream_admin::{Digest, NodeStatus, Operation, Request, Response};
use braidstream_control::{Control, RequestError};
use braidstream_port::AdminReply;
use braidstream_replication::PartitionId;
use tokio::sync::mpsc;

use crate::inbox::Outbox;
use crate::shards::fold;
use crate::storage::Storage;

/// Commands that wait to be started. Further ones get an error.
pub const MAX_QUEUED_COMMANDS: usize = 256;

pub struct Admin {
    /// What the config says about the node.
    pub blank_status: NodeStatus,
    pub shards: Vec<Outbox>,
    pub control: Control,
    pub port: braidstream_port::Handle,
    pub storage: Arc<Storage>,
    /// Each partition's latest digest, with its mark's token.
    pub digests: Mutex<BTreeMap<PartitionId, (u64, Digest)>>,
}

impl Admin {
    pub async fn serve(self: Arc<Self>, mut commands: mpsc::Receiver<(Vec<u8>, AdminReply)>) {
        while let Some((json, reply)) = commands.recv().await {
            let this = Arc::clone(&self);
            tokio::spawn(async move {
                match this.answer(&json).await {
                    Ok(response) => reply.ok(&response.to_json()),
                    Err(error) => reply.error(&format!("{error:#}")),
                }
            });
        }
    }

    async fn answer(self: Arc<Self>, json: &[u8]) -> anyhow::Result<Response> {
        Ok(match Request::from_json(json).context("not an admin request")? {
            Request::Status { partitions } => {
                Response::Status(Box::new(self.status(partitions).await))
            }
            Request::Map => Response::Map(self.control.maps().borrow().clone()),
            Request::Operate(operation) => self.operate(operation).await?,
            Request::Mark { token, partitions } => {
                let partitions = self.checked(partitions)?;
                let marked = fold(&self.shards, Vec::new(), move |data, marked| {
                    marked.extend(
                        partitions.iter().filter(|&&it| data.engine.mark_for_digest(it, token)),
                    );
                });
                Response::Marked(marked.await.unwrap_or_default())
            }
            Request::Digests { token, partitions } => {
                let partitions = self.checked(partitions)?;
                Response::Digests(self.digests(token, partitions).await)
            }
        })
    }

    async fn operate(&self, operation: Operation) -> Result<Response, RequestError> {
        match operation {
            Operation::Rebalance { request, dry_run } => {
                self.control.rebalance(request, dry_run).await.map(Response::Plan)
            }
            Operation::CancelMoves => self.control.cancel_moves().await.map(|()| Response::Done),
            Operation::Health => self.control.health().await.map(Response::Health),
            Operation::Force { dry_run } => self.control.force(dry_run).await.map(Response::Losses),
        }
    }

    fn checked(&self, partitions: Vec<PartitionId>) -> anyhow::Result<Vec<PartitionId>> {
        let count = self.control.maps().borrow().partition_count();
        match partitions.iter().find(|&&partition| usize::from(partition) >= count) {
            Some(unknown) => anyhow::bail!("there is no partition {unknown}"),
            None => Ok(partitions),
        }
    }

    pub async fn status(&self, with_partitions: bool) -> NodeStatus {
        let filled = fold(&self.shards, self.blank_status.clone(), move |data, status| {
            data.fill_status(status, with_partitions)
        });
        let mut status = filled.await.unwrap_or_else(|| self.blank_status.clone());
        let raft = self.control.raft_status();
        (status.raft_leader, status.raft_voters) = (raft.leader, raft.voters);
        status.loaded_bytes = self.storage.progress.bytes_done();
        status.bytes_to_load = self.storage.progress.bytes_total();
        status.usage.client_connections = self.port.counters().connections;
        if let Some(stats) = self.storage.monitor.get().map(|monitor| monitor.stats()) {
            status.usage.log_bytes = stats.log_bytes;
            status.usage.checkpoint_bytes = stats.checkpoint_bytes;
        }
        status
    }

    /// Starts to digest the marks that have been applied, and returns the digests that are done.
    async fn digests(self: Arc<Self>, token: u64, partitions: Vec<PartitionId>) -> Vec<Digest> {
        let asked = partitions.clone();
        let marks = fold(&self.shards, Vec::new(), move |data, marks| {
            let replicator = &mut data.engine.replicator;
            let take =
                |partition| Some((partition, replicator.state_mut(partition).own().take_mark()?));
            marks.extend(asked.iter().copied().filter_map(take));
        });
        let (marks, this) = (marks.await.unwrap_or_default(), Arc::clone(&self));
        tokio::task::spawn_blocking(move || {
            for (partition, mark) in marks {
                let digest = mark.snapshot.digest();
                let digest = Digest { partition, seqno: mark.seqno, digest };
                this.digests
                    .lock()
                    .expect("a panic aborts")
                    .insert(partition, (mark.token, digest));
            }
        });
        let done = self.digests.lock().expect("a panic aborts");
        let latest = partitions.iter().filter_map(|partition| done.get(partition));
        latest.filter(|(marked_with, _)| *marked_with == token).map(|&(_, digest)| digest).collect()
    }
}
