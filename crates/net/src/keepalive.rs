//! How soon the kernel gives up a client whose machine has vanished.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keepalive {
    /// After minutes, which is enough to free its place.
    Slow,
    /// After 10 s, which also ends a live client's connection in a cut that long.
    Quick,
}

impl Keepalive {
    pub fn set_on(self, socket: &impl AsFd) -> io::Result<()> {
        let seconds = Duration::from_secs;
        let (idle, interval, silence) = match self {
            Self::Slow => (seconds(300), seconds(75), None),
            Self::Quick => (seconds(4), seconds(1), Some(seconds(10))),
        };
        let socket = SockRef::from(socket);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle).with_interval(interval))?;
        // Unlike a count of probes, this also covers a reply that is never acknowledged.
        socket.set_tcp_user_timeout(silence)
    }
}
