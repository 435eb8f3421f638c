//! The threads that run a shard's jobs.
//!
//! One thread leads: it takes job after job. A spare one sleeps. Whoever sends the shard something,
//! and finds that the leader has been in one job for too long, wakes the spare to lead in its place.
//! So a slow job keeps only its own thread and table, whatever makes it slow (rule I3).
//!
//! On a node with one core, the leader also takes the links' and the port's turns, between its jobs.
//! A watchdog then looks at it, in place of those that send it something.
//!
//! A wait for a core does not count. If it did, a busy machine would make every client look costly,
//! and more and more threads would take the few cores (rule P4).

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use braidstream_net::mailbox::Outbox;
use braidstream_node::panics::contain;
use braidstream_node::{
    Budgets, Clocks, Input, Load, Nanos, Next, Read, Replies, Results, Settings, Shard, ShardHost,
    ShardInput, Spools, Table, Workspace,
};
use braidstream_replication::{Millis, PartitionId};
use parking_lot::{Condvar, Mutex};

use crate::cpu_clock::CpuClock;
use crate::event_loop::{AnyLoop, Turn};
use crate::link_thread::Message;
use crate::one_loop::{Guest, OneLoop};
use crate::port::{ClientPort, SLOW_REQUEST, deliver};
use crate::read_threads::ReadThreads;
use crate::sleepers;
use crate::timing::{Timing, read_clocks};

const TAKEOVER_AFTER: Nanos = 5_000_000;
/// With this many of a shard's jobs stuck, its other partitions wait too.
const MAX_THREADS: usize = 32;
/// Further ones give up their caches. None exits: on a busy machine, starting them again costs more.
const WARM_SPARES: usize = 3;
const NO_JOB: Nanos = Nanos::MAX;

/// How long a [`OneLoop`] runs jobs, after its other turns took `turn_time`. A backlog thus makes the
/// batches grow, until the tables keep up or the links have waited long enough.
fn time_for_jobs(turn_time: Nanos) -> Nanos {
    (2 * turn_time).clamp(300_000, 3_000_000)
}

/// What waits for a shard. It needs no bound: the port and the node bound what they send.
pub struct ShardQueue<T: Table> {
    inputs: Mutex<Inputs<T>>,
    has_input: Arc<Condvar>,
    /// When the leader's job began.
    job_began: AtomicU64,
    /// The leader's, as it was read shortly before that.
    cpu: Mutex<Option<CpuClock>>,
    crew: Mutex<Crew>,
    needs_leader: Arc<Condvar>,
    timing: Arc<Timing>,
    /// If the leader also takes the links' and the port's turns.
    one_loop: Option<OneLoop>,
}

struct Inputs<T: Table> {
    queue: VecDeque<ShardInput<T>>,
    /// A job has finished on another thread than the leader's.
    is_rung: bool,
    /// The leader waits in its [`OneLoop`].
    is_polling: bool,
}

struct Crew {
    needs_leader: bool,
    threads: usize,
    spares: usize,
}

impl<T: Table> ShardQueue<T> {
    pub fn new(timing: Arc<Timing>, one_loop: Option<OneLoop>) -> Arc<Self> {
        Arc::new(Self {
            inputs: Mutex::new(Inputs {
                queue: VecDeque::new(),
                is_rung: false,
                is_polling: false,
            }),
            has_input: sleepers::condvar(),
            job_began: AtomicU64::new(NO_JOB),
            cpu: Mutex::new(None),
            crew: Mutex::new(Crew { needs_leader: true, threads: 1, spares: 1 }),
            needs_leader: sleepers::condvar(),
            timing,
            one_loop,
        })
    }

    pub fn send(&self, input: ShardInput<T>) {
        let mut inputs = self.inputs.lock();
        inputs.queue.push_back(input);
        let is_polling = std::mem::take(&mut inputs.is_polling);
        drop(inputs);
        match &self.one_loop {
            Some(one_loop) if is_polling => one_loop.ring(),
            None if !self.has_input.notify_one() => self.replace_stuck_leader(),
            _ => {}
        }
    }

    /// Runs a loop until it ends: in its `place` in the leader's loop if there is one, or else here.
    pub fn run(
        &self,
        place: fn(&OneLoop) -> &Guest,
        mut guest: Box<dyn AnyLoop>,
    ) -> io::Result<()> {
        match &self.one_loop {
            Some(one_loop) => one_loop.run(place(one_loop), guest),
            None => guest.run(),
        }
    }

    /// Returns whether the leader is in a job, and so still needs watching.
    fn check_leader(&self) -> bool {
        self.replace_stuck_leader();
        self.job_began.load(Relaxed) != NO_JOB
    }

