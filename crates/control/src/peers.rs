//! Calls to other nodes: one connection to each, dialed when needed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use braidstream_net::Complaints;
use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::io::{BufReader, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::admission::Admission;
use crate::framing::{self, invalid};
use crate::guard::RunId;
use crate::handshake::Introduction;
use crate::host::Connection;
use crate::wire::{Envelope, Reply, Request};

const MAX_QUEUED_CALLS: usize = 256;
const MAX_UNANSWERED_CALLS: usize = 1024;
/// After a cut, a new connection recovers sooner than TCP's backoff on the old one.
const MAX_SILENCE: Duration = Duration::from_millis(1500);
/// Before dialing again where one side refused the other, which costs both some work.
const REFUSAL_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// Most likely the process is dead.
    #[error("the connection was closed or refused")]
    Gone,
    #[error("there was no answer")]
    NoAnswer,
}

type Answer = oneshot::Sender<Result<Reply, CallError>>;
type Call = (Request, Answer);

pub struct Peers {
    dialer: Arc<Dialer>,
    queues: Mutex<BTreeMap<NodeId, mpsc::Sender<Call>>>,
    stopped: CancellationToken,
}

struct Dialer {
    admission: Arc<Admission>,
    calls: Arc<AtomicU64>,
    complaints: Complaints,
}

#[derive(Default)]
struct Unanswered {
    calls: BTreeMap<u64, Answer>,
    /// When a reply was first owed, if nothing has arrived since.
    silent_since: Option<Instant>,
}

impl Peers {
    pub fn new(
        admission: Arc<Admission>,
        calls: Arc<AtomicU64>,
        stopped: CancellationToken,
    ) -> Self {
        let dialer = Dialer { admission, calls, complaints: Complaints::new("control") };
        Self { dialer: Arc::new(dialer), queues: Mutex::default(), stopped }
    }

    /// Every node whose address is known.
    pub fn known(&self) -> Vec<NodeId> {
        self.dialer.admission.directory.known()
    }

    /// Runs a task for as long as these connections last.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.dialer.admission.host.spawn_until(&self.stopped, task);
    }

    /// Whether `run` is the process that speaks for `node` here. Calls it, if they have not met.
    pub async fn confirm(&self, node: NodeId, run: RunId) -> bool {
        let is_admitted = || self.dialer.admission.directory.admitted(node) == Some(run);
        if !is_admitted() {
            self.call(node, Request::Ping, MAX_SILENCE).await.ok();
        }
        is_admitted()
    }

    pub async fn call(
        &self,
        node: NodeId,
        request: Request,
        patience: Duration,
    ) -> Result<Reply, CallError> {
        let (answer, answered) = oneshot::channel();
        self.queue(node).try_send((request, answer)).map_err(|_| CallError::NoAnswer)?;
        timeout(patience, answered).await.ok().and_then(Result::ok).ok_or(CallError::NoAnswer)?
    }

    fn queue(&self, node: NodeId) -> mpsc::Sender<Call> {
        let start = || {
            let (queue, calls) = mpsc::channel(MAX_QUEUED_CALLS);
            self.spawn(self.dialer.clone().serve(node, calls));
            queue
        };
        self.queues.lock().entry(node).or_insert_with(start).clone()
    }
}

impl Dialer {
    async fn serve(self: Arc<Self>, node: NodeId, mut calls: mpsc::Receiver<Call>) {
        while let Some(first) = calls.recv().await {
            let unanswered = Mutex::default();
            let (cause, undialed) = match self.admission.dial(node).await {
                Ok((stream, peer)) => {
                    let (reader, writer) = tokio::io::split(stream);
                    let Err(cause) = tokio::select! {
                        ended = self.send_calls(node, writer, first, &mut calls, &unanswered) => ended,
                        ended = self.receive_replies(reader, &peer, &unanswered) => ended,
                    };
                    (cause, None)
                }
                Err(cause) => (cause, Some(first)),
            };
            self.complaints.note(&format!("node {node}"), &cause);
            let error = classify(&cause);
            let queued = std::iter::from_fn(|| calls.try_recv().ok());
            let unsent = undialed.into_iter().chain(queued).map(|(_, answer)| answer);
            for answer in unanswered.into_inner().calls.into_values().chain(unsent) {
                answer.send(Err(error)).ok();
            }
            if cause.kind() == ErrorKind::InvalidData {
                sleep(REFUSAL_DELAY).await;
            }
        }
    }

    async fn send_calls(
        &self,
        node: NodeId,
        mut writer: WriteHalf<Connection>,
        mut call: Call,
        calls: &mut mpsc::Receiver<Call>,
        unanswered: &Mutex<Unanswered>,
    ) -> io::Result<Infallible> {
        loop {
            let (request, answer) = call;
            if !answer.is_closed() {
                let id = self.calls.fetch_add(1, Ordering::Relaxed);
                unanswered.lock().add(id, answer, request.is_answered_promptly())?;
                let is_raft = matches!(request, Request::Raft(..));
                let told = self.admission.process.own_mark().filter(|_| is_raft);
                let request = Envelope { told, ..self.admission.seal(node, id, request)? };
                timeout(MAX_SILENCE, framing::write(&mut writer, &request)).await??;
            }
            call = calls.recv().await.ok_or(ErrorKind::Interrupted)?;
        }
    }

    async fn receive_replies(
        &self,
        reader: ReadHalf<Connection>,
        peer: &Introduction,
        unanswered: &Mutex<Unanswered>,
    ) -> io::Result<Infallible> {
        let mut reader = BufReader::new(reader);
        loop {
            let envelope = framing::read_envelope(&mut reader).await?;
            let (id, reply) = self.admission.open(peer, envelope).await?;
            let reply = reply.and_then(|reply| match reply {
                Reply::NotUnderstood => {
                    Err(invalid("its version lacks a request of this one".into()))
                }
                reply => Ok(reply),
            });
            let reply = reply.map_err(|cause| {
                self.complaints.note(&format!("node {}", peer.id()), &cause);
                CallError::NoAnswer
            });
            let mut unanswered = unanswered.lock();
            unanswered.silent_since = None;
            if let Some(answer) = unanswered.calls.remove(&id) {
                answer.send(reply).ok();
            }
        }
    }
}

impl Unanswered {
    fn add(&mut self, id: u64, answer: Answer, is_owed_promptly: bool) -> io::Result<()> {
        self.calls.insert(id, answer);
        if is_owed_promptly {
            self.silent_since.get_or_insert_with(Instant::now);
        }
        let is_silent = self.silent_since.is_some_and(|since| since.elapsed() > MAX_SILENCE);
        if is_silent || self.calls.len() > MAX_UNANSWERED_CALLS {
            return Err(ErrorKind::TimedOut.into());
        }
        Ok(())
    }
}

fn classify(cause: &io::Error) -> CallError {
    use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
    match cause.kind() {
        ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof => CallError::Gone,
        _ => CallError::NoAnswer,
    }
}
