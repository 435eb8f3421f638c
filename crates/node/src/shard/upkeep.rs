//! Shares the lane of upkeep, so that the work that frees memory never queues behind the work that
//! fills it (rule D2).

use std::collections::VecDeque;

use super::job::{Job, TaskWithBytes, Work};
use super::lanes::Lane;
use super::slot::is_reading;
use super::tables::Effect;
use super::{Next, Shard};
use crate::Table;
use crate::messages::{Purpose, Task, weight};

#[derive(Clone, Copy)]
enum Kind {
    Task,
    /// A task of a table that a checkpoint waits for. A checkpoint asks for only a few tables at a
    /// time, so it would never end if each had to wait for all the others' tasks.
    AwaitedTask,
    Expiry,
    EvictionOrCompaction,
}

/// Each turn goes to the first kind in its row that has work. Tasks get half of the turns.
const TURNS: [[Kind; 4]; 4] = {
    use Kind::{AwaitedTask, EvictionOrCompaction, Expiry, Task};
    [
        [Task, AwaitedTask, Expiry, EvictionOrCompaction],
        [Expiry, EvictionOrCompaction, Task, AwaitedTask],
        [AwaitedTask, Task, EvictionOrCompaction, Expiry],
        [EvictionOrCompaction, Expiry, AwaitedTask, Task],
    ]
};

/// While memory is short, this many steps of eviction may go before each turn. Every round sends the
/// tables back to the first stage, so a slower eviction would never reach those that free much.
const EXTRA_STEPS: usize = 16;

#[derive(Default)]
pub(super) struct Upkeep {
    turn: usize,
    /// The steps of eviction that have gone ahead of that turn.
    extra_steps: usize,
    has_just_evicted: bool,
    /// The slots whose next task has yet to have its turn.
    pub with_tasks: VecDeque<usize>,
    /// The slot of each queued task that is a checkpoint's.
    awaited: VecDeque<usize>,
}

fn is_for_checkpoint<T: Table>(task: &Task<T>) -> bool {
    matches!(task, Task::Freeze { purpose: Purpose::Checkpoint(_), .. } | Task::TakeStack(_))
}

impl<T: Table> Shard<T> {
    #[inline]
    pub(super) fn add_task(&mut self, index: usize, task: TaskWithBytes<T>) {
        self.upkeep.awaited.extend(is_for_checkpoint(&task.task).then_some(index));
        self.slots[index].tasks.push_back(task);
        self.offer_tasks(index);
    }

    /// Gives a table's next task a place in the line, unless it has one.
    #[inline]
    pub(super) fn offer_tasks(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        if !slot.tasks.is_empty() && !std::mem::replace(&mut slot.has_offered_tasks, true) {
            self.upkeep.with_tasks.push_back(index);
        }
    }

    pub(super) fn next_upkeep(&mut self, batches: bool) -> Option<Next<T>> {
        self.age_tables();
        if let Some((index, work)) = self.next_extra_step() {
            return Some(Next::Job(self.begin_upkeep(index, work)));
        }
        self.upkeep.extra_steps = 0;
        let kinds = TURNS[self.upkeep.turn];
        self.upkeep.turn = (self.upkeep.turn + 1) % TURNS.len();
        kinds.into_iter().find_map(|kind| {
            let (index, work) = match kind {
                Kind::Task if batches && self.line_up_changes() => return Some(Next::Batch),
                Kind::Task => self.next_task(),
                Kind::AwaitedTask => self.next_awaited_task(),
                Kind::Expiry => self.next_expiry(),
                Kind::EvictionOrCompaction => self.next_eviction_or_compaction(),
            }?;
            Some(Next::Job(self.begin_upkeep(index, work)))
        })
    }

    /// A checkpoint's tasks free memory too, so they get every other one.
    fn next_extra_step(&mut self) -> Option<(usize, Work<T>)> {
        let is_short = self.pressure.eviction.is_some() && self.pressure.eviction_rest == 0;
        if !is_short || self.upkeep.extra_steps >= EXTRA_STEPS {
            return None;
        }
        self.upkeep.extra_steps += 1;
        let is_checkpoints_turn = self.upkeep.extra_steps.is_multiple_of(2);
        let awaited = is_checkpoints_turn.then(|| self.next_awaited_task()).flatten();
        let has_evicted = self.upkeep.has_just_evicted;
        let next = awaited.or_else(|| self.next_eviction_or_compaction());
        // A compaction alone lasts for seconds, and changes cannot wait that long.
        if !has_evicted && matches!(next, Some((_, Work::Compact))) {
            self.upkeep.extra_steps = EXTRA_STEPS;
        }
        next
    }

    fn begin_upkeep(&mut self, index: usize, work: Work<T>) -> Job<T> {
        let pins = match work {
            Work::Task(_) => self.slots[index].task_pins.take(),
            Work::Expire => self.slots[index].expiry_pins.take(),
            _ => None,
        };
        self.begin(self.partition_in(index), Lane::Upkeep, work, pins)
    }

    fn next_expiry(&mut self) -> Option<(usize, Work<T>)> {
        let (answered, pressure) = (self.time.answered(), self.pressure);
        let readiness = |index: usize| {
            self.slots[index].readiness_for_expiry(answered, pressure, &self.settings)
        };
        let index = self.expiry.next(self.millis(), pressure.is_memory_short, readiness)?;
        Some((index, Work::Expire))
    }

    /// They take turns. Under load eviction never ends, and only a compaction shrinks the process.
    fn next_eviction_or_compaction(&mut self) -> Option<(usize, Work<T>)> {
        let next = match self.upkeep.has_just_evicted {
            true => self.next_compaction().or_else(|| self.next_eviction()),
            false => self.next_eviction().or_else(|| self.next_compaction()),
        };
        self.upkeep.has_just_evicted = matches!(next, Some((_, Work::Evict(_))));
        next
    }

    fn next_compaction(&mut self) -> Option<(usize, Work<T>)> {
        let now = self.millis();
        let is_stuck = |index: usize| self.slots[index].is_stuck(&self.settings, now);
        let index = self.compaction.next(|index| self.slots[index].tables.is_some(), is_stuck)?;
        Some((index, Work::Compact))
    }

    fn next_task(&mut self) -> Option<(usize, Work<T>)> {
        loop {
            let index = self.upkeep.with_tasks.pop_front()?;
            self.slots[index].has_offered_tasks = false;
            if let Some(work) = self.take_task(index) {
                return Some((index, work));
            }
        }
    }

    fn next_awaited_task(&mut self) -> Option<(usize, Work<T>)> {
        (0..self.upkeep.awaited.len()).find_map(|place| {
            let index = self.upkeep.awaited[place];
            Some((index, self.take_task(index)?))
        })
    }

    #[inline]
    pub(super) fn take_task(&mut self, index: usize) -> Option<Work<T>> {
        let slot = &mut self.slots[index];
        if slot.tables.is_none() || is_reading(&slot.task_pins) {
            return None;
        }
        let mut task = slot.take_task()?;
        // One that has waited for its blocks must not go on to lack others.
        if slot.task_pins.is_none()
            && let used_up @ 1.. = slot.join_changes(&mut task)
        {
            self.finish_task(self.partition_in(index), used_up * weight(0), Effect::None);
        }
        if is_for_checkpoint(&task.task)
            && let Some(place) = self.upkeep.awaited.iter().position(|&it| it == index)
        {
            self.upkeep.awaited.remove(place);
        }
        Some(Work::Task(task))
    }
}
