//! A TCP proxy that can cut, delay, break and rewrite what passes through it.

use std::net::{Ipv4Addr, Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
/// Enough that small writes, 50 ms late, do not also have to queue.
const MAX_CHUNKS_IN_FLIGHT: usize = 1024;
/// What a slow line delivers at a time.
const PACKET_BYTES: usize = 1500;
/// What a lost packet costs TCP.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIME: Duration = Duration::from_secs(120);
/// What a lost SYN costs.
const CONNECT_RETRY_TIME: Duration = Duration::from_secs(1);
/// What TCP sends before it needs an acknowledgement.
const WINDOW_BYTES: usize = 14_600;
/// The share of losses that break their connection.
const RESET_SHARE: f64 = 0.05;

/// All the proxies of a process share a few threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads((cores / 4).clamp(1, 6)).enable_all().build().expect("threads start")
});

/// An end of a connection. Every pair here is in this order, by sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Dialer,
    Acceptor,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Nothing arrives, not even a close. What was sent arrives once the cut heals, as with TCP.
    Cut,
    /// Packets are lost, and so are the acknowledgements of those that come the other way. After it
    /// heals, each connection waits for its next retransmission, so new ones overtake it. What was
    /// sent arrives even if its sender has closed the connection.
    Drop,
    /// A cut that TCP does not outlast: when it heals, the connections are closed.
    Severed,
    Delay(Duration),
    /// The chance for each chunk.
    Loss(f64),
    /// Each connection carries this many bytes a second, and queues the rest.
    Rate(u32),
}

/// Turns the bytes that one side sent into those that the other gets.
pub(crate) type Filter = Box<dyn FnMut(Vec<u8>) -> Vec<u8> + Send>;

/// Sending on it ends a connection. With `true`, only the dialer is told.
pub(crate) type Hangup = oneshot::Sender<bool>;

type Troubles = watch::Receiver<[Vec<Trouble>; 2]>;

/// Listens on a free loopback port. Dropping it ends its connections.
pub struct Proxy {
    address: SocketAddr,
    troubles: watch::Sender<[Vec<Trouble>; 2]>,
    task: AbortHandle,
}

impl Proxy {
    pub fn start(target: String) -> io::Result<Self> {
        Self::filtering(target, |_| [Box::new(|bytes| bytes), Box::new(|bytes| bytes)])
    }

