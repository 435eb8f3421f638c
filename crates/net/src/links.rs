//! Moves bytes between the links' sockets and the replicator.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use braidstream_replication::{LinkId, NodeId, Replicator, State};
use mio::event::Event;
use mio::{Interest, Registry, Token};
use tokio::sync::oneshot;

use crate::Stream;
use crate::round_trip::least_round_trip;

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
}

/// A link's token is its id, so ids start above the tokens that the caller uses.
#[derive(Default)]
pub struct Sockets(BTreeMap<LinkId, Socket>);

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
        let socket = Socket {
            connection,
            input: Vec::new(),
            filled: 0,
            output: Vec::new(),
            written: 0,
            is_readable: true,
            is_writable: true,
            is_closing: false,
        };
        self.0.insert(link, socket);
        // The hello goes out before the peer's is read, so that a refused peer learns why.
        self.transmit(replicator);
    }

    pub fn remove(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(socket) = self.0.get_mut(&LinkId(event.token().0 as u64)) {
            socket.is_closing |= event.is_read_closed() || event.is_error();
            socket.is_readable |= event.is_readable() || socket.is_closing;
            socket.is_writable |= event.is_writable();
        }
    }

    /// Whether the next turn has work that no event will announce.
    pub fn has_work(&self) -> bool {
        let is_unfinished = |socket: &Socket| socket.is_writable && !socket.output.is_empty();
        self.0.values().any(|socket| socket.is_readable || is_unfinished(socket))
    }

    pub fn receive<S: State>(&mut self, replicator: &mut Replicator<S>) {
        for (&link, socket) in self.0.iter_mut().filter(|(_, socket)| socket.is_readable) {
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

    pub fn transmit<S: State>(&mut self, replicator: &mut Replicator<S>) {
        for (&link, socket) in self.0.iter_mut().filter(|(_, socket)| socket.is_writable) {
            match socket.write(|output| replicator.poll_transmit(link, output)) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => socket.is_writable = false,
                Err(_) => replicator.handle_disconnected(link),
            }
        }
    }

    /// The least round trip of each link, where the system tells.
    pub fn round_trips(&self) -> Vec<Duration> {
        self.0.values().filter_map(|it| least_round_trip(it.connection.stream.socket())).collect()
    }

    pub fn buffer_bytes(&self) -> usize {
        self.0.values().map(|socket| socket.input.capacity() + socket.output.capacity()).sum()
    }
}

impl Socket {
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
