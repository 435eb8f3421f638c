//! Chooses which actives to lend to other copies, and which to give back (rule H6).
//!
//! A node's *share* is the total load times its part of all the weights. Its *level* is its load
//! divided by its share, so every level is 1 when the load is spread perfectly.

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, NodeList, PartitionId};

use crate::{FULL_WEIGHT, Load};

/// A node that sheds load fills the others to this level...
const EVEN: f64 = 1.05;
/// ...or to this one, if they are tight. It stops a little above that itself.
const EVEN_IF_TIGHT: f64 = 0.98;
/// A home gets all its actives back if that leaves it below this level...
const NEARLY_EVEN: f64 = 1.2;
/// ...and otherwise gets some back once it is below this one.
const SOME_RETURN_BELOW: f64 = 0.85;
/// A node sheds only to those that stay this many times lower, so that noise moves nothing.
const LEAST_GAIN: f64 = 1.05;
/// One more range in clients' slot maps is as unwelcome as this many handovers.
const HANDOVERS_PER_RANGE: usize = 8;
/// The most runs that one node sheds or gets back in a round, which bounds the time that a round takes.
const MAX_RUNS: usize = 32;
/// A partition that its node starves shows no load. So on a node with a low weight, each counts for
/// at least this part of the mean.
const LEAST_LOAD: f64 = 0.1;

/// Stands in for a weight of 0, so that every level is finite.
const NO_WEIGHT: f64 = 1e-3;

/// A node that may have actives.
#[derive(Clone, Copy, Debug)]
pub struct NodeLoad {
    pub weight: u8,
    /// See [`Policy::tier`](crate::Policy::tier).
    pub tier: usize,
    pub role: LoadRole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadRole {
    /// It gives up what it has beyond its share.
    Sheds,
    Keeps,
    /// It has room for more.
    Takes,
}

#[derive(Clone, Debug)]
pub struct PartitionLoad {
    pub load: Load,
    pub home: NodeId,
    /// Where its active is, or is about to be.
    pub active: NodeId,
    /// The copies that could be its active now.
    pub candidates: NodeList,
}

/// All that the decision depends on.
#[derive(Clone, Debug)]
pub struct Loads {
    pub nodes: BTreeMap<NodeId, NodeLoad>,
    /// Every partition, in id order.
    pub partitions: Vec<PartitionLoad>,
    /// A home of full weight gets all its actives back if it then has less load than this.
    pub light_load: Load,
    /// A move would end a client's scan, or add to an overload. So a home of full weight waits for
    /// its actives.
    pub returns_wait: bool,
    /// Queues have lately shown that no node can carry much more than its share.
    pub are_tight: bool,
}

impl Loads {
    /// The partitions that should change their active, each with the new one.
    pub fn balance(&self) -> Vec<(PartitionId, NodeId)> {
        let mut draft = Draft::new(self);
        let mut nodes = Vec::from_iter(self.nodes.keys().copied());
        nodes.sort_by(|&a, &b| draft.level(b, 0.0).total_cmp(&draft.level(a, 0.0)));
        let with_role = |role| nodes.iter().copied().filter(move |it| self.nodes[it].role == role);
        with_role(LoadRole::Takes).for_each(|home| draft.give_back(home));
        with_role(LoadRole::Sheds).for_each(|node| draft.shed(node));
        let actives = (0..).zip(draft.actives);
        actives.filter(|&(id, to)| to != self.partitions[usize::from(id)].active).collect()
    }

    /// Each node's state before anything moves.
    pub(crate) fn standings(&self) -> BTreeMap<NodeId, Standing> {
        let draft = Draft::new(self);
        let busiest = draft.node_loads.values().copied().fold(1.0, f64::max);
        let mut lowest_levels = BTreeMap::new();
        for (&node, it) in &self.nodes {
            let lowest = lowest_levels.entry(it.tier).or_insert(f64::INFINITY);
            *lowest = draft.level(node, 0.0).min(*lowest);
        }
        let standing = |node| Standing {
            level: draft.level(node, 0.0),
            fitting_weight: draft.fitting_weight(node),
            lowest_level: lowest_levels[&self.nodes[&node].tier],
            percent_of_busiest: 100.0 * draft.node_loads[&node] / busiest,
            movable: 0,
        };
        let mut standings = BTreeMap::from_iter(self.nodes.keys().map(|&it| (it, standing(it))));
        for (partition, _) in self.partitions.iter().zip(&draft.is_hot).filter(|(_, hot)| !**hot) {
            standings.entry(partition.active).and_modify(|it| it.movable += partition.load);
        }
        standings
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub level: f64,
    /// The lowest of any node in its tier.
    pub lowest_level: f64,
    /// The weight whose share its load is.
    pub fitting_weight: f64,
    /// Its load beside the busiest node's, whatever their weights.
    pub percent_of_busiest: f64,
    /// Its load, without that of a hot partition.
    pub movable: Load,
}

/// The placement as far as it has been decided.
struct Draft<'a> {
    given: &'a Loads,
    /// These three have an entry for each partition.
    actives: Vec<NodeId>,
    loads: Vec<f64>,
    /// A hot partition would be as much trouble anywhere else, so it stays, and its neighbours leave.
    is_hot: Vec<bool>,
    node_loads: BTreeMap<NodeId, f64>,
    load_per_weight: f64,
}

/// Neighbouring partitions that could move together.
struct Run<'a> {
    partitions: &'a [usize],
    to: NodeId,
    /// The load that it usefully moves, for each handover that it costs.
    worth: f64,
}

