//! Which worker has which stage. It reads no clock and starts no thread.

use super::affinity::CoreShare;
use super::{LINKS, StageId, WorkerId};

/// Loads are in percent of a core. A worker with more than this gives a stage away...
const BUSY: u32 = 80;
/// ...if the busier of the two then has this much less. A move costs the stage its caches.
const WORTHWHILE: u32 = 8;
/// Two workers with less than this together are merged...
const LIGHT: u32 = 55;
/// ...once that has held for this many reviews in a row.
const LIGHT_REVIEWS: u32 = 25;
/// With more cores a waking worker mostly finds an idle one, and may need it to avoid a neighbour.
const MAX_CONFINED_WORKERS: usize = 4;

pub struct Placement {
    /// By stage.
    owners: Vec<WorkerId>,
    loads: Vec<u32>,
    /// By worker.
    light_reviews: Vec<u32>,
}

impl Placement {
    /// The first worker has all the stages.
    pub fn new(workers: usize, stages: usize) -> Self {
        Self { owners: vec![0; stages], loads: vec![0; stages], light_reviews: vec![0; workers] }
    }

    /// Takes the loads of all of a worker's stages, and returns those that it must give away, and to whom.
    pub fn review(
        &mut self,
        worker: WorkerId,
        loads: &[(StageId, u32)],
    ) -> Vec<(StageId, WorkerId)> {
        loads.iter().for_each(|&(stage, load)| self.loads[stage] = load);
        let moves = match self.relief(worker) {
            Some(relief) => vec![relief],
            None => self
                .merger(worker)
                .map_or(Vec::new(), |to| loads.iter().map(|it| (it.0, to)).collect()),
        };
        moves.iter().for_each(|&(stage, to)| self.owners[stage] = to);
        moves
    }

    /// The workers that have stages get equal shares. Any other may wake anywhere.
    pub fn core_share(&self, worker: WorkerId) -> CoreShare {
        let busy = (0..self.light_reviews.len()).filter(|it| self.owners.contains(it));
        let index = busy.clone().position(|it| it == worker).filter(|_| self.has_few_cores());
        index.map_or(CoreShare::default(), |index| CoreShare { index, of: busy.count() })
    }

    /// On a larger node the links are the limit, so once they need a whole worker, that gets a core.
    pub fn keeps_core_for_links(&self) -> bool {
        !self.has_few_cores() && self.stages_of(self.owners[LINKS]).eq([LINKS])
    }

    fn has_few_cores(&self) -> bool {
        self.light_reviews.len() <= MAX_CONFINED_WORKERS
    }

    fn stages_of(&self, worker: WorkerId) -> impl Iterator<Item = StageId> {
        (0..self.owners.len()).filter(move |&stage| self.owners[stage] == worker)
    }

    fn load_of(&self, worker: WorkerId) -> u32 {
        self.stages_of(worker).map(|stage| self.loads[stage]).sum()
    }

    /// The move that best evens out a busy worker and the idlest one.
    fn relief(&self, worker: WorkerId) -> Option<(StageId, WorkerId)> {
        let own = Some(self.load_of(worker)).filter(|&load| load > BUSY)?;
        let (least, idlest) =
            (0..self.light_reviews.len()).map(|it| (self.load_of(it), it)).min()?;
        let worse = |stage: StageId| (own - self.loads[stage]).max(least + self.loads[stage]);
        let stage = self.stages_of(worker).min_by_key(|&stage| worse(stage))?;
        (worse(stage) + WORTHWHILE <= own).then_some((stage, idlest))
    }

