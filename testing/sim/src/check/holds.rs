//! Checks by true time that no acknowledged hold ends early (rules T2 and T3).
//!
//! It reads no deadline and no node's clock. A hold counts from when its client sent it, and ends
//! when a commit takes its value away without its owner having asked.

use std::ops::Range;

use anyhow::{Result, ensure};
use braidstream_replication::{Millis, PartitionId, Seqno};

use super::model::{self, Command, Lifetime, Value};
use super::{FIRST_UNIX_TIME, Ledger, Operation};
use crate::coverage::{Coverage, Reached};

const MAX_EARLINESS: Millis = 100;

#[derive(Debug)]
struct Hold {
    partition: PartitionId,
    key: usize,
    value: Value,
    lifetime: Lifetime,
    /// The state that its request left.
    seqno: Seqno,
    sent_at: Millis,
    acknowledged_at: Millis,
}

#[derive(Default)]
pub struct Holds {
    acknowledged: Vec<Hold>,
    /// The values that owners gave up or replaced, each with the seqnos that may have done it.
    released: Vec<(Value, Range<Seqno>)>,
    /// When half of the clocks or more may have been wrong, so that nothing is promised.
    outvoted: Vec<Range<Millis>>,
    /// Most wall clocks minus true time, and when the cluster may have gone by each earlier value.
    wall_offset: i64,
    earlier_walls: Vec<(i64, Range<Millis>)>,
    walls_set_at: Millis,
}

impl Holds {
    pub fn note_reply(&mut self, operation: &Operation, reply: &[u8], seqno: Seqno, now: Millis) {
        let Operation { partition, sent_at, .. } = *operation;
        self.note_releases(operation, seqno..seqno + 1);
        for (command, line) in operation.commands.iter().zip(model::first_lines(reply)) {
            if let (Command::Hold { key, value, lifetime }, b"+OK") = (command.clone(), line) {
                self.acknowledged.push(Hold {
                    partition,
                    key,
                    value,
                    lifetime,
                    seqno,
                    sent_at,
                    acknowledged_at: now,
                });
            }
        }
    }

    pub fn note_releases(&mut self, operation: &Operation, seqnos: Range<Seqno>) {
        for command in &operation.commands {
            if let Command::Swap { expected, .. } | Command::Release { expected, .. } = command {
                self.released.push((expected.clone(), seqnos.clone()));
            }
        }
    }

    pub fn set_outvoted(&mut self, is_outvoted: bool, now: Millis) {
        match self.outvoted.last_mut().filter(|it| it.end == Millis::MAX) {
            None if is_outvoted => self.outvoted.push(now..Millis::MAX),
            Some(open) if !is_outvoted => open.end = now,
            _ => {}
        }
    }

    /// Most wall clocks are being set to `offset`. The cluster must know it by `known_by`.
    pub fn note_walls(&mut self, offset: i64, now: Millis, known_by: Millis) {
        self.earlier_walls.push((self.wall_offset, self.walls_set_at..known_by));
        (self.wall_offset, self.walls_set_at) = (offset, now);
    }

    /// The time on most wall clocks.
    pub fn unix_time(&self, now: Millis) -> u64 {
        (FIRST_UNIX_TIME + now).strict_add_signed(self.wall_offset)
    }

    pub fn finish(&self, ledgers: &[Ledger], coverage: &mut Coverage) -> Result<()> {
        for hold in &self.acknowledged {
            let Some(ended_at) = self.end_of(hold, &ledgers[usize::from(hold.partition)]) else {
                continue;
            };
            if self.outvoted.iter().any(|it| it.start <= ended_at && hold.sent_at < it.end) {
                continue;
            }
            let early_by = self.due_at(hold, ended_at).saturating_sub(ended_at);
            ensure!(
                early_by <= MAX_EARLINESS,
                "a hold ended {early_by} ms early, at {ended_at} (T2, T3): {hold:?}"
            );
            coverage.count(match hold.lifetime {
                Lifetime::For(_) => Reached::HoldsThatLasted,
                Lifetime::Until(_) => Reached::AbsoluteHoldsThatLasted,
            });
        }
        Ok(())
    }

    /// `None` if it is still held, or if its owner ended it.
    fn end_of(&self, hold: &Hold, ledger: &Ledger) -> Option<Millis> {
        let (seqno, end) =
            (hold.seqno..).zip(&ledger.committed[hold.seqno as usize..]).find(|(_, it)| {
                it.state[hold.key].as_ref().is_none_or(|item| item.value != hold.value)
            })?;
        let is_released = |(value, seqnos): &(Value, Range<Seqno>)| {
            *value == hold.value && seqnos.contains(&seqno)
        };
        let ended_at = end.stamp.at.max(hold.acknowledged_at);
        (!self.released.iter().any(is_released)).then_some(ended_at)
    }

    fn due_at(&self, hold: &Hold, ended_at: Millis) -> Millis {
        match hold.lifetime {
            Lifetime::For(millis) => hold.sent_at + millis,
            Lifetime::Until(time) => {
                let present = (self.wall_offset, self.walls_set_at..Millis::MAX);
                let latest_walls = (self.earlier_walls.iter().chain([&present]))
                    .filter(|(_, shown)| shown.start <= ended_at && hold.sent_at < shown.end)
                    .map(|&(offset, _)| offset)
                    .fold(i64::MIN, i64::max);
                time.strict_sub_signed(latest_walls).saturating_sub(FIRST_UNIX_TIME)
            }
        }
    }
}
