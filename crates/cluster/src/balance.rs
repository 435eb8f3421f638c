//! Chooses which actives to lend to other copies, and which to give back (rule H6).

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, NodeList, PartitionId};

use crate::Load;

/// Loads within this factor count as equal, so that noise moves nothing.
const LEAST_GAIN: f64 = 1.05;
/// A home that has no room for all its actives gets some back only while it has under this part of
/// its share.
const SOME_RETURN_BELOW: f64 = 0.85;
/// One more range in clients' slot maps is as unwelcome as this many handovers.
const HANDOVERS_PER_RANGE: usize = 8;
/// The most runs that one node sheds or gets back in a round, which bounds the time that a round takes.
const MAX_RUNS: usize = 32;
/// A partition that its node starves shows no load. So on a weak node, each counts for at least this
/// part of the mean.
const LEAST_LOAD: f64 = 0.1;
/// A partition with this part of its node's load is heavy.
const HEAVY_PART: f64 = 0.125;

/// A node that gives up load.
#[derive(Clone, Debug)]
pub struct Shedding {
    pub from: NodeId,
    /// The load that it should be left with.
    pub keeps: f64,
    /// It cannot carry as much as a mean node.
    pub is_weak: bool,
    /// Each with the load that it may reach.
    pub takers: BTreeMap<NodeId, f64>,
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

/// A home that gets lent actives back.
#[derive(Clone, Copy, Debug)]
pub struct Returning {
    pub home: NodeId,
    /// It gets them all if it then has no more load than this.
    pub limit: f64,
    /// Otherwise it gets some, up to this load.
    pub share: f64,
}

/// Where the load is.
#[derive(Clone, Debug)]
pub struct Loads {
    /// The nodes that may have actives. See [`Policy::tier`](crate::Policy::tier).
    pub tiers: BTreeMap<NodeId, usize>,
    /// Every partition, in id order.
    pub partitions: Vec<PartitionLoad>,
}

impl Loads {
    /// The partitions that should change their active, each with the new one.
    pub fn balance(
        &self,
        sheddings: &[Shedding],
        returns: &[Returning],
    ) -> Vec<(PartitionId, NodeId)> {
        let mut draft = Draft::new(self, sheddings);
        returns.iter().for_each(|&it| draft.give_back(it));
        sheddings.iter().for_each(|it| draft.shed(it));
        let actives = (0..).zip(draft.actives);
        actives.filter(|&(id, to)| to != self.partitions[usize::from(id)].active).collect()
    }

    pub(crate) fn on(&self, node: NodeId) -> f64 {
        self.partitions.iter().filter(|it| it.active == node).map(|it| it.load as f64).sum()
    }

    /// A node's load, without that of a hot partition.
    pub(crate) fn movable_on(&self, node: NodeId) -> f64 {
        let (all, mean) = (self.on(node), self.mean_for_hot());
        let own = self.partitions.iter().filter(|it| it.active == node).map(|it| it.load as f64);
        own.filter(|&load| !is_hot(load, all, mean)).sum()
    }

    fn mean_for_hot(&self) -> f64 {
        self.total() / self.tiers.len().max(2) as f64
    }

    fn total(&self) -> f64 {
        self.partitions.iter().map(|it| it.load as f64).sum::<f64>().max(1.0)
    }

    /// Racks that the operator does not prefer are there for emergencies, and have no share.
    pub(crate) fn mean(&self) -> f64 {
        let best = self.tiers.values().min();
        self.total() / self.tiers.values().filter(|&it| Some(it) == best).count().max(1) as f64
    }
}

/// A hot partition would be as much trouble anywhere else, so it stays, and its neighbours leave.
fn is_hot(load: f64, on_its_node: f64, mean: f64) -> bool {
    load > mean.max(on_its_node / 2.0)
}

/// The placement as far as it has been decided.
struct Draft<'a> {
    given: &'a Loads,
    /// These three have an entry for each partition.
    actives: Vec<NodeId>,
    loads: Vec<f64>,
    is_hot: Vec<bool>,
    node_loads: BTreeMap<NodeId, f64>,
}

/// Neighbouring partitions that could move together.
struct Run<'a> {
    partitions: &'a [usize],
    to: NodeId,
    /// The load that it usefully moves, for each handover that it costs.
    worth: f64,
}

impl<'a> Draft<'a> {
    fn new(given: &'a Loads, sheddings: &[Shedding]) -> Self {
        let (Loads { tiers, partitions }, total) = (given, given.total());
        let least = LEAST_LOAD * total / partitions.len() as f64;
        let loads = Vec::from_iter(partitions.iter().map(|partition| {
            let is_weak = sheddings.iter().any(|it| it.from == partition.active && it.is_weak);
            (partition.load as f64).max(if is_weak { least } else { 0.0 })
        }));
        let mut node_loads = BTreeMap::from_iter(tiers.keys().map(|&node| (node, 0.0)));
        for (partition, load) in partitions.iter().zip(&loads) {
            *node_loads.entry(partition.active).or_default() += load;
        }
        let mean = given.mean_for_hot();
        let is_hot = |it: &PartitionLoad| is_hot(it.load as f64, node_loads[&it.active], mean);
        Self {
            given,
            actives: partitions.iter().map(|it| it.active).collect(),
            loads,
            is_hot: partitions.iter().map(is_hot).collect(),
            node_loads,
        }
    }

