//! Carries one lane for each shard over a link's one connection, without looking into any.
//!
//! On the wire, a chunk is a lane's number in one byte, a length in four, and that many of the
//! lane's bytes. Both ends must have the same number of lanes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use braidstream_replication::{LinkId, NodeId, Replicator, State};
use mio::event::Event;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;

use crate::links::Connection;

pub const CHUNK_HEADER_BYTES: usize = 5;
/// The most that is read from one socket in a turn.
const READ_BYTES: usize = 256 << 10;
/// A shard draws frames from its replicator until this much waits in its lane.
const LANE_BYTES: usize = 512 << 10;

/// What the link thread and the shards share of one connection.
pub struct Wire {
    dialed: Option<NodeId>,
    lanes: Vec<Lane>,
    /// The end of any lane ends them all.
    is_closed: AtomicBool,
}

/// Each has its own cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Lane {
    input: Mutex<Vec<u8>>,
    output: Mutex<Vec<u8>>,
}

/// Moves all of `from` to the end of `to`, without copying if it can.
fn pass(from: &mut Vec<u8>, to: &mut Vec<u8>) {
    if to.is_empty() { std::mem::swap(from, to) } else { to.append(from) }
}

/// One shard's ends of its lanes.
pub struct LaneEnds {
    lane: usize,
    /// Each with the bytes that the replicator has yet to take.
    links: BTreeMap<LinkId, (Arc<Wire>, Vec<u8>)>,
    frames: Vec<u8>,
    is_blocked: bool,
}

impl LaneEnds {
    pub fn new(lane: usize) -> Self {
        Self { lane, links: BTreeMap::new(), frames: Vec::new(), is_blocked: false }
    }

    pub fn add<S: State>(&mut self, wire: Arc<Wire>, replicator: &mut Replicator<S>) {
        self.links.insert(replicator.handle_connected(wire.dialed), (wire, Vec::new()));
    }

    /// The link thread must then be told to look.
    pub fn remove(&mut self, link: LinkId) {
        if let Some((wire, _)) = self.links.remove(&link) {
            wire.is_closed.store(true, SeqCst);
        }
    }

    pub fn receive<S: State>(&mut self, replicator: &mut Replicator<S>) {
        for (&link, (wire, input)) in &mut self.links {
            if wire.is_closed.load(SeqCst) {
                replicator.handle_disconnected(link);
            } else if replicator.wants_bytes(link) {
                let known = input.len();
                pass(&mut wire.lanes[self.lane].input.lock(), input);
                if input.len() > known {
                    let taken = replicator.handle_bytes(link, input);
                    input.drain(..taken);
                }
            }
        }
    }

    /// Returns whether the link thread has something new to send.
    pub fn transmit<S: State>(&mut self, replicator: &mut Replicator<S>) -> bool {
        let mut has_sent = false;
        self.is_blocked = false;
        for (&link, (wire, _)) in &self.links {
            if !replicator.wants_transmit(link) {
                continue;
            }
            let output = &wire.lanes[self.lane].output;
            let room = LANE_BYTES.saturating_sub(output.lock().len());
            while self.frames.len() < room && replicator.poll_transmit(link, &mut self.frames) {}
            self.is_blocked |= self.frames.len() >= room;
            if !self.frames.is_empty() {
                pass(&mut self.frames, &mut output.lock());
                has_sent = true;
            }
        }
        has_sent
    }

    /// Whether a full lane has kept frames back. Nothing announces that it has room again.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }
}

struct Socket {
    connection: Connection,
    wire: Arc<Wire>,
    /// As much of the next chunk's header as has come.
    header: Vec<u8>,
    /// The lane of the chunk that is arriving, and how much of it is still to come.
    chunk: (usize, usize),
    output: Vec<u8>,
    written: usize,
    is_readable: bool,
    is_writable: bool,
    is_closing: bool,
}

/// The link thread's side.
pub struct Carrier {
    sockets: BTreeMap<usize, Socket>,
    last_token: usize,
    input: Vec<u8>,
    has_news: Vec<bool>,
}

impl Carrier {
    pub fn new(lanes: usize) -> Self {
        assert!(lanes <= 256, "a lane's number is one byte");
        let (input, has_news) = (vec![0; READ_BYTES], vec![false; lanes]);
        Self { sockets: BTreeMap::new(), last_token: 0, input, has_news }
    }

