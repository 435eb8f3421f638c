//! A port with an engine that commits at once, and a client that shows replies as text.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use braidstream_net::Asker;
use braidstream_node::{Answer, Call, Refusal, Request, RequestBatch, Table as _};
use braidstream_runtime::{AdminAnswer, ClientPort, Gateway};
use braidstream_seats::port::*;
use braidstream_seats::resp::{Connection, OwnedReply, Value};
use braidstream_seats::table::Table;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

pub const PARTITIONS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Engine {
    /// Requests are left in the queue.
    paused: Mutex<bool>,
    resumed: Condvar,
    pub last_request: Mutex<Option<Request>>,
    pub last_arrival: Mutex<Option<Instant>>,
    pub refusing: Mutex<Vec<(u16, Refusal)>>,
    /// Requests to this partition get no answer.
    pub ignored: Mutex<Option<u16>>,
    pub is_scanned: Mutex<bool>,
    pub has_enough_requests: Mutex<bool>,
    /// How often the port has asked that, which it does before each round of turns for backlogs.
    pub backlog_rounds: Mutex<usize>,
    /// The next batch is run only after the one that follows it.
    pub swaps_next: Mutex<bool>,
    /// While it is set, answers collect here, as if their commits were slow.
    pub withheld: Mutex<Option<Vec<Answer>>>,
}

struct Queues {
    engine: Arc<Engine>,
    requests: mpsc::Sender<RequestBatch>,
    admin: mpsc::Sender<(Vec<u8>, AdminAnswer)>,
    started: Instant,
}

impl Gateway for Queues {
    fn shards(&self) -> usize {
        3
    }

    fn submit(&self, _: usize, batch: RequestBatch) {
        self.requests.send(batch).unwrap();
    }

    fn ask_admin(&self, json: &[u8], _: Asker, answer: AdminAnswer) {
        self.admin.send((json.to_vec(), answer)).unwrap();
    }

    fn note_scan(&self) {
        *self.engine.is_scanned.lock().unwrap() = true;
    }

    fn has_enough_requests(&self) -> bool {
        *self.engine.backlog_rounds.lock().unwrap() += 1;
        *self.engine.has_enough_requests.lock().unwrap()
    }

    /// Finer than a node's, so that a test can tell what came first.
    fn millis(&self, instant: Instant) -> u64 {
        (instant - self.started).as_nanos() as u64
    }

    fn unix_time(&self) -> u64 {
        0
    }

    fn send_period(&self) -> Duration {
        Duration::from_micros(100)
    }
}

/// A process has one set of subscribers, so a port that is cut off closes those of every test.
/// That waits while another test holds this.
pub fn keep_subscribers() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Crowds take turns, since two at once can pass the process's limit on open files.
pub fn make_room_for_a_crowd() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn config() -> Config {
    let access = Default::default();
    Config {
        threads: 1,
        max_connections: 20_000,
        watch: braidstream_config::DefaultWatchMode::Unguarded,
        listings: Default::default(),
        database: Default::default(),
        access,
        node: 0,
        partitions: PARTITIONS,
        memory_limit: 0,
    }
}

pub struct Node {
    pub address: SocketAddr,
    pub port: Arc<Port>,
    pub engine: Arc<Engine>,
    pub admin_requests: mpsc::Receiver<(Vec<u8>, AdminAnswer)>,
}

impl Node {
    pub fn start() -> Self {
        Self::with(config())
    }

    pub fn with(config: Config) -> Self {
        let node = Self::without_map(config);
        node.port.set_topology(topology(&[0; PARTITIONS]));
        node
    }

