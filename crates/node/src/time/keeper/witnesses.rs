//! In a large cluster, a few members that agree stand in for most (rule T4).

use std::cmp::Reverse;

use braidstream_cluster::Map;
use braidstream_replication::NodeId;
use smallvec::SmallVec;

use super::Timekeeper;
use crate::time::readings::Reading;
use crate::time::{Bounds, WITNESSES};

/// The members that are not in the rack of `node`. None if no racks are named.
pub(super) fn in_other_racks(map: &Map, node: NodeId) -> Vec<NodeId> {
    let own = map.member(node).and_then(|it| it.info.rack.as_ref());
    map.counted().filter(|it| it.info.rack.as_ref() != own).map(|it| it.info.id).collect()
}

impl Timekeeper {
    pub(super) fn uses_witnesses(&self) -> bool {
        self.majority() > WITNESSES
    }

    /// Until most members have renewed it, every request needs most.
    pub(super) fn end_lease(&mut self) {
        self.lease.end(self.round);
        if self.uses_witnesses() {
            self.ask_all();
        }
    }

    /// Returns whether the answer calls for a full review, whose cost grows with the cluster.
    pub(super) fn take_answer(&mut self, peer: NodeId, reading: Reading) -> bool {
        let Some(before) = self.readings.latest.insert(peer, reading) else { return true };
        let agrees = self.agrees_with(&reading);
        // It may be the only witness whose clock is still right.
        if !agrees && self.agrees_with(&before) {
            self.end_lease();
        }
        !agrees || !self.uses_witnesses() || before.round < self.schedule.last_round_to_all()
    }

    /// Returns whether a further round has been witnessed.
    pub(super) fn review_witnesses(&mut self) -> bool {
        let by_most = self.estimate.answered_by_most();
        self.lease.note_answered_by_most(by_most);
        let new = self.witnessed_bounds();
        self.estimate.witnessed = new.or(self.estimate.witnessed).filter(|it| it.round > by_most);
        new.is_some()
    }

    /// They span every witness's clock, so one right clock among those is enough.
    fn witnessed_bounds(&self) -> Option<Bounds> {
        (self.uses_witnesses() && self.is_own_clock_a_witness()).then_some(())?;
        let witnesses = self.newest_witnesses()?;
        let (&&Reading { round, asked_at, .. }, own) = (witnesses.last()?, self.own_reading());
        let when_asked = asked_at + self.estimate.own_offset;
        let with_own = || witnesses.iter().copied().chain([&own]);
        let latest_wall = witnesses.iter().map(|it| it.wall).max()?;
        let bounds = Bounds {
            round,
            upper: witnesses.iter().map(|it| it.steady).max()?.max(when_asked),
            wall_upper: (latest_wall - self.estimate.lag).max(asked_at + self.own_wall()),
            reached: with_own().map(|it| it.steady).min()?,
            passed: with_own().map(|it| it.reached(self.estimate.lag)).min()?,
            // Most wall clocks may have stepped, and none of these.
            is_lag_in_doubt: true,
        };
        self.lease.covers(bounds.upper).then_some(bounds)
    }

    /// Just enough answers to rounds that lack bounds, the newest first.
    fn newest_witnesses(&self) -> Option<SmallVec<[&Reading; 8]>> {
        let answered = self.estimate.answered();
        let mut fresh: SmallVec<[_; 8]> = (self.readings.latest.iter())
            .filter(|(_, it)| it.round > answered && self.agrees_with(it))
            .collect();
        fresh.sort_by_key(|(_, it)| Reverse(it.round));
        let first_outside = fresh.iter().position(|&(&peer, _)| self.adds_a_rack(peer))?;
        let enough = fresh.get(..(WITNESSES - 1).max(first_outside + 1))?;
        Some(enough.iter().map(|&(_, it)| it).collect())
    }

    /// Whether this node and the peer are in as many racks as witnesses must be.
    pub(super) fn adds_a_rack(&self, peer: NodeId) -> bool {
        self.in_other_racks.is_empty() || self.in_other_racks.contains(&peer)
    }

    /// Whether this node's clocks agree with each other, and with most members' latest answers.
    pub(super) fn is_own_clock_a_witness(&self) -> bool {
        let agreeing = self.readings.latest.values().filter(|it| self.agrees_with(it));
        !self.readings.omits_own
            && self.agrees_with(&self.own_reading())
            && agreeing.count() + 1 >= self.majority()
    }
}
