//! One connection's socket and buffers. It reads a request, awaits the reply, writes it, and repeats.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use braidstream_net::audit::Actor;
use braidstream_net::{Login, Place, Stream};
use braidstream_node::Reply;

const READ_BYTES: usize = 64 << 10;
/// How long a request may take to arrive, or a reply to be taken.
const TRANSFER_LIMIT: Duration = Duration::from_secs(10);
/// While clients are being refused, those that have been idle this long are closed.
const IDLE_WHEN_FULL: Duration = Duration::from_secs(30);

pub struct Connection {
    stream: Stream,
    pub place: Place,
    pub login: Option<Login>,
    pub input: Vec<u8>,
    pub state: State,
    /// Its input cannot be understood. After the error it is discarded, since closing with input
    /// unread would reset the connection, and could cost the client that error.
    pub is_broken: bool,
    /// When the state began, or the first bytes of a request came.
    pub since: Instant,
}

pub enum State {
    Reading,
    /// The node has its request, of this many bytes. The connection stays until the answer comes.
    Awaiting(usize),
    Writing {
        reply: Reply,
        sent: usize,
    },
}

impl Connection {
    pub fn new(stream: Stream, place: Place, login: Option<Login>) -> Self {
        let (input, state, since) = (Vec::new(), State::Reading, Instant::now());
        Self { stream, place, login, input, state, is_broken: false, since }
    }

    /// `None` once the client has left.
    /// `None` if it has closed.
    pub fn actor(&self) -> Option<Actor> {
        let actor = Actor::new(Actor::DEFAULT_USER, self.stream.socket().peer_addr().ok()?);
        Some(Actor { certificate: self.stream.peer_name(), ..actor })
    }

    pub fn await_answer(&mut self, request_bytes: usize) {
        (self.state, self.since) = (State::Awaiting(request_bytes), Instant::now());
    }

    pub fn respond(&mut self, reply: Reply) {
        (self.state, self.since) = (State::Writing { reply, sent: 0 }, Instant::now());
    }

    /// Reads or writes once. `WouldBlock` means that an event or an answer must come first, and any
    /// other error that the connection is over.
    pub fn transfer(&mut self) -> io::Result<()> {
        match &mut self.state {
            State::Awaiting(_) => Err(ErrorKind::WouldBlock.into()),
            State::Reading => self.read(),
            State::Writing { reply, sent } if *sent < reply.bytes.len() => {
                *sent += self.stream.write(&reply.bytes[*sent..])?;
                Ok(())
            }
            State::Writing { .. } => {
                self.stream.flush()?;
                self.state = State::Reading;
                if self.is_broken {
                    self.stream.socket().shutdown(std::net::Shutdown::Write)?;
                }
                Ok(())
            }
        }
    }

    fn read(&mut self) -> io::Result<()> {
        // A TLS handshake may owe the peer some bytes.
        self.stream.flush()?;
        let mut buffer = [0; READ_BYTES];
        let count = self.stream.read(&mut buffer)?;
        if count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if !self.is_broken {
            self.since = if self.input.is_empty() { Instant::now() } else { self.since };
            self.input.extend_from_slice(&buffer[..count]);
        }
        Ok(())
    }

    /// The requests that it holds, or has at the node. The node bounds the replies.
    pub fn request_bytes(&self) -> usize {
        self.input.capacity() + if let State::Awaiting(bytes) = self.state { bytes } else { 0 }
    }

    pub fn has_timed_out(&self) -> bool {
        match self.state {
            State::Awaiting(_) => false,
            State::Reading if self.input.is_empty() && !self.is_broken => {
                self.since.elapsed() > IDLE_WHEN_FULL && self.place.is_wanted()
            }
            State::Reading | State::Writing { .. } => self.since.elapsed() > TRANSFER_LIMIT,
        }
    }
}
