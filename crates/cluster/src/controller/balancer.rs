//! Gathers the nodes' loads, and turns each round's weights and placement into commands (H6).

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Epoch, Millis, NodeId, NodeList, PartitionId};

use super::pace::Pace;
use super::view::View;
use super::weights::{Trend, Waits, is_scanned};
use crate::partition::nodes_where;
use crate::{
    Command, FULL_LOAD, FULL_WEIGHT, Load, LoadReport, LoadRole, Loads, Map, NodeLoad, Partition,
    PartitionLoad, PartitionStep, Step,
};

/// No partition can have this much. The cap keeps sums of a peer's figures from overflowing.
const MAX_LOAD: Load = 1000 * FULL_LOAD;

#[derive(Default)]
pub(super) struct Balancer {
    /// Each partition's smoothed load, and its epoch when its active last reported.
    loads: Vec<(Load, Epoch)>,
    trends: BTreeMap<NodeId, Trend>,
    next_round: Millis,
}

impl Balancer {
    pub fn note_report(&mut self, map: &Map, node: NodeId, report: &LoadReport) {
        self.loads.resize(map.partition_count(), (0, 0));
        for (id, partition) in map.partitions().filter(|(_, it)| it.active() == Some(node)) {
            let found = report.partitions.binary_search_by_key(&id, |&(id, _)| id);
            let reported = found.map_or(0, |index| report.partitions[index].1.min(MAX_LOAD));
            let (load, epoch) = &mut self.loads[usize::from(id)];
            // An active's first report covers only a part of the period.
            *load = match std::mem::replace(epoch, partition.assignment.epoch) == *epoch {
                true => (2 * *load + reported) / 3,
                false => reported.max(*load),
            };
        }
    }

    pub fn poll(&mut self, view: &View, pace: &mut Pace) -> Vec<Command> {
        if view.now < self.next_round {
            return Vec::new();
        }
        self.next_round = view.now + view.settings.load_interval();
        self.loads.resize(view.map.partition_count(), (0, 0));
        self.trends.retain(|node, _| view.nodes.contains_key(node));
        pace.begin_round(view, self.loads.iter().map(|&(load, _)| load).collect());

        let mut loads = self.gather(view);
        let mut commands = self.review_weights(view, &mut loads);
        let mut actives = BTreeMap::from_iter(ended_loans(view));
        actives.extend(loads.balance());
        let steps = Vec::from_iter(actives.into_iter().filter_map(|(id, active)| {
            let partition = view.map.partition(id)?;
            let step = Step::Lend(Some(active).filter(|&it| it != partition.home));
            Some(PartitionStep { partition: id, epoch: partition.assignment.epoch, step })
        }));
        commands.extend((!steps.is_empty()).then_some(Command::Steps(steps)));
        commands
    }

    fn gather(&self, view: &View) -> Loads {
        let nodes = sharing_nodes(view);
        let stable = Vec::from_iter(nodes.keys().copied().filter(|&node| view.is_stable(node)));
        let partitions = view.map.partitions().map(|(id, partition)| {
            let in_step = view.progress(id, partition).map_or(&[][..], |it| &it.in_step);
            let ready = nodes_where(&partition.assignment.copies, |copy| {
                partition.assignment.counts(copy)
                    && in_step.contains(&copy)
                    && stable.contains(&copy)
            });
            let preferred = partition.preferred_active();
            let is_on_its_way = partition.lent_to.is_some() || ready.contains(&preferred);
            PartitionLoad {
                load: self.loads[usize::from(id)].0,
                home: partition.home,
                active: partition.active().filter(|_| !is_on_its_way).unwrap_or(preferred),
                candidates: quick_successors(view, partition, &ready).unwrap_or_default(),
            }
        });
        let tight = self.trends.values().filter(|it| it.is_tight()).count();
        Loads {
            partitions: partitions.collect(),
            nodes,
            light_load: view.settings.busy_load / 2,
            returns_wait: is_scanned(view),
            are_tight: self.trends.values().any(|it| it.has_been_uneven(view))
                || 2 * tight > self.trends.len(),
        }
    }

    /// Gives each node in `loads` its new weight and its role.
    fn review_weights(&mut self, view: &View, loads: &mut Loads) -> Vec<Command> {
        let is_overloaded =
            |&&node: &&NodeId| self.trends.entry(node).or_default().note_overload(view, node);
        let overloaded = loads.nodes.keys().filter(is_overloaded).count();
        // Moves would then add to the load, so only a node that is much slower is relieved (H4).
        let are_most_overloaded = 2 * overloaded > loads.nodes.len() + 1;
        loads.returns_wait |= are_most_overloaded;
        // A new leader would take the partitions of a node that it has yet to hear for idle.
        if loads.nodes.keys().any(|node| view.nodes[node].load.is_none()) {
            return Vec::new();
        }
        let serving = view.map.partitions().filter_map(|(_, it)| it.active()).collect();
        let recent = self.trends.iter().map(|(&node, it)| (node, it.recent())).collect();
        let mut commands = Vec::new();
        for (node, standing) in loads.standings() {
            let waits = Waits::measure(view, node, &serving, &recent, are_most_overloaded);
            let Some(waits) = waits else { continue };
            let trend = self.trends.entry(node).or_default();
            let (low, role) = trend.review(view, node, waits, standing, are_most_overloaded);
            if low != view.map.low_weight(node) {
                commands.push(Command::SetWeight { node, low });
            }
            let weight = low.map_or(FULL_WEIGHT, |it| it.percent);
            loads.nodes.entry(node).and_modify(|it| *it = NodeLoad { weight, role, ..*it });
        }
        commands
    }
}

/// A node that is still catching up has no share, or the others would all seem to have too much.
fn sharing_nodes(view: &View) -> BTreeMap<NodeId, NodeLoad> {
    let serving = BTreeSet::from_iter(view.map.partitions().filter_map(|(_, it)| it.active()));
    let fit = view.nodes.keys().copied().filter(|&it| {
        view.takes_actives(it)
            && view.is_loaded(it)
            && (view.is_stable(it) || serving.contains(&it))
    });
    let role = LoadRole::Keeps;
    let entry = |node| NodeLoad { weight: view.map.weight(node), tier: view.map.tier(node), role };
    fit.map(|node| (node, entry(node))).collect()
}

/// A handover pauses the partition until its successor has caught up. On a full network one replica
/// can be seconds behind, since commits need only the other.
fn quick_successors(view: &View, partition: &Partition, ready: &[NodeId]) -> Option<NodeList> {
    let active = partition.active().filter(|_| !partition.is_moving())?;
    let lags = &view.load(active)?.lags_ms;
    let lag = |node| lags.iter().find(|&&(peer, _)| peer == node).map_or(0, |&(_, lag)| lag);
    let replicas = lags.iter().filter(|&&(peer, _)| partition.assignment.counts(peer));
    let least = replicas.map(|&(_, lag)| lag).min()?;
    Some(nodes_where(ready, |copy| lag(copy) <= least.saturating_add(view.settings.lag_step)))
}

/// A partition whose borrower can have no actives is lent to the copy that took over. Its home may
/// have no room for it.
fn ended_loans(view: &View) -> impl Iterator<Item = (PartitionId, NodeId)> {
    view.map.partitions().filter_map(|(id, partition)| {
        let (borrower, active) = partition.lent_to.zip(partition.active())?;
        let is_unfit = !view.takes_actives(borrower) || !view.reaches_majority(partition, borrower);
        (active != borrower && is_unfit).then_some((id, active))
    })
}
