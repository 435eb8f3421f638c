//! Reads and writes a client's non-blocking socket, and remembers whether it is ready for more.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Instant;

use braidstream_net::{Keepalive, Stream};

use crate::port::acceptor::Admission;
use crate::port::output::Output;

pub(super) struct Socket {
    pub stream: Stream,
    pub admission: Admission,
    /// A read may return something.
    pub readable: bool,
    /// The end of the input has arrived, so a short read does not mean that the socket is drained.
    pub hung_up: bool,
    /// A read has met the end of the input.
    pub ended: bool,
    /// When a write last filled the socket, unless an event has since said that there is room.
    pub full_since: Option<Instant>,
    keepalive: Keepalive,
}

impl Socket {
    pub fn new(stream: Stream, admission: Admission) -> Self {
        // The end of a TLS handshake may have brought requests with it.
        let (readable, hung_up, ended, full_since) = (true, false, false, None);
        Self { stream, admission, readable, hung_up, ended, full_since, keepalive: Keepalive::Slow }
    }

    pub fn probe_often(&mut self, is_wanted: bool) -> io::Result<()> {
        let wanted = if is_wanted { Keepalive::Quick } else { Keepalive::Slow };
        if std::mem::replace(&mut self.keepalive, wanted) == wanted {
            return Ok(());
        }
        wanted.set_on(&**self.stream.socket())
    }

    /// Has the last bytes wait for the shutdown, so that both arrive in one packet.
    pub fn cork(&self) {
        _ = socket2::SockRef::from(&**self.stream.socket()).set_tcp_cork(true);
    }

    /// Returns 0 if there is nothing to read, for now or for good.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = match self.stream.read(buffer) {
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                return Ok(0);
            }
            Err(error) => return Err(error),
        };
        self.ended = count == 0;
        // Trusting a short read saves the second system call that would only say `WouldBlock`.
        self.readable = count == buffer.len() || (self.hung_up && !self.ended);
        Ok(count)
    }

    /// What the kernel has received and not handed over. A failure shows at the next read.
    pub fn unread_bytes(&self) -> u64 {
        rustix::io::ioctl_fionread(&**self.stream.socket()).unwrap_or(0)
    }

    /// Writes until the socket is full or nothing is left, and returns how much it took.
    pub fn send(&mut self, output: &mut Output, now: Instant) -> io::Result<usize> {
        let mut total = 0;
        loop {
            let count = self.write(output.sendable(), now)?;
            output.mark_sent(count);
            total += count;
            if self.full_since.is_some() || output.sendable().is_empty() {
                return Ok(total);
            }
        }
    }

    /// Returns how much the socket took. Unless that is all, `full_since` is set.
    pub fn write(&mut self, bytes: &[u8], now: Instant) -> io::Result<usize> {
        if self.full_since.is_some() {
            return Ok(0);
        }
        let result = match bytes {
            [] => self.stream.flush().map(|()| 0),
            _ => self.stream.write(bytes),
        };
        let count = match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        if count < bytes.len() || self.stream.wants_write() {
            self.full_since = Some(now);
        }
        Ok(count)
    }
}
