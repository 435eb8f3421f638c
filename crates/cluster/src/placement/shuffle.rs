//! Moves actives to nodes that hold no copy of them, leaving the balance as it was.

use std::cmp::Reverse;

use super::PlanError;
use super::draft::{Draft, Slot, runs};

/// Pairs of nodes swap equally long runs. What no swap can move goes one partition at a time from
/// the node with the most actives to the one with the fewest.
pub(super) fn shuffle(draft: &mut Draft, count: usize) -> Result<(), PlanError> {
    let nodes: Vec<Slot> = draft.receivers().collect();
    let all_pairs: Vec<(Slot, Slot)> =
        nodes.iter().flat_map(|&a| nodes.iter().map(move |&b| (a, b))).collect();
    let unmoved = (0..draft.nodes.len()).map(|slot| draft.partitions_at_home(slot)).collect();
    let mut shuffler = Shuffler { given: vec![0; draft.nodes.len()], draft, unmoved, left: count };

    let run = count.div_ceil(nodes.len().max(1));
    shuffler.swap_runs(all_pairs.iter().copied().filter(|(a, b)| a < b).collect(), run);
    shuffler.move_singly(all_pairs);
    match shuffler.left {
        0 => Ok(()),
        left => Err(PlanError::CannotShuffle { asked: count, possible: count - left }),
    }
}

struct Shuffler<'a> {
    draft: &'a mut Draft,
    /// For each node, its partitions that have not been moved yet.
    unmoved: Vec<Vec<usize>>,
    given: Vec<usize>,
    left: usize,
}

impl Shuffler<'_> {
    fn swap_runs(&mut self, mut pairs: Vec<(Slot, Slot)>, run: usize) {
        while self.left >= 2 {
            let Some(index) = (0..pairs.len()).min_by_key(|&index| {
                let (a, b) = pairs[index];
                (self.given[a] + self.given[b], self.draft.nodes[a].shared_with[b] == 0)
            }) else {
                return;
            };
            let (a, b) = pairs[index];
            let (from_a, from_b) = (self.movable(a, b), self.movable(b, a));
            let length = run.min(self.left / 2).min(from_a.len()).min(from_b.len());
            self.give(a, b, &from_a[..length]);
            self.give(b, a, &from_b[..length]);
            if length == 0 {
                pairs.remove(index);
            }
        }
    }

    fn move_singly(&mut self, mut pairs: Vec<(Slot, Slot)>) {
        while self.left > 0 {
            let homes = |slot: Slot| self.draft.nodes[slot].homes;
            let Some(index) = (0..pairs.len())
                .min_by_key(|&index| (Reverse(homes(pairs[index].0)), homes(pairs[index].1)))
            else {
                return;
            };
            let (from, to) = pairs[index];
            match self.movable(from, to).first() {
                Some(&partition) => self.give(from, to, &[partition]),
                None => drop(pairs.remove(index)),
            }
        }
    }

    /// The partitions that `from` could give to `to`, longest run first.
    fn movable(&self, from: Slot, to: Slot) -> Vec<usize> {
        let fits = |&partition: &usize| {
            !self.draft.team(partition).contains(&to)
                && self.draft.rack_cost(partition, 0, to)
                    <= self.draft.rack_cost(partition, 0, from)
        };
        let fitting: Vec<usize> = self.unmoved[from].iter().copied().filter(fits).collect();
        let mut runs = runs(&fitting);
        runs.sort_by_key(|run| Reverse(run.len()));
        runs.concat()
    }

    fn give(&mut self, from: Slot, to: Slot, partitions: &[usize]) {
        partitions.iter().for_each(|&partition| self.draft.put(partition, 0, to));
        self.unmoved[from].retain(|&partition| self.draft.team(partition)[0] == from);
        self.given[from] += partitions.len();
        self.left -= partitions.len();
    }
}
