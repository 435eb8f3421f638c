//! TLS for the client's connections.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use braidstream_net::TlsError;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

/// The CA that signed the nodes' certificates. It is parsed from the name of its file.
#[derive(Clone, Debug)]
pub struct Trust(Arc<ClientConfig>);

impl FromStr for Trust {
    type Err = TlsError;

    fn from_str(path: &str) -> Result<Self, TlsError> {
        braidstream_net::trusting(Path::new(path)).map(Self)
    }
}

impl Trust {
    /// A new session with the node at `host:port`.
    pub(super) fn session(&self, node: &str) -> io::Result<ClientConnection> {
        let host = node.rsplit_once(':').map_or(node, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        ClientConnection::new(self.0.clone(), name).map_err(io::Error::other)
    }
}

/// A blocking socket, with or without TLS.
#[derive(Debug)]
pub struct Socket {
    pub tcp: TcpStream,
    pub(super) session: Option<ClientConnection>,
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.session {
            Some(session) => rustls::Stream::new(session, &mut self.tcp).read(buffer),
            None => self.tcp.read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.session {
            Some(session) => rustls::Stream::new(session, &mut self.tcp).write(bytes),
            None => self.tcp.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        rustls::Stream::new(session, &mut self.tcp).flush()
    }
}
