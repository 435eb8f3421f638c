//! Failures that stop the store. Damage found by loading is not one of them.

use std::io;
use std::path::PathBuf;

use braidstream_replication::PartitionId;

use crate::{FileName, Identity};

/// A failure that stops the store.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk that holds the data folder is full: free some space and restart ({0})")]
    DiskFull(io::Error),
    #[error("disk error in the data folder: {0}")]
    Io(io::Error),
    #[error("cannot open the data folder {path:?}: {error}")]
    Open { path: PathBuf, error: io::Error },
    #[error("the data folder {0:?} is in use by another process")]
    Locked(PathBuf),
    #[error("the data folder {path:?} belongs to {found}, but this is {expected}")]
    WrongIdentity { path: PathBuf, found: Identity, expected: Identity },
    #[error(
        "the data folder {path:?} has format {found}, and this program reads format {supported}: \
         run the version that wrote it"
    )]
    UnknownFormat { path: PathBuf, found: u32, supported: u32 },
    #[error(
        "cannot tell whose data {path:?} holds ({problem}): restore that file, or empty the \
         folder so that the node is refilled from its peers"
    )]
    UnknownOwner { path: PathBuf, problem: String },
    #[error(
        "{path:?} was {how} while the node was running, so its writes are no longer safe there: \
         start the node again, and it is repaired from its peers"
    )]
    Changed { path: PathBuf, how: &'static str },
    #[error(
        "neither the checkpoint of partition {partition} nor the log in or just after {segment} can \
         be read: start the node again once one of them can, or empty the folder so that the node \
         is refilled from its peers"
    )]
    Unread { partition: PartitionId, segment: FileName },
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull(error),
            _ => Self::Io(error),
        }
    }
}
