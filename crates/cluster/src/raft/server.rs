//! The control port.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use braidstream_net::{AsyncStream, HANDSHAKE_TIMEOUT, Transport};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::raft::framing::{self, Complaints};
use crate::raft::node::Node;
use crate::raft::route::Path;
use crate::raft::wire::{HOLD, Reply, Request};
use crate::raft::{founding, voter};

const MAX_CONNECTIONS: usize = 4096;
const MAX_CALLS_IN_PROGRESS: usize = 1024;
const MAX_QUEUED_REQUESTS: usize = 16;
/// Longer than any call is held, so only an unused or dead connection reaches it.
const MAX_IDLE: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub async fn serve(node: Arc<Node>, listener: TcpListener, transport: Transport) {
    let complaints = Arc::new(Complaints::default());
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let Ok((socket, address)) = listener.accept().await else {
            // Out of descriptors, most likely, which passes.
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (served, transport, complaints) = (node.clone(), transport.clone(), complaints.clone());
        node.spawn(async move {
            let Err(cause) = serve_connection(&served, socket, &transport).await;
            complaints.note(&address.to_string(), &cause);
            drop(slot);
        });
    }
}

async fn serve_connection(
    node: &Node,
    socket: TcpStream,
    transport: &Transport,
) -> io::Result<Infallible> {
    let mut stream = transport.accept(socket).await?;
    let caller = framing::greet(&mut stream, &node.config).await?;
    let address: String = timeout(HANDSHAKE_TIMEOUT, framing::read(&mut stream)).await??;
    node.peers.set_address(caller, &address);
    let (reader, writer) = tokio::io::split(stream);
    let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
    tokio::select! {
        ended = read_requests(reader, sender) => ended,
        ended = write_replies(node, writer, requests) => ended,
    }
}

async fn read_requests(
    reader: ReadHalf<AsyncStream>,
    requests: mpsc::Sender<(u64, Request)>,
) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    loop {
        let request = timeout(MAX_IDLE, framing::read(&mut reader)).await??;
        requests.send(request).await.map_err(|_| io::ErrorKind::Interrupted)?;
    }
}

async fn write_replies(
    node: &Node,
    mut writer: WriteHalf<AsyncStream>,
    mut requests: mpsc::Receiver<(u64, Request)>,
) -> io::Result<Infallible> {
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some((id, request)) = requests.recv(), if calls.len() < MAX_CALLS_IN_PROGRESS => {
                calls.push(async move { (id, handle(node, request).await) });
            }
            Some(reply) = calls.next() => {
                timeout(MAX_IDLE, framing::write(&mut writer, &reply)).await??;
            }
            else => return Err(io::ErrorKind::Interrupted.into()),
        }
    }
}

async fn handle(node: &Node, request: Request) -> Reply {
    match request {
        Request::Recovery(run) => voter::answer_recovery(node, run),
        Request::Raft(request) => voter::handle(node, request).await,
        Request::Announce(leader) => {
            if node.route.path().is_none_or(|path| path.leader < leader) {
                node.route.confirm(Path { leader, via: leader.node_id });
            }
            sleep(HOLD).await;
            Reply::Nothing
        }
        Request::Time => Reply::Time(node.time.read()),
        Request::Found { go_ahead } => founding::answer(node, go_ahead),
        Request::Feed(from) => node.feed.serve(from).await,
        Request::Leader { question, may_relay } => node.answer(question, may_relay).await,
    }
}
