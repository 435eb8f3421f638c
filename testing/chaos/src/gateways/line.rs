//! A client's connection, which goes on to another gateway when its own stops.

use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::resp::{Connection, OwnedReply, Value, write};
use rand::seq::IndexedRandom;

/// Longer than a gateway tries a request.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// Between a client's rounds, so that the clients leave the cores to the nodes.
pub const REST: Duration = Duration::from_millis(2);

/// What the clients saw.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub replies: u64,
    pub refused: u64,
    pub ambiguous: u64,
    pub watched_sales: u64,
    pub jobs: u64,
    pub invalidations: u64,
    pub stops: u64,
    pub pauses: u64,
}

/// The gateways, as all their clients know them.
pub struct Front {
    /// Keeps this run's keys apart from others'.
    pub run: u32,
    pub is_over: AtomicBool,
    addresses: Mutex<Vec<String>>,
    /// Gateways stop, and so may close a connection.
    has_stops: bool,
    tally: Mutex<Tally>,
}

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Reply(OwnedReply),
    /// It was refused. Or its connection closed, and a planned stop answers all that it has started.
    NotApplied,
    Ambiguous,
}

pub struct Line<'a> {
    front: &'a Front,
    /// What each new connection sends first.
    greetings: &'a [&'a [&'a str]],
    connection: Option<Connection>,
}

impl Front {
    pub fn new(addresses: Vec<String>, has_stops: bool) -> Self {
        let (is_over, tally) = Default::default();
        Self { run: rand::random(), is_over, addresses: addresses.into(), has_stops, tally }
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    pub fn addresses(&self) -> MutexGuard<'_, Vec<String>> {
        self.addresses.lock().expect("no holder panics")
    }

    pub fn count(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder panics")
    }

    pub fn tally(&self) -> Tally {
        *self.count()
    }

    pub fn line<'a>(&'a self, greetings: &'a [&'a [&'a str]]) -> Line<'a> {
        Line { front: self, greetings, connection: None }
    }
}

impl Line<'_> {
    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    pub fn call(&mut self, words: &[&str]) -> Result<Outcome> {
        self.send(&[words])?;
        self.receive()
    }

    /// For the last reads, when nothing is broken any more.
    pub fn insist(&mut self, words: &[&str]) -> Result<OwnedReply> {
        braidstream_seats::bulk::retry(|| match self.call(words)? {
            Outcome::Reply(reply) => Ok(reply),
            other => bail!("{words:?} ended as {other:?}"),
        })
    }

    /// In one write. It connects first if it has to.
    pub fn send<'w>(&mut self, requests: &[impl AsRef<[&'w str]>]) -> Result<()> {
        let mut bytes = Vec::new();
        requests.iter().for_each(|words| write::request(&mut bytes, words.as_ref()));
        let mut connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        // Reading shows the close too, behind the replies that came before it.
        _ = connection.send_raw(&bytes);
        self.connection = Some(connection);
        Ok(())
    }

    pub fn receive(&mut self) -> Result<Outcome> {
        let Some(connection) = &mut self.connection else { return Ok(Outcome::NotApplied) };
        let reply = match connection.receive() {
            Err(error) if self.front.has_stops && is_close(&error) => {
                self.connection = None;
                return Ok(Outcome::NotApplied);
            }
            reply => reply.context("the gateway did not answer")?,
        };
        let (outcome, mut tally) = (Outcome::of(reply), self.front.count());
        tally.replies += 1;
        tally.refused += u64::from(outcome == Outcome::NotApplied);
        tally.ambiguous += u64::from(outcome == Outcome::Ambiguous);
        Ok(outcome)
    }

    /// What became of a transaction of one command.
    pub fn receive_exec(&mut self) -> Result<Outcome> {
        self.receive().and_then(|_| self.receive())?;
        Ok(match self.receive()? {
            Outcome::Reply(Value::Array(mut all)) if all.len() == 1 => {
                Outcome::Reply(all.remove(0))
            }
            outcome => outcome,
        })
    }

    fn connect(&self) -> Result<Connection> {
        let deadline = Instant::now() + 2 * TIMEOUT;
        loop {
            match self.greet() {
                Err(_) if self.front.has_stops && Instant::now() < deadline => {
                    std::thread::sleep(10 * REST);
                }
                outcome => return outcome.context("no gateway lets a client in"),
            }
        }
    }

    fn greet(&self) -> Result<Connection> {
        let address = self.front.addresses().choose(&mut rand::rng()).cloned();
        let mut connection = Connection::connect(address.context("none runs")?, TIMEOUT)?;
        for words in self.greetings {
            let reply = connection.call(words)?;
            ensure!(!matches!(reply, Value::Error(_)), "{words:?} was answered with {reply:?}");
        }
        Ok(connection)
    }
}

impl Outcome {
    pub fn of(reply: OwnedReply) -> Self {
        let code = if let Value::Error(text) = &reply {
            text.split(|&it| it == b' ').next()
        } else {
            None
        };
        match code {
            Some(b"AMBIGUOUS") => Self::Ambiguous,
            Some(b"TRYAGAIN" | b"UNAVAILABLE") => Self::NotApplied,
            _ => Self::Reply(reply),
        }
    }
}

/// The number that a key or field holds, or 0 if there is none.
pub fn number_in(reply: &OwnedReply) -> Result<i64> {
    let text = if *reply == Value::Null { Some("0") } else { reply.as_str() };
    text.and_then(|it| it.parse().ok()).with_context(|| format!("{reply:?} is no number"))
}

fn is_close(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset)
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replies, refused, ambiguous, watched_sales, jobs, invalidations, stops, pauses } =
            self;
        write!(
            f,
            "{replies} replies, {refused} refused, {ambiguous} ambiguous; {watched_sales} watched \
             sales, {jobs} jobs, {invalidations} invalidations; {stops} stops, {pauses} pauses"
        )
    }
}
