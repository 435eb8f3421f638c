//! Accepts connections from nodes and monitors, and bounds those that have not yet said who they are.
//!
//! When the bound is reached one of them is closed, so idle connections neither use up the
//! descriptors nor keep a peer waiting.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::HANDSHAKE_TIMEOUT;

const MAX_HANDSHAKES: u64 = 64;
/// Under a low limit on open files, a port's handshakes get only one in this many.
const FILES_PER_HANDSHAKE: u64 = 32;
/// Lets a new connection show its first bytes, and still drains a full backlog within a second.
const GRACE: Duration = Duration::from_millis(10);
/// After an error such as running out of descriptors, which passes.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Acceptor {
    listener: TcpListener,
    slots: Arc<Semaphore>,
    /// Oldest first.
    pending: Vec<Pending>,
}

struct Pending {
    host: IpAddr,
    since: Instant,
    has_sent: Arc<AtomicBool>,
    /// Dropping it ends the handshake.
    keep: oneshot::Sender<()>,
}

/// A connection that has yet to say who it is.
pub struct Incoming {
    pub address: SocketAddr,
    socket: TcpStream,
    has_sent: Arc<AtomicBool>,
    evicted: oneshot::Receiver<()>,
    _slot: OwnedSemaphorePermit,
}

impl Acceptor {
    pub fn new(listener: TcpListener) -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let slots = (files / FILES_PER_HANDSHAKE).clamp(1, MAX_HANDSHAKES) as usize;
        Self { listener, slots: Arc::new(Semaphore::new(slots)), pending: Vec::new() }
    }

    pub async fn accept(&mut self) -> Incoming {
        let (socket, address) = loop {
            match self.listener.accept().await {
                Ok(accepted) => break accepted,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        let _slot = self.free_slot().await;
        let (has_sent, (keep, evicted)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        let (host, since) = (address.ip(), Instant::now());
        self.pending.push(Pending { host, since, has_sent: has_sent.clone(), keep });
        Incoming { address, socket, has_sent, evicted, _slot }
    }

    async fn free_slot(&mut self) -> OwnedSemaphorePermit {
        self.pending.retain(|pending| !pending.keep.is_closed());
        while self.slots.available_permits() == 0
            && let Some(victim) = self.least_deserving()
        {
            let grace_ends = self.pending[victim].since + GRACE;
            if Instant::now() >= grace_ends {
                self.pending.remove(victim);
                break;
            }
            sleep_until(grace_ends).await;
        }
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// The oldest of the largest group. A flood comes from few hosts, or sends nothing.
    fn least_deserving(&self) -> Option<usize> {
        let group = |it: &Pending| (it.host, it.has_sent.load(Ordering::Relaxed));
        let groups: Vec<_> = self.pending.iter().map(group).collect();
        let size_of = |group| groups.iter().filter(|&other| other == group).count();
        (0..groups.len()).min_by_key(|&index| Reverse(size_of(&groups[index])))
    }
}

impl Incoming {
    /// Runs `handshake` for at most [`HANDSHAKE_TIMEOUT`], or until a newer connection needs the
    /// room. Give each call a task of its own.
    pub async fn handshake<T>(
        self,
        handshake: impl AsyncFnOnce(TcpStream) -> io::Result<T>,
    ) -> io::Result<T> {
        let (socket, expiry) = self.split();
        tokio::select! {
            ended = async { handshake(socket.await?).await } => ended,
            late = expiry => Err(late),
        }
    }

    /// The socket, once it has sent something, and the end of its time for a handshake. It keeps its
    /// room until the latter is dropped.
    pub fn split(
        self,
    ) -> (impl Future<Output = io::Result<TcpStream>>, impl Future<Output = io::Error>) {
        let Self { socket, has_sent, evicted, _slot: slot, .. } = self;
        let socket = async move {
            socket.peek(&mut [0]).await?;
            has_sent.store(true, Ordering::Relaxed);
            Ok(socket)
        };
        let expiry = async move {
            let _slot = slot;
            let evicted = timeout(HANDSHAKE_TIMEOUT, evicted).await;
            evicted.map_or_else(io::Error::from, |_| ErrorKind::ConnectionAborted.into())
        };
        (socket, expiry)
    }
}
