//! Every pair of processes from a small world, against what the rules say in terms of its history.

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_cluster::{CLUSTER_VERSION, Command, Map, NodeInfo};
use braidstream_replication::NodeId;

use super::*;
use crate::standing::Standing;
use crate::types::{Ballot, LogId};

// The world's lineages. `EAST` and `WEST` each replaced `FIRST`, and `LAST` replaced both of them.
// `AFTER_EAST` replaced only `EAST`. `OLD` is an earlier release's, and was upgraded twice: by the
// real cluster, and by a drill.
const FIRST: u64 = 1;
const COPY: u64 = 2;
const EAST: u64 = 3;
const WEST: u64 = 4;
const AFTER_EAST: u64 = 5;
const LAST: u64 = 6;
const OLD: u64 = 7;
const UPGRADED: u64 = 8;
const UPGRADED_DRILL: u64 = 9;
const AFTER_DRILL: u64 = 10;

/// The newer, and the one that it replaced.
const REPLACEMENTS: [(u64, u64); 8] = [
    (EAST, FIRST),
    (WEST, FIRST),
    (AFTER_EAST, FIRST),
    (AFTER_EAST, EAST),
    (LAST, FIRST),
    (LAST, EAST),
    (LAST, WEST),
    (AFTER_DRILL, UPGRADED_DRILL),
];
const RIVALS: [(u64, u64); 3] = [(EAST, WEST), (AFTER_EAST, WEST), (AFTER_EAST, LAST)];
const SAME_LOG: [(u64, u64); 2] = [(OLD, UPGRADED), (OLD, UPGRADED_DRILL)];

fn is_pair(pairs: &[(u64, u64)], a: u64, b: u64) -> bool {
    pairs.contains(&(a, b)) || pairs.contains(&(b, a))
}

/// The history of the members, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Knows {
    OnlyItsConfig,
    Founding,
    MoveOfNode1,
    RemovalOfNode2,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Blank,
    Founding(u64),
    Member(u64),
    Prepared(u64),
    Fenced(u64, Option<u64>),
}

#[derive(Clone, Copy, Debug)]
struct Process {
    node: NodeId,
    is_on_new_host: bool,
    is_registered: bool,
    knows: Knows,
    state: State,
}

impl Process {
    fn belongs(&self, knows: Knows) -> bool {
        self.is_on_new_host == (self.node == 1 && knows >= Knows::MoveOfNode1)
            && !self.is_removed(knows)
    }

    fn is_removed(&self, knows: Knows) -> bool {
        self.node == 2 && knows == Knows::RemovalOfNode2
    }

    fn introduction(&self) -> Introduction {
        let standing = match self.state {
            State::Blank => Standing::Blank,
            State::Founding(id) => Standing::Founding(LineageId(id)),
            State::Member(id) => Standing::Member(lineage(id)),
            State::Prepared(id) => Standing::Prepared { next: LineageId(id) },
            State::Fenced(id, by) => Standing::Fenced { lineage: lineage(id), by: by.map(lineage) },
        };
        Introduction {
            info: info(self.node, self.is_on_new_host),
            run: 0,
            application: "seats".into(),
            cluster_version: 0,
            incarnation: self.is_registered.into(),
            standing,
            roster: Arc::new(roster(self.knows)),
            provenance: None,
            has_unaccounted_runs: false,
            heard_departures: 0,
            abandoned: BTreeSet::new(),
            has_run_elsewhere: false,
            is_probe: false,
        }
    }
}

fn lineage(id: u64) -> Lineage {
    let replaces = REPLACEMENTS.iter().filter(|it| it.0 == id).map(|it| LineageId(it.1)).collect();
    Lineage { id: LineageId(id), replaces, origin: (id >= OLD).then_some(LineageId(OLD)) }
}

fn info(id: NodeId, is_on_new_host: bool) -> NodeInfo {
    NodeInfo { id, client_address: format!("{is_on_new_host}:{id}"), ..NodeInfo::default() }
}

fn roster(knows: Knows) -> Roster {
    let has_map = knows > Knows::OnlyItsConfig;
    let log_id = LogId { leader_id: Ballot { term: 1, node_id: 0 }, index: knows as u64 };
    let removed = BTreeSet::from_iter((knows == Knows::RemovalOfNode2).then_some(2));
    let member = |id| (id, info(id, id == 1 && knows >= Knows::MoveOfNode1));
    let departures = (knows as u64).saturating_sub(Knows::Founding as u64);
    Roster {
        registrations: Arc::default(),
        log_id: has_map.then_some(log_id),
        is_committed: has_map,
        members: (0..3).filter(|id| !removed.contains(id)).map(member).collect(),
        removed,
        given_up: BTreeSet::new(),
        departures,
        committed_departures: departures,
        registered: [].into(),
    }
}

fn states() -> Vec<State> {
    let mut states = vec![State::Blank, State::Fenced(OLD, None), State::Fenced(FIRST, None)];
    states.extend([FIRST, COPY].map(State::Founding));
    states.extend([COPY, EAST].map(State::Prepared));
    states.extend((FIRST..=AFTER_DRILL).map(State::Member));
    let fences = REPLACEMENTS.into_iter().chain(RIVALS).chain(RIVALS.map(|(a, b)| (b, a)));
    states.extend(fences.map(|(by, id)| State::Fenced(id, Some(by))));
    states
}

