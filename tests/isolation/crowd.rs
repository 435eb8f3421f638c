//! Many connections to one node, on one thread. Each sends a refused request again at once.

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use braidstream_bench::client::{Answer, Arrival, Pipeline};
use braidstream_rig::PATIENCE;
use braidstream_seats::resp::Value;
use mio::{Events, Poll, Token};

/// Fewer than a listener's backlog.
const DIALS_AT_ONCE: usize = 500;
/// Making a deep crowd's first requests can take a second, which the node must not spend idle.
const SENDS_AT_ONCE: usize = 16 << 10;

pub type Greeting = &'static [&'static str];
pub const NO_LOGIN: Greeting = &["PING"];

#[derive(Clone, Copy)]
pub enum Pace {
    FlatOut,
    PerSecond(f64),
}

pub struct Crowd {
    state: Arc<Mutex<State>>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

struct State {
    pace: Pace,
    is_bursting: bool,
    is_stopping: bool,
    is_connected: bool,
    /// Requests that are due, and have had no answer but refusals.
    backlog: usize,
    since: Instant,
    waits: Vec<Duration>,
    errors: usize,
}

/// What a crowd saw in some time. A wait counts from when its request was first due.
#[derive(Clone, Copy)]
pub struct Period {
    pub rate: f64,
    pub p99: Duration,
    pub longest: Duration,
    pub errors: usize,
    /// At its end.
    pub backlog: usize,
}

impl Crowd {
    /// Connects, and sends nothing until it is given a pace. `depth` is each connection's pipeline.
    pub fn connect(
        address: &str,
        shape: (usize, usize),
        write_request: impl Fn(usize, &mut Vec<u8>) + Send + 'static,
    ) -> Self {
        Self::greeting(NO_LOGIN, address, shape, write_request)
    }

    /// The same, with `greeting` as each connection's first request.
    pub fn greeting(
        greeting: Greeting,
        address: &str,
        (connections, depth): (usize, usize),
        write_request: impl Fn(usize, &mut Vec<u8>) + Send + 'static,
    ) -> Self {
        let state = Arc::new(Mutex::new(State {
            pace: Pace::PerSecond(0.0),
            is_bursting: false,
            is_stopping: false,
            is_connected: false,
            backlog: 0,
            since: Instant::now(),
            waits: Vec::new(),
            errors: 0,
        }));
        let (address, shared) = (address.to_owned(), Arc::clone(&state));
        let thread = thread::spawn(move || {
            Sockets::open(&address, greeting, connections)?.run(depth, write_request, &shared)
        });
        while !state.lock().unwrap().is_connected {
            if thread.is_finished() {
                panic!("the crowd cannot connect: {:?}", thread.join());
            }
            thread::sleep(Duration::from_millis(10));
        }
        Self { state, thread: Some(thread) }
    }

    pub fn set_pace(&self, pace: Pace) {
        self.state.lock().unwrap().pace = pace;
    }

    /// Has every idle connection send now.
    pub fn burst(&self) {
        self.state.lock().unwrap().is_bursting = true;
    }

    pub fn watch(&self, time: Duration) -> Period {
        self.take_period();
        thread::sleep(time);
        self.take_period()
    }

    /// What it has seen since the last period.
    pub fn take_period(&self) -> Period {
        let mut state = self.state.lock().unwrap();
        let time = std::mem::replace(&mut state.since, Instant::now()).elapsed();
        let (mut waits, errors, backlog) =
            (take(&mut state.waits), take(&mut state.errors), state.backlog);
        drop(state);
        let count = waits.len();
        // With no answer at all, whatever was asked has waited the whole time.
        waits.extend((count == 0).then_some(time));
        let longest = *waits.iter().max().unwrap();
        let p99 = *waits.select_nth_unstable(count * 99 / 100).1;
        Period { rate: count as f64 / time.as_secs_f64(), p99, longest, errors, backlog }
    }

