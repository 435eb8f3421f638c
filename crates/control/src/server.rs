//! The control port.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use braidstream_net::Complaints;
use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::framing::{self, invalid};
use crate::handshake::Introduction;
use crate::host::{Caller, Callers, Connection};
use crate::node::Node;
use crate::reverts::is_behind;
use crate::route::Path;
use crate::wire::{HOLD, Reply, Request};
use crate::{broadcasts, founding, voter};

/// From processes that have shown themselves to be of this cluster.
const MAX_CONNECTIONS: usize = 4096;
const MAX_CALLS_IN_PROGRESS: usize = 1024;
const MAX_QUEUED_REQUESTS: usize = 16;
/// Longer than any call is held, so only an unused or dead connection reaches it.
const MAX_IDLE: Duration = Duration::from_secs(60);

/// Each connection belongs to the node of its time, and ends with it.
pub async fn serve(nodes: watch::Receiver<Arc<Node>>, mut callers: Callers) {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let complaints = Arc::new(Complaints::new("control"));
    while let Some(caller) = callers.next().await {
        let node = nodes.borrow().clone();
        let (served, slots, complaints) = (node.clone(), slots.clone(), complaints.clone());
        node.spawn(async move {
            let address = caller.address.clone();
            if let Err(cause) = serve_connection(&served, caller, &slots).await {
                complaints.note(&address, &cause);
            }
        });
    }
}

async fn serve_connection(
    node: &Node,
    Caller { opening, expiry, .. }: Caller,
    slots: &Semaphore,
) -> io::Result<()> {
    let introduce = async {
        let mut stream = opening.await?;
        let caller = node.admission.receive(&mut stream).await?;
        io::Result::Ok((stream, caller))
    };
    let (mut stream, caller) = tokio::select! {
        introduced = introduce => introduced?,
        late = expiry => return Err(late),
    };
    if caller.is_probe {
        return Ok(());
    }
    let _slot = slots.try_acquire().map_err(|_| invalid("there are too many".into()))?;
    node.admission.answer(&mut stream, &caller).await?;
    let (reader, writer) = tokio::io::split(stream);
    let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let Err(cause) = tokio::select! {
        ended = read_requests(node, &caller, reader, sender) => ended,
        ended = write_replies(node, caller.id(), writer, requests) => ended,
    };
    Err(cause)
}

async fn read_requests(
    node: &Node,
    caller: &Introduction,
    reader: ReadHalf<Connection>,
    requests: mpsc::Sender<(u64, io::Result<Request>)>,
) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    loop {
        let request = timeout(MAX_IDLE, framing::read_envelope(&mut reader)).await??;
        let is_stale = is_behind(request.told, node.process.mark_of(caller.id()));
        let mut request = node.admission.open(caller, request).await?;
        if is_stale {
            // It is late, or its sender was reverted. The reply has the mark, which tells it which.
            request.1 = Ok(Request::Ping);
        }
        if !node.admission.directory.note_call(caller.id(), request.0) {
            return Err(io::Error::other("its caller has gone on with a newer connection"));
        }
        *node.called_at.lock() = Instant::now();
        node.voter.set_deaf(false);
        requests.send(request).await.map_err(|_| io::ErrorKind::Interrupted)?;
    }
}

async fn write_replies(
    node: &Node,
    caller: NodeId,
    mut writer: WriteHalf<Connection>,
    mut requests: mpsc::Receiver<(u64, io::Result<Request>)>,
) -> io::Result<Infallible> {
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some((id, request)) = requests.recv(), if calls.len() < MAX_CALLS_IN_PROGRESS => {
                calls.push(async move {
                    let reply = match request {
                        Ok(request) => handle(node, caller, request).await,
                        Err(_) => Reply::NotUnderstood,
                    };
                    node.admission.seal(caller, id, reply)
                });
            }
            Some(reply) = calls.next() => {
                timeout(MAX_IDLE, framing::write(&mut writer, &reply?)).await??;
            }
            else => return Err(io::ErrorKind::Interrupted.into()),
        }
    }
}

async fn handle(node: &Node, caller: NodeId, request: Request) -> Reply {
    match request {
        Request::Recovery(runs) => voter::answer_recovery(node, caller, &runs).await,
        Request::Raft(request, runs) => voter::handle(node, request, &runs).await,
        Request::Announce(leader) => {
            if node.route.path().is_none_or(|path| path.leader < leader) {
                node.route.confirm(Path { leader, via: leader.node_id });
            }
            sleep(HOLD).await;
            Reply::Nothing
        }
        Request::Found(founding) => founding::answer(node, founding).await,
        Request::Open => founding::open(node).await,
        Request::SilentFounders => Reply::SilentFounders(founding::silent_founders(node).await),
        Request::Notes(batch) => broadcasts::answer(node, batch).await,
        Request::Upgrade => {
            node.identity.allow_upgrade();
            Reply::Nothing
        }
        Request::Ping => Reply::Nothing,
        Request::Feed(from) => node.feed.serve(from).await,
        Request::Leader { question, may_relay } => node.answer(question, may_relay).await,
    }
}
