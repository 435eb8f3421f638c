//! Frames over a blocking socket. Damage panics, because it comes from the node under test.

use std::io::{self, ErrorKind, Read};
use std::net::TcpStream;

use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Hello, LinkMessage, MAX_FRAME_BYTES, Part, begin_frame, finish_frame, split_frame,
};

const READ_BYTES: usize = 256 << 10;

/// A frame around whatever `put` appends.
pub fn frame(put: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    let start = begin_frame(&mut bytes);
    put(&mut bytes);
    finish_frame(&mut bytes, start);
    bytes
}

/// The parts of a payload, each with its encoding.
pub fn parts(payload: &[u8]) -> impl Iterator<Item = (Part<'_>, &[u8])> {
    let mut reader = Reader(payload);
    std::iter::from_fn(move || {
        let before = reader.0;
        let part = (!before.is_empty()).then(|| Part::read(&mut reader).expect("whole parts"))?;
        Some((part, &before[..before.len() - reader.0.len()]))
    })
}

pub(crate) struct FrameReader {
    socket: TcpStream,
    buffer: Vec<u8>,
    /// What has been read and not yet returned.
    start: usize,
    end: usize,
}

impl FrameReader {
    pub fn new(socket: &TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket: socket.try_clone()?, buffer: Vec::new(), start: 0, end: 0 })
    }

    pub fn next_payload(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let mut unread = &self.buffer[self.start..self.end];
            if let Some(payload) = split_frame(&mut unread, MAX_FRAME_BYTES).expect("good frames") {
                self.start = self.end - unread.len();
                return Ok(payload.to_vec());
            }
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            self.buffer.resize(self.buffer.len().max(self.end + READ_BYTES), 0);
            match self.socket.read(&mut self.buffer[self.end..])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.end += count,
            }
        }
    }

    pub fn next_hello(&mut self) -> io::Result<Hello> {
        let payload = self.next_payload()?;
        match parts(&payload).next().map(|(part, _)| LinkMessage::read(part)) {
            Some(Ok(Some(LinkMessage::Hello(hello)))) => Ok(hello),
            other => panic!("a link began with {other:?}"),
        }
    }
}
