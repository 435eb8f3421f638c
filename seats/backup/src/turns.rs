//! Finds out from the nodes how time has gone between two goals.
//!
//! The goals' own times cannot show a step back that is shorter than the pause between them. But
//! cluster time goes back only if most members' does, and each counts its turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use braidstream_admin::{ClusterStatus, NodeStatus, ProcessTurns};
use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::Time;

/// Each node goes back when it next asks the others, which in a large, idle cluster takes seconds.
const STEP_SPREAD_MS: u64 = 10_000;

/// A node's process, and how many turns of that have ended.
type TurnId = (Incarnation, u64);

/// A time, with each node's process and turn at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub time: Time,
    turns: BTreeMap<NodeId, TurnId>,
    /// Any process with a higher one has started since. Backups of 0.6.0 do not say.
    last_incarnation: Option<Incarnation>,
    /// How many members counted. Backups of 0.7.0 do not say.
    members: Option<usize>,
}

/// How time got from one sighting to the next.
pub enum Passage {
    Steady,
    /// It has jumped, or may have. These stretches are known to have passed.
    Broken(Vec<RangeInclusive<Time>>),
    /// So are these, but too few nodes have watched and remember all the way, and any other time may
    /// have passed too.
    Forgotten(Vec<RangeInclusive<Time>>),
}

