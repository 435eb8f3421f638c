//! One worker's cycle: it waits for its stages, takes their turns, and passes some on if it is busy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use braidstream_log::kept_core;
use braidstream_node::{Nanos, Table, Workspace};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use super::affinity::CoreShare;
use super::help::Backlog;
use super::job_watch::{JobTimer, JobWatch, SLOW_JOB};
use super::times::Kind;
use super::{LINKS, StageId, WorkerId, Workers};
use crate::event_loop::Turn;
use crate::sleepers;

/// How often a worker's load is reviewed.
const REVIEW_INTERVAL: Nanos = 20_000_000;
/// It bounds how stale a worker's load can be.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// A shorter rest would cost more than it saves.
const SHORTEST_REST: Nanos = 20_000;

/// How long a shard's turn may last, if the worker's loops took `loop_time` in its last cycle. A backlog
/// thus makes the batches grow, until the tables keep up or the links have waited long enough.
fn time_for_jobs(loop_time: Nanos) -> Nanos {
    (2 * loop_time).clamp(300_000, 3_000_000)
}

/// What a worker's thread leaves to the one that replaces it.
#[repr(align(128))]
pub struct Post {
    pub state: Mutex<State>,
    backlog: Backlog,
    is_awake: AtomicBool,
    /// Since the watchdog last asked.
    has_woken: AtomicBool,
}

#[derive(Default)]
pub struct State {
    pub thread: Option<Arc<JobWatch>>,
    /// The rest of the cycle, last first, each with whether the stage's sockets have events. A new
    /// thread goes on with it, or slow jobs could keep the later stages from their turns.
    turns: Vec<(StageId, Turn, bool)>,
    current: StageId,
    began_at: Nanos,
    /// A shard has run out of time in this cycle.
    has_backlog: bool,
    /// What the loops have taken in this cycle, and in the one before.
    loop_time: Nanos,
    last_loop_time: Nanos,
    /// By stage, since the last review.
    spent: Vec<Nanos>,
    reviewed_at: Nanos,
    /// How many stages it had after that.
    stage_count: usize,
    /// What its thread is confined to.
    cores: CoreShare,
}

impl Post {
    pub fn new(stages: usize) -> Self {
        let state = Mutex::new(State { spent: vec![0; stages], ..State::default() });
        let (is_awake, has_woken) = (AtomicBool::new(true), AtomicBool::new(false));
        Self { state, backlog: Backlog::new(), is_awake, has_woken }
    }

    pub fn has_been_awake(&self) -> bool {
        self.has_woken.swap(false, SeqCst) || self.is_awake.load(SeqCst)
    }
}

impl State {
    /// Leaves the thread to its job. That stage counts as filling a core, so that it is parted from
    /// the others before its next slow job.
    pub fn dismiss_thread(&mut self) {
        if let Some(thread) = self.thread.take()
            && std::mem::take(&mut self.cores) != CoreShare::default()
        {
            self.cores.apply(Some(thread.id()));
        }
        self.spent[self.current] = REVIEW_INTERVAL;
    }
}

