//! Sockets and TLS.
//!
//! Nodes reach each other through a [`Transport`], which dials, accepts and shakes hands on a tokio
//! runtime. The resulting [`AsyncStream`] either stays there (the control plane), or becomes a
//! non-blocking [`Stream`] for a mio event loop ([`links`]). The client port gets its [`Stream`]s
//! from its [`Door`], and asks [`ClientAccess`] who they are. Other threads
//! reach an event loop through its [`mailbox`].

mod acceptor;
mod access;
pub mod audit;
mod chain;
mod complaints;
mod door;
mod handshakes;
mod holdback;
mod holder;
mod keepalive;
pub mod links;
mod logins;
mod lookup;
pub mod mailbox;
mod poller;
mod silence;
mod stream;
mod tls;
mod transport;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

pub use crate::acceptor::{Acceptor, Incoming};
pub use crate::access::{Asker, ClientAccess, ClientCredentials, Login, NotAdmin, PasswordAge};
pub use crate::chain::has_signed;
pub use crate::complaints::Complaints;
pub use crate::door::{Door, DoorConfig, Guard, Place};
pub use crate::holdback::{Holdback, LastSend};
pub use crate::holder::{Holder, NODE_NAME, OBSERVER_NAME, name_of_node};
pub use crate::keepalive::Keepalive;
pub use crate::lookup::{connect, connect_blocking};
pub use crate::poller::Poller;
pub use crate::silence::silence;
pub use crate::stream::Stream;
pub use crate::tls::{
    CertificateSummary, FORMER_CA_LABEL, PortTls, TlsError, certificates, former_cas, presenting,
    private_key, trusting, try_out,
};
pub use crate::transport::{AsyncStream, HANDSHAKE_TIMEOUT, Transport};

/// Connections that may wait to be accepted. Thousands of clients reconnect at once after a restart.
const BACKLOG: i32 = 4096;

/// Binds a non-blocking listener, even while the last process's connections linger on the port.
/// `[::]` means every address of the machine, IPv4 ones included, even if its kernel has no IPv6.
///
/// Needs no runtime. Wrap the result with `from_std` of mio's or tokio's `TcpListener`.
pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listen = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    let listener = listen(address).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::AFNOSUPPORT) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            listen((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        _ => Err(error),
    });
    listener.map_err(|error: io::Error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

/// [`bind`], for the current tokio runtime.
pub fn listen(address: SocketAddr) -> io::Result<tokio::net::TcpListener> {
    tokio::net::TcpListener::from_std(bind(address)?)
}