impl Sighting {
    pub fn new(time: Time, status: &ClusterStatus) -> Self {
        let nodes = status.nodes.iter().filter(|node| node.incarnation > 0 && node.map_version > 0);
        let turns = nodes.map(|node| (node.id, (node.incarnation, node.clock_turn))).collect();
        let last_incarnation = status.map.counted().map(|it| it.incarnation).max();
        Self { time, turns, last_incarnation, members: Some(status.map.counted().count()) }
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
    pub fn followed_by(&self, time: Time, status: &ClusterStatus) -> Result<(Self, Passage)> {
        let mut next = Self::new(time, status);
        if self.is_in_the_turn_of(status) {
            // These may be the first of most, so they go on counting as turned.
            for node in status.nodes.iter().filter(|node| has_just_turned(node)) {
                let before = self.turns.get(&node.id).filter(|it| it.0 == node.incarnation);
                next.turns.extend(before.map(|&before| (node.id, before)));
            }
            return Ok((next, Passage::Steady));
        }
        // Otherwise all that saw a step might be missing, and no later sighting would ask them.
        let have_most_answered = status.map.most_members(|id| next.turns.contains_key(&id));
        ensure!(have_most_answered, "too few nodes answer to tell whether their clocks were set");
        let nodes = || status.map.counted().filter_map(|it| status.node(it.info.id));
        let ways = Vec::from_iter(nodes().filter_map(|node| self.way_of(node, time)));
        let whole_ways = nodes().filter(|node| self.is_remembered_by(node)).count();
        // Most members saw each time that was served, and those whose ways are unknown may be among them.
        let members = status.map.counted().count();
        let witnesses = (members / 2 + 1).saturating_sub(members - whole_ways).max(1);
        let stretches = shared_by(witnesses, &ways);
        let absences = Vec::from_iter(nodes().map(|node| self.unwatched_by(node)));
        let absent_at =
            |start| absences.iter().filter(|all| all.iter().any(|it| it.contains(start))).count();
        let was_watched = absences.iter().flatten().all(|it| absent_at(it.end()) < witnesses);
        Ok(match was_watched && whole_ways > self.members.unwrap_or(members) / 2 {
            true => (next, Passage::Broken(stretches)),
            false => (next, Passage::Forgotten(stretches)),
        })
    }

    /// When, since this sighting, `node` was stopped and lost track of its clock. Times could be wrong
    /// just then, so this goes by the members' starts, which the map numbers in their order.
    fn unwatched_by(&self, node: &NodeStatus) -> Vec<RangeInclusive<Incarnation>> {
        let processes = processes_of(node);
        let absence = |[stopped, next]: &[ProcessTurns; 2]| {
            // A process that never registered has no number.
            let back = Some(next.incarnation).filter(|&it| it > 0).unwrap_or(node.incarnation);
            let is_later = Some(back) > self.last_incarnation;
            (is_later && stopped.ends_unwatched).then_some(stopped.outlived_start_of + 1..=back)
        };
        processes.array_windows().filter_map(absence).collect()
    }

    /// Whether `node` still has all its turns since this sighting. It keeps only so many, and none
    /// from before its folder was new.
    fn is_remembered_by(&self, node: &NodeStatus) -> bool {
        let processes = processes_of(node);
        let ran_last = || {
            let incarnations = processes.iter().map(|it| it.incarnation).filter(|&it| it > 0);
            Some((incarnations.filter(|&it| Some(it) <= self.last_incarnation).max()?, 0))
        };
        let Some(sighted) = self.turns.get(&node.id).copied().or_else(ran_last) else {
            return false;
        };
        let mut since = processes.iter().filter(|it| it.incarnation >= sighted.0);
        since.next().is_some_and(|it| it.incarnation == sighted.0 && first_turn(it) <= sighted.1)
            && since.all(|it| first_turn(it) == 0)
    }

    /// What `node` has been through from this sighting to `time`, in all its processes.
    fn way_of(&self, node: &NodeStatus, time: Time) -> Option<Vec<RangeInclusive<Time>>> {
        let mut processes = processes_of(node);
        let [_, end] = processes.last_mut()?.turns.last_mut()?;
        *end = time.0.min(*end);
        let turns = processes.iter().flat_map(numbered_turns);
        let turns = Vec::from_iter(turns.filter(|(_, [from, to])| from <= to));
        let sighted = self.turns.get(&node.id).copied().or_else(|| self.guess_turn(&turns))?;
        let since_sighting = turns.into_iter().filter(|&(id, _)| id >= sighted);
        let stretch = |(id, [from, to]): (TurnId, [u64; 2])| match id == sighted {
            true => Time(from.max(self.time.0 + 1))..=Time(to),
            false => Time(from)..=Time(to),
        };
        Some(since_sighting.map(stretch).collect())
    }

    /// The earliest turn that a node which did not answer may have been in. A later one could hide a step.
    fn guess_turn(&self, turns: &[(TurnId, [u64; 2])]) -> Option<TurnId> {
        let (time, last_incarnation) = (self.time.0, self.last_incarnation?);
        let turns = &turns[..turns.partition_point(|it| it.0.0 <= last_incarnation)];
        let with_time = turns.iter().position(|&(_, [from, to])| (from..=to).contains(&time));
        // If it was cut off from the other members too, it may have been through later times first.
        let before = turns[..with_time.unwrap_or(turns.len())].iter().rev();
        let later = before.take_while(|&&(_, [from, _])| from > time).last();
        let turn = later.or(with_time.map(|it| &turns[it]));
        Some(turn.map_or((last_incarnation, u64::MAX), |it| it.0))
    }
}

/// The oldest first, and the present one last.
fn processes_of(node: &NodeStatus) -> Vec<ProcessTurns> {
    let (incarnation, turns) = (node.incarnation, node.clock_turns.clone());
    let present = ProcessTurns { incarnation, turn: node.clock_turn, turns, ..Default::default() };
    node.earlier_clock_turns.iter().cloned().chain([present]).collect()
}

/// The number of the oldest that it has kept.
fn first_turn(process: &ProcessTurns) -> u64 {
    (process.turn + 1).saturating_sub(process.turns.len() as u64)
}

fn numbered_turns(process: &ProcessTurns) -> impl Iterator<Item = (TurnId, [u64; 2])> {
    (first_turn(process)..)
        .map(|turn| (process.incarnation, turn))
        .zip(process.turns.iter().copied())
}

/// The times that at least `witnesses` of the ways go through, in rising order.
fn shared_by(witnesses: usize, ways: &[Vec<RangeInclusive<Time>>]) -> Vec<RangeInclusive<Time>> {
    let edges = ways.iter().flatten().flat_map(|it| [it.start().0, it.end().0 + 1]);
    let edges = Vec::from_iter(BTreeSet::from_iter(edges));
    let has = |way: &[RangeInclusive<Time>], time| way.iter().any(|it| it.contains(&Time(time)));
    let mut shared: Vec<RangeInclusive<Time>> = Vec::new();
    for (&from, &end) in edges.iter().zip(edges.iter().skip(1)) {
        if ways.iter().filter(|way| has(way, from)).count() >= witnesses {
            let adjoining = shared.pop_if(|last| last.end().0 + 1 == from);
            shared.push(adjoining.map_or(Time(from), |it| *it.start())..=Time(end - 1));
        }
    }
    shared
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
        let (Passage::Broken(stretches) | Passage::Forgotten(stretches)) = passage else {
            return None;
        };
        Some(stretches.iter().map(|it| [it.start().0, it.end().0]).collect())
    }

