//! What one port thread carries, in front of an engine that answers `OK` at once.
//!
//! `cargo bench -p braidstream-seats`. The thread's CPU time comes from `/proc`, so it needs Linux.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use braidstream_seats::port::{Config, EngineEnd, Port, Replies};
use braidstream_seats::resp::{Connection, write};
use mio::{Events, Poll, Token, Waker};

const CLIENT_THREADS: usize = 4;
const RUN: Duration = Duration::from_secs(2);
const OK: &[u8] = b"+OK\r\n";
/// Connections, and the requests that each has outstanding.
const SHAPES: [(usize, usize); 3] = [(16, 256), (200, 16), (4000, 1)];

fn main() -> io::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let listener = braidstream_net::bind(([127, 0, 0, 1], 0).into())?;
    let (address, poll) = (listener.local_addr()?, Poll::new()?);
    let waker = Arc::new(Waker::new(poll.registry(), Token(0))?);
    let (port, end) = Port::start(listener, Config::default(), waker, Box::new(|_, _, _| {}))?;
    thread::spawn(move || answer(&end, poll));
    for (connections, depth) in SHAPES {
        let sockets = connect(address, connections)?;
        ping(&sockets[connections - 1])?;
        let (requests, cpu) = (port.handle().counters().requests, port_cpu_nanos()?);
        thread::scope(|scope| {
            for share in sockets.chunks(connections / CLIENT_THREADS) {
                scope.spawn(move || load(share, depth).expect("the port serves the load"));
            }
        });
        let requests = port.handle().counters().requests - requests;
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
fn answer(end: &EngineEnd, mut poll: Poll) -> io::Result<()> {
    let (mut events, mut replies, mut tickets) =
        (Events::with_capacity(1), Replies::default(), Vec::new());
    loop {
        if end.try_sleep() {
            poll.poll(&mut events, None)?;
        }
        end.mark_awake();
        while let Some(batch) = end.receive() {
            tickets.extend(batch.iter().map(|(request, _)| request.ticket));
            tickets.drain(..).rev().for_each(|ticket| replies.push(ticket, OK));
            end.recycle(batch);
            end.send(&mut replies);
        }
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
