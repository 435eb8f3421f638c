//! Tells an old disk from one that has served with old snapshots of other machines (N3).
//!
//! Both have missed a move or removal, and their terms and epochs may be the cluster's own. But
//! snapshots serve only once their processes have registered, with random tokens that the cluster
//! never saw. So the map remembers registrations, and each folder notes those that it served under.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::Map;
use crate::Member;

/// For each member. Every handshake carries them.
const REMEMBERED: usize = 16;

/// An incarnation, and half of the token with which its process registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Registration(Incarnation, u32);

impl Registration {
    fn of(member: &Member) -> Self {
        Self(member.incarnation, member.token as u32)
    }
}

/// Each node's latest registrations, the oldest first. It is empty before cluster version 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Registrations(BTreeMap<NodeId, VecDeque<Registration>>);

/// What a data folder notes of the last map in which it served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    departures: u64,
    own: (NodeId, Registration),
    /// A process can be drawn into serving with snapshots while it runs. Then only this is foreign.
    newest: (NodeId, Registration),
}

impl Provenance {
    /// Rises with each that one folder notes in one lineage.
    pub fn date(&self) -> (u64, Incarnation) {
        (self.departures, self.newest.1.0)
    }

    pub fn has_registrations_of(&self, other: &Self) -> bool {
        (self.own, self.newest) == (other.own, other.newest)
    }
}

impl Registrations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the folder may have served apart from this cluster, which has committed that many
    /// `departures`. A folder that has missed one is of the cluster's past, if it is the cluster's.
    pub fn disown(&self, folder: &Provenance, departures: u64) -> bool {
        let of = |node| self.0.get(&node).into_iter().flatten();
        let is_known = |(node, registration)| of(node).any(|&it| it == registration);
        departures > folder.departures && !(is_known(folder.own) && is_known(folder.newest))
    }
}

impl Map {
    pub fn registrations(&self) -> &Arc<Registrations> {
        &self.registrations
    }

    /// What the folder of `node` must note while it serves in this map.
    pub fn provenance(&self, node: NodeId) -> Option<Provenance> {
        let entry = |member: &Member| (member.info.id, Registration::of(member));
        let newest = self.members().max_by_key(|member| member.incarnation)?;
        let (own, newest) = (entry(self.member(node)?), entry(newest));
        (self.cluster_version >= 3).then(|| Provenance {
            departures: self.departures(),
            own,
            newest,
        })
    }

    /// Remembers the present registration of `node`.
    pub(super) fn note_registration(&mut self, node: NodeId) {
        let member = self.members.get(&node).filter(|it| it.incarnation != 0);
        let Some(new) = member.map(Registration::of).filter(|_| self.cluster_version >= 3) else {
            return;
        };
        let known = Arc::make_mut(&mut self.registrations).0.entry(node).or_default();
        if known.back() != Some(&new) {
            known.push_back(new);
            known.drain(..known.len().saturating_sub(REMEMBERED));
        }
    }

    /// Thins out those of removed nodes, but for the nodes that started last, which an absent member
    /// may have noted. Each keeps one, since a cluster without keys can add it again, with its folder.
    pub(super) fn forget_registrations(&mut self) {
        let all = Arc::make_mut(&mut self.registrations).0.iter_mut();
        let mut removed = Vec::from_iter(all.filter(|it| !self.members.contains_key(it.0)));
        removed.sort_by_key(|(_, known)| known.back().map(|it| it.0));
        for (_, known) in removed.into_iter().rev().skip(REMEMBERED) {
            known.drain(..known.len().saturating_sub(1));
        }
    }
}
