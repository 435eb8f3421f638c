//! The folder's size while rounds are late. These run on the store's threads, which have the clock.

use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use braidstream_log::{Debt, Event, FakeDisk, Loaded, Offer, Options, Store, Threads};
use braidstream_replication::journal::{Image, Replay, put_entry};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::model::{Digest, Hung, PARTITIONS, entry, kind, load_tiny};

const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

struct Host {
    disk: FakeDisk,
    store: Store,
    threads: Threads,
    synced: Receiver<()>,
    states: [Digest; PARTITIONS],
    token: u64,
    /// How many of the partitions take writes.
    partitions: usize,
}

impl Host {
    fn start() -> Self {
        let disk = FakeDisk::new();
        let Loaded { store, log, checkpointer, .. } = load_tiny(&disk, 1, 1).unwrap();
        let (sender, synced) = mpsc::channel();
        let notify = move |event| match event {
            Event::Synced(..) => _ = sender.send(()),
            Event::Failed(error) => panic!("{error}"),
            Event::ImageWanted | Event::Damaged(_) | Event::CommitTook(_) | Event::LogFull(_) => {}
        };
        let threads = Threads::spawn(log, checkpointer, notify).unwrap();
        let states = Default::default();
        Self { disk, store, threads, synced, states, token: 0, partitions: PARTITIONS }
    }

    fn append(&mut self, bytes: usize) {
        self.token += 1;
        let (partition, mut batch) = (self.token as usize % self.partitions, Vec::new());
        let change = entry(kind::CHANGE, self.token, bytes);
        put_entry(&mut batch, partition as u16, &change);
        self.states[partition].replay(&change).unwrap();
        self.store.append(batch, self.token);
    }

    /// Returns whether the write was confirmed. If not, it waits for the full log.
    fn write(&mut self, bytes: usize) -> bool {
        self.append(bytes);
        let began = Instant::now();
        while self.synced.recv_timeout(POLL_INTERVAL).is_err() {
            assert!(began.elapsed() < PATIENCE, "the log has stopped");
            if self.store.is_log_full() {
                return false;
            }
        }
        true
    }

    /// Returns whether an image was wanted. The first partition may answer in a way of its own.
    fn supply(&mut self, first: fn() -> Option<Offer>) -> bool {
        let Some(wanted) = self.store.wanted_image() else { return false };
        let image = Digest { imaged: 0, ..self.states[usize::from(wanted.partition)] };
        let offer = first().filter(|_| wanted.partition == 0);
        self.store.supply_image(wanted.partition, offer.unwrap_or(Offer::Image(Box::new(image))));
        true
    }

    /// Gives images until the log has room, and the waiting write is confirmed.
    fn let_rounds_go_on(&mut self, first: fn() -> Option<Offer>) {
        let (began, mut is_confirmed) = (Instant::now(), false);
        while self.store.is_log_full() || !is_confirmed {
            assert!(began.elapsed() < PATIENCE, "the round and the log wait for each other");
            self.supply(first);
            std::thread::sleep(POLL_INTERVAL);
            is_confirmed |= self.synced.try_recv().is_ok();
        }
    }

    fn rounds(&self) -> u64 {
        self.store.monitor().stats().checkpoints_done
    }
}

fn floors(count: usize) -> usize {
    count * Options::tiny(1, 1).log_floor_bytes as usize
}

/// The documented 2 GiB is eight floors. These partitions hold next to no data.
fn allowed_bytes() -> usize {
    floors(8)
}

#[test]
fn disk_use_levels_off_when_rounds_are_slower_than_the_writes() {
    let (mut host, mut supplied_at) = (Host::start(), Instant::now());
    let sizes = [(); 1001].map(|()| {
        assert!(host.write(40), "slowing the log was not enough");
        if supplied_at.elapsed() >= Duration::from_millis(100) && host.supply(|| None) {
            supplied_at = Instant::now();
        }
        host.disk.used_bytes()
    });
    let (early, late) = sizes.split_at(sizes.len() / 3);
    let [early, late] = [early, late].map(|sizes| *sizes.iter().max().unwrap());
    assert!(early.max(late) <= allowed_bytes(), "late rounds took the folder to {early}, {late}");
    assert!(late <= early + 1024, "{early} grew to {late}");
    assert!(host.rounds() > 2, "nothing was done");
}