fn for_each_pair(mut check: impl FnMut([Process; 2], [&Introduction; 2])) {
    use Knows::*;
    let mut world = Vec::new();
    for state in states() {
        for knows in [OnlyItsConfig, Founding, MoveOfNode1, RemovalOfNode2] {
            for (node, is_on_new_host) in [(0, false), (0, true), (1, false), (1, true), (2, false)]
            {
                for is_registered in [false, true] {
                    let process = Process { node, is_on_new_host, is_registered, knows, state };
                    world.push((process, process.introduction()));
                }
            }
        }
    }
    for (own, says) in &world {
        world.iter().for_each(|(peer, hears)| check([*own, *peer], [says, hears]));
    }
}

#[test]
fn two_nodes_are_admitted_just_if_they_share_a_log_and_the_newer_map_has_both_where_they_are() {
    for_each_pair(|[own, peer], [says, hears]| {
        let share_a_log = match (own.state, peer.state) {
            (State::Fenced(..) | State::Prepared(_), _) => false,
            (_, State::Fenced(..) | State::Prepared(_)) => false,
            (State::Blank, _) | (_, State::Blank) | (State::Founding(_), State::Founding(_)) => {
                true
            }
            (State::Member(a) | State::Founding(a), State::Member(b) | State::Founding(b)) => {
                a == b || is_pair(&SAME_LOG, a, b)
            }
        };
        let newer = own.knows.max(peer.knows);
        let expected =
            share_a_log && own.node != peer.node && own.belongs(newer) && peer.belongs(newer);
        assert_eq!(admission(says, hears).is_ok(), expected, "{own:?} meets {peer:?}");
    });
}

#[test]
fn a_meeting_changes_a_node_only_as_an_operator_has_ordered() {
    for_each_pair(|[own, peer], [says, hears]| {
        let is_believed = !peer.is_removed(own.knows) && peer.belongs(peer.knows);
        let expected = ordered(own, peer).filter(|_| is_believed);
        assert_eq!(consequence(says, hears), expected, "{own:?} meets {peer:?}");
        assert!(expected.is_none() || admission(says, hears).is_err());
    });
}

fn ordered(own: Process, peer: Process) -> Option<Consequence> {
    let replaced = |newer, older| REPLACEMENTS.contains(&(newer, older));
    let fences = |by, id| replaced(by, id) || is_pair(&RIVALS, by, id);
    let fence = |by| Some(Consequence::Fence(Some(lineage(by))));
    match (own.state, peer.state) {
        (State::Prepared(a), State::Member(b)) if a == b => Some(Consequence::Begin(LineageId(a))),
        (State::Fenced(a, None), _) => ordered(Process { state: State::Member(a), ..own }, peer)
            .filter(|it| matches!(it, Consequence::Fence(_))),
        (State::Member(a), State::Member(b)) if fences(b, a) => fence(b),
        (State::Member(a), State::Member(b)) if replaced(a, b) && own.is_removed(peer.knows) => {
            fence(b)
        }
        (State::Member(a), State::Fenced(b, Some(by))) if a == b || replaced(by, a) => fence(by),
        (State::Member(a), State::Fenced(b, Some(by))) if fences(b, a) && !replaced(by, b) => {
            fence(b)
        }
        (State::Member(a), State::Member(b)) if a == b || is_pair(&SAME_LOG, a, b) => {
            let is_news = Knows::OnlyItsConfig < own.knows && own.knows <= peer.knows;
            let has_missed_departure = a == b && own.knows < peer.knows;
            if !is_news || !(peer.belongs(own.knows) || has_missed_departure) {
                None
            } else if own.is_removed(peer.knows) {
                Some(Consequence::Removed)
            } else {
                (own.is_registered && !own.belongs(peer.knows)).then_some(Consequence::Moved)
            }
        }
        _ => None,
    }
}

fn member(node: NodeId, lineage: u64) -> Introduction {
    let (knows, state) = (Knows::Founding, State::Member(lineage));
    Process { node, is_on_new_host: false, is_registered: true, knows, state }.introduction()
}

#[test]
fn another_application_is_refused_and_fences_nothing() {
    let ledger = |lineage| Introduction { application: "ledger".into(), ..member(1, lineage) };
    let verdict = admission(&member(0, FIRST), &ledger(FIRST));
    assert!(matches!(verdict, Err(Denial::OtherApplication { .. })));
    assert_eq!(consequence(&member(0, FIRST), &ledger(EAST)), None);
}

