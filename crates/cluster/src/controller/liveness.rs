//! Decides which nodes are dead, back, or free to exit.

use braidstream_replication::{Millis, NodeId};

use super::clocks::WallClocks;
use super::view::{NodeTracker, View};
use crate::{Command, Member, MemberState};

const LEAST_SAVED_ABSENCE: Millis = 1000;

/// The state that `member` should change to, if any. Nobody should exit while a step of the wall
/// clocks is unrecorded.
pub(super) fn next_state(
    view: &View,
    member: &Member,
    wall_clocks: &WallClocks,
) -> Option<MemberState> {
    use MemberState::{Down, Lost, Stopped, Stopping, Up};

    let node = member.info.id;
    let tracker = view.nodes.get(&node)?;
    let settings = &view.settings;
    let in_state_for = view.now - tracker.state_since;
    let stuck_for = tracker.fewest_actives.map_or(0, |(_, since)| view.now - since);
    let absent_for = tracker.history.absent_for(view.now);
    let wants_to_stop = tracker.vitals.as_ref().is_some_and(|vitals| vitals.stopping);
    // A heartbeat that was already on its way when the node died does not bring it back.
    let is_back = view.is_responsive(tracker)
        && tracker.silent_for + settings.heartbeat_interval <= in_state_for;
    match member.state {
        Up | Stopping if is_dead(view, node, tracker) => Some(Down),
        Up if wants_to_stop => Some(Stopping),
        Stopping
            if stuck_for >= settings.stop_timeout
                || !(wall_clocks.needs(view, node) || is_needed(view, node)) =>
        {
            Some(Stopped)
        }
        Down | Lost if is_back => Some(if wants_to_stop { Stopped } else { Up }),
        Down | Stopped if absent_for >= settings.rebuild_delay && hears_most_members(view) => {
            Some(Lost)
        }
        _ => None,
    }
}

/// A lost member stops counting, so a minority that called the others lost would become most (T2).
fn hears_most_members(view: &View) -> bool {
    view.map.most_members(|node| {
        view.map.is_alive(node) && view.nodes.get(&node).is_some_and(|it| view.is_responsive(it))
    })
}

/// Saves each tenth of the rebuild delay that a member has been absent, and the end of its absence.
/// Otherwise the delay would start again with each Raft leader.
pub(super) fn note_absence(view: &View, member: &Member) -> Option<Command> {
    let (node, delay) = (member.info.id, view.settings.rebuild_delay);
    let absence = view.nodes.get(&node)?.history.absent_for(view.now);
    let saved = view.map.absence(node);
    let is_due = if view.is_catching_up(node) {
        saved < delay && absence >= saved + (delay / 10).max(LEAST_SAVED_ABSENCE)
    } else {
        saved > 0
    };
    is_due.then_some(Command::SetAbsence { node, revision: member.revision, absence })
}

/// Overload makes heartbeats late but breaks no link, so only broken links shorten the wait.
fn is_dead(view: &View, node: NodeId, tracker: &NodeTracker) -> bool {
    let had_links = tracker.vitals.as_ref().is_none_or(|vitals| !vitals.links_up.is_empty());
    let is_late = had_links && tracker.silent_for >= view.settings.unlinked_timeout;
    let is_suspect = tracker.connection_lost || (is_late && view.hears_others());
    tracker.silent_for >= view.settings.silence_timeout || (is_suspect && is_unlinked(view, node))
}

/// No node heard lately has a link to `node`, though at least one of them needs it.
fn is_unlinked(view: &View, node: NodeId) -> bool {
    let observers: Vec<NodeId> = (view.nodes.iter())
        .filter(|(_, tracker)| view.is_responsive(tracker))
        .map(|(&observer, _)| observer)
        .filter(|&observer| observer != node && view.is_loaded(observer))
        .collect();
    let has_link =
        |&observer: &NodeId| view.vitals(observer).is_some_and(|v| v.links_up.contains(&node));
    !observers.iter().any(has_link)
        && view.map.partitions().any(|(_, partition)| {
            let holds = |&holder: &NodeId| partition.assignment.is_held_by(holder);
            holds(&node) && observers.iter().any(holds)
        })
}

/// Some partition could do without `node`, but not yet.
fn is_needed(view: &View, node: NodeId) -> bool {
    view.map.partitions().filter(|(_, entry)| entry.depends_on(node)).any(|(id, partition)| {
        let in_step = view.in_step(id, partition);
        let is_ready = |copy| partition.assignment.counts(copy) && in_step.contains(&copy);
        partition.has_majority(|copy| view.is_up(copy))
            && (partition.active() == Some(node)
                || !partition.has_majority(|copy| copy != node && is_ready(copy)))
    })
}
