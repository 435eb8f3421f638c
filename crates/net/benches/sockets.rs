//! The least that an unpipelined request can cost: `cargo bench -p braidstream-net`.
//!
//! One thread answers 800 connections over loopback, and does nothing else. It needs five cores.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering::Release};
use std::thread;
use std::time::{Duration, Instant};

use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, opcode, squeue};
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
    measure("io_uring, batched", batched);
    measure("io_uring, multishot", multishot);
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

fn ring() -> IoUring {
    IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4096).unwrap()
}

fn push(ring: &mut IoUring, entry: squeue::Entry) {
    // SAFETY: every buffer that an entry names is static, or leaked.
    unsafe { ring.submission().push(&entry).unwrap() }
}

fn push_reply(ring: &mut IoUring, socket: &TcpStream) {
    let send = opcode::Send::new(Fd(socket.as_raw_fd()), REPLY.as_ptr(), REPLY.len() as u32);
    push(ring, send.build().flags(squeue::Flags::SKIP_SUCCESS));
}

/// epoll finds the sockets. One system call reads them all, and another answers them.
fn batched(sockets: &[TcpStream]) {
    let ((mut poll, mut events), mut ring, mut count) = (poll_of(sockets), ring(), 0);
    let buffers = vec![[0; 512]; 256].leak();
    while count < REQUESTS {
        _ = poll.poll(&mut events, None);
        let ready = Vec::from_iter(events.iter().map(|event| &sockets[event.token().0]));
        for (socket, buffer) in ready.iter().zip(&mut *buffers) {
            let receive = opcode::Recv::new(Fd(socket.as_raw_fd()), buffer.as_mut_ptr(), 512);
            push(&mut ring, receive.build());
        }
        ring.submit_and_wait(ready.len()).unwrap();
        assert!(ring.completion().all(|done| done.result() == REQUEST.len() as i32));
        ready.iter().for_each(|socket| push_reply(&mut ring, socket));
        count += ring.submit().unwrap();
    }
}

/// No epoll: each socket has a standing receive, and a round takes one system call.
fn multishot(sockets: &[TcpStream]) {
    const BUFFERS: u16 = 1024;
    #[repr(align(65536))]
    struct Entries([BufRingEntry; BUFFERS as usize]);
    let (mut ring, mut count) = (ring(), 0);
    // SAFETY: an entry is only integers.
    let entries = &mut Box::leak(Box::new(unsafe { std::mem::zeroed::<Entries>() })).0;
    for (id, entry) in (0..).zip(&mut *entries) {
        entry.set_addr(vec![0u8; 512].leak().as_mut_ptr() as u64);
        entry.set_len(512);
        entry.set_bid(id);
    }
    let entries = entries.as_mut_ptr();
    // SAFETY: the entries are aligned and leaked, and only the kernel shares the tail.
    let tail = unsafe {
        ring.submitter().register_buf_ring_with_flags(entries as u64, BUFFERS, 0, 0).unwrap();
        AtomicU16::from_ptr(BufRingEntry::tail(entries).cast_mut())
    };
    tail.store(BUFFERS, Release);
    for (index, socket) in (0..).zip(sockets) {
        push(&mut ring, opcode::RecvMulti::new(Fd(socket.as_raw_fd()), 0).build().user_data(index));
    }
    while count < REQUESTS {
        ring.submit_and_wait(1).unwrap();
        for done in Vec::from_iter(ring.completion()) {
            assert_eq!(done.result(), REQUEST.len() as i32);
            push_reply(&mut ring, &sockets[done.user_data() as usize]);
            // The buffers are used in order, so this gives the oldest back.
            tail.fetch_add(1, Release);
            count += 1;
        }
    }
}
