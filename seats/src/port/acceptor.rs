//! Takes new connections, and gives each to the thread that has the fewest.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use mio::net::TcpListener;

use crate::port::exchange::Message;
use crate::port::limits::REFUSALS;
use crate::port::shared::Shared;

/// A connection's share of a count, given back when it is dropped.
pub(crate) struct Admission {
    count: Arc<AtomicUsize>,
    /// The port is full, and the connection exists only to be told so.
    pub refused: bool,
}

impl Admission {
    fn new(count: &Arc<AtomicUsize>, refused: bool) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self { count: count.clone(), refused }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) struct Acceptor {
    listener: TcpListener,
    refusals: Arc<AtomicUsize>,
}

impl Acceptor {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, refusals: Arc::default() }
    }

    /// After an error, such as running out of descriptors, no event follows: call again later.
    pub fn accept_all(&self, shared: &Shared) {
        loop {
            let socket = match self.listener.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => return tracing::warn!(%error, "cannot accept a client"),
            };
            let emptiest = shared.threads.iter().min_by_key(|thread| thread.connections());
            let thread = emptiest.expect("a port has a thread");
            let admission = if shared.connections() < shared.config.max_connections {
                Admission::new(&thread.connections, false)
            } else if self.refusals.load(Ordering::Relaxed) < REFUSALS {
                Admission::new(&self.refusals, true)
            } else {
                continue;
            };
            thread.outbox.send(Message::Accepted(socket, admission));
        }
    }
}
