//! Subscribers beside an on-sale that other processes send. Each draws one section's seat map.

use std::fmt;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_seats::resp::{Reply, Value, key_slot};
use clap::value_parser;
use mio::{Events, Poll, Token};

use crate::client::{Arrival, Pipeline, SlotMap};
use crate::options::Options;
use crate::workload::sections_by_share;

const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(5);
const EVENTS: [&[u8]; 5] = [b"set", b"expire", b"persist", b"del", b"expired"];

#[derive(clap::Args, Debug)]
pub(crate) struct AudienceArgs {
    /// Send no load, but follow this many of the on-sale's sections by their keyspace events, each
    /// on a connection of its own, for --duration
    #[arg(long, value_parser = value_parser!(u32).range(1..=20_000))]
    #[arg(conflicts_with_all = ["json", "merge", "rate", "workload", "warmup", "start_at"])]
    pub subscribers: Option<u32>,

    /// Choose the sections that have about this percentage of the buyers between them
    #[arg(long, value_name = "PERCENT", default_value_t = 10.0, requires = "subscribers")]
    pub watched: f64,
}

/// The subscribers stay on the nodes that had their sections at the start.
pub(crate) struct Audience {
    poll: Poll,
    subscribers: Vec<Subscriber>,
}

struct Subscriber {
    pipeline: Pipeline<()>,
    node: String,
    /// What its channels start with.
    start: String,
}

/// What the subscribers heard in some time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Heard([u64; EVENTS.len()]);

impl Audience {
    pub fn connect(options: &Options, count: usize, watched_percent: f64) -> Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open file limit")?;
        let mut client = options.client(FIRST_CALL_TIMEOUT);
        let (map, poll) = (SlotMap::fetch(&mut client, &options.node)?, Poll::new()?);
        let mut subscribers = Vec::new();
        for (index, tag) in choose_sections(count, watched_percent / 100.0).iter().enumerate() {
            let owner = map.owner(key_slot(tag.as_bytes()));
            let (node, start) = (map.nodes.name(owner), format!("__keyspace@0__:{tag}"));
            let pattern = format!("{start}*");
            let auth = options.password.as_deref().map(|password| vec!["AUTH", password]);
            let greetings = Vec::from_iter(auth.into_iter().chain([vec!["PSUBSCRIBE", &pattern]]));
            let address = map.nodes.address(owner);
            let pipeline = Pipeline::open(address, &greetings, poll.registry(), Token(index))
                .and_then(|it| it.trusting(options.ca.as_ref(), &node));
            let pipeline = pipeline.with_context(|| format!("cannot connect to {node}"))?;
            subscribers.push(Subscriber { pipeline, node, start });
        }
        Ok(Self { poll, subscribers })
    }

    /// Fails if a subscriber is dropped, or hears what it did not ask for.
    pub fn listen_until(&mut self, end: Instant) -> Result<Heard> {
        let (mut heard, mut events) = (Heard::default(), Events::with_capacity(1024));
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            match self.poll.poll(&mut events, Some(left)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                let subscriber = &mut self.subscribers[event.token().0];
                let result = subscriber.listen(&mut heard);
                result.with_context(|| format!("a subscriber on {} failed", subscriber.node))?;
            }
        }
        Ok(heard)
    }

    pub fn check_subscribed(&self) -> Result<()> {
        let waiting = self.subscribers.iter().filter(|it| !it.pipeline.is_greeted()).count();
        ensure!(waiting == 0, "{waiting} subscriptions were never confirmed");
        Ok(())
    }
}

impl Subscriber {
    fn listen(&mut self, heard: &mut Heard) -> io::Result<()> {
        self.pipeline.flush()?;
        loop {
            let arrival = self.pipeline.read()?;
            self.pipeline.listen(|message| {
                let event = event_of(&message, &self.start);
                let wrong = || io::Error::other(format!("it heard {message:?}"));
                heard.0[event.ok_or_else(wrong)?] += 1;
                Ok(())
            })?;
            if arrival == Arrival::Nothing {
                return Ok(());
            }
        }
    }
}

/// Its place in [`EVENTS`], if it is on a channel with this start.
fn event_of(message: &Reply, start: &str) -> Option<usize> {
    let [_, _, Value::Bulk(channel), Value::Bulk(name)] = message.as_array()? else { return None };
    EVENTS.iter().position(|event| event == name).filter(|_| channel.starts_with(start.as_bytes()))
}

/// Sections that are about as popular as each other, so that every subscriber has work.
fn choose_sections(count: usize, share: f64) -> Vec<String> {
    let sections = sections_by_share();
    let miss = |run: &[(String, f64)]| (run.iter().map(|it| it.1).sum::<f64>() - share).abs();
    let best = sections.windows(count).min_by(|a, b| miss(a).total_cmp(&miss(b)));
    best.into_iter().flatten().map(|(tag, _)| tag.clone()).collect()
}

impl Heard {
    pub fn add(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn total(self) -> u64 {
        self.0.iter().sum()
    }
}

impl fmt::Display for Heard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>8} events", self.total())?;
        let mut counts = EVENTS.iter().zip(self.0);
        counts.try_for_each(|(name, count)| write!(f, "  {} {count}", name.escape_ascii()))
    }
}
