//! Sets a job aside while its blocks are read (rule D4), and has tables evict what is on disk (rule D2).

use braidstream_replication::PartitionId;

use super::Shard;
use super::job::Work;
use crate::admission::Wait;
use crate::messages::Report;
use crate::{Eviction, Lack, Pins, Read, ReadDone, Table};

/// A job's other reads start as these end, so a small job never waits for all of a large one's.
const READS_PER_JOB: usize = 32;

/// Goes round the tables, which take one step each.
#[derive(Default)]
pub(super) struct EvictionHand {
    slot: usize,
    /// No table has anything more to evict at this level.
    pub exhausted: Option<Eviction>,
}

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
        self.reads.extend(reads.into_iter().map(|read| Read { is_background, ..read }));
        let slot = &mut self.slots[index];
        match work {
            Work::Request { queued, .. } => self.put_off(queued, Wait::Blocks).pins = Some(pins),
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

    pub(super) fn next_eviction(&mut self) -> Option<(usize, Work<T>)> {
        let wanted = self.pressure.eviction.filter(|&it| Some(it) > self.eviction.exhausted)?;
        let mut indexes = (self.eviction.slot + 1..self.slots.len()).chain(0..=self.eviction.slot);
        let is_due = |&index: &usize| {
            self.slots.get(index).is_some_and(|it| it.tables.is_some() && it.evicted < Some(wanted))
        };
        let Some(index) = indexes.find(is_due) else {
            // A table that is in a job is looked at again when that has ended.
            if self.running.is_empty() {
                self.eviction.exhausted = Some(wanted);
            }
            return None;
        };
        self.eviction.slot = index;
        Some((index, Work::Evict(wanted)))
    }
}
