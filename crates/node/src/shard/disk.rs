//! Sets a job aside while its blocks are read (rule D4).

use braidstream_replication::{Millis, PartitionId};

use super::Shard;
use super::job::Work;
use crate::admission::Wait;
use crate::messages::Report;
use crate::{Lack, Pins, Read, ReadDone, Table};

/// A job's other reads start as these end, so a small job never waits for all of a large one's.
const READS_PER_JOB: usize = 32;
/// A request with fewer blocks ran out of time because of others, so keeping them would not help it.
const MANY_BLOCKS: usize = 512;

/// The blocks of a request that ran out of time. The cache may be too small for them, and each resend
/// would then start from nothing, and get no further.
pub(super) struct SparedPins {
    partition: PartitionId,
    pins: Pins,
    until: Millis,
}

impl<T: Table> Shard<T> {
    #[cold]
    pub(super) fn await_blocks(
        &mut self,
        partition: PartitionId,
        (work, pins, lack): (Work<T>, Option<Pins>, Lack),
    ) {
        let pins = self.start_reads(partition, pins, lack, matches!(work, Work::Expire));
        let index = self.slot_of(partition);
        let slot = &mut self.slots[index];
        match work {
            Work::Request { queued, .. } => {
                self.lookups.note_lack();
                self.put_off(queued, Wait::Blocks).pins = Some(pins);
            }
            Work::Task(task) => {
                slot.put_back(task);
                slot.task_pins = Some(pins);
            }
            Work::Expire => {
                slot.expiry_pins = Some(pins);
                self.expiry.come_back_to(index);
            }
            Work::Compact | Work::Evict(_) => {
                unreachable!("it reads nothing")
            }
        }
    }

    fn start_reads(
        &mut self,
        partition: PartitionId,
        pins: Option<Pins>,
        lack: Lack,
        is_background: bool,
    ) -> Pins {
        if let Some(spared) = self.spared_pins.as_ref().filter(|it| it.partition == partition)
            && lack.block_count() >= MANY_BLOCKS
        {
            spared.pins.yield_to(&lack);
        }
        let pins = pins.unwrap_or_else(|| Pins::new(&self.budgets.pins));
        let reads = pins.extend_by(READS_PER_JOB, partition, lack);
        // The blocks of a larger job would take too much of the shard's own time.
        let is_small = reads.len() < READS_PER_JOB;
        for read in reads.into_iter().map(|read| Read { is_background, ..read }) {
            self.reads.extend(if is_small { self.lookups.offer(read) } else { Some(read) });
        }
        pins
    }

    /// For a request that was given up while its attempt ran.
    #[cold]
    pub(super) fn read_for_resend(
        &mut self,
        partition: PartitionId,
        (_, pins, lack): (Work<T>, Option<Pins>, Lack),
    ) {
        if lack.block_count() >= MANY_BLOCKS {
            let pins = self.start_reads(partition, pins, lack, false);
            self.spare_for_resend(partition, pins);
        }
    }

    /// A shard keeps only the latest such request's blocks.
    #[cold]
    pub(super) fn spare_for_resend(&mut self, partition: PartitionId, pins: Pins) {
        if pins.block_count() >= MANY_BLOCKS {
            let until = self.millis() + self.settings.hold_limit;
            self.spared_pins = Some(SparedPins { partition, pins, until });
        }
    }

    /// They outlast their time while the table is in a job, which may be the resend.
    pub(super) fn drop_old_spared_pins(&mut self) {
        if let Some(SparedPins { partition, until, .. }) = self.spared_pins
            && self.millis() >= until
            && self.slots[self.slot_of(partition)].tables.is_some()
        {
            self.spared_pins = None;
        }
    }

    pub(super) fn finish_read(&mut self, ReadDone { partition, has_chunk, next }: ReadDone) {
        self.reads.extend(next);
        let index = self.slot_of(partition);
        if has_chunk {
            self.results.reports.push((partition, Report::ChunkRead));
        }
        self.offer_tasks(index);
        self.unblock(index);
    }
}
