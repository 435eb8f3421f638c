//! Clients cache counters that keep rising, while nodes and a gateway fail. `FUZZ_SEED` picks another
//! order of faults, and other victims.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::Trouble;
use braidstream_rig::{Rig, Setup, Wire, connect};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use crate::client::{Client, EVERY_KEY, Heard};
use crate::gateway::Gateway;

pub const STALENESS_LIMIT: Duration = Duration::from_secs(2);
/// Long enough for an election, a write, and that limit.
const FAULT_TIME: Duration = Duration::from_secs(6);
const NODES: u32 = 4;
const WRITERS: u64 = 8;
const WRITE_PAUSE: Duration = Duration::from_millis(40);
const READ_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Cut,
    Move,
    PauseGateway,
}

/// A database and a name.
type Key = (u8, String);

#[derive(Default)]
struct Record {
    /// For each counter, when each of its values was acknowledged.
    writes: Mutex<BTreeMap<Key, BTreeMap<u64, Instant>>>,
    /// A frozen process tells its clients nothing. Their values age from this time, by its address.
    frozen_until: Mutex<BTreeMap<String, Instant>>,
    is_over: AtomicBool,
}

#[derive(Debug, Default)]
struct Findings {
    fills: u64,
    hits: u64,
    /// The longest that a cached value has outlived its change, and its key.
    worst: (Duration, String),
}

impl Record {
    fn write(&self, address: &str, keys: &[Key], mut rng: ChaCha8Rng) {
        let mut wire = Wire(connect(address));
        while !self.is_over.load(Relaxed) {
            let key @ (database, name) = keys.choose(&mut rng).unwrap();
            wire.call(&format!("SELECT {database}"));
            // The later writes of a burst race with the reads that the first has caused.
            for _ in 0..rng.random_range(1..4) {
                if let Ok(value) = wire.call(&format!("INCR {name}")).parse() {
                    let now = Instant::now();
                    self.writes.lock().entry(key.clone()).or_default().insert(value, now);
                }
            }
            sleep(WRITE_PAUSE);
        }
    }

    /// As a library does, it empties its cache when its connection ends.
    fn read(&self, address: &str, database: u8, keys: &[Key]) -> Findings {
        let keys = Vec::from_iter(keys.iter().filter(|it| it.0 == database));
        let mut findings = Findings::default();
        while self.cache(address, &keys, &mut findings).is_err() && !self.is_over.load(Relaxed) {
            sleep(10 * READ_PAUSE);
        }
        findings
    }

