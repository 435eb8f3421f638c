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

impl Run {
    pub(super) fn keep_scanning(&self) -> Result<()> {
        let mut client = self.client(TIMEOUT);
        while !self.is_load_stopped() && self.scan(&mut client)? {}
        Ok(())
    }

    /// Returns whether it came to its end.
    fn scan(&self, client: &mut Client) -> Result<bool> {
        let (witness, from) = (self.next_connection_id(), self.history.now());
        let (mut cursor, mut load_seen) = ("0".to_owned(), Instant::now());
        while load_seen.elapsed() < HEALING_TIME {
            if !self.is_load_stopped() {
                std::thread::sleep(PAUSE);
                load_seen = Instant::now();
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
