//! Starting, steering and stopping the port.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use mio::Waker;

use crate::{AdminReply, EngineEnd, Topology};

/// Called on a port thread with the JSON of each `BRAID` command. It must not block.
pub type AdminHandler = Box<dyn Fn(&[u8], AdminReply) + Send + Sync>;

#[derive(Clone)]
pub struct Config {
    /// From 1 to [`crate::MAX_THREADS`].
    pub threads: usize,
    /// Connections past this many are refused with an error.
    pub max_connections: usize,
    /// With a password, a connection must send `AUTH` or `HELLO ... AUTH` first.
    pub password: Option<String>,
    pub tls: Option<Arc<rustls::ServerConfig>>,
}

impl Default for Config {
    fn default() -> Self {
        Self { threads: 1, max_connections: 20_000, password: None, tls: None }
    }
}

/// Totals since the port started, except where noted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Open now.
    pub connections: u64,
    pub connections_accepted: u64,
    /// Refused at the connection limit.
    pub connections_refused: u64,
    /// Closed because they held too much memory, or did not read their replies.
    pub connections_evicted: u64,
    pub requests: u64,
    /// With the engine now.
    pub requests_in_flight: u64,
    pub protocol_errors: u64,
    pub auth_failures: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// The port's threads. Dropping it stops them, as [`Port::stop`] does.
pub struct Port {}

impl Port {
    /// Serves `listener`. `engine_waker` interrupts the data thread's poll when requests wait.
    pub fn start(
        _listener: TcpListener,
        _config: Config,
        _engine_waker: Arc<Waker>,
        _admin: AdminHandler,
    ) -> io::Result<(Self, EngineEnd)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn handle(&self) -> Handle {
        Handle {}
    }

    /// Stops accepting and reading, sends the replies that are owed, and joins the threads. It
    /// waits at most 3 s, during which the engine must go on answering.
    pub fn stop(self) {}
}

/// Steers the port from any thread.
#[derive(Clone)]
pub struct Handle {}

impl Handle {
    /// Replaces what clients are told. Call it before sending a `MOVED` that relies on the change.
    /// It is cheap: replies are encoded on first use, by a port thread.
    pub fn publish(&self, _topology: Topology) {}

    pub fn counters(&self) -> Counters {
        Counters::default()
    }
}
