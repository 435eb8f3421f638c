//! A summary, for `status`, of what forcing some partitions' elections could lose.

use std::collections::BTreeSet;
use std::fmt;

use braidstream_replication::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use super::health::name_nodes;
use super::view::View;
use super::votes::Votes;

/// `Display` says it in words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// How many of the partitions have no copy with data left.
    pub lose_all_keys: usize,
    /// How many others may have acknowledged writes that only the missing copies hold.
    pub may_lose_writes: usize,
    /// The rest lose nothing, unless the disk of one of these nodes has gone back.
    pub unproven_nodes: BTreeSet<NodeId>,
}

impl Risk {
    pub(super) fn of(view: &View, partitions: &[PartitionId]) -> Self {
        let mut risk = Self::default();
        for (id, partition) in
            partitions.iter().filter_map(|&id| Some((id, view.map.partition(id)?)))
        {
            let votes = Votes::collect(view, id, partition);
            if let Some(nodes) = votes.doubted() {
                risk.unproven_nodes.extend(nodes);
            } else if votes.answers.iter().any(|(_, position)| position.branch_epoch > 0) {
                risk.may_lose_writes += 1;
            } else {
                risk.lose_all_keys += 1;
            }
        }
        risk
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let losses = [
            (self.lose_all_keys, "lose all their keys"),
            (self.may_lose_writes, "may lose their latest acknowledged writes"),
        ];
        let losses = losses.iter().filter(|(count, _)| *count > 0);
        let mut parts =
            Vec::from_iter(losses.map(|(count, loss)| format!("{count} of them {loss}")));
        if parts.is_empty() || !self.unproven_nodes.is_empty() {
            let scope = if parts.is_empty() { "" } else { "in the rest " };
            let unproven = Vec::from_iter(self.unproven_nodes.iter().copied());
            parts.push(format!("{scope}{}", no_write_is_lost_unless(&unproven)));
        }
        f.write_str(&parts.join(", and "))
    }
}

/// After a reboot, only an operator can know whether a node still has the disk that it had.
pub fn no_write_is_lost_unless(unproven: &[NodeId]) -> String {
    let disk = match unproven {
        [] => return "no write is lost".into(),
        [_] => "the disk",
        _ => "a disk",
    };
    format!("no write is lost unless {disk} of {} was replaced or restored", name_nodes(unproven))
}
