//! Moves bytes between the links' sockets and the replicator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use braidstream_replication::{LinkId, NodeId, Replicator, State};
use mio::event::Event;
use mio::{Interest, Registry, Token};
use tokio::sync::oneshot;

use crate::{Holdback, LastSend, Stream};

/// The most that one link hands over in a turn, which keeps turns short.
const READ_BYTES: usize = 256 << 10;
/// Frames are drawn from the replicator until this much is waiting to be written.
const WRITE_BYTES: usize = 256 << 10;
/// Buffers that a large value grew past this are given back.
const KEPT_BYTES: usize = 1 << 20;

/// A connection whose TLS handshake, if it has one, is done.
pub struct Connection {
    pub stream: Stream,
    pub dialed: Option<NodeId>,
    /// Dropped when the link ends.
    pub _on_close: oneshot::Sender<()>,
}

struct Socket {
    connection: Connection,
    /// The first `filled` bytes are the start of a frame.
    input: Vec<u8>,
    filled: usize,
    output: Vec<u8>,
    written: usize,
    is_readable: bool,
    is_writable: bool,
    is_closing: bool,
    last_send: LastSend,
}

/// A link's token is its id.
#[derive(Default)]
pub struct Sockets {
    sockets: BTreeMap<LinkId, Socket>,
    holdback: Holdback,
}

impl Sockets {
    pub fn add<S: State>(
        &mut self,
        mut connection: Connection,
        registry: &Registry,
        replicator: &mut Replicator<S>,
    ) {
        let link = replicator.handle_connected(connection.dialed);
        let interest = Interest::READABLE | Interest::WRITABLE;
        if registry.register(&mut connection.stream, Token(link.0 as usize), interest).is_err() {
            return replicator.handle_disconnected(link);
        }
        let mut socket = Socket {
            connection,
            input: Vec::new(),
            filled: 0,
            output: Vec::new(),
            written: 0,
            is_readable: true,
            is_writable: true,
            is_closing: false,
            last_send: LastSend::default(),
        };
        // The hello goes out before the peer's is read, so that a refused peer learns why.
        socket.transmit(link, replicator);
        self.sockets.insert(link, socket);
    }

    pub fn remove(&mut self, link: LinkId) {
        self.sockets.remove(&link);
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(socket) = self.sockets.get_mut(&LinkId(event.token().0 as u64)) {
            socket.is_closing |= event.is_read_closed() || event.is_error();
            socket.is_readable |= event.is_readable() || socket.is_closing;
            socket.is_writable |= event.is_writable();
        }
    }

    /// Whether the next turn has work that no event will announce.
    pub fn has_work<S: State>(&self, replicator: &Replicator<S>) -> bool {
        self.sockets.iter().any(|(&link, socket)| {
            (socket.is_readable && replicator.wants_bytes(link))
                || (socket.is_writable && !socket.output.is_empty())
        })
    }

    /// When the sends that are being held back may go.
    pub fn release(&self) -> Option<Instant> {
        self.holdback.release()
    }

    pub fn receive<S: State>(&mut self, replicator: &mut Replicator<S>) {
        for (&link, socket) in self.sockets.iter_mut().filter(|(_, socket)| socket.is_readable) {
            if !replicator.wants_bytes(link) {
                continue;
            }
            match socket.read() {
                Ok(()) => {
                    let taken = replicator.handle_bytes(link, &socket.input[..socket.filled]);
                    socket.consume(taken);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => socket.is_readable = false,
                Err(_) => replicator.handle_disconnected(link),
            }
        }
    }

    /// A link sends once in a `period`, unless it has more than one write can take.
    pub fn transmit<S: State>(&mut self, replicator: &mut Replicator<S>, period: Duration) {
        self.holdback.advance(Instant::now(), period);
        for (&link, socket) in self.sockets.iter_mut().filter(|(_, socket)| socket.is_writable) {
            let is_unfinished = !socket.output.is_empty() || socket.connection.stream.wants_write();
            if is_unfinished
                || (replicator.wants_transmit(link) && self.holdback.admit(&mut socket.last_send))
            {
                socket.transmit(link, replicator);
            }
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.sockets.values().map(|socket| socket.input.capacity() + socket.output.capacity()).sum()
    }
}

impl Socket {
    fn transmit<S: State>(&mut self, link: LinkId, replicator: &mut Replicator<S>) {
        match self.write(|output| replicator.poll_transmit(link, output)) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
            Err(_) => replicator.handle_disconnected(link),
        }
    }

    fn read(&mut self) -> io::Result<()> {
        let end = self.filled + READ_BYTES;
        if self.input.len() < end {
            self.input.resize(end, 0);
        }
        match self.connection.stream.read(&mut self.input[self.filled..end])? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            count => {
                self.filled += count;
                self.is_readable = count == READ_BYTES || self.is_closing;
                Ok(())
            }
        }
    }

    fn consume(&mut self, count: usize) {
        if count == 0 {
            return;
        }
        self.input.copy_within(count..self.filled, 0);
        self.filled -= count;
        if self.input.len() > KEPT_BYTES {
            self.input.truncate(self.filled);
            self.input.shrink_to_fit();
        }
    }

    /// Writes once. If the replicator had more than one write's worth, that is left in `output`.
    fn write(&mut self, mut put_frame: impl FnMut(&mut Vec<u8>) -> bool) -> io::Result<()> {
        let mut has_more = true;
        while has_more && self.output.len() < WRITE_BYTES {
            has_more = put_frame(&mut self.output);
        }
        if self.written < self.output.len() {
            self.written += self.connection.stream.write(&self.output[self.written..])?;
            if self.written < self.output.len() {
                return Err(ErrorKind::WouldBlock.into());
            }
            self.written = 0;
            self.output.clear();
            self.output.shrink_to(KEPT_BYTES);
            if has_more {
                put_frame(&mut self.output);
            }
        }
        self.connection.stream.flush()
    }
}
