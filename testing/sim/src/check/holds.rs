//! Checks by true time that a hold lasts its time, acknowledged or not (rules T2 and T3).
//!
//! It reads no deadline and no node's clock. A hold counts from some moment between its sending and
//! its commit. It ends when a commit takes its value away without its owner having asked, and no
//! request that is sent after its time may find it, nor one that follows a write that was.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use braidstream_check::expiry::{early_by, late_by};
use braidstream_replication::{Millis, PartitionId, Seqno};

use super::{Command, FIELDS, FIRST_UNIX_TIME, Ledger, Lifetime, Operation, Value, encoding};
use crate::clock_faults::HUGE_STEP;
use crate::coverage::{Coverage, Reached};

#[derive(Debug)]
struct Hold {
    partition: PartitionId,
    key: usize,
    value: Value,
    lifetime: Lifetime,
    sent_at: Millis,
    /// The state that its request left, or if its outcome is unknown, one from before.
    seqno: Seqno,
    acknowledged_at: Option<Millis>,
}

/// Stretches of true time. The last may be open.
#[derive(Default)]
struct Spans(Vec<Range<Millis>>);

impl Spans {
    fn set(&mut self, is_within: bool, now: Millis) {
        match self.0.last_mut().filter(|it| it.end == Millis::MAX) {
            None if is_within => self.0.push(now..Millis::MAX),
            Some(open) if !is_within => open.end = now,
            _ => {}
        }
    }

    fn touch(&self, from: Millis, to: Millis) -> bool {
        self.0.iter().any(|it| it.start <= to && from < it.end)
    }
}

#[derive(Default)]
pub struct Holds {
    holds: Vec<Hold>,
    /// The values that owners gave up or replaced, each with the seqnos that may have done it.
    released: Vec<(Value, Range<Seqno>)>,
    /// The same for the requests that take a field whatever it holds.
    popped: Vec<((PartitionId, usize), Range<Seqno>)>,
    /// For each hold, when the last request that found it was sent, or a write that came before that.
    found: BTreeMap<Value, Millis>,
    /// When half of the clocks or more may have been wrong, so that nothing is promised.
    outvoted: Spans,
    /// From when cluster time may have gone back, until the time is mended. Holds may be late.
    stepped: Spans,
    /// The same for losses of a known size. Holds may be late by that much.
    losses: Vec<(Millis, Range<Millis>)>,
    /// Most wall clocks minus true time, and when they showed each earlier value.
    wall_offset: i64,
    earlier_walls: Vec<(i64, Range<Millis>)>,
    walls_set_at: Millis,
}

impl Holds {
    pub fn note_reply(&mut self, operation: &Operation, reply: &[u8], seqno: Seqno, now: Millis) {
        self.note_releases(operation, seqno..seqno + 1);
        for command in encoding::granted_holds(&operation.commands, reply) {
            self.note_hold(operation, command, seqno, Some(now));
        }
    }

    pub fn note_unknown(&mut self, operation: &Operation) {
        self.note_releases(operation, operation.floor + 1..Seqno::MAX);
        let commands = operation.commands.iter();
        commands.for_each(|command| self.note_hold(operation, command, operation.floor, None));
    }

    fn note_hold(
        &mut self,
        &Operation { partition, sent_at, .. }: &Operation,
        command: &Command,
        seqno: Seqno,
        acknowledged_at: Option<Millis>,
    ) {
        if let Command::Hold { key, value, lifetime } = command.clone() {
            let hold = Hold { partition, key, value, lifetime, sent_at, seqno, acknowledged_at };
            self.holds.push(hold);
        }
    }

    pub fn note_found(&mut self, value: &Value, during: Range<Millis>, found_at: Millis) {
        if self.is_end_promised(during.start, during.end) {
            let latest = self.found.entry(value.clone()).or_default();
            *latest = found_at.max(*latest);
        }
    }

    fn is_end_promised(&self, from: Millis, to: Millis) -> bool {
        !self.outvoted.touch(from, to) && !self.stepped.touch(from, to)
    }

    fn note_releases(&mut self, operation: &Operation, seqnos: Range<Seqno>) {
        for command in &operation.commands {
            if let Command::Swap { expected, .. } | Command::Release { expected, .. } = command {
                self.released.push((expected.clone(), seqnos.clone()));
            } else if let Command::Pop(key) = *command {
                self.popped.push(((operation.partition, key), seqnos.clone()));
            }
        }
    }

    pub fn note_outvoted(&mut self, now: Millis) {
        self.outvoted.set(true, now);
    }

    pub fn allow_loss(&mut self, loss: Millis, now: Millis) {
        self.losses.push((loss, now..Millis::MAX));
    }

    pub fn note_mended(&mut self, now: Millis) {
        self.outvoted.set(false, now);
        self.stepped.set(false, now);
        self.losses.iter_mut().for_each(|(_, during)| during.end = during.end.min(now));
    }

