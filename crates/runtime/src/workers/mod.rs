//! The threads that serve requests (`journal/workers.md`).
//!
//! A node's work is cut into stages: the links, each loop of the client port, and each shard. Any
//! worker can take any stage's turn. One of them, the leader, waits for all the stages, and takes
//! their turns in a cycle. So a request crosses no thread but the log's, and batches grow with the load.
//!
//! The other workers sleep as spares. When the leader cannot keep up, they help: each takes the turns
//! that are overdue, and only those, so that its batches are large too.
//!
//! A worker that is in a slow job is replaced. So that job keeps only its own thread and table,
//! whatever makes it slow (rule I3).

mod bell;
mod job_watch;
mod loop_stage;
mod schedule;
mod shard_stage;
mod times;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use braidstream_node::{Nanos, Table, Workspace};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use self::bell::Bell;
use self::job_watch::{JobTimer, JobWatch};
use self::loop_stage::LoopStage;
use self::schedule::{Duty, NEVER, Schedule, StageId, WorkerId};
pub use self::shard_stage::{ShardQueue, ShardStage, Surroundings};
use self::times::{Kind, StageTimes};
use crate::event_loop::{AnyLoop, Turn};
use crate::sleepers;
use crate::timing::Timing;

/// The port's loops follow it, and then the shards.
const LINKS: StageId = 0;
/// Slow jobs are not looked for more often than this.
const INSPECTION_INTERVAL: Nanos = 500_000;

/// How long a shard's turn may last, if one turn of each loop takes `loop_time`. A backlog thus makes
/// the batches grow, until the tables keep up or the links have waited long enough.
fn time_for_jobs(loop_time: Nanos) -> Nanos {
    (2 * loop_time).clamp(300_000, 3_000_000)
}

/// The places of the links' and the port's loops. They can be filled before the workers start.
pub struct Loops {
    stages: Vec<LoopStage>,
    bell: Arc<Bell>,
    pub times: StageTimes,
}

impl Loops {
    pub fn new(ports: usize) -> io::Result<Arc<Self>> {
        let stages = (0..=ports).map(|_| LoopStage::default()).collect();
        Ok(Arc::new(Self { stages, bell: Arc::new(Bell::new()?), times: StageTimes::default() }))
    }

    pub fn shard_queue<T: Table>(&self) -> Arc<ShardQueue<T>> {
        ShardQueue::new(Arc::clone(&self.bell))
    }

    /// Has the workers take the links' turns, and waits until that loop ends.
    pub fn run_links(&self, links: Box<dyn AnyLoop>) -> io::Result<()> {
        loop_stage::run(&self.stages[..=LINKS], &self.bell, links)
    }

    /// The same for one of the port's loops.
    pub fn run_port(&self, port: Box<dyn AnyLoop>) -> io::Result<()> {
        loop_stage::run(&self.stages[LINKS + 1..], &self.bell, port)
    }
}

pub struct Workers<T: Table> {
    loops: Arc<Loops>,
    shards: Vec<Arc<ShardStage<T>>>,
    crew: Mutex<Crew>,
    /// What each loop's last turn took. The links' turns for input come last.
    loop_times: Vec<AtomicU64>,
    timing: Arc<Timing>,
    new_workspace: Box<dyn Fn() -> Workspace<T> + Send + Sync>,
}

struct Crew {
    schedule: Schedule,
    /// By id.
    members: Vec<(Arc<JobWatch>, Arc<Condvar>)>,
    /// A thread has been started, and has yet to join.
    is_growing: bool,
    next_inspection: Nanos,
    /// How many turns of its cycle the leader has dealt with. Its successor goes on from there, or
    /// slow jobs could keep the later stages from their turns.
    cycle_position: usize,
}

/// What a worker keeps to itself.
struct Worker<T: Table> {
    id: WorkerId,
    timer: JobTimer,
    workspace: Workspace<T>,
}

impl<T: Table> Workers<T> {
    /// At most `count` work at once, besides those in slow jobs.
    pub fn start(
        count: usize,
        loops: Arc<Loops>,
        shards: Vec<Arc<ShardStage<T>>>,
        timing: Arc<Timing>,
        new_workspace: impl Fn() -> Workspace<T> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let schedule = Schedule::new(count, loops.stages.len(), shards.len());
        let crew = Mutex::new(Crew {
            schedule,
            members: Vec::new(),
            is_growing: true,
            next_inspection: 0,
            cycle_position: 0,
        });
        let loop_times = (0..=loops.stages.len()).map(|_| AtomicU64::new(0)).collect();
        let new_workspace = Box::new(new_workspace);
        Arc::new(Self { loops, shards, crew, loop_times, timing, new_workspace }).spawn()
    }

