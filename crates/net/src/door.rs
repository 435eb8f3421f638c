//! Accepts a client port's connections, and bounds them so that none can lock the others out.
//!
//! A connection is a guest until the port gives it one of the clients' places. Guests use the places
//! that are free, and a few spare ones. When those run out, the oldest guest is closed, so a new
//! connection is always heard.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpListener};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use socket2::SockRef;

use crate::handshakes::{Guest, HandshakeThread, MAX_RECEIVED_BYTES};
use crate::{ClientAccess, Keepalive, Stream};

/// How long to wait for a guest's thread to close it, before the next guest is tried.
const CLOSE_WAIT: Duration = Duration::from_millis(20);
/// How long to wait after an error, such as running out of descriptors.
const ERROR_WAIT: Duration = Duration::from_millis(200);
/// For this long after a client was refused, idle clients should give up their places.
const SHORTAGE_TIME: Duration = Duration::from_secs(2);

/// The accepting thread. Dropping it closes the listener.
pub struct Door {
    listener: Arc<TcpListener>,
    thread: Option<JoinHandle<()>>,
}

pub struct DoorConfig {
    pub max_clients: usize,
    pub access: ClientAccess,
    /// At least one. They sleep unless the port has TLS.
    pub handshake_threads: usize,
    pub guard: Guard,
}

/// Runs a step of one client's handshake, and contains a panic in it.
pub type Guard = fn(&mut dyn FnMut());
pub(crate) type Serve = Arc<dyn Fn(Stream, Place) + Send + Sync>;

/// A connection's part of the port's limit, given back when it is dropped.
pub struct Place {
    places: Arc<Places>,
    arrival: u64,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Stranger,
    Trusted,
    Client,
}

struct Places {
    max_clients: usize,
    taken: Mutex<Taken>,
    freed: Condvar,
}

/// Oldest first.
type Guests = BTreeMap<u64, Weak<TcpStream>>;

#[derive(Default)]
struct Taken {
    open: usize,
    clients: usize,
    strangers: Guests,
    trusted: Guests,
    last_refusal: Option<Instant>,
}

impl Door {
    /// Calls `serve` with each new connection, after its TLS handshake if it has one. Read it
    /// once without waiting for an event.
    pub fn open(
        listener: TcpListener,
        DoorConfig { max_clients, access, handshake_threads, guard }: DoorConfig,
        serve: impl Fn(Stream, Place) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let serve: Serve = Arc::new(serve);
        let room = MAX_RECEIVED_BYTES / handshake_threads;
        let threads =
            (0..handshake_threads).map(|_| HandshakeThread::start(guard, serve.clone(), room));
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        let serve = move |socket, place: Place| match (Stream::unbuffered(socket), access.tls()) {
            (Ok(stream), None) => serve(stream, place),
            (Ok(stream), tls) => {
                threads[place.arrival as usize % threads.len()].add(Guest {
                    stream,
                    place,
                    tls,
                    received: 0,
                });
            }
            (Err(error), _) => tracing::debug!(%error, "a client left before it was served"),
        };
        listener.set_nonblocking(false)?;
        // Accepted sockets inherit it.
        Keepalive::Slow.set_on(&listener)?;
        let places = Places { max_clients, taken: Mutex::default(), freed: Condvar::new() };
        let listener = Arc::new(listener);
        let accepting = Arc::clone(&listener);
        let accept = move || accept_all(&accepting, &Arc::new(places), serve);
        Ok(Self {
            listener,
            thread: Some(thread::Builder::new().name("door".into()).spawn(accept)?),
        })
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        let _ = SockRef::from(&*self.listener).shutdown(Shutdown::Both);
        self.thread.take().map(JoinHandle::join);
    }
}

fn accept_all(
    listener: &TcpListener,
    places: &Arc<Places>,
    mut serve: impl FnMut(Arc<TcpStream>, Place),
) {
    for arrival in 0.. {
        let accepted = listener.accept();
        match accepted.and_then(|(socket, _)| socket.set_nonblocking(true).map(|()| socket)) {
            Ok(socket) => {
                let socket = Arc::new(TcpStream::from_std(socket));
                places.make_room(arrival, &socket);
                serve(
                    socket,
                    Place { places: places.clone(), arrival, standing: Standing::Stranger },
                );
            }
            // The listener was shut down.
            Err(error) if error.kind() == ErrorKind::InvalidInput => return,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                thread::sleep(ERROR_WAIT);
            }
        }
    }
}

impl Places {
    fn make_room(&self, arrival: u64, socket: &Arc<TcpStream>) {
        let limit = self.max_clients + (self.max_clients / 4).clamp(32, 256);
        let mut taken = self.lock();
        while taken.open >= limit {
            // Neither kind of guest can push the other out.
            let Taken { strangers, trusted, .. } = &mut *taken;
            let crowd = if trusted.len() > strangers.len() { trusted } else { strangers };
            if let Some(oldest) = crowd.pop_first().and_then(|(_, socket)| socket.upgrade()) {
                let _ = oldest.shutdown(Shutdown::Both);
            }
            taken = self.freed.wait_timeout(taken, CLOSE_WAIT).expect("a panic aborts").0;
        }
        taken.open += 1;
        taken.strangers.insert(arrival, Arc::downgrade(socket));
    }

    fn lock(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().expect("a panic aborts")
    }
}

impl Place {
    pub fn is_client(&self) -> bool {
        self.standing == Standing::Client
    }

    /// Says that the guest has logged in, so that a crowd of strangers does not get it closed.
    pub fn trust(&mut self) {
        if self.standing == Standing::Stranger {
            self.standing = Standing::Trusted;
            let mut taken = self.places.lock();
            let guest = taken.strangers.remove_entry(&self.arrival);
            taken.trusted.extend(guest);
        }
    }

    /// Takes one of the clients' places, unless it has one. False if there is none left.
    pub fn become_client(&mut self) -> bool {
        if self.is_client() {
            return true;
        }
        let mut taken = self.places.lock();
        if taken.clients >= self.places.max_clients {
            taken.last_refusal = Some(Instant::now());
            return false;
        }
        taken.clients += 1;
        taken.forget_guest(self.arrival);
        self.standing = Standing::Client;
        true
    }

    /// Whether this is a client's place, and another client has just been refused one.
    pub fn is_wanted(&self) -> bool {
        self.is_client()
            && self.places.lock().last_refusal.is_some_and(|at| at.elapsed() < SHORTAGE_TIME)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.places.lock();
        taken.open -= 1;
        taken.clients -= usize::from(self.is_client());
        taken.forget_guest(self.arrival);
        self.places.freed.notify_one();
    }
}

impl Taken {
    fn forget_guest(&mut self, arrival: u64) {
        self.strangers.remove(&arrival);
        self.trusted.remove(&arrival);
    }
}
