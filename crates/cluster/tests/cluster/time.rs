//! Cluster time on modelled clocks and a modelled network.

use std::collections::VecDeque;

use braidstream_cluster::time::{MILLISECOND as MS, Nanos, Reading, Round, Steering, Trouble};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECOND: Nanos = 1_000 * MS;
const HOUR: Nanos = 3_600 * SECOND;
const HOLD: Nanos = 600 * SECOND;
const ROUND_INTERVAL: Nanos = 100 * MS;

/// Each clock is kept as its error: what it reads minus the true time.
#[derive(Default)]
struct Node {
    wall: Nanos,
    monotonic: Nanos,
    steering: Steering,
    is_cut_off: bool,
}

impl Node {
    fn time_error(&self) -> Option<Nanos> {
        Some(self.monotonic + self.steering.offset()?)
    }

    fn read(&self, now: Nanos) -> Reading {
        Reading { wall: now + self.wall, cluster: self.time_error().map(|error| now + error) }
    }
}

struct World {
    now: Nanos,
    nodes: Vec<Node>,
    leader: Option<usize>,
    /// Answers take up to this long, and questions almost no time: the worst case for a midpoint.
    max_delay: Nanos,
    loss: f64,
    random: ChaCha8Rng,
}

impl World {
    fn new(walls: &[Nanos]) -> Self {
        let node = |&wall| Node { wall, monotonic: -HOUR, ..Node::default() };
        Self {
            now: 500_000 * HOUR,
            nodes: walls.iter().map(node).collect(),
            leader: Some(0),
            max_delay: MS / 10,
            loss: 0.0,
            random: ChaCha8Rng::seed_from_u64(0),
        }
    }

    fn started(walls: &[Nanos]) -> Self {
        let mut world = Self::new(walls);
        world.run(SECOND);
        world
    }

    fn run(&mut self, duration: Nanos) {
        for _ in 0..duration / ROUND_INTERVAL {
            self.now += ROUND_INTERVAL;
            (0..self.nodes.len()).for_each(|index| self.poll(index));
        }
    }

    fn poll(&mut self, index: usize) {
        let (mut round, me) = (Round::new(self.nodes.len()), &self.nodes[index]);
        let asked = self.now + me.monotonic;
        for (other, node) in self.nodes.iter().enumerate() {
            if other == index {
                round.add(node.read(self.now), asked, asked);
            } else if !(me.is_cut_off || node.is_cut_off || self.random.random_bool(self.loss)) {
                let delay = self.random.random_range(0..=self.max_delay);
                round.add(node.read(self.now), asked, asked + delay);
            }
        }
        self.nodes[index].steering.update(&round, asked, self.leader == Some(index));
    }

    fn restart(&mut self, index: usize) {
        self.nodes[index].steering = Steering::default();
        self.nodes[index].monotonic = -self.now + self.random.random_range(0..HOUR);
    }

    #[track_caller]
    fn assert_time(&self, expected: Nanos) {
        for node in &self.nodes {
            let error = node.time_error().expect("the node has the time");
            assert!((error - expected).abs() <= 2 * MS, "{error} is not {expected}");
        }
    }
}

/// The most by which a ten-minute hold, made on any node, ends early or late on any other.
fn worst_hold_error(seed: u64) -> Nanos {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // Even the good clocks differ, so the bad one moves their median.
    let walls = Vec::from_iter((0..3 + seed % 6).map(|_| random.random_range(-40 * MS..40 * MS)));
    let (count, bad) = (walls.len(), random.random_range(0..walls.len()));
    let mut world = World::new(&walls);
    (world.max_delay, world.loss) = (random.random_range(0..20 * MS), 0.02);
    let (mut seen, mut worst) = (VecDeque::new(), 0);
    for _ in 0..2 * HOLD / SECOND {
        let any = random.random_range(0..count);
        match random.random_range(0..60) {
            0..4 => world.nodes[bad].wall = random.random_range(-HOUR..HOUR),
            4 => world.nodes[bad].wall = random.random_range(-SECOND..SECOND),
            5 => world.nodes[bad].monotonic -= random.random_range(0..HOUR),
            6 => world.restart(bad),
            7 => world.restart(any),
            8 => world.leader = random.random_bool(0.7).then_some(any),
            9 if random.random_bool(0.05) => (0..count).for_each(|index| world.restart(index)),
            _ => {}
        }
        world.run(SECOND);
        let errors = Vec::from_iter(world.nodes.iter().filter_map(Node::time_error));
        if let (Some(&least), Some(&most)) = (errors.iter().min(), errors.iter().max()) {
            seen.push_front((least, most));
            seen.truncate((HOLD / SECOND) as usize);
            worst = seen.iter().fold(worst, |it, (low, high)| it.max(most - low).max(high - least));
        }
    }
    assert!(!seen.is_empty(), "cluster time never started");
    worst
}

