//! Keeps a library from missing keys when it sends `KEYS`, `SCAN`, `DBSIZE` or a flush to each node
//! that it knows. These commands name no key, so no `MOVED` tells it that its slot map is old.
//!
//! The errors have the code `ERR`, since libraries resend `TRYAGAIN` to the same node, in silence.

use std::time::{Duration, Instant};

use super::cluster::NO_MAP;
use super::{Failure, Session};
use crate::port::view::View;

const OLD_MAP: &str = "ERR partitions have moved to a node that this client may not know; \
    use a new client, or CLUSTERSCAN";
pub(super) const MOVED_MEANWHILE: &str =
    "ERR partitions have moved; start again on every node, or use CLUSTERSCAN";
/// A library may connect to a node only when its turn comes, after it has asked others for this long.
const EARLIER_TURNS: Duration = Duration::from_secs(10);

pub(super) struct Coverage {
    opened: Instant,
    /// When the connection opened, or last fetched the slot map.
    mapped_at: Instant,
    has_fetched_map: bool,
    /// The last of this node's moves that it has been told of.
    told_of: Option<Instant>,
}

impl Coverage {
    pub fn new(opened: Instant) -> Self {
        Self { opened, mapped_at: opened, has_fetched_map: false, told_of: None }
    }

    pub fn note_map_fetched(&mut self, now: Instant) {
        (self.mapped_at, self.has_fetched_map) = (now, true);
    }
}

impl Session {
    pub(super) fn check_coverage(&mut self, view: &View) -> Result<(), Failure> {
        if !view.has_map() {
            return Err(NO_MAP.into());
        }
        // A tool such as valkey-cli asks about one node. It names no library, and fetches no map.
        let is_named = !self.identity.library.is_empty();
        let Coverage { opened, mapped_at, has_fetched_map, told_of } = &mut self.coverage;
        if (is_named || *has_fetched_map) && view.newcomer_at.is_some_and(|at| at > *mapped_at) {
            return Err(OLD_MAP.into());
        }
        let is_news = std::mem::replace(told_of, view.moved_at) != view.moved_at;
        if is_named && is_news && view.moved_at.is_some_and(|at| at + EARLIER_TURNS > *opened) {
            return Err(MOVED_MEANWHILE.into());
        }
        Ok(())
    }
}
