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
use crate::port::shared::Shared;
use crate::port::view::View;

const MAY_MISS_KEYS: &str = "ERR after a move or a restart an application's listing or flush is refused, \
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

    pub(super) fn check_coverage(&self, view: &View, shared: &Shared) -> Result<(), Failure> {
        if !view.has_map() {
            return Err(NO_MAP.into());
        }
        // An operator's valkey-cli asks about one node. It names no library, and fetches no map. Nor
        // need a library do either on this connection, so only the login tells them apart.
        let is_operator =
            self.identity.library.is_empty() && !self.has_fetched_map && self.is_admin(shared);
        let is_guarded = shared.config.listings == Listings::Guarded;
        if !is_operator && view.topology.may_have_moved && is_guarded {
            return Err(MAY_MISS_KEYS.into());
        }
        Ok(())
    }
}