/// Each image is ahead of the synced log, as on a replica whose peers have more for it.
#[test]
fn rounds_do_not_wait_for_the_brake_and_give_writers_nothing() {
    let (mut host, began) = (Host { partitions: 1, ..Host::start() }, Instant::now());
    host.store.set_memory_short(true);
    host.store.set_memory_debt(Debt::of(2, &[0, 1, 2]));
    assert!(host.write(40));
    let mut counted = 0;
    while host.rounds() < counted + 10 {
        assert!(began.elapsed() < PATIENCE, "{} rounds, for {counted} commits", host.rounds());
        if host.store.wanted_image().is_some() {
            host.append(40);
            host.supply(|| None);
            host.append(40);
        }
        std::thread::sleep(POLL_INTERVAL);
        counted = host.token.min(host.store.last_counted());
    }
    host.store.set_memory_debt(Debt::default());
    while host.store.last_counted() < host.token {
        assert!(began.elapsed() < 2 * PATIENCE, "the commits never count");
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn check_a_round_that_stands_still(first: fn() -> Option<Offer>) {
    let mut host = Host::start();
    let confirmed = (0..40).take_while(|_| host.write(1000)).count();
    // Time for a log that only seems to have stopped.
    std::thread::sleep(Duration::from_secs(1));
    let size = host.disk.used_bytes();
    assert!(size <= allowed_bytes(), "the folder grew to {size} bytes");
    assert!(confirmed > PARTITIONS && host.rounds() == 0 && host.synced.try_recv().is_err());

    host.let_rounds_go_on(first);
    for _ in 0..PARTITIONS {
        if !host.write(1000) {
            host.let_rounds_go_on(first);
        }
    }
    drop(host.threads);
    assert_eq!(load_tiny(&host.disk, 2, 1).unwrap().copies, host.states);
}

#[test]
fn disk_use_levels_off_when_a_round_stands_still() {
    check_a_round_that_stands_still(|| None);
}

#[test]
fn the_log_is_not_full_while_the_folder_has_room() {
    let mut host = Host::start();
    assert!((0..40).any(|_| !host.write(1000)), "the log did not fill");
    let size = host.disk.used_bytes();
    assert!(size >= allowed_bytes() - floors(1), "the log was full in a folder of {size} bytes");
}

#[test]
fn deleting_the_data_does_not_make_a_long_log_full() {
    let mut host = Host::start();
    host.store.set_data_bytes(floors(32) as u64);
    while host.disk.used_bytes() < floors(12) {
        assert!(host.write(1000));
    }
    host.store.set_data_bytes(0);
    assert!((0..3).all(|_| host.write(1000)), "the deletion stopped the log");
}

/// An image that does not compress.
struct Noise {
    random: Xoshiro256PlusPlus,
    entries: usize,
    is_delta: bool,
}

impl Image for Noise {
    fn is_delta(&self) -> bool {
        self.is_delta
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        out.extend((0..1000).map(|_| self.random.random::<u8>()));
        self.entries -= 1;
        self.entries > 0
    }
}

#[test]
fn a_round_that_stands_still_beside_checkpoint_files_keeps_the_bound() {
    let (mut host, began) = (Host { partitions: 1, ..Host::start() }, Instant::now());
    let mut sizes = Vec::new();
    // All of the data is overwritten in each round.
    for (round, is_delta) in [(1, false), (2, true), (3, false)] {
        assert!((0..3).all(|_| host.write(1000)));
        while host.rounds() < round {
            assert!(began.elapsed() < PATIENCE, "the round does not end");
            // The next round cannot want an image before this one is counted.
            if host.store.wanted_image().is_some() && host.rounds() < round {
                let random = Xoshiro256PlusPlus::seed_from_u64(round);
                let image = Noise { random, entries: 16, is_delta };
                host.store.supply_image(0, Offer::Image(Box::new(image)));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        sizes.push(host.store.monitor().stats().checkpoint_bytes as usize);
    }
    assert!((0..200).any(|_| !host.write(1000)), "the log did not fill");
    let (size, allowed) = (host.disk.used_bytes(), allowed_bytes() + sizes[0] * 5 / 2);
    assert!(size <= allowed, "the folder grew to {size} bytes, past {allowed}");
}

#[test]
fn a_full_log_does_not_wait_for_a_busy_copy() {
    check_a_round_that_stands_still(|| Some(Offer::Busy));
}

#[test]
fn a_full_log_does_not_wait_for_a_hung_table() {
    check_a_round_that_stands_still(|| Some(Offer::Image(Box::new(Hung))));
}

/// The image of a copy so large that its round gets all the time.
struct OfLargeCopy(Digest);

impl Image for OfLargeCopy {
    fn whole_bytes(&self) -> Option<u64> {
        Some(1 << 30)
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        self.0.next_entry(out)
    }
}

#[test]
fn a_round_that_ends_with_a_large_copy_leaves_no_debt() {
    let (mut host, began) = (Host { partitions: 1, ..Host::start() }, Instant::now());
    assert!((0..3).all(|_| host.write(1000)));
    while host.rounds() == 0 {
        assert!(began.elapsed() < PATIENCE, "the round does not end");
        host.supply(|| Some(Offer::Image(Box::new(OfLargeCopy(Digest::default())))));
        std::thread::sleep(POLL_INTERVAL);
    }
    assert_eq!(host.store.monitor().stats().frozen_bytes, 0);
}