    fn cache(&self, address: &str, keys: &[&Key], findings: &mut Findings) -> io::Result<()> {
        let mut client = Client::connect(address)?;
        client.send(&format!("HELLO 3\nSELECT {}\nCLIENT TRACKING ON", keys[0].0))?;
        let (mut cache, mut asked) = (BTreeMap::new(), VecDeque::from([None; 3]));
        let mut refused = BTreeSet::new();
        for round in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            // Taken first, so that a stall of this thread is not blamed on the server.
            let now = Instant::now();
            while let Some(heard) = client.try_receive()? {
                match heard {
                    Heard::Invalidation(name) => {
                        cache.retain(|key: &&Key, _| key.1 != name && name != EVERY_KEY)
                    }
                    Heard::Reply(reply) => match (asked.pop_front().unwrap(), reply.parse()) {
                        (Some(key), Ok(value)) => {
                            cache.insert(key, value);
                            findings.fills += 1;
                        }
                        (key, _) => refused.extend(key),
                    },
                }
            }
            refused.retain(|_| round % 20 != 0);
            for &key in keys {
                if let Some(&value) = cache.get(key) {
                    let age = self.age(key, value, address, now);
                    findings.hits += 1;
                    if age > findings.worst.0 {
                        findings.worst = (age, key.1.clone());
                    }
                } else if !asked.contains(&Some(key)) && !refused.contains(key) {
                    client.send(&format!("GET {}", key.1))?;
                    asked.push_back(Some(key));
                }
            }
            sleep(if asked.is_empty() { READ_PAUSE } else { READ_PAUSE / 10 });
        }
        Ok(())
    }

    /// For how long a later value has been acknowledged.
    fn age(&self, key: &Key, value: u64, address: &str, now: Instant) -> Duration {
        let writes = self.writes.lock();
        let later = writes.get(key).and_then(|it| it.range(value + 1..).map(|it| *it.1).min());
        let thawed_at = self.frozen_until.lock().get(address).copied();
        later.map_or(Duration::ZERO, |at| {
            now.saturating_duration_since(at.max(thawed_at.unwrap_or(at)))
        })
    }

    fn note_frozen(&self, address: &str, time: Duration) {
        self.frozen_until.lock().insert(address.into(), Instant::now() + time);
    }

    fn inflict(&self, fault: Fault, node: u32, rig: &mut Rig, gateway: &mut Gateway) {
        match fault {
            Fault::Kill => {
                rig.cluster.kill(node).unwrap();
                sleep(FAULT_TIME);
                rig.cluster.start(node).unwrap();
            }
            Fault::Pause => {
                self.note_frozen(&rig.address(node), 100 * FAULT_TIME);
                rig.cluster.pause(node).unwrap();
                sleep(FAULT_TIME);
                rig.cluster.resume(node).unwrap();
                self.note_frozen(&rig.address(node), Duration::ZERO);
            }
            Fault::Cut => {
                rig.network.trouble(Trouble::Cut, |path| path.touches(node));
                sleep(FAULT_TIME);
                rig.network.heal();
            }
            Fault::Move => {
                rig.run("rebalance --shuffle 16");
                sleep(FAULT_TIME);
            }
            Fault::PauseGateway => {
                self.note_frozen(&gateway.address, 100 * FAULT_TIME);
                gateway.process.pause().unwrap();
                sleep(FAULT_TIME);
                gateway.process.signal(Signal::CONT).unwrap();
                self.note_frozen(&gateway.address, Duration::ZERO);
                sleep(2 * STALENESS_LIMIT);
            }
        }
        rig.settle();
    }
}

/// Ends the clients even if a fault panics.
struct End<'a>(&'a Record);

impl Drop for End<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

#[test]
fn no_cached_value_outlives_its_change_through_faults() {
    let seed = std::env::var("FUZZ_SEED").map_or(0, |it| it.parse().unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut rig = Setup::nodes(NODES).shim_and_proxies().start();
    let (mut gateway, writers_gateway) = (Gateway::start(&rig), Gateway::start(&rig));
    let in_partitions = (0..32).map(|partition| (0, rig.key(partition, "seat")));
    let keys = Vec::from_iter(in_partitions.chain((0..8).map(|it| (1, format!("seat{it}")))));
    let mut wire = writers_gateway.wire();
    for (database, name) in &keys {
        wire.call(&format!("SELECT {database}"));
        assert_eq!(wire.call(&format!("SET {name} 0")), "OK");
    }
    let mut faults = [Fault::Kill, Fault::Pause, Fault::Cut, Fault::Move, Fault::PauseGateway];
    faults.shuffle(&mut rng);
    let at_nodes = rig.addresses().into_iter().map(|address| (address, 0));
    let places = Vec::from_iter(at_nodes.chain([0, 0, 1].map(|it| (gateway.address.clone(), it))));
    let (record, keys) = (&Record::default(), &keys);
    thread::scope(|scope| {
        let end = End(record);
        for _ in 0..WRITERS {
            let (address, rng) = (&writers_gateway.address, ChaCha8Rng::from_rng(&mut rng));
            scope.spawn(move || record.write(address, keys, rng));
        }
        let readers = Vec::from_iter(
            places.iter().map(|place| scope.spawn(|| record.read(&place.0, place.1, keys))),
        );
        for fault in faults {
            sleep(Duration::from_secs(1));
            let node = rng.random_range(0..NODES);
            println!("{fault:?}, node {node}");
            record.inflict(fault, node, &mut rig, &mut gateway);
        }
        drop(end);
        let findings = Vec::from_iter(readers.into_iter().map(|it| it.join().unwrap()));
        places.iter().zip(&findings).for_each(|it| println!("{it:?}"));
        for Findings { fills, hits, worst } in findings {
            assert!(worst.0 <= STALENESS_LIMIT, "seed {seed}: {worst:?}");
            assert!(fills > 50 && hits > fills, "a cache is hardly used");
        }
    });
}
