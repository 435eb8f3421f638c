//! One seed: a careless operator under faults, and then one who does just what the errors say.

use std::sync::Arc;

use braidstream_cluster::SiteRole;
use parking_lot::Mutex;
use rand::RngExt;

use crate::commands::{Process, Verb};
use crate::gateway::Gateway;
use crate::world::{Failure, NAMES, World};

const EVENTS: usize = 120;
const MOST_ADVICE: usize = 6;

/// The commands of one seed. A promotion that misses the other site excuses much, so some have none.
const HABITS: [&[Verb]; 7] = {
    use Verb::{Cancel, Follow, Lost, Promote, Switch};
    [
        &[Follow(1), Follow(3), Follow(20), Switch, Switch, Switch, Cancel, Promote, Promote, Lost],
        &[Follow(3), Switch, Switch, Cancel],
        &[Follow(1), Switch, Promote, Promote, Promote],
        &[Follow(200), Switch],
        &[Promote],
        &[Promote, Promote, Promote, Lost],
        &[Promote, Promote, Follow(1)],
    ]
};

struct Operator {
    world: Arc<Mutex<World>>,
    running: Vec<Process>,
    frozen: Vec<Process>,
    gateway: Option<Gateway>,
    /// Most seeds have no recovery, since the checks must then excuse more.
    has_disasters: bool,
    /// That a command makes in a row. With few the commands race, and with many they get far.
    most_calls: usize,
    verbs: &'static [Verb],
}

pub fn run(seed: u64) -> Vec<Failure> {
    let world = Arc::new(Mutex::new(World::new(seed)));
    Process::start(&world, Verb::Follow(1), 0).finish().expect("nothing is in its way");
    let (running, frozen, has_disasters) = (Vec::new(), Vec::new(), seed.is_multiple_of(3));
    let verbs = HABITS[seed as usize % HABITS.len()];
    let most_calls = [4, 8, 16, 32, 64][seed as usize % 5];
    let mut operator =
        Operator { world, running, frozen, gateway: None, has_disasters, verbs, most_calls };
    {
        let mut world = operator.world.lock();
        world.clusters[0].maps.drain(..1);
        world.fault_rate = [0.0, 0.03, 0.15][world.dice.random_range(0..3)];
    }
    (0..EVENTS).for_each(|_| operator.act());
    operator.calm_down();
    operator.take_advice();
    std::mem::take(&mut operator.world.lock().failures)
}

impl Operator {
    fn roll(&self, sides: usize) -> usize {
        self.world.lock().dice.random_range(0..sides)
    }

    fn act(&mut self) {
        let (site, roll) = (self.roll(2), self.roll(100));
        match roll {
            0..60 if !self.running.is_empty() => {
                let at = self.roll(self.running.len());
                if !self.running[at].step(1 + self.roll(self.most_calls)) {
                    _ = self.running.remove(at).finish();
                }
            }
            0..66 => self.start_command(),
            66..69 if !self.running.is_empty() => {
                let at = self.roll(self.running.len());
                let process = self.running.remove(at);
                self.frozen.extend((site == 0).then_some(process));
            }
            69..71 => self.running.extend(self.frozen.pop()),
            _ => self.befall(site, roll),
        }
    }

    fn start_command(&mut self) {
        let verb = self.verbs[self.roll(self.verbs.len())];
        // Mostly from the site that sells, or nothing much would happen.
        let seller = self.world.lock().clusters.iter().position(|it| it.sells());
        let source = seller.filter(|_| self.roll(3) > 0).unwrap_or_else(|| self.roll(2));
        self.running.push(Process::start(&self.world, verb, source));
    }

