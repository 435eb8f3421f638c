//! The threads that wait for the disk on the shards' behalf (rule D4).

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use braidstream_log::{Pacer, Priority, kept_core};
use braidstream_node::{Read, ShardInput, Table};
use parking_lot::{Condvar, Mutex};

use crate::sleepers;
use crate::workers::{ShardQueue, spawn_thread};

/// How many reads a node has at its disk at once. Threads are started as they are needed.
const MAX_THREADS: usize = 32;
/// Snapshots that are upkeep have threads of their own, so that no request's read waits while they rest.
const SENDING_THREADS: usize = 4;

pub struct ReadThreads<T: Table> {
    reading: Pool<T>,
    sending: Pool<T>,
    pacer: Mutex<Pacer>,
}

struct Pool<T: Table> {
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
        let pool = || Pool {
            state: Mutex::new(State { lines: Lines::new(), threads: 0 }),
            has_work: sleepers::condvar(),
        };
        let pacer = Mutex::new(Pacer::new(Instant::now()));
        Arc::new(Self { reading: pool(), sending: pool(), pacer })
    }

    fn pool(&self, is_upkeep: bool) -> &Pool<T> {
        if is_upkeep { &self.sending } else { &self.reading }
    }

    pub fn start(self: &Arc<Self>, read: Read, shard: Arc<ShardQueue<T>>) {
        let is_upkeep = read.cores().is_some();
        let (name, max_threads) =
            if is_upkeep { ("send", SENDING_THREADS) } else { ("read", MAX_THREADS) };
        let mut state = self.pool(is_upkeep).state.lock();
        let line = state.lines.line(read.is_background);
        // On a hung disk, the reads of requests that have been refused would pile up.
        if line.len() == line.capacity() {
            line.retain(|(read, _)| read.is_wanted());
            let wanted = line.len();
            line.reserve(wanted);
        }
        line.push_back((read, shard));
        if !self.pool(is_upkeep).has_work.notify_one() && state.threads < max_threads {
            let this = Arc::clone(self);
            match spawn_thread(name, move || this.serve(is_upkeep)) {
                Ok(_) => state.threads += 1,
                Err(error) => tracing::warn!(%error, "cannot start a thread to read the disk"),
            }
        }
    }

    fn serve(self: Arc<Self>, is_upkeep: bool) {
        if is_upkeep {
            Priority::Background.apply();
        }
        let pool = self.pool(is_upkeep);
        loop {
            let mut state = pool.state.lock();
            sleepers::give_up_pages(&mut state);
            let Some((read, shard)) = state.lines.pop() else {
                pool.has_work.wait(&mut state);
                continue;
            };
            drop(state);
            kept_core::avoid();
            let pace = read.cores().filter(|_| is_upkeep).map(|cores| (cores, Instant::now()));
            let mut done = read.run();
            if let Some((cores, began)) = pace {
                let rest = self.pacer.lock().rest_after(began, Instant::now(), cores);
                thread::sleep(rest);
            }
            if let Some(next) = done.next.take() {
                self.start(next, Arc::clone(&shard));
            }
            shard.send(ShardInput::ReadDone(done));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
                readers.serve(false);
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
