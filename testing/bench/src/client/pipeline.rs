//! One non-blocking connection, with the requests that wait for their replies.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use braidstream_net::Stream;
use braidstream_seats::resp::{Reply, Value, parse_reply, write};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::Trust;

const MIN_INPUT_BYTES: usize = 4 << 10;
const MAX_INPUT_BYTES: usize = 16 << 20;

/// `R` is the caller's note of a request. The caller bounds how many are in flight.
pub struct Pipeline<R> {
    stream: Stream,
    output: Vec<u8>,
    written: usize,
    has_sent: bool,
    input: Vec<u8>,
    filled: usize,
    greetings: usize,
    /// Each with the number of replies that it has yet to get.
    awaited: VecDeque<(R, u8)>,
    queueing_error: Option<Vec<u8>>,
}

/// A request with the last of its replies.
pub struct Answer<'a, R> {
    pub request: R,
    pub reply: Reply<'a>,
    /// Why a transaction's command was not queued, which says more than the `EXECABORT`.
    pub queueing_error: Option<Vec<u8>>,
}

/// What one read brought.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    Nothing,
    /// All that the socket had.
    Drained,
    Full,
}

impl<R> Pipeline<R> {
    /// `greetings` are sent first, and the connection fails if one is answered with an error.
    pub fn open(
        address: SocketAddr,
        greetings: &[Vec<&str>],
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut stream = Stream::unbuffered(TcpStream::connect(address)?.into())?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut output = Vec::new();
        greetings.iter().for_each(|words| write::request(&mut output, words));
        Ok(Self {
            stream,
            output,
            written: 0,
            has_sent: false,
            input: vec![0; MIN_INPUT_BYTES],
            filled: 0,
            greetings: greetings.len(),
            awaited: VecDeque::new(),
            queueing_error: None,
        })
    }

    /// Has a new connection to `node` speak TLS, if it is given a CA.
    pub fn trusting(mut self, trust: Option<&Trust>, node: &str) -> io::Result<Self> {
        if let Some(trust) = trust {
            self.stream.start_tls(trust.session(node)?);
        }
        Ok(self)
    }

    pub fn is_greeted(&self) -> bool {
        self.greetings == 0
    }

    /// Until then, the connection may not have been made, and no request can have been applied.
    pub fn has_sent(&self) -> bool {
        self.has_sent
    }

    /// The bytes that have been added since the last complete flush.
    pub fn buffered(&self) -> usize {
        self.output.len()
    }

    /// The requests that have no answer yet, oldest first.
    pub fn awaited(&self) -> impl ExactSizeIterator<Item = &R> {
        self.awaited.iter().map(|(request, _)| request)
    }

    /// Ends the connection. What was in flight on it may or may not have been applied.
    pub fn abandon(self) -> impl Iterator<Item = R> {
        self.awaited.into_iter().map(|(request, _)| request)
    }

    /// `encode` appends the request's commands, and returns how many they are.
    pub fn push(&mut self, request: R, encode: impl FnOnce(&mut Vec<u8>) -> u8) {
        let replies = encode(&mut self.output);
        self.awaited.push_back((request, replies));
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while self.written < self.output.len() {
            match self.stream.write(&self.output[self.written..]) {
                Ok(count) => (self.written, self.has_sent) = (self.written + count, true),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.output.clear();
        self.written = 0;
        match self.stream.flush() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            result => result,
        }
    }

    /// Reads once. Call [`Self::settle`] before reading again.
    pub fn read(&mut self) -> io::Result<Arrival> {
        match self.stream.read(&mut self.input[self.filled..]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => self.filled += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Arrival::Nothing),
            Err(error) if error.kind() == ErrorKind::Interrupted => return self.read(),
            Err(error) => return Err(error),
        }
        if self.filled < self.input.len() {
            return Ok(Arrival::Drained);
        }
        self.input.resize((self.input.len() * 2).min(MAX_INPUT_BYTES), 0);
        Ok(Arrival::Full)
    }

    /// Passes on every answer that has been read.
    pub fn settle(&mut self, answered: impl FnMut(Answer<R>)) -> io::Result<()> {
        self.sort(answered, |_| Err(io::Error::other("a reply came that nothing asked for")))
    }

    /// For a connection whose greetings subscribed: passes on every message that has been read.
    pub fn listen(&mut self, heard: impl FnMut(Reply) -> io::Result<()>) -> io::Result<()> {
        self.sort(|_| {}, heard)
    }

    fn sort(
        &mut self,
        mut answered: impl FnMut(Answer<R>),
        mut heard: impl FnMut(Reply) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start = 0;
        while let Some((reply, length)) =
            parse_reply(&self.input[start..self.filled]).map_err(io::Error::other)?
        {
            start += length;
            let error = if let Value::Error(text) = reply { Some(text) } else { None };
            if self.greetings > 0 {
                if let Some(text) = error.map(<[u8]>::escape_ascii) {
                    return Err(io::Error::other(format!("it answered \"{text}\"")));
                }
                self.greetings -= 1;
            } else if let Some((_, replies @ 2..)) = self.awaited.front_mut() {
                *replies -= 1;
                self.queueing_error = self.queueing_error.take().or(error.map(<[u8]>::to_vec));
            } else if let Some((request, _)) = self.awaited.pop_front() {
                answered(Answer { request, reply, queueing_error: self.queueing_error.take() });
            } else {
                heard(reply)?;
            }
        }
        self.input.copy_within(start..self.filled, 0);
        self.filled -= start;
        Ok(())
    }
}
