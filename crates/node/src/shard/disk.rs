//! Sets a job aside while its blocks are read (rule D4).

use braidstream_replication::PartitionId;

use super::Shard;
use super::job::Work;
use crate::admission::Wait;
use crate::messages::Report;
use crate::{Lack, Pins, Read, ReadDone, Table};

/// A job's other reads start as these end, so a small job never waits for all of a large one's.
const READS_PER_JOB: usize = 32;

impl<T: Table> Shard<T> {
    #[cold]
    pub(super) fn await_blocks(
        &mut self,
        partition: PartitionId,
        (work, pins, lack): (Work<T>, Option<Pins>, Lack),
    ) {
        let (index, pins) =
            (self.slot_of(partition), pins.unwrap_or_else(|| Pins::new(&self.budgets.pins)));
        let (reads, is_background) =
            (pins.extend_by(READS_PER_JOB, partition, lack), matches!(work, Work::Expire));
        // The blocks of a larger job would take too much of the shard's own time.
        let is_small = reads.len() < READS_PER_JOB;
        for read in reads.into_iter().map(|read| Read { is_background, ..read }) {
            self.reads.extend(if is_small { self.lookups.offer(read) } else { Some(read) });
        }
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
