//! Edits, logins and calls take effect in one order, while nodes and a gateway fail (rules U1 and U2).
//!
//! One editor raises the version of a library, and another that of a user. Others find out which
//! version holds, at any process. The seed is in `BRAIDSTREAM_EDITS_SEED`.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use braidstream_local::Signal;
use braidstream_peer::Trouble;
use braidstream_rig::{Rig, Setup, show, until};
use braidstream_seats::resp::Connection;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::functions::library;
use crate::support::Gateway;

/// Shorter than a fault, so that clients give up and go on elsewhere.
const TIMEOUT: Duration = Duration::from_millis(500);
const FAULT: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Confirmed,
    Refused,
    Unknown,
    Held,
    DidNotHold,
}

#[derive(Clone, Copy, Debug)]
struct Event {
    version: u32,
    outcome: Outcome,
    start: Instant,
    end: Instant,
}

/// Edits come one after another, with rising versions. So the version that holds never falls.
fn check(events: &[Event]) -> Result<(), String> {
    use Outcome::{Confirmed, DidNotHold, Held, Unknown};
    for event in events.iter().filter(|it| matches!(it.outcome, Held | DidNotHold)) {
        let shown = events.iter().filter(|it| matches!(it.outcome, Confirmed | Held));
        let least = shown.filter(|it| it.end < event.start).map(|it| it.version).max().unwrap_or(0);
        let mut possible = (events.iter())
            .filter(|it| matches!(it.outcome, Confirmed | Unknown))
            .filter(|it| it.start < event.end && it.version >= least);
        let is_held = event.outcome == Held;
        if least > 0 && !possible.any(|it| (it.version == event.version) == is_held) {
            return Err(format!("{event:?}, after version {least} had been seen"));
        }
    }
    Ok(())
}

#[derive(Default)]
struct History {
    events: Mutex<Vec<Event>>,
    last_version: AtomicU32,
}

impl History {
    fn record(&self, act: impl FnOnce() -> Option<(u32, Outcome)>) {
        let start = Instant::now();
        if let Some((version, outcome)) = act() {
            self.events.lock().push(Event { version, outcome, start, end: Instant::now() });
        }
    }

    fn edit(&self, address: &str, words: impl FnOnce(u32) -> Vec<String>) {
        let version = self.last_version.fetch_add(1, Relaxed) + 1;
        self.record(|| {
            let outcome = match call(&mut connect(address)?, &words(version)) {
                Some(reply) if !reply.starts_with('-') => Outcome::Confirmed,
                Some(reply) if !reply.starts_with("-AMBIGUOUS") => Outcome::Refused,
                _ => Outcome::Unknown,
            };
            Some((version, outcome))
        });
    }

    /// Tries a right that only one version has.
    fn probe(&self, age: u32, denial: &str, ask: impl FnOnce(u32) -> Option<String>) {
        let version = self.last_version.load(Relaxed).saturating_sub(age);
        self.record(|| match ask(version)? {
            reply if reply.starts_with(denial) => Some((version, Outcome::DidNotHold)),
            reply => (!reply.starts_with('-')).then_some((version, Outcome::Held)),
        });
    }

    fn count(&self, outcome: Outcome) -> usize {
        self.events.lock().iter().filter(|it| it.outcome == outcome).count()
    }
}

fn connect(address: &str) -> Option<Connection> {
    Connection::connect(address, TIMEOUT).ok()
}

fn call(connection: &mut Connection, words: &[impl AsRef<[u8]>]) -> Option<String> {
    connection.call(words).ok().as_ref().map(show)
}

fn observe(address: &str, kept: &mut Option<Connection>, age: u32, [code, user]: &[History; 2]) {
    code.record(|| {
        let reply = call(&mut connect(address)?, &["FCALL", "version", "0"])?;
        let version = if reply.contains("not found") { 0 } else { reply.parse().ok()? };
        Some((version, Outcome::Held))
    });
    if let Some(mut shop) = kept.take() {
        user.probe(age, "-NOPERM", |version| {
            let reply = call(&mut shop, &["PUBLISH", &version.to_string(), "x"])?;
            *kept = Some(shop);
            Some(reply)
        });
    }
    user.probe(age, "-WRONGPASS", |version| {
        let mut shop = connect(address)?;
        let reply = call(&mut shop, &["AUTH", "shop", &version.to_string()])?;
        *kept = kept.take().or((reply == "OK").then_some(shop));
        Some(reply)
    });
}