    fn befall(&mut self, site: usize, roll: usize) {
        let world = &mut *self.world.lock();
        let is_spare = world.clusters[1 - site].sells() && !world.clusters[1 - site].is_stranger;
        match (roll, &mut self.gateway) {
            (71..75, _) if !world.delayed.is_empty() => {
                let order = world.delayed.remove(world.dice.random_range(0..world.delayed.len()));
                _ = world.apply(order);
            }
            (75..78, _) => world.clusters[site].is_down = true,
            (78..85, _) => world.clusters[site].is_down = false,
            (85, _) if self.has_disasters => world.recover(site),
            (86, _) if self.has_disasters && is_spare => {
                // The commands' connections end with the cluster.
                self.running.clear();
                self.frozen.clear();
                world.deploy_anew(site);
            }
            (87..89, _) | (89..96, None) => self.gateway = Gateway::start(world, site),
            (89..93, Some(gateway)) => gateway.dial(world, site),
            (93..96, Some(gateway)) => _ = gateway.look_round(world),
            _ => (0..2).for_each(|site| world.sell(site)),
        }
    }

    fn calm_down(&mut self) {
        let mut world = self.world.lock();
        world.fault_rate = 0.0;
        world.clusters.iter_mut().for_each(|it| it.is_down = false);
        for order in std::mem::take(&mut world.delayed) {
            _ = world.apply(order);
        }
        drop(world);
        self.running.drain(..).chain(self.frozen.drain(..)).for_each(|it| _ = it.finish());
        self.world.lock().tell("the faults end".into());
    }

    /// From any command, the errors must lead to a site that sells and one that follows it.
    fn take_advice(&mut self) {
        let verbs = [Verb::Follow(1), Verb::Switch, Verb::Cancel, Verb::Lost];
        let mut next = Some((verbs[self.roll(verbs.len())], self.roll(2)));
        for _ in 0..MOST_ADVICE {
            let Some((verb, source)) = next else { break };
            let result = Process::start(&self.world, verb, source).finish();
            let mut world = self.world.lock();
            let seller = world.clusters.iter().position(|it| it.sells() && !it.is_stranger);
            next = match (result, seller) {
                (Ok(()), Some(seller)) if verb == Verb::Follow(1) && seller == source => {
                    return self
                        .gateway
                        .as_mut()
                        .map_or((), |it| check_gateway(it, &mut world, seller));
                }
                (Ok(()), Some(seller)) => Some((Verb::Follow(1), seller)),
                (Ok(()), None) => Some((Verb::Switch, source)),
                (Err(error), _) if error.to_string().contains("deploy it anew") => {
                    world.deploy_anew(1 - source);
                    Some((Verb::Follow(1), source))
                }
                (Err(error), _) => advice_in(&format!("{error:#}"), verb, source),
            };
            // Nothing is left but a backup.
            if world.clusters.iter().all(|it| it.is_stranger || it.site().role == SiteRole::Copying)
            {
                return;
            }
        }
        let what =
            if next.is_some() { "the advice leads nowhere" } else { "an error names no step" };
        self.world.lock().check(false, what);
    }
}

fn check_gateway(gateway: &mut Gateway, world: &mut World, seller: usize) {
    let is_right = gateway.look_round(world) == Some(seller) || !gateway.has_cluster(world);
    world.tell(format!("{} sells", NAMES[seller]));
    world.check(is_right, "a gateway does not find the site that sells");
}

/// The first step that an error names.
fn advice_in(error: &str, verb: Verb, source: usize) -> Option<(Verb, usize)> {
    let steps = [
        ("run this again", (verb, source)),
        ("`standby follow` the other way round", (Verb::Follow(1), 1 - source)),
        ("`standby follow`", (Verb::Follow(1), source)),
        ("`standby switch` the other way round", (Verb::Switch, 1 - source)),
        ("`standby switch`", (Verb::Switch, source)),
        ("`standby promote` at --source", (Verb::Promote, 1 - source)),
        ("`standby promote` at the other site", (Verb::Promote, 1 - source)),
        ("`standby promote`", (Verb::Promote, source)),
        ("before any `promote`", (Verb::Promote, source)),
        ("the right way round", (verb, 1 - source)),
    ];
    let named = steps.into_iter().filter_map(|(words, step)| Some((error.find(words)?, step)));
    named.min_by_key(|it| it.0).map(|it| it.1)
}