impl<'a> Draft<'a> {
    fn new(given: &'a Loads) -> Self {
        let Loads { nodes, partitions, .. } = given;
        let total = partitions.iter().map(|it| it.load as f64).sum::<f64>().max(1.0);
        let least = LEAST_LOAD * total / partitions.len() as f64;
        let loads = Vec::from_iter(partitions.iter().map(|partition| {
            let is_low = nodes.get(&partition.active).is_some_and(|it| it.weight < FULL_WEIGHT);
            (partition.load as f64).max(if is_low { least } else { 0.0 })
        }));
        let mut node_loads = BTreeMap::from_iter(nodes.keys().map(|&node| (node, 0.0)));
        for (partition, load) in partitions.iter().zip(&loads) {
            *node_loads.entry(partition.active).or_default() += load;
        }
        // Racks that the operator does not prefer are there for emergencies, and have no share.
        let best_tier = nodes.values().map(|it| it.tier).min();
        let sharing = || nodes.values().filter(|it| Some(it.tier) == best_tier);
        let weights: f64 = sharing().map(|it| f64::from(it.weight)).sum();
        let mean = total / nodes.len().max(2) as f64;
        let is_hot = |it: &PartitionLoad| it.load as f64 > mean.max(node_loads[&it.active] / 2.0);
        Self {
            given,
            actives: partitions.iter().map(|it| it.active).collect(),
            loads,
            is_hot: partitions.iter().map(is_hot).collect(),
            load_per_weight: total / weights.max(f64::from(FULL_WEIGHT)),
            node_loads,
        }
    }

    fn share(&self, node: NodeId) -> f64 {
        f64::from(self.given.nodes[&node].weight).max(NO_WEIGHT) * self.load_per_weight
    }

    fn level(&self, node: NodeId, added: f64) -> f64 {
        (self.node_loads[&node] + added) / self.share(node)
    }

    fn fitting_weight(&self, node: NodeId) -> f64 {
        let nodes = &self.given.nodes;
        let peers = || nodes.iter().filter(|&(&id, it)| id != node && it.tier == nodes[&node].tier);
        let weights: f64 = peers().map(|(_, it)| f64::from(it.weight)).sum();
        let load: f64 = peers().map(|(id, _)| self.node_loads[id]).sum();
        if load * weights > 0.0 { self.node_loads[&node] * weights / load } else { f64::INFINITY }
    }

    /// What the node can take until it is at `level`. It is negative if the node is past that.
    fn room(&self, node: NodeId, level: f64) -> f64 {
        level * self.share(node) - self.node_loads[&node]
    }

    fn can_move(&self, index: usize, to: NodeId) -> bool {
        self.actives[index] != to && self.given.partitions[index].candidates.contains(&to)
    }

