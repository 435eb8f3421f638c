//! A non-blocking connection for a mio event loop.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::event::Source;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustls::Connection;

/// The most encrypted bytes that wait for the socket.
const TLS_SEND_BUFFER_BYTES: usize = 128 << 10;
/// rustls asks for 4 KiB at a time, so a buffer in between saves most of the system calls.
const LINK_RECEIVE_BUFFER_BYTES: usize = 128 << 10;

/// X.509 allows a common name 64 characters.
const MAX_NAME_BYTES: usize = 256;

/// Plain TCP or TLS, behaving alike under edge-triggered events. Register it once, for both
/// `READABLE` and `WRITABLE`.
///
/// - A `read` that fills less than its buffer, or gives `WouldBlock`, has drained the connection:
///   an event follows the next bytes. After a full read, read again without waiting for one.
///   The end of the connection (`Ok(0)` or an error) can hide behind a short read, so on an
///   event that `is_read_closed` or `is_error`, read on until you meet it.
/// - A `write` that takes less than it was offered, or gives `WouldBlock`, has filled the socket:
///   an event follows when there is room.
/// - TLS may keep bytes that `write` took, or that a handshake owes the peer. So on every writable
///   event call `flush`, which does nothing unless [`Stream::wants_write`], and ignore its
///   `WouldBlock`.
#[derive(Debug)]
pub struct Stream {
    /// Only links with TLS have a buffer.
    socket: BufReader<Socket>,
    session: Option<Box<Connection>>,
    unread: Vec<u8>,
}

#[derive(Debug)]
struct Socket {
    /// Shared, so that a [`Door`](crate::Door) can shut it down from its own thread.
    tcp: Arc<TcpStream>,
    /// The last read took all that there was.
    is_drained: bool,
    /// The stream has bytes to return, so it needs no system call that would only say `WouldBlock`.
    may_stop: bool,
}

impl Stream {
    /// Wraps either end of a client's connection. Those come in thousands, so it has no buffer.
    pub fn unbuffered(socket: Arc<TcpStream>) -> io::Result<Self> {
        Self::with_buffer(socket, 0)
    }

    pub(crate) fn new(socket: TcpStream, session: Option<Connection>) -> io::Result<Self> {
        let Some(session) = session else { return Self::unbuffered(socket.into()) };
        let mut stream = Self::with_buffer(socket.into(), LINK_RECEIVE_BUFFER_BYTES)?;
        stream.start_tls(session);
        Ok(stream)
    }

