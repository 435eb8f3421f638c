//! Merges the shards' vitals into the node's. One stuck shard stops the node's heartbeats.

use std::time::Duration;

use braidstream_cluster::{Delays, Vitals};
use braidstream_replication::Millis;
use parking_lot::Mutex;

use crate::gauges::RecentDelays;

pub struct VitalsBoard {
    /// What each shard has said since the last merge, with its confirmation time.
    posted: Mutex<Vec<Option<(Vitals, Duration)>>>,
    pub delays: Mutex<RecentDelays>,
}

impl VitalsBoard {
    pub fn new(shards: usize) -> Self {
        Self { posted: Mutex::new(vec![None; shards]), delays: Mutex::default() }
    }

    /// Once every shard has posted, returns the node's vitals and its mean confirmation time.
    pub fn post(
        &self,
        shard: usize,
        mut vitals: Vitals,
        confirmation_time: Duration,
        now: Millis,
    ) -> Option<(Vitals, Duration)> {
        let mut posted = self.posted.lock();
        if let Some((older, _)) = posted[shard].take() {
            merge_delays(&mut vitals.delays, &older.delays);
        }
        posted[shard] = Some((vitals, confirmation_time));
        if posted.iter().any(Option::is_none) {
            return None;
        }
        let times = posted.iter().flatten().map(|(_, time)| *time).filter(|time| !time.is_zero());
        let time = times.clone().sum::<Duration>() / times.count().max(1) as u32;
        let all = posted.iter_mut().filter_map(Option::take);
        let vitals = all.map(|(vitals, _)| vitals).reduce(merge)?;
        self.delays.lock().record(&vitals.delays, now);
        Some((vitals, time))
    }
}

fn merge(mut all: Vitals, one: Vitals) -> Vitals {
    all.loaded &= one.loaded;
    all.stopping &= one.stopping;
    all.links_up.retain(|peer| one.links_up.contains(peer));
    all.lag_ms = all.lag_ms.max(one.lag_ms);
    merge_delays(&mut all.delays, &one.delays);
    all.space.room = all.space.room.min(one.space.room);
    all.space.large.extend(one.space.large);
    all.space.largest_other = all.space.largest_other.max(one.space.largest_other);
    all
}

fn merge_delays(all: &mut Delays, one: &Delays) {
    all.disk_ms = all.disk_ms.max(one.disk_ms);
    all.tables_ms = all.tables_ms.max(one.tables_ms);
    all.queue_ms = all.queue_ms.max(one.queue_ms);
    all.process_ms = all.process_ms.max(one.process_ms);
    all.requests += one.requests;
    for (peer, worst) in &mut all.round_trips_ms {
        let times = one.round_trips_ms.iter().filter(|(other, _)| other == peer);
        *worst = times.fold(*worst, |worst, (_, time)| worst.max(*time));
    }
}
