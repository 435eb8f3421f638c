//! Decides when a node is cut off: its map may be old, so its clients should ask another (rule H5).

use std::collections::BTreeSet;

use braidstream_replication::{Millis, NodeId};

/// Clients stay through a shorter doubt, since leaving costs them their connections.
const CUT_OFF_AFTER: Millis = 1_000;

/// The members that may have a newer map than this node's.
#[derive(Default)]
pub(crate) struct Doubts {
    /// Those without a link, if they are enough to go on without this node.
    pub unlinked: Vec<NodeId>,
    /// Those that have named a newer map or no longer hear this node, or all while its disk holds one up.
    pub ahead: Vec<NodeId>,
    /// Those whose links have just begun, and that have named no map yet.
    pub silent: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct Isolation {
    /// The version of the map that is in doubt, and since when.
    doubt: Option<(u64, Millis)>,
    /// A new map does not end this wait, since it brings no links.
    unlinked_since: Option<Millis>,
    cut_off_from: Vec<NodeId>,
}

impl Isolation {
    /// Returns whether a cut has begun or ended.
    pub fn review(&mut self, map_version: u64, doubts: Doubts, now: Millis) -> bool {
        let was_cut_off = self.is_cut_off();
        let Doubts { unlinked, ahead, mut silent } = doubts;
        // One peer's bad line would otherwise cut off all the nodes that it has links to.
        silent.retain(|_| was_cut_off);
        self.unlinked_since = (!unlinked.is_empty()).then(|| self.unlinked_since.unwrap_or(now));
        let doubted = BTreeSet::from_iter([unlinked, ahead, silent].concat());
        let since = self.doubt.filter(|it| it.0 == map_version).map_or(now, |it| it.1);
        self.doubt = (!doubted.is_empty()).then_some((map_version, since));
        let has_lasted = now >= since.min(self.unlinked_since.unwrap_or(now)) + CUT_OFF_AFTER;
        self.cut_off_from = if has_lasted { Vec::from_iter(doubted) } else { Vec::new() };
        was_cut_off != self.is_cut_off()
    }

    pub fn is_cut_off(&self) -> bool {
        !self.cut_off_from.is_empty()
    }

    pub fn lacks_majority(&self) -> bool {
        self.unlinked_since.is_some()
    }

    pub fn cut_off_from(&self) -> &[NodeId] {
        &self.cut_off_from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds of the doubts that `doubts_at` gives.
    fn is_cut_off(map_version_at: fn(Millis) -> u64, doubts_at: fn(Millis) -> Doubts) -> bool {
        let mut isolation = Isolation::default();
        for now in (0..=10_000).step_by(100) {
            isolation.review(map_version_at(now), doubts_at(now), now);
        }
        isolation.is_cut_off()
    }

    fn unlinked(_: Millis) -> Doubts {
        Doubts { unlinked: vec![1, 2], ..Doubts::default() }
    }

    fn silent(_: Millis) -> Doubts {
        Doubts { silent: vec![1], ..Doubts::default() }
    }

    #[test]
    fn a_node_without_links_is_cut_off_although_the_map_keeps_changing() {
        assert!(is_cut_off(|_| 1, unlinked));
        assert!(is_cut_off(|now| now / 500, unlinked));
    }

    #[test]
    fn a_node_that_keeps_getting_maps_is_not_cut_off_by_newer_ones() {
        let ahead = |_| Doubts { ahead: vec![1], ..Doubts::default() };
        assert!(is_cut_off(|_| 1, ahead) && !is_cut_off(|now| now / 500, ahead));
    }

    #[test]
    fn a_link_that_has_named_no_map_prolongs_a_cut_and_begins_none() {
        assert!(!is_cut_off(|_| 1, silent));
        assert!(is_cut_off(|_| 1, |now| if now < 5_000 { unlinked(now) } else { silent(now) }));
    }
}
