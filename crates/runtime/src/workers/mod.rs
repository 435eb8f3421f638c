//! The threads that serve requests (`journal/workers.md`).
//!
//! A node's work is cut into stages: the links, each loop of the client port, and each shard. A
//! worker waits for its stages, and takes their turns in a cycle. At first one worker has them all, so
//! a request crosses no thread but the log's. A busy worker gives stages to the others, which keep them
//! until the load has fallen. The workers that have stages divide a small node's cores, and help one
//! that is behind.
//!
//! A worker whose thread is in a slow job gets another thread. So that job keeps only its own thread
//! and table, whatever makes it slow (rule I3).

mod affinity;
mod bell;
mod help;
mod job_watch;
mod loop_stage;
mod placement;
mod shard_stage;
mod threads;
mod times;
mod worker;

use std::io;
use std::sync::Arc;

use braidstream_node::{Table, Workspace};
use parking_lot::Mutex;

pub use self::affinity::spawn_thread;
use self::bell::Bells;
use self::loop_stage::LoopStage;
use self::placement::Placement;
pub use self::shard_stage::{ShardQueue, ShardStage, Surroundings};
use self::threads::Threads;
use self::times::StageTimes;
use self::worker::Post;
use crate::event_loop::AnyLoop;
use crate::timing::Timing;

type StageId = usize;
type WorkerId = usize;

/// The port's loops follow it, and then the shards.
const LINKS: StageId = 0;

/// The ways into a node's stages. They can be used before the workers start.
pub struct Stages {
    loops: Vec<LoopStage>,
    bells: Arc<Bells>,
    pub times: StageTimes,
}

impl Stages {
    pub fn new(cores: usize, ports: usize, shards: usize) -> io::Result<Arc<Self>> {
        let loops = Vec::from_iter((0..=ports).map(|_| LoopStage::default()));
        let stages = loops.len() + shards;
        let bells = Arc::new(Bells::new(cores.min(stages), stages)?);
        Ok(Arc::new(Self { loops, bells, times: StageTimes::new(stages) }))
    }

    pub fn shard_queue<T: Table>(&self, shard: usize) -> Arc<ShardQueue<T>> {
        ShardQueue::new(Arc::clone(&self.bells), self.loops.len() + shard)
    }

    /// Has the workers take the links' turns, and waits until that loop ends.
    pub fn run_links(&self, links: Box<dyn AnyLoop>) -> io::Result<()> {
        self.run(LINKS..LINKS + 1, links)
    }

    /// The same for one of the port's loops. If there are more than were expected, it runs on this thread.
    pub fn run_port(&self, port: Box<dyn AnyLoop>) -> io::Result<()> {
        self.run(LINKS + 1..self.loops.len(), port)
    }

    fn run(
        &self,
        places: std::ops::Range<StageId>,
        mut event_loop: Box<dyn AnyLoop>,
    ) -> io::Result<()> {
        for stage in places {
            if self.loops[stage].reserve(event_loop.descriptor()?) {
                let result = self.loops[stage].fill(event_loop);
                self.bells.ring(stage);
                return result.recv().expect("the workers never exit");
            }
        }
        event_loop.run()
    }
}

pub struct Workers<T: Table> {
    stages: Arc<Stages>,
    shards: Vec<Arc<ShardStage<T>>>,
    /// By worker.
    posts: Vec<Post>,
    placement: Mutex<Placement>,
    threads: Threads,
    timing: Arc<Timing>,
    new_workspace: Box<dyn Fn() -> Workspace<T> + Send + Sync>,
}

impl<T: Table> Workers<T> {
    pub fn start(
        stages: Arc<Stages>,
        shards: Vec<Arc<ShardStage<T>>>,
        timing: Arc<Timing>,
        new_workspace: impl Fn() -> Workspace<T> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let (workers, count) = (stages.bells.workers(), stages.loops.len() + shards.len());
        let posts = (0..workers).map(|_| Post::new(count)).collect();
        let placement = Mutex::new(Placement::new(workers, count));
        let (threads, new_workspace) = (Threads::new(), Box::new(new_workspace));
        Arc::new(Self { stages, shards, posts, placement, threads, timing, new_workspace })
            .start_threads()
    }

    fn shard(&self, stage: StageId) -> &ShardStage<T> {
        &self.shards[stage - self.stages.loops.len()]
    }
}