#[test]
fn a_takeover_of_an_earlier_release_fences_those_that_it_gave_up_unless_it_ran_elsewhere() {
    let mut survivor = member(2, OLD);
    let roster = Arc::make_mut(&mut survivor.roster);
    roster.given_up.insert(0);
    roster.log_id.as_mut().unwrap().index += crate::types::ERA;
    assert_eq!(consequence(&member(0, OLD), &survivor), Some(Consequence::Fence(None)));
    let recovered =
        Introduction { standing: Standing::Member(lineage(AFTER_DRILL)), ..survivor.clone() };
    assert_eq!(consequence(&member(0, OLD), &recovered), Some(Consequence::Fence(None)));
    // Its disk is from before the takeover, and so has another log.
    assert_eq!(admission(&member(1, OLD), &survivor), Err(Denial::OtherLineage));
    let mut drill = Introduction { info: info(2, true), ..survivor };
    Arc::make_mut(&mut drill.roster).members.insert(2, info(2, true));
    assert_eq!(consequence(&member(0, OLD), &drill), None);
    let brought_back = Introduction { info: info(2, false), ..drill };
    assert_eq!(consequence(&member(0, OLD), &brought_back), None);
}

#[test]
fn an_abandoned_address_fences_only_another_upgrade_of_the_same_cluster() {
    let others = [(UPGRADED, UPGRADED_DRILL), (UPGRADED, AFTER_DRILL)];
    for (own, theirs) in
        (FIRST..=AFTER_DRILL).flat_map(|a| (UPGRADED..=AFTER_DRILL).map(move |b| (a, b)))
    {
        let (says, plain) = (member(0, own), member(1, theirs));
        let abandoned = [(0, says.info.control_address.clone())].into();
        let expected = match is_pair(&others, own, theirs) {
            true => Some(Consequence::Fence(Some(lineage(theirs)))),
            false if own == OLD => Some(Consequence::Fence(None)),
            false => consequence(&says, &plain),
        };
        assert_eq!(consequence(&says, &Introduction { abandoned, ..plain }), expected);
    }
}

/// Node 1 at its new address.
fn moved() -> Introduction {
    let (knows, state) = (Knows::MoveOfNode1, State::Member(FIRST));
    Process { node: 1, is_on_new_host: true, is_registered: true, knows, state }.introduction()
}

#[test]
fn a_later_roster_that_lacks_a_move_stops_only_its_own_node() {
    let mut forked = member(0, FIRST);
    Arc::make_mut(&mut forked.roster).log_id.as_mut().unwrap().leader_id.term += 1;
    assert_eq!(consequence(&moved(), &forked), None);
    assert_eq!(consequence(&forked, &moved()), Some(Consequence::Forked));
    // After a restart it knows of nothing committed, but its log would still win an election.
    Arc::make_mut(&mut forked.roster).is_committed = false;
    let stayed = Introduction { info: info(2, false), ..moved() };
    assert_eq!(admission(&stayed, &forked), Err(Denial::Forked(0)));
    assert_eq!(admission(&forked, &stayed), Err(Denial::Forked(0)));
}

#[test]
fn a_node_that_has_heard_of_a_move_joins_only_those_that_have_it() {
    let told = Introduction { heard_departures: 1, ..member(0, FIRST) };
    let roster = Arc::new(roster(Knows::OnlyItsConfig));
    let blank = Introduction { standing: Standing::Blank, roster, ..member(2, FIRST) };
    for behind in [blank, member(2, FIRST)] {
        assert_eq!(admission(&told, &behind), Err(Denial::BothBehind));
        assert_eq!(admission(&behind, &told), Err(Denial::BothBehind));
    }
    assert_eq!(admission(&told, &moved()), Ok(()));
}

#[test]
fn a_notice_that_comes_back_does_not_fence_the_cluster() {
    let by = Some(Lineage { replaces: [lineage(FIRST).id].into(), ..Lineage::new(MOVED_ON) });
    let standing = Standing::Fenced { lineage: lineage(FIRST), by };
    assert_eq!(consequence(&moved(), &Introduction { standing, ..member(1, FIRST) }), None);
}

#[test]
fn a_node_that_served_with_snapshots_is_refused_after_a_restart_even_if_its_log_is_the_earlier() {
    let only = NodeInfo { client_address: "h:1".into(), ..NodeInfo::default() };
    let registered = |map: &Map, token| {
        let (mut map, replaces) = (map.clone(), map.member(0).unwrap().incarnation);
        map.apply(&Command::Register { info: only.clone(), token, replaces }).unwrap();
        map
    };
    let mut founded = Map::default();
    founded.apply(&Command::found(vec![only.clone()], 1)).unwrap();
    founded.apply(&Command::RaiseClusterVersion(CLUSTER_VERSION)).unwrap();
    let snapshot = registered(&founded, 1);
    let mut real = moved();
    let history = registered(&registered(&snapshot, 2), 3);
    Arc::make_mut(&mut real.roster).registrations = history.registrations().clone();

    let restarted_after = |map: &Map| Introduction {
        run: 9,
        incarnation: 0,
        provenance: map.provenance(0),
        ..member(0, FIRST)
    };
    let (old_disk, forked) =
        (restarted_after(&snapshot), restarted_after(&registered(&snapshot, 4)));
    assert_eq!((admission(&real, &old_disk), consequence(&old_disk, &real)), (Ok(()), None));
    assert_eq!(admission(&real, &forked), Err(Denial::Forked(0)));
    assert_eq!(consequence(&forked, &real), Some(Consequence::Forked));
}
