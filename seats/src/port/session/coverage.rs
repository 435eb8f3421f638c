//! Keeps a library from missing keys when it sends `KEYS`, `SCAN`, `DBSIZE` or a flush to each node
//! that it knows. These commands name no key, so no `MOVED` tells it that its slot map is old, and
//! a node cannot tell which map it has. See journal/listings.md.
//!
//! The errors have the code `ERR`, since libraries resend `TRYAGAIN` to the same node, in silence.

use braidstream_config::Listings;

use super::cluster::NO_MAP;
use super::{Failure, Session};
use crate::commands::Extent;
use crate::port::partition_of;
use crate::port::view::View;

const MAY_MISS_KEYS: &str = "ERR after a move or a restart a library's listing or flush is refused, \
    since it could miss keys; use CLUSTERSCAN or `braidstream flush`, or accept that with \
    listings = \"unguarded\" in the nodes' configs";
pub(super) const MOVED_MEANWHILE: &str =
    "ERR partitions have moved; start again on every node, or use CLUSTERSCAN";

impl Session {
    /// Those of this port that may have such keys, in order.
    pub(super) fn partitions_in(&self, extent: Extent, view: &View) -> Vec<u16> {
        match self.database.slot().filter(|_| extent == Extent::Database) {
            Some(slot) => vec![partition_of(slot, view.partitions())],
            None => view.my_partitions().collect(),
        }
    }

    pub(super) fn check_coverage(&self, view: &View, mode: Listings) -> Result<(), Failure> {
        if !view.has_map() {
            return Err(NO_MAP.into());
        }
        // A tool such as valkey-cli asks about one node. It names no library, and fetches no map.
        let is_library = !self.identity.library.is_empty() || self.has_fetched_map;
        if is_library && view.topology.may_have_moved && mode == Listings::Guarded {
            return Err(MAY_MISS_KEYS.into());
        }
        Ok(())
    }
}