    /// Most wall clocks are being set to `offset`, and the last of them is by `done_by`.
    pub fn note_walls(&mut self, offset: i64, now: Millis, done_by: Millis) {
        self.earlier_walls.push((self.wall_offset, self.walls_set_at..done_by + 1));
        if (1..HUGE_STEP).contains(&(self.wall_offset - offset)) {
            self.stepped.set(true, now);
        }
        (self.wall_offset, self.walls_set_at) = (offset, now);
    }

    /// The time on most wall clocks.
    pub fn unix_time(&self, now: Millis) -> u64 {
        (FIRST_UNIX_TIME + now).strict_add_signed(self.wall_offset)
    }

    pub fn finish(&self, ledgers: &[Ledger], coverage: &mut Coverage) -> Result<()> {
        for hold in &self.holds {
            let committed = &ledgers[usize::from(hold.partition)].committed;
            let is_there = |seqno: &usize| {
                committed[*seqno].state[hold.key].as_ref().is_some_and(|it| it.value == hold.value)
            };
            let mut seqnos = hold.seqno as usize..committed.len();
            let Some(first) = seqnos.find(|it| hold.acknowledged_at.is_some() || is_there(it))
            else {
                continue;
            };
            if !is_there(&first) {
                // Its time was taken to have passed.
                self.check_end(hold, hold.acknowledged_at.expect("it was searched for"), coverage)?;
                continue;
            }
            self.check_found(hold, committed[first].stamp.at, coverage)?;
            if let Some(end) = seqnos.find(|it| !is_there(it)) {
                let is_released = |(value, seqnos): &(Value, Range<Seqno>)| {
                    *value == hold.value && seqnos.contains(&(end as Seqno))
                };
                let is_popped = |(place, seqnos): &(_, Range<Seqno>)| {
                    *place == (hold.partition, hold.key) && seqnos.contains(&(end as Seqno))
                };
                if !self.released.iter().any(is_released) && !self.popped.iter().any(is_popped) {
                    self.check_end(hold, committed[end].stamp.at, coverage)?;
                }
            }
        }
        Ok(())
    }

    fn check_end(&self, hold: &Hold, ended_at: Millis, coverage: &mut Coverage) -> Result<()> {
        if self.outvoted.touch(hold.sent_at, ended_at) {
            return Ok(());
        }
        let due_at = self.due_at(hold, hold.sent_at, ended_at, i64::max);
        let [due, ended] = [due_at, ended_at].map(Duration::from_millis);
        if let Some(error) = early_by(due, ended) {
            bail!("a hold ended {error:?} early, at {ended_at} (T2, T3): {hold:?}");
        }
        coverage.count_if(FIELDS.contains(&hold.key), Reached::FieldsThatLasted);
        coverage.count(match (hold.acknowledged_at, hold.lifetime) {
            (None, _) => Reached::UnacknowledgedHoldsThatLasted,
            (_, Lifetime::For(_)) => Reached::HoldsThatLasted,
            (_, Lifetime::Until(_)) => Reached::AbsoluteHoldsThatLasted,
        });
        Ok(())
    }

    fn check_found(&self, hold: &Hold, began_by: Millis, coverage: &mut Coverage) -> Result<()> {
        let is_judged = |&&at: &&Millis| self.is_end_promised(hold.sent_at, at.max(began_by));
        if let Some(&found_at) = self.found.get(&hold.value).filter(is_judged) {
            let due_at = self.due_at(hold, began_by, began_by, i64::min);
            let is_met =
                |it: &Range<_>| it.start <= found_at.max(began_by) && hold.sent_at < it.end;
            let lost: Millis = self.losses.iter().filter(|it| is_met(&it.1)).map(|it| it.0).sum();
            let [due, found] = [due_at + lost, found_at].map(Duration::from_millis);
            if let Some(error) = late_by(due, found) {
                bail!("a hold was found {error:?} after its time, at {found_at} (T2): {hold:?}");
            }
            coverage.count(Reached::HoldsFoundInTime);
        }
        Ok(())
    }

    /// If it counts from `start`, and by a `pick` of what most wall clocks have shown until `ended_at`.
    fn due_at(
        &self,
        hold: &Hold,
        start: Millis,
        ended_at: Millis,
        pick: fn(i64, i64) -> i64,
    ) -> Millis {
        match hold.lifetime {
            Lifetime::For(millis) => start + millis,
            Lifetime::Until(time) => {
                let present = (self.wall_offset, self.walls_set_at..Millis::MAX);
                let walls = (self.earlier_walls.iter().chain([&present]))
                    .filter(|(_, shown)| shown.start <= ended_at && hold.sent_at < shown.end)
                    .map(|&(offset, _)| offset)
                    .reduce(pick)
                    .expect("they always show some time");
                time.saturating_sub_signed(walls).saturating_sub(FIRST_UNIX_TIME)
            }
        }
    }
}
