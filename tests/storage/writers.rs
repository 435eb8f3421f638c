//! Writers of values that do not compress.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use braidstream_bench::client::Client;
use braidstream_rig::Setup;
use braidstream_seats::resp::Value;
use rand::Rng;

pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const MIB: u64 = 1 << 20;

/// Nodes whose disks can be slowed, with time for these writers' volumes.
pub fn setup(nodes: u32, partitions: u32) -> Setup<'static> {
    Setup::nodes(nodes).partitions(partitions).on_disk().shim().timeout(TIMEOUT)
}

/// The keys `{TAG}GROUP:N`. A group shares a tag, and is written by one `MSET`.
#[derive(Clone)]
pub struct Keys {
    pub tags: Vec<u32>,
    pub groups: u64,
    pub keys_per_group: u64,
    pub value_bytes: usize,
}

impl Keys {
    pub fn key(&self, group: u64, index: u64) -> Vec<u8> {
        let tag = self.tags[group as usize % self.tags.len()];
        format!("{{{tag}}}{group:08}:{index:03}").into_bytes()
    }

    pub fn group_bytes(&self) -> u64 {
        self.keys_per_group * (self.key(self.groups / 2, 0).len() + self.value_bytes) as u64
    }

    /// Returns whether the write was acknowledged.
    fn write(&self, client: &mut Client, seed: &str, group: u64) -> bool {
        let mut words = vec![b"MSET".to_vec()];
        for index in 0..self.keys_per_group {
            let mut value = vec![0; self.value_bytes];
            rand::rng().fill_bytes(&mut value);
            words.extend([self.key(group, index), value]);
        }
        !matches!(client.call_via(seed, &words), Err(_) | Ok(Value::Error(_)))
    }

    /// Writes every key once.
    pub fn fill(&self, seed: &str, threads: u64) {
        thread::scope(|scope| {
            for first in 0..threads {
                scope.spawn(move || {
                    let (mut client, began) = (Client::new(None, TIMEOUT), Instant::now());
                    for group in (first..self.groups).step_by(threads as usize) {
                        while !self.write(&mut client, seed, group) {
                            assert!(began.elapsed() < 10 * TIMEOUT, "writes keep failing");
                        }
                    }
                });
            }
        });
    }
}

/// Overwrites groups at random, at up to a rate, until it is dropped.
pub struct Overwriter {
    tally: Arc<Tally>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Tally {
    is_stopped: AtomicBool,
    bytes: AtomicU64,
    longest_wait_ms: AtomicU64,
}

impl Overwriter {
    pub fn start(keys: &Keys, seed: &str, bytes_per_second: u64, threads: u64) -> Self {
        let tally = Arc::new(Tally::default());
        let pause = (threads * keys.group_bytes()) as f64 / bytes_per_second as f64;
        let spawn = |_| {
            let (keys, seed, tally) = (keys.clone(), seed.to_owned(), Arc::clone(&tally));
            thread::spawn(move || {
                let mut client = Client::new(None, TIMEOUT);
                while !tally.is_stopped.load(Relaxed) {
                    let began = Instant::now();
                    if keys.write(&mut client, &seed, rand::random_range(0..keys.groups)) {
                        tally.bytes.fetch_add(keys.group_bytes(), Relaxed);
                    }
                    tally.longest_wait_ms.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
                    thread::sleep(Duration::from_secs_f64(pause).saturating_sub(began.elapsed()));
                }
            })
        };
        Self { threads: (0..threads).map(spawn).collect(), tally }
    }

    pub fn bytes(&self) -> u64 {
        self.tally.bytes.load(Relaxed)
    }

    /// Since the last call.
    pub fn longest_wait_ms(&self) -> u64 {
        self.tally.longest_wait_ms.swap(0, Relaxed)
    }

    pub fn wait_for_more(&self, bytes: u64) {
        let (target, began) = (self.bytes() + bytes, Instant::now());
        while self.bytes() < target {
            assert!(began.elapsed() < TIMEOUT, "writes have stopped");
            thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for Overwriter {
    fn drop(&mut self) {
        self.tally.is_stopped.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
