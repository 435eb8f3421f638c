//! Either end of the connection between a gateway and a node.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use braidstream_net::Stream;
use braidstream_replication::Malformed;
use mio::event::Event;
use mio::{Interest, Registry, Token};

use crate::gateway::wire::{self, Frame, LENGTH_BYTES, MAX_FRAME_BYTES};

/// How often each end shows that it is alive, and looks at its timeouts.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// A link that has brought nothing for this long is closed.
pub const SILENCE: Duration = Duration::from_secs(3);
/// What one turn reads, so that the other links get theirs.
pub const READ_BYTES: usize = 256 << 10;

pub struct Link {
    stream: Stream,
    /// The start of a frame.
    input: Vec<u8>,
    pub output: Vec<u8>,
    /// How much of `output` the socket has taken.
    sent: usize,
    /// How much it has taken in all.
    pub total_sent: u64,
    pub is_readable: bool,
    has_hung_up: bool,
    is_full: bool,
    pub heard_at: Instant,
}

impl Link {
    pub fn new(mut stream: Stream, registry: &Registry, token: usize) -> io::Result<Self> {
        registry.register(&mut stream, Token(token), Interest::READABLE | Interest::WRITABLE)?;
        let (input, output, sent, total_sent, has_hung_up, is_full) = Default::default();
        let (is_readable, heard_at) = (true, Instant::now());
        Ok(Self {
            stream,
            input,
            output,
            sent,
            total_sent,
            is_readable,
            has_hung_up,
            is_full,
            heard_at,
        })
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.has_hung_up;
        self.is_full &= !event.is_writable();
    }

    /// Reads once, and visits the frames that are then whole.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        mut visit: impl FnMut(Frame) -> Result<(), Malformed>,
    ) -> io::Result<()> {
        let count = match self.stream.read(scratch) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "it was closed")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.is_readable = count == scratch.len() || (self.has_hung_up && count > 0);
        self.heard_at = if count > 0 { now } else { self.heard_at };
        self.input.extend_from_slice(&scratch[..count]);
        let mut rest = &self.input[..];
        while let Some((length, body)) = rest.split_first_chunk::<LENGTH_BYTES>() {
            let length = u32::from_le_bytes(*length) as usize;
            if length > MAX_FRAME_BYTES {
                return Err(io::Error::other(Malformed));
            }
            let Some((frame, next)) = body.split_at_checked(length) else { break };
            Frame::read(frame).and_then(&mut visit).map_err(io::Error::other)?;
            rest = next;
        }
        self.input.drain(..self.input.len() - rest.len());
        Ok(())
    }

    /// The size of the frame that has begun to arrive, if it takes more than one read. Otherwise 0.
    fn long_frame_bytes(&self) -> usize {
        let length = self.input.first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
        if length > READ_BYTES { LENGTH_BYTES + length } else { 0 }
    }

    /// How much of such a frame has yet to come, and how much more room its buffer needs.
    pub fn awaited_bytes(&self) -> (usize, usize) {
        let bytes = self.long_frame_bytes();
        (bytes.saturating_sub(self.input.len()), bytes.saturating_sub(self.input.capacity()))
    }

    pub fn make_room_for_frame(&mut self) {
        self.input.reserve_exact(self.awaited_bytes().0);
    }

    pub fn input_capacity(&self) -> usize {
        self.input.capacity()
    }

    /// Frees spare room, down to this much for each direction.
    pub fn shrink(&mut self, kept_bytes: usize) {
        self.input.shrink_to(kept_bytes.max(self.long_frame_bytes()).max(self.input.len()));
        self.output.shrink_to(kept_bytes.max(2 * self.output.len()));
    }

    pub fn unsent_bytes(&self) -> usize {
        self.output.len() - self.sent
    }

    /// Writes until the socket is full or nothing is left.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.is_full || (self.output.is_empty() && !self.stream.wants_write()) {
            return Ok(());
        }
        let result = match &self.output[self.sent..] {
            [] => self.stream.flush().map(|()| 0),
            bytes => self.stream.write(bytes),
        };
        let count = match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        (self.sent, self.total_sent) = (self.sent + count, self.total_sent + count as u64);
        self.is_full = self.unsent_bytes() > 0 || self.stream.wants_write();
        // Moving the rest down only when it is the smaller half keeps the cost linear.
        if self.sent >= self.unsent_bytes() {
            self.output.drain(..std::mem::take(&mut self.sent));
        }
        Ok(())
    }

    /// Call it at each [`HEARTBEAT`]. Input that waits to be read is no silence: this process may be
    /// the one that was paused.
    pub fn beat(&mut self, now: Instant) -> io::Result<()> {
        if now - self.heard_at > SILENCE && !self.is_readable {
            return Err(io::Error::new(ErrorKind::TimedOut, "it has fallen silent"));
        }
        self.shrink(READ_BYTES);
        if self.output.is_empty() {
            wire::put_alive(&mut self.output);
        }
        Ok(())
    }
}
