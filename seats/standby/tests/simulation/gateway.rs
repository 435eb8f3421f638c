//! A gateway whose seeds name both sites.

use braidstream_seats::standing::{Lookout, Standing};

use crate::world::{NAMES, World};

pub struct Gateway {
    site: usize,
    own: Standing,
    lookout: Lookout,
}

fn ask(world: &mut World, site: usize) -> Option<Standing> {
    let (view, _) = world.view(site);
    (!world.clusters[site].is_down).then(|| Standing::of(&view.lineage, &view.site))
}

impl Gateway {
    /// `None` if it refuses to start.
    pub fn start(world: &mut World, first_seed: usize) -> Option<Self> {
        let answers = [first_seed, 1 - first_seed].map(|site| Some((site, ask(world, site)?)));
        let (sites, mut seen): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        let chosen = Lookout::choose(&seen)?;
        world.tell(format!("a gateway starts at {}", NAMES[sites[chosen]]));
        let is_empty = world.clusters[sites[chosen]].is_stranger && seen[chosen].is_selling;
        world.check(!is_empty || sites.len() == 1, "a gateway starts at an empty site");
        Some(Self {
            site: sites[chosen],
            own: seen.swap_remove(chosen),
            lookout: Lookout::default(),
        })
    }

    /// Whether its own cluster was not deployed anew.
    pub fn has_cluster(&self, world: &World) -> bool {
        world.clusters[self.site].lineage().continues(Some(self.own.lineage))
    }

    pub fn dial(&mut self, world: &mut World, site: usize) {
        let Some(seen) = ask(world, site) else { return };
        if self.lookout.note(&self.own, NAMES[site], seen.clone()) {
            world.tell(format!("the gateway moves to {}", NAMES[site]));
            (self.site, self.own) = (site, seen);
        } else if site == self.site && self.has_cluster(world) {
            self.own = seen;
        }
    }

    /// Gives it the newest of both maps, and returns where it then sells.
    pub fn look_round(&mut self, world: &mut World) -> Option<usize> {
        let fault_rate = std::mem::take(&mut world.fault_rate);
        [0, 1, 0, 1, 0, 1].into_iter().for_each(|site| self.dial(world, site));
        world.fault_rate = fault_rate;
        let (own, other) = (self.site, 1 - self.site);
        let sells = self.own.is_selling && !self.lookout.is_holding(&self.own);
        if sells && self.has_cluster(world) && world.clusters.iter().all(|it| !it.is_down) {
            let is_replaced = world.both_sell() && world.was_promoted_last(other);
            world.check(!is_replaced, "a gateway sells at a site that was replaced");
            world.check(!world.clusters[own].is_stranger, "a gateway sells at an empty site");
        }
        sells.then_some(own)
    }
}