#[test]
fn a_hold_lasts_its_time_whatever_one_nodes_clocks_do() {
    for seed in 0..24 {
        let worst = worst_hold_error(seed);
        assert!(worst <= 100 * MS, "seed {seed}: a hold is {} ms out", worst / MS);
    }
}

#[test]
fn when_most_clocks_step_time_follows_by_60_ms_in_ten_minutes_until_all_nodes_restart() {
    for step in [HOUR, -HOUR] {
        let mut world = World::started(&[0; 5]);
        world.nodes[..3].iter_mut().for_each(|node| node.wall = step);
        for index in 0..5 {
            world.restart(index);
            world.run(HOLD / 5);
        }
        world.assert_time(step.signum() * 60 * MS);
        assert_eq!(world.nodes[0].steering.trouble(), Some(Trouble::MostClocksSkewed));
        (0..5).for_each(|index| world.restart(index));
        world.run(SECOND);
        world.assert_time(step);
    }
}

#[test]
fn uneven_delays_do_not_make_time_drift() {
    let mut world = World::started(&[0; 4]);
    world.max_delay = 300 * MS;
    world.run(HOLD);
    world.assert_time(0);
}

#[test]
fn a_node_that_is_cut_off_does_not_follow_its_own_clock() {
    let mut world = World::started(&[0; 3]);
    (world.nodes[0].wall, world.nodes[0].is_cut_off) = (HOUR, true);
    world.run(HOLD);
    world.assert_time(0);
}

#[test]
fn a_monotonic_clock_that_runs_fast_is_outvoted_and_one_that_leaps_must_stop() {
    let mut world = World::started(&[0; 3]);
    for _ in 0..1_000 {
        // The fastest that chrony slews.
        world.nodes[1].monotonic += ROUND_INTERVAL / 12;
        world.run(ROUND_INTERVAL);
    }
    world.assert_time(0);
    world.nodes[1].monotonic += HOUR;
    world.run(ROUND_INTERVAL);
    assert!(matches!(world.nodes[1].steering.trouble(), Some(Trouble::AheadOfCluster(_))));
    world.assert_time(0);
}

#[test]
fn two_clocks_that_disagree_wait_for_a_third() {
    let mut world = World::new(&[-200 * MS, 0, 0]);
    world.nodes[2].is_cut_off = true;
    world.run(SECOND);
    assert!(world.nodes.iter().all(|node| node.time_error().is_none()));
    assert!(matches!(world.nodes[0].steering.trouble(), Some(Trouble::ClocksDisagree(_))));
    world.nodes[2].is_cut_off = false;
    world.run(SECOND);
    world.assert_time(0);
}

#[test]
fn two_nodes_start_from_the_earlier_clock_and_then_neither_moves_time() {
    assert_eq!(World::started(&[0, SECOND]).nodes[0].time_error(), None);
    let mut world = World::started(&[300 * MS, 0]);
    for wall in [HOUR, 0] {
        world.nodes[0].wall = wall;
        world.nodes[0].monotonic -= HOUR;
        world.run(HOLD);
        world.restart(0);
        world.run(SECOND);
        world.assert_time(0);
    }
}

#[test]
fn one_node_ignores_a_step_until_it_restarts() {
    let mut world = World::started(&[0]);
    world.nodes[0].wall = HOUR;
    world.run(HOLD);
    world.assert_time(60 * MS);
    world.restart(0);
    world.run(SECOND);
    world.assert_time(HOUR);
}

#[test]
fn a_slow_network_delays_a_start_but_does_not_prevent_it() {
    let mut world = World::started(&[0; 3]);
    let reading = world.nodes[0].read(world.now);
    world.restart(2);
    let (steering, mut round) = (&mut world.nodes[2].steering, Round::new(3));
    round.add(reading, 0, 150 * MS);
    let rounds = (1..20).find(|_| {
        steering.update(&round, 0, false);
        steering.offset().is_some()
    });
    assert_eq!(rounds, Some(8));
}