    fn spawn(self: Arc<Self>) -> io::Result<()> {
        std::thread::Builder::new().name("worker".into()).spawn(move || self.work()).map(drop)
    }

    fn stages(&self) -> usize {
        self.loops.stages.len() + self.shards.len()
    }

    fn work(self: Arc<Self>) {
        let (timer, alarm) = (JobTimer::of_this_thread(self.timing.nanos()), sleepers::condvar());
        let workspace = (self.new_workspace)();
        let mut crew = self.crew.lock();
        crew.members.push((Arc::clone(&timer.watch), Arc::clone(&alarm)));
        crew.is_growing = false;
        let mut worker = Worker { id: crew.members.len() - 1, timer, workspace };
        let mut has_worked = false;
        loop {
            self.replace_slow_workers(&mut crew);
            let now = self.timing.nanos();
            match crew.schedule.assign(worker.id, now) {
                Duty::Lead => {
                    self.keep_watch(&mut crew, now);
                    self.lead(&mut crew, &mut worker);
                    has_worked = true;
                }
                Duty::Help(stage) => {
                    self.take_turn(&mut crew, &mut worker, stage, Turn::Whole, true);
                    has_worked = true;
                }
                // It is a spare now, but may be needed by the time that it has tidied up.
                Duty::SleepUntil(_) if std::mem::take(&mut has_worked) => {
                    // None exits: on a busy machine, starting it again costs more.
                    let is_cold = crew.schedule.spares() > self.stages();
                    MutexGuard::unlocked(&mut crew, || match is_cold {
                        true => worker.workspace = (self.new_workspace)(),
                        false => worker.workspace.shrink(),
                    });
                }
                Duty::SleepUntil(time) => {
                    match time {
                        NEVER => alarm.wait(&mut crew),
                        _ => _ = alarm.wait_until(&mut crew, self.timing.instant_of_nanos(time)),
                    }
                    sleepers::give_up_pages(&mut crew);
                }
            }
        }
    }

    fn replace_slow_workers(&self, crew: &mut MutexGuard<Crew>) {
        let now = self.timing.nanos();
        if now < crew.next_inspection {
            return;
        }
        crew.next_inspection = now + INSPECTION_INTERVAL;
        for stage in 0..self.stages() {
            let long_job = |crew: &Crew| {
                let holder = crew.schedule.holder(stage)?;
                Some((holder, crew.members[holder].0.long_job(now)?))
            };
            let Some(job @ (holder, _)) = long_job(crew) else { continue };
            let watch = Arc::clone(&crew.members[holder].0);
            if !MutexGuard::unlocked(crew, || watch.lacks_a_core()) && long_job(crew) == Some(job) {
                crew.schedule.replace_holder(stage);
                self.loops.bell.ring();
            }
        }
    }

    /// Sees to it that a spare wakes in time, to help or to replace a slow worker.
    fn keep_watch(self: &Arc<Self>, crew: &mut MutexGuard<Crew>, now: Nanos) {
        if let Some(spare) = crew.schedule.spare_to_wake(now) {
            let alarm = Arc::clone(&crew.members[spare].1);
            MutexGuard::unlocked(crew, || alarm.notify_one());
        } else if crew.schedule.spares() == 0
            && !std::mem::replace(&mut crew.is_growing, true)
            && let Err(error) = MutexGuard::unlocked(crew, || Arc::clone(self).spawn())
        {
            tracing::warn!(%error, "cannot start a spare worker");
            crew.is_growing = false;
        }
    }

    /// Returns when the worker has been replaced.
    fn lead(self: &Arc<Self>, crew: &mut MutexGuard<Crew>, worker: &mut Worker<T>) {
        let mut readable = vec![true; self.stages()];
        // The links send last, so that all that a cycle has made shares their packets.
        let others = (LINKS + 1..self.stages()).map(|stage| (stage, Turn::Whole));
        let cycle = [(LINKS, Turn::Input)].into_iter().chain(others).chain([(LINKS, Turn::Whole)]);
        loop {
            for (stage, turn) in cycle.clone().skip(crew.cycle_position) {
                crew.cycle_position += 1;
                let (is_readable, now) =
                    (std::mem::take(&mut readable[stage]), self.timing.nanos());
                if !crew.schedule.is_free(stage) {
                } else if !is_readable && !self.is_due(stage, now) {
                    crew.schedule.note_idle(stage);
                } else if crew.schedule.claim(stage, worker.id, now)
                    && !self.take_turn(crew, worker, stage, turn, is_readable)
                {
                    return;
                }
            }
            crew.cycle_position = 0;
            sleepers::give_up_pages(crew);
            self.await_work(crew, worker, &mut readable);
        }
    }

