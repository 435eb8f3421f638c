//! Figures of a node's status that cover the recent past, and those that the system keeps.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::Delays;
use braidstream_node::{Load, ReplyMemory, Table};
use braidstream_replication::{Millis, NodeId};
use parking_lot::Mutex;

use crate::admin::{HotPartition, NodeStatus, WorstDelays};
use crate::workers::{ShardStage, Stages};

const READING_INTERVAL: Duration = Duration::from_secs(1);
/// A usual scrape interval, so that no spike falls between two scrapes.
const DELAY_SECONDS: u64 = 15;

pub struct Gauges {
    stages: Arc<Stages>,
    reply_memory: ReplyMemory,
    latest: Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    hot_partitions: Vec<HotPartition>,
    resident_bytes: u64,
}

impl Gauges {
    /// Starts the thread that reads them, so that any number of askers cost the shards the same.
    pub fn start<T: Table>(
        node: NodeId,
        stages: Arc<Stages>,
        shards: Vec<Arc<ShardStage<T>>>,
        reply_memory: ReplyMemory,
    ) -> anyhow::Result<Arc<Self>> {
        let gauges = Arc::new(Self { stages, reply_memory, latest: Mutex::default() });
        let (this, mut since) = (Arc::clone(&gauges), Instant::now());
        std::thread::Builder::new().name("gauges".into()).spawn(move || {
            loop {
                let loads = shards.iter().flat_map(|shard| shard.take_loads());
                let period = std::mem::replace(&mut since, Instant::now()).elapsed();
                let hot_partitions = HotPartition::hottest(loads.map(|(partition, load)| {
                    let (requests_per_second, busy_percent) = rates(load, period);
                    HotPartition { partition, node, requests_per_second, busy_percent }
                }));
                let resident_bytes = crate::memory::resident_bytes();
                *this.latest.lock() = Reading { hot_partitions, resident_bytes };
                std::thread::sleep(READING_INTERVAL);
            }
        })?;
        Ok(gauges)
    }

    pub fn fill(&self, status: &mut NodeStatus) {
        status.usage.reserved_reply_bytes = self.reply_memory.reserved_bytes() as u64;
        self.stages.times.fill(&mut status.counters);
        let latest = self.latest.lock();
        status.usage.resident_memory_bytes = latest.resident_bytes;
        status.hot_partitions.clone_from(&latest.hot_partitions);
    }
}

/// A job counts when it ends, so one from an earlier period could take the time past 100%.
fn rates(load: Load, period: Duration) -> (u64, f64) {
    let busy = Duration::from_nanos(load.time).div_duration_f64(period).min(1.0);
    ((load.requests as f64 / period.as_secs_f64()).round() as u64, (busy * 1e4).round() / 1e2)
}

/// The worst delays of each of the last seconds.
#[derive(Default)]
pub struct RecentDelays(VecDeque<Second>);

#[derive(Default)]
struct Second {
    number: u64,
    /// Of the disk, the tables and the process.
    own: [Millis; 3],
    round_trips: BTreeMap<NodeId, Millis>,
}

impl RecentDelays {
    pub fn record(&mut self, delays: &Delays, now: Millis) {
        let number = now / 1000;
        while self.0.pop_front_if(|second| second.number + DELAY_SECONDS < number).is_some() {}
        if self.0.back().is_none_or(|second| second.number != number) {
            self.0.push_back(Second { number, ..Second::default() });
        }
        let own = [delays.disk_ms, delays.tables_ms, delays.process_ms];
        let second = self.0.back_mut().expect("there is one now");
        second.raise_to(own, delays.round_trips_ms.iter().copied());
    }

    pub fn worst(&self) -> WorstDelays {
        let mut worst = Second::default();
        for second in &self.0 {
            worst.raise_to(second.own, second.round_trips.iter().map(|(peer, ms)| (*peer, *ms)));
        }
        let [disk_ms, tables_ms, process_ms] = worst.own;
        let round_trips_ms = worst.round_trips.into_iter().collect();
        WorstDelays { disk_ms, tables_ms, process_ms, round_trips_ms }
    }
}

impl Second {
    fn raise_to(&mut self, own: [Millis; 3], round_trips: impl Iterator<Item = (NodeId, Millis)>) {
        self.own = std::array::from_fn(|index| self.own[index].max(own[index]));
        for (peer, time) in round_trips {
            let worst = self.round_trips.entry(peer).or_default();
            *worst = time.max(*worst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spike_shows_for_a_whole_scrape_interval_and_then_goes() {
        let delays =
            |ms| Delays { disk_ms: ms, round_trips_ms: vec![(2, ms)], ..Delays::default() };
        let mut recent = RecentDelays::default();
        recent.record(&delays(900), 999);
        for now in (1000..=16_000).step_by(100) {
            assert_eq!(recent.worst().disk_ms, 900);
            recent.record(&delays(3), now);
        }
        assert_eq!((recent.worst().disk_ms, recent.worst().round_trips_ms), (3, vec![(2, 3)]));
    }
}
