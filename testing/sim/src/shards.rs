//! Stands in for a shard's threads and queues. Inputs and results are late, and jobs take time.

use std::collections::{BTreeSet, VecDeque};

use anyhow::{Context, Result, ensure};
use braidstream_node::{
    Answer, Budgets, Clocks, ClusterClock, Job, Lookup, Nanos, Next, Read, Replies, Request,
    Results, Settings, Shard, ShardHost, ShardInput, Workspace,
};
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::check::FIELDS;
use crate::coverage::Reached;
use crate::gateway::RELAY;
use crate::machine::{Process, ProcessEvent, RETRY_DELAY, Running};
use crate::shape::Shape;
use crate::table::WatchedTable;
use crate::world::{Event, NEVER, World};

const NANOS_PER_MILLI: Nanos = 1_000_000;
/// Another thread takes over from one that has been in a job for up to this long.
const TAKEOVER_AFTER: Millis = 6;

pub struct ShardThreads<const DURABLE: bool> {
    pub shard: Shard<WatchedTable<DURABLE>>,
    workspace: Workspace<WatchedTable<DURABLE>>,
    queues: Queues<DURABLE>,
    /// The jobs that outlast a millisecond.
    slow_jobs: Vec<SlowJob<DURABLE>>,
    /// Until then, the thread that leads is in one of them.
    busy_until: Millis,
    clock: Nanos,
    wake_at: Millis,
}

struct SlowJob<const DURABLE: bool> {
    job: Job<WatchedTable<DURABLE>>,
    ends_at: Millis,
}

/// Each message has the time when it arrives. Those of one sender stay in order.
#[derive(Default)]
struct Queues<const DURABLE: bool> {
    /// From the client port, and from the node.
    inputs: [VecDeque<(Millis, ShardInput<WatchedTable<DURABLE>>)>; 2],
    results: VecDeque<(Millis, Results)>,
    /// Several threads do these, so they end in any order.
    reads: Vec<(Millis, Reading)>,
}

enum Reading {
    Read(Read),
    Lookup(Box<Lookup>),
}

impl<const DURABLE: bool> ShardThreads<DURABLE> {
    pub fn new(
        index: usize,
        shape: &Shape,
        settings: Settings,
        budgets: &Budgets,
        clock: &ClusterClock,
    ) -> Self {
        Self {
            shard: Shard::new(index, shape.partitions, settings, budgets.clone(), clock.clone()),
            workspace: Workspace::new(budgets.clone(), shape.spools(), &settings),
            queues: Queues::default(),
            slow_jobs: Vec::new(),
            busy_until: 0,
            clock: 0,
            wake_at: NEVER,
        }
    }

    pub fn next_results_at(&self) -> Millis {
        self.queues.results.front().map_or(NEVER, |&(at, _)| at)
    }

    pub fn poll_results(&mut self, now: Millis) -> Option<Results> {
        self.queues.results.pop_front_if(|(at, _)| *at <= now).map(|(_, results)| results)
    }

    /// No request or task waits in its backlog.
    pub fn has_no_backlog(&self) -> bool {
        self.shard.next_deadline() == NEVER && self.queues.reads.is_empty()
    }
}

struct Surroundings<'a, const DURABLE: bool> {
    world: &'a mut World<DURABLE>,
    queues: &'a mut Queues<DURABLE>,
    clocks: Clocks,
    answers: &'a mut Vec<Answer>,
}

