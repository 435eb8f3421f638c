//! A shard, what waits for it, and its turns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use braidstream_log::run::LookupQueue;
use braidstream_net::mailbox::Outbox;
use braidstream_node::panics::contain;
use braidstream_node::{
    Clocks, Input, Load, Lookup, Nanos, Next, Read, Replies, Results, Shard, ShardHost, ShardInput,
    Table, Workspace,
};
use braidstream_replication::{Millis, PartitionId};
use parking_lot::{Mutex, MutexGuard};

use super::StageId;
use super::bell::Bells;
use super::help::Help;
use super::job_watch::JobTimer;
use crate::link_thread::Message;
use crate::port::{ClientPort, SLOW_REQUEST, deliver};
use crate::read_threads::ReadThreads;
use crate::timing::{Timing, read_clocks};

/// With this many of a shard's jobs stuck, its other partitions wait too.
const MAX_TURNS: usize = 32;

/// What waits for a shard. It needs no bound: the port and the node bound what they send.
pub struct ShardQueue<T: Table> {
    inputs: Mutex<VecDeque<ShardInput<T>>>,
    /// Locked for long only by a thread that the disk holds up.
    lookups: Mutex<LookupQueue<Lookup>>,
    bells: Arc<Bells>,
    stage: StageId,
    /// What [`Shard::has_enough_requests`] said after its last turn.
    pub has_enough: AtomicBool,
}

impl<T: Table> ShardQueue<T> {
    pub(super) fn new(bells: Arc<Bells>, stage: StageId) -> Arc<Self> {
        let (inputs, lookups, has_enough) = Default::default();
        Arc::new(Self { inputs, lookups, bells, stage, has_enough })
    }

    pub fn send(&self, input: ShardInput<T>) {
        self.inputs.lock().push_back(input);
        self.bells.ring(self.stage);
    }

    fn start_lookups(&self, lookups: Vec<Lookup>) {
        match self.lookups.try_lock() {
            Some(mut queue) => queue.start(lookups, self.bells.descriptor_of(self.stage)),
            None => self.send(ShardInput::LookedUp(lookups)),
        }
    }

    fn poll(&self) -> Option<ShardInput<T>> {
        let input = self.inputs.lock().pop_front();
        input.or_else(|| self.poll_lookups())
    }

    fn poll_lookups(&self) -> Option<ShardInput<T>> {
        let ended = self.lookups.try_lock()?.collect();
        (!ended.is_empty()).then_some(ShardInput::LookedUp(ended))
    }

    fn has_input(&self) -> bool {
        let (ended, mut inputs) = (self.poll_lookups(), self.inputs.lock());
        inputs.extend(ended);
        !inputs.is_empty()
    }
}

/// What a shard talks to.
pub struct Surroundings<T: Table> {
    pub queue: Arc<ShardQueue<T>>,
    pub node: Outbox<Message<T>>,
    pub port: Arc<dyn ClientPort>,
    pub readers: Arc<ReadThreads<T>>,
}

impl<T: Table> ShardHost<T> for &Surroundings<T> {
    fn poll_input(&mut self) -> Option<ShardInput<T>> {
        self.queue.poll()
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

pub struct ShardStage<T: Table> {
    /// Locked between jobs, so that another thread can go on while one job is slow.
    shard: Mutex<Shard<T>>,
    /// When it needs a turn even without input. It is set under that lock.
    deadline: AtomicU64,
    /// Those that are under way. All but one are in slow jobs.
    turns: AtomicUsize,
    pub(super) help: Help,
    surroundings: Surroundings<T>,
}

impl<T: Table> ShardStage<T> {
    pub fn new(shard: Shard<T>, surroundings: Surroundings<T>) -> Arc<Self> {
        Arc::new(Self {
            shard: Mutex::new(shard),
            deadline: AtomicU64::new(0),
            turns: AtomicUsize::new(0),
            help: Help::default(),
            surroundings,
        })
    }

    pub fn take_loads(&self) -> Vec<(PartitionId, Load)> {
        self.shard.lock().take_loads()
    }

    pub(super) fn deadline(&self) -> Millis {
        if self.turns.load(Relaxed) >= MAX_TURNS {
            return Millis::MAX;
        }
        let has_input = self.surroundings.queue.has_input();
        let deadline = if has_input { 0 } else { self.deadline.load(Relaxed) };
        deadline.max(self.help.helped_until().div_ceil(1_000_000))
    }

    /// Whether another worker than its own could take its next turn.
    pub(super) fn takes_help(&self, now: Nanos) -> bool {
        self.turns.load(Relaxed) == 0 && self.help.is_welcome(now)
    }

    /// Runs jobs until there is none, or it is `end`. Returns whether the time ran out.
    pub(super) fn take_turn(
        &self,
        (mut now, end): (Nanos, Nanos),
        timing: &Timing,
        timer: &mut JobTimer,
        workspace: &mut Workspace<T>,
    ) -> bool {
        let (mut host, mut shard) = (&self.surroundings, self.shard.lock());
        self.turns.fetch_add(1, Relaxed);
        // If a job is slow, the thread that takes over must look for others.
        self.deadline.store(0, Relaxed);
        while now < end
            && let Some(next) = shard.next_work(now, &mut host)
        {
            let job = match next {
                Next::Job(job) => job,
                // A batch is short, and keeps the shard locked.
                Next::Batch => {
                    timer.end_jobs();
                    shard.run_batch(workspace, |_, _| {});
                    now = timing.nanos();
                    shard.finish_batch(now, timer.read_cpu(now));
                    continue;
                }
                // If the kernel does wait for the disk, another thread takes over as from a slow job.
                Next::Lookups(lookups) => {
                    timer.begin_job(now);
                    MutexGuard::unlocked(&mut shard, || host.queue.start_lookups(lookups));
                    now = timing.nanos();
                    timer.read_cpu(now);
                    continue;
                }
            };
            timer.begin_job(now);
            drop(shard);
            let (began, finished) = (now, job.run(workspace));
            (shard, now) = (self.shard.lock(), timing.nanos().max(began));
            if now - began >= SLOW_REQUEST.as_nanos() as Nanos
                && let Some((request, body)) = finished.request()
            {
                let time = Duration::from_nanos(now - began);
                _ = contain(|| host.port.note_slow(request, body, time));
            }
            // A table on disk also takes the shard's time by waiting for that.
            let cpu_time = timer.read_cpu(now).filter(|_| !T::IS_DURABLE);
            if finished.request().is_some() {
                self.help.note_request((now - began).min(cpu_time.unwrap_or(Nanos::MAX)), now);
            }
            shard.finish(finished, now, cpu_time);
        }
        timer.end_jobs();
        self.deadline.store(if now < end { shard.next_deadline() } else { 0 }, Relaxed);
        host.queue.has_enough.store(shard.has_enough_requests(), Relaxed);
        shard.flush(&mut host);
        self.turns.fetch_sub(1, Relaxed);
        now >= end
    }
}
