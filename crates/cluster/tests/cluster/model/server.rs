//! A machine under buyers who never slow down. What it cannot serve queues up, its speed varies, and
//! each checkpoint takes a part of its cores for a while.

use braidstream_cluster::{Cores, FULL_LOAD, Load};
use braidstream_replication::Millis;
use rand::{Rng, RngExt};

pub(super) const SERVER_TICK: Millis = 50;
const IDLE_WAIT_MS: f64 = 3.0;
/// Requests that have waited this long are refused.
const LONGEST_BACKLOG_MS: f64 = 1000.0;
const LATE_MS: Millis = 100;
const CHECKPOINT_EVERY: Millis = 11_000;
const CHECKPOINT_LASTS: Millis = 2_500;
const LEFT_BY_CHECKPOINT: f64 = 0.75;

#[derive(Clone, Default)]
pub struct Server {
    pub capacity: Load,
    /// See [`LoadReport::debt_percent`](braidstream_cluster::LoadReport::debt_percent).
    pub debt_percent: u8,
    /// What its host and its network add to every request, whatever the load.
    pub host_wait_ms: Millis,
    /// The part of its room that shows as idle time. Small batches take the rest.
    pub share_of_idle: f64,
    /// The load that waited too long, times the seconds for which it did.
    pub late: f64,
    /// The same for the load that it has refused.
    pub refused: f64,
    first_checkpoint: Millis,
    speed: f64,
    utilisation: f64,
    backlog_ms: f64,
}

impl Server {
    pub fn new(capacity: Load, rng: &mut impl Rng) -> Self {
        let first_checkpoint = rng.random_range(0..CHECKPOINT_EVERY);
        Self { capacity, first_checkpoint, speed: 1.0, share_of_idle: 1.0, ..Self::default() }
    }

    pub(super) fn tick(&mut self, load: Load, now: Millis, rng: &mut impl Rng) {
        if now.is_multiple_of(1000) {
            self.speed = rng.random_range(0.9..1.1);
        }
        let is_checkpointing = (now + self.first_checkpoint) % CHECKPOINT_EVERY < CHECKPOINT_LASTS;
        let left = if is_checkpointing { LEFT_BY_CHECKPOINT } else { 1.0 };
        self.utilisation = load as f64 / (self.capacity as f64 * self.speed * left);
        let growth = (self.utilisation - 1.0) * SERVER_TICK as f64;
        let excess_ms = (self.backlog_ms + growth - LONGEST_BACKLOG_MS).max(0.0);
        self.refused += load as f64 / self.utilisation.max(1.0) * excess_ms / 1000.0;
        self.backlog_ms = (self.backlog_ms + growth).clamp(0.0, LONGEST_BACKLOG_MS);
        if self.wait_ms() >= LATE_MS {
            self.late += load as f64 * SERVER_TICK as f64 / 1000.0;
        }
    }

    pub fn wait_ms(&self) -> Millis {
        (IDLE_WAIT_MS / (1.0 - self.utilisation.min(0.9)) + self.backlog_ms) as Millis
            + self.host_wait_ms
    }

    pub(super) fn cores(&self) -> Cores {
        let left = if self.backlog_ms > 0.0 { 0.0 } else { (1.0 - self.utilisation).max(0.0) };
        Cores::new(self.capacity as f64 / FULL_LOAD as f64, left * self.share_of_idle)
    }

    /// A node reports only the load that it has served.
    pub(super) fn served(&self, load: Load) -> Load {
        (load as f64 / self.utilisation.max(1.0)) as Load
    }
}
