//! Gathers the nodes' loads, and turns each round's weights and placement into commands (H6).

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Epoch, Millis, NodeId, NodeList, PartitionId};

use super::pace::Pace;
use super::room::{Sample, Samples, Scale};
use super::view::View;
use super::weights::{BACKLOG_MS, Standing, Trend};
use crate::partition::nodes_where;
use crate::{
    Command, FULL_LOAD, Load, LoadReport, Loads, Map, Partition, PartitionLoad, PartitionStep, Step,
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
        let own = || map.partitions().filter(|(_, it)| it.active() == Some(node));
        let had: Load = own().map(|(id, _)| self.loads[usize::from(id)].0).sum();
        // If the loads sank with what a node serves of its backlog, it would seem weak, and their
        // takers would get more than they have room for.
        let shortfall = had as f64 / report.total().max(1) as f64;
        let factor = if report.wait_ms >= BACKLOG_MS { shortfall.max(1.0) } else { 1.0 };
        for (id, partition) in own() {
            let found = report.partitions.binary_search_by_key(&id, |&(id, _)| id);
            let served = found.map_or(0, |index| report.partitions[index].1);
            let reported = ((served as f64 * factor) as Load).min(MAX_LOAD);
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
        pace.begin_round(view, self.loads.iter().map(|&(load, _)| load).collect());

        let (mut commands, moves) = self.review(view, &self.gather(view));
        let mut actives = BTreeMap::from_iter(ended_loans(view));
        actives.extend(moves);
        let steps = Vec::from_iter(actives.into_iter().filter_map(|(id, active)| {
            let partition = view.map.partition(id)?;
            let step = Step::Lend(Some(active).filter(|&it| it != partition.home));
            Some(PartitionStep { partition: id, epoch: partition.assignment.epoch, step })
        }));
        commands.extend((!steps.is_empty()).then_some(Command::Steps(steps)));
        commands
    }

    fn gather(&self, view: &View) -> Loads {
        let tiers = sharing_nodes(view);
        let stable = Vec::from_iter(tiers.keys().copied().filter(|&node| view.is_stable(node)));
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
        Loads { partitions: partitions.collect(), tiers }
    }

    /// Returns the changes of weight, and the actives that should move.
    fn review(&mut self, view: &View, loads: &Loads) -> (Vec<Command>, Vec<(PartitionId, NodeId)>) {
        self.trends.retain(|node, _| view.nodes.contains_key(node));
        // Once a node has gone, the others' past says little of their room.
        let has_gone =
            |(node, it): (_, &Trend)| !it.samples.is_empty() && !loads.tiers.contains_key(node);
        if self.trends.iter().any(has_gone) {
            self.trends.values_mut().for_each(|it| it.samples = Samples::default());
        }
        let mut nodes = Vec::new();
        for &node in loads.tiers.keys() {
            if let Some(sample) = Sample::of(view, node) {
                self.trends.entry(node).or_default().samples.add(sample);
                nodes.push(node);
            }
        }
        let samples = || nodes.iter().map(|&node| (node, &self.trends[&node].samples));
        let scale = Scale::new(loads.mean(), samples().map(|it| it.1));
        let standings = Vec::from_iter(nodes.iter().map(|&node| Standing {
            view,
            scale: &scale,
            node,
            trend: &self.trends[&node],
            peers: samples().filter(|it| it.0 != node).collect(),
            load: loads.on(node),
            movable: loads.movable_on(node),
        }));
        // A new leader would take the partitions of a node that it has yet to hear for idle.
        if loads.tiers.keys().any(|node| view.nodes[node].load.is_none()) {
            return Default::default();
        }

        let is_scanned = view.nodes.keys().any(|&it| view.load(it).is_some_and(|it| it.is_scanned));
        let (mut sheddings, mut returns, mut weights) = (Vec::new(), Vec::new(), BTreeMap::new());
        for standing in &standings {
            let may_shed = !view.settings.pin_actives && (!is_scanned || outweighs_scans(standing));
            if let Some(shedding) = standing.shedding().filter(|_| may_shed) {
                sheddings.push(shedding);
            } else if let Some((low, returning)) = standing.recovery() {
                // Nothing presses for the actives of a node of full weight, so they end no scan.
                returns.extend((!is_scanned || low.is_some()).then_some(returning));
                weights.insert(standing.node, low);
            }
        }
        let moves = loads.balance(&sheddings, &returns);

        let mut shed = BTreeMap::<NodeId, f64>::new();
        for partition in moves.iter().map(|&(id, _)| &loads.partitions[usize::from(id)]) {
            *shed.entry(partition.active).or_default() += partition.load as f64;
        }
        shed.retain(|&node, _| sheddings.iter().any(|it| it.from == node));
        let is_weak = |node| sheddings.iter().any(|it| it.from == node && it.is_weak);
        for it in standings.iter().filter(|it| shed.contains_key(&it.node)) {
            weights.insert(it.node, it.weight_with(it.load - shed[&it.node], is_weak(it.node)));
        }
        let waits = Vec::from_iter(standings.iter().map(|it| (it.node, it.waited_ms())));
        for (node, waited_ms) in waits {
            let trend = self.trends.entry(node).or_default();
            match shed.contains_key(&node) {
                true => trend.note_shedding(view),
                false => trend.waited_ms = waited_ms,
            }
        }
        let changed = weights.into_iter().filter(|&(node, low)| low != view.map.low_weight(node));
        (changed.map(|(node, low)| Command::SetWeight { node, low }).collect(), moves)
    }
}

/// Whether relief is worth the failure of a scan, which any move ends. A scanner's own pipelines
/// wait too, but they make their node the busiest, and only in the few partitions that it has reached.
fn outweighs_scans(&Standing { view, node, scale, .. }: &Standing) -> bool {
    view.load(node).is_some_and(|report| {
        (report.total() as f64) < scale.mean
            || 2 * report.partitions.len() > view.map.actives_on(node)
    })
}

/// A node that is still catching up has no share, or the others would all seem to have too much.
fn sharing_nodes(view: &View) -> BTreeMap<NodeId, usize> {
    let serving = BTreeSet::from_iter(view.map.partitions().filter_map(|(_, it)| it.active()));
    let fit = view.nodes.keys().copied().filter(|&it| {
        view.takes_actives(it)
            && view.is_loaded(it)
            && (view.is_stable(it) || serving.contains(&it))
    });
    fit.map(|node| (node, view.map.tier(node))).collect()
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
