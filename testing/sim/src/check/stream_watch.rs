//! One stream as the wire shows it.

use anyhow::{Context, Result, bail, ensure};
use braidstream_replication::wire::{
    Data, EndReason, Open, Resume, SnapshotName, StreamId, ToConsumer, ToProducer, Transfer,
};
use braidstream_replication::{NodeId, PartitionId, Replicator, Seqno, State};

use super::{Ledger, Outline, SnapshotWatch};
use crate::coverage::{Coverage, Reached};

pub struct StreamWatch {
    pub partition: PartitionId,
    /// The consumer's log, once it has taken all that was sent.
    log: Outline,
    commit: Seqno,
    /// `None` until the open has arrived.
    producer: Option<ProducerAtOpen>,
    is_accepted: bool,
    is_closed: bool,
    pub is_ended: bool,
    pub is_tampered_with: bool,
    has_sent_records: bool,
    /// How far the consumer has come in a snapshot, and the name of the next to start.
    arrived: Option<Resume>,
    next_snapshot: SnapshotName,
    /// Offers with no data between them count as one.
    offers: u64,
    is_offered: bool,
    pub takes: u64,
    spent: u64,
    limit: u64,
    window: u64,
}

struct ProducerAtOpen {
    is_loaded: bool,
    last: Seqno,
    /// The answer of a brute-force comparison.
    shared: Option<Seqno>,
}

impl StreamWatch {
    pub fn new(partition: PartitionId, stream: StreamId, open: &Open) -> Self {
        Self {
            partition,
            log: Outline::of(&open.history, open.last),
            commit: open.commit,
            producer: None,
            is_accepted: false,
            is_closed: false,
            is_ended: false,
            is_tampered_with: false,
            has_sent_records: false,
            arrived: open.resume,
            next_snapshot: SnapshotName { stream, ordinal: 0 },
            offers: 0,
            is_offered: false,
            takes: 0,
            spent: 0,
            limit: open.credit,
            window: open.credit,
        }
    }

    pub fn note_arrival(&mut self, producer: &Replicator<impl State>) {
        let last = producer.copy_status(self.partition).position.seqno;
        let shared = self.log.shared_with(&Outline::of(producer.history(self.partition), last));
        self.producer = Some(ProducerAtOpen { is_loaded: producer.is_loaded(), last, shared });
    }

    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    pub fn has_arrived(&self) -> bool {
        self.producer.is_some()
    }

    pub fn is_in_a_snapshot(&self) -> bool {
        self.log.is_in_a_snapshot()
    }

    /// Open, with most of its credit back.
    pub fn is_idle(&self) -> bool {
        self.is_accepted && !self.is_closed && self.limit >= self.spent + self.window / 2
    }

    pub fn check_from_consumer(
        &mut self,
        message: &ToProducer,
        consumer: NodeId,
        ledger: &Ledger,
        stretch: u64,
    ) -> Result<()> {
        ensure!(!self.is_closed, "{message:?} follows the close (W1)");
        match *message {
            ToProducer::Open(_) => bail!("a stream id was reused (S4)"),
            ToProducer::Rebuild => {}
            ToProducer::Close(_) => self.is_closed = true,
            ToProducer::Ack { synced, credit } => {
                ensure!(synced <= self.log.last, "{synced} was acknowledged, but never sent");
                let is_durable = (self.log.epoch_at(synced))
                    .is_none_or(|epoch| ledger.has_synced(consumer, epoch, synced));
                ensure!(is_durable, "{synced} was acknowledged before it was synced (W1)");
                ensure!(
                    credit <= self.spent + stretch * self.window,
                    "a stream got unspent credit back (S6)"
                );
                self.limit = self.limit.max(credit);
            }
        }
        Ok(())
    }

