//! Sends the source's batches to the standby's partitions.

use std::io;

use anyhow::{Context, Result, ensure};
use braidstream_replication::codec::Reader;
use braidstream_replication::{PartitionId, Seqno};
use braidstream_seats::table::decode_chunk;
use braidstream_seats::table::standby::{Conversion, Entries, Place, Put, Request, Verdict};
use braidstream_tail::{Batch, Position, Raw};

use crate::cluster::Partitions;

/// What is sent before the answers are read.
const ROUND_BYTES: usize = 4 << 20;

/// Where a partition of the standby stands.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub place: Option<Place>,
    /// The source's stream starts from nothing, so its keys are replaced.
    pub starts_anew: bool,
}

pub fn place_in(position: &Position, partition: PartitionId) -> Option<Place> {
    position.record(partition).map(|(seqno, branch)| Place { seqno, branch })
}

/// One thread's.
pub struct Sender<'a> {
    partitions: Partitions<'a>,
    /// The most that one change may apply.
    entries: u32,
    /// At most one for each partition.
    round: Vec<(PartitionId, Put, Vec<u8>)>,
    round_bytes: usize,
    /// A full standby takes its writes too.
    pub may_overfill: bool,
}

/// What a batch has for one partition.
struct Share {
    partition: PartitionId,
    /// Of the next part.
    put: Put,
    entries: Entries,
    /// The entries so far go up to here.
    seqno: Seqno,
    /// Where the snapshot that is being read starts, or `None` if it is full.
    since: Option<Seqno>,
    owes_clear: bool,
    times: Conversion,
}

impl<'a> Sender<'a> {
    pub fn new(partitions: Partitions<'a>, entries: u32) -> Self {
        Self { partitions, entries, round: Vec::new(), round_bytes: 0, may_overfill: false }
    }

    /// Takes partitions from their `cursors` to `position`. Some of that is left for [`Self::flush`].
    pub fn add(
        &mut self,
        batch: Batch,
        (cursors, position): (&[Cursor], &Position),
        times: Conversion,
    ) -> Result<()> {
        let (mut left, mut shares) = (batch.partitions().into_iter(), None::<Share>);
        let mut reach = |this: &mut Self, share: &mut Option<Share>, wanted| -> Result<()> {
            while share.as_ref().map(|it| it.partition) != wanted
                || (wanted.is_none() && left.len() > 0)
            {
                share.take().map_or(Ok(()), |it| this.end(it))?;
                let Some(partition) = left.next() else { break };
                let to = place_in(position, partition).context("a batch has no position")?;
                *share = Some(this.begin(partition, cursors[usize::from(partition)], to, times));
            }
            Ok(())
        };
        let mut failure = None;
        let visited = batch.for_each_raw(|partition, raw| {
            let taken = reach(self, &mut shares, Some(partition))
                .and_then(|()| self.take(shares.as_mut().expect("it is in the batch"), raw));
            taken.map_err(|error| io::Error::other(failure.insert(error).to_string()))
        });
        // `visited` has only the first line of a failure, without its causes.
        failure.map_or(Ok(()), Err)?;
        visited?;
        reach(self, &mut shares, None)
    }

    /// Gives a partition a place at which its keys are already the source's.
    pub fn adopt(&mut self, partition: PartitionId, place: Place) -> Result<()> {
        let cursor = Cursor { place: None, starts_anew: false };
        let share = self.begin(partition, cursor, place, Conversion::default());
        self.end(share)
    }

    fn begin(&self, partition: PartitionId, cursor: Cursor, to: Place, times: Conversion) -> Share {
        let (turn, from, id) = (self.partitions.turn, cursor.place, rand::random());
        let put = Put { turn, from, to, id, part: 0, is_last: false, entries: self.entries };
        let (mut entries, mut seqno) = (Entries::default(), from.map_or(0, |it| it.seqno));
        if cursor.starts_anew {
            entries.add_clear(0);
            seqno = 0;
        }
        Share { partition, put, entries, seqno, since: None, owes_clear: false, times }
    }

    fn take(&mut self, share: &mut Share, raw: Raw) -> Result<()> {
        match raw {
            Raw::Changes(changes) => {
                let mut reader = Reader(changes);
                while !reader.is_empty() {
                    if share.entries.is_half_full() {
                        self.cut(share)?;
                    }
                    share.seqno = reader.varint()?;
                    share.entries.add_change(share.seqno, reader.bytes()?, share.times)?;
                    self.queue_full_parts(share)?;
                }
            }
            Raw::Snapshot { is_full } => {
                (share.since, share.owes_clear) = ((!is_full).then_some(share.seqno), is_full);
            }
            Raw::Chunk(chunk) => {
                let end = decode_chunk(chunk, drop)?.seqno;
                if std::mem::take(&mut share.owes_clear) {
                    share.entries.add_clear(end);
                }
                share.seqno = share.seqno.max(end);
                share.entries.add_chunk(share.since, chunk, share.times)?;
                self.queue_full_parts(share)?;
            }
        }
        Ok(())
    }

    /// Spares a busy partition a parcel, if the change that was read last has a known branch.
    fn cut(&mut self, share: &mut Share) -> Result<()> {
        let Put { to, part, .. } = share.put;
        if part == 0 && share.seqno >= to.branch.first {
            let to = Place { seqno: share.seqno, ..to };
            let put = Put { to, is_last: true, ..share.put };
            self.queue(share.partition, put, share.entries.take_last_part())?;
            (share.put.from, share.put.id) = (Some(to), rand::random());
        }
        Ok(())
    }

    fn queue_full_parts(&mut self, share: &mut Share) -> Result<()> {
        for part in share.entries.take_full_parts() {
            self.queue(share.partition, share.put, part)?;
            share.put.part += 1;
        }
        Ok(())
    }

    fn end(&mut self, mut share: Share) -> Result<()> {
        let put = Put { is_last: true, ..share.put };
        self.queue(share.partition, put, share.entries.take_last_part())
    }

    fn queue(&mut self, partition: PartitionId, put: Put, entries: Vec<u8>) -> Result<()> {
        if self.round.last().is_some_and(|it| it.0 == partition) || self.round_bytes > ROUND_BYTES {
            self.flush()?;
        }
        if put.part == 0 && !put.is_last {
            self.flush()?;
            self.partitions.yield_to_rival(partition)?;
        }
        self.round_bytes += entries.len();
        self.round.push((partition, put, entries));
        Ok(())
    }

    /// Returns once all that was added is committed. After an error, drop the sender.
    pub fn flush(&mut self) -> Result<()> {
        while !self.round.is_empty() {
            for (partition, put, entries) in &self.round {
                let request =
                    if self.may_overfill { Request::PutBeyondLimit } else { Request::Put };
                self.partitions.push(*partition, request(*put), entries);
            }
            let mut verdicts = self.partitions.send()?.into_iter().map(|it| it.verdict);
            ensure!(
                verdicts.clone().all(|it| it != Verdict::Conflict),
                "another follower has got ahead, or the standby has taken over"
            );
            self.round.retain(|_| verdicts.next() == Some(Verdict::Early));
            self.partitions.settle(self.round.iter().map(|it| it.0).collect(), self.entries)?;
        }
        self.round_bytes = 0;
        Ok(())
    }
}
