//! Finds out from the nodes how time has gone between two goals.
//!
//! The goals' own times cannot show a step back that is shorter than the pause between them. But
//! cluster time goes back only if most members' does, and each counts its turns.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use braidstream_admin::{ClusterStatus, NodeStatus, ProcessTurns};
use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::Time;

/// Each node goes back when it next asks the others, which in a large, idle cluster takes seconds.
const STEP_SPREAD_MS: u64 = 10_000;

/// A time, with each node's process and turn at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub time: Time,
    turns: BTreeMap<NodeId, (Incarnation, u64)>,
    /// Any process with a higher one has started since. Backups of 0.6.0 do not say.
    last_incarnation: Option<Incarnation>,
}

/// How time got from one sighting to the next.
pub enum Passage {
    Steady,
    /// It has jumped, or may have. These stretches are known to have passed.
    Broken(Vec<RangeInclusive<Time>>),
}

impl Sighting {
    pub fn new(time: Time, status: &ClusterStatus) -> Self {
        let nodes = status.nodes.iter().filter(|node| node.incarnation > 0 && node.map_version > 0);
        let turns = nodes.map(|node| (node.id, (node.incarnation, node.clock_turn))).collect();
        let last_incarnation = status.map.counted().map(|it| it.incarnation).max();
        Self { time, turns, last_incarnation }
    }

    /// It takes most members' word. In a rolling restart too few may have run throughout, so then one
    /// will do that has kept hearing most, unless another contradicts it.
    pub fn is_in_the_turn_of(&self, status: &ClusterStatus) -> bool {
        let has_turned = |node: &NodeStatus| {
            let &(incarnation, turn) = self.turns.get(&node.id)?;
            (incarnation == node.incarnation).then_some(turn != node.clock_turn)
        };
        let is_witness = |node: &NodeStatus| {
            has_turned(node) == Some(false)
                && node.clock_agreed_since.is_some_and(|since| since <= self.time.0)
        };
        status.map.most_members(|id| status.node(id).and_then(has_turned) == Some(false))
            || (status.nodes.iter().any(is_witness)
                && !status.nodes.iter().any(|node| has_turned(node) == Some(true)))
    }

    /// `status` must be from the same turn as `time`.
    pub fn followed_by(&self, time: Time, status: &ClusterStatus) -> (Self, Passage) {
        let mut next = Self::new(time, status);
        if self.is_in_the_turn_of(status) {
            // These may be the first of most, so they go on counting as turned.
            for node in status.nodes.iter().filter(|node| has_just_turned(node)) {
                let before = self.turns.get(&node.id).filter(|it| it.0 == node.incarnation);
                next.turns.extend(before.map(|&before| (node.id, before)));
            }
            return (next, Passage::Steady);
        }
        let way_of = |id| status.node(id).and_then(|node| self.way_of(node, time));
        let mut ways = Vec::from_iter(status.map.counted().filter_map(|it| way_of(it.info.id)));
        ways.sort_by_key(|way| (self.repeated_in(way), way.iter().map(length).sum::<u64>()));
        // Take the most that a majority can have seen come again, and then pass. A member whose way
        // is unknown may have seen as much as any other.
        ways.truncate(status.map.counted().count().div_ceil(2));
        (next, Passage::Broken(ways.pop().unwrap_or_default()))
    }

    /// How many milliseconds of `way` were not the latest so far.
    fn repeated_in(&self, way: &[RangeInclusive<Time>]) -> u64 {
        let mut latest = self.time;
        let repeated = |stretch: &RangeInclusive<Time>| {
            let repeated = length(&(*stretch.start()..=latest.min(*stretch.end())));
            latest = latest.max(*stretch.end());
            repeated
        };
        way.iter().filter(|it| !it.is_empty()).map(repeated).sum()
    }

    /// What `node` has been through from this sighting to `time`, in all its processes.
    fn way_of(&self, node: &NodeStatus, time: Time) -> Option<Vec<RangeInclusive<Time>>> {
        // Of a node that was absent, only the later processes count.
        let absent = self.last_incarnation.filter(|&it| it < node.incarnation).zip(Some(u64::MAX));
        let (sighted, sighted_turn) = self.turns.get(&node.id).copied().or(absent)?;
        let mut turns = node.clock_turns.clone();
        let [_, end] = turns.last_mut()?;
        *end = time.0.min(*end);
        let present = ProcessTurns { incarnation: node.incarnation, turn: node.clock_turn, turns };
        let earlier = node.earlier_clock_turns.iter();
        let earlier = earlier.filter(|it| (it.incarnation, it.turn) >= (sighted, sighted_turn));
        let since_sighting = |ProcessTurns { incarnation, turn, mut turns }| {
            let ended_since = turn.checked_sub(sighted_turn).filter(|_| incarnation == sighted);
            if let Some(first) = ended_since.and_then(|it| turns.len().checked_sub(it as usize + 1))
            {
                turns.drain(..first);
                turns[0][0] = self.time.0 + 1;
            }
            turns.into_iter().map(|[from, to]| Time(from)..=Time(to))
        };
        Some(earlier.cloned().chain([present]).flat_map(since_sighting).collect())
    }
}

