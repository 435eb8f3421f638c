//! The threads that wait for the disk on the shards' behalf (rule D4).

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_node::{Read, ShardInput, Table};
use parking_lot::{Condvar, Mutex};

use crate::table_threads::ShardQueue;

/// How many reads a node has at its disk at once. Threads are started as they are needed.
const MAX_THREADS: usize = 32;

pub struct ReadThreads<T: Table> {
    state: Mutex<State<T>>,
    has_work: Condvar,
}

struct State<T: Table> {
    queue: VecDeque<(Read, Arc<ShardQueue<T>>)>,
    threads: usize,
}

impl<T: Table> ReadThreads<T> {
    pub fn new() -> Arc<Self> {
        let state = Mutex::new(State { queue: VecDeque::new(), threads: 0 });
        Arc::new(Self { state, has_work: Condvar::new() })
    }

    pub fn start(self: &Arc<Self>, read: Read, shard: Arc<ShardQueue<T>>) {
        let mut state = self.state.lock();
        // On a hung disk, the reads of requests that have been refused would pile up.
        if state.queue.len() == state.queue.capacity() {
            state.queue.retain(|(read, _)| read.is_wanted());
            let wanted = state.queue.len();
            state.queue.reserve(wanted);
        }
        state.queue.push_back((read, shard));
        if !self.has_work.notify_one() && state.threads < MAX_THREADS {
            let this = Arc::clone(self);
            match std::thread::Builder::new().name("read".into()).spawn(move || this.serve()) {
                Ok(_) => state.threads += 1,
                Err(error) => tracing::warn!(%error, "cannot start a thread to read the disk"),
            }
        }
    }

    fn serve(&self) {
        loop {
            let mut state = self.state.lock();
            self.has_work.wait_while(&mut state, |state| state.queue.is_empty());
            let (read, shard) = state.queue.pop_front().expect("it has waited for one");
            drop(state);
            shard.send(ShardInput::ReadDone(read.run()));
        }
    }
}
