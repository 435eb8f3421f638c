//! The application's end of the following.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use braidstream_admin::{Admin, NodeStatus};
use braidstream_net::Transport;
use braidstream_replication::{History, PartitionId};
use crossbeam_channel::{Receiver, RecvTimeoutError};

use crate::feed::Feed;
use crate::follower::{Delivery, Follower, MapWentBack, Message, Outbox, Replaced, Start};
use crate::parcels::Withheld;
use crate::position::Place;
use crate::{Batch, CommitPoint, Position, Progress};

/// Follows every partition from threads of its own, which end when it is dropped.
pub struct Consumer {
    admin: Admin,
    transport: Transport,
    position: Position,
    /// The branches that each partition has been on since the start.
    histories: Vec<History>,
    deliveries: Receiver<Result<Delivery>>,
    outbox: Outbox,
    has_batch: bool,
    /// `None` if it delivers parcels too.
    withheld: Option<Withheld>,
    catch_up_bytes: Arc<AtomicU64>,
}

impl Consumer {
    /// Starts after `position`, or else with the cluster's present contents. `transport` must be
    /// one that the nodes' link ports accept.
    pub fn start(admin: Admin, transport: Transport, position: Option<Position>) -> Result<Self> {
        let status = admin.status()?;
        ensure_seat_store(&status.nodes)?;
        let position = position.map_or_else(|| Position::start_of(&status), Ok)?;
        position.check_cluster(&status)?;
        let catch_up_bytes = Arc::default();
        let (outbox, deliveries) = Follower::spawn(
            admin.clone(),
            transport.clone(),
            &position,
            Start::First,
            Arc::clone(&catch_up_bytes),
        )?;
        let histories = position.histories();
        Ok(Self {
            admin,
            transport,
            position,
            histories,
            deliveries,
            outbox,
            has_batch: false,
            withheld: Some(Withheld::new()),
            catch_up_bytes,
        })
    }

    /// Also delivers the steps by which a standby has applied a snapshot of its source, for a reader
    /// that uses nothing until it has caught up.
    pub fn with_parcels(mut self) -> Self {
        self.withheld = None;
        self
    }

    /// Waits up to `patience` for events. An error is final.
    ///
    /// The call tells the cluster that the previous batch has been dealt with. Until then the
    /// nodes send only a bounded amount more, however long that takes.
    pub fn next_batch(&mut self, patience: Duration) -> Result<Option<Batch>> {
        if std::mem::take(&mut self.has_batch) {
            self.outbox.send(Message::Consumed);
        }
        let catch_up_bytes = self.catch_up_bytes();
        if self.withheld.as_mut().is_some_and(|it| it.is_due(catch_up_bytes)) {
            self.outbox.send(Message::Stop);
            self.restart_follower()?;
        }
        let delivery = match self.deliveries.recv_timeout(patience) {
            // Only a new stream compares histories, and so shows whether the cluster has lost data.
            Ok(Err(error)) if error.is::<MapWentBack>() => {
                self.restart_follower()?;
                return Ok(None);
            }
            Ok(Err(error)) if error.is::<Replaced>() => {
                return self.enter_lineage(error.downcast()?);
            }
            Ok(delivery) => delivery?,
            Err(RecvTimeoutError::Timeout) => return Ok(None),
            Err(RecvTimeoutError::Disconnected) => bail!("the consumer has already failed"),
        };
        let Delivery { mut batch, places, histories, lineage, losses } = delivery;
        // No sooner, or a cluster that is refused for its history would leave its lineage here.
        self.position.set_format(lineage, losses);
        let (mut places, mut histories) = (places.into_iter(), BTreeMap::from_iter(histories));
        batch.pieces.retain(|(partition, pieces)| {
            let place = places.next().expect("each has one");
            let is_admitted = self.withheld.as_mut().is_none_or(|it| it.admits(*partition, pieces));
            if is_admitted {
                self.position.advance(*partition, place);
                if let Some(history) = histories.remove(partition) {
                    self.histories[usize::from(*partition)] = history;
                }
            }
            is_admitted
        });
        self.has_batch = true;
        Ok(Some(batch))
    }

    fn restart_follower(&mut self) -> Result<()> {
        self.withheld.iter_mut().for_each(Withheld::clear);
        let (admin, transport) = (self.admin.clone(), self.transport.clone());
        (self.outbox, self.deliveries) = Follower::spawn(
            admin,
            transport,
            &self.position,
            Start::Again,
            Arc::clone(&self.catch_up_bytes),
        )?;
        Ok(())
    }

    /// The position may be from a rival recovery, which has used the same epochs as the new lineage,
    /// or higher ones. Streams cannot compare such histories, so those partitions start again.
    fn enter_lineage(&mut self, Replaced { by, first_epoch }: Replaced) -> Result<Option<Batch>> {
        let mut resets = Vec::new();
        for (partition, history) in (0..).zip(&mut self.histories) {
            if history.last_epoch() >= first_epoch {
                *history = History::default();
                self.position.advance(partition, Place::default());
                let feed = Feed::default();
                feed.reset();
                resets.push((partition, feed.take()));
            }
        }
        self.position.set_lineage(Some(by));
        self.restart_follower()?;
        if resets.is_empty() {
            return Ok(None);
        }
        tracing::warn!(
            partitions = resets.len(),
            "a recovery has dropped the side that was followed"
        );
        // The batch has no times, and so needs no clock lag.
        Ok(Some(Batch::new(resets, 0)))
    }

    /// The position after the last batch that was returned.
    pub fn position(&self) -> &Position {
        &self.position
    }

    /// How much has arrived for partitions that were behind. It rises while a snapshot is on its
    /// way, which no batch shows until its end.
    pub fn catch_up_bytes(&self) -> u64 {
        self.catch_up_bytes.load(Relaxed)
    }

    /// Whether the batches so far hold all that `partition` had committed at `point`.
    pub fn progress(&self, partition: PartitionId, point: CommitPoint) -> Progress {
        match self.position.seqno(partition) {
            Some(seqno) => point.progress(&self.histories[usize::from(partition)], seqno),
            None => Progress::Elsewhere,
        }
    }
}

/// Fails if a node runs another application, whose changes would make no sense here.
pub fn ensure_seat_store(nodes: &[NodeStatus]) -> Result<()> {
    match nodes.iter().find(|node| !["", "seats"].contains(&&*node.application)) {
        Some(node) => bail!("the cluster runs {}, and not the seat store", node.application),
        None => Ok(()),
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        self.outbox.send(Message::Stop);
    }
}