    const STEADY: (Incarnation, &[[u64; 2]]) = (1, &[[0, 900]]);

    #[test]
    fn a_step_is_seen_though_the_nodes_go_back_one_by_one() {
        let turned = (1, &[[0, 700], [400, 900]][..]);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        let (second, passage) =
            first.followed_by(Time(600), &status([turned, STEADY, STEADY])).unwrap();
        assert_eq!(stretches(passage), None);
        let (_, passage) =
            second.followed_by(Time(800), &status([turned, turned, STEADY])).unwrap();
        assert_eq!(stretches(passage), Some(vec![[400, 800]]));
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
                ..Default::default()
            });
        }
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        stretches(first.followed_by(Time(2_000), &restarted).unwrap().1)
    }

    #[test]
    fn a_step_counts_if_most_saved_it_however_long_each_ran() {
        let (short, long) = (&[[0, 300], [50, 400]], &[[0, 300], [50, 990]]);
        let with_step = vec![[50, 900], [1_000, 2_000]];
        assert_eq!(way_after_restarts([short, STEADY.1, long]), Some(with_step));
        let without = vec![[101, 900], [1_000, 2_000]];
        assert_eq!(way_after_restarts([short, STEADY.1, STEADY.1]), Some(without));
    }

    #[test]
    fn a_step_is_seen_though_another_node_was_down_at_each_sighting() {
        let turned = &[[0, 700], [40, 900]][..];
        let (mut before, mut after) =
            (status([STEADY; 3]), status([(1, turned), STEADY, (1, turned)]));
        before.nodes.remove(0);
        after.nodes.remove(1);
        let first = Sighting { last_incarnation: Some(1), ..Sighting::new(Time(100), &before) };
        let (_, passage) = first.followed_by(Time(800), &after).unwrap();
        assert_eq!(stretches(passage), Some(vec![[40, 800]]));
    }

    /// The way from time 100 to 800, of processes that did not answer at the sighting.
    fn way_of_absent_nodes(last_incarnation: Incarnation, way: &[[u64; 2]]) -> Vec<[u64; 2]> {
        let (turns, last_incarnation) = (BTreeMap::new(), Some(last_incarnation));
        let first = Sighting { time: Time(100), turns, last_incarnation, members: None };
        stretches(first.followed_by(Time(800), &status([(2, way); 3])).unwrap().1).unwrap()
    }

    #[test]
    fn a_step_is_seen_by_nodes_that_have_started_since() {
        assert_eq!(way_of_absent_nodes(1, &[[200, 700], [40, 900]]), [[40, 800]]);
    }

    #[test]
    fn a_step_is_seen_by_nodes_that_were_only_cut_off() {
        for first_turn in [[0, 700], [200, 700]] {
            assert_eq!(way_of_absent_nodes(2, &[first_turn, [40, 900]]), [[40, 800]]);
        }
    }

    #[test]
    fn nodes_that_were_cut_off_repeat_no_time_from_before_the_sighting() {
        assert_eq!(way_of_absent_nodes(2, &[[0, 60], [30, 900]]), [[101, 800]]);
    }

    /// Node 0 was down during the step to time 40, and its own clock has been set back by more.
    #[test]
    fn a_step_that_one_node_reports_is_not_hidden_by_anothers_larger_one() {
        let mut after = status([(1, &[[0, 790], [200, 900]]), (1, &[[0, 120], [40, 900]]), STEADY]);
        after.nodes.remove(2);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        assert_eq!(
            stretches(first.followed_by(Time(800), &after).unwrap().1),
            Some(vec![[40, 800]])
        );
    }

    /// Whether the way is forgotten once `forget` has happened to so many nodes, which have all turned.
    fn is_forgotten(nodes: usize, forget: fn(&mut NodeStatus)) -> bool {
        let mut after = status([(1, &[[0, 700], [690, 900]]); 3]);
        after.nodes.iter_mut().take(nodes).for_each(forget);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        matches!(first.followed_by(Time(800), &after).unwrap().1, Passage::Forgotten(_))
    }

    #[test]
    fn the_way_is_forgotten_once_most_nodes_lack_any_turn_of_it() {
        fn restart(node: &mut NodeStatus) {
            node.earlier_clock_turns = processes_of(node);
            node.incarnation += 1;
        }
        assert!(!is_forgotten(3, restart));
        let ways_to_forget: [fn(&mut NodeStatus); 3] = [
            |node| node.clock_turn += 1,
            |node| node.incarnation += 1,
            |node| {
                restart(node);
                node.clock_turn += 1;
            },
        ];
        for (index, forget) in ways_to_forget.into_iter().enumerate() {
            assert!(!is_forgotten(1, forget) && is_forgotten(2, forget), "{index}");
        }
    }

    /// Node 1 saw the step to time 40 too, before it lost its folder.
    #[test]
    fn a_node_with_a_new_folder_outvotes_no_step() {
        let after =
            status([(1, &[[0, 700], [40, 900]]), (2, &[[750, 900]]), (1, &[[0, 120], [780, 900]])]);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        assert_eq!(
            stretches(first.followed_by(Time(800), &after).unwrap().1),
            Some(vec![[40, 800]])
        );
    }

    #[test]
    fn a_minority_that_may_have_missed_a_step_gives_no_sighting() {
        let mut after = status([(2, &[[500, 900]]), STEADY, STEADY]);
        after.nodes.truncate(1);
        let first = Sighting::new(Time(100), &status([STEADY; 3]));
        assert!(first.followed_by(Time(800), &after).is_err());
    }

    #[test]
    fn when_most_have_restarted_only_one_that_has_kept_hearing_them_can_vouch() {
        let (first, new) = (Sighting::new(Time(100), &status([STEADY; 3])), (2, &[[500, 900]][..]));
        let mut status = status([STEADY, new, new]);
        for (since, passed) in [(None, true), (Some(101), true), (Some(100), false)] {
            status.nodes[0].clock_agreed_since = since;
            let expected = passed.then(|| vec![[101, 800]]);
            assert_eq!(stretches(first.followed_by(Time(800), &status).unwrap().1), expected);
        }
    }

    #[test]
    fn earlier_times_are_in_doubt_only_if_most_machines_were_off_at_once() {
        // Each node is given as the last start that it heard of, its own next, and whether it rebooted.
        let is_in_doubt = |stops: [(Incarnation, Incarnation, bool); 3]| {
            let mut later = status([STEADY; 3]);
            for (node, (outlived_start_of, next, ends_unwatched)) in
                later.nodes.iter_mut().zip(stops)
            {
                let (incarnation, turns, booted_at) = (1, vec![[0, 200]], None);
                let first = ProcessTurns {
                    incarnation,
                    turn: 0,
                    turns,
                    booted_at,
                    outlived_start_of,
                    ends_unwatched,
                };
                node.earlier_clock_turns.push(first);
                (node.incarnation, node.clock_turns) = (next, vec![[300, 900]]);
            }
            let first = Sighting::new(Time(100), &status([STEADY; 3]));
            matches!(first.followed_by(Time(900), &later).unwrap().1, Passage::Forgotten(_))
        };
        assert!(is_in_doubt([(3, 4, true), (3, 5, true), (5, 6, false)]));
        assert!(!is_in_doubt([(3, 4, true), (4, 5, true), (5, 6, true)]));
        assert!(!is_in_doubt([(3, 4, true), (3, 5, false), (3, 6, false)]));
    }
}
