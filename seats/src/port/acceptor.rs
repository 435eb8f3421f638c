//! Gives each new connection to the thread that has the fewest.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use braidstream_net::{Door, DoorConfig, Place};
use braidstream_node::panics::contain;

use crate::port::shared::Shared;
use crate::port::worker::Message;

/// A connection's place, and its share of its thread's count. Dropping it gives both back.
pub(crate) struct Admission {
    pub place: Place,
    count: Arc<AtomicUsize>,
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) fn accept(listener: TcpListener, shared: Arc<Shared>) -> io::Result<Door> {
    let config = DoorConfig {
        max_clients: shared.config.max_connections,
        access: shared.config.access.clone(),
        handshake_threads: shared.threads.len(),
        guard: |step| _ = contain(step),
    };
    Door::open(listener, config, move |stream, place| {
        let emptiest = shared.threads.iter().min_by_key(|thread| thread.connections());
        let thread = emptiest.expect("a port has a thread");
        thread.connections.fetch_add(1, Ordering::Relaxed);
        let admission = Admission { place, count: thread.connections.clone() };
        thread.outbox.send(Message::Accepted(stream, admission));
    })
}