fn has_just_turned(node: &NodeStatus) -> bool {
    node.clock_turns.last().is_some_and(|&[from, to]| to < from + STEP_SPREAD_MS)
}

/// In milliseconds.
pub fn length(stretch: &RangeInclusive<Time>) -> u64 {
    (stretch.end().0 + 1).saturating_sub(stretch.start().0)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each node is given as its incarnation and its turns.
    fn status(nodes: [(Incarnation, &[[u64; 2]]); 3]) -> ClusterStatus {
        let info = |id| json!({"id": id, "client_address": format!("node:{id}"), "link_address": "", "control_address": ""});
        let found = json!({"Bootstrap": {"members": ([0, 1, 2].map(info)), "partitions": 1}});
        let mut map = ClusterStatus::default().map;
        map.apply(&serde_json::from_value(found).unwrap()).unwrap();
        let nodes = (0..).zip(nodes).map(|(id, (incarnation, turns))| NodeStatus {
            id,
            incarnation,
            map_version: 1,
            clock_turn: turns.len() as u64 - 1,
            clock_turns: turns.into(),
            ..Default::default()
        });
        ClusterStatus { nodes: nodes.collect(), map, ..Default::default() }
    }

    fn stretches(passage: Passage) -> Option<Vec<[u64; 2]>> {
        let Passage::Broken(stretches) = passage else { return None };
        Some(stretches.iter().map(|it| [it.start().0, it.end().0]).collect())
    }

    const STEADY: (Incarnation, &[[u64; 2]]) = (1, &[[0, 900]]);

    #[test]
    fn a_step_is_seen_though_the_nodes_go_back_one_by_one() {
        let turned = (1, &[[0, 700], [400, 900]][..]);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        let (second, passage) = first.followed_by(Time(600), &status([turned, STEADY, STEADY]));
        assert_eq!(stretches(passage), None);
        let (_, passage) = second.followed_by(Time(800), &status([turned, turned, STEADY]));
        assert_eq!(stretches(passage), Some(vec![[601, 700], [400, 800]]));
    }

    /// The way from time 100 to 2,000, if each node's first process saved these turns.
    fn way_after_restarts(saved: [&[[u64; 2]]; 3]) -> Option<Vec<[u64; 2]>> {
        let mut restarted = status([(2, &[[1_000, 2_000]]); 3]);
        for (node, turns) in restarted.nodes.iter_mut().zip(saved) {
            let turn = turns.len() as u64 - 1;
            node.earlier_clock_turns.push(ProcessTurns {
                incarnation: 1,
                turn,
                turns: turns.into(),
            });
        }
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        stretches(first.followed_by(Time(2_000), &restarted).1)
    }

    #[test]
    fn a_step_counts_if_most_saved_it_however_long_each_ran() {
        let (short, long) = (&[[0, 300], [200, 400]], &[[0, 300], [200, 990]]);
        let with_step = vec![[101, 300], [200, 400], [1_000, 2_000]];
        assert_eq!(way_after_restarts([short, STEADY.1, long]), Some(with_step));
        let without = vec![[101, 900], [1_000, 2_000]];
        assert_eq!(way_after_restarts([short, STEADY.1, STEADY.1]), Some(without));
    }

    #[test]
    fn a_step_is_seen_though_another_node_was_down_at_each_sighting() {
        let turned = &[[0, 700], [400, 900]][..];
        let (mut before, mut after) =
            (status([STEADY; 3]), status([(1, turned), STEADY, (1, turned)]));
        before.nodes.remove(0);
        after.nodes.remove(1);
        let first = Sighting { last_incarnation: Some(1), ..Sighting::new(Time(100), &before) };
        let (_, passage) = first.followed_by(Time(800), &after);
        assert_eq!(stretches(passage), Some(vec![[101, 700], [400, 800]]));
    }

    /// The way through a step back, of processes that did not answer at the sighting.
    fn way_of_absent_nodes(last_incarnation: Incarnation) -> Vec<[u64; 2]> {
        let (turns, last_incarnation) = (BTreeMap::new(), Some(last_incarnation));
        let first = Sighting { time: Time(100), turns, last_incarnation };
        let after = status([(2, &[[200, 700], [400, 900]]); 3]);
        stretches(first.followed_by(Time(800), &after).1).unwrap()
    }

    #[test]
    fn a_step_is_seen_by_nodes_that_have_started_since() {
        assert_eq!(way_of_absent_nodes(1), [[200, 700], [400, 800]]);
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_step_is_seen_by_nodes_that_were_only_cut_off() {
        assert!(!way_of_absent_nodes(2).is_empty(), "known bug: their turns are ignored");
    }

    #[test]
    fn when_most_have_restarted_only_one_that_has_kept_hearing_them_can_vouch() {
        let (first, new) = (Sighting::new(Time(100), &status([STEADY; 3])), (2, &[[500, 900]][..]));
        let mut status = status([STEADY, new, new]);
        for (since, passed) in [(None, true), (Some(101), true), (Some(100), false)] {
            status.nodes[0].clock_agreed_since = since;
            let expected = passed.then(|| vec![[500, 800]]);
            assert_eq!(stretches(first.followed_by(Time(800), &status).1), expected);
        }
    }
}
