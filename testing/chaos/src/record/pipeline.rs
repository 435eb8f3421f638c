//! One non-blocking connection, with the requests that wait for their replies.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use braidstream_seats::resp::{Value, parse_reply, write};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

pub struct Pipeline {
    pub id: u32,
    pub output: Vec<u8>,
    /// Bounded by the burst that each section may have in flight, and by the recorder's patience.
    pub awaited: VecDeque<Awaited>,
    /// Until then, none of its requests can have been applied.
    pub has_sent: bool,
    socket: TcpStream,
    input: Vec<u8>,
    greetings: usize,
}

#[derive(Clone, Copy)]
pub struct Awaited {
    pub section: u64,
    pub index: usize,
    /// The replies to a transaction's queued commands.
    pub replies_to_skip: u8,
}

impl Pipeline {
    /// `greetings` are sent first, and must not be answered with an error.
    pub fn open(
        id: u32,
        address: SocketAddr,
        greetings: &[[&str; 2]],
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut output = Vec::new();
        greetings.iter().for_each(|words| write::request(&mut output, words));
        let (awaited, input, greetings) = (VecDeque::new(), Vec::new(), greetings.len());
        Ok(Self { id, output, awaited, has_sent: false, socket, input, greetings })
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.socket.write(&self.output) {
                Ok(count) => drop(self.output.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
            self.has_sent = true;
        }
        Ok(())
    }

    /// Passes on every reply that has arrived, even if the connection has since broken.
    pub fn receive(&mut self, mut answer: impl FnMut(Awaited, &Value<&[u8]>)) -> io::Result<()> {
        let ended = self.socket.read_to_end(&mut self.input);
        let mut consumed = 0;
        while let Some((reply, length)) =
            parse_reply(&self.input[consumed..]).map_err(io::Error::other)?
        {
            consumed += length;
            let is_error = matches!(reply, Value::Error(_));
            match self.awaited.front_mut() {
                _ if self.greetings > 0 && !is_error => self.greetings -= 1,
                Some(first) if first.replies_to_skip > 0 => first.replies_to_skip -= 1,
                Some(first) if self.greetings == 0 => {
                    answer(*first, &reply);
                    self.awaited.pop_front();
                }
                _ => return Err(io::Error::other("a reply that fits no request")),
            }
        }
        self.input.drain(..consumed);
        match ended {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            ended => ended.and(Err(ErrorKind::UnexpectedEof.into())),
        }
    }
}
