//! Which worker takes which stage's turn, and when a spare is woken. It reads no clock and starts no thread.

use std::iter::repeat_n;

use braidstream_node::Nanos;

/// A stage that has had no turn for this long is overdue, and a helper takes it. A write waits for
/// about a dozen turns. With less, more workers would spend their cores on smaller batches.
const PATIENCE: Nanos = 700_000;
/// If every worker is busy, one more may take a loop's turn that is this much later still. So jobs
/// that are long, but not yet slow, hold up only their shards.
const RESERVE_DELAY: Nanos = 1_000_000;
/// With this many of a shard's jobs stuck, its other partitions wait too.
const MAX_JOBS_PER_SHARD: usize = 32;
/// While any worker has a turn, a spare looks for slow jobs at least this often.
const WATCH_INTERVAL: Nanos = 2_500_000;
/// A spare that will wake this soon after it is needed is not woken earlier.
const WAKING_TIME: Nanos = 100_000;
pub const NEVER: Nanos = Nanos::MAX;

pub type StageId = usize;
pub type WorkerId = usize;

pub struct Schedule {
    stages: Vec<Stage>,
    /// How many more workers may work. Those in slow jobs do not count.
    vacancies: isize,
    /// How many of the first stages may use the reserve. On a single core it would only shrink the batches.
    urgent_stages: usize,
    leader: Option<WorkerId>,
    /// Since when the leader has waited for all the free stages, none of which has work.
    polling_since: Option<Nanos>,
    /// When the leader last stopped doing so.
    polled_at: Nanos,
    /// The last one keeps watch. It has worked most recently, so its caches are the warmest.
    spares: Vec<Spare>,
}

struct Stage {
    holder: Option<WorkerId>,
    /// How many more of its turns may be under way. Each slow one takes a place until it ends.
    places: usize,
    due: Nanos,
    /// Its last turn ran out of time.
    has_backlog: bool,
}

struct Spare {
    worker: WorkerId,
    alarm: Nanos,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Duty {
    Lead,
    Help(StageId),
    SleepUntil(Nanos),
}

impl Stage {
    fn is_free(&self) -> bool {
        self.holder.is_none() && self.places > 0
    }
}

impl Schedule {
    /// The loops are the first stages.
    pub fn new(workers: usize, loops: usize, shards: usize) -> Self {
        let places = repeat_n(1, loops).chain(repeat_n(MAX_JOBS_PER_SHARD, shards));
        let stage = |places| Stage { holder: None, places, due: 0, has_backlog: false };
        Self {
            stages: places.map(stage).collect(),
            vacancies: workers as isize,
            urgent_stages: if workers > 1 { loops } else { 0 },
            leader: None,
            polling_since: None,
            polled_at: 0,
            spares: Vec::new(),
        }
    }

    pub fn is_free(&self, stage: StageId) -> bool {
        self.stages[stage].is_free()
    }

    pub fn spares(&self) -> usize {
        self.spares.len()
    }

    pub fn holder(&self, stage: StageId) -> Option<WorkerId> {
        self.stages[stage].holder
    }

    /// Gives a spare, or a worker that has nothing to do, its next duty.
    pub fn assign(&mut self, worker: WorkerId, now: Nanos) -> Duty {
        let place = self.spares.iter().position(|it| it.worker == worker);
        if let Some(place) = place.filter(|it| it + 1 < self.spares.len()) {
            self.spares[place].alarm = NEVER;
            return Duty::SleepUntil(NEVER);
        }
        self.spares.truncate(place.unwrap_or(usize::MAX));
        if self.vacancies > 0 && self.leader.is_none() {
            (self.vacancies, self.leader) = (self.vacancies - 1, Some(worker));
            return Duty::Lead;
        }
        if let Some((_, stage)) = self.most_due().filter(|&(due, _)| due <= now) {
            self.vacancies -= 1;
            self.claim(stage, worker, now);
            return Duty::Help(stage);
        }
        let alarm = self.next_watch(now);
        self.spares.push(Spare { worker, alarm });
        Duty::SleepUntil(alarm)
    }

