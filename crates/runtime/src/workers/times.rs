//! What the workers have spent on each stage.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_node::Nanos;

use super::StageId;
use crate::admin::Counters;

#[derive(Clone, Copy)]
pub enum Kind {
    Link,
    Port,
    Table,
}

pub struct StageTimes {
    /// The turns of each [`Kind`], and their time.
    kinds: [[AtomicU64; 2]; 3],
    stages: Vec<AtomicU64>,
}

impl StageTimes {
    pub(super) fn new(stages: usize) -> Self {
        Self { kinds: Default::default(), stages: (0..stages).map(|_| 0.into()).collect() }
    }

    pub(super) fn add(&self, stage: StageId, kind: Kind, time: Nanos) {
        let [turns, nanos] = &self.kinds[kind as usize];
        turns.fetch_add(1, Relaxed);
        nanos.fetch_add(time, Relaxed);
        self.stages[stage].fetch_add(time, Relaxed);
    }

    pub fn by_stage(&self) -> impl Iterator<Item = Nanos> {
        self.stages.iter().map(|it| it.load(Relaxed))
    }

    pub fn fill(&self, counters: &mut Counters) {
        for (name, [turns, nanos]) in ["link", "port", "table"].into_iter().zip(&self.kinds) {
            counters.stage_turns.insert(name.into(), turns.load(Relaxed));
            counters.stage_micros.insert(name.into(), nanos.load(Relaxed) / 1_000);
        }
    }
}
