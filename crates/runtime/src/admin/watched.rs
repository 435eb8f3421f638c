//! A socket that stops waiting for its node once the cluster has gone on without that.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use super::Admin;

/// How long the node may be silent before the others are asked about it.
const SILENCE: Duration = Duration::from_millis(500);
/// Enough for one lost packet. A machine that has lost its power refuses no connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Watched {
    socket: TcpStream,
    admin: Admin,
    address: String,
    timeout: Duration,
}

impl Watched {
    pub fn connect(admin: Admin, address: &str, timeout: Duration) -> io::Result<Self> {
        let socket = braidstream_net::connect_blocking(address, timeout.min(CONNECT_TIMEOUT))?;
        socket.set_read_timeout(Some(SILENCE))?;
        socket.set_write_timeout(Some(SILENCE))?;
        Ok(Self { socket, admin, address: address.into(), timeout })
    }

    fn wait_for<T>(&self, mut attempt: impl FnMut(&TcpStream) -> io::Result<T>) -> io::Result<T> {
        let started = Instant::now();
        loop {
            match attempt(&self.socket) {
                Err(error)
                    if error.kind() == ErrorKind::WouldBlock
                        && started.elapsed() < self.timeout => {}
                outcome => return outcome,
            }
            if self.is_dead() {
                return Err(io::Error::new(ErrorKind::TimedOut, "its cluster calls it down"));
            }
        }
    }

    fn is_dead(&self) -> bool {
        self.admin.status_of_the_living(false).is_ok_and(|status| {
            let mut members = status.map.members();
            members.any(|it| it.info.client_address == self.address && !it.state.is_alive())
        })
    }
}

impl Read for Watched {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.wait_for(|mut socket| socket.read(buffer))
    }
}

impl Write for Watched {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wait_for(|mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