    /// The stage that a helper would take next, and when.
    fn most_due(&self) -> Option<(Nanos, StageId)> {
        let may_take =
            |it: &Stage| it.is_free() && (it.has_backlog || self.polling_since.is_none());
        let (stages, delay) = match self.vacancies {
            1.. => (self.stages.len(), 0),
            0 => (self.urgent_stages, RESERVE_DELAY),
            _ => return None,
        };
        let stages = self.stages[..stages].iter().enumerate().filter(|it| may_take(it.1));
        stages.map(|(id, it)| (it.due + delay, id)).min()
    }

    fn next_watch(&self, now: Nanos) -> Nanos {
        let is_quiet = self.polling_since.is_some_and(|since| since + PATIENCE <= now);
        let for_help = match (self.vacancies, self.leader) {
            (..=0, _) => NEVER,
            (_, None) => now,
            _ if is_quiet => NEVER,
            _ => now + PATIENCE,
        };
        let is_idle = is_quiet && self.stages.iter().all(|it| it.holder.is_none());
        let for_slow_jobs = if is_idle { NEVER } else { now + WATCH_INTERVAL };
        self.most_due().map_or(NEVER, |it| it.0).min(for_help).min(for_slow_jobs)
    }

    /// The spare that must be woken, since it would otherwise sleep for too long. Ask after each claim.
    pub fn spare_to_wake(&mut self, now: Nanos) -> Option<WorkerId> {
        let needed_at = self.next_watch(now).max(now);
        let spare = self.spares.last_mut()?;
        (spare.alarm > needed_at.saturating_add(WAKING_TIME)).then(|| {
            spare.alarm = now;
            spare.worker
        })
    }

    /// False if the stage is not free.
    pub fn claim(&mut self, stage: StageId, worker: WorkerId, now: Nanos) -> bool {
        let stage = &mut self.stages[stage];
        let is_free = stage.is_free();
        if is_free {
            (stage.holder, stage.places) = (Some(worker), stage.places - 1);
            stage.due = now + PATIENCE;
        }
        is_free
    }

    /// Ends a turn, and returns whether the worker is the leader. Any other needs a new duty.
    pub fn release(
        &mut self,
        stage: StageId,
        worker: WorkerId,
        has_backlog: bool,
        now: Nanos,
    ) -> bool {
        let (stage, leads) = (&mut self.stages[stage], self.leader == Some(worker));
        stage.places += 1;
        if stage.holder.take_if(|it| *it == worker).is_some() {
            self.vacancies += isize::from(!leads);
            stage.has_backlog = has_backlog;
            if has_backlog {
                stage.due = now;
            }
        }
        leads
    }

    /// Leaves the stage's holder to its slow job, and lets another worker take its place.
    pub fn replace_holder(&mut self, stage: StageId) {
        let holder = self.stages[stage].holder.take();
        self.vacancies += 1;
        self.leader = self.leader.filter(|&it| Some(it) != holder);
    }

    /// From now on helpers leave the free stages to the leader.
    pub fn begin_polling(&mut self, now: Nanos) {
        self.polling_since = Some(now);
    }

    /// Nothing has waited while the leader slept.
    pub fn end_polling(&mut self, now: Nanos) {
        let slept = now - self.polling_since.take().expect("it has begun");
        for stage in self.stages.iter_mut().filter(|it| !it.has_backlog) {
            stage.due = (stage.due + slept).min(now + PATIENCE);
        }
        self.polled_at = now;
    }

