//! A proxy on every route between two nodes, which can cut, delay and drop.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use braidstream_config::{Address, Route};
use braidstream_local::Cluster;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
/// Enough that small writes, 50 ms late, do not also have to queue.
const MAX_CHUNKS_IN_FLIGHT: usize = 1024;
/// What a lost packet costs TCP.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(200);
/// The share of losses that break their connection.
const RESET_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Plane {
    Link,
    Control,
}

/// One direction between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub from: u32,
    pub to: u32,
    pub plane: Plane,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Nothing arrives, not even a close. What was sent arrives once the cut heals, as with TCP.
    Cut,
    Delay(Duration),
    /// The chance for each chunk.
    Loss(f64),
}

type Troubles = Vec<(BTreeSet<Path>, Trouble)>;

pub struct Network {
    troubles: watch::Sender<Troubles>,
    paths: Vec<Path>,
    proxies: Runtime,
}

impl Network {
    pub(super) fn new() -> Result<Self> {
        let threads = (braidstream_config::cores() / 4).clamp(1, 6);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(threads).enable_all().build()?;
        Ok(Self { troubles: watch::Sender::default(), paths: Vec::new(), proxies: runtime })
    }

    /// Points every node's routes at the proxies.
    pub(super) fn interpose(&mut self, cluster: &mut Cluster) -> Result<()> {
        let Self { troubles, paths, proxies: runtime } = self;
        for from in cluster.ids() {
            let mut routes = Vec::new();
            for to in cluster.ids().into_iter().filter(|&to| to != from) {
                let mut proxy = |plane, target: &Address| {
                    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
                    let (port, path) = (listener.local_addr()?.port(), Path { from, to, plane });
                    runtime.spawn(accept(listener, target.to_string(), path, troubles.subscribe()));
                    paths.push(path);
                    anyhow::Ok(Some(Address::loopback(port)))
                };
                let peer = cluster.config(to).me();
                let link = proxy(Plane::Link, &peer.link)?;
                routes.push(Route {
                    node: to,
                    link,
                    control: proxy(Plane::Control, &peer.control)?,
                });
            }
            cluster.edit_config(from, |config| config.routes = routes)?;
        }
        Ok(())
    }

    pub(super) fn has_proxies(&self) -> bool {
        !self.paths.is_empty()
    }

    pub fn trouble(&self, trouble: Trouble, is_affected: impl Fn(&Path) -> bool) {
        let paths = self.paths.iter().copied().filter(is_affected).collect();
        self.troubles.send_modify(|troubles| troubles.push((paths, trouble)));
    }

    pub fn heal(&self) {
        self.troubles.send_modify(Vec::clear);
    }
}

impl Path {
    pub fn touches(&self, node: u32) -> bool {
        self.from == node || self.to == node
    }

    fn troubles(self, all: &Troubles) -> impl Iterator<Item = Trouble> {
        all.iter().filter(move |(paths, _)| paths.contains(&self)).map(|(_, trouble)| *trouble)
    }

    async fn wait_until_open(self, troubles: &mut watch::Receiver<Troubles>) {
        troubles.wait_for(|all| self.troubles(all).all(|it| it != Trouble::Cut)).await.ok();
    }
}

async fn accept(
    listener: TcpListener,
    target: String,
    path: Path,
    troubles: watch::Receiver<Troubles>,
) {
    while let Ok((dialer, _)) = listener.accept().await {
        tokio::spawn(relay(dialer, target.clone(), path, troubles.clone()));
    }
}

async fn relay(
    dialer: TcpStream,
    target: String,
    path: Path,
    mut troubles: watch::Receiver<Troubles>,
) -> io::Result<()> {
    let back = Path { from: path.to, to: path.from, ..path };
    path.wait_until_open(&mut troubles).await;
    back.wait_until_open(&mut troubles).await;
    let dialed = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    dialed.set_nodelay(true)?;
    let ((from_dialer, to_dialer), (from_dialed, to_dialed)) =
        (dialer.into_split(), dialed.into_split());
    tokio::select! {
        () = carry(from_dialer, to_dialed, path, troubles.clone()) => Ok(()),
        () = carry(from_dialed, to_dialer, back, troubles) => Ok(()),
    }
}

/// Returns once the sender's close has been carried over, or a loss has broken the connection.
async fn carry(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    path: Path,
    mut troubles: watch::Receiver<Troubles>,
) {
    let (sender, mut in_flight) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(count @ 1..) = source.read(&mut buffer).await {
            sender.send((Instant::now(), buffer[..count].to_vec())).await.ok();
        }
        drop(sender);
        std::future::pending().await
    };
    let write = async {
        while let Some((sent_at, chunk)) = in_flight.recv().await {
            let present: Vec<_> = path.troubles(&troubles.borrow()).collect();
            for trouble in present {
                match trouble {
                    Trouble::Cut => path.wait_until_open(&mut troubles).await,
                    Trouble::Delay(delay) => sleep_until(sent_at + delay).await,
                    Trouble::Loss(chance) if rand::random_bool(chance * RESET_SHARE) => return,
                    Trouble::Loss(chance) if rand::random_bool(chance) => {
                        sleep(RETRANSMISSION_TIME).await
                    }
                    Trouble::Loss(_) => {}
                }
            }
            // The other direction reports a dead receiver, once it is not cut.
            sink.write_all(&chunk).await.ok();
        }
        path.wait_until_open(&mut troubles).await;
    };
    tokio::select! { () = read => {}, () = write => {} }
}
