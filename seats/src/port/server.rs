//! Starting, steering and stopping the port.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use braidstream_net::mailbox::mailbox;
use braidstream_net::{ClientAccess, Door, Login};
use mio::{Poll, Waker};

use crate::port::acceptor;
use crate::port::batch::{MAX_CONNECTIONS, MAX_THREADS};
use crate::port::exchange::Message;
use crate::port::shared::{Shared, ThreadShare};
use crate::port::worker::{WAKER, Worker};
use crate::port::{AdminReply, Counters, EngineEnd, Topology};

/// Called on a port thread with the JSON of each `BRAID` command, and who sent it. It must not block.
pub type AdminHandler = Box<dyn Fn(&[u8], &Login, AdminReply) + Send + Sync>;

#[derive(Clone)]
pub struct Config {
    /// From 1 to [`MAX_THREADS`].
    pub threads: usize,
    /// Clients past this many are refused with an error. Keep it below the limit on open files.
    pub max_connections: usize,
    /// With a password, a connection must send `AUTH` or `HELLO ... AUTH` first.
    pub access: ClientAccess,
    /// The time by which keys expire, in Unix milliseconds, or 0 while it is not known.
    pub clock: Arc<dyn Fn() -> u64 + Send + Sync>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            threads: 1,
            max_connections: 20_000,
            access: ClientAccess::default(),
            clock: Arc::new(|| 0),
        }
    }
}

/// The port's threads. Dropping it stops them, as [`Port::stop`] does.
pub struct Port {
    shared: Arc<Shared>,
    door: Option<Door>,
    threads: Vec<JoinHandle<()>>,
}

impl Port {
    /// Serves `listener`. `engine_waker` interrupts the data thread's poll when requests wait.
    pub fn start(
        listener: TcpListener,
        mut config: Config,
        engine_waker: Arc<Waker>,
        admin: AdminHandler,
    ) -> io::Result<(Self, EngineEnd)> {
        if !(1..=MAX_THREADS).contains(&config.threads) {
            let problem = format!("the client port needs from 1 to {MAX_THREADS} threads");
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        // The other half is for closed connections whose replies are still to come.
        config.max_connections = config.max_connections.min(MAX_CONNECTIONS / 2);
        let (mut loops, mut shares) = (Vec::new(), Vec::new());
        for _ in 0..config.threads {
            let poll = Poll::new()?;
            let (outbox, inbox) = mailbox(Arc::new(Waker::new(poll.registry(), WAKER)?));
            shares.push(ThreadShare::new(outbox));
            loops.push((poll, inbox));
        }
        let (engine, requests) = mailbox(engine_waker);
        let shared = Arc::new(Shared::new(config, admin, shares, engine));
        let mut port = Self { shared: shared.clone(), door: None, threads: Vec::new() };
        for (index, (poll, inbox)) in loops.into_iter().enumerate() {
            let worker = Worker::new(index, shared.clone(), poll, inbox);
            let thread = thread::Builder::new().name(format!("port-{index}"));
            port.threads.push(thread.spawn(move || worker.run())?);
        }
        port.door = Some(acceptor::accept(listener, shared.clone())?);
        Ok((port, EngineEnd { requests, shared }))
    }

    pub fn handle(&self) -> Handle {
        Handle(self.shared.clone())
    }

    /// Stops accepting and reading, sends the replies that are owed, and joins the threads. It
    /// waits at most 3 s, during which the engine must go on answering.
    pub fn stop(self) {
        drop(self);
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.door = None;
        self.shared.threads.iter().for_each(|thread| thread.outbox.send(Message::Stop));
        for thread in self.threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("a client port thread panicked");
            }
        }
    }
}

/// Steers the port from any thread.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

impl Handle {
    /// Replaces what clients are told. Call it before sending a `MOVED` that relies on the change.
    /// It is cheap: replies are encoded on first use, by a port thread.
    pub fn publish(&self, topology: Topology) {
        self.0.publish(topology);
    }

    pub fn counters(&self) -> Counters {
        self.0.counters()
    }
}