impl<T: Table> Workers<T> {
    /// Acts as the worker until this thread has been replaced, and has ended its slow job.
    pub(super) fn work(&self, id: WorkerId, timer: &mut JobTimer, workspace: &mut Workspace<T>) {
        let post = &self.posts[id];
        let mut state = post.state.lock();
        state.thread = Some(Arc::clone(&timer.watch));
        loop {
            while let Some((stage, turn, is_readable)) = state.turns.pop() {
                if !is_readable && !self.is_due(stage) {
                    continue;
                }
                state.current = stage;
                let job_time = time_for_jobs(state.last_loop_time);
                let (time, has_backlog) = MutexGuard::unlocked(&mut state, || {
                    if self.stages.bells.owner_of(stage) != id {
                        return (self.help(stage, job_time, timer, workspace), false);
                    }
                    let taken =
                        self.take_turn(stage, turn, is_readable, job_time, timer, workspace);
                    // A thread that has replaced this one sleeps with the state locked.
                    if taken.0 >= SLOW_JOB {
                        self.stages.bells.ring(stage);
                    }
                    taken
                });
                if !state.thread.as_ref().is_some_and(|it| Arc::ptr_eq(it, &timer.watch)) {
                    return self.stages.bells.ring(stage);
                }
                state.spent[stage] += time;
                state.has_backlog |= has_backlog;
                state.loop_time += if stage < self.stages.loops.len() { time } else { 0 };
            }
            sleepers::give_up_pages(&mut state);
            let now = self.timing.nanos();
            if now >= state.reviewed_at + REVIEW_INTERVAL {
                self.review(id, &mut state, now);
                self.choose_cores(id, &mut state);
            }
            let mut helped = None;
            if !std::mem::take(&mut state.has_backlog) {
                post.backlog.note_break();
                helped = self.shard_to_help(id, now);
                let rest = (state.began_at + self.timing.cycle_period()).saturating_sub(now);
                if helped.is_none() && rest >= SHORTEST_REST {
                    std::thread::sleep(Duration::from_nanos(rest));
                }
            }
            post.is_awake.store(false, SeqCst);
            self.await_work(id, helped, &mut state.turns, workspace);
            post.is_awake.store(true, SeqCst);
            post.has_woken.store(true, SeqCst);
            self.threads.wake_watchdog();
            state.began_at = self.timing.nanos();
            post.backlog.note_cycle(state.began_at);
            state.last_loop_time = std::mem::take(&mut state.loop_time);
        }
    }

    /// Only a stage's own worker gives it away, between cycles. So no two ever wait for the same one.
    fn review(&self, id: WorkerId, state: &mut State, now: Nanos) {
        let interval = now - std::mem::replace(&mut state.reviewed_at, now);
        let load = |stage| (stage, (100 * state.spent[stage] / interval) as u32);
        let mut placement = self.placement.lock();
        let loads = Vec::from_iter(self.stages.bells.stages_of(id).map(load));
        state.spent.fill(0);
        // A stage that has come since has no load here yet, and would make the worker look idle.
        if std::mem::replace(&mut state.stage_count, loads.len()) < loads.len() {
            return;
        }
        for (stage, worker) in placement.review(id, &loads) {
            state.stage_count -= 1;
            tracing::debug!(stage, worker, ?loads, "a stage moves");
            self.stages.bells.hand_over(stage, worker);
        }
    }

    fn choose_cores(&self, id: WorkerId, state: &mut State) {
        let placement = self.placement.lock();
        let (cores, keeps_core) = (placement.core_share(id), placement.keeps_core_for_links());
        drop(placement);
        if std::mem::replace(&mut state.cores, cores) != cores {
            cores.apply(None);
        }
        match self.stages.bells.owner_of(LINKS) == id {
            true if keeps_core => kept_core::keep(),
            true => kept_core::release(),
            false => kept_core::avoid(),
        }
    }

    /// A shard that has work, while its own worker is behind and has another stage to serve.
    fn shard_to_help(&self, id: WorkerId, now: Nanos) -> Option<StageId> {
        let (bells, first) = (&self.stages.bells, self.stages.loops.len());
        // An idle worker is soon given a stage, which is better.
        bells.stages_of(id).next()?;
        (first..first + self.shards.len()).find(|&stage| {
            let owner = bells.owner_of(stage);
            self.posts[owner].backlog.is_behind(now)
                && bells.stages_of(owner).any(|other| other != stage)
                && self.shard(stage).takes_help(now)
                && self.is_due(stage)
        })
    }

    /// Takes a turn of another worker's shard, and returns how long that took.
    fn help(
        &self,
        stage: StageId,
        job_time: Nanos,
        timer: &mut JobTimer,
        workspace: &mut Workspace<T>,
    ) -> Nanos {
        let (shard, now) = (self.shard(stage), self.timing.nanos());
        if !(shard.takes_help(now) && shard.help.begin((now, now + job_time))) {
            return 0;
        }
        let (time, _) = self.take_turn(stage, Turn::Whole, false, job_time, timer, workspace);
        shard.help.end();
        self.stages.bells.ring(stage);
        time
    }

