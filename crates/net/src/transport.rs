//! Connections between nodes, plain or with mutual TLS.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, RwLock};
use std::task::{Context, Poll};
use std::time::Duration;

use braidstream_config::{Config, NodeTls};
use braidstream_replication::NodeId;
use rustls::ClientConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::tls::{CertificateSummary, MutualTls, node_name};
use crate::{Holder, Stream, TlsError};

/// How long a connect may take, and again a handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Dials and accepts connections between nodes. The default is plain TCP.
///
/// Clones share their certificates, and so see each other's reloads.
#[derive(Clone, Default)]
pub struct Transport {
    tls: Option<Arc<RwLock<Arc<MutualTls>>>>,
    /// `None` for an observer.
    node: Option<NodeId>,
}

impl Transport {
    /// For a node: mutual TLS if the config has a `[tls]` table, and plain TCP otherwise.
    pub fn new(config: &Config) -> Result<Self, TlsError> {
        let load = |files| Self::load(files, Some(config.node_id));
        config.tls.as_ref().map_or_else(|| Ok(Self::default()), load)
    }

    /// For an observer.
    pub fn mutual_tls(files: &NodeTls) -> Result<Self, TlsError> {
        Self::load(files, None)
    }

    fn load(files: &NodeTls, node: Option<NodeId>) -> Result<Self, TlsError> {
        let tls = Arc::new(MutualTls::load(files, node)?);
        Ok(Self { tls: Some(Arc::new(RwLock::new(tls))), node })
    }

    /// Reads the files again, for later connections. After a failure, nothing has changed.
    pub fn reload(&self) -> Result<(), TlsError> {
        self.tls().map_or(Ok(()), |tls| self.reload_from(&tls.files))
    }

    /// [`Self::reload`], from other files. A plain transport stays plain.
    pub fn reload_from(&self, files: &NodeTls) -> Result<(), TlsError> {
        if let Some(current) = &self.tls {
            let loaded = Arc::new(MutualTls::load(files, self.node)?);
            *current.write().expect("a panic aborts") = loaded;
        }
        Ok(())
    }

    /// Its own, if it has one.
    pub fn certificate(&self) -> Option<CertificateSummary> {
        self.tls().map(|tls| tls.summary)
    }

    fn tls(&self) -> Option<Arc<MutualTls>> {
        self.tls.as_ref().map(|current| current.read().expect("a panic aborts").clone())
    }

    /// [Connects](crate::connect) to `host:port`, and shakes hands.
    pub async fn dial(&self, address: &str) -> io::Result<AsyncStream> {
        self.secure(crate::connect(address).await?).await
    }

    /// Shakes hands on a dialed socket, within [`HANDSHAKE_TIMEOUT`].
    pub async fn secure(&self, socket: TcpStream) -> io::Result<AsyncStream> {
        let Some(tls) = self.tls() else { return Ok(AsyncStream::Plain(socket)) };
        secure_with(tls.client.clone(), socket).await
    }

    /// Dials a node whose certificate is from a CA that the cluster has replaced. That CA's key may
    /// have leaked, so send no data on this connection, and believe nothing that comes from it.
    pub async fn dial_former(&self, address: &str) -> io::Result<AsyncStream> {
        let client = self.tls().and_then(|tls| tls.former_client.clone());
        secure_with(client.ok_or(io::ErrorKind::Unsupported)?, crate::connect(address).await?).await
    }

    /// Shakes hands on an accepted socket, within [`HANDSHAKE_TIMEOUT`]. Give each call a task of
    /// its own, so that a silent peer holds up no other.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<AsyncStream> {
        socket.set_nodelay(true)?;
        let Some(tls) = self.tls() else { return Ok(AsyncStream::Plain(socket)) };
        let acceptor = TlsAcceptor::from(tls.server.clone());
        AsyncStream::named(in_time(acceptor.accept(socket)).await?.into())
    }
}

async fn secure_with(client: Arc<ClientConfig>, socket: TcpStream) -> io::Result<AsyncStream> {
    let handshake = TlsConnector::from(client).connect(node_name(), socket);
    AsyncStream::named(in_time(handshake).await?.into())
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// An established connection. Flush after writing: TLS may hold the last bytes back.
#[derive(Debug)]
pub enum AsyncStream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>, Holder),
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl AsyncStream {
    /// The CA may also sign certificates for other uses, so its signature is not enough.
    fn named(stream: TlsStream<TcpStream>) -> io::Result<Self> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let holder = Holder::of(chain.first().ok_or(io::ErrorKind::InvalidData)?)?;
        Ok(Self::Tls(Box::new(stream), holder))
    }

    /// Check the id that the peer goes on to claim against this.
    pub fn holder(&self) -> Holder {
        match self {
            Self::Plain(_) => Holder::AnyNode,
            Self::Tls(_, holder) => *holder,
        }
    }

    /// Takes the connection off the runtime, for a mio event loop. Read it once without waiting for
    /// an event: the peer's first bytes may have arrived with the handshake.
    pub fn into_mio(self) -> io::Result<Stream> {
        let (socket, session) = match self {
            Self::Plain(socket) => (socket, None),
            Self::Tls(stream, _) => match *stream {
                TlsStream::Client(stream) => {
                    let (socket, session) = stream.into_inner();
                    (socket, Some(session.into()))
                }
                TlsStream::Server(stream) => {
                    let (socket, session) = stream.into_inner();
                    (socket, Some(session.into()))
                }
            },
        };
        Stream::new(mio::net::TcpStream::from_std(socket.into_std()?), session)
    }

    fn duplex(self: Pin<&mut Self>) -> Pin<&mut dyn Duplex> {
        Pin::new(match self.get_mut() {
            Self::Plain(socket) => socket as &mut dyn Duplex,
            Self::Tls(stream, _) => stream,
        })
    }
}

impl AsyncRead for AsyncStream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.duplex().poll_read(cx, buffer)
    }
}

impl AsyncWrite for AsyncStream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.duplex().poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.duplex().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.duplex().poll_shutdown(cx)
    }
}
