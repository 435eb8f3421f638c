//! The application's end of the following.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use braidstream_admin::Admin;
use braidstream_config::ClusterId;
use braidstream_net::Transport;
use crossbeam_channel::{Receiver, RecvTimeoutError};

use crate::follower::{Delivery, Follower, Message, Outbox};
use crate::{Batch, Position};

/// Follows every partition from threads of its own, which end when it is dropped.
pub struct Consumer {
    position: Position,
    deliveries: Receiver<Result<Delivery>>,
    outbox: Outbox,
    has_batch: bool,
}

impl Consumer {
    /// Starts after `position`, or else with the cluster's present contents. `transport` must be
    /// one that the nodes' link ports accept.
    pub fn start(admin: Admin, transport: Transport, position: Option<Position>) -> Result<Self> {
        let status = admin.status()?;
        let node = status.nodes.iter().find(|node| !node.cluster_id.is_empty());
        let node = node.context("no member of the cluster answers")?;
        let cluster = ClusterId::try_from(node.cluster_id.clone()).map_err(anyhow::Error::msg)?;
        let partitions = node.cluster_partitions as usize;
        let position = position.unwrap_or_else(|| Position::start(cluster, partitions));
        let copies = position.restore(cluster, partitions)?;
        let (outbox, deliveries) = Follower::spawn(admin, transport, cluster, copies)?;
        Ok(Self { position, deliveries, outbox, has_batch: false })
    }

    /// Waits up to `patience` for events. An error is final.
    ///
    /// The call tells the cluster that the previous batch has been dealt with. Until then the
    /// nodes send only a bounded amount more, however long that takes.
    pub fn next_batch(&mut self, patience: Duration) -> Result<Option<Batch>> {
        if std::mem::take(&mut self.has_batch) {
            self.outbox.send(Message::Consumed);
        }
        let Delivery { batch, places } = match self.deliveries.recv_timeout(patience) {
            Ok(delivery) => delivery?,
            Err(RecvTimeoutError::Timeout) => return Ok(None),
            Err(RecvTimeoutError::Disconnected) => bail!("the consumer has already failed"),
        };
        for (&(partition, _), place) in batch.pieces.iter().zip(places) {
            self.position.advance(partition, place);
        }
        self.has_batch = true;
        Ok(Some(batch))
    }

    /// The position after the last batch that was returned.
    pub fn position(&self) -> &Position {
        &self.position
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        self.outbox.send(Message::Stop);
    }
}
