//! What a node says of its Raft group, and which of two groups goes on (N3).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::Map;
use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// A Raft group and its members, as one node's newest map describes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Side {
    /// With their control addresses.
    pub members: BTreeMap<NodeId, String>,
    /// [Dates](Map::last_elected) those addresses.
    #[serde(default)]
    pub last_elected: Incarnation,
    /// Those that it removed, and did not give up.
    removed: BTreeSet<NodeId>,
    /// Its takeovers that gave nodes up, the oldest first.
    partings: Vec<Parting>,
    /// The node is registered, and follows a leader.
    pub has_leader: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Parting {
    /// Version 0.2.0 recorded none.
    survivors: Option<BTreeSet<NodeId>>,
    given_up: BTreeSet<NodeId>,
    /// No client has written since, so the side loses nothing by stopping.
    is_idle: bool,
}

impl Side {
    pub fn of(map: &Map, has_leader: bool) -> Self {
        let members = map.members().map(|it| (it.info.id, it.info.control_address.clone()));
        let members = members.filter(|(id, _)| !map.was_given_up(*id)).collect();
        let removed = map.removed().iter().copied().filter(|&id| !map.was_given_up(id)).collect();
        let recorded = map.splits().iter().enumerate().map(|(index, split)| Parting {
            survivors: Some(split.survivors.clone()),
            given_up: split.given_up.keys().copied().collect(),
            is_idle: index >= map.splits_written_after(),
        });
        let mut partings = Vec::from_iter(recorded);
        let mut given_up = map.given_up().clone();
        given_up.retain(|id| !partings.iter().any(|it| it.given_up.contains(id)));
        if !given_up.is_empty() {
            partings.insert(0, Parting { survivors: None, given_up, is_idle: false });
        }
        Self { members, last_elected: map.last_elected(), removed, partings, has_leader }
    }

    pub fn has_removed(&self, node: NodeId) -> bool {
        self.removed.contains(&node)
    }

    /// Whether this side has gone on without `node`, which describes its own as `other`.
    pub fn excludes(&self, node: NodeId, other: &Self) -> bool {
        self.partings.iter().any(|it| it.given_up.contains(&node)) || self.is_stranger(node, other)
    }

    /// Whether `other` has added `node` since they parted. This side may have one with the same id.
    pub fn is_stranger(&self, node: NodeId, other: &Self) -> bool {
        self.parting_from(other).is_some_and(|parting| {
            !(self.survivors_of(parting).contains(&node) || parting.given_up.contains(&node))
                && other.members.get(&node).is_some_and(|at| self.members.get(&node) != Some(at))
        })
    }

    /// Of two sides that have parted, just one outranks the other.
    pub fn outranks(&self, other: &Self) -> bool {
        self.rank_beside(other) > other.rank_beside(self)
    }

    fn rank_beside(&self, other: &Self) -> impl Ord {
        let Some(parting) = self.parting_from(other) else { return (true, None) };
        let survivors = self.survivors_of(parting);
        // A takeover is void if the other side did without its nodes in the ordinary way, or if it
        // was made on copies of their disks. A survivor that has moved looks like a copy.
        let is_copy = |id, at| parting.is_idle && other.members.get(id).is_some_and(|it| it != at);
        let is_void = survivors.is_subset(&other.removed)
            || self.members.iter().all(|(id, at)| other.has_removed(*id) || is_copy(id, at));
        // A side that has one of them as a member may call that one, and is then told to stop.
        let is_called = survivors.iter().any(|id| other.members.contains_key(id));
        let (count, ids) = (survivors.len(), (survivors, parting.given_up.clone()));
        (!is_void, Some((is_called, !parting.is_idle, count, Reverse(ids))))
    }

    /// The first of its takeovers that `other` lacks.
    fn parting_from(&self, other: &Self) -> Option<&Parting> {
        self.partings.iter().find(|own| {
            let is_same =
                |it: &Parting| it.survivors == own.survivors && it.given_up == own.given_up;
            !other.partings.iter().any(is_same)
        })
    }

    fn survivors_of(&self, parting: &Parting) -> BTreeSet<NodeId> {
        parting.survivors.clone().unwrap_or_else(|| self.members.keys().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(members: &[NodeId]) -> Side {
        Side {
            members: members.iter().map(|&id| (id, format!("{id}"))).collect(),
            ..<_>::default()
        }
    }

    /// After a takeover by `survivors`, and a write.
    fn forced(survivors: &[NodeId], given_up: &[NodeId]) -> Side {
        let parting = Parting {
            survivors: Some(survivors.iter().copied().collect()),
            given_up: given_up.iter().copied().collect(),
            is_idle: false,
        };
        Side { partings: vec![parting], ..group(survivors) }
    }

    impl Side {
        fn idle(mut self) -> Self {
            self.partings.iter_mut().for_each(|it| it.is_idle = true);
            self
        }

        fn moved(mut self) -> Self {
            self.members.values_mut().for_each(|at| at.push('\''));
            self
        }

        fn now(self, members: &[NodeId], removed: &[NodeId]) -> Self {
            let (members, removed) = (group(members).members, removed.iter().copied().collect());
            Self { members, removed, ..self }
        }
    }

    #[test]
    fn the_side_that_goes_on() {
        let (old, lone) = (|| group(&[0, 1, 2]), || forced(&[2], &[0, 1]));
        let pair = || forced(&[3, 4], &[0, 1, 2]);
        for (case, winner, loser) in [
            ("the lost site returns", lone().idle(), old()),
            ("the survivor has moved, and serves", lone().moved(), old()),
            ("the survivor was replaced", lone().idle().now(&[3, 4, 5], &[2]), old()),
            ("the survivor has moved and grown", lone().idle().now(&[2, 3], &[]).moved(), old()),
            ("the lost site is older than the survivors", pair(), old()),
            ("a copy was forced", old(), lone().idle().moved()),
            ("the survivor was removed", old().now(&[0, 1, 3], &[2]), lone()),
            ("and a takeover followed", forced(&[3], &[0, 1]).now(&[3], &[2]), lone()),
            ("all that is left was removed", old().now(&[0, 4], &[3]), pair().now(&[3], &[4])),
            (
                "the survivor was removed, but not a node that it added",
                old().now(&[0, 1], &[2]),
                lone().now(&[2, 3], &[]),
            ),
            (
                "the other still has the survivor",
                lone(),
                forced(&[0, 1], &[3]).now(&[0, 1, 2], &[]),
            ),
            ("a stale node never knew them", pair(), forced(&[0], &[1, 2])),
            ("only one side has writes", lone(), forced(&[0, 1], &[2]).idle()),
            ("both have", forced(&[0, 1], &[2]), lone()),
            ("as many survivors", forced(&[0], &[1, 2]), lone()),
        ] {
            assert!(winner.outranks(&loser) && !loser.outranks(&winner), "{case}");
        }
    }

    #[test]
    fn a_node_that_the_other_side_added_is_excluded_and_one_that_lags_is_not() {
        let own = forced(&[2], &[0, 1]).now(&[2, 3], &[]);
        assert!(own.excludes(0, &Side::default()) && own.excludes(4, &group(&[0, 1, 2, 4])));
        assert!(own.excludes(3, &group(&[0, 1, 2, 3]).moved()));
        assert!(!own.excludes(2, &group(&[0, 1, 2]).moved()) && !own.excludes(4, &Side::default()));
        assert!(!own.excludes(4, &own.clone().now(&[2, 3, 4], &[])));
    }
}
