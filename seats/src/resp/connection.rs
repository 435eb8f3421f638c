//! A small blocking client, for tools and tests.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use crate::resp::{OwnedReply, Value, parse_reply, write};

const MIN_READ_BYTES: usize = 4 << 10;
/// The most that is buffered for one reply.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// One connection to one server. After an I/O error, drop it: a late reply may still arrive.
#[derive(Debug)]
pub struct Connection<S = TcpStream> {
    stream: S,
    input: Vec<u8>,
    consumed: usize,
}

impl Connection {
    /// Connects over TCP. `timeout` bounds connecting, and each later read and write.
    pub fn connect(address: impl ToSocketAddrs, timeout: Duration) -> io::Result<Self> {
        braidstream_net::connect_blocking(address, timeout).map(Self::new)
    }
}

impl<S: Read + Write> Connection<S> {
    /// Speaks over any stream, such as a TLS session.
    pub fn new(stream: S) -> Self {
        Self { stream, input: Vec::new(), consumed: 0 }
    }

    pub fn stream(&self) -> &S {
        &self.stream
    }

    /// Sends `AUTH`. A refusal becomes a `PermissionDenied` error with the server's text.
    pub fn authenticate(&mut self, user: Option<&str>, password: &str) -> io::Result<()> {
        let words: Vec<_> = ["AUTH"].into_iter().chain(user).chain([password]).collect();
        match self.call(&words)? {
            Value::Error(text) => {
                Err(io::Error::new(ErrorKind::PermissionDenied, String::from_utf8_lossy(&text)))
            }
            _ => Ok(()),
        }
    }

    /// Sends one request and waits for its reply. An error reply is `Ok(Value::Error(..))`.
    pub fn call<W: AsRef<[u8]>>(&mut self, words: &[W]) -> io::Result<OwnedReply> {
        self.send(words)?;
        self.receive()
    }

    /// Sends one request without waiting.
    pub fn send<W: AsRef<[u8]>>(&mut self, words: &[W]) -> io::Result<()> {
        let mut request = Vec::new();
        write::request(&mut request, words);
        self.send_raw(&request)
    }

    /// Sends bytes as they are, such as a pipeline of encoded requests.
    pub fn send_raw(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)?;
        self.stream.flush()
    }

    /// Waits for the next reply.
    pub fn receive(&mut self) -> io::Result<OwnedReply> {
        loop {
            let parsed = parse_reply(&self.input[self.consumed..])
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            if let Some((reply, length)) = parsed {
                self.consumed += length;
                return Ok(reply.to_owned_reply());
            }
            self.read_more()?;
        }
    }

    fn read_more(&mut self) -> io::Result<()> {
        self.input.drain(..std::mem::take(&mut self.consumed));
        let filled = self.input.len();
        if filled >= MAX_BUFFERED_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "the reply is too large"));
        }
        self.input.resize(filled + filled.clamp(MIN_READ_BYTES, 1 << 20), 0);
        let result = self.stream.read(&mut self.input[filled..]);
        self.input.truncate(filled + result.as_ref().unwrap_or(&0));
        match result {
            Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "the server hung up")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(io::Error::new(ErrorKind::TimedOut, "the server did not answer in time"))
            }
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }
}
