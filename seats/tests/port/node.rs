//! A port with an engine that commits at once, and a client that shows replies as text.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use braidstream_replication::State;
use braidstream_seats::commands::Executor;
use braidstream_seats::port::*;
use braidstream_seats::resp::{Connection, OwnedReply, Value, write};
use braidstream_seats::table::{Scratch, Table};
use mio::{Events, Poll, Token, Waker};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

pub const PARTITIONS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Engine {
    /// Requests are left in the queue.
    paused: Mutex<bool>,
    stopped: AtomicBool,
    pub last_request: Mutex<Option<Request>>,
    pub last_arrival: Mutex<Option<Instant>>,
    /// Partitions that answer with an error.
    pub refusing: Mutex<Vec<(u16, &'static str)>>,
}

pub struct Node {
    pub address: SocketAddr,
    pub port: Option<Port>,
    pub handle: Handle,
    pub engine: Arc<Engine>,
    pub admin_requests: mpsc::Receiver<(Vec<u8>, AdminReply)>,
    waker: Arc<Waker>,
}

impl Node {
    pub fn start() -> Self {
        Self::with(Config::default())
    }

    pub fn with(config: Config) -> Self {
        let listener = braidstream_net::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = TcpListener::local_addr(&listener).unwrap();
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let (sender, admin_requests) = mpsc::channel();
        let admin =
            Box::new(move |json: &[u8], _: &_, reply| drop(sender.send((json.to_vec(), reply))));
        let (port, end) = Port::start(listener, config, waker.clone(), admin).unwrap();
        let (handle, engine) = (port.handle(), Arc::new(Engine::default()));
        handle.publish(topology(&[0; PARTITIONS]));
        let running = engine.clone();
        thread::spawn(move || running.run(&end, poll));
        Self { address, port: Some(port), handle, engine, admin_requests, waker }
    }

    pub fn connect(&self) -> Client {
        Client(Connection::connect(self.address, PATIENCE).unwrap())
    }

    pub fn set_paused(&self, paused: bool) {
        *self.engine.paused.lock().unwrap() = paused;
        self.waker.wake().unwrap();
    }

    pub fn wait_for(&self, condition: impl Fn(Counters) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !condition(self.handle.counters()) {
            assert!(Instant::now() < deadline, "stuck at {:?}", self.handle.counters());
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// The counters, once the port has stopped taking requests.
    pub fn settled(&self) -> Counters {
        loop {
            let before = self.handle.counters();
            thread::sleep(Duration::from_millis(200));
            if before.requests > 0 && self.handle.counters() == before {
                return before;
            }
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.set_paused(false);
        self.port = None;
        self.engine.stopped.store(true, Ordering::SeqCst);
        self.waker.wake().unwrap();
    }
}

impl Engine {
    fn receive_unless_paused(&self, end: &EngineEnd) -> Option<RequestBatch> {
        let paused = self.paused.lock().unwrap();
        if *paused { None } else { end.receive() }
    }

    /// It polls with no timeout, so that a lost wake-up fails the test.
    fn run(&self, end: &EngineEnd, mut poll: Poll) {
        let mut tables: Vec<_> = (0..PARTITIONS).map(|_| (Table::default(), 0)).collect();
        let (mut executor, mut scratch) = (Executor::default(), Scratch::default());
        let (mut events, mut random) = (Events::with_capacity(1), ChaCha8Rng::seed_from_u64(0));
        while !self.stopped.load(Ordering::SeqCst) {
            if end.try_sleep() || *self.paused.lock().unwrap() {
                let _ = poll.poll(&mut events, None);
            }
            end.mark_awake();
            let Some(batch) = self.receive_unless_paused(end) else { continue };
            *self.last_arrival.lock().unwrap() = batch.read_at;
            let mut answers = Vec::new();
            for (request, program) in batch.iter() {
                let (partition, mut reply) = (partition_of(request.slot, PARTITIONS), Vec::new());
                *self.last_request.lock().unwrap() = Some(request);
                if let Some((_, error)) =
                    self.refusing.lock().unwrap().iter().find(|it| it.0 == partition)
                {
                    write::error(&mut reply, error);
                } else {
                    let (table, seqno) = &mut tables[usize::from(partition)];
                    let mut txn = table.begin(1, &mut scratch);
                    executor.execute(program, &mut txn, request.protocol, &mut reply);
                    let change = txn.finish().unwrap();
                    if !change.is_empty() {
                        *seqno += 1;
                        table.apply(*seqno, change);
                    }
                }
                answers.push((request.ticket, reply));
            }
            answers.shuffle(&mut random);
            let mut replies = Replies::default();
            answers.iter().for_each(|(ticket, reply)| replies.push(*ticket, reply));
            end.recycle(batch);
            end.send(&mut replies);
        }
    }
}

/// Node 0's view of three nodes, with these actives and the other two nodes as replicas.
pub fn topology(actives: &[u32]) -> Topology {
    let member = |id| Member { id, host: "127.0.0.1".into(), port: 7000 + id as u16, alive: true };
    let placement =
        |&id| Placement { active: Some(id), replicas: vec![(id + 1) % 3, (id + 2) % 3] };
    Topology {
        version: 7,
        members: (0..3).map(member).collect(),
        placements: actives.iter().map(placement).collect(),
        ..Topology::default()
    }
}

pub struct Client<S = TcpStream>(pub Connection<S>);

impl<S: Read + Write> Client<S> {
    /// Sends lines of words without waiting.
    pub fn send(&mut self, lines: &str) {
        self.0.send_raw(format!("{lines}\n").as_bytes()).unwrap();
    }

    pub fn receive(&mut self) -> String {
        show(&self.0.receive().unwrap())
    }

    /// Sends the lines as one pipeline. Returns the replies, with ` | ` between them.
    pub fn call(&mut self, lines: &str) -> String {
        self.send(lines);
        lines.lines().map(|_| self.receive()).collect::<Vec<_>>().join(" | ")
    }

    pub fn is_at_end(&mut self) -> bool {
        self.0.receive().is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof)
    }
}

fn show(reply: &OwnedReply) -> String {
    match reply {
        Value::Simple(text) | Value::Bulk(text) => String::from_utf8_lossy(text).into(),
        Value::Error(text) => format!("-{}", String::from_utf8_lossy(text)),
        Value::Integer(number) => number.to_string(),
        Value::Array(items) => {
            format!("[{}]", items.iter().map(show).collect::<Vec<_>>().join(" "))
        }
        Value::Map(pairs) => {
            let pairs = pairs.iter().map(|(key, value)| format!("{}={}", show(key), show(value)));
            format!("{{{}}}", pairs.collect::<Vec<_>>().join(" "))
        }
        other => format!("{other:?}"),
    }
}
