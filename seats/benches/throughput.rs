//! What one port thread carries, in front of a node that answers `OK` at once.
//!
//! `cargo bench -p braidstream-seats`. The thread's CPU time comes from `/proc`, so it needs Linux.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use braidstream_net::Asker;
use braidstream_node::{Answer, Reply, RequestBatch};
use braidstream_runtime::{AdminAnswer, ClientPort, Gateway};
use braidstream_seats::port::{Config, Port};
use braidstream_seats::resp::{Connection, write};

const CLIENT_THREADS: usize = 4;
const RUN: Duration = Duration::from_secs(2);
const OK: &[u8] = b"+OK\r\n";
/// Connections, and the requests that each has outstanding.
const SHAPES: [(usize, usize); 3] = [(16, 256), (200, 16), (4000, 1)];

fn main() -> io::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let listener = braidstream_net::bind(([127, 0, 0, 1], 0).into())?;
    let (address, (sender, batches)) = (listener.local_addr()?, mpsc::channel());
    let access = Default::default();
    let config = Config {
        threads: 1,
        max_connections: 20_000,
        watch: Default::default(),
        listings: Default::default(),
        database: Default::default(),
        access,
        node: 0,
        partitions: 1,
        memory_limit: 0,
    };
    let port = Arc::new(Port::start(listener, config, Arc::new(Queue(sender)))?);
    let served = port.clone();
    thread::spawn(move || batches.iter().for_each(|batch| answer(&served, &batch)));
    for (connections, depth) in SHAPES {
        let sockets = connect(address, connections)?;
        ping(&sockets[connections - 1])?;
        let (requests, cpu) = (port.counters().requests, port_cpu_nanos()?);
        thread::scope(|scope| {
            for share in sockets.chunks(connections / CLIENT_THREADS) {
                scope.spawn(move || load(share, depth).expect("the port serves the load"));
            }
        });
        let requests = port.counters().requests - requests;
        let (rate, cost) = (requests / RUN.as_secs(), (port_cpu_nanos()? - cpu) / requests);
        println!(
            "{connections:>4} connections x {depth:>3}: {rate:>8} requests/s, {cost:>5} ns each"
        );
    }
    Ok(())
}

fn connect(address: SocketAddr, count: usize) -> io::Result<Vec<TcpStream>> {
    let one = |_| TcpStream::connect(address).and_then(|it| it.set_nodelay(true).map(|()| it));
    (0..count).map(one).collect()
}

/// Once the last connection is answered, the port has accepted them all.
fn ping(socket: &TcpStream) -> io::Result<()> {
    Connection::new(socket).call(&["PING"]).map(drop)
}

fn load(sockets: &[TcpStream], depth: usize) -> io::Result<()> {
    let (mut pipeline, mut replies) = (Vec::new(), vec![0; depth * OK.len()]);
    for seat in 0..depth {
        let key = format!("{{show:{seat}}}:seat:12345");
        write::request(&mut pipeline, &["SET", &key, &"t".repeat(32), "NX", "PX", "300000"]);
    }
    let deadline = Instant::now() + RUN;
    sockets.iter().try_for_each(|mut socket| socket.write_all(&pipeline))?;
    while Instant::now() < deadline {
        for mut socket in sockets {
            socket.read_exact(&mut replies)?;
            socket.write_all(&pipeline)?;
        }
    }
    sockets.iter().try_for_each(|mut socket| socket.read_exact(&mut replies))
}

/// Answers each batch backwards, so that the port has to reorder every reply.
fn answer(port: &Port, batch: &RequestBatch) {
    let ok = || Ok(Reply { bytes: OK.into(), reservation: None });
    let mut answers: Vec<_> =
        batch.iter().map(|(request, _)| Answer { request, outcome: ok() }).collect();
    answers.reverse();
    port.deliver(0, answers);
}

struct Queue(mpsc::Sender<RequestBatch>);

impl Gateway for Queue {
    fn shards(&self) -> usize {
        1
    }

    fn submit(&self, _: usize, batch: RequestBatch) {
        self.0.send(batch).expect("it is answered for ever");
    }

    fn ask_admin(&self, _: &[u8], _: Asker, _: AdminAnswer) {}

    fn millis(&self, _: Instant) -> u64 {
        0
    }

    fn unix_time(&self) -> u64 {
        0
    }

    fn send_period(&self) -> Duration {
        Duration::ZERO
    }
}

fn port_cpu_nanos() -> io::Result<u64> {
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        if fs::read_to_string(task.join("comm")).is_ok_and(|name| name.starts_with("port-")) {
            let stats = fs::read_to_string(task.join("schedstat"))?;
            return stats.split(' ').next().unwrap_or("").parse().map_err(io::Error::other);
        }
    }
    Err(io::Error::other("the port thread is not running"))
}
