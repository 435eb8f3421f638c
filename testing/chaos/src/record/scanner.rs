//! A thread that scans the cluster for the charts' receipts, one scan after another.

use std::time::{Duration, Instant};

use anyhow::Result;
use braidstream_bench::client::Client;
use braidstream_seats::resp::{OwnedReply, SLOT_COUNT, Value, key_slot};
use rand::seq::IndexedRandom;

use super::charts::sighting;
use super::keys::refusal;
use super::probe::PROBE_INTERVAL;
use super::{HEALING_TIME, Run, show};
use crate::history::{Medium, Note, Sighting};

const TIMEOUT: Duration = Duration::from_secs(1);
/// Between steps, while the load runs.
const PAUSE: Duration = Duration::from_millis(2);

/// When a scan is given up.
struct Deadline {
    at: Instant,
    /// A scan walks other clients' keys too, and those may be any number.
    is_cluster_shared: bool,
    furthest_slot: u16,
}

impl Deadline {
    fn new(is_cluster_shared: bool, now: Instant) -> Self {
        Self { at: now + HEALING_TIME, is_cluster_shared, furthest_slot: 0 }
    }

    fn put_off(&mut self, now: Instant) {
        self.at = now + HEALING_TIME;
    }

    /// A scan goes through the slots in order, so one that goes round in circles gains no time.
    fn note_slot(&mut self, slot: u16, now: Instant) {
        if self.is_cluster_shared && slot > self.furthest_slot {
            self.furthest_slot = slot;
            self.put_off(now);
        }
    }
}

impl Run {
    pub(super) fn keep_scanning(&self, is_cluster_shared: bool) -> Result<()> {
        let mut client = self.client(TIMEOUT);
        while !self.is_load_stopped() && self.scan(&mut client, is_cluster_shared)? {}
        Ok(())
    }

    /// Returns whether it came to its end.
    fn scan(&self, client: &mut Client, is_cluster_shared: bool) -> Result<bool> {
        let (witness, from) = (self.next_connection_id(), self.history.now());
        let mut cursor = "0".to_owned();
        let mut deadline = Deadline::new(is_cluster_shared, Instant::now());
        while Instant::now() < deadline.at {
            if !self.is_load_stopped() {
                std::thread::sleep(PAUSE);
                deadline.put_off(Instant::now());
            }
            let Some(page) = self.ask_for_page(client, &cursor) else {
                if self.is_over() {
                    break;
                }
                std::thread::sleep(PROBE_INTERVAL);
                continue;
            };
            let Some((next, sightings)) = understand(&page) else {
                let text = format!("CLUSTERSCAN {cursor} was answered with {}", show(&page));
                self.history.note(&Note::Failure(text))?;
                break;
            };
            if !sightings.is_empty() {
                self.history.note(&Note::Sightings { witness, sightings })?;
            }
            if next == "0" {
                self.history.note(&Note::Scanned { witness, from })?;
                return Ok(true);
            }
            cursor = next.into();
            deadline.note_slot(key_slot(cursor.as_bytes()), Instant::now());
        }
        Ok(false)
    }

    /// `None` if it has to be asked again.
    fn ask_for_page(&self, client: &mut Client, cursor: &str) -> Option<OwnedReply> {
        let partition =
            usize::from(key_slot(cursor.as_bytes())) * self.keys.partitions() / SLOT_COUNT;
        // Any copy, as a client with an old map would ask.
        let node =
            self.routes.nodes.name(*self.routes.copies()[partition].choose(&mut rand::rng())?);
        let pattern = format!("{}*", self.keys.receipt_start());
        let page = client.call_via(&node, &["CLUSTERSCAN", cursor, "MATCH", &pattern]).ok();
        page.filter(|page| !matches!(page, Value::Error(text) if refusal(text).is_some()))
    }
}

fn understand(page: &OwnedReply) -> Option<(&str, Vec<Sighting>)> {
    let [cursor, keys] = page.as_array()? else { return None };
    let found = keys.as_array()?.iter().map(|key| sighting(Medium::Scan, key.as_str()?));
    Some((cursor.as_str()?, found.collect::<Option<_>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step takes a second, and the load is over.
    fn ends(is_cluster_shared: bool, slots: impl Iterator<Item = u16>) -> bool {
        let start = Instant::now();
        let mut deadline = Deadline::new(is_cluster_shared, start);
        slots.zip(1..).all(|(slot, seconds)| {
            let now = start + Duration::from_secs(seconds);
            deadline.note_slot(slot, now);
            now < deadline.at
        })
    }

    #[test]
    fn a_scan_of_other_clients_keys_has_time_for_as_long_as_it_gets_further() {
        assert!(ends(true, 0..600));
        assert!(!ends(true, (0..30).cycle().take(600)));
        assert!(ends(false, 0..59) && !ends(false, 0..60));
    }
}
