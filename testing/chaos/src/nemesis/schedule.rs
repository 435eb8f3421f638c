//! Draws faults from the seed, and sets the scene for each.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use braidstream_cluster::Rebalance;
use braidstream_runtime::admin::NodeState;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Kind, Nemesis};
use crate::lab::network::Trouble;

/// Slows a catch-up enough for a fault to land in it.
const CATCH_UP_DELAY: Duration = Duration::from_millis(40);

/// Deals every kind once before it deals any again.
struct Deck<'a> {
    kinds: &'a [Kind],
    cards: VecDeque<Kind>,
    /// Faults so far.
    dealt: usize,
    /// Whether a disk has forgotten something since the cluster was last healthy.
    has_forgotten: bool,
}

impl Deck<'_> {
    fn refill(&mut self, random: &mut impl RngExt) {
        if self.cards.len() < self.kinds.len().div_ceil(4) {
            let mut kinds = self.kinds.to_vec();
            kinds.shuffle(random);
            self.cards.extend(kinds);
        }
    }
}

impl Nemesis {
    pub fn run_faults(&mut self, kinds: &[Kind], count: usize) -> Result<()> {
        let mut deck = Deck { kinds, cards: VecDeque::new(), dealt: 0, has_forgotten: false };
        self.sleep(1000)?;
        while deck.dealt < count {
            deck.refill(&mut self.random);
            match deck.cards.pop_front_if(|kind| kind.is_scene()) {
                Some(kind) => self.play(kind, &mut deck)?,
                None => self.strike_somehow(&mut deck)?,
            }
            self.heal()?;
            deck.has_forgotten = false;
            self.sleep_between(0, 400)?;
        }
        Ok(())
    }

    fn play(&mut self, scene: Kind, deck: &mut Deck) -> Result<()> {
        deck.dealt += 1;
        match scene {
            Kind::ReplaceNode => self.replace_node(|this, during| {
                deck.has_forgotten = false;
                this.strike(deck, during)
            }),
            Kind::ReplaceDeadNode => self.replace_dead_node(),
            Kind::KillAll | Kind::KillAllOldDisk => self.restart_all_but_one(scene),
            _ => self.start_impostors(scene),
        }
    }

    fn strike_somehow(&mut self, deck: &mut Deck) -> Result<()> {
        match self.random.random_range(0..20) {
            0..5 => self.strike(deck, "alone"),
            5..9 => self.strike_during_move(deck),
            9..13 => self.strike_during_catch_up(deck),
            13 if self.lab.cluster.ids().len() > 5 => self.restart_beside_the_dead(deck),
            _ => self.strike_during_repair(deck),
        }
    }

    /// Injects the next fault that is possible, and leaves it in force for a while.
    fn strike(&mut self, deck: &mut Deck, during: &str) -> Result<()> {
        deck.refill(&mut self.random);
        for place in 0..deck.cards.len() {
            let kind = deck.cards[place];
            if kind.forgets() && deck.has_forgotten {
                continue;
            }
            let began = self.history.now();
            let Some(nodes) = self.inject(kind)? else { continue };
            deck.cards.remove(place);
            (deck.dealt, deck.has_forgotten) =
                (deck.dealt + 1, deck.has_forgotten || kind.forgets());
            self.note_fault(began, &kind.name(), during, &nodes)?;
            // A dead node is missed at once. Anything else must be able to outlast the timeouts.
            let is_dead = nodes.iter().all(|&node| !self.lab.cluster.is_running(node));
            return if kind.lasts() {
                self.sleep_between(5000, 10_000)
            } else if is_dead {
                self.sleep_between(0, 1200)
            } else {
                self.sleep_between(400, 3600)
            };
        }
        deck.cards.retain(|kind| kind.is_scene());
        Ok(())
    }

    fn strike_during_move(&mut self, deck: &mut Deck) -> Result<()> {
        let admin = self.lab.cluster.admin();
        // With three nodes there is nowhere to move to, and earlier moves may still be running.
        if self.lab.cluster.ids().len() > 3 && self.healthy.moves.remaining() == 0 {
            admin.rebalance(Rebalance::Shuffle(self.healthy.partitions.div_ceil(4)), false)?;
        }
        self.sleep_between(0, 200)?;
        let is_moving = admin.status()?.moves.remaining() > 0;
        self.strike(deck, if is_moving { "in a move" } else { "alone" })
    }

    fn strike_during_catch_up(&mut self, deck: &mut Deck) -> Result<()> {
        let [node] = self.pick()?;
        self.note_fault(self.history.now(), &Kind::Kill.name(), "alone", &[node])?;
        deck.dealt += 1;
        self.lab.cluster.kill(node)?;
        self.sleep_between(500, 1500)?;
        self.lab.network.trouble(Trouble::Delay(CATCH_UP_DELAY), |path| path.touches(node));
        self.lab.cluster.start(node)?;
        let status = self.wait_until("take a node back", |status| {
            status.node(node).is_some_and(|it| it.state == NodeState::Up && it.links_up() > 0)
        })?;
        self.delayed = Some(node);
        self.strike(deck, if status.healthy { "alone" } else { "in a catch-up" })?;
        self.delayed = None;
        Ok(())
    }

    fn strike_during_repair(&mut self, deck: &mut Deck) -> Result<()> {
        self.strike(deck, "alone")?;
        self.repair()?;
        self.sleep_between(0, 300)?;
        let is_healthy = self.lab.cluster.admin().status().is_ok_and(|status| status.healthy);
        self.strike(deck, if is_healthy { "alone" } else { "in a repair" })
    }

    /// Rule F7: while one node stays dead, a restart of another strands no partition.
    fn restart_beside_the_dead(&mut self, deck: &mut Deck) -> Result<()> {
        let [dead, restarted] = self.pick()?;
        self.note_fault(self.history.now(), &Kind::Kill.name(), "alone", &[dead])?;
        self.lab.cluster.kill(dead)?;
        self.wait_until("fail over", |it| !it.map.is_alive(dead) && it.without_active == 0)?;
        self.sleep(500)?;
        self.note_fault(
            self.history.now(),
            &Kind::Kill.name(),
            "beside a dead node",
            &[restarted],
        )?;
        deck.dealt += 2;
        self.lab.cluster.kill(restarted)?;
        self.sleep_between(0, 1000)?;
        self.lab.cluster.start(restarted)?;
        self.wait_until("go on without a dead node (rule F7)", |it| {
            it.without_active == 0
                && it.node(restarted).is_some_and(|it| it.unready_reason().is_none())
        })?;
        Ok(())
    }
}