    pub fn replace_stuck_leader(&self) {
        let began = self.job_began.load(Relaxed);
        if began != NO_JOB
            && self.is_slow(self.timing.nanos().saturating_sub(began))
            && self.job_began.compare_exchange(began, NO_JOB, Relaxed, Relaxed).is_ok()
        {
            self.crew.lock().needs_leader = true;
            self.needs_leader.notify_one();
        }
    }

    fn is_slow(&self, age: Nanos) -> bool {
        let lacks_a_core =
            |cpu: CpuClock| cpu.since_reading() < TAKEOVER_AFTER && cpu.is_runnable();
        age > TAKEOVER_AFTER && !{ *self.cpu.lock() }.is_some_and(lacks_a_core)
    }
}

/// What a shard talks to.
pub struct Surroundings<T: Table> {
    pub queue: Arc<ShardQueue<T>>,
    pub node: Outbox<Message<T>>,
    pub port: Arc<dyn ClientPort>,
    pub spools: Spools,
    pub readers: Arc<ReadThreads<T>>,
}

impl<T: Table> ShardHost<T> for &Surroundings<T> {
    fn poll_input(&mut self) -> Option<ShardInput<T>> {
        self.queue.inputs.lock().queue.pop_front()
    }

    fn clocks(&mut self) -> Clocks {
        read_clocks()
    }

    fn send_results(&mut self, results: Results) {
        self.node.send(Message::Input(Input::Results(results)));
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        deliver(&*self.port, replies);
    }

    fn start_read(&mut self, read: Read) {
        self.readers.start(read, Arc::clone(&self.queue));
    }
}

pub struct TableThreads<T: Table> {
    /// Locked between jobs, and so hardly ever by two threads. With it goes the count of leaders.
    shard: Mutex<(Shard<T>, u64)>,
    surroundings: Surroundings<T>,
    budgets: Budgets,
    settings: Settings,
}

impl<T: Table> TableThreads<T> {
    pub fn start(
        shard: Shard<T>,
        surroundings: Surroundings<T>,
        budgets: Budgets,
        settings: Settings,
    ) -> io::Result<Arc<Self>> {
        if let Some(one_loop) = &surroundings.queue.one_loop {
            let queue = Arc::clone(&surroundings.queue);
            one_loop.watchdog.start(move || queue.check_leader())?;
        }
        let this =
            Arc::new(Self { shard: Mutex::new((shard, 0)), surroundings, budgets, settings });
        Arc::clone(&this).spawn().map(|()| this)
    }

    pub fn take_loads(&self) -> Vec<(PartitionId, Load)> {
        self.shard.lock().0.take_loads()
    }

    fn spawn(self: Arc<Self>) -> io::Result<()> {
        let run = move || {
            let new_workspace = || {
                Workspace::new(
                    self.budgets.clone(),
                    self.surroundings.spools.clone(),
                    &self.settings,
                )
            };
            let mut workspace = new_workspace();
            loop {
                self.await_turn();
                self.lead(&mut workspace);
                workspace.shrink();
                let mut crew = self.surroundings.queue.crew.lock();
                crew.spares += 1;
                if crew.spares > WARM_SPARES {
                    drop(crew);
                    workspace = new_workspace();
                }
            }
        };
        std::thread::Builder::new().name("table".into()).spawn(run).map(drop)
    }

    /// Waits as a spare, and leaves another behind.
    fn await_turn(self: &Arc<Self>) {
        let queue = &self.surroundings.queue;
        let mut crew = queue.crew.lock();
        while !std::mem::take(&mut crew.needs_leader) {
            queue.needs_leader.wait(&mut crew);
            sleepers::give_up_pages(&mut crew);
        }
        crew.spares -= 1;
        if crew.spares > 0 || crew.threads >= MAX_THREADS {
            return;
        }
        (crew.threads, crew.spares) = (crew.threads + 1, 1);
        drop(crew);
        if let Err(error) = Arc::clone(self).spawn() {
            tracing::warn!(%error, "cannot start a spare table thread");
            let mut crew = queue.crew.lock();
            (crew.threads, crew.spares) = (crew.threads - 1, crew.spares - 1);
        }
    }

