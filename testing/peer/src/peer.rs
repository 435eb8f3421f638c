//! One connection to a node, driven message by message.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use braidstream_replication::PartitionId;
use braidstream_replication::wire::{Hello, LinkMessage, StreamId, ToProducer};

use crate::frames::{Splitter, hello};
use crate::{Trace, frame, parts};

/// A node pings far more often than this.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const READ_BYTES: usize = 64 << 10;

pub struct Peer {
    socket: TcpStream,
    frames: Splitter,
    own: Hello,
    last_stream: StreamId,
    last_ping: u64,
    pub trace: Trace,
}

impl Peer {
    /// Dials a node's link port, and exchanges hellos. A node that refuses ours then hangs up.
    pub fn connect(address: &str, own: Hello) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        socket.set_nodelay(true)?;
        let (frames, trace) = Default::default();
        let mut peer = Self { socket, frames, own, last_stream: 0, last_ping: 0, trace };
        peer.send(|out| LinkMessage::Hello(own).put(out))?;
        hello(&peer.next_payload()?);
        Ok(peer)
    }

    pub fn next_stream_id(&mut self) -> StreamId {
        self.last_stream += 1;
        self.last_stream
    }

    /// Sends a consumer's messages in one frame, and traces them.
    pub fn request(&mut self, messages: &[(PartitionId, StreamId, ToProducer)]) -> io::Result<()> {
        let mut payload = Vec::new();
        for (partition, stream, message) in messages {
            message.put(&mut payload, *partition, *stream);
        }
        parts(&payload)
            .for_each(|(part, _)| self.trace.record(self.own.node, self.own.dialed, part));
        self.send(|out| out.extend(payload))
    }

    /// Sends a frame around anything.
    pub fn send(&mut self, put: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        self.socket.write_all(&frame(put))
    }

    /// Traces what arrives until the node has answered everything sent so far.
    pub fn round_trip(&mut self) -> io::Result<()> {
        self.last_ping += 1;
        let round = self.last_ping;
        self.send(|out| LinkMessage::Ping(round).put(out))?;
        let mut is_answered = false;
        while !is_answered {
            for (part, _) in parts(&self.next_payload()?) {
                self.trace.record(self.own.dialed, self.own.node, part);
                is_answered |= LinkMessage::read(part) == Ok(Some(LinkMessage::Pong(round)));
            }
        }
        Ok(())
    }

    fn next_payload(&mut self) -> io::Result<Vec<u8>> {
        loop {
            if let Some(payload) = self.frames.next_payload() {
                return Ok(payload);
            }
            let mut buffer = [0; READ_BYTES];
            match self.socket.read(&mut buffer)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.frames.push(&buffer[..count]),
            }
        }
    }
}