    /// Returns the period that ends when the backlog is down to `requests`, or after `patience`.
    pub fn drain_to(&self, requests: usize, patience: Duration) -> Period {
        let started = Instant::now();
        let is_behind = |state: &State| state.is_bursting || state.backlog > requests;
        while is_behind(&self.state.lock().unwrap()) && started.elapsed() < patience {
            thread::sleep(Duration::from_millis(10));
        }
        self.take_period()
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.state.lock().unwrap().is_stopping = true;
        let result = self.thread.take().unwrap().join();
        if !thread::panicking() {
            result.unwrap().unwrap();
        }
    }
}

struct Sockets {
    poll: Poll,
    events: Events,
    /// Each request is noted by when it was due.
    pipelines: Vec<Pipeline<Instant>>,
}

impl Sockets {
    fn open(address: &str, greeting: Greeting, connections: usize) -> io::Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX)?;
        let (poll, events) = (Poll::new()?, Events::with_capacity(1024));
        let mut this = Self { poll, events, pipelines: Vec::new() };
        let (address, started) = (address.parse().unwrap(), Instant::now());
        for index in 0..connections {
            let registry = this.poll.registry();
            this.pipelines.push(Pipeline::open(
                address,
                &[greeting.to_vec()],
                registry,
                Token(index),
            )?);
            let is_last = (index + 1) % DIALS_AT_ONCE == 0 || index + 1 == connections;
            while is_last && !this.pipelines.iter().all(Pipeline::is_greeted) {
                assert!(started.elapsed() < PATIENCE, "the node does not greet the crowd");
                this.receive(|_, _| {})?;
            }
        }
        Ok(this)
    }

    fn receive(&mut self, mut answered: impl FnMut(usize, Answer<Instant>)) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::from_millis(1))) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for Token(index) in self.events.iter().map(|event| event.token()) {
            let pipeline = &mut self.pipelines[index];
            let mut arrival = Arrival::Full;
            while arrival == Arrival::Full {
                arrival = pipeline.read()?;
                pipeline.settle(|answer| answered(index, answer))?;
            }
            pipeline.flush()?;
        }
        Ok(())
    }

    fn run(
        mut self,
        depth: usize,
        write_request: impl Fn(usize, &mut Vec<u8>),
        state: &Mutex<State>,
    ) -> io::Result<()> {
        let places = depth * self.pipelines.len();
        // A connection is here once for each request that it has room for.
        let mut free = VecDeque::from_iter((0..places).map(|place| place % self.pipelines.len()));
        let (mut due, mut paced_until) = (VecDeque::new(), Instant::now());
        let (mut to_send, mut serial) = (Vec::new(), 0);
        loop {
            let (mut waits, mut errors) = (Vec::new(), 0);
            self.receive(|index, Answer { request: due_at, reply, .. }| {
                let Value::Error(text) = reply else {
                    waits.push(due_at.elapsed());
                    return free.push_back(index);
                };
                let text = String::from_utf8_lossy(text);
                let expected = ["TRYAGAIN", "UNAVAILABLE", "AMBIGUOUS", "MOVED"];
                assert!(expected.iter().any(|it| text.starts_with(it)), "the crowd got: {text}");
                errors += 1;
                to_send.push((index, due_at));
            })?;

            let (mut state, now) = (state.lock().unwrap(), Instant::now());
            if state.is_stopping {
                return Ok(());
            }
            let mut is_eager = take(&mut state.is_bursting);
            match state.pace {
                Pace::FlatOut => (is_eager, paced_until) = (true, now),
                Pace::PerSecond(0.0) => paced_until = now,
                Pace::PerSecond(rate) => {
                    while paced_until < now {
                        due.push_back(paced_until);
                        paced_until += Duration::from_secs_f64(1.0 / rate);
                    }
                }
            }
            if is_eager {
                due.resize(due.len().max(free.len()), now);
            }
            let count = due.len().min(free.len());
            to_send.extend(free.drain(..count).zip(due.drain(..count)));
            (state.is_connected, state.backlog) = (true, due.len() + places - free.len());
            state.waits.append(&mut waits);
            state.errors += errors;
            drop(state);

            for group in to_send.chunks(SENDS_AT_ONCE) {
                for &(index, due_at) in group {
                    serial += 1;
                    self.pipelines[index].push(due_at, |out| {
                        write_request(serial, out);
                        1
                    });
                }
                group.iter().try_for_each(|&(index, _)| self.pipelines[index].flush())?;
            }
            to_send.clear();
        }
    }
}

impl std::fmt::Display for Period {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { rate, p99, longest, errors, backlog } = self;
        write!(
            f,
            "{rate:.0}/s, p99 {p99:.0?}, longest {longest:.0?}, {errors} errors, backlog {backlog}"
        )
    }
}
