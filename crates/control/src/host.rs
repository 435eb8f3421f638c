//! What the control plane needs from its machine. A simulation supplies its own, and runs the rest
//! as it is. Timers are tokio's, which a simulation can drive.

use std::io;
use std::time::Duration;

use braidstream_cluster::{Lineage, Provenance};
use braidstream_net::Holder;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Error;

/// Threads, the wall clock, and connections to other nodes.
pub trait Host: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs work that waits for the disk, or takes long.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// Since 1970.
    fn wall_time(&self) -> Duration;

    /// Succeeds if anything listens at `address`, even a process that is paused.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Opening>>;

    /// See [`braidstream_net::Transport::dial_former`]. A host without TLS has no former CA.
    fn dial_former<'a>(&'a self, _address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

impl dyn Host {
    pub(crate) fn spawn_until(
        &self,
        stopped: &CancellationToken,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.spawn(Box::pin(stopped.clone().run_until_cancelled_owned(task).map(drop)));
    }

    pub(crate) async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, result) = oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(sender.send(work()))));
        result.await.map_err(|_| Error::Stopped)
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    /// Who the other end has proved to be.
    fn holder(&self) -> Holder;
}

pub type Connection = Box<dyn Socket>;
/// The TLS handshake on a new connection, if there is to be one.
pub type Opening = BoxFuture<'static, io::Result<Connection>>;
/// The connections that arrive at the control port. Dropping it closes the port.
pub type Callers = BoxStream<'static, Caller>;

pub struct Caller {
    pub address: String,
    pub opening: Opening,
    /// Ends when the caller's time to say who it is has run out.
    pub expiry: BoxFuture<'static, io::Error>,
}

/// The Raft file, as a list of frames. Each call blocks, and has synced when it returns.
pub trait Disk: Send {
    /// Empty if the file is missing or corrupt.
    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error>;

    /// Starts the file anew, in one atomic step.
    fn replace(&mut self, frame: &[u8]) -> io::Result<()>;

    fn append(&mut self, frame: &[u8]) -> io::Result<()>;

    /// Fails if another program has removed or changed the file since the last write.
    fn check(&self) -> io::Result<()>;

    /// Call it after `read`.
    fn label(&self) -> Label;

    fn set_label(&mut self, label: Label) -> io::Result<()>;
}

/// Says whose data lies beside the Raft file, and outlasts that file (N2, N3).
#[derive(Clone, Default, PartialEq)]
pub struct Label {
    pub lineage: Option<Lineage>,
    pub provenance: Option<Provenance>,
}

/// A few hundred bytes that outlast the process, but not the machine's boot. They must never go
/// back to an earlier state, and only one running process may have them (F9).
pub trait BootRecord: Send + Sync {
    /// Empty if there are none.
    fn read(&self) -> Vec<u8>;

    /// Does not wait for a disk. If it fails, the earlier bytes must be gone.
    fn write(&self, bytes: &[u8]);
}

/// For nodes that are started and stopped inside one program.
#[derive(Default)]
pub struct MemoryRecord(Mutex<Vec<u8>>);

impl BootRecord for MemoryRecord {
    fn read(&self) -> Vec<u8> {
        self.0.lock().clone()
    }

    fn write(&self, bytes: &[u8]) {
        *self.0.lock() = bytes.into();
    }
}
