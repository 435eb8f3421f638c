//! A connection in RESP3 that tells invalidations from replies.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use braidstream_rig::{PATIENCE, show};
use braidstream_seats::resp::parse_reply;

/// Stands for the key of an invalidation that names none.
pub const EVERY_KEY: &str = "Null";

#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Reply(String),
    Invalidation(String),
}

pub struct Client {
    stream: TcpStream,
    input: Vec<u8>,
    /// The keys of the invalidations that [`Self::call`] has passed over.
    pub invalidated: Vec<String>,
}

impl Client {
    pub fn connect(address: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, input: Vec::new(), invalidated: Vec::new() })
    }

    pub fn tracking(address: &str) -> Self {
        let mut client = Self::connect(address).unwrap();
        // A gateway that has no link yet would invalidate the first reads.
        client.call("HELLO 3\nDBSIZE");
        assert_eq!(client.call("CLIENT TRACKING ON"), "OK");
        client
    }

    pub fn send(&mut self, lines: &str) -> io::Result<()> {
        self.stream.write_all(format!("{lines}\n").as_bytes())
    }

    /// Returns the reply to the last line.
    #[track_caller]
    pub fn call(&mut self, lines: &str) -> String {
        self.send(lines).unwrap();
        let mut replies = Vec::new();
        while replies.len() < lines.lines().count() {
            match self.receive().unwrap() {
                Heard::Reply(reply) => replies.push(reply),
                Heard::Invalidation(key) => self.invalidated.push(key),
            }
        }
        replies.pop().unwrap()
    }

    #[track_caller]
    pub fn expect_invalidation(&mut self, key: &str) {
        assert_eq!(self.receive().unwrap(), Heard::Invalidation(key.into()));
    }

    pub fn receive(&mut self) -> io::Result<Heard> {
        loop {
            if let Some((value, length)) = parse_reply(&self.input).unwrap() {
                let text = show(&value.to_owned_reply());
                let heard = match text.strip_prefix("invalidate ") {
                    Some(key) if self.input[0] == b'>' => Heard::Invalidation(key.into()),
                    _ => Heard::Reply(text),
                };
                self.input.drain(..length);
                return Ok(heard);
            }
            let mut buffer = [0; 4096];
            match self.stream.read(&mut buffer)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.input.extend_from_slice(&buffer[..count]),
            }
        }
    }

    /// `None` if nothing more has arrived.
    pub fn try_receive(&mut self) -> io::Result<Option<Heard>> {
        self.stream.set_nonblocking(true)?;
        let heard = self.receive();
        self.stream.set_nonblocking(false)?;
        match heard {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            heard => heard.map(Some),
        }
    }
}
