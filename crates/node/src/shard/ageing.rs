//! Tells every table that time has passed, so that it frees memory with no further write (rule D2).

use braidstream_replication::Millis;

use super::Shard;
use crate::Table;

const INTERVAL: Millis = 1_000;

impl<T: Table> Shard<T> {
    /// Goes round the tables once in each interval, so the work never comes in a lump. One that is in
    /// a job misses its turn, and so do all while the process is paused.
    #[inline]
    pub(super) fn age_tables(&mut self) {
        let slots = self.slots.len() as u64;
        let due = self.millis() * slots / INTERVAL;
        let first = std::mem::replace(&mut self.ageing_visits, due).max(due.saturating_sub(slots));
        for index in (first..due).map(|visit| (visit % slots) as usize) {
            let tables = self.slots[index].tables.as_mut().filter(|it| !it.has_failed);
            // A panic must be reported too.
            if tables.is_some_and(|it| it.unless_failed(|it| it.current.age()) != Some(false)) {
                self.count_usage(index);
                self.charge_budget(index);
            }
        }
    }
}