    /// The leader has passed the stage by, since it had no work when it was polled.
    pub fn note_idle(&mut self, stage: StageId) {
        let due = &mut self.stages[stage].due;
        *due = (*due).max(self.polled_at + PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: WorkerId = 0;
    const START: Nanos = 1_000_000_000;

    /// A loop and two shards, whose leader has just woken from a long sleep.
    fn woken(workers: usize) -> Schedule {
        let mut schedule = Schedule::new(workers, 1, 2);
        assert_eq!(schedule.assign(LEADER, 0), Duty::Lead);
        schedule.begin_polling(0);
        schedule.end_polling(START);
        (0..3).for_each(|stage| schedule.note_idle(stage));
        schedule
    }

    #[test]
    fn an_idle_node_wakes_no_spare_until_a_turn_begins() {
        let mut schedule = woken(3);
        schedule.begin_polling(START);
        let later = 2 * START;
        assert_eq!(schedule.assign(1, later), Duty::SleepUntil(NEVER));
        schedule.end_polling(later);
        assert!(schedule.claim(0, LEADER, later));
        assert_eq!([(); 2].map(|()| schedule.spare_to_wake(later)), [Some(1), None]);
        assert_eq!(schedule.assign(1, later), Duty::SleepUntil(later + PATIENCE));
    }

    #[test]
    fn helpers_take_only_overdue_turns_and_no_more_work_than_may() {
        let mut schedule = woken(2);
        assert!(schedule.claim(1, LEADER, START));
        let due = START + PATIENCE;
        assert_eq!(schedule.assign(1, due - 1), Duty::SleepUntil(due));
        assert_eq!(schedule.assign(1, due), Duty::Help(0));
        assert!(!schedule.claim(0, LEADER, due));
        assert_eq!(schedule.assign(2, due), Duty::SleepUntil(due + WATCH_INTERVAL));
        assert!(!schedule.release(0, 1, false, due + 1));
        assert_eq!(schedule.assign(1, due + 1), Duty::Help(2));
        assert!(!schedule.release(2, 1, false, due + 2));
        assert_eq!(schedule.assign(1, due + 2), Duty::SleepUntil(due + PATIENCE));
    }

    #[test]
    fn one_more_worker_serves_the_loops_while_the_others_are_in_long_jobs() {
        let (mut schedule, due) = (woken(2), START + PATIENCE);
        assert!(
            schedule.claim(0, LEADER, START + 1) && schedule.release(0, LEADER, false, START + 1)
        );
        assert!(schedule.claim(1, LEADER, START + 1));
        assert_eq!(schedule.assign(1, due), Duty::Help(2));
        let late = due + 1 + RESERVE_DELAY;
        assert_eq!(schedule.assign(2, due), Duty::SleepUntil(late));
        assert_eq!(schedule.assign(2, late), Duty::Help(0));
    }

    #[test]
    fn a_helper_goes_on_with_a_backlog_while_the_leader_sleeps() {
        let (mut schedule, now) = (woken(2), START + PATIENCE);
        assert!(schedule.claim(1, LEADER, START) && schedule.release(1, LEADER, true, START));
        assert_eq!(schedule.assign(1, START), Duty::Help(1));
        schedule.begin_polling(START);
        schedule.release(1, 1, true, now);
        assert_eq!(schedule.assign(1, now), Duty::Help(1));
        schedule.release(1, 1, false, now);
        assert_eq!(schedule.assign(1, now), Duty::SleepUntil(NEVER));
    }

    #[test]
    fn a_slow_turn_keeps_one_of_its_stages_places_and_no_core() {
        let mut schedule = woken(1);
        for leader in 0..MAX_JOBS_PER_SHARD {
            assert!(schedule.claim(1, leader, START));
            schedule.replace_holder(1);
            assert_eq!(schedule.assign(leader + 1, START), Duty::Lead);
        }
        let leader = MAX_JOBS_PER_SHARD;
        assert!(!schedule.claim(1, leader, START) && schedule.claim(0, leader, START));
        assert!(!schedule.release(1, LEADER, true, START));
        assert!(schedule.is_free(1));
        assert_eq!(schedule.assign(LEADER, START), Duty::SleepUntil(START + WATCH_INTERVAL));
    }
}