    pub fn without_map(config: Config) -> Self {
        let listener = braidstream_net::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = TcpListener::local_addr(&listener).unwrap();
        let ((requests, batches), (admin, admin_requests)) = (mpsc::channel(), mpsc::channel());
        let (started, engine) = (Instant::now(), Arc::new(Engine::default()));
        let queues = Arc::new(Queues { engine: engine.clone(), requests, admin, started });
        let port = Arc::new(Port::start(listener, config, queues).unwrap());
        let (running, served) = (engine.clone(), Arc::downgrade(&port));
        thread::spawn(move || running.run(&batches, &served, started));
        Self { address, port, engine, admin_requests }
    }

    pub fn connect(&self) -> Client {
        Client(Connection::connect(self.address, PATIENCE).unwrap())
    }

    pub fn set_cut_off_from(&self, members: &[u32]) {
        let _turn = keep_subscribers();
        self.port.set_cut_off_from(members);
    }

    pub fn set_paused(&self, paused: bool) {
        *self.engine.paused.lock().unwrap() = paused;
        self.engine.resumed.notify_one();
    }

    pub fn wait_for(&self, condition: impl Fn(Counters) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !condition(self.port.counters()) {
            assert!(Instant::now() < deadline, "stuck at {:?}", self.port.counters());
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// The counters, once the port has stopped taking requests.
    pub fn settled(&self) -> Counters {
        loop {
            let before = self.port.counters();
            thread::sleep(Duration::from_millis(200));
            if before.requests > 0 && self.port.counters() == before {
                return before;
            }
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.set_paused(false);
        self.port.stop();
    }
}

impl Engine {
    fn run(&self, batches: &mpsc::Receiver<RequestBatch>, port: &Weak<Port>, started: Instant) {
        let mut tables: Vec<_> = (0..PARTITIONS).map(|_| (Table::default(), 0)).collect();
        let (mut workspace, mut random) = (Default::default(), ChaCha8Rng::seed_from_u64(0));
        let in_order_of_running = batches.iter().flat_map(|batch| {
            let swaps = std::mem::take(&mut *self.swaps_next.lock().unwrap());
            batches.iter().take(swaps.into()).chain([batch])
        });
        for batch in in_order_of_running {
            drop(self.resumed.wait_while(self.paused.lock().unwrap(), |paused| *paused));
            *self.last_arrival.lock().unwrap() =
                Some(started + Duration::from_nanos(batch.arrived_at));
            let mut answers = Vec::new();
            for (request, body) in batch.iter() {
                *self.last_request.lock().unwrap() = Some(request);
                if *self.ignored.lock().unwrap() == Some(request.partition) {
                    continue;
                }
                let refusing = self.refusing.lock().unwrap();
                if let Some(&(_, refusal)) = refusing.iter().find(|it| it.0 == request.partition) {
                    answers.push(Answer { request, outcome: Err(refusal) });
                    continue;
                }
                let ((table, seqno), mut reply) =
                    (&mut tables[usize::from(request.partition)], Vec::new());
                let call = Call {
                    request,
                    body,
                    now: 1,
                    time: &1.into(),
                    is_stale_read: false,
                    is_memory_full: false,
                    declined: &Default::default(),
                };
                let change = table.evaluate(call, &mut workspace, &mut reply).unwrap();
                if !change.is_empty() {
                    *seqno += 1;
                    table.apply(*seqno, change).unwrap();
                }
                answers.push(Answer { request, outcome: Ok(reply.into()) });
            }
            answers.shuffle(&mut random);
            if let Some(withheld) = &mut *self.withheld.lock().unwrap() {
                withheld.append(&mut answers);
            }
            let Some(port) = port.upgrade() else { return };
            if let Some(first) = answers.first() {
                port.deliver(first.request.ticket.thread.into(), answers);
            }
        }
    }
}

/// Node 0's view of three nodes, with these actives and the other two nodes as replicas.
pub fn topology(actives: &[u32]) -> Topology {
    let member = |id| Member { id, host: "127.0.0.1".into(), port: 7000 + id as u16, alive: true };
    let placement = |&id| Placement {
        active: Some(id),
        replicas: [(id + 1) % 3, (id + 2) % 3].into_iter().collect(),
    };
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
