//! The threads that wait for the disk on the shards' behalf (rule D4).

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_node::{Read, ShardInput, Table};
use parking_lot::{Condvar, Mutex};

use crate::sleepers;
use crate::workers::ShardQueue;

/// How many reads a node has at its disk at once. Threads are started as they are needed.
const MAX_THREADS: usize = 32;

pub struct ReadThreads<T: Table> {
    state: Mutex<State<T>>,
    has_work: Arc<Condvar>,
}

struct State<T: Table> {
    lines: Lines<(Read, Arc<ShardQueue<T>>)>,
    threads: usize,
}

/// Reads in the background have a line of their own, and the two lines take turns. A thousand
/// searches for overdue keys would otherwise use up every request's time.
struct Lines<R> {
    lines: [VecDeque<R>; 2],
    turn: usize,
}

impl<R> Lines<R> {
    fn new() -> Self {
        Self { lines: Default::default(), turn: 0 }
    }

    fn line(&mut self, is_background: bool) -> &mut VecDeque<R> {
        &mut self.lines[usize::from(is_background)]
    }

    fn pop(&mut self) -> Option<R> {
        self.turn ^= 1;
        self.lines[self.turn].pop_front().or_else(|| self.lines[self.turn ^ 1].pop_front())
    }
}

impl<T: Table> ReadThreads<T> {
    pub fn new() -> Arc<Self> {
        let state = Mutex::new(State { lines: Lines::new(), threads: 0 });
        Arc::new(Self { state, has_work: sleepers::condvar() })
    }

    pub fn start(self: &Arc<Self>, read: Read, shard: Arc<ShardQueue<T>>) {
        let mut state = self.state.lock();
        let line = state.lines.line(read.is_background);
        // On a hung disk, the reads of requests that have been refused would pile up.
        if line.len() == line.capacity() {
            line.retain(|(read, _)| read.is_wanted());
            let wanted = line.len();
            line.reserve(wanted);
        }
        line.push_back((read, shard));
        if !self.has_work.notify_one() && state.threads < MAX_THREADS {
            let this = Arc::clone(self);
            match std::thread::Builder::new().name("read".into()).spawn(move || this.serve()) {
                Ok(_) => state.threads += 1,
                Err(error) => tracing::warn!(%error, "cannot start a thread to read the disk"),
            }
        }
    }

    fn serve(self: Arc<Self>) {
        loop {
            let mut state = self.state.lock();
            sleepers::give_up_pages(&mut state);
            let Some((read, shard)) = state.lines.pop() else {
                self.has_work.wait(&mut state);
                continue;
            };
            drop(state);
            let mut done = read.run();
            if let Some(next) = done.next.take() {
                self.start(next, Arc::clone(&shard));
            }
            shard.send(ShardInput::ReadDone(done));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::memory::{release_free_memory, resident_bytes};

    #[test]
    fn sleeping_threads_give_up_the_pages_of_blocks_that_others_have_freed() {
        let readers = ReadThreads::<braidstream_seats::table::Table>::new();
        let before = resident_bytes();
        let (cache, cached) = std::sync::mpsc::channel();
        for _ in 0..MAX_THREADS {
            let (readers, cache) = (Arc::clone(&readers), cache.clone());
            std::thread::spawn(move || {
                // Too few of each size to fill a page, since a full one leaves its thread.
                let sizes = [12, 14, 16, 20, 24, 28, 32, 40, 48, 56, 64];
                let blocks = sizes.map(|kib| vec![vec![1u8; kib << 10]; 384 / kib]);
                cache.send(blocks).unwrap();
                readers.serve();
            });
        }
        drop(Vec::from_iter(cached.iter().take(MAX_THREADS)));
        let held_mib = || {
            release_free_memory();
            resident_bytes().saturating_sub(before) >> 20
        };
        let deadline = Instant::now() + Duration::from_secs(25);
        while held_mib() > 50 {
            assert!(Instant::now() < deadline, "the threads keep {} MiB", held_mib());
            sleepers::ask_for_pages();
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn neither_line_waits_for_all_of_the_other() {
        for is_background in [false, true] {
            let mut lines = Lines::new();
            lines.line(!is_background).extend(1..=1_000);
            lines.line(is_background).push_back(0);
            let order = Vec::from_iter(std::iter::from_fn(|| lines.pop()));
            assert!(order[..2].contains(&0) && order.len() == 1_001);
        }
    }
}