    /// An earlier worker that has long had room for all of this one's stages.
    fn merger(&mut self, worker: WorkerId) -> Option<WorkerId> {
        let own = self.load_of(worker);
        let has_room =
            |&it: &WorkerId| self.stages_of(it).next().is_some() && self.load_of(it) + own < LIGHT;
        let (other, reviews) = ((0..worker).find(has_room), &mut self.light_reviews[worker]);
        *reviews = if other.is_some() { (*reviews + 1) % LIGHT_REVIEWS } else { 0 };
        other.filter(|_| *reviews == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has each worker review these loads many times. Returns each one's load, the greatest first,
    /// and the number of moves.
    fn settle(placement: &mut Placement, loads: &[u32]) -> (Vec<u32>, usize) {
        let (workers, mut moves) = (placement.light_reviews.len(), 0);
        for worker in (0..workers).cycle().take(4 * workers * LIGHT_REVIEWS as usize) {
            let own = Vec::from_iter(placement.stages_of(worker).map(|it| (it, loads[it])));
            // No worker can be busier than its core.
            let sum = own.iter().map(|it| it.1).sum::<u32>().max(100);
            let seen = Vec::from_iter(own.iter().map(|&(it, load)| (it, load * 100 / sum)));
            moves += placement.review(worker, &seen).len();
        }
        let load_of = |worker| placement.stages_of(worker).map(|it| loads[it]).sum();
        let mut result: Vec<u32> = Vec::from_iter((0..workers).map(load_of));
        result.sort_unstable_by(|a, b| b.cmp(a));
        (result, moves)
    }

    #[test]
    fn stages_spread_as_far_as_the_load_needs_and_then_stay() {
        let mut placement = Placement::new(4, 5);
        assert_eq!(settle(&mut placement, &[25, 8, 8, 18, 18]), (vec![77, 0, 0, 0], 0));
        assert_eq!(settle(&mut placement, &[40, 10, 10, 25, 25]), (vec![70, 40, 0, 0], 1));
        let heavy = [75, 20, 20, 55, 55];
        assert_eq!(settle(&mut placement, &heavy).0[0], 75);
        assert_eq!(settle(&mut placement, &heavy).1, 0);
        assert_eq!(settle(&mut placement, &[10, 2, 2, 5, 5]).0, [24, 0, 0, 0]);
    }

    #[test]
    fn workers_that_have_stages_divide_a_few_cores() {
        let mut placement = Placement::new(3, 3);
        let shares = |placement: &Placement| [0, 1, 2].map(|it| placement.core_share(it));
        assert_eq!(shares(&placement), [CoreShare::default(); 3]);
        settle(&mut placement, &[20, 10, 100]);
        let [first, second] = [0, 1].map(|index| CoreShare { index, of: 2 });
        assert_eq!(shares(&placement), [first, second, CoreShare::default()]);
        let mut many = Placement::new(MAX_CONFINED_WORKERS + 1, 3);
        assert_eq!(settle(&mut many, &[20, 10, 100]).1, 1);
        assert_eq!(shares(&many), [CoreShare::default(); 3]);
    }

    #[test]
    fn only_links_that_fill_a_worker_of_a_large_node_keep_a_core() {
        let keeps = |workers, loads: [u32; 3]| {
            let mut placement = Placement::new(workers, loads.len());
            settle(&mut placement, &loads);
            placement.keeps_core_for_links()
        };
        assert!(keeps(MAX_CONFINED_WORKERS + 1, [75, 20, 30]));
        assert!(!keeps(MAX_CONFINED_WORKERS + 1, [20, 10, 100]));
        assert!(!keeps(MAX_CONFINED_WORKERS, [75, 20, 30]));
    }

    #[test]
    fn a_stage_that_fills_a_core_is_not_passed_around() {
        let mut placement = Placement::new(3, 3);
        assert_eq!(settle(&mut placement, &[20, 10, 100]), (vec![100, 30, 0], 1));
    }

    #[test]
    fn a_short_lull_merges_nothing() {
        let mut placement = Placement::new(2, 2);
        assert_eq!(placement.review(0, &[(0, 50), (1, 50)]), [(0, 1)]);
        placement.review(0, &[(1, 5)]);
        for load in [5, 5, 60].repeat(LIGHT_REVIEWS as usize) {
            assert_eq!(placement.review(1, &[(0, load)]), []);
        }
    }
}
