//! Shares the room for changes that expand among the partitions that wait for it (rules D2 and S6).

use std::collections::VecDeque;

use braidstream_replication::PartitionId;
use foldhash::HashMap;

/// Large expansions wait from this fraction of the backlog at which credit is withheld.
const BACKLOG_PER_LARGE: u64 = 8;
/// An expansion is small up to this fraction of that backlog.
const BACKLOG_PER_SMALL: u64 = 2_048;
/// A spell lasts until the shards have done this many times that backlog.
const BACKLOGS_PER_SPELL: u64 = 64;
/// How many turns of a spell each partition is sure to get.
const FAIR_TURNS: u32 = 4;

/// The shards' work, by weight.
#[derive(Clone, Copy)]
pub(super) struct Work {
    pub backlog: u64,
    pub done: u64,
}

pub(super) struct Expansions {
    /// The backlog at which credit is withheld.
    limit: u64,
    /// The node takes no more from its peers until a checkpoint has freed memory.
    is_overrun: bool,
    line: VecDeque<PartitionId>,
    /// By partition.
    is_in_line: Vec<bool>,
    /// It has come first in the line, and has yet to ask again.
    called: Option<PartitionId>,
    done_at_last_call: u64,
    /// Memory has been overrun since this much work was done.
    spell_began_at: Option<u64>,
    /// How many turns each partition has had in that spell.
    turns: HashMap<PartitionId, u32>,
}

impl Expansions {
    pub fn new(partitions: usize, limit: u64) -> Self {
        let (is_overrun, line, called, done_at_last_call, spell_began_at, turns) =
            Default::default();
        let is_in_line = vec![false; partitions];
        Self {
            limit,
            is_overrun,
            line,
            is_in_line,
            called,
            done_at_last_call,
            spell_began_at,
            turns,
        }
    }

    /// If not, the partition waits in line. A small one goes whenever other changes do.
    pub fn admit(&mut self, partition: PartitionId, bytes: u64, work: Work) -> bool {
        let is_admitted = self.called.take_if(|it| *it == partition).is_some()
            || match bytes <= self.limit / BACKLOG_PER_SMALL {
                true => self.is_open(work),
                false => self.line.is_empty() && self.is_open(work) && self.has_room(work),
            };
        if !is_admitted && !std::mem::replace(&mut self.is_in_line[usize::from(partition)], true) {
            self.line.push_back(partition);
        }
        is_admitted
    }

    /// The next partition that may take one expansion, however large.
    ///
    /// Other changes can keep the backlog long for good, so the line also gets a share of the work.
    pub fn call_next(&mut self, work: Work, is_overrun: bool) -> Option<PartitionId> {
        self.note_overrun(is_overrun, work);
        let is_due = work.done - self.done_at_last_call > self.limit / BACKLOG_PER_LARGE;
        let may_go = self.is_open(work) && (self.has_room(work) || is_due);
        self.called = may_go.then(|| self.line.remove(self.next_place()?)).flatten();
        if self.called.is_some() || self.line.is_empty() {
            self.done_at_last_call = work.done;
        }
        let called = self.called?;
        self.is_in_line[usize::from(called)] = false;
        if self.spell_began_at.is_some() {
            *self.turns.entry(called).or_default() += 1;
        }
        Some(called)
    }

    fn note_overrun(&mut self, is_overrun: bool, work: Work) {
        self.is_overrun = is_overrun;
        let spell = self.limit.saturating_mul(BACKLOGS_PER_SPELL);
        if self.spell_began_at.take_if(|began_at| work.done - *began_at > spell).is_some() {
            self.turns = HashMap::default();
        }
        self.spell_began_at = self.spell_began_at.or(is_overrun.then_some(work.done));
    }

    /// If the waiters' values do not fit in memory together, equal turns would load each again for
    /// every change. So after a few each, the partition that has had the most goes on.
    fn next_place(&self) -> Option<usize> {
        let turns = || self.line.iter().map(|it| self.turns.get(it).copied().unwrap_or(0));
        let busiest = || turns().enumerate().max_by_key(|it| it.1).map(|it| it.0);
        turns().position(|it| it < FAIR_TURNS).or_else(busiest)
    }

    pub fn waiting(&self) -> impl Iterator<Item = PartitionId> {
        self.line.iter().copied()
    }

    fn is_open(&self, work: Work) -> bool {
        !self.is_overrun && work.backlog < self.limit
    }

    fn has_room(&self, work: Work) -> bool {
        work.backlog <= self.limit / BACKLOG_PER_LARGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 128 << 20;
    const LARGE: u64 = 4 << 20;
    const ROOMY: Work = Work { backlog: 0, done: 0 };
    const CROWDED: Work = Work { backlog: LIMIT / 2, done: 0 };

    #[test]
    fn a_small_expansion_waits_only_while_all_changes_do() {
        let mut expansions = Expansions::new(4, LIMIT);
        assert!(!expansions.admit(0, LARGE, CROWDED));
        assert!(expansions.admit(1, 1_000, CROWDED));
        assert!(!expansions.admit(1, 1_000, Work { backlog: LIMIT, done: 0 }));
        assert!(expansions.call_next(ROOMY, true).is_none() && !expansions.admit(2, 1_000, ROOMY));
    }

    #[test]
    fn partitions_that_always_have_more_take_turns() {
        let mut expansions = Expansions::new(4, LIMIT);
        [3, 0, 2, 0].into_iter().for_each(|it| assert!(!expansions.admit(it, LARGE, CROWDED)));
        let turns = [(); 6].map(|()| {
            let called = expansions.call_next(ROOMY, false).unwrap();
            assert!(expansions.admit(called, LARGE, ROOMY));
            assert!(!expansions.admit(called, LARGE, ROOMY), "it passes the others");
            called
        });
        assert_eq!(turns, [3, 0, 2, 3, 0, 2]);
    }

    #[test]
    fn once_memory_is_overrun_one_busy_partition_goes_on_and_a_newcomer_still_goes_first() {
        let mut expansions = Expansions::new(4, LIMIT);
        (0..3).for_each(|it| assert!(!expansions.admit(it, LARGE, CROWDED)));
        expansions.call_next(ROOMY, true);
        let turn = |expansions: &mut Expansions, done| {
            let called = expansions.call_next(Work { done, ..ROOMY }, false).unwrap();
            assert!(
                [true, false].map(|_| expansions.admit(called, LARGE, CROWDED)) == [true, false]
            );
            called
        };
        let turns = [(); 15].map(|()| turn(&mut expansions, 0));
        assert_eq!(turns, [0, 1, 2, 0, 1, 2, 0, 1, 2, 0, 1, 2, 2, 2, 2]);
        assert!(!expansions.admit(3, LARGE, CROWDED));
        assert_eq!(turn(&mut expansions, 0), 3);
        assert_eq!([(); 4].map(|()| turn(&mut expansions, 65 * LIMIT)), [0, 1, 2, 3]);
    }

    #[test]
    fn a_backlog_of_other_changes_slows_the_line_and_does_not_stop_it() {
        let mut expansions = Expansions::new(4, LIMIT);
        (0..3).for_each(|it| assert!(!expansions.admit(it, LARGE, CROWDED)));
        let calls = [0, 1, 5, 6, 10]
            .map(|it| expansions.call_next(Work { done: it * LARGE, ..CROWDED }, false));
        assert_eq!(calls, [None, None, Some(0), None, Some(1)]);
    }
}