impl<const DURABLE: bool> ShardHost<WatchedTable<DURABLE>> for Surroundings<'_, DURABLE> {
    fn poll_input(&mut self) -> Option<ShardInput<WatchedTable<DURABLE>>> {
        let (now, first) = (self.world.now, self.world.dice.index(2));
        if let Some(index) = self.queues.reads.iter().position(|(at, _)| *at <= now) {
            return Some(match self.queues.reads.remove(index).1 {
                Reading::Read(read) => ShardInput::ReadDone(read.run()),
                Reading::Lookup(mut lookup) => {
                    // A host may give up on one.
                    if self.world.dice.percent(90) {
                        Lookup::as_mut(&mut lookup).run();
                        self.world.coverage.count(Reached::Lookups);
                    }
                    ShardInput::LookedUp(vec![*lookup])
                }
            });
        }
        let arrived = [first, 1 - first]
            .into_iter()
            .find_map(|sender| self.queues.inputs[sender].pop_front_if(|(at, _)| *at <= now));
        arrived.map(|(_, input)| input)
    }

    fn clocks(&mut self) -> Clocks {
        self.clocks
    }

    fn send_results(&mut self, results: Results) {
        self.queues.results.push_back((self.world.draw_queue_arrival(), results));
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        self.answers.extend(replies.drain().flat_map(|(_, answers)| answers));
    }

    fn start_read(&mut self, read: Read) {
        self.world.coverage.count(Reached::ReadsFromDisk);
        self.queues.reads.push((self.world.draw_end_of_read(), Reading::Read(read)));
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    fn draw_end_of_read(&mut self) -> Millis {
        self.now + self.dice.spread(&[0, 1, self.shape.sync_delay])
    }

    fn draw_queue_arrival(&mut self) -> Millis {
        self.now + self.dice.spread(&[0, self.shape.queue_delay])
    }

    pub fn send_to_shard(
        &mut self,
        process: &mut Process<DURABLE>,
        shard: usize,
        input: ShardInput<WatchedTable<DURABLE>>,
    ) {
        let (sender, at) = (matches!(input, ShardInput::Tasks(_)), self.draw_queue_arrival());
        process.shards[shard].queues.inputs[usize::from(sender)].push_back((at, input));
        self.wake_shard(process, shard, at);
    }

    fn wake_shard(&mut self, process: &mut Process<DURABLE>, shard: usize, at: Millis) {
        let wake_at = &mut process.shards[shard].wake_at;
        if at < *wake_at {
            *wake_at = at;
            let event = ProcessEvent::RunShard { shard, due: at };
            self.schedule(at - self.now, Event::Process(process.id, event));
        }
    }

    /// Does a millisecond's work, unless the shard was woken since it became `due`.
    pub fn run_shard(
        &mut self,
        process: &mut Process<DURABLE>,
        shard: usize,
        due: Millis,
    ) -> Result<()> {
        let (node, now, uptime) = (process.id.node, self.now, self.uptime(process));
        let threads = &mut process.shards[shard];
        if threads.wake_at != due {
            return Ok(());
        }
        threads.wake_at = NEVER;
        let stopped_until = self.machine(node).stopped_until(shard);
        if stopped_until > now {
            self.wake_shard(process, shard, stopped_until.min(now + RETRY_DELAY));
            return Ok(());
        }
        threads.clock = threads.clock.max(uptime * NANOS_PER_MILLI);
        while let Some(index) = threads.slow_jobs.iter().position(|it| it.ends_at <= now) {
            let SlowJob { job, .. } = threads.slow_jobs.remove(index);
            self.coverage.count_if(threads.busy_until < now, Reached::OvertakenJobs);
            self.finish_job(node, threads, job)?;
        }
        let (clocks, mut answers) = (self.read_clocks(node), Vec::new());
        let mut deadline = NEVER;
        while threads.busy_until <= now {
            // Only a job can be slow, so a storm has many of those, and a weak machine nothing else.
            let is_weak = self.machine(node).hardware.handicap.request_nanos > 0;
            let batches = !is_weak && (!self.is_storming || self.dice.percent(50));
            let (queues, answers) = (&mut threads.queues, &mut answers);
            let mut host = Surroundings { world: self, queues, clocks, answers };
            let next = match batches {
                true => threads.shard.next_work(threads.clock, &mut host),
                false => threads.shard.next_job(threads.clock, &mut host).map(Next::Job),
            };
            let running = process.running.as_ref();
            let job = match next {
                Some(Next::Job(job)) => job,
                Some(Next::Batch) => {
                    self.run_batch(node, threads, running)?;
                    continue;
                }
                Some(Next::Lookups(lookups)) => {
                    let begin = |it| (self.draw_end_of_read(), Reading::Lookup(Box::new(it)));
                    threads.queues.reads.extend(lookups.into_iter().map(begin));
                    continue;
                }
                None => {
                    let due = threads.shard.next_deadline();
                    deadline = now.saturating_add(due.saturating_sub(uptime));
                    break;
                }
            };
            job.request().map_or(Ok(()), |request| self.check_evaluation(request, running))?;
            if let Some(time) = self.draw_slow_job(node, job.partition()) {
                threads.busy_until = now + time.min(self.dice.up_to(TAKEOVER_AFTER));
                threads.slow_jobs.push(SlowJob { job, ends_at: now + time });
                continue;
            }
            self.spend_time(node, threads, job.request().is_some().into());
            self.finish_job(node, threads, job)?;
        }
        let inputs = threads.queues.inputs.iter().filter_map(|queue| Some(queue.front()?.0));
        let inputs = inputs.chain(threads.queues.reads.iter().map(|&(at, _)| at));
        let ends = threads.slow_jobs.iter().map(|it| it.ends_at);
        let next = match threads.busy_until > now {
            true => threads.busy_until,
            false => inputs.fold(deadline, Millis::min),
        };
        let next = ends.fold(next, Millis::min).max(now + 1);
        self.wake(node, threads.next_results_at());
        self.wake_shard(process, shard, next);
        self.take_answers(process, answers)
    }

    fn check_evaluation(
        &mut self,
        request: Request,
        running: Option<&Running<DURABLE>>,
    ) -> Result<()> {
        if request.ticket.thread == RELAY {
            return Ok(());
        }
        let is_redone = self.history.note_evaluation(request.ticket)?;
        if let Some(running) = running {
            self.check_fence(&running.wiring, request)?;
            let last = running.node.replicator().last_seqno(request.partition);
            let is_old = last < self.history.operation(request.ticket).floor;
            let is_read = !request.may_write && !request.allows_stale;
            self.coverage.count_if(is_read && is_old, Reached::ReadsEvaluatedOnOldState);
        }
        self.coverage.count_if(is_redone, Reached::RedoneRequests);
        Ok(())
    }

    /// Moves the shard's clock past some quick work. It stops at the end of the millisecond.
    fn spend_time(&mut self, node: NodeId, threads: &mut ShardThreads<DURABLE>, requests: u64) {
        let added = requests * self.machine(node).hardware.handicap.request_nanos;
        let time = added + self.dice.spread(&[1_000, 20_000, self.shape.quick_job_nanos]);
        let last_nano = threads.clock - threads.clock % NANOS_PER_MILLI + NANOS_PER_MILLI - 1;
        threads.clock = last_nano.min(threads.clock + time);
        threads.busy_until = self.now + u64::from(threads.clock == last_nano);
    }

    fn run_batch(
        &mut self,
        node: NodeId,
        threads: &mut ShardThreads<DURABLE>,
        running: Option<&Running<DURABLE>>,
    ) -> Result<()> {
        let (mut partitions, mut requests) = (BTreeSet::new(), Vec::new());
        threads.shard.run_batch(&mut threads.workspace, |partition, request| {
            partitions.insert(partition);
            requests.extend(request);
        });
        self.coverage.count_if(requests.len() > 1, Reached::BatchesOfRequests);
        requests.iter().try_for_each(|&request| self.check_evaluation(request, running))?;
        self.spend_time(node, threads, requests.len() as u64);
        threads.shard.finish_batch(threads.clock, None);
        partitions.into_iter().try_for_each(|partition| self.check_table(node, threads, partition))
    }

    /// How long the next job takes, if that is a millisecond or more.
    fn draw_slow_job(&mut self, node: NodeId, partition: PartitionId) -> Option<Millis> {
        let (now, stuck) = (self.now, &mut self.machine(node).sickness.stuck_job);
        if stuck.0 == partition && stuck.1 > now {
            return Some(std::mem::take(&mut stuck.1) - now);
        }
        (self.is_storming && self.dice.percent(self.shape.slow_job_percent))
            .then(|| 1 + self.dice.spread(&[3, self.shape.slow_job_time]))
    }

    fn finish_job(
        &mut self,
        node: NodeId,
        threads: &mut ShardThreads<DURABLE>,
        job: Job<WatchedTable<DURABLE>>,
    ) -> Result<()> {
        let partition = job.partition();
        threads.shard.finish(job.run(&mut threads.workspace), threads.clock, None);
        self.check_table(node, threads, partition)
    }

    /// Holds the table that some work has left against the true history.
    fn check_table(
        &mut self,
        node: NodeId,
        threads: &ShardThreads<DURABLE>,
        partition: PartitionId,
    ) -> Result<()> {
        let disk = self.machine(node).disk.clone();
        let Some(table) = threads.shard.table(partition) else {
            ensure!(disk.has_read_corruption(), "a table has failed, or a job kept it");
            return Ok(());
        };
        self.coverage.count_if(table.seats.is_cold(), Reached::JobsOnAColdTable);
        table.reached.take().inspect(|&kind| self.coverage.count(kind));
        self.note_table_size(node, partition, table.held_bytes())?;
        let ledger = &self.ledgers[usize::from(partition)];
        let has_collections = ledger.latest_state()[FIELDS.start..].iter().any(Option::is_some);
        self.coverage
            .count_if(table.seats.is_cold() && has_collections, Reached::ChecksOfColdCollections);
        (table.visited_at.take().into_iter().chain([table.applied]))
            .try_for_each(|seqno| ledger.check_keys(&table.seats, seqno, &disk))
            .with_context(|| format!("partition {partition}"))
    }
}
