//! Measures the load of a node's actives and how long their requests wait, for the balancer (rule H6).

use braidstream_cluster::{FULL_LOAD, Load, LoadReport, VITALS_PER_LOAD_REPORT};
use braidstream_replication::{LinkStatus, Millis, NodeId, PartitionId};

use crate::Nanos;

/// What a byte takes at 1 Gbit/s.
pub(crate) const BYTE_COST: Nanos = 8;

pub(crate) struct LoadMeter {
    /// For each partition, its cost since the last report.
    costs: Vec<Nanos>,
    /// For each partition, one more than its longest wait since the last vitals, or 0 if it had none.
    waits: Vec<u16>,
    /// The typical wait at each vitals since the last report.
    samples: Vec<Millis>,
    /// The peers whose links were backlogged, once for each of those vitals.
    backlogged: Vec<NodeId>,
    /// Since the last report.
    pub reply_bytes: u64,
    reported_at: Millis,
    reported_bytes: u64,
    /// The last report's total, averaged with the earlier ones.
    pub load: Load,
    /// The last report's.
    pub wait_ms: Millis,
}

impl LoadMeter {
    pub fn new(partitions: usize, now: Millis) -> Self {
        Self {
            costs: vec![0; partitions],
            waits: vec![0; partitions],
            samples: Vec::new(),
            backlogged: Vec::new(),
            reply_bytes: 0,
            reported_at: now,
            reported_bytes: 0,
            load: 0,
            wait_ms: 0,
        }
    }

    /// The part of so many threads' time that the load takes.
    pub fn share_of(&self, threads: usize) -> f64 {
        self.load as f64 / (FULL_LOAD as f64 * threads as f64)
    }

    pub fn note_costs(&mut self, costs: &[(PartitionId, Nanos)]) {
        costs.iter().for_each(|&(partition, cost)| self.costs[usize::from(partition)] += cost);
    }

    /// A request arrived this long ago, and has just been answered or still waits.
    #[inline]
    pub fn note_wait(&mut self, partition: PartitionId, wait: Millis) {
        let longest = &mut self.waits[usize::from(partition)];
        *longest = u16::try_from(wait + 1).unwrap_or(u16::MAX).max(*longest);
    }

    /// Call it at each vitals. `sent_bytes` is a running total. While the process stalled for
    /// `stall_ms`, requests waited in their sockets, where nothing timed them.
    pub fn sample(
        &mut self,
        links: &[LinkStatus],
        sent_bytes: u64,
        stall_ms: Millis,
        debt_percent: u8,
        now: Millis,
    ) -> Option<LoadReport> {
        let waits = self.waits.iter_mut().filter_map(|it| std::mem::take(it).checked_sub(1));
        self.samples.push(lower_median(waits.map(Millis::from).collect()).max(stall_ms));
        self.backlogged.extend(links.iter().filter(|it| it.backlogged_for > 0).map(|it| it.peer));
        if self.samples.len() < VITALS_PER_LOAD_REPORT {
            return None;
        }
        // Nanoseconds a millisecond are microseconds a second.
        let period = (now - std::mem::replace(&mut self.reported_at, now)).max(1);
        let costs = (0..=PartitionId::MAX).zip(self.costs.iter_mut().map(std::mem::take));
        let loads = costs.filter(|&(_, cost)| cost > 0).map(|(id, it)| (id, it.div_ceil(period)));
        let bytes = sent_bytes - std::mem::replace(&mut self.reported_bytes, sent_bytes);
        let mut backlogged = std::mem::take(&mut self.backlogged);
        backlogged.sort_unstable();
        let usual = backlogged.chunk_by(NodeId::eq).filter(|it| 2 * it.len() > self.samples.len());
        let report = LoadReport {
            partitions: loads.collect(),
            sent: (bytes + std::mem::take(&mut self.reply_bytes)) * BYTE_COST / period,
            queued_for: usual.map(|same| same[0]).collect(),
            lags_ms: links.iter().map(|link| (link.peer, link.live_lag)).collect(),
            wait_ms: lower_median(std::mem::take(&mut self.samples)),
            // Only the host knows these two, and fills them in.
            is_scanned: false,
            cores: None,
            debt_percent,
        };
        (self.load, self.wait_ms) = (self.load.midpoint(report.total()), report.wait_ms);
        Some(report)
    }
}

fn lower_median(mut values: Vec<Millis>) -> Millis {
    let middle = values.len().checked_sub(1).map(|last| last / 2);
    middle.map_or(0, |middle| *values.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each partition's wait at each vitals.
    fn reported_wait(waits: [[Millis; 3]; VITALS_PER_LOAD_REPORT]) -> Millis {
        let mut meter = LoadMeter::new(8, 0);
        let report = waits.into_iter().find_map(|waits| {
            (0..).zip(waits).for_each(|(partition, wait)| meter.note_wait(partition, wait));
            meter.sample(&[], 0, 0, 0, 500)
        });
        report.unwrap().wait_ms
    }

    #[test]
    fn only_a_wait_that_lasts_and_that_most_partitions_share_is_reported() {
        assert_eq!(reported_wait([[900, 2, 2]; 5]), 2);
        assert_eq!(reported_wait([[900; 3], [900; 3], [2; 3], [2; 3], [2; 3]]), 2);
        assert_eq!(reported_wait([[90, 80, 2]; 5]), 80);
    }
}
