//! What crosses between the port and the engine. Plain data, so that a simulator can build it too.

use std::ops::Range;
use std::time::Instant;

use crate::resp::Protocol;

/// Names one request until it is answered. The top byte is the port thread that awaits the reply,
/// and the top four bytes name the connection.
pub type Ticket = u64;

const THREAD_SHIFT: u32 = 56;
const CONNECTION_SHIFT: u32 = 32;
/// A recycled batch gives up a buffer that a large value grew past this.
const KEPT_BYTES: usize = 1 << 20;

/// The most port threads that tickets can tell apart.
pub const MAX_THREADS: usize = 1 << (Ticket::BITS - THREAD_SHIFT);
/// The most connections that tickets can tell apart.
pub const MAX_CONNECTIONS: usize = 1 << (THREAD_SHIFT - CONNECTION_SHIFT);

pub(crate) fn ticket(thread: usize, connection: usize, sequence: u32) -> Ticket {
    (thread as u64) << THREAD_SHIFT | (connection as u64) << CONNECTION_SHIFT | u64::from(sequence)
}

pub(crate) fn thread_of(ticket: Ticket) -> usize {
    (ticket >> THREAD_SHIFT) as usize
}

pub(crate) fn connection_of(ticket: Ticket) -> usize {
    (ticket >> CONNECTION_SHIFT) as usize % MAX_CONNECTIONS
}

pub(crate) fn sequence_of(ticket: Ticket) -> u32 {
    ticket as u32
}

/// What the engine must know about a program before it runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub ticket: Ticket,
    pub slot: u16,
    pub protocol: Protocol,
    /// The connection sent `READONLY STALE` and the program only reads, so a replica may answer.
    pub stale_read: bool,
    pub may_write: bool,
}

/// Byte strings, each with a header, in one buffer.
#[derive(Debug)]
struct Packed<H> {
    bytes: Vec<u8>,
    entries: Vec<(H, Range<usize>)>,
}

impl<H> Default for Packed<H> {
    fn default() -> Self {
        Self { bytes: Vec::new(), entries: Vec::new() }
    }
}

impl<H: Copy> Packed<H> {
    fn push_with(&mut self, header: H, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.entries.push((header, start..self.bytes.len()));
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = (H, &[u8])> {
        self.entries.iter().map(|(header, range)| (*header, &self.bytes[range.clone()]))
    }

    fn clear(&mut self) {
        self.entries.clear();
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }
}

/// Programs for the engine. Those of one connection are in the order that the client sent them,
/// within a batch and from one batch to the next.
#[derive(Debug, Default)]
pub struct RequestBatch {
    /// When the oldest of them reached the port. `None` in a batch built by hand.
    pub read_at: Option<Instant>,
    programs: Packed<Request>,
}

impl RequestBatch {
    pub fn push(&mut self, request: Request, program: &[u8]) {
        self.programs.push_with(request, |bytes| bytes.extend_from_slice(program));
    }

    /// Each request with its program.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Request, &[u8])> {
        self.programs.iter()
    }

    pub fn len(&self) -> usize {
        self.programs.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.programs.entries.is_empty()
    }

    pub fn clear(&mut self) {
        self.read_at = None;
        self.programs.clear();
    }
}

/// Encoded replies for one port thread, in any order.
#[derive(Debug, Default)]
pub struct ReplyBatch(Packed<Ticket>);

impl ReplyBatch {
    pub fn push(&mut self, ticket: Ticket, reply: &[u8]) {
        self.0.push_with(ticket, |bytes| bytes.extend_from_slice(reply));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Ticket, &[u8])> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.entries.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// Where the engine puts its replies: exactly one for each request, in any order.
#[derive(Debug, Default)]
pub struct Replies {
    pub(crate) by_thread: Vec<ReplyBatch>,
}

impl Replies {
    pub fn push(&mut self, ticket: Ticket, reply: &[u8]) {
        self.batch_for(ticket).push(ticket, reply);
    }

    /// Takes as the reply whatever `write` appends to the buffer.
    pub fn push_with(&mut self, ticket: Ticket, write: impl FnOnce(&mut Vec<u8>)) {
        self.batch_for(ticket).0.push_with(ticket, write);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Ticket, &[u8])> {
        self.by_thread.iter().flat_map(ReplyBatch::iter)
    }

    pub fn clear(&mut self) {
        self.by_thread.iter_mut().for_each(ReplyBatch::clear);
    }

    fn batch_for(&mut self, ticket: Ticket) -> &mut ReplyBatch {
        let thread = thread_of(ticket);
        if thread >= self.by_thread.len() {
            self.by_thread.resize_with(thread + 1, ReplyBatch::default);
        }
        &mut self.by_thread[thread]
    }
}
