//! Runs clients' TLS handshakes on threads of their own, so that they hold up no request.
//!
//! After a failover, more clients dial than can be greeted before they give up. In order of arrival,
//! each would be greeted just too late. So the newest goes first, and none that has left is greeted.
//! The [`Door`](crate::Door) bounds how many wait, and a budget what they have sent.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::{Interest, Token};
use rustls::{Error, ServerConfig};

use crate::audit::Actor;
use crate::door::{Guard, Serve};
use crate::mailbox::Outbox;
use crate::{Place, Poller, Stream};

/// Nothing here depends on the time.
const LONG_SLEEP: Duration = Duration::from_secs(3600);
/// What a port's unfinished handshakes may have received. An ordinary client sends 2 KiB at first.
pub(crate) const MAX_RECEIVED_BYTES: usize = 48 << 20;

/// A connection that has yet to finish its handshake.
pub(crate) struct Guest {
    pub stream: Stream,
    pub place: Place,
    /// Taken when the handshake begins.
    pub tls: Option<Arc<ServerConfig>>,
    /// The bytes of its handshake so far, which rustls may keep until the end.
    pub received: usize,
}

enum Message {
    Accepted(Guest),
    Stop,
}

/// Dropping it ends the thread, and closes its guests.
pub(crate) struct HandshakeThread {
    outbox: Outbox<Message>,
    thread: Option<JoinHandle<()>>,
}

impl HandshakeThread {
    /// `room` is its share of [`MAX_RECEIVED_BYTES`].
    pub fn start(guard: Guard, serve: Serve, room: usize) -> io::Result<Self> {
        let (outbox, poller) = Poller::new()?;
        let (guests, ready, sizes, received) = Default::default();
        let handshakes =
            Handshakes { poller, guests, arrivals: 0, ready, sizes, received, room, guard, serve };
        let thread = thread::Builder::new().name("handshakes".into()).spawn(|| handshakes.run())?;
        Ok(Self { outbox, thread: Some(thread) })
    }

    pub fn add(&self, guest: Guest) {
        self.outbox.send(Message::Accepted(guest));
    }
}

impl Drop for HandshakeThread {
    fn drop(&mut self) {
        self.outbox.send(Message::Stop);
        self.thread.take().map(JoinHandle::join);
    }
}

/// The greatest goes first. A handshake that has begun is cheap to finish.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    has_begun: bool,
    arrival: usize,
}

struct Handshakes {
    poller: Poller<Message>,
    /// By their numbers of arrival, which are also their tokens.
    guests: HashMap<usize, Guest>,
    arrivals: usize,
    /// The guests whose sockets have news.
    ready: BTreeSet<Turn>,
    /// What each guest that waits has sent, and its number. The last is the first to be closed.
    sizes: BTreeSet<(usize, Reverse<usize>)>,
    /// The sum of those sizes.
    received: usize,
    room: usize,
    guard: Guard,
    serve: Serve,
}

impl Handshakes {
    fn run(mut self) {
        loop {
            let sleep = if self.ready.is_empty() { LONG_SLEEP } else { Duration::ZERO };
            self.poller.wait(Instant::now() + sleep, None).expect("cannot poll the clients");
            self.handle_events();
            while let Some(message) = self.poller.inbox().receive() {
                let Message::Accepted(guest) = message else { return };
                self.add(guest);
            }
            if let Some(turn) = self.ready.pop_last() {
                self.take_turn(turn.arrival);
            }
        }
    }

    fn handle_events(&mut self) {
        for event in self.poller.events() {
            let Token(arrival) = event.token();
            let Some(guest) = self.guests.get(&arrival) else { continue };
            let turn = Turn { has_begun: guest.tls.is_none(), arrival };
            // Later on, a client may send its requests and the end of its input, and still listen.
            if !turn.has_begun && (event.is_read_closed() || event.is_error()) {
                self.ready.remove(&turn);
                self.guests.remove(&arrival);
            } else if turn.has_begun || event.is_readable() {
                self.ready.insert(turn);
            }
        }
    }

    fn add(&mut self, mut guest: Guest) {
        self.arrivals += 1;
        let both = Interest::READABLE | Interest::WRITABLE;
        match self.poller.registry().register(&mut guest.stream, Token(self.arrivals), both) {
            Ok(()) => _ = self.guests.insert(self.arrivals, guest),
            Err(error) => tracing::debug!(%error, "cannot serve a client"),
        }
    }

    fn take_turn(&mut self, arrival: usize) {
        let Some(mut guest) = self.remove(arrival) else { return };
        let mut outcome = Err(ErrorKind::ConnectionAborted.into());
        (self.guard)(&mut || outcome = guest.shake_hands());
        match outcome.and_then(|()| self.poller.registry().deregister(&mut guest.stream)) {
            Ok(()) => (self.serve)(guest.stream, guest.place),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.keep(arrival, guest),
            Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
        }
    }

    fn keep(&mut self, arrival: usize, guest: Guest) {
        self.received += guest.received;
        self.sizes.insert((guest.received, Reverse(arrival)));
        self.guests.insert(arrival, guest);
        while self.received > self.room
            && let Some(&(_, Reverse(largest))) = self.sizes.last()
        {
            self.remove(largest);
        }
    }

    fn remove(&mut self, arrival: usize) -> Option<Guest> {
        let guest = self.guests.remove(&arrival)?;
        self.sizes.remove(&(guest.received, Reverse(arrival)));
        self.received -= guest.received;
        Some(guest)
    }
}

impl Guest {
    fn shake_hands(&mut self) -> io::Result<()> {
        if let Some(tls) = self.tls.take() {
            self.stream.start_tls(rustls::ServerConnection::new(tls).map_err(io::Error::other)?);
        }
        let address = self.stream.socket().peer_addr()?;
        self.stream.shake_hands(&mut self.received).inspect_err(|error| {
            if let Some(cause @ (Error::NoCertificatesPresented | Error::InvalidCertificate(_))) =
                error.get_ref().and_then(|it| it.downcast_ref())
            {
                Actor::new(Actor::UNKNOWN_USER, address).failed_login(&cause.to_string());
            }
        })
    }
}
