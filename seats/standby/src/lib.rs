//! Keeps one cluster as a copy of another, and lets it take over. See docs/recovery.md.
//!
//! It keeps nothing itself. Each step reads the two maps and the partitions' records, and makes one
//! change that is refused if those have moved on. So any command may be killed, or run twice at once.

mod clock;
mod cluster;
mod follow;
mod lag;
mod lost;
mod mover;
pub mod roles;
mod sender;

use std::time::Duration;

use anyhow::Result;
use braidstream_admin::Admin;
use braidstream_net::Transport;

use crate::cluster::Cluster;
pub use crate::follow::{Ending, Options};
pub use crate::lost::Losses;
use crate::mover::Mover;
use crate::roles::{Promotion, Roles};

/// An error that waiting will not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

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

    /// Returns how long nothing was sold, unless an earlier run had stopped the source.
    pub fn switch(&self) -> Result<Option<Duration>> {
        self.roles().switch(&mut Mover::new(self, None))
    }

    /// Lets a source sell again whose switchover was interrupted. Returns whether there was one.
    pub fn cancel_switch(&self) -> Result<bool> {
        self.roles().cancel_switch()
    }

    fn roles(&self) -> Roles<'_> {
        Roles { source: &self.source, standby: &self.standby }
    }

    fn reversed(&self) -> Self {
        let Self { source, standby, source_links, standby_links } = self.clone();
        Self {
            source: standby,
            standby: source,
            source_links: standby_links,
            standby_links: source_links,
        }
    }
}

/// `old` makes a client of the cluster that it replaces, given the addresses that are on record.
pub fn promote(admin: Admin, old: impl FnOnce(&[String]) -> Result<Admin>) -> Result<Promotion> {
    roles::promote(&Cluster::new(admin, "--node"), |it| Ok(Cluster::new(old(it)?, "--source")))
}

/// Lets a source drop its deletions as soon as its own copies have them. Returns whether it kept them.
pub fn forget(admin: Admin) -> Result<bool> {
    roles::forget(&Cluster::new(admin, "--node"))
}

/// See [`roles::announce_loss`].
pub fn announce_loss(admin: Admin) -> Result<()> {
    roles::announce_loss(&Cluster::new(admin, "--node"))
}