    /// Every shard must be given the wires in the same order, so that all keep the same link.
    pub fn add(&mut self, mut connection: Connection, registry: &Registry) -> Option<Arc<Wire>> {
        self.last_token += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        registry.register(&mut connection.stream, Token(self.last_token), interest).ok()?;
        let lanes = self.has_news.iter().map(|_| Lane::default()).collect();
        let wire = Arc::new(Wire { dialed: connection.dialed, lanes, is_closed: false.into() });
        let socket = Socket {
            connection,
            wire: Arc::clone(&wire),
            header: Vec::new(),
            chunk: (0, 0),
            output: Vec::new(),
            written: 0,
            is_readable: true,
            is_writable: true,
            is_closing: false,
        };
        self.sockets.insert(self.last_token, socket);
        Some(wire)
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(socket) = self.sockets.get_mut(&event.token().0) {
            socket.is_closing |= event.is_read_closed() || event.is_error();
            socket.is_readable |= event.is_readable() || socket.is_closing;
            socket.is_writable |= event.is_writable();
        }
    }

    /// Whether the next turn has work that no event will announce.
    pub fn has_work(&self) -> bool {
        self.sockets.values().any(|socket| socket.is_readable)
    }

    pub fn receive(&mut self) {
        for socket in self.sockets.values_mut().filter(|socket| socket.is_readable) {
            match socket.read(&mut self.input, &mut self.has_news) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => socket.is_readable = false,
                Err(_) => socket.wire.is_closed.store(true, SeqCst),
            }
        }
    }

    /// Finishes earlier writes. If `is_due`, each socket also sends what all its lanes have, in one
    /// write. Returns whether any did.
    pub fn transmit(&mut self, is_due: bool) -> bool {
        let mut has_sent = false;
        for socket in self.sockets.values_mut().filter(|socket| socket.is_writable) {
            let was_unfinished = !socket.output.is_empty();
            if is_due && !was_unfinished {
                socket.gather();
            }
            has_sent |= !socket.output.is_empty();
            let mut written = socket.write();
            if was_unfinished && written.is_ok() {
                socket.gather();
                written = socket.write();
            }
            match written {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => socket.is_writable = false,
                Err(_) => socket.wire.is_closed.store(true, SeqCst),
            }
        }
        has_sent
    }

    /// Ends a turn. Names the lanes that have bytes to take, or a link that has ended.
    pub fn take_news(&mut self) -> impl Iterator<Item = usize> {
        let before = self.sockets.len();
        self.sockets.retain(|_, socket| !socket.wire.is_closed.load(SeqCst));
        if self.sockets.len() < before {
            self.has_news.fill(true);
        }
        let lanes = self.has_news.iter_mut().enumerate();
        lanes.filter_map(|(lane, has_news)| std::mem::take(has_news).then_some(lane))
    }
}

impl Socket {
    fn read(&mut self, buffer: &mut [u8], has_news: &mut [bool]) -> io::Result<()> {
        let count = self.connection.stream.read(buffer)?;
        if count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.is_readable = count == buffer.len() || self.is_closing;
        let mut rest = &buffer[..count];
        while !rest.is_empty() {
            let (lane, left) = self.chunk;
            let wanted = if left > 0 { left } else { CHUNK_HEADER_BYTES - self.header.len() };
            let bytes;
            (bytes, rest) = rest.split_at(wanted.min(rest.len()));
            if left > 0 {
                let target = self.wire.lanes.get(lane).ok_or(ErrorKind::InvalidData)?;
                target.input.lock().extend_from_slice(bytes);
                (self.chunk.1, has_news[lane]) = (left - bytes.len(), true);
                continue;
            }
            self.header.extend_from_slice(bytes);
            if let [lane, a, b, c, d] = self.header[..] {
                self.chunk = (lane.into(), u32::from_le_bytes([a, b, c, d]) as usize);
                self.header.clear();
            }
        }
        Ok(())
    }

    fn gather(&mut self) {
        for (number, lane) in self.wire.lanes.iter().enumerate() {
            let mut bytes = lane.output.lock();
            if !bytes.is_empty() {
                self.output.push(number as u8);
                self.output.extend((bytes.len() as u32).to_le_bytes());
                self.output.append(&mut bytes);
            }
        }
    }

    fn write(&mut self) -> io::Result<()> {
        if self.written < self.output.len() {
            self.written += self.connection.stream.write(&self.output[self.written..])?;
            if self.written < self.output.len() {
                return Err(ErrorKind::WouldBlock.into());
            }
        }
        self.connection.stream.flush()?;
        self.written = 0;
        self.output.clear();
        Ok(())
    }
}