    /// Whether the stage has work, other than on its sockets.
    fn is_due(&self, stage: StageId, now: Nanos) -> bool {
        let now = self.timing.instant_of_nanos(now);
        match self.loops.stages.get(stage) {
            Some(stage) => stage.with(|it| it.is_due(now)) == Some(true),
            None => self.shard(stage).deadline() <= self.timing.millis(now),
        }
    }

    fn shard(&self, stage: StageId) -> &ShardStage<T> {
        &self.shards[stage - self.loops.stages.len()]
    }

    /// Returns when a free stage may need a turn. `readable` then says which have events on their sockets.
    fn await_work(
        &self,
        crew: &mut MutexGuard<Crew>,
        worker: &mut Worker<T>,
        readable: &mut [bool],
    ) {
        let Loops { stages: loops, bell, .. } = &*self.loops;
        bell.listen();
        let now = Instant::now();
        crew.schedule.begin_polling(self.timing.nanos());
        let mut until = now + std::time::Duration::from_secs(1);
        let mut descriptors = vec![PollFd::new(&bell.descriptor, PollFlags::IN)];
        let mut polled = Vec::new();
        for stage in (0..self.stages()).filter(|&it| crew.schedule.is_free(it)) {
            let Some(event_loop) = loops.get(stage) else {
                let deadline = self.shard(stage).deadline().min(self.timing.millis(until));
                until = until.min(self.timing.instant(deadline));
                continue;
            };
            if let Some(due) = event_loop.with(|it| it.prepare_to_sleep(now)) {
                let descriptor = event_loop.descriptor().expect("it is set first");
                descriptors.push(PollFd::new(descriptor, PollFlags::IN));
                polled.push(stage);
                until = until.min(due);
            }
        }
        MutexGuard::unlocked(crew, || {
            if until > now {
                worker.workspace.shrink();
            }
            let timeout = Timespec::try_from(until.saturating_duration_since(now)).ok();
            match poll(&mut descriptors, timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => panic!("cannot poll the sockets: {error}"),
            }
            bell.stop_listening(!descriptors[0].revents().is_empty());
            for (&stage, descriptor) in polled.iter().zip(&descriptors[1..]) {
                loops[stage].with(|it| it.mark_awake());
                readable[stage] = !descriptor.revents().is_empty();
            }
        });
        crew.schedule.end_polling(self.timing.nanos());
    }

    /// Takes the turn of a stage that the worker has claimed, and returns whether it is the leader.
    fn take_turn(
        self: &Arc<Self>,
        crew: &mut MutexGuard<Crew>,
        worker: &mut Worker<T>,
        stage: StageId,
        turn: Turn,
        is_readable: bool,
    ) -> bool {
        self.keep_watch(crew, self.timing.nanos());
        let Worker { id, timer, workspace } = worker;
        let (has_backlog, ended) = MutexGuard::unlocked(crew, || {
            let began = self.timing.nanos();
            timer.read_cpu(began);
            let Some(event_loop) = self.loops.stages.get(stage) else {
                let loop_time = self.loop_times.iter().map(|it| it.load(Relaxed)).sum();
                let span = (began, began + time_for_jobs(loop_time));
                let has_backlog = self.shard(stage).take_turn(span, &self.timing, timer, workspace);
                let ended = self.timing.nanos();
                self.loops.times.add(Kind::Table, ended - began);
                return (has_backlog, ended);
            };
            // Rule I1 keeps the links' turns short.
            if stage != LINKS {
                timer.begin_job(began);
            }
            event_loop.take_turn(turn, is_readable);
            timer.end_jobs();
            let ended = self.timing.nanos();
            self.loops
                .times
                .add(if stage == LINKS { Kind::Link } else { Kind::Port }, ended - began);
            let place = if matches!(turn, Turn::Input) { self.loops.stages.len() } else { stage };
            self.loop_times[place].store(ended - began, Relaxed);
            (false, ended)
        });
        let leads = crew.schedule.release(stage, *id, has_backlog, ended);
        // The leader's wait leaves out the stages that others hold.
        if !leads {
            MutexGuard::unlocked(crew, || self.loops.bell.ring());
        }
        leads
    }
}