    fn with_buffer(socket: Arc<TcpStream>, bytes: usize) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let socket = BufReader::with_capacity(
            bytes,
            Socket { tcp: socket, is_drained: false, may_stop: false },
        );
        Ok(Self { socket, session: None, unread: Vec::new() })
    }

    /// Encrypts all that follows. What is left of the handshake runs inside the reads and writes.
    pub fn start_tls(&mut self, session: impl Into<Connection>) {
        let session = self.session.insert(Box::new(session.into()));
        session.set_buffer_limit(Some(TLS_SEND_BUFFER_BYTES));
    }

    /// Gives `WouldBlock` until the handshake is over. Its last read may take in the first requests
    /// too, and no event follows for those. It adds what it reads to `received`.
    pub(crate) fn shake_hands(&mut self, received: &mut usize) -> io::Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        while session.is_handshaking() {
            send_some(session, self.socket.get_mut())?;
            match session.read_tls(&mut self.socket)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                bytes => *received += bytes,
            }
            process_records(session, self.socket.get_mut())?;
        }
        Ok(())
    }

    /// Puts back bytes that were read before the connection became a `Stream`.
    pub fn with_unread(self, unread: Vec<u8>) -> Self {
        Self { unread, ..self }
    }

    /// For addresses and socket options. Reading or writing it directly would corrupt TLS.
    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.socket.get_ref().tcp
    }

    /// The common name in the peer's verified certificate, if it has one.
    pub fn peer_name(&self) -> Option<Arc<str>> {
        let certificate = self.session.as_ref()?.peer_certificates()?.first()?;
        let parsed = crate::chain::parse(certificate).ok()?;
        // With several, other programs might take it for somebody else's.
        let [name] = Vec::from_iter(parsed.subject().iter_common_name())[..] else { return None };
        name.as_str().ok().filter(|it| it.len() <= MAX_NAME_BYTES).map(Arc::from)
    }

    /// Ends the connection from another thread, unless it has been dropped.
    pub fn closer(&self) -> impl FnOnce() + Send + use<> {
        let socket = Arc::downgrade(&self.socket.get_ref().tcp);
        move || drop(socket.upgrade().map(|socket| socket.shutdown(Shutdown::Both)))
    }

    /// Whether bytes are still waiting for `flush`.
    pub fn wants_write(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.wants_write())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.unread.is_empty() {
            let count = self.unread.as_slice().read(buffer)?;
            self.unread.drain(..count);
            let has_room = count < buffer.len();
            return Ok(
                count + if has_room { self.read(&mut buffer[count..]).unwrap_or(0) } else { 0 }
            );
        }
        let Some(session) = &mut self.session else { return self.socket.get_mut().read(buffer) };
        let mut filled = 0;
        self.socket.get_mut().is_drained = false;
        while filled < buffer.len() {
            self.socket.get_mut().may_stop = filled > 0;
            match read_tls(session, &mut self.socket, &mut buffer[filled..]) {
                Ok(0) => break,
                Ok(count) => filled += count,
                // What came before a failure is still good, and the next read fails again.
                Err(_) if filled > 0 => break,
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let socket = self.socket.get_mut();
        let Some(session) = &mut self.session else { return socket.write(bytes) };
        let mut taken = 0;
        let mut has_room = send_some(session, socket)?;
        while has_room && taken < bytes.len() {
            let count = session.writer().write(&bytes[taken..])?;
            taken += count;
            has_room = send_some(session, socket)? && count > 0;
        }
        if taken == 0 && !bytes.is_empty() {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(session) = &mut self.session else { return Ok(()) };
        if send_some(session, self.socket.get_mut())? {
            Ok(())
        } else {
            Err(ErrorKind::WouldBlock.into())
        }
    }
}

fn read_tls(
    session: &mut Connection,
    socket: &mut BufReader<Socket>,
    buffer: &mut [u8],
) -> io::Result<usize> {
    loop {
        match session.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            // Our protocols frame their own messages, so a close without notice is just a close.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(0),
            result => return result,
        }
        // A failure sticks in the session; without this it would wait behind an empty socket.
        process_records(session, socket.get_mut())?;
        session.read_tls(socket)?;
        let was_handshaking = session.is_handshaking();
        process_records(session, socket.get_mut())?;
        if was_handshaking {
            send_some(session, socket.get_mut())?;
        }
    }
}

fn process_records(session: &mut Connection, socket: &mut Socket) -> io::Result<()> {
    let Err(error) = session.process_new_packets() else { return Ok(()) };
    // The alert that tells the peer why is a courtesy.
    let _ = send_some(session, socket);
    Err(io::Error::new(ErrorKind::InvalidData, error))
}

/// Sends waiting TLS records. False means that the socket filled up first.
fn send_some(session: &mut Connection, socket: &mut Socket) -> io::Result<bool> {
    while session.wants_write() {
        match session.write_tls(socket) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // rustls must still be told, since that is when it shrinks its buffer.
        if self.is_drained && self.may_stop {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = (&*self.tcp).read(buffer)?;
        self.is_drained = count < buffer.len();
        Ok(count)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.tcp).write(bytes)
    }

    fn write_vectored(&mut self, parts: &[io::IoSlice]) -> io::Result<usize> {
        (&*self.tcp).write_vectored(parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Source for Stream {
    fn register(&mut self, registry: &Registry, token: Token, wanted: Interest) -> io::Result<()> {
        SourceFd(&self.socket().as_raw_fd()).register(registry, token, wanted)
    }

    fn reregister(
        &mut self,
        registry: &Registry,
        token: Token,
        wanted: Interest,
    ) -> io::Result<()> {
        SourceFd(&self.socket().as_raw_fd()).reregister(registry, token, wanted)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        SourceFd(&self.socket().as_raw_fd()).deregister(registry)
    }
}
