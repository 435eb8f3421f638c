//! Connections between nodes, plain or with mutual TLS.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use braidstream_config::{Config, NodeTls};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{NODE_NAME, Stream, TlsError, tls};

/// How long a name lookup, connect and TLS handshake may take together.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// Dials and accepts connections between nodes. Cheap to clone; the default is plain TCP.
#[derive(Clone, Default)]
pub struct Transport {
    tls: Option<(TlsConnector, TlsAcceptor)>,
}

impl Transport {
    /// Mutual TLS if the config has a `[tls]` table, and plain TCP otherwise.
    pub fn new(config: &Config) -> Result<Self, TlsError> {
        config.tls.as_ref().map_or_else(|| Ok(Self::default()), Self::mutual_tls)
    }

    pub fn mutual_tls(files: &NodeTls) -> Result<Self, TlsError> {
        let (client, server) = tls::mutual(files)?;
        Ok(Self { tls: Some((Arc::new(client).into(), Arc::new(server).into())) })
    }

    /// Connects to `host:port`, within [`HANDSHAKE_TIMEOUT`].
    pub async fn dial(&self, address: &str) -> io::Result<AsyncStream> {
        in_time(async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let Some((connector, _)) = &self.tls else { return Ok(AsyncStream::Plain(socket)) };
            let name = ServerName::try_from(NODE_NAME).expect("a valid DNS name");
            Ok(AsyncStream::Tls(Box::new(connector.connect(name, socket).await?.into())))
        })
        .await
    }

    /// Shakes hands on an accepted socket, within [`HANDSHAKE_TIMEOUT`]. Give each call a task of
    /// its own, so that a silent peer holds up no other.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<AsyncStream> {
        socket.set_nodelay(true)?;
        let Some((_, acceptor)) = &self.tls else { return Ok(AsyncStream::Plain(socket)) };
        Ok(AsyncStream::Tls(Box::new(in_time(acceptor.accept(socket)).await?.into())))
    }
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// An established connection. Flush after writing: TLS may hold the last bytes back.
#[derive(Debug)]
pub enum AsyncStream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl AsyncStream {
    /// Takes the connection off the runtime, for a mio event loop. Read it once without waiting for
    /// an event: the peer's first bytes may have arrived with the handshake.
    pub fn into_mio(self) -> io::Result<Stream> {
        let (socket, session) = match self {
            Self::Plain(socket) => (socket, None),
            Self::Tls(stream) => match *stream {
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
            Self::Tls(stream) => stream,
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