    pub fn check_answer(&mut self, message: ToConsumer, coverage: &mut Coverage) -> Result<()> {
        ensure!(!self.is_ended, "{message:?} follows the stream's end (S4)");
        let Some(producer) = &self.producer else { bail!("{message:?} came before the open") };
        let is_loading = matches!(message, ToConsumer::End { reason: EndReason::Loading, .. });
        ensure!(is_loading != producer.is_loaded, "{message:?} misstates loading (S9)");
        let resumes_after = match message {
            ToConsumer::Accept { log_end } => {
                ensure!(!self.is_accepted, "a stream was accepted twice");
                ensure!(log_end == producer.last, "an accept misstates the log's end (F3)");
                self.is_accepted = true;
                Some(self.log.last)
            }
            ToConsumer::End { reason, seqno } => {
                self.is_ended = true;
                (reason == EndReason::Rollback).then_some(seqno)
            }
        };
        coverage.count_if(producer.shared.is_none(), Reached::OpensPastRememberedBranches);
        if let (Some(told), Some(shared)) = (resumes_after, producer.shared) {
            ensure!(told == shared, "{message:?}, but the logs part after {shared} (S1)");
        }
        Ok(())
    }

    pub fn note_offer(&mut self, transfer: Transfer, coverage: &mut Coverage) {
        self.offers += u64::from(!std::mem::replace(&mut self.is_offered, true));
        coverage.count(match transfer {
            Transfer::Records { .. } => Reached::OffersOfRecords,
            Transfer::Snapshot { .. } => Reached::OffersOfSnapshots,
        });
    }

    pub fn check_data(
        &mut self,
        data: &Data,
        bytes: u64,
        snapshots: &mut SnapshotWatch,
        coverage: &mut Coverage,
    ) -> Result<()> {
        ensure!(self.is_accepted && !self.is_ended, "data was sent outside its stream (S4)");
        ensure!(self.spent < self.limit, "data was sent without the stream's credit (S6)");
        ensure!(self.takes >= self.offers, "data was sent before its offer was taken (S10)");
        self.is_offered = false;
        self.spent += bytes;
        coverage.count_if(self.spent >= self.limit, Reached::CreditStalls);
        match *data {
            Data::Changes { commit, records, .. } => {
                self.commit = self.commit.max(commit);
                self.arrived = None;
                self.has_sent_records |= !records.is_empty();
            }
            Data::SnapshotStart { since, to, ref history } => {
                let is_sound = since == 0 || since == self.commit;
                ensure!(is_sound, "a snapshot starts at {since}, not at {} (S2)", self.commit);
                let kind = if since == 0 { Reached::FullImages } else { Reached::PartialSnapshots };
                coverage.count(kind);
                coverage.count_if(self.has_sent_records, Reached::PlacesLost);
                let snapshot = self.next_snapshot;
                snapshots.note_start(
                    snapshot,
                    Data::SnapshotStart { since, to, history: history.clone() },
                );
                self.arrived = Some(Resume { snapshot, chunks: 0 });
                self.next_snapshot.ordinal += 1;
            }
            Data::SnapshotChunk(chunk) => {
                coverage.count_if(braidstream_log::run::is_transfer(chunk), Reached::ChunksOfRuns);
                let at = self.continue_snapshot(Some(chunk), snapshots, coverage)?;
                self.arrived = Some(Resume { chunks: at.chunks + 1, ..at });
            }
            Data::SnapshotEnd => {
                let at = self.continue_snapshot(None, snapshots, coverage)?;
                coverage.count_if(at.chunks > 1, Reached::SnapshotsOfSeveralChunks);
            }
        }
        self.log.take_data(data, |_, _, _| Ok(()))?;
        if *data == Data::SnapshotEnd {
            self.commit = self.log.last;
        }
        Ok(())
    }

    fn continue_snapshot(
        &mut self,
        chunk: Option<&[u8]>,
        snapshots: &mut SnapshotWatch,
        coverage: &mut Coverage,
    ) -> Result<Resume> {
        let at = self.arrived.take().context("a snapshot goes on that the consumer lacks")?;
        if !self.is_in_a_snapshot() {
            self.log.take_data(snapshots.start_of(at.snapshot)?, |_, _, _| Ok(()))?;
            coverage.count(Reached::SnapshotsResumed);
        }
        snapshots.check_next(at, chunk).map(|()| at)
    }
}
