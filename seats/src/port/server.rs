//! Starting, steering and stopping the port.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use braidstream_net::mailbox::mailbox;
use mio::{Interest, Poll, Waker};
use socket2::{SockRef, TcpKeepalive};

use crate::port::acceptor::Acceptor;
use crate::port::batch::{MAX_CONNECTIONS, MAX_THREADS};
use crate::port::exchange::Message;
use crate::port::limits::KEEPALIVE;
use crate::port::shared::{Shared, ThreadShare};
use crate::port::worker::{LISTENER, WAKER, Worker};
use crate::port::{AdminReply, Counters, EngineEnd, Topology};

/// Called on a port thread with the JSON of each `BRAID` command. It must not block.
pub type AdminHandler = Box<dyn Fn(&[u8], AdminReply) + Send + Sync>;

#[derive(Clone)]
pub struct Config {
    /// From 1 to [`MAX_THREADS`].
    pub threads: usize,
    /// Connections past this many are refused with an error. Keep it below the limit on open files.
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

/// The port's threads. Dropping it stops them, as [`Port::stop`] does.
pub struct Port {
    shared: Arc<Shared>,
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
        let mut acceptor = Some(listen(listener, &loops[0].0)?);
        let (engine, requests) = mailbox(engine_waker);
        let shared = Arc::new(Shared::new(config, admin, shares, engine));
        let mut port = Self { shared: shared.clone(), threads: Vec::new() };
        for (index, (poll, inbox)) in loops.into_iter().enumerate() {
            let worker = Worker::new(index, shared.clone(), poll, inbox, acceptor.take());
            let thread = thread::Builder::new().name(format!("port-{index}"));
            port.threads.push(thread.spawn(move || worker.run())?);
        }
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

fn listen(listener: TcpListener, poll: &Poll) -> io::Result<Acceptor> {
    listener.set_nonblocking(true)?;
    // Accepted sockets inherit it.
    SockRef::from(&listener).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    let mut listener = mio::net::TcpListener::from_std(listener);
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    Ok(Acceptor::new(listener))
}