    /// What the node can take until it has `limit`. It is negative if the node is past that.
    fn room(&self, node: NodeId, limit: f64) -> f64 {
        limit - self.node_loads[&node]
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

    fn give_back(&mut self, Returning { home, limit, share }: Returning) {
        let find_lent = |draft: &Self| {
            let is_own = |index: usize| draft.given.partitions[index].home == home;
            draft.partitions_where(|index| is_own(index) && draft.can_move(index, home))
        };
        let lent = find_lent(self);
        let load: f64 = lent.iter().map(|&index| self.loads[index]).sum();
        if load <= self.room(home, limit) {
            self.hand_over(&lent, home);
        } else if self.room(home, share * SOME_RETURN_BELOW) > 0.0 {
            for _ in 0..MAX_RUNS {
                let (lent, room) = (find_lent(self), self.room(home, share));
                let is_short = self.room(home, share / LEAST_GAIN) > 0.0;
                let run = self.best_run(&lent, home, room, room).filter(|_| is_short);
                let Some(run) = run else { break };
                self.hand_over(run.partitions, home);
            }
        }
    }

    /// Fills the takers to the mean, and beyond it only if that is not enough.
    fn shed(&mut self, &Shedding { from, keeps, is_weak, ref takers }: &Shedding) {
        let tiers = &self.given.tiers;
        // Load alone is no reason to leave a preferred rack.
        let takers = takers.iter().filter(|(to, _)| is_weak || tiers[to] <= tiers[&from]);
        // A taker of a node that is only busy must not become the busiest in its place.
        let most = if is_weak { self.given.total() } else { self.node_loads[&from] / LEAST_GAIN };
        let takers = Vec::from_iter(takers.map(|(&to, limit)| (to, limit.min(most))));
        let highest = takers.iter().map(|it| it.1).fold(0.0, f64::max);
        let own = self.partitions_where(|it| self.actives[it] == from && !self.is_hot[it]);
        let (mut level, mut runs_left) = (self.given.mean(), MAX_RUNS);
        while runs_left > 0 && self.room(from, keeps * LEAST_GAIN) < -0.5 {
            let offers = Vec::from_iter(takers.iter().map(|&(to, limit)| {
                let is_offered = |&it: &usize| self.actives[it] == from && self.can_move(it, to);
                (to, limit, Vec::from_iter(own.iter().copied().filter(is_offered)))
            }));
            let excess = -self.room(from, keeps);
            let runs = offers.iter().filter_map(|&(to, limit, ref offered)| {
                let wanted = self.room(to, limit.min(level)).min(excess);
                // One heavy partition that nearly fits is better than many light ones that do.
                let room = self.room(to, limit.min(level / SOME_RETURN_BELOW));
                self.best_run(offered, to, wanted, room)
            });
            let tier = |run: &Run| tiers[&run.to];
            match runs.max_by(|a, b| tier(b).cmp(&tier(a)).then(a.worth.total_cmp(&b.worth))) {
                Some(run) => {
                    self.hand_over(run.partitions, run.to);
                    runs_left -= 1;
                }
                None if level < highest => level *= LEAST_GAIN,
                None => break,
            }
        }
        if runs_left == MAX_RUNS && !is_weak && self.room(from, keeps * LEAST_GAIN) < 0.0 {
            self.shed_one_heavy(from, &own, &takers);
        }
    }

    /// For a node whose partitions all seem too heavy for its peers. Their room is a low estimate, so
    /// half of one must fit, and its taker must end no busier than its giver.
    fn shed_one_heavy(&mut self, from: NodeId, own: &[usize], takers: &[(NodeId, f64)]) {
        let least = HEAVY_PART * self.node_loads[&from];
        let moves = own.iter().flat_map(|&index| takers.iter().map(move |&taker| (index, taker)));
        let fitting = moves.filter(|&(index, (to, limit))| {
            let even_room = self.room(to, self.node_loads[&from]) / 2.0;
            let room = even_room.min(2.0 * self.room(to, limit));
            self.can_move(index, to) && (least..=room).contains(&self.loads[index])
        });
        let load_after =
            |&(index, (to, _)): &(usize, (NodeId, f64))| self.node_loads[&to] + self.loads[index];
        if let Some((index, (to, _))) =
            fitting.min_by(|a, b| load_after(a).total_cmp(&load_after(b)))
        {
            self.hand_over(&[index], to);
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
