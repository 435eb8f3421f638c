//! The least that an unpipelined request can cost: `cargo bench -p braidstream-net`.
//!
//! One thread answers 800 connections over loopback, and does nothing else. It needs five cores.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{ClockId, clock_gettime};

const CLIENT_THREADS: usize = 4;
const CONNECTIONS: usize = 800;
const REQUESTS: usize = 300_000;
const REQUEST: &[u8] = &[b'x'; 300];
const REPLY: &[u8] = b"+OK\r\n";

fn main() {
    measure("epoll", |sockets| echo(sockets, REQUEST, REPLY, REQUESTS));
}

fn measure(name: &str, serve: impl FnOnce(&[TcpStream])) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connect = |_| {
        let client = TcpStream::connect(listener.local_addr().unwrap()).expect("raise ulimit -n");
        let server = listener.accept().expect("raise ulimit -n").0;
        for end in [&client, &server] {
            end.set_nodelay(true).and_then(|()| end.set_nonblocking(true)).unwrap();
        }
        (&client).write_all(REQUEST).unwrap();
        (client, server)
    };
    let (clients, servers): (Vec<_>, Vec<_>) = (0..CONNECTIONS).map(connect).unzip();
    thread::scope(|scope| {
        for sockets in clients.chunks(CONNECTIONS / CLIENT_THREADS) {
            scope.spawn(|| echo(sockets, REPLY, REQUEST, usize::MAX));
        }
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let (began, cpu_before) = (Instant::now(), cpu());
        serve(&servers);
        let each = (cpu() - cpu_before).as_nanos() / REQUESTS as u128;
        let rate = REQUESTS as f64 / began.elapsed().as_secs_f64();
        println!("{name:<20}{each:>6} ns of CPU a request{rate:>9.0} requests/s");
        drop(servers);
    });
}

/// Answers so many messages, or until a connection ends.
fn echo(sockets: &[TcpStream], expected: &[u8], answer: &[u8], mut count: usize) {
    let ((mut poll, mut events), mut buffer) = (poll_of(sockets), [0; 512]);
    while count > 0 {
        _ = poll.poll(&mut events, None);
        for mut socket in events.iter().map(|event| &sockets[event.token().0]).take(count) {
            let Ok(length @ 1..) = socket.read(&mut buffer) else { return };
            assert_eq!(&buffer[..length], expected);
            _ = socket.write(answer);
            count -= 1;
        }
    }
}

fn poll_of(sockets: &[TcpStream]) -> (Poll, Events) {
    let poll = Poll::new().unwrap();
    for (index, socket) in sockets.iter().enumerate() {
        let source = &mut SourceFd(&socket.as_raw_fd());
        poll.registry().register(source, Token(index), Interest::READABLE).unwrap();
    }
    (poll, Events::with_capacity(256))
}
