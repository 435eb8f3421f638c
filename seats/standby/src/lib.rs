//! Keeps one cluster as a copy of another, and lets it take over. See docs/recovery.md.
//!
//! It keeps nothing itself. Each step reads the two maps and the partitions' records, and makes one
//! change that is refused if those have moved on. So any command may be killed, or run twice at once.

mod clock;
mod cluster;
mod follow;
mod join;
mod lag;
mod lost;
mod promote;
mod sender;
mod switch;

use braidstream_admin::Admin;
use braidstream_net::Transport;

use crate::cluster::Cluster;
pub use crate::follow::{Ending, Options};
pub use crate::lost::Losses;
pub use crate::promote::{Promotion, forget, promote};

/// An error that waiting will not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refused(String);

/// Like `anyhow::ensure`, with a [`Refused`].
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        anyhow::ensure!($condition, $crate::Refused(format!($($message)+)))
    };
}
use require;

/// The cluster that sells or is about to, and the one that follows it or is about to.
#[derive(Clone)]
pub struct Pair {
    source: Cluster,
    standby: Cluster,
    /// For the source's link ports.
    source_links: Transport,
    /// For the standby's, from which its lost writes are read.
    standby_links: Transport,
}

impl Pair {
    pub fn new(source: (Admin, Transport), standby: (Admin, Transport)) -> Self {
        let ((source, source_links), (standby, standby_links)) = (source, standby);
        let (source, standby) = (Cluster::new(source, "--source"), Cluster::new(standby, "--node"));
        Self { source, standby, source_links, standby_links }
    }
}
