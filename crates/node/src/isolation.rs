//! Decides when a node is cut off: its map may be old, so its clients should ask another (rule H5).

use braidstream_replication::{Millis, NodeId};

/// Clients stay through a shorter doubt, since leaving costs them their connections.
const CUT_OFF_AFTER: Millis = 1_000;

#[derive(Default)]
pub(crate) struct Isolation {
    /// The version of the map that is in doubt, and since when.
    doubt: Option<(u64, Millis)>,
    cut_off_from: Vec<NodeId>,
}

impl Isolation {
    /// Takes the members that may have a newer map than this node's. Returns whether that began or
    /// ended a cut.
    pub fn review(&mut self, map_version: u64, may_be_ahead: Vec<NodeId>, now: Millis) -> bool {
        let was_cut_off = self.is_cut_off();
        let since = self.doubt.filter(|it| it.0 == map_version).map_or(now, |it| it.1);
        self.doubt = (!may_be_ahead.is_empty()).then_some((map_version, since));
        self.cut_off_from = if now >= since + CUT_OFF_AFTER { may_be_ahead } else { Vec::new() };
        was_cut_off != self.is_cut_off()
    }

    pub fn is_cut_off(&self) -> bool {
        !self.cut_off_from.is_empty()
    }

    pub fn cut_off_from(&self) -> &[NodeId] {
        &self.cut_off_from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds without links to nodes 1 and 2.
    fn is_cut_off(map_version_at: impl Fn(Millis) -> u64) -> bool {
        let mut isolation = Isolation::default();
        for now in (0..=10_000).step_by(100) {
            isolation.review(map_version_at(now), vec![1, 2], now);
        }
        isolation.is_cut_off()
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_node_without_links_is_cut_off_although_the_map_keeps_changing() {
        assert!(is_cut_off(|_| 1));
        assert!(is_cut_off(|now| now / 500), "known bug: each new map restarts the wait");
    }
}