fn cause_fault(kind: u32, node: u32, rig: &mut Rig, gateway: &mut Gateway) {
    match kind {
        0 => rig.cluster.pause(node).unwrap(),
        1 => rig.cluster.kill(node).unwrap(),
        2 => rig.network.trouble(Trouble::Drop, |it| it.touches(node)),
        _ => gateway.process.pause().unwrap(),
    }
    sleep(FAULT);
    match kind {
        0 => rig.cluster.resume(node).unwrap(),
        1 => rig.cluster.start(node).unwrap(),
        2 => rig.network.heal(),
        _ => gateway.process.signal(Signal::CONT).unwrap(),
    }
}

/// Ends the clients, also if the test panics.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn edits_logins_and_calls_have_one_order_through_faults() {
    let seed: u64 = std::env::var("BRAIDSTREAM_EDITS_SEED").map_or(0, |it| it.parse().unwrap());
    let mut rig = Setup::nodes(3).partitions(8).shim_and_proxies().start();
    let mut gateway = Gateway::start(&rig);
    let addresses = [rig.addresses(), vec![gateway.address.clone()]].concat();
    let (histories, is_over) = (<[History; 2]>::default(), AtomicBool::new(false));
    thread::scope(|scope| {
        let _ending = Ending(&is_over);
        let (addresses, histories, is_over) = (&addresses, &histories, &is_over);
        for client in 0..10 {
            let (mut random, mut kept) = (ChaCha8Rng::seed_from_u64(seed << 8 | client), None);
            let mut step = move || match client {
                8 => histories[0].edit(addresses.choose(&mut random).unwrap(), |version| {
                    let code = library("shop", "version", version);
                    ["FUNCTION", "LOAD", "REPLACE", &code].map(String::from).into()
                }),
                9 => histories[1].edit(addresses[..3].choose(&mut random).unwrap(), |it| {
                    let line = format!("ACL SETUSER shop reset on >{it} &{it} +@all");
                    line.split(' ').map(String::from).collect()
                }),
                _ => {
                    let age = *[0, 0, 1, 1, 2, 4].choose(&mut random).unwrap();
                    observe(&addresses[client as usize % 4], &mut kept, age, histories);
                }
            };
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    step();
                    sleep(Duration::from_millis(10));
                }
            });
        }
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for kind in (0..4).cycle().take(8) {
            for (history, outcome) in
                histories.iter().flat_map(|it| [(it, Outcome::Confirmed), (it, Outcome::Held)])
            {
                let before = history.count(outcome);
                until("edits and calls go on", || history.count(outcome) >= before + 5);
            }
            cause_fault(kind, random.random_range(0..3), &mut rig, &mut gateway);
            rig.wait_until(|it| it.raft_leader.is_some() && (0..3).all(|id| it.map.is_alive(id)));
        }
    });
    for history in &histories {
        check(&history.events.lock()).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

#[test]
fn the_check_finds_each_break_of_the_order() {
    use Outcome::{Confirmed, DidNotHold, Held, Refused, Unknown};
    let is_ordered = |steps: &[(u32, Outcome)]| {
        let time = |tick: u64| Instant::now() + Duration::from_secs(60 * tick);
        let event = |(tick, &(version, outcome)): (u64, _)| Event {
            version,
            outcome,
            start: time(2 * tick),
            end: time(2 * tick + 1),
        };
        check(&Vec::from_iter((0..).zip([(1, Confirmed)].iter().chain(steps)).map(event))).is_ok()
    };
    assert!(is_ordered(&[(2, Unknown), (1, Held), (2, DidNotHold), (2, Held), (1, DidNotHold)]));
    assert!(!is_ordered(&[(2, Confirmed), (1, Held)]), "old rules");
    assert!(!is_ordered(&[(2, Confirmed), (2, DidNotHold)]), "new rules that are missing");
    assert!(!is_ordered(&[(2, Unknown), (2, Held), (1, Held)]), "old rules after the new");
    assert!(!is_ordered(&[(2, Unknown), (3, Confirmed), (2, Held)]), "a late edit");
    assert!(!is_ordered(&[(2, Refused), (2, Held)]), "a refused edit");
}