    /// Whether the stage has work, other than on its sockets.
    fn is_due(&self, stage: StageId) -> bool {
        match self.stages.loops.get(stage) {
            Some(stage) => stage.with(|it| it.is_due(Instant::now())) == Some(true),
            None => self.shard(stage).deadline() <= self.timing.millis(Instant::now()),
        }
    }

    /// Returns when one of the worker's stages may need a turn, with the next cycle in `turns`.
    fn await_work(
        &self,
        id: WorkerId,
        helped: Option<StageId>,
        turns: &mut Vec<(StageId, Turn, bool)>,
        workspace: &mut Workspace<T>,
    ) {
        let (bell, now) = (self.stages.bells.listen(id), Instant::now());
        let mut until = now + LONGEST_WAIT;
        let mut descriptors = vec![PollFd::new(&bell.descriptor, PollFlags::IN)];
        let mut shards = Vec::new();
        for stage in self.stages.bells.stages_of(id) {
            let Some(event_loop) = self.stages.loops.get(stage) else {
                // Rounded down, a loop's deadline would seem to have come, and the worker would spin.
                let deadline = self.shard(stage).deadline().min(self.timing.millis(until) + 1);
                until = until.min(self.timing.instant(deadline));
                shards.push((stage, Turn::Whole, false));
                continue;
            };
            if let Some(due) = event_loop.with(|it| it.prepare_to_sleep(now)) {
                let descriptor = event_loop.descriptor().expect("it is set first");
                descriptors.push(PollFd::new(descriptor, PollFlags::IN));
                turns.push((stage, Turn::Whole, false));
                until = until.min(due);
            }
        }
        if let Some(stage) = helped {
            shards.push((stage, Turn::Whole, false));
            until = now;
        }
        if until > now {
            workspace.shrink();
        }
        let timeout = Timespec::try_from(until.saturating_duration_since(now)).ok();
        match poll(&mut descriptors, timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => panic!("cannot poll the sockets: {error}"),
        }
        bell.stop_listening(!descriptors[0].revents().is_empty());
        for ((stage, _, is_readable), descriptor) in turns.iter_mut().zip(&descriptors[1..]) {
            self.stages.loops[*stage].with(|it| it.mark_awake());
            *is_readable = !descriptor.revents().is_empty();
        }
        turns.append(&mut shards);
        // The links send last, so that all that the cycle has made shares their packets.
        if let [(LINKS, turn, _), _, ..] = &mut turns[..] {
            *turn = Turn::Input;
            turns.push((LINKS, Turn::Whole, false));
        }
        turns.reverse();
    }

    /// Returns how long it took, and whether it was a shard's and ran out of `job_time`.
    fn take_turn(
        &self,
        stage: StageId,
        turn: Turn,
        is_readable: bool,
        job_time: Nanos,
        timer: &mut JobTimer,
        workspace: &mut Workspace<T>,
    ) -> (Nanos, bool) {
        let began = self.timing.nanos();
        timer.read_cpu(began);
        let (kind, has_backlog) = match self.stages.loops.get(stage) {
            // Rule I1 keeps the links' turns short.
            Some(links) if stage == LINKS => {
                links.take_turn(turn, is_readable);
                (Kind::Link, false)
            }
            Some(port) => {
                timer.begin_job(began);
                port.take_turn(turn, is_readable);
                timer.end_jobs();
                (Kind::Port, false)
            }
            None => {
                let span = (began, began + job_time);
                (Kind::Table, self.shard(stage).take_turn(span, &self.timing, timer, workspace))
            }
        };
        let time = self.timing.nanos() - began;
        self.stages.times.add(stage, kind, time);
        (time, has_backlog)
    }
}