    /// `open` makes the filters of each connection, which are dropped when it ends.
    pub(crate) fn filtering(
        target: String,
        open: impl Fn(Hangup) -> [Filter; 2] + Send + 'static,
    ) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, _context) = (listener.local_addr()?, RUNTIME.enter());
        let (listener, (troubles, watched)) =
            (TcpListener::from_std(listener)?, watch::channel(Default::default()));
        let accepting = RUNTIME.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((dialer, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                let (hangup, hung_up) = oneshot::channel();
                let (target, filters) = (target.clone(), open(hangup));
                connections.spawn(relay(dialer, target, filters, hung_up, watched.clone()));
            }
        });
        Ok(Self { address, troubles, task: accepting.abort_handle() })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Applies to what `sender` sends, on every connection, until [`Self::heal`].
    pub fn trouble(&self, sender: Side, trouble: Trouble) {
        self.troubles.send_modify(|troubles| troubles[sender as usize].push(trouble));
    }

    pub fn heal(&self) {
        self.troubles.send_replace(Default::default());
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn is_cut(troubles: &[Trouble]) -> bool {
    troubles.contains(&Trouble::Cut) || troubles.contains(&Trouble::Drop)
}

/// Returns at the first attempt that nothing drops. TCP doubles its wait after each.
async fn retransmit(troubles: &Troubles, mut wait: Duration) {
    while troubles.borrow().iter().any(|side| side.contains(&Trouble::Drop)) {
        sleep(wait).await;
        wait = MAX_RETRANSMISSION_TIME.min(2 * wait);
    }
}

fn is_severed(troubles: &[Vec<Trouble>; 2]) -> bool {
    troubles.iter().any(|side| side.contains(&Trouble::Severed))
}

async fn relay(
    mut dialer: TcpStream,
    target: String,
    filters: [Filter; 2],
    hung_up: oneshot::Receiver<bool>,
    troubles: Troubles,
) {
    let (mut severance, mut acceptor) = (troubles.clone(), None);
    let forwarding = async {
        retransmit(&troubles, CONNECT_RETRY_TIME).await;
        troubles.clone().wait_for(|all| !all.iter().any(|side| is_cut(side))).await.ok();
        let acceptor = acceptor.insert(TcpStream::connect(target).await?);
        forward(&mut dialer, acceptor, filters, hung_up, &troubles).await
    };
    tokio::select! {
        biased;
        _ = severance.wait_for(is_severed) => {}
        _ = forwarding => return,
    }
    severance.wait_for(|all| !is_severed(all)).await.ok();
}

async fn forward(
    dialer: &mut TcpStream,
    acceptor: &mut TcpStream,
    [outward, inward]: [Filter; 2],
    hung_up: oneshot::Receiver<bool>,
    troubles: &Troubles,
) -> io::Result<()> {
    dialer.set_nodelay(true)?;
    acceptor.set_nodelay(true)?;
    let same_dialer = std::net::TcpStream::from(dialer.as_fd().try_clone_to_owned()?);
    let ((from_dialer, to_dialer), (from_acceptor, to_acceptor)) =
        (dialer.split(), acceptor.split());
    let inward = carry(from_acceptor, to_dialer, Side::Acceptor, inward, troubles.clone());
    let mut inward = std::pin::pin!(inward);
    tokio::select! {
        () = carry(from_dialer, to_acceptor, Side::Dialer, outward, troubles.clone()) => {}
        () = &mut inward => {}
        Ok(keeps_acceptor) = hung_up => if keeps_acceptor {
            same_dialer.shutdown(Shutdown::Both)?;
            inward.await;
        },
    }
    Ok(())
}

/// Returns once the sender's close has been carried over, or a loss has broken the connection.
async fn carry(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    sender: Side,
    mut filter: Filter,
    mut troubles: Troubles,
) {
    let (chunks, mut in_flight) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let is_open = |all: &[Vec<Trouble>; 2]| !is_cut(&all[sender as usize]);
    let read = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(count @ 1..) = source.read(&mut buffer).await {
            chunks.send((Instant::now(), buffer[..count].to_vec())).await.ok();
        }
        drop(chunks);
        std::future::pending().await
    };
    let write = async {
        let (mut unacknowledged, mut line_free_at) = (0, Instant::now());
        while let Some((sent_at, chunk)) = in_flight.recv().await {
            let is_deaf = troubles.borrow()[1 - sender as usize].contains(&Trouble::Drop);
            if is_deaf && unacknowledged >= WINDOW_BYTES {
                retransmit(&troubles, RETRANSMISSION_TIME).await;
            }
            unacknowledged = if is_deaf { unacknowledged + chunk.len() } else { 0 };
            let present = troubles.borrow()[sender as usize].clone();
            let mut rate = None;
            for trouble in present {
                match trouble {
                    Trouble::Cut => drop(troubles.wait_for(is_open).await),
                    Trouble::Drop => retransmit(&troubles, RETRANSMISSION_TIME).await,
                    Trouble::Delay(delay) => sleep_until(sent_at + delay).await,
                    Trouble::Loss(chance) if rand::random_bool(chance * RESET_SHARE) => return,
                    Trouble::Loss(chance) if rand::random_bool(chance) => {
                        sleep(RETRANSMISSION_TIME).await
                    }
                    Trouble::Rate(bytes_per_second) => rate = Some(bytes_per_second),
                    Trouble::Loss(_) | Trouble::Severed => {}
                }
            }
            for packet in filter(chunk).chunks(rate.map_or(usize::MAX, |_| PACKET_BYTES)) {
                if let Some(rate) = rate {
                    let time = Duration::from_secs(packet.len() as u64) / rate;
                    line_free_at = line_free_at.max(sent_at) + time;
                    sleep_until(line_free_at).await;
                }
                // The other direction reports a dead receiver, once it is not cut.
                sink.write_all(packet).await.ok();
            }
        }
        troubles.wait_for(is_open).await.ok();
    };
    tokio::select! { () = read => {}, () = write => {} }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread::sleep;

    use super::*;

    #[test]
    fn after_dropped_packets_a_new_connection_overtakes_an_abandoned_one() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = Proxy::start(server.local_addr().unwrap().to_string()).unwrap();
        let dial = || (TcpStream::connect(proxy.address()).unwrap(), server.accept().unwrap().0);
        let (mut old, mut old_end) = dial();
        proxy.trouble(Side::Dialer, Trouble::Drop);
        old.write_all(b"1").unwrap();
        drop(old);
        // The fourth retransmission is after 3 s, and the fifth after 6.2 s.
        sleep(Duration::from_secs(4));
        proxy.heal();

        let (mut new, mut new_end) = dial();
        new.write_all(b"2").unwrap();
        new_end.read_exact(&mut [0]).unwrap();
        old_end.set_nonblocking(true).unwrap();
        assert!(old_end.read(&mut [0]).is_err());
        old_end.set_nonblocking(false).unwrap();
        assert_eq!(std::io::read_to_string(old_end).unwrap(), "1");
    }
}
