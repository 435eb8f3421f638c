//! Lag as a client sees it: how long after its acknowledgement a write shows on a replica.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use braidstream_seats::resp::{SLOT_COUNT, SlotRange};

use crate::client::{Client, NodeIndex, SlotMap, hash_tags};
use crate::plan::Plan;
use crate::workload::run_name;

const PROBE_EVERY: Duration = Duration::from_millis(50);
const PROBES_PER_REFRESH: usize = 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_GAP: Duration = Duration::from_micros(500);
const PROBE_LIFETIME_MS: &str = "600000";

/// One thread for each replica node, so that a node that hangs hides no other's lag.
pub(crate) struct LagProbes<'a> {
    plan: &'a Plan,
    map: &'a SlotMap,
    copies: Mutex<Arc<Vec<SlotRange>>>,
    worst_ms: Mutex<BTreeMap<String, f64>>,
}

impl<'a> LagProbes<'a> {
    pub fn new(plan: &'a Plan, map: &'a SlotMap) -> Self {
        Self { plan, map, copies: Mutex::default(), worst_ms: Mutex::default() }
    }

    /// The worst lag of each replica node since the last call.
    pub fn take(&self) -> BTreeMap<String, f64> {
        std::mem::take(&mut lock(&self.worst_ms))
    }

    /// Probes until the run is over. A server without `CLUSTER COPIES` gets no probes.
    pub fn run(&self) {
        let (mut client, mut probed, tags) = (self.client(), HashSet::new(), hash_tags(SLOT_COUNT));
        thread::scope(|scope| {
            for round in (0..).take_while(|_| !self.plan.is_finished()) {
                if round % PROBES_PER_REFRESH == 0 {
                    let source = round / PROBES_PER_REFRESH % self.map.nodes.count();
                    let source = self.map.nodes.name(source as NodeIndex);
                    let Ok(copies) = client.slot_ranges(&source, "COPIES") else { continue };
                    for replica in copies.iter().flat_map(|range| &range.replicas) {
                        if probed.insert(replica.clone()) {
                            let (replica, tags) = (replica.clone(), &tags);
                            scope.spawn(move || self.watch(&replica, tags));
                        }
                    }
                    *lock(&self.copies) = Arc::new(copies);
                }
                thread::sleep(PROBE_EVERY);
            }
        });
    }

    fn watch(&self, replica: &str, tags: &[u32]) {
        let (mut writer, mut reader) = (self.client(), self.client());
        let run = run_name(self.plan.seed).escape_ascii().to_string();
        for serial in (0u64..).take_while(|_| !self.plan.is_finished()) {
            thread::sleep(PROBE_EVERY);
            let Some(slot) = self.pick_slot(replica) else { continue };
            let key = format!("{{{}}}:lag:{run}:{replica}", tags[slot]);
            let (active, value) =
                (self.map.nodes.name(self.map.owner(slot as u16)), serial.to_string());
            // A node that is down or loading serves no stale reads, so it has no lag to report.
            let _ = reader
                .call(replica, &["READONLY", "STALE"])
                .and_then(|_| writer.call(&active, &["SET", &key, &value, "PX", PROBE_LIFETIME_MS]))
                .and_then(|_| self.await_value(&mut reader, replica, &key, &value));
        }
    }

    fn pick_slot(&self, replica: &str) -> Option<usize> {
        let copies = Arc::clone(&lock(&self.copies));
        let held = copies.iter().filter(|range| range.replicas.iter().any(|name| name == replica));
        let held: Vec<_> = held.collect();
        let range = held.get(rand::random_range(0..held.len().max(1)))?;
        Some(rand::random_range(range.slots.clone()))
    }

    /// Reports at every poll, so that a stuck replica shows while it is stuck.
    fn await_value(
        &self,
        reader: &mut Client,
        replica: &str,
        key: &str,
        value: &str,
    ) -> Result<()> {
        let acknowledged = Instant::now();
        while !self.plan.is_finished() {
            let lag = acknowledged.elapsed();
            let seen = reader.call(replica, &["GET", key])?;
            let mut worst_ms = lock(&self.worst_ms);
            let kept = worst_ms.entry(replica.to_owned()).or_default();
            *kept = kept.max(lag.as_secs_f64() * 1e3);
            drop(worst_ms);
            if seen.as_str() == Some(value) {
                break;
            }
            thread::sleep((lag / 10).clamp(MIN_POLL_GAP, PROBE_EVERY));
        }
        Ok(())
    }

    fn client(&self) -> Client {
        self.plan.options.client(CALL_TIMEOUT)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no probe panics while it holds a lock")
}