    fn partitions_where(&self, test: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.actives.len()).filter(|&index| test(index)).collect()
    }

    fn hand_over(&mut self, partitions: &[usize], to: NodeId) {
        for &index in partitions {
            let from = std::mem::replace(&mut self.actives[index], to);
            *self.node_loads.entry(from).or_default() -= self.loads[index];
            *self.node_loads.entry(to).or_default() += self.loads[index];
        }
    }

    fn give_back(&mut self, home: NodeId) {
        if self.given.returns_wait && self.given.nodes[&home].weight == FULL_WEIGHT {
            return;
        }
        let find_lent = |draft: &Self| {
            let is_own = |index: usize| draft.given.partitions[index].home == home;
            draft.partitions_where(|index| is_own(index) && draft.can_move(index, home))
        };
        let lent = find_lent(self);
        let load: f64 = lent.iter().map(|&index| self.loads[index]).sum();
        let most = if self.given.are_tight { LEAST_GAIN } else { NEARLY_EVEN };
        let fits = self.level(home, load) < most
            || self.node_loads[&home] + load < self.given.light_load as f64;
        if fits && self.given.nodes[&home].weight == FULL_WEIGHT {
            self.hand_over(&lent, home);
        } else if self.level(home, 0.0) < SOME_RETURN_BELOW {
            for _ in 0..MAX_RUNS {
                let (lent, room) = (find_lent(self), self.room(home, 1.0));
                let run = self.best_run(&lent, home, room, room);
                let is_short = self.level(home, 0.0) * LEAST_GAIN < 1.0;
                let Some(run) = run.filter(|_| is_short) else { break };
                self.hand_over(run.partitions, home);
            }
        }
    }

    /// Fills the other copies' nodes to an even level, and beyond it only if that is not enough.
    fn shed(&mut self, from: NodeId) {
        let NodeLoad { weight, tier, .. } = self.given.nodes[&from];
        // Load alone is no reason to leave a preferred rack.
        let takers = Vec::from_iter(self.given.nodes.iter().filter_map(|(&node, it)| {
            (it.role == LoadRole::Takes && (it.tier <= tier || weight < FULL_WEIGHT))
                .then_some(node)
        }));
        let own = self.partitions_where(|it| self.actives[it] == from && !self.is_hot[it]);
        let (mut ceiling, mut runs_left) =
            (if self.given.are_tight { EVEN_IF_TIGHT } else { EVEN }, MAX_RUNS);
        while runs_left > 0 && self.level(from, 0.0) > ceiling * LEAST_GAIN {
            let offers = Vec::from_iter(takers.iter().map(|&to| {
                let is_offered = |&it: &usize| self.actives[it] == from && self.can_move(it, to);
                (to, Vec::from_iter(own.iter().copied().filter(is_offered)))
            }));
            let excess = -self.room(from, 1.0);
            // One heavy partition that nearly fits is better than many light ones that do.
            let most = (self.level(from, 0.0) / LEAST_GAIN).min(NEARLY_EVEN).max(ceiling);
            let runs = offers.iter().filter_map(|(to, offered)| {
                self.best_run(
                    offered,
                    *to,
                    excess.min(self.room(*to, ceiling)),
                    self.room(*to, most),
                )
            });
            let tier = |run: &Run| self.given.nodes[&run.to].tier;
            match runs.max_by(|a, b| tier(b).cmp(&tier(a)).then(a.worth.total_cmp(&b.worth))) {
                Some(run) => {
                    self.hand_over(run.partitions, run.to);
                    runs_left -= 1;
                }
                None => ceiling *= LEAST_GAIN,
            }
        }
    }

    /// The best of the single partitions that fit in `room`, and of the longest runs that have no
    /// more than the `wanted` load.
    fn best_run<'p>(
        &self,
        offered: &'p [usize],
        to: NodeId,
        wanted: f64,
        room: f64,
    ) -> Option<Run<'p>> {
        let mut best: Option<Run> = None;
        let mut consider = |partitions: &'p [usize], load: f64| {
            let cost = partitions.len() + HANDOVERS_PER_RANGE * self.new_ranges(partitions, to);
            let worth = load.min(wanted) / cost as f64;
            // Sums of floats leave crumbs, and a true load is at least 1.
            let fits = wanted > 0.0 && (0.5..=room).contains(&load);
            if fits && best.as_ref().is_none_or(|it| worth > it.worth) {
                best = Some(Run { partitions, to, worth });
            }
        };
        for block in offered.chunk_by(|a, b| a + 1 == *b) {
            let (mut start, mut load) = (0, 0.0);
            for end in 0..block.len() {
                consider(&block[end..=end], self.loads[block[end]]);
                load += self.loads[block[end]];
                while start < end && load > wanted.min(room) {
                    load -= self.loads[block[start]];
                    start += 1;
                }
                consider(&block[start..=end], load);
            }
        }
        best
    }

    /// How many ranges the move adds to the slot map, counted from the best case, which joins three.
    fn new_ranges(&self, run: &[usize], to: NodeId) -> usize {
        let (first, last) = (run[0], run[run.len() - 1]);
        let at_edge = |inside: usize, outside: usize| match self.actives.get(outside) {
            Some(&neighbour) if neighbour == to => 0,
            Some(&neighbour) if neighbour == self.actives[inside] => 2,
            _ => 1,
        };
        at_edge(first, first.wrapping_sub(1)) + at_edge(last, last + 1)
    }
}