    /// Returns when another thread has taken over.
    fn lead(&self, workspace: &mut Workspace<T>) {
        let (mut host, queue) = (&self.surroundings, &*self.surroundings.queue);
        let mut state = self.shard.lock();
        state.1 += 1;
        let (leader, mut now) = (state.1, queue.timing.nanos());
        let mut cpu = CpuClock::of_this_thread(now);
        *queue.cpu.lock() = Some(cpu);
        let mut pause_at = if queue.one_loop.is_some() { now } else { Nanos::MAX };
        while state.1 == leader {
            let job = match (now < pause_at).then(|| state.0.next_work(now, &mut host)).flatten() {
                Some(Next::Batch) => {
                    queue.job_began.store(NO_JOB, Relaxed);
                    state.0.run_batch(workspace, |_, _| {});
                    now = queue.timing.nanos();
                    let cpu_time = cpu.read_if_due(now);
                    if cpu_time.is_some() {
                        *queue.cpu.lock() = Some(cpu);
                    }
                    state.0.finish_batch(now, cpu_time);
                    continue;
                }
                Some(Next::Job(job)) => Some(job),
                None => None,
            };
            queue.job_began.store(if job.is_some() { now } else { NO_JOB }, Relaxed);
            if let Some(job) = job {
                queue.one_loop.iter().for_each(|it| it.watchdog.arm(now));
                drop(state);
                let (began, finished) = (now, job.run(workspace));
                (state, now) = (self.shard.lock(), queue.timing.nanos().max(began));
                if now - began >= SLOW_REQUEST.as_nanos() as Nanos
                    && let Some((request, body)) = finished.request()
                {
                    let time = Duration::from_nanos(now - began);
                    _ = contain(|| host.port.note_slow(request, body, time));
                }
                let cpu_time = cpu.read_if_due(now);
                if cpu_time.is_some() && state.1 == leader {
                    *queue.cpu.lock() = Some(cpu);
                }
                // A table on disk also takes the shard's time by waiting for that.
                state.0.finish(finished, now, cpu_time.filter(|_| !T::IS_DURABLE));
            } else if let Some(one_loop) = &queue.one_loop {
                let deadline = if now < pause_at { state.0.next_deadline() } else { 0 };
                state.0.flush(&mut host);
                drop(state);
                if deadline > 0 {
                    workspace.shrink();
                }
                let time = self.take_turns(one_loop, deadline);
                (state, now) = (self.shard.lock(), queue.timing.nanos());
                pause_at = now + time_for_jobs(time);
                if cpu.read_if_due(now).is_some() && state.1 == leader {
                    *queue.cpu.lock() = Some(cpu);
                }
            } else {
                let deadline = state.0.next_deadline();
                drop(state);
                workspace.shrink();
                self.sleep(deadline);
                (state, now) = (self.shard.lock(), queue.timing.nanos());
            }
        }
        drop(state);
        queue.inputs.lock().is_rung = true;
        queue.has_input.notify_all();
        queue.one_loop.iter().for_each(OneLoop::ring);
    }

    /// Sends what the jobs have made, waits for work until `deadline`, and takes that in. Returns how
    /// long that took, apart from the wait.
    fn take_turns(&self, one_loop: &OneLoop, deadline: Millis) -> Nanos {
        let (queue, OneLoop { links, port, .. }) = (&self.surroundings.queue, one_loop);
        let began = queue.timing.nanos();
        if links.is_due() {
            links.take(Turn::Whole, false);
        }
        let mut inputs = queue.inputs.lock();
        inputs.is_polling = inputs.queue.is_empty();
        let deadline = if inputs.is_polling { deadline } else { 0 };
        drop(inputs);
        let sent = queue.timing.nanos();
        let readable = one_loop.wait(queue.timing.instant(deadline));
        let woke = queue.timing.nanos();
        queue.inputs.lock().is_polling = false;
        if readable.links || links.is_due() {
            links.take(Turn::Input, readable.links);
        }
        if readable.port || port.is_due() {
            let began = queue.timing.nanos();
            // This thread may have been replaced, and must not hide the new leader's job.
            _ = queue.job_began.compare_exchange(NO_JOB, began, Relaxed, Relaxed);
            one_loop.watchdog.arm(began);
            port.take(Turn::Whole, readable.port);
            _ = queue.job_began.compare_exchange(began, NO_JOB, Relaxed, Relaxed);
        }
        (sent - began) + (queue.timing.nanos() - woke)
    }

    fn sleep(&self, deadline: u64) {
        let queue = &self.surroundings.queue;
        let mut inputs = queue.inputs.lock();
        sleepers::give_up_pages(&mut inputs);
        if inputs.queue.is_empty() && !inputs.is_rung {
            match deadline {
                u64::MAX => queue.has_input.wait(&mut inputs),
                _ => drop(queue.has_input.wait_until(&mut inputs, queue.timing.instant(deadline))),
            }
        }
        inputs.is_rung = false;
    }
}
