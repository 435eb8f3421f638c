//! What the workers have spent on each kind of stage.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_node::Nanos;

use crate::admin::Counters;

#[derive(Clone, Copy)]
pub enum Kind {
    Link,
    Port,
    Table,
}

/// The turns of each [`Kind`], and their time.
#[derive(Default)]
pub struct StageTimes([[AtomicU64; 2]; 3]);

impl StageTimes {
    pub(super) fn add(&self, kind: Kind, time: Nanos) {
        let [turns, nanos] = &self.0[kind as usize];
        turns.fetch_add(1, Relaxed);
        nanos.fetch_add(time, Relaxed);
    }

    pub fn fill(&self, counters: &mut Counters) {
        for (name, [turns, nanos]) in ["link", "port", "table"].into_iter().zip(&self.0) {
            counters.stage_turns.insert(name.into(), turns.load(Relaxed));
            counters.stage_micros.insert(name.into(), nanos.load(Relaxed) / 1_000);
        }
    }
}
