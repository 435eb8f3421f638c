//! What crosses between a client port and the node.

use std::ops::Range;

use braidstream_replication::prefetch::{prefetch_all, prefetch_slice};
use braidstream_replication::{Millis, PartitionId};
use smallvec::SmallVec;

use crate::messages::of_like_size;
use crate::time::Round;
use crate::{Chain, Refusal, Reservation};

/// Names a request until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    /// Which of the port's threads awaits the answer.
    pub thread: u8,
    /// A small number that names the connection on that thread. Time and memory are shared by it.
    pub connection: u32,
    /// Counts the connection's requests. Those for one partition take effect in this order.
    pub sequence: u32,
}

/// One connection.
pub(crate) type ClientId = (u8, u32);

impl Ticket {
    pub(crate) fn client(self) -> ClientId {
        (self.thread, self.connection)
    }

    /// Whether it was sent before another of its connection. Sequence numbers wrap.
    pub(crate) fn precedes(self, other: Self) -> bool {
        self.sequence.wrapping_sub(other.sequence).cast_signed() < 0
    }
}

/// What the node must know about a request. Its body is opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub ticket: Ticket,
    pub partition: PartitionId,
    pub may_write: bool,
    /// It only reads, and any copy that has caught up may answer it.
    pub allows_stale: bool,
    /// It touches nothing in the table, so any node may answer it, once most members have vouched
    /// for the time. `partition` only lends it a table, and the two flags above must be false. If
    /// that copy has failed, the shard changes `partition` to another of its own.
    pub is_keyless: bool,
    /// If an earlier request of its chain is refused, so is this one. A port whose clients await
    /// each reply needs none.
    pub chain: Option<Chain>,
    /// For the application. It comes back with the answer.
    pub tag: u32,
}

/// Requests for one shard. Those of a connection are in order, in a batch and from one to the next.
#[derive(Debug, Default)]
pub struct RequestBatch {
    /// When the oldest of them reached the port.
    pub arrived_at: Millis,
    /// Their tickets have been answered once already, so they say nothing new of their connections.
    pub repeats_tickets: bool,
    /// The first round of questions about the time that is asked after all of them were here.
    pub(crate) round: Round,
    entries: Vec<(Request, Range<usize>)>,
    bodies: Vec<u8>,
}

impl RequestBatch {
    /// An empty batch to follow this one.
    pub fn of_like_size(&self) -> Self {
        let (entries, bodies) = (of_like_size(&self.entries), of_like_size(&self.bodies));
        Self { entries, bodies, ..Self::default() }
    }

    #[inline]
    pub fn push(&mut self, request: Request, body: &[u8]) {
        let start = self.bodies.len();
        self.bodies.extend_from_slice(body);
        self.entries.push((request, start..self.bodies.len()));
    }

    /// A request with its body.
    #[inline]
    pub fn get(&self, index: usize) -> (Request, &[u8]) {
        let (request, body) = &self.entries[index];
        (*request, &self.bodies[body.clone()])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Request, &[u8])> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn keyless_requests(&mut self) -> impl Iterator<Item = &mut Request> {
        self.entries.iter_mut().map(|(request, _)| request).filter(|it| it.is_keyless)
    }

    /// For the thread that takes it over.
    pub(crate) fn prefetch(&self) {
        prefetch_slice(&self.entries);
        prefetch_slice(&self.bodies);
    }

    #[inline]
    pub(crate) fn prefetch_entry(&self, index: usize) {
        prefetch_all(&self.entries[index]);
    }

    pub(crate) fn body_bytes(&self) -> usize {
        self.bodies.len()
    }
}

/// What the application replied. It is moved from thread to thread, and not copied.
#[derive(Debug, Default)]
pub struct Reply {
    pub bytes: SmallVec<[u8; 24]>,
    /// A large reply has one. Keep it until the client has taken the reply.
    pub reservation: Option<Box<Reservation>>,
}

impl From<Vec<u8>> for Reply {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes: SmallVec::from_vec(bytes), reservation: None }
    }
}

/// Every request gets exactly one, in any order.
#[derive(Debug)]
pub struct Answer {
    pub request: Request,
    pub outcome: Result<Reply, Refusal>,
}

/// Answers on their way out, by port thread.
#[derive(Debug, Default)]
pub struct Replies(Vec<Vec<Answer>>);

impl Replies {
    #[inline]
    pub fn push(&mut self, request: Request, outcome: Result<Reply, Refusal>) {
        let thread = usize::from(request.ticket.thread);
        if thread >= self.0.len() {
            self.0.resize_with(thread + 1, Vec::new);
        }
        self.0[thread].push(Answer { request, outcome });
    }

    /// Takes the answers of each thread that has any.
    pub fn drain(&mut self) -> impl Iterator<Item = (usize, Vec<Answer>)> {
        let waiting = self.0.iter_mut().enumerate().filter(|(_, answers)| !answers.is_empty());
        waiting.map(|(thread, answers)| {
            let next = of_like_size(answers);
            (thread, std::mem::replace(answers, next))
        })
    }
}
