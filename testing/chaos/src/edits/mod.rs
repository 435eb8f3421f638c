//! Edits a library and a user under faults, and checks them for one order (rules U1 and U2).
//!
//! One editor raises the version of the library, and another that of the user, whose password and
//! channel are that number. Calls, logins, commands and messages find out which version holds, at
//! every node and gateway.

mod order;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_seats::resp::{Connection, OwnedReply, Value};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub use self::order::Outcome;
use self::order::{Event, check};

/// Shorter than a fault, so that clients give up and go on elsewhere.
const TIMEOUT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(10);

/// A command, and the address that it goes to.
type Source<'a> = (&'static str, &'a str);

/// What has happened to one of the two.
#[derive(Default)]
pub struct Versions {
    events: Mutex<Vec<Event>>,
    last: AtomicU32,
}

impl Versions {
    pub fn count(&self, outcome: Outcome) -> usize {
        self.events
            .lock()
            .expect("no holder panics")
            .iter()
            .filter(|it| it.outcome == outcome)
            .count()
    }

    /// Returns whether `act` had anything to record.
    fn record(
        &self,
        (command, address): Source,
        act: impl FnOnce() -> Option<(u32, Outcome)>,
    ) -> bool {
        let start = Instant::now();
        let Some((version, outcome)) = act() else { return false };
        let port = address.rsplit(':').next().and_then(|it| it.parse().ok()).unwrap_or(0);
        let event = Event { source: (command, port), version, outcome, start, end: Instant::now() };
        self.events.lock().expect("no holder panics").push(event);
        true
    }

    fn edit(&self, address: &str, words: impl FnOnce(u32) -> Vec<String>) {
        let version = self.last.fetch_add(1, Relaxed) + 1;
        self.record(("edit", address), || {
            let outcome = match connect(address)?.call(&words(version)) {
                Ok(Value::Error(text)) if !text.starts_with(b"AMBIGUOUS") => Outcome::Refused,
                Ok(Value::Error(_)) | Err(_) => Outcome::Unknown,
                Ok(_) => Outcome::Confirmed,
            };
            Some((version, outcome))
        });
    }

    /// Tries a right that only one version has.
    fn probe(
        &self,
        source: Source,
        age: u32,
        denial: &str,
        ask: impl FnOnce(&str) -> Option<OwnedReply>,
    ) {
        let version = self.last.load(Relaxed).saturating_sub(age).max(1);
        self.record(source, || match ask(&version.to_string())? {
            Value::Error(text) => {
                text.starts_with(denial.as_bytes()).then_some((version, Outcome::DidNotHold))
            }
            _ => Some((version, Outcome::Held)),
        });
    }
}

fn connect(address: &str) -> Option<Connection> {
    Connection::connect(address, TIMEOUT).ok()
}

/// `kept` is a connection that has logged in as some earlier version.
fn observe(address: &str, kept: &mut Option<Connection>, age: u32, [code, user]: &[Versions; 2]) {
    code.record(("FCALL", address), || {
        match connect(address)?.call(&["FCALL", "version", "0"]).ok()? {
            Value::Error(text) if text.ends_with(b"not found") => Some((0, Outcome::Held)),
            reply => Some((reply.as_integer()? as u32, Outcome::Held)),
        }
    });
    if let Some(mut shop) = kept.take() {
        user.probe(("PUBLISH", address), age, "NOPERM", |version| {
            let reply = shop.call(&["PUBLISH", version, "x"]).ok()?;
            *kept = Some(shop);
            Some(reply)
        });
    }
    user.probe(("AUTH", address), age, "WRONGPASS", |version| {
        let mut shop = connect(address)?;
        let reply = shop.call(&["AUTH", "shop", version]).ok()?;
        *kept = kept.take().or((!matches!(reply, Value::Error(_))).then_some(shop));
        Some(reply)
    });
}

/// Subscribes as the latest version, and has the default user publish until nothing more arrives.
fn listen(address: &str, user: &Versions, is_over: &AtomicBool) -> Option<()> {
    let (mut shop, mut publisher) = (connect(address)?, connect(address)?);
    let version = user.last.load(Relaxed);
    let channel = version.to_string();
    for words in [&["AUTH", "shop", &channel][..], &["SUBSCRIBE", &channel]] {
        shop.call(words).ok().filter(|it| !matches!(it, Value::Error(_)))?;
    }
    let mut hear = || {
        let payload = rand::random::<u64>().to_string();
        publisher.call(&["PUBLISH", &channel, &payload]).ok()?;
        loop {
            let Value::Array(words) = shop.receive().ok()? else { return None };
            if words.last()?.as_bytes()? == payload.as_bytes() {
                return Some((version, Outcome::Held));
            }
        }
    };
    while !is_over.load(Relaxed) && user.record(("message", address), &mut hear) {}
    Some(())
}

fn load_library(version: u32) -> Vec<String> {
    let code = format!(
        "#!lua name=shop\nredis.register_function('version', function() return {version} end)"
    );
    ["FUNCTION", "LOAD", "REPLACE", &code].map(String::from).into()
}

fn set_user(version: u32) -> Vec<String> {
    let line = format!("ACL SETUSER shop reset on >{version} &{version} +@all");
    line.split(' ').map(String::from).collect()
}

/// Edits until `meanwhile` returns, which sees the library's versions and the user's. Gives a summary,
/// or fails if they have no order. Only nodes take edits of users.
pub fn edit_through<T>(
    (nodes, gateways): (&[String], &[String]),
    seed: u64,
    meanwhile: impl FnOnce(&[Versions; 2]) -> T,
) -> Result<(String, T)> {
    let (all, both @ [code, user]) = (&[nodes, gateways].concat(), &<[Versions; 2]>::default());
    let (is_over, observers) = (&AtomicBool::new(false), 2 * all.len());
    let outcome = std::thread::scope(|scope| {
        for client in 0..observers + 2 + all.len() {
            let (mut random, mut kept) =
                (ChaCha8Rng::seed_from_u64(seed << 8 | client as u64), None);
            let own = &all[client % all.len()];
            let mut step = move || match client.checked_sub(observers) {
                None => {
                    let age = *[0, 0, 1, 1, 2, 4].choose(&mut random).expect("it is not empty");
                    observe(own, &mut kept, age, both);
                }
                Some(0) => code.edit(all.choose(&mut random).expect("it has nodes"), load_library),
                Some(1) => user.edit(nodes.choose(&mut random).expect("it has nodes"), set_user),
                Some(_) => _ = listen(own, user, is_over),
            };
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    step();
                    std::thread::sleep(PAUSE);
                }
            });
        }
        let outcome = catch_unwind(AssertUnwindSafe(|| meanwhile(both)));
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    });
    let summaries = [("the library", code), ("the user", user)].map(|(name, versions)| {
        let counts = [
            Outcome::Confirmed,
            Outcome::Refused,
            Outcome::Unknown,
            Outcome::Held,
            Outcome::DidNotHold,
        ];
        let [confirmed, refused, unknown, held, others] = counts.map(|it| versions.count(it));
        check(&versions.events.lock().expect("no holder panics"))
            .with_context(|| format!("{name} has no order"))?;
        ensure!(confirmed > 0 && held > 0, "{name} was never edited and used");
        let uses = held + others;
        Ok(format!("{name}: {confirmed} edits, {refused} refused, {unknown} unknown, {uses} uses"))
    });
    Ok((summaries.into_iter().collect::<Result<Vec<_>>>()?.join("; "), outcome))
}
